"""What the scheduler knows of one life of one worker."""

import math
from dataclasses import dataclass, field
from typing import Any

from rbfoundry.catalog.records import Stamp
from rbfoundry.net import timing
from rbfoundry.net.messages import JobOrder, Orders, Poll


@dataclass(slots=True)
class Seat:
    stamp: Stamp
    heard: float
    """When its last poll came. Its work and then its lease are taken away as this grows old."""
    poll: Poll | None = None
    """That poll. None while it is absent: known only from the ledger, disconnected or silent."""
    answered: float = math.inf
    """When that poll was answered, or infinite while it is held. The next should follow at once."""
    checked: int = 0
    """Its exhaustive checks so far, for `status`."""

    search: str | None = None
    """The cell that it searches."""
    stream: int = 0
    """Differs for each worker of that search, so that no two draw the same candidates."""
    since: float = 0.0
    """When it was given that search. The newest workers are the first to be taken away."""
    jobs: dict[str, JobOrder] = field(default_factory=dict)
    """At most one that nobody is waiting for this moment, and a few that somebody is."""
    job_at: float = -math.inf
    """When it was last given one of the latter."""
    lent_to: str | None = None
    """The worker for whose sharded check it is a host, as of `lent_at`."""
    lent_at: float = 0.0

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
    def progress(self) -> dict[str, Any]:
        return self.poll.progress if self.poll else {}

    def is_ready(self, now: float, lateness: float = timing.LATE) -> bool:
        """One that is not keeps its orders, but nothing counts on it."""
        return self.poll is not None and not self.poll.stalled and now - self.answered < lateness
