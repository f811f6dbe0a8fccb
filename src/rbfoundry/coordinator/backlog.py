"""The open jobs, and the order in which those that wait for a worker should start. Pure; knows no worker.

Jobs stand in lanes. Each engineer has one for what their requests wait for and one for their checks. So has
each audit, and so have the proofs to redo and the live runs that follow their answers. A lane with nothing
running goes before the rest, and among those the one that was served longest ago. So the head of a lane waits
for at most one job of each other.

Audits are cut into ranges here, as workers become free, so the ledger stores only how far each has got.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from enum import Enum, auto
from itertools import count
from operator import itemgetter
from typing import NamedTuple

from rbfoundry.api import Audit
from rbfoundry.catalog import records as r
from rbfoundry.catalog.commands import Changes
from rbfoundry.coordinator.queues import KeyedQueue

AUDIT_RANGE = 64


class Kind(Enum):
    AWAITED = auto()
    TASK = auto()
    """Only a task that was lost waits here, since the others are cut for the workers that take them."""
    CHECK = auto()
    """Also the proofs to redo, which are in nobody's name."""
    AUDIT = auto()
    RUN = auto()
    """The live runs that follow their answers."""
    ATLAS = auto()
    POLISH = auto()
    IDLE = auto()


class Want(NamedTuple):
    """A job that a search or a request needs. It takes its `owner`'s turn, unless nobody waits for it.

    Jobs that are `closing` a request go first in their lane. The `bulk` ones of batches have another.
    """

    job: r.AnyJob
    owner: str | None = None
    closing: bool = False
    bulk: bool = False


@dataclass(slots=True, eq=False)
class Lane:
    kind: Kind
    name: str
    is_bulk: bool = False
    waiting: KeyedQueue[str] = field(default_factory=KeyedQueue)
    running: dict[str, None] = field(default_factory=dict)


@dataclass(slots=True)
class _Entry:
    job: r.AnyJob
    number: int
    lane: Lane | None = None
    is_running: bool = False
    is_bulk: bool = False


@dataclass(slots=True)
class _Cutter:
    audit: Audit
    next: int = 0


