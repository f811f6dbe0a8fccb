"""What the scheduler is doing, for `status`, the console and the progress of requests. Pure.

It looks at every worker and request, so it is made in steps, between which the scheduler goes on.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator
from itertools import islice
from typing import Any

from rbfoundry.api import WorkerStatus
from rbfoundry.catalog.records import AuditJob, PrepareJob, TaskJob, is_background
from rbfoundry.cluster.messages import Overview
from rbfoundry.coordinator import timing
from rbfoundry.coordinator.activities import Tasks
from rbfoundry.coordinator.leases import Unused
from rbfoundry.coordinator.networks.groups import Groups
from rbfoundry.coordinator.phases import Phase
from rbfoundry.coordinator.scheduler import Scheduler
from rbfoundry.coordinator.sizes.search import SUSPECT_LOSSES, Search
from rbfoundry.coordinator.slices import Steps
from rbfoundry.coordinator.workers import WorkerRecord
from rbfoundry.core.problem import ProblemId

MOST_SHOWN, MOST_WARNINGS = 1000, 5
_UNUSED: dict[Unused, str] = {
    "silent": "are silent and get no work: they may be paused or cut off",
    "wrong ledger": "use another ledger and get no work: correct their --replicas",
    "old release": "run an earlier release and get no work: upgrade them",
}
_NO_WORKER = "no worker can take it: see `rbfoundry status`"
_BARRED = (
    "1 worker runs a withdrawn build and gets no work: upgrade it",
    "{} workers run a withdrawn build and get no work: upgrade them",
)


def overview(scheduler: Scheduler, now: float) -> Steps[Overview]:
    searches, backlog = scheduler.searches, scheduler.backlog
    present = [worker for worker in scheduler.workers.values() if worker.poll]
    barred, tasks = (
        len(present) - len(scheduler.workers.usable),
        Tasks(searches, backlog, scheduler.reservations, scheduler.hosting),
    )
    listed, running, staffed = list[WorkerStatus](), dict[str, dict[str, Any]](), dict[str, Search]()
    for worker in present:
        if search := searches.active.get(worker.search) if worker.search else None:
            staffed[search.id] = search
        listed.append(
            _status(worker, _doing(worker, search, searches.groups, bool(tasks.hosted_by(worker))), now)
        )
        running |= {job_id: worker.report(job_id).shown() for job_id in worker.jobs}
        tasks.add(worker)
        yield
    listed += [_status(worker, why, now) for why, worker in scheduler.leases.unused.values()]
    yield from tasks.add_background()

    delays = scheduler.placing.delays(now)
    warnings = [_BARRED[barred > 1].format(barred)] if barred else []
    warnings += _worker_warnings(scheduler, present, now)
    warnings += [f"{_named(job)} is held up: {why}" for job, why in islice(delays.items(), MOST_WARNINGS)]
    warnings += [
        f"{search.losses} workers in a row died searching {search.id}, so it gets only one"
        for search in staffed.values()
        if search.losses >= SUSPECT_LOSSES and not search.error
    ]
    failing = {
        search.id: f"the search of {search.id} has failed with {search.error}"
        for search in searches.active.values()
        if now < search.failed_at + timing.LEASE
    }
    warnings += islice(failing.values(), MOST_WARNINGS)
    staff = {name: search.workers for name, search in staffed.items() if search.workers}
    closing, held_up = yield from _of_requests(scheduler, delays, failing, staff)
    for job in backlog.stored.values() if delays or not scheduler.workers.fit else ():
        if isinstance(job, PrepareJob) and (job.id in delays or not scheduler.workers.fit):
            held_up[f"batch/{job.batch}"] = delays.get(job.id, _NO_WORKER)
    shown = yield from tasks.listed()
    audits = (job.id for job in tasks.jobs.values() if isinstance(job, AuditJob) and not is_background(job))
    asked, improved = {*backlog.stored, *backlog.owners, *audits}, len(staffed.keys() - searches.needed)
    on_networks = sum(len(line.owed) + line.turns for line in searches.groups.lines.values())
    return Overview(
        searching=staff,
        confirming=frozenset(closing[-MOST_SHOWN:]),
        running=running,
        workers=tuple(listed),
        searches=len(searches.needed) + on_networks + improved,
        jobs=sum(not name.startswith("task/") for name in asked | tasks.jobs.keys()),
        barred=0 < barred == len(present),
        warnings=tuple(warnings),
        delays=dict(islice((held_up | delays).items(), MOST_SHOWN)),
        fit=frozenset(scheduler.workers.fit),
        background=len(tasks.jobs.keys() - asked) + improved,
        tasks=shown,
        on_shards=tasks.on_shards(),
        proving=tasks.proving,
    )


def _of_requests(
    scheduler: Scheduler, delays: dict[str, str], failing: dict[ProblemId, str], staff: dict[str, int]
) -> Steps[tuple[list[str], dict[str, str]]]:
    """Those that need no more search, and why any are held up. Adds requests on networks to `staff`."""
    searches, backlog, closing = scheduler.searches, scheduler.backlog, list[str]()
    held_up, names = dict[str, str](), list[str]()
    for search in [search for search in searches.active.values() if search.waiters]:
        names.append(search.id)
        if search.is_closing and len(closing) < MOST_SHOWN:
            latest = islice(reversed(search.waiters.items()), MOST_SHOWN)
            closing += [name for name, waiter in latest if waiter.phase > Phase.SEARCHING]
        if search.is_closing and (entry := search.long_proof()):
            held_up[search.id] = f"a find of {entry.cost:,} messages is being proved, which takes long"
        yield
    for group in [one for one in searches.groups.open.values() if one.tasks or one.phase > Phase.SEARCHING]:
        name = f"request/{group.record.id}"
        if workers := sum(any(part.cpu_seconds for part in job.parts) for job in group.tasks.values()):
            staff[name] = workers
        if group.phase > Phase.SEARCHING and group.is_priced:
            closing.append(group.record.id)
            if proof := searches.groups.long_proof(group):
                held_up[name] = f"a plan at a price of {proof.costs[0]:,} is being proved, which takes long"
        yield
    held_up |= {name: why for name, why in failing.items() if name in names}
    for job_id, why in delays.items():
        sources = backlog.sources(job_id) if job_id in backlog.owners else ()
        held_up |= dict.fromkeys(sources, f"{_named(job_id)} is held up: {why}")
    if not scheduler.workers.fit:
        others = (name for name, request in reversed(searches.requests.items()) if not searches.of(request))
        held_up |= dict.fromkeys(
            [*names, *(f"request/{name}" for name in islice(others, MOST_SHOWN))], _NO_WORKER
        )
    return closing, held_up


def _worker_warnings(scheduler: Scheduler, present: list[WorkerRecord], now: float) -> Iterator[str]:
    if not present:
        yield "no worker is connected, so requests queue: start one with `rbfoundry worker`"
    if draining := [worker.name for worker in present if worker.is_draining]:
        yield f"{_some(draining)} drain, because of a file named drain in their folder or `up --workers`"
    for reason, warning in _UNUSED.items():
        if names := [name for name, (why, _) in scheduler.leases.unused.items() if why == reason]:
            yield f"{_some(names)} {warning}"
    if scheduler.reservations.lacks_workers and (absent := scheduler.roster.absent):
        yield (
            f"a sharded check waits for {_some(absent)}. If they are gone for good, "
            'read "Draining workers" in docs/deploy.md'
        )
    troubled: defaultdict[str, list[str]] = defaultdict(list)
    for worker in present:
        if now >= worker.stalled_since + timing.OVERDUE_POLL and worker.trouble:
            troubled[worker.trouble].append(worker.name)
    for trouble, names in troubled.items():
        yield f"{_some(names)} get no work. Each says that {trouble}"


def _status(worker: WorkerRecord, doing: str, now: float) -> WorkerStatus:
    silent = max(0.0, now - worker.heard)
    return WorkerStatus(worker.name, doing, worker.stamp.epoch, silent, worker.checked, worker.address)


def _some(workers: Collection[str]) -> str:
    more = f" and {len(workers) - 3} more" if len(workers) > 3 else ""
    return f"the workers {', '.join(sorted(workers)[:3])}{more}"


def _named(job_id: str) -> str:
    kind, _, rest = job_id.partition("/")
    if not rest:
        return f"check {job_id}"
    if kind == "task":
        return f"the search for request {rest.rpartition('/')[0]}"
    return f"the live run of {rest[:12]}" if kind == "live" else f"the job {job_id[:80]}"


def _doing(worker: WorkerRecord, search: Search | None, groups: Groups, is_host: bool) -> str:
    tasks = [f"search {search.title}"] if search else []
    for job in (order.job for order in worker.jobs.values()):
        if isinstance(job, TaskJob) and (group := groups.open.get(job.request)):
            question, origin = group.record.question, group.stakes[job.parts[0].problem_id].origins[0]
            tasks.append(f"search {'+'.join(question.faults)} at n={question.n} from {origin.name}")
        else:
            tasks.append(type(job).__name__.removesuffix("Job").lower())
    tasks += ["shard"] if is_host else []
    if worker.is_draining:
        return ", ".join([*tasks, "draining"]) if tasks else "drained"
    return ", ".join(tasks) or "idle"
