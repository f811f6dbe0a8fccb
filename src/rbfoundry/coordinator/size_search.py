"""The search of one size, and the family of sizes that share a set of fault models. Pure.

The cheapest protocols are a few voters and many listeners, and a listener costs what it adds to the lower
bound. So once a group is large enough for the voters, every larger size has the same voters, and is as far
above its bound. Protocols are therefore resized between the sizes, and one search may serve them all.
"""

import math
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping
from functools import lru_cache
from itertools import islice

from msgspec.structs import replace

from rbfoundry.api import Question
from rbfoundry.catalog.commands import ProblemState, Proven
from rbfoundry.catalog.preferences import bounds, goals, is_beaten, rank_of, winner_of
from rbfoundry.catalog.records import (
    MOST_STEPS,
    Aim,
    AnyJob,
    Costs,
    Indexed,
    LiveJob,
    PolishJob,
    ProblemJob,
    ProveJob,
    ResizeJob,
    aim_of,
    other_sizes,
    task_id,
    text_digest,
)
from rbfoundry.catalog.resizing import Resize, needed_by, resizes, untried
from rbfoundry.catalog.runs import of_protocol
from rbfoundry.coordinator import policy
from rbfoundry.coordinator.candidates import ADAPTED, SLOW_SECONDS, Candidate, owe
from rbfoundry.coordinator.phases import Moment, Phase, Request, Waiter
from rbfoundry.coordinator.search import Errand, Search, Targets
from rbfoundry.coordinator.shares import Claim
from rbfoundry.core.model import MAX_NODES
from rbfoundry.core.problem import FamilyId, Problem
from rbfoundry.language.resize import large_enough
from rbfoundry.net.messages import JobReport, Seed, Work

FAILURES_SHOWN = 5
SHORT_LINES = 12
"""A text that is no longer than this needs no polish, and is likely to be proved in a few milliseconds."""
QUICK_PLACEMENTS, QUICK_LINES = 2000, 60
MOST_RESIZED = 16
"""For one size at a time."""
MOST_SEEDS = 8
"""From other sizes."""


class Family:
    def __init__(self, name: FamilyId, generation: int, cancelled: Collection[str]) -> None:
        self.name, self.generation, self.cancelled = name, generation, cancelled
        self.searches: dict[int, SizeSearch] = {}
        self.is_loaded = False
        self._hopeful: dict[int, list[Resize]] = {}

    def search(self, problem: Problem) -> "SizeSearch":
        if problem.n not in self.searches:
            self.searches[problem.n] = SizeSearch(problem, self)
        return self.searches[problem.n]

    def doubt(self, generation: int) -> None:
        self.is_loaded, self.generation = False, generation
        self._hopeful.clear()
        for search in self.searches.values():
            search.doubt(generation)

    def note_loaded(self) -> None:
        """The ledger has told of all its problems, or of a change to one."""
        self.is_loaded = True
        self._hopeful.clear()
        for search in self.searches.values():
            search.is_loaded = True

    def larger(self) -> Iterator["SizeSearch"]:
        """Every size from the smallest that has a protocol."""
        if solved := [n for n, search in self.searches.items() if search.front]:
            smallest = self.searches[min(solved)].problem
            for n in range(smallest.n + 1, MAX_NODES + 1):
                yield self.searches.get(n) or self.search(smallest.resized(n))

    def resizes_for(self, search: "SizeSearch") -> list[Resize]:
        size = search.problem.n
        if size not in self._hopeful:
            held = {n: (*other.entries, *other.reserve) for n, other in self.searches.items()}
            self._hopeful[size] = resizes(search.problem, search.entries, held) if any(held.values()) else []
        return self._hopeful[size]

    def lead_of(self, search: "SizeSearch", steps: int) -> "SizeSearch | None":
        """A smaller size whose search is under way, or whose result is, and can stand in for this one's."""
        own, least = search.record.aims.get(steps, Aim()), _large_enough(search.problem, steps)
        for n, other in sorted(self.searches.items()):
            if (
                least <= n < search.problem.n
                and (aim := other.record.aims.get(steps))
                and other.gap(steps) is not None
            ):
                is_ahead = steps in other.aims and aim.seconds >= own.seconds - policy.TIGHT_TIME_LIMIT
                is_coming = any(
                    one.owed and one.checked for one in other.candidates
                ) or search.awaits_resizing_of(n)
                if is_coming if aim.ripe else is_ahead:
                    return other
        return None

    def covers(self, search: "SizeSearch", steps: int) -> bool:
        """Whether a smaller size has had its search, and this one is as near its bound as that one."""
        gap, least = search.gap(steps), _large_enough(search.problem, steps)
        for n, other in self.searches.items():
            if least <= n < search.problem.n and (aim := other.record.aims.get(steps)) and aim.ripe:
                theirs = other.gap(steps, proven=True)
                theirs = other.gap(steps) if theirs is None else theirs
                if gap is not None and theirs is not None and gap <= theirs:
                    return True
        return False


