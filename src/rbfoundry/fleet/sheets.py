"""Turns a CSV or xlsx file into rows of tidy text. Knows nothing of what the columns mean."""

import csv
import io
import re
import unicodedata
import zipfile
from dataclasses import dataclass, field
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple
from xml.etree.ElementTree import ParseError

from python_calamine import (
    CalamineError,
    CalamineSheet,
    CalamineWorkbook,
    CellError,
    SheetTypeEnum,
    SheetVisibleEnum,
)

from rbfoundry.core.errors import InputError
from rbfoundry.fleet.marks import Marks, read_marks

MAX_FILE_BYTES = 32 << 20
MAX_UNPACKED_BYTES = 128 << 20
MAX_ROWS = 250_000
MAX_COLUMNS = 256

_ROWS_KEPT_IF_TOO_LARGE = 100  # enough to tell whether the sheet is the inventory
_SEPARATORS = ",;\t|"
_ZIP_MAGIC = b"PK\x03\x04"
_OLD_EXCEL_MAGIC = b"\xd0\xcf\x11\xe0"
_INVISIBLE = re.compile(
    r"\x1b\[[0-9;]*m|[\x00-\x08\x0e-\x1f\x7f-\x9f\xad\u200b\u202a-\u202e\u2066-\u2069\ufeff]"
)


class Row(NamedTuple):
    """One row, under the number that a spreadsheet program shows for it."""

    number: int
    cells: tuple[str, ...]

    def cell(self, index: int | None) -> str:
        return self.cells[index] if index is not None and index < len(self.cells) else ""


@dataclass(frozen=True)
class Sheet:
    """A worksheet, or one way to split a CSV file (no name). `damage` says why the rows end early."""

    name: str | None
    rows: list[Row]
    hidden: bool = False
    damage: str | None = None
    marks: Marks = field(default_factory=dict)


@lru_cache(maxsize=4096)
def tidy(text: str) -> str:
    """The text as a reader sees it: no control characters, single spaces, composed accents."""
    if not (text.isascii() and text.isprintable()):
        text = unicodedata.normalize("NFC", _INVISIBLE.sub("", text))
    return " ".join(text.split())


@lru_cache(maxsize=4096)
def fold(text: str) -> str:
    """A form that is equal for spellings that differ only in case, width or a full stop at the end."""
    return unicodedata.normalize("NFKC", text).casefold().rstrip(". ")


def read_sheets(path: Path) -> list[Sheet]:
    """Every worksheet of a workbook, or a CSV file split by each separator that it holds."""
    try:
        with path.open("rb") as file:
            data = file.read(MAX_FILE_BYTES + 1)
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    if len(data) > MAX_FILE_BYTES:
        raise InputError(f"{path} is larger than the limit of {MAX_FILE_BYTES >> 20} MiB")
    if data.startswith(_ZIP_MAGIC):
        return _worksheets(path, data)
    if data.startswith(_OLD_EXCEL_MAGIC):
        raise InputError(f"{path} is an old .xls or a password-protected workbook; save it as a plain .xlsx")
    try:
        text = data.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        line = data.count(b"\n", 0, error.start) + 1
        raise InputError(f'{path}, line {line}: not UTF-8 text; save it as "CSV UTF-8" or .xlsx') from error
    if not text.strip():
        raise InputError(f"{path} is empty")
    return [_split(text, separator) for separator in _SEPARATORS if separator in text]


def _split(text: str, separator: str) -> Sheet:
    rows: list[Row] = []
    reader = csv.reader(
        io.StringIO(text, newline=""), delimiter=separator, skipinitialspace=True, strict=True
    )
    try:
        for number, cells in enumerate(reader, 1):
            if number > MAX_ROWS:
                return Sheet(None, rows, damage=f"it has more than the limit of {MAX_ROWS:,} rows")
            rows.append(Row(number, tuple(map(tidy, cells))))
    except csv.Error as error:
        return Sheet(None, rows, damage=f"row {len(rows) + 1} has a quotation mark out of place ({error})")
    return Sheet(None, rows)


def _worksheets(path: Path, data: bytes) -> list[Sheet]:
    try:
        archive = zipfile.ZipFile(io.BytesIO(data))
        if sum(member.file_size for member in archive.infolist()) > MAX_UNPACKED_BYTES:
            raise InputError(f"{path} unpacks to more than the limit of {MAX_UNPACKED_BYTES >> 20} MiB")
        workbook = CalamineWorkbook.from_filelike(io.BytesIO(data))
        marks = read_marks(archive)
        return [
            _worksheet(
                workbook.get_sheet_by_name(sheet.name, load_merged_cells=True),
                sheet.visible != SheetVisibleEnum.Visible,
                marks[sheet.name],
            )
            for sheet in workbook.sheets_metadata
            if sheet.typ == SheetTypeEnum.WorkSheet
        ]
    except InputError:
        raise
    except (
        zipfile.BadZipFile,
        NotImplementedError,
        ValueError,
        KeyError,
        ParseError,
        CalamineError,
    ) as error:
        raise InputError(f"{path} cannot be read as an .xlsx workbook: {error}") from error


def _worksheet(sheet: CalamineSheet, hidden: bool, marks: Marks) -> Sheet:
    last_row, last_column = sheet.end or (0, 0)
    if last_row >= MAX_ROWS or last_column >= MAX_COLUMNS:
        damage = (
            f'sheet "{sheet.name}" reaches row {last_row + 1:,} and column '
            f"{last_column + 1:,}, past the limit of {MAX_ROWS:,} and {MAX_COLUMNS}"
        )
        last_row = min(last_row, _ROWS_KEPT_IF_TOO_LARGE)
    else:
        damage = None
    values = sheet.to_python(skip_empty_area=False, nrows=last_row + 1, preserve_errors=True)
    grid = [[_cell_text(value) for value in row[:MAX_COLUMNS]] for row in values]
    for (top, column), (bottom, _) in sheet.merged_cell_ranges:
        for cells in grid[top + 1 : bottom + 1]:
            if column < len(cells):
                cells[column] = grid[top][column]
    return Sheet(
        sheet.name, [Row(number, tuple(cells)) for number, cells in enumerate(grid, 1)], hidden, damage, marks
    )


def _cell_text(value: object) -> str:
    if isinstance(value, float):
        if value.is_integer():
            return str(int(value))
        # A real fraction must not look like digits grouped in thousands.
        return f"{value}0" if re.fullmatch(r"\d+\.\d{3}", str(value)) else str(value)
    return tidy(value.value if isinstance(value, CellError) else str(value))
