"""The search of one problem, whether that is a size or an origin on a network. Pure.

However many requests a problem has, whatever their limits, it has one search, one queue of candidates and one
front. Each request waits for these in turn, and a review finds out where it stands:

1. Search, until the front is optimal for it or it has had its allowance (policy.py).
2. The proofs of the candidates that would improve its answer, and the adapting of what the atlas holds for
   other problems. It does not wait for a proof that needs shards, unless it has no other answer.
3. The live run of its answer.

A subclass gives the lower bound, the allowances, and the jobs that adapt known texts.
"""

import hashlib
import math
from abc import ABC, abstractmethod
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import ClassVar

from rbfoundry.api import Effort, Question
from rbfoundry.catalog.commands import ProblemState, Proven
from rbfoundry.catalog.preferences import pareto
from rbfoundry.catalog.records import (
    Aim,
    AnyJob,
    Indexed,
    PolishJob,
    PriceJob,
    ProblemJob,
    ProveJob,
    ResizeJob,
    SearchRecord,
    aim_of,
    encode,
    in_order,
    text_digest,
)
from rbfoundry.coordinator import policy
from rbfoundry.coordinator.candidates import (
    ADAPTED,
    MOST_CANDIDATES,
    SLOW_SECONDS,
    Candidate,
    Candidates,
    owe,
)
from rbfoundry.coordinator.phases import Moment, Phase, Request, Waiter
from rbfoundry.coordinator.progress import Progress
from rbfoundry.coordinator.shares import Claim
from rbfoundry.core.problem import Problem, ProblemId
from rbfoundry.net import timing
from rbfoundry.net.messages import Advice, JobReport, SearchOrder, Seed, Work

SUSPECT_LOSSES = 8
"""A search that has lost this many workers in a row, or failed on them, may be the cause."""
MOST_AIMS = 64
MOST_REVIEWED = 128
"""Of a search's requests, in one review, which is one step of the coordinator's loop."""
ADVICE_A_SECOND = 1000
"""How many workers of one problem are told of its new finds, at most."""
_UNFINISHED = {
    PriceJob: "the pricing of the atlas's plans",
    ResizeJob: "the resizing of the atlas's protocols",
    ProveJob: "the proof of a find",
}

Targets = tuple[tuple[int | None, ...], ...]


@dataclass(slots=True, eq=False)
class Errand:
    """A job that brings what the atlas holds, or a request names, into the problem's index."""

    job: ProblemJob
    computed: float = 0.0
    saved_at: int | None = None
    """Once it is done, the version of the catalog that shows what came of it."""

    def is_over(self, version: int) -> bool:
        return self.saved_at is not None and self.saved_at <= version


