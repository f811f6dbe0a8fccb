"""Casts doubt on groups whose rows may be split over two names, or may be two groups under one name.

Either slip gives a plausible size that is wrong, and a protocol that is proven for the wrong group.
"""

import re
from collections import Counter
from difflib import get_close_matches
from itertools import groupby, pairwise, zip_longest
from operator import itemgetter

from rbfoundry.fleet.columns import REGION
from rbfoundry.fleet.entries import Entry, Listing
from rbfoundry.fleet.sheets import fold

_ALIKE = 0.8  # the share of two names that must match
_COMPARED = 80  # letters of a name
_WHOLE_GROUP = 4  # controllers in one place that could survive a liar by themselves
_MOST_SLIPS = 100  # a file with more groups of one has another trouble than spelling


def cast_doubts(listings: list[Listing], notes: list[str]) -> None:
    counted = {fold(listing.name): listing for listing in listings if _is_counted_by_rows(listing)}
    _lookalikes(counted)
    _several_in_one_cell(counted)
    _misspellings(counted)
    _misfiled(counted)
    _on_several_sheets(counted)
    _reused_names(listings, notes)


def _is_counted_by_rows(listing: Listing) -> bool:
    return bool(listing.entries[0]["group"]) and any(
        entry["controller"] and not entry["size"] for entry in listing.entries
    )


def _lookalikes(listings: dict[str, Listing]) -> None:
    """Such as "SUB-01" and "Sub 1"."""
    by_words: dict[tuple[str, ...], list[Listing]] = {}
    for name, listing in listings.items():
        if words := tuple(word.lstrip("0") for word in re.findall(r"\d+|[^\W\d_]+", name)):
            by_words.setdefault(words, []).append(listing)
    for alike in by_words.values():
        for listing, other in pairwise([*alike, alike[0]]):
            if other is not listing:
                listing.doubts.append(f"{_cited(other)} may be the same group; spell them alike or apart")


def _misspellings(listings: dict[str, Listing]) -> None:
    """A group of one is most likely a slip in another's name, or a row whose cells have moved."""
    lone = {name: listing for name, listing in listings.items() if len(listing.entries) == 1}
    by_numbers: dict[tuple[str, ...], list[str]] = {}
    for name in listings.keys() - lone.keys() if lone else ():
        by_numbers.setdefault(tuple(re.findall(r"\d+", name)), []).append(name)
    for name, slip in list(lone.items())[:_MOST_SLIPS]:
        meant = {fold(cell) for cell in slip.entries[0].row.cells if not cell.isdigit()} - lone.keys()
        others = by_numbers.get(tuple(re.findall(r"\d+", name)), [])
        meant.update([other for other in others if other in name and len(other) > 3])
        meant.update(get_close_matches(name[:_COMPARED], others, _MOST_SLIPS, _ALIKE))
        for other in meant & listings.keys():
            listings[other].doubts.append(f"{_cited(slip)} has one controller, and may mean this group")


def _misfiled(listings: dict[str, Listing]) -> None:
    """Where a file keeps each group's rows together, rows that stand among another group's are suspect."""
    rows = [(entry, name) for name, listing in listings.items() for entry in listing.entries]
    rows.sort(key=lambda row: (row[0].layout.sheet.name or "", row[0].row.number))
    blocks = [(name, [entry for entry, _ in block]) for name, block in groupby(rows, itemgetter(1))]
    is_split = Counter(name for name, _ in blocks) - Counter(listings.keys())
    if is_split.total() > 2 + len(listings) // 4:
        return  # It is in some other order.
    # Controllers that were added later stand at the end, each by itself.
    while blocks and len(blocks[-1][1]) == 1 and is_split[blocks[-1][0]]:
        blocks.pop()
    names = ["", *(name for name, _ in blocks), ""]
    for before, (name, block), after in zip(names, blocks, names[2:], strict=False):
        is_stray = len(block) == 1 and is_split[name]
        for other in sorted({before, after} - {""}):
            if is_stray or _is_a_slip_for(name, other):
                doubt = (
                    f'{block[0].place} is filed under "{listings[name].name}", but stands with the rows of '
                    f'"{listings[other].name}"; correct or move it, or give the sizes in a column'
                )
                listings[name].doubts.append(doubt)
                listings[other].doubts.append(doubt)


