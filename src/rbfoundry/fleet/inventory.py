"""Reads an inventory into groups, each with a size, fault models and a budget.

A value that the file does not settle is None, with a problem that names the row. Nothing is guessed.
"""

import re
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

from rbfoundry.api import Question
from rbfoundry.controller.group import Member
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import MAX_NODES
from rbfoundry.fleet import cells, footers, members, unread
from rbfoundry.fleet.addresses import read_roster
from rbfoundry.fleet.cells import Both
from rbfoundry.fleet.columns import Layout, find_layout
from rbfoundry.fleet.doubts import cast_doubts
from rbfoundry.fleet.entries import GROUP_ROLES, Entry, Listing, Unsettled
from rbfoundry.fleet.inactive import Inactive, set_aside
from rbfoundry.fleet.listings import sort_rows
from rbfoundry.fleet.other_sheets import adds_to, continues, find_asides, lists_of_the_gone
from rbfoundry.fleet.places import doubt_reused_names
from rbfoundry.fleet.requirements import FaultReader, agreed, required
from rbfoundry.fleet.sheets import Sheet, fold, read_sheets, tidy
from rbfoundry.fleet.titles import ROLES
from rbfoundry.fleet.unlisted import doubt_unlisted, require_whole

T = TypeVar("T")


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
    sheets = read_sheets(path)
    layouts = _choose_layouts(path, sheets, options, notes)
    asides = find_asides(sheets, layouts, are_chosen=bool(options.sheets))
    listings = sort_rows(layouts, notes)
    remarks = footers.remarks(listings, asides)
    asides += lists_of_the_gone(sheets, layouts)
    listings = set_aside(listings, asides, options.inactive, options.folded_meanings, notes)
    if not listings:
        raise InputError(f"{path} has no groups under its header in row {layouts[0].header.number}")
    notes[:0] = unread.name_columns(listings)
    reader = _GroupReader(options, remarks, notes)
    cast_doubts(listings)
    doubt_unlisted(listings)
    doubt_reused_names(listings, reader.fewest, notes)
    groups = [reader.read(listing) for listing in listings]
    notes += members.shared_controllers(listings)
    used = [*dict.fromkeys(entry.layout for listing in listings for entry in listing.entries), *layouts]
    columns = {role: one.chosen[role] for role in ROLES for one in used if role in one.chosen}
    return Inventory(groups, columns, [layout.sheet.name for layout in layouts if layout.sheet.name], notes)


def _choose_layouts(path: Path, sheets: list[Sheet], options: ReadOptions, notes: list[str]) -> list[Layout]:
    wanted = {fold(name) for name in options.sheets}
    if missing := wanted - {fold(sheet.name) for sheet in sheets if sheet.name}:
        names = ", ".join(f'"{sheet.name}"' for sheet in sheets if sheet.name) or "none, being a CSV file"
        raise InputError(f'{path} has no sheet "{min(missing)}"; it has {names}')
    sheets = [sheet for sheet in sheets if (fold(sheet.name or "") in wanted if wanted else not sheet.hidden)]
    # Of sheets that are joined, any one may have a column that the engineer names.
    layouts = [layout for sheet in sheets if (layout := find_layout(sheet, options.columns, len(wanted) < 2))]
    met = {role for layout in layouts for role in layout.overrides}
    if not layouts or len(layouts) < len(wanted) or options.columns.keys() - met:
        asked = "".join(f', and "{name}" for the {role}' for role, name in options.columns.items())
        raise InputError(
            f"{path}: found no header row with a group column{asked}. "
            "Expected names such as Group, Controller, "
            "Size, Failure kind, Count and Budget; point to others with --column group=NAME"
        )
    if not wanted:
        layouts.sort(key=lambda layout: (layout.coverage, len(layout.candidates)), reverse=True)
        best, rivals = layouts[0], [layout for layout in layouts[1:] if layout.sheet.name]
        if rivals and (best.coverage < 4 or any(adds_to(rival, best) for rival in rivals)):
            choices = " ".join(f'--sheet "{layout.sheet.name}"' for layout in layouts)
            raise InputError(f"{path}: several sheets list groups; pass one or more of {choices}")
        notes += [f'sheet "{layout.sheet.name}" is not read; add it with --sheet' for layout in rivals]
        headed = {layout.sheet.name for layout in layouts}
        for sheet in (sheet for sheet in sheets if sheet.name not in headed and sheet.rows):
            if row := next((row for row in sheet.rows if continues(best, sheet, row)), None):
                raise InputError(
                    f'{path}: row {row.number} of sheet "{sheet.name}" looks like more of the inventory; '
                    f'give that sheet a header, or pass --sheet "{best.sheet.name}" to leave it out'
                )
            notes.append(f'sheet "{sheet.name}" is not read, as it has no header with a group column')
        layouts = [best]
    for layout in layouts:
        if layout.sheet.damage:
            raise InputError(f"{path}: {layout.sheet.damage}")
        layout.require_unambiguous()
        require_whole(layout)
    return layouts


