"""Counts a group's controllers: on rows of their own, several to a cell, or as a stated number."""

import re

from rbfoundry.fleet.cells import whole_number
from rbfoundry.fleet.entries import NO_NAME, Entry, Listing, Unsettled
from rbfoundry.fleet.sheets import fold

_RANGE = re.compile(r"\.\.|\d (to|through) |^(?P<stem>\D+)\d+ ?[-\u2013] ?(?P=stem)\d+$|\(x ?\d+\)|\xd7")
_JOINT = r"(?: ?[,;/&+] ?| and | )"
_LIKE_NAMES = re.compile(rf"(?P<stem>[^\W\d][^\d,;/&+]*)\d+(?:{_JOINT}(?P=stem)\d+)+")


def size_cell(cell: str) -> int:
    """A number, or the controllers' names in one cell."""
    names = _names(cell, is_only_cell=True)
    if len(names) > 1 and all(re.fullmatch(r"[^\W\d][\w-]*\d\w*", name) for name in names):
        return len(names)
    return whole_number(cell)


def count_listed(entries: list[Entry], stated: int | None, notes: list[str]) -> int | None:
    """The different controllers that the rows name, or None if they do not list any."""
    entries = [entry for entry in entries if entry.has_column("controller") and not entry.is_heading]
    if not entries or (stated is not None and len({entry.row.cells for entry in entries}) == 1):
        return None  # one row for the group, whatever its controller column says
    is_only_cell = len({fold(entry["controller"]) for entry in entries}) == 1
    first_seen: dict[str, Entry] = {}
    for entry in entries:
        cell, text = entry["controller"], fold(entry["controller"])
        if text == "na" or NO_NAME.fullmatch(text):
            raise Unsettled(f"{entry.place} names no controller, so the group's size is not known")
        if _RANGE.search(text):
            raise Unsettled(f'{entry.place}: "{cell}" reads as a range; list each, or give a size')
        if first_seen and cell == str(len(first_seen)) and not any(map(str.isdigit, first_seen)):
            raise Unsettled(f'{entry.place}: "{cell}" may be a total, not a controller')
        for name in _names(cell, is_only_cell):
            first = first_seen.setdefault(name, entry)
            if first is entry:
                continue
            if fold(first["controller"]) != text:
                raise Unsettled(
                    f'{entry.place} shares "{name}" with {first.place}; give each controller its own row'
                )
            notes.append(f'{entry.place} repeats "{cell}" of {first.place}: counted once')
    return len(first_seen)


def require_one_statement(entries: list[Entry], size: int) -> None:
    """Two rows that each give a size may be two parts of the group, or two groups with one name."""
    rows = {tuple(map(fold, entry.row.cells)): entry for entry in entries if entry["size"]}
    requirements = {(fold(entry["kind"]), entry["count"]) for entry in rows.values()}
    if len(rows) > len(requirements) and len(rows) != size:
        one, other, *_ = rows.values()
        raise Unsettled(
            f"{one.place} and {other.place} differ, and each gives a size of {size}; "
            "keep one row for the group, or tell two groups apart with --column region=NAME"
        )


def shared_controllers(listings: list[Listing]) -> list[str]:
    """Notes on controllers in two groups, unless the file numbers its controllers within each group."""
    homes: dict[str, tuple[Listing, Entry]] = {}
    notes: dict[str, str] = {}
    for listing in listings:
        for entry in listing.entries:
            if name := fold(entry["controller"]):
                home, first = homes.setdefault(name, (listing, entry))
                if home is not listing and name not in notes:
                    notes[name] = (
                        f'"{first["controller"]}" is in two groups, in {first.place} and {entry.place}, '
                        "and is counted in each"
                    )
    return [] if 4 * len(notes) > len(homes) else list(notes.values())


def _names(cell: str, is_only_cell: bool) -> set[str]:
    """Both "C1/C2" and "east, west" are two controllers. Among other rows, "Relay 1, bay 2" is one."""
    text = fold(cell)
    if alike := _LIKE_NAMES.fullmatch(text):
        return set(re.findall(rf"{re.escape(alike['stem'])}\d+", text))
    if "," not in text and ";" not in text:
        return {text}
    parts = {name for part in re.split(r"[,;]", text) if (name := fold(part.strip()))}
    return parts if is_only_cell or not any(" " in part for part in parts) else {text}
