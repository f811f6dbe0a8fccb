"""Finds the links that groups share, and what one group's variant would do to the others."""

from collections import defaultdict
from collections.abc import Mapping
from functools import partial

from msgspec.structs import replace

from rbfoundry.explain.words import listed
from rbfoundry.fleet.inventory.reader import Group, Inventory
from rbfoundry.fleet.inventory.reading import Entry
from rbfoundry.fleet.sheets.grid import fold
from rbfoundry.study.asking import Asker
from rbfoundry.study.designs import Design, Variant, variant_of
from rbfoundry.study.relinking import Buy, Drop


class Sharing:
    def __init__(self, inventory: Inventory) -> None:
        self._drawn, self._users = inventory.drawn, defaultdict[Entry, list[str]](list)
        for group in inventory.groups:
            for row in inventory.link_rows.get(fold(group.name), ()):
                self._users[row].append(group.name)

    def design_of(self, group: Group, signed: bool) -> Design:
        users = defaultdict[tuple[str, str], set[str]](set)
        for link, rows in drawn.links.items() if (drawn := self._drawn.get(fold(group.name))) else ():
            users[link.ends].update(name for row in rows for name in self._users[row] if name != group.name)
        shared = tuple((ends, tuple(sorted(names))) for ends, names in users.items() if names)
        return replace(Design.of(group, signed), shared=shared)


async def effects_on_others(asker: Asker, variant: Variant, designs: Mapping[str, Design]) -> list[str]:
    """A warning for each kind of effect. `designs` are those of the study, by their names."""
    touching = defaultdict[str, list[Buy | Drop]](list)
    for change in (one for one in variant.changes if isinstance(one, Buy | Drop)):
        pair = change.link.pair if isinstance(change, Buy) else set(change.ends)
        for name in (name for ends, names in variant.design.shared if set(ends) == pair for name in names):
            touching[name].append(change)

    async def is_ruled_out(design: Design, changes: list[Buy | Drop]) -> bool:
        outcome = await asker.judge(await asker.cluster.compute(partial(variant_of, design, changes)))
        return bool(outcome.refused or outcome.ruled_out)

    harmed = [
        name
        for name, changes in touching.items()
        if name in designs and await is_ruled_out(designs[name], changes)
        if not await is_ruled_out(designs[name], [])
    ]
    warnings = [f"It changes a link that {listed(harmed)} cannot be served without."] if harmed else []
    if others := [name for name in touching if name not in harmed]:
        warnings.append(f"It changes a link of {listed(others)} too, and must be accepted for all at once.")
    return warnings
