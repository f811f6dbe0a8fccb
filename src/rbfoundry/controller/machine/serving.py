"""Sending bodies: the answers to `Fetch`, and an origin's own large batches.

Each link sends one body at a time, in the order asked, with urgent lanes first. Bodies stay on disk until the
link has room for them. The queues of a slow network lie outside the member, where a vote cannot pass a body.
So the receiver acknowledges each frame of pieces, and the sender keeps only as much in flight as adds little
to the round trip.
"""

import math
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

from rbfoundry.controller.machine.batches import LEAST_WEIGHT
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.outbox import Frame, Link
from rbfoundry.controller.machine.wire import Batch, Cancel, Fetch, Ping, Received, Ref, Served, pack

ANSWER_BYTES = 256 << 10  # an answer takes no more batches once it is this long
_MOST_WAITING = 1024  # for one link; past it the oldest is dropped, and whoever wants it asks again
_LEAST_WINDOW, _MOST_WINDOW = 2 << 10, 2 << 20
_FAST, _FAST_WINDOW = 2 << 20, 256 << 10  # a link that has once carried so much a second keeps this window
_SMALL_BYTES = 16 << 10
_LONGEST_TRIP = 0.5  # seconds; the rest of a longer round trip counts as a queue
_JITTER = 0.1  # seconds; late round trips that end sooner are no queue
_JITTER_MEMORY = 10  # seconds
_TARGET = 0.05  # seconds by which bodies may lengthen the round trip

_Queue = dict[tuple[int, Ref], Iterator[Batch | Served]]


class _Sent(NamedTuple):
    size: int
    flight: int  # all that was in flight on its link with it
    at: float
    alone: bool  # hardly anything was in flight on any link, so a delay is not this member's doing


class _Flow:
    """The bodies on one link."""

    def __init__(self) -> None:
        self.queues: tuple[_Queue, _Queue] = {}, {}  # ordinary and urgent
        self.window, self.in_flight = _LEAST_WINDOW, 0
        self.frames: dict[int, _Sent] = {}  # in flight, by nonce
        self.round_trip = _LONGEST_TRIP  # the shortest
        self.jitter: deque[tuple[float, float]] = deque(maxlen=4)  # lone frames' delays, and when
        self.late_since = math.inf  # since when every round trip has been late
        self.least = _LEAST_WINDOW

    @property
    def portion(self) -> int:
        """For one frame. A larger one would take so long to send that it looked like a queue."""
        return max(_LEAST_WINDOW, self.window // 8)

    def acknowledge(self, nonce: int, now: float) -> None:
        filled = 2 * self.in_flight >= self.window
        while nonce in self.frames:
            size, flight, sent_at, alone = self.frames.pop(next(iter(self.frames)))
            self.in_flight -= size
            self.round_trip = min(self.round_trip, now - sent_at)
            delay = now - sent_at - self.round_trip
            if alone and delay >= _TARGET / 2:  # less is the time that the frame itself takes
                self.jitter.append((min(delay, _LONGEST_TRIP - self.round_trip), now))
            delay -= max((each for each, at in self.jitter if now < at + _JITTER_MEMORY), default=0)
            if size and flight >= _FAST * (
                now - sent_at
            ):  # on such a link, delay means a busy peer or a loss
                self.least = _FAST_WINDOW
            if delay <= _TARGET:
                self.late_since = math.inf
                self.window += size if filled and delay < _TARGET / 2 else 0
            elif sent_at >= self.late_since + _JITTER:
                self.window, self.late_since = self.window // 2, now
            else:
                self.late_since = min(self.late_since, now)
            self.window = min(max(self.window, self.least), _MOST_WINDOW)


class Serving:
    def __init__(self, context: Context, chains: Chains) -> None:
        self._context, self._chains = context, chains
        self._flows: dict[Link, _Flow] = {}

    def on_connect(self, link: Link) -> None:
        """One round trip is timed while the link is still empty."""
        self._flows[link] = _Flow()
        link.say(self._ping(self._flows[link], 0))

    def _ping(self, flow: _Flow, size: int) -> Ping:
        nonce = int.from_bytes(self._context.world.random_bytes(7))
        flow.in_flight += size
        alone = size > 0 and sum(each.in_flight for each in self._flows.values()) <= 5 * _LEAST_WINDOW // 2
        flow.frames[nonce] = _Sent(size, flow.in_flight, self._context.now, alone)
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

    def _pushed(self, flow: _Flow, lane: Lane, ref: Ref) -> Iterator[Batch]:
        for piece in self._pieces(flow, lane, ref, 0):
            key, context = (lane.id, ref), self._context
            lacking = sum(
                link.peer.bit for link, each in self._flows.items() if key in each.queues[lane.urgent]
            )
            if not context.running.quorums.is_quorum(~lacking & context.running.quorums.everyone):
                lane.pushed_at = context.now
            yield piece

    def on_fetch(self, link: Link, fetch: Fetch) -> None:
        lane = self._context.lane(fetch.lane)
        if self._chains.record(lane, fetch.ref):
            self._add(link, lane, fetch.ref, self._answer(self._flows[link], lane, fetch))
        else:
            link.say(Served(lane.id, fetch.ref))

    def on_cancel(self, link: Link, cancel: Cancel) -> None:
        self._flows[link].queues[cancel.lane & 1].pop((cancel.lane, cancel.ref), None)

    def on_received(self, link: Link, received: Received) -> None:
        flow = self._flows[link]
        flow.acknowledge(received.nonce, self._context.now)
        if any(flow.queues):
            link.wake()

    def on_disconnect(self, link: Link) -> None:
        self._flows.pop(link, None)

    def fill(self, link: Link, frame: Frame) -> None:
        flow = self._flows[link]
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
            if any(flow.queues) and flow.in_flight < flow.window:
                link.wake()
                self._context.wake(self._context.now)

    def _add(self, link: Link, lane: Lane, ref: Ref, messages: Iterator[Batch | Served]) -> None:
        queue = self._flows[link].queues[lane.urgent]
        queue[lane.id, ref] = messages
        if len(queue) > _MOST_WAITING:
            del queue[next(iter(queue))]
        link.wake()

    def _answer(self, flow: _Flow, lane: Lane, fetch: Fetch) -> Iterator[Batch | Served]:
        ref: Ref | None = fetch.ref
        offset, left = fetch.offset, ANSWER_BYTES
        while ref and left > 0 and (record := self._chains.record(lane, ref)):
            if fetch.bodies:
                yield from self._pieces(flow, lane, ref, offset)
            else:
                yield Batch(record.header, 0, 0, b"")
            left -= record.weight if fetch.bodies else LEAST_WEIGHT
            parent = record.header.parent
            ref, offset = parent if parent and parent.place > fetch.above else None, 0
        yield Served(lane.id, fetch.ref)

    def _pieces(self, flow: _Flow, lane: Lane, ref: Ref, offset: int) -> Iterator[Batch]:
        record, body = self._chains.record(lane, ref), self._chains.body(lane, ref)
        if record and body:
            at = min(offset, len(body) - 1)
            while at < len(body):
                size = min(self._context.limits.piece_bytes, flow.portion)
                yield Batch(record.header, len(body), at, body[at : at + size])
                at += size
