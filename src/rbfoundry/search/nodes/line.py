"""One line of descent: a walk that leaves its best net again and again, and comes down somewhere else."""

import math
from collections.abc import Iterator
from random import Random

from msgspec.structs import replace

from rbfoundry.search.nodes.tactics import Tactics
from rbfoundry.search.nodes.walk import LATE, Proved, Symmetry, Walk

SLICE = 4000
"""The work of one native call, which takes about two milliseconds."""
ASYMMETRIC = Symmetry()

Slices = Iterator[list[Proved]]
"""What each slice proved."""


class Line:
    def __init__(
        self,
        walk: Walk,
        tactics: Tactics,
        steps: int | None,
        random: Random,
        symmetry: Symmetry = ASYMMETRIC,
    ) -> None:
        """`walk` has been started, with this symmetry."""
        self.walk, self.steps, self._tactics, self._random = walk, steps, tactics, random
        self._symmetry = symmetry
        self.best: Proved | None = None  # within the limit on steps
        self.bar = LATE  # the fewest messages of any line with this limit
        self.ceiling = LATE  # the most messages that an answer could have, and be news
        self.dropped = False  # the checker has failed one of its nets, or too many of its nodes send

    def drop(self) -> None:
        self.dropped = True

    def excursion(self) -> Slices:
        """A line's first excursion starts with a descent, and may find nothing."""
        tactics = self._tactics
        if self.best:
            yield from self._drift(self.best, tactics.keep, tactics.kick, tactics.drift)
            yield from self._descend(tactics.stall)
        elif self._symmetry.cycles:
            yield from self._search_symmetric()
        else:
            yield from self._descend(tactics.first_stall)

    def _search_symmetric(self) -> Slices:
        """Among symmetric nets until that gains no more, and then down from the best of them among all."""
        tactics, idle = self._tactics, self._random.random()
        yield from self._descend(tactics.symmetric_stall)
        while (best := self.best) and idle < tactics.symmetric_rounds:
            yield from self._drift(
                best, tactics.symmetric_keep, tactics.symmetric_kick, tactics.symmetric_drift
            )
            yield from self._descend(tactics.symmetric_stall)
            idle = idle + 1 if self.best.messages >= best.messages else idle % 1
        if self.best:
            self._symmetry = ASYMMETRIC
            self.walk.steer(tactics, ASYMMETRIC)
            self.walk.resume(self.best)
            yield from self._descend(tactics.first_stall)

    def _drift(self, best: Proved, keep: float, kick: float, work: float) -> Slices:
        """It leaves from where the last descent ended, if that is at most `keep` dearer than the best."""
        walk, tactics, ended = self.walk, self._tactics, self.walk.last()
        base = ended if self._is_timely(ended) and ended.price <= best.price + keep else best
        heat, weight = tactics.heat * tactics.drift_heat, tactics.weight * tactics.drift_weight
        walk.steer(replace(tactics, heat=heat, weight=weight), self._symmetry)
        walk.resume(base)
        walk.drift_to(base.messages + 1 + int(self._random.random() * kick))
        for _ in range(max(int(work / SLICE + self._random.random()), 1)):
            yield self._slice()
        walk.steer(tactics, self._symmetry)
        walk.drift_to(0)

    def _descend(self, stall: float) -> Slices:
        walk = self.walk
        lows, gained = walk.lows, walk.progress.moves
        while walk.progress.moves - gained < self._patience(lows[0], stall):
            yield self._slice()
            if walk.lows != lows:
                lows, gained = walk.lows, walk.progress.moves
        unconfirmed = self.best and self.best.brief and self.best.messages < self.ceiling
        if unconfirmed and self._is_timely(last := walk.last()):
            self.best = last  # It was news, and no full proof came of it, so it is probably wrong.

    def _patience(self, rank: int, stall: float) -> float:
        """A descent that is far above the bar is given up sooner."""
        tactics = self._tactics
        if not rank:
            return tactics.repair
        if rank > LATE:
            return tactics.late_stall
        return stall * max(math.exp(-max(rank / self.bar - 1, 0) / tactics.hope), min(tactics.least_stall, 1))

    def _is_timely(self, proved: Proved) -> bool:
        return proved.steps <= (self.steps or proved.steps)

    def _slice(self) -> list[Proved]:
        self.walk.run(SLICE, self.ceiling)
        found = self.walk.take_cheapest()
        for proved in filter(self._is_timely, found):
            if not self.best or (proved.messages, -proved.fits) <= (self.best.messages, -self.best.fits):
                self.best = proved
            if proved.fits:
                self.ceiling = min(self.ceiling, LATE if proved.brief else proved.messages - 1)
                self.bar = min(self.bar, proved.messages)
        return [proved for proved in found if proved.fits and not proved.brief]
