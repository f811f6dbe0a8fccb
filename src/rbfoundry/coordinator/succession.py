"""When a standby coordinator should take the lead. Pure: it is told the time.

A takeover costs little, since workers keep their searches, so it comes early. The ledger refuses it if the
active coordinator has written meanwhile.
"""

import math

from rbfoundry.catalog.records import Leader

PULSE_SECONDS = 0.15
"""How often the active coordinator writes to the ledger."""
LOOK_SECONDS = 0.1
"""How often a standby reads it."""
TAKEOVER_SECONDS = 0.5
BEACON_SECONDS, MISSED_SECONDS, CONFIRMED_SECONDS = 0.05, 0.15, 0.05
"""Its beacon is missed after three periods. A fourth must pass, in case both coordinators stood still."""
QUICK_TAKEOVER_SECONDS, QUICK_FOR_SECONDS = 0.25, 1.0
"""When the beacon has just stopped, less silence in the ledger will do. If writes go on, it is only a cut."""
MISLED_SECONDS = 10.0
"""A beacon that was missed and came back shows an overloaded machine, and is not judged by for this long."""
WARY_TAKEOVER_SECONDS, WARY_SECONDS = 2.0, 30.0
"""One that has just lost the lead is slower to take it back, or two overloaded ones would take turns."""
STRANDED_SECONDS = 10.0
"""How long workers may find only the standby, and none the active coordinator, before the standby leads."""


class Succession:
    def __init__(self, number: int, now: float) -> None:
        self.leader = Leader()
        self._number, self._quiet_since = number, now
        self._deposed_at = self._misled_at = self._polled_at = self._greeted_at = -math.inf
        self._stranded_since = self._missed_at = math.inf

    def saw(self, leader: Leader, asked: float, now: float) -> None:
        """While the ledger is slow, the leader may be unable to write, and its beacon will do."""
        if leader != self.leader:
            self._quiet_since = now
        elif now - asked > 2 * LOOK_SECONDS:
            self._quiet_since = max(self._quiet_since, self._greeted_at)
        if self.leader.number == self._number != leader.number:
            self._deposed_at = now
        self.leader = leader

    def greeted(self, now: float) -> None:
        if 0 <= now - self._missed_at < QUICK_FOR_SECONDS:
            self._misled_at = now
        self._greeted_at, self._missed_at = now, math.inf

    def missed(self, now: float) -> None:
        """Call this `MISSED_SECONDS` after the last greeting, or as soon after as this process runs."""
        self._missed_at = now

    def polled(self, now: float) -> None:
        self._polled_at = now

    def observed(self, active_has_workers: bool, now: float) -> None:
        if active_has_workers or now - self._polled_at > STRANDED_SECONDS / 2:
            self._stranded_since = math.inf
        else:
            self._stranded_since = min(self._stranded_since, now)

    @property
    def look_seconds(self) -> float:
        """How long the next read may wait for a change."""
        if self.leader.number == self._number:
            return 3 * LOOK_SECONDS
        return LOOK_SECONDS / 3 if self._quiet_since < self._missed_at < math.inf else LOOK_SECONDS

    def is_due(self, now: float) -> bool:
        """The first coordinator leads a new ledger, and one that has restarted resumes its own lead."""
        wary = now - self._deposed_at < WARY_SECONDS or not self.leader.pulse
        stopped = CONFIRMED_SECONDS <= now - self._missed_at < QUICK_FOR_SECONDS
        usual = (
            QUICK_TAKEOVER_SECONDS if stopped and now - self._misled_at > MISLED_SECONDS else TAKEOVER_SECONDS
        )
        return (
            (self.leader.number or 1) == self._number
            or now - self._quiet_since > (WARY_TAKEOVER_SECONDS if wary else usual)
            or now - self._stranded_since > STRANDED_SECONDS
        )
