"""Counts a group's controllers. Only a plain name counts as one, and only a sure repeat is dropped."""

import re
from collections import Counter
from collections.abc import Mapping
from functools import lru_cache

from rbfoundry.core.model import MAX_NODES
from rbfoundry.fleet import cells
from rbfoundry.fleet.cells import UNIT
from rbfoundry.fleet.grid import fold, quoted
from rbfoundry.fleet.labels import NO_NAME, is_equipment, is_name, stem, unnumbered, words
from rbfoundry.fleet.reading import OUT, Entry, Reading
from rbfoundry.fleet.titles import sort_of

_PLAIN = re.compile(r"\w+([ .:#-]{1,3}\w+)*")
_PATH = re.compile(r"[=+]?\w[\w .-]*([/+][\w .-]{2,})+")
_JOINT = re.compile(r" ?(?:[,;/&+|\n]| and ) ?")
_RANGE = re.compile(r"(.*\D)(\d{1,6})(?: ?(?:[-\u2013]|\.\.+) ?| (?:to|through|thru) )\1(\d{1,6})")
_NOT_ONE = re.compile(
    r"\.\.|\d (to|through|thru) | and |(^|\W)(x ?\d|\d ?x)(\W|$)|\d\.?\d*e\+\d"
    r"|(?<![a-z])(lan|wan|eth|nic|port|mgmt|prp|copy|old|new)[ab]?(?![a-z])"
)
_PARTS = re.compile(r"[1-9]\d*|[^\W\d_]+")
_COMPARED = 4 * MAX_NODES  # names; a longer list is no group anyway
_HOW_MANY = {"NUMBER": "how many controllers such a cell names, which may be 0"}
_REPEAT = {"once": "the rows are one controller", "each": "each row is a controller of its own"}


def count_members(entries: list[Entry], homes: Mapping[str, str], reading: Reading) -> None:
    """Sets each entry's `controllers`. `homes` gives the group that a stem of names belongs to."""
    names = [fold(entry["controller"]) for entry in entries]
    stems = list(map(stem, names))
    usual, count = Counter(stems).most_common(1)[0]
    serials = [column for column, sort in entries[0].table.sorts.items() if sort == "serial"]
    serials += [
        one for one in _own_addresses(entries) if 2 * len({e.row.cell(one) for e in entries}) > len(entries)
    ]
    usual = usual if 2 * count > len(names) > 2 else ""
    seen: dict[str, Entry] = {}
    for entry, name, its in zip(entries, names, stems, strict=True):
        is_simple = its == usual and _is_simple(unnumbered(entry["controller"]))
        listed = [] if is_simple else _listed(entry, len(entries) == 1)
        is_plain = is_simple or bool(listed)
        if not is_plain and "\n" not in entry["controller"]:
            is_plain = _is_plain(entry, name, names[:_COMPARED]) and (not usual or _fits(name, usual, entry))
        if name == str(len(names) - 1) and str(len(names) - 2) not in names and name == names[-1]:
            is_plain = False  # It may be a total.
        entry.controllers = len(listed) or 1
        if not is_plain or homes.get(its, entry.group) != entry.group:
            why = "is named like those of another group" if is_plain else "may not be one controller"
            text, place = f"{quoted(entry['controller'])} {why}.", entry.place(entry.table.naming)
            shared = re.match(r"[\w-]+#(?=\W.)", its) or re.match(
                re.escape(re.sub(r"[\w#]*$", "", usual)) or "$^", its
            )
            key = (
                "controller",
                "..." * bool(shared) + stem(entry["controller"])[shared.end() if shared else 0 :],
            )
            if not (reading.interview.known(*key) or "0").isdecimal():
                reading.interview.reopen(*key)
            answer = reading.ask(key, place, text, _HOW_MANY, [entry.group, homes.get(its, entry.group)])
            entry.controllers, entry.is_in_question = int(answer or 1), answer is None
            entry.fate = entry.fate if entry.controllers else OUT
            if not is_plain and (not answer or NO_NAME.fullmatch(name)):
                continue
        marks = [" ".join(_PARTS.findall(one)) or one for one in listed or [name]]
        marks += _identifiers(entry, serials if entry.table is entries[0].table else [])
        earlier = next((seen[mark] for mark in marks if mark in seen), None)
        seen |= {mark: entry for mark in marks if mark not in seen}
        if earlier and entry.controllers and _is_repeat(entry, earlier, names[:_COMPARED], reading):
            entry.controllers, entry.fate = 0, "repeat"


@lru_cache(maxsize=4096)
def _is_simple(name: str) -> bool:
    """Most names are one word with one number."""
    return bool(re.fullmatch(r"[A-Za-z_ -]*\d+", name)) and not _NOT_ONE.search(fold(name)) and is_name(name)


def _listed(entry: Entry, is_only_row: bool) -> list[str]:
    """The names in a cell such as "C1/C2", or "C1-C4, C7" on a group's only row. Otherwise none."""
    parts = [fold(part) for part in _JOINT.split(entry["controller"])]
    if not is_only_row:
        is_list = len(parts) > 1 and len(set(map(stem, parts))) == 1 and len(set(parts)) == len(parts)
        return parts if is_list and re.search(r"[^\W\d].*\d", parts[0]) and not _RANGE.match(parts[0]) else []
    names = []
    for part in parts:
        ends = _RANGE.fullmatch(part)
        numbers = range(int(ends[2]), int(ends[3]) + 1)[: MAX_NODES + 1] if ends else range(0)
        names += [f"{ends[1]}{number:0{len(ends[2])}}" for number in numbers] if ends and numbers else [part]
    shapes = {re.sub(r"\d+", "9", re.sub(r"[^\W\d_]+", "a", one)) for one in names}
    is_one_series = len({one.rpartition("-")[0] for one in names}) == 1  # Otherwise "C1-4" may be a range.
    may_be_ranges = not is_one_series and any(re.search(r"\d[a-z]?-[a-z]?\d+[a-z]?$", one) for one in names)
    are_plain = not may_be_ranges and all(_is_plain(entry, one, []) for one in names)
    return names if are_plain and len(shapes) == 1 and len(set(names)) == len(names) > 1 else []


