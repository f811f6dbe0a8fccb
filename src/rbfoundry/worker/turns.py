"""One origin's search within a task, in slices that are short enough to share the worker's thread."""

import hashlib
import math
import secrets
import time
from collections.abc import Iterator, Sequence
from typing import NamedTuple, cast

from rbfoundry.api import Effort, Question
from rbfoundry.catalog.atlas.preferences import rank_of
from rbfoundry.catalog.commands import KEY_START
from rbfoundry.catalog.records import Costs, Part, costs_of
from rbfoundry.cluster.messages import Find
from rbfoundry.core.problem import Problem
from rbfoundry.language.tariff import Charges
from rbfoundry.search.goal import Found, Harvest, Limits
from rbfoundry.worker.proving import remembered_check
from rbfoundry.worker.shelves import HeldShelves

SLICE_SECONDS = 0.025
"""Of CPU time."""
FASTER_SECONDS = 2.0
"""The CPU time in which a plan with a lower delay must be found."""
FIRST_ROUND_SECONDS = 2.0
"""An origin that has no plan after so long may need the construction, so every search of it then builds."""

Start = tuple[str, tuple[str, ...]]
"""A text with its ranks, as names."""


class Slice(NamedTuple):
    effort: Effort
    finds: list[Find]
    has_stopped: bool
    """Whether the search has ended by itself."""


class OriginSearcher:
    """Outlasts its turn, so that the next can go on with it if no other worker has done better."""

    def __init__(
        self, problem: Problem, question: Question, least_delay: int, part: Part, shelves: HeldShelves
    ) -> None:
        self._shelves = shelves
        self._problem, self._question, self._least_delay, self._part = problem, question, least_delay, part
        self._searches: dict[Limits, Iterator[Harvest] | None] = {}
        """The one whose slice is next comes first. None once it has ended."""
        self._begun = 0
        self.age = 0.0
        """The CPU time that it has had."""
        self.best: Costs | None = None
        self.starts: list[Start] = []
        self.disputed: frozenset[str] = frozenset()

    def restart(self) -> None:
        self._searches.clear()

    def note(self, costs: Costs) -> None:
        """Some plan has these costs."""
        self.best = min(filter(None, (self.best, costs)), key=lambda one: rank_of(self._question, one))

    def slice(self) -> Slice:
        began, proposed, finds = time.thread_time(), 0, list[Find]()
        self._searches = {limits: self._search_for(limits) for limits in self._targets()}
        limits, steps = next(((one, steps) for one, steps in self._searches.items() if steps), (None, None))
        if limits and steps:
            del self._searches[limits]
            for harvest in steps:
                proposed += harvest.screened
                finds += [self._find(found, checked=True) for found in harvest.found]
                finds += [self._find(found, checked=False) for found in harvest.oversized]
                if not harvest.is_last and (finds or time.thread_time() >= began + SLICE_SECONDS):
                    break
            else:
                steps = None
            self._searches[limits] = steps
        passes = sum(find.checked for find in finds)
        effort = Effort(0, time.thread_time() - began, proposed, passes, passes)
        return Slice(effort, finds, not any(self._searches.values()))

    def _targets(self) -> list[Limits]:
        """For speed, those are the lowest delay so far, any lower one, and the lowest that could be."""
        question, best = self._question, self.best
        if question.prefer != "fastest" or best is None or not question.admits(*best):
            return [question.limits]
        delays = {delay for delay in (best[1], best[1] - 1, self._least_delay) if delay >= self._least_delay}
        wanted = [question.limits._replace(max_delay=delay) for delay in sorted(delays)]
        return [limits for limits in (*self._searches, *wanted) if limits in wanted]

    def _search_for(self, limits: Limits) -> Iterator[Harvest] | None:
        if limits in self._searches:
            return self._searches[limits]
        is_faster = (
            self.best is not None
            and self._question.admits(*self.best)
            and self.best[1] > (limits.max_delay or math.inf)
        )
        self._begun += 1
        return self._solve(
            limits, FASTER_SECONDS if is_faster and not self._part.persists else math.inf, self.starts
        )

    def _solve(self, limits: Limits, seconds_for_first: float, starts: Sequence[Start]) -> Iterator[Harvest]:
        # A threshold request is spared the 15 ms of these.
        from rbfoundry.search.plans.solving import Budget, solve
        from rbfoundry.search.plans.tactics import BUILDERS, TEAM

        part = self._part
        budget = Budget(
            part.ends_after or math.inf, math.inf if part.persists else 1, seconds_for_first, part.worth
        )
        team = TEAM if self.best or part.searched < FIRST_ROUND_SECONDS else TEAM[:BUILDERS]
        bar = Charges(*self.best) if self.best else None
        return solve(
            self._problem,
            limits,
            self._seed(),
            budget,
            tuple(starts),
            bar=bar,
            library=self._shelves.library(),
            tactics=team[part.stream % len(team)],
            checker=remembered_check,
            is_barred=lambda key: key[:KEY_START] in self.disputed,
        )

    def _seed(self) -> int:
        if self._question.seed is None:
            return secrets.randbits(63)
        name = f"{self._question.seed}/{self._part.stream}/{self._begun}"
        return int.from_bytes(hashlib.sha256(name.encode()).digest()[:7])

    def _find(self, found: Found, *, checked: bool) -> Find:
        costs, order = (
            costs_of(cast(Charges, found.charges)),
            tuple(map(self._problem.ranks.index, found.ranks)),
        )
        self.note(costs)
        self.starts = [(found.source, found.ranks), *self.starts[:15]]
        is_installed = any(plan.source == found.source for plan in self._question.installed or ())
        return Find(found.source, costs, checked, False, order, None if is_installed else found.note)
