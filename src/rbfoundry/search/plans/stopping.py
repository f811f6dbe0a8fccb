"""When one origin's search ends, and when it has a plan checked. Ages are in steps, and so never differ."""

import math
from typing import NamedTuple

from rbfoundry.search.plans.ground import Ground

_GAIN = 0.005  # the share by which a price must fall to count
_USUAL_WORTH, _WORTH_POWER = 0.25, 0.7
_LEAST_WORTH, _MOST_WORTH = 0.7, 30  # of the factor that worth gives
_FAR_OFF = 5  # times the patience, while a far cheaper plan seems within reach
_MOST_HOPE = 4  # and as many times more as that plan would be cheaper, up to this
_FIRST_BULKY = 3000
_FIRST_CHECK, _CHECK_GROWTH, _LEAST_CHECK_GAP = 700, 1.3, 40


class Budget(NamedTuple):
    """Seconds are CPU time of the calling thread. Every search ends once its plan is at the lower bound.

    A search that has a plan within the limits ends when it has stopped gaining, and at `seconds` at the
    latest. With a `patience` of 4 it waits four times as long for a gain, and with `math.inf` it uses all the
    `seconds`. A search that has no such plan goes on until `seconds_for_first`. It is more patient the more
    groups its plan is `worth`: one origin of twelve is 1/12, and all the origins of 80 groups are 80.
    """

    seconds: float = 20.0
    patience: float = 1.0
    seconds_for_first: float = 30.0
    worth: float = _USUAL_WORTH


class Stopping:
    """Writing and checking a plan takes as long as dozens of steps, so a search that will end soon waits."""

    def __init__(self, ground: Ground, budget: Budget) -> None:
        worth = min(max((budget.worth / _USUAL_WORTH) ** _WORTH_POWER, _LEAST_WORTH), _MOST_WORTH)
        self._least = ground.tactics.least_steps * ground.difficulty * worth * budget.patience
        self._calm = ground.tactics.calm * self._least
        self._price, self._gained_at = math.inf, 0
        self._bulky_due = _FIRST_BULKY
        self._check_due: float = _FIRST_CHECK if budget.patience < math.inf else 0

    def has_stalled(self, age: int, price: float, hope: float, *, is_far_off: bool) -> bool:
        """Call it after each run, with the best price so far and the least that a line may come to."""
        if price < self._price * (1 - _GAIN):
            self._price, self._gained_at = price, age
        patience = _FAR_OFF * min(max(price / hope, 1), _MOST_HOPE) if is_far_off and price < math.inf else 1
        return age >= max(self._least * patience, self._gained_at + self._calm)

    def may_check(self, age: int) -> bool:
        """Call it when there is a plan to check."""
        if is_due := age >= self._check_due:
            self._check_due = _CHECK_GROWTH * age + _LEAST_CHECK_GAP
        return is_due

    def may_be_bulky(self, age: int) -> bool:
        """Whether it has sought a plan with a quick proof for long enough. Each wait is twice the last."""
        if is_due := age >= self._bulky_due:
            self._bulky_due = 2 * age
        return is_due