class Search(ABC):
    goes_on: ClassVar[bool]
    """Whether it outlasts its requests, so that idle workers improve its front and finish its proofs."""
    most_problems: ClassVar[int]
    """How many problems of this kind one request can have."""
    save_cpu: ClassVar[float]
    problem: Problem

    def __init__(self, problem_id: ProblemId) -> None:
        self.id, self.is_loaded = problem_id, False
        """Nothing is decided until the ledger has told of its problem."""
        self.progress = Progress(SearchRecord())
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

    # What differs between sizes and networks

    @property
    @abstractmethod
    def title(self) -> str: ...

    @abstractmethod
    def _goals(self, waiter: Waiter, moment: Moment) -> Iterable[tuple[Question, float]]:
        """What to search for by default, each with the seconds that its allowance has left."""

    @abstractmethod
    def _is_optimal_for(self, goal: Question) -> bool: ...

    @abstractmethod
    def _hopeful(self, waiter: Waiter) -> list[Candidate]:
        """The candidates that would improve what the atlas can tell the request, best first."""

    @abstractmethod
    def _is_pressing(self, waiter: Waiter, moment: Moment) -> bool:
        """Whether the request gains by a proof now, although its search goes on."""

    def _worth_proving(self, waiter: Waiter, due: list[Candidate]) -> Iterable[Candidate]:
        return due

    @abstractmethod
    def _errands(self) -> Iterable[Errand]:
        """Those that should run now."""

    @abstractmethod
    def _is_adapting(self, waiter: Waiter) -> bool:
        """Whether the atlas holds something for other problems that is yet to be tried for it."""

    @abstractmethod
    def _hints(self) -> tuple[Iterable[Seed], Targets]:
        """What its workers should start from, and aim at."""

    @abstractmethod
    def _runs_unstaffed(self, searching: list[Waiter]) -> bool:
        """Whether its clock runs on while it waits for a worker."""

    # What goes in

    def join(self, request: Request) -> None:
        """The ledger's copy of the effort is a pulse old, which must not shorten a request's own time."""
        record, inherited = request.record, request.inherited
        origins = [origin for origin in record.origins.each if origin.problem_id == self.id]
        began = self.record.effort if self.is_loaded and not inherited else origins[0].began
        waiter = Waiter(record, origins, began, inherited, request.joined_at, searched=inherited)
        self._saved_at = self._saved_at if self.running else began
        self.waiters[record.id] = request.waiters[self.id] = waiter

    def leave(self, request_id: str) -> None:
        del self.waiters[request_id]

    def learn(self, state: ProblemState, generation: int, is_first: bool) -> None:
        """Unless this `is_first` news of the problem, the coordinator's record is ahead of the ledger's."""
        self.front, self.entries = state.front, [proven.entry for proven in state.front]
        self.progress = Progress(state.record) if is_first else self.progress
        self.progress.begin_generation(generation)
        self._note_best()

    def doubt(self, generation: int) -> None:
        """Any of its proven texts may have gone."""
        self.is_loaded, self.front, self.entries, self.best = False, (), [], []
        self.aims, self.is_closing = set(), False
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
            aims = self.aims or (self.record.aims if self.goes_on else ())
            self.progress.spend(effort, aims, max(MOST_AIMS, len(self.waiters)))

    def heard(self, worker: str, work: Work, clock: float) -> bool:
        """Returns whether any of the finds is news."""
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

    def reported(self, job: ProblemJob, report: JobReport) -> None:
        """A job has advanced, or is done. Answers say what they may lack by one that met a limit."""
        for candidate in [candidate for candidate in self.candidates if candidate.job == job]:
            if report.done:
                candidate.saved_at = report.version
            else:
                self.candidates.advance(candidate, report.computed, report.phase == "sharded")
        for errand in self._errands():
            if errand.job == job:
                errand.computed = max(errand.computed, report.computed)
                errand.saved_at = report.version if report.done else None
        is_limited = isinstance(job, PolishJob) or (
            isinstance(job, ProveJob) and job.local and not report.why
        )
        if report.undecided and self.is_loaded and not is_limited:
            self.progress.note_given_up(
                f"{_UNFINISHED[type(job)]} did not finish: {report.why or 'it was too large'}"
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
            owe(self.candidates if self.goes_on else ())
        for waiter in self._to_review():
            waiter.review, waiter.reviewed_at = self._reviews, moment.clock
            self._assess(waiter, moment)
        searching, waiters = self.searching(), self.waiters.values()
        self.aims = {aim_of(goal) for waiter in searching for goal in waiter.goals}
        self.is_closing = any(waiter.phase > Phase.SEARCHING for waiter in waiters)
        self.running = bool(self.workers and (searching or self.goes_on)) or bool(
            searching and self._runs_unstaffed(searching)
        )
        kept = self.candidates if self.goes_on else {one for waiter in waiters for one in waiter.awaited}
        if waiters or self.goes_on:
            self.progress.note_unproven((candidate.entry.costs for candidate in kept), self.entries)
        lefts = (w.left if w.finds_until is None else w.finds_until - moment.clock for w in waiters)
        return min((left for left in lefts if left > (0 if self.workers else timing.PULSE)), default=math.inf)

    def _note_best(self) -> None:
        texts: list[Proven | Candidate] = [*self.front, *(one for one in self.candidates if one.checked)]
        texts.sort(key=lambda text: (text.entry.costs, text.entry.lines))
        front = pareto(text.entry for text in texts)
        self.best = [text for text in texts if any(text.entry is entry for entry in front)]

    def _begin_review(self, moment: Moment) -> None:
        """A lost find is sought for longer while some request has no answer."""
        if self.progress.lost:
            waiters, known = self.waiters.values(), [*self.entries, *(one.entry for one in self.candidates)]
            is_patient = self.goes_on or not all(map(self._has_answer, waiters))
            longest = max(
                [
                    policy.PATIENCE if is_patient else policy.LONG_TIME_LIMIT,
                    *(w.question.seconds or 0 for w in waiters),
                ]
            )
            self.progress.forget_lost(known, longest)

    def _is_time_to_save(self, moment: Moment) -> bool:
        cpu = policy.BACKLOG_SAVE_CPU if self._has_backlog(moment) else self.save_cpu
        allowance = policy.Allowance(policy.SAVE, cpu)
        return bool(self.candidates) and not allowance.left(self.record.effort - self._saved_at)

    def _has_backlog(self, moment: Moment) -> bool:
        """Whether the cluster is crowded, and by more than one request."""
        return not moment.roomy and moment.problems > self.most_problems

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
        lefts.append((question, self._left_for_lost(waiter)))
        waiter.goals, waiter.left = [goal for goal, left in lefts if left > 0], max(left for _, left in lefts)
        if waiter.goals:
            waiter.phase, waiter.searched, waiter.finds_until = Phase.SEARCHING, True, None
            for candidate in self.candidates:
                candidate.found_at = min(candidate.found_at, now)
        elif waiter.finds_until is None:
            waiter.finds_until = now + self._flush_seconds(waiter)
        hopeful, has_answer = self._hopeful(waiter), self._has_answer(waiter)
        waiter.awaited = [
            candidate for candidate in hopeful if self._is_awaited(waiter, candidate, has_answer)
        ]
        owe(self._worth_proving(waiter, self._due(waiter, hopeful, moment)))
        if waiter.finds_until is not None:
            waits = waiter.awaited or self._is_adapting(waiter) or now < waiter.finds_until
            waiter.phase = Phase.PROVING if waits else Phase.READY

    def _due(self, waiter: Waiter, hopeful: list[Candidate], moment: Moment) -> list[Candidate]:
        """The rule for proofs. Most finds are soon beaten, so they wait for a save or for the search's end.

        One that could end the search does not wait.
        """
        question, until = waiter.question, waiter.finds_until
        if until is not None:
            is_whole = self.goes_on and waiter.searched and not question.first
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

    def _left_for_lost(self, waiter: Waiter) -> float:
        return self.progress.left_for_lost(waiter.question, self._has_answer(waiter))

    def _flush_seconds(self, waiter: Waiter) -> float:
        """For how long after its search the workers may still hand over finds."""
        return 0.0

    def _is_awaited(self, waiter: Waiter, candidate: Candidate, has_answer: bool) -> bool:
        """A request without an answer waits for anything that fits, and for the nearest misses.

        Where proofs go on without it, it leaves out those that may be slow and that its search did not find.
        """
        question, until = waiter.question, math.inf if waiter.finds_until is None else waiter.finds_until
        if question.seconds == 0 or (question.first and has_answer):
            until = ADAPTED
        is_due, fits = (
            candidate.found_at <= until and not candidate.large,
            question.admits(*candidate.entry.costs),
        )
        if has_answer:
            return is_due and fits and (candidate.checked or waiter.searched or not self.goes_on)
        if question.seconds == 0:
            return is_due
        return fits or not self.goes_on or (is_due and candidate.checked)

    def _is_met(self, goal: Question) -> bool:
        return any(goal.admits(*text.entry.costs) for text in self.best)

    def _has_answer(self, waiter: Waiter) -> bool:
        return any(waiter.question.admits(*entry.costs) for entry in self.entries)

    # What comes out

    @property
    def record(self) -> SearchRecord:
        return self.progress.record

    def searching(self) -> list[Waiter]:
        return [
            waiter for waiter in self.waiters.values() if waiter.phase is Phase.SEARCHING and not waiter.lead
        ]

    @property
    def is_wanted(self) -> bool:
        """Whether its jobs should run."""
        return bool(self.waiters)

    @property
    def is_over(self) -> bool:
        return not self.waiters

    @property
    def is_timed(self) -> bool:
        """Whether time or effort alone may change what it needs. Otherwise only news can."""
        if not self.is_loaded:
            return self.running
        waiters = self.waiters.values()
        is_behind = any(
            w.review <= self._news_after or w.lead or (w.finds_until or 0.0) > w.reviewed_at for w in waiters
        )
        return self.running or is_behind or self._awaits_ledger or (self.goes_on and bool(self.candidates))

    @property
    def _awaits_ledger(self) -> bool:
        """A proof that changes no front brings no news when the catalog's version reaches it."""
        return any(one.saved_at is not None for one in self.candidates) or any(
            errand.saved_at is not None for errand in self._errands()
        )

    def affected(self) -> Iterable["Search"]:
        """The other searches for which it has had news since this was last called."""
        return ()

    def jobs(self, moment: Moment) -> Iterator[tuple[AnyJob, bool]]:
        """Each with whether it takes its requests' turns. A slow proof that none waits for must not."""
        if not (self.is_loaded and self.is_wanted):
            return
        yield from ((errand.job, True) for errand in self._errands() if errand.saved_at is None)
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

    def _proof_of(self, candidate: Candidate) -> ProveJob:
        entry, problem = candidate.entry, in_order(self.problem, candidate.entry.order)
        name = f"prove/{self.id}/{text_digest(f'{entry.digest}{entry.order}')[:32]}"
        return ProveJob(
            name,
            candidate.source,
            problem,
            entry.order,
            grown=entry.grown,
            note=candidate.note,
            problem_id=self.id,
        )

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
        """A suspect search pays for its lost workers, or it would stay young and go first for ever."""
        if not (waiters := self.searching()):
            return None
        used, suspect = min(map(self._used, waiters)), self.losses >= SUSPECT_LOSSES
        engineers = frozenset(waiter.record.engineer for waiter in waiters)
        return Claim(self.id, engineers, used + self.losses * suspect, suspect)

    def _used(self, waiter: Waiter) -> float:
        """The CPU time that has gone into what a request waits for."""
        question = waiter.question
        has_one_aim = question.is_on_network or question.prefer != "fastest"
        if question.seconds is None and has_one_aim and (aim := self.record.aims.get(aim_of(question))):
            return aim.cpu_seconds
        return max(0.0, self.record.effort.cpu_seconds - waiter.began.cpu_seconds)

    def order(self, now: float, *name: str) -> SearchOrder | None:
        """For any of its workers, but for the stream. Its advice changes no faster than all can be told.

        The id outlasts a coordinator, so workers keep their progress. It changes with the generation, so that
        they forget what they built on a doubted protocol.
        """
        seeds, targets = self._hints()
        if now >= self._advised_at + self.workers / ADVICE_A_SECOND or targets != self._advice.targets:
            bars = tuple(text.entry.costs for text in self.best)
            advice = Advice(
                bars, tuple(seeds), targets, tuple(digest[:16] for digest, _ in self.candidates.rejected)
            )
            if advice != self._advice:
                self._advice, self._advised_at = advice, now
        seed = next((w.question.seed for w in self.searching() if w.question.seed is not None), None)
        identity = hashlib.sha256(encode((self.id, *name, seed, self.record.generation))).digest()
        return SearchOrder(int.from_bytes(identity[:7]), self.id, self.problem, seed, 0, self._advice)


def problem_of_proof(job_id: str) -> ProblemId:
    return ProblemId(job_id.removeprefix("prove/").rpartition("/")[0])
