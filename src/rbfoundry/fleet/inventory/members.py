"""Counts a group's controllers. Only a plain name counts as one, and only a sure repeat is dropped."""

import re
from collections import Counter, defaultdict
from collections.abc import Collection, Container, Iterator
from functools import lru_cache

from rbfoundry.core.model import MAX_NODES
from rbfoundry.fleet.inventory import cells, shapes
from rbfoundry.fleet.inventory.cells import UNIT
from rbfoundry.fleet.inventory.reading import OUT, Entry, Reading, Table
from rbfoundry.fleet.inventory.shapes import NO_NAME, Words, stem, unnumbered
from rbfoundry.fleet.inventory.titles import sort_of
from rbfoundry.fleet.sheets.grid import fold, quoted

Mark = tuple[str, str]
"""A column's title, and an identifier in it."""

_JOINT = re.compile(r" ?(?:[,;/&+|\n]| and ) ?")
_RANGE = re.compile(r"(.*\D)(\d{1,6})(?: ?(?:[-\u2013]|\.\.+) ?| (?:to|through|thru) )\1(\d{1,6})")
_DOMAIN = re.compile(r"(?:\.[a-z][\w-]*){2,}$")
_ENDS_AS_ONE = re.compile(rf"(?i)(?<![a-z]){UNIT}[\W\d]*$")
_PART_OF_ONE = re.compile(rf"(?i)(?<![a-z]){UNIT}[ _-]?\d+(?=[\W_]*[a-z]+[ _-]?\d)")  # "RTU11" in "RTU11:P2"
_PARTS = re.compile(r"[1-9]\d*|0(?!\d)|[^\W\d_]+")
_NAMES = ""  # the title in a controller's own mark
_ONE_OR_NONE = {"1": "each such name is one controller", "0": "such rows are left out"}
_HOW_MANY = {"NUMBER": "how many controllers this cell names, which may be 0"}
_REPEAT = {"once": "such rows are one controller", "each": "each such row is a controller of its own"}


def count_members(tables: list[Table], reading: Reading) -> None:
    """Sets each entry's `controllers`."""
    entries = [entry for table in tables for entry in table.entries if entry.fate == "controller"]
    rows = Counter(entry.group for entry in entries)
    names = {entry: names_in(entry["controller"], rows[entry.group] == 1) for entry in entries}
    for entry, its in names.items():
        entry.controllers = len(its)
    _ask_odd_names({one: its for one, its in names.items() if one.group not in reading.on_networks}, reading)
    sure = {entry: its for entry, its in names.items() if entry.controllers and not entry.is_in_question}
    _check_repeats(sure, _repeated_marks(tables, sure), reading)


def names_in(cell: str, is_only_row: bool) -> list[str]:
    """The names in a list such as "C1/C2", or "C1-C4, C7" on a group's only row. Otherwise the cell."""
    parts = _JOINT.split(cell)
    if len(parts) == 1 and not is_only_row:
        return parts
    names: list[str] = []
    for part in parts:
        ends = _RANGE.fullmatch(part) if is_only_row else None
        numbers = range(int(ends[2]), int(ends[3]) + 1)[: MAX_NODES + 1] if ends else range(0)
        names += [f"{ends[1]}{number:0{len(ends[2])}}" for number in numbers] if ends and numbers else [part]
    is_series = len({re.sub(r"\d+$", "", one) for one in names}) == 1 and re.match(r"[^\W\d].*\d$", names[0])
    return names if is_series and len(set(names)) == len(names) else [cell]


