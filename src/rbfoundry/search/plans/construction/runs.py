"""Follows a circuit through a table: what is sure to be sent, by when, and what an adversary could cause."""

import heapq
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping

from rbfoundry.core.protocol import MAX_TYPES, ranks
from rbfoundry.search.plans.construction.circuit import (
    BROADCAST,
    VOTE,
    Circuit,
    Inbox,
    Signal,
    holding,
    inputs,
    listening,
)
from rbfoundry.search.plans.construction.tables import Table
from rbfoundry.search.plans.layout import Layout

Seeds = Mapping[Signal, int]
"""The lanes in which some signals are sent from the start."""


class Runs:
    """The faulty nodes are silent, and cut pairs carry nothing.

    Unless the origin broadcasts, no vote is sure but the seeds, since another value may have its lock.
    """

    def __init__(self, table: Table, seeds: Seeds) -> None:
        self.table, self.seeds = table, seeds
        self._up = [{other: table.every ^ lanes for other, lanes in cut.items()} for cut in table.cut]
        self.reset()

    def reset(self) -> None:
        self.sent = [[0] * len(self.table.alive) for _ in range(MAX_TYPES)]
        self._known: dict[Signal, object] = {}  # the triggers that each signal had at the last spread
        for (node, kind), lanes in self.seeds.items():
            self.sent[kind][node] = lanes & self.table.alive[node]

    def spread(self, circuit: Circuit) -> None:
        """Goes on from what has been sent, so the circuit may only have grown since the last reset."""
        gates = [
            (signal, listening(triggers))
            for signal, triggers in circuit.triggers.items()
            if signal.type != VOTE or signal in circuit.sources or BROADCAST in self.seeds
        ]
        news = [0 if self._known.get(signal) is triggers else -1 for signal, triggers in gates]
        self._known, is_stale = dict(gates), True
        while is_stale:
            is_stale = False
            for place, (signal, triggers) in enumerate(gates):
                new, news[place] = news[place], 0
                due = [trigger for reads, trigger in triggers if reads & new] if new else ()
                if (
                    due
                    and (waiting := self.waiting(signal))
                    and (fresh := holding(due, self.inbox(signal.node), waiting))
                ):
                    self.sent[signal.type][signal.node] |= fresh
                    bit, is_stale = signal.bit, True
                    news = [some | bit for some in news]

    def inbox(self, node: int) -> Inbox:
        if not (up := self._up[node]):
            return self.sent
        return [
            [lanes & up[other] if other in up else lanes for other, lanes in enumerate(row)]
            if any(row)
            else row
            for row in self.sent
        ]

    def times(self, circuit: Circuit, lane: int) -> dict[Signal, int]:
        """When each signal is sent in this lane, if it is. Without delays, that is always 0."""
        return {one: 0 for one in circuit.triggers if self.sent[one.type][one.node] >> lane & 1}

    def waiting(self, signal: Signal) -> int:
        """The lanes in which its node is correct, and has not sent it."""
        return self.table.alive[signal.node] ^ self.sent[signal.type][signal.node]

    def lacking(self, signals: Iterable[Signal]) -> int:
        lanes = 0
        for signal in signals:
            lanes |= self.waiting(signal)
        return lanes


