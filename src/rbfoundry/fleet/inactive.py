"""Finds rows whose controllers may not be in service: retired, spare, hidden, struck or greyed out.

Counting one gives a protocol for a larger group than exists, and leaving one out for a smaller. So the group
waits until the engineer says which is meant. `skip` covers only rows that are plainly out of service. A
status such as "maintenance" or "offline" may well be that of a member, and needs a meaning of its own.
"""

import re
import shlex
from collections.abc import Mapping
from typing import Literal, NamedTuple

from rbfoundry.fleet.entries import Entry, Listing
from rbfoundry.fleet.marks import HIDDEN
from rbfoundry.fleet.sheets import fold

Inactive = Literal["skip", "count"]

_ROWS_NAMED = 8
_GONE = (
    r"(?:to be |being )?(?:decom\w*|retire[ds]?|retiring|removed|spare|planned|inactive|disposed|scrapped"
    r"|obsolete|deleted|disabled|withdrawn|mothballed|(?:out of|not in) (?:service|use)|not installed)\b"
)
_SAYS_GONE = re.compile(rf"^\W*{_GONE}|[(\[]{_GONE}|\s\W*{_GONE}\W*$")
_GONE_TITLE = re.compile(rf"(?:is |date )?{_GONE}(?: (?:on|date))?\W*")
_IN_SERVICE = re.compile(
    r"|active|in[ -]?(?:service|use|operation)|ok|good|on[ -]?line|on|live|running|operational|operating|up"
    r"|commissioned|installed|deployed|energi[sz]ed|healthy|normal|enabled|prod(?:uction)?|yes|y|true|1|x"
    r"|[\d/. :-]{8,}"  # the date on which it went into service
)
_NO = re.compile(r"|no|n|false|0|n/a|[-\u2013]")
_NOT_IN_SERVICE = ("no", "n", "false", "0")


class _Doubt(NamedTuple):
    text: str
    unknown_status: str | None = None


def set_aside(
    listings: list[Listing], choice: Inactive | None, meanings: Mapping[str, str], notes: list[str]
) -> list[Listing]:
    """The groups that are left. `meanings` translates house words, folded, for a status."""
    kept = []
    for listing in listings:
        doubtful = {id(entry): _Doubt("is greyed out") for entry in _greyed_out(listing)}
        doubtful |= {id(entry): why for entry in listing.entries if (why := _why(entry, meanings))}
        told = [
            f"{entry.place} {doubtful[id(entry)].text}" for entry in listing.entries if id(entry) in doubtful
        ]
        unknown = [why for why in doubtful.values() if why.unknown_status]
        if told and (choice is None or (choice == "skip" and unknown)):
            more = f" and {len(told) - _ROWS_NAMED:,} more rows" * (len(told) > _ROWS_NAMED)
            listing.doubts.append(f"{', '.join(told[:_ROWS_NAMED])}{more}; {_advice(unknown)}")
        else:
            notes += [f"{one}: {'counted' if choice == 'count' else 'left out'}" for one in told]
            if choice == "skip":
                listing.entries = [entry for entry in listing.entries if id(entry) not in doubtful]
        if listing.entries:
            kept.append(listing)
        else:
            notes.insert(0, f'the group "{listing.name}" is left out, as none of its rows is in service')
    return kept


def _greyed_out(listing: Listing) -> list[Entry]:
    """Grey is only a style if all of a group's controllers have it, or if every other row is shaded."""
    entries = [entry for entry in listing.entries if entry["controller"] and not entry.is_heading]
    marks = [
        entry.layout.sheet.marks.get(entry.row.number, {}).get(entry.layout.candidates["controller"][0])
        for entry in entries
    ]
    bands = {(entry.row.number + (mark == "shaded")) % 2 for entry, mark in zip(entries, marks, strict=True)}
    telling = {mark for mark in ("grey", "shaded") if set(marks) != {mark}}
    if len(bands) == 1:
        telling.discard("shaded")
    return [entry for entry, mark in zip(entries, marks, strict=True) if mark in telling]


def _advice(unknown: list[_Doubt]) -> str:
    if not unknown:
        return "pass --inactive skip to leave such rows out, or --inactive count to count them"
    active, retired = (shlex.quote(f"{unknown[0].unknown_status}={word}") for word in ("active", "retired"))
    return (
        f"pass --meaning {active} to count such rows, "
        f"or --meaning {retired} --inactive skip to leave them out"
    )


def _why(entry: Entry, meanings: Mapping[str, str]) -> _Doubt | None:
    row, layout = entry.row, entry.layout
    marks = layout.sheet.marks.get(row.number, {})
    if HIDDEN in marks:
        return _Doubt("is hidden")
    if any(row.cell(column) for column, mark in marks.items() if mark == "struck"):
        return _Doubt("is struck out")
    unknown = None
    for column, cell in enumerate(row.cells):
        if not cell or (column in layout.valued and column != layout.column("controller")):
            continue
        text, title = fold(meanings.get(fold(cell), cell)), layout.header.cell(column)
        is_status = column in layout.candidates.get("status", [])
        if (
            _SAYS_GONE.search(text)
            or (is_status and text in _NOT_IN_SERVICE)
            or (_GONE_TITLE.fullmatch(fold(title)) and not _NO.fullmatch(text))
        ):
            return _Doubt(f'has "{cell[:40]}" under "{title[:40]}"')
        if is_status and not _IN_SERVICE.fullmatch(text):
            unknown = _Doubt(f'has "{cell[:40]}" under "{title[:40]}"', cell)
    return unknown
