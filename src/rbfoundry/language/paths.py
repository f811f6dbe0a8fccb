"""The theorems that follow paths of links under each placement: N4, N7, and N2 and N6 where links are cut.

journal/proof/bounds.md proves each. The placements are followed all at once, in the lanes of `cost.py`.
"""

import heapq
from collections.abc import Iterator, Sequence
from functools import lru_cache
from typing import NamedTuple

from rbfoundry.core.adversary import Adversary
from rbfoundry.core.network import Network
from rbfoundry.core.pairs import Pairs
from rbfoundry.core.protocol import ORIGIN, mask, ranks
from rbfoundry.language.cost import lanes_of

_members = lru_cache(maxsize=1024)(ranks)


class Severed(NamedTuple):
    """Every path between two ranks meets `silent` or `lying` nodes, or a `cut` pair."""

    theorem: str
    one: int
    other: int
    silent: int
    lying: int
    cut: Pairs


class Slowest(NamedTuple):
    """With `silent` faulty and these pairs `cut`, no path reaches the rank `target` before `delay`."""

    delay: int
    target: int
    silent: int
    cut: Pairs


class Paths:
    """What follows from one adversary, for any links. The placements with the fewest faults come first."""

    def __init__(self, adversary: Adversary) -> None:
        self._adversary, self._n = adversary, adversary.n
        cases = {(placement.faulty, placement.cut) for placement in adversary.placements}
        self._cases = sorted(cases, key=lambda case: (case[0].bit_count(), case[1].bit_count(), case))
        self._every, self._alive, cut = lanes_of(self._cases, self._n)
        # By sender and receiver: the lanes in which the receiver is correct, and their link is not cut.
        self._up = [
            [lanes & ~cut.get((rank, other), 0) for other, lanes in enumerate(self._alive)]
            for rank in range(self._n)
        ]

    def unconnected(self, neighbours: Sequence[int]) -> Severed | None:
        """Theorem N7. Each placement is followed from its first correct node."""
        starts, left = [], self._every
        for lanes in self._alive:
            starts.append(left & lanes)
            left &= ~lanes
        reached = self._reached(neighbours, starts, 0)
        for other in range(self._n):
            if missed := self._alive[other] & ~reached[other]:
                silent, cut = self._first(missed)
                return Severed("N7", ranks((1 << self._n) - 1 & ~silent)[0], other, silent, 0, cut)
        return None

    def deceived(self, neighbours: Sequence[int], signed: bool = False) -> Severed | None:
        """Theorems N2 and N6, for each largest set of liars. If `signed`, only N6 holds."""
        liar_sets = self._adversary.liar_sets if any(self._adversary.liar_sets) else ()
        cases = [("N2", 0, liars & ~ORIGIN) for liars in liar_sets if not signed]
        # A node whose links reach every other under every placement is not cut off from any.
        exposed = [
            one
            for one, up in enumerate(self._up)
            if one and (up != self._alive or (neighbours[one] | 1 << one).bit_count() < self._n)
        ]
        cases += [
            ("N6", one, liars & ~(1 << one)) for liars in liar_sets if liars & ORIGIN for one in exposed
        ]
        for theorem, one, liars in dict.fromkeys(cases):
            for other, lanes in self._unreached(neighbours, one, liars):
                silent, cut = self._first(lanes)
                return Severed(theorem, one, other, silent & ~liars, liars & ~(1 << other), cut)
        return None

    def slowest(self, network: Network) -> Slowest:
        """Theorem N4, by Dijkstra's method."""
        honest = self._alive[0]
        unreached = [honest & lanes for lanes in self._alive]
        arriving, times = {(0, 0): honest}, [(0, 0)]
        last = 0, 0, honest
        while times:
            time, rank = heapq.heappop(times)
            if fresh := arriving.pop((time, rank)) & unreached[rank]:
                unreached[rank] &= ~fresh
                last = time, rank, fresh
                for other, link in enumerate(network.links[rank]):
                    if link and (onward := fresh & unreached[other] & self._up[rank][other]):
                        if (arrival := (time + link.delay, other)) not in arriving:
                            heapq.heappush(times, arrival)
                        arriving[arrival] = arriving.get(arrival, 0) | onward
        return Slowest(last[0], last[1], *self._first(last[2]))

    def _unreached(self, neighbours: Sequence[int], start: int, liars: int) -> Iterator[tuple[int, int]]:
        """Each rank but the origin, with the honest placements in which no path to it avoids the liars."""
        honest = self._alive[0] & self._alive[start]
        reached = self._reached(neighbours, [honest * (rank == start) for rank in range(self._n)], liars)
        missed = ((other, honest & self._alive[other] & ~reached[other]) for other in range(1, self._n))
        return ((other, lanes) for other, lanes in missed if lanes)

    def _reached(self, neighbours: Sequence[int], starts: list[int], avoided: int) -> list[int]:
        """For each node, the lanes in which a path leads to it. A path may end at an `avoided` node."""
        reached, waiting = list(starts), mask(rank for rank, lanes in enumerate(starts) if lanes)
        while waiting:
            senders, waiting = ranks(waiting), 0
            for rank in senders:
                lanes, up = reached[rank], self._up[rank]
                for other in _members(neighbours[rank]):
                    if (grown := reached[other] | lanes & up[other]) != reached[other]:
                        reached[other] = grown
                        waiting |= 1 << other & ~avoided
        return reached

    def _first(self, lanes: int) -> tuple[int, Pairs]:
        return self._cases[(lanes & -lanes).bit_length() - 1]


@lru_cache(maxsize=32)
def paths(adversary: Adversary) -> Paths:
    return Paths(adversary) if adversary == adversary.normalized else paths(adversary.normalized)
