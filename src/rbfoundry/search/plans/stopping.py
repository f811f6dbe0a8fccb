"""When one origin's search ends, and when it has a plan checked. Ages are in steps, and so never differ."""

import math
from typing import NamedTuple

from rbfoundry.language.plan_bounds import floors
from rbfoundry.search.plans.ground import Ground

# Fitted to how much recorded searches went on to gain: journal/requests/a-fleet-on-one-machine.md
_USUAL_WORTH, _WORTH_POWER, _MOST_WORTH = 0.25, 0.8, 45  # the last is of the factor that worth gives
_GAP_POWER = 0.75  # of the share by which the price is above the lower bound
_IDLE, _MOST_IDLE = 0.5, 2  # a factor for each run of the best line that has gained nothing
_EXCESS, _LEAST_EXCESS, _MOST_EXCESS = 4.5, -0.2, 0.3  # for the share by which it is above the forecast
_FAILING = 0.5  # for the share of the repairs that ended with flaws
_LEAST_EFFORT = 8  # times the usual steps, for 14 nodes: journal/search/dearer-than-0.7.md
_FIRST_BULKY = 3000
_FIRST_CHECK, _CHECK_GROWTH, _LEAST_CHECK_GAP = 700, 1.3, 40


class Budget(NamedTuple):
    """Seconds are CPU time of the calling thread. Every search ends once its plan is at the lower bound.

    A search that has a plan within the limits ends when little more is likely, and at `seconds` at the
    latest. With a `patience` of 4 it goes on four times as long, and with `math.inf` it uses all the
    `seconds`. A search that has no such plan goes on until `seconds_for_first`. It is more patient the more
    groups its plan is `worth`: one origin of twelve is 1/12, and all the origins of 80 groups are 80.
    However little it is worth, it tries enough starts that its price seldom depends on its luck.
    """

    seconds: float = 20.0
    patience: float = 1.0
    seconds_for_first: float = 30.0
    worth: float = _USUAL_WORTH


class Outlook(NamedTuple):
    """The best price, the runs since its line last gained, and how the library's shapes have fared."""

    price: float
    idle: int
    forecast: float | None
    failing: float


class Stopping:
    """Writing and checking a plan takes as long as dozens of steps, so a search that will end soon waits."""

    def __init__(self, ground: Ground, budget: Budget) -> None:
        worth = min((budget.worth / _USUAL_WORTH) ** _WORTH_POWER, _MOST_WORTH)
        effort = max(math.sqrt(ground.difficulty) * worth, _LEAST_EFFORT * ground.size)
        self._steps = ground.tactics.usual_steps * effort * budget.patience
        self._bound = max(floors(ground.problem).price, 1)
        self._bulky_due = _FIRST_BULKY
        self._check_due: float = _FIRST_CHECK if budget.patience < math.inf else 0

    def has_stalled(self, age: int, outlook: Outlook) -> bool:
        """Call it between runs. The gain to expect of a step falls with the age, and rises with these."""
        price, idle, forecast, failing = outlook
        gap = (price / self._bound - 1) ** _GAP_POWER if price > self._bound else 0
        excess = min(max(price / max(forecast or price, 1) - 1, _LEAST_EXCESS), _MOST_EXCESS)
        promise = gap * _IDLE ** min(idle, _MOST_IDLE) * math.exp(_EXCESS * excess + _FAILING * failing)
        return age >= self._steps * promise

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
