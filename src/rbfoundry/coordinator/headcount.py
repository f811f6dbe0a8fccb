"""How many workers each open sharded check has known the cluster to have. Pure: it is told the time.

A check that fills its shards waits for that many, however long some are away. Only draining says that a
worker is not meant to come back.
"""

from collections.abc import Callable, Collection
from itertools import islice

from rbfoundry.net import timing

MOST_SAVED = 16
"""Of the oldest checks' counts. They go into every report, which must stay small."""


class Peak:
    """The highest count of the last `timing.AWAY` seconds."""

    def __init__(self) -> None:
        self._counted_at: dict[int, float] = {}

    @property
    def most(self) -> int:
        return max(self._counted_at, default=0)

    def note(self, count: int, now: float) -> None:
        more = {one: at for one, at in self._counted_at.items() if one > count and now - at < timing.AWAY}
        self._counted_at = more | {count: now}


class Headcount:
    def __init__(self) -> None:
        self._drained: set[str] = set()
        self._draining: tuple[str, ...] = ()
        """Those of them that have not gone."""
        self._seen = Peak()
        self._known: dict[str, int] = {}
        """By job. Both include the drained."""

    @property
    def _retired(self) -> int:
        return len(self._drained) - len(self._draining)

    def inherit(self, saved: dict[str, int], draining: Collection[str]) -> None:
        self._known |= saved
        self._drained.update(draining)

    def begin(self, job: str) -> None:
        self._known.setdefault(job, self._seen.most)

    def review(self, usable: Collection[str], draining: Collection[str], now: float) -> None:
        self._drained = {name for name in self._drained if name not in usable}.union(draining)
        self._draining = tuple(draining)
        self._seen.note(len(usable) + self._retired, now)
        self._known = {job: max(count, self._seen.most) for job, count in self._known.items()}

    def keep(self, is_open: Callable[[str], bool]) -> None:
        self._known = {job: count for job, count in self._known.items() if is_open(job)}

    def awaited_by(self, job: str) -> int:
        return self._known.get(job, 0) - len(self._drained)

    def to_save(self) -> tuple[dict[str, int], tuple[str, ...]]:
        """The counts, and the draining workers in them, which may never call the next coordinator."""
        counts = {job: count - self._retired for job, count in islice(self._known.items(), MOST_SAVED)}
        return counts, tuple(sorted(self._draining)) if counts else ()
