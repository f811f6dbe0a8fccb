"""What the steps of reading an inventory share: the options, a table, its rows, and the open questions."""

import re
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from itertools import pairwise, zip_longest
from statistics import median_low
from typing import Literal, NamedTuple

from rbfoundry.fleet.inventory.cells import CROSSES, fault_count, reads, step_limit
from rbfoundry.fleet.inventory.claims import Claims
from rbfoundry.fleet.inventory.kinds import Both
from rbfoundry.fleet.inventory.questions import Interview, Key
from rbfoundry.fleet.inventory.shapes import IN_SERVICE, NOT_IN_SERVICE, PLACEHOLDER, unnumbered
from rbfoundry.fleet.inventory.titles import IDENTIFIERS, PLACES, title_words
from rbfoundry.fleet.sheets.grid import Row, Sheet, fold, letter, quoted, tidy

OUT = "row not in service"
_SHOWN = 3
_ONE_BY_ONE = {"values": "ask about each, now and in later files"}
_COUNT_OR_SKIP = {"count": "all such rows are counted, now and later", "skip": "all such rows are left out"}


@dataclass(frozen=True)
class ReadOptions:
    """What the engineer settles where the file does not. An option goes before an answer."""

    columns: Mapping[str, str] = field(default_factory=dict)
    sheets: tuple[str, ...] = ()
    meanings: Mapping[str, str] = field(default_factory=dict)
    both: Both | None = None
    inactive: Literal["skip", "count"] | None = None
    signed: bool = False  # whether protocols may rely on the origin's signature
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
    titles_elsewhere: set[str] = field(default_factory=set)  # those of the file's other tables
    is_merged: bool = False  # a CSV file that names each group once, as merged cells are saved
    breaks: list[int] = field(default_factory=list)  # the rows of the headings and totals between its parts
    repeats: list[int] = field(default_factory=list)  # the rows in which its header stands again
    site_column: int | None = None  # the one that puts its controllers at the ends of links
    decimal_signs: dict[int, str | None] = field(default_factory=dict)  # of the columns that need one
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

    def may_span(self, entry: "Entry", column: int, is_answered: bool = False) -> "Entry | None":
        """The entry above whose cell may have been merged over this one's, as a CSV file cannot show.

        It makes no difference if that cell says "none". A group that repeats it row by row merges nothing.
        """
        above = self.filled_above(entry, column) if self.sheet.separator is not None else None
        if not above or is_answered:
            return above
        cell, before = above.row.cell(column), self.filled_above(above, column)
        is_repeated = before and (before.group, before.row.number + 1, before.row.cell(column)) == (
            above.group,
            above.row.number,
            cell,
        )
        return None if is_repeated or _says_none(cell) else above

    def has_header_between(self, above: "Entry", below: "Entry") -> bool:
        return bisect_left(self.repeats, above.row.number) < bisect_left(self.repeats, below.row.number)

    def parts(self, above: "Entry", below: "Entry") -> bool:
        """Whether its header stands between two entries, or more other rows than between most."""
        return self.has_header_between(above, below) or above.row.number in self._rows_above_gaps

    @cached_property
    def _rows_above_gaps(self) -> set[int]:
        gaps = {above: below - above for above, below in pairwise(entry.row.number for entry in self.entries)}
        usual = median_low(gaps.values() or [1])
        return {number for number, gap in gaps.items() if gap > usual}

    @cached_property
    def ends(self) -> frozenset[str]:
        """The folded names at which the rows of a table of links end."""
        return frozenset(fold(entry[end]) for entry in self.entries for end in ("from", "to"))

    @cached_property
    def row_numbers(self) -> list[int]:
        """The columns that only count its rows. Numbers that start again count something else."""
        rows = [entry.row for entry in self.entries]
        numbering = (column for column, sort in self.sorts.items() if sort == "numbering")
        numbers = {column: list(filter(None, (row.cell(column) for row in rows))) for column in numbering}
        return [column for column, cells in numbers.items() if len(set(cells)) == len(cells)]

    @cached_property
    def places(self) -> list[int]:
        return [column for column, sort in self.sorts.items() if sort in PLACES]

    @cached_property
    def locations(self) -> list[int]:
        """The columns that may name a site, or only a spot within one."""
        titles = {column: title_words(self.title(column)).split() for column in self.sorts}
        return [column for column, words in titles.items() if "location" in words or "building" in words]

    @cached_property
    def identifiers(self) -> dict[int, str]:
        """The titles of the columns in which no two controllers have the same value."""
        columns = [column for column, sort in self.sorts.items() if sort in (*IDENTIFIERS, "name")]
        return {column: self.title(column) for column in columns + self.roles.get("address", [])}

    @cached_property
    def naming(self) -> int:
        """The column that says what a row is."""
        return (self.roles.get("controller") or self.roles.get("from") or self.roles["group"])[0]


