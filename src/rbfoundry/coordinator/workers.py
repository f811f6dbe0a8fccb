"""What the scheduler knows of each worker, and the indexes that find one without a scan. Pure."""

import math
from collections.abc import Callable, Container, Iterable, Iterator
from dataclasses import dataclass, field
from enum import IntEnum
from typing import Any, NamedTuple

from msgspec.structs import replace

from rbfoundry.catalog.records import LiveJob, PrepareJob, ProblemJob, Stamp, TaskJob
from rbfoundry.cluster.messages import JobOrder, JobReport, Orders, Poll
from rbfoundry.coordinator import timing
from rbfoundry.coordinator.queues import KeyedQueue
from rbfoundry.core.problem import ProblemId

SLOW_JOB_SECONDS = 2.0
"""An awaited job has its worker to itself for this long. The next may then go beside it."""


class Seniority(IntEnum):
    """A search that moves starts again from its best protocol, so its eldest worker is the last to leave."""

    NO_SEARCH = 0
    JUNIOR = 1
    ELDEST = 2


class Reserved(IntEnum):
    """Whether a worker has just been given a job that a request waits for."""

    NO = 0
    FOR_A_BATCH = 1
    YES = 2


class Load(NamedTuple):
    """All that decides whether a ready worker gets more work. The lightest load sorts first."""

    jobs: int
    """Its tasks are not among them: like a search, a task lets other jobs start beside it."""
    lent: bool
    seniority: Seniority
    tasks: int = 0
    """One that only waits for the ledger is not among them, so that the worker can begin its next."""
    reserved: Reserved = Reserved.NO
    computing: int = 0
    """Its jobs but for those on shards, which may last for days and cost their director little."""
    others: int = 0
    """Of those, the checks, audits and the like."""
    unawaited: bool = False
    """It has a job that no request waits for."""

    @property
    def is_free(self) -> bool:
        return not (self.jobs or self.lent)

    @property
    def is_idle(self) -> bool:
        return self.is_free and not (self.seniority or self.tasks)


