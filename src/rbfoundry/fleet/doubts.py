"""Casts doubt on groups whose rows may be split over two names, or filed under another's.

Either slip gives a plausible size that is wrong, and a protocol that is proven for the wrong group.
"""

import re
import unicodedata
from collections import Counter
from collections.abc import Iterator
from difflib import get_close_matches
from itertools import groupby, pairwise, permutations, zip_longest
from operator import itemgetter

from rbfoundry.fleet.entries import GROUP_ROLES, Entry, Listing, stem
from rbfoundry.fleet.sheets import FOOTNOTE, fold

_ALIKE = 0.8  # the share of two names that must match
_COMPARED = 80  # letters of a name
_LONG_WORD = 5  # letters; shorter words that differ in one are seldom slips
_CONSONANTS = re.compile(r"\b[b-df-hj-np-tv-xz]{1,2}\b|[b-df-hj-np-tv-xz]{3,}")
_CONTINUED = re.compile(r"(\((cont\w*|new)|\W(cont(inued|inuation|\W?d)?|ctd|con\Wt|page \d+|\d of \d))\W*$")
_MOST_SLIPS = 100  # a file with more groups of one has another trouble than spelling


def cast_doubts(listings: list[Listing]) -> None:
    counted = {fold(listing.name): listing for listing in listings if _is_counted_by_rows(listing)}
    _lookalikes(counted)
    _several_in_one_cell(counted)
    _misspellings(counted)
    by_size = sorted(counted.values(), key=lambda listing: len(listing.members))
    for one, other in (*_repeated_misspellings(counted), *_abbreviations(counted)):
        if _could_be_one(one, other) and not _are_whole(one, other, [*by_size[:3], *by_size[-3:]]):
            one.doubts.append(f"{_cited(other)} may be the same group; spell them alike, or give the sizes")
            other.doubts.append(f"{_cited(one)} may be the same group; spell them alike, or give the sizes")
    _lost_zeros(counted)
    _misfiled(counted)
    _on_several_sheets(counted)


def _is_counted_by_rows(listing: Listing) -> bool:
    return any(entry["group"] for entry in listing.entries) and any(
        entry["controller"] and not entry["size"] for entry in listing.entries
    )


def _lookalikes(listings: dict[str, Listing]) -> None:
    """Such as "SUB-01" and "Sub 1"."""
    by_words: dict[tuple[str, ...], list[Listing]] = {}
    for name, listing in listings.items():
        plain = unicodedata.normalize("NFKD", _CONTINUED.sub("", FOOTNOTE.sub("", name)))
        plain = re.sub(r"[\u0300-\u036f]|(?<=[a-z])[\W_]+(?=[a-z]{3})", "", plain)
        if words := tuple(word.lstrip("0") for word in re.findall(r"\d+|[^\W\d_]+", plain)):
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


def _repeated_misspellings(listings: dict[str, Listing]) -> Iterator[tuple[Listing, Listing]]:
    """Two names that are one slip of the hand apart, where nothing else tells their groups apart."""
    by_rest: dict[str, dict[str, None]] = {}
    for name in listings:
        by_rest.setdefault(name, {})[name] = None
        for word in re.finditer(rf"[^\W\d_]{{{_LONG_WORD},}}", name[:_COMPARED]):
            for index in range(word.start() + 1, word.end()):
                by_rest.setdefault(name[:index] + name[index + 1 :], {})[name] = None
    # Three or more such names are a scheme, and so are two that end in different letters: "ZoneA", "ZoneB".
    for name, other in {tuple(names): None for names in by_rest.values() if len(names) == 2}:
        if name[:-1] != other[:-1]:
            yield listings[name], listings[other]


