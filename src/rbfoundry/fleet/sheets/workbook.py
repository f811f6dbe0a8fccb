"""Reads an .xlsx workbook whole. Whatever is no cell and is not known to say nothing becomes a `Note`."""

import io
import re
import zlib
from collections.abc import Iterable, Iterator
from datetime import datetime
from functools import lru_cache
from itertools import count
from math import inf
from pathlib import Path
from posixpath import basename, dirname, join, normpath
from typing import cast
from xml.etree.ElementTree import Element, ParseError, fromstring
from xml.parsers import expat
from zipfile import BadZipFile, ZipFile

from python_calamine import CalamineError, CalamineSheet, CalamineWorkbook, CellError

from rbfoundry.core.errors import InputError
from rbfoundry.fleet.sheets.cell_forms import with_usual_cells
from rbfoundry.fleet.sheets.formats import Styles, number_text
from rbfoundry.fleet.sheets.grid import MAX_COLUMNS, MAX_ROWS, UNCALCULATED, Look, Note, Row, Sheet, tidy

MAX_UNPACKED_BYTES = 128 << 20
MAX_CELLS = 10_000_000  # in the rectangle from A1 to the last row and column that have a value

Grid = dict[int, list[object]]
Runs = list[tuple[str, Look | None]]
"""The parts of a text, each with its format, or None if it has its cell's."""

_LOWEST_ROW, _NARROWEST_COLUMN = 3, 1  # that can be seen, in points and in characters
_DAMAGE = (BadZipFile, zlib.error, EOFError, RuntimeError, ValueError, LookupError, OverflowError)
_CHUNK = 1 << 20
_TRUE = ("1", "true")
# Settings, indexes, and copies or views of cells. A picture or a chart is noted where it is drawn.
_SILENT_PARTS = re.compile(
    r"\[content_types\]\.xml|.*\.rels|.*/|(docprops|docmetadata|customxml|\[trash\])/.*"
    r"|.*/(calcchain|metadata"
    r"|connections|styleswitheffects)\.xml|.*/(theme|printersettings|tables|querytables"
    r"|pivottables|pivotcache"
    r"|slicers|slicercaches|persons|namedsheetviews|featurepropertybag|media|charts|chartsheets)/.*"
)
_SILENT_ELEMENTS = re.compile(
    r"sheet(Pr|Views|FormatPr|Data|CalcPr|Protection)|dimension|cols|protectedRanges|autoFilter|sortState"
    r"|customSheetViews|mergeCells|phoneticPr|conditionalFormatting|dataValidations|hyperlinks|printOptions"
    r"|page(Margins|Setup)|headerFooter|(row|col)Breaks|ignoredErrors|drawing"
    r"|legacyDrawing(HF)?|tableParts|extLst"
)
_CELLS = re.compile(rb"<(\w+:)?sheetData>.*</(\w+:)?sheetData>", re.DOTALL)
_VALUE = rb"<v>[^<]*</v>|<is><t>[^<]*</t></is>"
_BARE_CELL = rb'<c r="\w+"(?: s="(?!(?:%b)")\d+")?(?: t="\w+")?><v>[^<]+</v></c>(?=<c r=|</row>)'
_FILLED_CELL = re.compile(rb' r="([A-Z]{1,3})(\d{1,9})"[^>/]*>(?!\s*</)')
_UNCALCULATED_SHEET = re.compile(rb"""sheetCalcPr\s+fullCalcOnLoad=["'](1|true)""")
_PRINT_CODE = re.compile(r'(Page )?&P( of &N)?|&"[^"]*"|&K\w{6}|&\d+|&[A-Z]')


def read_workbook(path: Path, data: bytes) -> list[Sheet]:
    try:
        archive = ZipFile(io.BytesIO(data))
        if sum(member.file_size for member in archive.infolist()) > MAX_UNPACKED_BYTES:
            raise InputError(f"{path} unpacks to more than the limit of {MAX_UNPACKED_BYTES >> 20} MiB")
        if "content.xml" in archive.namelist():
            raise InputError(f"{path} is an OpenDocument file, such as .ods; save it as .xlsx")
        return _Workbook(archive).sheets()
    except InputError:
        raise
    except (*_DAMAGE, ParseError, expat.ExpatError, CalamineError) as error:
        raise InputError(f"{path} cannot be read as an .xlsx workbook: {error}") from error


def parts_of(archive: ZipFile) -> tuple[str, dict[str, tuple[str, list[str]]]]:
    """The names in the archive of the main part, and by each worksheet's own name, of it and its tables."""
    return _Workbook(archive).parts()


