"""The search of one problem on a network, and the phase of each request that waits for it. Pure.

Alike origins share it, within a request and across requests. Plans are known by their `Order`, which holds no
name, so requests whose nodes have other names share it too.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field
from enum import Enum, auto

from msgspec.structs import replace

from rbfoundry.api import Effort
from rbfoundry.catalog.commands import PlanState
from rbfoundry.catalog.plans import is_beaten, rank
from rbfoundry.catalog.problems import current
from rbfoundry.catalog.records import (
    Aim,
    NetworkJob,
    Order,
    Origin,
    PlanJob,
    PriceJob,
    RequestRecord,
    SearchRecord,
    aim_of,
    text_digest,
)
from rbfoundry.coordinator.staffing import Staffed
from rbfoundry.core.problem import Problem, ProblemId
from rbfoundry.language.tariff import Charges, Limits
from rbfoundry.net import timing
from rbfoundry.net.messages import Find, JobReport, PlanAdvice

MOST_CANDIDATES = MOST_AIMS = MOST_REJECTED = 64

Spelling = tuple[str, Order]
"""A plan's text and ranks."""


class Phase(Enum):
    SEARCHING = auto()
    PROVING = auto()
    """Its search is over. It waits for what was found in time, for its installed plans, and for pricing."""
    READY = auto()


@dataclass(slots=True)
class Candidate:
    """`charges` are None for an installed plan, which is put in the index whatever it costs."""

    source: str
    order: Order
    charges: Charges | None
    checked: bool = False
    found_at: float = -math.inf
    job: PlanJob | None = None
    saved_at: int | None = None
    """The version of the catalog that shows what came of its job."""


@dataclass(slots=True)
class PlanWaiter:
    """An open request, with those of its origins that have this problem."""

    record: RequestRecord
    origins: list[Origin]
    began: Effort
    pricing: PriceJob | None
    installed: list[Candidate] = field(default_factory=list)
    phase: Phase = Phase.PROVING
    searched: bool = False
    finds_until: float | None = None
    """Once its search is over, the time of the last find that it waits for."""

    @property
    def limits(self) -> Limits:
        return self.record.question.limits

    @property
    def within(self) -> Limits:
        """The best plan is saved even if it is over the budget, since its search is not repeated."""
        return self.limits._replace(budget=None)


