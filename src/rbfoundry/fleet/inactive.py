"""Finds rows whose controllers may not be in service: retired, spare, hidden, struck or greyed out.

Counting one gives a protocol for a larger group than exists, and leaving one out for a smaller. So the group
waits until the engineer says which is meant. `skip` covers only rows that are plainly out of service. A
status such as "maintenance" or "offline" may well be that of a member, and needs a meaning of its own.
"""

import re
import shlex
from collections.abc import Mapping
from functools import lru_cache
from itertools import pairwise
from typing import Literal, NamedTuple

from rbfoundry.fleet import wording as words
from rbfoundry.fleet.cells import CROSSES, TICKS, UNIT
from rbfoundry.fleet.colours import RULED, key_labels, set_apart
from rbfoundry.fleet.columns import Layout, letter
from rbfoundry.fleet.entries import FAULT_ROLES, GROUP_ROLES, Entry, Listing, by_name
from rbfoundry.fleet.mentions import Mentions
from rbfoundry.fleet.sections import Section, below_headings
from rbfoundry.fleet.sheets import Sheet, fold
from rbfoundry.fleet.titles import REMARKS, plain_name
from rbfoundry.fleet.wording import PUT_TO_WORK, event, subject, when, wording
from rbfoundry.fleet.workbook import HIDDEN

Inactive = Literal["skip", "count"]

_ROWS_NAMED = 8
_SETTING = re.compile(r"disabled|inactive|obsolete|planned|future|proposed")
_STATUS_TITLE = re.compile(r"(?:.* )?(?:status|state|stage|condition|usage)(?: .*)?")
_SUCCESSOR = re.compile(
    rf"(?:replaced|superseded) (?:by|with)|duplicate of|(?:successor|replacement)(?: {UNIT})?"
)
_TYPE_TITLE = re.compile(rf"(?:(?:{UNIT}|equipment|hardware|ci) )?(?:type|class|category)")
_OTHER_EQUIPMENT = re.compile(
    r"(?:(?:ethernet|network|lan|managed|poe) )?switch"
    r"|(?:\w+ )?(?:ups|router|firewall|printer|modem|clock|camera|battery|charger|radio|converter|psu)"
)
_IN_SERVICE = re.compile(
    r"|active|in[ -]?(?:service|svc|use|operation|production)|ok|good|on[ -]?line|on|live|running|operational"
    r"|operating|up|commissioned|installed|deployed|energi[sz]ed|healthy|normal|enabled|prod(?:uction)?"
    rf"|{'|'.join(TICKS)}|[\d/. :-]{{8,}}"  # the date on which it went into service
)
_NO = re.compile(r"|no|n|false|f|0|n/a|none|null|nan|never|[-\u2013]|(000\d|1899|1900|1970-01-01|9999)\b.*")
_COLOUR = re.compile(r"\b(yellow|orange|amber|green|blue|purple|pink|colou?r|highlight|shad)")


class _Doubt(NamedTuple):
    text: str
    unknown_status: str | None = None
    advice: str | None = None
    arrives: tuple[Listing, str] | None = None  # the group that the row may belong to, and what to tell it


