"""Finds the header rows of an inventory, and which column holds what."""

import re
from collections.abc import Mapping
from dataclasses import dataclass
from functools import cached_property
from itertools import islice, pairwise, zip_longest

from rbfoundry.core.errors import InputError
from rbfoundry.fleet import cells
from rbfoundry.fleet.sheets import Row, Sheet, fold
from rbfoundry.fleet.titles import (
    HISTORY,
    NUMBERS,
    REGION,
    ROLES,
    SITE,
    concern,
    has_remark,
    is_qualified_ip,
    labelled_thing,
    plain_name,
    ranks,
)

HEADER_SEARCH_ROWS = 60

_ADVISORY = ("status", "region", "address", "port")  # a search needs none, so a second one does not stop it
_ROWS_SAMPLED = 40
_MAY_COUNT = re.compile(rf"\b({cells.UNIT}s|qty|quantity|installed|fitted|total|how many)\b|^(no|number)\b.")


@dataclass(frozen=True, eq=False)
class Layout:
    """A header row, and for each role the columns whose names fit it best."""

    sheet: Sheet
    header: Row  # for a header of two rows, their titles joined, under the lower one's number
    candidates: Mapping[str, list[int]]
    overrides: Mapping[str, str]  # those that this header can meet

    def column(self, role: str) -> int | None:
        found = self.candidates.get(role)
        return found[0] if found else None

    def sample(self, column: int) -> list[str]:
        start = self.header.number
        return [row.cell(column) for row in self.sheet.rows[start : start + _ROWS_SAMPLED]]

    def restarted_at(self, row: Row) -> "Layout | None":
        """The layout from `row` on, if that is a header too. Its columns may have another order or name."""
        filled = [cell for cell in row.cells if cell]
        if len(filled) < 2 or any(
            cell[0].isdigit() and fold(cell) not in self.written_titles for cell in filled
        ):
            return None
        shared = len(self.written_titles.intersection(map(fold, filled)))
        if shared < 2 and sum(not cell[-1].isdigit() and bool(ranks(cell)) for cell in filled) < 3:
            return None
        # A column that was chosen by its letter keeps its title, wherever it now stands.
        moved = {role: title for role, title in self.chosen.items() if title in row.cells}
        overrides = {role: moved.get(role, wanted) for role, wanted in self.overrides.items()}
        again = _layout(self.sheet, row, overrides, is_strict=False)
        is_header = again and (shared > 1 or again.coverage >= max(3, self.coverage))
        return again if is_header else None

    def holds_a_requirement(self, row: Row) -> bool:
        """Whether the row has a failure kind or a number in two columns that should, as no title does."""
        readers = {"kind": cells.failure_kind} | dict.fromkeys(NUMBERS, cells.fault_count)
        return sum(cells.reads(read, row.cell(self.column(role))) for role, read in readers.items()) > 1

    @cached_property
    def written_titles(self) -> set[str]:
        written = self.sheet.rows[max(self.header.number - 2, 0) : self.header.number]
        is_joined = written and written[-1] != self.header
        return {fold(cell) for cell in (written[0] if is_joined else self.header).cells if cell}

    @cached_property
    def chosen(self) -> dict[str, str]:
        """The title of each role's column."""
        return {role: self.header.cell(self.column(role)) for role in ROLES if role in self.candidates}

    @cached_property
    def counted(self) -> set[str]:
        """The roles of failures whose columns hold a number that is no tick."""
        columns = {role: self.column(role) for role in ("count", "crashes", "liars")}
        rows = self.sheet.rows[self.header.number :]
        return {
            role for role, one in columns.items() if any(re.fullmatch("[2-9]", row.cell(one)) for row in rows)
        }

    @cached_property
    def valued(self) -> set[int]:
        """The columns that name a group or give one of its values."""
        return {columns[0] for role, columns in self.candidates.items() if role != "status"}

    @cached_property
    def unread(self) -> dict[int, str | None]:
        """The columns that have no role, each with any unsettled role that it seems to concern."""
        used = self.valued.union(self.candidates.get("status", ()))
        return {
            index: None if role in self.overrides or _numbers_the_rows(self, index) else role
            for index, title in enumerate(self.header.cells)
            if index not in used
            for role in [concern(title)]
        }

    @cached_property
    def other_labels(self) -> list[int]:
        """The columns that are not read, and give a group's id beside its name, or the reverse."""
        thing = labelled_thing(self.chosen["group"])
        return [index for index in self.unread if thing and labelled_thing(self.header.cell(index)) == thing]

    @cached_property
    def places(self) -> list[int]:
        """The region's column, and every other that names a region or a site."""
        others = [
            index
            for index in self.unread
            if "region" in ranks(title := self.header.cell(index))
            and re.match(f"{REGION}|{SITE}", plain_name(title))
        ]
        return [*self.candidates.get("region", [])[:1], *others]

    @property
    def coverage(self) -> int:
        """How many of a group's name, size, failure kind and budget this sheet can give."""
        needs = (
            {"group"},
            {"controller", "size", "count"},
            {"kind", "crashes", "liars", "count"},
            {"budget"},
        )
        return sum(not need.isdisjoint(self.candidates) for need in needs)

    def require_unambiguous(self) -> None:
        self._require_one_table()
        for role, found in self.candidates.items():
            if len(found) > 1 and role not in _ADVISORY and not (role in NUMBERS and self._agree(found)):
                names = " and ".join(f'"{self.header.cell(index)}" ({letter(index)})' for index in found)
                raise InputError(
                    f"row {self.header.number}: columns {names} could each hold the {role}; "
                    f"choose one with --column {role}={letter(found[0])}"
                )

    def _require_one_table(self) -> None:
        """A list that is printed in two halves has its titles twice."""
        titles, group = list(map(fold, self.header.cells)), self.candidates["group"][0]
        twins = [column for column, title in enumerate(titles) if title and title == titles[group]]
        if len(twins) > 1 and all(titles.count(fold(title)) > 1 for title in self.chosen.values()):
            raise InputError(
                f"row {self.header.number}: tables stand side by side, with groups in the columns "
                f"{' and '.join(map(letter, twins))}; move one below the other"
            )

    def _agree(self, columns: list[int]) -> bool:
        rows = self.sheet.rows[self.header.number :]
        return all(len(set(map(row.cell, columns))) == 1 for row in rows if self.holds_a_requirement(row))


