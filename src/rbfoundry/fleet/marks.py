"""Finds a workbook's hidden, struck and grey rows, which the reader of its values cannot see."""

import re
from collections.abc import Iterator
from posixpath import join, normpath
from typing import Literal
from xml.etree.ElementTree import Element, fromstring, iterparse
from zipfile import ZipFile

HIDDEN = -1
Mark = Literal["hidden", "struck", "grey", "shaded"]
Marks = dict[int, dict[int, Mark]]
"""By row number and column. A row that is hidden has that mark in the column HIDDEN."""

_RELATION = "{*}Relationship"
# Parsing a large sheet doubles the time to read it, and few have any of these. A zero byte means UTF-16.
_MAY_BE_MARKED = re.compile(rb"""hidden|strike|\sht\s*=\s*["'][^1-9]|\x00""")
_SOLID_COLOUR = "{*}patternFill[@patternType='solid']/{*}fgColor"
_PALETTE = {"22": "C0C0C0", "23": "808080", "55": "969696"}  # the greys among the indexed colours
_THEME = {"0": "FFFFFF", "1": "000000", "2": "E7E6E6"}  # the usual background, text and second background


def read_marks(book: ZipFile) -> dict[str, Marks]:
    """By the sheet's name. Raises KeyError, ValueError or ParseError if `book` is not an .xlsx workbook."""
    relations = fromstring(book.read("xl/_rels/workbook.xml.rels")).findall(_RELATION)
    paths = {one.attrib["Id"]: normpath(join("/xl", one.attrib["Target"]))[1:] for one in relations}
    by_kind = {one.attrib["Type"].rpartition("/")[2]: paths[one.attrib["Id"]] for one in relations}
    styles = _styles(fromstring(book.read(by_kind["styles"]))) if "styles" in by_kind else {}
    texts = set[str]()
    if "sharedStrings" in by_kind and _MAY_BE_MARKED.search(book.read(by_kind["sharedStrings"])):
        strings = _elements(book, by_kind["sharedStrings"], "si")
        texts = {str(index) for index, text in enumerate(strings) if _is_struck(text)}
    return {
        sheet.attrib["name"]: _marks(book, paths[value], styles, texts)
        for sheet in fromstring(book.read("xl/workbook.xml")).iterfind("{*}sheets/{*}sheet")
        for name, value in sheet.items()
        if name.endswith("}id")
    }


def _styles(root: Element) -> dict[str | None, Mark]:
    """The cell styles that mark a cell, by their numbers."""
    fonts, fills = root.findall("{*}fonts/{*}font"), root.findall("{*}fills/{*}fill")
    styles: dict[str | None, Mark] = {}
    for number, style in enumerate(root.iterfind("{*}cellXfs/{*}xf")):
        font, fill = (int(style.get(name, 0)) for name in ("fontId", "fillId"))
        if any(map(_is_struck, fonts[font : font + 1])):
            styles[str(number)] = "struck"
        elif any(_is_grey(one.find("{*}color")) for one in fonts[font : font + 1]):
            styles[str(number)] = "grey"
        elif any(_is_grey(one.find(_SOLID_COLOUR)) for one in fills[fill : fill + 1]):
            styles[str(number)] = "shaded"
    return styles


def _is_grey(colour: Element | None) -> bool:
    if colour is None:
        return False
    code = colour.get("rgb") or _THEME.get(colour.get("theme", "")) or _PALETTE.get(colour.get("indexed", ""))
    if not code or not re.fullmatch("[0-9a-fA-F]{6,8}", code):
        return False
    parts, tint = bytes.fromhex(code[-6:]), float(colour.get("tint", 0))
    lightness = max(parts) + tint * (255 - max(parts) if tint > 0 else max(parts))
    return max(parts) - min(parts) <= 16 and 85 <= lightness <= 245


def _marks(book: ZipFile, path: str, styles: dict[str | None, Mark], texts: set[str]) -> Marks:
    marks: Marks = {}
    if not (styles or texts or _MAY_BE_MARKED.search(book.read(path))):
        return marks
    number = 0
    for row in _elements(book, path, "row"):
        number, column = int(row.get("r", number + 1)), -1
        if row.get("hidden") in ("1", "true") or float(row.get("ht", 1)) == 0:
            marks[number] = {HIDDEN: "hidden"}
        for cell in row:
            column = _column(cell.attrib["r"]) if "r" in cell.attrib else column + 1
            kind = cell.get("t")
            is_shared = kind == "s" and texts and cell.findtext("{*}v") in texts
            if is_shared or (kind == "inlineStr" and _is_struck(cell)):
                marks.setdefault(number, {})[column] = "struck"
            elif mark := styles.get(cell.get("s")):
                marks.setdefault(number, {})[column] = mark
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