def set_aside(
    listings: list[Listing],
    asides: list[Sheet],
    choice: Inactive | None,
    meanings: Mapping[str, str],
    notes: list[str],
) -> list[Listing]:
    """The groups that are left. `meanings` translates house words, folded, for a status.

    `asides` are other sheets, which may hold a legend.
    """
    kept, judge = [], _Judge(listings, asides, meanings)
    mentions = Mentions(listings, asides)
    for listing in listings:
        doubtful = judge.by_type(listing) | judge.by_colour(listing)
        names = {fold(entry["controller"]) for entry in listing.entries}
        for entry in listing.entries:
            if why := judge.why(entry, names):
                doubtful[id(entry)] = why
        mentions.doubt_the_unlisted(listing)
        for entry, text in mentions.as_gone(listing):
            if id(entry) not in doubtful and (why := judge.by_mark("named", text)):
                doubtful[id(entry)] = why
        told = [
            f"{entry.place} {doubtful[id(entry)].text}" for entry in listing.entries if id(entry) in doubtful
        ]
        unknown = [why for why in doubtful.values() if why.unknown_status]
        if told and (choice is None or (choice == "skip" and unknown)):
            more = f" and {len(told) - _ROWS_NAMED:,} more rows" * (len(told) > _ROWS_NAMED)
            listing.doubts.append(f"{', '.join(told[:_ROWS_NAMED])}{more}; {_advice(unknown)}")
            for why in unknown:
                if why.arrives:
                    why.arrives[0].doubts.append(why.arrives[1])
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
    def __init__(self, listings: list[Listing], asides: list[Sheet], meanings: Mapping[str, str]) -> None:
        self._asides, self._meanings = asides, meanings
        self._groups = by_name(listings)
        self._rows: dict[Layout, list[Entry]] = {}
        for entry in (entry for listing in listings for entry in listing.entries):
            self._rows.setdefault(entry.layout, []).append(entry)
        self._statuses = {layout: self._status_columns(layout) for layout in self._rows}
        self._blanks = {layout: self._by_rows_above(layout) for layout in self._rows}
        self._sections = below_headings(listings)
        self._keys = {layout: key_labels(layout, rows) for layout, rows in self._rows.items()}
        self._legends: dict[str | None, bool] = {}
        self._types: dict[tuple[Layout, int], set[str]] = {}

    def _status_columns(self, layout: Layout) -> list[int]:
        """Beside those with a usual title, any whose cells say that a device is in service."""
        columns = list(layout.candidates.get("status", ()))
        for column in () if "status" in layout.overrides else layout.unread:
            title = layout.header.cell(column)
            texts = [self._status(cell) for entry in self._rows[layout] if (cell := entry.row.cell(column))]
            if event(title) == "working":
                is_status = any(text in (*TICKS, *CROSSES) for text in texts)
            elif subject(title) == "part" or (title and REMARKS.fullmatch(plain_name(title))):
                is_status = False
            elif _STATUS_TITLE.fullmatch(plain_name(title)):
                is_status = any(re.fullmatch(f"{PUT_TO_WORK}|active|live", text) for text in set(texts))
            else:
                working = {text for text in set(texts) - {"installed"} if re.fullmatch(PUT_TO_WORK, text)}
                is_status = 2 * sum(text in working for text in texts) > len(self._rows[layout])
            columns += [column] * is_status
        return columns

    def _status(self, cell: str) -> str:
        return _spaced(self._meanings.get(fold(cell), cell))

    def why(self, entry: Entry, names: set[str]) -> _Doubt | None:
        """`names` are the controllers of the row's group."""
        row, layout = entry.row, entry.layout
        marks = layout.sheet.marks.get(row.number, {})
        if HIDDEN in marks:
            return _Doubt("is hidden")
        struck = [column for column, mark in marks.items() if mark.is_struck and row.cell(column)]
        own = layout.column("controller"), layout.column("group")
        if any(column in own and not marks[column].is_amended for column in struck):
            return _Doubt("is struck out")
        statuses = [column for column in self._statuses[layout] if row.cell(column)]
        is_working = any(self._says_working(entry, column) for column in statuses)
        doubts = [self._by_status(entry, column, is_working) for column in statuses]
        is_working &= not any(doubts)
        others = [*layout.candidates.get("controller", ())[:1], *layout.unread]
        doubts += [self._by_words(entry, one, is_working, names) for one in others if one not in statuses]
        doubts += [self._by_comment(entry, column, is_working) for column in entry.comments]
        if not is_working:
            doubts += self._blanks[layout].get(row.number), self._by_section(self._sections.get(id(entry)))
        if struck:  # An old name, address or remark may be struck out on a row that is in service.
            doubts.append(self.by_mark("struck", f'is struck out under "{layout.header.cell(struck[0])}"'))
        return min(filter(None, doubts), key=lambda why: bool(why.unknown_status), default=None)

    def _says_working(self, entry: Entry, column: int) -> bool:
        """Of now: a controller that was once commissioned may have been retired since."""
        title = entry.layout.header.cell(column)
        is_of_then = (
            re.search("install|commission|deploy|energi|condition", plain_name(title))
            or not _is_own(entry.layout, column)
            or when(fold(entry.row.cell(column)))
        )
        return not self._by_status(entry, column) and not (
            is_of_then and len(self._statuses[entry.layout]) > 1
        )

    def _by_status(self, entry: Entry, column: int, is_working: bool = False) -> _Doubt | None:
        """If another status column says that it `is_working`, this one does not overrule that."""
        cell, title = entry.row.cell(column), entry.layout.header.cell(column)
        text = self._status(cell)
        if text in ("t", "f") and not event(title):  # true and false, or a code
            return _Doubt(_has(entry, column), cell)
        if _IN_SERVICE.fullmatch(text):
            return _Doubt(_has(entry, column), cell) if when(text) == "ahead" else None
        if text == "obsolete" and "status" not in plain_name(title):  # as its maker sees it
            return None if is_working else _Doubt(_has(entry, column), cell)
        if text in CROSSES or wording(text) == "gone":
            is_plain = fold(cell) in self._meanings or (not is_working and _is_own(entry.layout, column))
            return _Doubt(_has(entry, column), None if is_plain else cell)
        is_a_date = column in entry.layout.unread and event(title) and re.search(r"\d", text)
        return (
            None
            if is_a_date and not wording(text) and when(text) != "ahead"
            else _Doubt(_has(entry, column), cell)
        )

    def _by_words(self, entry: Entry, column: int, is_working: bool, names: set[str]) -> _Doubt | None:
        """For a cell outside the status columns, which may speak of something else than the controller."""
        if not (cell := entry.row.cell(column)) or (entry.row.number, column) in self._keys[entry.layout]:
            return None
        layout, text = entry.layout, fold(cell)
        title = layout.header.cell(column)
        meaning = self._meanings.get(text)
        if meaning and _IN_SERVICE.fullmatch(fold(meaning)):
            return None
        if meaning and wording(fold(meaning)) == "gone":
            is_a_word = len(text) > 2 and not (is_working and _SETTING.fullmatch(text))
            is_its = subject(title) != "part" or words.is_of_a_whole(text)
            if event(title) or (is_a_word and is_its and not text.isdigit()):
                return _Doubt(_has(entry, column))
            if self._statuses[layout] or "status" in layout.overrides or column not in layout.unread:
                return None  # A short code means something else in another column.
            if subject(title) != "part":
                advice = f"if that is a status, pass --column status={letter(column)}"
                return _Doubt(_has(entry, column), cell, advice)
        if column not in layout.unread:
            said = words.beside_a_name(text, names)
        elif event(title):
            said = (
                None
                if "status" in layout.overrides and event(title) != "gone"
                else _by_event(title, text, is_working)
            )
        elif text in names and text != fold(entry["controller"]) and _SUCCESSOR.fullmatch(plain_name(title)):
            said = "unclear"
        elif subject(title) == "part" and not _may_be_of_the_controller(title, text):
            return None
        elif moved := self._by_move(entry, cell, _has(entry, column), title):
            return moved
        else:
            said = wording(text.removeprefix(f"{fold(entry['controller'])} "))
            if said and _SETTING.fullmatch(text) and not REMARKS.fullmatch(plain_name(title)):
                if is_working or self._is_everywhere(layout, column):
                    return None
                said = said if _STATUS_TITLE.fullmatch(plain_name(title)) else "unclear"
            if said and (subject(title) != "controller" or text == "obsolete"):
                said = None if re.match("future|proposed", text) else "unclear"
        return (
            _Doubt(_has(entry, column), None if said == "gone" and not is_working else cell) if said else None
        )

    def _by_comment(self, entry: Entry, column: int, is_working: bool) -> _Doubt | None:
        """A comment on another cell than the name may speak of that cell alone."""
        comment, title = entry.comments[column], entry.layout.header.cell(column)
        told = f'has the comment "{comment[:40]}" under "{title[:40]}"'
        if fold(comment) in self._meanings:
            return self.by_mark(fold(comment), told)
        said = wording(fold(comment))
        is_plain = said == "gone" and column == entry.layout.column("controller") and not is_working
        return _Doubt(told, None if is_plain else comment) if said else self._by_move(entry, comment, told)

    def _by_move(self, entry: Entry, cell: str, told: str, title: str = "") -> _Doubt | None:
        """For a remark that sends a controller to another group, or a name under a title that does."""
        for name in words.destinations(f"{plain_name(title)} {fold(cell)}") if entry["controller"] else ():
            if (other := self._groups.get(name)) and not any(one is entry for one in other.entries):
                is_there = any(fold(one["controller"]) == fold(entry["controller"]) for one in other.entries)
                news = f"{entry.place} {told}, and may belong to this group; move that row or reword it"
                return _Doubt(told, cell, arrives=None if is_there else (other, news))
        return None

    def _by_section(self, section: Section | None) -> _Doubt | None:
        if not section or not (why := self.by_mark("heading", f"stands below {section.heading}")):
            return None
        return why if section.is_sure else self.by_mark("later", f"may still be under {section.heading}")

    def by_type(self, listing: Listing) -> dict[int, _Doubt]:
        """For other equipment: known as such, or of a type that lacks the requirement that others have."""
        doubts: dict[int, _Doubt] = {}
        rows = listing.members
        all_ask = 2 * sum(map(_asks, rows)) > len(rows)
        for entry in rows:
            layout = entry.layout
            for column in (
                one for one in layout.unread if _TYPE_TITLE.fullmatch(plain_name(layout.header.cell(one)))
            ):
                if (layout, column) not in self._types:
                    self._types[layout, column] = {
                        fold(one.row.cell(column)) for one in self._rows[layout] if _asks(one)
                    }
                text = fold(entry.row.cell(column))
                is_other = _OTHER_EQUIPMENT.fullmatch(text) and not self._is_everywhere(layout, column)
                is_other = is_other or (bool(text) and all_ask and text not in self._types[layout, column])
                if is_other and (
                    why := self.by_mark(text, f"{_has(entry, column)}, so may be no controller")
                ):
                    doubts[id(entry)] = why
        return doubts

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
            elif (name in ("red", RULED) or self._is_in_a_legend(name, entry.layout)) and (
                why := self.by_mark(name, text)
            ):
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
                ticks and all(fold(entry.row.cell(column)) in TICKS for entry in ticks)
            )
            if is_asked and ticks and not is_merged:
                blank = self.by_mark("blank", f'has a blank under "{title[:40]}"')
                doubts |= {
                    one.row.number: blank for one in rows if one["controller"] and not one.row.cell(column)
                }
            why = None
            for entry in rows if is_merged else ():
                if entry.row.cell(column):
                    text = f"has a blank under the status of {entry.place}"
                    why = self._by_status(entry, column) and self.by_mark("blank", text)
                elif why:
                    doubts[entry.row.number] = why
        return doubts

    def by_mark(self, mark: str, text: str) -> _Doubt | None:
        meaning = fold(self._meanings.get(mark, mark))
        return (
            None
            if _IN_SERVICE.fullmatch(meaning)
            else _Doubt(text, None if mark in self._meanings and wording(meaning) else mark)
        )

    def _is_in_a_legend(self, colour: str, layout: Layout) -> bool:
        """A sample of the colour counts whatever its words, unless they are of a part or say "in service"."""
        labels = [fold(label) for name, label in self._keys[layout].values() if name == colour]
        return self._has_legend(layout.sheet) or any(
            not (_IN_SERVICE.fullmatch(label) or words.is_of_a_part(label)) for label in labels
        )

    def _has_legend(self, sheet: Sheet) -> bool:
        """Whether a title or a remark may give a colour the meaning "retired"."""
        if sheet.name not in self._legends:
            layouts = [layout for layout in self._rows if layout.sheet is sheet]
            data = {entry.row.number for layout in layouts for entry in self._rows[layout]}
            data.update(layout.header.number for layout in layouts)
            rows = [row for row in sheet.rows if row.number not in data]
            rows += [
                row
                for aside in self._asides
                for row in aside.rows
                if _COLOUR.search(fold(" ".join(row.cells)))
            ]
            self._legends[sheet.name] = any(
                words.mentions_gone(fold(cell)) for row in rows for cell in row.cells
            )
        return self._legends[sheet.name]


