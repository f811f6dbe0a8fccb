"""The theorems by which a limit on delay leaves time to hear too few nodes: N8 and N9.

journal/proof/bounds.md proves them. They hold for any placements, so it is sound to try only some: the
largest, and no more than a fixed amount.
"""

from collections.abc import Iterator
from functools import cached_property, lru_cache
from typing import NamedTuple, cast

import numpy as np
from numpy.typing import NDArray

from rbfoundry.core.families import complements, family_of, has, largest, sets_of, subsets
from rbfoundry.core.pairs import Pairs, rows
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import ORIGIN

_NEVER = 1 << 20  # longer than any path
_MOST_CASES = 20_000  # of an honest placement together with a set of liars

Times = NDArray[np.int32]


class Witnessed(NamedTuple):
    """With `silent` faulty and these pairs `cut`, the rank `target` must deliver on its `witnesses` alone."""

    target: int
    witnesses: int
    silent: int
    cut: Pairs


class Haste(NamedTuple):
    """Why the deliveries come too soon. The `culprits` lie, or under `uniform` fail."""

    theorem: str
    culprits: int
    deliveries: tuple[Witnessed, ...]


class Delays:
    def __init__(self, problem: Problem) -> None:
        self._adversary, self._n, self._is_signed = problem.adversary, problem.n, problem.signed
        silences: dict[Pairs, list[int]] = {}
        for one in self._adversary.placements:
            if not one.faulty & ORIGIN:
                silences.setdefault(one.cut, []).append(one.faulty)
        cases = [(silent, cut) for cut, sets in silences.items() for silent in largest(sets, self._n)]
        self._cases = cases[:: len(cases) // _MOST_CASES + 1]
        links = [[link.delay if link else _NEVER for link in row] for row in problem.network.links]
        nodes = np.arange(self._n)
        unheard = np.array([[row | silent for row in rows(cut)[: self._n]] for silent, cut in self._cases])
        is_down = (unheard[:, :, None] >> nodes & 1).astype(bool)
        # By sender, receiver and case.
        self._links = np.where(is_down | is_down.swapaxes(1, 2), _NEVER, links).astype(np.int32)
        self._links = np.ascontiguousarray(self._links.transpose(1, 2, 0))
        self._fastest = self._paths(0)

    def haste(self, limit: int) -> Haste | None:
        limit = min(limit, _NEVER - 1)
        return next(self._forged(limit), None) or next(self._divided(limit), None) or self._lost(limit)

    def _forged(self, limit: int) -> Iterator[Haste]:
        """Theorem N8, for liars without the origin."""
        liar_sets, times = self._past_liars
        if (is_late := times > limit).any():
            target, place, case = np.argwhere(is_late)[0].tolist()
            yield Haste("N8", liar_sets[place], (Witnessed(target, 0, *self._cases[case]),))

    def _divided(self, limit: int) -> Iterator[Haste]:
        """Theorem N8, for liars who include the origin."""
        for liars, times in self._by_witness:
            witnesses = np.where(self._may_deliver(liars), _sets(times <= limit) & ~liars, -1)
            sets = witnesses[witnesses >= 0]
            if 2 * int(np.bitwise_count(sets).min(initial=self._n)) > self._n - liars.bit_count():
                continue  # Any two share a node.
            family = family_of(np.unique(sets).tolist(), self._n)
            for one in sets_of(family & subsets(complements(family, self._n), self._n))[:1]:
                other = next(other for other in sets_of(family) if not one & other)
                yield Haste("N8", liars, tuple(self._witnessed(witnesses, each) for each in (one, other)))

    def _lost(self, limit: int) -> Haste | None:
        """Theorem N9."""
        uniform = [one for one in self._adversary.placements if one.uniform and one.faulty & ORIGIN]
        if not uniform:
            return None
        witnesses = _sets(self._through(self._fastest) <= limit)
        for target, (row, may) in enumerate(zip(witnesses, self._may_deliver(0), strict=True)):
            failing = [one.faulty for one in uniform if one.crashers >> target & 1]
            within = subsets(family_of(failing, self._n), self._n)
            for nodes in np.unique(row[may]).tolist() if failing else ():
                if has(within, nodes):
                    case = self._cases[np.flatnonzero((row == nodes) & may)[0]]
                    return Haste("N9", nodes, (Witnessed(target, nodes, *case),))
        return None

    @cached_property
    def _past_liars(self) -> tuple[list[int], Times]:
        """By target, liars and case, the fastest path from the origin past no liar. To a liar it is 0."""
        liar_sets = [] if self._is_signed else self._some_liars(with_origin=False)
        is_lying = (np.array(liar_sets, np.int32) >> np.arange(self._n)[:, None] & 1)[:, :, None] == 1
        times = np.repeat(self._links[0, :, None], len(liar_sets), axis=1)
        while True:
            before = times.copy()
            for node in range(1, self._n):
                np.minimum(
                    times,
                    np.where(is_lying[node], _NEVER, times[node]) + self._links[node, :, None],
                    out=times,
                )
            if np.array_equal(times, before):
                return liar_sets, np.where(is_lying | ~self._may_deliver(0)[:, None], 0, times)

    @cached_property
    def _by_witness(self) -> list[tuple[int, Times]]:
        return [(liars, self._through(self._paths(liars))) for liars in self._some_liars(with_origin=True)]

    def _through(self, paths: Times) -> Times:
        """By witness, target and case: how soon the broadcast reaches the first, and then on such a path."""
        return paths + self._fastest[0, :, None, :]

    def _paths(self, avoided: int) -> Times:
        """The fastest between each two nodes that passes no avoided one, by Floyd-Warshall."""
        times = self._links.copy()
        for node in self._truthful(avoided):
            np.minimum(times, times[:, node, None] + times[None, node], out=times)
        return times

    def _some_liars(self, *, with_origin: bool) -> list[int]:
        every = {one.liars for one in self._adversary.placements if one.liars}
        sets = largest((liars for liars in every if bool(liars & ORIGIN) == with_origin), self._n)
        share = _MOST_CASES * (1 if with_origin else self._n // 2) // len(self._cases)
        return sets[:: len(sets) // share + 1]

    def _truthful(self, liars: int) -> list[int]:
        return [node for node in range(self._n) if not liars >> node & 1]

    def _may_deliver(self, liars: int) -> NDArray[np.bool_]:
        """By target and case, whether it is correct in that case and no liar."""
        is_truthful = (liars >> np.arange(self._n) & 1) == 0
        return cast(NDArray[np.bool_], (self._links.diagonal().T == 0) & is_truthful[:, None])

    def _witnessed(self, witnesses: NDArray[np.int64], nodes: int) -> Witnessed:
        target, case = np.argwhere(witnesses == nodes)[0].tolist()
        return Witnessed(target, nodes, *self._cases[case])


def _sets(by_node: NDArray[np.bool_]) -> NDArray[np.int64]:
    return cast(NDArray[np.int64], np.einsum("n,n...->...", 1 << np.arange(len(by_node)), by_node))


delays = lru_cache(maxsize=2)(Delays)