@lru_cache(maxsize=8192)
def _shape(name: str, group: str) -> tuple[Words, int] | None:
    """A name's words and how many numbers it has, if it has the form of one name."""
    domain = _DOMAIN.findall(name)
    name = _DOMAIN.sub("", name)
    name = name.removeprefix(group).lstrip("-_ ") if "0" in group and name != group else name
    name = re.sub(r"(?<=0)[ _-]?[A-Ca-c]$" if "0" in name else r"(^|[ _-])\w$", "", name)  # "RTU-3A"
    tail = name.partition("0")[2].lstrip("0_.:-").replace("/", " ")
    after = shapes.words(tail) - shapes.DEVICES - shapes.SETTING
    is_several = len(re.findall(rf"(?<![a-z]){UNIT}\W?0", name.lower())) > 1 or re.search(r"\.\.|\n", name)
    is_tail_known = all(len(word) == 1 and word.isalpha() for word in after)
    if is_several or not is_tail_known or _RANGE.fullmatch(name):
        return None
    return (shapes.words(name) - shapes.DEVICES).union(domain), len(re.findall("0+", name))


def _lettered(names: dict[Entry, list[str]]) -> set[Entry]:
    """The rows of each group whose names are short codes that count in letters, as "sa" to "sd" do."""
    groups: dict[str, list[Entry]] = defaultdict(list)
    for entry in names:
        groups[entry.group].append(entry)
    lettered = set()
    for entries in groups.values():
        own = {fold(entry["controller"]) for entry in entries}
        are_codes = all(re.fullmatch("[a-z]{2,3}", name) for name in own)
        if are_codes and len({one[:-1] for one in own}) == 1 < sum(not NO_NAME.fullmatch(one) for one in own):
            lettered.update(entries)
    return lettered


def _odd_names(names: dict[Entry, list[str]]) -> Iterator[Entry]:
    """A plain name has only words for a controller, words of its group or place, and words that all have."""
    lettered = _lettered(names)
    names = {entry: its for entry, its in names.items() if entry not in lettered}
    found = {entry: _shape(unnumbered(its[0]), unnumbered(entry.name)) for entry, its in names.items()}
    formed = {entry: shape for entry, shape in found.items() if shape}
    left = shapes.unexplained([its for its, _ in formed.values()], [entry.owner for entry in formed])
    counts = Counter(numbers for _, numbers in formed.values())
    usual = max(counts, key=counts.__getitem__, default=0)
    plain = {
        entry
        for (entry, (_, numbers)), its in zip(formed.items(), left, strict=True)
        if numbers == usual and (not its or (its <= shapes.SETTING and _ENDS_AS_ONE.search(names[entry][0])))
    }
    is_worded = any(not its[0].isdigit() for its in names.values())
    given = set() if is_worded else {(entry.group, its[0]) for entry, its in names.items()}
    rows, last = Counter(entry.group for entry in names), {entry.group: entry for entry in names}
    wholes = {
        entry: (entry.group, name[: whole.end()])
        for entry, (name, *_) in names.items()
        if (whole := _PART_OF_ONE.search(name))
    }
    parts = Counter(wholes.values())
    plain -= {entry for entry, whole in wholes.items() if parts[whole] > 1}
    for entry, (name, *_) in names.items():
        others = rows[entry.group] - 1
        may_be_total = entry is last[entry.group] and name == str(others)
        may_be_total &= (entry.group, str(others - 1)) not in given and others > 1
        is_plain = entry in plain or name == entry["address"]
        if not is_plain or NO_NAME.fullmatch(fold(name)) or may_be_total or (is_worded and name.isdigit()):
            yield entry


def _pattern(cell: str) -> str:
    """In a question's key, the number in a name stands for any number, unless it could be a count."""
    return stem(cell) if re.fullmatch(r"[A-Za-z][A-Za-z_-]*\d+[A-Za-z_-]*", cell) else cell