def _by_event(title: str, text: str, is_working: bool) -> words.Wording:
    """For a tick or a date under a title such as "Retired" or "Commissioned"."""
    kind, time = event(title), when(text)
    if kind in ("working", "start"):
        is_ahead = time == "ahead" or (words.is_pending(text) and not is_working)
        return wording(text) or ("unclear" if is_ahead else None)
    if _NO.fullmatch(text) or (kind == "leaving" and (time == "ahead" or words.is_pending(text))):
        return None
    is_done = (text in TICKS or time == "past") and not re.search(r"\bto be\b|planned", plain_name(title))
    return wording(text) or ("gone" if is_done else "unclear")


@lru_cache(maxsize=4096)
def _spaced(status: str) -> str:
    """For the codes of a database: "IN_SERVICE", "OutOfService"."""
    return fold(re.sub(r"_|(?<=[a-z])(?=[A-Z])", " ", status))


def _may_be_of_the_controller(title: str, text: str) -> bool:
    """Under a part's title, such as "Protection status"."""
    is_a_status = _STATUS_TITLE.fullmatch(plain_name(title)) and re.match("out of|removed", text)
    return bool(is_a_status) or words.is_of_a_whole(text)


def _is_own(layout: Layout, column: int) -> bool:
    """Whether a status column's title leaves no doubt that it speaks of the controller."""
    title = layout.header.cell(column)
    return column not in layout.unread or subject(title) == "controller" or bool(event(title))


def _asks(entry: Entry) -> bool:
    return any(entry[role] for role in GROUP_ROLES)


def _has(entry: Entry, column: int) -> str:
    return f'has "{entry.row.cell(column)[:40]}" under "{entry.layout.header.cell(column)[:40]}"'