class _Workbook:
    def __init__(self, archive: ZipFile) -> None:
        self._archive = archive
        self.names = {_part_name(name): name for name in archive.namelist() if not name.endswith("/")}
        self._unread = set(self.names)
        main = next(self._related("", "officeDocument"), "xl/workbook.xml")
        self._root, self._main = self._xml(main), main
        self._style_part = next(self._related(main, "styles"), "")
        self._styles = Styles(self._xml(self._style_part), self._xml(next(self._related(main, "theme"), "")))
        self._rich: dict[int, Runs] = {}  # the shared texts whose words have styles of their own
        for part in self._related(main, "sharedStrings"):
            if b"rPr" in self._read(part).replace(b"\0", b""):
                self._rich = self._runs(self._xml(part).iterfind(".//{*}si"))
        settings = {key: value for one in self._root.iterfind("*") for key, value in one.items()}
        self._day_zero = datetime(1904, 1, 1) if settings.get("date1904") in _TRUE else datetime(1899, 12, 30)
        # A program that cannot calculate saves 0 for each formula, and asks whoever opens the file to do it.
        self._zero_is_no_result = settings.get("fullCalcOnLoad") in _TRUE
        self._is_stale = settings.get("calcCompleted", "1") not in _TRUE or (
            settings.get("calcMode") == "manual" and settings.get("calcOnSave", "1") not in _TRUE
        )

    def worksheets(self) -> Iterator[tuple[Element, str]]:
        paths = {key: path for key, kind, path in self._relations(self._main) if kind == "worksheet"}
        for one in self._root.iterfind("{*}sheets/{*}sheet"):
            if path := paths.get(next((value for key, value in one.items() if key.endswith("}id")), "")):
                yield one, path

    def parts(self) -> tuple[str, dict[str, tuple[str, list[str]]]]:
        return self.names[self._main], {
            one.attrib["name"]: (self.names[path], [self.names[its] for its in self._related(path, "table")])
            for one, path in self.worksheets()
        }

    def sheets(self) -> list[Sheet]:
        """Notes on the workbook as a whole are those of a last sheet, which has no name."""
        values = CalamineWorkbook.from_filelike(self._without_styles())
        sheets = []
        # A program that edits cells, but keeps the formulas' results, asks for a calculation on that sheet.
        self._is_stale |= any(_UNCALCULATED_SHEET.search(self._read(path)) for _, path in self.worksheets())
        for one, path in self.worksheets():
            sheet = Sheet(one.attrib["name"], is_hidden=one.get("state", "visible") != "visible")
            around = fromstring(_CELLS.sub(b"", self._read(path)))
            sheet.damage = _past_limits(sheet, *_extent(self._read(path)))
            if not sheet.damage:
                cells = values.get_sheet_by_name(sheet.name, load_merged_cells=True)
                self._read_cells(sheet, path, around, cells)
            sheet.hidden_columns = _hidden_columns(around)
            sheet.notes += [*self._around_cells(around), *self._attached(path)]
            sheets.append(sheet)
        about = self._xml(next(self._related("", "core-properties"), ""))
        texts = (about.findtext(f"{{*}}{name}") for name in ("title", "subject", "description"))
        notes = [Note("document property", tidy(text)) for text in texts if text]
        names = (one.get("name", "") for one in self._root.iterfind("{*}definedNames/{*}definedName"))
        notes += [Note("range name", name) for name in names if not name.startswith("_")]
        notes += [Note("part", part) for part in sorted(self._unread) if not _SILENT_PARTS.fullmatch(part)]
        return [*sheets, Sheet("", notes=notes)]

    def _read_cells(self, sheet: Sheet, path: str, around: Element, values: CalamineSheet) -> None:
        last_row, last_column = values.end or (0, 0)
        sheet.damage = _past_limits(sheet, last_row + 1, last_column + 1)
        if sheet.damage:
            return
        table = values.to_python(skip_empty_area=False, preserve_errors=True)
        grid = dict(enumerate(cast(list[list[object]], table), 1))
        del table
        self._apply_styles(sheet, self._read(path), grid, _default(around, "defaultRowHeight"))
        for (top, left), (bottom, right) in values.merged_cell_ranges:
            if top <= last_row and left <= last_column and grid.get(top + 1):
                numbers = range(top + 1, min(bottom, last_row) + 2)
                _merge(sheet, grid, numbers, range(left, min(right, last_column) + 1))
        rows = (Row(number, tuple(map(_shown, grid.pop(number)))) for number in sorted(grid))
        sheet.rows = [row for row in rows if any(row.cells)]

    def _apply_styles(self, sheet: Sheet, xml: bytes, grid: Grid, height: float) -> None:
        """One pass over the cells for what the reader of values leaves out: styles and formulas."""
        number, column, kind, styles = 0, -1, "", self._styles.of_cells
        cells: list[object] = []
        looks: dict[int, Look] = {}
        formulas: list[tuple[range, range]] = []  # the rows and columns that each fills
        empty_texts: set[tuple[int, int]] = set()
        characters: list[str] = []

        def start(tag: str, attributes: dict[str, str]) -> None:
            nonlocal number, column, kind, cells, looks
            characters.clear()
            if tag == "c" or (tag := tag.rpartition(":")[2]) == "c":
                column = _column(attributes["r"].rstrip("0123456789")) if "r" in attributes else column + 1
                kind, style = attributes.get("t", ""), styles.get(attributes.get("s", "0"))
                value = cells[column] if column < len(cells) else ""
                if style and value != "":
                    look, formats = style
                    if isinstance(value, float | int) and kind != "b":
                        shown = formats.number if value else formats.zero
                        cells[column] = shown.show(float(value), self._day_zero) if shown else value
                    elif formats.text:
                        cells[column] = f"{formats.text.before}{value}{formats.text.after}"
                    if look:
                        looks[column] = look
                elif style and style[0] and style[0].fill and column < MAX_COLUMNS:
                    sheet.blank_fills.append((number, column, style[0].fill))
                if kind == "str" and value == "":
                    empty_texts.add((number, column))
            elif tag == "row":
                number, column = int(attributes.get("r", number + 1)), -1
                cells, looks = grid.setdefault(number, []), sheet.looks.setdefault(number, {})
                if attributes.get("hidden") in _TRUE or float(attributes.get("ht", height)) < _LOWEST_ROW:
                    sheet.hidden_rows.add(number)
            elif tag == "f":
                formulas.append((range(number, number + 1), range(column, column + 1)))
                if attributes.get("t") in ("array", "dataTable") and "ref" in attributes:
                    formulas.append(area(attributes["ref"]))

        def end(tag: str) -> None:
            tag, runs = tag.rpartition(":")[2], None
            if tag == "is":
                runs = inline.get(next(inline_index))
            elif tag == "v" and kind == "s" and characters:
                runs = self._rich.get(int("".join(characters)))
            if runs and column < len(cells):
                cells[column], looks[column] = _marked(cells[column], looks.get(column, Look()), runs)

        body = _CELLS.search(xml)
        is_rich = b"rPr" in xml.replace(b"\0", b"")  # rich text that is written in the cells themselves
        inline, inline_index = self._runs(fromstring(xml).iterfind(".//{*}is") if is_rich else ()), count()
        parser = expat.ParserCreate()
        parser.StartElementHandler = start
        first, last = body.span() if body else (0, len(xml))
        # The parser is spared the values, and whole cells that have no style and no formula.
        styled = "|".join(styles).encode() or b"none"
        spared = re.compile((_BARE_CELL % styled + b"|") * ("0" not in styles) + _VALUE)
        if has_runs := bool(inline or self._rich):
            parser.EndElementHandler, parser.CharacterDataHandler = end, characters.append
        for at in range(first, last, _CHUNK):
            chunk = xml[at : min(at + _CHUNK, last)]
            parser.Parse(chunk if has_runs else spared.sub(b"", chunk), at + _CHUNK >= last)
        self._note_formulas(sheet, grid, formulas, empty_texts)

    def _note_formulas(
        self, sheet: Sheet, grid: Grid, areas: list[tuple[range, range]], empty_texts: set[tuple[int, int]]
    ) -> None:
        for numbers, columns in areas:
            for number in (one for one in numbers[:MAX_ROWS] if one in grid):
                for column in range(columns.start, min(columns.stop, MAX_COLUMNS)):
                    cells = grid[number]
                    cells += [""] * (column + 1 - len(cells))
                    sheet.formulas.setdefault(column, set()).add(number)
                    is_zero = self._zero_is_no_result and cells[column] in (0, "0", "-")
                    is_missing = cells[column] == "" and (number, column) not in empty_texts
                    if self._is_stale or is_zero or is_missing:
                        cells[column] = UNCALCULATED

    def _runs(self, texts: Iterable[Element]) -> dict[int, Runs]:
        """By their positions, the texts in which some part has a format of its own."""
        return {
            index: [
                (_text(run) or run.text or "", None if font is None else self._styles.look(font))
                for run in (*text.iterfind("{*}t"), *text.iterfind("{*}r"))
                for font in [run.find("{*}rPr")]
            ]
            for index, text in enumerate(texts)
            if text.find("{*}r/{*}rPr") is not None
        }

    def _around_cells(self, root: Element) -> Iterator[Note]:
        for one in root:
            if not _SILENT_ELEMENTS.fullmatch(name := one.tag.rpartition("}")[2]):
                yield Note("part", name)
        for one in root.iterfind("{*}headerFooter/*"):
            yield Note("printed header or footer", tidy(_PRINT_CODE.sub(" ", one.text or "")))
        for one in root.iterfind(".//{*}dataValidation[@prompt]"):
            yield Note("prompt", tidy(f"{one.get('promptTitle', '')} {one.get('prompt')}"))
        for one in root.iterfind("{*}hyperlinks/{*}hyperlink[@tooltip]"):
            yield Note("prompt", tidy(one.attrib["tooltip"]))
        for one in root.iterfind(".//{*}conditionalFormatting"):
            area = one.get("sqref") or one.findtext("{*}sqref") or ""
            for rule in one.iterfind("{*}cfRule"):
                style = self._styles.of_rules.get(rule.get("dxfId", ""), rule)
                formula = rule.findtext("{*}formula") or rule.findtext("{*}f") or ""
                is_struck = any(self._styles.look(font).line for font in style.iterfind(".//{*}font"))
                is_struck |= style.find("{*}numFmt") is not None
                is_own = rule.get("type") != "expression"
                names = re.findall(r"\b([A-Z]{1,3})\$?\d", area if is_own else re.sub('"[^"]*"', "", formula))
                tested = [_column(name) for name in names]
                if formula or is_struck:  # The others are scales, bars and icons, or mark repeats and blanks.
                    what = (
                        "rule that strikes out or rewrites"
                        if is_struck
                        else "rule for cells"
                        if is_own
                        else "rule for rows"
                    )
                    columns = range(min(tested), max(tested) + 1) if is_own and tested else tested
                    yield Note(what, formula, columns=frozenset(columns))

    def _attached(self, sheet: str) -> Iterator[Note]:
        threads = list(self._related(sheet, "threadedComment"))
        for part in (*threads, *self._related(sheet, "comments")):
            root = self._xml(part)
            for one in (*root.iterfind("{*}threadedComment"), *root.iterfind("{*}commentList/{*}comment")):
                text = tidy(_text(one) or one.findtext("{*}text") or "")
                if not (threads and text.startswith("[Threaded comment]")):
                    yield Note("comment", text, int(re.sub(r"\D", "", one.get("ref", "").split(":")[0]) or 0))
        for part in self._related(sheet, "vmlDrawing"):  # the boxes of comments, and the controls of forms
            kinds = set(re.findall(rb"""ObjectType=["'](\w+)""", self._read(part))) - {b"Note"}
            yield from (Note("form control", kind.decode()) for kind in sorted(kinds))
        for part in self._related(sheet, "drawing"):
            for anchor in self._xml(part):
                row = (
                    int(anchor.findtext("{*}to/{*}row") or anchor.findtext("{*}from/{*}row") or MAX_ROWS) + 1
                )
                name = next((one.get("name", "") for one in anchor.iterfind(".//{*}cNvPr")), "")
                if text := tidy("\n".join(map(_text, anchor.iterfind(".//{*}p")))):
                    yield Note("text box", text, row)
                elif anchor.find(".//{*}chart") is None:
                    yield Note("picture or shape", name, row)
            for chart in self._related(part, "chart"):
                yield Note("chart", tidy("\n".join(map(_text, self._xml(chart).iterfind(".//{*}p")))))

    def _without_styles(self) -> io.BytesIO:
        """A copy for the reader of values, which fails on a date or a duration that is out of range."""
        copy = io.BytesIO()
        with ZipFile(copy, "w") as archive:
            for part, name in self.names.items():
                if part != self._style_part and part.endswith((".xml", ".rels")):
                    archive.writestr(
                        name.replace("\\", "/").lstrip("/"), with_usual_cells(self._archive.read(name))
                    )
        copy.seek(0)
        return copy

    def _relations(self, part: str) -> list[tuple[str, str, str]]:
        """The id, kind and name of each part that `part` refers to and the archive holds."""
        return [
            (one.attrib["Id"], one.attrib["Type"].rpartition("/")[2], path)
            for one in self._xml(join(dirname(part), "_rels", f"{basename(part)}.rels"))
            if (path := _part_name(one.attrib["Target"], dirname(part))) in self.names
        ]

    def _related(self, part: str, kind: str) -> Iterator[str]:
        return (path for _, its, path in self._relations(part) if its == kind)

    def _xml(self, part: str) -> Element:
        return fromstring(self._read(part)) if part in self.names else Element("none")

    def _read(self, part: str) -> bytes:
        self._unread.discard(part)
        return self._archive.read(self.names[part])


