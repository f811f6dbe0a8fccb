"""Gives a share of the time to a search that writes whole plans, by how its plans compare with the best."""

import math
from collections.abc import Callable, Iterator

from rbfoundry.core.protocol import Rule
from rbfoundry.language.tariff import Charges

Offer = Callable[[list[Rule]], Charges | None]
"""Takes a plan, and gives its charges if it is right and keeps the limits."""

_HEAD_START = 600  # steps of the other searches, whose plans are usually far cheaper if they find any
_MOST_SHARE = 2  # its steps for each of theirs, which take about twice as long
_LEADING = 0.25  # the part of that which it has while it has the best plan
_PATIENCE = 1500  # its own steps without a gain, which halve its share
_TOLERANCE = 0.1  # by which it may be dearer than the best, for a third of that share


class Sideline:
    """Of the most share, it gets the part `rescue` if the others find no plan, and `promise` anyway."""

    def __init__(
        self, run: Callable[[Offer], Iterator[None]], offer: Offer, rescue: float, promise: float = 0
    ) -> None:
        self._offer, self._steps, self._rescue, self._promise = offer, run(self._take), rescue, promise
        self._due, self._cheapest, self._idle = 0.0, math.inf, 0
        self._waited = 0

    def step(self) -> bool:
        """Takes one, if one is due."""
        if is_due := self._due >= 1:
            self._due, self._idle = self._due - 1, self._idle + 1
            next(self._steps)
        return is_due

    def earn(self, bar: float) -> None:
        """The other searches take a step, and this is the best price so far."""
        self._waited += 1
        self._due += _MOST_SHARE * self._share(bar)

    def _share(self, bar: float) -> float:
        if bar == math.inf:
            return max(self._rescue * (self._waited > _HEAD_START), self._promise)
        standing = _LEADING * math.exp(-max(self._cheapest / bar - 1, 0) / _TOLERANCE)
        return max(standing, self._promise) / (1 + (self._idle / _PATIENCE) ** 2)

    def _take(self, rules: list[Rule]) -> Charges | None:
        if (charges := self._offer(rules)) and charges.price < self._cheapest:
            self._cheapest, self._idle = charges.price, 0
        return charges
