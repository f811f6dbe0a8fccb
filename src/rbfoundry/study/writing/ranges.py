"""Lets a workbook's tables, filters, rules and names take in a sheet's new rows and columns."""

import re
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from rbfoundry.core.errors import InputError
from rbfoundry.fleet.sheets.grid import letter
from rbfoundry.fleet.sheets.workbook import area
from rbfoundry.study.writing.cells import SheetEdit

_RANGE = re.compile(r"(?:('(?:[^']|'')+'|[\w.]+)!)?(\$?[A-Z]{1,3}\$?\d+:\$?)([A-Z]{1,3})(\$?)(\d+)")

_CELL = re.compile(r"'(?:[^']|'')+'!|(?<![\w$:])(\$?[A-Z]{1,3}\$?\d+)(?![\w:(!])")
"""It passes over a sheet's name, which may have a word such as FY27."""

_SHEETS = re.compile(r"'[^'!]+:[^'!]+'!|[\w.]:(?:'(?:[^']|'')+'|[\w.]+)!")
_COMPUTED = re.compile(r"\b(?:OFFSET|INDIRECT)\(")
"""A formula's rows cannot be read off if a range of it spans sheets or is computed."""
_WHOLE_ROWS = re.compile(r"(?<![\w$])\$?(\d+):\$?(\d+)\b")


class _Range(NamedTuple):
    rows: range
    columns: range
    found: re.Match[str]

    def up_to(self, row: int, column: int) -> str:
        start = self.found[0][: self.found.start(3) - self.found.start()]
        return f"{start}{letter(column)}{self.found[4]}{row}"


def _ranges(text: str, edit: SheetEdit, is_own: bool) -> Iterator[_Range]:
    """Those on the edited sheet. If the text `is_own`, a range without a sheet's name is among them."""
    for found in _RANGE.finditer(text):
        name = found[1] and re.sub("^'|'$", "", found[1]).replace("''", "'")
        if name.casefold() == edit.sheet.name.casefold() if name else is_own:
            rows, columns = area("".join(found.groups()[1:]))
            if rows and columns:
                yield _Range(rows, columns, found)


def grown(text: str, edit: SheetEdit, *, widens: bool, is_own: bool = True, if_whole: bool = False) -> str:
    """Each range that ends just above the new rows takes them in, and if it `widens`, new columns too.

    With `if_whole`, one over a part of a table does not, since it may stand for another group's rows.
    """
    for one in reversed(list(_ranges(text, edit, is_own))):
        row, column = one.rows[-1], one.columns[-1]
        while len(one.rows) > 1 and edit.models.get(row + 1) in one.rows:
            if if_whole and (table := edit.tables.get(row + 1)) and table.start < one.rows.start:
                break
            row += 1
        while widens and edit.headers.get(column + 1) in one.rows:
            column += 1
        text = text[: one.found.start()] + one.up_to(row, column) + text[one.found.end() :]
    return text


def grown_for_sorting(reference: str, edit: SheetEdit, what: str, has_total: bool = False) -> str:
    """A sort moves only the cells of a table or a filter, so it must take in all that belongs to its rows."""
    rows, columns = area(wider := grown(reference, edit, widens=True))
    for number, model in edit.models.items():
        if model in rows and (number not in rows or has_total):
            raise InputError(f"{edit.sheet.place(number)} would stand outside the sheet's {what}")
    for column, header in edit.headers.items():
        if header in rows and column not in columns:
            raise InputError(f"{edit.sheet.place(header, column)} would stand outside the sheet's {what}")
    return wider


def require_covered(formula: str, edit: SheetEdit, place: str, is_own: bool) -> None:
    """A formula over several of a table's rows may be a total in which a new one belongs."""
    is_named = is_own or edit.sheet.name.replace("'", "''").casefold() in formula.casefold()
    if edit.tables and (_SHEETS.search(formula) or (is_named and _COMPUTED.search(formula))):
        raise InputError(f"the formula of {place} may leave out the new row {min(edit.tables)}")
    by_column = defaultdict[range, list[range]](list)
    as_ranges = _CELL.sub(lambda found: f"{found[1]}:{found[1]}" if found[1] else found[0], formula)
    for one in _ranges(_WHOLE_ROWS.sub(r"A\1:A\2", as_ranges), edit, is_own):
        by_column[one.columns].append(one.rows)
    for number, table in edit.tables.items():
        for parts in by_column.values():
            within = {rows for rows in parts if rows.start < table.stop and table.start < rows.stop}
            if sum(map(len, within)) > 1 and not any(number in rows for rows in parts):
                raise InputError(f"the formula of {place} would leave out the new row {number}")
