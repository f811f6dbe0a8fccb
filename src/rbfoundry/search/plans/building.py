"""Builds nets that fit a network, as places for a walk to start. They are dense, and nobody trusts them.

A built net has three signals a node. Voters *echo* the origin. A node of the core is *ready* on a quorum of
echoes, or on word from nodes that cannot all be lying. A node is *done*, and delivers, once it has heard so
much that every correct node of the core must become ready. No count is written here: each is the least that
is safe for the node's neighbours under the placements.
"""

from collections.abc import Iterable, Iterator
from functools import cache, reduce
from itertools import combinations
from operator import or_
from random import Random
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
from rbfoundry.core.protocol import ORIGIN, mask, ranks
from rbfoundry.language.cost import at_least
from rbfoundry.search.nodes.layout import Layout
from rbfoundry.search.nodes.net import BROADCAST, WIDTH, Gate, Net, Quorum, Term, delivery

ECHO, READY, DONE = range(3)  # the origin's echo is its broadcast
_TERMS, _TRUST_TERMS = 6, 2  # of a gate, and of those the ones that take other nodes' word
_MOST_UNITS = 8  # whose pairs are tried as the nodes that a count leaves out


class Count(NamedTuple):
    """`least` of these nodes."""

    least: int
    nodes: int


Rules = dict[int, list[Count]]
"""For each node, the counts of which any one will do."""


class Built(NamedTuple):
    net: Net
    gaps: int  # the deliveries that fail, over all placements; the walk has to repair them


