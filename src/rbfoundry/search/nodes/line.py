"""One line of descent: a walk that leaves its best net again and again, and comes down somewhere else."""

from collections.abc import Iterator
from random import Random

from rbfoundry.search.nodes.tactics import Tactics
from rbfoundry.search.nodes.walk import Proved, Walk

SLICE = 4000
"""The work of one native call, which takes about two milliseconds."""


class Line:
    def __init__(self, walk: Walk, tactics: Tactics, steps: int | None, random: Random) -> None:
        """`walk` has been started."""
        self.walk, self.steps, self._tactics, self._random = walk, steps, tactics, random
        self.best: Proved | None = None
        self.idle = 0  # excursions since it last gained
        self.refuted = False  # the checker has failed a net that its walk could not refute
        self._base: Proved | None = None  # where the next excursion leaves from

    def excursion(self) -> Iterator[list[Proved]]:
        """Yields what each slice proved. A line's first excursion only descends, and may find nothing."""
        walk, tactics = self.walk, self._tactics
        self.idle += 1
        if self._base:
            walk.resume(self._base)
            walk.drift_to(self._base.messages + 1 + int(self._random.random() * tactics.kick))
            for _ in range(self._slices(tactics.drift)):
                yield self._slice()
            walk.drift_to(0)
        lows, gained = walk.lows, walk.progress.moves
        stall = tactics.stall * self.idle**tactics.persistence
        while walk.progress.moves - gained < (stall if lows[0] else tactics.repair):
            yield self._slice()
            if walk.lows != lows:
                lows, gained = walk.lows, walk.progress.moves
        if self.best:
            ended = walk.last()
            self._base = ended if ended.price <= self.best.price + tactics.keep else self.best

    def _slices(self, work: float) -> int:
        return max(int(work / SLICE + self._random.random()), 1)

    def _slice(self) -> list[Proved]:
        self.walk.run(SLICE)
        found = self.walk.take_cheapest()
        for proved in found:
            if self.best is None or proved.messages < self.best.messages:
                self.best, self.idle = proved, 0
            elif proved.messages == self.best.messages:
                self.best = proved
        return found