@dataclass(slots=True, eq=False)
class WorkerRecord:
    """One incarnation of one worker."""

    stamp: Stamp
    heard: float
    """When its last poll came. Its work and then its lease are taken away as this grows old."""
    poll: Poll | None = None
    """That poll. None while it is absent: known only from the ledger, disconnected or silent."""
    answered: float = math.inf
    """When that poll was answered, or infinite while it is held. The next should follow at once."""
    stalled_since: float = math.inf
    checked: int = 0
    """Its exhaustive checks so far, for `status`."""

    search: ProblemId | None = None
    """The problem that it searches."""
    stream: int = 0
    """Differs for each worker of that search, so that no two draw the same candidates."""
    since: float = 0.0
    """When it was given that search."""
    seniority: Seniority = Seniority.NO_SEARCH
    jobs: dict[str, JobOrder] = field(default_factory=dict)
    job_at: float = -math.inf
    """When it was last given one that a request waits for."""
    lost_with: tuple[str, tuple[str, ...]] | None = None
    """While it is absent, its machine and the jobs that it had. None if it hosted another's shard."""
    lost_hosting: tuple[str, str] | None = None
    """While it is absent, its machine and the job of another worker of which it held a large shard."""
    lent_to: str | None = None
    """The subject of the sharded check for which it has been a host since `lent_at`."""
    lent_at: float = 0.0
    brought: str | None = None
    """The subject of the shard that it arrived with, until that check has asked for its hosts."""
    last_shard: tuple[str, str] = "", ""
    """The subject and the job of the shard that it holds, or has held last."""
    born: float = -math.inf
    """When its process was seen to have started again, if it was."""

    orders: Orders = field(default_factory=Orders)
    number: int = 0
    """Names `orders`. It is 0 from its arrival until its first orders, and nothing is sent."""
    pressing: int = 0
    """Names the last orders that did more than drop jobs which it had finished. Only those end its poll."""
    is_seen: bool = False
    """Whether a plan has seen what it arrived with. It gets no work before."""
    load: Load | None = None
    """The pool that it is filed in. None unless it is ready."""
    holding: tuple[ProblemId, ...] = ()
    """The searches that it is filed as having in memory."""

    @property
    def name(self) -> str:
        return self.stamp.worker

    @property
    def is_free(self) -> bool:
        return not (self.jobs or self.lent_to)

    @property
    def address(self) -> str:
        return self.poll.shard_address if self.poll else ""

    @property
    def machine(self) -> str:
        return self.address.rpartition(":")[0]

    @property
    def shard(self) -> str:
        """The subject of the shard that it holds, if any."""
        return self.poll.shard[0] if self.poll else ""

    @property
    def shard_job(self) -> str:
        return self.last_shard[1] if self.shard else ""

    @property
    def checkpoints(self) -> dict[str, str]:
        return self.poll.checkpoints if self.poll else {}

    @property
    def is_draining(self) -> bool:
        return self.poll is not None and self.poll.draining

    @property
    def trouble(self) -> str:
        return self.poll.stalled if self.poll else ""

    def report(self, job_id: str) -> JobReport:
        """What it last said of its present try of a job."""
        report, handed = self.poll and self.poll.jobs.get(job_id), self.jobs[job_id].handed
        return report if report and report.handed == handed else JobReport(handed)

    def routine(self) -> list[bool] | None:
        """Which of its jobs are saving, if they are all batches' short jobs and none stands still."""
        saving = []
        for job_id, order in self.jobs.items():
            report = self.report(job_id)
            if not order.yields or isinstance(order.job, ProblemJob) or report.still >= timing.SILENT:
                return None
            saving.append(report.is_saving)
        return saving

    def must_hear(self, seen: int) -> bool:
        """Whether it should be answered at once, if those are the last orders that it has."""
        return self.number != 0 and not self.pressing <= seen <= self.number

    def give(self, orders: Orders, number: int) -> None:
        kept = (order for order in self.orders.jobs if order in orders.jobs or not self._is_spent(order))
        if not self.number or self.is_draining or orders != replace(self.orders, jobs=tuple(kept)):
            self.pressing = number
        self.orders, self.number = orders, number

    def _is_spent(self, order: JobOrder) -> bool:
        """Whether it is done or soon ends by itself, and a new coordinator could hear of it without harm."""
        if order.yields and isinstance(order.job, LiveJob | PrepareJob):
            return True  # The ledger's news of its end often overtakes the worker's.
        report = self.poll.jobs.get(order.job.id) if self.poll else None
        if not (report and report.done and report.handed == order.handed):
            return False
        has_effort = any(turn.effort.cpu_seconds for turn in report.turns)
        return isinstance(order.job, LiveJob | TaskJob) and not has_effort

    def is_ready(self, now: float, lateness: float = timing.LATE) -> bool:
        """One that is not keeps its orders, but nothing counts on it."""
        return self.poll is not None and not self.poll.stalled and now < self.answered + lateness


