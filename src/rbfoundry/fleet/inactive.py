"""Finds rows whose controllers may not be in service: retired, spare, hidden, struck or greyed out.

Counting one gives a protocol for a larger group than exists, and leaving one out for a smaller. So the group
waits until the engineer says which is meant. `skip` covers only rows that are plainly out of service. A
status such as "maintenance" or "offline" may well be that of a member, and needs a meaning of its own.
"""

import re
import shlex
from collections.abc import Mapping
from datetime import date
from functools import lru_cache
from itertools import pairwise
from typing import Literal, NamedTuple

from rbfoundry.fleet.colours import RULED, set_apart
from rbfoundry.fleet.columns import Layout, letter
from rbfoundry.fleet.entries import FAULT_ROLES, GROUP_ROLES, Entry, Listing
from rbfoundry.fleet.sheets import Sheet, fold
from rbfoundry.fleet.titles import REMARKS, UNIT, plain_name
from rbfoundry.fleet.workbook import HIDDEN

Inactive = Literal["skip", "count"]

_ROWS_NAMED = 8
_PUT_TO_WORK = (
    r"installed|commissioned|deployed|energi[sz]ed|operational|in (?:service|use|operation|production)"
)
_GONE_FOR_SURE = (
    r"decom\w*|retire[ds]?|retiring|removed|disposed|scrapped|deleted|withdrawn|mothballed|dismantled"
    r"|uninstalled|in (?:stock|storage)|on order"
    rf"|out of (?:service|use)|(?:not(?: yet)?|no longer|to be) (?:{_PUT_TO_WORK})"
)
_OFTEN_OF_A_PART = r"spare|planned|inactive|obsolete|disabled"  # "spare fuse", "Telnet disabled"
_GONE = rf"(?:to be |being )?(?:{_GONE_FOR_SURE}|{_OFTEN_OF_A_PART})\b"
# The words before must speak of the controller: "Unit was removed", and not "Battery 2 was removed".
_SUBJECT = (
    rf"(?:(?:this |the )?{UNIT}(?: \S*\d\S*)?:? |it |status:? |\d[\d/.-]{(3,)}:? )?"
    r"(?:(?:is|was|has|been|will|be|now|hot|cold|warm|already|permanently|temporarily) )*"
)
_WHEN = (
    rf" (?:{UNIT}|in|on|for|from|since|by|as|at|after|until|due|last|this|next|and|but|only|q?\d\S*"
    r"|(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)\w*)\b"
)
_SAYS_GONE = re.compile(rf"(?:^\W*|[;,.] |[(\[]){_SUBJECT}{_GONE}(?:$| ?[^\w\s]|{_WHEN})")
_ENDS_GONE = re.compile(rf"\b{_GONE}\W*$")
_MAY_SAY_GONE = re.compile(
    rf"(?:^\W*|[(\[:-] ?|\b(?:is|was|been|be|{UNIT}) )(?:{_GONE_FOR_SURE}|replaced by|superseded)\b"
    rf"|\b(?:{_GONE_FOR_SURE})\W*$|(?:[:-] ?|\b(?:as|only) a )spare\W*$"
)
_OF_ANOTHER = re.compile(r"(?:replaces|replacement for|replaced (?!by))")
_SETTING = re.compile(r"disabled|inactive|obsolete|planned")
_GONE_TITLE = re.compile(rf"(?:is |date )?{_GONE}(?: (?:on|date))?\W*")
_WORKING_TITLE = re.compile(rf"(?:is )?(?:{_PUT_TO_WORK}|enabled|live|fitted|present)")
_STATUS_TITLE = re.compile(r"(?:.* )?(?:status|state|stage|condition|usage)(?: .*)?")
_OTHER_STATUS = re.compile(
    r"warrant|licen[cs]|support|contract|cert|patch|firmware|software|alarm|breaker|switch|batter|backup|audit"
    r"|review|approv|complian|link|comm(?:s|unication|\b)|network|port|sync|ntp|gps|vpn|monitor|ticket|protection"
    r"|redundan|\bha\b"
)
_IN_SERVICE = re.compile(
    r"|active|in[ -]?(?:service|use|operation|production)|ok|good|on[ -]?line|on|live|running|operational"
    r"|operating|up|commissioned|installed|deployed|energi[sz]ed|healthy|normal|enabled|prod(?:uction)?"
    r"|yes|y|true|1|x|[\u2713\u2714]|[\d/. :-]{8,}"  # the date on which it went into service
)
_NO = re.compile(r"|no|n|false|0|n/a|[-\u2013]")
_TICKS = ("yes", "y", "true", "1", "x", "\u2713", "\u2714")
_NOT_IN_SERVICE = ("no", "n", "false", "0")
_GONE_HEADING = re.compile(
    rf"\W*(?:(?:{_GONE}|spares)(?: (?:{UNIT}s?|equipment|in|\d+))*|.*\b(?:following|below)\b.*\b{_GONE}.*)\W*"
)
_MENTIONS_GONE = re.compile(rf"\b(?:{_GONE}|replaced by|superseded)")