def _is_a_slip_for(name: str, other: str) -> bool:
    """Such as "Harbor" for "Harbour", but not "Feeder A" for "Feeder B"."""
    words = [re.findall(r"\d+|[^\W\d_]+", one[:_COMPARED]) for one in (name, other)]
    differing = [pair for pair in zip_longest(*words, fillvalue="") if pair[0] != pair[1]]
    return len(differing) == 1 and all(
        one.isalpha() and len(one) > 4 and get_close_matches(one, [its], cutoff=_ALIKE)
        for one, its in differing
    )


def _several_in_one_cell(listings: dict[str, Listing]) -> None:
    """Such as "North, South" beside "North" and "South"."""
    for name, listing in listings.items():
        parts = re.split(r" ?[,;/&+] ?| and ", name)
        if len(parts) > 1 and all(part in listings for part in parts):
            for part in (name, *parts):
                listings[part].doubts.append(f"{_cited(listing)} names several groups; give each its own row")


def _on_several_sheets(listings: dict[str, Listing]) -> None:
    """Sheets are joined by name, but a sheet for each region may have a "Group 1" of its own."""
    for listing in listings.values():
        first, *rest = (entry for entry in listing.entries if entry["controller"])
        if other := next((entry for entry in rest if entry.layout.sheet is not first.layout.sheet), None):
            listing.doubts.append(
                f"it has controllers in {first.place} and in {other.place}; "
                "move them to one sheet, or if these are two groups, read each sheet alone"
            )


def _reused_names(listings: list[Listing], notes: list[str]) -> None:
    """A group may span regions, but two regions may also each have a "Group 1"."""
    for listing in listings:
        rows = [entry for entry in listing.entries if entry["region"]]
        blocks = [list(block) for _, block in groupby(rows, lambda entry: fold(entry["region"]))]
        if len(blocks) < 2 or "region" in rows[0].layout.overrides:
            continue
        column = rows[0].layout.chosen["region"]
        advice = f'pass --column region="{column}" if these are two groups, or --column region=none if one'
        # A group often spans substations, and seldom regions.
        may_span = not re.match(REGION, fold(column)) and min(map(len, blocks)) < _WHOLE_GROUP
        if _are_separate_groups(blocks, must_stand_apart=may_span):
            places = " and ".join(f'"{block[0]["region"]}" in {block[0].place}' for block in blocks[:2])
            listing.doubts.append(f"this name is used under {places}; {advice}")
        elif min(map(len, blocks)) > 1:
            notes.append(f"{_cited(listing)} is read as one group across several places; {advice}")


def _are_separate_groups(blocks: list[list[Entry]], must_stand_apart: bool) -> bool:
    """Whether the places share controllers' names, or each one's rows look like a whole group."""
    homes: dict[str, str] = {}
    for entry in (entry for block in blocks for entry in block if entry["controller"]):
        if homes.setdefault(fold(entry["controller"]), fold(entry["region"])) != fold(entry["region"]):
            return True
    are_whole = all(len(block) > 1 and _span(block[0], block[-1]) == len(block) - 1 for block in blocks)
    stand_apart = all(_span(one[-1], other[0]) > 1 for one, other in pairwise(blocks))
    return are_whole and (stand_apart or not must_stand_apart)


def _span(first: Entry, last: Entry) -> int:
    return abs(last.row.number - first.row.number)


def _cited(listing: Listing) -> str:
    return f'"{listing.name}" in {listing.entries[0].place}'
