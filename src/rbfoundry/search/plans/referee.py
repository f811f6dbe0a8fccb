"""Keeps the charges that have been reached, and takes the nets that improve on them to the checker.

Writing and checking a plan takes as long as tens of thousands of edits, and each answer costs the cluster a
proof. So an improvement that nobody awaits is held back, and for longer as the search gets older.
"""

import math
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import replace
from functools import cache, partial
from itertools import permutations
from typing import NamedTuple

from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import Action, Protocol, Rule
from rbfoundry.core.verdict import Outcome, Reason, Verdict
from rbfoundry.language.cost import cost, floodable
from rbfoundry.language.parse import parse
from rbfoundry.language.plan_bounds import lowest_price
from rbfoundry.language.printer import render
from rbfoundry.language.tariff import Charges, charges, undelayed
from rbfoundry.search.base import BaseReferee
from rbfoundry.search.goal import Found, Limits
from rbfoundry.search.nodes.export import to_rules
from rbfoundry.search.nodes.fitting import without_dead_gates
from rbfoundry.search.nodes.net import Net
from rbfoundry.search.tidy import arranged

_LEAST_HOLD, _HOLD_SHARE, _MOST_HOLD = 0.03, 0.02, 2.0  # seconds of search, and a share of its age
_PLACEMENT_HOLD = 0.0003  # more for each placement, since the check takes that much longer
_CHECK_SECONDS, _CHECK_STATES = 0.7, 2_000_000
_MOST_STRETCH = 4  # of that time, from one try to the next on a busy machine
_MANY_PLACEMENTS = 1000  # with more, even a plain plan may need longer


class Candidate(NamedTuple):
    """The charges are the walk's own estimate. `refuted` is called if the net proves wrong."""

    charges: Charges
    build: Callable[[], Net]
    refuted: Callable[[], None]


