"""Measures what the cluster's shapes gain: two searches of a new problem race, and only one has them.

No request uses their plans or waits for them. A result reaches the learner in the note of a later plan.
"""

import asyncio
import contextlib
import math
import secrets
import time
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial
from itertools import islice
from typing import TYPE_CHECKING

from msgspec.structs import replace

from rbfoundry.cluster.messages import Find
from rbfoundry.core.problem import Problem
from rbfoundry.language.tariff import Limits
from rbfoundry.worker.offload import ChildFailed, Offload
from rbfoundry.worker.shelves import HeldShelves

if TYPE_CHECKING:
    from rbfoundry.search.plans.shapes.library import Library

SECONDS = 1.0
"""Of CPU time, for each side."""
PERIOD, PERIOD_FROM_NOTHING = 64, 2
"""One new search in so many is raced. A cluster that starts with no shapes changes much faster."""
_NICENESS, _MOST_WAITING, _MOST_SECONDS = 19, 8, 10.0
_WARMING_STEPS = 5

Starts = Sequence[tuple[str, Sequence[str]]]


class Races:
    def __init__(self, shelves: HeldShelves) -> None:
        self.is_on = False
        self._shelves, self._searches = shelves, 0
        self._due = asyncio.Queue[Callable[[], float | None]](1)
        self._results: list[float] = []

    def consider(self, problem: Problem, limits: Limits, starts: Starts) -> None:
        """Call it before a problem's first search, while the shelves can have no plan for it."""
        shelves = self._shelves
        self._searches += 1
        is_due = self._searches % (PERIOD if shelves.has_shipped else PERIOD_FROM_NOTHING) == 0
        if self.is_on and is_due and self._due.empty():
            sides = shelves.library(), shelves.first_library()
            self._due.put_nowait(partial(race, problem, limits._replace(budget=None), tuple(starts), *sides))

    async def run(self, offload: Offload) -> None:
        while True:
            compute = await self._due.get()
            with contextlib.suppress(ChildFailed):
                result = await offload.in_child("race", compute, float | None, _NICENESS, _MOST_SECONDS)
                self._results = [*self._results, *([] if result is None else [result])][-_MOST_WAITING:]

    def carried_by(self, find: Find) -> Find:
        """With the results that are waiting in its note. They are lost if the plan is never proved."""
        from rbfoundry.search.plans.shapes.shape import read_note

        if not (self._results and (note := read_note(find.note or b""))):
            return find
        races, self._results = tuple(self._results), []
        return replace(find, note=replace(note, races=races).to_bytes() or find.note)


def race(problem: Problem, limits: Limits, starts: Starts, one: "Library", other: "Library") -> float | None:
    """The base 2 logarithm of how many times as soon `one` reaches the price that both do. None if no plan.

    Each has its own seed, and a coin decides which runs first, so with equal libraries its mean is 0.
    """
    if secrets.randbits(1):
        return _race_in_order(problem, limits, starts, one, other)
    result = _race_in_order(problem, limits, starts, other, one)
    return result and -result


def _race_in_order(
    problem: Problem, limits: Limits, starts: Starts, first: "Library", second: "Library"
) -> float | None:
    from rbfoundry.search.plans.solving import Budget, solve

    def prices(library: "Library", enough: float) -> dict[float, float]:
        """Each that it reaches, with the CPU time by then."""
        reached, began, budget = dict[float, float](), time.process_time(), Budget(SECONDS, math.inf, SECONDS)
        for harvest in solve(problem, limits, secrets.randbits(63), budget, starts, library=library):
            for charges in filter(None, (found.charges for found in harvest.found)):
                reached[charges.price] = min(time.process_time() - began, SECONDS)
            if reached and min(reached) <= enough:
                break
        return reached

    for library in (first, second):  # Or the first side would pay for the tables that both use.
        deque(islice(solve(problem, limits, 0, starts=starts, library=library), _WARMING_STEPS), 0)
    earlier = prices(first, 0)
    later = prices(second, min(earlier, default=math.inf))
    if not (earlier or later):
        return None
    goal = max(min(side, default=math.inf) for side in (earlier, later))
    seconds = [
        min([SECONDS, *(at for price, at in side.items() if price <= goal)]) for side in (earlier, later)
    ]
    return round(math.log2(seconds[1] / seconds[0]), 2)
