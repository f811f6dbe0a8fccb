"""What a plan costs on a network's links. No verdict depends on it, so it is worked out for each request.

`delay` is the worst case over placements, which run at once, in the lanes of `cost.py`.
"""

import heapq
from collections.abc import Sequence
from typing import NamedTuple

from rbfoundry.core.adversary import Adversary
from rbfoundry.core.deadline import NEVER, Deadline
from rbfoundry.core.errors import InputError
from rbfoundry.core.network import Link, Network
from rbfoundry.core.protocol import Action, Protocol, Test, mask, ranks
from rbfoundry.core.step import LocalRule, Program
from rbfoundry.language.cost import Lanes, at_least, sends_of, silent_lanes

_MOST_NAMED = 5  # missing links in one message


class Charges(NamedTuple):
    """`delay` is None if some placement keeps a correct node from delivering."""

    price: int
    delay: int | None
    most_sends: int


class Limits(NamedTuple):
    """What a request on a network asks of a plan."""

    budget: int | None = None
    max_delay: int | None = None
    max_sends: int | None = None

    def admit(self, charges: Charges) -> bool:
        return charges.delay is not None and all(
            limit is None or cost is None or cost <= limit for cost, limit in zip(charges, self, strict=True)
        )


class MissingLinkError(InputError):
    """A rule sends between nodes that have no link."""


def missing_links(protocol: Protocol, network: Network) -> list[tuple[str, str]]:
    """The pairs of nodes with no link between which some rule sends, even one that never fires."""
    reach = [0] * network.n
    for rule in protocol.rules:
        for sender in ranks(rule.at):
            reach[sender] |= rule.targets(sender)
    pairs = {
        (min(sender, receiver), max(sender, receiver))
        for sender, receivers in enumerate(reach)
        for receiver in ranks(receivers)
        if network.links[sender][receiver] is None
    }
    return [(network.nodes[one], network.nodes[other]) for one, other in sorted(pairs)]


def require_links(protocol: Protocol, network: Network) -> None:
    if pairs := missing_links(protocol, network):
        raise MissingLinkError(links_in_words(pairs))


def links_in_words(pairs: list[tuple[str, str]]) -> str:
    named = ", ".join(f"between {one} and {other}" for one, other in pairs[:_MOST_NAMED])
    more = f", and {len(pairs) - _MOST_NAMED} more" if len(pairs) > _MOST_NAMED else ""
    links = "a link" if len(pairs) == 1 else "links"
    return f"the plan needs {links} that the network does not have: {named}{more}"


def traffic(protocol: Protocol) -> dict[tuple[int, int], int]:
    """How many messages each rank sends to each other one, in the run without faults."""
    counts: dict[tuple[int, int], int] = {}
    for (sender, _), receivers in sends_of(protocol).items():
        for receiver in ranks(receivers & ~(1 << sender)):
            counts[sender, receiver] = counts.get((sender, receiver), 0) + 1
    return counts


def undelayed(protocol: Protocol, network: Network) -> Charges:
    """The charges that need no placements, and so are always quick. Raises MissingLinkError."""
    require_links(protocol, network)
    links, price, sends = _present(network), 0, [0] * network.n
    for (sender, receiver), count in traffic(protocol).items():
        price += count * links[sender][receiver].price
        sends[sender] += count
    return Charges(price, None, max(sends))


def charges(
    protocol: Protocol, adversary: Adversary, network: Network, deadline: Deadline = NEVER
) -> Charges:
    """All three are over the plan's ranks. Raises MissingLinkError or TimeUpError."""
    quick, programs = undelayed(protocol, network), [Program(protocol, rank) for rank in range(protocol.n)]
    slowest = 0
    for run in silent_lanes(protocol, adversary):
        if (delay := _TimedRun(programs, _present(network), run).last_delivery(deadline)) is None:
            return quick
        slowest = max(slowest, delay)
    return quick._replace(delay=slowest)


def _present(network: Network) -> list[dict[int, Link]]:
    return [{other: link for other, link in enumerate(row) if link} for row in network.links]


class _TimedRun:
    """One broadcast in which each message takes its link's delay. A cut pair carries nothing."""

    def __init__(self, programs: list[Program], links: list[dict[int, Link]], run: Lanes) -> None:
        n, types = len(programs), programs[0].types
        self._programs, self._links = programs, links
        self._every_lane, self._alive, self._cut = run
        self._waiting = list(run.alive)  # by rank: the lanes in which it has yet to deliver
        self._sent = [[[0] * n for _ in range(types)] for _ in range(n)]  # [receiver][type][sender] -> lanes
        self._heard = [[[0] * n for _ in range(types)] for _ in range(n)]
        self._met: list[dict[Test, int]] = [{} for _ in range(n)]  # by receiver: where each test holds
        self._readers: list[list[dict[Test, list[LocalRule]]]] = [
            [{} for _ in range(types)] for _ in range(n)
        ]
        for readers, program in zip(self._readers, programs, strict=True):
            for rule in program.rules:
                for test in rule.tests:
                    readers[test.type].setdefault(test, []).append(rule)
        self._arrivals: list[tuple[int, int, int]] = []  # a heap of time, receiver and type
        self._in_flight: dict[tuple[int, int, int], list[tuple[int, int]]] = {}  # their senders and lanes

    def last_delivery(self, deadline: Deadline) -> int | None:
        now = 0
        self._act(now, 0, self._programs[0].on_broadcast)
        while any(self._waiting):
            if not self._arrivals:
                return None
            deadline.require_time()
            now, rank, kind = arrival = heapq.heappop(self._arrivals)
            self._receive(now, rank, kind, self._in_flight.pop(arrival))
        return now

    def _receive(self, now: int, rank: int, kind: int, messages: list[tuple[int, int]]) -> None:
        """A rule can hold in more lanes only when one of its tests does."""
        heard, met, senders = self._heard[rank][kind], self._met[rank], mask({one for one, _ in messages})
        for sender, lanes in messages:
            heard[sender] |= lanes
        for test, rules in self._readers[rank][kind].items():
            if test.senders & senders:
                lanes = at_least(test.count, test.senders, heard, self._every_lane)
                if lanes != met.get(test, 0):
                    met[test] = lanes
                    self._act(now, rank, rules)

    def _act(self, now: int, rank: int, rules: Sequence[LocalRule]) -> None:
        for tests, action, kind, targets in rules:
            lanes = self._alive[rank]
            for test in tests:
                lanes &= self._met[rank].get(test, 0)
            if action is Action.DELIVER:
                self._waiting[rank] &= ~lanes
            for receiver in ranks(targets) if lanes else ():
                if fresh := lanes & ~self._sent[receiver][kind][rank] & ~self._cut.get((rank, receiver), 0):
                    self._sent[receiver][kind][rank] |= fresh
                    arrival = now + self._links[rank][receiver].delay, receiver, kind
                    if arrival not in self._in_flight:
                        heapq.heappush(self._arrivals, arrival)
                    self._in_flight.setdefault(arrival, []).append((rank, fresh))
