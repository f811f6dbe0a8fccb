"""The theorems by which a network has no plan at any price: N1, N2, N5, N6 and the first half of N3.

journal/proof/bounds.md proves each under the name that it has here. The origin is rank 0. A placement is
*honest* if the origin is correct in it. Any of a placement's liars alone make a placement, but its crashers
may not. Of these theorems only N3 uses cut links here. `paths.py` has the rest of what follows from them.
"""

from collections import defaultdict, deque
from collections.abc import Sequence
from functools import cached_property, lru_cache, reduce
from operator import and_
from typing import NamedTuple

from rbfoundry.core.adversary import Adversary
from rbfoundry.core.families import (
    ONLY_EMPTY,
    Family,
    cheapest,
    complements,
    family_of,
    has,
    holding,
    holding_all,
    sets_of,
    subsets,
    unions,
    with_all,
    with_any,
)
from rbfoundry.core.pairs import Pairs, partners
from rbfoundry.core.protocol import ORIGIN, mask, ranks


class Cover(NamedTuple):
    """Theorem N1: two honest placements' faulty nodes, and liars who include the origin, hold every node."""

    one: int
    other: int
    liars: int


class Cut(NamedTuple):
    """Theorem N2 or N3: all that `target` hears from the origin passes through `silent` or `lying` nodes."""

    theorem: str
    target: int
    silent: int
    lying: int


class Divide(NamedTuple):
    """Theorem N5: the faulty nodes of an honest placement, and those of a uniform one, hold every node."""

    slow: int
    rest: int


class Split(NamedTuple):
    """Theorem N6: every path between two nodes meets `silent` nodes, or `lying` ones with the origin."""

    one: int
    other: int
    silent: int
    lying: int


class _Deceit(NamedTuple):
    """Nodes may be silent in one placement, while others lie in another."""

    silent: Family
    lying: Family
    both: Family