class Builder:
    """A *lane* is a bit that stands for one set of faulty nodes, so that one integer follows them all."""

    def __init__(self, layout: Layout, random: Random) -> None:
        self._layout, self._random, n = layout, random, layout.n
        self._n, self._everyone = n, (1 << n) - 1
        faulty = sorted({placement.faulty for placement in layout.placements})
        self._every_lane = (1 << len(faulty)) - 1
        self._alive = [mask(i for i, nodes in enumerate(faulty) if not nodes >> j & 1) for j in range(n)]
        self._false_origins = [liars for liars in layout.adversary.liar_sets if liars & ORIGIN]
        self._lying = subsets(family_of(layout.adversary.liar_sets, n), n)
        honest, false = family_of(layout.silent_sets, n), family_of(self._false_origins, n)
        self._outvoted = subsets(unions(honest, false, n), n) | self._lying & ~holding(0, n)
        units = {unit for model in layout.adversary.models for term in model.terms for unit in term.units}
        self._units = sorted(unit for unit in units if unit.bit_count() > 1)
        self._by_size = [self._reaching(Count(least, self._everyone)) for least in range(n + 2)]
        self._within = cache(lambda nodes: with_any(ONLY_EMPTY, nodes, n))
        self._trust = cache(self._trusted_counts)

    def build(self, whole: bool = False) -> Built:
        """With `whole`, every node is in the core. Otherwise the core grows until no delivery fails."""
        order, random = self._by_distance(), self._random
        prefixes = [mask(order[:size]) for size in range(1, self._n + 1)]
        able = [nodes for nodes in prefixes if self._can_vote(nodes)] or prefixes[-1:]
        place, first_hand = int(random.expovariate(1.2)), random.random() < 0.5
        while True:
            voters = able[min(place, len(able) - 1)]
            core = self._everyone if whole else able[min(place + int(random.expovariate(1.5)), len(able) - 1)]
            if first_hand and self._can_vote(voters & self._layout.linked[0]):
                voters &= self._layout.linked[0]
            built = self._built(voters, core, hasty=whole or random.random() < 0.3)
            if not built.gaps or place >= len(able) - 1:
                return built
            place += 1 + place // 2

    def _by_distance(self) -> list[int]:
        """The origin first, and then always a node that is cheap to reach from those before it."""
        layout, random, order = self._layout, self._random, [0]
        noise, mates = random.choice([0.1, 0.5, 1.2]), random.choice([0, 1, 1])
        luck = {site: random.lognormvariate(0, noise) for site in layout.sites}
        dearest = 2 * max(map(max, layout.prices))

        def remoteness(node: int) -> float:
            prices = [layout.prices[node][other] or dearest for other in (order if mates else order[:1])]
            site_luck = next(factor for site, factor in luck.items() if site >> node & 1)
            return sum(prices) * site_luck * random.lognormvariate(0, noise / 3)

        while rest := [node for node in range(self._n) if node not in order]:
            order.append(min(rest, key=remoteness))
        return order

    def _can_vote(self, voters: int) -> bool:
        return self._count(voters, self._outvoted).least <= min(
            (voters & ~silent).bit_count() for silent in self._layout.silent_sets
        ) or not any(self._outvoted >> (voters & ~silent) & 1 for silent in self._layout.silent_sets)

    def _built(self, voters: int, core: int, hasty: bool) -> Built:
        """A hasty net has every node hear all that could make it deliver sooner."""
        linked, honest = self._layout.linked, self._alive[0]
        echoes = {
            node: [Count(1, ORIGIN)]
            if linked[0] >> node & 1
            else self._trust(voters & linked[node] & ~(1 << node))
            for node in ranks(voters & ~ORIGIN)
        }
        echoed = self._spread([honest] + [0] * (self._n - 1), echoes)
        word = {node: self._trust(core & linked[node] & ~(1 << node)) for node in ranks(core)}
        votes, ready = self._votes(voters, echoed, word, hasty)
        gaps = sum((self._alive[node] & honest & ~ready[node]).bit_count() for node in ranks(core))

        all_ready = [self._alive[node] * (core >> node & 1) for node in range(self._n)]
        in_doubt, doubts = self._doubts(core, word)
        hearers = ranks(self._everyone if hasty else core)
        sure = {node: self._covering(node, core, in_doubt, all_ready) for node in hearers}
        direct = {node: self._covering(node, core, doubts[node], all_ready) for node in hearers}
        done = [self._met(sure.get(node, ()), all_ready) & self._alive[node] for node in range(self._n)]
        told = self._told(done, hasty)
        done = self._spread(done, told)

        gates: dict[int, Gate] = {}
        for node in range(self._n):
            telling, at_once = _terms(told.get(node, ()), DONE), self._met(direct.get(node, ()), all_ready)
            gates[WIDTH * node + ECHO] = _terms(echoes.get(node, ()), ECHO, relay=False)
            gates[WIDTH * node + READY] = _terms(word.get(node, ()), READY) + _terms(
                votes.get(node, ()), ECHO, relay=False
            )
            gates[WIDTH * node + DONE] = telling + _terms(sure.get(node, ()), READY)
            needs_telling = self._alive[node] & ~at_once
            gates[delivery(node)] = (telling if needs_telling else ()) + _terms(direct.get(node, ()), READY)
            gaps += (needs_telling & ~self._met(told.get(node, ()), done)).bit_count() * bool(node)
        if not any(placement.uniform for placement in self._layout.placements):
            gates[delivery(0)] = (Term((Quorum(1, BROADCAST),)),)
        return Built(Net(self._n, {slot: gate for slot, gate in gates.items() if gate}).pruned(), gaps)

    def _votes(self, voters: int, echoed: list[int], word: Rules, hasty: bool) -> tuple[Rules, list[int]]:
        """Quorums of which any two share a node that does not lie, and the lanes in which nodes get ready."""
        linked, ready = self._layout.linked, [0] * self._n
        votes: Rules = {}
        chosen: list[Count] = []
        jitter = self._random.choice([0.5, 3])
        views = {node: (voters & linked[node]).bit_count() + jitter * self._random.random() for node in word}
        for node in sorted(word, key=views.__getitem__, reverse=True):
            wanted = self._alive[node] & self._alive[0] & (-1 if hasty else ~ready[node])
            counts = [self._count(nodes, self._outvoted) for nodes in self._parts(voters & linked[node])]
            votes[node] = []
            while wanted and len(votes[node]) + len(word[node]) < _TERMS:
                counts = [self._agreeing(count, chosen) for count in counts]
                gain, best = self._best(counts, wanted, echoed)
                if not gain:
                    break
                votes[node].append(best)
                chosen += [best] * (best not in chosen)
                wanted, ready[node] = wanted & ~gain, ready[node] | gain
            ready = self._spread(ready, word)
        return votes, ready

    def _agreeing(self, count: Count, others: list[Count]) -> Count:
        """Raised until it and each other, and itself, cannot be met with different values."""
        least, nodes = count
        for liars in self._false_origins:
            least = max(least, (nodes.bit_count() + (nodes & liars).bit_count()) // 2 + 1)
            for other in others:
                least = max(
                    least,
                    (nodes | other.nodes).bit_count()
                    + (nodes & other.nodes & liars).bit_count()
                    - other.least
                    + 1,
                )
        return Count(least, nodes)

    def _doubts(self, core: int, word: Rules) -> tuple[Family, list[Family]]:
        """The sets of nodes that may say that they are ready, while some correct node of the core never is.

        The first is for all placements, and the rest for those in which each node's delivery counts.
        """
        n = self._n
        calm = {
            node: holding(node, n) | ~reduce(or_, map(self._reaching, counts), 0)
            for node, counts in word.items()
        }
        excused: dict[int, int] = {}  # for each set of faulty nodes: those whose deliveries never count
        for liars, crashers, uniform in self._layout.placements:
            if (faulty := liars | crashers) & ORIGIN:
                excused[faulty] = excused.get(faulty, faulty) & (liars if uniform else faulty)
        in_doubt, doubts = self._lying, [self._lying] * n
        for faulty, ignored in excused.items():
            stuck = self._within(core & ~faulty) ^ 1 << (core & ~faulty)
            for node in ranks(core & ~faulty):
                stuck &= calm[node]
            in_doubt |= (stuck := with_all(stuck or ONLY_EMPTY, faulty & core, n))
            for node in ranks(self._everyone & ~ignored):
                doubts[node] |= stuck
        return subsets(in_doubt, n), [subsets(family, n) for family in doubts]

    def _covering(self, node: int, core: int, unsafe: Family, sent: list[int]) -> list[Count]:
        """A few safe counts, of which one is met in as many of the node's lanes as can be."""
        counts = [self._count(nodes, unsafe) for nodes in self._parts(core & self._layout.linked[node])]
        chosen: list[Count] = []
        wanted = self._alive[node]
        while wanted and len(chosen) < _TERMS - _TRUST_TERMS:
            gain, best = self._best(counts, wanted, sent)
            if not gain:
                break
            chosen, wanted = [*chosen, best], wanted & ~gain
        return chosen

    def _told(self, done: list[int], hasty: bool) -> Rules:
        """Outwards from the nodes that are always done, each hears a few cheap ones, or else all."""
        layout, told, noise = self._layout, {}, self._random.choice([0.05, 0.3])
        served = mask(node for node in range(self._n) if done[node] == self._alive[node])

        def writers_of(node: int) -> tuple[float, int, int]:
            prices = {
                other: layout.prices[node][other] * self._random.lognormvariate(0, noise)
                for other in ranks(served & layout.linked[node])
            }
            writers = mask(prices)

            def will_do(some: int) -> bool:
                return not self._alive[node] & ~done[node] & ~self._met(self._trust(some), self._alive)

            if not will_do(writers):
                return float("inf"), node, 0
            for other in sorted(prices, key=prices.__getitem__, reverse=True):
                writers ^= will_do(writers ^ 1 << other) << other
            return sum(prices[other] for other in ranks(writers)), node, writers

        while not hasty and served != self._everyone:
            _, node, writers = min(map(writers_of, ranks(self._everyone & ~served)))
            if not writers:
                break
            told[node], served = self._trust(writers), served | 1 << node
        for node in ranks(self._everyone & ~served):
            told[node] = self._trust(layout.linked[node] & ~(1 << node))
        return told

    def _trusted_counts(self, senders: int) -> list[Count]:
        """Those that liars alone cannot meet: one over all the senders, and any lower one over a part."""
        counts = sorted(
            (self._count(nodes, self._lying) for nodes in self._parts(senders)),
            key=lambda count: count.least - count.nodes.bit_count(),
        )
        chosen: list[Count] = []
        for count in counts:
            implied = any(
                count.least - (count.nodes & ~nodes).bit_count() >= least for least, nodes in chosen
            )
            if count.least <= count.nodes.bit_count() and not implied:
                chosen.append(count)
        return chosen[:_TRUST_TERMS]

    def _parts(self, nodes: int) -> list[int]:
        """The sets worth counting over: all, one site, or all but a unit or two that fail as one."""
        pairs = combinations(self._units, 2) if len(self._units) <= _MOST_UNITS else ()
        left_out: Iterator[int] = iter([0, *self._units, *(one | other for one, other in pairs)])
        parts = [nodes & ~unit for unit in left_out] + [nodes & site for site in self._layout.sites]
        return [part for part in dict.fromkeys(parts) if part]

    def _count(self, nodes: int, unsafe: Family) -> Count:
        """The least that no unsafe set meets."""
        within = unsafe & self._within(nodes)
        return Count(next(k for k in range(1, self._n + 2) if not within & self._by_size[k]), nodes)

    def _reaching(self, count: Count) -> Family:
        """The sets that meet it."""
        everything = (1 << (1 << self._n)) - 1
        return at_least(*count, [holding(node, self._n) for node in range(self._n)], everything)

    def _best(self, counts: list[Count], wanted: int, sent: list[int]) -> tuple[int, Count]:
        gains = ((wanted & self._met([count], sent), count) for count in counts)
        return max(gains, key=lambda gain: gain[0].bit_count(), default=(0, Count(1, 0)))

    def _met(self, counts: Iterable[Count], sent: list[int]) -> int:
        return reduce(or_, (at_least(*count, sent, self._every_lane) for count in counts), 0)

    def _spread(self, sent: list[int], rules: Rules) -> list[int]:
        """The lanes in which each node sends in the end, if the faulty are silent."""
        before, sent = None, list(sent)
        while sent != before:
            before = list(sent)
            for node, counts in rules.items():
                sent[node] |= self._met(counts, sent) & self._alive[node]
        return sent


def _terms(counts: Iterable[Count], signal: int, relay: bool = True) -> Gate:
    return tuple(
        Term((Quorum(least, sum(1 << WIDTH * node + signal for node in ranks(nodes))),), relay)
        for least, nodes in counts
    )
