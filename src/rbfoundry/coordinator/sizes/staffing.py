"""Which worker searches which problem. Pure. It follows the numbers of shares.py with the fewest moves."""

from collections.abc import Iterator
from itertools import islice

from msgspec.structs import replace

from rbfoundry.cluster.messages import SearchOrder
from rbfoundry.coordinator.searches import Searches
from rbfoundry.coordinator.shares import Shares
from rbfoundry.coordinator.workers import Load, Seniority, WorkerRecord, Workers
from rbfoundry.core.problem import ProblemId


class Staffing:
    def __init__(self, workers: Workers, searches: Searches, shares: Shares, first_stream: int) -> None:
        self._workers, self._searches, self._shares = workers, searches, shares
        self._first_stream = first_stream
        self._staff: dict[ProblemId, dict[str, WorkerRecord]] = {}
        """The ready workers of each search, eldest first."""
        self._orders: dict[ProblemId, SearchOrder | None] = {}

    def review(self, worker: WorkerRecord) -> None:
        """A worker that is not ready keeps its search, but another takes its place."""
        if not worker.number and worker.load and worker.search is None:
            for problem_id in filter(self._shares.resume, worker.holding[-1:]):
                self._assign(worker, problem_id)
        if worker.is_draining or worker.search not in self._shares.claims:
            self.release(worker)
        elif worker.load is None:
            self._strike(worker)
        elif worker.search and not worker.seniority:
            self._enlist(worker, worker.search)

    def release(self, worker: WorkerRecord) -> None:
        if worker.search:
            self._strike(worker)
            worker.search = None
            self._workers.changed(worker)

    def least_missed(self, size: int) -> Iterator[WorkerRecord]:
        """The worker whose search would be the next to lose one, when `size` may search."""
        problem_id = self._shares.shrink(size)
        staff = self._staff.get(problem_id, {}) if problem_id else {}
        return islice((worker for worker in reversed(staff.values()) if worker.load and worker.is_free), 1)

    def follow_shares(self) -> None:
        """A worker stays where it is, or returns to a search that it has in memory."""
        workers, changed = self._workers, self._shares.changed
        for line in [
            name for name in changed if name in self._searches.groups.lines or name not in self._shares.claims
        ]:
            if line not in self._staff and line not in self._searches.active:
                del changed[line]
        for problem_id in list(changed):
            if (surplus := -self._lack(problem_id)) > 0:
                newest = reversed(self._staff[problem_id].values())
                for worker in sorted(newest, key=lambda one: (one.seniority, one.is_free))[:surplus]:
                    self.release(worker)
        unneeded = max(0, workers.count(_is_idle) - sum(map(self._lack, changed)))
        burdened = workers.having(
            lambda load: load.seniority is Seniority.JUNIOR and (load.tasks or not load.is_free)
        )
        for worker in list(islice(burdened, unneeded)):
            self.release(worker)
        for problem_id in list(changed):
            held = (
                one for one in workers.holders.get(problem_id, {}).values() if one.load and _is_idle(one.load)
            )
            for worker in list(islice(held, self._lack(problem_id))):
                self._assign(worker, problem_id)
        for problem_id in list(changed):
            for worker in list(
                islice(workers.having(lambda load: not load.seniority), self._lack(problem_id))
            ):
                self._assign(worker, problem_id)
            self._searches.staff(problem_id, self._shares.given[problem_id])
        changed.clear()

    def advise(self, problem_id: ProblemId) -> None:
        """Pass on to its workers what a search has learned."""
        if (
            problem_id in self._orders
            and (order := self._searches.order(problem_id)) != self._orders[problem_id]
        ):
            self._orders[problem_id] = order
            for name in self._staff[problem_id]:
                self._workers.to_order.advance(name, self._workers.now)

    def order(self, worker: WorkerRecord) -> SearchOrder | None:
        if worker.search is None:
            return None
        if worker.search not in self._staff:
            return worker.orders.search
        if worker.search not in self._orders:
            self._orders[worker.search] = self._searches.order(worker.search)
        common = self._orders[worker.search]
        return common and replace(common, stream=worker.stream, has_rival=worker.stream > self._first_stream)

    def _lack(self, problem_id: ProblemId) -> int:
        return self._shares.given[problem_id] - len(self._staff.get(problem_id, ()))

    def _assign(self, worker: WorkerRecord, problem_id: ProblemId) -> None:
        search = self._searches.active[problem_id]
        worker.search, worker.stream = problem_id, self._first_stream + search.streams
        worker.since = self._workers.now
        search.streams += 1
        self._enlist(worker, problem_id)

    def _enlist(self, worker: WorkerRecord, problem_id: ProblemId) -> None:
        staff = self._staff.setdefault(problem_id, {})
        staff[worker.name], self._shares.changed[problem_id] = worker, None
        self._promote(worker, Seniority.JUNIOR if len(staff) > 1 else Seniority.ELDEST)

    def _strike(self, worker: WorkerRecord) -> None:
        if worker.search and worker.seniority:
            staff, self._shares.changed[worker.search] = self._staff[worker.search], None
            del staff[worker.name]
            if not staff:
                del self._staff[worker.search]
                self._orders.pop(worker.search, None)
            elif worker.seniority is Seniority.ELDEST:
                self._promote(next(iter(staff.values())), Seniority.ELDEST)
            self._promote(worker, Seniority.NO_SEARCH)

    def _promote(self, worker: WorkerRecord, seniority: Seniority) -> None:
        worker.seniority = seniority
        self._workers.changed(worker)


def _is_idle(load: Load) -> bool:
    return load.is_idle