class Backlog:
    """`stored` are the ledger's jobs, and `owners` the engineers who wait for any job."""

    def __init__(self) -> None:
        self.stored: dict[str, r.AnyJob] = {}
        self.stored_at: dict[str, float] = {}
        self.owners: dict[str, str] = {}
        self.runs: dict[str, None] = {}
        self.changed = KeyedQueue[str]()
        """The jobs that have ended or changed, for the caller to take."""
        self._entries: dict[str, _Entry] = {}
        self._wants: dict[str, dict[str, Want]] = {}
        """By job, and then by who wants it."""
        self._wanted_by: dict[str, list[str]] = {}
        self._lanes: dict[Kind, dict[str, Lane]] = {kind: {} for kind in Kind}
        self._resting = KeyedQueue[str]()
        self._audits: dict[str, _Cutter] = {}
        self._withdrawals = 0
        """Each begins the open audits again. Their ranges get new ids, so no worker goes on from midway."""
        self._served: dict[tuple[Kind, str], int] = {}
        self._numbers = count(1)

    # What goes in

    def update(self, changes: Changes, now: float) -> None:
        audits = changes.audits
        if changes.fresh or self._withdrawals != len(changes.withdrawn):
            audits = (
                {} if changes.fresh else {name: one.audit for name, one in self._audits.items()}
            ) | audits
            self._withdrawals = len(changes.withdrawn)
            for name in list(self._audits):
                self._end_audit(name)
        gone: dict[str, r.AnyJob | None] = dict.fromkeys(self.stored if changes.fresh else ())
        for job_id, job in (gone | changes.jobs).items():
            if job is None:
                self.stored.pop(job_id, None)
                self.stored_at.pop(job_id, None)
            else:
                self.stored[job_id] = job
                self.stored_at.setdefault(job_id, now)
            self._file(job_id)
        for audit in audits.values():
            known = self._audits[audit.id].audit if audit.id in self._audits else None
            if audit.done or (known and audit.audited < known.audited):
                self._end_audit(audit.id)
            if not audit.done and known != audit:
                self._audits.setdefault(audit.id, _Cutter(audit)).audit = audit
                self._cut(audit.id)

    def want(self, source: str, wants: Iterable[Want]) -> None:
        """These take the place of all that `source` has wanted."""
        by_job = {want.job.id: want for want in wants}
        for job_id in self._wanted_by.pop(source, ()):
            if job_id not in by_job and self._wants.get(job_id, {}).pop(source, None) is not None:
                self._file(job_id)
        for job_id, want in by_job.items():
            if self._wants.setdefault(job_id, {}).get(source) != want:
                self._wants[job_id][source] = want
                self._file(job_id)
        if by_job:
            self._wanted_by[source] = list(by_job)

    def finish(self, job_id: str) -> None:
        """A job that is not stored is done."""
        self._wants.pop(job_id, None)
        self._file(job_id)

    def start(self, job_id: str) -> None:
        entry = self._entries[job_id]
        if entry.lane:
            self._served[entry.lane.kind, entry.lane.name] = next(self._numbers)
        self.count_on(job_id, True)

    def count_on(self, job_id: str, is_running: bool) -> None:
        """One that does not run returns to the place that it had."""
        if (entry := self._entries.get(job_id)) and entry.is_running != is_running:
            entry.is_running = is_running
            self._file(job_id)
            if isinstance(entry.job, r.AuditJob):
                self._cut(entry.job.audit)

    def rest(self, job_id: str, until: float) -> None:
        """Let the jobs behind it pass."""
        self._resting.put(job_id, until)
        self._file(job_id)

    def wake(self, now: float) -> Iterator[None]:
        return map(self._file, self._resting.take(now))

    # What comes out

    def get(self, job_id: str) -> r.AnyJob | None:
        return self._entries[job_id].job if job_id in self._entries else None

    def is_bulk(self, job_id: str) -> bool:
        """Whether only batches wait for it."""
        return job_id in self._entries and self._entries[job_id].is_bulk

    def sources(self, job_id: str) -> list[str]:
        return list(self._wants.get(job_id, ()))

    def has_wants(self, source: str) -> bool:
        return any(source in self._wants.get(job_id, ()) for job_id in self._wanted_by.get(source, ()))

    def auditor(self, audit_id: str) -> str | None:
        return self._audits[audit_id].audit.engineer if audit_id in self._audits else None

    def is_open(self, job: r.AnyJob) -> bool:
        current = self.get(job.id)
        if isinstance(job, r.LiveJob) and isinstance(current, r.LiveJob):
            return job.attempt == current.attempt  # Several texts may share its key.
        return current == job

    def lanes(self, *kinds: Kind) -> list[Lane]:
        return [lane for kind in kinds for lane in self._lanes[kind].values()]

    def running(self, *kinds: Kind) -> int:
        return sum(len(lane.running) for lane in self.lanes(*kinds))

    def waiting(self, kind: Kind) -> int:
        return sum(len(lane.waiting) for lane in self.lanes(kind))

    def turn(self, lane: Lane) -> tuple[bool, int, int, object]:
        """The lane with the least goes next."""
        served = self._served.get((lane.kind, lane.name), 0)
        return lane.is_bulk or bool(lane.running), len(lane.running), served, lane.waiting.lowest

    # Filing

    def _file(self, job_id: str) -> None:
        """Put a job where it now belongs."""
        wants, entry = list(self._wants.get(job_id, {}).values()), self._entries.get(job_id)
        job = wants[0].job if wants else self.stored.get(job_id)
        owners = [(want.bulk, want.owner) for want in wants if want.owner is not None]
        owners += [(True, job.engineer)] if isinstance(job, r.PrepareJob) else []
        is_bulk, owner = min(owners, key=itemgetter(0), default=(False, None))
        was_awaited = self.owners.pop(job_id, None) is not None
        if not wants:
            self._wants.pop(job_id, None)
        left = entry.lane if entry else None
        if entry:
            self._leave_lane(job_id, entry)
            if job != entry.job or was_awaited != (owner is not None):
                self.changed.put(job_id, entry.number)
        if job is None:
            self._entries.pop(job_id, None)
            self.runs.pop(job_id, None)
            return
        entry = self._entries[job_id] = entry or _Entry(job, next(self._numbers))
        entry.job, entry.is_bulk = job, is_bulk
        if owner is not None:
            self.owners[job_id] = owner
        if isinstance(job, r.LiveJob):
            self.runs[job_id] = None
        if entry.is_running or job_id not in self._resting.ranks:
            awaited = Kind.TASK if isinstance(job, r.TaskJob) else Kind.AWAITED
            kind, name = self._lane_of(job) if owner is None else (awaited, owner + "/batches" * is_bulk)
            same = left if left and (left.kind, left.name) == (kind, name) else self._lanes[kind].get(name)
            lane = entry.lane = self._lanes[kind][name] = same or Lane(kind, name, is_bulk)
            if entry.is_running:
                lane.running[job_id] = None
            else:
                lane.waiting.put(job_id, (not any(want.closing for want in wants), entry.number))

    def _leave_lane(self, job_id: str, entry: _Entry) -> None:
        if lane := entry.lane:
            entry.lane = None
            lane.running.pop(job_id, None)
            lane.waiting.discard(job_id)
            if not (lane.running or lane.waiting):
                del self._lanes[lane.kind][lane.name]

    def _lane_of(self, job: r.AnyJob) -> tuple[Kind, str]:
        if isinstance(job, r.AuditJob):
            return Kind.IDLE if r.is_background(job) else Kind.AUDIT, job.audit
        if r.is_background(job):
            return Kind.IDLE, r.PRACTICE
        if isinstance(job, r.CheckJob | r.ReproveJob):
            return Kind.CHECK, job.engineer if isinstance(job, r.CheckJob) else ""
        if job.id in self.stored:
            return Kind.RUN, ""
        return Kind.POLISH if isinstance(job, r.PolishJob) else Kind.ATLAS, ""

    def _cut(self, name: str) -> None:
        """Drop the ranges of an audit that are saved, and have one waiting while any is left."""
        cutter, source = self._audits[name], f"audit/{name}"
        audit, known = cutter.audit, map(self.get, self._wanted_by.get(source, ()))
        ranges = [job for job in known if isinstance(job, r.AuditJob) and job.end > audit.audited]
        start = max(cutter.next, audit.audited)
        if start < audit.total and all(self._entries[job.id].is_running for job in ranges):
            cutter.next = min(start + AUDIT_RANGE, audit.total)
            again = f"/{self._withdrawals}" if self._withdrawals else ""
            ranges.append(r.AuditJob(f"{source}/{start}{again}", name, start, cutter.next))
        self.want(source, map(Want, ranges))

    def _end_audit(self, name: str) -> None:
        self._audits.pop(name, None)
        self._served.pop((Kind.AUDIT, name), None)
        self.want(f"audit/{name}", ())