class PlanSearch(Staffed):
    def __init__(self, problem_id: ProblemId) -> None:
        super().__init__(problem_id)
        self.problem: Problem | None = None
        """In canonical order, with the names of the first request. A worker's finds may come before any."""
        self.opened_by, self.floor = "", 0
        self.record, self.unsaved, self.saved_turn = SearchRecord(), False, 0
        self.front: list[tuple[Charges, Spelling]] | None = None
        """None until the ledger has told of it. Nothing is decided before."""
        self.waiters: dict[str, PlanWaiter] = {}
        self.rejected: list[Spelling] = []
        self.advice, self.advised_at = PlanAdvice(problem_id), -math.inf
        self._candidates: dict[Spelling, Candidate] = {}
        self._proved_at = self._reviewed_at = -math.inf
        self._is_known = False

    @property
    def title(self) -> str:
        problem = self.problem
        return (
            f"{'+'.join(problem.faults)} at n={problem.n} from {problem.ranks[0]}" if problem else "a network"
        )

    @property
    def is_wanted(self) -> bool:
        return bool(self.searching())

    def searching(self) -> list[PlanWaiter]:
        return [waiter for waiter in self.waiters.values() if waiter.phase is Phase.SEARCHING]

    # What goes in

    def join(
        self, record: RequestRecord, origins: list[Origin], nodes: tuple[str, ...], inherited: bool
    ) -> None:
        """`nodes` are in the order of the request's file."""
        question = record.question
        own = Problem(question.n, question.faults, question.network or "", origins[0].nodes)
        if self.problem is None:
            self.problem, self.opened_by = own, record.id
        # Sites are no part of a problem, so alike origins can have unequal bounds. Each of them holds.
        self.floor = max(self.floor, *(origin.lower_bound or 0 for origin in origins))
        rotations = tuple(
            tuple(map(origin.nodes.index, nodes[(at := nodes.index(origin.name)) :] + nodes[:at]))
            for origin in origins
        )
        pricing = PriceJob(f"price/{record.id}/{self.id[-16:]}", self.id, own, question.limits, rotations)
        began = self.record.effort if self._is_known and not inherited else origins[0].began
        waiter = self.waiters[record.id] = PlanWaiter(record, origins, began, pricing, searched=inherited)
        sources = {plan.ranks[0]: plan.source for plan in question.installed or ()}
        waiter.installed = [Candidate(sources[o.name], o.installed[1], None) for o in origins if o.installed]

    def learn(self, state: PlanState, generation: int) -> None:
        self.front = [(entry.charges, (source, entry.order)) for entry, source in state.front]
        self.record = current(self.record if self._is_known else state.record, generation)
        self._is_known, self._reviewed_at = True, -math.inf

    def doubt(self) -> None:
        """Any of its plans may have gone, and a proof may have been turned down only for its build."""
        self.front, self.rejected = None, []
        for waiter in self.waiters.values():
            waiter.phase = Phase.PROVING
        for one in self._all_candidates():
            one.saved_at = None

    def spend(self, effort: Effort) -> None:
        if self.front is None:
            return
        aims = dict(self.record.aims)
        for name, waiter in {aim_of(waiter.record.question): waiter for waiter in self.searching()}.items():
            aim = aims.pop(name, Aim())
            if aim.found_at is None and any(waiter.within.admit(charges) for charges, _ in self.best()):
                aim = replace(aim, found_at=aim.seconds)
            seconds, cpu = aim.seconds + effort.seconds, aim.cpu_seconds + effort.cpu_seconds
            aims[name] = replace(aim, seconds=seconds, cpu_seconds=cpu)
        latest = dict(list(aims.items())[-max(MOST_AIMS, len(self.waiters)) :])
        self.record, self.unsaved = (
            replace(self.record, effort=self.record.effort + effort, aims=latest),
            True,
        )

    def add(self, find: Find, now: float) -> bool:
        """Returns whether it is news."""
        spelling = find.source, find.order
        if find.charges is None or spelling in self.rejected:
            return False
        if known := self._candidates.get(spelling):
            known.found_at = min(known.found_at, now)
            return False
        if is_beaten(find.charges, (charges for charges, _ in self.front or ())):
            return False
        self._candidates[spelling] = Candidate(*spelling, find.charges, find.checked, now)
        if len(spare := [one for one in self._candidates.values() if not one.job]) > MOST_CANDIDATES:
            wanted = [one for waiter in self.waiters.values() for one in self._fitting(waiter.within)[:1]]
            if worst := max(
                (one for one in spare if one not in wanted),
                key=lambda one: (not one.checked, _rank(one)),
                default=None,
            ):
                del self._candidates[worst.source, worst.order]
        return True

    def finished(self, job: NetworkJob, report: JobReport) -> None:
        for waiter in (waiter for waiter in self.waiters.values() if waiter.pricing == job):
            waiter.pricing = None
            for find in report.finds:
                self.add(find, -math.inf)
        for one in (one for one in self._all_candidates() if one.job == job):
            one.saved_at = report.version

    # What comes out

    def review(self, now: float, version: int) -> None:
        """Bring each request's phase up to date, and start the proofs that are due."""
        is_quiet = not (self.workers or self._candidates) and len(self.searching()) == len(self.waiters)
        if self.front is None or (is_quiet and now < self._reviewed_at + timing.HOLD):
            return
        self._reviewed_at = now
        self._prune(version)
        for waiter in self.waiters.values():
            if self._needs_search(waiter):
                waiter.phase, waiter.searched, waiter.finds_until = Phase.SEARCHING, True, None
            elif waiter.finds_until is None:
                is_content = waiter.record.question.first or self._is_optimal(waiter)
                waiter.finds_until = now + timing.FLUSH * (waiter.searched and not is_content)
            is_owed = self._prove_for(waiter, now)
            if waiter.finds_until is not None:
                waits = is_owed or waiter.pricing or waiter.installed or now < waiter.finds_until
                waiter.phase = Phase.PROVING if waits else Phase.READY

    def _prove_for(self, waiter: PlanWaiter, now: float) -> bool:
        """Returns whether a candidate might yet improve its answer.

        A find that was too large for the search's own check may take days to prove. So the best checked one
        is proved beside it, and it gets shards, and is waited for on them, only while there is no other plan.
        """
        proven = [charges for charges, _ in self.front or () if waiter.within.admit(charges)]
        has_plan, until = any(map(waiter.limits.admit, proven)), math.inf
        if has_plan and waiter.finds_until is not None:
            until = -math.inf if waiter.record.question.first else waiter.finds_until
        hopeful = [
            one
            for one in self._fitting(waiter.within)
            if one.found_at <= until and all(_rank(one) < rank(charges) for charges in proven)
            if not (has_plan and one.job and not (one.job.local or one.checked))
        ]
        is_due = waiter.finds_until is not None or not proven or now >= self._proved_at + timing.SAVE
        for checked in True, False:
            best = next((one for one in hopeful if one.checked or not checked), None)
            is_busy = any(one.job and one.checked == checked for one in self._candidates.values())
            if (
                best
                and best.checked == checked
                and not best.job
                and is_due
                and (waiter.finds_until is not None or not is_busy)
            ):
                self._proved_at = now
                self._start(best, local=has_plan)
        for one in (one for one in waiter.installed if not one.job):
            self._start(one, local=False)
        return bool(hopeful)

    def jobs(self) -> Iterator[tuple[NetworkJob, str]]:
        """Each with the engineer whose turn it takes."""
        for waiter in self.waiters.values():
            own = [waiter.pricing, *(one.job for one in waiter.installed if one.saved_at is None)]
            yield from ((job, waiter.record.engineer) for job in own if job)
        for one in self._candidates.values():
            if one.job and one.saved_at is None and self.waiters:
                yield one.job, next(iter(self.waiters.values())).record.engineer

    def best(self) -> list[tuple[Charges, Spelling]]:
        """The front, cheapest first, if every checked candidate is proved."""
        checked = [
            (one.charges, name) for name, one in self._candidates.items() if one.checked and one.charges
        ]
        best: list[tuple[Charges, Spelling]] = []
        for charges, spelling in sorted([*(self.front or ()), *checked], key=lambda plan: rank(plan[0])):
            if not is_beaten(charges, (other for other, _ in best)):
                best.append((charges, spelling))
        return best

    def unchecked(self, limits: Limits) -> list[Spelling]:
        """The cheapest candidate, if the search's own check did not decide it. It is a start, but no bar."""
        return [(one.source, one.order) for one in self._fitting(limits)[:1] if not one.checked]

    def used(self, waiter: PlanWaiter) -> float:
        """The CPU time that has gone into what a request waits for."""
        if waiter.record.question.seconds is None:
            return self.record.aims.get(aim_of(waiter.record.question), Aim()).cpu_seconds
        return max(0.0, self.record.effort.cpu_seconds - waiter.began.cpu_seconds)

    def _needs_search(self, waiter: PlanWaiter) -> bool:
        question = waiter.record.question
        met = any(waiter.limits.admit(charges) for charges, _ in self.best())
        if question.seconds == 0 or (met and question.first) or self._is_optimal(waiter):
            return False
        if question.seconds is not None:
            own = self.record.effort - waiter.began
            return (
                own.seconds < question.seconds
                or own.cpu_seconds < min(question.seconds, 1.0) * timing.TIMED_CPU
            )
        aim = self.record.aims.get(aim_of(question), Aim())
        if not met:
            return aim.seconds < timing.PATIENCE or aim.cpu_seconds < timing.PATIENCE_CPU
        stretch = max(timing.STRETCH, timing.PLAN_STRETCH * min(1, question.n / timing.PLAN_NODES) ** 2)
        is_new = aim.found_at is None or aim.seconds < aim.found_at + timing.STRETCH
        return is_new or min(aim.seconds, aim.cpu_seconds) < stretch

    def _is_optimal(self, waiter: PlanWaiter) -> bool:
        return any(waiter.within.admit(charges) and charges.price <= self.floor for charges, _ in self.best())

    def _fitting(self, limits: Limits) -> list[Candidate]:
        """Cheapest first."""
        fitting = (one for one in self._candidates.values() if one.charges and limits.admit(one.charges))
        return sorted(fitting, key=lambda one: (*_rank(one), not one.checked))

    def _start(self, one: Candidate, local: bool) -> None:
        if self.problem:
            name = f"plan/{self.id[-16:]}/{text_digest(f'{one.source}{one.order}{one.charges}')[:32]}"
            one.job = PlanJob(name, self.id, self.problem, one.source, one.order, local, bool(one.charges))

    def _prune(self, version: int) -> None:
        proven = [charges for charges, _ in self.front or ()]
        for spelling, one in list(self._candidates.items()):
            if one.charges and is_beaten(one.charges, proven):
                del self._candidates[spelling]
            elif one.saved_at is not None and one.saved_at <= version:
                del self._candidates[spelling]
                self.rejected = [*self.rejected, spelling][-MOST_REJECTED:]
        for waiter in self.waiters.values():
            waiter.installed = [
                one for one in waiter.installed if one.saved_at is None or one.saved_at > version
            ]

    def _all_candidates(self) -> list[Candidate]:
        return [*self._candidates.values(), *(one for w in self.waiters.values() for one in w.installed)]


def _rank(candidate: Candidate) -> tuple[int, int]:
    return rank(candidate.charges) if candidate.charges else (0, 0)
