"""Writes accepted variants into the inventory, and keeps them only if it then reads as what was proven."""

import os
import re
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import replace
from itertools import count
from pathlib import Path

from rbfoundry.core.errors import InputError
from rbfoundry.fleet.inventory.addresses import file_name
from rbfoundry.fleet.inventory.kinds import failure_kind
from rbfoundry.fleet.inventory.networks.files import site_key
from rbfoundry.fleet.inventory.networks.link_tables import Link
from rbfoundry.fleet.inventory.networks.links import site_name
from rbfoundry.fleet.inventory.questions import load_answers, save_questions
from rbfoundry.fleet.inventory.reader import Group, Inventory, ReadOptions, read_inventory
from rbfoundry.fleet.inventory.reading import OUT, Entry, Table
from rbfoundry.fleet.sheets.grid import Sheet, fold
from rbfoundry.study.designs import Add, Buy, Design, Drop, Require, Variant, changed, is_dropped, next_name
from rbfoundry.study.editing import Cells, Value, edited
from rbfoundry.system.durable import write_file

_TITLES = {
    "kind": "Must survive",
    "delay": "Max delay (ms)",
    "budget": "Message budget",
    "via": "Via",
    "circuits": "Circuits",
    "rent": "Monthly rent",
}


def accept(path: Path, mapping: Path, options: ReadOptions, variants: Mapping[Design, Variant]) -> list[str]:
    """`variants` are by the designs that they change. Returns what it did, or raises and changes nothing."""

    def read() -> Inventory:
        return read_inventory(path, replace(options, answers=load_answers(mapping)))

    inventory = read()  # The proofs took time, in which somebody may have saved the file.
    edits, groups = _Edits(inventory, path.parent), {group.name: group for group in inventory.groups}
    for design in variants:
        if design.name not in groups or Design.of(groups[design.name], design.signed) != design:
            raise InputError(f"nothing was changed, since {design.name} was edited meanwhile: run this again")
    wanted = {design.name: edits.make(groups[design.name], one) for design, one in variants.items()}
    files = defaultdict[Path, dict[Sheet, Cells]](dict)
    for sheet, its in edits.cells.items():
        files[path.parent / sheet.name if sheet.separator and sheet.name else path][sheet] = its
    before = {file: file.read_bytes() for file in files}
    contents = {file: edited(before[file], its, edits.models) for file, its in files.items()}
    copies, known = (
        {file: _unused(file, "before") for file in files},
        {one.key for one in inventory.questions},
    )
    try:
        for file, data in ({copies[file]: data for file, data in before.items()} | edits.networks).items():
            write_file(file, data, secret=file not in edits.networks, replace=False)
        _write(contents)
        _require_as_proven(groups, wanted, after := read())
        raised = [one for one in after.questions if one.key not in known]
        # New controllers stand at the end, apart from their group's other rows.
        if apart := [one for one in raised if one.key[0] == "group" and one.key[1] in edits.grown]:
            save_questions(mapping, apart, {one.key: "one" for one in apart})
    except BaseException as error:
        _write(before)
        for file in (*copies.values(), *edits.networks):
            file.unlink(missing_ok=True)
        if isinstance(error, InputError):
            raise InputError(
                "\n".join([f"nothing was changed, since {error}. These were the edits:", *edits.said])
            ) from None
        raise
    return [
        *edits.said,
        *(f"{file} is changed, and {copy} holds it as it was." for file, copy in copies.items()),
        *(f'{mapping} now has {one.name} = "one", since the new rows stand apart.' for one in apart),
        *(f"There is a new question. {one.place}: {one.text}" for one in raised if one not in apart),
    ]


def _unused(file: Path, word: str) -> Path:
    names = (file.with_name(f"{file.stem}.{word}-{number}{file.suffix}") for number in count(1))
    return next(name for name in names if not name.exists())


def _write(contents: dict[Path, bytes]) -> None:
    for file, data in contents.items():
        mode = file.stat().st_mode
        write_file(file.resolve(), data, secret=True)
        file.chmod(mode)