class PlanReferee(BaseReferee[Charges]):
    def __init__(self, problem: Problem, check: Callable[..., Verdict]) -> None:
        super().__init__({}, Charges._make)
        self._problem, self._check = problem, check
        self._bound = cache(partial(lowest_price, problem))
        self.targets = [Limits()]
        self._held: dict[Limits, tuple[float, Candidate]] = {}  # the best for each target, and when it is due

    def cheapest(self, limits: Limits) -> tuple[float, float]:
        """The best price and delay that have been reached within the limits, whatever the budget."""
        within = filter(limits._replace(budget=None).admit, self.points.values())
        return min(map(_rank, within), default=(math.inf, math.inf))

    def is_settled(self, limits: Limits) -> bool:
        bound = self._bound(limits.max_delay, limits.max_sends)
        return bound is None or self.cheapest(limits)[0] <= bound

    def room(self, limits: Limits) -> float:
        """How many times the lower bound the best plan costs. It is infinite until there is one."""
        return self.cheapest(limits)[0] / (self._bound(limits.max_delay, limits.max_sends) or 1)

    def is_met(self, limits: Limits) -> bool:
        return any(map(limits.admit, self.points.values()))

    def is_awaited(self, charged: Charges) -> bool:
        """Whether it would be the first plan to meet some target."""
        return any(limits.admit(charged) and not self.is_met(limits) for limits in self.targets)

    def offer(self, candidate: Candidate) -> None:
        least = _LEAST_HOLD + _PLACEMENT_HOLD * len(self._problem.adversary.placements)
        hold = min(max(_HOLD_SHARE * self.clock, least), _MOST_HOLD)
        for limits in self._improved_by(candidate.charges):
            due, rival = self._held.get(limits, (self.clock + hold, candidate))
            if _rank(candidate.charges) <= _rank(rival.charges):
                first = limits.admit(candidate.charges) and not self.is_met(limits)
                optimal = candidate.charges.price == self._bound(limits.max_delay, limits.max_sends)
                self._held[limits] = (0 if first or optimal else due), candidate

    def hand_over(self, *, everything: bool = False) -> None:
        for limits, (due, held) in list(self._held.items()):
            if everything or due <= self.clock:
                del self._held[limits]
                if self._improved_by(held.charges) and not self.judge(held.build()):
                    held.refuted()

    def judge(self, net: Net) -> Charges | None:
        """As `judge_plan`, for the text that the net is written as."""
        if not (live := without_dead_gates(net)):
            return None
        return self.judge_rules(to_rules(live, locks_matter=any(self._problem.adversary.liar_sets)))

    def judge_rules(self, rules: list[Rule]) -> Charges | None:
        """As `judge_plan`, for rules over the problem's ranks. Their text is signed if the problem is."""
        problem = self._problem
        protocol, order = arranged(problem.n, _without_repeats(rules))
        source = render(replace(protocol, name="plan", signed=problem.signed))
        ranks = tuple(problem.ranks[rank] for rank in order)
        try:
            protocol = parse(source, problem.ranked(ranks).adversary, may_be_signed=problem.signed)
            return self.judge_plan(source, ranks, protocol, is_new=True)
        except InputError:  # It is past a limit of the language.
            return None

    def judge_plan(
        self, source: str, ranks: tuple[str, ...], protocol: Protocol, *, is_new: bool = False
    ) -> Charges | None:
        """Checks and harvests it if it is an improvement. None if it proves wrong, or cannot be served.

        A plan that the checker cannot verify quickly would hold up the answer, so it is refused. Only a
        seed, a first plan, or one under very many placements is then handed over, as oversized. Such a
        first plan bars no other.
        """
        problem = self._problem.ranked(ranks)
        price, _, most_sends = undelayed(protocol, problem.network)
        if not is_new and (bars := [one for one in self.points.values() if one[::2] == (price, most_sends)]):
            return bars[0]  # It is the plan that set this bar, and working out its delay again takes long.
        charged = charges(protocol, problem.adversary, problem.network)
        if charged.delay is None or source in self._rejected or floodable(protocol, problem.adversary):
            return None
        if not (improved := self._improved_by(charged)):
            return charged
        is_first = any(self.cheapest(limits)[0] == math.inf for limits in improved)
        messages, steps = reckoned = cost(protocol, problem.adversary)
        check = partial(self._check, protocol, problem.adversary, max_states=_CHECK_STATES, cost=reckoned)
        verdict = _within_cpu_time(check)
        is_verified = verdict.outcome is Outcome.VERIFIED
        may_be_slow = is_first or not is_new or len(problem.adversary.placements) > _MANY_PLACEMENTS
        if verdict.outcome is Outcome.FAILED or steps is None or not (is_verified or may_be_slow):
            return None
        found = Found(source, messages, steps, (verdict.key,), ranks, charged)
        (self.harvest.found if is_verified else self.harvest.oversized).append(found)
        if is_verified or not is_first:
            self.points[source] = charged
        return charged

    def _improved_by(self, charged: Charges) -> list[Limits]:
        return [
            limits
            for limits in self.targets
            if limits._replace(budget=None).admit(charged) and _rank(charged) < self.cheapest(limits)
        ]


def _within_cpu_time(check: Callable[..., Verdict]) -> Verdict:
    """The checker goes by the clock, so a try that had only a part of a core is followed by a longer one."""
    seconds = _CHECK_SECONDS
    while True:
        began, verdict = time.thread_time(), check(seconds=seconds)
        stretch = _CHECK_SECONDS / max(time.thread_time() - began, _CHECK_SECONDS / _MOST_STRETCH)
        if verdict.reason is not Reason.TIME_LIMIT or stretch <= 1.3:
            return verdict
        seconds *= stretch


def _rank(charged: Charges) -> tuple[float, float]:
    return charged.price, charged.delay or 0


def _without_repeats(rules: list[Rule]) -> list[Rule]:
    """A rule is left out wherever another with the same effect holds whenever it does."""
    alike: dict[tuple[Action, int, int], list[int]] = defaultdict(list)
    for index, rule in enumerate(rules):
        alike[rule.action, rule.type, rule.to].append(index)
    places = [rule.at for rule in rules]
    for strong, weak in (pair for group in alike.values() for pair in permutations(group, 2)):
        if places[strong] & places[weak] and _implies(rules[strong], rules[weak]):
            places[strong] &= ~places[weak]
    return [rule._replace(at=at) for rule, at in zip(rules, places, strict=True) if at]


def _implies(strong: Rule, weak: Rule) -> bool:
    return all(
        any(
            one.type == kind and one.count - (one.senders & ~senders).bit_count() >= count
            for one in strong.tests
        )
        for kind, count, senders in weak.tests
    )
