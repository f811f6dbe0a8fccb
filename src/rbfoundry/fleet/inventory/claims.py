"""Checks that every row, cell and note of a file was dealt with for exactly one reason.

The file's contents are counted here, apart from the code that reads them. If that code passes over
something, the balance fails and no answer is given.
"""

from collections import Counter
from collections.abc import Hashable, Iterable

from rbfoundry.explain.words import counted
from rbfoundry.fleet.sheets.grid import Row, Sheet

# What a row can be, in the order of the printed balance, with the plural.
FATES = {
    "controller": "controllers",
    "group row": "group rows",
    "link": "links",
    "link to buy": "links to buy",
    "unused link": "unused links",
    "repeat": "repeats",
    "row not in service": "rows not in service",
    "total": "totals",
    "header": "headers",
    "title or footer": "titles or footers",
    "ignored row": "ignored rows",
    "row in question": "rows in question",
}


class Unbalanced(RuntimeError):
    """A fault of the reader, and never of the file."""


class Claims:
    def __init__(self, sheets: list[Sheet]) -> None:
        self.sheets = list(sheets)
        self._claimed: set[Hashable] = set()
        self._cells = self._notes = 0
        self.fates: dict[tuple[Sheet, int], str] = {}

    def row(self, sheet: Sheet, row: Row, fate: str, with_cells: bool = True) -> None:
        """The cells of a table's own rows are claimed by their columns instead."""
        if (sheet, row.number) in self.fates or fate not in FATES:
            raise Unbalanced(f"{sheet.place(row.number)} cannot be claimed as a {fate}")
        self.fates[sheet, row.number] = fate
        self._cells += with_cells * _filled(row.cells)

    def sheet(self, sheet: Sheet, fate: str) -> None:
        for row in sheet.rows:
            self.row(sheet, row, fate)
        for index in range(len(sheet.notes)):
            self.note(sheet, index)

    def column(self, table: Hashable, column: int, cells: Iterable[str]) -> None:
        self._once((table, column))
        self._cells += _filled(tuple(cells))

    def note(self, sheet: Sheet, index: int) -> None:
        self._once((sheet, index))
        self._notes += 1

    def balance(self) -> dict[str, int]:
        """The number of rows for each fate."""
        rows = [row for sheet in self.sheets for row in sheet.rows]
        held = len(rows), sum(_filled(row.cells) for row in rows), sum(len(one.notes) for one in self.sheets)
        if held != (claimed := (len(self.fates), self._cells, self._notes)):
            raise Unbalanced(f"the file has {held} rows, cells and notes, but {claimed} were dealt with")
        counts = Counter(self.fates.values())
        return {fate: counts[fate] for fate in FATES if counts[fate]}

    def _once(self, item: Hashable) -> None:
        if item in self._claimed:
            raise Unbalanced(f"{item} is claimed twice")
        self._claimed.add(item)


def in_words(balance: dict[str, int]) -> str:
    return ", ".join(counted(count, fate, FATES[fate]) for fate, count in balance.items())


def _filled(cells: tuple[str, ...]) -> int:
    return len(cells) - cells.count("")