class _Doubt(NamedTuple):
    text: str
    unknown_status: str | None = None
    advice: str | None = None


def set_aside(
    listings: list[Listing], choice: Inactive | None, meanings: Mapping[str, str], notes: list[str]
) -> list[Listing]:
    """The groups that are left. `meanings` translates house words, folded, for a status."""
    kept, judge = [], _Judge(listings, meanings)
    for listing in listings:
        doubtful = judge.by_colour(listing)
        for entry in listing.entries:
            if why := judge.why(entry):
                doubtful[id(entry)] = why
        told = [
            f"{entry.place} {doubtful[id(entry)].text}" for entry in listing.entries if id(entry) in doubtful
        ]
        unknown = [why for why in doubtful.values() if why.unknown_status]
        if told and (choice is None or (choice == "skip" and unknown)):
            more = f" and {len(told) - _ROWS_NAMED:,} more rows" * (len(told) > _ROWS_NAMED)
            listing.doubts.append(f"{', '.join(told[:_ROWS_NAMED])}{more}; {_advice(unknown)}")
        else:
            notes += [f"{one}: {'counted' if choice == 'count' else 'left out'}" for one in told]
            if choice == "skip" and doubtful:
                _leave_out(listing, set(doubtful))
        if listing.entries:
            kept.append(listing)
        else:
            notes.insert(0, f'the group "{listing.name}" is left out, as none of its rows is in service')
    return kept


def _leave_out(listing: Listing, gone: set[int]) -> None:
    """What only a retired controller's row says of its group still holds."""
    live = [entry for entry in listing.entries if id(entry) not in gone]
    if live and any(id(entry) not in gone for entry in listing.members):
        lacking = [role for role in GROUP_ROLES if not any(entry[role] for entry in live)]
        if not all(any(entry[role] for role in FAULT_ROLES) for entry in live):
            lacking += FAULT_ROLES  # Each row that gives these may give a requirement of its own.
        for index, entry in enumerate(listing.members):
            if id(entry) in gone:
                has_the_port = index == 0 and not any(one["port"] for one in live)
                kept = ("group", *lacking, *["port"] * has_the_port)
                entry.update({role: "" for role in entry if role not in kept})
                entry.is_heading = True
        live = [entry for entry in listing.entries if id(entry) not in gone or entry.is_heading]
    listing.entries = live


def _advice(unknown: list[_Doubt]) -> str:
    if not unknown:
        return "pass --inactive skip to leave such rows out, or --inactive count to count them"
    active, retired = (shlex.quote(f"{unknown[0].unknown_status}={word}") for word in ("active", "retired"))
    return unknown[0].advice or (
        f"pass --meaning {active} to count such rows, "
        f"or --meaning {retired} --inactive skip to leave them out"
    )


