"""Which nodes are faulty in each drill: every placement there is, and the likeliest to hurt many times."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from functools import reduce
from itertools import chain, combinations, islice
from math import comb
from operator import or_
from random import Random
from typing import NamedTuple, TypeVar

from rbfoundry.core.adversary import Adversary, Faults, Placement
from rbfoundry.core.families import largest
from rbfoundry.core.pairs import listed
from rbfoundry.core.protocol import ORIGIN, Action, Protocol, mask, ranks

MAX_SINGLY = 50_000  # past this many placements, those that differ only in interchangeable nodes are one
MAX_COVERED = 1_000_000  # the checker's limit too. Past this many even so, a run draws some
LEAST_DRILLS = 8192
_COVERING_DRILLS = LEAST_DRILLS // 2  # at least; they are shared equally by all placements
_DRAWN = 128

Faulty = Sequence[int]  # liars first
_One = TypeVar("_One")


class Placements(NamedTuple):
    """`lying` and `crashing` have a set of drills for each node."""

    drills: int
    lying: list[int]
    crashing: list[int]
    covered: int  # the placements that were drilled, or that a drilled one stands for
    possible: int
    uniform: int = 0  # the drills in which crashers' deliveries count
    cut: Mapping[tuple[int, int], int] = {}  # by pair of nodes, lower first: the drills in which it is cut

    def cut_from(self, node: int) -> list[int]:
        """For each node, the drills in which it is cut off from this one."""
        return [self.cut.get((min(node, other), max(node, other)), 0) for other in range(len(self.lying))]


def place(protocol: Protocol, model: Faults, rng: Random) -> Placements:
    """One node at least stays correct, or there would be nothing to judge.

    Fewer faults show nothing more, since a faulty node may behave, unless it takes fewer to leave two correct
    nodes that can disagree.
    """
    if isinstance(model, Adversary):
        return _listed(model)
    n, liars = model.n, model.liars
    counts = sorted({min(model.f, n - 1), min(model.f, max(n - 2, 0))})
    shapes = [(min(liars, faults), max(faults - liars, 0)) for faults in counts]
    possible = sum(comb(n, lying) * comb(n - lying, crashing) for lying, crashing in shapes)
    drawn = list(_draw(protocol, counts[0], rng))
    classes = [1 << node for node in range(n)] if possible <= MAX_SINGLY else protocol.classes()
    every = chain.from_iterable(_every(classes, *shape) for shape in shapes)
    covering, covered = list(islice(every, MAX_COVERED + 1)), possible
    if len(covering) > MAX_COVERED:
        covering = [rng.sample(range(n), counts[drill % len(counts)]) for drill in range(_COVERING_DRILLS)]
        covered = len({(mask(faulty[:liars]), mask(faulty)) for faulty in (*covering, *drawn)})
    drills, lying, crashing = 0, [0] * n, [0] * n
    for block, times in _halves(covering, drawn):
        for sets, chosen in (lying, slice(liars)), (crashing, slice(liars, None)):
            _append(sets, drills, [faulty[chosen] for faulty in block], times)
        drills += len(block) * times
    return Placements(drills, lying, crashing, covered, possible, -model.uniform)


def worst_placements(placements: Sequence[Placement], n: int) -> list[Placement]:
    """Those with a largest set of liars or of faulty nodes, and then with as much of the other as can be."""
    most_faulty, most_liars = defaultdict[int, int](int), defaultdict[int, int](int)
    for one in placements:
        most_faulty[one.liars] = max(most_faulty[one.liars], one.faulty.bit_count())
        most_liars[one.faulty] = max(most_liars[one.faulty], one.liars.bit_count())
    lying, faulty = set(largest(most_faulty, n)) - {0}, set(largest(most_liars, n))
    return [
        one
        for one in placements
        if (one.liars in lying and one.faulty.bit_count() == most_faulty[one.liars])
        or (one.faulty in faulty and one.liars.bit_count() == most_liars[one.faulty])
    ]


def _listed(adversary: Adversary) -> Placements:
    """No node stands for another on a network, so every plan can be drilled under the same placements."""
    every, worst = adversary.placements, worst_placements(adversary.placements, adversary.n)
    drills, lying, crashing, uniform = 0, [0] * adversary.n, [0] * adversary.n, [0]
    pairs = listed(reduce(or_, (placement.cut for placement in every)))
    numbers = {cut: [*map(pairs.index, listed(cut))] for cut in {placement.cut for placement in every}}
    cut = [0] * len(pairs)
    for block, times in _halves(every, worst):
        for field, sets in enumerate((lying, crashing, uniform)):
            _append(sets, drills, [ranks(placement[field]) for placement in block], times)
        _append(cut, drills, [numbers[placement.cut] for placement in block], times)
        drills += len(block) * times
    by_pair = dict(zip(pairs, cut, strict=True))
    return Placements(drills, lying, crashing, len(every), len(every), uniform[0], by_pair)


def _halves(every: Sequence[_One], worst: Sequence[_One]) -> list[tuple[Sequence[_One], int]]:
    """Each block of placements, and how often it is repeated to fill its half of the drills."""
    return [(block, -(-_COVERING_DRILLS // len(block))) for block in (every, worst)]


def _append(sets: list[int], drills: int, block: Sequence[Sequence[int]], times: int) -> None:
    """After so many `drills`, add a block of them several times. Each names the sets that it belongs to."""
    digits = [bytearray(b"0" * len(block)) for _ in sets]
    for drill, members in enumerate(block):
        for member in members:
            digits[member][drill] = ord("1")
    for member, row in enumerate(digits):
        sets[member] |= int(row * times, 2) << drills


def _every(classes: Sequence[int], liars: int, crashers: int) -> Iterator[Faulty]:
    for lying in _choices(classes, liars):
        honest = ~mask(lying)
        for crashing in _choices([part & honest for part in classes], crashers) if crashers else [()]:
            yield lying + crashing


def _choices(classes: Sequence[int], count: int) -> Iterator[tuple[int, ...]]:
    """Each way to share `count` among the classes, with the lowest ranks of each."""
    largest = max(classes, key=int.bit_count, default=0)
    if largest.bit_count() <= 1:
        yield from combinations([part.bit_length() - 1 for part in classes if part], count)
        return
    members, rest = ranks(largest), [part for part in classes if part != largest]
    for taken in range(max(count - sum(map(int.bit_count, rest)), 0), min(count, len(members)) + 1):
        yield from ((*members[:taken], *others) for others in _choices(rest, count - taken))


def _draw(protocol: Protocol, faults: int, rng: Random) -> Iterator[Faulty]:
    """The worst hold the origin, and are all in one set, all senders to one node, or a chain of senders."""
    nodes, everyone = range(protocol.n), protocol.everyone
    sending = [rule for rule in protocol.rules if rule.action is not Action.DELIVER]
    sends_to = [
        reduce(or_, (rule.targets(node) for rule in sending if rule.at >> node & 1), 0) for node in nodes
    ]
    senders_to = [mask(sender for sender in nodes if sends_to[sender] >> node & 1) for node in nodes]
    tested = sorted({test.senders for rule in protocol.rules for test in rule.tests} - {ORIGIN} | {everyone})
    for _ in range(_DRAWN):
        faulty = [0] if faults and rng.random() < 0.85 else []
        style = rng.choice(("set", "senders", "chain"))
        crowd = rng.choice(tested if style == "set" else senders_to)
        while len(faulty) < faults:
            if style == "chain":
                crowd = sends_to[faulty[-1] if faulty else 0]
            free = everyone & ~mask(faulty) & ~ORIGIN
            faulty.append(rng.choice(ranks(crowd & free or free)))
        if rng.random() < 0.2:
            rng.shuffle(faulty)
        yield faulty
