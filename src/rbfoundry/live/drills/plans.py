"""What the faulty nodes send in each drill, and who hears what first.

Every node draws the same plans from the same seed, which is how liars collude, and keeps its own part.
"""

from collections.abc import Iterator, Sequence
from copy import copy
from functools import lru_cache, reduce
from itertools import repeat, tee
from operator import or_
from random import Random
from typing import NamedTuple

from rbfoundry.core.protocol import Protocol, ranks

_DIGITS = 4  # of a drawn number, so odds are in sixteenths

Number = list[int]  # one in each drill: for each binary digit, lowest first, the drills in which it is 1


class Part(NamedTuple):
    """One node's part, as sets of drills.

    Where it lies, it sends all that `reach` allows. Where it crashes, its other messages are lost, and so
    are those to a node that is `cut` off from it. Where that link is `dead`, all are.
    """

    lying: int
    crashing: int
    reach: list[dict[int, tuple[int, int]]]  # by type and by each receiver that counts it: for both values
    early: list[int]  # by type: it hears value 1 in the first phase
    prefers_one: int  # if it may deliver either
    cut: Sequence[int]  # by receiver
    dead: int


@lru_cache(maxsize=2)
def _halves(seed: str, drills: int) -> Iterator[int]:
    """Each is about half of the drills. A node's plans all take copies of the same shared draws."""
    return tee(map(Random(seed).getrandbits, repeat(drills)), 1)[0]


class _Rng:
    """Draws for all the drills at once."""

    def __init__(self, seed: str, drills: int) -> None:
        self.all = (1 << drills) - 1
        self.half = copy(_halves(seed, drills)).__next__

    def number(self) -> Number:
        return [self.half() for _ in range(_DIGITS)]

    def sixteenths(self, *shares: int) -> list[int]:
        """Splits the drills into sets of these shares, and a last one with the rest."""
        number, sets, taken, total = self.number(), [], 0, 0
        for share in shares:
            total += share
            below = _less(number, [self.all * (total >> digit & 1) for digit in range(_DIGITS)])
            sets.append(below ^ taken)
            taken = below
        return [*sets, self.all ^ taken]


def _less(left: Number, right: Number) -> int:
    less = 0
    for ours, theirs in zip(left, right, strict=True):
        less ^= (less ^ theirs) & (ours ^ theirs)
    return less


def _either(drills: int, there: int, elsewhere: int) -> int:
    return elsewhere ^ (elsewhere ^ there) & drills


def _listeners(protocol: Protocol, me: int) -> list[int]:
    """By type, the nodes at which this one's word counts."""
    listeners = [0] * len(protocol.types)
    for rule in protocol.rules:
        for kind, _, senders in rule.tests:
            if senders >> me & 1:
                listeners[kind] |= rule.at
    return listeners


def draw_part(
    protocol: Protocol,
    me: int,
    seed: int,
    drills: int,
    lying: Sequence[int],
    crashing: Sequence[int],
    cut: Sequence[int] = (),
) -> Part:
    """The correct nodes fall into a camp that hears value 0 first, and its rivals.

    Each node has a rank of favour in each drill, and the faulty nodes help those below a drawn limit. So the
    same nodes tend to be helped with every type, and every number of helped nodes is equally likely.
    """
    shared, own = _Rng(f"{seed}", drills), _Rng(f"{seed} {me}", drills)
    everywhere, nodes = shared.all, range(protocol.n)
    first_types = {rule.type for rule in protocol.rules if not rule.tests}
    favour, limit, crashers_join = [shared.number() for _ in nodes], shared.number(), shared.half()
    joins, listeners = [shared.half() for _ in nodes], _listeners(protocol, me)
    near = ranks(reduce(or_, listeners, 1 << me))
    camp = {
        node: _less(favour[node], limit) | crashing[node] & (crashers_join | joins[node]) for node in near
    }
    divided = lying[0] | shared.half()
    rivals = {node: everywhere ^ camp[node] & divided for node in near}
    two_values = shared.half() if any(lying) else 0
    if protocol.signed:  # Only a lying origin signs a second value.
        two_values &= lying[0]
    reach: list[dict[int, tuple[int, int]]] = []
    early, reverse = [], 0
    for kind in range(len(protocol.types)):
        is_first = kind in first_types
        alone, _ = shared.sixteenths(3)  # the faulty nodes each do their own thing
        reverse ^= shared.sixteenths(2)[0]
        shares = (12, 1, 1) if is_first else (1, 11, 2)
        to_camp, to_some, to_all, _ = (
            _either(alone, *sets)
            for sets in zip(own.sixteenths(*shares), shared.sixteenths(*shares), strict=True)
        )
        limit = [_either(alone, own.half(), digit) for digit in shared.number()]
        to_crashers, _ = own.sixteenths(12)
        one_to_all, _ = shared.sixteenths(3 if is_first else 8)
        reach.append({})
        for node in ranks(listeners[kind]):
            is_favoured = _less([digit ^ reverse for digit in favour[node]], limit)
            zero = to_camp & camp[node] | to_some & is_favoured | to_crashers & crashing[node]
            reach[kind][node] = zero | to_all, two_values & (one_to_all | rivals[node])
        rivals_hear, all_hear, _ = (everywhere, 0, 0) if is_first else shared.sixteenths(5, 5)
        early.append(rivals_hear & rivals[me] | all_hear)
    prefers_one = _either(shared.half(), rivals[me], own.half())
    return Part(lying[me], crashing[me], reach, early, prefers_one, cut or [0] * protocol.n, shared.half())