def _extent(xml: bytes) -> tuple[int, int]:
    """The last row and column of the cells that say where they are. Calamine holds all between."""
    rows, columns = 0, {b"A"}
    for cell in _FILLED_CELL.finditer(xml):
        rows = max(rows, int(cell[2]))
        columns.add(cell[1])
    return rows, max(_column(letters.decode()) for letters in columns) + 1


def _past_limits(sheet: Sheet, rows: int, columns: int) -> str | None:
    if rows <= MAX_ROWS and columns <= MAX_COLUMNS and rows * columns <= MAX_CELLS:
        return None
    return (
        f'sheet "{sheet.name}" reaches row {rows:,} and column {columns:,}, past the limit of '
        f"{MAX_ROWS:,} rows, {MAX_COLUMNS} columns and {MAX_CELLS:,} cells; delete any stray cell there"
    )


def _marked(value: object, own: Look, runs: Runs) -> tuple[object, Look]:
    """In a text of mixed formats, each marked part says so: "{struck out: 120} 100" is no number."""
    parts = [(part, own._replace(fill="") if look is None else look) for part, look in runs]
    looks = {look for part, look in parts if part.strip()}
    if len(looks) < 2:
        return value, Look(*map(max, own, next(iter(looks), own)))
    parts = [(part, _on_fill(look, own.fill)) for part, look in parts]
    marked = (f"{{{' '.join(filter(None, look))}: {part}}}" if any(look) else part for part, look in parts)
    return "".join(marked).replace("_x000D_", ""), Look(
        line=own.line.replace("struck out", ""), fill=own.fill
    )


