"""The problems of one set of fault models, and what passes between their sizes. Pure; knows no worker.

The cheapest protocols are a few voters and many listeners, and a listener costs what it adds to the lower
bound. So once a group is large enough for the voters, every larger size has the same voters, and is as far
above its bound. One search then serves them all.
"""

import math
from collections.abc import Collection, Iterable, Iterator
from functools import lru_cache

from msgspec.structs import replace

from rbfoundry.catalog.records import (
    MOST_STEPS,
    Aim,
    AnyJob,
    PolishJob,
    ProblemJob,
    ProveJob,
    ResizeJob,
    SearchRecord,
    aim_of,
    task_id,
    text_digest,
)
from rbfoundry.catalog.resizing import Resize, resizes, untried
from rbfoundry.coordinator.search import ADVICE_A_SECOND, Moment, Phase, Request
from rbfoundry.coordinator.shares import Claim
from rbfoundry.coordinator.threshold_search import (
    SHORT_LINES,
    Kin,
    Needs,
    Resizing,
    ThresholdSearch,
    ThresholdWaiter,
)
from rbfoundry.core.model import MAX_NODES
from rbfoundry.core.problem import FamilyId, Problem
from rbfoundry.language.resize import large_enough
from rbfoundry.net import timing
from rbfoundry.net.messages import Advice, Find, JobReport, SearchOrder, Seed, Work

QUICK_PLACEMENTS, QUICK_LINES = 2000, 60
MOST_RESIZED = 16
"""In one job."""
MOST_SEEDS = 8
"""From other sizes."""


