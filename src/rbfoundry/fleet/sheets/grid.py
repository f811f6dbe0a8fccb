"""What a file holds, before any of it has a meaning: sheets, rows of tidy text, and notes outside cells."""

import re
import unicodedata
from dataclasses import dataclass, field
from functools import lru_cache
from typing import NamedTuple

MAX_ROWS = 250_000
MAX_COLUMNS = 256
UNCALCULATED = "#UNCALCULATED!"
"""Stands for a formula whose result was not saved with it."""

_RAISED = re.compile("([\xb2\xb3\xb9\u2070-\u2079]+)")
_STRESSED = re.compile(r"\{(?![^:{}]*(?: out|invisible|unknown|tiny|raised))[^:{}]+: ([^{}]*)\}")
_INVISIBLE = re.compile(
    r"\x1b\[[0-9;]*m|[\x00-\x08\x0e-\x1f\x7f-\x9f\xad\u200b\u200e\u200f\u202a-\u202e\u2060-\u2069\ufeff]"
)


class Look(NamedTuple):
    """How a cell is formatted, in words. Each is empty for a plain cell."""

    line: str = ""  # struck out, crossed out or invisible
    font: str = ""
    ink: str = ""
    fill: str = ""


class Row(NamedTuple):
    """A row that is not empty, under the number that a spreadsheet program shows for it."""

    number: int
    cells: tuple[str, ...]

    def cell(self, column: int) -> str:
        return self.cells[column] if column < len(self.cells) else ""

    @property
    def text(self) -> str:
        return " | ".join(filter(None, self.cells))


class Note(NamedTuple):
    """Something that a workbook holds outside its cells, such as a comment or a picture."""

    what: str
    text: str
    row: int = 0  # where it is attached; for a drawing, its last row
    columns: frozenset[int] = frozenset()  # those that a rule of conditional formatting tests


@dataclass(eq=False)
class Sheet:
    """A worksheet, or a CSV file (no name). `damage` says why the rows end early."""

    name: str
    rows: list[Row] = field(default_factory=list)
    is_hidden: bool = False
    damage: str | None = None
    separator: str | None = None
    looks: dict[int, dict[int, Look]] = field(default_factory=dict)  # by row number and column
    blank_fills: list[tuple[int, int, str]] = field(default_factory=list)  # of empty cells, by row and column
    hidden_rows: set[int] = field(default_factory=set)
    hidden_columns: set[int] = field(default_factory=set)
    formulas: dict[int, set[int]] = field(default_factory=dict)  # row numbers by column
    spans: dict[int, list[range]] = field(default_factory=dict)  # the columns of merged cells, by row number
    notes: list[Note] = field(default_factory=list)

    def place(self, row: int, column: int | None = None) -> str:
        """Such as `sheet "East", row 7, column C`."""
        parts = self.name and f'sheet "{self.name}"', row and f"row {row}"
        where = ", ".join(part for part in parts if part) or "the file"
        return where if column is None else f"{where}, column {letter(column)}"


def letter(column: int) -> str:
    """A column's name in a spreadsheet program: A, B, ... AA."""
    return (letter(column // 26 - 1) if column >= 26 else "") + chr(ord("A") + column % 26)


@lru_cache(maxsize=4096)
def tidy(text: str) -> str:
    """The text as a person sees it: no control characters, single spaces, composed accents."""
    if text.isascii() and text.isprintable():
        return " ".join(text.split())
    lines = unicodedata.normalize("NFC", _INVISIBLE.sub("", text)).splitlines()
    return "\n".join(" ".join(words) for line in lines if (words := line.split()))


@lru_cache(maxsize=4096)
def fold(text: str) -> str:
    """A form that is equal for spellings that differ only in case, width or a full stop at the end."""
    if not text.isascii():
        parts = _RAISED.split(text)  # A raised digit must not become part of a number.
        parts[::2] = [unicodedata.normalize("NFKC", part) for part in parts[::2]]
        text = "".join(parts)
    return text.casefold().replace("\n", " ").rstrip(". ")


def unstressed(text: str) -> str:
    """A text of mixed formats without the marks for weight and colour, as in "{bold: Group} name"."""
    return tidy(_STRESSED.sub(r" \1", text)) if "{" in text else text


def quoted(text: str) -> str:
    text = text.replace("\n", " ")
    return f'"{text}"' if len(text) <= 120 else f'"{text[:117]}..."'


def word_set(text: str) -> frozenset[str]:
    return frozenset(text.split())