class _Judge:
    def __init__(self, listings: list[Listing], meanings: Mapping[str, str]) -> None:
        self._meanings = meanings
        self._rows: dict[Layout, list[Entry]] = {}
        for entry in (entry for listing in listings for entry in listing.entries):
            self._rows.setdefault(entry.layout, []).append(entry)
        self._statuses = {layout: self._status_columns(layout) for layout in self._rows}
        self._blanks = {layout: self._by_rows_above(layout) for layout in self._rows}
        sheets = {layout.sheet.name: layout.sheet for layout in self._rows}
        self._headings = {name: self._by_headings(sheet) for name, sheet in sheets.items()}
        self._legends: dict[str | None, bool] = {}

    def _status_columns(self, layout: Layout) -> list[int]:
        """Beside those with a usual title, any whose cells say that a device is in service."""
        columns = list(layout.candidates.get("status", ()))
        for column in () if "status" in layout.overrides else layout.unread:
            title = plain_name(layout.header.cell(column))
            texts = [fold(cell) for entry in self._rows[layout] if (cell := entry.row.cell(column))]
            if _WORKING_TITLE.fullmatch(title):
                is_status = any(text in (*_TICKS, *_NOT_IN_SERVICE) for text in texts)
            elif _OTHER_STATUS.search(title) or (title and REMARKS.fullmatch(title)):
                is_status = False
            elif _STATUS_TITLE.fullmatch(title):
                known = {self._meanings.get(text, text) for text in texts}
                is_status = any(re.fullmatch(f"{_PUT_TO_WORK}|active|live", text) for text in known)
            else:
                is_status = 2 * sum(map(_says_working, texts)) > len(self._rows[layout])
            columns += [column] * is_status
        return columns

    def why(self, entry: Entry) -> _Doubt | None:
        row, layout = entry.row, entry.layout
        marks = layout.sheet.marks.get(row.number, {})
        if HIDDEN in marks:
            return _Doubt("is hidden")
        struck = [column for column, mark in marks.items() if mark.is_struck and row.cell(column)]
        if layout.column("controller") in struck or layout.column("group") in struck:
            return _Doubt("is struck out")
        statuses = self._statuses[layout]
        doubts = [self._by_status(entry, column) for column in statuses if row.cell(column)]
        is_working = bool(doubts) and not any(doubts)
        others = [*layout.candidates.get("controller", ())[:1], *layout.unread]
        doubts += [self._by_words(entry, one, is_working) for one in others if one not in statuses]
        if not is_working:
            doubts += self._blanks[layout].get(row.number), self._headings[layout.sheet.name].get(row.number)
        if struck:  # An old address or remark may be struck out on a row that is in service.
            doubts.append(self._by_mark("struck", f'is struck out under "{layout.header.cell(struck[0])}"'))
        return min(filter(None, doubts), key=lambda why: bool(why.unknown_status), default=None)

    def _by_status(self, entry: Entry, column: int) -> _Doubt | None:
        cell = entry.row.cell(column)
        text = fold(self._meanings.get(fold(cell), cell))
        if _IN_SERVICE.fullmatch(text):
            return _Doubt(_has(entry, column), cell) if _is_to_come(text) else None
        if text in _NOT_IN_SERVICE or _wording(text) == "gone":
            return _Doubt(_has(entry, column))
        is_yes_or_no = column in entry.layout.unread and _WORKING_TITLE.fullmatch(
            plain_name(entry.layout.header.cell(column))
        )
        return (
            None
            if is_yes_or_no and re.search(r"\d", text) and not _wording(text)
            else _Doubt(_has(entry, column), cell)
        )

    def _by_words(self, entry: Entry, column: int, is_working: bool) -> _Doubt | None:
        """For a cell outside the status columns, which may speak of something else than the controller."""
        if not (cell := entry.row.cell(column)):
            return None
        layout, text = entry.layout, fold(cell)
        title = layout.header.cell(column)
        meaning = self._meanings.get(text)
        if meaning and _IN_SERVICE.fullmatch(fold(meaning)):
            return None
        if meaning and _wording(fold(meaning)) == "gone":
            if len(text) > 2 and not text.isdigit() and not (is_working and _SETTING.fullmatch(text)):
                return _Doubt(_has(entry, column))
            if self._statuses[layout] or "status" in layout.overrides or column not in layout.unread:
                return None  # A short code means something else in another column.
            return _Doubt(
                _has(entry, column), cell, f"if that is a status, pass --column status={letter(column)}"
            )
        wording = _wording(text.removeprefix(f"{fold(entry['controller'])} "))
        if column not in layout.unread and " " in text and _ENDS_GONE.search(text):  # beside the name
            wording = "gone"
        if _is_gone_title(title) and not _NO.fullmatch(text):  # a tick or a date, or else a doubt
            is_ticked = re.search(r"^(yes|y|true|1|x)$|\d.*\d", text)
            wording = wording or ("gone" if is_ticked and not _is_to_come(text) else "unclear")
        if not wording:
            return None
        name = plain_name(title)
        is_of_a_part = column in layout.unread and not REMARKS.fullmatch(name) and _SETTING.fullmatch(text)
        if is_of_a_part and (is_working or _OTHER_STATUS.search(name) or self._is_everywhere(layout, column)):
            return None
        is_plain = (
            wording == "gone" and not is_working and (not is_of_a_part or _STATUS_TITLE.fullmatch(name))
        )
        return _Doubt(_has(entry, column), None if is_plain else cell)

    def _is_everywhere(self, layout: Layout, column: int) -> bool:
        rows = self._rows[layout]
        return all(entry.row.cell(column) == rows[0].row.cell(column) for entry in rows)

    def by_colour(self, listing: Listing) -> dict[int, _Doubt]:
        entries = [entry for entry in listing.members if entry["controller"]]
        doubts: dict[int, _Doubt] = {}
        if not entries or not ((sheet := entries[0].layout.sheet).marks or sheet.rules):
            return doubts
        for entry, name in set_apart(entries):
            text = "has conditional formatting that may mark it" if name == RULED else f"is coloured {name}"
            if name == "grey":
                doubts[id(entry)] = _Doubt("is greyed out")
            elif (name in ("red", RULED) or self._has_legend(sheet)) and (why := self._by_mark(name, text)):
                doubts.setdefault(id(entry), why)
        return doubts

    def _by_rows_above(self, layout: Layout) -> dict[int, _Doubt | None]:
        """By row number: for a blank that may continue a merged status, or be a tick that was not set."""
        doubts: dict[int, _Doubt | None] = {}
        rows = sorted(self._rows[layout], key=lambda entry: entry.row.number)
        for column in self._statuses[layout]:
            pairs = [
                (above, above.row.cell(column), entry.row.cell(column)) for above, entry in pairwise(rows)
            ]
            is_merged = not any(one and one == below for _, one, below in pairs) and any(
                one and not below and not self._by_status(above, column) for above, one, below in pairs
            )
            title = layout.header.cell(column)
            ticks = [entry for entry in rows if entry.row.cell(column) and not self._by_status(entry, column)]
            is_asked = re.fullmatch(r"(is )?(active|in service|in use)", plain_name(title)) or (
                ticks and all(fold(entry.row.cell(column)) in _TICKS for entry in ticks)
            )
            if is_asked and ticks and not is_merged:
                blank = self._by_mark("blank", f'has a blank under "{title[:40]}"')
                doubts |= {
                    one.row.number: blank for one in rows if one["controller"] and not one.row.cell(column)
                }
            why = None
            for entry in rows if is_merged else ():
                if entry.row.cell(column):
                    text = f"has a blank under the status of {entry.place}"
                    why = self._by_status(entry, column) and self._by_mark("blank", text)
                elif why:
                    doubts[entry.row.number] = why
        return doubts

    def _by_headings(self, sheet: Sheet) -> dict[int, _Doubt | None]:
        """By row number: for the rows below a heading such as "Retired", until one such as "In service"."""
        layouts = [layout for layout in self._rows if layout.sheet is sheet]
        names = {
            entry.row.number for layout in layouts for entry in self._rows[layout] if entry["controller"]
        }
        doubts: dict[int, _Doubt | None] = {}
        why = None
        for row in sheet.rows[min(layout.header.number for layout in layouts) :]:
            if row.cells.count("") == len(row.cells) - 1 and row.number not in names:
                text = fold(max(row.cells)[:200])
                if _GONE_HEADING.fullmatch(text):
                    why = self._by_mark(
                        "heading", f'stands below "{max(row.cells)[:40]}" in row {row.number}'
                    )
                elif re.search(rf"\b({_PUT_TO_WORK}|active|current|new|add(ed|itions))\b", text):
                    why = None
            elif why:
                doubts[row.number] = why
        return doubts

    def _by_mark(self, mark: str, text: str) -> _Doubt | None:
        meaning = fold(self._meanings.get(mark, mark))
        return None if _IN_SERVICE.fullmatch(meaning) else _Doubt(text, None if _wording(meaning) else mark)

    def _has_legend(self, sheet: Sheet) -> bool:
        """Whether a title or a remark may give a colour the meaning "retired"."""
        if sheet.name not in self._legends:
            layouts = [layout for layout in self._rows if layout.sheet is sheet]
            data = {entry.row.number for layout in layouts for entry in self._rows[layout]}
            data.update(layout.header.number for layout in layouts)
            self._legends[sheet.name] = any(
                _MENTIONS_GONE.search(fold(cell))
                for row in sheet.rows
                if row.number not in data
                for cell in row.cells
            )
        return self._legends[sheet.name]


def _is_to_come(text: str) -> bool:
    """Whether a date lies ahead. Unless it is written year first, only its year is sure."""
    today = date.today().isoformat()
    when = re.search(r"\b20\d\d(-\d\d-\d\d)?\b", text)
    return bool(when and when[0] > today[: len(when[0])])


def _has(entry: Entry, column: int) -> str:
    return f'has "{entry.row.cell(column)[:40]}" under "{entry.layout.header.cell(column)[:40]}"'


@lru_cache(maxsize=4096)
def _says_working(text: str) -> bool:
    return bool(re.fullmatch(_PUT_TO_WORK, text)) and text != "installed"


@lru_cache(maxsize=256)
def _is_gone_title(title: str) -> bool:
    return bool(_GONE_TITLE.fullmatch(fold(title)))


@lru_cache(maxsize=4096)
def _wording(text: str) -> Literal["gone", "unclear"] | None:
    """ "Removed in May" says that the controller is gone. "Old modem removed" may not."""
    if not _MENTIONS_GONE.search(text) or _OF_ANOTHER.match(text):
        return None
    return "gone" if _SAYS_GONE.search(text) else "unclear" if _MAY_SAY_GONE.search(text) else None