def _says_none(cell: str) -> bool:
    if fold(cell) in CROSSES or PLACEHOLDER.fullmatch(fold(cell)) or re.match("(0|zero|no) ", fold(cell)):
        return True
    return any(reads(read, cell) and not read(cell) for read in (step_limit, fault_count))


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
    is_active: bool = False  # A column says that it is in service.

    def __getitem__(self, role: str) -> str:
        columns, cells = self.table.roles.get(role), self.row.cells
        return cells[columns[0]] if columns and columns[0] < len(cells) else ""

    @property
    def owner(self) -> str:
        """The names that a cell of this row may repeat: its group's and its place's."""
        return unnumbered(" ".join([self.name, *map(self.row.cell, self.table.places)]))

    @property
    def values(self) -> list[str]:
        """The cells that are read."""
        columns = sorted({column for its in self.table.roles.values() for column in its})
        return list(filter(None, map(self.row.cell, columns)))

    def place(self, column: int | None = None) -> str:
        return self.table.sheet.place(self.row.number, column)


class Doubt(NamedTuple):
    """A question whose only answer confirms what was read."""

    key: Key
    place: str
    text: str
    choices: Mapping[str, str]
    groups: Sequence[str]


def examples(texts: Sequence[str]) -> str:
    more = f" and {len(texts) - _SHOWN:,} more" if len(texts) > _SHOWN else ""
    return ", ".join(map(quoted, texts[:_SHOWN])) + more


class Reading:
    def __init__(self, options: ReadOptions, interview: Interview, claims: Claims) -> None:
        self.options, self.interview, self.claims = options, interview, claims
        meanings = {fold(tidy(words)): fold(meaning) for words, meaning in options.meanings.items()}
        self.meanings = {
            words: meaning
            for words, meaning in meanings.items()
            if IN_SERVICE.fullmatch(meaning) or NOT_IN_SERVICE.fullmatch(meaning) or meaning in ("yes", "no")
        }
        """Those that give a status. They say nothing of a failure kind, nor the others of a status."""
        self.kind_meanings = {words: its for words, its in meanings.items() if words not in self.meanings}
        self.holders: dict[str, set[tuple[str, bool]]] = defaultdict(set)
        """For the words of each meaning, the titles over them, and whether each is that of a status."""
        self.ask = interview.ask
        self.on_networks: set[str] = set()
        """The groups with a network file. That lists just their controllers, so confirms them."""
        self.sites: dict[str, frozenset[str]] = {}
        """For each group on a network, the sites that its file or its links name."""

    def find_meanings(self, table: Table) -> None:
        read = {column: role for role, columns in table.roles.items() for column in columns}
        for column, values in enumerate(table.columns) if self.meanings else ():
            if read.get(column) in (None, "status"):
                for words in self.meanings.keys() & map(fold, set(values)):
                    self.holders[words].add((fold(table.title(column)), column in read))

    def confirm(self, key: Key, summary: str, meaning: str, doubts: Sequence[Doubt]) -> None:
        """Asks about each doubt. If several are open, one question for all goes first, under `key`."""
        fresh = {one.key[1]: one for one in doubts[::-1] if not self.interview.known(*one.key)}
        is_shared = len(fresh) > 1 or bool(self.interview.known(*key))
        text, choices = f"{summary}: {examples(list(fresh)[::-1])}.", _ONE_BY_ONE | {"any": meaning}
        for one in doubts:
            is_own = not is_shared or self.interview.known(*one.key)
            if is_own or self.ask(key, one.place, text, choices, one.groups) == "values":
                self.ask(*one)

    def one_by_one(self, key: Key, odd: Sequence[tuple[str, Entry]], text: str, meaning: str) -> bool:
        """Whether to ask about each odd name. If there are several, one question for all goes first."""
        texts = list(dict(odd))
        if not texts or (len(texts) == 1 and not self.interview.known(*key)):
            return True
        choices = _ONE_BY_ONE | {"any": meaning}
        return self.ask(key, odd[0][1].place(), f"{text}: {examples(texts)}.", choices) == "values"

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
