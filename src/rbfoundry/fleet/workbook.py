"""Reads an .xlsx workbook whole. Whatever is no cell and is not known to say nothing becomes a `Note`."""

import io
import re
import zlib
from collections.abc import Iterable, Iterator
from datetime import datetime
from functools import lru_cache
from pathlib import Path
from posixpath import basename, dirname, join, normpath
from typing import cast
from xml.etree.ElementTree import Element, ParseError, fromstring
from xml.parsers import expat
from zipfile import BadZipFile, ZipFile

from python_calamine import CalamineError, CalamineSheet, CalamineWorkbook, CellError

from rbfoundry.core.errors import InputError
from rbfoundry.fleet.formats import Styles, number_text
from rbfoundry.fleet.grid import MAX_COLUMNS, MAX_ROWS, UNCALCULATED, Look, Note, Row, Sheet, tidy

MAX_UNPACKED_BYTES = 128 << 20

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
_BARE_CELL = rb'<c r="\w+"(?: s="(?!(?:%b)")\d+")?(?: t="\w+")?><v>[^<]*</v></c>(?=<c r=|</row>)'
_PRINT_CODE = re.compile(r'(Page )?&P( of &N)?|&"[^"]*"|&K\w{6}|&\d+|&[A-Z]')


def read_workbook(path: Path, data: bytes) -> list[Sheet]:
    try:
        archive = ZipFile(io.BytesIO(data))
        if sum(member.file_size for member in archive.infolist()) > MAX_UNPACKED_BYTES:
            raise InputError(f"{path} unpacks to more than the limit of {MAX_UNPACKED_BYTES >> 20} MiB")
        return _Workbook(archive).sheets()
    except InputError:
        raise
    except (*_DAMAGE, ParseError, expat.ExpatError, CalamineError) as error:
        raise InputError(f"{path} cannot be read as an .xlsx workbook: {error}") from error


