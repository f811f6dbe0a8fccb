"""This coordinator's open requests and searches, and which of them must be looked at. Pure; knows no worker.

A search is reviewed when it has news, and now and then while time or effort can change what it needs. One
that only waits in line costs nothing. A review turns its needs into jobs and a claim for workers.
The clock of searches stands still while nothing could be found or saved.
"""

import math
from collections import Counter
from collections.abc import Container, Iterable, Iterator
from itertools import islice

from rbfoundry.catalog.commands import Changes
from rbfoundry.catalog.records import PRACTICE, ProblemJob, RequestRecord, ResizeJob, SearchRecord, task_id
from rbfoundry.catalog.requests.runs import live_job_id
from rbfoundry.cluster.messages import JobReport, SearchOrder, Work
from rbfoundry.coordinator import timing
from rbfoundry.coordinator.backlog import Backlog, Want
from rbfoundry.coordinator.networks.groups import Groups
from rbfoundry.coordinator.phases import Moment, Phase, Request
from rbfoundry.coordinator.progress import Progress
from rbfoundry.coordinator.queues import KeyedQueue
from rbfoundry.coordinator.shares import Claim, Shares
from rbfoundry.coordinator.sizes.atlas import Atlas
from rbfoundry.coordinator.sizes.search import SUSPECT_LOSSES, Search
from rbfoundry.coordinator.sizes.waiters import MOST_REVIEWED
from rbfoundry.coordinator.slices import Steps
from rbfoundry.core.problem import FamilyId, Problem, ProblemId

MOST_REPORTED = 384
"""Problems in one command, and origins of the requests that it is to close. Each takes a replica 60 µs."""
AHEAD = 1e6
"""A request that is no part of a batch counts as having been ready for this much longer."""
MOST_WANTED = 120
SHORTEST_PAUSE, REVIEWS_A_SECOND, PAUSE_SHARE = 0.025, 1000, 1 / 8
"""Without news, searches are reviewed at this rate in all. One that has lately had news pauses for no more
than this share of the time since."""
IDLE_CPU = 1e3
"""What a search that nobody waits for counts as having used."""


