"""A per-node protocol as a net of threshold gates, and its changes of size. Knows nothing of faults.

Node i owns slots 8i to 8i+7: up to seven signals, and last its delivery. Slot 0 is the origin's broadcast.
A set of signals is a bit mask over slots. A signal is sent to just the nodes that read it.
"""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from itertools import chain
from random import Random
from typing import NamedTuple

WIDTH = 8
BROADCAST = 1  # the set that holds slot 0 alone


class Quorum(NamedTuple):
    """`least` of these signals."""

    least: int
    signals: int


class Term(NamedTuple):
    quorums: tuple[Quorum, ...]
    relay: bool = False
    lock: int = 0  # the same in all of a gate's terms; if not 0, the node's signals that have it share it
    doubled: int = 0  # the signals that count twice, in a term of one quorum

    def undoubled(self) -> list["Term"]:
        """Terms that together say the same: one for each number of doubled signals that come."""
        if not self.doubled:
            return [self]
        [(least, signals)], ways = self.quorums, []
        for twice in range(min(self.doubled.bit_count(), (least + 1) // 2) + 1):
            quorums = [Quorum(least - twice, signals)] if least - twice > twice else []
            quorums += [Quorum(twice, self.doubled)] if twice else []
            if least - twice <= signals.bit_count():
                ways.append(Term(tuple(quorums), self.relay, self.lock))
        return ways


Gate = tuple[Term, ...]
"""It fires when all the quorums of any one term are met."""


def slots(signals: int) -> Iterator[int]:
    while signals:
        yield (signals & -signals).bit_length() - 1
        signals &= signals - 1


def delivery(node: int) -> int:
    return WIDTH * node + WIDTH - 1


def is_delivery(slot: int) -> bool:
    return slot % WIDTH == WIDTH - 1


def owned_by(node: int) -> int:
    return (1 << WIDTH) - 1 << WIDTH * node


def reads(gate: Gate) -> int:
    signals = 0
    for term in gate:
        for quorum in term.quorums:
            signals |= quorum.signals
    return signals


def renumbered(gate: Gate, new_slot: Callable[[int], int | None]) -> Gate:
    """A signal with no new slot is taken never to come."""

    def moved(signals: int) -> int:
        return sum(1 << new for slot in slots(signals) if (new := new_slot(slot)) is not None)

    terms = (
        Term(
            tuple(Quorum(q.least, moved(q.signals)) for q in quorums), relay, lock, doubled and moved(doubled)
        )
        for quorums, relay, lock, doubled in gate
    )
    return tuple(
        t for t in terms if all(q.least <= q.signals.bit_count() + t.doubled.bit_count() for q in t.quorums)
    )


@dataclass(frozen=True)
class Net:
    size: int
    gates: Mapping[int, Gate]  # by slot; the broadcast has none

    def pruned(self) -> "Net":
        """Without the signals on which no delivery depends."""
        live = fresh = sum(1 << delivery(node) for node in range(self.size))
        while fresh:
            fresh = reads(tuple(term for slot in slots(fresh) for term in self.gates.get(slot, ()))) & ~live
            live |= fresh
        return Net(self.size, {slot: gate for slot, gate in self.gates.items() if live >> slot & 1})

    def undoubled(self) -> "Net":
        """The same net, with no signal that counts twice."""
        gates = {slot: tuple(chain(*map(Term.undoubled, gate))) for slot, gate in self.gates.items()}
        return Net(self.size, gates)

    def senders(self) -> list[int]:
        return sorted({0} | {slot // WIDTH for slot in self.gates if not is_delivery(slot)})

    def senders_first(self) -> list[int]:
        """The nodes, with the listeners last and the dearest of them at the very end."""
        senders = self.senders()
        listeners = (node for node in range(self.size) if node not in senders)
        return senders + sorted(listeners, key=lambda node: reads(self.gates[delivery(node)]).bit_count())

    def among(self, nodes: list[int]) -> "Net":
        """The net of these nodes, in this order. One that sends nothing may be named more than once."""
        place = {node: new for new, node in enumerate(nodes)}

        def new_slot(slot: int) -> int | None:
            return place[slot // WIDTH] * WIDTH + slot % WIDTH if slot // WIDTH in place else None

        gates = {
            new * WIDTH + offset: renumbered(self.gates[node * WIDTH + offset], new_slot)
            for new, node in enumerate(nodes)
            for offset in range(WIDTH)
            if node * WIDTH + offset in self.gates
        }
        return Net(len(nodes), gates)

    def like_nodes(self, core: int) -> list[list[int]]:
        """Among the first `core` nodes but the origin, the classes whose members can change places."""
        classes: list[list[int]] = []
        for node in range(1, core):
            if alike := next((one for one in classes if self._interchangeable(one[0], node)), None):
                alike.append(node)
            else:
                classes.append([node])
        return classes

    def _interchangeable(self, a: int, b: int) -> bool:
        def swapped(signals: int) -> int:
            differ = (signals >> a * WIDTH ^ signals >> b * WIDTH) & owned_by(0)
            return signals ^ differ << a * WIDTH ^ differ << b * WIDTH

        return all(
            {
                (frozenset((q.least, swapped(q.signals)) for q in t.quorums), t.relay, swapped(t.doubled))
                for t in gate
            }
            == {
                (frozenset(t.quorums), t.relay, t.doubled)
                for t in self.gates.get(swapped(1 << slot).bit_length() - 1, ())
            }
            for slot, gate in self.gates.items()
            if slot // WIDTH in (a, b)
        )

    def with_copies(self, copies: int) -> "Net":
        """The last node, a listener, this many times."""
        last = self.gates[delivery(self.size - 1)]
        more = {delivery(node): last for node in range(self.size, self.size + copies - 1)}
        return Net(self.size + copies - 1, {**self.gates, **more})

    def resized(self, size: int, degree: int, trusted: int, random: Random, told: float = 0.4) -> "Net":
        """A guess at a net of another size, with its listeners last. It often needs repair.

        A smaller one loses listeners first, and then nodes at random. A larger one gains listeners. With the
        odds `told`, those that would hear over `degree` messages are told by that many nodes instead.
        """
        senders = self.senders()
        listeners = self.senders_first()[len(senders) :]
        while len(senders) > size:
            del senders[random.randrange(1, len(senders))]
        net = self.among((senders + listeners[: size - len(senders)][::-1])[:size])
        if len(senders) == size:
            return net.pruned()
        model = net.gates[delivery(net.size - 1 if listeners else random.randrange(1, net.size))]
        heard = reads(model).bit_count()
        if heard < degree or (heard > degree and random.random() < told):
            net = net.among(list(range(len(senders))))._with_told_listener(degree, trusted, random)
        elif not listeners:
            net = Net(net.size + 1, {**net.gates, delivery(net.size): model})
        return net.with_copies(size - net.size + 1).pruned()

    def _with_told_listener(self, degree: int, trusted: int, random: Random) -> "Net":
        """It delivers when enough nodes tell it that they have."""
        gates, others, told = dict(self.gates), range(1, self.size), 0
        for node in [*random.sample(others, len(others)), 0][:degree]:
            free = (slot for slot in slots(owned_by(node) & ~BROADCAST) if slot not in gates)
            if (slot := next(free, None)) is not None:
                gates[slot], told = gates[delivery(node)], told | 1 << slot
        return Net(self.size + 1, {**gates, delivery(self.size): (Term((Quorum(trusted, told),)),)})
