"""Finds what the reader of a workbook's values cannot see: marks, formats and formulas with no result."""

import io
import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from posixpath import basename, dirname, join, normpath
from typing import NamedTuple
from xml.etree.ElementTree import Element, fromstring, iterparse
from zipfile import ZipFile

from rbfoundry.fleet.formats import BUILT_IN, Colour, NumberFormat, colour, number_format

UNCALCULATED = "#UNCALCULATED!"
"""Stands for a formula whose result was not saved with it."""

_RAISED = str.maketrans("0123456789", "\u2070\xb9\xb2\xb3\u2074\u2075\u2076\u2077\u2078\u2079")
# Parsing a large sheet doubles the time to read it, and few have any of these. A zero byte means UTF-16.
_MAY_MATTER = re.compile(rb"""hidden|strike|superscript|cfRule|[<:]f[\s>/]|\sht\s*=\s*["'][^1-9]|\x00""")
_SOLID_COLOUR = "{*}patternFill[@patternType='solid']/{*}fgColor"
_PALETTE = (
    "000000 FFFFFF FF0000 00FF00 0000FF FFFF00 FF00FF 00FFFF "
    * 2
    + "800000 008000 000080 808000 800080 008080 C0C0C0 808080 9999FF 993366 FFFFCC CCFFFF 660066 FF8080 "
    "0066CC CCCCFF 000080 FF00FF FFFF00 00FFFF 800080 800000 008080 0000FF 00CCFF CCFFFF CCFFCC FFFF99 "
    "99CCFF FF99CC CC99FF FFCC99 3366FF 33CCCC 99CC00 FFCC00 FF9900 FF6600 666699 969696 003366 339966 "
    "003300 333300 993300 993366 333399 333333"
).split()
_THEME_ORDER = ("lt1", "dk1", "lt2", "dk2", *(f"accent{number}" for number in range(1, 7)))
_USUAL_THEME = {"0": "FFFFFF", "1": "000000", "2": "E7E6E6"}
_REFERENCE = re.compile(r"(?<![\w!])(\$?)([A-Z]{1,3})\$?(\d+)\b(?!\()")
_CONSTANT = re.compile(r'"([^"]*)"|(?:(?<![<>])=|<>)\s*(\d+|TRUE|FALSE)\b')


class Mark(NamedTuple):
    is_struck: bool = False
    ink: Colour | None = None
    paper: Colour | None = None
    is_amended: bool = False  # some words are struck out, and others stand


HIDDEN = -1
Marks = dict[int, dict[int, Mark]]
"""By row number and column. A row that is hidden has a mark in the column HIDDEN."""


class Rule(NamedTuple):
    """Conditional formatting that strikes out, greys or reddens the cells of an area."""

    rows: range
    columns: range
    formula: str
    is_red: bool

    def may_hold(self, cells: Sequence[str], column: int) -> bool:
        """Comparisons with constants are followed. Any other test may hold if a cell that it reads is set."""
        references = _REFERENCE.findall(re.sub(r'"[^"]*"', "", self.formula))
        read = [_column(name) + (0 if fixed else column - self.columns[0]) for fixed, name, _ in references]
        values = [cells[index].casefold() if index < len(cells) else "" for index in read]
        constants = {(text or other).casefold() for text, other in _CONSTANT.findall(self.formula)}
        if constants != {""} or re.search(r"[<>]|AND\(", self.formula.replace("<>", "")):
            constants.discard("")
        if not constants:
            return not self.is_red and any(value not in ("", "0", "false") for value in values)
        is_search = re.search(r"SEARCH|FIND|LEFT|RIGHT", self.formula)
        found = any(one in value if is_search else one == value for one in constants for value in values)
        return found != bool(re.search(r'<>(?!"")|<>""$|NOT\((?!ISERROR)|^ISERROR', self.formula))


@dataclass
class Looks:
    """One sheet's. Cells are named by row number and column."""

    marks: Marks = field(default_factory=dict)
    formats: dict[tuple[int, int], NumberFormat] = field(default_factory=dict)
    texts: dict[tuple[int, int], str] = field(default_factory=dict)  # in place of the saved values
    rules: list[Rule] = field(default_factory=list)
    comments: dict[tuple[int, int], str] = field(default_factory=dict)


