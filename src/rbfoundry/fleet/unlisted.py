"""Finds signs that a group has controllers beyond the rows that stand under its name."""

import re
from collections import Counter
from collections.abc import Container, Iterator
from itertools import groupby

from rbfoundry.core.errors import InputError
from rbfoundry.fleet.cells import TICKS, UNIT
from rbfoundry.fleet.columns import Layout, letter
from rbfoundry.fleet.entries import Entry, Listing, by_name, shape
from rbfoundry.fleet.sheets import fold
from rbfoundry.fleet.titles import all_words, is_past

_SECOND = (
    r"back ?up|stand ?by|secondary|second|2nd|redundant|reserve|partner|mate|twin|pair(ed)?"
    r"|additional|other|2|b"
)
_PARTNER = re.compile(
    rf"(?=.*\b({_SECOND})\b)(({_SECOND}|{UNIT}|main|hot|cold|with|id|name|tag|serial)( |$))+"
)
_MEMBERSHIP = re.compile(
    rf"(?=.*\b(groups?|grp|member of|also|shared)\b)"
    rf"(({_SECOND}|also|shared|groups?|grp|member|serves|belongs|in|of|to|with|id|name)( |$))+"
)
_SEVERAL = re.compile(
    r"(?:dual|pair|twin|redundant|duplex)[\w ]{0,9}\W+([2-9]) ?x? (?:controller|unit|rtu|ied|node)s\W*",
    re.I,
)
_ROWS = r"(?:rows?|records?|results?|entries|items)"
_PAGE = re.compile(
    rf"\W*(?:showing|displaying|first|top|{_ROWS}|(?=.*(?:\d ?(?:to|-|\u2013) ?\d|{_ROWS})))(?: {_ROWS})? ?"
    r"(?:\d+ ?(?:to|-|\u2013) ?)?(\d{1,9})(?: \w+)? (?:out )?of (\d{1,9})(?: \w+)?\W*"
)
_ROW_COUNT = re.compile(
    rf"\W*(?:(\d{{1,9}}) {_ROWS}(?: selected| affected| in set.*)?|{_ROWS}: (\d{{1,9}}))\W*"
)
_CUT_SHORT = re.compile(
    r"\W*((the|export(ed)?|data|results?|output|report|list|was|were|is|has|have|been) )+"
    r"(truncated|exceeded|stopped)\b"
)


def require_whole(layout: Layout) -> None:
    """Refuses a part of a longer list, by a line such as "Showing 1 to 25 of 80 entries"."""
    rows = [row for row in layout.sheet.rows if any(row.cells)]
    lines = {
        row: fold(max(row.cells)[:200]).replace(",", "") for row in rows if sum(map(bool, row.cells)) == 1
    }
    pages = {
        row: int(found[1]) < int(found[2]) for row, text in lines.items() if (found := _PAGE.fullmatch(text))
    }
    below = sum(row.number > layout.header.number for row in rows)
    for row, text in lines.items():
        count = _ROW_COUNT.fullmatch(text) if "controller" in layout.candidates else None
        lacks_rows = count and int(count[1] or count[2]) >= below + (row.number < layout.header.number)
        if lacks_rows or _CUT_SHORT.match(text) or (row in pages and all(pages.values())):
            raise InputError(
                f'row {row.number} says "{max(row.cells)[:60]}": expected the whole list. '
                "Export it again, or delete that row if the groups are whole"
            )


def doubt_unlisted(listings: list[Listing]) -> None:
    """For columns that are not read, and give a group more controllers."""
    groups = by_name(listings)
    own = {id(one): {fold(entry["controller"]) for entry in one.entries} for one in listings}
    listed = set().union(*own.values())
    counted = {id(one) for one in listings if not any(entry["size"] for entry in one.entries)}
    for listing in listings:
        for layout, rows in groupby(listing.members, lambda entry: entry.layout):
            entries = list(rows)
            if id(listing) in counted:
                listing.doubts += [_doubt(*cell, "controller") for cell in _partners(layout, entries, listed)]
            for entry, column, name in _memberships(layout, entries, groups):
                other = groups.get(name, listing)
                if id(other) in counted and fold(entry["controller"]) not in own[id(other)]:
                    other.doubts.append(_doubt(entry, column, "group"))


def _partners(layout: Layout, entries: list[Entry], listed: set[str]) -> Iterator[tuple[Entry, int]]:
    """The cells that name a second controller, or say that their row is several."""
    for column in _titled(layout, _PARTNER, "controller"):
        names = Counter(fold(entry.row.cell(column)) for entry in entries)
        for entry in entries:
            name = fold(entry.row.cell(column))
            is_alike = "9" in shape(name) and shape(name) == shape(fold(entry["controller"]))
            if is_alike and name not in listed and names[name] == 1:  # A model's name repeats.
                yield entry, column
    for column in () if "controller" in layout.overrides else layout.unread:
        yield from ((entry, column) for entry in entries if _SEVERAL.fullmatch(entry.row.cell(column)))


def _memberships(
    layout: Layout, entries: list[Entry], groups: Container[str]
) -> Iterator[tuple[Entry, int, str]]:
    """The cells that put their controller in a group: by its name, or by a tick under that."""
    for column in _titled(layout, _MEMBERSHIP, "group"):
        # What all of a group's rows share, such as its neighbour, is no one controller's.
        for entry in entries if len({one.row.cell(column) for one in entries}) > 1 else ():
            for name in re.split(r" ?[,;/&] ?", fold(entry.row.cell(column))):
                yield entry, column, name
    for column in () if "group" in layout.overrides else layout.unread:
        if (name := fold(layout.header.cell(column))) in groups:
            yield from ((entry, column, name) for entry in entries if fold(entry.row.cell(column)) in TICKS)


def _titled(layout: Layout, words: re.Pattern[str], role: str) -> list[int]:
    titles = {column: layout.header.cell(column) for column in layout.unread if role not in layout.overrides}
    return [
        column for column, title in titles.items() if words.fullmatch(all_words(title)) and not is_past(title)
    ]


def _doubt(entry: Entry, column: int, role: str) -> str:
    return (
        f'{entry.place} has "{entry.row.cell(column)[:40]}" under "{entry.layout.header.cell(column)[:40]}", '
        "so this group may have another controller; give that a row, "
        f"or pass --column {role}={letter(entry.layout.candidates[role][0])} to leave it out"
    )
