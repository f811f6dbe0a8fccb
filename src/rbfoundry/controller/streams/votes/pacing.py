"""Keeps a Byzantine origin from using up every processor with its broadcasts. It only delays votes.

Under Byzantine faults, a lane gets hardly more instances a second than a correct origin can start. While
others broadcast too, it also gets no more broadcasts a second than half again theirs, leaving out the busiest
of them as far as they may all be Byzantine. Each lane is sure of a rate far above what alarms need.
Files get only that rate, even in a quiet group, since they fill the links and disks that an alarm will need.
"""

import math

from rbfoundry.controller.streams.batches import weight_of
from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.state import Lane, Row
from rbfoundry.controller.streams.wire import Header

SURE_RATE = 2000  # broadcasts a second
_LINE_BYTES = 4096  # this many bytes count as one more broadcast
_HASTE = 0.87  # of the origin's pace, so that a lane that has been held up catches up
_MEMORY = 0.5  # seconds, of the rates and of who is broadcasting


class Pacing:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._free_at: dict[Lane, float] = {}
        self._rates: dict[str, tuple[float, float]] = {}  # by origin: its rate, and when that was measured

    def admits(self, row: Row, header: Header) -> bool:
        """Whether an instance may begin now. If so it is charged, and if not the row runs again in time."""
        context, lane = self._context, row.lane
        if context.now < (free_at := self._free_at.get(lane, -math.inf)):
            context.mark_dirty_at(row, free_at)
            return False
        self.charge(row, header)
        return True

    def charge(self, row: Row, header: Header) -> None:
        context, lane = self._context, row.lane
        now, pace = context.now, context.timing.pace * _HASTE
        if not pace:
            return
        free_at = self._free_at.get(lane, -math.inf)
        bulk = weight_of(header) / _LINE_BYTES
        cost = header.lines + int(bulk)
        self._rates[lane.name] = self._rate(lane.name) + cost / _MEMORY, now
        if not row.stream.mine:
            seconds = max(pace, cost / self._allowed(lane.name)) if cost > pace * SURE_RATE else pace
            seconds = max(seconds, (bulk - header.lines) / SURE_RATE)
            self._free_at[lane] = max(free_at, now - context.limits.slots * pace) + seconds

    def _rate(self, origin: str) -> float:
        rate, at = self._rates.get(origin, (0.0, self._context.now))
        return rate * math.exp((at - self._context.now) / _MEMORY)

    def _allowed(self, origin: str) -> float:
        now, epoch = self._context.now, self._context.entered
        bits = {name: 1 << at for at, name in enumerate(epoch.certificate.names)}
        others = [name for name, (_, at) in self._rates.items() if now < at + _MEMORY and name != origin]
        suspects, total = bits.get(origin, 0), 0.0
        for name in sorted(others, key=self._rate, reverse=True):
            suspects |= bits.get(name, 0)
            total += self._rate(name) if epoch.is_honest(suspects) else 0
        return max(SURE_RATE, 1.5 * total) if others else math.inf
