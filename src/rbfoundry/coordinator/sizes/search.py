"""The search of one size under one set of fault models. Pure.

However many requests a problem has, whatever their limits, it has one search, one queue of candidates and one
front. Each request waits for these in turn, and a review finds out where it stands:

1. Search, until the front is optimal for it or it has had its allowance (policy.py).
2. The proofs of the candidates that would improve its answer, and the resizing of what the atlas holds for
   other sizes. It does not wait for a proof that needs shards, unless it has no other answer.
3. The live run of its answer.

It outlasts its requests, so that idle workers improve its front and finish its proofs.
"""

import hashlib
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from itertools import islice
from typing import TYPE_CHECKING

from msgspec.structs import replace

from rbfoundry.api import Effort, Question
from rbfoundry.catalog import records as r
from rbfoundry.catalog.atlas.preferences import bounds, goals, is_beaten, pareto, rank_of, winner_of
from rbfoundry.catalog.atlas.resizing import Resize, needed_by, untried
from rbfoundry.catalog.commands import ProblemState, Proven
from rbfoundry.catalog.records import MOST_STEPS, Aim, Costs, Indexed, aim_of, task_id, text_digest
from rbfoundry.catalog.requests.runs import of_protocol
from rbfoundry.coordinator import policy
from rbfoundry.coordinator.phases import Moment, Phase, Waiter
from rbfoundry.coordinator.progress import MOST_AIMS, Progress
from rbfoundry.coordinator.shares import Claim
from rbfoundry.coordinator.sizes.candidates import (
    ADAPTED,
    MOST_CANDIDATES,
    SLOW_SECONDS,
    Candidate,
    Candidates,
    owe,
)
from rbfoundry.core.problem import Problem
from rbfoundry.net import timing
from rbfoundry.net.messages import Advice, JobReport, SearchOrder, Seed, Work

if TYPE_CHECKING:
    from rbfoundry.coordinator.sizes.family import Family

SUSPECT_LOSSES = 8
"""A search that has lost this many workers in a row, or failed on them, may be the cause."""
MOST_REVIEWED = 128
"""Of a search's requests, in one review, which is one step of the coordinator's loop."""
ADVICE_A_SECOND = 1000
"""How many workers of one problem are told of its new finds, at most."""
FAILURES_SHOWN = 5
SHORT_LINES = 12
"""A text that is no longer than this needs no polish, and is likely to be proved in a few milliseconds."""
QUICK_PLACEMENTS, QUICK_LINES = 2000, 60
MOST_RESIZED = 16
"""For one size at a time."""
MOST_SEEDS = 8
"""From other sizes."""


@dataclass(slots=True, eq=False)
class Resizing:
    """A job that resizes and proves the protocols with these `names`."""

    job: r.ResizeJob
    names: list[str]
    computed: float = 0.0
    saved_at: int | None = None
    """Once it is done, the version of the catalog that shows what came of it."""

    def is_over(self, version: int) -> bool:
        return self.saved_at is not None and self.saved_at <= version


