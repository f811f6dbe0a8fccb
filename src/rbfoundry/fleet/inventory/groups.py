"""Asks where one name may stand for two groups, or two names for one. Either gives a wrong size."""

import re
import unicodedata
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from itertools import accumulate, combinations, groupby, pairwise
from statistics import median

from rbfoundry.core.model import MAX_NODES
from rbfoundry.fleet.inventory.questions import Key
from rbfoundry.fleet.inventory.reading import OUT, Doubt, Entry, Reading, Table
from rbfoundry.fleet.inventory.shapes import DEVICES, Words, is_name, stem, unknown_words, words
from rbfoundry.fleet.inventory.titles import REQUIREMENTS
from rbfoundry.fleet.sheets.grid import MAX_ROWS, fold, quoted, word_set

Groups = Mapping[str, list[Entry]]
"""The rows of each group's controllers."""

_UNITS = DEVICES | word_set("group ring site substation station zone cluster scheme system bay panel rack")
_MOST_ALIKE = 4  # More names that are alike are a scheme.
_SMALLEST = 4  # Fewer rows beside others of the same name are no group of their own.
CONFIRMED, BETWEEN_NAMES = ("groups", "confirmed"), " | "
"""The answer that lists the groups which the engineer has seen and called in service."""
_POOL = re.compile(
    r"\b(scrap|junk|salvage|surplus|disposal|recycl|quarantin|unassigned|unallocated|warehouse|workshop)"
    r"|\b((grave|bone) ?yard|stores?|store ?room|stock ?(room)?|spares?|pool)\b"
)
_ONE_GROUP = {"one": "all rows with this name are one group"}


def check_groups(tables: list[Table], groups: Groups, reading: Reading) -> None:
    doubts = [doubt for table in tables if "controller" in table.roles for doubt in _runs(table, reading)]
    for group, entries in groups.items():
        if apart := next((entry for entry in entries if _part(entry) != _part(entries[0])), None):
            how = (
                "on both sides of a heading or total"
                if apart.table.sheet is entries[0].table.sheet
                else "on two sheets"
            )
            text = f"The group {quoted(apart.name)} has controllers {how}, so it may be two groups."
            doubts.append(Doubt(("group", apart.name), apart.place(), text, _ONE_GROUP, [group]))
        spellings = [list(run) for _, run in groupby(entries, lambda entry: entry.name)]
        if spellings[1:] and min(map(len, spellings)) > 2:
            first, later = spellings[0][0], spellings[1][0]
            text = f"The group {quoted(first.name)} is {quoted(later.name)} from here on, so it may be two."
            doubts.append(Doubt(("group", later.name), later.place(), text, _ONE_GROUP, [group]))
    doubts += _sized_twice(tables)
    doubts += (doubt for table in tables for doubt in _in_whole_blocks(table))
    summary = "The rows of some groups stand apart, so each may be two groups"
    reading.confirm(
        ("names", "apart"), summary, "rows with one name are one group wherever they stand", doubts
    )
    waiting: dict[str, Key] = {}  # A group's next pair waits for the answer about its first.
    for one, other in _alike(groups):
        small, large = (its[0] for its in sorted((groups[one], groups[other]), key=len))
        if reading.interview.known("alike", large.name, small.name):
            small, large = large, small
        text = f"The group {quoted(small.name)} may be the same as {quoted(large.name)}."
        choices = {small.name.lower(): "it is a group by itself", large.name.lower(): "they are one group"}
        key = waiting.get(small.group, ("alike", small.name, large.name))
        if not reading.ask(key, small.place(), text, choices, (one, other)):
            waiting[small.group] = key


def _part(entry: Entry) -> tuple[Table, int]:
    return entry.table, bisect(entry.table.breaks, entry.row.number)


def _in_whole_blocks(table: Table) -> Iterator[Doubt]:
    """A page break or another room may cut one group. It may be two if each block could be a whole one.

    Where most groups are spread over rooms, a room could be one only if a whole group is as small.
    """
    listed: dict[str, list[Entry]] = defaultdict(list)
    sized = {entry.group for entry in table.entries if entry["size"]}
    for entry in table.entries:
        if entry.fate == "controller":
            listed[entry.group].append(entry)
    for column in (
        None,
        *(one for one, sort in table.sorts.items() if sort == "describing" and one not in table.locations),
    ):
        lesser = {group: _lesser_block(entries, column) for group, entries in listed.items()}
        whole = min((_count(listed[group]) for group, size in lesser.items() if size < _SMALLEST), default=0)
        are_spread = column is not None and 2 * sum(map(bool, lesser.values())) > len(lesser)
        for group, (first, *_) in listed.items():
            if group not in sized and lesser[group] >= max(whole * are_spread, _SMALLEST):
                what = "a gap or a repeated header" if column is None else quoted(table.title(column))
                text = f"The group {quoted(first.name)} is parted by {what}, so it may be two groups."
                yield Doubt(("group", first.name), first.place(), text, _ONE_GROUP, [group])


