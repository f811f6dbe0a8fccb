"""Works out which counts of senders are safe under a network's placements, and where they are met.

A *lane* is a bit that stands for one set of faulty nodes and one cut, so that one integer follows a run
under them all.
"""

from collections.abc import Iterable
from functools import cache, lru_cache, reduce
from itertools import combinations
from operator import or_
from typing import NamedTuple

from rbfoundry.core.families import (
    ONLY_EMPTY,
    Family,
    family_of,
    holding,
    subsets,
    unions,
    with_all,
    with_any,
)
from rbfoundry.core.pairs import Pairs, partners
from rbfoundry.core.protocol import ORIGIN, ranks
from rbfoundry.language.cost import at_least, lanes_of
from rbfoundry.search.nodes.layout import Layout

TRUST_TERMS = 2  # the most counts by which a node takes others' word
_MOST_UNITS = 8  # whose pairs are tried as the nodes that a count leaves out


class Count(NamedTuple):
    """`least` of these nodes."""

    least: int
    nodes: int


Rules = dict[int, list[Count]]
"""For each node, the counts of which any one will do."""


class Counting:
    def __init__(self, layout: Layout) -> None:
        self._layout, self._n = layout, (n := layout.n)
        faults = sorted({(placement.faulty, placement.cut) for placement in layout.placements})
        self._every_lane, self.alive, self._cut = lanes_of(faults, n)
        self._false_origins = [liars for liars in layout.adversary.liar_sets if liars & ORIGIN]
        self._lying = subsets(family_of(layout.forgers, n), n)
        honest, false = family_of(layout.silent_sets, n), family_of(self._false_origins, n)
        self.outvoted = subsets(unions(honest, false, n), n) | self._lying & ~holding(0, n)
        """The sets that could vote for one value while the rest decide on another."""
        # By the faulty nodes, the origin among them, and the cut: whose deliveries never count.
        self._excused: dict[tuple[int, Pairs], int] = {}
        for liars, crashers, uniform, cut in layout.placements:
            if (nodes := liars | crashers) & ORIGIN:
                self._excused[nodes, cut] = self._excused.get((nodes, cut), nodes) & (
                    liars if uniform else nodes
                )
        units = {unit for model in layout.adversary.models for term in model.terms for unit in term.units}
        wide = sorted(unit for unit in units if unit.bit_count() > 1)
        pairs = combinations(wide, 2) if len(wide) <= _MOST_UNITS else ()
        self._left_out = [0, *wide, *(one | other for one, other in pairs)]
        self._by_size = [_meeting(Count(least, (1 << n) - 1), n) for least in range(n + 2)]
        self.trusted = lru_cache(maxsize=4096)(self._trusted)

    def can_vote(self, voters: int) -> bool:
        return not any(self.outvoted >> (voters & ~silent) & 1 for silent in self._layout.silent_sets)

    def safe_counts(self, senders: int, unsafe: Family) -> list[Count]:
        """Over all the senders, one site, or all but a unit or two: the least that no unsafe set meets."""
        parts = [senders & ~unit for unit in self._left_out] + [senders & site for site in self._layout.sites]
        counts = []
        for part in dict.fromkeys(parts):
            within, least = unsafe & _within(part, self._n), 1
            while within & self._by_size[least]:
                least += 1
            counts += [Count(least, part)] * (least <= part.bit_count())
        return counts

    def agreeing(self, count: Count, others: Iterable[Count]) -> Count:
        """Raised until it and each other, and itself, cannot be met with different values."""
        least, nodes = count
        for liars in self._false_origins:
            least = max(least, (nodes.bit_count() + (nodes & liars).bit_count()) // 2 + 1)
            for other in others:
                shared = (nodes & other.nodes & liars).bit_count()
                least = max(least, (nodes | other.nodes).bit_count() + shared - other.least + 1)
        return Count(least, nodes)

    def doubts(self, core: int, word: Rules) -> tuple[Family, list[Family]]:
        """The sets that may have sent, while `word` leaves out a correct node of the core for ever.

        The first is for all placements, and the rest for those in which each node's delivery counts.
        """
        n, within = self._n, _within(core, self._n)

        @cache
        def calm(node: int, unheard: int) -> Family:
            met = (_meeting(Count(least, nodes & ~unheard), n) for least, nodes in word[node])
            return within & holding(node, n) | within ^ within & reduce(or_, met, 0)

        in_doubt, doubts = self._lying, [self._lying] * n
        for (faulty, cut), excused in self._excused.items():
            stuck = _within(core & ~faulty, n) ^ 1 << (core & ~faulty)
            for node in ranks(core & ~faulty):
                stuck &= calm(node, partners(cut, node))
            in_doubt |= (stuck := with_all(stuck or ONLY_EMPTY, faulty & core, n))
            for node in ranks((1 << n) - 1 & ~excused):
                doubts[node] |= stuck
        closed = {family: subsets(family, n) for family in {in_doubt, *doubts}}
        return closed[in_doubt], [closed[family] for family in doubts]

    def covering(self, counts: list[Count], wanted: int, sent: list[int], most: int) -> list[Count]:
        """A few of the counts, of which one is met in as many of the `wanted` lanes as can be."""
        lanes, chosen = {count: self.met([count], sent) for count in counts}, list[Count]()
        while lanes and len(chosen) < most:
            best = max(lanes, key=lambda count: (lanes[count] & wanted).bit_count())
            if not lanes[best] & wanted:
                break
            chosen.append(best)
            wanted &= ~lanes[best]
        return chosen

    def heard(self, node: int, sent: list[int]) -> list[int]:
        """The lanes in which each node's message is sure to reach this one."""
        return (
            [lanes & ~self._cut.get((other, node), 0) for other, lanes in enumerate(sent)]
            if self._cut
            else sent
        )

    def met(self, counts: Iterable[Count], sent: list[int]) -> int:
        return reduce(or_, (at_least(*count, sent, self._every_lane) for count in counts), 0)

    def spread(self, sent: list[int], rules: Rules) -> list[int]:
        """The lanes in which each node sends in the end, if the faulty are silent."""
        before, sent = None, list(sent)
        while sent != before:
            before = list(sent)
            for node, counts in rules.items():
                if sent[node] != self.alive[node]:
                    sent[node] |= self.met(counts, self.heard(node, sent)) & self.alive[node]
        return sent

    def _trusted(self, senders: int) -> list[Count]:
        """Counts that liars alone cannot meet: one over all the senders, and any lower one over a part."""
        chosen: list[Count] = []
        for count in sorted(
            self.safe_counts(senders, self._lying), key=lambda one: one.least - one.nodes.bit_count()
        ):
            if not any(count.least - (count.nodes & ~nodes).bit_count() >= least for least, nodes in chosen):
                chosen.append(count)
        return chosen[:TRUST_TERMS]


@lru_cache(maxsize=512)
def _within(nodes: int, n: int) -> Family:
    return with_any(ONLY_EMPTY, nodes, n)


@lru_cache(maxsize=512)
def _meeting(count: Count, n: int) -> Family:
    return at_least(*count, [holding(node, n) for node in range(n)], (1 << (1 << n)) - 1)
