"""Works out which cells of an inventory say what a variant changes. It writes nothing."""

import os
import re
from collections.abc import Sequence
from dataclasses import replace
from decimal import Decimal
from pathlib import Path

from rbfoundry.core.errors import InputError
from rbfoundry.fleet.inventory.addresses import file_name
from rbfoundry.fleet.inventory.kinds import failure_kind
from rbfoundry.fleet.inventory.networks.circuits import Listed, have_own_ids
from rbfoundry.fleet.inventory.networks.decimals import DOUBTFUL, shown_sign
from rbfoundry.fleet.inventory.networks.files import site_key
from rbfoundry.fleet.inventory.networks.link_tables import Link, written_via
from rbfoundry.fleet.inventory.networks.links import site_name
from rbfoundry.fleet.inventory.reader import Group, Inventory
from rbfoundry.fleet.inventory.reading import OUT, Entry, Table
from rbfoundry.fleet.sheets.grid import Sheet, fold
from rbfoundry.study.designs import Add, Change, Design, Require, Variant, changed, lines_after, next_name
from rbfoundry.study.relinking import Line
from rbfoundry.study.writing.cells import SheetEdit, Value
from rbfoundry.study.writing.replacing import unused

_TITLES = {
    "kind": "Must survive",
    "delay": "Max delay (ms)",
    "budget": "Message budget",
}
_LINK_TITLES = {
    "price": "Price",
    "delay": "Delay (ms)",
    "via": "Via",
    "circuits": "Circuits",
    "rent": "Monthly rent",
}


