"""Builds nets that fit a network, as places for a walk to start. Nobody trusts them.

A built net has up to three signals a node. Voters *echo* the origin. A node of the core is *ready* on a quorum
of echoes, or on the word of nodes that cannot all be lying. A node is *done*, and delivers, once it has heard
so much that every correct node of the core must become ready, or on such word from nodes that are done. No
count is written here: each is the least that is safe for the node's senders under the placements.
"""

from collections.abc import Callable, Generator, Iterable
from itertools import accumulate
from operator import or_
from random import Random
from typing import NamedTuple

from rbfoundry.core.protocol import ORIGIN, mask, ranks
from rbfoundry.search.nodes.layout import Layout
from rbfoundry.search.nodes.net import BROADCAST, WIDTH, Gate, Net, Quorum, Term, delivery
from rbfoundry.search.plans.counting import TRUST_TERMS, Count, Counting, Rules

ECHO, READY, DONE = range(3)  # the origin's echo is its broadcast
_OWN_TERMS = 6 - TRUST_TERMS  # that a gate has room for, besides those that take others' word
_BALLOTS, _LAST_BALLOTS = 3, 30  # tries at quorums for one set of voters, and when all nodes vote

Senders = dict[int, int]
"""For each node, the others that it hears."""


class _Vote(NamedTuple):
    echoes: Rules
    quorums: Rules
    decided: list[int]  # the lanes in which each node's quorums are met


class _Draft(NamedTuple):
    """`gaps` counts the lanes in which a node is left out, which the walk would have to repair."""

    word: Rules
    sure: Rules  # of being done
    direct: Rules  # of delivering, which needs no safety where the node itself crashes
    done: list[int]  # the lanes in which `sure` is met
    untold: list[int]  # and those in which `direct` is not
    gaps: int


