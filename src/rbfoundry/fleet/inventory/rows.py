"""Sorts a sheet's rows into headers, the rows of their tables, and loose rows that are neither."""

import re
from collections import Counter
from collections.abc import Iterator
from functools import lru_cache
from itertools import pairwise
from typing import NamedTuple

from rbfoundry.fleet.inventory.cells import UNIT, reads
from rbfoundry.fleet.inventory.headers import VALUES, Headers
from rbfoundry.fleet.inventory.kinds import failure_kind
from rbfoundry.fleet.inventory.reading import Doubt, Entry, Reading, Table
from rbfoundry.fleet.inventory.shapes import NO_NAME, is_footer, unnumbered
from rbfoundry.fleet.sheets.grid import Row, Sheet, fold, quoted

TALLY = re.compile(
    rf"\b((grand |sub-? ?)?totals?|count|sum|number of)\b|\b\d+ ({UNIT}s|rows|records"
    rf"|entries|items|groups)\b",
    re.IGNORECASE,
)
ROW_CHOICES = {
    "ignore": "it changes no group",
    "read": "it is a row of the table, in the group above if it names none",
}
_DITTO = frozenset(('"', "''", "\u201d", "\u3003", "ditto", "Ditto", "same as above", "Same as above"))
_BLANK_GROUP = {"above": "such rows belong to the group above", "skip": "such rows are left out"}


_is_tally = lru_cache(maxsize=4096)(TALLY.search)


class Loose(NamedTuple):
    """A row that is no header and no part of a table. It follows `position` of the table's entries."""

    sheet: Sheet
    row: Row
    table: Table | None = None
    position: int = 0


def split(sheet: Sheet, headers: Headers) -> tuple[list[tuple[Table, list[Row]]], list[Row], list[Row]]:
    """Each table with the rows below it, the rows of headers, and the rows above the first header."""
    start, index, table = headers.first(sheet) or (len(sheet.rows), len(sheet.rows), None)
    tables: list[tuple[Table, list[Row]]] = [(table, [])] if table else []
    header_rows = sheet.rows[start:index]
    titles = {cell for row in header_rows for cell in row.cells if cell}
    while index < len(sheet.rows):
        row = sheet.rows[index]
        may_be_one = len(titles.intersection(row.cells)) > 1 or not re.search(r"\d", "".join(row.cells))
        found = headers.at(sheet, index) if may_be_one else None
        if found and (len(found[1].roles) > 2 or found[1].header.cells == tables[-1][0].header.cells):
            header_rows += sheet.rows[index : found[0]]
            index, table = found
            if table.header.cells != tables[-1][0].header.cells:
                tables.append((table, []))
            else:
                tables[-1][0].repeats.append(row.number)
        else:
            sheet.rows[index] = _unmerged(row, tables[-1][0])
            tables[-1][1].append(sheet.rows[index])
            index += 1
    return tables, header_rows, sheet.rows[:start]


def _unmerged(row: Row, table: Table) -> Row:
    """A cell that is merged sideways holds for each value that it spans, unless it is a name or a title."""
    if row.number not in table.sheet.spans:
        return row
    names = {column for role in ("group", "controller", "region") for column in table.roles.get(role, ())}
    values = {column for role in (*VALUES, "status") for column in table.roles.get(role, ())}
    cells = list(row.cells)
    for span in table.sheet.spans[row.number]:
        is_title = row.text == cells[span[0]] or TALLY.search(cells[span[0]])
        if span[0] not in names and not is_title:
            for column in values.intersection(span):
                cells[column] = cells[span[0]]
    return Row(row.number, tuple(cells))


