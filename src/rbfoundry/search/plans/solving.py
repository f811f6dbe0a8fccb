"""One origin's whole search on a network, from its first step until more time is unlikely to gain."""

import math
import time
from collections.abc import Callable, Iterator, Sequence
from itertools import chain

from rbfoundry.check import check
from rbfoundry.core.problem import Problem
from rbfoundry.core.verdict import Verdict
from rbfoundry.language.plan_bounds import lowest_price
from rbfoundry.language.tariff import Charges
from rbfoundry.search.goal import Harvest, Limits
from rbfoundry.search.plans.ground import Ground
from rbfoundry.search.plans.search import PlanSearch
from rbfoundry.search.plans.shapes.library import Library, shipped
from rbfoundry.search.plans.starts import Start, best_own, kin
from rbfoundry.search.plans.stopping import Budget as Budget
from rbfoundry.search.plans.stopping import Stopping
from rbfoundry.search.plans.tactics import PlanTactics

USUAL = Budget()
_TACTICS = PlanTactics()
_STEP_EDITS = 1000  # about as many as a step tries


def solve(
    problem: Problem,
    limits: Limits,
    seed: int,
    budget: Budget = USUAL,
    starts: Sequence[Start] = (),
    *,
    bar: Charges | None = None,
    library: Library | None = None,
    tactics: PlanTactics = _TACTICS,
    checker: Callable[..., Verdict] = check,
    is_barred: Callable[[str], bool] = lambda key: False,
) -> Iterator[Harvest]:
    """Yields every few milliseconds, mostly with nothing. To stop early, drop the iterator.

    Each find beats the one before and the `bar`, which someone has reached already. It keeps the limits on
    delay and sends, but may be over the limit on price. With no `library`, it has the shipped one.
    A plan whose key `is_barred` counts as failed.
    """
    began, spent = time.thread_time(), 0.0
    if (bound := lowest_price(problem, limits.max_delay, limits.max_sends)) is None:
        return
    ground, most = Ground(problem, limits, seed, tactics), limits.budget or math.inf
    search, stopping = (
        PlanSearch(ground, library or shipped(), kin(ground, starts), checker),
        Stopping(ground, budget),
    )
    referee = search.referee
    referee.is_barred = is_barred
    referee.best = bar if bar and limits._replace(budget=None).admit(bar) else None

    def meets(price: float) -> bool:
        return price <= most and price < math.inf

    def is_late() -> bool:
        seconds = budget.seconds if meets(search.price) else budget.seconds_for_first
        return spent + time.thread_time() - began >= seconds

    def steps() -> Iterator[None]:
        if own := (yield from best_own(problem, starts, referee)):
            search.add_seed(own)
        for is_between_runs in search.run() if referee.price > bound else ():
            if is_between_runs or is_late():
                has_stalled = meets(search.price) and stopping.has_stalled(search.clock, search.outlook)
                is_over = is_late() or search.price <= bound or has_stalled
                is_awaited = search.price <= most < referee.price
                if search.price < referee.price and (
                    is_over or is_awaited or stopping.may_check(search.clock)
                ):
                    search.hand_over()
                # If the check has used up the time, it ends now, so that its turn is not cut short first.
                is_over = (is_over and meets(referee.price)) or (is_late() and search.price >= referee.price)
                if is_over or stopping.may_be_bulky(search.clock):
                    search.hand_over_bulky()
                if is_over:
                    return
            ground.enough = bound if meets(referee.price) else max(bound, limits.budget or 0)
            yield

    for is_last in chain(steps(), [True]):
        harvest, referee.harvest = referee.harvest, Harvest(screened=_STEP_EDITS)
        harvest.is_last = bool(is_last)
        spent += time.thread_time() - began
        yield harvest
        began = time.thread_time()
