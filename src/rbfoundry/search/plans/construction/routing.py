"""Finds paths that bring a node further signals, until no threat can send it all that it hears."""

import heapq
from collections.abc import Iterator
from random import Random
from typing import NamedTuple

from rbfoundry.core.protocol import ranks
from rbfoundry.search.nodes.layout import Layout
from rbfoundry.search.plans.construction.circuit import Circuit, Signal
from rbfoundry.search.plans.construction.runs import Runs, Threats
from rbfoundry.search.plans.construction.tables import nodes_in

_VOICE = (
    0.5  # more for a forwarder at a node that has another voice in its stage, since one liar then forges both
)
_NOISE = 0.2
_THREATS_TRIED = 5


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

    def __init__(self, circuit: Circuit, runs: Runs, lane: int, layout: Layout, random: Random) -> None:
        self._circuit, self._random, table = circuit, random, runs.table
        self._sent = [one for one in circuit.triggers if runs.sent[one.type][one.node] >> lane & 1]
        alive = nodes_in(lane, table.alive)
        self._links = [
            linked & alive & ~sum((lanes >> lane & 1) << other for other, lanes in cut.items())
            for linked, cut in zip(layout.linked, table.cut, strict=True)
        ]

    def detour(self, signal: Signal, threats: Threats, excused: int) -> Detour | None:
        """None if some threat has a liar on every path from the signals that it cannot send itself."""
        node, circuit, random = signal.node, self._circuit, self._random
        possible, total, paths = threats.truthful[node], 0.0, []
        for other in self._sent:
            if self._links[node] >> other.node & 1:
                possible &= threats.may(other)
        costs = [1 + _NOISE * random.random() for _ in self._links]
        for other in circuit.triggers:
            costs[other.node] += _VOICE * (circuit.root(other).type == signal.type)
        while harm := threats.harm(possible) & ~excused:
            options = []
            for threat in {random_lane(harm & threats.barred or harm, random) for _ in range(_THREATS_TRIED)}:
                for cost, path in self._paths(node, threats, threat, costs):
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
        self, node: int, threats: Threats, threat: int, costs: list[float]
    ) -> Iterator[tuple[float, Path]]:
        """By Dijkstra's method, the cheapest from each signal that the threat cannot send, past no liar."""
        seen, lane = nodes_in(threat, threats.table.lying) | 1 << node, 1 << threat
        waiting = [(0.0, other, tuple[int, ...]()) for other in ranks(self._links[node])]
        while waiting:
            cost, end, through = heapq.heappop(waiting)
            if not seen >> end & 1:
                seen |= 1 << end
                sources = (one for one in self._sent if through and one.node == end)
                yield from ((cost, Path(one, through)) for one in sources if not threats.may(one) & lane)
                for other in ranks(self._links[end] & ~seen):
                    heapq.heappush(waiting, (cost + costs[end], other, (end, *through)))
