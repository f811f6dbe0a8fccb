"""Keeps a liar that broadcasts as fast as it can from using up every processor. It only delays votes.

Among liars, a lane gets hardly more instances a second than a correct origin can start. While other origins
broadcast too, it also gets no more broadcasts a second than half again theirs, leaving out the busiest of
them as far as they may all be liars. Each lane is sure of a rate far above what alarms need.
Files get only that rate, even in a quiet group, since they fill the links and disks that an alarm will need.
"""

import math

from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.lane import Lane, Record

SURE_RATE = 2000  # broadcasts a second
_LINE_BYTES = 4096  # this many bytes count as one more broadcast
_HASTE = 0.87  # of the origin's pace, so that a lane that has been held up catches up
_MEMORY = 0.5  # seconds, of the rates and of who is broadcasting


class Pacing:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._free_at: dict[Lane, float] = {}
        self._rates: dict[bytes, tuple[float, float]] = {}  # by origin: its rate, and when that was measured

    def free_at(self, lane: Lane) -> float:
        """When the lane may begin its next instance."""
        return self._free_at.get(lane, -math.inf)

    def charge(self, lane: Lane, record: Record) -> None:
        context = self._context
        now, pace = context.now, context.timing.pace * _HASTE
        if not pace or not context.running.quorums.has_liars:
            return
        cost = record.count + record.weight // _LINE_BYTES
        self._rates[lane.key] = self._rate(lane.key) + cost / _MEMORY, now
        if not lane.own:
            seconds = max(pace, cost / self._allowed(lane)) if cost > pace * SURE_RATE else pace
            seconds = max(seconds, (record.weight / _LINE_BYTES - record.count) / SURE_RATE)
            self._free_at[lane] = max(self.free_at(lane), now - context.limits.slots * pace) + seconds

    def _rate(self, origin: bytes) -> float:
        rate, at = self._rates.get(origin, (0.0, self._context.now))
        return rate * math.exp((at - self._context.now) / _MEMORY)

    def _allowed(self, lane: Lane) -> float:
        now, epoch = self._context.now, self._context.running
        index = epoch.certificate.index
        others = [key for key, (_, at) in self._rates.items() if now < at + _MEMORY and key in index]
        others = sorted((key for key in others if key != lane.key), key=self._rate, reverse=True)
        suspects, total = 1 << index[lane.key], 0.0
        for key in others:
            suspects |= 1 << index[key]
            total += self._rate(key) if epoch.quorums.is_honest(suspects) else 0
        return max(SURE_RATE, 1.5 * total) if others else math.inf