def _ask_odd_names(names: dict[Entry, list[str]], reading: Reading) -> None:
    known, unusual = reading.interview.known, dict.fromkeys(_odd_names(names))
    # A pattern stands only for odd names, so it is no key if a plain name fits it too.
    plain = {fold(_pattern(one["controller"])) for one in (names if unusual else ()) if one not in unusual}
    answered, odd = dict[Entry, str](), list[tuple[str, Entry]]()
    for entry in names if reading.options.answers else unusual:
        cell, pattern = entry["controller"], _pattern(entry["controller"])
        is_exact = known("controller", cell) or entry not in unusual or fold(pattern) in plain
        if known("controller", key := cell if is_exact else pattern):
            answered[entry] = key
        elif entry in unusual or known("controller", pattern) == "0":
            odd.append((key, entry))
    text, meaning = "Some names may not be one controller each", "whatever a name says, it is one controller"
    is_by_name = reading.one_by_one(("names", "controllers"), odd, text, meaning)
    for pattern, entry in (*((key, one) for one, key in answered.items()), *(odd if is_by_name else ())):
        text = f"The name {quoted(entry['controller'])} may not be one controller."
        choices = _HOW_MANY if pattern == entry["controller"] else _ONE_OR_NONE
        if not re.fullmatch(r"\d{1,6}", known("controller", pattern) or "0"):
            reading.interview.reopen("controller", pattern)
        answer = reading.ask(("controller", pattern), entry.place(entry.table.naming), text, choices)
        entry.controllers, entry.is_in_question = int(answer or entry.controllers), answer is None
        entry.fate = entry.fate if entry.controllers else OUT


def _repeated_marks(tables: list[Table], names: dict[Entry, list[str]]) -> dict[Entry, list[Mark]]:
    """The names and identifiers that stand more than once. "RTU-012" and "rtu 12" are the same name."""
    marks: dict[Entry, list[Mark]] = defaultdict(list)
    for title in dict.fromkeys([_NAMES, *(one for table in tables for one in table.identifiers.values())]):
        held = list(_identifiers(tables, title, names) if title else _names(names))
        counts = Counter(value for _, value in held)
        for entry, value in held:
            if counts[value] > 1:
                marks[entry].append((title, value))
    return {entry: marks[entry] for entry in names if entry in marks}


def _names(names: dict[Entry, list[str]]) -> Iterator[tuple[Entry, str]]:
    for entry, its in names.items():
        for name in () if NO_NAME.fullmatch(its[0].lower()) else its:
            yield entry, " ".join(_PARTS.findall(fold(name))) or name


def _identifiers(tables: list[Table], title: str, counted: Container[Entry]) -> Iterator[tuple[Entry, str]]:
    for table, column in ((one, i) for one in tables for i, its in one.identifiers.items() if its == title):
        has_port = column in table.roles.get("address", ()) and "port" in table.roles
        for entry in table.entries:
            if entry in counted and not NO_NAME.fullmatch(cell := entry.row.cell(column).lower()):
                cell = (
                    cell.partition("/")[0] if "." in cell else cell
                )  # an IP address with its network's length
                cell = cell.replace(" ", "").replace(":", "").replace("-", "").lstrip("0")
                yield entry, f"{cell}:{entry['port']}" if has_port else cell


def _check_repeats(counted: Collection[Entry], marks: dict[Entry, list[Mark]], reading: Reading) -> None:
    holders: dict[Mark, dict[str, Entry]] = defaultdict(dict)  # its first row in each group
    names = {(entry.group, entry["controller"]) for entry in counted} if marks else set()
    for entry, its in marks.items():
        earlier = [(holders[mark].setdefault(entry.group, entry), mark[0]) for mark in its]
        first, title = next((pair for pair in earlier if pair[0] is not entry), (None, ""))
        if first and _is_repeat(entry, first, title, any(mark[0] for mark in its), names, reading):
            entry.controllers, entry.fate = 0, "repeat"
    # If all groups have much the same names or addresses, each numbers its own from the start.
    sizes = Counter(entry.group for entry in counted)
    in_all = Counter(title for (title, _), rows in holders.items() if len(rows) == len(sizes))
    restarting = {title for title, count in in_all.items() if 2 * count > min(sizes.values())}
    odd = [
        (entry["controller"], entry, first, title)
        for (title, _), rows in holders.items()
        if len(rows) > 1 and title not in restarting
        for first, *others in [rows.values()]
        for entry in others
        if not {entry.group, first.group} <= reading.on_networks
    ]
    text, meaning = (
        "Some controllers may be in two groups",
        "any controller counts in each group that lists it",
    )
    if reading.one_by_one(("names", "shared"), [one[:2] for one in odd], text, meaning):
        for name, entry, first, title in odd:
            what = quoted(title) if title else "name"
            text = f"{quoted(name)} has the same {what} as a controller of {quoted(first.name)}."
            choices = {"each": "it counts in each group that lists it"}
            reading.ask(("shared", name), entry.place(), text, choices, (entry.group, first.group))