class Family:
    def __init__(self, name: FamilyId, generation: int, cancelled: Collection[str]) -> None:
        self.name, self.generation, self.cancelled = name, generation, cancelled
        self.searches: dict[int, Member] = {}
        """By size."""
        self.loaded = False
        """Whether the ledger has told of its problems. Nothing is decided for it before."""
        self._hopeful: dict[int, list[Resize]] = {}

    def search(self, problem: Problem) -> "Member":
        if problem.n not in self.searches:
            self.searches[problem.n] = Member(problem, self)
        return self.searches[problem.n]

    def doubt(self, generation: int) -> None:
        """Any of its protocols may have gone."""
        self.loaded, self.generation = False, generation
        for search in self.searches.values():
            search.learn((), None, generation)
            search.candidates.reconsider()
            search.needs, search.resizing, search.reserve, search.brief = Needs(), [], (), ()
            for waiter in search.waiters.values():
                waiter.phase = Phase.LOADING
        self.front_changed()

    def front_changed(self) -> None:
        self._hopeful.clear()

    def larger(self) -> Iterator["Member"]:
        """Every size from the smallest that has a protocol."""
        if solved := [n for n, search in self.searches.items() if search.front]:
            smallest = self.searches[min(solved)].problem
            for n in range(smallest.n + 1, MAX_NODES + 1):
                yield self.searches.get(n) or self.search(smallest.resized(n))

    def review(self, search: "Member", moment: Moment) -> None:
        now, roomy = moment.clock, moment.roomy
        search.candidates.prune(search.entries, moment.version)
        hopeful, foreseen = self._hopeful_for(search), self._foreseen_for(search)
        self._finish_resizing(search, [*hopeful, *foreseen])
        tried = set(search.record.resized)
        awaited = untried(hopeful, tried)
        questions = {waiter.record.question for waiter in search.waiters.values()}
        coming = [
            one
            for one in (*awaited, *untried(foreseen, tried))
            if any(question.admits(*one.costs) for question in questions)
        ]
        search.assess(moment, awaited, self._kin_of(search, coming, roomy))
        self._start_resizing(search, coming)
        # A gain at any size can cost a closing request its winner, and so another live run. Until it has
        # closed, only what is owed is proved, so that the front stands still. On a crowded cluster, so it is
        # until a search has had its time limit: its early finds would all be resized, and all be beaten.
        lasting = roomy or search.record.effort.seconds > timing.LONG_TIME_LIMIT
        closing = any(other.needs.closing for other in self.searches.values())
        if now >= search.flushed_at + timing.SAVE and lasting and not closing:
            search.flushed_at = now
            search.candidates.owe()

    def _kin_of(self, search: "Member", coming: list[Resize], roomy: bool) -> Kin:
        """A problem follows only what is under way: a search, or texts that are `coming` from its size."""
        kin, size = Kin(), search.problem.n
        for steps in search.asked_aims():
            own, gap = search.record.aims.get(steps, Aim()), search.gap(steps)
            if gap is None or own.ripe:
                continue
            for n, other in sorted(self.searches.items()):
                aim = other.record.aims.get(steps)
                if aim is None or not _large_enough(search.problem, steps) <= n < size:
                    continue
                gaps = [one for one in (other.gap(steps, proven=True), other.gap(steps)) if one is not None]
                if aim.ripe and gaps and gap <= gaps[0]:
                    kin.covered.add(steps)
                elif gaps and not roomy:
                    ahead = steps in other.needs.aims and aim.seconds >= own.seconds - timing.TIGHT_TIME_LIMIT
                    if any(resize.n == n for resize in coming) if aim.ripe else ahead:
                        kin.leads.setdefault(steps, other.id)
        return kin

    def resize_unasked(self, search: "Member") -> None:
        self._start_resizing(
            search, untried(self._hopeful_for(search), {*search.record.resized, *search.deferred})
        )

    def _start_resizing(self, search: "Member", wanted: list[Resize]) -> None:
        """Those that are not on their way yet. They do not wait for those that are."""
        under_way = {name for one in search.resizing for name in one.names}
        if not (chosen := sorted(untried(wanted, under_way))[: max(0, MOST_RESIZED - len(under_way))]):
            return
        texts = {resize: self.searches[resize.n].source_of(resize.digest) for resize in chosen}
        sources = tuple((text, resize.n) for resize, text in texts.items() if text is not None)
        stored = tuple((resize.digest, resize.n) for resize, text in texts.items() if text is None)
        names = [resize.name for resize in chosen]
        job_id = f"resize/{search.id}/{text_digest(' '.join(names))[:16]}"
        lines = [len(text.splitlines()) for text, _ in sources]
        lines += [
            one.lines for digest, n in stored for one in self.searches[n].reserve if one.digest == digest
        ]
        quick = _is_quick(search.problem, max(lines, default=0))
        search.resizing.append(Resizing(ResizeJob(job_id, sources, search.problem, stored, quick), names))

    def resized(self, search: "Member", job: ResizeJob, finds: tuple[Find, ...]) -> None:
        for one in search.resizing:
            if one.job == job and one.digests is None:
                one.digests = {text_digest(find.source) for find in finds}
                for find in finds:
                    search.candidates.add(find, search.entries, resized=True)

    def too_large(self, search: "Member", digest: str) -> None:
        """Shards are taken for a resized text only if a request waits. Otherwise it stays untried."""
        search.candidates.too_large(digest, awaited=bool(search.waiters))
        for one in [one for one in search.resizing if not search.waiters and digest in (one.digests or ())]:
            search.deferred.update(one.names)
            search.resizing.remove(one)

    def _finish_resizing(self, search: "Member", hopeful: list[Resize]) -> None:
        unproven = {one.entry.digest for one in search.candidates if one.resized}
        if done := [one for one in search.resizing if one.digests is not None and not one.digests & unproven]:
            tried = {*search.record.resized, *(name for one in done for name in one.names)}
            search.change(resized=tuple(one.name for one in hopeful if one.name in tried))
            search.resizing = [one for one in search.resizing if one not in done]

    def jobs(self, search: "Member", now: float) -> list[AnyJob]:
        """Short ones first."""
        search.hold_back(min(other.needs.closing_since for other in self.searches.values()), now)
        jobs: list[AnyJob] = [one.job for one in search.resizing if one.digests is None]
        for one in search.candidates.to_prove(search.roomy, search.needs.sole):
            job_id = search.proof_id(one)
            quick = (one.checked and one.entry.lines <= SHORT_LINES) or (
                (one.checked or one.resized) and _is_quick(search.problem, one.entry.lines)
            )
            grown = one.entry.grown
            jobs.append(
                ProveJob(
                    job_id,
                    one.source,
                    search.problem,
                    (),
                    one.resized,
                    quick,
                    grown,
                    note=one.note,
                    problem_id=search.id,
                )
            )
        return [*jobs, *search.needs.live.values()]

    def advise(self, search: "Member", now: float) -> Advice:
        """What the problem's workers should know. It changes no faster than they can all be told."""
        if now < search.advised_at + search.workers / ADVICE_A_SECOND:
            return search.advice
        size, best = search.problem.n, search.best()
        others = [
            Seed(source, n)
            for n in sorted(self.searches.keys() - {size}, key=lambda n: (n > size, abs(n - size)))
            for entry, source in self.searches[n].best_texts()
            if not entry.grown
        ]
        # For each limit on steps, the budget that is next to be met, or else the loosest.
        targets: dict[int, tuple[bool, int, int | None]] = {}
        for question in search.needs.goals:
            steps = None if aim_of(question) == MOST_STEPS else question.max_steps
            target = not any(question.admits(*point) for point in best), question.most_messages, steps
            if target[:2] > targets.get(aim_of(question), (False, -1))[:2]:
                targets[aim_of(question)] = target
        advice = Advice(
            tuple(best),
            (*(Seed(source, size) for _, source in search.best_texts()), *others[:MOST_SEEDS]),
            tuple((budget, steps) for _, budget, steps in targets.values()),
            tuple(digest[:16] for digest in search.candidates.rejected),
        )
        if advice != search.advice:
            search.advice, search.advised_at = advice, now
        return search.advice

    def _hopeful_for(self, search: "Member") -> list[Resize]:
        size = search.problem.n
        if size not in self._hopeful:
            held = {n: (*other.entries, *other.reserve) for n, other in self.searches.items()}
            models = search.problem.thresholds
            self._hopeful[size] = resizes(models, search.entries, held) if any(held.values()) else []
        return self._hopeful[size]

    def _foreseen_for(self, search: "Member") -> list[Resize]:
        """The checked finds of smaller sizes that are being proved. They are resized meanwhile."""
        proving = {
            n: [one.entry for one in other.candidates if one.checked and one.owed and not one.held]
            for n, other in self.searches.items()
            if n < search.problem.n and other.candidates
        }
        if not proving:
            return []
        known = {one.name for one in self._hopeful_for(search)}
        own = [entry for entry, _ in search.best_texts()]
        return untried(resizes(search.problem.thresholds, own, proving), known)


