"""Sets cells in a workbook's XML, and copies all that they do not bear on. Knows nothing of their meaning."""

import io
import re
from collections.abc import Iterator, Sequence
from typing import Any, cast
from uuid import uuid4
from xml.dom.minidom import Document, Element, Text, parseString
from zipfile import ZIP_DEFLATED, ZipFile

from rbfoundry.core.errors import InputError
from rbfoundry.fleet.sheets.grid import Sheet, letter
from rbfoundry.fleet.sheets.workbook import area, parts_of
from rbfoundry.study.writing.cells import SheetEdit
from rbfoundry.study.writing.ranges import grown, grown_for_sorting, require_covered

Cleared = set[tuple[str, int, int]]
"""The formulas whose saved results were removed, by their sheet's name, row and column."""

_FORMULA = re.compile(rb"<(\w+:)?f[\s>/]")
_CONSTANT = re.compile(r'(?:[\d\s.+*/^()%&-]|"[^"]*")++')
_BEFORE_CALC_PR = "sheets", "functionGroups", "externalReferences", "definedNames"


def edited_workbook(data: bytes, edits: Sequence[SheetEdit]) -> tuple[bytes, Cleared]:
    """Raises InputError if the edits cannot be made safely.

    Any formula may depend on an edited cell, so all lose their results. Every program then calculates them.
    """
    book, cleared = _Parts(data), Cleared()
    main, sheets = parts_of(book.archive)
    for edit in edits:
        part, tables = sheets[edit.sheet.name]
        _set_cells(book[part], edit)
        if edit.models or edit.headers:
            _grow_sheet(book[part], edit)
            for table in tables:
                _grow_table(book[table], edit)
            for name in _all(book[main], "definedName"):
                widens = name.getAttribute("name").startswith("_xlnm.")  # a filter's range, or a print area
                for text in _texts(name):
                    text.data = grown(text.data, edit, widens=widens, is_own=False, if_whole=not widens)
                    require_covered(text.data, edit, f"the name {name.getAttribute('name')}", False)
    for title, (part, _) in sheets.items():
        if _FORMULA.search(book.archive.read(part).replace(b"\0", b"")):
            cleared |= _clear_results(book[part], title, edits)
    if cleared:
        _ask_for_calculation(book[main])
    return book.saved(), cleared


_WHITE_REFERENCE = re.compile(rb"&#(?=0*(?:9|10|13);|x0*[9ADad];)")


class _Parts(dict[str, Document]):
    """A part is parsed when it is first asked for. The others are copied as they are."""

    def __init__(self, data: bytes) -> None:
        self.archive = ZipFile(io.BytesIO(data))
        # minidom would write a reference to a line break as the character, which is a space in an attribute.
        self._reference = uuid4().hex.encode()

    def __missing__(self, name: str) -> Document:
        self[name] = parseString(_WHITE_REFERENCE.sub(self._reference, self.archive.read(name)))
        return self[name]

    def saved(self) -> bytes:
        with ZipFile(copy := io.BytesIO(), "w", ZIP_DEFLATED) as written:
            for name in self.archive.namelist():
                xml = self[name].toxml("UTF-8").replace(self._reference, b"&#") if name in self else None
                written.writestr(name, xml or self.archive.read(name))
        return copy.getvalue()


def _all(parent: Document | Element, *tags: str) -> list[Element]:
    return [one for tag in tags for one in parent.getElementsByTagNameNS("*", tag)]


def _children(parent: Element, *tags: str) -> Iterator[Element]:
    return (one for one in list(parent.childNodes) if isinstance(one, Element) and one.localName in tags)


def _texts(element: Element) -> list[Text]:
    return [one for one in element.childNodes if isinstance(one, Text)]


def _add(parent: Element, tag: str, before: Any = None) -> Element:
    document = cast(Document, parent.ownerDocument)
    prefix = f"{parent.prefix}:" if parent.prefix else ""
    parent.insertBefore(element := document.createElementNS(parent.namespaceURI, prefix + tag), before)
    return element


def _place_of(element: Element) -> str:
    if not (place := element.getAttribute("r")):
        raise InputError("the workbook does not say where each cell stands: save it again in a spreadsheet")
    return place


def _at(parent: Element, tag: str, place: str) -> Element:
    """Rows and cells stand in the order of their places, and an empty one may be left out."""
    held = {_place_of(one): one for one in _children(parent, tag)}
    if place not in held:
        later = (one for its, one in held.items() if (len(its), its) > (len(place), place))
        held[place] = _add(parent, tag, next(later, None))
        held[place].setAttribute("r", place)
    return held[place]


