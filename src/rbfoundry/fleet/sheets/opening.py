"""Opens a CSV or xlsx file. Knows nothing of what the columns mean."""

import csv
import io
import re
from codecs import BOM_UTF16_BE, BOM_UTF16_LE, BOM_UTF32_LE
from collections.abc import Callable
from itertools import islice
from os.path import realpath
from pathlib import Path

from rbfoundry.core.errors import InputError
from rbfoundry.fleet.sheets.grid import MAX_COLUMNS, MAX_ROWS, Row, Sheet, tidy
from rbfoundry.fleet.sheets.workbook import read_workbook

MAX_FILE_BYTES = 32 << 20

_SEPARATORS = ",;\t|"
_LINES_TRIED = 200
_ZIP_MAGIC = b"PK\x03\x04"
_OLD_EXCEL_MAGIC = b"\xd0\xcf\x11\xe0"


Contents = dict[Path, bytes]
"""Files' bytes, by their resolved paths. A file in it is not opened, and one that is opened joins it."""


def read_sheets(path: Path, score: Callable[[Sheet], int], contents: Contents) -> list[Sheet]:
    """A CSV file is split by the separator whose first rows get the best `score`."""
    try:
        if (data := contents.get(resolved := Path(realpath(path)))) is None:
            with path.open("rb") as file:
                data = contents[resolved] = file.read(MAX_FILE_BYTES + 1)
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    if len(data) > MAX_FILE_BYTES:
        raise InputError(f"{path} is larger than the limit of {MAX_FILE_BYTES >> 20} MiB")
    if data.startswith(_ZIP_MAGIC):
        return read_workbook(path, data)
    if data.startswith(_OLD_EXCEL_MAGIC):
        raise InputError(f"{path} is an old .xls or a password-protected workbook; save it as a plain .xlsx")
    try:
        text = data.decode("utf-16" if data.startswith((BOM_UTF16_LE, BOM_UTF16_BE)) else "utf-8-sig")
    except UnicodeDecodeError as error:
        line = data.count(b"\n", 0, error.start) + 1
        raise InputError(f'{path}, line {line}: not UTF-8 text; save it as "CSV UTF-8" or .xlsx') from error
    if data.startswith(BOM_UTF32_LE):
        raise InputError(f'{path} is UTF-32 text; save it as "CSV UTF-8" or .xlsx')
    if (zeroed := text.find("\0" * 16)) >= 0:
        line = text.count("\n", 0, zeroed) + 1
        raise InputError(f"{path}, line {line}: a run of zero bytes may have replaced rows; export it again")
    if not text.strip():
        raise InputError(f"{path} is empty")
    if re.match(r"(?i)\s*<(\?xml|!doctype|html|table|meta)\b", text):
        raise InputError(f"{path} is HTML or XML; open it in a spreadsheet program and save it as .xlsx")
    top = "".join(islice(io.StringIO(text, newline=""), _LINES_TRIED))
    return [_split(text, max(_SEPARATORS, key=lambda one: score(_split(top, one))))]


def _split(text: str, separator: str) -> Sheet:
    sheet, number = Sheet("", separator=separator), 0
    between = re.escape(separator)  # Spaces after a quoted field mean as little as those before it.
    spaced = rf'((?<![^{between}\r\n]) *"(?:[^"]|"")*+")(?: +(?![^{between}\r\n]))?'
    lines = io.StringIO(re.sub(spaced, r"\1", text) if '" ' in text else text, newline="")
    try:
        for cells in csv.reader(lines, delimiter=separator, skipinitialspace=True, strict=True):
            row = Row(number := number + 1, tuple(map(tidy, cells)))
            if number > MAX_ROWS or any(row.cells[MAX_COLUMNS:]):
                sheet.damage = (
                    f"row {number:,} is past the limit of {MAX_ROWS:,} rows and {MAX_COLUMNS} columns"
                )
            elif (
                "\n" in "".join(row.cells) and sheet.rows and _swallows_rows(cells, sheet.rows[-1], separator)
            ):
                sheet.damage = (
                    f"row {number} has a quotation mark that joins the lines below it into one cell; "
                    'remove it, or write it as """"'
                )
            if sheet.damage:
                break
            if any(row.cells):
                sheet.rows.append(row)
    except csv.Error as error:
        cause = f"a quotation mark out of place ({error})"
        if "limit" in str(error):
            cause = (
                f"a cell of over {csv.field_size_limit():,} characters, or a quotation mark that is left open"
            )
        sheet.damage = f"row {number + 1} has {cause}"
    return sheet


def _swallows_rows(cells: list[str], above: Row, separator: str) -> bool:
    """Whether a row with a cell of several lines is really whole rows, between two stray quotation marks."""
    width = max(3, min(len(cells), len(above.cells)) - 1)
    first, *later = (list(map(tidy, line.split(separator))) for line in separator.join(cells).splitlines())
    return len(first) >= width and any(
        len(line) >= width and (one == its or (one.isdigit() and its.isdigit()))
        for line in later
        for known in (first, above.cells)
        for one, its in zip(line[:-1], known, strict=False)
    )
