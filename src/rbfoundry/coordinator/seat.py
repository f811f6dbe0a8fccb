"""What the scheduler knows of one life of one worker."""

import math
from dataclasses import dataclass, field

from rbfoundry.catalog.records import AnyJob, Stamp
from rbfoundry.core.problem import ProblemId
from rbfoundry.net import timing
from rbfoundry.net.messages import JobOrder, JobReport, Orders, Poll


@dataclass(slots=True)
class Seat:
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
    """When it was given that search. The newest workers are the first to be taken away."""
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
    born: float = -math.inf
    """When its process was seen to have started again, if it was."""

    orders: Orders = field(default_factory=Orders)
    number: int = 0
    """Names `orders`. It is 0 until a plan has seen what the worker arrived with, and nothing is sent."""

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
    def directs(self) -> bool:
        return any(self.report(job_id).phase == "sharded" for job_id in self.jobs)

    @property
    def computing(self) -> list[AnyJob]:
        """Its jobs but for those on shards, which may last for days and cost their director little."""
        return [order.job for job_id, order in self.jobs.items() if self.report(job_id).phase != "sharded"]

    @property
    def trouble(self) -> str:
        return self.poll.stalled if self.poll else ""

    def report(self, job_id: str) -> JobReport:
        """What it last said of its present try of a job."""
        report, handed = self.poll and self.poll.jobs.get(job_id), self.jobs[job_id].handed
        return report if report and report.handed == handed else JobReport(handed)

    def is_ready(self, now: float, lateness: float = timing.LATE) -> bool:
        """One that is not keeps its orders, but nothing counts on it."""
        return self.poll is not None and not self.poll.stalled and now - self.answered < lateness
