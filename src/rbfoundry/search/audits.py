"""Chooses which of a descent's passing children get an exhaustive check, within a fixed share of the time.

The screens pass far more than can be checked. Every worker meets the short ones, so checking those would
mostly repeat another worker's check: the time goes to the longest.
"""

from rbfoundry.search.rows import Entries

_WAITING = 32  # the oldest are let go
_SAVINGS = 0.1  # seconds that a climb, or a run of short children, can save up
_NUDGE = 0.2  # how far the least length moves in a generation, for savings that are off by all of them


class Audits:
    def __init__(self, share: float) -> None:
        self._earning = share / (1 - share)
        self._seconds = 0.0
        self._least_bulk = 0.0
        self._waiting: list[tuple[int, Entries]] = []

    def offer(self, entry: Entries) -> None:
        self._waiting.append((int(entry["bulk"][0]), entry))
        del self._waiting[:-_WAITING]

    def clear(self) -> None:
        self._waiting.clear()

    def earn(self, searched: float) -> None:
        """Count a generation's time, and move the least length towards one that just uses up the share."""
        self._seconds = min(self._seconds + searched * self._earning, _SAVINGS)
        if self._waiting:
            surplus = self._seconds / _SAVINGS - 0.25
            self._least_bulk = max(self._least_bulk - _NUDGE * surplus, 0.0)

    def spend(self, seconds: float) -> None:
        self._seconds -= seconds

    def take(self) -> Entries | None:
        """The next entry to check, if there is one and time for it."""
        if not self._waiting or self._seconds <= 0:
            return None
        longest = max(range(len(self._waiting)), key=lambda index: (self._waiting[index][0], index))
        if self._waiting[longest][0] < self._least_bulk:
            return None
        return self._waiting.pop(longest)[1]
