"""Finds the rows of a workbook that are hidden or struck out, which the reader of its values cannot see."""

import re
from collections.abc import Iterator
from posixpath import join, normpath
from xml.etree.ElementTree import Element, fromstring, iterparse
from zipfile import ZipFile

HIDDEN = -1
Marks = dict[int, set[int]]
"""For a row's number: HIDDEN, and the columns whose text is struck out."""

_RELATION = "{*}Relationship"
# Parsing a large sheet doubles the time to read it, and few have any of these. A zero byte means UTF-16.
_MAY_BE_MARKED = re.compile(rb"""hidden|strike|\sht\s*=\s*["'][^1-9]|\x00""")


def read_marks(book: ZipFile) -> dict[str, Marks]:
    """By the sheet's name. Raises KeyError, ValueError or ParseError if `book` is not an .xlsx workbook."""
    relations = fromstring(book.read("xl/_rels/workbook.xml.rels")).findall(_RELATION)
    paths = {one.attrib["Id"]: normpath(join("/xl", one.attrib["Target"]))[1:] for one in relations}
    by_kind = {one.attrib["Type"].rpartition("/")[2]: paths[one.attrib["Id"]] for one in relations}
    styles, texts = set[str](), set[str]()
    if "styles" in by_kind:
        root = fromstring(book.read(by_kind["styles"]))
        fonts = {str(i) for i, font in enumerate(root.iterfind("{*}fonts/{*}font")) if _is_struck(font)}
        styles = {
            str(i) for i, xf in enumerate(root.iterfind("{*}cellXfs/{*}xf")) if xf.get("fontId") in fonts
        }
    if "sharedStrings" in by_kind and _MAY_BE_MARKED.search(book.read(by_kind["sharedStrings"])):
        strings = _elements(book, by_kind["sharedStrings"], "si")
        texts = {str(index) for index, text in enumerate(strings) if _is_struck(text)}
    return {
        sheet.attrib["name"]: _marks(book, paths[value], styles, texts)
        for sheet in fromstring(book.read("xl/workbook.xml")).iterfind("{*}sheets/{*}sheet")
        for name, value in sheet.items()
        if name.endswith("}id")
    }


def _marks(book: ZipFile, path: str, styles: set[str], texts: set[str]) -> Marks:
    marks: Marks = {}
    if not (styles or texts or _MAY_BE_MARKED.search(book.read(path))):
        return marks
    number = 0
    for row in _elements(book, path, "row"):
        number, column = int(row.get("r", number + 1)), -1
        if row.get("hidden") in ("1", "true") or float(row.get("ht", 1)) == 0:
            marks[number] = {HIDDEN}
        for cell in row:
            column = _column(cell.attrib["r"]) if "r" in cell.attrib else column + 1
            kind = cell.get("t")
            if (
                cell.get("s") in styles
                or (kind == "s" and texts and cell.findtext("{*}v") in texts)
                or (kind == "inlineStr" and _is_struck(cell))
            ):
                marks.setdefault(number, set()).add(column)
    return marks


def _elements(book: ZipFile, path: str, name: str) -> Iterator[Element]:
    with book.open(path) as file:
        for _, element in iterparse(file):
            if element.tag.endswith("}" + name):
                yield element
                element.clear()


def _is_struck(element: Element) -> bool:
    return any(strike.get("val") not in ("0", "false") for strike in element.iterfind(".//{*}strike"))


def _column(reference: str) -> int:
    number = 0
    for letter in reference.rstrip("0123456789"):
        number = number * 26 + ord(letter) - ord("A") + 1
    return number - 1