def _count(entries: list[Entry]) -> int:
    return sum(min(max(entry.controllers, 1), MAX_NODES) for entry in entries)


def _lesser_block(entries: list[Entry], column: int | None) -> int:
    """The most controllers that a second group could have, if a column or a gap in the rows parts them."""
    if column is None:
        table, counts = entries[0].table, list(accumulate(_count([entry]) for entry in entries))
        return max(
            (
                min(count, counts[-1] - count)
                for count, (above, below) in zip(counts, pairwise(entries), strict=False)
                if table.parts(above, below)
            ),
            default=0,
        )
    written = [fold(entry.row.cell(column)) for entry in entries for _ in range(_count([entry]))]
    cells: Iterator[str] = accumulate(written, lambda above, cell: cell or above)
    return [*sorted(Counter(cells).values(), reverse=True), 0][1]


def _sized_twice(tables: list[Table]) -> Iterator[Doubt]:
    """Rows in two parts that each give a size may be two groups', unless they say different things."""
    latest: dict[str, dict[Table, Entry]] = defaultdict(dict)
    for entry in (entry for table in tables for entry in table.entries):
        if entry.fate != "group row" or not entry["size"]:
            continue
        for other in latest[entry.group].values():
            mine, its = (one.table.roles.keys() & REQUIREMENTS for one in (entry, other))
            is_restated = other.table.has_header_between(other, entry) and entry.row.cells != other.row.cells
            if (is_restated or _part(entry) != _part(other)) and (mine == its or mine & its):
                text = f"The group {quoted(entry.name)} has a size in {other.place()} too, so it may be two."
                yield Doubt(("group", entry.name), entry.place(), text, _ONE_GROUP, [entry.group])
        latest[entry.group][entry.table] = entry


def _runs(table: Table, reading: Reading) -> Iterator[Doubt]:
    """Rows that stand apart may be another group's, unless the table's order plainly ignores groups."""
    runs = [list(run) for _, run in groupby(table.entries, lambda entry: entry.group)]
    first = {run[0].group: index for index, run in reversed(list(enumerate(runs)))}
    asks = [column for role in REQUIREMENTS for column in table.roles.get(role, ())]
    is_sorted = len(runs) - len(first) <= 2 + len(first) // 4
    is_sorted |= 4 * sum(len(run) == 1 for run in runs) < len(runs)
    end = len(runs)
    while end > 1 and len(runs[end - 1]) < min(3, len(runs[first[runs[end - 1][0].group]])):
        end -= 1  # Controllers that were added later stand at the end.
    scattered = {run[0].group for run in runs[:end] if len(run) < 3}
    for index, run in enumerate(runs):
        group = run[0].group
        stated = [entry for entry in run if any(map(entry.row.cell, asks))]
        is_apart = (is_sorted or group not in scattered) and first[group] < index < end
        is_restated = 1 < len(stated) <= len(run) // 2 and len({entry["kind"] for entry in stated}) == 1
        if (is_apart or is_restated) and not any(entry["size"] for entry in run):
            odd, stray = (
                run[0] if is_apart else stated[1],
                min(index, first[group], key=lambda at: len(runs[at])),
            )
            near = [one[0].group for one in runs[max(stray - 1, 0) : stray + 2]]
            if any(entry.fate == "controller" for entry in run):
                text = f"The group {quoted(odd.name)} starts again here, so its rows may be two groups'."
                yield Doubt(("group", odd.name), odd.place(), text, _ONE_GROUP, near if is_apart else [group])
        # A row at a group's edge that asks for what the next group does may be one of that group's.
        for own, inner, other in ((0, 1, index - 1), (-1, -2, index + 1)) if len(run) > 2 else ():
            beside = runs[other][-1 - own] if 0 <= other < len(runs) else run[inner]
            said, within, theirs = (list(map(one.row.cell, asks)) for one in (run[own], run[inner], beside))
            if said == theirs != within and any(said) and any(within):
                text = f"This row of {quoted(run[own].name)} asks for the same as {quoted(beside.name)}."
                reading.ask(
                    ("group", run[own].name), run[own].place(), text, _ONE_GROUP, (group, beside.group)
                )


