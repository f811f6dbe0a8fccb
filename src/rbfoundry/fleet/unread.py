"""Accounts for the columns that have no role: each is named, and none may ask for more than was read."""

import re
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import lru_cache

from rbfoundry.core.model import MAX_NODES
from rbfoundry.fleet import cells
from rbfoundry.fleet.columns import Layout, letter
from rbfoundry.fleet.entries import NO_NAME, Entry, Listing
from rbfoundry.fleet.sheets import fold
from rbfoundry.fleet.titles import is_limit, is_past, is_telling

_SAYS_NOTHING = re.compile(r"0|no|n|none|nil|false|n/a|no limit|unlimited|[-\u2013\u2014]")
_HOW_MANY = r"(?:\d{1,2}|an?|one|two|three|four)"
_DEMAND = re.compile(
    r"(?<!not )\b(?:tolerates?|survives?|withstands?) (?:up to |at most )?"
    rf"({_HOW_MANY} (?:{cells.CRASH_WORDS}|{cells.LIAR_WORDS}))\b|\b({_HOW_MANY} (?:liars?|byzantine))\b"
)
_UNIFORM = re.compile(
    r"^uniform$|(?<!non-)(?<!non )(?<!not )(?<!no )\buniform (delivery|agreement|broadcast)"
)
_STEPS = re.compile(r"\b(?:max|maximum|at most|within|up to)\.? (\d{1,3}) (?:steps?|rounds?)\b")
_ORDER = re.compile(r"(?!.*\b(e\.g|example|means)\b).*\b(must|shall|should|needs?|ha(s|ve) to)\b")
_MOST_DEMANDS = 100
_LONGEST = 2000  # letters of a remark that are searched
_FAULTS = ("kind", "count", "crashes", "liars", "uniform")


@dataclass(frozen=True)
class Reading:
    """What was read for a group."""

    size: int | None
    faults: tuple[str, ...]
    budget: int | None
    steps: int | None

    def most(self, kind: str = r"\w+") -> int:
        return max((sum(map(int, re.findall(rf"{kind}:(\d+)", fault))) for fault in self.faults), default=0)

    def covers(self, kind: cells.Kind) -> bool:
        """Kinds that strike together must be in one model."""
        if kind.both == "together" and len(self.faults) > 1:
            return any(replace(self, faults=(fault,)).covers(kind) for fault in self.faults)
        return all(
            self.most(name if count or name != "crash" else r"\w+") >= (count or 1)
            for name, count in kind.counts
        ) and (not kind.uniform or self.is_uniform)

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


def demands(listings: list[Listing]) -> list[tuple[str, str]]:
    """The titles and remarks that say what groups must survive, each with its row's name."""
    rows = {(entry.layout.sheet.name, entry.row.number) for listing in listings for entry in listing.entries}
    layouts = {entry.layout: None for listing in listings for entry in listing.entries}
    sheets = {layout.sheet.name: layout.sheet for layout in layouts if "kind" not in layout.overrides}
    return [
        (f"row {row.number}", cell)
        for name, sheet in sheets.items()
        for row in sheet.rows
        if (name, row.number) not in rows
        for cell in row.cells
        if _ORDER.match(fold(cell)) and _demanded(cell)
    ][:_MOST_DEMANDS]


def unmet(remarks: list[tuple[str, str]], name: str, reading: Reading) -> Iterator[tuple[str, str]]:
    """As `objections`, for those `demands` that speak of this group or of all."""
    for place, text in remarks:
        is_meant = re.search(
            rf"(?<!\w)({re.escape(fold(name))}|(all|each|every) (the )?groups?)(?!\w)", fold(text)
        )
        if is_meant and _asks_for_more(text, reading) == "kind":
            yield "faults", f'{place} says "{text[:60]}"; put that in the group\'s failure kind, or delete it'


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
            role = concern if concern and _objects(concern, title, cell, reading) else None
            role = role or (None if is_past(title) else _asks_for_more(cell, reading))
            if role and role not in layout.overrides:
                other = letter(layout.candidates[role][0]) if role in layout.candidates else "none"
                yield (
                    "faults" if role in _FAULTS else role,
                    f'{entry.place} has "{cell[:40]}" under "{title[:40]}", which is not read; pass '
                    f"--column {role}={letter(column)} to read it instead, "
                    f"or --column {role}={other} to leave it out",
                )


def _asks_for_more(cell: str, reading: Reading) -> str | None:
    """The role on which a cell, under any title, states a requirement that the reading does not meet."""
    if reading.faults and (kind := _demanded(cell)) and not reading.covers(kind):
        return "kind"
    if reading.faults and _UNIFORM.search(fold(cell)) and not reading.is_uniform:
        return "uniform"
    steps = _STEPS.search(fold(cell))
    return "steps" if steps and (reading.steps is None or int(steps[1]) < reading.steps) else None


@lru_cache(maxsize=4096)
def _demanded(cell: str) -> cells.Kind | None:
    """Such as "2 liars", or "must also survive 2 liars"."""
    text = fold(cell[:_LONGEST])
    if demand := _DEMAND.search(text):
        text = re.sub(r"^an? ", "1 ", demand[1] or demand[2])
    elif not re.search(rf"byzantine|\bbft|\d.*(crash|{cells.LIAR_WORDS})|crash:", text):
        return None
    return cells.failure_kind(text) if cells.reads(cells.failure_kind, text) else None


def _objects(role: str, title: str, cell: str, reading: Reading) -> bool:
    text = fold(cell)
    if _SAYS_NOTHING.fullmatch(text) or (role in _FAULTS and not reading.faults):
        return False
    if role in _FAULTS and cells.reads(cells.failure_kind, cell):
        return not reading.covers(cells.failure_kind(cell))
    is_yes = is_telling(title) and cells.reads(cells.yes_or_no, cell)
    if role == "uniform":
        return is_yes and not reading.is_uniform
    if role == "kind" and (is_telling(cell) or "attack" in text):
        return not reading.most("byzantine")
    if not is_yes and not cells.reads(cells.fault_count, cell):
        # A word that is not understood matters only where the title leaves no doubt.
        return is_limit(title) and (is_telling(title) or role == "kind" or bool(NO_NAME.fullmatch(text)))
    number = 1 if is_yes else cells.fault_count(cell)
    if role in _FAULTS and not is_telling(title) and number > MAX_NODES:
        return False  # It counts something else than controllers.
    if role in ("liars", "crashes"):
        return number > reading.most("byzantine" if role == "liars" else "crash")
    if role in ("count", "kind"):
        return number > reading.most() and number != reading.size and (role == "count" or is_limit(title))
    value = {"size": reading.size, "budget": reading.budget, "steps": reading.steps}[role]
    return number != value and (role == "steps" or value is not None) and (role, number) != ("size", 1)