class _GroupReader:
    def __init__(self, options: ReadOptions, remarks: list[footers.Remark], notes: list[str]) -> None:
        self._remarks = remarks
        self._faults = FaultReader(options.both, options.folded_meanings)
        self._rosters, self._notes = options.rosters, notes

    def fewest(self, listing: Listing) -> int:
        """The smallest group that could survive the listing's faults."""
        try:
            faults = self._faults.faults(listing.entries, None)
        except Unsettled:
            return 2
        weights = {"byzantine": 3, "crash": 1}
        return 1 + max(
            sum(weights[kind] * int(count) for kind, count in re.findall(r"(\w+):(\d+)", fault))
            for fault in faults
        )

    def read(self, listing: Listing) -> Group:
        problems = listing.shifted[:1]
        entries = listing.entries
        roles = ("controller", "size", *GROUP_ROLES)
        if told := [entry for entry in entries if any(entry[role] for role in roles)]:
            entries = entries[
                entries.index(told[0]) :
            ]  # Messages name the first row that is more than a heading.

        def settled(find: Callable[[], T], *blank_in: str) -> T | None:
            try:
                if listing.shifted:
                    return None
                for role in blank_in:
                    if role in listing.unclear and not any(entry[role] for entry in entries):
                        raise Unsettled(listing.unclear[role])
                return find()
            except Unsettled as problem:
                problems.append(str(problem))
                return None

        n = settled(lambda: self._size(listing, entries))
        faults = settled(lambda: self._faults.faults(entries, n), "liars", "crashes", "uniform") or ()
        budget = settled(lambda: required(entries, "budget", agreed(entries, "budget", cells.whole_number)))
        steps = settled(lambda: agreed(entries, "steps", cells.step_limit), "steps")
        reading = unread.Reading(n, faults, budget, steps, len(listing.members) > 1)
        found = [
            *unread.objections(listing.entries, reading),
            *unread.unmet(self._remarks, listing, reading),
        ]
        if objections := dict(reversed(found)):
            problems += objections.values()
            n, budget, steps = (
                None if role in objections else getattr(reading, role) for role in ("size", "budget", "steps")
            )
            faults = () if "faults" in objections else faults
        if n is not None:
            try:
                if not 2 <= n <= MAX_NODES:
                    raise InputError(f"a group has 2 to {MAX_NODES} controllers, and this one has {n:,}")
                if faults:
                    Question(n, faults, 0).require_askable()
            except InputError as error:
                problems.append(f"{entries[0].place}: {error}")
        roster: tuple[Member, ...] | None = ()
        if self._rosters and n and not problems:
            size = n
            roster = settled(lambda: read_roster(_with_ports(listing) or entries, size))
        problem = "; ".join(problems) or None
        return Group(listing.name, entries[0].place, n, faults, budget, problem, steps, roster or ())

    def _size(self, listing: Listing, entries: list[Entry]) -> int:
        if listing.doubts:
            raise Unsettled(listing.doubts[0])
        rows = listing.members
        # On the rows of several controllers, a quantity of 1 is each one's own.
        is_each = len(rows) > 1 and all(entry["size"] in ("", "1") for entry in entries)
        stated = None if is_each else agreed(entries, "size", members.size_cell)
        if stated and any(
            re.search("^(qty|quantity)", fold(one.layout.chosen.get("size", ""))) for one in entries
        ):
            members.require_one_statement(entries, stated, is_each_rows_own=True)
        if stated is None and all(self._faults.count_is_size(entry) for entry in entries):
            stated = agreed(entries, "count", cells.whole_number)
        listed = members.count_listed(rows, stated, self._notes)
        if listed is None:
            size = required(entries, "size", stated)
            members.require_one_statement(entries, size)
            return size
        if stated is not None and stated != listed:
            raise Unsettled(f"{entries[0].place}: the size is given as {stated}, but {listed} are listed")
        return listed


def _with_ports(listing: Listing) -> list[Entry]:
    """The controllers' rows. A port on the group's first row, or on a row of the group's own, is for all."""
    rows = listing.members
    lacking = [
        entry for entry in rows if not entry["port"] and not re.search(r"^[^:]*:\d+$|\]:", entry["address"])
    ]
    own = {id(entry) for entry in rows[1:]}
    if lacking and any(entry["port"] for entry in listing.entries if id(entry) not in own):
        port = agreed(listing.entries, "port", cells.whole_number)
        for entry in lacking:
            entry["port"] = str(port)
    elif lacking and "port" in listing.unclear:
        raise Unsettled(listing.unclear["port"])
    return rows