class Workers(dict[str, WorkerRecord]):
    """By name. Whoever changes a record calls `changed`. `awaited` has the jobs that requests wait for."""

    def __init__(self, awaited: Container[str], now: float) -> None:
        self.now, self.withdrawn = now, frozenset[str]()
        self.usable: dict[str, WorkerRecord] = {}
        """Those that are present and run no withdrawn build."""
        self.fit: dict[str, str] = {}
        """The machines of the usable ones that report no trouble, and do not drain."""
        self.draining: set[str] = set()
        self.ready = 0
        self.holders: dict[ProblemId, dict[str, WorkerRecord]] = {}
        self.to_visit, self.to_order = KeyedQueue[str](), KeyedQueue[str]()
        """When each must next be looked at, and those whose orders may be out of date."""
        self._awaited = awaited
        self._pools: dict[Load, dict[str, WorkerRecord]] = {}

    @property
    def lendable(self) -> int:
        """How many could host the shard of any check."""
        return len(self.usable) - len(self.draining)

    @property
    def loads(self) -> Iterable[Load]:
        """Those that some ready worker has."""
        return self._pools

    def having(
        self, suits: Callable[[Load], object], order: Callable[[Load], Any] = tuple
    ) -> Iterator[WorkerRecord]:
        """The ready workers whose load `suits`. No record may change while this is read."""
        for load in sorted(filter(suits, self._pools), key=order):
            yield from reversed(self._pools[load].values())

    def count(self, suits: Callable[[Load], object]) -> int:
        return sum(len(pool) for load, pool in self._pools.items() if suits(load))

    def changed(self, worker: WorkerRecord) -> None:
        name, poll = worker.name, worker.poll
        self.fit.pop(name, None)
        self.draining.discard(name)
        if poll and self.withdrawn.isdisjoint(poll.builds):
            self.usable[name] = worker
            if poll.draining:
                self.draining.add(name)
            elif not poll.stalled:
                self.fit[name] = worker.machine
        else:
            self.usable.pop(name, None)
        is_ready = worker.is_seen and name in self.usable and worker.is_ready(self.now)
        is_ready &= not worker.is_draining
        self._file(worker, self._load(worker) if is_ready else None)
        self._file_searches(worker, poll.holding if poll else ())
        self.to_order.advance(name, self.now)

    def stir(self, worker: WorkerRecord) -> None:
        """Have the next plan look at it."""
        self.to_visit.advance(worker.name, self.now)

    def watch(self, worker: WorkerRecord) -> None:
        """Have it looked at when the passing of time next changes what it counts for."""
        if self.to_visit.ranks.get(worker.name, math.inf) > self.now:
            moments = (
                worker.answered + timing.LATE,
                worker.answered + timing.OVERDUE_POLL,
                worker.job_at + SLOW_JOB_SECONDS,
                worker.heard + timing.SILENT,
            )
            due = min([*(at for at in moments if at >= self.now), worker.heard + timing.LEASE])
            self.to_visit.put(worker.name, max(due, math.nextafter(self.now, math.inf)))

    def _load(self, worker: WorkerRecord) -> Load:
        jobs = {name: order for name, order in worker.jobs.items() if not isinstance(order.job, TaskJob)}
        tasks = len(worker.jobs) - len(jobs) - any(worker.report(name).is_saving for name in worker.jobs)
        load = Load(len(jobs), worker.lent_to is not None, worker.seniority, tasks)
        if not jobs:
            return load
        computing = [order.job for name, order in jobs.items() if worker.report(name).phase != "sharded"]
        recent = jobs.values() if self.now < worker.job_at + SLOW_JOB_SECONDS else ()
        claims = (Reserved.FOR_A_BATCH if one.yields else Reserved.YES for one in recent if one.awaited)
        return Load(
            *load[:4],
            max(claims, default=Reserved.NO),
            len(computing),
            sum(not (job.id in self._awaited or isinstance(job, ProblemJob)) for job in computing),
            any(name not in self._awaited for name in jobs),
        )

    def _file(self, worker: WorkerRecord, load: Load | None) -> None:
        if load != worker.load:
            if worker.load is not None:
                _remove(self._pools, worker.load, worker)
            if load is not None:
                self._pools.setdefault(load, {})[worker.name] = worker
            self.ready += (load is not None) - (worker.load is not None)
            worker.load = load

    def _file_searches(self, worker: WorkerRecord, holding: tuple[ProblemId, ...]) -> None:
        if holding != worker.holding:
            for problem_id in set(worker.holding):
                _remove(self.holders, problem_id, worker)
            for problem_id in holding:
                self.holders.setdefault(problem_id, {})[worker.name] = worker
            worker.holding = holding


def _remove(index: dict[Any, dict[str, WorkerRecord]], key: object, worker: WorkerRecord) -> None:
    del index[key][worker.name]
    if not index[key]:
        del index[key]
