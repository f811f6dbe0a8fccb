"""Deals with several rows for one pair of sites: a link listed twice, parallel circuits, or a conflict."""

import re
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace
from decimal import Decimal

from rbfoundry.fleet.inventory.cells import Unsettled
from rbfoundry.fleet.inventory.networks.files import site_key
from rbfoundry.fleet.inventory.networks.link_tables import Link
from rbfoundry.fleet.inventory.reading import Doubt, Entry, Reading
from rbfoundry.fleet.inventory.requirements import Asked
from rbfoundry.fleet.inventory.shapes import NO_NAME
from rbfoundry.fleet.inventory.titles import title_words
from rbfoundry.fleet.sheets.grid import fold, quoted

Listed = dict[Link, tuple[Entry, ...]]
"""Each link with the rows that give it."""

_PARALLEL = {"several": "they are independent circuits", "one": "they list one link more than once"}
_SEPARATE = {"separate": "each group has a link of its own there"}


def merged(read: Iterable[tuple[Entry, Link]], reading: Reading) -> Listed:
    """Equal rows are one link, unless they are circuits of their own. Raises Unsettled or Asked."""
    alongside = defaultdict[object, list[tuple[Entry, Link]]](list)
    for entry, link in read:
        alongside[link.way if link.exists else link].append((entry, link))
    listed: Listed = {}
    for rows in alongside.values():
        distinct = {(_marks(entry), link): entry for entry, link in rows[::-1]}
        first, *others = entries = list(distinct.values())[::-1]
        is_marked = len({marks for marks, _ in distinct}) == len(distinct)
        circuits = max(link.circuits for _, link in rows)
        if others and rows[0][1].exists and is_marked and _are_several(first, others, circuits, reading):
            listed[_together([link for _, link in distinct], entries)] = tuple(entry for entry, _ in rows)
            continue
        for entry, link in rows:
            entry.fate = "repeat" if link.exists and link in listed else entry.fate
            listed[link] = (*listed.get(link, ()), entry)
    return listed


def _marks(entry: Entry) -> tuple[str, ...]:
    """The cells that give no figure, but may tell two circuits apart."""
    return tuple(fold(entry.row.cell(at)) for at in entry.table.sorts if at not in entry.table.row_numbers)


def have_own_ids(first: Entry, *others: Entry) -> bool:
    """Any id but a circuit's may only name a row, and a link may have a row for each direction."""
    table = first.table
    if not all(row.table is table and fold(row["from"]) == fold(first["from"]) for row in others):
        return False
    for column in (at for at, sort in table.sorts.items() if sort == "id"):
        ids = [fold(entry.row.cell(column)) for entry in (first, *others)]
        is_circuits = "circuit" in title_words(table.title(column)).split()
        # One id may be typed with other punctuation, and a spreadsheet drops its leading zeros.
        distinct = {re.sub(r"(?<!\d)0+|[\W_]", "", name) for name in ids}
        if is_circuits and len(distinct) == len(ids) and not any(map(NO_NAME.fullmatch, ids)):
            return True
    return False


def _are_several(first: Entry, others: Sequence[Entry], circuits: int, reading: Reading) -> bool:
    """A row with several `circuits` may count those of the others."""
    if circuits == 1 and have_own_ids(first, *others):
        return True
    text = (
        f"This row and {others[0].place()} both join {quoted(first['from'])} and {quoted(first['to'])}, "
        "and differ in a cell that gives no figure, so they may be one link or several circuits."
    )
    key = "parallel", " to ".join(sorted((first["from"], first["to"]), key=fold))
    if not (answer := reading.ask(key, first.place(), text, _PARALLEL)):
        raise Asked
    return answer == "several"


def _together(links: Sequence[Link], rows: Sequence[Entry]) -> Link:
    """Any circuit may be the one that is left, so the worst figures hold. Routes share their spans."""
    rents = [link.rent for link in links if link.rent is not None]
    if links[0].ends[0] == links[0].ends[1]:
        raise Unsettled(f"{rows[0].place()} and {rows[1].place()} both join a site to itself: keep one")
    return replace(
        links[0],
        price=max(link.price or 0 for link in links),
        delay=max(link.delay or 0 for link in links),
        circuits=max(link.circuits for link in links) if links[0].via else sum(one.circuits for one in links),
        rent=sum(rents, Decimal()) if rents else None,
    )


def conflicts(listed: Mapping[str, Listed]) -> list[Doubt]:
    """Where groups' own rows in one table give the link between the same two sites different figures."""
    first, doubts = dict[object, tuple[str, Entry, object]](), []
    for group, links in listed.items():
        for link, (entry, *_) in ((one, rows) for one, rows in links.items() if one.exists):
            figures = tuple(map(site_key, link.via)), link.price, link.delay, link.circuits
            ends = sorted((entry["from"], entry["to"]), key=site_key)
            other, row, its = first.setdefault((entry.table, *map(site_key, ends)), (group, entry, figures))
            if its != figures and row is not entry:
                text = f"This row and {row.place()} give two groups other figures or another way for the "
                text += (
                    f"link between {quoted(ends[0])} and {quoted(ends[1])}. If it is one link, correct it."
                )
                doubts.append(
                    Doubt(("differ", " to ".join(ends)), entry.place(), text, _SEPARATE, [other, group])
                )
    return doubts
