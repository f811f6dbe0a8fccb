"""The searches that need no shape and no luck, for when the annealers find no plan. Their plans are dear.

The two sidelines write whole plans, and run beside the annealers. Against crashes alone, a flood will do.
"""

import math
from collections.abc import Callable, Iterator
from functools import partial

from rbfoundry.core.protocol import ORIGIN, Action, Rule, Test
from rbfoundry.core.verdict import Verdict
from rbfoundry.language.tariff import Charges
from rbfoundry.search.plans.construction.search import Constructions
from rbfoundry.search.plans.ground import Ground
from rbfoundry.search.plans.thresholds import Thresholds

Offer = Callable[[list[Rule]], Charges | None]
"""Takes a plan, and gives its charges if it is right and keeps the limits."""

_MOST_SHARE = 2  # a sideline's steps for each of the others'
_THRESHOLD_RESCUE = (
    0.25  # of that, which is enough since that search has its quickest protocols almost at once
)
_LEADING = 0.25  # of that, while it has the best plan
_PATIENCE = 1500  # its own steps without a gain, which halve its share
_TOLERANCE = 0.1  # by which it may be dearer than the best, for a third of that share


class Rescue:
    def __init__(self, ground: Ground, checker: Callable[..., Verdict], offer: Offer) -> None:
        self._ground, self._offer, self._waited = ground, offer, 0
        is_benign = not any(one.liars or one.uniform for one in ground.layout.placements)
        can_vote = ground.voting.can_vote((1 << ground.layout.n) - 1 - ORIGIN)
        self.has_flood = is_benign or not can_vote
        self._sidelines = []
        if (thresholds := Thresholds(ground.problem, ground.random.getrandbits(63), checker)).can_fit:
            run = partial(thresholds.run, ground.limits)
            self._sidelines.append(_Sideline(run, offer, _THRESHOLD_RESCUE, thresholds.promise))
        if not self.has_flood:
            self._sidelines.append(
                _Sideline(
                    Constructions(ground.layout, ground.voting, ground.random, ground.most_sends).run,
                    offer,
                    1,
                )
            )

    def steps_due(self, price: float, *, is_far_off: bool, is_alone: bool) -> int:
        """Of the sidelines, after a step of the annealers. They are `alone` while those have no plan."""
        self._waited, tactics = self._waited + 1, self._ground.tactics
        is_needed = price == math.inf and self._waited > 2 * tactics.head_start
        for sideline in () if is_far_off and not is_alone else self._sidelines:
            sideline.due += _MOST_SHARE * sideline.share(price, is_needed, is_alone * tactics.building)
        return sum(int(sideline.due) for sideline in self._sidelines)

    def step(self) -> None:
        """Of a sideline, if one is due."""
        if sideline := next((one for one in self._sidelines if one.due >= 1), None):
            sideline.step()

    def flood(self) -> Iterator[None]:
        """Each node passes on the first word that it hears. Against crashes no plan is quicker."""
        self.has_flood, rules = False, []
        for node, linked in enumerate(self._ground.layout.linked):
            at, others = 1 << node, linked & ~(1 << node)
            tests = (Test(0, 1, others),) if node else ()
            rules += [Rule(at, tests, Action.SEND, 0, others & ~ORIGIN)] if others & ~ORIGIN else []
            rules += [Rule(at, tests, Action.DELIVER)]
        self._offer(rules)
        yield


class _Sideline:
    """Of the most share, it gets the part `rescue` if the others find no plan, and `promise` anyway."""

    def __init__(
        self, run: Callable[[Offer], Iterator[None]], offer: Offer, rescue: float, promise: float = 0
    ) -> None:
        self._offer, self._steps, self._rescue, self._promise = offer, run(self._take), rescue, promise
        self.due, self._cheapest, self._idle = 0.0, math.inf, 0

    def step(self) -> None:
        self.due, self._idle = self.due - 1, self._idle + 1
        next(self._steps)

    def share(self, price: float, is_needed: bool, alone: float) -> float:
        if price == math.inf:
            return max(self._rescue * is_needed, self._promise)
        if alone:
            return max(alone * (self._cheapest <= price), self._promise)
        standing = _LEADING * math.exp(-max(self._cheapest / price - 1, 0) / _TOLERANCE)
        return max(standing, self._promise) / (1 + (self._idle / _PATIENCE) ** 2)

    def _take(self, rules: list[Rule]) -> Charges | None:
        if (charges := self._offer(rules)) and charges.price < self._cheapest:
            self._cheapest, self._idle = charges.price, 0
        return charges
