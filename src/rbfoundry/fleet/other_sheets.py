"""What the sheets that are not read may still say of the groups that are."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import replace

from rbfoundry.core.model import MAX_NODES
from rbfoundry.fleet import cells
from rbfoundry.fleet.columns import HEADER_SEARCH_ROWS, Layout, find_layout
from rbfoundry.fleet.entries import stem
from rbfoundry.fleet.sheets import Row, Sheet, fold
from rbfoundry.fleet.titles import concern, is_limit, ranks

_ABOUT_OTHER_TIMES = re.compile(
    r"\b(old|archiv|histor|log|change|previous|retired|decom|removed|spare|stock|planned|example|incident)"
)
_OF_NOTES = re.compile(r"(general |design )?(notes?|remarks?|comments?|assumptions)")
_OF_OTHERS_TOO = {"all", "every", "each", "except", "other", "others"}
_OF_THE_GONE = re.compile(rf"(decommissioned|retired|removed|scrapped)( ({cells.UNIT}s|equipment|\d+))*")
_LABELS = ("controller", "group")
_NAME_WORDS = 4


def find_asides(sheets: list[Sheet], read: list[Layout], are_chosen: bool) -> list[Sheet]:
    """The sheets that hold notes or a legend.

    If those to read `are_chosen`, the other tables are left out, and so are the notes on their groups alone.
    """
    own = {layout.sheet.name for layout in read}
    others = [sheet for sheet in sheets if sheet.name and sheet.name not in own and not sheet.hidden]
    tables = {sheet.name: layout for sheet in others if (layout := find_layout(sheet, {}))}
    asides = [
        sheet
        for sheet in others
        if not _ABOUT_OTHER_TIMES.search(name := fold(sheet.name or ""))
        and (_OF_NOTES.fullmatch(name) or all(sum(map(bool, row.cells)) < 3 for row in sheet.rows))
        and not (are_chosen and sheet.name in tables and not _OF_NOTES.fullmatch(name))
    ]
    if not are_chosen:
        return asides
    inventories = [layout for layout in tables.values() if layout.coverage > 2]
    ours, theirs = (set().union(*map(_group_names, some)) for some in (read, inventories))

    def is_ours(row: Row) -> bool:
        words = re.findall(r"\w+", fold(" ".join(row.cells)))
        said = {" ".join(words[i : i + 1 + k]) for i in range(len(words)) for k in range(_NAME_WORDS)}
        return said.isdisjoint(theirs) or not said.isdisjoint(ours | _OF_OTHERS_TOO)

    return [replace(sheet, rows=list(filter(is_ours, sheet.rows))) for sheet in asides]


def lists_of_the_gone(sheets: list[Sheet], read: list[Layout]) -> list[Sheet]:
    """For each sheet such as "Decommissioned": as remarks, its rows that name a controller that is read."""
    own = {layout.sheet.name for layout in read}
    titled = [(sheet, _OF_THE_GONE.fullmatch(fold(sheet.name or ""))) for sheet in sheets]
    lists = [(sheet, title[1]) for sheet, title in titled if title and sheet.name not in own]
    rows = [(layout, row) for layout in read if lists for row in layout.sheet.rows[layout.header.number :]]
    names, groups = ({fold(row.cell(one.column(role))) for one, row in rows} - {""} for role in _LABELS)

    def remarks(sheet: Sheet, word: str) -> Iterator[Row]:
        header = (cell for row in sheet.rows[:HEADER_SEARCH_ROWS] for cell in enumerate(row.cells))
        column = next((index for index, cell in header if "controller" in ranks(cell)), 0)
        for row in sheet.rows:
            if fold(name := row.cell(column)) in names:
                places = [f"in {cell}" for cell in row.cells if fold(cell) in groups]
                yield Row(row.number, (f"{word}: {name}", *places))

    return [replace(sheet, rows=list(remarks(sheet, word))) for sheet, word in lists]


def _group_names(layout: Layout) -> set[str]:
    """Without bare numbers, which any note may hold."""
    rows, columns = layout.sheet.rows[layout.header.number :], (layout.column("group"), *layout.other_labels)
    names = {fold(row.cell(column)) for row in rows for column in columns}
    return {" ".join(re.findall(r"\w+", name)) for name in names if not name.isdigit()}


def continues(layout: Layout, sheet: Sheet, row: Row) -> bool:
    """Whether a row of a sheet with no header fills the layout's columns as its own rows do."""
    if _ABOUT_OTHER_TIMES.search(fold(sheet.name or "")) or not row.cell(layout.column("group")):
        return False
    kind = layout.column("kind")
    if kind is None:  # Any sheet of figures has numbers, but not in just these columns.
        return layout.holds_a_requirement(row) and len(row.cells) == len(layout.header.cells)
    return layout.holds_a_requirement(row) and cells.reads(cells.failure_kind, row.cell(kind))


