"""Decides what to try next: in how large a group, within how many steps, for how long, and from where."""

from dataclasses import dataclass, replace

import numpy as np

from rbfoundry.language.theorems import impossible_together
from rbfoundry.search import rows
from rbfoundry.search.rows import Entries, Ints
from rbfoundry.search.workshop import Workshop


@dataclass(frozen=True, slots=True)
class Course:
    """The terms of one climb and the descent after it. The size and the limit may be below the request's."""

    n: int
    step_limit: int | None
    stall: int  # generations without progress that end the descent
    greed: float

    def price(self, entries: Entries) -> Ints:
        """Messages, and for each step over the limit as many again as a round of all to all."""
        price: Ints = entries["messages"].astype(np.intp)
        if self.step_limit is not None:
            price += np.maximum(entries["steps"].astype(np.intp) - self.step_limit, 0) * self.n**2
        return price


class Planner:
    def __init__(self, shop: Workshop) -> None:
        self._shop, self._goal, self._random = shop, shop.goal, shop.dice.generator
        self._least = shop.goal.n  # the smallest group worth searching
        while self._least > shop.faults + 2 and not self._ruled_out(self._least - 1):
            self._least -= 1
        self._turn = int(self._random.integers(2))
        self._courses = 0
        self._elite: dict[int, Entries] = {}  # the cheapest leader for each number of steps

    def fresh(self, front: list[tuple[int, int]]) -> Course:
        """By turns in the whole group and in a small one. The first small ones are the smallest."""
        settings, n, step_limit = self._shop.settings, self._goal.n, self._goal.max_steps
        self._turn += 1
        if self._turn % 2 and settings.growth:
            spread = min(1 + self._turn // 2, 2 * self._shop.faults)
            n = min(self._least + int(self._random.integers(spread + 1)), n)
        if self._random.random() < settings.haste:  # go for speed, or for a gap in the front
            step_limit = int(self._random.integers(1, max(min(front)[1] if front else 0, 2)))
        return self._course(n, step_limit)

    def whole(self) -> Course:
        """On the request's own terms."""
        return self._course(self._goal.n, self._goal.max_steps)

    def honour(self, entry: Entries) -> None:
        """Keep a candidate of the whole group to come back to, unless a kept one beats it."""
        messages, steps = rows.cost(entry)
        if not any(held["messages"] < messages for most, held in self._elite.items() if most <= steps):
            self._elite[steps] = entry.copy()

    def revisit(self) -> tuple[Entries, Course] | None:
        """Now and then, an earlier leader and a course that stays close to it."""
        settings = self._shop.settings
        if not self._elite or self._random.random() >= settings.revisit:
            return None
        steps = list(self._elite)[self._random.integers(len(self._elite))]
        # Half keep to their own point of the front. The rest are free: the way down may be slower.
        step_limit = min(steps, self._goal.max_steps or steps) if self._random.random() < 0.5 else None
        course = self._course(self._goal.n, step_limit)
        return self._elite.pop(steps), replace(course, stall=2 * course.stall, greed=settings.revisit_greed)

    def _course(self, n: int, step_limit: int | None) -> Course:
        self._courses += 1
        settings = self._shop.settings
        return Course(n, step_limit, settings.stall * _luby(self._courses), settings.greed)

    def _ruled_out(self, n: int) -> bool:
        return impossible_together(self._goal.for_group(n).models) is not None


def _luby(index: int) -> int:
    """1, 1, 2, 1, 1, 2, 4, ...: restart lengths that are near the best for any spread of running times."""
    while index & (index + 1):
        index -= (1 << (index.bit_length() - 1)) - 1
    return (index + 1) // 2
