"""Answers a peer's pulls, and pushes an origin's own large batches. Each waits as a range of slots.

An alarm cannot pass what is already on its way. So a link gets only as many pieces of ordinary bodies at once
as it carries without a queue, which the delay of their acknowledgements shows.
"""

import math
from collections import deque
from dataclasses import dataclass, field

from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.history import History
from rbfoundry.controller.streams.peers import Frame, Link
from rbfoundry.controller.streams.state import Row
from rbfoundry.controller.streams.wire import MAX_PULL, Header, Offers, Piece, Pull, Pulled, Received

_QUEUE_SECONDS = 0.03  # that pieces may add to a link's delay, or a quarter of a long round trip
_LONGEST_TRIP_SECONDS = 2.0  # which bounds the queue that a peer can gain by feigning distance
_ANSWER_BYTES = 2 << 20  # of bodies, after which an answer takes no more batches


@dataclass(slots=True)
class _Range:
    offers: int  # the next slot to offer
    bodies: int  # the next slot whose body is owed
    stop: int
    room: int = _ANSWER_BYTES


@dataclass(slots=True)
class _Owed:
    """To one peer, in the ordinary or the urgent lanes."""

    ranges: dict[tuple[Row, bool], _Range] = field(default_factory=dict)  # by row, and whether it is a push
    sending: tuple[Header, bytes, int] | None = None  # a body, and how much of it has left


@dataclass(slots=True)
class _Flow:
    """The pieces of ordinary bodies on one link."""

    sent_at: deque[float] = field(default_factory=deque)  # of those that are on their way
    acknowledged: int = 0
    window: float = 1
    least_delay: float = math.inf
    received: int = 0
    told: int = 0  # how many of those the peer knows of


class Serving:
    def __init__(self, context: Context, history: History) -> None:
        self._context, self._history = context, history
        self._owed: dict[Link, tuple[_Owed, _Owed]] = {}
        self._flows: dict[Link, _Flow] = {}

    def on_connect(self, link: Link) -> None:
        self._owed[link], self._flows[link] = (_Owed(), _Owed()), _Flow()

    def on_disconnect(self, link: Link) -> None:
        del self._owed[link], self._flows[link]

    def acknowledge(self, link: Link, piece: Piece) -> None:
        if not piece.header.urgent:
            self._flows[link].received += 1
            link.wake()

    def on_received(self, link: Link, pieces: int) -> None:
        context, flow = self._context, self._flows[link]
        while flow.sent_at and flow.acknowledged < pieces:
            delay = context.now - flow.sent_at.popleft()
            flow.acknowledged, flow.least_delay = flow.acknowledged + 1, min(flow.least_delay, delay)
            allowed = max(_QUEUE_SECONDS, min(flow.least_delay, _LONGEST_TRIP_SECONDS) / 4)
            change = 1 if delay < flow.least_delay + allowed else -0.5
            flow.window = max(1, min(flow.window + change, _ANSWER_BYTES / context.limits.piece_bytes))
        link.wake()

    def on_pull(self, link: Link, row: Row, pull: Pull) -> None:
        ranges, stop = self._owed[link][row.urgent].ranges, min(pull.stop, pull.start + MAX_PULL)
        ranges.pop((row, False), None)
        if pull.start < stop and row.stream.listed:
            ranges[row, False] = _Range(pull.start, max(pull.bodies, pull.start), stop)
            link.wake()

    def push(self, row: Row, slot: int) -> None:
        for link, owed in self._owed.items():
            if link.peer in self._context.epochs[row.stream.epoch].bits:
                owed[row.urgent].ranges.setdefault((row, True), _Range(slot, slot, slot)).stop = slot + 1
                link.wake()

    def fill(self, link: Link, frame: Frame, urgent: bool) -> None:
        """The rows take turns, a body at a time."""
        owed, flow = self._owed[link][urgent], self._flows[link]
        if flow.told < flow.received:
            flow.told = flow.received
            frame.add(Received(flow.received))
        while frame.room > 0 and (owed.sending or owed.ranges):
            if owed.sending:
                if not urgent and len(flow.sent_at) >= flow.window:
                    return
                header, body, offset = owed.sending
                stop = offset + self._context.limits.piece_bytes
                frame.add(Piece(header, offset, body[offset:stop]))
                if not urgent:
                    flow.sent_at.append(self._context.now)
                owed.sending = (header, body, stop) if stop < len(body) else None
                continue
            row, is_push = key = next(iter(owed.ranges))
            wanted = owed.ranges.pop(key)
            if self._push(link, row, wanted, owed) if is_push else self._answer(frame, row, wanted, owed):
                owed.ranges[key] = wanted

    def _push(self, link: Link, row: Row, wanted: _Range, owed: _Owed) -> bool:
        """A peer that has fallen far behind would have no room for it, and pulls instead."""
        limits = self._context.limits
        slot = max(wanted.bodies, row.count_of(link.peer), row.at.low, wanted.stop - MAX_PULL)
        if slot < wanted.stop and self._history.held(row, slot).header.size > limits.inline_bytes:
            self._begin(row, slot, owed)
        wanted.bodies = slot + 1
        return wanted.bodies < wanted.stop

    def _answer(self, frame: Frame, row: Row, wanted: _Range, owed: _Owed) -> bool:
        at = row.at
        if at.low <= wanted.offers < (stop := min(wanted.stop, at.count)):
            digests = [self._history.held(row, slot).digest for slot in range(wanted.offers, stop)]
            frame.add(Offers(row.stream.id, row.urgent, wanted.offers, digests))
        wanted.offers = wanted.stop
        if wanted.room > 0 and at.low <= wanted.bodies < min(wanted.stop, at.held):
            wanted.room -= self._begin(row, wanted.bodies, owed)
            wanted.bodies += 1
            return True
        frame.add(Pulled(row.stream.id, row.urgent))
        return False

    def _begin(self, row: Row, slot: int, owed: _Owed) -> int:
        header = self._history.held(row, slot).header
        owed.sending = header, self._history.body(row, slot) or b"", 0
        return header.size
