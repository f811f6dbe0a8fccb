"""The jobs that wait for a worker, in the order they should start. Pure; knows no worker.

Jobs stand in lanes. Each engineer has one for what their requests wait for and one for their checks. So has
each audit, and so have the proofs to redo and the live runs that follow their answers. A lane with nothing
running goes before the rest, and among those the one that was served longest ago. So the head of a lane waits
for at most one job of each other.

Audits are cut into ranges here, as workers become free, so the ledger stores only how far each has got.
"""

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from itertools import count
from typing import NamedTuple

from rbfoundry.api import Audit
from rbfoundry.catalog.commands import Changes
from rbfoundry.catalog.records import (
    BACKGROUND_AUDIT,
    AnyJob,
    AnyLiveJob,
    AuditJob,
    CheckJob,
    PolishJob,
    ReproveJob,
    is_background,
)
from rbfoundry.net import timing

AUDIT_RANGE = 64


class Turn(NamedTuple):
    """A job to start. It is `first` if no other of its lane is running.

    Unless it `has_room`, it may not take a further worker. One that is `urgent` gets the normal priority.
    """

    job: AnyJob
    first: bool = False
    has_room: bool = True
    urgent: bool = False


@dataclass(slots=True)
class _Cutter:
    audit: Audit
    next: int = 0
    returned: dict[str, AuditJob] = field(default_factory=dict)

    def cut(self, running: Collection[str]) -> AuditJob | None:
        while self.returned:
            _, job = self.returned.popitem()
            if job.id not in running and job.end > self.audit.audited:
                return job
        start = max(self.next, self.audit.audited)
        self.next = max(start, min(start + AUDIT_RANGE, self.audit.total))
        if start == self.next:
            return None
        return AuditJob(f"audit/{self.audit.id}/{start}", self.audit.id, start, self.next)


