"""Searches for protocols under the threshold models that cover a network's faults, and gives them ranks.

Such a protocol is right in any ranks, so these only have to suit the links. Only this search finds the plans
that deliver after two links in a row with few nodes, and it is the quickest where all links are alike.
"""

import math
from collections.abc import Callable, Generator, Iterator
from dataclasses import replace
from functools import cached_property
from itertools import combinations, count, takewhile
from random import Random
from statistics import fmean

from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import Protocol, Rule, ranks
from rbfoundry.core.verdict import Verdict
from rbfoundry.language.parse import parse
from rbfoundry.language.roles import moved
from rbfoundry.language.tariff import Limits, charges, traffic
from rbfoundry.search.goal import UNLIMITED, Found, Goal
from rbfoundry.search.searcher import Searcher

_STEPS = (2, 3)  # the limits on steps that it seeks under a limit on delay
_LEAST_LIKENESS = 0.25  # of the prices. With less, its early plans are dear, and mislead the other searches.
_FIRST_SLICES, _LENGTHENING = 500.0, 1.1  # of one search; and a factor for the next
_TRIES = 300  # at timing the ranks of one protocol


class Thresholds:
    def __init__(self, problem: Problem, seed: int, checker: Callable[..., Verdict]) -> None:
        self._problem, self._random, self._checker = problem, Random(seed), checker
        self._goal = Goal(problem.n, _covering(problem), signed=problem.signed)
        self._finds: list[Found] = []

    @cached_property
    def can_fit(self) -> bool:
        """Whether the links and faults allow such a protocol, and the other searches could miss it."""
        problem, models = self._problem, self._goal.models
        hubs = sum(problem.network.neighbours(rank).bit_count() == problem.n - 1 for rank in range(problem.n))
        return (
            not problem.adversary.cuts_links
            and any(model.liars or model.uniform for model in models)
            and hubs > max(model.f for model in models) + max(model.liars for model in models)
            and self._goal.lower_bound() is not None
        )

    @cached_property
    def promise(self) -> float:
        """From 0 to 1. It is high if nodes fail singly and prices are alike, as its search supposes."""
        terms = (term for model in self._problem.adversary.models for term in model.terms)
        prices = [link.price for row in self._problem.network.links for link in row if link and link.price]
        is_exact = all(unit.bit_count() == 1 for term in terms for unit in term.units)
        likeness = min(prices) / fmean(prices)
        return likeness**2 if is_exact and likeness >= _LEAST_LIKENESS else 0

    def run(self, limits: Limits, offer: Callable[[list[Rule]], object]) -> Iterator[None]:
        """Yields after each slice. It offers each find in the best ranks that it has seen, even if late."""
        steps, placed = self._steps(limits), set[str]()
        for finds in self._searches(steps):
            self._finds += finds
            for most in steps:
                fitting = (one for one in self._finds if one.steps <= (most or math.inf))
                best = min(fitting, key=lambda one: one.messages, default=None)
                if best and best.source not in placed:
                    placed.add(best.source)
                    protocol = parse(best.source, self._goal.models[0], may_be_signed=self._goal.signed)
                    if rules := (yield from self._placed(protocol, limits.max_delay)):
                        offer(rules)
            yield

    def _searches(self, steps: list[int | None]) -> Iterator[list[Found]]:
        """The finds of each slice. A protocol of two steps comes early or never, so it then starts afresh."""
        slices = _FIRST_SLICES if steps[0] == _STEPS[0] else math.inf
        while True:
            searcher = Searcher(self._goal, self._random.getrandbits(63), checker=self._checker)
            searcher.aim((UNLIMITED, most) for most in steps)
            for _ in takewhile(slices.__gt__, count()):
                yield searcher.run(0).found
            slices *= _LENGTHENING

    def _steps(self, limits: Limits) -> list[int | None]:
        """From as many as are sure to be in time, to as many as could be."""
        if not limits.max_delay:
            return [None]
        delays = [link.delay for row in self._problem.network.links for link in row if link and link.delay]
        allowed = [most for most in _STEPS if self._goal.lower_bound(most) is not None]
        sure, hoped = limits.max_delay // max(delays), limits.max_delay // min(delays)
        if sure > _STEPS[-1]:
            return [sure]
        return [most for most in allowed if sure <= most <= hoped] or [_STEPS[-1]]

    def _placed(self, protocol: Protocol, max_delay: int | None) -> Generator[None, None, list[Rule]]:
        """Exchanges two nodes while that spares missing links, or else lateness, or else price."""
        problem, n, links = self._problem, self._problem.n, self._problem.network.links
        rules = [
            rule._replace(at=at, to=rule.targets(ranks(at)[0]), next=0)
            for rule in protocol.rules
            for at in ([1 << rank for rank in ranks(rule.at)] if rule.next else [rule.at])
        ]
        messages, classes = traffic(protocol), protocol.classes()
        used = {(one, other) for rule in rules for one in ranks(rule.at) for other in ranks(rule.to)}
        swaps = [
            pair
            for pair in combinations(range(1, n), 2)
            if not any(part >> pair[0] & part >> pair[1] & 1 for part in classes)
        ]

        def rules_at(nodes: list[int]) -> list[Rule]:
            return moved(rules, [nodes.index(node) for node in range(n)])

        def at_best(nodes: list[int]) -> tuple[int, int, int]:
            missing = sum(not links[nodes[one]][nodes[other]] for one, other in used)
            paid = ((links[nodes[one]][nodes[other]], times) for (one, other), times in messages.items())
            return missing, 0, sum(link.price * times for link, times in paid if link)

        def timed(nodes: list[int]) -> tuple[int, int, int]:
            missing, _, price = at_best(nodes)
            if missing or not max_delay:
                return missing, 0, price
            plan = replace(protocol, rules=tuple(rules_at(nodes)))
            delay = charges(plan, problem.adversary, problem.network).delay
            return 0, max((delay or 0) - max_delay, 0), price

        nodes = [0, *self._random.sample(range(1, n), n - 1)]  # by the rank that each takes
        for rank_of in (at_best, timed):
            best, tries, idle = rank_of(nodes), 0, 0
            self._random.shuffle(swaps)
            while idle < len(swaps) and tries < _TRIES:
                one, other = swaps[idle]
                trial, idle = list(nodes), idle + 1
                trial[one], trial[other] = nodes[other], nodes[one]
                if at_best(trial) < best:
                    tries += 1
                    if (rank := rank_of(trial)) < best:
                        nodes, best, swaps, idle = trial, rank, swaps[idle:] + swaps[:idle], 0
                    if rank_of is timed:
                        yield
            yield
        return [] if best[0] else rules_at(nodes)


def _covering(problem: Problem) -> tuple[Model, ...]:
    """The fewest models whose placements include all of the problem's."""
    sizes = {
        (one.liars.bit_count(), one.faulty.bit_count(), one.uniform) for one in problem.adversary.placements
    }
    needed = (
        one for one in sizes if not any(one != other and all(map(int.__le__, one, other)) for other in sizes)
    )
    return tuple(
        Model(problem.n, liars, faults - liars, uniform) for liars, faults, uniform in sorted(needed)
    )
