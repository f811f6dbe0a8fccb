"""Finds the rows that stand under a heading such as "Retired", and how far that heading reaches."""

import re
from collections.abc import Iterator
from typing import NamedTuple

from rbfoundry.fleet.entries import Entry, Listing
from rbfoundry.fleet.sheets import Row, Sheet, fold
from rbfoundry.fleet.wording import PUT_TO_WORK, is_gone_heading

_WORKING_HEADING = re.compile(rf"\b({PUT_TO_WORK}|active|current|new|add(ed|itions))\b")

_Placed = dict[int, tuple[Entry, Listing]]


class Section(NamedTuple):
    heading: str  # as a message cites it
    is_sure: bool  # or else the heading may have ended above this row


def below_headings(listings: list[Listing]) -> dict[int, Section]:
    """By the id of each entry."""
    sheets: dict[str | None, tuple[Sheet, _Placed]] = {}
    for listing in listings:
        for entry in listing.entries:
            sheet = entry.layout.sheet
            sheets.setdefault(sheet.name, (sheet, {}))[1][entry.row.number] = entry, listing
    return {key: section for sheet, placed in sheets.values() for key, section in _sections(sheet, placed)}


def _sections(sheet: Sheet, placed: _Placed) -> Iterator[tuple[int, Section]]:
    """A heading holds until one such as "In service". One inside a group's block ends with that block."""
    seen: set[int] = set()  # the groups above the heading
    under: set[int] = set()  # those below it
    section: Section | None = None
    last = 0
    is_inside = is_set_off = has_known = False
    for row in sheet.rows[min(entry.layout.header.number for entry, _ in placed.values()) :]:
        entry, listing = placed.get(row.number, (None, None))
        text = "" if entry and entry["controller"] else _only_text(row)
        follows_a_gap = not any(sheet.rows[row.number - 2].cells)
        if text and is_gone_heading(fold(text)):
            seen.update(under)
            section, under = Section(f'"{text[:40]}" in row {row.number}', is_sure=True), set()
            is_inside, is_set_off, has_known = True, follows_a_gap, False
            if listing:  # The heading stands where a group's name does.
                seen.add(last := id(listing))
        elif text and _WORKING_HEADING.search(fold(text)):
            section = None
        if not entry or not listing:
            continue
        if section and id(listing) not in seen and has_known:
            has_ended = is_inside and (follows_a_gap or not is_set_off)
            section = None if has_ended else section._replace(is_sure=False)
        if section:
            is_inside &= id(listing) == last
            has_known |= id(listing) in seen
            under.add(id(listing))
            yield id(entry), section
        else:
            seen.add(last := id(listing))


def _only_text(row: Row) -> str:
    return max(row.cells)[:200] if row.cells.count("") == len(row.cells) - 1 else ""
