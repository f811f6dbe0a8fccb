"""A row of an inventory by its roles, and the rows of one group."""

import re
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import cached_property, lru_cache

from rbfoundry.core.errors import InputError
from rbfoundry.fleet.columns import Layout
from rbfoundry.fleet.sheets import Row, Sheet, fold
from rbfoundry.fleet.titles import ROLES

_BLANK = dict.fromkeys(ROLES, "")
NO_NAME = re.compile(r"|n/a|tb[dc]|unknown|unassigned|none|null|nan|[-?\u2013\u2014]+|#.*[!?]|#n/a")
DITTO = frozenset(('"', "''", "\u201d", "\u3003", "ditto", "Ditto", "same as above", "Same as above"))
FAULT_ROLES = ("kind", "count", "liars", "crashes", "uniform")
GROUP_ROLES = (*FAULT_ROLES, "budget", "steps")
"""What a group asks for, which any one of its rows may give."""
MOST_REMARKS = 1000


class Unsettled(Exception):
    """A group's rows do not settle one of its values."""


class Entry(dict[str, str]):
    """A data row: its cells by role. A role that has no column is blank."""

    __slots__ = ("doubt", "is_heading", "layout", "place", "places", "row")

    def __init__(self, layout: Layout, row: Row, place: str) -> None:
        super().__init__(_BLANK)
        for role, columns in layout.candidates.items():
            self[role] = row.cell(columns[0])
        self.layout, self.row, self.place = layout, row, place
        self.places = {layout.header.cell(column): row.cell(column) for column in layout.places}
        self.is_heading = False  # it speaks for its group, and is none of its controllers
        self.doubt: str | None = None  # why it may not be a controller of its group

    def has_column(self, role: str) -> bool:
        return role in self.layout.candidates

    @property
    def comments(self) -> dict[int, str]:
        """By column, those that a workbook attaches to the row's cells."""
        return self.layout.sheet.comments.get(self.row.number, {})

    @property
    def filled(self) -> list[str]:
        return [cell for cell in self.row.cells if cell]


@dataclass
class Listing:
    """The rows of one group. A doubt about its rows leaves the size unknown; a shifted row, every value."""

    spellings: Counter[str] = field(default_factory=Counter)
    entries: list[Entry] = field(default_factory=list)
    doubts: list[str] = field(default_factory=list)
    shifted: list[str] = field(default_factory=list)
    unclear: dict[str, str] = field(default_factory=dict)  # by role, why a blank may not mean "none"

    @cached_property
    def name(self) -> str:
        return self.spellings.most_common(1)[0][0]

    @cached_property
    def names(self) -> set[str]:
        """What a remark may call the group, folded: its name, and its id if it has both."""
        labels = {entry.row.cell(column) for entry in self.entries for column in entry.layout.other_labels}
        return set(map(fold, {self.name, *labels} - {""}))

    @property
    def members(self) -> list[Entry]:
        """The rows that should each name a controller."""
        return [entry for entry in self.entries if entry.has_column("controller") and not entry.is_heading]


def by_name(listings: list[Listing]) -> dict[str, Listing]:
    """By each folded name or id. One group's name goes before another's id."""
    ids = {name: listing for listing in listings for name in listing.names}
    return ids | {fold(listing.name): listing for listing in listings}


def rows_outside(listings: list[Listing], others: Iterable[Sheet]) -> Iterator[tuple[str, Sheet, Row]]:
    """With its place, each row of the listings' sheets that is no entry, and each row of `others`."""
    entries = [entry for listing in listings for entry in listing.entries]
    rows = {(entry.layout.sheet.name, entry.row.number) for entry in entries}
    sheets = {entry.layout.sheet.name: entry.layout.sheet for entry in entries}
    for sheet in (*sheets.values(), *others):
        for row in sheet.rows:
            if (sheet.name, row.number) not in rows and any(row.cells):
                yield f'sheet "{sheet.name}", ' * (sheet.name not in sheets) + f"row {row.number}", sheet, row


def require_few(remarks: Sequence[object]) -> None:
    """Each is compared with every group, and none may be passed over."""
    if len(remarks) > MOST_REMARKS:
        raise InputError(
            f"over {MOST_REMARKS:,} remarks outside the table speak of requirements or members; "
            "put them in the groups' own rows, or delete them"
        )


def stem(name: str) -> str:
    """What numbered names have in common: "RTU-12" and "RTU-3" are both "RTU-9"."""
    return re.sub(r"\d+", "9", name)


@lru_cache(maxsize=4096)
def shape(text: str) -> str:
    """What names of one kind have in common: "RTU-12" and "IED-3" are both "a-9"."""
    return re.sub(r"\d+", "9", re.sub(r"[^\W\d_]+", "a", text))
