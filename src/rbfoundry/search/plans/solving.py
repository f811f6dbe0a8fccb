"""One origin's whole search on a network, from its first step until more time is unlikely to gain."""

import math
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import chain

from rbfoundry.check import check
from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem
from rbfoundry.core.verdict import Verdict
from rbfoundry.language.parse import parse
from rbfoundry.language.plan_bounds import lowest_price
from rbfoundry.language.tariff import Charges, missing_links
from rbfoundry.search.goal import Harvest, Limits
from rbfoundry.search.nodes.fitting import to_net
from rbfoundry.search.nodes.net import Net
from rbfoundry.search.plans.ground import Ground
from rbfoundry.search.plans.search import PlanSearch
from rbfoundry.search.plans.shapes.library import Library, shipped
from rbfoundry.search.plans.stopping import Budget as Budget
from rbfoundry.search.plans.stopping import Stopping
from rbfoundry.search.plans.tactics import PlanTactics

Start = tuple[str, Sequence[str]]
"""A text and its ranks: any plan for the problem's nodes, from any origin, right or wrong."""

USUAL = Budget()
_TACTICS = PlanTactics()
_STEP_EDITS = 1000  # about as many as a step tries


def solve(
    problem: Problem,
    limits: Limits,
    seed: int,
    budget: Budget = USUAL,
    starts: Iterable[Start] = (),
    *,
    bar: Charges | None = None,
    library: Library | None = None,
    tactics: PlanTactics = _TACTICS,
    checker: Callable[..., Verdict] = check,
) -> Iterator[Harvest]:
    """Yields every few milliseconds, mostly with nothing. To stop early, drop the iterator.

    Each find beats the one before and the `bar`, which someone has reached already. It keeps the limits on
    delay and sends, but may be over the limit on price. With no `library`, it has the shipped one.
    """
    began, spent = time.thread_time(), 0.0
    if (bound := lowest_price(problem, limits.max_delay, limits.max_sends)) is None:
        return
    ground, most = Ground(problem, limits, seed, tactics), limits.budget or math.inf
    search, stopping = PlanSearch(ground, library or shipped(), checker), Stopping(ground, budget)
    referee = search.referee
    referee.best = bar if bar and limits._replace(budget=None).admit(bar) else None

    def meets(price: float) -> bool:
        return price <= most and price < math.inf

    def steps() -> Iterator[None]:
        yield from _take_starts(search, problem, list(starts))
        for is_between_runs in search.run() if referee.price > bound else ():
            is_late = spent >= (budget.seconds if meets(search.price) else budget.seconds_for_first)
            if is_late or is_between_runs:
                has_stalled = stopping.has_stalled(search.clock, search.price, is_far_off=search.is_far_off)
                is_over = is_late or search.price <= bound or (has_stalled and meets(search.price))
                is_awaited = search.price <= most < referee.price
                if search.price < referee.price and (
                    is_over or is_awaited or stopping.may_check(search.clock)
                ):
                    yield from search.hand_over()
                if is_over and (meets(referee.price) or spent >= budget.seconds_for_first):
                    return
            ground.enough = bound if meets(referee.price) else max(bound, limits.budget or 0)
            yield

    for _ in chain(steps(), [None]):
        harvest, referee.harvest = referee.harvest, Harvest(screened=_STEP_EDITS)
        spent += time.thread_time() - began
        yield harvest
        began = time.thread_time()


def _take_starts(search: PlanSearch, problem: Problem, starts: list[Start]) -> Iterator[None]:
    """One of this origin's plans is an answer, if it is right. So a plan for an earlier tariff returns."""
    guesses, seed = [], None
    for source, ranks in starts:
        price = search.referee.price
        if ranks[:1] and ranks[0] == problem.ranks[0]:
            with suppress(InputError):  # A start is only a hint.
                ranked = problem.ranked(ranks)
                protocol = parse(source, ranked.adversary, may_be_signed=problem.signed)
                fits = not missing_links(protocol, ranked.network)
                charges = fits and search.referee.judge_plan(source, tuple(ranks), protocol)
                if charges and charges.price == search.referee.price and (not seed or charges.price < price):
                    seed = source, ranks
            yield
        guesses.append((source, ranks))
    for net in _nets(problem, [seed] if seed else []):
        search.add_seed(net)
    search.guesses = _nets(problem, [one for one in guesses if one != seed])


def _nets(problem: Problem, starts: list[Start]) -> Iterator[Net]:
    """In another origin's plan the two origins change places, and so do their sites, if sizes allow."""
    network = problem.network

    def site_from(origin: str) -> list[str]:
        mates = next(names for site in network.sites.values() if origin in (names := network.names(site)))
        return sorted(mates, key=lambda name: name != origin)

    for source, ranks in starts:
        try:
            net = to_net(parse(source, problem.ranked(ranks).adversary, may_be_signed=problem.signed))
        except InputError:
            continue
        own, other = site_from(problem.ranks[0]), site_from(ranks[0])
        pairs = list(zip(own, other, strict=False))[: 1 if other[0] in own else None]
        counterpart = dict(pairs) | {one: two for two, one in pairs}
        moved = [counterpart.get(name, name) for name in ranks]
        if net:
            yield net.among([moved.index(name) for name in problem.ranks])