class Race(Runs):
    """Runs in which each message takes its link's delay, and which end at the layout's limit."""

    def __init__(self, table: Table, seeds: Seeds, layout: Layout) -> None:
        self._layout = layout
        super().__init__(table, seeds)

    def reset(self) -> None:
        n = self._layout.n
        self.sent = [[0] * n for _ in range(MAX_TYPES)]
        self._sendings: list[tuple[Signal, int, int]] = []
        self._inboxes = [[[0] * n for _ in range(MAX_TYPES)] for _ in range(n)]

    def spread(self, circuit: Circuit) -> None:
        for _ in self.play(circuit, circuit.readers()):
            pass

    def inbox(self, node: int) -> Inbox:
        return self._inboxes[node]

    def times(self, circuit: Circuit, lane: int) -> dict[Signal, int]:
        return {signal: now for signal, now, lanes in self._sendings if lanes >> lane & 1}

    def causes(self, circuit: Circuit) -> dict[Signal, tuple[Inbox, int]]:
        """For each signal: in each lane, what its node had heard when it was sent; and those lanes."""
        heard = {signal: [[0] * self._layout.n for _ in range(MAX_TYPES)] for signal in circuit.triggers}
        owned = circuit.by_node()
        for node, news in self.play(circuit, circuit.readers()):
            for signal, triggers in owned.get(node, ()):
                waiting = news & self.waiting(signal)
                for sender, kind in inputs(triggers) if waiting else ():
                    heard[signal][kind][sender] |= self._inboxes[node][kind][sender] & waiting
        return {signal: (inbox, self.sent[signal.type][signal.node]) for signal, inbox in heard.items()}

    def play(self, circuit: Circuit, hearers: Mapping[Signal, int]) -> Iterator[tuple[int, int]]:
        """From the start. It yields each node with the lanes in which it has mail, before that node acts."""
        self.reset()
        delays, limit, owned = self._layout.ticks, self._layout.limit or 0, circuit.by_node()
        mail: dict[tuple[int, int], list[tuple[Signal, int]]] = defaultdict(list)
        arrivals: list[tuple[int, int]] = []

        def send(now: int, signal: Signal, lanes: int) -> None:
            self.sent[signal.type][signal.node] |= lanes
            self._sendings.append((signal, now, lanes))
            for other in ranks(hearers.get(signal, 0)):
                if (arrival := (now + delays[signal.node][other], other))[0] <= limit:
                    if arrival not in mail:
                        heapq.heappush(arrivals, arrival)
                    mail[arrival].append((signal, lanes & ~self.table.cut[other].get(signal.node, 0)))

        for signal, lanes in self.seeds.items():
            send(0, signal, lanes & self.table.alive[signal.node])
        while arrivals:
            now, node = heapq.heappop(arrivals)
            inbox, news, new = self._inboxes[node], 0, 0
            for signal, lanes in mail.pop((now, node)):
                inbox[signal.type][signal.node] |= lanes
                news, new = news | lanes, new | signal.bit
            yield node, news
            for signal, _ in owned.get(node, ()):
                if waiting := news & self.waiting(signal):
                    due = (trigger for reads, trigger in listening(circuit.triggers[signal]) if reads & new)
                    if fresh := holding(due, inbox, waiting):
                        send(now, signal, fresh)


class Threats:
    """Liars send everything, and all of it may arrive. A stage's signals must avoid the `barred` lanes.

    The first `2 * half` lanes are votes. Lanes that are `half` apart have opposite votes, so that one of the
    two must be barred. The `shunned` lanes are left undecided for as long as can be.
    """

    def __init__(self, table: Table, seeds: Seeds, barred: int, half: int = 0, shunned: int = 0) -> None:
        self.table, self._seeds, self.barred, self.shunned = table, seeds, barred, shunned
        self._half, self._first = half, (1 << half) - 1
        self.truthful = [table.every ^ lanes for lanes in table.lying]
        self.inbox: list[list[int]] = []

    def follow(self, circuit: Circuit) -> None:
        """Works out `inbox`, which serves for every node."""
        self.inbox = [list(self.table.lying) for _ in range(MAX_TYPES)]
        for signal in circuit.triggers:  # A source comes before the signals that forward it.
            source = circuit.sources.get(signal)
            self.inbox[signal.type][signal.node] |= self.may(source) if source else self._seeds.get(signal, 0)

    def may(self, signal: Signal) -> int:
        return self.inbox[signal.type][signal.node]

    def harm(self, lanes: int) -> int:
        """Those of them that make it unsafe to send in all of them."""
        return lanes & (self.barred | self._opposite(lanes)) if self._half else lanes & self.barred

    def allow(self, lanes: int) -> None:
        self.barred |= self._opposite(lanes)

    def _opposite(self, lanes: int) -> int:
        return lanes >> self._half & self._first | (lanes & self._first) << self._half
