"""Writes plans as texts, and takes those that improve on the best so far to the checker."""

import math
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from itertools import permutations

from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import Action, Protocol, Rule
from rbfoundry.core.verdict import Outcome, Reason, Verdict
from rbfoundry.language.cost import cost, floodable
from rbfoundry.language.parse import parse
from rbfoundry.language.printer import render
from rbfoundry.language.tariff import Charges, charges
from rbfoundry.search.goal import Found, Harvest, Limits
from rbfoundry.search.nodes.export import to_rules
from rbfoundry.search.nodes.fitting import without_dead_gates
from rbfoundry.search.nodes.net import Net
from rbfoundry.search.tidy import arranged

SWEPT_RULES, SWEPT_COUNTERS = 128, 128
"""The most rules, and sets of senders in their tests, that the checker's sweep allows a node."""
_CHECK_SECONDS, _CHECK_STATES = 2.0, 5_000_000
_MOST_STRETCH = 4  # of that time, from one try to the next on a busy machine
_FAR_CHEAPER = 0.85  # times the best price: such a plan counts as a first one
_FEW_PLACEMENTS = 200
_MANY_PLACEMENTS = 1000  # with more, even a plain plan may need longer


class PlanReferee:
    """`best` is the cheapest plan within the limits on delay and sends, whatever the budget."""

    def __init__(self, problem: Problem, limits: Limits, check: Callable[..., Verdict]) -> None:
        self._problem, self._limits, self._check = problem, limits._replace(budget=None), check
        self.harvest = Harvest()
        self.best: Charges | None = None
        self.is_barred: Callable[[str], bool] = lambda key: False
        """Whether a key can never be served, as after a dispute. As the best, it would hide all others."""
        self._least_oversized = math.inf
        self._written: tuple[Net | None, list[Rule] | None] = None, None

    @property
    def price(self) -> float:
        return self.best.price if self.best else math.inf

    def judge(self, net: Net) -> Charges | None:
        """As `judge_plan`, for the text that the net is written as."""
        return self.judge_rules(rules) if (rules := self._rules_of(net)) else None

    def is_bulky(self, net: Net) -> bool:
        """Whether it is too large for the checker's sweep, and its proof may therefore take minutes."""
        if len(self._problem.adversary.placements) <= _FEW_PLACEMENTS:
            return False
        rules = _without_repeats(self._rules_of(net) or [])
        own = ([rule for rule in rules if rule.at >> node & 1] for node in range(net.size))
        return any(
            len(some) > SWEPT_RULES
            or len({(test.type, test.senders) for rule in some for test in rule.tests}) > SWEPT_COUNTERS
            for some in own
        )

    def _rules_of(self, net: Net) -> list[Rule] | None:
        """Writing them takes a while, so the last net's are kept."""
        if net is not self._written[0]:
            live, locks_matter = without_dead_gates(net), any(self._problem.adversary.liar_sets)
            self._written = net, to_rules(live, locks_matter=locks_matter) if live else None
        return self._written[1]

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
        charged = charges(protocol, problem.adversary, problem.network)
        if charged.delay is None or floodable(protocol, problem.adversary):
            return None
        if not self._limits.admit(charged) or (self.best and charged[:2] >= self.best[:2]):
            return charged
        is_first = charged.price < _FAR_CHEAPER * min(self.price, self._least_oversized)
        verdict = _within_cpu_time(
            partial(self._check, protocol, problem.adversary, max_states=_CHECK_STATES)
        )
        is_verified = verdict.outcome is Outcome.VERIFIED
        messages, steps = (
            (verdict.messages, verdict.steps) if is_verified else cost(protocol, problem.adversary)
        )
        may_be_slow = is_first or not is_new or len(problem.adversary.placements) > _MANY_PLACEMENTS
        if verdict.outcome is Outcome.FAILED or steps is None or not (is_verified or may_be_slow):
            return None
        if self.is_barred(verdict.key):
            return None
        found = Found(source, messages, steps, (verdict.key,), ranks, charged)
        (self.harvest.found if is_verified else self.harvest.oversized).append(found)
        if is_verified or not is_first:
            self.best = charged
        else:
            self._least_oversized = charged.price
        return charged


def _within_cpu_time(check: Callable[..., Verdict]) -> Verdict:
    """The checker goes by the clock, so a try that had only a part of a core is followed by a longer one."""
    seconds = _CHECK_SECONDS
    while True:
        began, verdict = time.thread_time(), check(seconds=seconds)
        stretch = _CHECK_SECONDS / max(time.thread_time() - began, _CHECK_SECONDS / _MOST_STRETCH)
        if verdict.reason is not Reason.TIME_LIMIT or stretch <= 1.3:
            return verdict
        seconds *= stretch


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