class _Workbook:
    def __init__(self, archive: ZipFile) -> None:
        self._archive = archive
        self._names = {_part_name(name): name for name in archive.namelist() if not name.endswith("/")}
        self._unread = set(self._names)
        main = next(self._related("", "officeDocument"), "xl/workbook.xml")
        self._root, self._main = self._xml(main), main
        self._style_part = next(self._related(main, "styles"), "")
        self._styles = Styles(self._xml(self._style_part), self._xml(next(self._related(main, "theme"), "")))
        self._rich: dict[str, tuple[str, Look]] = {}  # texts whose words have styles of their own
        for part in self._related(main, "sharedStrings"):
            if b"rPr" in self._read(part).replace(b"\0", b""):
                self._note_rich(self._xml(part))
        settings = {key: value for one in self._root.iterfind("*") for key, value in one.items()}
        self._day_zero = datetime(1904, 1, 1) if settings.get("date1904") in _TRUE else datetime(1899, 12, 30)
        # A program that cannot calculate saves 0 for each formula, and asks whoever opens the file to do it.
        self._zero_is_no_result = settings.get("fullCalcOnLoad") in _TRUE
        self._is_stale = settings.get("calcCompleted", "1") not in _TRUE or (
            settings.get("calcMode") == "manual" and settings.get("calcOnSave", "1") not in _TRUE
        )

    def sheets(self) -> list[Sheet]:
        """Notes on the workbook as a whole are those of a last sheet, which has no name."""
        values = CalamineWorkbook.from_filelike(self._without_styles())
        paths = {key: path for key, kind, path in self._relations(self._main) if kind == "worksheet"}
        sheets = []
        for one in self._root.iterfind("{*}sheets/{*}sheet"):
            if path := paths.get(next((value for key, value in one.items() if key.endswith("}id")), "")):
                sheet = Sheet(one.attrib["name"], is_hidden=one.get("state", "visible") != "visible")
                self._read_cells(sheet, path, values.get_sheet_by_name(sheet.name, load_merged_cells=True))
                sheet.notes += [*self._around_cells(sheet, path), *self._attached(path)]
                sheets.append(sheet)
        about = self._xml(next(self._related("", "core-properties"), ""))
        texts = (about.findtext(f"{{*}}{name}") for name in ("title", "subject", "description"))
        notes = [Note("document property", tidy(text)) for text in texts if text]
        names = (one.get("name", "") for one in self._root.iterfind("{*}definedNames/{*}definedName"))
        notes += [Note("range name", name) for name in names if not name.startswith("_")]
        notes += [Note("part", part) for part in sorted(self._unread) if not _SILENT_PARTS.fullmatch(part)]
        return [*sheets, Sheet("", notes=notes)]

    def _read_cells(self, sheet: Sheet, path: str, values: CalamineSheet) -> None:
        last_row, last_column = values.end or (0, 0)
        if last_row >= MAX_ROWS or last_column >= MAX_COLUMNS:
            sheet.damage = (
                f'sheet "{sheet.name}" reaches row {last_row + 1:,} and column {last_column + 1:,}, '
                f"past the limit of {MAX_ROWS:,} and {MAX_COLUMNS}"
            )
            self._unread.discard(path)
            return
        table = values.to_python(skip_empty_area=False, preserve_errors=True)
        grid = dict(enumerate(cast(list[list[object]], table), 1))
        del table
        self._apply_styles(sheet, self._read(path), grid)
        for (top, left), (bottom, right) in values.merged_cell_ranges:
            value = next(iter(grid.get(top + 1, [])[left:]), "")
            # Text that is merged sideways is a title or a remark. A number holds for each of its columns.
            end = min(right, last_column) + 1 if _shown(value).isdigit() else left + 1
            for number in range(top + 1, min(bottom, last_row) + 2) if value != "" else ():
                cells = grid.get(number, [])
                cells[left:end] = [value if own == "" else own for own in cells[left:end]]
                if look := sheet.looks.get(top + 1, {}).get(left):
                    sheet.looks.setdefault(number, {})[left] = look
        rows = (Row(number, tuple(map(_shown, grid.pop(number)))) for number in sorted(grid))
        sheet.rows = [row for row in rows if any(row.cells)]

    def _apply_styles(self, sheet: Sheet, xml: bytes, grid: dict[int, list[object]]) -> None:
        """One pass over the cells for what the reader of values leaves out: styles and formulas."""
        number, column, kind, styles = 0, -1, "", self._styles.of_cells
        cells: list[object] = []
        looks: dict[int, Look] = {}

        def start(tag: str, attributes: dict[str, str]) -> None:
            nonlocal number, column, kind, cells, looks
            if tag == "c" or (tag := tag.rpartition(":")[2]) == "c":
                column = _column(attributes["r"].rstrip("0123456789")) if "r" in attributes else column + 1
                kind, style = attributes.get("t", ""), styles.get(attributes.get("s", "0"))
                if (style or self._rich) and column < len(cells) and (value := cells[column]) != "":
                    look, shown = style or (None, None)
                    if shown and isinstance(value, float | int) and kind != "b":
                        cells[column] = shown.show(float(value), self._day_zero)
                    elif shown and shown.is_for_text:
                        cells[column] = f"{shown.before}{value}{shown.after}"
                    if self._rich and (rich := self._rich.get(str(value))):
                        cells[column], look = rich[0], Look(*map(max, look or Look(), rich[1]))
                    if look:
                        looks[column] = look
                elif style and style[0] and style[0].fill and column < MAX_COLUMNS:
                    sheet.blank_fills.append((number, column, style[0].fill))
            elif tag == "row":
                number, column = int(attributes.get("r", number + 1)), -1
                cells, looks = grid.setdefault(number, []), sheet.looks.setdefault(number, {})
                if attributes.get("hidden") in _TRUE or float(attributes.get("ht", 9)) < 3:
                    sheet.hidden_rows.add(number)
            elif tag == "f" and column < MAX_COLUMNS:
                cells += [""] * (column + 1 - len(cells))
                sheet.formulas.setdefault(column, set()).add(number)
                is_zero = self._zero_is_no_result and cells[column] in (0, "0")
                if self._is_stale or is_zero or (cells[column] == "" and kind != "str"):
                    cells[column] = UNCALCULATED

        body = _CELLS.search(xml)
        if body and b"rPr" in xml:  # rich text that is written in the cells themselves
            self._note_rich(fromstring(xml).iterfind(".//{*}is"))
        parser = expat.ParserCreate()
        parser.StartElementHandler = start
        first, last = body.span() if body else (0, len(xml))
        # The parser is spared the values, and whole cells that have no style and no formula.
        styled = "|".join(styles).encode() or b"none"
        bare = _BARE_CELL % styled + b"|" if not self._rich and "0" not in styles else b""
        spared = re.compile(bare + _VALUE)
        for at in range(first, last, _CHUNK):
            parser.Parse(spared.sub(b"", xml[at : min(at + _CHUNK, last)]), at + _CHUNK >= last)

    def _note_rich(self, texts: Iterable[Element]) -> None:
        """In a text of mixed formats, each marked part says so: "{struck out: 120} 100" is no number."""
        for text in texts:
            runs = [(_text(run), self._styles.look(run.find("{*}rPr"))) for run in text.iterfind("{*}r")]
            looks = {look for part, look in runs if part.strip()}
            if len(looks) > 1:
                parts = (
                    f"{{{' '.join(filter(None, look))}: {part}}}" if any(look) else part
                    for part, look in runs
                )
                self._rich[_text(text)] = "".join(parts), Look()
            elif looks and any(look := looks.pop()):
                self._rich[_text(text)] = _text(text), look

    def _around_cells(self, sheet: Sheet, path: str) -> Iterator[Note]:
        root = fromstring(_CELLS.sub(b"", self._read(path)))
        for one in root:
            if not _SILENT_ELEMENTS.fullmatch(name := one.tag.rpartition("}")[2]):
                yield Note("part", name)
        for one in root.iterfind("{*}cols/{*}col"):
            if one.get("hidden") in _TRUE:
                sheet.hidden_columns.update(
                    range(int(one.attrib["min"]) - 1, int(one.attrib["max"]))[:MAX_COLUMNS]
                )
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
            for part, name in self._names.items():
                if part != self._style_part and part.endswith((".xml", ".rels")):
                    archive.writestr(name.replace("\\", "/").lstrip("/"), self._archive.read(name))
        copy.seek(0)
        return copy

    def _relations(self, part: str) -> list[tuple[str, str, str]]:
        """The id, kind and name of each part that `part` refers to and the archive holds."""
        return [
            (one.attrib["Id"], one.attrib["Type"].rpartition("/")[2], path)
            for one in self._xml(join(dirname(part), "_rels", f"{basename(part)}.rels"))
            if (path := _part_name(one.attrib["Target"], dirname(part))) in self._names
        ]

    def _related(self, part: str, kind: str) -> Iterator[str]:
        return (path for _, its, path in self._relations(part) if its == kind)

    def _xml(self, part: str) -> Element:
        return fromstring(self._read(part)) if part in self._names else Element("none")

    def _read(self, part: str) -> bytes:
        self._unread.discard(part)
        return self._archive.read(self._names[part])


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
