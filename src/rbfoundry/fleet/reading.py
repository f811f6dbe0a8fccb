"""What the steps of reading an inventory share: the options, a table, its rows, and the open questions."""

from bisect import bisect_left
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from functools import cached_property
from itertools import zip_longest
from typing import Literal

from rbfoundry.fleet.cells import Both
from rbfoundry.fleet.claims import Claims
from rbfoundry.fleet.grid import Row, Sheet, fold, letter, tidy
from rbfoundry.fleet.labels import IN_SERVICE, NOT_IN_SERVICE
from rbfoundry.fleet.questions import Interview, Key

OUT = "row not in service"
_COUNT_OR_SKIP = {"count": "such rows are read like the others", "skip": "such rows are left out"}


@dataclass(frozen=True)
class ReadOptions:
    """What the engineer settles where the file does not. An option goes before an answer."""

    columns: Mapping[str, str] = field(default_factory=dict)
    sheets: tuple[str, ...] = ()
    meanings: Mapping[str, str] = field(default_factory=dict)
    both: Both | None = None
    inactive: Literal["skip", "count"] | None = None
    rosters: bool = False  # for a rollout: every controller must then have an address
    answers: Mapping[Key, str] = field(default_factory=dict)  # from the mapping file


@dataclass(eq=False)
class Table:
    """A header and the rows under it. A column has a role, or else a sort that says what it may hold."""

    sheet: Sheet
    header: Row
    roles: dict[str, list[int]]
    sorts: dict[int, str]
    chosen: set[str]  # the roles that the engineer gave a column, or none
    entries: list["Entry"] = field(default_factory=list)
    is_merged: bool = False  # a CSV file that names each group once, as merged cells are saved
    _filled: dict[int, list["Entry"]] = field(default_factory=dict)

    def title(self, column: int) -> str:
        """A title that stands twice is told apart by a number."""
        title = self.header.cell(column)
        earlier = self.header.cells[:column].count(title)
        return f"{title} ({earlier + 1})" if title and earlier else title or f"column {letter(column)}"

    @cached_property
    def columns(self) -> list[tuple[str, ...]]:
        """The cells of the entries, once they are all known."""
        return list(zip_longest(*(entry.row.cells for entry in self.entries), fillvalue=""))

    def filled_above(self, entry: "Entry", column: int) -> "Entry | None":
        if column not in self._filled:
            self._filled[column] = [one for one in self.entries if one.row.cell(column)]
        index = bisect_left(self._filled[column], entry.row.number, key=lambda one: one.row.number)
        return self._filled[column][index - 1] if index else None

    @cached_property
    def naming(self) -> int:
        """The column that says what a row is."""
        return (self.roles.get("controller") or self.roles["group"])[0]


@dataclass(eq=False, slots=True)
class Entry:
    """A row of a table. It gives a controller, or speaks for its whole group."""

    table: Table
    row: Row  # with ditto marks replaced
    name: str  # its group's
    group: str  # the same, folded
    fate: str
    controllers: int = 0
    is_in_question: bool = False

    def __getitem__(self, role: str) -> str:
        columns, cells = self.table.roles.get(role), self.row.cells
        return cells[columns[0]] if columns and columns[0] < len(cells) else ""

    def place(self, column: int | None = None) -> str:
        return self.table.sheet.place(self.row.number, column)


class Reading:
    def __init__(self, options: ReadOptions, interview: Interview, claims: Claims) -> None:
        self.options, self.interview, self.claims = options, interview, claims
        self.meanings = {fold(tidy(words)): meaning for words, meaning in options.meanings.items()}
        self.ask = interview.ask

    def count_or_skip(
        self,
        key: Key,
        entries: Iterable[Entry],
        column: int | None,
        text: str,
        words: str,
        is_out: bool = False,
        touched: Iterable[str] | None = (),
    ) -> None:
        """Settles whether rows are in service.

        `--meaning` knows them by `words`, and `--inactive` applies if `is_out`. The question touches their
        groups and those of `touched`, or all if that is None.
        """
        meaning = fold(self.meanings.get(fold(words), ""))
        option = self.options.inactive if is_out or NOT_IN_SERVICE.fullmatch(meaning) else None
        for entry in () if IN_SERVICE.fullmatch(meaning) else entries:
            groups = None if touched is None else (entry.group, *touched)
            answer = option or self.ask(key, entry.place(column), text, _COUNT_OR_SKIP, groups)
            entry.is_in_question |= answer is None
            if answer == "skip":
                entry.fate = OUT
