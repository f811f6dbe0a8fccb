"""The cheapest net of each outline that the walks have passed through, and short walks from those nets.

A walk that goes on by itself spends its time among the commonest kinds of net. The archive has one entry for
a kind however often it is seen, and prefers the entries that are cheap and little tried. So rare kinds get
their turn, and the way to a cheaper net often leads through them. See journal/search/search-tight-groups.md.
"""

import math
from collections import OrderedDict
from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass
from random import Random

from rbfoundry.search.nodes.line import SLICE
from rbfoundry.search.nodes.tactics import Tactics, for_roaming
from rbfoundry.search.nodes.walk import Proved, Walk

_ENTRIES = 1500  # kept, at 10 to 20 KB each
_WALKS = 16  # kept with their pools of attacks, at half a megabyte each
_SPAN = 7  # the most messages by which an entry may be dearer than the cheapest
_DRAWS = 12  # entries of one cost, of which the least tried stands for that cost

_Key = tuple[int, bool]  # an outline, and whether the group has imagined nodes


@dataclass(eq=False)
class Lineage:
    """The nets that descend from one line. They share a walk, since the same attacks matter to them."""

    following: bool


@dataclass(eq=False)
class _Entry:
    key: _Key
    messages: int
    net: Proved
    lineage: Lineage
    passed: tuple[Proved, Lineage] | None = None  # the last of its nets to pass a brief proof
    tries: int = 0


class Archive:
    def __init__(self, tactics: Tactics, limit: int | None, random: Random) -> None:
        self._tactics, self._limit, self._random = tactics, limit, random
        self._entries: dict[_Key, _Entry] = {}
        self._by_cost: dict[int, list[_Entry]] = {}
        self._walks: OrderedDict[Lineage, Walk] = OrderedDict()

    def __len__(self) -> int:
        return len(self._entries)

    @property
    def fewest(self) -> int:
        """The messages of the cheapest entry, or 0 if there is none."""
        return min(self._by_cost, default=0)

    def adopt(self, net: Proved, walk: Walk) -> None:
        """Takes over the best net of a line that has ended, and its walk."""
        lineage = Lineage(self._random.random() < self._tactics.follow_share)
        if entry := self._enter(net, lineage):
            entry.passed = net, lineage
            self._keep(lineage, walk)

    def drop(self, lineage: Lineage) -> None:
        """For when the checker has failed one of its nets."""
        for entry in [entry for entry in self._entries.values() if entry.lineage is lineage]:
            self._remove(entry)

    def visit(self, is_news: Callable[[Proved], bool]) -> Iterator[list[tuple[Proved, Lineage]]]:
        """A short walk from one entry. For each slice it yields the nets that were proved in full."""
        entry = self._draw()
        entry.tries += 1
        net, lineage = entry.net, entry.lineage
        walk = self._walk_of(lineage, net)
        is_new = entry.passed != (net, lineage)
        walk.resume(net)
        if is_new or is_news(net):
            proved = yield from self._proof(walk, lineage, brief=True)
            if proved and is_news(proved):
                walk.resume(net)
                if proved := (yield from self._proof(walk, lineage, brief=False)):
                    yield [(proved, lineage)]
            self._settle(entry, net, lineage, proved)
        for _ in range(round(self._tactics.visit / SLICE)):
            self._run(walk, lineage)
            yield []

    def _proof(
        self, walk: Walk, lineage: Lineage, *, brief: bool
    ) -> Generator[list[tuple[Proved, Lineage]], None, Proved | None]:
        """The walk makes no edit until the proof is over, and spends the rest of that slice on edits."""
        walk.take_cheapest()
        walk.prove(brief=brief)
        moves = walk.progress.moves
        while walk.progress.moves == moves:
            self._run(walk, lineage)
            yield []
        return next((one for one in walk.take_cheapest() if one.steps <= (self._limit or one.steps)), None)

    def _run(self, walk: Walk, lineage: Lineage) -> None:
        walk.run(SLICE, 0)
        for net in walk.sightings(self.fewest + _SPAN):
            self._enter(net, lineage)

    def _settle(self, entry: _Entry, net: Proved, lineage: Lineage, proved: Proved | None) -> None:
        """Notes how the proof of one of an entry's nets ended. The entry may have a newer net by now."""
        if proved:
            entry.passed = proved, lineage
        elif entry.passed == (net, lineage):
            entry.passed = None
        if entry.net is net and entry.passed:
            entry.net, entry.lineage = entry.passed
        elif entry.net is net and self._entries.get(entry.key) is entry:
            self._remove(entry)

    def _draw(self) -> _Entry:
        tactics, random, fewest = self._tactics, self._random, self.fewest
        choices = [
            min(random.choices(entries, k=_DRAWS), key=lambda entry: entry.tries)
            for entries in self._by_cost.values()
        ]
        odds = [
            math.exp((fewest - entry.messages) / tactics.tolerance) / (1 + entry.tries) ** tactics.novelty
            for entry in choices
        ]
        return random.choices(choices, odds)[0]

    def _enter(self, net: Proved, lineage: Lineage) -> _Entry | None:
        entry = self._entries.get(key := (net.outline, net.group.imagined > 0))
        if not net.fits or (entry and entry.messages < net.messages):
            return None
        if entry and entry.messages == net.messages:
            if net.price > entry.net.price + self._tactics.renewal:
                return None
            entry.net, entry.lineage = net, lineage
            return entry
        if entry or len(self._entries) >= _ENTRIES:
            self._remove(entry or self._by_cost[max(self._by_cost)][0])
        entry = self._entries[key] = _Entry(key, net.messages, net, lineage)
        self._by_cost.setdefault(net.messages, []).append(entry)
        return entry

    def _remove(self, entry: _Entry) -> None:
        del self._entries[entry.key]
        self._by_cost[entry.messages].remove(entry)
        if not self._by_cost[entry.messages]:
            del self._by_cost[entry.messages]

    def _walk_of(self, lineage: Lineage, net: Proved) -> Walk:
        if lineage not in self._walks:
            self._keep(lineage, Walk(net.group, self._tactics, self._limit, self._random.getrandbits(64)))
        self._walks.move_to_end(lineage)
        return self._walks[lineage]

    def _keep(self, lineage: Lineage, walk: Walk) -> None:
        walk.roam(for_roaming(self._tactics, following=lineage.following), following=lineage.following)
        self._walks[lineage] = walk
        if len(self._walks) > _WALKS:
            self._walks.popitem(last=False)
