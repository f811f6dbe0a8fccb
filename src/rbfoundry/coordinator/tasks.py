"""Groups all that the workers do into tasks, each with an id that `cancel` takes. Pure.

The list is made from the workers' orders and not from the queue, so no work can be missing from it.
"""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import islice
from typing import Any, get_args

from rbfoundry import api
from rbfoundry.catalog import records as r
from rbfoundry.coordinator.backlog import Backlog
from rbfoundry.coordinator.loans import Loans
from rbfoundry.coordinator.search import Search
from rbfoundry.coordinator.searches import Searches
from rbfoundry.coordinator.seat import Seat
from rbfoundry.core.problem import Problem, ProblemId, is_on_network

MOST_QUEUED = 1000
"""Live runs and repeated proofs that can be cancelled before they start. They start in this order."""
_ACTIVITIES: dict[type[r.Job], api.Activity] = {
    r.ProveJob: "proving",
    r.ReproveJob: "proving",
    r.PlanJob: "proving",
    r.PriceJob: "pricing",
    r.ResizeJob: "resizing",
    r.PolishJob: "shortening",
    r.LiveJob: "running live",
    r.PlansLiveJob: "running live",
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
    def __init__(self, seats: Iterable[Seat], searches: Searches, backlog: Backlog, loans: Loans) -> None:
        self._searches, self._networks, self._backlog = searches.active, searches.networks, backlog
        self._run_for = {
            job_id: search.problem for search in searches.active.values() for job_id in search.needs.live
        }
        self._entries: dict[tuple[api.TaskKind, str], _Entry] = {}
        self._by_problem: dict[ProblemId, _Entry] = {}
        queued = (
            job.id
            for job in (*backlog.derived.values(), *backlog.jobs.values())
            if isinstance(job, r.LiveJob | r.ReproveJob)
        )
        waiting = r.BACKGROUND_AUDIT, *searches.subjects(), *islice(queued, MOST_QUEUED)
        self.subjects = {r.task_id(subject): subject for subject in waiting}
        """By the id of background work, what the ledger must be told to cancel it.

        Work that was listed a moment ago may have given way to a request, so it need not have a worker.
        """
        self.jobs: dict[str, r.AnyJob] = {}
        """All that the workers hold."""
        self._progress: dict[str, dict[str, Any]] = {}
        for seat in seats:
            worker = seat.stamp.worker
            if seat.search and is_on_network(seat.search):
                self._of_network(seat.search).workers["searching"].add(worker)
            elif seat.search:
                self._of_problem(Problem.named(seat.search)).workers["searching"].add(worker)
            for job_id, order in seat.jobs.items():
                self.jobs[job_id], entry = order.job, self._of_job(order.job)
                entry.workers[_ACTIVITIES[type(order.job)]].add(worker)
                if progress := seat.report(job_id).progress:
                    self._progress[job_id] = {"id": entry.id, **progress}
            if job := backlog.get(loans.job_served_by(seat)):
                self._of_job(job).workers["holding shards"].add(worker)

    def listed(self) -> tuple[api.Task, ...]:
        """Those with the most workers first."""
        tasks = (entry.task() for entry in self._entries.values())
        return tuple(sorted(tasks, key=lambda task: (-sum(task.workers.values()), task.id)))

    def on_shards(self) -> tuple[dict[str, Any], ...]:
        return tuple(self._progress.values())

    def proving(self) -> dict[ProblemId, str]:
        """For each problem that has a find being proved, the id of its background work."""
        ids = (job.problem.id for job in self.jobs.values() if isinstance(job, r.ProveJob))
        return {one: r.task_id(self._searches[one].subject) for one in ids if one in self._searches}

    def _of_job(self, job: r.AnyJob) -> _Entry:
        match job:
            case r.CheckJob(question=question):
                about = f"n={question.n}, {' or '.join(question.faults)}"
                origin = f", from {question.ranks[0]}" if question.ranks else ""
                entry = _Entry(job.id, "check", about + origin, job.engineer)
            case r.AuditJob() if r.is_background(job):
                entry = self._background(r.BACKGROUND_AUDIT, "the ledger, while the cluster is idle")
            case r.AuditJob():
                entry = _Entry(job.audit, "audit", "the ledger", self._backlog.auditor(job.audit))
            case r.LiveJob() if job.id in self._run_for:
                return self._of_problem(self._run_for[job.id])
            case r.LiveJob():
                entry = self._background(job.id, f"{_in_words((job.model,))}, key {job.key[:12]}")
            case r.PlansLiveJob() if job.id in self._backlog.owners:
                entry = _Entry(
                    job.request, "request", _plan_in_words(job.problem), self._backlog.owners[job.id]
                )
            case r.PlansLiveJob():
                entry = self._background(job.id, _plan_in_words(job.problem))
            case r.ReproveJob():
                entry = self._background(
                    job.id, _plan_in_words(job.plan) if job.plan else _in_words(job.models)
                )
            case r.PriceJob() | r.PlanJob():
                return self._of_network(job.problem_id)
            case _:
                return self._of_problem(job.problem)
        return self._entries.setdefault((entry.kind, entry.id), entry)

    def _of_problem(self, problem: Problem) -> _Entry:
        """All its requests share its work, which is listed under the eldest."""
        if (problem_id := problem.id) not in self._by_problem:
            search = self._searches.get(problem_id) or Search(problem)
            about = _in_words(problem.thresholds)
            resized = f"{_faults(problem.thresholds)}, at the sizes that nobody has had searched"
            entry = self._background(search.subject, about if search.subject == problem_id else resized)
            if search.waiters:
                eldest = next(iter(search.waiters.values())).record
                shared = f", for {len(search.waiters):,} requests" * (len(search.waiters) > 1)
                entry = _Entry(eldest.id, "request", about + shared, eldest.engineer)
            self._by_problem[problem_id] = self._entries.setdefault((entry.kind, entry.id), entry)
        return self._by_problem[problem_id]

    def _of_network(self, problem_id: ProblemId) -> _Entry:
        """Work whose request has just closed is stopped by the next plan, and is listed under no task."""
        search = self._networks.active.get(problem_id)
        if search is None or not search.waiters:
            return _Entry("", "request", "")
        eldest = next(iter(search.waiters.values())).record
        about = f"n={eldest.question.n}, {' or '.join(eldest.question.faults)}, on a network"
        return self._entries.setdefault(
            ("request", eldest.id), _Entry(eldest.id, "request", about, eldest.engineer)
        )

    def _background(self, subject: str, about: str) -> _Entry:
        self.subjects[name := r.task_id(subject)] = subject
        return _Entry(name, r.background_kind(subject), about)


def _plan_in_words(problem: Problem) -> str:
    return f"n={problem.n}, {' or '.join(problem.faults)}, from {problem.ranks[0]}"


def _in_words(models: r.Models) -> str:
    return f"n={models[0].n}, {_faults(models)}"


def _faults(models: r.Models) -> str:
    return " or ".join(model.fault for model in models)