def adds_to(other: Layout, best: Layout) -> bool:
    """Whether another sheet has groups of its own, or more requirements or controllers for the best one's."""
    if other.coverage == 4:
        return True
    if _ABOUT_OTHER_TIMES.search(fold(other.sheet.name or "")):
        return False
    lacking = (other.candidates.keys() - best.candidates.keys()) & {"liars", "crashes", "uniform", "steps"}
    if any(concern(other.chosen[role]) for role in lacking):
        return True
    sure = [role for role in ("size", "budget") if ranks(other.chosen.get(role, "")).get(role) == 0]
    if any(_restates(other, best, role) for role in sure):
        return True
    if "controller" not in other.candidates.keys() & best.candidates.keys():
        return False
    more, known = (
        {
            (fold(row.cell(layout.column("group"))), name)
            for row in layout.sheet.rows[layout.header.number :]
            if (name := fold(row.cell(layout.column("controller"))))
        }
        for layout in (other, best)
    )
    groups, names = {group for group, _ in known}, {name for _, name in known}
    added = {stem(name) for group, name in more if group and group in groups and name not in names}
    # Under another title, such as "Device", names of another pattern are other equipment.
    title = other.chosen["controller"]
    is_same = ranks(title).get("controller") == 0 or fold(title) == fold(best.chosen["controller"])
    return bool(added if is_same else added & set(map(stem, names)))


def _restates(other: Layout, best: Layout, role: str) -> bool:
    """Whether another sheet gives a group another size, or a lower budget. A higher one asks for nothing."""
    given, known = _figures(other, role), _figures(best, role)
    if role == "budget":
        return any(min(given[group]) < min(known[group]) for group in given.keys() & known.keys())
    if is_limit(other.chosen[role]) or any(max(sizes) > MAX_NODES for sizes in given.values()):
        return False  # It is a capacity, or the size of something else.
    is_counted = best.candidates.keys() & {"size", "controller"} == {"controller"}
    if is_counted and re.search("size|controllers", fold(other.chosen[role])):
        # Some of the rows may be out of service, so only a larger size speaks against them.
        rows = Counter(fold(row.cell(best.column("group"))) for row in best.sheet.rows)
        return rows[""] < len(best.sheet.rows) / 2 and any(0 < rows[one] < max(given[one]) for one in given)
    sizes = {group: {max(given[group]), sum(given[group])} for group in given.keys() & known.keys()}
    return any(either.isdisjoint(known[group]) for group, either in sizes.items())


def _figures(layout: Layout, role: str) -> dict[str, list[int]]:
    """By group, but for totals, and groups that have only quantities of 1."""
    figures = defaultdict(list)
    for row in layout.sheet.rows[layout.header.number :]:
        group, cell = fold(row.cell(layout.column("group"))), row.cell(layout.column(role))
        if group and "total" not in group and cells.reads(cells.whole_number, cell):
            figures[group].append(cells.whole_number(cell))
    return {group: some for group, some in figures.items() if max(some) > 1}
