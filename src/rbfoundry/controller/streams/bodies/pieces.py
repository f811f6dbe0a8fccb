"""How the pieces of large bodies cross one link: how many may be on their way, and how they are joined.

The queues of a slow network lie outside the member, where an alarm cannot pass a body. So the receiver
acknowledges each frame of ordinary pieces, and the sender keeps only as much in flight as adds little to the
round trip. A stalled link or a busy member lengthens the round trip too, and then needs more in flight. The
acknowledgements tell the two apart: a queue lets frames through one by one, and a stall all at once.
"""

import math
from typing import NamedTuple

from rbfoundry.controller.streams.wire import Header, Malformed, Piece

_LEAST_WINDOW, _MOST_WINDOW = 2 << 10, 2 << 20
_ALL_WINDOWS = 6 << 20  # of a member's links together, since the receivers keep as much in memory
# In seconds:
_TARGET = 0.05  # by which bodies may lengthen the round trip, or by a quarter if that is more
_JITTER = 0.1  # late round trips that end sooner are no queue
_LASTING = 20.0  # if even the least window is late for so long, the way itself has grown longer
_AT_ONCE = 0.002
_LONGEST_TRIP = 2.0  # the rest counts as a queue, which bounds what a feigned distance gains
_LONGEST_STALL = 2.0  # a peer that feigns stalls can keep a queue of no more than this
_LONGEST_SENDING = 0.3  # for the least window, which it takes at about 56 kbit/s


class _Sent(NamedTuple):
    size: int
    flight: int  # all that was in flight with it
    at: float


class Flow:
    """The sender's window, in bytes."""

    def __init__(self, peers: int) -> None:
        self.window, self.in_flight = _LEAST_WINDOW, 0
        self._most = min(_MOST_WINDOW, _ALL_WINDOWS // peers)
        self._frames: dict[int, _Sent] = {}  # in flight, by nonce
        self._round_trip = _LONGEST_TRIP  # the shortest, since the way last grew longer
        self._laden_trip = math.inf  # the shortest of a full frame, which also takes time to send
        self._acknowledged: list[tuple[_Sent, float]] = []  # at once, with their round trips
        self._acknowledged_at = 0.0
        self._late_since = math.inf  # since when every round trip has been late
        self._halved_at = -math.inf  # Frames that left before this say nothing of the present window.

    @property
    def portion(self) -> int:
        """For one frame. A larger one would take so long to send that it looked like a queue."""
        return max(_LEAST_WINDOW, self.window // 8)

    @property
    def is_idle(self) -> bool:
        return not self._frames

    def on_sent(self, nonce: int, size: int, now: float) -> None:
        self.in_flight += size
        self._frames[nonce] = _Sent(size, self.in_flight, now)

    def on_received(self, nonce: int, now: float) -> None:
        """It covers all earlier frames."""
        if now > self._acknowledged_at + _AT_ONCE:
            self.adjust(now)
        if not self._acknowledged:
            self._acknowledged_at = now
        while nonce in self._frames:
            sent = self._frames.pop(next(iter(self._frames)))
            self._round_trip = min(self._round_trip, now - sent.at)
            if sent.size >= _LEAST_WINDOW:
                self._laden_trip = min(self._laden_trip, now - sent.at)
            self._acknowledged.append((sent, now - sent.at))

    def adjust(self, now: float) -> None:
        """Set the window by what has been acknowledged at once."""
        acknowledged, self._acknowledged = self._acknowledged, []
        if not (size := sum(sent.size for sent, _ in acknowledged)):
            return
        (first, _), (last, trip) = acknowledged[0], acknowledged[-1]
        flight, base = self.in_flight, self._round_trip
        self.in_flight -= size
        # On a slow link, the least frame alone would use up the target.
        sending = max(0, min(self._laden_trip - base, base, _LONGEST_SENDING) - _TARGET / 4)
        delay, has_stalled = trip - base - sending, 3 * (size - first.size) >= flight
        target = max(_TARGET, base / 4)
        if has_stalled or delay <= target:
            self._late_since = math.inf
            if 2 * flight >= self.window and delay < target / 2:
                self.window += size
            elif 2 * flight >= self.window and has_stalled:
                most = int(last.flight * _LONGEST_STALL / trip)
                self.window = max(self.window, min(self.window + size, most))
        elif self.window == _LEAST_WINDOW and last.at >= self._late_since + _LASTING:
            # The laden trip stays, or the swings of other links' queue would pass for the time to send.
            self._round_trip, self._late_since = _LONGEST_TRIP, math.inf
        elif self.window > _LEAST_WINDOW and self._is_queued(last, delay - target):
            self.window, self._late_since = self.window // 2, now
            self._halved_at = now
        else:
            self._late_since = min(self._late_since, now)
        self.window = min(max(self.window, _LEAST_WINDOW), self._most)

    def _is_queued(self, last: _Sent, excess: float) -> bool:
        """Frames have been late for a while, or a burst has queued behind its own first frames."""
        return last.at >= self._late_since + _JITTER or (excess >= _TARGET and last.at > self._halved_at)


class _Part(NamedTuple):
    header: Header
    start: int  # above 0 if the beginning is lacking, so that the rest is of no use
    data: bytearray

    def is_of(self, stream: bytes, slot: int) -> bool:
        return (self.header.stream, self.header.slot) == (stream, slot)


class Joiner:
    """The bodies that one peer sends in the ordinary or the urgent lanes.

    A body that a connection's end has cut off is kept, so that the same peer can go on with it. No other
    peer's bytes are ever joined to it, and so a false body still convicts its sender.
    """

    def __init__(self) -> None:
        self._part: _Part | None = None
        self._cut_off: _Part | None = None

    def add(self, piece: Piece) -> tuple[Header, bytes | None]:
        """Returns the body's header, and the body once it is whole."""
        header, part = piece.header, self._part
        if header and not piece.offset and len(piece.data) == header.size:
            return header, piece.data  # A small one may pass a large one.
        if header and (part is None or not piece.offset):
            part = self._part = self._begin(header, piece.offset)
        if part is None or header not in (None, part.header) or piece.offset != part.start + len(part.data):
            raise Malformed("a piece of no body")
        if (stop := piece.offset + len(piece.data)) > part.header.size:
            raise Malformed("a piece that lies outside its body")
        part.data.extend(piece.data)
        if stop < part.header.size:
            return part.header, None
        self._part = None
        return part.header, None if part.start else bytes(part.data)

    def _begin(self, header: Header, offset: int) -> _Part:
        kept = self._cut_off
        if kept and (offset or kept.header == header):
            self._cut_off = None
        is_continued = kept and kept.header == header and len(kept.data) == offset
        return kept if kept and is_continued else _Part(header, offset, bytearray())

    def is_joining(self, stream: bytes, slot: int) -> bool:
        return self._part is not None and self._part.is_of(stream, slot)

    def kept(self, stream: bytes, slot: int) -> int:
        """How many bytes of this slot's body the peer need not send again."""
        return len(self._cut_off.data) if self._cut_off and self._cut_off.is_of(stream, slot) else 0

    def on_disconnect(self) -> None:
        if self._part and self._part.data and not self._part.start:
            self._cut_off = self._part
        self._part = None
