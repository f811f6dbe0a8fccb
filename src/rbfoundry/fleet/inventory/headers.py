"""Tells whether a row is a header, and gives its columns their roles."""

import re
from collections.abc import Mapping, Sequence
from itertools import chain, pairwise, zip_longest

from rbfoundry.fleet.inventory import cells
from rbfoundry.fleet.inventory.kinds import failure_kind
from rbfoundry.fleet.inventory.questions import Interview
from rbfoundry.fleet.inventory.reading import Table
from rbfoundry.fleet.inventory.titles import REQUIREMENTS, ROLES, sort_of, title_words
from rbfoundry.fleet.sheets.grid import Row, Sheet, fold, letter, unstressed

HEADER_SEARCH_ROWS = 60
VALUES = ("size", *REQUIREMENTS)
_ROWS_SAMPLED = 40
_CATEGORY = re.compile(  # an upper title that adds nothing to those below it
    "((broadcast|group|controller|asset|device|equipment|hardware|network|location|site"
    "|identity|identification"
    "|requirements?|details|information|data|general|addressing|resilience|fault tolerance|limits)( |$))+"
)
# For each role, the sorts of title that can have it, the surest first.
_SORTS = {
    "group": ("group", "ring", "site", "name"),
    "size": ("size",),
    "controller": ("controller", "device", "name", "host", "serial", "id"),
    **{role: (role,) for role in REQUIREMENTS},
    "status": ("status", "since", "until"),
    "address": ("ip", "address", "host"),
    "port": ("port",),
    "options": ("options",),
}


class Headers:
    def __init__(self, wanted: Mapping[str, str], interview: Interview) -> None:
        self._wanted, self._interview = wanted, interview
        self.has_links = False  # whether the workbook has a sheet of them

    def first(self, sheet: Sheet) -> tuple[int, int, Table] | None:
        """Where in `sheet.rows` the first header starts and ends, and its table."""
        for index in range(min(HEADER_SEARCH_ROWS, len(sheet.rows))):
            if found := self.at(sheet, index):
                return index, *found
        for index, row in enumerate(sheet.rows[:HEADER_SEARCH_ROWS]):  # With letters, no header is needed.
            if table := sum(map(bool, row.cells)) > 2 and self._table(sheet, Row(0, ()), sheet.rows[index:]):
                return index, index, table
        return None

    def at(self, sheet: Sheet, index: int) -> tuple[int, Table] | None:
        row, below = sheet.rows[index], sheet.rows[index + 1 : index + _ROWS_SAMPLED]
        if _has_values(row):
            return None
        alone = self._table(sheet, row, below)
        lower = below[0] if below else row
        is_next = lower.number == row.number + 1 and lower.cells != row.cells
        if is_next and not re.search(r"\d|^[-=+ |:]*$", lower.text):  # It may hold units or lower titles.
            both = self._table(sheet, joined(row, lower), below[1:])
            if both and _continues(row, lower, both, alone):
                return index + 2, both
        return (index + 1, alone) if alone else None

    def score(self, sheet: Sheet) -> int:
        found = self.first(sheet)
        return len(found[2].roles) if found else 0

    def _table(self, sheet: Sheet, header: Row, below: Sequence[Row]) -> Table | None:
        def sample(column: int) -> list[str]:
            return [cell for row in below[:_ROWS_SAMPLED] if (cell := row.cell(column))]

        table = Table(sheet, header, {}, {}, set())
        width = max(len(row.cells) for row in (header, *below[:1]))
        sorts = {column: sort_of(header.cell(column)) for column in range(width)}
        titles = {column: table.title(column) for column in sorts}
        for role, name in self._wanted.items():
            named = [one for one in sorts if fold(unstressed(header.cell(one))) == fold(unstressed(name))]
            named = named or [
                one for one in sorts if letter(one) == name.upper() and (header.cell(one) or sample(one))
            ]
            if named or name.lower() == "none":
                table.chosen.add(role)
                table.roles |= {role: named[:1]} if name.lower() != "none" else {}
        taken = {columns[0] for columns in table.roles.values()}
        for column in sorts.keys() - taken:
            answer = (self._interview.known("column", titles[column]) or "").lower()
            if answer == "ignore":
                sorts[column] = "unknown"
            elif answer in ROLES and answer not in table.chosen:
                table.roles.setdefault(answer, []).append(column)
                taken.add(column)
        table.chosen |= table.roles.keys() - {*VALUES, "status"}
        table.sorts = {column: sort for column, sort in sorts.items() if column not in taken}
        _refine(table, {column: sample(column) for column in table.sorts}, self.has_links)
        for role, fitting in _SORTS.items():
            is_by_group = "size" in table.roles or "size" in table.sorts.values()
            if role == "group" and is_by_group:
                fitting = ("group", "name", "ring", "site")
            fits = [[one for one, its in table.sorts.items() if its == sort] for sort in fitting]
            fits = fits[:2] if role == "controller" and is_by_group else fits
            best = sorted(chain(*fits)) if role == "status" else next(filter(None, fits), [])
            if role == "group":  # "Group name" goes before "Group ID".
                best.sort(key=lambda one: "name" not in title_words(titles[one]))
            if role in table.chosen:
                table.sorts |= dict.fromkeys(best if role in (*VALUES, "status") else (), "settled")
            elif best:
                for column in best[:1] if role in ("group", "controller") else best:
                    table.roles.setdefault(role, []).append(column)
                    del table.sorts[column]
        _sort_the_rest(table)
        return table if "group" in table.roles and table.roles.keys() & {"controller", *VALUES} else None


