"""What an origin has signed and others have yet to pass. It signs no more while that fills its room."""

from collections import deque

from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.history import History
from rbfoundry.controller.streams.state import Row

_SLOWEST_PEER = 4096  # bytes a second


class _Backlog:
    """The batches of the running stream that some members have yet to pass."""

    def __init__(self) -> None:
        self.base = self.lines = self.weight = 0
        self.batches: deque[tuple[int, int]] = deque()  # the lines and the weight of each, from `base` on
        self.moved_at = 0.0

    def add(self, lines: int, weight: int, now: float) -> None:
        if not self.batches:
            self.moved_at = now
        self.batches.append((lines, weight))
        self.lines, self.weight = self.lines + lines, self.weight + weight

    def pass_to(self, count: int, now: float) -> None:
        while self.batches and self.base < count:
            lines, weight = self.batches.popleft()
            self.base, self.lines, self.weight = self.base + 1, self.lines - lines, self.weight - weight
            self.moved_at = now


class Backlogs:
    """Those of the ordinary or the urgent lane."""

    def __init__(self, context: Context, history: History, room: int) -> None:
        self._context, self._history, self._room = context, history, room
        self.slack = 0  # how much of `unshared` the origin does not wait for
        self.begin()

    def begin(self) -> None:
        """The running stream has changed."""
        self.unstable = _Backlog()
        self.unshared = _Backlog()  # the same, with those that a peer in step still lacks

    @property
    def weight(self) -> int:
        """Of the backlog that holds up new batches."""
        return max(self.unstable.weight, self.unshared.weight - self.slack)

    def add(self, lines: int, weight: int) -> None:
        for backlog in self.unstable, self.unshared:
            backlog.add(lines, weight, self._context.now)

    def advance(self, row: Row) -> None:
        """The origin also waits for connected peers that keep up, so that they miss nothing.

        In a pair it must, since it is a quorum alone. Elsewhere it waits only before their history would run
        out, and never where a Byzantine peer could hold it back.
        """
        context, epoch, backlog = self._context, self._context.entered, self.unshared
        count = row.at.stable
        self.unstable.pass_to(count, context.now)
        if backlog.base < count and (epoch.has_brief_quorums or not epoch.has_liars):
            self.slack = (
                0 if epoch.has_brief_quorums else context.limits.history_bytes // (4 * len(epoch.seats))
            )
            _, weight = backlog.batches[0] if backlog.batches else (0, 0)
            if context.now < backlog.moved_at + context.timing.overdue + weight / _SLOWEST_PEER:
                counts = (row.count_of(peer) for peer in epoch.bits if peer.link)
                count = min([count, *(each for each in counts if each >= backlog.base)])
        backlog.pass_to(count, context.now)