class Obstacles:
    """What follows from one adversary, for any links. If `signed`, liars need the origin to forge."""

    def __init__(self, adversary: Adversary, signed: bool = False) -> None:
        self.n = n = adversary.n
        self._is_signed = signed
        self.everyone = (1 << n) - 1
        self._faulty = family_of((placement.faulty for placement in adversary.placements), n)
        self._lying = family_of((placement.liars for placement in adversary.placements), n)
        self._sparing = [holding(rank, n) >> (1 << rank) for rank in range(n)]  # the sets without each node
        self.honest = self._faulty & ~holding(0, n)
        self._uniform = [placement for placement in adversary.placements if placement.uniform]
        self._deceits: dict[tuple[int, int, int], _Deceit] = {}
        self._cutting: dict[Pairs, list[int]] = defaultdict(list)  # the faulty nodes that go with each cut
        for placement in adversary.placements:
            if placement.cut:
                self._cutting[placement.cut].append(placement.faulty)
        self._origins_deceits: dict[int, _Deceit] = {}
        self._unusable: dict[int, int] = {}

    @cached_property
    def cover(self) -> Cover | None:
        n = self.n
        rests = subsets(unions(self.honest, self.honest, n), n)
        for liars in sorted(sets_of(self._lying & holding(0, n) & complements(rests, n)), key=int.bit_count):
            rest = self.everyone & ~liars
            sides = self.honest & ~holding_all(rest, n)  # Each leaves out a node that does not lie.
            if pairs := sets_of(sides & complements(subsets(with_all(sides, liars, n), n), n)):
                one = min(pairs, key=int.bit_count)
                return Cover(one, sets_of(sides & holding_all(rest & ~one, n))[0], liars)
        return None

    @cached_property
    def divide(self) -> Divide | None:
        n, unheard = self.n, subsets(self.honest, self.n)
        for liars, crashers, _, _ in self._uniform:
            correct = self.everyone & ~liars & ~crashers
            if has(unheard, correct) and (
                slow := self.honest & holding_all(correct, n) & ~holding_all(crashers, n)
            ):
                return Divide(first := sets_of(slow)[0], self.everyone & ~first)
        return None

    def cut(self, neighbours: Sequence[int], groups: Sequence[int]) -> Cut | None:
        """`groups` are the sets of nodes, none with the origin, to which Theorem N3 is applied."""
        for target, reaching in enumerate(self._reaching(neighbours, 0)):
            deceit = self._deceit(target, 0)
            if target and (cuts := deceit.both & ~reaching):
                return Cut("N2", 1 << target, *self._divided(cheapest(cuts, [1] * self.n)[1], deceit))
        return self.enclosed(neighbours, groups)

    def enclosed(self, neighbours: Sequence[int], groups: Sequence[int]) -> Cut | None:
        """Theorem N3, for those groups."""
        for group in groups:
            writers = 0
            for rank in ranks(group):
                writers |= neighbours[rank] & ~group
            for deceit in self._deceits_of(group):
                if has(deceit.both, writers):
                    return Cut("N3", group, *self._divided(writers, deceit))
        return None

    def enclosures(self, neighbours: Sequence[int]) -> list[int]:
        """The further groups that Theorem N3 may rule out: they may be held, and have few neighbours."""
        held, beset = self._held_and_beset
        writers = {0: 0}
        for group in held:  # Each comes after its subsets.
            writers[group] = writers[group & group - 1] | neighbours[(group & -group).bit_length() - 1]
        return [group for group in held if has(beset, writers[group] & ~group)]

    @cached_property
    def _held_and_beset(self) -> tuple[list[int], Family]:
        beset = unions(subsets(self._faulty, self.n), self._lying, self.n)
        return sets_of(subsets(self.honest, self.n))[1:], beset

    def split(self, neighbours: Sequence[int]) -> Split | None:
        n, loose = self.n, self._origins_deceit(0)  # It rules out most pairs, and all of them share it.
        for one in range(1, n):
            strangers = [other for other in range(one + 1, n) if not neighbours[one] >> other & 1]
            if strangers and (sparing := loose.both & ~holding(one, n)):
                reaching = self._reaching(neighbours, one)
                for other in strangers:
                    if cuts := sparing & ~holding(other, n) & ~reaching[other]:
                        deceit = self._origins_deceit(1 << one | 1 << other)
                        if cuts := cuts & deceit.both:
                            nodes = cheapest(cuts, [1] * n)[1]
                            return Split(1 << one, 1 << other, *self._divided(nodes, deceit))
        return None

    def enough_writers(self, group: int) -> Family:
        """The sets of nodes outside a group that Theorem N3 allows to be all that write to it."""
        allowed = with_any(ONLY_EMPTY, self.everyone & ~group, self.n)
        for deceit in self._deceits_of(group):
            allowed &= ~deceit.both
        return allowed

    def enough_entries(self, group: int) -> Family:
        """The sets of its nodes that may be all that hear from outside, and so all that write to the rest."""
        allowed = with_any(ONLY_EMPTY, group, self.n)
        for rank in ranks(group):
            allowed &= ~self._deceit(rank, 0).both
        return allowed

    def _origins_deceit(self, spared: int) -> _Deceit:
        """The origin is among the liars. An outage that takes one of the `spared` nodes silences nobody."""
        if spared not in self._origins_deceits:
            n, honest, lying = self.n, self.honest, self._lying & holding(0, self.n)
            for rank in ranks(spared):
                honest &= ~holding(rank, n)
            silent = subsets(honest, n)
            self._origins_deceits[spared] = _Deceit(silent, lying, unions(silent, lying, n))
        return self._origins_deceits[spared]

    def _deceits_of(self, group: int) -> list[_Deceit]:
        if group not in self._unusable:
            # A placement is usable unless it holds each node that is correct in one of these.
            slow = self.honest & holding_all(group, self.n)
            self._unusable[group] = mask(rank for rank, sets in enumerate(self._sparing) if slow & sets)
        cut_from = group if self._cutting else 0
        return [self._deceit(rank, self._unusable[group], cut_from) for rank in ranks(group)]

    def _deceit(self, target: int, unusable: int, group: int = 0) -> _Deceit:
        """Over the placements that spare `target`, and also the origin or one of `unusable`.

        A node that is cut from all of `group` counts as silent too.
        """
        if (target, unusable, group) not in self._deceits:
            n = self.n
            barred = holding(target, n) | holding_all(unusable | ORIGIN, n)
            unheard = self._faulty & ~barred
            for nodes, faulty in self._cut_from(group).items():
                unheard |= with_all(family_of(faulty, n) & ~barred, nodes, n)
            silent, lying = subsets(unheard, n), self._lying & ~barred
            if self._is_signed:
                lying = subsets(lying & holding(0, n), n) | ONLY_EMPTY
            self._deceits[target, unusable, group] = _Deceit(silent, lying, unions(silent, lying, n))
        return self._deceits[target, unusable, group]

    def _cut_from(self, group: int) -> dict[int, list[int]]:
        """Each set that some placements cut from all of a group, with the faulty nodes of each of those."""
        found: dict[int, list[int]] = defaultdict(list)
        for cut, faulty in self._cutting.items() if group else ():
            if nodes := reduce(and_, (partners(cut, rank) for rank in ranks(group))):
                found[nodes] += faulty
        return found

    def _reaching(self, neighbours: Sequence[int], start: int) -> list[Family]:
        """For each node, the sets of nodes that some path to it from the rank `start` avoids."""
        reaching, sparing = [0] * self.n, self._sparing
        reaching[start], waiting = sparing[start], deque([start])
        while waiting:
            for other in ranks(neighbours[rank := waiting.popleft()]):
                if (grown := reaching[other] | reaching[rank] & sparing[other]) != reaching[other]:
                    reaching[other] = grown
                    if other not in waiting:
                        waiting.append(other)
        return reaching

    def _divided(self, nodes: int, deceit: _Deceit) -> tuple[int, int]:
        """Which of these nodes are silent, and which lie."""
        choices = sets_of(deceit.lying & with_any(ONLY_EMPTY, nodes, self.n))
        lying = next(liars for liars in choices if has(deceit.silent, nodes & ~liars))
        return nodes & ~lying, lying


def obstacles(adversary: Adversary, signed: bool = False) -> Obstacles:
    return _obstacles(adversary.normalized, signed)


_obstacles = lru_cache(maxsize=32)(Obstacles)
