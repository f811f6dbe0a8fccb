"""Reads an inventory into groups, each with a size, fault models and a budget.

A value that the file does not settle is None, with a problem that names the row. Nothing is guessed.
"""

import re
import shlex
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, replace
from operator import itemgetter
from pathlib import Path
from typing import TypeVar

from rbfoundry.api import Question
from rbfoundry.controller.group import Member
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import MAX_NODES
from rbfoundry.fleet import cells, members
from rbfoundry.fleet.addresses import read_roster
from rbfoundry.fleet.cells import Both, Kind, Unreadable
from rbfoundry.fleet.columns import ROLES, Layout, find_layout
from rbfoundry.fleet.doubts import cast_doubts
from rbfoundry.fleet.entries import Entry, Listing, Unsettled, sort_rows
from rbfoundry.fleet.inactive import Inactive, set_aside
from rbfoundry.fleet.sheets import fold, read_sheets, tidy

T = TypeVar("T")

_VALUE_CELLS = itemgetter(*(role for role in ROLES if role not in ("group", "region", "address", "port")))
_FAULT_CELLS = itemgetter("kind", "count", "liars", "crashes", "uniform")


@dataclass(frozen=True)
class ReadOptions:
    """What the engineer settles where the file does not: columns by role, sheets, and house words."""

    columns: Mapping[str, str] = field(default_factory=dict)
    sheets: tuple[str, ...] = ()
    meanings: Mapping[str, str] = field(default_factory=dict)
    both: Both | None = None
    inactive: Inactive | None = None
    rosters: bool = False  # for a rollout: every controller must then have an address

    @property
    def folded_meanings(self) -> dict[str, str]:
        return {fold(tidy(words)): meaning for words, meaning in self.meanings.items()}


@dataclass(frozen=True)
class Group:
    """One group as read. With several `faults`, one protocol must survive each of them."""

    name: str
    place: str
    n: int | None
    faults: tuple[str, ...]
    budget: int | None
    problem: str | None
    max_steps: int | None = None
    roster: tuple[Member, ...] = ()

    @property
    def fault(self) -> str | None:
        return " or ".join(self.faults) or None

    def to_json(self) -> dict[str, object]:
        names = ("name", "n", "fault", "budget", "problem", "faults", "max_steps", "place")
        return {name: getattr(self, name) for name in names}


@dataclass(frozen=True)
class Inventory:
    groups: list[Group]
    columns: dict[str, str]
    sheets: list[str]
    notes: list[str]


def read_inventory(path: Path, options: ReadOptions | None = None) -> Inventory:
    """Raises InputError only if the file as a whole cannot be used."""
    options = options or ReadOptions()
    if unknown := set(options.columns) - set(ROLES):
        raise InputError(f'--column: "{min(unknown)}" is not one of {", ".join(ROLES)}')
    notes: list[str] = []
    layouts = _choose_layouts(path, options, notes)
    listings = set_aside(sort_rows(layouts, notes), options.inactive, options.folded_meanings, notes)
    if not listings:
        raise InputError(f"{path} has no groups under its header in row {layouts[0].header.number}")
    cast_doubts(listings, notes)
    reader = _GroupReader(options, notes)
    groups = [reader.read(listing) for listing in listings]
    notes += members.shared_controllers(listings)
    columns = {role: name for layout in layouts for role, name in layout.chosen.items()}
    return Inventory(groups, columns, [layout.sheet.name for layout in layouts if layout.sheet.name], notes)