def fill(table: Table, rows: list[Row], reading: Reading) -> list[Loose]:
    """Gives the table its entries, and returns the other rows."""
    for index, row in enumerate(rows):
        if index and not _DITTO.isdisjoint(row.cells):
            cells = (
                rows[index - 1].cell(i) or one if one in _DITTO else one for i, one in enumerate(row.cells)
            )
            rows[index] = Row(row.number, tuple(cells))
    shape, loose, name, region = _Shape(table, rows), [], "", ""
    regions = [cell for row in rows for one in table.roles.get("region", ()) if (cell := row.cell(one))]
    repeats_regions = any(one == other for one, other in pairwise(regions))  # so they were not merged cells
    table.is_merged = shape.is_merged and table.sheet.separator is not None
    for index, row in enumerate(rows):
        answer = (reading.interview.known("row", row.text) or "").lower() if reading.options.answers else ""
        fate = None if answer else shape.fate(index)
        own = row.cell(shape.group)
        if answer == "read" and (own or name):
            reading.ask(("row", row.text), "", "", ROW_CHOICES)
            fate = "controller" if shape.controller(row) else "group row"
        elif fate and not own and not (name and shape.is_merged and shape.follows(index)):
            title, place = table.title(shape.group), table.sheet.place(row.number, shape.group)
            text = f"The row {quoted(row.text)} names no group."
            answer = reading.ask(("blank", title), place, text, _BLANK_GROUP) or ""
            if not (answer == "above" and name):
                reading.claims.row(table.sheet, row, "ignored row" if answer else "row in question")
                continue
        if not fate:
            loose.append(Loose(table.sheet, row, table, len(table.entries)))
            continue
        name = own or name
        entry = Entry(table, row, name, "", fate)
        if region and own and not entry["region"] and repeats_regions:
            title = table.title(table.roles["region"][0])
            text = f"The column {quoted(title)} is blank in some rows, so their groups are not known."
            reading.ask(("blank", title), entry.place(), text, {"above": "such rows are in the region above"})
        region = entry["region"] or region
        entry.name = reading.interview.right_name(f"{region} / {name}" if region else name)
        entry.group = fold(entry.name)
        table.entries.append(entry)
    if table.sheet.separator:
        check_widths(table, reading)
    return loose


def check_widths(table: Table, reading: Reading) -> None:
    """In a row with a field too few or too many, any value may stand in another's column."""
    widths = Counter(len(entry.row.cells) for entry in table.entries if entry.row.cells[1:])
    header = table.header.cells
    usual = max(widths, key=lambda one: (widths[one], one == len(header)), default=0)
    is_padded = usual <= len(header) and not any(header[usual:])
    width = usual if is_padded or not header else len(header)
    # Where lines end with a separator, the empty field after it makes up for a missing one.
    may_trail = width < len(header) or any(
        len(entry.row.cells) > width and not entry.row.cells[-1] for entry in table.entries
    )
    doubts, choices = [], {"read": "each of its values stands in the right column"}
    split = dict(_split_numbers(table))
    for entry in table.entries:
        count = len(entry.row.cells)
        others = {width, usual} - {count}
        if entry in split:
            text = f"The row {quoted(entry.row.text)} may have the number {split[entry]} in two fields."
            reading.ask(("fields", entry.row.text), entry.place(), text, choices, [entry.group])
        elif (others and count > 1) or (may_trail and not entry.row.cells[-1]):
            why = f"where the table has {min(others)}" if others else "but ends with a separator"
            text = f"The row {quoted(entry.row.text)} has {count} fields, {why}."
            doubts.append(Doubt(("fields", entry.row.text), entry.place(), text, choices, [entry.group]))
    summary = f"Some rows do not have the table's {width} fields"
    reading.confirm(("rows", "fields"), summary, "rows differ only in empty fields at their ends", doubts)


def _split_numbers(table: Table) -> Iterator[tuple[Entry, str]]:
    """An unquoted `1,200` leaves a row its width if it runs into an empty field.

    A pair such as `90,200` is two values where most rows have both. Decimals or words may follow.
    """
    for column in table.roles.get("budget", ()) if table.sheet.separator == "," else ():
        given = [entry for entry in table.entries if entry.row.cell(column)]
        filled = [entry for entry in given if entry.row.cell(column + 1)]
        number = r"\d{1,3},\d{3}" if 2 * len(filled) <= len(given) else r"\d,\d{3}|\d{2,3},0\d\d"
        for entry in filled:
            both = ",".join(entry.row.cells[column : column + 2])
            if re.fullmatch(rf"\D*({number})(\.\d+)?(\D*| \D.*)", both):
                yield entry, both