def _sort_the_rest(table: Table) -> None:
    """A title that could have named the group or the controller, and does not, gives a second name."""
    own = [title_words(table.header.cell(column)) for column in table.roles.get("controller", ())]
    is_sure = any(sort_of(table.header.cell(column)) == "group" for column in table.roles.get("group", ()))
    for column, sort in table.sorts.items():
        title = title_words(table.header.cell(column))
        is_another = title in own or re.search(r"\b(ied|rtu|plc|relay|member)\b|^(controller|ctrl)$", title)
        if sort == "ring":
            table.sorts[column] = "site" if is_sure else "group"
        elif sort in ("device", "controller") and ("controller" in table.chosen or not is_another):
            table.sorts[column] = "id"


def _refine(table: Table, samples: dict[int, list[str]], has_links: bool) -> None:
    """A few titles mean one thing or another according to their cells, or to the other titles."""
    sorts, present = table.sorts, {*table.sorts.values(), *table.roles}
    has_members = not present.isdisjoint((*_SORTS["controller"][:2], "host", "serial", "size"))
    kinds = [cell for column, sort in sorts.items() if sort == "kind" for cell in samples[column]]
    has_networks = "network" in table.roles or any(
        re.search(
            r"\b(file|toml|csv)\b",
            " ".join([title_words(table.header.cell(column)), *samples[column]]).lower(),
        )
        for column, sort in sorts.items()
        if sort == "network"
    )
    for column, sort in sorts.items():
        name, sample = title_words(table.header.cell(column)), samples[column]
        names = sum(bool(re.match(r"[^\W\d]\S* ?\d|[^\W\d]+[,;\n]", one)) for one in sample)
        if not name or (name == "n" and sample[:1] in (["0"], ["1"])):
            sorts[column] = "numbering"
        elif (
            sort == "size" and 2 * names > len(sample) and "size" not in name and "controller" not in present
        ):
            sorts[column] = "controller"
        elif sort == "name" and "group" in present and 2 * sum(map(_has_digit, sample)) < len(sample):
            sorts[column] = "site" if has_members else "unknown"  # They may be people's names.
        elif not has_networks and (sort == "network" or (sort == "delay" and not has_links)):
            sorts[column] = (
                "unknown"  # It may hold subnets, or a limit that no threshold protocol is held to.
            )
        elif sort == "quantity" and not has_members:
            sorts[column] = "size"
        elif name == "count" and present.isdisjoint(("kind", "crashes", "liars")):
            sorts[column] = "unknown"
        elif name == "count" and not has_members and "name" not in present and kinds:
            sorts[column] = "size" if all(map(_exceeds, sample, kinds)) else sort


def numbers_the_rows(values: Sequence[str]) -> bool:
    """Each is greater than the one before, or starts again at 1."""
    numbers = [int(value.rstrip(".")) if re.fullmatch(r"\d{1,9}\.?", value) else -1 for value in values]
    rises = [later > earlier or later == 1 < earlier for earlier, later in pairwise(numbers)]
    return min(numbers) >= 0 and all(rises) and (numbers[0] <= 1 or len(numbers) > 3)


def _has_digit(text: str) -> bool:
    return any(map(str.isdigit, text))


def _exceeds(count: str, kind: str) -> bool:
    """Whether the kind has a number of failures of its own, and a smaller one."""
    own = failure_kind(kind).counts if cells.reads(failure_kind, kind) else ()
    return (
        count.isdecimal()
        and cells.reads(cells.whole_number, count)
        and all(number for _, number in own)
        and 0 < sum(n or 0 for _, n in own) < int(count)
    )


def _has_values(row: Row) -> bool:
    """No header has a small number for a title, or a fault model and a number."""
    return any(cell.isdigit() and len(cell) < 4 for cell in row.cells) or (
        any(cell[:1].isdigit() and cells.reads(cells.whole_number, cell) for cell in row.cells)
        and any(cells.reads(failure_kind, cell) for cell in row.cells)
    )


def _continues(upper: Row, lower: Row, both: Table, alone: Table | None) -> bool:
    """Whether the lower row names no group, and adds a title or stands where values would."""
    group = lower.cell(both.roles["group"][0])
    values = (column for role in VALUES for column in (alone or both).roles.get(role, ()))
    adds = any(map(lower.cell, values)) or len(both.roles) > len(alone.roles if alone else ())
    return adds and (group[:1] in ("", "(", "[") or group == upper.cell(both.roles["group"][0]))


def joined(upper: Row, lower: Row) -> Row:
    """A header of two rows. An upper title spans the lower ones up to the next."""
    titles, top = [], ""
    for own, low in zip_longest(upper.cells, lower.cells, fillvalue=""):
        top, low = own or top * bool(low), low.strip("()[]")
        both = f"{top} ({low})" if top and low and low != top else top or low
        titles.append(low if low and sort_of(both) == "unknown" and _CATEGORY.fullmatch(fold(top)) else both)
    return Row(upper.number, tuple(titles))