def _alike(groups: Groups) -> Iterator[tuple[str, str]]:
    """Pairs of names that differ by punctuation, or by a slip, an abbreviation or an added word."""
    same, near = defaultdict(list), defaultdict(list)
    for group in groups:
        plain = re.sub("[\u0300-\u036f]", "", unicodedata.normalize("NFD", group[:80]))
        parts = [part.lstrip("0") or "0" for part in re.findall(r"\d+|[^\W\d_]+", plain)]
        text = " ".join(parts)
        same[re.sub(r"(?<!\d) | (?!\d)", "", text)].append(group)
        letters = [
            i for word in re.finditer(r"[^\W\d]{5,}", text) for i in range(word.start() + 1, word.end() - 1)
        ]
        slips = {text, *(text[:i] + text[i + 1 :] for i in letters), " ".join(sorted(parts))}
        for key in slips | {re.sub(r"\B[^\W\d]+\B", "", text) + "." * bool(letters or len(parts) > 1)}:
            near[key].append(group)
    pairs = {pair: None for names in same.values() for pair in combinations(names[:_MOST_ALIKE], 2)}
    maybe = [pair for names in near.values() if len(names) <= _MOST_ALIKE for pair in combinations(names, 2)]
    for group in groups:
        starts = [group[: word.start()].strip() for word in re.finditer(r"\b\W|[\xb2\xb3\xb9*]", group)]
        pairs |= {
            (other, group): None for other in starts if other in groups and group[len(other) :][:2] == " ("
        }
        starts += [group[:-1]] * group[-5:].isalpha()
        parts = re.split(r" ?[,;/&+] ?| and ", group)
        maybe += [(other, group) for other in {*starts, *parts} - {group} if other in groups]
        pairs |= {(other, group): None for other in parts if len(parts) > 1 and set(parts) <= groups.keys()}
    half = median(map(len, groups.values())) / 2 if groups else 0
    maybe += [pair for pair in pairwise(groups) if min(len(groups[one]) for one in pair) < half]  # a splinter
    suspects = {group for pair in (*maybe, *pairs) for group in pair}
    rest = [len(entries) for group, entries in groups.items() if group not in suspects]
    fewest, most = min(rest, default=0), max(rest, default=MAX_ROWS)
    for one, other in maybe:
        own = len(groups[one]), len(groups[other])
        are_whole = min(own) >= fewest and sum(own) > most
        if not are_whole and _could_be_one(groups[one], groups[other]):
            pairs[min(one, other), max(one, other)] = None
    yield from pairs


def _could_be_one(one: list[Entry], other: list[Entry]) -> bool:
    def said(entries: list[Entry], role: str) -> set[str]:
        return {fold(entry[role]) for entry in entries} - {""}

    pairs = [(said(one, role), said(other, role)) for role in REQUIREMENTS]
    agree = all(not mine or not its or mine & its for mine, its in pairs)
    names, others = said(one, "controller"), said(other, "controller")
    stems, other_stems = set(map(stem, names)), set(map(stem, others))
    has_own_scheme = (
        len(stems) < len(names) and len(other_stems) < len(others) and stems.isdisjoint(other_stems)
    )
    is_sized = any(entry["size"] for entry in one)
    return agree and names.isdisjoint(others) and not has_own_scheme and not is_sized


def check_confirmed(groups: Groups, reading: Reading) -> None:
    """Any name may be that of a pool of retired units, so a group that was not confirmed is asked about.

    Until there is a list, that is done only where the name speaks of such a pool.
    """
    if listed := reading.interview.known(*CONFIRMED):
        confirmed = set(map(fold, listed.split(BETWEEN_NAMES)))
        for key, entries in groups.items():
            if key not in confirmed and (live := [entry for entry in entries if entry.fate != OUT]):
                text = f"The group {quoted(name := live[0].name)} is not among those that were confirmed."
                reading.count_or_skip(("value", "group", name), live, None, text, name)
        return
    for entries in groups.values():
        if _POOL.search(entries[0].group) and (live := [entry for entry in entries if entry.fate != OUT]):
            text = f"The group {quoted(name := live[0].name)} may be a pool of units that are not in service."
            reading.count_or_skip(("value", "group", name), live, None, text, name)


def check_names(groups: Groups, reading: Reading) -> None:
    """A plain name has words for places, codes, a short prefix that all have, and one word of its own.

    Beside that word, it may have a number or a word such as "Ring" only if all names have the same.
    """
    names = [
        (part, entry)
        for entry, *_ in groups.values()
        for part in entry.name.split(" / ", "region" in entry.table.roles)
    ]
    in_all = Words.intersection(*(unknown_words(name) for name, _ in names)) if names[1:] else Words()
    prefixes = {word for word in in_all if word.isalpha() and len(word) < 5}
    forms = {name: (words(name) & _UNITS, stem(name) != name) for name, _ in names}
    plain_forms = {(Words(), False), *(forms.values() if len(set(forms.values())) == 1 else ())}
    odd = [
        (entry.name, entry)
        for name, entry in names
        if (own := unknown_words(name) - prefixes) and not (is_name(own) and forms[name] in plain_forms)
    ]
    text, meaning = (
        "Some names of groups may hold a remark",
        "whatever a group's name says, it is only a name",
    )
    answered = {
        entry.name: entry for _, entry in names if reading.interview.known("value", "group", entry.name)
    }
    odd = [one for one in odd if one[0] not in answered]
    is_by_name = reading.one_by_one(("names", "groups"), odd, text, meaning)
    for name, entry in (*answered.items(), *(odd if is_by_name else ())):
        text = f"The name {quoted(name)} may hold a remark. If that changes the group, correct the inventory."
        reading.count_or_skip(("value", "group", name), groups[entry.group], None, text, name, touched=None)
