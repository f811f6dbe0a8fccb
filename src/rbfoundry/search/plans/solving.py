"""One origin's whole search on a network, from its first step until more time is unlikely to gain."""

import math
import time
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from rbfoundry.core.problem import Problem
from rbfoundry.search.goal import Harvest, Limits
from rbfoundry.search.plans.searcher import PlanSearcher
from rbfoundry.search.policy.weights import shipped

_GAIN = 0.005  # the share by which a price must fall to count
_LEAST_SECONDS, _FULL_SIZE = 1.0, 14  # with fewer nodes, the time goes by their square
_STALLED = 2.0  # times the age at the last gain


class Budget(NamedTuple):
    """In CPU seconds of the calling thread. Every search ends once its plan is at the lower bound.

    A search that has a plan within the limits ends when it has stopped gaining, and at `seconds` at the
    latest. With a `patience` of 4 it waits four times as long for a gain, and with `math.inf` it uses all the
    `seconds`. A search that has no such plan goes on until `seconds_for_first`.
    """

    seconds: float = 20.0
    patience: float = 1.0
    seconds_for_first: float = 30.0


USUAL = Budget()


def solve(
    problem: Problem,
    limits: Limits,
    seed: int,
    budget: Budget = USUAL,
    starts: Iterable[tuple[str, Sequence[str]]] = (),
) -> Iterator[Harvest]:
    """Yields every few milliseconds, mostly with nothing. To stop early, drop the iterator.

    Each find is cheaper than the one before and keeps the limits on delay and sends, but may be over the
    limit on price. A start is a text with its ranks: any plan for these nodes, right or wrong.
    """
    searcher = PlanSearcher(problem, seed, policy=shipped())
    searcher.aim([limits])
    for source, ranks in starts:
        searcher.add_seed(source, ranks)
    spent, gained_at, price, is_met = 0.0, 0.0, math.inf, False
    least = _LEAST_SECONDS * min(problem.n / _FULL_SIZE, 1) ** 2

    def allowed() -> float:
        if not is_met:
            return budget.seconds_for_first
        return min(budget.seconds, budget.patience * max(least, _STALLED * gained_at))

    while not searcher.settled and spent < allowed():
        began = time.thread_time()
        harvest = searcher.run(0)
        spent += time.thread_time() - began
        for charges in filter(None, (found.charges for found in harvest.found + harvest.oversized)):
            is_met |= limits.admit(charges)
            if charges.price < price * (1 - _GAIN):
                gained_at, price = spent, charges.price
        yield harvest
    yield searcher.flush()
