"""The costs that have been reached, those that are asked for, and what follows for the search's effort."""

import math
from functools import cache
from random import Random

from rbfoundry.search.goal import Goal, Target

_UNASKED = 0.1  # the share of effort for limits on steps that no request has, once all are met
_ROOMY = 1.45  # times the lower bound; a committee of voters costs 1.5 or more
_CHEAPEST_END = 0.6  # and for no limit, when there is no request


class Front:
    def __init__(self, goal: Goal) -> None:
        self._goal = goal
        self._bound = cache(goal.lower_bound)
        self.targets: list[Target] = [(goal.budget, goal.max_steps)]
        self.points: dict[object, tuple[int, int]] = {}  # messages and steps; the referee keeps them

    def reaches(self, messages: int, steps: int | None) -> bool:
        return any(
            fewest <= messages and fastest <= (steps or fastest) for fewest, fastest in self.points.values()
        )

    def fewest(self, limit: int | None) -> float:
        """The least messages that have been reached within a limit on steps."""
        timely = (messages for messages, steps in self.points.values() if steps <= (limit or steps))
        return min(timely, default=math.inf)

    def wants(self, messages: int, steps: int) -> bool:
        """Whether a right protocol of this cost would be a new answer."""
        return self._goal.admits(messages, steps) and not self.reaches(messages, steps)

    def is_awaited(self, messages: int, steps: int) -> bool:
        """Whether it would be the first to meet some target, or could not be improved on."""
        met = any(messages <= budget and steps <= (limit or steps) for budget, limit in self._unmet())
        return met or not self.points or messages == self._bound(steps)

    @property
    def awaits_a_simple_answer(self) -> bool:
        """Whether a target is unmet that is far enough above the lower bound for a few roles to meet."""
        return any(budget >= _ROOMY * (self._bound(limit) or math.inf) for budget, limit in self._unmet())

    @property
    def settled(self) -> bool:
        """Whether nothing is left to gain within the goal's limit on steps."""
        return self._optimal(self._goal.max_steps) and not self._gaps()

    def choose_limit(self, random: Random, *, only_asked: bool = False) -> int | None:
        """The limit on steps for the next stretch of search."""
        if unmet := self._unmet():
            return random.choice(unmet)[1]
        asked = [limit for _, limit in self.targets] or [self._goal.max_steps]
        improvable, gaps = [limit for limit in asked if not self._optimal(limit)], self._gaps()
        unasked = 0 if only_asked else _UNASKED if self.targets else 1 - _CHEAPEST_END
        if gaps and (not improvable or random.random() < unasked):
            return random.choice(gaps)
        return random.choice(improvable or asked)

    def _unmet(self) -> list[Target]:
        return [target for target in self.targets if not self.reaches(*target)]

    def _optimal(self, limit: int | None) -> bool:
        bound = self._bound(limit)
        return bound is None or self.reaches(bound, limit)

    def _gaps(self) -> list[int]:
        """The limits below the cheapest point's steps at which the front is above the bound."""
        slowest = min(self.points.values(), default=(0, 0))[1]
        slowest = min(slowest, (self._goal.max_steps or slowest) + 1)
        return [limit for limit in range(1, slowest) if not self._optimal(limit)]


class Reach:
    """The fewest messages that one part of the search has reached by itself, for each number of steps."""

    def __init__(self) -> None:
        self._fewest: dict[int, int] = {}

    def note(self, messages: int, steps: int) -> None:
        self._fewest[steps] = min(messages, self._fewest.get(steps, messages))

    def within(self, limit: int | None) -> float:
        return min(
            (fewest for steps, fewest in self._fewest.items() if steps <= (limit or steps)), default=math.inf
        )