def _is_no_name(name: str) -> bool:
    return bool(NO_NAME.fullmatch(fold(name))) or not name.strip("-=+:_* ")


class _Shape:
    """How a table's rows are laid out: whether each names its group, and whether groups have headings."""

    def __init__(self, table: Table, rows: list[Row]) -> None:
        self._table, self._rows, self.group = table, rows, table.roles["group"][0]
        self._values = [column for role in VALUES for column in table.roles.get(role, ())]
        self._is_total = [self._tallies(row) for row in rows]
        names = [
            (fold(row.cell(self.group)), bool(self.controller(row)))
            for row, is_total in zip(rows, self._is_total, strict=True)
            if not is_total
        ]
        self._uses = Counter(name for name, is_listed in names if is_listed)
        blank = self._uses.pop("", 0)
        self.is_merged = blank > sum(self._uses.values()) - len(self._uses) and blank > 0
        written = {row.cell(self.group) for row in rows}
        self._usual = {name for name in written if self._uses[fold(name)] > 1 and not _is_no_name(name)}
        heads = {name for name, is_listed in names if name and not is_listed}
        self._is_headed = len(heads) > len(self._uses.keys() - heads) and (
            self.is_merged or heads & self._uses.keys()
        )

    def controller(self, row: Row) -> str:
        return row.cell(self._table.naming) if "controller" in self._table.roles else ""

    def follows(self, index: int) -> bool:
        """Whether a row stands directly under one of the table, or under a header that repeats."""
        above = self._rows[index - 1]
        is_next = above.number + 1 == self._rows[index].number
        return index > 0 and (
            not self._is_total[index - 1] if is_next else sum(map(bool, self._rows[index].cells)) > 1
        )

    def fate(self, index: int) -> str | None:
        row = self._rows[index]
        name, controller = row.cell(self.group), self.controller(row)
        if controller and name in self._usual and not self._is_total[index]:
            return "controller"
        given = self._given(row)
        if self._is_total[index] or (name and _is_no_name(name)):
            return None
        if "controller" not in self._table.roles:
            has_one = any(
                re.search(r"\d", cell) or reads(failure_kind, cell) for cell in map(row.cell, self._values)
            )
            return "group row" if name and has_one and given >= min(2, len(self._values)) else None
        below = self._rows[index + 1] if index + 1 < len(self._rows) else Row(0, ())
        is_continued = self.controller(below) and not below.cell(self.group)
        if not name:
            is_alone = sum(map(bool, row.cells)) == 1
            if is_alone and not (self.is_merged and self.follows(index)):
                return None
            is_text = is_alone and (not re.search(r"\w", controller) or is_footer(controller))
            return "controller" if controller and not is_text else None
        if controller:
            opens = is_continued and (given or not self._values)
            is_list = given and re.search(r"[,;\n ]|\d(-|\.\.)\w*\d", controller)
            is_known = self._is_headed and given
            return "controller" if is_known or opens or is_list else None
        leads = is_continued or (
            fold(below.cell(self.group)) == fold(name) and not (given and self._given(below))
        )
        is_bare = not re.search(r"\d", "".join(row.cell(i) for i in self._table.roles.get("address", ())))
        asks = given or self._given(below) or not self._values
        return "group row" if self._is_headed and leads and is_bare and asks and not is_footer(name) else None

    def _given(self, row: Row) -> int:
        return sum(map(bool, map(row.cell, self._values)))

    def _tallies(self, row: Row) -> bool:
        if not _is_tally(
            unnumbered(
                f"{row.cell(self.group)}|{row.cell(self._table.naming)}|{next(filter(None, row.cells))}"
            )
        ):
            return False
        kinds = [row.cell(column) for column in self._table.roles.get("kind", ())]
        controller = self.controller(row)
        is_named = controller and not (TALLY.search(controller) or re.fullmatch(r"[\d,. ]+|#.*", controller))
        is_plain = re.fullmatch(r"(grand |sub-? ?)?totals?:?", fold(row.cell(self.group)))
        return not is_named and bool(
            is_plain or not any(re.search("[a-z]", kind, re.IGNORECASE) for kind in kinds)
        )
