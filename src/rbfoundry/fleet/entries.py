"""Sorts the rows under a header into groups, and sets aside totals, remarks and repeated headers."""

import re
from collections import Counter
from dataclasses import dataclass, field
from functools import cached_property
from itertools import pairwise

from rbfoundry.fleet.columns import ROLES, Layout
from rbfoundry.fleet.sheets import Row, fold

_BLANK = dict.fromkeys(ROLES, "")
NO_NAME = re.compile(r"|n/a|tb[dc]|unknown|unassigned|none|null|nan|[-?\u2013\u2014]+|#.*[!?]|#n/a")
_DITTO = frozenset(('"', "''", "\u201d", "\u3003", "ditto", "Ditto", "same as above", "Same as above"))
_TOTAL_WORD = r"(?:(?:grand|sub|group|fleet)[ -]?)?totals?|sum|summe|gesamt"
_ONLY_TOTAL = re.compile(rf"(?:{_TOTAL_WORD}):?")
# A spreadsheet program's own subtotals are called "North Count" and "Grand Count".
_MENTIONS_TOTAL = re.compile(rf"\b(?:{_TOTAL_WORD})\b|\scount$|^count\b")
_TALLY = re.compile(r"\d+ (?:controller|node|device|unit|relay|ied|rtu)s?")


class Unsettled(Exception):
    """A group's rows do not settle one of its values."""


class Entry(dict[str, str]):
    """A data row: its cells by role. A role that has no column is blank."""

    __slots__ = ("is_heading", "layout", "place", "row")

    def __init__(self, layout: Layout, row: Row, place: str) -> None:
        super().__init__(_BLANK)
        for role, columns in layout.candidates.items():
            self[role] = row.cell(columns[0])
        self.layout, self.row, self.place = layout, row, place
        self.is_heading = False  # it names a group whose controllers are all on the rows below

    def has_column(self, role: str) -> bool:
        return role in self.layout.candidates


@dataclass
class Listing:
    """The rows of one group. A doubt about its rows leaves the size unknown; a shifted row, every value."""

    spellings: Counter[str] = field(default_factory=Counter)
    entries: list[Entry] = field(default_factory=list)
    doubts: list[str] = field(default_factory=list)
    shifted: list[str] = field(default_factory=list)

    @cached_property
    def name(self) -> str:
        return self.spellings.most_common(1)[0][0]


def sort_rows(layouts: list[Layout], notes: list[str]) -> list[Listing]:
    """The groups in order of first appearance. Each row that is left out gets a line in `notes`."""
    listings: dict[str, Listing] = {}
    for layout in layouts:
        prefix = f'sheet "{layout.sheet.name}", ' if len(layouts) > 1 else ""
        entries = _data_entries(_entries(layout, prefix, notes), notes)
        _fill_from_above(entries)
        _assign(entries, listings, notes)
    return list(listings.values())


def _entries(layout: Layout, prefix: str, notes: list[str]) -> list[Entry]:
    entries = []
    for row in layout.sheet.rows[layout.header.number :]:
        if again := layout.restarted_at(row):
            again.require_unambiguous()
            layout = again
            notes.append(f"{prefix}row {row.number} is a header again, for the rows below it")
        elif any(row.cells):
            entries.append(Entry(layout, row, f"{prefix}row {row.number}"))
    return entries


def _fill_from_above(entries: list[Entry]) -> None:
    """Ditto marks, and the blanks that a region's merged cell leaves in a CSV file."""
    repeats = any(
        above["region"] and above["region"] == entry["region"] for above, entry in pairwise(entries)
    )
    for above, entry in pairwise(entries):
        if not _DITTO.isdisjoint(entry.row.cells):
            entry.update({role: above[role] for role, cell in entry.items() if cell in _DITTO})
        if not entry["region"] and (not repeats or "region" in entry.layout.overrides):
            entry["region"] = above["region"]


