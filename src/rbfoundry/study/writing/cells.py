"""The cells to set on one sheet, and how a CSV file takes them. Knows nothing of their meaning."""

import csv
import io
from codecs import BOM_UTF8, BOM_UTF16_BE, BOM_UTF16_LE
from dataclasses import dataclass, field
from decimal import Decimal

from rbfoundry.core.errors import InputError
from rbfoundry.fleet.sheets.grid import Sheet

Value = str | int | Decimal


@dataclass
class SheetEdit:
    sheet: Sheet
    cells: dict[tuple[int, int], Value] = field(default_factory=dict)  # by the row's number and the column
    models: dict[int, int] = field(default_factory=dict)  # for each new row, the one whose look it takes
    tables: dict[int, range] = field(default_factory=dict)  # for each new row, those of the table it joins
    headers: dict[int, int] = field(default_factory=dict)  # for each new column, the row of its title

    def require_no_formula(self) -> None:
        """None is overwritten, and none is missing from a new row."""
        for column, rows in self.sheet.formulas.items():
            for number in (number for number, at in self.cells if at == column and number in rows):
                raise InputError(f"{self.sheet.place(number, column)} holds a formula")
            for model in (model for new, model in self.models.items() if model in rows and new not in rows):
                raise InputError(
                    f"{self.sheet.place(model, column)} holds a formula, which a new row needs too"
                )


def edited_csv(data: bytes, edit: SheetEdit) -> bytes:
    """The other lines keep their bytes."""
    cells, separator = edit.cells, edit.sheet.separator or ""
    marks = {BOM_UTF16_LE: "utf-16-le", BOM_UTF16_BE: "utf-16-be", BOM_UTF8: "utf-8", b"": "utf-8"}
    mark = next(filter(data.startswith, marks))
    lines = list(io.StringIO(data.removeprefix(mark).decode(marks[mark]), newline=""))
    ending = lines[0][len(lines[0].rstrip("\r\n")) :]
    lines[-1] += ending * (lines[-1][-1] not in "\r\n")
    reader, written, done = csv.reader(lines, delimiter=separator, skipinitialspace=True), io.StringIO(), 0
    rows = [(row, "".join(lines[done : (done := reader.line_num)])) for row in reader]
    width, numbers = (
        max(*(len(row) for row, _ in rows), *(at + 1 for _, at in cells)),
        {at for at, _ in cells},
    )
    for number, (row, text) in enumerate(rows + [([], ending)] * (max(numbers) - len(rows)), 1):
        if number in numbers:
            values = (cells.get((number, at), own) for at, own in enumerate(row + [""] * (width - len(row))))
            csv.writer(written, delimiter=separator, lineterminator=ending).writerow(values)
        else:
            written.write(text)
    return mark + written.getvalue().encode(marks[mark])