def _is_plain(entry: Entry, name: str, names: list[str]) -> bool:
    if NO_NAME.fullmatch(name) or _NOT_ONE.search(name) or _RANGE.fullmatch(name):
        return False
    if len(re.findall(rf"(?<![a-z]){UNIT}\W?\d", name)) > 1 or re.match(rf"\d+ {UNIT}s", name):
        return False
    if not (is_name(entry["controller"]) or is_name(entry["controller"], words(entry.name))):
        return False
    inner = re.fullmatch(r"(.*) \((.*)\)", name)  # "Bay 1 (North)"
    if _PLAIN.fullmatch(inner[1] if inner and inner[2] == entry.group else name):
        return True
    # A path such as "SS1/BAY2/RTU" is one name if all of the group's names start alike.
    return bool(_PATH.fullmatch(name)) and len(
        {_JOINT.split(one.lstrip("=+"))[0] for one in names}
    ) == 1 < len(names)


def _fits(name: str, usual: str, entry: Entry) -> bool:
    """Whether a name may stand among names that are numbered like `usual`."""
    if stem(name) == usual:
        return True
    is_known = is_equipment(" ".join(words(name)), [*words(usual), *words(entry.name), "gw"])
    if not re.search(r"\d", name):
        return is_known
    parts, usual_parts = (len(re.findall(r"[^\W_]+|#", one)) for one in (stem(name), usual))
    return (is_known and not name.isdigit() and parts <= max(usual_parts, 2)) or stem(name)[:-1] == usual


def _own_addresses(entries: list[Entry]) -> list[int]:
    table = entries[0].table
    return (
        []
        if "port" in table.roles
        else [i for i in table.roles.get("address", ()) if sort_of(table.title(i)) == "ip"]
    )


def _identifiers(entry: Entry, columns: list[int]) -> list[str]:
    return [f"{column}:{cell}" for column in columns if unnumbered(cell := entry.row.cell(column)) != cell]


def _is_repeat(entry: Entry, earlier: Entry, names: list[str], reading: Reading) -> bool:
    """A row is a sure repeat if it adds nothing to the earlier one, and has a name that only one can have."""
    name, table = entry["controller"], entry.table
    theirs = dict(zip(earlier.table.header.cells, earlier.row.cells, strict=False))
    differing = [
        table.title(i)
        for i, cell in enumerate(entry.row.cells)
        if fold(cell)
        not in ("", fold(earlier.row.cell(i) if earlier.table is table else theirs.get(table.title(i), "")))
        and table.sorts.get(i) != "numbering"
        and i not in table.roles["group"]
    ]
    is_same = name == earlier["controller"] and not differing
    number = re.fullmatch(r"(.*?)(\d{1,9})(\D*)", fold(name)) if not re.search(r"\d{10}", name) else None
    is_in_series = number and any(
        f"{number[1]}{int(number[2]) + step:0{len(number[2])}}{number[3]}" in names for step in (-1, 1)
    )
    unique = [column for column, sort in table.sorts.items() if sort in ("serial", "ip", "id", "host")]
    if is_same and (is_in_series or _identifiers(entry, unique + table.roles.get("address", []))):
        return True
    text = f"{quoted(name)} has the name, serial or address of the controller in {earlier.place()}."
    key = ("repeat", differing[0]) if differing else ("repeat", table.title(table.naming), stem(name))
    text += f" Such rows differ under {quoted(differing[0])}." if differing else ""
    return reading.ask(key, entry.place(table.naming), text, _REPEAT, [entry.group]) == "once"


def size_of(entries: list[Entry], stated: int | None) -> int:
    listed = sum(entry.controllers for entry in entries)
    if stated is not None and listed and stated != listed:
        raise cells.Unsettled(f"{entries[0].place()}: the size is given as {stated}, but {listed} are listed")
    if stated is None and not listed:
        raise missing(entries, "size")
    rows = {
        tuple(
            fold(cell) for i, cell in enumerate(entry.row.cells) if entry.table.sorts.get(i) != "numbering"
        ): entry
        for entry in entries
        if entry["size"] and entry.table is entries[0].table
    }
    is_quantity = any(
        sort_of(e.table.title(i)) == "quantity" for e in rows.values() for i in e.table.roles["size"]
    )
    if (
        not listed
        and (is_quantity or stated != len(rows))
        and len(rows) > len({(fold(one["kind"]), one["count"]) for one in rows.values()})
    ):
        one, other, *_ = rows.values()
        raise cells.Unsettled(
            f"{one.place()} and {other.place()} differ, and each gives a size of {stated}; "
            "keep one row for the group, or tell two groups apart with --column region=NAME"
        )
    return listed or stated or 0


def missing(entries: list[Entry], role: str) -> cells.Unsettled:
    label = "failure kind" if role == "kind" else role
    if any(role in entry.table.roles for entry in entries):
        return cells.Unsettled(f"{entries[0].place()}: the {label} is empty")
    other = ", or to the controllers' names with --column controller=NAME" * (role == "size")
    return cells.Unsettled(
        f"{entries[0].place()}: no column gives the {label}; point to one with --column {role}=NAME{other}"
    )
