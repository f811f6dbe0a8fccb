"""What a workbook's formats show to a person: the words around a number, and the names of colours."""

import re
from colorsys import rgb_to_hsv
from datetime import datetime, timedelta
from functools import lru_cache
from typing import NamedTuple

BUILT_IN = {
    **dict.fromkeys((5, 6, 7, 8, 42, 44), "$0"),
    **dict.fromkeys((9, 10), "0%"),
    **dict.fromkeys((*range(14, 23), *range(27, 37), 45, 46, 47, *range(50, 59)), "yyyy"),
}
"""The formats that a workbook names by number alone, as far as they change what a number means."""

_TOKEN = re.compile(r'"[^"]*"|[\\_*].|\[[^\]]*\]|general|e[+-]|.', re.IGNORECASE)
_DIGITS = re.compile(r"[0#?@]|general|e[+-]", re.IGNORECASE)
_DATE_PART = re.compile(r"[ymdhs]|\[[hms]+\]", re.IGNORECASE)
_DAY_ZERO, _LAST_DAY = datetime(1899, 12, 30), 2_958_465
_HUES = ((20, "red"), (42, "orange"), (70, "yellow"), (170, "green"), (260, "blue"), (320, "purple"))


class NumberFormat(NamedTuple):
    before: str = ""
    digits: int = 0
    after: str = ""
    is_date: bool = False

    def show(self, value: float) -> str:
        if self.is_date:
            if not 0 <= value < _LAST_DAY:
                return "########"
            return str(_DAY_ZERO + timedelta(seconds=round(value * 86_400))).removesuffix(" 00:00:00")
        if "%" in self.after:
            value = round(value * 100, 9)
        return f"{self.before}{number_text(value).zfill(self.digits)}{self.after}"


def number_text(value: float) -> str:
    if value.is_integer():
        return str(int(value))
    # A real fraction must not look like digits grouped in thousands.
    return f"{value}0" if re.fullmatch(r"\d+\.\d{3}", str(value)) else str(value)


@lru_cache(maxsize=256)
def number_format(code: str) -> NumberFormat | None:
    """None for a format that only groups, rounds or aligns the digits."""
    tokens = _TOKEN.findall(code)
    tokens = tokens[: tokens.index(";")] if ";" in tokens else tokens
    places = [index for index, token in enumerate(tokens) if _DIGITS.fullmatch(token)]
    if any(map(_DATE_PART.fullmatch, tokens[: places[0]] if places else tokens)):
        return NumberFormat(is_date=True)
    if not places:
        return None
    before, after = (_words(part) for part in (tokens[: places[0]], tokens[places[-1] + 1 :]))
    digits = tokens[places[0] : places[-1] + 1]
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


class Colour(NamedTuple):
    name: str  # such as "grey" or "red"
    lightness: float


def colour(code: str, tint: float) -> Colour | None:
    """For RRGGBB, lightened or darkened by `tint`. None for black and white."""
    if not re.fullmatch("[0-9a-fA-F]{6,8}", code):
        return None
    tint = min(max(tint, -1), 1)
    parts = [part + tint * (255 - part if tint > 0 else part) for part in bytes.fromhex(code[-6:])]
    if max(parts) - min(parts) <= 16:
        return Colour("grey", max(parts)) if 85 <= max(parts) <= 245 else None
    hue = 360 * rgb_to_hsv(*parts)[0]
    return Colour(next((name for end, name in _HUES if hue < end), "red"), max(parts))