class Workbook:
    """Raises KeyError, ValueError or ParseError if the archive is not an .xlsx workbook."""

    def __init__(self, archive: ZipFile) -> None:
        self._archive = archive
        self._names = {_part_name(name): name for name in archive.namelist()}
        main = next((path for _, kind, path in self._relations("") if kind == "officeDocument"), None)
        main = main or "xl/workbook.xml"
        self._root = fromstring(self._read(main))
        self._paths = {key: path for key, _, path in self._relations(main)}
        self._parts = {kind: path for _, kind, path in self._relations(main)}
        self._theme = self._read_theme()
        self._read_styles(self._optional("styles"))
        self._struck_texts: dict[str | None, Mark] = {}
        self._raised_texts: dict[str | None, str] = {}
        if (strings := self._parts.get("sharedStrings")) and _MAY_MATTER.search(self._read(strings)):
            for index, text in enumerate(self._elements(strings, "si")):
                if mark := _strike(text):
                    self._struck_texts[str(index)] = mark
                if raised := _with_raised_runs(text):
                    self._raised_texts[str(index)] = raised
        calculation = self._root.find("{*}calcPr")
        settings = {} if calculation is None else calculation.attrib
        # A program that cannot calculate saves 0 for each formula, and asks whoever opens the file to do it.
        self._zero_is_no_result = settings.get("fullCalcOnLoad") in ("1", "true")
        self._is_stale = settings.get("calcCompleted") in ("0", "false") or (
            settings.get("calcMode") == "manual" and settings.get("calcOnSave") in ("0", "false")
        )

    def without_styles(self) -> io.BytesIO:
        """A copy for the reader of values, which fails on a date or a duration that is out of range."""
        copy = io.BytesIO()
        with ZipFile(copy, "w") as archive:
            for part, name in self._names.items():
                if part != self._parts.get("styles") and part.endswith((".xml", ".rels")):
                    archive.writestr(name.replace("\\", "/").lstrip("/"), self._read(part))
        copy.seek(0)
        return copy

    def looks(self, name: str) -> Looks:
        keys = {
            sheet.get("name"): value
            for sheet in self._root.iterfind("{*}sheets/{*}sheet")
            for key, value in sheet.items()
            if key.endswith("}id")
        }
        path = self._paths[keys[name]]
        looks = Looks(comments=dict(self._comments(path)))
        is_styled = self._marks or self._formats or self._struck_texts or self._raised_texts
        if not (is_styled or _MAY_MATTER.search(self._read(path))):
            return looks
        number = 0
        for element in self._elements(path, "row", "conditionalFormatting"):
            if element.tag.endswith("row"):
                number = int(element.get("r", number + 1))
                self._read_row(element, number, looks)
            else:
                looks.rules += self._rules(element)
        return looks

    def _comments(self, sheet: str) -> Iterator[tuple[tuple[int, int], str]]:
        """Without the author's name, or the preamble that a threaded comment has."""
        for part in (path for _, kind, path in self._relations(sheet) if kind == "comments"):
            for comment in self._elements(part, "comment"):
                text = "".join(one.text or "" for one in comment.iterfind(".//{*}t"))
                if cell := re.match(r"([A-Z]+)(\d+)", comment.get("ref", "")):
                    text = re.sub(r"(?s)^\[Threaded comment\].*?Comment:|^[^\n:]{1,40}:\r?\n", "", text)
                    yield (int(cell[2]), _column(cell[1])), text

    def _read_row(self, row: Element, number: int, looks: Looks) -> None:
        if row.get("hidden") in ("1", "true") or float(row.get("ht", 1)) == 0:
            looks.marks[number] = {HIDDEN: Mark()}
        column, space = -1, row.tag.removesuffix("row")
        for cell in row:
            column = _column(cell.attrib["r"]) if "r" in cell.attrib else column + 1
            kind, style, value = cell.get("t"), cell.get("s", "0"), cell.findtext(f"{space}v")
            struck = self._struck_texts.get(value) if kind == "s" else kind == "inlineStr" and _strike(cell)
            if mark := struck or self._marks.get(style):
                looks.marks.setdefault(number, {})[column] = mark
            raised = (
                self._raised_texts.get(value)
                if kind == "s"
                else kind == "inlineStr" and _with_raised_runs(cell)
            )
            if raised:
                looks.texts[number, column] = raised
            if shown := self._formats.get(style):
                looks.formats[number, column] = shown
            if cell.find(f"{space}f") is not None and (
                self._is_stale
                or (not value and kind != "inlineStr" and (kind != "str" or value is None))
                or (self._zero_is_no_result and value in ("0", "0.0"))
            ):
                looks.texts[number, column] = UNCALCULATED

    def _rules(self, element: Element) -> Iterator[Rule]:
        areas = element.get("sqref") or element.findtext("{*}sqref") or ""
        for rule in element.iterfind("{*}cfRule"):
            style = rule.find("{*}dxf")
            if style is None:
                style = self._rule_styles.get(rule.get("dxfId", ""))
            if style is None:
                continue
            mark = self._mark(style.find("{*}font"), style.find("{*}fill/{*}patternFill/{*}bgColor"))
            formula = rule.findtext("{*}formula") or rule.findtext("{*}f") or ""
            is_banding = re.search(r"\b(ROW|SUBTOTAL|MOD|ISEVEN|ISODD)\(", formula)
            names = {one.name for one in (mark.ink, mark.paper) if one}
            is_dimmed = mark.is_struck or "grey" in names
            if is_banding or not (is_dimmed or "red" in names):
                continue
            for area in areas.replace("$", "").split():
                if corners := re.fullmatch(r"([A-Z]+)(\d*)(?::([A-Z]+)(\d*))?", area):
                    left, top, right, bottom = corners.groups()
                    rows = range(int(top or 1), int(bottom or top or 1 << 20) + 1)
                    is_own = rule.get("type") == "cellIs" and rule.get("operator") == "equal"
                    test = f"{left}1={formula}" if is_own else formula
                    yield Rule(rows, range(_column(left), _column(right or left) + 1), test, not is_dimmed)

    def _read_styles(self, root: Element) -> None:
        fonts = dict(enumerate(root.iterfind("{*}fonts/{*}font")))
        fills = dict(enumerate(fill.find(_SOLID_COLOUR) for fill in root.iterfind("{*}fills/{*}fill")))
        codes = BUILT_IN | {
            int(one.attrib["numFmtId"]): one.get("formatCode", "")
            for one in root.iterfind("{*}numFmts/{*}numFmt")
        }
        self._rule_styles = {str(index): one for index, one in enumerate(root.iterfind("{*}dxfs/{*}dxf"))}
        self._marks: dict[str, Mark] = {}
        self._formats: dict[str, NumberFormat] = {}
        for number, style in enumerate(root.iterfind("{*}cellXfs/{*}xf")):
            font, fill, code = (int(style.get(name, 0)) for name in ("fontId", "fillId", "numFmtId"))
            if any(mark := self._mark(fonts.get(font), fills.get(fill))):
                self._marks[str(number)] = mark
            if shown := number_format(codes.get(code, "")):
                self._formats[str(number)] = shown

    def _mark(self, font: Element | None, fill: Element | None) -> Mark:
        if font is None:
            return Mark(paper=self._colour(fill))
        return Mark(_is_struck(font), self._colour(font.find("{*}color")), self._colour(fill))

    def _colour(self, element: Element | None) -> Colour | None:
        if element is None:
            return None
        index = int(element.get("indexed", len(_PALETTE)))
        code = element.get("rgb") or self._theme.get(element.get("theme", ""))
        return colour(code or "".join(_PALETTE[index : index + 1]), float(element.get("tint", 0)))

    def _read_theme(self) -> dict[str, str]:
        root = self._optional("theme")
        return _USUAL_THEME | {
            str(index): one.get("lastClr") or one.get("val", "")
            for index, name in enumerate(_THEME_ORDER)
            for one in root.iterfind(f".//{{*}}clrScheme/{{*}}{name}/*")
        }

    def _relations(self, part: str) -> list[tuple[str, str, str]]:
        """The id, kind and name of each part that `part` refers to and the archive holds."""
        listing = join(dirname(part), "_rels", f"{basename(part)}.rels")
        relations = fromstring(self._read(listing)) if listing in self._names else Element("none")
        return [
            (one.attrib["Id"], one.attrib["Type"].rpartition("/")[2], path)
            for one in relations
            if (path := _part_name(one.attrib["Target"], dirname(part))) in self._names
        ]

    def _optional(self, kind: str) -> Element:
        return fromstring(self._read(self._parts[kind])) if kind in self._parts else Element("none")

    def _read(self, part: str) -> bytes:
        return self._archive.read(self._names[part])

    def _elements(self, part: str, *names: str) -> Iterator[Element]:
        endings = tuple("}" + name for name in names)
        with self._archive.open(self._names[part]) as file:
            for _, element in iterparse(file):
                if element.tag.endswith(endings):
                    yield element
                    element.clear()


