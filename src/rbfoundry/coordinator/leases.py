"""Which workers' leases a coordinator honours, and the workers that it only lists. Pure."""

from collections.abc import Iterable
from typing import Literal

from rbfoundry.catalog.records import Stamp
from rbfoundry.coordinator import timing
from rbfoundry.coordinator.workers import WorkerRecord

Unused = Literal["wrong ledger", "old release", "silent"]
"""A silent worker has stopped polling without closing its connection."""


class Leases:
    def __init__(self) -> None:
        self.unused: dict[str, tuple[Unused, WorkerRecord]] = {}
        """The workers that are only listed, each with the reason."""
        self.expired: dict[Stamp, None] = {}
        """The leases that have run out, until the ledger has heard so."""
        self._fenced: dict[str, int] = {}
        self._listed, self._listed_up_to = set[Stamp](), 0

    def listed(self, stamps: Iterable[Stamp], up_to: int) -> None:
        """The ledger has these leases. `up_to` is its latest epoch as this coordinator took over, or 0."""
        self._listed.update(stamps)
        self._listed_up_to = max(self._listed_up_to, up_to)

    def had_ended(self, stamp: Stamp) -> bool:
        """Whether it ended before this coordinator led. That is known only once all open work is listed."""
        return stamp.epoch <= self._listed_up_to and stamp not in self._listed

    def fence(self, stamp: Stamp) -> None:
        self._fenced[stamp.worker] = max(stamp.epoch, self._fenced.get(stamp.worker, 0))

    def is_fenced(self, stamp: Stamp) -> bool:
        return stamp.epoch <= self._fenced.get(stamp.worker, 0)

    def saved(self, expired: Iterable[Stamp]) -> None:
        for stamp in expired:
            self.expired.pop(stamp, None)

    def tidy(self, now: float) -> None:
        self.unused = {
            name: (why, worker)
            for name, (why, worker) in self.unused.items()
            if now < worker.heard + (timing.AWAY if why == "silent" else timing.SILENT)
        }
