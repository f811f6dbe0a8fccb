"""Writes a net as a protocol of the rule language.

A test of the language counts one type, so a quorum over several types becomes one rule for each way to share
its count among them. The signals are therefore given the types that make the rules fewest.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import cache
from itertools import chain, product
from math import prod
from random import Random

from rbfoundry.core.protocol import Action, Protocol, Rule, Test
from rbfoundry.language.roles import with_roles
from rbfoundry.search.nodes.net import BROADCAST, WIDTH, Net, Quorum, Term, is_delivery, reads, slots

_SWEEPS = 12  # tries at a better type, for each signal
_SPARE_TYPES = 3  # more than this many help only a node that has more signals


def to_protocol(net: Net, *, locks_matter: bool) -> Protocol:
    """Without liars there is one value, so two signals of a node may share a type and with it a lock."""
    net = net.pruned()
    readers: dict[int, int] = defaultdict(int)
    for slot, gate in net.gates.items():
        for signal in slots(reads(gate)):
            readers[signal] |= 1 << slot // WIDTH
    types = _choose_types(net, readers, locks_matter)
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
    return with_roles(net.size, [rule._replace(at=at) for rule, at in places.items()])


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


def _choose_types(net: Net, readers: dict[int, int], locks_matter: bool) -> dict[int, int]:
    """A local search. A step gives one type to one signal, or to all the signals of one quorum."""
    signals, random = sorted(readers), Random(0)
    rivals = {
        signal: [
            other
            for other in signals
            if other != signal and other // WIDTH == signal // WIDTH
            if locks_matter or readers[other] & readers[signal]
        ]
        for signal in signals
    }
    types: dict[int, int] = {}
    for signal in signals:
        types[signal] = min({*range(WIDTH)} - {types.get(other) for other in rivals[signal]})
    terms = [
        [(least, list(slots(members))) for least, members in quorums]
        for quorums in {term.quorums for gate in net.gates.values() for term in gate}
    ]
    groups = [[signal] for signal in signals] + [members for term in terms for _, members in term]

    def rules(types: dict[int, int]) -> int:
        return sum(
            prod(
                _ways(least, tuple(Counter([types[one] for one in members]).values()))
                for least, members in term
            )
            for term in terms
        )

    fewest, kinds = rules(types), max(_SPARE_TYPES, max(types.values()) + 1)
    for _ in range(_SWEEPS * len(signals)):
        if fewest == len(terms):
            break
        trial, kind = dict(types), random.randrange(kinds)
        for signal in random.choice(groups):
            trial.update({other: trial[signal] for other in rivals[signal] if trial[other] == kind})
            trial[signal] = kind
        clash = any(trial[signal] == trial[other] for signal in signals for other in rivals[signal])
        if trial != types and not clash and (count := rules(trial)) <= fewest:
            types, fewest = trial, count
    return types
