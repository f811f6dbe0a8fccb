"""Sending bodies: the answers to `Fetch`, and an origin's own large batches.

Each link sends one body at a time, in the order asked, with urgent lanes first. Bodies stay on disk until the
link has room for them. The queues of a slow network lie outside the member, where a vote cannot pass a body.
So the receiver acknowledges each frame of pieces, and the sender keeps only as much in flight as adds little
to the round trip.

A stalled link or a busy member lengthens the round trip too, and then needs more in flight, not less. The two
are told apart by the acknowledgements: a queue lets frames through one by one, and a stall all at once.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple
from weakref import WeakValueDictionary

from rbfoundry.controller.machine.batches import LEAST_WEIGHT
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.outbox import Frame, Link
from rbfoundry.controller.machine.skipping import denial
from rbfoundry.controller.machine.wire import (
    Answer,
    Batch,
    Cancel,
    Fetch,
    Piece,
    Ping,
    Received,
    Ref,
    Served,
    pack,
)

_MOST_WAITING = 1024  # for one link; past it the oldest is dropped, and whoever wants it asks again
_LEAST_WINDOW, _MOST_WINDOW = 2 << 10, 2 << 20
# Shared among the links. A tick's bytes stay in the sender's memory until the socket has taken them, and a
# window's in the receiver's until its next sync.
_TICK_BYTES, _ALL_WINDOWS = 2 << 20, 6 << 20
_SMALL_BYTES = 16 << 10
_LONGEST_TRIP = 2.0  # seconds; the rest counts as a queue, which bounds what a feigned distance gains
_JITTER = 0.1  # seconds; late round trips that end sooner are no queue
_LONGEST_STALL = 2.0  # seconds; a peer that feigns stalls can keep a queue of no more than this
_AT_ONCE = 0.002  # seconds
_TARGET = 0.05  # seconds by which bodies may lengthen the round trip, or by a quarter if that is more
_LONGEST_SENDING = 0.3  # seconds for the least window, which it takes at about 56 kbit/s

_Queue = dict[tuple[int, Ref], Iterator[Batch | Piece | Served]]


class _Sent(NamedTuple):
    size: int
    flight: int  # all that was in flight on its link with it
    at: float


class _Flow:
    """The bodies on one link."""

    def __init__(self, peers: int) -> None:
        self.most = min(_MOST_WINDOW, _ALL_WINDOWS // peers)
        self.queues: tuple[_Queue, _Queue] = {}, {}  # ordinary and urgent
        self.window, self.in_flight = _LEAST_WINDOW, 0
        self.frames: dict[int, _Sent] = {}  # in flight, by nonce
        self.round_trip = _LONGEST_TRIP  # the shortest
        self.laden_trip = math.inf  # the shortest of a full frame, which also takes time to send
        self.acknowledged: list[tuple[_Sent, float]] = []  # at once, with their round trips
        self.acknowledged_at = 0.0
        self.late_since = math.inf  # since when every round trip has been late

    @property
    def portion(self) -> int:
        """For one frame. A larger one would take so long to send that it looked like a queue."""
        return max(_LEAST_WINDOW, self.window // 8)

    def acknowledge(self, nonce: int, now: float) -> None:
        if self.acknowledged and now > self.acknowledged_at + _AT_ONCE:
            self.adjust(now)
        if not self.acknowledged:
            self.acknowledged_at = now
        while nonce in self.frames:
            sent = self.frames.pop(next(iter(self.frames)))
            self.round_trip = min(self.round_trip, now - sent.at)
            if sent.size >= _LEAST_WINDOW:
                self.laden_trip = min(self.laden_trip, now - sent.at)
            self.acknowledged.append((sent, now - sent.at))

    def adjust(self, now: float) -> None:
        """Set the window by what has been acknowledged at once."""
        (first, _), (last, trip) = self.acknowledged[0], self.acknowledged[-1]
        size, flight = sum(sent.size for sent, _ in self.acknowledged), self.in_flight
        self.in_flight, self.acknowledged = flight - size, []
        if not size:
            return
        base = self.round_trip
        # On a slow link, the least frame alone would use up the target.
        sending = max(0, min(self.laden_trip - base, base, _LONGEST_SENDING) - _TARGET / 4)
        delay, stalled = trip - base - sending, 3 * (size - first.size) >= flight
        target = max(_TARGET, base / 4)
        if stalled or delay <= target:
            self.late_since = math.inf
            if 2 * flight >= self.window and delay < target / 2:
                self.window += size
            elif 2 * flight >= self.window and stalled:
                most = int(last.flight * _LONGEST_STALL / trip)
                self.window = max(self.window, min(self.window + size, most))
        elif last.at >= self.late_since + _JITTER:
            self.window, self.late_since = self.window // 2, now
        else:
            self.late_since = min(self.late_since, now)
        self.window = min(max(self.window, _LEAST_WINDOW), self.most)


class Serving:
    def __init__(self, context: Context, chains: Chains) -> None:
        self._context, self._chains = context, chains
        self._flows: dict[Link, _Flow] = {}
        self._bodies: WeakValueDictionary[tuple[int, Ref], memoryview] = WeakValueDictionary()  # being sent

    def on_connect(self, link: Link) -> None:
        """One round trip is timed while the link is still empty."""
        self._flows[link] = _Flow(max(1, self._context.chain.latest.n - 1))
        link.say(self._ping(self._flows[link], 0))

    def _ping(self, flow: _Flow, size: int) -> Ping:
        nonce = int.from_bytes(self._context.world.random_bytes(7))
        flow.in_flight += size
        flow.frames[nonce] = _Sent(size, flow.in_flight, self._context.now)
        return Ping(nonce)

    def push(self, link: Link, lane: Lane, ref: Ref) -> None:
        """A few alarms together need not wait for the window, which a lost packet may have closed."""
        flow, record = self._flows[link], self._chains.record(lane, ref)
        clear = not (flow.queues[lane.urgent] or link.congested or link.queued_bytes > _SMALL_BYTES)
        if clear and record and record.weight <= min(_SMALL_BYTES, self._context.limits.piece_bytes):
            body = self._chains.body(lane, ref) or b""
            link.say(Batch(record.header, len(body), 0, body))
        elif (lane.id, ref) not in flow.queues[lane.urgent]:
            self._add(link, lane, ref, self._pushed(flow, lane, ref))

    def _pushed(self, flow: _Flow, lane: Lane, ref: Ref) -> Iterator[Batch | Piece]:
        for piece in self._pieces(flow, lane, ref, 0):
            if ref.epoch != self._context.running.id or lane.is_old(ref):  # the peer would throw it away
                return
            self._note_push(lane)
            yield piece

    def _note_push(self, lane: Lane) -> None:
        """An own batch is not stuck while its lane is still being sent to more members than may fail."""
        quorums = self._context.running.quorums
        lacking = sum(
            link.peer.bit
            for link, flow in self._flows.items()
            if any(id == lane.id for id, _ in flow.queues[lane.urgent])
        )
        if not quorums.is_quorum(~lacking & quorums.everyone):
            lane.pushed_at = self._context.now

    def on_fetch(self, link: Link, fetch: Fetch) -> None:
        lane = self._context.lane(fetch.lane)
        if self._chains.record(lane, fetch.ref) or (fetch.ref in lane.traced and not fetch.bodies):
            self._add(link, lane, fetch.ref, self._answer(self._flows[link], lane, fetch))
        else:
            link.say(Served(lane.id, fetch.ref, denial(self._context, self._chains, lane, fetch.ref)))

    def on_cancel(self, link: Link, cancel: Cancel) -> None:
        self._flows[link].queues[cancel.lane & 1].pop((cancel.lane, cancel.ref), None)

    def on_received(self, link: Link, received: Received) -> None:
        flow = self._flows[link]
        flow.acknowledge(received.nonce, self._context.now)
        if flow.acknowledged:
            link.wake()

    def on_disconnect(self, link: Link) -> None:
        self._flows.pop(link, None)

    def frames(self, link: Link, frame: Frame) -> Iterator[Frame]:
        """This frame, and as many more as fill the window. So a member whose ticks are slow sends no less."""
        flow = self._flows[link]
        if flow.acknowledged:
            flow.adjust(self._context.now)
        if any(flow.queues) and not flow.frames:  # so that even one frame of pieces can show a stall
            lead = Frame()
            lead.add(pack(self._ping(flow, 0)))
            yield lead
        busy = sum(any(each.queues) for each in self._flows.values()) if any(flow.queues) else 1
        most = min(flow.window, flow.in_flight + _TICK_BYTES // busy)
        while frame.room > 0 and any(flow.queues) and flow.in_flight < most:
            self._fill(flow, frame)
            yield frame
            frame = Frame()
        yield frame
        if any(flow.queues) and flow.in_flight < flow.window:
            link.wake()
            self._context.wake(self._context.now)

    def _fill(self, flow: _Flow, frame: Frame) -> None:
        size, room = 0, min(flow.portion, flow.window - flow.in_flight)
        for queue in reversed(flow.queues):
            while queue and frame.room > 0 and size < room:
                key = next(iter(queue))
                if (message := next(queue[key], None)) is None:
                    del queue[key]
                else:
                    frame.add(data := pack(message), LEAST_WEIGHT)
                    size += len(data)
        if size:
            frame.add(pack(self._ping(flow, size)))

    def _add(self, link: Link, lane: Lane, ref: Ref, messages: Iterator[Batch | Piece | Served]) -> None:
        queue = self._flows[link].queues[lane.urgent]
        queue[lane.id, ref] = messages
        if len(queue) > _MOST_WAITING:
            del queue[next(iter(queue))]
        link.wake()

    def _answer(self, flow: _Flow, lane: Lane, fetch: Fetch) -> Iterator[Batch | Piece | Served]:
        ref: Ref | None = fetch.ref
        offset, left = fetch.offset, fetch.most
        while ref and left > 0:
            record = self._chains.record(lane, ref)
            if (
                header := record.header if record else None if fetch.bodies else lane.traced.get(ref)
            ) is None:
                break
            if fetch.bodies:
                for piece in self._pieces(flow, lane, ref, offset):
                    if lane.own and self._context.epoch and ref.epoch == self._context.epoch.id:
                        self._note_push(lane)
                    yield piece
            else:
                yield Batch(header, 0, 0, b"")
            left -= record.weight if record and fetch.bodies else LEAST_WEIGHT
            parent = header.parent
            ref, offset = parent if parent and parent.place > fetch.above else None, 0
        yield Served(
            lane.id,
            fetch.ref,
            denial(self._context, self._chains, lane, ref) if ref == fetch.ref else Answer.SENT,
        )

    def _pieces(self, flow: _Flow, lane: Lane, ref: Ref, offset: int) -> Iterator[Batch | Piece]:
        if record := self._chains.record(lane, ref):
            body = self._bodies.get((lane.id, ref)) or memoryview(self._chains.body(lane, ref) or b"")
            self._bodies[lane.id, ref] = body
            at = first = min(offset, len(body) - 1)
            while at < len(body):
                size = min(self._context.limits.piece_bytes, flow.portion)
                data = bytes(body[at : at + size])
                yield Batch(record.header, len(body), at, data) if at == first else Piece(lane.urgent, data)
                at += size
