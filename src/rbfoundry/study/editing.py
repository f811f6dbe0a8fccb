"""Sets cells in a CSV file or a workbook, and leaves the rest as it is. Knows nothing of their meaning."""

import csv
import io
from codecs import BOM_UTF8, BOM_UTF16_BE, BOM_UTF16_LE
from collections.abc import Mapping
from decimal import Decimal
from typing import Any
from xml.dom.minidom import Element, parseString
from zipfile import ZIP_DEFLATED, ZipFile

from rbfoundry.core.errors import InputError
from rbfoundry.fleet.sheets.grid import Sheet, letter
from rbfoundry.fleet.sheets.workbook import sheet_parts

Value = str | int | Decimal
Cells = dict[tuple[int, int], Value]
"""By the row's number and the column."""


def edited(data: bytes, edits: Mapping[Sheet, Cells], models: Mapping[Sheet, Mapping[int, int]]) -> bytes:
    """`edits` are for the sheets of the file that holds `data`. New rows look like their `models`."""
    for sheet in (sheet for sheet in edits if sheet.separator):
        return _csv(data, sheet.separator or "", edits[sheet])
    archive, copy = ZipFile(io.BytesIO(data)), io.BytesIO()
    sheets = {sheet_parts(archive)[sheet.name]: sheet for sheet in edits}
    with ZipFile(copy, "w", ZIP_DEFLATED) as written:
        for name in archive.namelist():
            part, its = archive.read(name), sheets.get(name)
            written.writestr(name, _worksheet(part, edits[its], models.get(its, {})) if its else part)
    return copy.getvalue()


def _csv(data: bytes, separator: str, cells: Cells) -> bytes:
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


def _worksheet(xml: bytes, cells: Cells, models: Mapping[int, int]) -> bytes:
    document = parseString(xml)
    (worksheet,), (table,) = (document.getElementsByTagNameNS("*", tag) for tag in ("worksheet", "sheetData"))
    prefix = table.tagName.removesuffix("sheetData")

    def add(parent: Element, tag: str, before: Any = None) -> Element:
        parent.insertBefore(element := document.createElement(prefix + tag), before)
        return element

    def at(parent: Element, tag: str, place: str) -> Element:
        """Rows and cells stand in the order of their places, and an empty one may be left out."""
        held = {one.getAttribute("r"): one for one in parent.childNodes if isinstance(one, Element)}
        if "" in held:
            raise InputError(
                "the workbook does not say where each cell stands: save it again in a spreadsheet"
            )
        if place not in held:
            later = (one for its, one in held.items() if (len(its), its) > (len(place), place))
            held[place] = add(parent, tag, next(later, None))
            held[place].setAttribute("r", place)
        return held[place]

    for number, model in models.items():
        for like in at(table, "row", str(model)).getElementsByTagNameNS("*", "c"):
            place = like.getAttribute("r").removesuffix(str(model)) + str(number)
            at(at(table, "row", str(number)), "c", place).setAttribute("s", like.getAttribute("s") or "0")
    for (number, column), value in sorted(cells.items()):
        cell = at(row := at(table, "row", str(number)), "c", f"{letter(column)}{number}")
        if row.hasAttribute("spans"):
            row.removeAttribute("spans")
        for old in list(cell.childNodes):
            cell.removeChild(old)
        cell.setAttribute("t", "inlineStr" if value and isinstance(value, str) else "n")
        if value != "":
            holder = add(add(cell, "is"), "t") if isinstance(value, str) else add(cell, "v")
            holder.appendChild(document.createTextNode(str(value)))
    # The extent is optional, and may be outgrown. A formula's saved result, such as a total, may be stale.
    for tag in ("dimension", "sheetCalcPr"):
        for old in worksheet.getElementsByTagNameNS("*", tag):
            worksheet.removeChild(old)
    add(worksheet, "sheetCalcPr", table.nextSibling).setAttribute("fullCalcOnLoad", "1")
    return document.toxml("UTF-8")
