"""What a workbook's styles show to a person: the words around a number, and a cell's look."""

import re
from colorsys import rgb_to_hsv
from datetime import datetime, timedelta
from functools import lru_cache
from itertools import chain
from typing import NamedTuple
from xml.etree.ElementTree import Element

from rbfoundry.fleet.sheets.grid import Look

_BUILT_IN = {
    **dict.fromkeys((5, 6, 7, 8, 42, 44), "$0"),
    **dict.fromkeys((9, 10), "0%"),
    **dict.fromkeys((*range(14, 23), *range(27, 37), 45, 46, 47, *range(50, 59)), "yyyy"),
}
"""The formats that a workbook names by number alone, as far as they change what a number means."""

_TOKEN = re.compile(r'"[^"]*"|[\\_*].|\[[^\]]*\]|general|e[+-]|.', re.IGNORECASE)
_DIGITS = re.compile(r"[0#?@]|general|e[+-]", re.IGNORECASE)
_PLAIN_DIGITS = re.compile(r"[0#?,]*(\.[0#?]*)?(e[+-]0+)?|general|@", re.IGNORECASE)
_DATE_PART = re.compile(r"[ymdhs]|\[[hms]+\]", re.IGNORECASE)
_LAST_DAY = 2_957_000
_HUES = ((20, "red"), (42, "orange"), (70, "yellow"), (170, "green"), (260, "blue"), (320, "purple"))
_THEME_ORDER = ("lt1", "dk1", "lt2", "dk2", *(f"accent{number}" for number in range(1, 7)))
_INDEXED = {"0": "000000", "1": "FFFFFF", "8": "000000", "9": "FFFFFF", "10": "FF0000", "13": "FFFF00"} | {
    "22": "C0C0C0",
    "23": "808080",
    "55": "969696",
}


class NumberFormat(NamedTuple):
    before: str = ""
    digits: int = 0
    after: str = ""
    is_date: bool = False
    instead: str = ""

    @lru_cache(maxsize=8192)  # noqa: B019
    def show(self, value: float, day_zero: datetime) -> str:
        if self.is_date:
            seconds = round(min(value, _LAST_DAY) * 86_400)
            return (
                str(day_zero + timedelta(seconds=seconds)).removesuffix(" 00:00:00") if value >= 0 else "###"
            )
        if "%" in self.after:
            value = round(value * 100, 9)
        return self.instead or f"{self.before}{number_text(value).zfill(self.digits)}{self.after}"


@lru_cache(maxsize=4096)
def number_text(value: float) -> str:
    if value.is_integer():
        return str(int(value))
    # A real fraction must not look like digits grouped in thousands.
    return f"{value}0" if re.fullmatch(r"\d+\.\d{3}", str(value)) else str(value)


class Sections(NamedTuple):
    """How a format shows each sort of value. None is for one that it only groups, rounds or aligns."""

    number: NumberFormat | None
    zero: NumberFormat | None
    text: NumberFormat | None


@lru_cache(maxsize=256)
def number_format(code: str) -> Sections:
    unknown = NumberFormat(after=f" shown in the format {code}")
    if re.search(r"\[[<=>]", code):  # It depends on the value.
        return Sections(unknown, unknown, None)
    parts: list[list[str]] = [[]]
    for token in _TOKEN.findall(code):
        if token == ";":
            parts.append([])
        else:
            parts[-1].append(token)
    text = _section(parts.pop(), unknown) if "@" in parts[-1] or parts[3:] else None
    number = _section(parts[0], unknown) if parts and code else None
    zero = number
    if parts[2:]:
        is_dash = not any(map(_DIGITS.fullmatch, set(parts[2]) - {"?"})) and not _words(parts[2]).strip("?- ")
        zero = NumberFormat(instead="-") if is_dash else _section(parts[2], unknown)
    return Sections(None, None, None) if code.startswith(";") else Sections(number, zero, text)


def _section(tokens: list[str], unknown: NumberFormat) -> NumberFormat | None:
    places = [index for index, token in enumerate(tokens) if _DIGITS.fullmatch(token)]
    if any(map(_DATE_PART.fullmatch, tokens[: places[0]] if places else tokens)):
        has_words = any(re.match(r'".*[^\W\d]{2}', token) for token in tokens)
        return unknown if has_words else NumberFormat(is_date=True)
    if not places:
        return unknown
    digits, rest = tokens[places[0] : places[-1] + 1], tokens[places[-1] + 1 :]
    before, after = _words(tokens[: places[0]]), _words(rest)
    if not _PLAIN_DIGITS.fullmatch("".join(digits)) or rest[:1] == [","] or (before + after).isdigit():
        return unknown  # It may scale the number, or put words among its digits.
    padding = len(digits) if set(digits) == {"0"} and len(digits) > 1 else 0
    return NumberFormat(before, padding, after) if before or padding or after else None


