"""Keeps a Byzantine origin from using up every processor with its broadcasts. It only delays them.

Under Byzantine faults, a lane gets hardly more instances a second than a correct origin can start. While
others broadcast too, it also gets no more broadcasts a second than half again theirs, leaving out the busiest
of them as far as they may all be Byzantine. Each lane is sure of a rate far above what alarms need.
Files get only that rate, even in a quiet group, since they fill the links and disks that an alarm will need.

An instance costs only its own turn. Lines and bytes are charged once the member vouches for a decided batch,
and delay only the next of those. A header alone is a bare claim, and must hold up no vote.
"""

import math

from rbfoundry.controller.streams.batches import weight_of
from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.state import Lane, Row
from rbfoundry.controller.streams.wire import Header

SURE_RATE = 2000  # broadcasts a second
_LINE_BYTES = 4096  # this many bytes count as one more broadcast
_HASTE = 0.87  # of the origin's pace, so that a lane that has been held up catches up
_REVIEW = 0.05  # seconds, after which a lane that waits is compared with the others again
_MEMORY = 0.5  # seconds, of the rates and of who is broadcasting


class Pacing:
    def __init__(self, context: Context) -> None:
        self._context, self._pace = context, context.timing.pace * _HASTE
        self._begins_at: dict[Lane, float] = {}
        self._vouches_at: dict[Lane, float] = {}
        self._last: dict[Lane, tuple[Header, float]] = {}  # the last batch, and the seconds charged for it
        self._rates: dict[str, tuple[float, float]] = {}  # by origin: its rate, and when that was measured

    def admits(self, row: Row) -> bool:
        """Whether an instance may begin now. If so it is charged, and if not the row runs again in time."""
        if admits := self._is_free(self._begins_at, row):
            self._delay(self._begins_at, row, self._pace)
        return admits

    def may_vouch(self, row: Row) -> bool:
        """The same for a batch that an instance has decided, which `charge` is then given.

        The first batch of a burst is charged before the others' rates are known, so its price may fall.
        """
        lane, now = row.lane, self._context.now
        if now < self._vouches_at.get(lane, -math.inf):
            header, charged = self._last[lane]
            price = min(self._price(lane, header), charged)
            self._vouches_at[lane] -= charged - price
            self._last[lane] = header, price
            self._context.mark_dirty_at(row, now + _REVIEW)
        return self._is_free(self._vouches_at, row)

    def charge(self, row: Row, header: Header) -> None:
        name, cost = row.lane.name, header.lines + weight_of(header) // _LINE_BYTES
        self._rates[name] = self._rate(name) + cost / _MEMORY, self._context.now
        price = 0.0 if row.stream.mine else self._price(row.lane, header)
        self._last[row.lane] = header, price
        self._delay(self._vouches_at, row, price)

    def _price(self, lane: Lane, header: Header) -> float:
        bulk = weight_of(header) / _LINE_BYTES
        cost = header.lines + int(bulk)
        seconds = cost / self._allowed(lane.name) if cost > self._pace * SURE_RATE else 0
        return max(seconds, (bulk - header.lines) / SURE_RATE)

    def _is_free(self, times: dict[Lane, float], row: Row) -> bool:
        if self._context.now >= (free_at := times.get(row.lane, -math.inf)):
            return True
        self._context.mark_dirty_at(row, free_at)
        return False

    def _delay(self, times: dict[Lane, float], row: Row, seconds: float) -> None:
        if self._pace and seconds > 0 and not row.stream.mine:
            earliest = self._context.now - self._context.limits.slots * self._pace
            times[row.lane] = max(times.get(row.lane, -math.inf), earliest) + seconds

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
