"""When a standby coordinator should take the lead. Pure: it is told the time.

A takeover costs little, since workers keep their searches, so it comes early. The ledger refuses it if the
active coordinator has written meanwhile, unless it is for workers that are cut off from that one.
"""

import math
from collections.abc import Set

from rbfoundry.catalog.records import Leader
from rbfoundry.coordinator import timing


class Succession:
    def __init__(self, number: int, now: float) -> None:
        self.leader = Leader()
        self._number, self._quiet_since = number, now
        self._deposed_at = self._misled_at = self._greeted_at = self._in_touch_at = -math.inf
        self._stranded_since = self._missed_at = math.inf
        self._has_led = False
        self._polled_at: dict[str, float] = {}

    def won(self, seen: Leader, leader: Leader) -> bool:
        """Whether `leader` came of this one's bid to replace `seen`. Another process may have its number."""
        won = leader == Leader(self._number, seen.epoch + 1)
        self._has_led |= won
        return won

    def saw(self, leader: Leader, asked: float, now: float) -> None:
        """While the ledger is slow, the leader may be unable to write, and its beacon will do."""
        if leader != self.leader:
            self._quiet_since = now
        elif now - asked > 2 * timing.LOOK:
            self._quiet_since = max(self._quiet_since, self._greeted_at)
        if self.leader.number == self._number != leader.number:
            self._deposed_at = now
        self.leader = leader

    def greeted(self, now: float, in_touch: bool = False) -> None:
        self._in_touch_at = now if in_touch else self._in_touch_at
        if 0 <= now - self._missed_at < timing.QUICK_FOR:
            self._misled_at = now
        self._greeted_at, self._missed_at = now, math.inf

    def missed(self, now: float) -> None:
        """Call this `timing.MISSED` after the last greeting, or as soon after as this process runs."""
        self._missed_at = now

    def polled(self, worker: str, now: float) -> None:
        """By a worker that is able to work."""
        self._polled_at[worker] = now

    def observed(
        self, working: Set[str] | None, now: float, reported: int = 0, is_reading: bool = False
    ) -> None:
        """Those that are `working` for the active coordinator, or None if that is this one.

        One that cannot be asked has still `reported` their number to the ledger. One that `is_reading` the
        open work answers no worker, and its successor would have to read it all again.
        """
        self._polled_at = {
            name: at for name, at in self._polled_at.items() if now - at <= timing.STRANDED / 2
        }
        if (
            working is None
            or is_reading
            or len(self._polled_at.keys() - working) <= max(len(working), reported)
        ):
            self._stranded_since = math.inf
        else:
            self._stranded_since = min(self._stranded_since, now)

    @property
    def look_seconds(self) -> float:
        """How long the next read may wait for a change."""
        if self.leader.number == self._number:
            return 3 * timing.LOOK
        return timing.LOOK / 3 if self._quiet_since < self._missed_at < math.inf else timing.LOOK

    def is_due(self, now: float) -> bool:
        """The first coordinator leads a new ledger, and one that has restarted resumes its own lead.

        It does so once, or two processes with one number would take turns for ever.
        """
        wary = now - self._deposed_at < timing.WARY or not self.leader.pulse
        stopped = timing.CONFIRMED <= now - self._missed_at < timing.QUICK_FOR
        usual = (
            timing.QUICK_TAKEOVER if stopped and now - self._misled_at > timing.MISLED else timing.TAKEOVER
        )
        patience = timing.WARY_TAKEOVER if wary else usual
        if now - self._in_touch_at < timing.MISSED + timing.CONFIRMED:
            patience = timing.BUSY_TAKEOVER
        return (
            ((self.leader.number or 1) == self._number and not self._has_led)
            or now - self._quiet_since > patience
            or self.has_stranded(now)
        )

    def has_stranded(self, now: float) -> bool:
        return now - self._stranded_since > timing.STRANDED
