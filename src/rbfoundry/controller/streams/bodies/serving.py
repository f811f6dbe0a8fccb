"""Answers a peer's pulls, and pushes an origin's own large batches. Each waits as a range of slots.

An alarm cannot pass what is already on its way, so ordinary bodies keep to the window of `pieces.py`.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field

from rbfoundry.controller.streams.bodies.pieces import Flow
from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.history import History
from rbfoundry.controller.streams.peers import FRAME_BYTES, Frame, Link
from rbfoundry.controller.streams.state import Row
from rbfoundry.controller.streams.wire import (
    MAX_PULL,
    Header,
    Holds,
    Offers,
    Piece,
    Ping,
    Pull,
    Pulled,
    Received,
)

_TICK_BYTES = 2 << 20  # for all links together, since they stay in memory until the sockets take them
ANSWER_BYTES = 2 << 20  # of bodies, after which an answer takes no more batches


@dataclass(slots=True)
class _Range:
    bodies: int  # the next slot whose body is owed
    stop: int
    offset: int = 0  # in that body
    room: int = ANSWER_BYTES


@dataclass(slots=True)
class _Sending:
    header: Header
    body: bytes
    offset: int
    has_begun: bool = False


@dataclass(slots=True)
class _Owed:
    """To one peer, in the ordinary or the urgent lanes."""

    ranges: dict[tuple[Row, bool], _Range] = field(default_factory=dict)  # by row, and whether it is a push
    sending: _Sending | None = None

    def __bool__(self) -> bool:
        return bool(self.sending or self.ranges)


class Serving:
    def __init__(self, context: Context, history: History) -> None:
        self._context, self._history = context, history
        self._owed: dict[Link, tuple[_Owed, _Owed]] = {}
        self._offers: dict[Link, dict[Row, Pull]] = {}  # that are owed, and wait for no body
        self._flows: dict[Link, Flow] = {}
        self._pings: dict[Link, int] = {}  # the last of each peer, until it is answered

    def on_connect(self, link: Link) -> None:
        """One round trip is timed while the link is still empty."""
        self._owed[link], self._offers[link] = (_Owed(), _Owed()), {}
        self._flows[link] = Flow(max(1, self._context.chain.latest.n - 1))
        link.say(self._ping(link, 0))

    def _ping(self, link: Link, size: int) -> Ping:
        nonce = int.from_bytes(self._context.world.random_bytes(7))
        self._flows[link].on_sent(nonce, size, self._context.now)
        return Ping(nonce)

    def on_disconnect(self, link: Link) -> None:
        del self._owed[link], self._offers[link], self._flows[link]
        self._pings.pop(link, None)

    def on_ping(self, link: Link, nonce: int) -> None:
        self._pings[link] = nonce
        link.wake()

    def on_received(self, link: Link, nonce: int) -> None:
        self._flows[link].on_received(nonce, self._context.now)
        link.wake()

    def on_pull(self, link: Link, row: Row, pull: Pull) -> None:
        """No body should cross twice. So what the peer pulls, from whichever source, is no longer pushed."""
        owed, stop = self._owed[link][row.urgent], min(pull.stop, pull.start + MAX_PULL)
        owed.ranges.pop((row, False), None)
        bodies, offset = max(pull.bodies, pull.start), pull.offset
        if bodies >= stop and (pushed := owed.ranges.get((row, True))):
            pushed.bodies = max(pushed.bodies, stop)
        if (sending := owed.sending) and (sending.header.stream, sending.header.slot) == (
            pull.stream,
            bodies,
        ):
            bodies, offset = bodies + 1, 0
        if pull.start < stop and row.stream.listed:
            self._offers[link][row] = pull
            asked = {(row, False): _Range(bodies, stop, offset)}
            owed.ranges = asked | owed.ranges if offset else owed.ranges | asked
            link.wake()

    def push(self, row: Row, slot: int) -> None:
        """A few alarms together need not wait for the window, which a lost packet may have closed."""
        header, most = self._history.held(row, slot).header, self._context.limits.piece_bytes
        for link, both in self._owed.items():
            if link.peer not in self._context.epochs[row.stream.epoch].bits or row.count_of(link.peer) > slot:
                continue
            if both[row.urgent] or row.urgent or link.congested or max(header.size, link.queued_bytes) > most:
                both[row.urgent].ranges.setdefault((row, True), _Range(slot, slot)).stop = slot + 1
                link.wake()
            else:
                link.say(Piece(header, 0, self._history.body(row, slot) or b""))

    def fill(self, link: Link, frame: Frame, portion: int) -> None:
        """With what waits for no window: an acknowledgement, offers, and the urgent lanes' bodies."""
        if link in self._pings:
            frame.add(Received(self._pings.pop(link)))
        offers = self._offers[link]
        while offers and frame.room > 0:
            self._offer(frame, row := next(iter(offers)), offers.pop(row))
        if owed := self._owed[link][True]:
            self._fill(link, frame, owed, portion)

    def _offer(self, frame: Frame, row: Row, pull: Pull) -> None:
        at, stop = row.at, min(pull.stop, pull.start + MAX_PULL)
        if at.low <= pull.start:
            digests = [
                self._history.held(row, slot).digest for slot in range(pull.start, min(stop, at.count))
            ]
            if digests:
                frame.add(Offers(row.stream.id, row.urgent, pull.start, digests))
            slots = range(max(pull.start, at.count), stop if pull.asks_holds else 0)
            if digests := list(filter(None, (self._context.pledged(row, slot) for slot in slots))):
                frame.add(Holds(row.stream.id, row.urgent, slots.start, digests))

    def frames(self, link: Link) -> Iterator[Frame]:
        """The ordinary lanes get as many as fill the window, so that slow ticks do not slow them."""
        context, owed, flow = self._context, self._owed[link][False], self._flows[link]
        flow.adjust(context.now)
        if not owed:
            return
        if flow.is_idle:  # so that even one frame of pieces can show a stall
            (frame := Frame()).add(self._ping(link, 0))
            yield frame
        allowance = _TICK_BYTES // sum(bool(ordinary) for ordinary, _ in self._owed.values())
        while owed and flow.in_flight < flow.window and allowance > 0:
            if size := self._fill(link, frame := Frame(), owed, flow.portion):
                frame.add(self._ping(link, size))
            allowance -= FRAME_BYTES - frame.room
            if frame.parts:
                yield frame
        if owed and allowance <= 0:
            link.wake()
            context.wake(context.now)

    def _fill(self, link: Link, frame: Frame, owed: _Owed, portion: int) -> int:
        """The rows take turns, a body at a time. Returns the bytes of bodies that it has added."""
        size = 0
        while frame.room > 0 and size < portion and owed:
            if sending := owed.sending:
                header, offset = sending.header, sending.offset
                data = sending.body[offset : offset + min(portion - size, self._context.limits.piece_bytes)]
                frame.add(Piece(None if sending.has_begun else header, offset, data))
                size += len(data)
                sending.offset, sending.has_begun = offset + len(data), not header.urgent
                owed.sending = sending if sending.offset < header.size else None
                continue
            row, is_push = key = next(iter(owed.ranges))
            wanted = owed.ranges.pop(key)
            if self._push(link, row, wanted, owed) if is_push else self._answer(frame, row, wanted, owed):
                owed.ranges[key] = wanted
        return size

    def _push(self, link: Link, row: Row, wanted: _Range, owed: _Owed) -> bool:
        """A peer that has fallen far behind would have no room for it, and pulls instead."""
        if (row, False) in owed.ranges:
            return True  # The earlier slots go first.
        limits = self._context.limits
        slot = max(wanted.bodies, row.count_of(link.peer), row.at.low, wanted.stop - MAX_PULL)
        if slot < wanted.stop and self._history.held(row, slot).header.size > limits.inline_bytes:
            self._begin(row, slot, owed)
        wanted.bodies = slot + 1
        return wanted.bodies < wanted.stop

    def _answer(self, frame: Frame, row: Row, wanted: _Range, owed: _Owed) -> bool:
        at = row.at
        if wanted.room > 0 and at.low <= wanted.bodies < min(wanted.stop, at.held):
            wanted.room -= self._begin(row, wanted.bodies, owed, wanted.offset)
            wanted.bodies, wanted.offset = wanted.bodies + 1, 0
            if pushed := owed.ranges.get((row, True)):
                pushed.bodies = max(pushed.bodies, wanted.bodies)
            return True
        frame.add(Pulled(row.stream.id, row.urgent))
        return False

    def _begin(self, row: Row, slot: int, owed: _Owed, offset: int = 0) -> int:
        header = self._history.held(row, slot).header
        owed.sending = _Sending(
            header, self._history.body(row, slot) or b"", offset if offset < header.size else 0
        )
        return header.size
