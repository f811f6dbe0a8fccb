"""The searches that requests on networks wait for: one for each problem among their origins. Pure.

A request is ready when it is ready in all of them. Its origins' best plans are starts for each other.
"""

import hashlib
from collections.abc import Iterator
from itertools import islice

from rbfoundry.api import Effort
from rbfoundry.catalog.commands import Changes
from rbfoundry.catalog.records import (
    NetworkJob,
    Origins,
    PlansLiveJob,
    RequestRecord,
    SearchRecord,
    encode,
    text_digest,
)
from rbfoundry.coordinator.family import ADVICE_A_SECOND
from rbfoundry.coordinator.plan_search import Phase, PlanSearch, PlanWaiter, Spelling
from rbfoundry.coordinator.shares import Claim
from rbfoundry.core.problem import ProblemId
from rbfoundry.net.messages import JobReport, PlanAdvice, SearchOrder, Work

MOST_WANTED = 64
MOST_SEEDS = 24


class Networks:
    def __init__(self) -> None:
        self.active: dict[ProblemId, PlanSearch] = {}
        self.requests: dict[str, list[PlanSearch]] = {}
        self.confirming: dict[str, tuple[str, str]] = {}
        """For each request whose plans are fixed, the id of their live run, and its engineer."""
        self._runs: dict[str, PlansLiveJob] = {}
        self._generation = self._turn = 0

    def update(self, changes: Changes, inherited: bool) -> None:
        for request_id in list(self.requests) if changes.fresh else ():
            self._leave(request_id)
        if changes.fresh or changes.generation != self._generation:
            self._generation = changes.generation
            for search in self.active.values():
                search.doubt()
        if changes.fresh:
            self.confirming, self._runs = {}, {}
        for job_id, job in changes.jobs.items():
            self._runs.pop(job_id, None)
            self._runs |= {job_id: job} if isinstance(job, PlansLiveJob) else {}
        for record in changes.requests.values():
            self.confirming.pop(record.id, None)
            if record.state != "searching":
                self._leave(record.id)
                if record.origins and record.origins.run and not record.closed:
                    self.confirming[record.id] = record.origins.run, record.engineer
            elif record.origins and record.id not in self.requests:
                self._join(record, record.origins, inherited)
        for problem_id, state in changes.plans.items():
            if known := self.active.get(problem_id):
                known.learn(state, self._generation)

    def _join(self, record: RequestRecord, origins: Origins, inherited: bool) -> None:
        self.requests[record.id] = []
        for problem_id, alike in origins.by_problem().items():
            self.requests[record.id].append(search := self._search(problem_id))
            search.join(record, alike, origins.nodes, inherited)

    def _leave(self, request_id: str) -> None:
        for search in self.requests.pop(request_id, ()):
            del search.waiters[request_id]

    def _search(self, problem_id: ProblemId) -> PlanSearch:
        if problem_id not in self.active:
            self.active[problem_id] = PlanSearch(problem_id)
        return self.active[problem_id]

    def heard(self, problem_id: ProblemId, work: Work, now: float) -> bool:
        """A worker says nothing twice, so its finds are kept even before the ledger has told of a request."""
        search = self._search(problem_id)
        search.spend(work.effort)
        return sum(search.add(find, now) for find in work.finds) > 0

    def finished(self, job: NetworkJob, report: JobReport) -> None:
        if search := self.active.get(job.problem_id):
            search.finished(job, report)

    def spend(self, seconds: float) -> None:
        for search in self.active.values():
            if search.running:
                search.spend(Effort(seconds))

    def wanted(self) -> tuple[ProblemId, ...]:
        """The problems to ask the ledger about."""
        return tuple(
            islice((s.id for s in self.active.values() if s.front is None and s.waiters), MOST_WANTED)
        )

    def review(self, now: float, version: int) -> None:
        """A search ends with its last request. Idle workers do not go on with it."""
        for search in list(self.active.values()):
            search.review(now, version)
            search.running = search.is_wanted and (search.running or search.workers > 0)
            if not search.waiters:
                del self.active[search.id]

    def jobs(self) -> Iterator[tuple[NetworkJob | PlansLiveJob, str]]:
        yield from ((self._runs[run], owner) for run, owner in self.confirming.values() if run in self._runs)
        yield from (job for search in self.active.values() for job in search.jobs())

    def claims(self) -> list[Claim]:
        return [
            search.claim(frozenset(w.record.engineer for w in waiters), min(map(search.used, waiters)))
            for search in self.active.values()
            if (waiters := search.searching())
        ]

    def phases(self, request_id: str) -> set[Phase]:
        return {search.waiters[request_id].phase for search in self.requests[request_id]}

    def is_closing(self, request_id: str) -> bool:
        """Whether it needs no more search."""
        return all(search.waiters[request_id].finds_until is not None for search in self.requests[request_id])

    def ready(self) -> Iterator[str]:
        yield from (name for name, (run, _) in self.confirming.items() if run not in self._runs)
        yield from (request_id for request_id in self.requests if self.phases(request_id) == {Phase.READY})

    def take_unsaved(self, closing: list[str]) -> dict[ProblemId, SearchRecord]:
        """The records of those requests' problems, and those of the others that have waited longest."""
        unsaved = sorted((one for one in self.active.values() if one.unsaved), key=lambda one: one.saved_turn)
        chosen = [
            *(search for name in closing for search in self.requests.get(name, ())),
            *unsaved[:MOST_WANTED],
        ]
        self._turn += 1
        for search in chosen:
            search.unsaved, search.saved_turn = False, self._turn
        return {search.id: search.record for search in chosen}

    def order(self, problem_id: ProblemId, now: float) -> SearchOrder | None:
        """The id names the request that opened the search, so a worker forgets finds that ended unproven."""
        search = self.active[problem_id]
        if search.problem is None:
            return None
        waiters = search.searching()
        seed = next((w.record.question.seed for w in waiters if w.record.question.seed is not None), None)
        identity = encode((problem_id, search.opened_by, seed, self._generation))
        targets = tuple(dict.fromkeys(waiter.limits for waiter in waiters))
        if now >= search.advised_at + search.workers / ADVICE_A_SECOND or targets != search.advice.targets:
            best = search.best()
            seeds = [
                *(spelling for _, spelling in best),
                *(s for w in waiters for s in self._seeds(search, w)),
            ]
            search.advised_at, search.advice = (
                now,
                PlanAdvice(
                    problem_id,
                    tuple(charges for charges, _ in best),
                    tuple(dict.fromkeys(seeds))[:MOST_SEEDS],
                    targets,
                    tuple(text_digest(source)[:16] for source, _ in search.rejected),
                ),
            )
        search_id = int.from_bytes(hashlib.sha256(identity).digest()[:7])
        return SearchOrder(search_id, search.problem, seed, 0, search.advice)

    def _seeds(self, search: PlanSearch, waiter: PlanWaiter) -> Iterator[Spelling]:
        """Besides its best: the request's installed plans, and the best from its other origins."""
        nodes, within = waiter.origins[0].nodes, waiter.within
        yield from search.unchecked(within)
        for plan in waiter.record.question.installed or ():
            if plan.ranks[0] == nodes[0] and sorted(plan.ranks) == sorted(nodes):
                yield plan.source, tuple(map(nodes.index, plan.ranks))
        for other in self.requests[waiter.record.id]:
            theirs = other.waiters[waiter.record.id].origins[0].nodes
            plans = (spelling for charges, spelling in other.best() if within.admit(charges))
            for source, order in islice(plans, other is not search):
                yield source, tuple(nodes.index(theirs[place]) for place in order)