class Member(ThresholdSearch):
    """The search of one size of a family."""

    def __init__(self, problem: Problem, family: Family) -> None:
        super().__init__(problem)
        self.family, self.record = family, SearchRecord(generation=family.generation)
        self._shown: object = None

    @property
    def is_cancelled(self) -> bool:
        """It keeps its finds for the next request, since a worker reports none twice."""
        cancelled = self.family.cancelled
        return bool(cancelled) and not self.waiters and task_id(self.subject) in cancelled

    @property
    def is_timed(self) -> bool:
        return bool(self.running or self.candidates or self.needs.following)

    @property
    def is_over(self) -> bool:
        return self.family.loaded and not (self.waiters or self.workers or self.candidates or self.resizing)

    def join(self, request: Request) -> None:
        record = request.record
        # The ledger's copy of the effort is a pulse old, which must not shorten a request's own time.
        began = record.searched if request.inherited or not self.family.loaded else self.record.effort
        self.waiters[record.id] = ThresholdWaiter(record, began - record.effort, request.inherited)
        self.rest_until, self.flushed_at = -math.inf, self.flushed_at if self.running else request.joined_at

    def heard(self, worker: str, work: Work, clock: float) -> bool:
        self.depths[worker] = self.depths.get(worker, 0.0) + work.effort.cpu_seconds
        if self.family.loaded:
            self.spend(work.effort, work.last_failure)
        return sum(self.candidates.add(find, self.entries) for find in work.finds) > 0

    def reported(self, job: ProblemJob, report: JobReport) -> None:
        if isinstance(job, ProveJob):
            digest = text_digest(job.source)
            if not report.done:
                self.candidates.advance(digest, report.computed, report.handed, report.phase == "sharded")
            elif job.local and report.undecided:
                self.family.too_large(self, digest)
            else:
                self.candidates.saved(digest, report.version)
        elif isinstance(job, ResizeJob) and report.done:
            self.family.resized(self, job, report.finds)
        elif isinstance(job, PolishJob) and report.done:
            self.finish_polish(job, report.finds)

    def review(self, moment: Moment) -> float:
        if self.family.loaded:
            self.family.review(self, moment)
        searching = self.needs.searching
        # A default search that is taken up again has had a worker, so its wait for the next one counts.
        resumed = self.record.effort.cpu_seconds > 0 and all(
            w.record.question.seconds is None for w in searching
        )
        self.running = bool(self.workers or ((self.running or resumed) and searching))
        return self.needs.left if self.workers or self.needs.left > timing.PULSE else math.inf

    def jobs(self, moment: Moment) -> Iterator[tuple[AnyJob, bool]]:
        if self.family.loaded and not self.is_cancelled:
            if self.candidates or self.resizing or self.needs.live:
                yield from (
                    (job, not self.is_passed_over(job)) for job in self.family.jobs(self, moment.clock)
                )
            yield from ((job, False) for job in self.spare_jobs(moment))

    def spare_jobs(self, moment: Moment) -> list[AnyJob]:
        """If engineers have asked about it: the runs that the next would wait for, and polish."""
        at_rest = self.front and self.record.aims and not (self.waiters or self.candidates or self.resizing)
        runs = self.runs(self.front[0], moment.attempts) if at_rest else ()
        return [*(run for run in runs if task_id(run.id) not in self.family.cancelled), *self.to_polish()]

    def claim(self) -> Claim | None:
        """It is also searched for the requests of the sizes that follow it."""
        following = (one for other in self.family.searches.values() for one in other.needs.following)
        followers = {waiter.record.engineer for waiter, lead in following if lead == self.id}
        claim = super().claim()
        return replace(claim, engineers=claim.engineers | followers) if claim and followers else claim

    def order(self, now: float) -> SearchOrder:
        return self._order(self.problem, self.family.advise(self, now))

    def affected(self) -> Iterable["Member"]:
        """The other sizes, if what they go by has changed. A size with no protocol shows them nothing."""
        needs, earlier = self.needs, self._shown
        self._shown = None
        if self._best or self.candidates:
            self._shown = (
                (self._best, needs.aims, bool(needs.closing), needs.closing_since, needs.following),
                [steps for steps, aim in self.record.aims.items() if aim.ripe],
                [one.entry for one in self.candidates if one.checked and one.owed and not one.held],
            )
        return () if self._shown == earlier else self.family.searches.values()


def _is_quick(problem: Problem, lines: int) -> bool:
    """Whether such a text is likely to be resized or proved in less time than a fork would take."""
    return lines <= QUICK_LINES and all(
        math.comb(one.n, one.f) <= QUICK_PLACEMENTS for one in problem.thresholds
    )


@lru_cache(maxsize=4096)
def _large_enough(problem: Problem, steps: int) -> int:
    return large_enough(problem.resized(MAX_NODES).thresholds, None if steps == MOST_STEPS else steps)