def _part_name(name: str, folder: str = "") -> str:
    """Case does not matter in a part's name, and some programs write backslashes."""
    return normpath(join("/", folder, name.replace("\\", "/"))).lstrip("/").lower()


def _strike(text: Element) -> Mark | None:
    """For a text whose runs have styles of their own."""
    if not _is_struck(text):
        return None
    runs = ("\0" if _is_struck(run) else run.findtext("{*}t", "") for run in text.iterfind(".//{*}r"))
    return Mark(is_struck=True, is_amended=bool(re.search(r"\w", re.sub(r"[^\s\0]*\0", "", "".join(runs)))))


def _with_raised_runs(text: Element) -> str | None:
    """A footnote's mark must not become a digit of the number before it."""
    runs = [
        (run.findtext("{*}t", ""), run.find("{*}rPr/{*}vertAlign[@val='superscript']") is not None)
        for run in text.iterfind(".//{*}r")
    ]
    if not any(is_raised for _, is_raised in runs):
        return None
    return "".join(run.translate(_RAISED) if is_raised else run for run, is_raised in runs)


def _is_struck(element: Element) -> bool:
    return any(strike.get("val") not in ("0", "false") for strike in element.iterfind(".//{*}strike"))


def _column(reference: str) -> int:
    number = 0
    for letter in reference.rstrip("0123456789"):
        number = number * 26 + ord(letter) - ord("A") + 1
    return number - 1