def _choose_layouts(path: Path, options: ReadOptions, notes: list[str]) -> list[Layout]:
    sheets = read_sheets(path)
    wanted = {fold(name) for name in options.sheets}
    if missing := wanted - {fold(sheet.name) for sheet in sheets if sheet.name}:
        names = ", ".join(f'"{sheet.name}"' for sheet in sheets if sheet.name) or "none, being a CSV file"
        raise InputError(f'{path} has no sheet "{min(missing)}"; it has {names}')
    sheets = [sheet for sheet in sheets if (fold(sheet.name or "") in wanted if wanted else not sheet.hidden)]
    layouts = [layout for sheet in sheets if (layout := find_layout(sheet, options.columns))]
    if not layouts or len(layouts) < len(wanted):
        asked = "".join(f', and "{name}" for the {role}' for role, name in options.columns.items())
        raise InputError(
            f"{path}: found no header row with a group column{asked}. "
            "Expected names such as Group, Controller, "
            "Size, Failure kind, Count and Budget; point to others with --column group=NAME"
        )
    if not wanted:
        layouts.sort(key=lambda layout: (layout.coverage, len(layout.candidates)), reverse=True)
        best, rivals = layouts[0], [layout for layout in layouts[1:] if layout.sheet.name]
        if rivals and (best.coverage < 4 or rivals[0].coverage == 4):
            choices = " ".join(f'--sheet "{layout.sheet.name}"' for layout in layouts)
            raise InputError(f"{path}: several sheets list groups; pass one or more of {choices}")
        notes += [f'sheet "{layout.sheet.name}" is not read; add it with --sheet' for layout in rivals]
        layouts = [best]
    for layout in layouts:
        if layout.sheet.damage:
            raise InputError(f"{path}: {layout.sheet.damage}")
        layout.require_unambiguous()
    return layouts


class _GroupReader:
    def __init__(self, options: ReadOptions, notes: list[str]) -> None:
        self._both, self._rosters = options.both, options.rosters
        self._meanings = options.folded_meanings
        self._notes = notes
        self._settled_faults: dict[object, tuple[str, ...]] = {}

    def read(self, listing: Listing) -> Group:
        problems = listing.shifted[:1]
        # A row that holds only the group's name is a heading.
        entries = [e for e in listing.entries if any(_VALUE_CELLS(e))] or listing.entries

        def settled(find: Callable[[], T]) -> T | None:
            try:
                return None if listing.shifted else find()
            except Unsettled as problem:
                problems.append(str(problem))
                return None

        n = settled(lambda: self._size(listing, entries))
        faults = settled(lambda: self._faults(entries, n)) or ()
        budget = settled(lambda: _required(entries, "budget", _agreed(entries, "budget", cells.whole_number)))
        max_steps = settled(lambda: _agreed(entries, "steps", cells.whole_number))
        if n is not None:
            try:
                if not 2 <= n <= MAX_NODES:
                    raise InputError(f"a group has 2 to {MAX_NODES} controllers, and this one has {n:,}")
                if faults:
                    Question(n, faults, 0).require_askable()
            except InputError as error:
                problems.append(f"{entries[0].place}: {error}")
        roster = settled(lambda: read_roster(entries, n)) if self._rosters and n and not problems else ()
        problem = "; ".join(problems) or None
        return Group(listing.name, entries[0].place, n, faults, budget, problem, max_steps, roster or ())

    def _size(self, listing: Listing, entries: list[Entry]) -> int:
        if listing.doubts:
            raise Unsettled(listing.doubts[0])
        stated = _agreed(entries, "size", members.size_cell)
        if stated is None and all(self._count_is_size(entry) for entry in entries):
            stated = _agreed(entries, "count", cells.whole_number)
        listed = members.count_listed(entries, stated, self._notes)
        if listed is None:
            size = _required(entries, "size", stated)
            members.require_one_statement(entries, size)
            return size
        if stated is not None and stated != listed:
            raise Unsettled(f"{entries[0].place}: the size is given as {stated}, but {listed} are listed")
        return listed

    def _count_is_size(self, entry: Entry) -> bool:
        """A column called just "Count" is the size when nothing else is, and the kind has its own number."""
        name = entry.layout.chosen.get("count", "")
        if entry.has_column("controller") or entry.has_column("size") or fold(name) != "count":
            return False
        try:
            kind = self._kind(entry["kind"])
            faulty = sum(count or 0 for _, count in kind.counts)
            return kind.is_counted and cells.whole_number(entry["count"]) > faulty
        except Unreadable:
            return False

    def _kind(self, cell: str) -> Kind:
        """A meaning may be given for the whole cell, or for some of its words."""
        text = self._meanings.get(fold(cell))
        if text is None:
            text = fold(cell)
            for words, meaning in self._meanings.items():
                text = meaning.join(re.split(rf"(?<!\w){re.escape(words)}(?!\w)", text))
        try:
            return cells.failure_kind(text)
        except Unreadable as error:
            if text != fold(cell):
                raise Unreadable(f'is taken by --meaning for "{text[:60]}", which {error}') from error
            example = shlex.quote(f"{cell}=byzantine:2")
            raise Unreadable(f"{error}; say what it means, for example --meaning {example}") from error

    def _faults(self, entries: list[Entry], n: int | None) -> tuple[str, ...]:
        """Most groups say the same. A problem is not remembered, since it names its own row."""
        said = n, frozenset([(id(entry.layout), _FAULT_CELLS(entry)) for entry in entries])
        if said not in self._settled_faults:
            self._settled_faults[said] = self._read_faults(entries, n)
        return self._settled_faults[said]

    def _read_faults(self, entries: list[Entry], n: int | None) -> tuple[str, ...]:
        if self._both == "separately":  # rows that name different kinds are then each a requirement
            by_kind = {fold(entry["kind"]): entry for entry in entries if entry["kind"]}
            if len(by_kind) > 1:
                parts = [[entry for entry in entries if fold(entry["kind"]) == kind] for kind in by_kind]
                return tuple(sorted({fault for part in parts for fault in self._faults(part, n)}))
        place = entries[0].place
        # A column such as "Failures" may hold the whole requirement in words.
        role = "kind" if any(entry.has_column("kind") for entry in entries) else "count"
        by_column = {
            name: count
            for name, column in (("byzantine", "liars"), ("crash", "crashes"))
            if (count := _agreed(entries, column, cells.fault_count))
        }
        if by_column:
            kind = _agreed(entries, "kind", self._kind) or Kind(tuple((name, None) for name in by_column))
            counts = tuple((name, by_column.get(name, count)) for name, count in kind.counts)
            left_out = by_column.keys() - dict(kind.counts)
            if left_out or any(count not in (None, by_column.get(name)) for name, count in kind.counts):
                raise Unsettled(f"{place}: the failure kind and the columns of counts disagree")
            kind = replace(kind, counts=counts)
        else:
            kind = _required(entries, "kind", _agreed(entries, role, self._kind))
        if role == "kind" and not all(self._count_is_size(entry) for entry in entries):
            kind = _with_count(kind, _agreed(entries, "count", cells.fault_count), n, place)
        if not kind.is_counted:
            raise Unsettled(
                f'{place}: the number of failures of each kind is not given; write e.g. "2 crashes"'
            )
        if _agreed(entries, "uniform", cells.yes_or_no):
            kind = replace(kind, uniform=True)
        try:
            return cells.fault_models(kind, self._both)
        except Unreadable as error:
            raise Unsettled(f"{place}: the failure kind {error}") from error