def _is_repeat(
    entry: Entry, first: Entry, title: str, has_id: bool, names: set[tuple[str, str]], reading: Reading
) -> bool:
    """A sure repeat adds nothing to the first row, and has an identifier or a name from a numbered series."""
    name, table = entry["controller"], entry.table
    theirs = {first.table.title(column): cell for column, cell in enumerate(first.row.cells)}
    differing = [
        table.title(column)
        for column, cell in enumerate(entry.row.cells)
        if fold(cell) not in ("", fold(theirs.get(table.title(column), "")))
        and table.sorts.get(column) != "numbering"
        and column not in table.roles["group"]
    ]
    number = re.fullmatch(r"(\D*|.*\D)(\d{1,9})(\D*)", name)
    is_in_series = number and any(
        (entry.group, f"{number[1]}{int(number[2]) + step:0{len(number[2])}}{number[3]}") in names
        for step in (-1, 1)
    )
    if name == first["controller"] and not differing and (is_in_series or has_id):
        return True
    if title:  # The names differ, and so may anything else.
        differing = [table.title(table.naming)]
    title = title or table.title(table.naming)
    how = f"differs from it under {', '.join(map(quoted, differing))}" if differing else "is otherwise alike"
    text = f"{quoted(name)} has the same {quoted(title)} as {first.place()}, and {how}."
    key = "repeat", title, ", ".join(differing) or stem(name)
    return reading.ask(key, entry.place(table.naming), text, _REPEAT, [entry.group]) == "once"


def size_of(entries: list[Entry], stated: int | None) -> int:
    listed = sum(entry.controllers for entry in entries)
    if stated is not None and listed and stated != listed:
        raise cells.Unsettled(f"{entries[0].place()}: the size is given as {stated}, but {listed} are listed")
    if stated is None and not listed:
        raise missing(entries, "size")
    for table in () if listed else dict.fromkeys(entry.table for entry in entries):
        _require_one_size(table, [one for one in entries if one.table is table and one["size"]], stated)
    return listed or stated or 0


def _require_one_size(table: Table, entries: list[Entry], stated: int | None) -> None:
    """Rows that each give a size may be parts of the group, unless each is a requirement or a controller."""

    def different(columns: Collection[int]) -> list[Entry]:
        said = {tuple(fold(entry.row.cell(column)) for column in columns): entry for entry in entries}
        return [entry for its, entry in said.items() if any(its)]

    if len(entries) < 2:
        return
    rows = different([one for one in range(len(table.columns)) if table.sorts.get(one) != "numbering"])
    is_quantity = any(sort_of(table.title(column)) == "quantity" for column in table.roles["size"])
    are_controllers = stated == len(rows) == len(different(table.identifiers)) and not is_quantity
    kinds = different([*table.roles.get("kind", ()), *table.roles.get("count", ())])
    is_spread = len(different([*table.places, *table.locations])) > 1
    if is_spread or not (are_controllers or len(rows) in (1, len(kinds))):
        raise cells.Unsettled(
            f"{rows[0].place()} and {rows[1].place()} differ, and each gives a size of {stated}; "
            "keep one row for the group, or tell two groups apart with --column region=NAME"
        )


def missing(entries: list[Entry], role: str) -> cells.Unsettled:
    label = "failure kind" if role == "kind" else role
    if any(role in entry.table.roles for entry in entries):
        return cells.Unsettled(f"{entries[0].place()}: the {label} is empty")
    what = {"budget": "most messages that one broadcast of the whole group may take"}.get(role, label)
    other = ", or to the controllers' names with --column controller=NAME" * (role == "size")
    return cells.Unsettled(
        f"{entries[0].place()}: no column gives the {what}; if one does, use --column {role}=NAME{other}"
    )