def _words(tokens: list[str]) -> str:
    text = ""
    for token in tokens:
        if token.startswith("[$"):  # a currency, then its locale
            text += token[2:-1].partition("-")[0]
        elif token[0] not in "[_*":
            text += token.strip('"').removeprefix("\\")
    return text if text.strip(" .,()+-\xa0") else ""


def _resolve_alternatives(root: Element) -> None:
    """Where a part offers several spellings of the same, keeps the last, which any program can read."""
    for parent in reversed(root.findall(".//{*}AlternateContent/..")):
        parent[:] = [
            one
            for child in parent
            for one in (chain(*child[-1:]) if child.tag.endswith("}AlternateContent") else [child])
        ]


class Styles:
    """A workbook's styles, by the numbers that cells and conditional formatting give them."""

    def __init__(self, root: Element, theme: Element) -> None:
        self._theme = {"0": "FFFFFF", "1": "000000"} | {
            str(index): one.get("lastClr") or one.get("val", "")
            for index, name in enumerate(_THEME_ORDER)
            for one in theme.iterfind(f".//{{*}}clrScheme/{{*}}{name}/*")
        }
        _resolve_alternatives(root)
        fonts, fills, borders = (
            dict(enumerate(root.iterfind(f"{{*}}{name}s/{{*}}{name}"))) for name in ("font", "fill", "border")
        )
        codes = _BUILT_IN | {
            int(one.attrib["numFmtId"]): one.get("formatCode", "")
            for one in root.iterfind("{*}numFmts/{*}numFmt")
        }
        self.of_rules = {str(index): one for index, one in enumerate(root.iterfind("{*}dxfs/{*}dxf"))}
        self.of_cells: dict[str, tuple[Look | None, Sections]] = {}
        for number, style in enumerate(root.iterfind("{*}cellXfs/{*}xf")):
            font, fill, border, code = (
                int(style.get(f"{n}Id", 0)) for n in ("font", "fill", "border", "numFmt")
            )
            look, edges = self.look(fonts.get(font), fills.get(fill)), borders.get(border)
            if edges is not None and edges.find("{*}diagonal[@style]") is not None:
                look = look._replace(line="crossed out")
            elif codes.get(code, "").startswith(";"):
                look = look._replace(line="invisible")
            elif any(at and at not in its for at, its in ((font, fonts), (fill, fills), (border, borders))):
                look = look._replace(line="unknown style")
            if any(look) or any(number_format(codes.get(code, ""))):
                self.of_cells[str(number)] = look if any(look) else None, number_format(codes.get(code, ""))

    def look(self, font: Element | None, fill: Element | None = None) -> Look:
        font = Element("font") if font is None else font
        has = {one.tag.rpartition("}")[2] for one in font if one.get("val") not in ("0", "false", "none")}
        ink = self._colour(font.find("{*}color"), "000000")
        names = (name for tag, name in (("b", "bold"), ("i", "italic"), ("u", "underlined")) if tag in has)
        is_tiny = any(float(size.get("val", 11)) < 6 for size in font.iterfind("{*}sz"))
        is_raised = font.find("{*}vertAlign[@val='superscript']") is not None
        pattern = None if fill is None else fill.find("*")
        kind = "none" if pattern is None else pattern.get("patternType", "shaded" if len(pattern) else "none")
        paper = (
            "" if pattern is None or kind == "none" else self._colour(pattern.find("{*}fgColor"), "FFFFFF")
        )
        paper = paper if kind in ("none", "solid") else f"{kind} {paper}".strip()
        return Look(
            "struck out" * ("strike" in has),
            " ".join([*names, *["tiny"] * is_tiny, *["raised"] * is_raised]),
            ink and f"{ink} text",
            paper and f"{paper} fill",
        )

    def _colour(self, element: Element | None, plain: str) -> str:
        """Such as "yellow FFFF00": a name for the person who is asked, and a code for the shade."""
        if element is None or element.get("auto") or int(element.get("indexed", 0)) >= 64:
            return ""
        code = element.get("rgb") or self._theme.get(element.get("theme", "")) or ""
        code = code or _INDEXED.get(element.get("indexed", ""), "")
        if not re.fullmatch("[0-9a-fA-F]{6,8}", code):
            return " ".join(word for pair in element.items() for word in pair)
        tint = min(max(float(element.get("tint", 0)), -1), 1)
        parts = [round(part + tint * (255 - part if tint > 0 else part)) for part in bytes.fromhex(code[-6:])]
        code, hue = bytes(parts).hex().upper(), 360 * rgb_to_hsv(*parts)[0]
        if max(parts) - min(parts) > 16:
            return f"{next((name for end, name in _HUES if hue < end), 'red')} {code}"
        return (
            ""
            if code == plain
            else f"{'black' if parts[0] < 85 else 'white' if parts[0] > 245 else 'grey'} {code}"
        )
