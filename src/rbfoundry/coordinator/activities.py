"""Groups all that the workers do into tasks, each with an id that `cancel` takes. Pure.

The list is made from the workers' orders and shards, so no work can be missing from it. Work for the atlas
is also listed while it waits, since cancelling one such task would otherwise only bring up the next.
"""

from collections import defaultdict
from dataclasses import dataclass, field
from typing import Any, get_args

from rbfoundry import api
from rbfoundry.catalog import records as r
from rbfoundry.coordinator.backlog import Backlog
from rbfoundry.coordinator.hosting import Hosting
from rbfoundry.coordinator.networks.origins import OriginSearch
from rbfoundry.coordinator.reservations import Reservations
from rbfoundry.coordinator.searches import Searches
from rbfoundry.coordinator.sizes.search import Search
from rbfoundry.coordinator.slices import Steps
from rbfoundry.coordinator.workers import WorkerRecord
from rbfoundry.core.problem import Problem, ProblemId

_PRACTICE = "the origins of recent batches, for better shapes and to finish their proofs"
_ACTIVITIES: dict[type[r.Job], api.Activity] = {
    r.ProveJob: "proving",
    r.ReproveJob: "proving",
    r.OffersJob: "proving",
    r.PrepareJob: "preparing",
    r.TaskJob: "searching",
    r.ResizeJob: "resizing",
    r.PolishJob: "shortening",
    r.LiveJob: "running live",
    r.CheckJob: "checking",
    r.AuditJob: "auditing",
}


@dataclass(slots=True)
class _Entry:
    id: str
    kind: api.TaskKind
    about: str
    engineer: str | None = None
    workers: defaultdict[api.Activity, set[str]] = field(default_factory=lambda: defaultdict(set))

    def task(self) -> api.Task:
        counts = {what: len(self.workers[what]) for what in get_args(api.Activity) if what in self.workers}
        return api.Task(self.id, self.kind, self.about, self.engineer, counts)


