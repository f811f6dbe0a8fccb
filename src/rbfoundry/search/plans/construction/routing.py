"""Finds paths that bring a node further signals, until no threat can send it all that it hears."""

import heapq
import math
from collections.abc import Iterator
from random import Random
from typing import NamedTuple

from rbfoundry.core.protocol import ranks
from rbfoundry.search.plans.construction.circuit import Circuit, Signal
from rbfoundry.search.plans.construction.runs import Runs, Threats
from rbfoundry.search.plans.construction.tables import nodes_in
from rbfoundry.search.plans.layout import Layout

_VOICE = (
    0.5  # more for a forwarder at a node that has another voice in its stage, since one liar then forges both
)
_BURDEN = 0.7  # more for each forwarder that its node has already, if sends are spread
_NOISE = 0.2
_THREATS_TRIED = 30


class Path(NamedTuple):
    source: Signal
    through: tuple[int, ...]


class Detour(NamedTuple):
    cost: float  # about one for each forwarder
    paths: list[Path]
    harm: int  # the excused threats that are left


def random_lane(lanes: int, random: Random) -> int:
    start = random.randrange(lanes.bit_length())
    return start + ((later := lanes >> start) & -later).bit_length() - 1


class Router:
    """For one lane of some runs."""

    def __init__(
        self, circuit: Circuit, runs: Runs, lane: int, layout: Layout, random: Random, spreads_sends: bool
    ) -> None:
        self._burden = _BURDEN * spreads_sends
        self._circuit, self._random, table = circuit, random, runs.table
        self.sent, self._delays = runs.times(circuit, lane), layout.ticks
        alive = nodes_in(lane, table.alive)
        self._links = [
            linked & alive & ~sum((lanes >> lane & 1) << other for other, lanes in cut.items())
            for linked, cut in zip(layout.linked, table.cut, strict=True)
        ]

    def detour(self, signal: Signal, threats: Threats, excused: int, by: float = math.inf) -> Detour | None:
        """None if some threat has a liar on every path from the signals that it cannot send itself.

        Only what reaches the node `by` this time counts.
        """
        node, circuit, random = signal.node, self._circuit, self._random
        possible, total, paths = threats.truthful[node], 0.0, []
        for other, time in self.sent.items():
            if self._links[node] >> other.node & 1 and time + self._delays[other.node][node] <= by:
                possible &= threats.may(other)
        costs = [1 + _NOISE * random.random() for _ in self._links]
        for other in circuit.triggers:
            costs[other.node] += _VOICE * (circuit.root(other).type == signal.type)
            costs[other.node] += self._burden * (other in circuit.sources)
        while harm := threats.harm(possible) & ~excused:
            options = []
            for threat in {random_lane(harm & threats.barred or harm, random) for _ in range(_THREATS_TRIED)}:
                for cost, path in self._paths(node, threats, threat, costs, by):
                    may = threats.may(path.source)
                    for step in path.through:
                        may |= threats.table.lying[step]
                    options.append(((harm ^ harm & may).bit_count() / cost, cost, path, may))
            if not options:
                return None
            _, cost, path, may = max(options)
            total, possible = total + cost, possible & may
            paths.append(path)
            for step in path.through:
                costs[step] += _VOICE
        return Detour(total, paths, threats.harm(possible))

    def _paths(
        self, node: int, threats: Threats, threat: int, costs: list[float], by: float
    ) -> Iterator[tuple[float, Path]]:
        """By Dijkstra's method, one from each signal that the threat cannot send, past no liar.

        It is the cheapest, or the quickest if it must arrive `by` some time.
        """
        seen, lane = nodes_in(threat, threats.table.lying) | 1 << node, 1 << threat
        delays, haste = self._delays, by < math.inf
        waiting = [
            (haste * delays[one][node], 0.0, one, tuple[int, ...]()) for one in ranks(self._links[node])
        ]
        heapq.heapify(waiting)
        while waiting:
            delay, cost, end, through = heapq.heappop(waiting)
            if not seen >> end & 1:
                seen |= 1 << end
                timely = (one for one, time in self.sent.items() if one.node == end and time + delay <= by)
                yield from (
                    (cost, Path(one, through)) for one in timely if through and not threats.may(one) & lane
                )
                for other in ranks(self._links[end] & ~seen):
                    further = delay + haste * delays[other][end], cost + costs[end], other, (end, *through)
                    heapq.heappush(waiting, further)
