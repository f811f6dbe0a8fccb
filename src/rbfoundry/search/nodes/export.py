"""Writes a net as a protocol of the rule language.

A test of the language counts one type, so a quorum over several types becomes one rule for each way to share
its count among them. The signals are therefore given the types that make the rules fewest.
"""

from collections import defaultdict
from collections.abc import Iterator
from functools import cache
from itertools import chain, product
from random import Random

from rbfoundry.core.protocol import Action, Protocol, Rule, Test, mask
from rbfoundry.language.roles import with_roles
from rbfoundry.search.nodes.net import (
    BROADCAST,
    WIDTH,
    Net,
    Quorum,
    Term,
    is_delivery,
    owned_by,
    reads,
    renumbered,
    slots,
)

_SPARE_TYPES = 3  # more than this many help only a node that has more signals


def to_protocol(net: Net, *, locks_matter: bool) -> Protocol:
    """Like nodes become neighbours, so the ranks may change."""
    return with_roles(net.size, to_rules(net, locks_matter=locks_matter))


def to_rules(net: Net, *, locks_matter: bool) -> list[Rule]:
    """Without liars there is one value, so two signals of a node may share a type and with it a lock."""
    net = net.pruned().undoubled()
    readers: dict[int, int] = defaultdict(int)
    for slot, gate in net.gates.items():
        for signal in slots(reads(gate)):
            readers[signal] |= 1 << slot // WIDTH
    types = _shared_types(net, readers, locks_matter)
    places: dict[Rule, int] = defaultdict(int)
    places[Rule(0, (), Action.SEND, types[0], readers[0])] = 1
    for slot, gate in net.gates.items():
        for term in gate:
            for tests in _triggers(term, types) if slot >= WIDTH or not _at_once(term) else [()]:
                if is_delivery(slot):
                    rule = Rule(0, tests, Action.DELIVER)
                else:
                    rule = Rule(
                        0, tests, Action.RELAY if term.relay else Action.SEND, types[slot], readers[slot]
                    )
                places[rule] |= 1 << slot // WIDTH
    return [rule._replace(at=at) for rule, at in places.items()]


def _at_once(term: Term) -> bool:
    """Whether a term of the origin needs nothing but its own broadcast."""
    return all(least == 1 and signals & BROADCAST for least, signals in term.quorums)


def _triggers(term: Term, types: dict[int, int]) -> Iterator[tuple[Test, ...]]:
    for parts in product(*(list(_shares(quorum, types)) for quorum in term.quorums)):
        yield tuple(sorted(set(chain(*parts))))


def _shares(quorum: Quorum, types: dict[int, int]) -> Iterator[list[Test]]:
    senders: dict[int, int] = defaultdict(int)
    for signal in slots(quorum.signals):
        senders[types[signal]] |= 1 << signal // WIDTH
    for counts in product(*(range(nodes.bit_count() + 1) for nodes in senders.values())):
        if sum(counts) == quorum.least:
            yield [
                Test(kind, count, senders[kind]) for kind, count in zip(senders, counts, strict=True) if count
            ]


@cache
def _ways(least: int, sizes: tuple[int, ...]) -> int:
    """To share `least` among sets of these sizes."""
    if not sizes:
        return least == 0
    return sum(_ways(least - share, sizes[1:]) for share in range(min(least, sizes[0]) + 1))


def _shared_types(net: Net, readers: dict[int, int], locks_matter: bool) -> dict[int, int]:
    """Signals that share a lock must have one type, so the first of them stands for the rest."""
    firsts: dict[tuple[int, int], int] = {}
    leader = {
        slot: firsts.setdefault((slot // WIDTH, lock), slot)
        if slot and (lock := net.gates[slot][0].lock)
        else slot
        for slot in sorted(readers)
    }
    all_readers: dict[int, int] = defaultdict(int)
    for slot, first in leader.items():
        all_readers[first] |= readers[slot]
    joined = Net(net.size, {slot: renumbered(gate, leader.get) for slot, gate in net.gates.items()})
    types = _choose_types(joined, all_readers, locks_matter)
    return {slot: types[first] for slot, first in leader.items()}


def _choose_types(net: Net, readers: dict[int, int], locks_matter: bool) -> dict[int, int]:
    """Tries once to give each type to each signal, and to all the signals of each quorum."""
    signals = sorted(readers)
    rivals = {
        signal: mask(
            other
            for other in slots(owned_by(signal // WIDTH))
            if other != signal and other in readers and (locks_matter or readers[other] & readers[signal])
        )
        for signal in signals
    }
    of_type = [0] * WIDTH
    for signal in signals:
        of_type[next(kind for kind, taken in enumerate(of_type) if not taken & rivals[signal])] |= 1 << signal
    of_type = of_type[: max(_SPARE_TYPES, sum(map(bool, of_type)))]
    terms = sorted({term.quorums for gate in net.gates.values() for term in gate})
    read = [reads((Term(quorums),)) for quorums in terms]
    rules = [_rules(quorums, of_type) for quorums in terms]
    groups = [1 << signal for signal in signals] + sorted(
        {one.signals for quorums in terms for one in quorums}
    )
    steps = list(product(groups, range(len(of_type))))
    Random(0).shuffle(steps)
    for group, kind in steps:
        if sum(rules) == len(terms):
            break
        trial, moved = _retyped(of_type, group, kind, rivals)
        changes = {index: _rules(terms[index], trial) for index, one in enumerate(read) if one & moved}
        if moved and sum(count - rules[index] for index, count in changes.items()) <= 0:
            of_type, rules = trial, [changes.get(index, count) for index, count in enumerate(rules)]
    return {signal: kind for kind, members in enumerate(of_type) for signal in slots(members)}


def _rules(quorums: tuple[Quorum, ...], of_type: list[int]) -> int:
    rules = 1
    for least, signals in quorums:
        rules *= _ways(least, tuple([(signals & members).bit_count() for members in of_type]))
    return rules


def _retyped(of_type: list[int], group: int, kind: int, rivals: dict[int, int]) -> tuple[list[int], int]:
    """Each signal of `group` takes `kind`, from any rival that has it. Also returns the signals that moved.

    None does if two rivals would then share a type.
    """
    trial = of_type.copy()
    for old, members in enumerate(of_type):
        for signal in slots(group & members if old != kind else 0):
            swapped = 1 << signal | rivals[signal] & trial[kind]
            trial[old] ^= swapped
            trial[kind] ^= swapped
    moved = 0
    for before, members in zip(of_type, trial, strict=True):
        moved |= members & ~before
        if any(rivals[signal] & members for signal in slots(members & ~before)):
            return of_type, 0
    return trial, moved
