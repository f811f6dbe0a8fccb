"""Sorts a sheet's rows into tables, and their data into groups."""

import re
from collections import Counter
from itertools import groupby, pairwise

from rbfoundry.fleet.columns import Layout
from rbfoundry.fleet.entries import DITTO, GROUP_ROLES, NO_NAME, Entry, Listing
from rbfoundry.fleet.remarks import Table, may_be_a_remark, repeats_its_groups
from rbfoundry.fleet.sheets import fold
from rbfoundry.fleet.titles import NUMBERS, ranks

_MAY_BE_BLANK = ("liars", "crashes", "uniform", "steps", "port")
_SAYS_NONE = re.compile(r"0|no|n|none|nil|false|n/a|no limit|unlimited|any|[-\u2013\u2014]")


def sort_rows(layouts: list[Layout], notes: list[str]) -> list[Listing]:
    """The groups in order of first appearance. Each row that is left out gets a line in `notes`."""
    listings: dict[str, Listing] = {}
    for layout in layouts:
        prefix = f'sheet "{layout.sheet.name}", ' if len(layouts) > 1 else ""
        for _, rows in groupby(_entries(layout, prefix, notes), lambda entry: entry.layout.candidates):
            table = Table(entries := list(rows))
            _fill_places(entries)
            entries = table.data(notes)
            _fill_dittos(entries)
            if _describes_the_columns(entries):
                notes.append(f"{entries.pop(0).place} is left out, as it describes the columns")
            if entries:
                _assign(table, entries, listings, notes)
    return list(listings.values())


def _entries(best: Layout, prefix: str, notes: list[str]) -> list[Entry]:
    """The rows under each header, and those above the first that are no titles."""
    entries: list[Entry] = []
    titles: list[Entry] = []
    layout = None if best.header.number else best
    for row in best.sheet.rows:
        if layout and row.number <= layout.header.number:
            continue
        if row.number == best.header.number:
            again: Layout | None = best
        elif not any(row.cells):
            continue
        else:
            again = best.restarted_at(row) or (
                layout.restarted_at(row) if layout and layout is not best else None
            )
        if again:
            if entries:
                notes.append(f"{prefix}row {row.number} is a header again, for the rows below it")
            layout = again
        else:
            (entries if layout else titles).append(Entry(layout or best, row, f"{prefix}row {row.number}"))
    for used in dict.fromkeys(entry.layout for entry in entries):
        used.require_unambiguous()
    names = {fold(entry["group"]) for entry in entries} if titles else set()
    strays = [
        entry
        for entry in titles
        if entry["group"]
        and (
            best.holds_a_requirement(entry.row)
            or (fold(entry["group"]) in names and re.search(r"[^\W\d]", entry["controller"]))
        )
    ]
    for entry in strays:
        entry.doubt = f"{entry.place} stands above the header; move it below, or delete it"
    return strays + entries


def _fill_dittos(entries: list[Entry]) -> None:
    """A ditto mark takes the last value that the group above it gave in that column."""
    last: dict[int, str] = {}
    group = ""
    for entry in entries:
        if not DITTO.isdisjoint(entry.row.cells):
            cells = (last.get(i, "") if cell in DITTO else cell for i, cell in enumerate(entry.row.cells))
            entry.row = entry.row._replace(cells=tuple(cells))
            entry.update(
                {role: entry.row.cell(entry.layout.column(role)) for role in entry if entry[role] in DITTO}
            )
        if entry["group"] and entry["group"] != group:
            group, last = entry["group"], {}
        # Only a group's values reach over a blank: a remark or a status is the row's own.
        last = {column: last[column] for column in entry.layout.valued & last.keys()}
        last.update((column, cell) for column, cell in enumerate(entry.row.cells) if cell)


def _fill_places(entries: list[Entry]) -> None:
    """Ditto marks, and the blanks that a place's merged cell leaves in a CSV file."""
    pairs = list(pairwise(entries))
    repeated = {
        title
        for above, entry in pairs
        for title, place in entry.places.items()
        if place and place == above.places.get(title)
    }
    for above, entry in pairs:
        region = entry.layout.chosen.get("region")
        for title, place in entry.places.items():
            is_merged = title not in repeated or (title == region and "region" in entry.layout.overrides)
            if place in DITTO or (not place and is_merged):
                entry.places[title] = above.places.get(title, "")
        if region is not None:
            entry["region"] = entry.places[region]


