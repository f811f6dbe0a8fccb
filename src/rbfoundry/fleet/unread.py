"""Accounts for the columns that have no role: each is named, and none may ask for more than was read."""

import re
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace

from rbfoundry.core.model import MAX_NODES
from rbfoundry.fleet import cells
from rbfoundry.fleet.columns import Layout, letter
from rbfoundry.fleet.demands import demanded
from rbfoundry.fleet.entries import NO_NAME, Entry, Listing
from rbfoundry.fleet.footers import Remark
from rbfoundry.fleet.sheets import fold
from rbfoundry.fleet.titles import counts_others, is_limit, is_past, is_telling, own_count, plain_name

_SAYS_NOTHING = re.compile(r"0|no|n|none|nil|false|n/a|no limit|unlimited|[-\u2013\u2014]")
_FAULTS = ("kind", "count", "crashes", "liars", "uniform")


@dataclass(frozen=True)
class Reading:
    """What was read for a group."""

    size: int | None
    faults: tuple[str, ...]
    budget: int | None
    steps: int | None
    is_listed: bool  # each controller has a row, so one that was added has too

    def most(self, kind: str = r"\w+") -> int:
        return max((sum(map(int, re.findall(rf"{kind}:(\d+)", fault))) for fault in self.faults), default=0)

    def covers(self, kind: cells.Kind) -> bool:
        """Kinds that strike together must be in one model."""
        if kind.both == "together" and len(self.faults) > 1:
            return any(replace(self, faults=(fault,)).covers(kind) for fault in self.faults)
        liars = dict(kind.counts).get("byzantine", 0)
        counts = [count or 1 for _, count in kind.counts]
        return (  # A liar may do as a crasher does.
            self.most("byzantine") >= (1 if liars is None else liars)
            and self.most() >= (sum(counts) if kind.both == "together" else max(counts))
            and (not kind.uniform or self.is_uniform)
        )

    @property
    def is_uniform(self) -> bool:
        return any("uniform" in fault for fault in self.faults)


def name_columns(listings: list[Listing]) -> list[str]:
    """A note that names the columns that were not read, if there are any."""
    layouts: dict[Layout, None] = {entry.layout: None for listing in listings for entry in listing.entries}
    titles = {
        f'"{title[:40]}"': None
        for one in layouts
        for index in one.unread
        if (title := one.header.cell(index))
    }
    return [f"these columns are not read: {', '.join(titles)}"] if titles else []


def unmet(remarks: list[Remark], listing: Listing, reading: Reading) -> Iterator[tuple[str, str]]:
    """As `objections`, for the titles, footers and cells' comments that speak of this group."""
    said = [(one.place, one.text, id(listing) in one.pointed) for one in remarks if id(listing) in one.groups]
    for entry in listing.entries:
        said += [(f"a comment in {entry.place}", text, True) for text in entry.comments.values()]
    for place, text, is_pointed in said:
        if role := _first_open(_unmet_roles(text, reading, is_pointed), listing.entries[0].layout):
            label = "failure kind" if role in _FAULTS else role
            yield (
                "faults" if role in _FAULTS else role,
                f'{place} says "{text[:60]}"; put that in the group\'s {label}, or delete it',
            )


def objections(entries: list[Entry], reading: Reading) -> Iterator[tuple[str, str]]:
    """For each cell of an unread column that speaks against the reading: the value in doubt, and why."""
    seen = set[tuple[Layout, int, str]]()
    for entry in entries:
        layout = entry.layout
        for column, concern in layout.unread.items():
            cell = entry.row.cell(column)
            if not cell or (layout, column, cell) in seen:
                continue
            seen.add((layout, column, cell))
            title = layout.header.cell(column)
            roles = [concern] if concern and _objects(concern, title, cell, reading) else []
            roles += () if is_past(title) else _unmet_roles(cell, reading)
            if role := _first_open(roles, layout):
                other = letter(layout.candidates[role][0]) if role in layout.candidates else "none"
                yield (
                    "faults" if role in _FAULTS else role,
                    f'{entry.place} has "{cell[:40]}" under "{title[:40]}", which is not read; pass '
                    f"--column {role}={letter(column)} to read it instead, "
                    f"or --column {role}={other} to leave it out",
                )


def _first_open(roles: Iterable[str], layout: Layout) -> str | None:
    """A `--column` choice settles its own role, and no other."""
    return next((role for role in roles if role not in layout.overrides), None)


def _unmet_roles(cell: str, reading: Reading, is_pointed: bool = True) -> Iterator[str]:
    """The roles on which a cell, under any title, states a requirement that the reading does not meet."""
    if not (demand := demanded(cell)):
        return
    if reading.faults and not all(map(reading.covers, demand.kinds + demand.mentioned * is_pointed)):
        yield "kind"
    if reading.faults and demand.is_uniform and not reading.is_uniform:
        yield "uniform"
    for role, figure in demand.figures:
        value = None if (role, figure) == ("size", 0) and reading.is_listed else getattr(reading, role)
        if role == "steps" if value is None else figure != value if role == "size" else figure < value:
            yield role


def _objects(role: str, title: str, cell: str, reading: Reading) -> bool:
    text = fold(cell)
    if _SAYS_NOTHING.fullmatch(text) or (role in _FAULTS and not reading.faults):
        return False
    if role in _FAULTS and cells.reads(cells.failure_kind, cell):
        return not reading.covers(cells.failure_kind(cell))
    is_yes = (is_telling(title) or (role in _FAULTS and bool(own_count(title)))) and cells.reads(
        cells.yes_or_no, cell
    )
    if role == "uniform":
        return is_yes and not reading.is_uniform
    if role == "kind" and (is_telling(cell) or "attack" in text):
        return not reading.most("byzantine")
    if not is_yes and not cells.reads(cells.fault_count, cell):
        # A word that is not understood matters only where the title leaves no doubt.
        return is_limit(title) and (is_telling(title) or role == "kind" or bool(NO_NAME.fullmatch(text)))
    number = own_count(title) or 1 if is_yes else cells.fault_count(cell)
    if role in _FAULTS and not is_telling(title) and number > (reading.size or MAX_NODES):
        return False  # It counts something else than controllers.
    if not is_limit(title) and re.fullmatch("messages|msgs", plain_name(title)):
        return number < (reading.budget or 0)  # A larger number asks for nothing.
    if plain_name(title) == "redundancy" and text.isdigit():
        return False  # It counts copies, where "N-2" would count failures.
    if role in ("liars", "crashes"):
        return number > reading.most("byzantine" if role == "liars" else "crash")
    if role in ("count", "kind"):
        return number > reading.most() and number != reading.size and (role == "count" or is_limit(title))
    if role == "size" and counts_others(title):
        return not reading.is_listed
    value = {"size": reading.size, "budget": reading.budget, "steps": reading.steps}[role]
    return number != value and (role == "steps" or value is not None) and (role, number) != ("size", 1)