def _on_fill(look: Look, fill: str) -> Look:
    is_invisible = (look.ink or "black").split()[0] == (fill or "white").split()[0]
    return look._replace(line=look.line or "invisible") if is_invisible else look


def _merge(sheet: Sheet, grid: Grid, numbers: range, columns: range) -> None:
    """Gives each row the value that a merged cell shows. Any other value that it covers becomes a note."""
    top, left = numbers[0], columns[0]
    value, look = grid[top][left], sheet.looks.get(top, {}).get(left)
    for number in numbers:
        for column in columns:
            if (covered := _shown(grid[number][column])) not in ("", _shown(value)):
                text = f"{_shown(value) or 'nothing'} shown over {covered}"
                sheet.notes.append(Note("merged cell", text, number))
            grid[number][column] = value if column == left else ""
            if top in sheet.formulas.get(left, ()):
                sheet.formulas.setdefault(column, set()).add(number)
        if look:
            sheet.looks.setdefault(number, {})[left] = look
        if len(columns) > 1:
            sheet.spans.setdefault(number, []).append(columns)


def _default(around: Element, size: str) -> float:
    return min((float(one.get(size, inf)) for one in around.iterfind("{*}sheetFormatPr")), default=inf)


def _hidden_columns(around: Element) -> set[int]:
    usual = _default(around, "defaultColWidth")
    widths = dict.fromkeys(range(MAX_COLUMNS), usual)
    for one in around.iterfind("{*}cols/{*}col"):
        columns = range(int(one.attrib["min"]) - 1, int(one.attrib["max"]))[:MAX_COLUMNS]
        widths |= dict.fromkeys(columns, 0 if one.get("hidden") in _TRUE else float(one.get("width", usual)))
    return {column for column, width in widths.items() if width < _NARROWEST_COLUMN}


def area(reference: str) -> tuple[range, range]:
    """The row numbers and the columns of "E2:F4"."""
    corners = re.findall(r"([A-Z]+)\$?(\d*)", reference.upper())
    (left, top), (right, bottom) = corners[0], corners[-1]
    return range(int(top or 1), int(bottom or MAX_ROWS) + 1), range(_column(left), _column(right) + 1)


def _part_name(name: str, folder: str = "") -> str:
    """Case does not matter in a part's name, and some programs write backslashes."""
    return normpath(join("/", folder, name.replace("\\", "/"))).lstrip("/").lower()


def _text(element: Element) -> str:
    return "".join(one.text or "" for one in element.iterfind(".//{*}t"))


def _shown(value: object) -> str:
    if type(value) is str:
        return tidy(value)
    if type(value) is float:
        return number_text(value)
    return value.value if isinstance(value, CellError) else str(value)


@lru_cache(maxsize=1024)
def _column(letters: str) -> int:
    return sum(26**place * (ord(one) - ord("A") + 1) for place, one in enumerate(letters[::-1])) - 1