def _abbreviations(listings: dict[str, Listing]) -> Iterator[tuple[Listing, Listing]]:
    """Such as "Nthgate" for "Northgate" and "Mill Rd" for "Mill Road": consonants that have lost a vowel."""
    alike: dict[tuple[str, ...], list[str]] = {}
    for name in listings:
        alike.setdefault((name[0], name[-1], *re.findall(r"\d+| ", name)), []).append(name)
    vowels = {name: sum(map(name.count, "aeiou")) for name in listings}
    for names in alike.values():
        for short, long in permutations(names[:_MOST_SLIPS], 2):
            letters = iter(long)
            if (
                vowels[short] < vowels[long]
                and all(one in letters for one in short.replace(".", ""))
                and any(
                    not re.search(run + r"\b" * (len(run) < 3), long) for run in _CONSONANTS.findall(short)
                )
            ):
                yield listings[short], listings[long]


def _lost_zeros(listings: dict[str, Listing]) -> None:
    """A spreadsheet program saves the group 1.10 as 1.1."""
    for name, listing in listings.items():
        if parts := re.fullmatch(r"(\d+\.)(\d{1,3})", name):
            before, lost, after = (f"{parts[1]}{int(parts[2]) * 10 + step}" for step in (-1, 0, 1))
            numbers = [entry.row.number for entry in listing.entries]
            ends_before = before in listings and listings[before].entries[-1].row.number
            stands_there = ends_before and numbers[0] < ends_before and ends_before + 1 in numbers
            if lost not in listings and before in listings and (after in listings or stands_there):
                listing.doubts.append(
                    f'{_cited(listing)} may also hold the group "{lost}"; '
                    "save that column as text, or give the sizes"
                )


def _could_be_one(one: Listing, other: Listing) -> bool:
    def said(listing: Listing, role: str) -> set[str]:
        return {fold(entry[role]) for entry in listing.entries} - {""}

    pairs = [(said(one, role), said(other, role)) for role in (*GROUP_ROLES, "region")]
    agree = all(not mine or not its or mine & its for mine, its in pairs)
    names, others = said(one, "controller"), said(other, "controller")
    stems, other_stems = set(map(stem, names)), set(map(stem, others))
    has_own_scheme = (
        len(stems) < len(names) and len(other_stems) < len(others) and stems.isdisjoint(other_stems)
    )
    return agree and names.isdisjoint(others) and not has_own_scheme


def _are_whole(one: Listing, other: Listing, extremes: list[Listing]) -> bool:
    """Whether each has a size that is usual in this fleet, and the two together have not."""
    sizes = [len(rest.members) for rest in extremes if rest is not one and rest is not other]
    own = len(one.members), len(other.members)
    return bool(sizes) and min(own) >= min(sizes) and sum(own) > max(sizes)


def _misfiled(listings: dict[str, Listing]) -> None:
    """Where a file keeps each group's rows together, rows that stand among another group's are suspect."""
    rows = [(entry, name) for name, listing in listings.items() for entry in listing.entries]
    rows.sort(key=lambda row: (row[0].layout.sheet.name or "", row[0].row.number))
    blocks = [(name, [entry for entry, _ in block]) for name, block in groupby(rows, itemgetter(1))]
    is_split = Counter(name for name, _ in blocks) - Counter(listings.keys())
    if is_split.total() > 2 + len(listings) // 4:
        return  # It is in some other order.
    del blocks[_start_of_additions(blocks) :]
    is_split = Counter(name for name, _ in blocks) - Counter({name for name, _ in blocks})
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


def _start_of_additions(blocks: list[tuple[str, list[Entry]]]) -> int:
    """Controllers that were added later stand at the end, where a new group may stand among them."""
    first: dict[str, int] = {}
    kinds = ""  # for each block: a group's first rows, an addition, the rest of a group, or its greater part
    for index, (name, block) in enumerate(blocks):
        start = first.setdefault(name, index)
        size = len(blocks[start][1])
        if start == index or len(block) > size:
            kinds += "f" if start == index else "g"
        elif start == index - 2:
            kinds += "g" if 2 * len(block) > size > 1 else "r"
        else:
            kinds += "a"
    tail = re.match(r"[ar]*(?:(?<=[ar])f{1,2}a+|f{1,3}aa+)*", kinds[::-1])
    return len(blocks) - (tail.end() if tail else 0)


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


def _cited(listing: Listing) -> str:
    return f'"{listing.name}" in {listing.entries[0].place}'
