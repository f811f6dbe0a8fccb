"""The jobs that wait for a worker, in the order they should start. Pure; knows no worker.

Audits are cut into ranges here, as workers become free, so the ledger stores only how far each has got.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass, field

from rbfoundry.api import Audit
from rbfoundry.catalog.commands import Changes
from rbfoundry.catalog.records import (
    BACKGROUND_AUDIT,
    AnyJob,
    AuditJob,
    CheckJob,
    LiveJob,
    PolishJob,
    is_background,
)
from rbfoundry.net import timing

AUDIT_RANGE = 64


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


class Backlog:
    """`jobs` are the ledger's. `derived` follow from the state of the cells, and `owners` wait for them."""

    def __init__(self) -> None:
        self.jobs: dict[str, AnyJob] = {}
        self.derived: dict[str, AnyJob] = {}
        self.owners: dict[str, str] = {}
        self._since: dict[str, float] = {}
        self._audits: dict[str, _Cutter] = {}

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

    def derive(self, jobs: Iterable[tuple[AnyJob, str | None]]) -> None:
        self.derived, self.owners = {}, {}
        for job, owner in jobs:
            self.derived.setdefault(job.id, job)
            if owner is not None:
                self.owners.setdefault(job.id, owner)

    @property
    def has_runs(self) -> bool:
        return any(isinstance(job, LiveJob) for job in (*self.jobs.values(), *self.derived.values()))

    def get(self, job_id: str) -> AnyJob | None:
        return self.derived.get(job_id) or self.jobs.get(job_id)

    def is_open(self, job: AnyJob) -> bool:
        if isinstance(job, AuditJob):
            return job.audit in self._audits
        current = self.get(job.id)
        if isinstance(job, LiveJob) and isinstance(current, LiveJob):
            return job.attempt == current.attempt  # Several texts may share its key.
        return current == job

    def may_return(self, job_id: str) -> bool:
        return bool(self.get(job_id)) or (
            job_id.startswith("audit/") and job_id.split("/")[1] in self._audits
        )

    def give_back(self, job: AnyJob) -> None:
        """A worker has lost a job before finishing it."""
        if isinstance(job, AuditJob) and job.audit in self._audits:
            self._audits[job.audit].returned.append(job)

    def awaited(self, running: Collection[str], workers: int) -> list[AnyJob]:
        """The jobs that requests wait for and that are not `running`, engineer by engineer.

        Nobody may hold so many slow ones that they leave no room on the workers.
        """
        waiting = [self.derived[job_id] for job_id in self.owners if job_id not in running]
        turns = _turns(waiting, running, self.owners)
        return sorted((job for job in waiting if turns[job.id] < 2 * workers), key=lambda job: turns[job.id])

    def others(
        self, running: Mapping[str, AnyJob], workers: int, searching: bool, calm: bool, now: float
    ) -> Iterator[AnyJob]:
        """Yield the other jobs to start, for as long as the caller has workers."""
        held = [job for job in running.values() if job.id not in self.owners]
        waiting = [job for job in self.jobs.values() if job.id not in running and job.id not in self.owners]

        # Checks, proofs to redo and audits that somebody asked for.
        asked = [job for job in waiting if not isinstance(job, LiveJob)]
        spare = [job for job in held if isinstance(job, LiveJob) or job.id in self.derived]
        room = max(1, workers // 4) if searching else workers
        room -= len(held) - len(spare) - sum(map(is_background, held))
        if room > 0 and asked:
            engineers = {job.id: job.engineer for job in (*asked, *held) if isinstance(job, CheckJob)}
            turns = _turns(asked, running, engineers)
            yield from sorted(asked, key=lambda job: turns[job.id])[:room]
        room -= len(asked)
        for cutter in self._audits.values():
            while cutter.audit.id != BACKGROUND_AUDIT and room > 0 and (cut := cutter.cut()):
                room -= 1
                yield cut

        # What nobody waits for: promised live runs, the work of improving the atlas, and polish.
        wait = timing.CALM if calm else timing.OVERDUE
        due = [job for job in waiting if isinstance(job, LiveJob) and now >= self._since[job.id] + wait]
        room = max(1, workers // 16 if not calm else workers // 4 if searching else workers) - len(spare)
        yield from due[: max(0, room)]
        derived = [job for job in self.derived.values() if not (job.id in running or job.id in self.owners)]
        carrying = [job for job in derived if not isinstance(job, PolishJob)] if calm else []
        yield from carrying[: max(0, max(1, workers // 4) - len(spare) - len(due))]
        room = (workers + 4) // 8 if searching or not calm else max(1, workers // 4)
        polish = [job for job in derived if isinstance(job, PolishJob)]
        yield from polish[: max(0, room - len(spare) - len(due) - len(carrying))]
        if calm and not (searching or self.jobs) and BACKGROUND_AUDIT in self._audits:
            for _ in range(max(1, workers // 4) - sum(map(is_background, held))):
                if cut := self._audits[BACKGROUND_AUDIT].cut():
                    yield cut


def _turns(waiting: Iterable[AnyJob], running: Collection[str], owners: Mapping[str, str]) -> dict[str, int]:
    """For each job, how many its engineer has ahead of it, counting those that run already."""
    ahead = Counter(owners.get(job_id) for job_id in running)
    turns = {}
    for job in waiting:
        turns[job.id] = ahead[owners.get(job.id)]
        ahead[owners.get(job.id)] += 1
    return turns