class Searches:
    def __init__(self, backlog: Backlog, shares: Shares, epoch: int) -> None:
        self.now = self.clock = 0.0
        self.groups = Groups(backlog, shares, epoch)
        self.atlas = Atlas()
        self.requests: dict[str, Request] = {}
        self.active: dict[ProblemId, Search] = {}
        """Those that have requests, workers, candidates or jobs."""
        self.needed: set[ProblemId] = set()
        """Those that a request needs searched."""
        self.effort_is_due = False
        """A find may answer a `--first` request, which its proof closes if the effort is saved by then."""
        self._backlog, self._shares = backlog, shares
        self._version = self._doubted_at = self.generation = 0
        self._settled = 0
        """The version up to which it has taken in the batches' changes too."""
        self._is_listing = False
        self._attempts: dict[str, int] = {}
        self._awaited: set[ProblemId] = set()
        self._improving: list[ProblemId] = []
        self._unsaved: dict[ProblemId, Progress] = self.groups.unsaved
        self._confirming: dict[str, set[str]] = {}
        """By the id of a stored job, the requests that wait for it."""
        self._load: Counter[str] = Counter()
        self._loading: dict[ProblemId, set[str]] = {}
        """How many searches with jobs each engineer waits for, and the engineers of each of those."""
        self._stirred, self._timers = KeyedQueue[ProblemId](), KeyedQueue[ProblemId]()
        self._urgent = KeyedQueue[ProblemId]()
        """Those of both queues that a single request waits for stand in this one too, by time."""
        self._ready = KeyedQueue[str]()
        """For a request that needs nothing more, when the ledger is next asked to close it."""
        self._asked: dict[str, int] = {}
        """For one that it has been asked to close, the catalog's version that shows what came of that."""
        self._stirs: dict[str, int] = {}
        """Each engineer's last place among the searches that have news."""

    # What goes in

    def update(self, changes: Changes) -> Steps[None]:
        """The backlog must have had these changes. No review may come between the steps."""
        self._version = changes.cursor.urgent
        for request_id in list(self.requests) if changes.fresh else ():
            self._leave(request_id)
            yield
        is_doubted = changes.fresh or changes.generation != self.generation
        self.generation = changes.generation
        if is_doubted:
            self._doubted_at = self._version
            self.groups.doubt(self.generation)
        self.atlas.update(changes, is_doubted)
        if changes.cancelled.get(task_id(PRACTICE)):
            self.groups.cancel_background()
        for search in self.active.values() if is_doubted or changes.cancelled else ():
            if is_doubted or not search.waiters:
                self.stir(search)
        self._is_listing |= changes.fresh
        yield from self._update_requests(changes, is_bulk=False)
        for searches in self.atlas.learn(changes):
            self._stir_active(search.id for search in searches)
            yield
        for key, attempt in changes.attempts.items():
            if self._attempts.get(key, 1) != attempt:
                self._attempts[key] = attempt
                self._stir_active(map(ProblemId, self._backlog.sources(live_job_id(key))))
        for job_id in changes.jobs.keys() & self._confirming.keys():
            for request_id in sorted(self._confirming[job_id]):
                self._await_run(self.requests[request_id], job_id)

    def update_batches(self, changes: Changes) -> Steps[None]:
        """The rest of what `update` began. Reviews may come between these steps, which can be many."""
        yield from self._update_requests(changes, is_bulk=True)
        # These leave last, so that a request which takes the place of one inherits its search's finds.
        for request_id in filter(self.requests.__contains__, changes.closed):
            self._leave(request_id)
            yield
        self._is_listing, self._settled = changes.cursor.listing is not None, changes.cursor.version

    def _update_requests(self, changes: Changes, is_bulk: bool) -> Steps[None]:
        for record in (record for record in changes.requests.values() if record.bulk == is_bulk):
            if record.id in self.requests and record != self.requests[record.id].record:
                self._leave(record.id)
            if record.id not in self.requests:
                self._join(Request(record), changes, self._is_listing)
            yield

    def _join(self, request: Request, changes: Changes, inherited: bool) -> None:
        record = request.record
        self.requests[record.id] = request
        if run := _run_of(record):
            self._confirming.setdefault(run, set()).add(record.id)
            self._await_run(request, run)
        elif record.question.is_on_network:
            request.search = self.groups.join(record, changes.searches, inherited)
        else:
            search = self._search(record.origins.each[0].problem_id)
            search.settle(self.clock)
            request.search = search.join(record, inherited)
            self._awaited.add(search.id)
            self.stir(search)
            self.atlas.note_asked(search.problem.family, self.active)

    def _await_run(self, request: Request, job_id: str) -> None:
        request.run, record = self._backlog.stored.get(job_id), request.record
        self._backlog.want(
            f"request/{record.id}",
            [Want(request.run, record.engineer, True, record.bulk)] if request.run else (),
        )
        if request.run is None and not record.offers_job:
            self._ready.discard(record.id)
            self._note_ready(record.id)

    def _note_ready(self, request_id: str) -> None:
        if request_id not in self._ready.ranks:
            self._ready.put(request_id, self.now - AHEAD * (not self.requests[request_id].record.bulk))

    def _leave(self, request_id: str) -> None:
        request = self.requests.pop(request_id)
        self._ready.discard(request_id)
        self._asked.pop(request_id, None)
        if run := _run_of(request.record):
            self._backlog.want(f"request/{request_id}", ())
            self._confirming[run].remove(request_id)
            if not self._confirming[run]:
                del self._confirming[run]
        elif request_id in self.groups.open:
            self.groups.leave(request_id)
        elif search := self.of(request):
            search.settle(self.clock)
            search.waiters.remove(request_id)
            self.stir(search)
            if not search.waiters:
                self._awaited.remove(search.id)

    def _search(self, problem_id: ProblemId) -> Search:
        if problem_id not in self.active:
            self.active[problem_id] = self.atlas.search(Problem.named(problem_id))
        return self.active[problem_id]

    def stir(self, search: Search) -> None:
        """It has news. Engineers take turns, so nobody waits for the review of another's flood."""
        self.active[search.id] = search
        search.stir(self.now)
        if search.waiters.has_single:
            self._urgent.advance(search.id, self.now)
        if search.id not in self._stirred.ranks:
            if not self._stirred:
                self._stirs.clear()
            name = next((waiter.record.engineer for waiter in reversed(search.waiters.values())), "")
            self._stirs[name] = max(
                self._stirs.get(name, 0) + 1, self._stirred.lowest if self._stirred else 0
            )
            self._stirred.put(search.id, self._stirs[name])

    def _stir_active(self, problem_ids: Iterable[ProblemId]) -> None:
        for search in filter(None, map(self.active.get, problem_ids)):
            self.stir(search)

    def heard(self, worker: str, problem_id: ProblemId, work: Work) -> bool:
        """Returns whether a worker has brought news.

        It says nothing twice, so its finds are kept even before the ledger has told of their problem.
        """
        search = self._search(problem_id)
        if is_news := search.heard(worker, work, self.clock):
            self.stir(search)
            self.effort_is_due |= any(waiter.record.question.first for waiter in search.searching())
        else:
            self._review_soon(search)
        return is_news

    def is_outdated(self, report: JobReport) -> bool:
        """Whether what its job saved may have fallen since. Its absence would then be taken for a failure."""
        return report.done and not report.undecided and 0 < report.version < self._doubted_at

    def reported(self, job: ProblemJob, report: JobReport) -> None:
        if search := self.active.get(job.problem_id):
            search.reported(job, report)
            if report.done and isinstance(job, ResizeJob):  # More may be waiting than one job takes.
                self.atlas.survey_soon(job.problem.family)
            if report.done:
                self.stir(search)
            else:
                self._review_soon(search)

    def staff(self, problem_id: ProblemId, workers: int) -> None:
        if (search := self.active.get(problem_id)) and search.workers != workers:
            search.settle(self.clock)
            if not search.running:
                self.stir(search)
            search.workers, search.running = workers, search.running or workers > 0
            self._review_soon(search)

    def improve(self, searches: Iterable[Search]) -> None:
        """Claim workers for these in place of the last ones, although no request needs them."""
        chosen = {search.id: search for search in searches}
        earlier, self._improving = self._improving, list(chosen)
        for problem_id in (one for one in earlier if one not in chosen and one not in self.needed):
            self._shares.put(problem_id, None)
            self._stir_active([problem_id])
        for search in (search for search in chosen.values() if search.id not in earlier):
            self.stir(search)
            self._claim(search)

    # Reviews

    @property
    def is_searching(self) -> bool:
        """Whether any request needs workers to search."""
        return bool(self.needed) or self.groups.is_searching

    @property
    def has_news(self) -> bool:
        return bool(self._stirred) or (bool(self._timers) and self._timers.lowest <= self.now)

    def urgent(self) -> Iterator[ProblemId]:
        return self._urgent.take(self.now)

    def with_news(self) -> Iterator[ProblemId]:
        return self._stirred.take()

    def due(self) -> Iterator[ProblemId]:
        return self._timers.take(self.now)

    def moment(self, workers: int) -> Moment:
        return Moment(
            self.clock, self._version, self._attempts, workers, len(self._awaited) + self.groups.problems
        )

    def review(self, problem_id: ProblemId, moment: Moment) -> None:
        search = self.active[problem_id]
        self._timers.put(problem_id, self.now + timing.STALL)  # In case this raises.
        self._stirred.discard(problem_id)
        self._urgent.discard(problem_id)
        search.settle(self.clock)
        left, wants = search.review(moment, self._note_ready), self._wants(search, moment)
        self._backlog.want(problem_id, wants)
        self._claim(search)
        self._stir_active(other.id for other in search.affected())
        if search.progress.is_unsaved:
            self._unsaved[problem_id] = search.progress
        self._timers.discard(problem_id)
        if search.is_over and not wants and problem_id not in self._improving:
            del self.active[problem_id]
            self._stirred.discard(problem_id)
            self._urgent.discard(problem_id)
            self.atlas.note_over(search, self.active)
        elif search.is_timed:
            self._review_soon(search, left)

    def _review_soon(self, search: Search, left: float = math.inf) -> None:
        least = max(SHORTEST_PAUSE, min(len(search.waiters), MOST_REVIEWED) / REVIEWS_A_SECOND)
        most = min(left, (self.now - search.stirred_at) * PAUSE_SHARE)
        for queue in (self._timers, self._urgent) if search.waiters.has_single else (self._timers,):
            queue.advance(search.id, self.now + max(least, min(most, len(queue) / REVIEWS_A_SECOND)))

    def _wants(self, search: Search, moment: Moment) -> list[Want]:
        """Its jobs take the turns of that one of its engineers who waits for the fewest others."""
        jobs, waiters = list(search.jobs(moment)), search.waiters.typical
        for name in self._loading.pop(search.id, ()):
            self._load[name] -= 1
        if not (jobs and waiters):
            return [Want(job) for job, _ in jobs]
        engineers = self._loading[search.id] = {waiter.record.engineer for waiter in waiters}
        self._load.update(engineers)
        owner = min(engineers, key=lambda name: (self._load[name], name))
        return [Want(job, owner, search.is_closing) if is_awaited else Want(job) for job, is_awaited in jobs]

    def _claim(self, search: Search) -> None:
        claim = search.claim()
        (self.needed.add if claim else self.needed.discard)(search.id)
        if claim is None and search.id in self._improving:
            claim = Claim(search.id, frozenset([""]), IDLE_CPU, search.losses >= SUSPECT_LOSSES)
        self._shares.put(search.id, claim)

    # What comes out

    def of(self, request: Request) -> Search | None:
        """The search of its size."""
        return self.active.get(request.record.origins.each[0].problem_id) if request.search else None

    def wanted(self, coming: Container[str] = ()) -> tuple[FamilyId, ...]:
        """The families to ask the ledger about. The latest go first."""
        return tuple(islice((one for one in reversed(self.atlas.unloaded) if one not in coming), MOST_WANTED))

    def order(self, problem_id: ProblemId) -> SearchOrder | None:
        return self.active[problem_id].adviser.order(self.now) if problem_id in self.active else None

    def has_ready(self, now: float) -> bool:
        """A request is not asked for again before the changes that may show it closed have been read."""
        for request_id in self.groups.ready:
            self._note_ready(request_id)
        self.groups.ready.clear()
        while self._ready:
            if self.requests[first := self._ready.first].phase is not Phase.READY:
                self._ready.discard(first)
            elif self._ready.lowest <= now and self._asked.get(first, 0) > self._settled:
                self._ready.put(first, now + timing.PULSE)
            else:
                return bool(self._ready.lowest <= now)
        return False

    def saved(self, decided: Iterable[str], version: int) -> None:
        self._asked.update((request_id, version) for request_id in decided if request_id in self.requests)

    def news(self, now: float) -> tuple[dict[ProblemId, SearchRecord], list[str]]:
        """The records to save, and the requests to close."""
        chosen, decided, self.effort_is_due = dict[ProblemId, None](), list[str](), False
        origins = 0
        while origins < MOST_REPORTED and self.has_ready(now):
            decided.append(request_id := self._ready.first)
            request = self.requests[request_id]
            origins += len(request.record.origins.each)
            if search := self.of(request):
                search.settle(self.clock)
                self._unsaved[search.id] = search.progress
            chosen |= {
                one.problem_id: None for one in request.record.origins.each if one.problem_id in self._unsaved
            }
            self._ready.put(request_id, now + timing.PULSE)
        chosen |= dict.fromkeys(islice(self._unsaved, max(0, MOST_REPORTED - len(chosen))))
        records = {}
        for problem_id in chosen:
            if search := self.active.get(problem_id):
                search.settle(self.clock)
            progress = self._unsaved.pop(problem_id)
            records[problem_id], progress.is_unsaved = progress.record, False
        return records, decided


def _run_of(record: RequestRecord) -> str | None:
    return record.origins.run if record.state == "confirming" else record.offers_job