def _set_cells(document: Document, edit: SheetEdit) -> None:
    (worksheet,), (data,) = _all(document, "worksheet"), _all(document, "sheetData")
    if any(one.getAttribute("sheet") in ("1", "true") for one in _children(worksheet, "sheetProtection")):
        raise InputError(f"{edit.sheet.place(0)} is protected")
    rows = {_place_of(row): row for row in _children(data, "row")}
    rows |= {str(number): _at(data, "row", str(number)) for number in sorted(edit.models)}
    for number, model in edit.models.items():
        for like in _children(rows[str(model)], "c"):
            place = _place_of(like).removesuffix(str(model)) + str(number)
            _at(rows[str(number)], "c", place).setAttribute("s", like.getAttribute("s") or "0")
    merges = [area(one.getAttribute("ref")) for one in _all(worksheet, "mergeCell")]
    for numbers, (left, *_) in merges:
        if len({edit.cells.get((number, left)) for number in numbers}) > 1:
            raise InputError(f"{edit.sheet.place(numbers[0], left)} is merged over rows that would differ")
    for (number, column), value in sorted(edit.cells.items()):
        cell = _at(
            row := rows.get(str(number)) or _at(data, "row", str(number)), "c", f"{letter(column)}{number}"
        )
        if row.hasAttribute("spans"):
            row.removeAttribute("spans")
        _empty(cell, "v", "is")
        # A merged cell shows the value of its first cell, and one that it covers would be a hidden second.
        covers = ((its[0], at[0]) != (number, column) for its, at in merges if number in its and column in at)
        if value != "" and not any(covers):
            cell.setAttribute("t", "inlineStr" if isinstance(value, str) else "n")
            first = cell.firstChild
            holder = _add(_add(cell, "is", first), "t") if isinstance(value, str) else _add(cell, "v", first)
            holder.appendChild(document.createTextNode(str(value)))
    for extent in _children(worksheet, "dimension"):  # It is optional, and may be outgrown.
        worksheet.removeChild(extent)


def _empty(cell: Element, *tags: str) -> None:
    for old in _children(cell, *tags):
        cell.removeChild(old)
    if cell.hasAttribute("t"):
        cell.removeAttribute("t")


def _grow_sheet(document: Document, edit: SheetEdit) -> None:
    for one in _children(_all(document, "worksheet")[0], "autoFilter"):
        one.setAttribute("ref", grown_for_sorting(one.getAttribute("ref"), edit, "filter"))
    for rule in _all(document, "dataValidation", "conditionalFormatting"):
        if rule.hasAttribute("sqref"):
            rule.setAttribute("sqref", grown(rule.getAttribute("sqref"), edit, widens=False))
        for text in (text for cells in _children(rule, "sqref") for text in _texts(cells)):
            text.data = grown(text.data, edit, widens=False)


def _grow_table(document: Document, edit: SheetEdit) -> None:
    (table,), (columns,) = _all(document, "table"), _all(document, "tableColumns")
    before, has_total = table.getAttribute("ref"), table.getAttribute("totalsRowCount") not in ("", "0")
    table.setAttribute("ref", after := grown_for_sorting(before, edit, "table", has_total))
    for one in _children(table, "autoFilter"):
        one.setAttribute("ref", grown(one.getAttribute("ref"), edit, widens=True))
    for column in range(area(before)[1].stop, area(after)[1].stop):
        title, old = str(edit.cells[edit.headers[column], column]), list(_children(columns, "tableColumn"))
        if any(one.getAttribute("name").casefold() == title.casefold() for one in old):
            raise InputError(f'the table on {edit.sheet.place(0)} already has a column "{title}"')
        new = _add(columns, "tableColumn")
        new.setAttribute("id", str(1 + max(int(one.getAttribute("id")) for one in old)))
        new.setAttribute("name", title)
        columns.setAttribute("count", str(len(old) + 1))


def _clear_results(document: Document, title: str, edits: Sequence[SheetEdit]) -> Cleared:
    cleared, arrays = Cleared(), list[tuple[range, range]]()
    for cell in _all(_all(document, "sheetData")[0], "c"):
        (number,), (column,) = area(_place_of(cell))
        is_stale = any(number in rows and column in columns for rows, columns in arrays)
        for formula in _children(cell, "f"):
            text = "".join(one.data for one in _texts(formula))
            for edit in edits:
                require_covered(text, edit, Sheet(title).place(number, column), edit.sheet.name == title)
            is_stale = not _CONSTANT.fullmatch(text)
            if (
                is_stale
                and formula.getAttribute("t") in ("array", "dataTable")
                and formula.hasAttribute("ref")
            ):
                arrays.append(area(formula.getAttribute("ref")))
        if is_stale:
            _empty(cell, "v", "is")
            cleared.add((title, number, column))
    return cleared


def _ask_for_calculation(document: Document) -> None:
    (workbook,) = _all(document, "workbook")
    *_, last = _children(workbook, *_BEFORE_CALC_PR)
    settings = next(_children(workbook, "calcPr"), None) or _add(workbook, "calcPr", last.nextSibling)
    settings.setAttribute("fullCalcOnLoad", "1")
