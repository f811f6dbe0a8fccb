"""What the learner has published, held against the ledger. Pure: it is told the time.

A learner that is cut off cannot know how far behind it is, or that its lessons were withdrawn.
"""

import math

from msgspec.structs import replace

from rbfoundry.net.messages import Overview, Policy, Publish

WEIGHTS_A_SECOND = 100
"""How many workers a second get new weights, at most."""
STUCK_SECONDS = 20.0


class LearnerWatch:
    def __init__(self) -> None:
        self.policy = Policy()
        """What to give workers. It has no digest while there is none that rests on the ledger as it is."""
        self._lineage, self._verdicts = "", 0
        self._latest: Publish | None = None
        self._heard_at = self._moved_at = self._policy_at = -math.inf

    def saw(self, lineage: str, verdicts: int, now: float) -> None:
        """The ledger's word."""
        if not self._behind():
            self._moved_at = now
        if lineage != self._lineage:
            self.policy = Policy()
        self._lineage, self._verdicts = lineage, verdicts

    def heard(self, news: Publish, workers: int, now: float) -> bool:
        """Returns whether there is a policy now, where there was none."""
        if self._latest is None or self._latest.status.position != news.status.position:
            self._moved_at = now
        self._latest, self._heard_at, is_first = news, now, not self.policy.digest
        is_due = is_first or now - self._policy_at >= max(1.0, workers / WEIGHTS_A_SECOND)
        if is_due and news.lineage == self._lineage:
            self.policy, self._policy_at = news.policy, now
        return is_first and bool(self.policy.digest)

    def added_to(self, overview: Overview, now: float) -> Overview:
        if self._latest is None:
            return overview
        status = replace(self._latest.status, behind=self._behind(), silent_seconds=now - self._heard_at)
        warnings = overview.warnings
        if status.behind and self._heard_at > self._moved_at + STUCK_SECONDS:
            warnings += (f"the learner is stuck {status.behind:,} verdicts behind: can it reach the ledger?",)
        return replace(overview, learner=status, warnings=warnings)

    def _behind(self) -> int:
        """In a new lineage, it must read everything again."""
        latest = self._latest
        read = latest.status.position if latest and latest.lineage == self._lineage else 0
        return max(self._verdicts - read, latest.status.behind if latest else 0)