class Search:
    def __init__(self, problem: Problem, family: "Family") -> None:
        self.id, self.problem, self.family, self.is_loaded = problem.id, problem, family, family.is_loaded
        """Nothing is decided until the ledger has told of its problem."""
        self.progress = Progress(r.SearchRecord(generation=family.generation))
        self.waiters: dict[str, Waiter] = {}
        self.front: tuple[Proven, ...] = ()
        self.entries: list[Indexed] = []
        self.candidates = Candidates()
        self.best: list[Proven | Candidate] = []
        """The front, cheapest first, if every checked candidate is proved."""
        self.workers = self.streams = self.losses = 0
        self.error, self.failed_at = "", -math.inf
        """The last error that ended it on a worker."""
        self.running = self.is_closing = False
        """Whether its clock runs, and whether some request needs no more search."""
        self.stirred_at = self._advised_at = self._settled_at = -math.inf
        self._advice = Advice()
        self.aims: set[int] = set()
        """Those that are being searched for."""
        self._reviews = self._news_after = 0
        self._saved_at, self._is_saving = Effort(), False
        """The effort when its candidates were last due to be saved, and whether they are in this review."""
        self.reserve: tuple[Indexed, ...] = ()
        self.resizing: list[Resizing] = []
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
        return self.id if self.record.aims else r.other_sizes(self.problem.family)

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

    def join(self, record: r.RequestRecord, inherited: bool) -> Waiter:
        """The ledger's copy of the effort is a pulse old, which must not shorten a request's own time."""
        began = self.record.effort if self.is_loaded and not inherited else record.origins.each[0].began
        self._saved_at, self.rest_until = self._saved_at if self.running else began, -math.inf
        return self.waiters.setdefault(record.id, Waiter(record, began, searched=inherited))

    def leave(self, request_id: str) -> None:
        del self.waiters[request_id]

    def learn(self, state: ProblemState, generation: int, is_first: bool) -> None:
        """Unless this `is_first` news of the problem, the coordinator's record is ahead of the ledger's."""
        self.front, self.entries = state.front, [proven.entry for proven in state.front]
        self.progress = Progress(state.record) if is_first else self.progress
        self.progress.begin_generation(generation)
        self._note_best()
        self.reserve, self._brief = state.reserve, state.brief
        if is_first:
            self._reached = [text.entry for text in self.best]

    def doubt(self, generation: int) -> None:
        """Any of its proven texts may have gone."""
        self.is_loaded, self.front, self.entries, self.best = False, (), [], []
        self.aims, self.is_closing = set(), False
        self.resizing, self.reserve, self._brief = [], (), ()
        self.progress.begin_generation(generation)
        self.candidates.reconsider()
        for waiter in self.waiters.values():
            waiter.phase, waiter.goals, waiter.awaited, waiter.runs = Phase.LOADING, [], [], []

    def stir(self, now: float) -> None:
        """It has news."""
        self.stirred_at, self._news_after = now, self._reviews

    def settle(self, clock: float) -> None:
        """Count the time since this was last called. That must be done before `running` changes."""
        if self.running and clock > self._settled_at:
            self._spend(Effort(clock - self._settled_at))
        self._settled_at = clock

    def _spend(self, effort: Effort) -> None:
        """Idle workers search for the whole front, so their effort counts for every aim."""
        if self.is_loaded:
            self.progress.spend(effort, self.aims or self.record.aims, max(MOST_AIMS, len(self.waiters)))

    def heard(self, worker: str, work: Work, clock: float) -> bool:
        """Returns whether any of the finds is news."""
        self.depths[worker] = self.depths.get(worker, 0.0) + work.effort.cpu_seconds
        if work.last_failure and self.is_loaded:
            self.progress.change(failures=(*self.record.failures, work.last_failure)[-FAILURES_SHOWN:])
        self._spend(work.effort)
        new = [find.costs for find in work.finds if self._add(Candidate.of(find, clock))]
        if new and self.is_loaded and self.waiters:  # The effort may be saved before the next review.
            self.progress.note_unproven([*self.record.unproven, *new], self.entries)
        return bool(new)

    def _add(self, candidate: Candidate) -> bool:
        is_news = self.candidates.add(candidate, self.entries)
        if len(self.candidates) > MOST_CANDIDATES:
            unlike = {aim_of(waiter.question): waiter for waiter in self.waiters.values()}.values()
            self.candidates.drop_worst([best for waiter in unlike for best in self._hopeful(waiter)[:1]])
        return is_news

    def reported(self, job: r.ProblemJob, report: JobReport) -> None:
        """A job has advanced, or is done. Answers say what they may lack by one that met a limit."""
        for candidate in [candidate for candidate in self.candidates if candidate.job == job]:
            if report.done:
                candidate.saved_at = report.version
            else:
                self.candidates.advance(candidate, report.computed, report.phase == "sharded")
        for errand in [errand for errand in self.resizing if errand.job == job]:
            errand.computed = max(errand.computed, report.computed)
            errand.saved_at = report.version if report.done else None
            if report.finds and not self.waiters:  # They need shards, which only a request is worth.
                self.resizing.remove(errand)
                self._deferred.update(errand.names)
            for find in report.finds if self.waiters else ():
                self._add(candidate := Candidate.of(find, ADAPTED))
                candidate.owed = candidate.large = True
        if not isinstance(job, r.PolishJob):
            if report.undecided and self.is_loaded:
                self.progress.note_unfinished(job, report.why)
        elif report.done:
            for entry in [text.entry for text in self.best if text.source == job.source]:
                self._polished[entry.costs] += 1
                for find in report.finds:
                    self._add(
                        Candidate.of(replace(find, grown=entry.grown and find.costs == entry.costs), math.inf)
                    )

    # Reviews

    def review(self, moment: Moment) -> float:
        """Bring each request's phase up to date. Returns the seconds until its next deadline, or infinity."""
        if not self.is_loaded:
            return math.inf
        if self._awaits_ledger:
            self._news_after = self._reviews
        self._reviews += 1
        self.candidates.prune(self.entries, moment.version)
        self._note_best()
        self._begin_review(moment)
        self._is_saving = self._is_time_to_save(moment)
        if self._is_saving:
            self._saved_at = self.record.effort
            owe(self.candidates)
        for waiter in self._to_review():
            waiter.review = self._reviews
            self._assess(waiter, moment)
        searching, waiters = self.searching(), self.waiters.values()
        self.aims = {aim_of(goal) for waiter in searching for goal in waiter.goals}
        self.is_closing = any(waiter.phase > Phase.SEARCHING for waiter in waiters)
        self.running = bool(self.workers or (searching and self._runs_unstaffed(searching)))
        self.progress.note_unproven((candidate.entry.costs for candidate in self.candidates), self.entries)
        earlier, self._reached = self._reached, [text.entry for text in self.best]
        if not all(is_beaten(text.entry.costs, earlier) for text in self.best):
            self.progress.change(gained_at=self.record.effort.seconds)
            self.rest_until, self.round_end = -math.inf, policy.FIRST_ROUND
        self._start_resizing(self._needed_resizes())
        owe(candidate for candidate in self.candidates if candidate.entry.costs in self._bounds)
        lefts = (waiter.left for waiter in waiters)
        return min((left for left in lefts if left > (0 if self.workers else timing.PULSE)), default=math.inf)

    def _note_best(self) -> None:
        texts: list[Proven | Candidate] = [*self.front, *(one for one in self.candidates if one.checked)]
        texts.sort(key=lambda text: (text.entry.costs, text.entry.lines))
        front = pareto(text.entry for text in texts)
        self.best = [text for text in texts if any(text.entry is entry for entry in front)]

    def _begin_review(self, moment: Moment) -> None:
        if self.progress.lost:
            known = [*self.entries, *(candidate.entry for candidate in self.candidates)]
            times = (waiter.question.seconds or 0 for waiter in self.waiters.values())
            self.progress.forget_lost(known, max([policy.PATIENCE, *times]))
        hopeful = self.family.resizes_for(self)
        if done := [errand for errand in self.resizing if errand.is_over(moment.version)]:
            self.resizing = [errand for errand in self.resizing if errand not in done]
            tried = {*self.record.resized, *(name for errand in done for name in errand.names)}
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

    def _is_time_to_save(self, moment: Moment) -> bool:
        """A gain at any size can cost a closing request its winner, so none is saved meanwhile."""
        allowance = policy.Allowance(
            policy.SAVE, policy.SAVE_CPU if moment.roomy else policy.BACKLOG_SAVE_CPU
        )
        is_due = bool(self.candidates) and not allowance.left(self.record.effort - self._saved_at)
        return is_due and not any(other.is_closing for other in self.family.searches.values())

    def _to_review(self) -> list[Waiter]:
        """Of each engineer's, as many as of any other's: those that have gone longest without a review."""
        if len(self.waiters) <= MOST_REVIEWED:
            return list(self.waiters.values())
        by_engineer = defaultdict[str, list[Waiter]](list)
        for waiter in sorted(self.waiters.values(), key=lambda waiter: waiter.review):
            by_engineer[waiter.record.engineer].append(waiter)
        each = max(1, MOST_REVIEWED // len(by_engineer))
        return [waiter for own in by_engineer.values() for waiter in own[:each]]

    def _assess(self, waiter: Waiter, moment: Moment) -> None:
        question, now = waiter.question, moment.clock
        lefts = [(goal, self._search_left(waiter, goal, left)) for goal, left in self._goals(waiter, moment)]
        lefts.append((question, self.progress.left_for_lost(question, self._has_answer(waiter))))
        waiter.goals, waiter.left = [goal for goal, left in lefts if left > 0], max(left for _, left in lefts)
        if waiter.goals:
            waiter.phase, waiter.searched, waiter.finds_until = Phase.SEARCHING, True, None
            for candidate in self.candidates:
                candidate.found_at = min(candidate.found_at, now)
        elif waiter.finds_until is None:
            waiter.finds_until = now
        hopeful, has_answer = self._hopeful(waiter), self._has_answer(waiter)
        waiter.awaited = [
            candidate for candidate in hopeful if self._is_awaited(waiter, candidate, has_answer)
        ]
        owe(self._due(waiter, hopeful, moment))
        if waiter.finds_until is not None:
            waits = waiter.awaited or needed_by(question, self._untried, self.entries)
            waiter.phase = Phase.PROVING if waits else Phase.READY
        self._confirm(waiter, moment)

    def _confirm(self, waiter: Waiter, moment: Moment) -> None:
        """The winner is run live as soon as nothing is on its way that could beat it."""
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

    def _runs(self, winner: Proven, attempts: Mapping[str, int]) -> list[r.LiveJob]:
        jobs = of_protocol(winner.entry.digest, winner.keys, self.problem.thresholds)
        return [replace(job, attempt=attempt) for job in jobs if (attempt := attempts.get(job.key, 1))]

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

    def _runs_unstaffed(self, searching: list[Waiter]) -> bool:
        """A default search that is taken up again has had a worker, so its wait for the next one counts."""
        is_default = all(waiter.question.seconds is None for waiter in searching)
        return self.running or (is_default and self.record.effort.cpu_seconds > 0)

    def _due(self, waiter: Waiter, hopeful: list[Candidate], moment: Moment) -> list[Candidate]:
        """The rule for proofs. Most finds are soon beaten, so they wait for a save or for the search's end.

        One that could end the search does not wait.
        """
        question, until = waiter.question, waiter.finds_until
        if until is not None:
            is_whole = waiter.searched and not question.first
            return [*waiter.awaited, *(one for one in hopeful if is_whole and one.found_at <= until)]
        is_unmet = waiter.left == math.inf and not (question.prefer == "fastest" and self._has_answer(waiter))
        is_urgent = question.first or is_unmet or self._is_pressing(waiter, moment)
        return [
            candidate
            for candidate in waiter.awaited
            if self._is_saving or (is_urgent and question.admits(*candidate.entry.costs))
        ]

    def _search_left(self, waiter: Waiter, goal: Question, by_default: float) -> float:
        """The stopping rule. Returns the seconds for which a goal is still to be searched."""
        is_met = self._is_met(goal)
        if goal.seconds == 0 or (is_met and goal.first) or self._is_optimal_for(goal):
            return 0.0
        if goal.seconds is not None:
            return policy.as_asked(goal.seconds, self._is_met(waiter.question)).left(
                self.record.effort - waiter.began
            )
        is_over = self.record.aims.get(aim_of(goal), Aim()).is_over(goal.budget or 0, is_met)
        return 0.0 if is_over else by_default

    def _is_awaited(self, waiter: Waiter, candidate: Candidate, has_answer: bool) -> bool:
        """A request without an answer waits for anything that fits, and for the nearest misses.

        One that has an answer leaves out those that may be slow and that its search did not find.
        """
        question, until = waiter.question, math.inf if waiter.finds_until is None else waiter.finds_until
        if question.seconds == 0 or (question.first and has_answer):
            until = ADAPTED
        is_due, fits = (
            candidate.found_at <= until and not candidate.large,
            question.admits(*candidate.entry.costs),
        )
        if has_answer:
            return is_due and fits and (candidate.checked or waiter.searched)
        if question.seconds == 0:
            return is_due
        return fits or (is_due and candidate.checked)

    def _is_met(self, goal: Question) -> bool:
        return any(goal.admits(*text.entry.costs) for text in self.best)

    def _has_answer(self, waiter: Waiter) -> bool:
        return any(waiter.question.admits(*entry.costs) for entry in self.entries)

    # What comes out

    @property
    def record(self) -> r.SearchRecord:
        return self.progress.record

    def searching(self) -> list[Waiter]:
        return [
            waiter for waiter in self.waiters.values() if waiter.phase is Phase.SEARCHING and not waiter.lead
        ]

    @property
    def is_timed(self) -> bool:
        """Whether time or effort alone may change what it needs. Otherwise only news can."""
        if not self.is_loaded:
            return self.running
        waiters = self.waiters.values()
        is_behind = any(waiter.review <= self._news_after or waiter.lead for waiter in waiters)
        return self.running or is_behind or self._awaits_ledger or bool(self.candidates)

    @property
    def _awaits_ledger(self) -> bool:
        """A proof that changes no front brings no news when the catalog's version reaches it."""
        return any(one.saved_at is not None for one in self.candidates) or any(
            errand.saved_at is not None for errand in self.resizing
        )

    def affected(self) -> Iterable["Search"]:
        """The other sizes, if what they go by has changed. A size with no protocol shows them nothing."""
        ripe = [steps for steps, aim in sorted(self.record.aims.items()) if aim.ripe]
        earlier, self._shown = (
            self._shown,
            (self._costs(), self.is_closing, ripe, self.aims) if self.best else None,
        )
        return () if self._shown == earlier else self.family.searches.values()

    def awaits_resizing_of(self, n: int) -> bool:
        return any(resize.n == n for resize in self._needed_resizes())

    def resize_unasked(self) -> None:
        likely = (resize for resize in self.family.resizes_for(self) if resize.is_likely)
        self._start_resizing(untried(likely, {*self.record.resized, *self._deferred}))

    def _start_resizing(self, wanted: list[Resize]) -> None:
        """One job at a time, unless that is slow. Two would each prove texts that the other's beat."""
        if any(errand.computed < SLOW_SECONDS for errand in self.resizing):
            return
        under_way = {name for errand in self.resizing for name in errand.names}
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
        job = r.ResizeJob(job_id, tuple(sources), self.problem, tuple(stored), self._is_quick(lines), bars)
        self.resizing.append(Resizing(job, names))

    def jobs(self, moment: Moment) -> Iterator[tuple[r.AnyJob, bool]]:
        """Each with whether it takes its requests' turns. A slow proof that none waits for must not."""
        if not (self.is_loaded and self.is_wanted):
            return
        yield from ((errand.job, True) for errand in self.resizing if errand.saved_at is None)
        waiters = self.waiters.values()
        if self.candidates:
            awaited = {candidate for waiter in waiters for candidate in waiter.awaited}
            sole = {one for waiter in waiters if not self._has_answer(waiter) for one in waiter.awaited}
            for candidate in self.candidates.to_start(moment.roomy, sole):
                candidate.job = self._proof_of(candidate)
            for one in self.candidates:
                if one.job and one.saved_at is None:
                    yield (
                        one.job,
                        one in awaited
                        or not (self.is_closing and (one.large or one.computed >= SLOW_SECONDS)),
                    )
        yield from (
            (job, True) for job in {job.id: job for waiter in waiters for job in waiter.runs}.values()
        )
        yield from ((job, False) for job in self.spare_jobs(moment))

    def spare_jobs(self, moment: Moment) -> list[r.AnyJob]:
        """If engineers have asked about it: the runs that the next would wait for, and polish."""
        at_rest = self.front and self.record.aims and not (self.waiters or self.candidates or self.resizing)
        runs = self._runs(self.front[0], moment.attempts) if at_rest else ()
        is_ending = any(waiter.left <= policy.HEAD_START for waiter in self.waiters.values())
        polish = self._to_polish() if self.record.aims and moment.roomy and not is_ending else ()
        return [*(run for run in runs if task_id(run.id) not in self.family.cancelled), *polish]

    def _to_polish(self) -> Iterator[r.PolishJob]:
        """A search needs its workers, so while it has requests, only what would win now is worth one."""
        entries = [text.entry for text in self.best]
        winners = {winner_of(waiter.question, entries) for waiter in self.waiters.values()} or set(entries)
        for text in self.best:
            entry, tries = text.entry, self._polished[text.entry.costs]
            if entry in winners and entry.lines > SHORT_LINES and tries < len(policy.POLISH):
                yield r.PolishJob(
                    f"polish/{self.id}/{entry.digest}/{tries}",
                    text.source,
                    self.problem,
                    policy.POLISH[tries],
                )

    def _proof_of(self, candidate: Candidate) -> r.ProveJob:
        source, lines = candidate.source, candidate.entry.lines
        quick = candidate.checked and (lines <= SHORT_LINES or self._is_quick(lines))
        name, grown = r.proof_id(self.id, source), candidate.entry.grown
        return r.ProveJob(
            name, source, self.problem, quick=quick, grown=grown, note=candidate.note, problem_id=self.id
        )

    def _is_quick(self, lines: int) -> bool:
        """Whether such a text is likely to be resized or proved in less time than a fork would take."""
        placements = (math.comb(model.n, model.f) for model in self.problem.thresholds)
        return lines <= QUICK_LINES and max(placements) <= QUICK_PLACEMENTS

    def wants_proof(self, job_id: str) -> bool:
        """Even if that is put off for now."""
        return self.is_wanted and any(
            job_id == (one.job or self._proof_of(one)).id for one in self.candidates
        )

    def long_proof(self) -> Indexed | None:
        """A candidate whose proof keeps requests waiting for longer than is usual."""
        slow = (one for one in self.candidates if one.computed > policy.LONG_PROOF)
        return next((one.entry for one in slow if any(one in w.awaited for w in self.waiters.values())), None)

    def claim(self) -> Claim | None:
        """A suspect search pays for its lost workers, or it would stay young and go first for ever.

        It is also searched for the requests of the sizes that follow it.
        """
        if not (waiters := self.searching()):
            return None
        used, suspect = min(map(self._used, waiters)), self.losses >= SUSPECT_LOSSES
        others = (waiter for other in self.family.searches.values() for waiter in other.waiters.values())
        waiters += [waiter for waiter in others if waiter.lead == self.id]
        engineers = frozenset(waiter.record.engineer for waiter in waiters)
        return Claim(self.id, engineers, used + self.losses * suspect, suspect)

    def _used(self, waiter: Waiter) -> float:
        """The CPU time that has gone into what a request waits for."""
        question = waiter.question
        has_one_aim = question.prefer != "fastest"
        if question.seconds is None and has_one_aim and (aim := self.record.aims.get(aim_of(question))):
            return aim.cpu_seconds
        return max(0.0, self.record.effort.cpu_seconds - waiter.began.cpu_seconds)

    def order(self, now: float) -> SearchOrder:
        """For any of its workers, but for the stream. Its advice changes no faster than all can be told.

        The id outlasts a coordinator, so workers keep their progress. It changes with the generation, so that
        they forget what they built on a doubted protocol.
        """
        targets = self._targets()
        if now >= self._advised_at + self.workers / ADVICE_A_SECOND or targets != self._advice.targets:
            bars = tuple(text.entry.costs for text in self.best)
            advice = Advice(
                bars, tuple(self._seeds()), targets, tuple(digest[:16] for digest in self.candidates.rejected)
            )
            if advice != self._advice:
                self._advice, self._advised_at = advice, now
        seed = next((w.question.seed for w in self.searching() if w.question.seed is not None), None)
        identity = hashlib.sha256(r.encode((self.id, seed, self.record.generation))).digest()
        return SearchOrder(int.from_bytes(identity[:7]), self.id, self.problem, seed, 0, self._advice)

    def _targets(self) -> tuple[tuple[int | None, ...], ...]:
        """For each limit on steps, it aims at the budget that is next to be met, or else the loosest."""
        wanted = {goal for waiter in self.waiters.values() for goal in waiter.goals}
        ranked = sorted(wanted, key=lambda goal: (not self._is_met(goal), goal.most_messages))
        budgets = {aim_of(goal): goal.most_messages for goal in ranked}
        return tuple((budgets[steps], None if steps == MOST_STEPS else steps) for steps in sorted(budgets))

    def _seeds(self) -> Iterator[Seed]:
        size, searches = self.problem.n, self.family.searches
        yield from (Seed(text.source, size) for text in self.best)
        nearest = sorted(searches.keys() - {size}, key=lambda n: (n > size, abs(n - size)))
        others = (Seed(text.source, n) for n in nearest for text in searches[n].best if not text.entry.grown)
        yield from islice(others, MOST_SEEDS)


def _cheapest(front: Iterable[Indexed], steps: int) -> Indexed | None:
    return next((entry for entry in front if steps == MOST_STEPS or entry.time <= steps), None)
