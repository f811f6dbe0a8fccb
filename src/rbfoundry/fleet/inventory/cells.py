"""Reads single cells: whole numbers, limits, dates and ticks."""

import re
from collections.abc import Callable, Iterator
from contextlib import suppress
from datetime import date
from decimal import Decimal
from functools import lru_cache
from typing import Literal

from rbfoundry.fleet.sheets.grid import UNCALCULATED, fold


class Unreadable(ValueError):
    """A cell that does not settle its value. The message continues a sentence that starts with the cell."""


class Unsettled(Exception):
    """A group's rows do not settle one of its values, and only a change to the file can."""


UNIT = r"(?:controller|node|device|ied|rtu|plc|relay|unit|member|asset)"
BROADCAST = r"(?:broadcast|bcast|bc|alarm|command|event|incident|trip|alert|delivery|run|fault|operation)"

TICKS = ("yes", "y", "true", "t", "1", "x", "\u2713", "\u2714")
CROSSES = ("no", "n", "false", "f", "0")

_SMALL_NUMBERS = ("zero", "one", "two", "three", "four", "five", "six", "seven", "eight", "nine", "ten")
NUMBER_WORDS = {word: number for number, word in enumerate(_SMALL_NUMBERS)} | {"single": 1, "double": 2}
_AROUND_NUMBER = re.compile(
    r"^(?:'|<=|≤|up to|at most|max(?:imum)?\.?|[nf] ?=) ?"
    rf"| ?(?:messages?|msgs?|{UNIT}s?|pcs|ea|off|nos|faults?|failures?|steps?|rounds?|max)"
    rf"(?:\.? ?(?:/|per) ?{BROADCAST})?$"
)
_GROUPED = re.compile(r"[1-9]\d{0,2}(?:([,' \u2019])\d{3})(?:\1\d{3})*(?:\.0+)?|[1-9](?:\.\d{3})+(?:,0+)?")
_MONTHS = ("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec")
MONTH = rf"(?:{'|'.join(_MONTHS)})(?:uary|ruary|ch|il|e|y|ust|t|tember|ober|ember)?"
DATE = (
    r"(?:\b\d{4}[-/.]\d\d?[-/.]\d\d?|\b\d\d?[-/.]\d\d?[-/.]\d\d(?:\d\d)?"
    rf"|\b(?:\d\d?(?:st|nd|rd|th)?[ -]?)?{MONTH}[ -]?(?:\d\d?,? )?\d\d(?:\d\d)?"
    r"|\b(?:19|20)\d\d(?:-?[01]\d(?:[0-3]\d)?)?\b)(?:[ t]\d\d?:\d\d[\d:.+z-]*(?: ?[ap]m)?)?"
)
# Systems write "no date" as the day from which they count, or as the last day of the year 99 or 9999.
_LAST_ZERO, _FIRST_START = (2001, 1, 1), (1910,)
_NEVER = ((1969, 12, 31), (1970, 1, 1), (1999, 12, 31), (9999, 12, 31))
_DECIMAL = re.compile(r"\+?\d{1,12}(?:[.,]\d{1,12})?(?:e[+-]?\d{1,2})?")


@lru_cache(maxsize=4096)
def whole_number(cell: str) -> int:
    """Reads 90, "90.0", "1,000", "1 000", "max 90 msgs" and "two"."""
    text = _AROUND_NUMBER.sub("", fold(cell))
    require_result(text)
    if text in NUMBER_WORDS:
        return NUMBER_WORDS[text]
    if len(text) <= 24 and _GROUPED.fullmatch(text):
        return int(re.sub(r"\D", "", re.sub(r"[.,]0{1,2}$", "", text)))
    if re.fullmatch(r"\d{2,3}\.\d{3}", text):
        raise Unreadable("could have a decimal point or a thousands point; write plain digits")
    if _DECIMAL.fullmatch(text) and (value := Decimal(text.replace(",", "."))) == value.to_integral_value():
        return int(value)
    raise Unreadable("is not a whole number")


def require_result(text: str) -> None:
    if text == fold(UNCALCULATED):
        raise Unreadable("is a formula that was not calculated; recalculate the workbook and save it again")


