"""Answers a peer's pulls, and pushes an origin's own large batches. Each waits as a range of slots."""

from dataclasses import dataclass, field

from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.history import History
from rbfoundry.controller.streams.peers import Frame, Link
from rbfoundry.controller.streams.state import Row
from rbfoundry.controller.streams.wire import MAX_PULL, Header, Offers, Piece, Pull, Pulled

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


class Serving:
    def __init__(self, context: Context, history: History) -> None:
        self._context, self._history = context, history
        self._owed: dict[Link, tuple[_Owed, _Owed]] = {}

    def on_connect(self, link: Link) -> None:
        self._owed[link] = _Owed(), _Owed()

    def on_disconnect(self, link: Link) -> None:
        self._owed.pop(link, None)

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

    def owes(self, link: Link) -> bool:
        return any(owed.sending or owed.ranges for owed in self._owed[link])

    def fill(self, link: Link, frame: Frame, urgent: bool) -> None:
        """The rows take turns, a body at a time."""
        owed = self._owed[link][urgent]
        while frame.room > 0 and (owed.sending or owed.ranges):
            if owed.sending:
                header, body, offset = owed.sending
                stop = offset + self._context.limits.piece_bytes
                frame.add(Piece(header, offset, body[offset:stop]))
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
