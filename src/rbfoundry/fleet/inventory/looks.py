"""Asks about rows that are hidden, struck out, or formatted unlike the others. No colour has a meaning."""

import re
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterator
from itertools import compress, groupby, pairwise, zip_longest

from rbfoundry.fleet.inventory.reading import OUT, Entry, Reading, Table
from rbfoundry.fleet.sheets.grid import Look, quoted

_PALE = 3 * 0xC0
_PLAIN = Look()
_LACKING = Look("", "regular type", "black text", "no fill")


def check_looks(table: Table, reading: Reading) -> None:
    sheet = table.sheet
    marks: dict[Entry, dict[str, set[int]]] = defaultdict(lambda: defaultdict(set))
    for entry in table.entries:
        if entry.row.number in sheet.hidden_rows:
            marks[entry]["hidden"].add(table.naming)
    for entry, column, fill in _marked_blanks(table):
        marks[entry][fill].add(column)
    # Headings are compared with each other, and so are the controllers' rows.
    for is_heading in (False, True) if sheet.looks else ():
        entries = [entry for entry in table.entries if is_heading != bool(entry["controller"])]
        for entry, column, words in _unusual(table, entries):
            marks[entry][words].add(column)
    alike: dict[str, list[Entry]] = defaultdict(list)
    for entry, its in marks.items():
        if entry.fate != OUT and not entry.is_in_question:
            own = table.naming if entry["controller"] or entry["from"] else table.roles["group"][0]
            whole = sorted(words for words, columns in its.items() if own in columns or words == "hidden")
            titles = ", ".join(map(table.title, sorted(set().union(*its.values()))))
            alike[", ".join(whole) or f"{', '.join(sorted(its))} under {titles}"].append(entry)
    for look, entries in alike.items():
        parts = look.partition(" under ")[0].split(", ")
        is_gone = bool({"hidden", "struck out"} & set(parts))
        is_grey = "grey" in look and 3 * len(entries) < len(table.entries)  # More may be bands that slipped.
        is_marked = " under " not in look and (is_gone or is_grey)
        # Shading and bold type guide the eye, so they are no ground for leaving a row out.
        is_sure = is_gone or bool(re.search(r"grey \w+ text", look) and "bold" not in look)
        # A word that a cell holds was given its meaning for that column.
        named = (word for part in parts if part not in _LACKING for word in part.split())
        word = next((one for one in named if one in reading.meanings and not reading.holders.get(one)), "")
        text = f"Some rows have a format that the others lack: {quoted(look)}."
        for entry in entries:
            may_settle = reading.options.inactive == "count" or (is_sure and not entry.is_active)
            reading.count_or_skip(("format", look), [entry], None, text, word, is_marked and may_settle)


def _marked_blanks(table: Table) -> Iterator[tuple[Entry, int, str]]:
    """Empty cells with a fill that is neither their row's nor their column's."""
    sheet, entries = table.sheet, {entry.row.number: entry for entry in table.entries}
    blanks = [one for one in sheet.blank_fills if one[0] in entries and not entries[one[0]].row.cell(one[1])]
    counts = Counter((column, fill) for _, column, fill in blanks)
    for column in {column for column, _ in counts}:
        counts.update((column, sheet.looks.get(number, {}).get(column, _PLAIN).fill) for number in entries)
    for number, column, fill in blanks:
        is_of_row = any(look.fill == fill for look in sheet.looks.get(number, {}).values())
        if not is_of_row and counts[column, fill] < len(entries):
            yield entries[number], column, fill


def _unusual(table: Table, entries: list[Entry]) -> Iterator[tuple[Entry, int, str]]:
    if not entries:
        return
    looks = [table.sheet.looks.get(entry.row.number, {}) for entry in entries]
    blocks = [list(block) for _, block in groupby(entries, lambda entry: entry.group)]
    within = [index for block in blocks for index in range(len(block))]
    firsts = [min(index, 1) for index in within]
    bands = (
        [entry.row.number % 2 for entry in entries],
        [i % 2 for i in range(len(entries))],
        [i % 2 for i in within],
    )
    explained = {i for role in ("status", "kind") for i in table.roles.get(role, ())}
    for column, cells in enumerate(zip_longest(*(entry.row.cells for entry in entries), fillvalue="")):
        at = list(compress(range(len(entries)), cells))
        own = [look.get(column, _PLAIN) for look in compress(looks, cells)]
        is_explained = column in explained or table.sorts.get(column) == "grade"
        for part, kinds in enumerate(map(set, zip(*set(own), strict=True))):
            if kinds == {""} or (part and len(kinds) == 1):
                continue
            values, usual = [look[part] for look in own], ""
            if part:
                is_pale = all(map(_is_pale, kinds))
                patterns = [*bands, firsts] if is_pale else [firsts] if kinds <= {"", "bold"} else []
                if any(_follows(values, list(compress(one, cells))) for one in patterns):
                    continue
                if is_explained and _follows(values, list(filter(None, cells)), 1):
                    continue
                if (
                    is_pale
                    and len(blocks) < len(entries)
                    and _colours_groups(values, [entries[i].group for i in at])
                ):
                    continue
                commonest, count = Counter(values).most_common(1)[0]
                usual = commonest if 3 * count > 2 * len(values) or "" not in values else ""
            for index, value in zip(at, values, strict=True):
                if value != usual:
                    yield entries[index], column, value or _LACKING[part]


def _is_pale(look: str) -> bool:
    """Only a pale fill can be a band."""
    code = re.fullmatch(r"(?!red)\w+ (\w{6}) fill", look)
    return not look or bool(code and sum(bytes.fromhex(code[1])) > _PALE)


def _follows(values: list[str], causes: list[Hashable], fewest: int = 2) -> bool:
    """Whether the cause decides the value, in at least `fewest` rows for each."""
    pairs = Counter(zip(causes, values, strict=True))
    return len(pairs) == len(set(causes)) and min(pairs.values()) >= fewest


def _colours_groups(values: list[str], groups: list[str]) -> bool:
    """Whether the groups take turns, or each has a look that differs from its neighbours'."""
    blocks = [value for (_, value), _ in groupby(zip(groups, values, strict=True))]
    is_even = len(blocks) == len(set(groups)) and all(one != other for one, other in pairwise(blocks))
    return is_even and (all(blocks) or (len(set(blocks)) == 2 and sum(map(bool, blocks)) > 1))
