"""Turns a CSV or xlsx file into rows of tidy text. Knows nothing of what the columns mean."""

import csv
import io
import re
import unicodedata
import zipfile
import zlib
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
from rbfoundry.fleet.formats import number_text
from rbfoundry.fleet.workbook import Looks, Marks, Rule, Workbook

MAX_FILE_BYTES = 32 << 20
MAX_UNPACKED_BYTES = 128 << 20
MAX_ROWS = 250_000
MAX_COLUMNS = 256
FOOTNOTE = re.compile("([\xb2\xb3\xb9\u2070-\u2079]+)")

_ROWS_KEPT_IF_TOO_LARGE = 100  # enough to tell whether the sheet is the inventory
_SEPARATORS = ",;\t|"
_ZIP_MAGIC = b"PK\x03\x04"
_OLD_EXCEL_MAGIC = b"\xd0\xcf\x11\xe0"
_INVISIBLE = re.compile(
    r"\x1b\[[0-9;]*m|[\x00-\x08\x0e-\x1f\x7f-\x9f\xad\u200b\u200e\u200f\u202a-\u202e\u2060-\u2069\ufeff]"
)


class Row(NamedTuple):
    """One row, under the number that a spreadsheet program shows for it."""

    number: int
    cells: tuple[str, ...]
    as_typed: tuple[str, ...] = ()  # only if a cell has a line break

    def cell(self, index: int | None) -> str:
        return self.cells[index] if index is not None and index < len(self.cells) else ""

    def lines(self, index: int) -> list[str]:
        typed = self.as_typed[index] if index < len(self.as_typed) else self.cell(index)
        return [text for line in typed.splitlines() if (text := tidy(line))]


def _row(number: int, cells: list[str]) -> Row:
    whole = "".join(cells)
    return Row(number, tuple(map(tidy, cells)), tuple(cells) if "\n" in whole or "\r" in whole else ())


@dataclass(frozen=True)
class Sheet:
    """A worksheet, or one way to split a CSV file (no name). `damage` says why the rows end early."""

    name: str | None
    rows: list[Row]
    hidden: bool = False
    damage: str | None = None
    marks: Marks = field(default_factory=dict)
    rules: list[Rule] = field(default_factory=list)
    comments: dict[int, dict[int, str]] = field(default_factory=dict)
    separator: str | None = None


@lru_cache(maxsize=4096)
def tidy(text: str) -> str:
    """The text as a reader sees it: no control characters, single spaces, composed accents."""
    if not (text.isascii() and text.isprintable()):
        text = unicodedata.normalize("NFC", _INVISIBLE.sub("", text))
    return " ".join(text.split())


@lru_cache(maxsize=4096)
def fold(text: str) -> str:
    """A form that is equal for spellings that differ only in case, width or a full stop at the end."""
    if text.isascii():
        return text.lower().rstrip(". ")
    parts = FOOTNOTE.split(text)  # A raised digit must not become part of a number.
    parts[::2] = [unicodedata.normalize("NFKC", part) for part in parts[::2]]
    return "".join(parts).casefold().rstrip(". ")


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
            row = _row(number, cells)
            if row.as_typed and rows and _swallows_rows(row, rows[-1], separator):
                damage = (
                    f"row {number} has a quotation mark that joins the lines below it into one cell; "
                    'remove it, or write it as """"'
                )
                return Sheet(None, rows, damage=damage)
            rows.append(row)
    except csv.Error as error:
        return Sheet(None, rows, damage=f"row {len(rows) + 1} has a quotation mark out of place ({error})")
    return Sheet(None, rows, separator=separator)


def _swallows_rows(row: Row, above: Row, separator: str) -> bool:
    """Whether a cell of several lines is really whole rows, between two stray quotation marks."""
    width = max(3, min(len(row.cells), len(above.cells)) - 1)
    for column, cell in enumerate(row.as_typed):
        lines = [list(map(tidy, line.split(separator))) for line in re.split(r"\r\n?|\n", cell)]
        if len(lines) < 2 or cell.count(separator) < width - 1:
            continue
        first, *later = lines
        first[:0] = row.cells[:column]
        later[-1] += row.cells[column + 1 :]
        for line in later if len(first) >= width else ():
            pairs = [pair for known in (first, above.cells) for pair in zip(line[:-1], known, strict=False)]
            if len(line) >= width and any(
                one == its or (one.isdigit() and its.isdigit()) for one, its in pairs
            ):
                return True
    return False


def _worksheets(path: Path, data: bytes) -> list[Sheet]:
    try:
        archive = zipfile.ZipFile(io.BytesIO(data))
        if sum(member.file_size for member in archive.infolist()) > MAX_UNPACKED_BYTES:
            raise InputError(f"{path} unpacks to more than the limit of {MAX_UNPACKED_BYTES >> 20} MiB")
        workbook = Workbook(archive)
        values = CalamineWorkbook.from_filelike(workbook.without_styles())
        return [
            _worksheet(
                values.get_sheet_by_name(sheet.name, load_merged_cells=True),
                sheet.visible != SheetVisibleEnum.Visible,
                workbook.looks(sheet.name),
            )
            for sheet in values.sheets_metadata
            if sheet.typ == SheetTypeEnum.WorkSheet
        ]
    except InputError:
        raise
    except (
        zipfile.BadZipFile,
        zlib.error,
        EOFError,
        RuntimeError,
        ValueError,
        KeyError,
        ParseError,
        CalamineError,
    ) as error:
        raise InputError(f"{path} cannot be read as an .xlsx workbook: {error}") from error


def _worksheet(sheet: CalamineSheet, hidden: bool, looks: Looks) -> Sheet:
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
    for (number, column), shown in looks.formats.items():
        is_there = 0 < number <= len(grid) and column < len(grid[0])
        if is_there and type(value := values[number - 1][column]) in (int, float):
            grid[number - 1][column] = shown.show(float(str(value)))
    for (number, column), text in looks.texts.items():
        if 0 < number <= len(grid) and column < len(grid[0]):
            grid[number - 1][column] = text
    for (top, left), (bottom, right) in sheet.merged_cell_ranges:
        text = grid[top][left] if top < len(grid) and left < len(grid[0]) else ""
        # Text that is merged sideways is a title or a remark. A number holds for each of its columns.
        end = min(right + 1, len(grid[0])) if text.isdigit() else left + 1
        for cells in grid[top : bottom + 1] if text else ():
            cells[left:end] = [text] * (end - left)
    rows = [_row(number, cells) for number, cells in enumerate(grid, 1)]
    comments: dict[int, dict[int, str]] = {}
    for (number, column), text in looks.comments.items():
        comments.setdefault(number, {})[column] = "; ".join(filter(None, map(tidy, text.splitlines())))
    return Sheet(sheet.name, rows, hidden, damage, looks.marks, looks.rules, comments)


def _cell_text(value: object) -> str:
    if isinstance(value, float):
        return number_text(value)
    return value.value if isinstance(value, CellError) else str(value)
