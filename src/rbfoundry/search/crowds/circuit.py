"""A protocol as a threshold circuit of crowds, and its changes of size. Knows nothing of attacks.

A crowd is a set of nodes with the same gates. Crowd i owns slots 4i to 4i+3: up to three signals, and last
its delivery. Crowd 0 is the origin, and slot 0 is its broadcast. A signal goes to the crowds that read it.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from functools import cached_property
from random import Random
from typing import NamedTuple

from rbfoundry.core.protocol import ranks

STRIDE, MOST_CROWDS, MOST_TERMS, MOST_NODES = 4, 16, 3, 32


class Term(NamedTuple):
    """It holds on `least` messages. Each of the signals in the mask `inputs` has a whole crowd of senders."""

    inputs: int
    doubled: int  # those of the inputs whose messages count twice
    least: int
    relay: bool = False


Gate = tuple[Term, ...]
"""It fires when any of its terms holds."""


def delivery_of(crowd: int) -> int:
    return crowd * STRIDE + STRIDE - 1


def is_delivery(slot: int) -> bool:
    return slot % STRIDE == STRIDE - 1


@dataclass(frozen=True)
class Circuit:
    sizes: Mapping[int, int]  # by crowd
    gates: Mapping[int, Gate]  # by slot; the broadcast has none

    @property
    def nodes(self) -> int:
        return sum(self.sizes.values())

    @cached_property
    def hears(self) -> dict[int, int]:
        """The signals that each crowd reads."""
        hears = dict.fromkeys(self.sizes, 0)
        for slot, gate in self.gates.items():
            for term in gate:
                hears[slot // STRIDE] |= term.inputs
        return hears

    @cached_property
    def listeners(self) -> list[int]:
        """The crowds that send nothing, with those that hear least first."""
        sending = {0, *(slot // STRIDE for slot in self.gates if not is_delivery(slot))}
        return sorted(self.sizes.keys() - sending, key=lambda crowd: self.mass(self.hears[crowd]))

    @property
    def senders(self) -> int:
        return self.nodes - sum(self.sizes[crowd] for crowd in self.listeners)

    def mass(self, signals: int) -> int:
        """How many messages these signals stand for at one reader."""
        return sum(self.sizes[slot // STRIDE] for slot in ranks(signals))

    def resized(self, n: int, random: Random) -> "Circuit | None":
        """With more listeners or fewer, or a longer ring. None if too many nodes send. It may be wrong."""
        sizes, gates = dict(self.sizes), dict(self.gates)
        for crowd in reversed(self.listeners):
            sizes[crowd] -= min(sizes[crowd], max(sum(sizes.values()) - n, 0))
        flooding = (slot // STRIDE for slot in gates if not is_delivery(slot) and self.is_flood(slot))
        if (missing := n - self.nodes) > 0 and (hosts := self.listeners or list(flooding)):
            sizes[hosts[0]] += missing
        elif missing > 0 and 1 < len(sizes) < MOST_CROWDS:
            model = min(sizes.keys() - {0}, key=lambda one: self.mass(self.hears[one]) + 2 * random.random())
            crowd = min(set(range(MOST_CROWDS)) - sizes.keys())
            sizes[crowd], gates[delivery_of(crowd)] = missing, gates[delivery_of(model)]
        sizes = {crowd: size for crowd, size in sizes.items() if size}
        gates = {slot: gate for slot, gate in gates.items() if slot // STRIDE in sizes}
        return Circuit(sizes, gates) if sum(sizes.values()) == n else None

    def is_flood(self, slot: int) -> bool:
        """Whether its crowd passes the signal on, and wants nothing of it but any one copy or the broadcast.

        Against f crashes, each node then need only send it to the next f of its crowd.
        """
        own = (gate for other, gate in self.gates.items() if other // STRIDE == slot // STRIDE)
        readers = [term for gate in own for term in gate if term.inputs >> slot & 1]
        passed_on = any(term.inputs >> slot & 1 for term in self.gates[slot])
        return passed_on and all(term.least == 1 and term.inputs & 1 for term in readers)

    def __str__(self) -> str:
        def name(slot: int) -> str:
            return f"{slot // STRIDE}{'abcD'[slot % STRIDE]}"

        def show(term: Term) -> str:
            inputs = "+".join(map(name, ranks(term.inputs) + ranks(term.doubled)))
            return f"{'relay ' * term.relay}{term.least} of {inputs}"

        return "\n".join(
            f"{self.sizes[slot // STRIDE]:2} x {name(slot)}: {' or '.join(map(show, gate))}"
            for slot, gate in sorted(self.gates.items())
        )
