"""The searches that need no shape and no luck, for when the annealers find no plan. Their plans are dear.

A built start is a net for the walk. The two sidelines write whole plans, and run beside the other searches.
"""

import math
from collections.abc import Callable, Iterator
from functools import cached_property, partial

from rbfoundry.core.protocol import ORIGIN, Rule
from rbfoundry.core.verdict import Verdict
from rbfoundry.language.tariff import Charges
from rbfoundry.search.plans.building import Builder, Built
from rbfoundry.search.plans.construction.search import Constructions
from rbfoundry.search.plans.ground import Ground
from rbfoundry.search.plans.lines.line import Steps
from rbfoundry.search.plans.thresholds import Thresholds

Offer = Callable[[list[Rule]], Charges | None]
"""Takes a plan, and gives its charges if it is right and keeps the limits."""

_BUILDING = 1 / 3  # the most of all steps that may go to built starts
_MOST_SHARE = 2  # a sideline's steps for each of the others'
_THRESHOLD_RESCUE = (
    0.25  # of that, which is enough since that search has its quickest protocols almost at once
)
_LEADING = 0.25  # of that, while it has the best plan
_PATIENCE = 1500  # its own steps without a gain, which halve its share
_TOLERANCE = 0.1  # by which it may be dearer than the best, for a third of that share


class Rescue:
    def __init__(self, ground: Ground, checker: Callable[..., Verdict], offer: Offer) -> None:
        self._ground, self._building, self._waited = ground, 0, 0
        self._may_flood = not any(one.liars or one.uniform for one in ground.layout.placements)
        self._sidelines = []
        if (thresholds := Thresholds(ground.problem, ground.random.getrandbits(63), checker)).can_fit:
            run = partial(thresholds.run, ground.limits)
            self._sidelines.append(_Sideline(run, offer, _THRESHOLD_RESCUE, thresholds.promise))
        if not self._may_flood and ground.voting.can_vote((1 << ground.layout.n) - 1 - ORIGIN):
            self._sidelines.append(
                _Sideline(Constructions(ground.layout, ground.voting, ground.random).run, offer, 1)
            )

    def steps_due(self, price: float, is_far_off: bool) -> int:
        """Of the sidelines, now that the others have taken a step and this is the best price."""
        self._waited += 1
        is_needed = price == math.inf and self._waited > 2 * self._ground.tactics.head_start
        for sideline in () if is_far_off and price < math.inf else self._sidelines:
            sideline.due += _MOST_SHARE * sideline.share(price, is_needed)
        return sum(int(sideline.due) for sideline in self._sidelines)

    def step(self) -> None:
        """Of a sideline, if one is due."""
        if sideline := next((one for one in self._sidelines if one.due >= 1), None):
            sideline.step()

    @property
    def has_flood(self) -> bool:
        """Whether the next built start is a flood, which takes no time. It is right wherever any plan is."""
        return self._may_flood and not self._building

    def may_build(self, clock: int) -> bool:
        return clock > self._ground.tactics.head_start and self._building < _BUILDING * clock

    def built(self) -> Steps[Built]:
        """The first net that has no flaw, or else the best of a few. Against crashes alone, first a flood."""
        if self.has_flood:
            self._building = 1
            return Built((0, 0), self._builder.flood())
        tactics, tried, began = self._ground.tactics, list[Built](), self._waited
        while len(tried) < tactics.drafts and (not tried or any(tried[-1].flaws)):
            hasty = bool(tried) or self._ground.random.random() < tactics.hasty_share
            tried.append((yield from self._builder.build(round(tactics.thinning), hasty)))
        self._building += self._waited - began
        return min(tried, key=lambda built: built.flaws)

    @cached_property
    def _builder(self) -> Builder:
        return Builder(self._ground.layout, self._ground.voting, self._ground.random)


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

    def share(self, price: float, is_needed: bool) -> float:
        if price == math.inf:
            return max(self._rescue * is_needed, self._promise)
        standing = _LEADING * math.exp(-max(self._cheapest / price - 1, 0) / _TOLERANCE)
        return max(standing, self._promise) / (1 + (self._idle / _PATIENCE) ** 2)

    def _take(self, rules: list[Rule]) -> Charges | None:
        if (charges := self._offer(rules)) and charges.price < self._cheapest:
            self._cheapest, self._idle = charges.price, 0
        return charges