class Edits:
    """`said` lists them, in words by which a person could make them."""

    def __init__(self, inventory: Inventory, folder: Path) -> None:
        self._inventory, self._folder, self.sheets = inventory, folder, dict[Sheet, SheetEdit]()
        self.networks, self.said, self.grown = dict[Path, bytes](), list[str](), set[str]()
        self.retired = set[Entry]()
        self._names = [entry["controller"] for its in inventory.entries.values() for entry in its]
        self._columns: dict[tuple[Table, str], int] = {}
        self._added: set[tuple[str, Table, Link]] = set()

    def make(self, group: Group, variant: Variant) -> Design:
        """Returns the design that the group should then have. New controllers get names that no group has."""
        rows = [entry for entry in self._inventory.entries[fold(group.name)] if entry.fate != OUT]
        drawn, before = self._inventory.drawn.get(fold(group.name)), Design.of(group, False)
        changes, added = list[Change](), []
        for change in variant.changes:
            match change:
                case Add(site, name, address):
                    change = Add(site, name or next_name(before.sites[site][-1], self._names), address)
                    self._names.append(change.name)
                    added.append((change, set(map(file_name, before.sites[site]))))
                case Require("faults", tuple(faults)):
                    self._survive(rows, " or ".join(faults))
                case Require(field, int() | None as most):
                    role = "budget" if field == "budget" else "delay"
                    self._require(rows, role, "-" if most is None else most)
            changes.append(change)
        design = changed(before, changes)
        if drawn:
            self._relink(lines_after(before, changes), drawn.links, rows[0].name)
        if group.network and design.network != group.network.network_text and not drawn:
            # Other groups may name the old file, and its comments are worth keeping.
            file = unused(self._folder / (group.network_file or ""), file_name(group.name))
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

    def _edit(self, table: Table) -> SheetEdit:
        return self.sheets.setdefault(table.sheet, SheetEdit(table.sheet))

    def _set(self, table: Table, number: int, column: int, value: Value) -> None:
        sign = table.decimal_signs.get(column)
        if isinstance(value, int) and sign and not shown_sign(table, column):
            value = f"{value}{sign}000"  # as the other delays, whose form alone says what they mean
        elif isinstance(value, Decimal) and table.sheet.separator:
            text = f"{value:f}" + "0" * bool(DOUBTFUL.fullmatch(f"{value:f}"))
            value = text.replace(".", sign or shown_sign(table, column) or ".")
        self._edit(table).cells[number, column] = value

    def _column(self, table: Table, role: str) -> list[int]:
        """A table that lacks the column gets it at its right."""
        if role not in table.roles and (table, role) not in self._columns:
            title = (_LINK_TITLES if "from" in table.roles else _TITLES)[role]
            taken = [len(row.cells) for row in table.sheet.rows]
            self._columns[table, role] = max(*taken, *(1 + at for _, at in self._edit(table).cells), 0)
            self._edit(table).headers[self._columns[table, role]] = table.header.number
            where = table.sheet.place(table.header.number, self._columns[table, role])
            self.said.append(f'{where} is a new column "{title}", with "-" in each row')
            for row in table.sheet.rows:
                is_header = row.number in (table.header.number, *table.repeats)
                if is_header or any(entry.row.number == row.number for entry in table.entries):
                    self._set(table, row.number, self._columns[table, role], title if is_header else "-")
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
        edit = self._edit(table)
        number = 1 + max([table.sheet.rows[-1].number, *edit.models])
        edit.models[number] = like.row.number
        edit.tables[number] = range(table.entries[0].row.number, table.entries[-1].row.number + 1)
        for column, value in values.items():
            self._set(table, number, column, value)
        shown = " | ".join(str(values[column]) for column in sorted(values) if values[column] != "")
        self.said.append(f"{table.sheet.place(number)} is new: {shown}")

    def _add_controller(self, like: Entry, change: Add) -> None:
        """Its row says what its neighbour's now does of the group, the site and the requirements."""
        table, roles = like.table, like.table.roles
        if change.address and "address" not in roles:
            raise InputError(f"{table.sheet.place(0)} has no column for the address {change.address}")
        own_roles = {
            "controller",
            "address",
            "options",
            *["port"] * bool(re.search(r"(^[^:]*|\]):\d+$", change.address)),
        }
        shared = [at for role in roles.keys() - own_roles for at in roles[role]]
        values: dict[int, Value] = {}
        for column in (*shared, *table.places, *table.locations, *self._edit(table).headers):
            is_needed = column in (*roles.get("group", ()), table.site_column)
            cell = _at_or_above(like, column) if is_needed else like.row.cell(column)
            own = int(cell) if re.fullmatch("[1-9][0-9]{0,8}", cell) else cell
            values[column] = self._edit(table).cells.get((like.row.number, column), own)
        values |= dict.fromkeys(roles["controller"], change.name)
        self._append(like, values | dict.fromkeys(roles.get("address", ()), change.address))
        lacking = ["address"] * ("address" in roles and not change.address) + ["options"] * (
            "options" in roles
        )
        if lacking:
            self.said.append(f"Give {change.name} its {' and '.join(lacking)} there before a rollout.")

    def _relink(self, lines: Sequence[Line], listed: Listed, group: str) -> None:
        """A sheet may not call one link both retired and in service, so a like one's rows are emptied."""
        kept = {line.now.way for line in lines if line.now and line.now.exists}
        for was, now, _ in lines:
            if was and not now:
                for entry in listed[was]:
                    self._retire(entry, is_erased=was.way in kept)
            elif was and now:
                if now.exists and not was.exists:
                    self._erase_retired(now, group, listed[was][0])
                    self._replace(listed[was][:1], "status", _in_service(listed[was][0].table))
                for role, old, new in (("price", was.price, now.price), ("delay", was.delay, now.delay)):
                    if new and not old:
                        self._fill_in(listed[was][0], role, new)
                    elif new and new != old:
                        self._replace(listed[was], role, new)
            elif now:
                self._erase_retired(now, group)
                self._add_link(now, listed, group)

    def _fill_in(self, offer: Entry, role: str, value: int) -> None:
        column = self._column(offer.table, role)[0]
        self._set(offer.table, offer.row.number, column, value)
        self.said.append(f"{offer.place(column)}: {value}. The offer gave no {role}, so check it.")

    def _erase_retired(self, link: Link, group: str, offer: Entry | None = None) -> None:
        """The rows which say that a link that is now bought is out of service."""
        way = [site_key(site.removesuffix(".site")) for site in link.way]
        for row in (row for row in self._inventory.link_rows[fold(group)] if row.fate == OUT):
            its = [site_key(site_name(site)) for site in (row["from"], *written_via(row), row["to"])]
            if way in (its, its[::-1]) and not (offer and have_own_ids(row, offer)):
                self._retire(row, is_erased=True)

    def _retire(self, entry: Entry, is_erased: bool) -> None:
        self.retired.add(entry)
        if is_erased or not self._replace([entry], "status", "retired"):
            for column in filter(entry.row.cell, _own_columns(entry.table)):
                self._set(entry.table, entry.row.number, column, "")
            self.said.append(f"{entry.place()} is emptied")

    def _add_link(self, link: Link, listed: Listed, group: str) -> None:
        if not listed:
            raise InputError(f"{group} has no row of links beside which to write a new one")
        table = next(iter(listed.values()))[0].table
        one, *via, other = link.way
        key = group * ("group" in table.roles), table, replace(link, ends=(one, other), via=tuple(via))
        if key in self._added:  # for another group that shares it
            return
        self._added.add(key)
        named = (rows[0][end] for rows in listed.values() for end in ("from", "to"))
        spelled = {site_key(site_name(name)): name for name in named}
        one, *via, other = (
            spelled.get(site_key(site)) or spelled.get(site_key(site.removesuffix(".site")), site)
            for site in (link.ends[0], *link.via, link.ends[1])
        )
        values: dict[str, Value] = {
            "from": one,
            "to": other,
            "price": link.price or "",
            "delay": link.delay or "",
        }
        between = " > " if "," in "".join(via) else ", "
        values |= {"group": group, "status": _in_service(table), "via": "direct", "circuits": 1, "rent": "-"}
        values = {role: value for role, value in values.items() if role in table.roles}
        values |= (
            {"via": between.join(via)} if via else {"circuits": link.circuits} if link.circuits > 1 else {}
        )
        values |= {} if link.rent is None else {"rent": link.rent}
        cells = {at: value for role, value in values.items() for at in self._column(table, role)}
        self._append(_last_link(table) or table.entries[-1], cells)
        if link.rent is None:
            self.said.append("That link has no quote: fill in its rent, and check its price and delay.")


def _own_columns(table: Table) -> range:
    """Past a column with no title, the sheet may hold anything."""
    read = [column for columns in table.roles.values() for column in columns]
    first, last = min(read), max(read)
    while first and table.header.cell(first - 1):
        first -= 1
    while table.header.cell(last + 1):
        last += 1
    return range(first, last + 1)


def _at_or_above(entry: Entry, column: int) -> str:
    """A blank may repeat the cell above it, but would repeat another at the foot of the sheet."""
    above = (row for row in reversed(entry.table.entries) if row.row.number <= entry.row.number)
    return next(filter(None, (row.row.cell(column) for row in above)), "")


def _last_link(table: Table) -> Entry | None:
    return next((one for one in reversed(table.entries) if one.fate == "link"), None)


def _in_service(table: Table) -> str:
    """The table's own word for it."""
    return like["status"] if (like := _last_link(table)) else "exists"