class Backlog:
    """`jobs` are the ledger's. `derived` follow from the searches, and `owners` wait for them."""

    def __init__(self) -> None:
        self.jobs: dict[str, AnyJob] = {}
        self.derived: dict[str, AnyJob] = {}
        self.owners: dict[str, str] = {}
        self._since: dict[str, float] = {}
        self._audits: dict[str, _Cutter] = {}
        self._served: dict[tuple[str, str], int] = {}
        self._starts = count(1)

    def update(self, changes: Changes, now: float) -> None:
        if changes.fresh:
            self.jobs, self._since, self._audits = {}, {}, {}
        for job_id, job in changes.jobs.items():
            if job is None:
                self.jobs.pop(job_id, None)
                self._since.pop(job_id, None)
            else:
                self.jobs[job_id] = job
                self._since.setdefault(job_id, now)
        for audit in changes.audits.values():
            self._audits.setdefault(audit.id, _Cutter(audit)).audit = audit
            if audit.done:
                del self._audits[audit.id]
                self._served.pop(("audit", audit.id), None)

    def derive(self, jobs: Iterable[tuple[AnyJob, str | None]]) -> None:
        self.derived, self.owners = {}, {}
        for job, owner in jobs:
            self.derived.setdefault(job.id, job)
            if owner is not None:
                self.owners.setdefault(job.id, owner)

    def runs(self) -> Iterator[str]:
        return (
            job.id for job in (*self.jobs.values(), *self.derived.values()) if isinstance(job, AnyLiveJob)
        )

    def get(self, job_id: str) -> AnyJob | None:
        return self.derived.get(job_id) or self.jobs.get(job_id)

    def auditor(self, audit_id: str) -> str | None:
        return self._audits[audit_id].audit.engineer if audit_id in self._audits else None

    def is_open(self, job: AnyJob) -> bool:
        if isinstance(job, AuditJob):
            return job.audit in self._audits and job.end > self._audits[job.audit].audit.audited
        current = self.get(job.id)
        if isinstance(job, AnyLiveJob) and isinstance(current, AnyLiveJob):
            return job.attempt == current.attempt  # Several texts may share its key.
        return current == job

    def may_return(self, job_id: str) -> bool:
        kind, _, rest = job_id.partition("/")
        if kind != "audit" or not rest:  # A check may be called "audit".
            return bool(self.get(job_id))
        name, _, start = rest.rpartition("/")
        cutter = self._audits.get(name)
        return cutter is not None and cutter.audit.audited < min(int(start) + AUDIT_RANGE, cutter.audit.total)

    def give_back(self, job: AnyJob) -> None:
        """A worker has lost a job before finishing it."""
        if isinstance(job, AuditJob) and job.audit in self._audits:
            self._audits[job.audit].returned[job.id] = job

    def started(self, job: AnyJob) -> None:
        self._served[self._lane(job)] = next(self._starts)

    def _lane(self, job: AnyJob) -> tuple[str, str]:
        if job.id in self.owners:
            return "awaited", self.owners[job.id]
        if isinstance(job, CheckJob):
            return "check", job.engineer
        return ("audit", job.audit) if isinstance(job, AuditJob) else (type(job).__name__, "")

    def _last_served(self, job: AnyJob) -> int:
        return self._served.get(self._lane(job), 0)

    def awaited(self, running: Collection[str], workers: int) -> list[Turn]:
        """The jobs that requests wait for and that are not `running`, engineer by engineer.

        Nobody may hold so many slow ones that they leave no room on the workers.
        """
        waiting = [self.derived[job_id] for job_id in self.owners if job_id not in running]
        turns = _turns(waiting, running, self.owners)
        waiting = [job for job in waiting if turns[job.id] < 2 * workers]
        waiting.sort(key=lambda job: (turns[job.id], self._last_served(job)))
        return [Turn(job, first=turns[job.id] == 0, urgent=True) for job in waiting]

    def others(
        self,
        running: Mapping[str, AnyJob],
        workers: int,
        searching: bool,
        calm: bool,
        now: float,
        may_start: Callable[[AnyJob], bool],
    ) -> Iterator[Turn]:
        """Yield the other jobs to start, the `first` ones first, for as long as the caller has workers."""
        held = [job for job in running.values() if job.id not in self.owners]
        waiting = [job for job in self.jobs.values() if job.id not in running and job.id not in self.owners]
        waiting = list(filter(may_start, waiting))
        spare = [job for job in held if isinstance(job, AnyLiveJob) or job.id in self.derived]
        runs = [job for job in waiting if isinstance(job, AnyLiveJob)]
        due = [job for job in runs if now >= self._since[job.id] + (timing.CALM if calm else timing.OVERDUE)]

        def run(job: AnyJob, first: bool = False) -> Turn:
            return Turn(job, first, urgent=now >= self._since[job.id] + timing.OVERDUE)

        heads: list[AnyJob] = []
        if due and not any(isinstance(job, AnyLiveJob) and job.id in self.jobs for job in held):
            spare.append(due[0])
            heads.append(due.pop(0))

        # Checks, proofs to redo and audits that somebody asked for.
        asked = [job for job in waiting if not isinstance(job, AnyLiveJob)]
        room = max(1, workers // 4) if searching else workers
        room -= sum(
            not (isinstance(job, AnyLiveJob) or job.id in self.derived or is_background(job)) for job in held
        )
        engineers = {job.id: job.engineer for job in (*asked, *held) if isinstance(job, CheckJob)}
        turns = _turns(asked, [job.id for job in held if isinstance(job, CheckJob | ReproveJob)], engineers)
        asked.sort(key=lambda job: turns[job.id])
        audits = [cutter for cutter in self._audits.values() if cutter.audit.id != BACKGROUND_AUDIT]
        auditing = {job.audit for job in held if isinstance(job, AuditJob)}
        unstarted = (cutter.cut(running) for cutter in audits if cutter.audit.id not in auditing)
        firsts = sum(turns[job.id] == 0 for job in asked)
        for head in sorted([*heads, *asked[:firsts], *filter(None, unstarted)], key=self._last_served):
            if isinstance(head, AnyLiveJob):
                yield run(head, first=True)
            else:
                yield Turn(head, first=True, has_room=room > 0)
                room -= 1
        yield from map(Turn, asked[firsts : firsts + max(0, room)])
        room -= len(asked) - firsts
        for cutter in audits:
            while room > 0 and (cut := cutter.cut(running)):
                room -= 1
                yield Turn(cut)

        # What nobody waits for: promised live runs, the work of improving the atlas, and polish.
        room = max(1, workers // 16 if not calm else workers // 4 if searching else workers) - len(spare)
        yield from map(run, due[: max(0, room)])
        derived = [job for job in self.derived.values() if not (job.id in running or job.id in self.owners)]
        derived = [job for job in derived if job.id not in self.jobs and may_start(job)]
        carrying = [job for job in derived if not isinstance(job, PolishJob)] if calm else []
        yield from map(Turn, carrying[: max(0, max(1, workers // 4) - len(spare) - len(due))])
        room = (workers + 4) // 8 if searching or not calm else max(1, workers // 4)
        polish = [job for job in derived if isinstance(job, PolishJob)]
        yield from map(Turn, polish[: max(0, room - len(spare) - len(due) - len(carrying))])
        if calm and not (searching or self.jobs) and BACKGROUND_AUDIT in self._audits:
            for _ in range(max(1, workers // 4) - sum(map(is_background, held))):
                if cut := self._audits[BACKGROUND_AUDIT].cut(running):
                    yield Turn(cut)


def _turns(waiting: Iterable[AnyJob], running: Collection[str], owners: Mapping[str, str]) -> dict[str, int]:
    """For each job, how many its engineer has ahead of it, counting those that run already."""
    ahead = Counter(owners.get(job_id) for job_id in running)
    turns = {}
    for job in waiting:
        turns[job.id] = ahead[owners.get(job.id)]
        ahead[owners.get(job.id)] += 1
    return turns