class Tasks:
    def __init__(
        self, searches: Searches, backlog: Backlog, reservations: Reservations, hosting: Hosting
    ) -> None:
        self._searches, self._backlog, self._reservations = searches, backlog, reservations
        self._hosting = hosting
        self._entries: dict[tuple[api.TaskKind, str], _Entry] = {}
        self._by_problem: dict[ProblemId, _Entry] = {}
        self.proving: dict[ProblemId, str] = {}
        """For each problem that has a find being proved, the id of its background work."""
        self.jobs: dict[str, r.AnyJob] = {}
        """All that the workers hold."""
        self._progress: dict[str, dict[str, Any]] = {}

    def add(self, worker: WorkerRecord) -> None:
        if worker.search:
            self._of_problem(worker.search).workers["searching"].add(worker.name)
        for job_id, order in worker.jobs.items():
            job = self.jobs[job_id] = order.job
            entry = self._of_job(job)
            only_prices = isinstance(job, r.TaskJob) and not any(part.cpu_seconds for part in job.parts)
            entry.workers["pricing" if only_prices else _ACTIVITIES[type(job)]].add(worker.name)
            if progress := worker.report(job_id).progress:
                self._progress[job_id] = {"id": entry.id, **progress}
            if isinstance(job, r.ProveJob) and (own := self._searches.active.get(job.problem_id)):
                self.proving[own.id] = r.task_id(own.subject)
        for owner in self.hosted_by(worker):
            entry = (
                self._of_problem(owner.id, owner)
                if isinstance(owner, Search | OriginSearch)
                else self._of_job(owner)
            )
            entry.workers["holding shards"].add(worker.name)

    def hosted_by(self, worker: WorkerRecord) -> list[r.AnyJob | Search | OriginSearch]:
        """The owners of the shard that it holds, and of the one for which it is reserved."""
        jobs = filter(None, {worker.shard_job, self._reservations.job_served_by(worker)})
        return [owner for owner in map(self._hosting.owner, jobs) if owner is not None]

    def add_background(self) -> Steps[None]:
        """The work for the atlas that is wanted, whether or not it has a worker."""
        for family in list(self._searches.atlas.families.values()):
            for search in family.searches.values():
                if not search.waiters and self._backlog.has_wants(search.id):
                    self._of_problem(search.id)
            yield

    def listed(self) -> Steps[tuple[api.Task, ...]]:
        """Those with the most workers first."""
        tasks = []
        for entry in self._entries.values():
            tasks.append(entry.task())
            yield
        return tuple(sorted(tasks, key=lambda task: (-sum(task.workers.values()), task.id)))

    def on_shards(self) -> tuple[dict[str, Any], ...]:
        return tuple(self._progress.values())

    def _of_job(self, job: r.AnyJob) -> _Entry:
        wanted_by = self._backlog.sources(job.id)
        match job:
            case r.CheckJob(question=question):
                about = f"n={question.n}, {' or '.join(question.faults)}"
                origin = f", from {question.ranks[0]}" if question.ranks else ""
                entry = _Entry(job.id, "check", about + origin, job.engineer)
            case r.AuditJob() if r.is_background(job):
                entry = self._background(r.BACKGROUND_AUDIT, "the ledger, while the cluster is idle")
            case r.TaskJob() if r.is_background(job):
                entry = self._background(r.PRACTICE, _PRACTICE)
            case r.AuditJob():
                entry = _Entry(job.audit, "audit", "the ledger", self._backlog.auditor(job.audit))
            case r.LiveJob() if wanted_by and job.problem.is_threshold:
                return self._of_problem(ProblemId(wanted_by[0]))
            case r.LiveJob() | r.TaskJob() if wanted_by:
                entry = _on_network(self._searches.requests[wanted_by[0].removeprefix("request/")].record)
            case r.PrepareJob():
                entry = _Entry(job.batch, "batch", "its questions on networks", job.engineer)
            case r.OffersJob():
                entry = _Entry(
                    job.request, "request", "its offered protocols", self._backlog.owners.get(job.id)
                )
            case r.LiveJob():
                what = f"the plans of {job.request}" if job.request else f"key {job.key[:12]}"
                entry = self._background(job.id, f"{_in_words(job.problem)}, {what}")
            case r.ReproveJob():
                origin = f", from {job.problem.ranks[0]}" if job.problem.ranks else ""
                entry = self._background(job.id, _in_words(job.problem) + origin)
            case r.TaskJob():
                return _Entry("", "request", "")
            case _:
                return self._of_problem(job.problem_id)
        return self._entries.setdefault((entry.kind, entry.id), entry)

    def _of_problem(self, problem_id: ProblemId, inactive: Search | OriginSearch | None = None) -> _Entry:
        """All its requests share its work, which is listed under the eldest.

        Work whose search has just ended is stopped by the next plan, and is listed under no task.
        """
        if problem_id not in self._by_problem:
            groups = self._searches.groups
            search = self._searches.active.get(problem_id) or groups.searches.get(problem_id) or inactive
            if isinstance(search, Search):
                about = _in_words(search.problem)
                resized = f"{' or '.join(search.problem.faults)}, at the sizes that nobody has had searched"
                entry = self._background(search.subject, about if search.subject == problem_id else resized)
                if eldest := next((waiter.record for waiter in search.waiters.values()), None):
                    shared = f", for {len(search.waiters):,} requests" * (len(search.waiters) > 1)
                    entry = _Entry(eldest.id, "request", about + shared, eldest.engineer)
            elif search and search.stakes:
                entry = _on_network(groups.open[next(iter(search.stakes))].record)
            elif search and search.aims:
                entry = self._background(r.PRACTICE, _PRACTICE)
            else:
                return _Entry("", "request", "")
            self._by_problem[problem_id] = self._entries.setdefault((entry.kind, entry.id), entry)
        return self._by_problem[problem_id]

    def _background(self, subject: str, about: str) -> _Entry:
        return _Entry(r.task_id(subject), r.background_kind(subject), about)


def _on_network(record: r.RequestRecord) -> _Entry:
    about = f"n={record.question.n}, {' or '.join(record.question.faults)}, on a network"
    return _Entry(record.id, "request", about, record.engineer)


def _in_words(problem: Problem) -> str:
    return f"n={problem.n}, {' or '.join(problem.faults)}"
