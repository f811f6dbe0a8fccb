"""The search of one size under one set of fault models. Pure.

However many requests a problem has, whatever their limits, it has one search, one queue of candidates and one
front. Each request waits for these in turn, and a review finds out where it stands (waiting.py):

1. Search, until the front is optimal for it or it has had its allowance (stopping.py).
2. The proofs of the candidates that would improve its answer, and the resizing of what the atlas holds for
   other sizes. It does not wait for a proof that needs shards, unless it has no other answer.
3. The live run of its answer.

It outlasts its requests, so that idle workers improve its front and finish its proofs.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from functools import cache, partial
from typing import TYPE_CHECKING

from msgspec.structs import replace

from rbfoundry.api import Effort, Question
from rbfoundry.catalog import records as r
from rbfoundry.catalog.atlas.preferences import bounds, is_beaten, pareto, winner_of
from rbfoundry.catalog.commands import ProblemState, Proven
from rbfoundry.catalog.records import MOST_STEPS, Costs, Indexed, aim_of, task_id
from rbfoundry.cluster.messages import JobReport, Work
from rbfoundry.coordinator import policy, timing
from rbfoundry.coordinator.phases import Moment, Phase, Waiter
from rbfoundry.coordinator.progress import MOST_AIMS, Progress
from rbfoundry.coordinator.shares import Claim
from rbfoundry.coordinator.sizes.advice import Adviser
from rbfoundry.coordinator.sizes.candidates import (
    ADAPTED,
    MOST_CANDIDATES,
    SHORT_LINES,
    SLOW_SECONDS,
    Candidate,
    Candidates,
    owe,
)
from rbfoundry.coordinator.sizes.resizing import Resizing
from rbfoundry.coordinator.sizes.stopping import mature
from rbfoundry.coordinator.sizes.waiters import Waiters
from rbfoundry.coordinator.sizes.waiting import assess, runs_of
from rbfoundry.core.problem import Problem

if TYPE_CHECKING:
    from rbfoundry.coordinator.sizes.family import Family

SUSPECT_LOSSES = 8
"""A search that has lost this many workers in a row, or failed on them, may be the cause."""
FAILURES_SHOWN = 5


class Search:
    def __init__(self, problem: Problem, family: "Family") -> None:
        self.id, self.problem, self.family, self.is_loaded = problem.id, problem, family, family.is_loaded
        """Nothing is decided until the ledger has told of its problem."""
        self.progress = Progress(r.SearchRecord(generation=family.generation))
        self.waiters = Waiters()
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
        self.stirred_at = self._settled_at = -math.inf
        self.adviser, self.resizing = Adviser(self), Resizing(self)
        self.aims: set[int] = set()
        """Those that are being searched for."""
        self._reviews = self._news_after = 0
        self._saved_at = Effort()
        """The effort when its candidates were last due to be saved."""
        self.reserve: tuple[Indexed, ...] = ()
        self.depths: dict[str, float] = {}
        """The CPU time that each worker has given it, while it is active."""
        self.rest_until, self.round_end = -math.inf, policy.FIRST_ROUND
        self.bounds = bounds(problem)
        self.brief: tuple[Proven, ...] = ()
        self._reached: list[Indexed] = []
        """Its best at the last review, by which it notices a gain."""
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
        return self.is_loaded and not (self.workers or self._has_work)

    @property
    def _has_work(self) -> bool:
        return bool(self.waiters or self.candidates or self.resizing.errands)

    @property
    def is_optimal(self) -> bool:
        return all(is_beaten(corner, self.entries) for corner in self.bounds)

    @property
    def barren_seconds(self) -> float:
        return self.record.effort.seconds - self.record.gained_at

    @property
    def costs(self) -> list[Costs]:
        return [text.entry.costs for text in self.best]

    def meets(self, goal: Question) -> bool:
        """Whether it has a protocol within those limits, proven or only checked."""
        return any(goal.admits(*text.entry.costs) for text in self.best)

    def answers(self, question: Question) -> bool:
        return any(question.admits(*entry.costs) for entry in self.entries)

    def cheapest(self, steps: int, proven: bool = False) -> Indexed | None:
        front = self.entries if proven else (text.entry for text in self.best)
        return next((entry for entry in front if steps == MOST_STEPS or entry.time <= steps), None)

    def gap(self, steps: int, proven: bool = False) -> int | None:
        """How far the cheapest protocol within that many steps is above the lower bound."""
        best = self.cheapest(steps, proven)
        least = next((messages for messages, fewest in self.bounds if fewest <= steps), None)
        return best.cost - least if best and least is not None else None

    # What goes in

    def join(self, record: r.RequestRecord, inherited: bool) -> Waiter:
        """The ledger's copy of the effort is a pulse old, which must not shorten a request's own time."""
        began = self.record.effort if self.is_loaded and not inherited else record.origins.each[0].began
        self._saved_at, self.rest_until = self._saved_at if self.running else began, -math.inf
        self.waiters.file(waiter := Waiter(record, began, searched=inherited))
        return waiter

    def learn(self, state: ProblemState, generation: int, is_first: bool) -> None:
        """Unless this `is_first` news of the problem, the coordinator's record is ahead of the ledger's."""
        self.front, self.entries = state.front, [proven.entry for proven in state.front]
        self.progress = Progress(state.record) if is_first else self.progress
        self.progress.begin_generation(generation)
        self._note_best()
        self.reserve, self.brief = state.reserve, state.brief
        if is_first:
            self._reached = [text.entry for text in self.best]

    def doubt(self, generation: int) -> None:
        """Any of its proven texts may have gone."""
        self.is_loaded, self.front, self.entries, self.best = False, (), [], []
        self.aims, self.is_closing = set(), False
        self.resizing.errands, self.reserve, self.brief = [], (), ()
        self.progress.begin_generation(generation)
        self.candidates.reconsider()
        for waiter in self.waiters.values():
            waiter.phase, waiter.goals, waiter.awaited, waiter.runs = Phase.LOADING, [], [], []
            self.waiters.file(waiter)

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
            unlike = {aim_of(waiter.question): waiter for waiter in self.waiters.typical}.values()
            self.candidates.drop_worst([self.candidates.ranked(waiter.question)[0] for waiter in unlike])
        return is_news

    def reported(self, job: r.ProblemJob, report: JobReport) -> None:
        """A job has advanced, or is done. Answers say what they may lack by one that met a limit."""
        for candidate in [candidate for candidate in self.candidates if candidate.job == job]:
            if report.done:
                candidate.saved_at = report.version
            else:
                self.candidates.advance(candidate, report.computed, report.phase == "sharded")
        if isinstance(job, r.ResizeJob) and self.resizing.reported(job, report):
            for find in report.finds:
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

    def review(self, moment: Moment, on_ready: Callable[[str], None]) -> float:
        """Bring requests' phases up to date. Returns the seconds until its next deadline, or infinity."""
        if not self.is_loaded:
            return math.inf
        if self._awaits_ledger:
            self._news_after = self._reviews
        self._reviews += 1
        self.candidates.prune(self.entries, moment.version)
        self._note_best()
        if self.progress.lost:
            known = [*self.entries, *(candidate.entry for candidate in self.candidates)]
            times = (waiter.question.seconds or 0 for waiter in self.waiters.typical)
            self.progress.forget_lost(known, max([policy.PATIENCE, *times]))
        self.resizing.review(moment.version)
        mature(self, moment.roomy)
        if self._is_time_to_save(moment):
            self._saved_at = self.record.effort
            owe(self.candidates)
        lead_of = cache(partial(self.family.lead_of, self))
        for waiter in self.waiters.to_review():
            waiter.review = self._reviews
            assess(self, waiter, moment, lead_of)
            self.waiters.file(waiter, self.answers(waiter.question))
            if waiter.phase is Phase.READY:
                on_ready(waiter.record.id)
        searching, waiters = self.searching(), self.waiters.typical
        self.aims = {aim_of(goal) for waiter in searching for goal in waiter.goals}
        self.is_closing = any(waiter.phase > Phase.SEARCHING for waiter in waiters)
        self.running = bool(self.workers or (searching and self._runs_unstaffed(searching)))
        self.progress.note_unproven((candidate.entry.costs for candidate in self.candidates), self.entries)
        earlier, self._reached = self._reached, [text.entry for text in self.best]
        if not all(is_beaten(text.entry.costs, earlier) for text in self.best):
            self.progress.change(gained_at=self.record.effort.seconds)
            self.rest_until, self.round_end = -math.inf, policy.FIRST_ROUND
        self.resizing.start(self.resizing.needed())
        owe(candidate for candidate in self.candidates if candidate.entry.costs in self.bounds)
        lefts = (waiter.left for waiter in waiters)
        return min((left for left in lefts if left > (0 if self.workers else timing.PULSE)), default=math.inf)

    def _note_best(self) -> None:
        texts: list[Proven | Candidate] = [*self.front, *(one for one in self.candidates if one.checked)]
        texts.sort(key=lambda text: (text.entry.costs, text.entry.lines))
        front = pareto(text.entry for text in texts)
        self.best = [text for text in texts if any(text.entry is entry for entry in front)]

    def _is_time_to_save(self, moment: Moment) -> bool:
        """A gain at any size can cost a closing request its winner, so none is saved meanwhile."""
        allowance = policy.Allowance(
            policy.SAVE, policy.SAVE_CPU if moment.roomy else policy.BACKLOG_SAVE_CPU
        )
        is_due = bool(self.candidates) and not allowance.left(self.record.effort - self._saved_at)
        return is_due and not any(other.is_closing for other in self.family.searches.values())

    def _runs_unstaffed(self, searching: list[Waiter]) -> bool:
        """A default search that is taken up again has had a worker, so its wait for the next one counts."""
        is_default = all(waiter.question.seconds is None for waiter in searching)
        return self.running or (is_default and self.record.effort.cpu_seconds > 0)

    # What comes out

    @property
    def record(self) -> r.SearchRecord:
        return self.progress.record

    def searching(self) -> list[Waiter]:
        return [
            waiter for waiter in self.waiters.typical if waiter.phase is Phase.SEARCHING and not waiter.lead
        ]

    @property
    def is_timed(self) -> bool:
        """Whether time or effort alone may change what it needs. Otherwise only news can."""
        if not self.is_loaded:
            return self.running
        is_behind = self.waiters.any_reviewed_by(self._news_after)
        follows = any(waiter.lead for waiter in self.waiters.typical)
        return self.running or is_behind or follows or self._awaits_ledger or bool(self.candidates)

    @property
    def _awaits_ledger(self) -> bool:
        """A proof that changes no front brings no news when the catalog's version reaches it."""
        saves = (one.saved_at for some in (self.candidates, self.resizing.errands) for one in some)
        return any(version is not None for version in saves)

    def affected(self) -> Iterable["Search"]:
        """The other sizes, if what they go by has changed. A size with no protocol shows them nothing."""
        ripe = [steps for steps, aim in sorted(self.record.aims.items()) if aim.ripe]
        earlier, self._shown = (
            self._shown,
            (self.costs, self.is_closing, ripe, self.aims) if self.best else None,
        )
        return () if self._shown == earlier else self.family.searches.values()

    def jobs(self, moment: Moment) -> Iterator[tuple[r.AnyJob, bool]]:
        """Each with whether it takes its requests' turns. A slow proof that none waits for must not."""
        if not (self.is_loaded and self.is_wanted):
            return
        yield from ((errand.job, True) for errand in self.resizing.errands if errand.saved_at is None)
        waiters = self.waiters.typical
        if self.candidates:
            awaited = {candidate for waiter in waiters for candidate in waiter.awaited}
            sole = {one for waiter in waiters if not self.answers(waiter.question) for one in waiter.awaited}
            for candidate in self.candidates.to_start(moment.roomy, sole):
                candidate.job = candidate.proof(self.problem)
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
        at_rest = self.front and self.record.aims and not self._has_work
        runs = runs_of(self.front[0], self.problem, moment.attempts) if at_rest else ()
        is_ending = any(waiter.left <= policy.HEAD_START for waiter in self.waiters.typical)
        polish = self._to_polish() if self.record.aims and moment.roomy and not is_ending else ()
        return [*(run for run in runs if task_id(run.id) not in self.family.cancelled), *polish]

    def _to_polish(self) -> Iterator[r.PolishJob]:
        """A search needs its workers, so while it has requests, only what would win now is worth one."""
        entries = [text.entry for text in self.best]
        winners = {winner_of(waiter.question, entries) for waiter in self.waiters.typical} or set(entries)
        for text in self.best:
            entry, tries = text.entry, self._polished[text.entry.costs]
            if entry in winners and entry.lines > SHORT_LINES and tries < len(policy.POLISH):
                yield r.PolishJob(
                    f"polish/{self.id}/{entry.digest}/{tries}",
                    text.source,
                    self.problem,
                    policy.POLISH[tries],
                )

    def wants_proof(self, job_id: str) -> bool:
        """Even if that is put off for now."""
        return self.is_wanted and any(
            job_id == (one.job or one.proof(self.problem)).id for one in self.candidates
        )

    def long_proof(self) -> Indexed | None:
        """A candidate whose proof keeps requests waiting for longer than is usual."""
        slow = (one for one in self.candidates if one.computed > policy.LONG_PROOF)
        return next((one.entry for one in slow if any(one in w.awaited for w in self.waiters.typical)), None)

    def claim(self) -> Claim | None:
        """A suspect search pays for its lost workers, or it would stay young and go first for ever.

        It is also searched for the requests of the sizes that follow it.
        """
        if not (waiters := self.searching()):
            return None
        used, suspect = min(map(self._used, waiters)), self.losses >= SUSPECT_LOSSES
        others = (waiter for other in self.family.searches.values() for waiter in other.waiters.typical)
        waiters += [waiter for waiter in others if waiter.lead == self.id]
        engineers = frozenset(waiter.record.engineer for waiter in waiters)
        is_bulk = all(waiter.record.bulk for waiter in waiters)
        return Claim(self.id, engineers, used + self.losses * suspect, suspect, yields=is_bulk)

    def _used(self, waiter: Waiter) -> float:
        """The CPU time that has gone into what a request waits for."""
        question = waiter.question
        has_one_aim = question.prefer != "fastest"
        if question.seconds is None and has_one_aim and (aim := self.record.aims.get(aim_of(question))):
            return aim.cpu_seconds
        return max(0.0, self.record.effort.cpu_seconds - waiter.began.cpu_seconds)