def _require_as_proven(groups: dict[str, Group], wanted: dict[str, Design], inventory: Inventory) -> None:
    def facts(design: Design) -> object:
        problems = sorted((file_name(one.ranks[0]), one.digest) for one in design.origins())
        return problems, design.max_delay, design.budget

    def asked(group: Group) -> object:
        return group.n, group.faults, group.network, group.max_delay, group.budget, group.max_steps

    now = {group.name: group for group in inventory.groups}
    for name, old in groups.items():
        new = now.get(name)
        if new is None or (new.problem and not new.provisional and (old.provisional or not old.problem)):
            raise InputError(f"{name} would be unreadable: {new and new.problem}")
        if name in wanted and facts(Design.of(new, False)) != facts(wanted[name]):
            raise InputError(f"{name} would not read as the variant that was proven")
        if name not in wanted and asked(new) != asked(old):
            raise InputError(f"it would change {name} too: accept the same for that group, in one command")


class _Edits:
    def __init__(self, inventory: Inventory, folder: Path) -> None:
        self._inventory, self._folder = inventory, folder
        self.cells, self.models = defaultdict[Sheet, Cells](dict), defaultdict[Sheet, dict[int, int]](dict)
        self.networks, self.said, self.grown = dict[Path, bytes](), list[str](), set[str]()
        self._names = [entry["controller"] for its in inventory.entries.values() for entry in its]
        self._columns: dict[tuple[Table, str], int] = {}
        self._added: set[tuple[str, Link]] = set()

    def make(self, group: Group, variant: Variant) -> Design:
        """Returns the design that the group should then have. New controllers get names that no group has."""
        rows = [entry for entry in self._inventory.entries[fold(group.name)] if entry.fate != OUT]
        drawn, design = self._inventory.drawn.get(fold(group.name)), Design.of(group, False)
        added = []
        for change in variant.changes:
            match change:
                case Add(site, name, address):
                    change = Add(site, name or next_name(design.sites[site][-1], self._names), address)
                    self._names.append(change.name)
                    added.append((change, set(map(file_name, design.sites[site]))))
                case Buy(link) if drawn:
                    self._buy(link, dict(drawn.links), rows)
                case Drop(ends) if drawn:
                    for link, entry in drawn.links.items():
                        if link.exists and is_dropped(link, ends):
                            self._retire(entry)
                case Require("faults", tuple(faults)):
                    self._survive(rows, " or ".join(faults))
                case Require(field, int() | None as most):
                    self._require(
                        rows, "budget" if field == "budget" else "delay", "-" if most is None else most
                    )
            design = changed(design, [change])
        if group.network and design.network != group.network.network_text and not drawn:
            # Other groups may name the old file, and its comments are worth keeping.
            file = _unused(self._folder / (group.network_file or ""), file_name(group.name))
            self.networks[file] = design.network.encode()
            self._replace(rows, "network", os.path.relpath(file, self._folder))
        if added:
            self.grown.add(group.name)
            self._replace(rows, "size", sum(map(len, design.sites.values())))
        for change, neighbours in added:
            if not (like := [entry for entry in rows if file_name(entry["controller"]) in neighbours]):
                raise InputError(f"{group.name} needs a row for each controller, to get one more")
            self._add_controller(like[-1], change)
        return design

    def _set(self, table: Table, number: int, column: int, value: Value) -> None:
        """Another row's formula in the column may read this cell, and its saved result would hide that."""
        rows = table.sheet.formulas.get(column, ())
        formulas = {entry.row.number for entry in table.entries if entry.row.number in rows} if rows else ()
        if formulas and number <= table.sheet.rows[-1].number:
            found = table.sheet.place(number if number in formulas else min(formulas), column)
            raise InputError(f'{found} holds a formula, so make row {number} say "{value}" yourself')
        self.cells[table.sheet][number, column] = value

    def _column(self, table: Table, role: str) -> list[int]:
        """A table that lacks the column gets it at its right."""
        if role not in table.roles and (table, role) not in self._columns:
            taken = [len(row.cells) for row in table.sheet.rows]
            self._columns[table, role] = max(*taken, *(1 + at for _, at in self.cells[table.sheet]), 0)
            for row in table.sheet.rows:
                is_header = row.number in (table.header.number, *table.repeats)
                if is_header or any(entry.row.number == row.number for entry in table.entries):
                    self._set(
                        table, row.number, self._columns[table, role], _TITLES[role] if is_header else "-"
                    )
        return table.roles.get(role) or [self._columns[table, role]]

    def _replace(self, rows: Sequence[Entry], role: str, value: Value) -> bool:
        filled = [(one, at) for one in rows for at in one.table.roles.get(role, ()) if one.row.cell(at)]
        for entry, column in filled:
            self._set(entry.table, entry.row.number, column, value)
        if filled:
            below = f" and {len(filled) - 1} more" * (len(filled) > 1)
            self.said.append(f"{filled[0][0].place(filled[0][1])}{below}: {value}")
        return bool(filled)

    def _require(self, rows: Sequence[Entry], role: str, value: Value) -> None:
        if not self._replace(rows, role, value):
            column = self._column(table := rows[0].table, role)[0]
            for entry in (entry for entry in rows if entry.table is table):
                self._set(table, entry.row.number, column, value)
            self.said.append(f"{rows[0].place(column)} and the group's other rows: {value}")

    def _survive(self, rows: Sequence[Entry], faults: str) -> None:
        """Columns of counts must agree with the new words."""
        self._require(rows, "kind", faults)
        counts = {name: count or 0 for name, count in failure_kind(faults).counts}
        self._replace(rows, "count", max(counts.values(), default=0))
        self._replace(rows, "crashes", counts.get("crash", 0))
        self._replace(rows, "liars", counts.get("byzantine", 0))
        self._replace(rows, "uniform", "yes" if failure_kind(faults).uniform else "no")

    def _append(self, like: Entry, values: dict[int, Value]) -> None:
        table = like.table
        number = 1 + max(table.sheet.rows[-1].number, *(at for at, _ in self.cells[table.sheet]), 0)
        self.models[table.sheet][number] = like.row.number
        for column, value in values.items():
            self._set(table, number, column, value)
        shown = " | ".join(str(values[column]) for column in sorted(values) if values[column] != "")
        self.said.append(f"{table.sheet.place(number)} is new: {shown}")

    def _add_controller(self, like: Entry, change: Add) -> None:
        """Its row says what its neighbour's now does of the group, the site and the requirements."""
        table, roles = like.table, like.table.roles
        own_roles = {
            "controller",
            "address",
            *["port"] * bool(re.search(r"(^[^:]*|\]):\d+$", change.address)),
        }
        shared = [at for role in roles.keys() - own_roles for at in roles[role]]
        values: dict[int, Value] = {}
        for column in (*shared, *table.places, *table.locations):
            cell = like.row.cell(column)
            own = int(cell) if re.fullmatch("[1-9][0-9]{0,8}", cell) else cell
            values[column] = self.cells[table.sheet].get((like.row.number, column), own)
        values |= dict.fromkeys(roles["controller"], change.name)
        self._append(like, values | dict.fromkeys(roles.get("address", ()), change.address))
        if "address" in roles and not change.address:
            self.said.append(f"Give {change.name} its address there before a rollout.")

    def _retire(self, entry: Entry, is_erased: bool = False) -> None:
        if is_erased or not self._replace([entry], "status", "retired"):
            for column in range(len(entry.row.cells)):
                self._set(entry.table, entry.row.number, column, "")
            self.said.append(f"{entry.place()} is emptied")

    def _buy(self, link: Link, listed: dict[Link, Entry], rows: Sequence[Entry]) -> None:
        """A sheet may not call one link both retired and in service, so a like one's row is emptied."""
        for old in (old for old in listed if old.exists and set(old.ends) == set(link.ends)):
            self._retire(listed[old], is_erased=set(old.via) == set(link.via))
        if not listed:
            raise InputError(f"{rows[0].name} has no row of links beside which to write a new one")
        table = (listed.get(link) or next(iter(listed.values()))).table
        like = next((one for one in reversed(table.entries) if one.fate == "link"), None)
        exists = like["status"] if like else "exists"
        if entry := listed.get(link):
            self._replace([entry], "status", exists)
            return
        if (owner := rows[0].name * ("group" in table.roles), link) in self._added:
            return
        self._added.add((owner, link))
        named = (one[end] for one in listed.values() for end in ("from", "to"))
        spelled = {site_key(site_name(name)): name for name in named}
        one, *via, other = (
            spelled.get(site_key(site), site) for site in (link.ends[0], *link.via, link.ends[1])
        )
        values: dict[str, Value] = {
            "from": one,
            "to": other,
            "price": link.price or "",
            "delay": link.delay or "",
        }
        values |= {"group": owner, "status": exists, "via": "direct", "circuits": 1, "rent": "-"}
        values = {role: value for role, value in values.items() if role in table.roles}
        values |= {"via": ", ".join(via)} if via else {"circuits": link.circuits} if link.circuits > 1 else {}
        values |= {} if link.rent is None else {"rent": link.rent}
        cells = {at: value for role, value in values.items() for at in self._column(table, role)}
        self._append(like or table.entries[-1], cells)