def letter(index: int) -> str:
    """A column's name in a spreadsheet program: A, B, ... AA."""
    return (letter(index // 26 - 1) if index >= 26 else "") + chr(ord("A") + index % 26)


def find_layout(sheet: Sheet, overrides: Mapping[str, str], is_strict: bool = True) -> Layout | None:
    """The row near the top that names the most columns, a group column among them.

    If it `is_strict`, the row must have every column of `overrides`.
    """
    top = islice((row for row in sheet.rows if any(row.cells)), HEADER_SEARCH_ROWS)
    layouts = [layout for row in top if (layout := _layout(sheet, row, overrides, is_strict))]
    if layouts and (first := layouts[0]).holds_a_requirement(first.header):
        # The columns were given by their letters, and the file has no header.
        letters = Row(first.header.number - 1, tuple(map(letter, range(len(first.header.cells)))))
        given = {role: found for role, found in first.candidates.items() if role in overrides}
        if "group" in given:
            return Layout(sheet, letters, given, first.overrides)
    headers = [layout for layout in layouts if not layout.holds_a_requirement(layout.header)]
    return max(headers, key=lambda layout: len(layout.candidates), default=None)


def _layout(sheet: Sheet, row: Row, overrides: Mapping[str, str], is_strict: bool) -> Layout | None:
    layout = _by_titles(sheet, row, overrides, is_strict)
    below = sheet.rows[row.number] if layout and row.number < len(sheet.rows) else None
    if not layout or not below or not _continues(layout, below):
        return layout
    titles, top = [], ""
    for column, (own, lower) in enumerate(zip_longest(row.cells, below.cells, fillvalue="")):
        top = own or top * bool(lower)  # A title may span several of the lower row's.
        lower = lower.strip("()[]")
        spans = below.cell(column + 1) and not row.cell(column + 1)
        stands_alone = not top or (not own and ranks(lower)) or (spans and ranks(lower) and not ranks(top))
        titles.append(lower if stands_alone else f"{top} ({lower})" if lower and lower != top else top)
    # The engineer names a column by its upper title.
    letters = {role: letter(layout.candidates[role][0]) for role in layout.overrides if role in layout.chosen}
    return _by_titles(sheet, Row(below.number, tuple(titles)), {**overrides, **letters}, is_strict) or layout


def _continues(layout: Layout, row: Row) -> bool:
    """Whether the row under a header holds units or lower titles."""
    group, controller = (row.cell(layout.column(role)) for role in ("group", "controller"))
    numbers = [row.cell(layout.column(role)) for role in NUMBERS]
    years = {cell for cell in row.cells if re.fullmatch(r"20\d\d([/-]\d+)?", cell)}
    if len(years) > 1:
        numbers = ["year" if cell in years else cell for cell in numbers]
    return (
        all(cell[:1] in ("", "(", "[", "-") for cell in (group, controller))
        and not any(cells.reads(cells.fault_count, cell) for cell in numbers)
        and any(re.search(r"[^\W\d]|[$€£¥%]", cell) and len(cell) < 30 for cell in numbers)
    )


def _by_titles(sheet: Sheet, row: Row, overrides: Mapping[str, str], is_strict: bool) -> Layout | None:
    found: dict[str, list[int]] = {}
    met = {role: "none" for role, wanted in overrides.items() if wanted.lower() == "none"}
    filled = [index for index, cell in enumerate(row.cells) if cell]
    for role, wanted in overrides.items():
        if role in met:
            continue
        if named := [index for index in filled if fold(row.cells[index]) == fold(wanted)] or [
            index for index in filled if letter(index) == wanted.upper()
        ]:
            found[role], met[role] = named, wanted
        elif is_strict:
            return None
    layout = Layout(sheet, row, found, met)
    for role in ROLES:
        taken = {index for indexes in found.values() for index in indexes}
        fits = {
            index: rank
            for index in filled
            if (rank := ranks(row.cells[index]).get(role)) is not None
            and index not in taken
            and not (role in ("crashes", "liars") and rank == HISTORY and "kind" in found)
            and not _numbers_the_rows(layout, index)
        }
        if fits and role not in met:
            best = [index for index, rank in fits.items() if rank == min(fits.values())]
            if role == "address" and is_qualified_ip(row.cells[best[0]]):
                best += [one for one in fits.keys() - best if " " not in "".join(layout.sample(one))]
            if role in NUMBERS:  # "Budget (corrected)" beside "Budget" objects wherever it differs.
                best = [index for index in best if not has_remark(row.cells[index])] or best
            is_tied = role in NUMBERS and len(best) > 1  # "Units" may hold no number at all
            counting = [one for one in best if is_tied and re.search(r"\d", "".join(layout.sample(one)))]
            found[role] = counting or best
        if "group" not in found:
            return None
    if found.keys().isdisjoint(("controller", "size")) and "controller" not in met:
        found |= _named_rows(layout)
    return layout if len(found) > 1 else None


def _named_rows(layout: Layout) -> dict[str, list[int]]:
    """Where groups have several rows and nothing else may count them, numbered names are the controllers'."""
    taken = {index for indexes in layout.candidates.values() for index in indexes}
    titles = {index: plain_name(one) for index, one in enumerate(layout.header.cells) if index not in taken}
    named = [index for index, title in titles.items() if title in ("name", "title")][:1]
    if not named or any(
        _MAY_COUNT.search(title) and any(re.fullmatch("[2-9]", cell) for cell in layout.sample(index))
        for index, title in titles.items()
    ):
        return {}
    groups = set(layout.sample(layout.candidates["group"][0])) - {""}
    names = {name for name in layout.sample(named[0]) if re.search(r"\d", name)}
    return {"controller": named} if len(names) >= 2 * len(groups) > 0 else {}


def _numbers_the_rows(layout: Layout, column: int) -> bool:
    """Whether a column that is called just "#", "Number" or "N" gives each row its number."""
    name = plain_name(layout.header.cell(column))
    if name not in ("n", "number"):
        return False
    numbers = [int(cell.rstrip(".")) for cell in layout.sample(column) if re.fullmatch(r"\d{1,9}\.?", cell)]
    rises = [later - earlier == 1 for earlier, later in pairwise(numbers)]
    counts_up = len(rises) > 1 and 3 * sum(rises) > 2 * len(rises)
    leads = column < (layout.column("group") or 0)
    if name == "n":
        return numbers[:1] in ([0], [1]) or (leads and counts_up)
    follows_the_kind = column - 1 == layout.column("kind")
    return leads or counts_up or (not follows_the_kind and numbers in ([1], [1, 2]))
