"""A plan under construction, as the triggers of each signal. Knows nothing of faults.

A signal is one type at one node, and is sent to just the nodes whose triggers count it.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from functools import lru_cache
from typing import NamedTuple

from rbfoundry.core.network import MAX_NETWORK_NODES
from rbfoundry.core.protocol import MAX_RULES, MAX_TYPES, Action, Rule, Test, ranks

VOTE, READY, DONE = STAGES = range(3)
"""The types of the three stages. The other types only forward."""

_ROW = MAX_NETWORK_NODES

Trigger = tuple[Test, ...]
Inbox = Sequence[list[int]]
"""By type and sender, the lanes in which a message has come."""


class StuckError(Exception):
    """The construction leads to no circuit, or to none that fits in a file."""


class Signal(NamedTuple):
    node: int
    type: int

    @property
    def bit(self) -> int:
        return 1 << _ROW * self.type + self.node


BROADCAST = Signal(0, VOTE)


def signals(kind: int, nodes: int) -> list[Signal]:
    return [Signal(node, kind) for node in ranks(nodes)]


def holding(triggers: Iterable[Trigger], inbox: Inbox, lanes: int) -> int:
    """Those of the lanes in which any of the triggers holds."""
    held = 0
    for trigger in triggers:
        rest = lanes
        for kind, count, senders in trigger:
            reached, heard = [rest] + [0] * count, inbox[kind]  # reached[k]: the lanes with k or more
            for node, counts in _counting(count, senders):
                if some := heard[node]:
                    for k in counts:
                        reached[k] |= reached[k - 1] & some
            if not (rest := reached[count]):
                break
        else:
            held, lanes = held | rest, lanes ^ rest
    return held


@lru_cache(maxsize=1 << 14)
def _counting(count: int, senders: int) -> list[tuple[int, tuple[int, ...]]]:
    """Each sender, with the counts that it can complete and that can still grow to `count`."""
    spare = senders.bit_count() - count
    return [
        (node, tuple(range(min(place + 1, count), max(place - spare, 0), -1)))
        for place, node in enumerate(ranks(senders))
    ]


@lru_cache(maxsize=4096)
def listening(triggers: tuple[Trigger, ...]) -> list[tuple[int, Trigger]]:
    """Each trigger, after the `bit` of all its inputs."""
    return [(sum(test.senders << _ROW * test.type for test in trigger), trigger) for trigger in triggers]


@lru_cache(maxsize=4096)
def inputs(triggers: tuple[Trigger, ...]) -> tuple[Signal, ...]:
    senders: dict[int, int] = defaultdict(int)
    for trigger in triggers:
        for test in trigger:
            senders[test.type] |= test.senders
    return tuple(Signal(node, kind) for kind, nodes in senders.items() for node in ranks(nodes))


class Circuit(NamedTuple):
    triggers: dict[Signal, tuple[Trigger, ...]]
    sources: dict[Signal, Signal]  # of each signal that only forwards another

    def root(self, signal: Signal) -> Signal:
        """The signal that it forwards, over any number of links, or else itself."""
        while signal in self.sources:
            signal = self.sources[signal]
        return signal

    def holders(self, stage: int) -> list[Signal]:
        """The stage's own signals, whose triggers are learned."""
        return [
            one for one in self.triggers if one.type == stage and one not in self.sources and one != BROADCAST
        ]

    def by_node(self) -> dict[int, list[tuple[Signal, tuple[Trigger, ...]]]]:
        owned = defaultdict(list)
        for signal, triggers in self.triggers.items():
            if signal != BROADCAST:
                owned[signal.node].append((signal, triggers))
        return owned

    def tests_at(self, node: int) -> list[Test]:
        own = (triggers for signal, triggers in self.triggers.items() if signal.node == node)
        return [test for triggers in own for trigger in triggers for test in trigger]

    def forwarder(self, source: Signal, node: int) -> Signal:
        """It is added if it is new. Those of a stage share types where they can, so one test counts them."""
        if known := [one for one, its in self.sources.items() if (one.node, its) == (node, source)]:
            return known[0]
        stage, uses = self.root(source).type, defaultdict[int, set[int]](set)
        for one in self.triggers:
            uses[one.type].add(self.root(one).type)
        kinds = (kind for kind in range(MAX_TYPES) if kind > DONE or kind == stage != DONE)
        if not (free := [kind for kind in kinds if Signal(node, kind) not in self.triggers]):
            raise StuckError("a node has run out of types")
        signal = Signal(node, max(free, key=lambda kind: (stage in uses[kind], not uses[kind], -kind)))
        self.triggers[signal], self.sources[signal] = ((Test(source.type, 1, 1 << source.node),),), source
        return signal

    def readers(self) -> dict[Signal, int]:
        readers: dict[Signal, int] = defaultdict(int)
        for signal, triggers in self.triggers.items():
            for other in inputs(triggers):
                readers[other] |= 1 << signal.node
        return readers

    def sends(self) -> Counter[int]:
        """The messages of each node to the others."""
        return Counter(
            one.node for one, nodes in self.readers().items() for _ in ranks(nodes & ~(1 << one.node))
        )

    def needed_for(self, ends: Iterable[Signal]) -> "Circuit":
        """Without the signals on which none of these depends."""
        live, waiting = {BROADCAST}, list(ends)
        while waiting:
            if (signal := waiting.pop()) not in live:
                live.add(signal)
                waiting += inputs(self.triggers[signal])
        return Circuit(
            {signal: triggers for signal, triggers in self.triggers.items() if signal in live},
            {signal: source for signal, source in self.sources.items() if signal in live},
        )

    def rules(self, delivers_at_once: bool) -> list[Rule]:
        """If they would not fit in a file, a node that says it is done delivers on hearing that itself."""
        rules = self._rules(delivers_at_once, echoes=False)
        return rules if len(rules) <= MAX_RULES else self._rules(delivers_at_once, echoes=True)

    def _rules(self, delivers_at_once: bool, *, echoes: bool) -> list[Rule]:
        """A stage after the vote has one value, so it takes no lock, and a proof need not try each."""
        readers, places = self.readers(), defaultdict[Rule, int](int)
        places[Rule(0, (), Action.DELIVER)] = int(delivers_at_once)
        for signal, triggers in self.triggers.items():
            action = Action.SEND if signal.type == VOTE or signal in self.sources else Action.RELAY
            at, to = 1 << signal.node, readers.get(signal, 0)
            deliveries = triggers * (signal.type == DONE and not (delivers_at_once and signal.node == 0))
            if echoes and to and len(deliveries) > 1:
                to, deliveries = to | at, ((Test(DONE, 1, at),),)
            for tests in triggers if to else ():
                places[Rule(0, tests, action, signal.type, to)] |= at
            for tests in deliveries:
                places[Rule(0, tests, Action.DELIVER)] |= at
        return [rule._replace(at=at) for rule, at in places.items() if at]