def _assign(table: Table, entries: list[Entry], listings: dict[str, Listing], notes: list[str]) -> None:
    fills_down = _names_each_group_once(entries)
    if fills_down:
        notes.append(
            "each group is named on its first row only, so rows with no group belong to the one above"
        )
    usual_length = Counter(len(entry.row.cells) for entry in entries).most_common(1)[0][0]
    blocks: list[tuple[Listing, list[Entry]]] = []
    above: Listing | None = None
    strays: list[Entry] = []
    unknown_header: Entry | None = None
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
            if entry.has_column("controller") or not (entry["group"] or (entry["size"] and entry["budget"])):
                _doubt(above, [entry])
        if not blocks or blocks[-1][0] is not listing:
            blocks.append((listing, []))
        blocks[-1][1].append(entry)
        listing.entries.append(entry)
        if entry.doubt:
            listing.doubts.append(entry.doubt)
        width = len(entry.layout.header.cells)
        if any(entry.row.cells[width:]) or len(entry.row.cells) > max(width, usual_length):
            listing.shifted.append(
                f"{entry.place} has more cells than the header; "
                "put quotes around a value that holds the separator"
            )
        if entry is not entries[0] and _may_be_a_header(entry):
            unknown_header = entry
        if unknown_header:
            listing.shifted.append(
                f"{unknown_header.place} may be a header with other columns; give it the first one's titles"
            )
    if entries[0].has_column("controller"):
        _find_headings(table, blocks, fills_down)
    if fills_down and entries[0].layout.sheet.separator:
        _doubt_blanks(blocks)


def _describes_the_columns(entries: list[Entry]) -> bool:
    """Whether a table's first row is a phrase under each title."""
    if len(entries) < 2 or entries[0].row.number != entries[0].layout.header.number + 1:
        return False
    first = entries[0]
    is_alone = entries[1]["group"] and all(entry["group"] != first["group"] for entry in entries[1:])
    return bool(is_alone) and all(" " in cell for cell in first.filled) and _may_be_a_header(first)


def _may_be_a_header(entry: Entry) -> bool:
    """Different words in every column of numbers, and one of them a usual title."""
    if entry["budget"].isdigit() or re.search(r"\d", "".join(entry.row.cells)):
        return False
    titles, layout = entry.filled, entry.layout
    numbers = [entry[role] for role in NUMBERS if entry.has_column(role)]
    is_full = len(set(titles)) >= max(3, len([cell for cell in layout.header.cells if cell]) - 1)
    is_worded = numbers and not any(NO_NAME.fullmatch(fold(cell)) for cell in numbers)
    return bool(
        is_full and is_worded and not layout.holds_a_requirement(entry.row) and any(map(ranks, titles))
    )


def _find_headings(table: Table, blocks: list[tuple[Listing, list[Entry]]], fills_down: bool) -> None:
    """A row with no controller opens or closes its group only if that is the file's custom."""
    firsts = {id(listing): block[0] for listing, block in reversed(blocks)}.values()
    all_have_one = not any(first["controller"] for first in firsts) and (fills_down or len(firsts) > 1)
    for edge in (0, -1):
        rows = [(block[edge], block) for _, block in blocks if not block[edge]["controller"]]
        for entry, block in rows:
            is_bare = not any(entry[role] for role in (*GROUP_ROLES, "size", "status"))
            is_device = entry["address"] or table.describes_a_device(entry, by_identity=entry is block[0])
            if is_bare and not is_device:
                entry.is_heading |= 2 * len(rows) >= len(firsts) or len(block) == 1
            if edge == 0 and all_have_one and (len(firsts) > 1 or not is_device):
                entry.is_heading |= len(block) > 1 or fills_down
    for (above, before), (listing, block) in pairwise(blocks if fills_down else ()):
        # A remark in the groups' column would take the rows below it from their group.
        name, others = block[0]["group"], (before[0]["group"], blocks[0][1][0]["group"])
        is_odd = may_be_a_remark(name, others)
        asks_nothing = _asks(before) and not _asks(block)
        if (
            not block[0]["controller"]
            and not _asks(block[:1])
            and len(block) > 1
            and (is_odd or asks_nothing or not all_have_one)
        ):
            doubt = f'{block[0].place}: "{name[:60]}" may be a new group or a remark'
            above.doubts.append(doubt)
            listing.doubts.append(doubt)


def _asks(block: list[Entry]) -> bool:
    return any(entry[role] for entry in block for role in GROUP_ROLES)


def _doubt_blanks(blocks: list[tuple[Listing, list[Entry]]]) -> None:
    """A cell that is merged over several groups is saved for the first of them alone."""
    for role in _MAY_BE_BLANK:
        given: Entry | None = None
        for listing, block in blocks:
            if own := [entry for entry in block if entry[role]]:
                given = None if _SAYS_NONE.fullmatch(fold(own[-1][role])) else own[-1]
            elif given and not (role in ("liars", "crashes") and any(entry["kind"] for entry in block)):
                listing.unclear[role] = (
                    f'{block[0].place}: "{given.layout.chosen[role]}" is blank, and the "{given[role]}" of '
                    f"{given.place} may have been merged over it; fill it in"
                    + ' or write "none"'
                    * (role != "port")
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
    named = [bool(entry["group"]) for entry in entries]
    return (
        entries[0].has_column("controller")
        and named[0]
        and named.count(False) >= named.count(True)
        and not repeats_its_groups(entries)
    )
