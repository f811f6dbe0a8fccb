"""The jobs that wait for a worker, in the order they should start. Pure; knows no worker.

Audits are cut into ranges here, as workers become free, so the ledger stores only how far each has got.
"""

from collections import Counter
from collections.abc import Collection, Iterator
from dataclasses import dataclass, field

from rbfoundry.api import Audit
from rbfoundry.catalog.commands import Changes
from rbfoundry.catalog.records import BACKGROUND_AUDIT, AnyJob, AuditJob, CheckJob, LiveJob

AUDIT_RANGE = 64
CALM_SECONDS = 1.0
"""Work that nobody waits for starts this late, so that it never slows a command that is about to exit."""


@dataclass(slots=True)
class _Cutter:
    audit: Audit
    next: int = 0
    returned: list[AuditJob] = field(default_factory=list)

    def cut(self) -> AuditJob | None:
        if self.returned:
            return self.returned.pop()
        start = max(self.next, self.audit.audited)
        self.next = max(start, min(start + AUDIT_RANGE, self.audit.total))
        if start == self.next:
            return None
        return AuditJob(f"audit/{self.audit.id}/{start}", self.audit.id, start, self.next)


def is_background(job: AnyJob | None) -> bool:
    return isinstance(job, AuditJob) and job.audit == BACKGROUND_AUDIT


def is_awaited(job: AnyJob, winners: Collection[str]) -> bool:
    return isinstance(job, LiveJob) and job.key in winners


class Backlog:
    def __init__(self) -> None:
        self.jobs: dict[str, AnyJob] = {}
        self._since: dict[str, float] = {}
        self._audits: dict[str, _Cutter] = {}
        self._busy_at = 0.0

    def update(self, changes: Changes, now: float) -> None:
        if changes.whole:
            self.jobs.clear()
            self._audits.clear()
            self._busy_at = now
        for job_id, job in changes.jobs.items():
            if job is None:
                self.jobs.pop(job_id, None)
            else:
                self.jobs[job_id] = job
        self._since = {job_id: self._since.get(job_id, now) for job_id in self.jobs}
        for audit in changes.audits:
            self._audits.setdefault(audit.id, _Cutter(audit)).audit = audit
            if audit.done:
                del self._audits[audit.id]

    def is_open(self, job: AnyJob) -> bool:
        return job.audit in self._audits if isinstance(job, AuditJob) else self.jobs.get(job.id) == job

    def may_return(self, job_id: str) -> bool:
        return job_id in self.jobs or (job_id.startswith("audit/") and job_id.split("/")[1] in self._audits)

    def give_back(self, job: AnyJob) -> None:
        """A worker has lost a job before finishing it."""
        if isinstance(job, AuditJob) and job.audit in self._audits:
            self._audits[job.audit].returned.append(job)

    def startable(
        self, running: Collection[AnyJob], awaited: Collection[str], workers: int, searching: bool, now: float
    ) -> Iterator[AnyJob]:
        """Yield jobs to start, for as long as the caller has workers. `awaited` are keys of winners."""
        if searching or self.jobs:
            self._busy_at = now
        held = {job.id for job in running}
        waiting = [job for job in self.jobs.values() if job.id not in held]

        # A live run is a group of processes on one machine, so few run at once.
        live = [job for job in waiting if isinstance(job, LiveJob)]
        room = max(1, workers // 4) - sum(is_awaited(job, awaited) for job in running)
        yield from (urgent := [job for job in live if job.key in awaited][: max(0, room)])
        calm = [job for job in live if job.key not in awaited and now >= self._since[job.id] + CALM_SECONDS]
        room = max(1, workers // (16 if searching else 4)) - sum(isinstance(job, LiveJob) for job in running)
        yield from calm[: max(0, room - len(urgent))]

        others = [job for job in running if not isinstance(job, LiveJob) and not is_background(job)]
        room = (max(1, workers // 4) if searching else workers) - len(others)
        yield from _in_turns([job for job in waiting if not isinstance(job, LiveJob)], others)[: max(0, room)]
        room -= len(waiting) - len(live)
        for cutter in self._audits.values():
            while cutter.audit.id != BACKGROUND_AUDIT and room > 0 and (cut := cutter.cut()):
                room -= 1
                yield cut

        if now >= self._busy_at + 2 * CALM_SECONDS and BACKGROUND_AUDIT in self._audits:
            for _ in range(max(1, workers // 4) - sum(map(is_background, running))):
                if cut := self._audits[BACKGROUND_AUDIT].cut():
                    yield cut


def _in_turns(waiting: list[AnyJob], running: Collection[AnyJob]) -> list[AnyJob]:
    """Each engineer's first job, then each one's second, counting those that run already."""
    ahead = Counter(_owner(job) for job in running)
    turns = {}
    for job in waiting:
        turns[job.id] = ahead[_owner(job)]
        ahead[_owner(job)] += 1
    return sorted(waiting, key=lambda job: turns[job.id])


def _owner(job: AnyJob) -> str | None:
    return job.engineer if isinstance(job, CheckJob) else None