class SizeSearch(Search):
    goes_on, most_problems, save_cpu = True, 1, policy.SAVE_CPU

    def __init__(self, problem: Problem, family: Family) -> None:
        super().__init__(problem.id)
        self.problem, self.family, self.is_loaded = problem, family, family.is_loaded
        self.progress.begin_generation(family.generation)
        self.reserve: tuple[Indexed, ...] = ()
        self.resizing: dict[Errand, list[str]] = {}
        """Each job, with the names of the protocols that it resizes and proves."""
        self.depths: dict[str, float] = {}
        """The CPU time that each worker has given it, while it is active."""
        self.rest_until, self.round_end = -math.inf, policy.FIRST_ROUND
        self._bounds = bounds(problem)
        self._brief: tuple[Proven, ...] = ()
        self._untried: list[Resize] = []
        self._reached: list[Indexed] = []
        """Its best at the last review, by which it notices a gain."""
        self._deferred: set[str] = set()
        """The names of resizes whose proofs need shards. They are left untried until a request waits."""
        self._polished: Counter[Costs] = Counter()
        """By cost, the tries that have been made at shortening its text."""
        self._shown: object = None

    @property
    def title(self) -> str:
        return f"{self.problem.family} at n={self.problem.n}"

    @property
    def subject(self) -> str:
        """What its background work is cancelled with."""
        return self.id if self.record.aims else other_sizes(self.problem.family)

    @property
    def is_wanted(self) -> bool:
        """A cancelled search keeps its finds for the next request, since no worker reports one twice."""
        cancelled = self.family.cancelled
        return bool(self.waiters) or not (cancelled and task_id(self.subject) in cancelled)

    @property
    def is_over(self) -> bool:
        return self.is_loaded and not (self.waiters or self.workers or self.candidates or self.resizing)

    @property
    def is_optimal(self) -> bool:
        return all(is_beaten(corner, self.entries) for corner in self._bounds)

    @property
    def barren_seconds(self) -> float:
        return self.record.effort.seconds - self.record.gained_at

    def gap(self, steps: int, proven: bool = False) -> int | None:
        """How far the cheapest protocol within that many steps is above the lower bound."""
        best = _cheapest(self.entries if proven else (text.entry for text in self.best), steps)
        least = next((messages for messages, fewest in self._bounds if fewest <= steps), None)
        return best.cost - least if best and least is not None else None

    # What goes in

    def join(self, request: Request) -> None:
        super().join(request)
        self.rest_until = -math.inf

    def learn(self, state: ProblemState, generation: int, is_first: bool) -> None:
        super().learn(state, generation, is_first)
        self.reserve, self._brief = state.reserve, state.brief
        if is_first:
            self._reached = [text.entry for text in self.best]

    def doubt(self, generation: int) -> None:
        super().doubt(generation)
        self.progress.begin_generation(generation)
        self.resizing, self.reserve, self._brief = {}, (), ()

    def heard(self, worker: str, work: Work, clock: float) -> bool:
        self.depths[worker] = self.depths.get(worker, 0.0) + work.effort.cpu_seconds
        if work.last_failure and self.is_loaded:
            self.progress.change(failures=(*self.record.failures, work.last_failure)[-FAILURES_SHOWN:])
        return super().heard(worker, work, clock)

    def reported(self, job: ProblemJob, report: JobReport) -> None:
        """A resizing ends with the texts that need shards. Those are taken only if a request waits."""
        super().reported(job, report)
        for errand in [errand for errand in self.resizing if errand.job == job and report.finds]:
            if self.waiters:
                for find in report.finds:
                    self._add(candidate := Candidate.of(find, ADAPTED))
                    candidate.owed = candidate.large = True
            else:
                self._deferred.update(self.resizing.pop(errand))
        if isinstance(job, PolishJob) and report.done:
            for entry in [text.entry for text in self.best if text.source == job.source]:
                self._polished[entry.costs] += 1
                for find in report.finds:
                    self._add(
                        Candidate.of(replace(find, grown=entry.grown and find.costs == entry.costs), math.inf)
                    )

    # Reviews

    def review(self, moment: Moment) -> float:
        if not self.is_loaded:
            return math.inf
        left = super().review(moment)
        earlier, self._reached = self._reached, [text.entry for text in self.best]
        if not all(is_beaten(text.entry.costs, earlier) for text in self.best):
            self.progress.change(gained_at=self.record.effort.seconds)
            self.rest_until, self.round_end = -math.inf, policy.FIRST_ROUND
        self._start_resizing(self._needed_resizes())
        owe(candidate for candidate in self.candidates if candidate.entry.costs in self._bounds)
        return left

    def _is_time_to_save(self, moment: Moment) -> bool:
        """A gain at any size can cost a closing request its winner, so none is saved meanwhile."""
        others = self.family.searches.values()
        return super()._is_time_to_save(moment) and not any(other.is_closing for other in others)

    def _begin_review(self, moment: Moment) -> None:
        super()._begin_review(moment)
        hopeful = self.family.resizes_for(self)
        if done := [errand for errand in self.resizing if errand.is_over(moment.version)]:
            tried = {*self.record.resized, *(name for errand in done for name in self.resizing.pop(errand))}
            self.progress.change(resized=tuple(resize.name for resize in hopeful if resize.name in tried))
        self._untried = untried(hopeful, set(self.record.resized))
        questions = {waiter.question for waiter in self.waiters.values() if waiter.question.seconds != 0}
        asked = {aim_of(goal) for question in questions for goal in goals(question, self._costs())}
        for steps in {*self.record.aims, *asked}:
            self._mature(steps, steps in asked, moment.roomy)

    def _mature(self, steps: int, is_asked: bool, roomy: bool) -> None:
        """Note whether the search under one limit on steps has had its allowances."""
        best = _cheapest((text.entry for text in self.best), steps)
        aim = self.progress.aim(steps, best, best.cost if best else 0)
        corners = (corner for corner in self._bounds if corner[1] <= steps)
        is_optimal = bool(self.entries) and all(is_beaten(corner, self.entries) for corner in corners)
        is_ripe = (
            aim.ripe
            or is_optimal
            or (best is not None and not self._allowance(aim, best, steps, roomy).left(aim))
        )
        aim = replace(
            aim,
            ripe=is_ripe or (is_asked and best is not None and self.family.covers(self, steps)),
            spent=aim.spent or is_optimal or not policy.for_first_protocol(aim, best is not None).left(aim),
            hopeless_below=max(aim.hopeless_below, policy.hopeless_below(aim, best.cost if best else 0)),
        )
        self.progress.save_aim(steps, aim)

    def _allowance(self, aim: Aim, best: Indexed, steps: int, roomy: bool) -> policy.Allowance:
        return policy.for_better_protocol(aim, (self.gap(steps) or 0) / max(1, best.cost), roomy)

    def _costs(self) -> list[Costs]:
        return [text.entry.costs for text in self.best]

    def _goals(self, waiter: Waiter, moment: Moment) -> Iterator[tuple[Question, float]]:
        for goal in goals(waiter.question, self._costs()):
            aim = self.record.aims.get(steps := aim_of(goal), Aim())
            if not (self._is_met(goal) and (best := _cheapest((text.entry for text in self.best), steps))):
                yield goal, math.inf
                continue
            # A first protocol may only just meet a loose budget, and starved workers stand at it for long.
            deep = replace(aim, seconds=min(aim.seconds, max(self.depths.values(), default=0.0)))
            tight = policy.for_tight_budget(best.cost, goal.most_messages).left(deep)
            yield goal, min(self._allowance(aim, best, steps, moment.roomy).left(aim), tight)

    def _is_optimal_for(self, goal: Question) -> bool:
        costs = self._costs()
        return self._is_met(goal) and all(corner in costs for corner in self._bounds if goal.admits(*corner))

    def _hopeful(self, waiter: Waiter) -> list[Candidate]:
        """Its answer is a whole front."""
        return sorted(
            self.candidates, key=lambda one: rank_of(waiter.question, one.entry.costs, one.entry.lines)
        )

    def _is_pressing(self, waiter: Waiter, moment: Moment) -> bool:
        """With workers to spare, the winner is proved and run just before the search ends."""
        return waiter.left <= moment.roomy * policy.HEAD_START

    def _is_adapting(self, waiter: Waiter) -> bool:
        return bool(needed_by(waiter.question, self._untried, self.entries))

    def _needed_resizes(self) -> list[Resize]:
        asked = (
            {(w.question.ceilings, w.question.prefer): w.question for w in self.waiters.values()}
            if self._untried
            else {}
        )
        return list(
            {
                resize
                for question in asked.values()
                for resize in needed_by(question, self._untried, self.entries)
            }
        )

    def _assess(self, waiter: Waiter, moment: Moment) -> None:
        """The winner is run live as soon as nothing is on its way that could beat it."""
        super()._assess(waiter, moment)
        question, waiter.runs, waiter.lead = waiter.question, [], None
        may_follow = question.seconds is None and not (moment.roomy or self.progress.lost)
        if may_follow and waiter.goals and waiter.left < math.inf:
            lead = self.family.lead_of(self, aim_of(waiter.goals[0]))
            waiter.lead = lead.id if lead else None
        texts = (*self.front, *self._brief) if question.prefer == "simplest" else self.front
        entry = winner_of(question, (proven.entry for proven in texts))
        if entry is None or not question.awaits_live_run or not self._is_pressing(waiter, moment):
            return
        runs = self._runs(next(proven for proven in texts if proven.entry is entry), moment.attempts)
        if runs and waiter.phase is Phase.READY:
            waiter.phase = Phase.CONFIRMING
        coming = self._costs() if waiter.goals else [candidate.entry.costs for candidate in waiter.awaited]
        rivals = (*coming, *(resize.costs for resize in needed_by(question, self._untried, self.entries)))
        if all(rank_of(question, rival) >= rank_of(question, entry.costs) for rival in rivals):
            waiter.runs = runs

    def _runs(self, winner: Proven, attempts: Mapping[str, int]) -> list[LiveJob]:
        jobs = of_protocol(winner.entry.digest, winner.keys, self.problem.thresholds)
        return [replace(job, attempt=attempt) for job in jobs if (attempt := attempts.get(job.key, 1))]

    def _runs_unstaffed(self, searching: list[Waiter]) -> bool:
        """A default search that is taken up again has had a worker, so its wait for the next one counts."""
        is_default = all(waiter.question.seconds is None for waiter in searching)
        return self.running or (is_default and self.record.effort.cpu_seconds > 0)

    # What comes out

    def awaits_resizing_of(self, n: int) -> bool:
        return any(resize.n == n for resize in self._needed_resizes())

    def claim(self) -> Claim | None:
        """It is also searched for the requests of the sizes that follow it."""
        others = (waiter for other in self.family.searches.values() for waiter in other.waiters.values())
        claim = super().claim()
        return claim and replace(
            claim, engineers=claim.engineers | {w.record.engineer for w in others if w.lead == self.id}
        )

    def resize_unasked(self) -> None:
        likely = (resize for resize in self.family.resizes_for(self) if resize.is_likely)
        self._start_resizing(untried(likely, {*self.record.resized, *self._deferred}))

    def _start_resizing(self, wanted: list[Resize]) -> None:
        """One job at a time, unless that is slow. Two would each prove texts that the other's beat."""
        if any(errand.computed < SLOW_SECONDS for errand in self.resizing):
            return
        under_way = {name for names in self.resizing.values() for name in names}
        if not (chosen := sorted(untried(wanted, under_way))[: max(0, MOST_RESIZED - len(under_way))]):
            return
        sources, stored, lines = list[tuple[str, int]](), list[tuple[str, int]](), 0
        for resize in chosen:
            other = self.family.searches[resize.n]
            source = next((text.source for text in other.front if text.entry.digest == resize.digest), None)
            (stored if source is None else sources).append((source or resize.digest, resize.n))
            lines = max(
                [lines, *(e.lines for e in (*other.entries, *other.reserve) if e.digest == resize.digest)]
            )
        names, bars = [resize.name for resize in chosen], tuple(entry.costs for entry in self.entries)
        job_id = f"resize/{self.id}/{text_digest(f'{self.record.generation} {names}')[:16]}"
        job = ResizeJob(job_id, tuple(sources), self.problem, tuple(stored), self._is_quick(lines), bars)
        self.resizing[Errand(job)] = names

    def _errands(self) -> Iterable[Errand]:
        return self.resizing

    def _proof_of(self, candidate: Candidate) -> ProveJob:
        lines = candidate.entry.lines
        return replace(
            super()._proof_of(candidate),
            quick=candidate.checked and (lines <= SHORT_LINES or self._is_quick(lines)),
        )

    def _is_quick(self, lines: int) -> bool:
        """Whether such a text is likely to be resized or proved in less time than a fork would take."""
        placements = (math.comb(model.n, model.f) for model in self.problem.thresholds)
        return lines <= QUICK_LINES and max(placements) <= QUICK_PLACEMENTS

    def jobs(self, moment: Moment) -> Iterator[tuple[AnyJob, bool]]:
        yield from super().jobs(moment)
        if self.is_loaded and self.is_wanted:
            yield from ((job, False) for job in self.spare_jobs(moment))

    def spare_jobs(self, moment: Moment) -> list[AnyJob]:
        """If engineers have asked about it: the runs that the next would wait for, and polish."""
        at_rest = self.front and self.record.aims and not (self.waiters or self.candidates or self.resizing)
        runs = self._runs(self.front[0], moment.attempts) if at_rest else ()
        is_ending = any(waiter.left <= policy.HEAD_START for waiter in self.waiters.values())
        polish = self._to_polish() if self.record.aims and moment.roomy and not is_ending else ()
        return [*(run for run in runs if task_id(run.id) not in self.family.cancelled), *polish]

    def _to_polish(self) -> Iterator[PolishJob]:
        """A search needs its workers, so while it has requests, only what would win now is worth one."""
        entries = [text.entry for text in self.best]
        winners = {winner_of(waiter.question, entries) for waiter in self.waiters.values()} or set(entries)
        for text in self.best:
            entry, tries = text.entry, self._polished[text.entry.costs]
            if entry in winners and entry.lines > SHORT_LINES and tries < len(policy.POLISH):
                yield PolishJob(
                    f"polish/{self.id}/{entry.digest}/{tries}",
                    text.source,
                    self.problem,
                    policy.POLISH[tries],
                )

    def _hints(self) -> tuple[Iterable[Seed], Targets]:
        """For each limit on steps, it aims at the budget that is next to be met, or else the loosest."""
        wanted = {goal for waiter in self.waiters.values() for goal in waiter.goals}
        ranked = sorted(wanted, key=lambda goal: (not self._is_met(goal), goal.most_messages))
        budgets = {aim_of(goal): goal.most_messages for goal in ranked}
        targets = tuple((budgets[steps], None if steps == MOST_STEPS else steps) for steps in sorted(budgets))
        return self._seeds(), targets

    def _seeds(self) -> Iterator[Seed]:
        size, searches = self.problem.n, self.family.searches
        yield from (Seed(text.source, size) for text in self.best)
        nearest = sorted(searches.keys() - {size}, key=lambda n: (n > size, abs(n - size)))
        others = (Seed(text.source, n) for n in nearest for text in searches[n].best if not text.entry.grown)
        yield from islice(others, MOST_SEEDS)

    def affected(self) -> Iterable[Search]:
        """The other sizes, if what they go by has changed. A size with no protocol shows them nothing."""
        ripe = [steps for steps, aim in sorted(self.record.aims.items()) if aim.ripe]
        earlier, self._shown = (
            self._shown,
            (self._costs(), self.is_closing, ripe, self.aims) if self.best else None,
        )
        return () if self._shown == earlier else self.family.searches.values()


def _cheapest(front: Iterable[Indexed], steps: int) -> Indexed | None:
    return next((entry for entry in front if steps == MOST_STEPS or entry.time <= steps), None)


@lru_cache(maxsize=4096)
def _large_enough(problem: Problem, steps: int) -> int:
    models = problem.resized(MAX_NODES).thresholds
    return large_enough(models, None if steps == MOST_STEPS else steps, problem.signed)