def _with_count(kind: Kind, count: int | None, n: int | None, place: str) -> Kind:
    if count is None:
        return kind
    if not kind.is_counted:
        if len(kind.counts) == 1 or kind.both == "separately":
            return replace(kind, counts=tuple((name, count) for name, _ in kind.counts))
        return kind
    own = [number or 0 for _, number in kind.counts]
    if count not in (sum(own), max(own), n):
        raise Unsettled(f"{place}: the failure kind's own number disagrees with the count, {count}")
    return kind


def _agreed(entries: list[Entry], role: str, read: Callable[[str], T]) -> T | None:
    """The one value that the group's rows give for a role. Rows may leave it blank."""
    label = {"kind": "failure kind"}.get(role, role)
    first_with: dict[str, Entry] = {}
    for entry in entries:
        if cell := entry[role]:
            first_with.setdefault(cell, entry)
    values: dict[T, Entry] = {}
    for cell, entry in first_with.items():
        try:
            values.setdefault(read(cell), entry)
        except Unreadable as error:
            raise Unsettled(f'{entry.place}: the {label} "{cell[:60]}" {error}') from error
    if len(values) > 1:
        one, other = list(values.values())[:2]
        hint = " (if the group must survive each, pass --both separately)" if role == "kind" else ""
        raise Unsettled(
            f'the {label} is "{one[role]}" in {one.place} but "{other[role]}" in {other.place}{hint}'
        )
    return next(iter(values), None)


def _required(entries: list[Entry], role: str, value: T | None) -> T:
    if value is not None:
        return value
    label = {"kind": "failure kind"}.get(role, role)
    if any(entry.has_column(role) for entry in entries):
        raise Unsettled(f"{entries[0].place}: the {label} is empty")
    raise Unsettled(
        f"{entries[0].place}: no column gives the {label}; point to one with --column {role}=NAME"
    )