class Builder:
    def __init__(self, layout: Layout, random: Random) -> None:
        self._layout, self._random, self._counting = layout, random, Counting(layout)
        self._everyone, self._alive = (1 << layout.n) - 1, self._counting.alive

    def build(self, thinning: int, hasty: bool) -> Generator[None, None, Net]:
        """Yields every few milliseconds. The core grows from the origin until no node is left out.

        `thinning` is the number of tries at leaving messages out. In a hasty net, every node of the core
        counts the votes itself.
        """
        random, linked = self._random, self._layout.linked
        prefixes = list(accumulate((1 << node for node in self._by_distance()), or_))
        able = [nodes for nodes in prefixes if self._counting.can_vote(nodes)] or prefixes[-1:]
        place, first_hand, last = int(random.expovariate(1.2)), random.random() < 0.5, len(able) - 1
        while True:
            voters, core = able[min(place, last)], able[min(place + int(random.expovariate(1.5)), last)]
            if first_hand and self._counting.can_vote(voters & linked[0]) and place <= last:
                voters &= linked[0]
            senders = self._neighbours(core, self._everyone)
            vote = yield from self._vote(voters, core, hasty, _LAST_BALLOTS if place > last else _BALLOTS)
            draft = self._draft(vote, core, senders)
            yield
            if not draft.gaps or place > last:
                break
            place += 1 + place // 2
        if thinning:
            gaps = draft.gaps
            yield from self._thin(senders, lambda some: self._draft(vote, core, some).gaps <= gaps, core, thinning)
            draft = self._draft(vote, core, senders)
        tellers = self._neighbours(self._everyone, self._everyone)
        if thinning:
            gaps = self._untold(draft, tellers)
            yield from self._thin(tellers, lambda some: self._untold(draft, some) <= gaps, self._everyone, 5 * thinning)
        return self._net(vote, draft, self._word(tellers))

    def _by_distance(self) -> list[int]:
        """The origin first, and then always a node that is cheap to reach from those before it."""
        layout, random, order = self._layout, self._random, [0]
        noise, from_all = random.choice([0.1, 0.5, 1.2]), random.random() < 0.6
        crowding = random.choice([1, 1, 2, 4])  # a site is this much further for each of its nodes so far
        luck = {site: random.lognormvariate(0, noise) for site in layout.sites}
        dearest = 2 * max(map(max, layout.prices))

        def remoteness(node: int) -> float:
            site = next(site for site in layout.sites if site >> node & 1)
            distance = sum(layout.prices[node][other] or dearest for other in (order if from_all else [0]))
            crowded: int = crowding ** (site & mask(order)).bit_count()
            return distance * crowded * luck[site] * random.lognormvariate(0, noise / 3)

        while rest := [node for node in range(layout.n) if node not in order]:
            order.append(min(rest, key=remoteness))
        return order

    def _neighbours(self, among: int, hearers: int) -> Senders:
        return {node: among & self._layout.linked[node] & ~(1 << node) for node in ranks(hearers)}

    def _word(self, senders: Senders) -> Rules:
        return {node: self._counting.trusted(nodes) for node, nodes in senders.items()}

    def _vote(self, voters: int, core: int, hasty: bool, tries: int) -> Generator[None, None, _Vote]:
        """A node that takes every quorum that it can may leave none for the others, so later tries take fewer."""
        counting, linked, alive = self._counting, self._layout.linked, self._alive
        echoes = self._word(self._neighbours(voters, voters & ~linked[0]))
        echoes |= {node: [Count(1, ORIGIN)] for node in ranks(voters & linked[0] & ~ORIGIN)}
        echoed = counting.spread([alive[0]] + [0] * (self._layout.n - 1), echoes)
        word = self._word(self._neighbours(core, core))
        safe = {node: counting.safe_counts(voters & linked[node], counting.outvoted) for node in word}
        widest, ballots = max((voters & linked[node]).bit_count() for node in word), []
        for tried in range(tries):
            floor, jitter = tried and widest - self._random.randrange(widest // 2 + 1), self._random.choice([0.5, 3])
            views = {node: (voters & linked[node]).bit_count() + jitter * self._random.random() for node in word}
            vote, ready, chosen = _Vote(echoes, {}, [0] * len(alive)), [0] * len(alive), set[Count]()
            for node in sorted(word, key=views.__getitem__, reverse=True):
                wanted, quorums = alive[node] & alive[0] & (-1 if hasty else ~ready[node]), list[Count]()
                while wanted and len(quorums) < _OWN_TERMS:
                    counts = [counting.agreeing(Count(max(k, floor), nodes), chosen) for k, nodes in safe[node]]
                    if not (best := counting.covering(counts, wanted, echoed, 1)):
                        break
                    quorums, chosen, wanted = quorums + best, chosen | {*best}, wanted & ~counting.met(best, echoed)
                vote.quorums[node], vote.decided[node] = quorums, counting.met(quorums, echoed) & alive[node]
                ready[node] |= vote.decided[node]
                ready = counting.spread(ready, word) if quorums else ready
            ballots.append((self._unready(ready, core), vote))
            yield
            if not ballots[-1][0]:
                break
        return min(ballots, key=lambda ballot: ballot[0])[1]

    def _unready(self, ready: list[int], core: int) -> int:
        return sum((self._alive[node] & self._alive[0] & ~ready[node]).bit_count() for node in ranks(core))

    def _draft(self, vote: _Vote, core: int, senders: Senders) -> _Draft:
        counting, alive = self._counting, self._alive
        word = self._word({node: senders[node] for node in ranks(core)})
        all_ready = [lanes * (core >> node & 1) for node, lanes in enumerate(alive)]
        in_doubt, doubts = counting.doubts(core, word)
        draft = _Draft(word, {}, {}, [], [], self._unready(counting.spread(vote.decided, word), core))
        for node, lanes in enumerate(alive):
            heard = senders[node] | core & 1 << node
            for rules, unsafe in ((draft.sure, in_doubt), (draft.direct, doubts[node])):
                rules[node] = counting.covering(counting.safe_counts(heard, unsafe), lanes, all_ready, _OWN_TERMS)
            draft.done.append(counting.met(draft.sure[node], all_ready) & lanes)
            draft.untold.append(lanes & ~counting.met(draft.direct[node], all_ready))
        untold = self._untold(draft, self._neighbours(self._everyone, self._everyone))
        return draft._replace(gaps=draft.gaps + untold)

    def _untold(self, draft: _Draft, tellers: Senders) -> int:
        told = self._word(tellers)
        done = self._counting.spread(draft.done, told)
        waiting = ((node, lanes) for node, lanes in enumerate(draft.untold) if lanes and node >= self._layout.sure_of_itself)
        return sum((lanes & ~self._counting.met(told[node], done)).bit_count() for node, lanes in waiting)

    def _thin(
        self, senders: Senders, will_do: Callable[[Senders], bool], needed: int, tries: int
    ) -> Generator[None, None, None]:
        """Leaves out messages, the dearest first, in batches that grow while they pass and shrink if not."""
        layout, random = self._layout, self._random
        edges = [(node, other) for node, nodes in senders.items() for other in ranks(nodes & ~layout.near[node])]
        odds = {edge: layout.prices[edge[0]][edge[1]] ** 0.5 * random.random() for edge in edges}
        edges.sort(key=odds.__getitem__, reverse=True)
        size = len(edges) // 4 + 1
        for tried in range(tries):
            if not edges:
                return
            fewer = dict(senders)
            for node, other in edges[:size]:
                fewer[node] ^= 1 << other
            if will_do(fewer):
                senders.update(fewer)
                edges, size = edges[size:], size + size // 2 + 1
            elif size == 1:
                del edges[0]
            else:
                size //= 2
            yield

    def _net(self, vote: _Vote, draft: _Draft, told: Rules) -> Net:
        gates: dict[int, Gate] = {}
        for node in range(self._layout.n):
            word, telling = _terms(draft.word.get(node, ()), READY), _terms(told[node], DONE)
            gates[WIDTH * node + ECHO] = _terms(vote.echoes.get(node, ()), ECHO, relay=False)
            gates[WIDTH * node + READY] = word + _terms(vote.quorums.get(node, ()), ECHO, relay=False)
            gates[WIDTH * node + DONE] = telling + _terms(draft.sure[node], READY)
            gates[delivery(node)] = (telling if draft.untold[node] else ()) + _terms(draft.direct[node], READY)
        if self._layout.sure_of_itself:
            gates[delivery(0)] = (Term((Quorum(1, BROADCAST),)),)
        return Net(self._layout.n, {slot: gate for slot, gate in gates.items() if gate}).pruned()


def _terms(counts: Iterable[Count], signal: int, relay: bool = True) -> Gate:
    return tuple(
        Term((Quorum(least, sum(1 << WIDTH * node + signal for node in ranks(nodes))),), relay)
        for least, nodes in counts
    )
