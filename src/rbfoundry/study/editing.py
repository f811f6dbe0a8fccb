"""Sets cells in a CSV file or a workbook, and leaves the rest as it is. Knows nothing of their meaning."""

import csv
import io
from codecs import BOM_UTF8, BOM_UTF16_BE, BOM_UTF16_LE
from collections.abc import Mapping
from decimal import Decimal
from xml.dom.minidom import Element, parseString
from zipfile import ZIP_DEFLATED, ZipFile

from rbfoundry.core.errors import InputError
from rbfoundry.fleet.sheets.grid import Sheet, letter
from rbfoundry.fleet.sheets.workbook import sheet_parts

Value = str | int | Decimal
Cells = dict[tuple[int, int], Value]
"""By the row's number and the column."""


def edited(data: bytes, edits: Mapping[Sheet, Cells]) -> bytes:
    """`edits` are for the sheets of the file that holds `data`."""
    for sheet in (sheet for sheet in edits if sheet.separator):
        return _csv(data, sheet.separator or "", edits[sheet])
    archive, copy = ZipFile(io.BytesIO(data)), io.BytesIO()
    sheets = {sheet_parts(archive)[sheet.name]: sheet for sheet in edits}
    with ZipFile(copy, "w", ZIP_DEFLATED) as written:
        for name in archive.namelist():
            part, its = archive.read(name), sheets.get(name)
            written.writestr(name, _worksheet(part, its, edits[its]) if its else part)
    return copy.getvalue()


def _csv(data: bytes, separator: str, cells: Cells) -> bytes:
    marks = {BOM_UTF8: "utf-8-sig", BOM_UTF16_LE: "utf-16", BOM_UTF16_BE: "utf-16"}
    encoding = next((name for mark, name in marks.items() if data.startswith(mark)), "utf-8")
    text, written = data.decode(encoding), io.StringIO()
    rows = list(csv.reader(io.StringIO(text, newline=""), delimiter=separator, skipinitialspace=True))
    width = max(*map(len, rows), *(column + 1 for _, column in cells))
    rows += [[] for _ in range(len(rows), max(number for number, _ in cells))]
    for (number, column), value in cells.items():
        rows[number - 1] += [""] * (width - len(rows[number - 1]))
        rows[number - 1][column] = str(value)
    csv.writer(written, delimiter=separator, lineterminator="\r\n" if "\r\n" in text else "\n").writerows(
        rows
    )
    return written.getvalue().encode(encoding)


def _worksheet(xml: bytes, sheet: Sheet, cells: Cells) -> bytes:
    document = parseString(xml)
    (table,) = document.getElementsByTagNameNS("*", "sheetData")
    prefix = table.tagName.removesuffix("sheetData")

    def add(parent: Element, tag: str, before: Element | None = None) -> Element:
        parent.insertBefore(element := document.createElement(prefix + tag), before)
        return element

    def at(parent: Element, tag: str, place: str) -> Element:
        """Rows and cells stand in the order of their places, and an empty one may be left out."""
        held = {one.getAttribute("r"): one for one in parent.childNodes if isinstance(one, Element)}
        if place not in held:
            later = (one for its, one in held.items() if (len(its), its) > (len(place), place))
            held[place] = add(parent, tag, next(later, None))
            held[place].setAttribute("r", place)
        return held[place]

    for (number, column), value in sorted(cells.items()):
        cell = at(row := at(table, "row", str(number)), "c", f"{letter(column)}{number}")
        if cell.getElementsByTagNameNS("*", "f"):
            raise InputError(
                f"{sheet.place(number, column)} holds a formula, and should become {value!s:.80}"
            )
        if row.hasAttribute("spans"):
            row.removeAttribute("spans")
        for old in list(cell.childNodes):
            cell.removeChild(old)
        cell.setAttribute("t", "inlineStr" if value and isinstance(value, str) else "n")
        if value != "":
            holder = add(add(cell, "is"), "t") if isinstance(value, str) else add(cell, "v")
            holder.appendChild(document.createTextNode(str(value)))
    for extent in document.getElementsByTagNameNS("*", "dimension"):  # It is optional, and may be outgrown.
        document.getElementsByTagNameNS("*", "worksheet")[0].removeChild(extent)
    return document.toxml("UTF-8")
