"""What the learner has published, held against the ledger. Pure: it is told the time.

A learner that is cut off cannot know how far behind it is, or that its lessons were withdrawn.
"""

import math

from msgspec.structs import replace

from rbfoundry.cluster.messages import Overview, Policy, Publish, Shelve, Shelves
from rbfoundry.cluster.training import lacking, short_digest

WEIGHTS_A_SECOND = 100
"""How many workers a second get new weights, at most."""
SHELF_BYTES_A_SECOND = 4 << 20
"""To all workers together, at most."""
STUCK_SECONDS = 20.0
_NO_SHELVES = Shelves("", {}, {})


class LearnerWatch:
    def __init__(self) -> None:
        self.policy = Policy()
        """What to give workers. It has no digest while there is none that rests on the ledger as it is."""
        self.shelves = _NO_SHELVES
        """Likewise, by its version."""
        self._lineage, self._verdicts = "", 0
        self._latest: Publish | None = None
        self._heard_at = self._moved_at = self._policy_at = self._shelves_due = -math.inf

    def saw(self, lineage: str, verdicts: int, now: float) -> None:
        """The ledger's word."""
        if not self._behind():
            self._moved_at = now
        if lineage != self._lineage:
            self.policy, self.shelves = Policy(), _NO_SHELVES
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

    def shelve(self, news: Shelve) -> dict[str, str]:
        """A shelf is served as it was until its new bytes come, but none is served while any is missing."""
        if news.lineage == self._lineage:
            held = self.shelves.given | news.given
            given = {name: held[name] for name in news.digests if name in held}
            digests = {name: (news if name in news.given else self.shelves).digests[name] for name in given}
            is_whole = len(digests) == len(news.digests)
            self.shelves = Shelves(short_digest(repr(digests).encode()) if is_whole else "", digests, given)
        return self.shelves.digests

    def shelves_for(self, held: dict[str, str], now: float) -> Shelves | None:
        if now < self._shelves_due or not self.shelves.version:
            return None
        given = lacking(self.shelves.given, self.shelves.digests, held)
        # A second's worth may go at once, so that a small cluster's workers need not take turns.
        self._shelves_due = (
            max(self._shelves_due, now - 1) + sum(map(len, given.values())) / SHELF_BYTES_A_SECOND
        )
        return replace(self.shelves, given=given)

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
