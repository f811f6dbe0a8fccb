"""Which stored states a partition expands next. Knows states only as positions in the store.

Newest first goes deep, and meets a violation after a small part of a large space. Oldest first goes wide,
and yields enough work to ride out a pause in the peers' batches. So it goes wide only until it has a reserve.
"""

from collections import deque


class Frontier:
    """Positions that have not been taken yet, as intervals from oldest to newest."""

    def __init__(self, reserve: int) -> None:
        self.intervals: deque[range] = deque()
        self._reserve = reserve
        self._size = 0
        self._goes_deep = False

    def __len__(self) -> int:
        return self._size

    def add(self, newest: range) -> None:
        joins = bool(self.intervals) and self.intervals[-1].stop == newest.start
        self.intervals.append(range(self.intervals.pop().start, newest.stop) if joins else newest)
        self._size += len(newest)

    def take(self, most: int) -> range:
        """Remove up to `most` adjacent positions. The frontier must not be empty."""
        self._goes_deep = self._size > self._reserve
        if self._goes_deep:
            newest = self.intervals.pop()
            taken, left = newest[-most:], newest[:-most]
            self.intervals.extend([left] if left else [])
        else:
            oldest = self.intervals.popleft()
            taken, left = oldest[:most], oldest[most:]
            self.intervals.extendleft([left] if left else [])
        self._size -= len(taken)
        return taken

    def put_back(self, rest: range) -> None:
        """Return the end of what was taken last."""
        if rest and self._goes_deep:
            self.add(rest)
        elif rest:
            joins = bool(self.intervals) and self.intervals[0].start == rest.stop
            self.intervals.appendleft(range(rest.start, self.intervals.popleft().stop) if joins else rest)
            self._size += len(rest)
