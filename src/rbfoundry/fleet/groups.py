"""Asks where one name may stand for two groups, or two names for one. Either gives a wrong size."""

import re
import unicodedata
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from itertools import accumulate, combinations, groupby, pairwise
from statistics import median

from rbfoundry.fleet.grid import MAX_ROWS, fold, quoted
from rbfoundry.fleet.labels import NOT_IN_SERVICE, is_name, stem
from rbfoundry.fleet.reading import Entry, Reading, Table
from rbfoundry.fleet.titles import REQUIREMENTS, title_words

Groups = Mapping[str, list[Entry]]
"""The rows of each group's controllers."""

_OWNERS = re.compile(r"(location|owner|operator|company|tenant|city|town|country)( name)?")
_MOST_ALIKE = 4  # More names that are alike are a scheme.
RIGHT_NAME = {"NAME": "its right name, which is its own if it is a group by itself"}
_ONE_GROUP = {"one": "all rows with this name are one group"}


def check_groups(tables: list[Table], groups: Groups, reading: Reading) -> None:
    for table in tables:
        if "controller" in table.roles:
            _places(table, groups, reading)
            _runs(table, reading)
    for group, entries in groups.items():
        if apart := next(
            (entry for entry in entries if entry.table.sheet is not entries[0].table.sheet), None
        ):
            text = f"The group {quoted(apart.name)} has controllers on two sheets, so it may be two groups."
            reading.ask(("group", apart.name), apart.place(), text, _ONE_GROUP, [group])
    for one, other in _alike(groups):
        small, large = sorted((groups[one], groups[other]), key=len)
        text = f"The group {quoted(small[0].name)} may be the same as {quoted(large[0].name)}."
        if not any(reading.interview.known("name", rows[0].name) for rows in (small, large)):
            reading.ask(("name", small[0].name), small[0].place(), text, RIGHT_NAME, (one, other))
    _shared(groups, reading)


def homes(groups: Groups) -> dict[str, str]:
    """Where each group numbers its controllers with a stem of its own, the group for each stem."""
    found: dict[str, list[str]] = defaultdict(list)
    for group, entries in groups.items():
        usual, count = Counter(stem(fold(entry["controller"])) for entry in entries).most_common(1)[0]
        found[usual] += [group] * (2 * count > len(entries) > 2)
    own = {usual: some[0] for usual, some in found.items() if len(some) == 1}
    return own if 2 * len(own) > len(groups) > 1 else {}


def _places(table: Table, groups: Groups, reading: Reading) -> None:
    """A group that spans places may be two, unless it gives its size or most groups are spread thinly."""
    for column, sort in table.sorts.items() if "region" not in table.chosen else ():
        is_place = sort in ("site", "place")
        if not (is_place or _OWNERS.fullmatch(title_words(table.title(column)))):
            continue
        spread = {}
        for group, entries in groups.items():
            cells = [fold(entry.row.cell(column)) for entry in entries if entry.table is table]
            places = Counter(place for place in accumulate(cells, _or_above) if place)
            if len(places) > 1 and not any(entry["size"] for entry in entries):
                spread[group] = places.most_common(2)[1][1]
        is_rare = 2 * len(spread) <= len(groups) > 1
        fewest = (1 if is_rare else 2 if sort == "place" else 3) if is_place else 2 if is_rare else 4
        for group in (group for group, second in spread.items() if second >= fewest):
            first = groups[group][0]
            text = f"The group {quoted(first.name)} has more than one {quoted(table.title(column))}."
            choices = {"ignore": "a group may span them", "region": "each has its own group of that name"}
            reading.ask(("column", table.title(column)), first.place(column), text, choices, [group])


def _or_above(above: str, cell: str) -> str:
    return cell or above


def _runs(table: Table, reading: Reading) -> None:
    """In a table that keeps groups together, rows that stand apart may be another group's."""
    runs = [list(run) for _, run in groupby(table.entries, lambda entry: entry.group)]
    first = {run[0].group: index for index, run in reversed(list(enumerate(runs)))}
    asks = [column for role in REQUIREMENTS for column in table.roles.get(role, ())]
    is_sorted = len(runs) - len(first) <= 2 + len(first) // 4
    end = len(runs)
    while end > 1 and len(runs[end - 1]) < 3 and first[runs[end - 1][0].group] < end - 1:
        end -= 1  # Controllers that were added later stand at the end.
    for index, run in enumerate(runs):
        group = run[0].group
        stated = [entry for entry in run if any(map(entry.row.cell, asks))]
        is_apart = is_sorted and index < end and first[group] < index
        is_restated = 1 < len(stated) <= len(run) // 2 and len({entry["kind"] for entry in stated}) == 1
        if (is_apart or is_restated) and not any(entry["size"] for entry in run):
            odd, stray = (
                run[0] if is_apart else stated[1],
                min(index, first[group], key=lambda at: len(runs[at])),
            )
            near = [one[0].group for one in runs[max(stray - 1, 0) : stray + 2]]
            if any(entry.fate == "controller" for entry in run):
                text = f"The group {quoted(odd.name)} starts again here, so its rows may be two groups'."
                reading.ask(("group", odd.name), odd.place(), text, _ONE_GROUP, near if is_apart else [group])
        # A row at a group's edge that asks for what the next group does may be one of that group's.
        for own, inner, other in ((0, 1, index - 1), (-1, -2, index + 1)) if len(run) > 2 else ():
            beside = runs[other][-1 - own] if 0 <= other < len(runs) else run[inner]
            said, within, theirs = (list(map(one.row.cell, asks)) for one in (run[own], run[inner], beside))
            if said == theirs != within and any(said) and any(within):
                text = f"This row of {quoted(run[own].name)} asks for the same as {quoted(beside.name)}."
                reading.ask(
                    ("group", run[own].name), run[own].place(), text, _ONE_GROUP, (group, beside.group)
                )


def _shared(groups: Groups, reading: Reading) -> None:
    """A controller in two groups may have moved, unless each group numbers its own from the start."""
    first: dict[str, Entry] = {}
    pairs = [
        (entry, other)
        for entries in groups.values()
        for entry in entries
        if entry.fate == "controller" and not entry.is_in_question
        if (other := first.setdefault(fold(entry["controller"]), entry)).group != entry.group
    ]
    for entry, other in pairs if 4 * len(pairs) <= len(first) else ():
        text = f"{quoted(entry['controller'])} is in {quoted(entry.name)}, and in {quoted(other.name)} too."
        choices = {"each": "it counts in each group"}
        reading.ask(("shared", entry["controller"]), entry.place(), text, choices, (entry.group, other.group))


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


def check_name(entry: Entry, reading: Reading) -> None:
    """A group's name that holds a remark, such as "North (retired)"."""
    inner = re.search(r"[(\[*\u2020].*| - .*", entry.name)
    is_odd = inner and not (is_name(inner[0]) and re.fullmatch(r"[\w ()\[\]/.'-]+", inner[0]))
    if is_odd or NOT_IN_SERVICE.fullmatch(entry.group.removesuffix("s").rpartition(" ")[2]):
        text = f"The name {quoted(entry.name)} may hold a remark."
        reading.count_or_skip(("value", "group", entry.name), [entry], None, text, entry.name)
