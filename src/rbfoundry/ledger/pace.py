"""How slow a replica's machine is, so that a slow leader can hand over. Safety does not rest on it.

Each replica measures itself in the same way, whatever its role. A leader hands over only to a quorum that is
several times faster, so the lead stays where it is if all are slow, and does not come back while it is slow.
"""

from rbfoundry.ledger.disk import Log
from rbfoundry.ledger.timing import TICK_SECONDS

LONGEST_WAIT_TICKS, KEPT = 4, 0.98
"""A wait counts for no more than that, and fades by this factor. So one stall must last 1.7 s to tell."""
SLOW_TICKS = 2.0
"""A disk that takes 0.3 s for each sync gets there, and so does a process that loses 0.15 s at each tick."""
FASTER = 4


def missed_ticks(passed: float, worked: float) -> int:
    """Of a tick that took `passed` seconds. Any leader would be as busy, so its share of a core counts."""
    return max(round((passed - worked) / max(worked, TICK_SECONDS)) - 1, 0)


class Pace:
    def __init__(self, log: Log) -> None:
        self._log = log
        self._waited = 0
        self._stuck_at: int | None = None
        self.slowness = 0.0
        """For how many ticks it has lately been waiting, on average, for its disk or for a turn to run."""

    @property
    def is_slow(self) -> bool:
        return self.slowness >= SLOW_TICKS

    def tick(self, missed: int) -> None:
        """The process was kept from running for `missed` ticks before this one."""
        synced = self._log.synced
        self._waited = self._waited + 1 if synced == self._stuck_at else 0
        self._stuck_at = synced if synced < self._log.last.op else None
        wait = min(max(self._waited, missed), LONGEST_WAIT_TICKS)
        self.slowness = wait + (self.slowness - wait) * KEPT ** (1 + min(missed, LONGEST_WAIT_TICKS))
