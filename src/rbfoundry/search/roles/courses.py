"""Decides what to try next: in how large a group, within how many steps, for how long, and from where."""

from collections import Counter

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from rbfoundry.language.theorems import lower_bound
from rbfoundry.search.roles import rows
from rbfoundry.search.roles.rows import Entries, Ints
from rbfoundry.search.roles.shelf import Shelf
from rbfoundry.search.roles.workshop import Workshop


class Course(Struct, frozen=True):
    """The terms of one climb and the descent after it. The size and the limit may be below the request's."""

    n: int
    step_limit: int | None
    stall: int  # generations without progress that end the descent
    greed: float
    passes: int
    hasty: bool = False  # the climb cannot end over the limit

    def price(self, entries: Entries) -> Ints:
        """Messages, and for each step over the limit as many again as a round of all to all."""
        price: Ints = entries["messages"].astype(np.intp)
        if self.step_limit is not None:
            price += np.maximum(entries["steps"].astype(np.intp) - self.step_limit, 0) * self.n**2
        return price


class Planner:
    def __init__(self, shop: Workshop) -> None:
        self._shop, self._goal, self._random = shop, shop.goal, shop.dice.generator
        self.shelf = Shelf(shop)
        self._least = shop.goal.smallest_group()
        self._turn = int(self._random.integers(2))
        self._climbs = 0
        self._in_vain: Counter[tuple[int, int]] = Counter()  # hasty climbs in a row, by size and steps
        self._tried = np.zeros(2 * shop.faults + 1)  # climbs in each size, from the smallest up

    def fresh(self, front: list[tuple[int, int]], limit: int | None) -> Course:
        """By turns in the whole group and in a small one."""
        settings, n = self._shop.settings, self._goal.n
        self._climbs += 1
        if (self._climbs + self._turn) % 2:
            n = min(self._least + self._spare_nodes(), n)
        fewest = 2 if lower_bound(self._goal.models, 1) is None else 1
        steps = int(self._random.integers(fewest, max(min(front)[1] if front else 0, fewest + 1)))
        # So few steps may be impossible, so each such climb that got nowhere makes the next less likely.
        if self._climbs > 2 and self._random.random() * (1 + self._in_vain[n, steps]) < settings.haste:
            self._in_vain[n, steps] += 1
            return replace(self.course(n, steps), hasty=True)
        return self.course(n, limit)

    def after(self, climbed: Course, front: list[tuple[int, int]], limit: int | None) -> Course:
        """The terms of a climb's descent. A hasty one keeps its limit only to fill a gap in the front."""
        if climbed.hasty and climbed.step_limit:
            self._in_vain[climbed.n, climbed.step_limit] = 0
        return climbed if front else self.course(climbed.n, limit)

    def course(self, n: int, step_limit: int | None) -> Course:
        settings = self._shop.settings
        return Course(n, step_limit, settings.stall, settings.greed, settings.passes)

    def revisit(self, front: list[tuple[int, int]], step_limit: int | None) -> tuple[Entries, Course] | None:
        """Now and then, an earlier leader and a course that stays close to it, for longer at each return."""
        settings = self._shop.settings
        if self.shelf.visits < settings.first_descents or self._random.random() >= settings.revisit:
            return None
        place = self.shelf.pick(whole_front=bool(front))
        if self._random.random() < settings.free_revisits:  # the way down may lead through more steps
            step_limit = None
        elif front:
            step_limit = min(place.steps, step_limit or place.steps)
        n, stall = self._goal.n - rows.absent(place.leader), settings.revisit_stall * luby(place.visits)
        return place.leader, Course(n, step_limit, stall, settings.revisit_greed, settings.revisit_passes)

    def _spare_nodes(self) -> int:
        """How many nodes more than the fewest. Each size gets its turns evenly, and a smaller one more."""
        due = (self._tried + self._random.random(len(self._tried))) * np.arange(1, len(self._tried) + 1)
        self._tried[spare := int(due.argmin())] += 1
        return spare


def luby(index: int) -> int:
    """1, 1, 2, 1, 1, 2, 4, ...: restart lengths that are near the best for any spread of running times."""
    while index & (index + 1):
        index -= (1 << (index.bit_length() - 1)) - 1
    return (index + 1) // 2