def _number_of(what: str, units: str, cell: str) -> int:
    """A number with another column's unit may have strayed from there."""
    others = re.sub(units, "", re.split("/|per", fold(cell))[0])
    if re.search(rf"{UNIT}|pcs|ea\b|off|nos|fault|failure|step|round|message|msg|[nf] ?=", others):
        raise Unreadable(f"is not a number of {what}")
    return whole_number(cell)


def controller_count(cell: str) -> int:
    return _number_of("controllers", rf"{UNIT}|pcs|ea\b|off|nos|n ?=", cell)


def message_count(cell: str) -> int:
    return _number_of("messages", "message|msg", cell)


def fault_count(cell: str) -> int:
    """A number of failures, which planners also write as a contingency: "N-2"."""
    if fold(cell) in ("none", "no", "nil", "-", "\u2013", "\u2014"):
        return 0
    text = re.sub(r"^n ?[-\u2013\u2212] ?(?=\d)", "", fold(cell))
    return _number_of("failures", f"{UNIT}|fault|failure|f ?=", text)


def step_limit(cell: str) -> int | None:
    if re.fullmatch(r"none|null|no limit|unlimited|any|n/a|[-\u2013\u2014]", fold(cell)):
        return None
    if re.search(r"\d[.,]\d{3}(?!\d)", cell):
        raise Unreadable("could have decimals or thousands; write plain digits")
    return _number_of("steps", "step|round", cell)


def delay_limit(cell: str) -> int | None:
    """In milliseconds. A cell such as "1.500" may be in seconds."""
    text = re.sub(r"(?<=[\d ])(ms|msec|milliseconds)$", "", fold(cell)).strip()
    if re.search(r"\d ?[^\W\d]|[.,]\d{3}$", text):
        raise Unreadable("is not plain digits for a number of milliseconds")
    return step_limit(text)


def network_file(cell: str) -> str:
    require_result(fold(cell))
    if not fold(cell).endswith((".toml", ".csv", ".tsv", ".txt")):
        raise Unreadable("is not the name of a network file, which ends in .toml, or of a .csv file of links")
    return cell.replace("\\", "/")


def reads(read: Callable[[str], object], cell: str) -> bool:
    try:
        read(cell)
    except Unreadable:
        return False
    return True


@lru_cache(maxsize=16384)
def when(cell: str, today: date, is_end: bool = False) -> Literal["past", "ahead"] | None:
    """None unless every way to read the date agrees, and none of them may stand for "no date"."""
    if not re.fullmatch(DATE, text := fold(cell)):
        return None
    text = re.sub(r"[ t]\d\d?:.*", "", text)
    if re.fullmatch(rf"{MONTH} ([0-2]\d|3[01])", text):  # a day in any year, or a year
        return None
    now, said = (today.year, today.month, today.day), set[Literal["past", "ahead"] | None]()
    for day in _days(text):
        is_unset = day <= _LAST_ZERO if is_end else day < _FIRST_START or day in _NEVER
        is_now = day == now[: len(day)] and (is_end or day != now)
        said.add(None if is_unset or is_now else "past" if day <= now else "ahead")
    return said.pop() if len(said) == 1 else None


def _days(text: str) -> Iterator[tuple[int, ...]]:
    """Each year, month and day that a date may mean, as far as it gives them."""
    parts = (text[:4], text[4:6], text[6:]) if text.isdigit() else re.findall(r"\d{1,4}", text)
    numbers = [int(part) for part in parts if part]
    month = [index for index, name in enumerate(_MONTHS, 1) if name in text]
    *rest, last = numbers
    year_first = [numbers[0], *month, *numbers[1:]]
    orders = [year_first] if len(parts[0]) > 2 else [[last, *month, *rest], [last, *month, *rest[::-1]]]
    if all(len(part) < 3 for part in parts):
        orders = [[year + (2000 if year < 70 else 1900), *more] for year, *more in orders]
        if not month and numbers[0] > 12:
            orders.append([2000 + numbers[0], *numbers[1:]])
    for order in orders:
        with suppress(ValueError):
            date(*[*order, 1, 1][:3])
            yield tuple(order)


def yes_or_no(cell: str) -> bool:
    if fold(cell) in (*TICKS, "uniform", "required"):
        return True
    if fold(cell) in (*CROSSES, "", "none", "-"):
        return False
    require_result(fold(cell))
    raise Unreadable("is neither yes nor no")