def _data_entries(entries: list[Entry], notes: list[str]) -> list[Entry]:
    kept = []
    last_full = next((i for i in reversed(range(len(entries))) if _filled(entries[i]) > 1), -1)
    for index, entry in enumerate(entries):
        # A short name right under the table is a group whose values are missing, not a remark.
        adjoins = (
            index == last_full + 1 and index > 0 and entry.row.number == entries[index - 1].row.number + 1
        )
        if adjoins and re.fullmatch(r"\w[\w-]*( [\w-]+)?", entry["group"]):
            last_full = index
        if what := _not_data(entry, is_first=index == 0, is_below_table=index > last_full):
            notes.append(
                f'{entry.place} ("{next(filter(None, entry.row.cells))[:40]}") is left out as {what}'
            )
        else:
            kept.append(entry)
    return kept


def _filled(entry: Entry) -> int:
    return len(entry.row.cells) - entry.row.cells.count("")


def _not_data(entry: Entry, is_first: bool, is_below_table: bool) -> str | None:
    group, controller = fold(entry["group"]), fold(entry["controller"])
    if _ONLY_TOTAL.fullmatch(group) or _ONLY_TOTAL.fullmatch(controller) or _TALLY.fullmatch(controller):
        return "a total"
    if not entry["kind"]:
        first = fold(next(filter(None, entry.row.cells)))
        names_a_controller = re.search(r"[^\W\d]", controller) and not _MENTIONS_TOTAL.search(controller)
        if not names_a_controller and any(map(_MENTIONS_TOTAL.search, (group, controller, first))):
            return "a total"
        if not group and not controller:
            return "a remark or total"
    if is_first and not re.search(r"\d", "".join(entry.row.cells)) and group[:1] in ("", "(", "[", "-"):
        return "a row of units"
    if is_below_table and (not controller or controller.count(" ") > 1 or not re.search(r"\w", controller)):
        return "a remark"
    return None


def _assign(entries: list[Entry], listings: dict[str, Listing], notes: list[str]) -> None:
    fills_down = _names_each_group_once(entries)
    if fills_down:
        notes.append(
            "each group is named on its first row only, so rows with no group belong to the one above"
        )
    has_headings = fills_down and not any(entry["group"] and entry["controller"] for entry in entries)
    lengths = Counter(len(entry.row.cells) for entry in entries)
    usual_length = lengths.most_common(1)[0][0] if entries else 0
    above: Listing | None = None
    strays: list[Entry] = []
    for entry in entries:
        if name := _group_name(entry):
            key = fold(name)
            listing = above = listings[key] = listings.get(key) or Listing()
            listing.spellings[name] += 1
            _doubt(listing, strays)
            strays = []
        elif fills_down and above is not None and not entry["group"]:
            listing = above
        else:
            listing = listings[f"\0{entry.place}"] = Listing(Counter([f"({entry.place})"]))
            listing.doubts.append(f"{entry.place} names no group")
            if entry.has_column("controller"):
                strays.append(entry)
                _doubt(above, [entry])
        entry.is_heading = has_headings and bool(name)
        listing.entries.append(entry)
        width = len(entry.layout.header.cells)
        if any(entry.row.cells[width:]) or len(entry.row.cells) > max(width, usual_length):
            listing.shifted.append(
                f"{entry.place} has more cells than the header; "
                "put quotes around a value that holds the separator"
            )


def _group_name(entry: Entry) -> str | None:
    """A region is part of the name only if the engineer chose its column."""
    if NO_NAME.fullmatch(fold(entry["group"])):
        return None
    qualifies = entry["region"] and "region" in entry.layout.overrides
    return f"{entry['region']} / {entry['group']}" if qualifies else entry["group"]


def _doubt(listing: Listing | None, strays: list[Entry]) -> None:
    if listing is not None and strays:
        listing.doubts.append(f"{strays[0].place} names no group, and may belong to this one")


def _names_each_group_once(entries: list[Entry]) -> bool:
    """Whether the group column looks like merged cells saved as CSV: each name, then blanks."""
    if not entries or not entries[0].has_column("controller"):
        return False
    named = [bool(entry["group"]) for entry in entries]
    repeats = any(
        this["group"]
        and fold(this["group"]) == fold(following["group"])
        and this.row.cells != following.row.cells
        for this, following in pairwise(entries)
    )
    return named[0] and not repeats and named.count(False) >= named.count(True)
