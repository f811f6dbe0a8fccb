"""Sending bodies: the answers to `Fetch`, and an origin's own large batches.

Each link sends one body at a time, in the order asked, with urgent lanes first. Bodies stay on disk until the
link has room for them.
"""

from collections.abc import Iterator

from rbfoundry.controller.machine.batches import LEAST_WEIGHT
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.outbox import Frame, Link
from rbfoundry.controller.machine.wire import Batch, Cancel, Fetch, Ref, Served, pack

ANSWER_BYTES = 256 << 10  # an answer takes no more batches once it is this long
_MOST_WAITING = 1024  # for one link; past it the oldest is dropped, and whoever wants it asks again

_Queue = dict[tuple[int, Ref], Iterator[bytes]]


class Serving:
    def __init__(self, context: Context, chains: Chains) -> None:
        self._context, self._chains = context, chains
        self._waiting: dict[Link, tuple[_Queue, _Queue]] = {}  # ordinary and urgent

    def push(self, link: Link, lane: Lane, ref: Ref) -> None:
        if (lane.id, ref) not in self._queue(link, lane.id):
            self._add(link, lane, ref, self._pieces(lane, ref, 0))

    def on_fetch(self, link: Link, fetch: Fetch) -> None:
        lane = self._context.lane(fetch.lane)
        self._add(link, lane, fetch.ref, self._answer(lane, fetch))

    def on_cancel(self, link: Link, cancel: Cancel) -> None:
        self._queue(link, cancel.lane).pop((cancel.lane, cancel.ref), None)

    def on_disconnect(self, link: Link) -> None:
        self._waiting.pop(link, None)

    def fill(self, link: Link, frame: Frame) -> None:
        for queue in reversed(self._waiting.get(link, ())):
            while queue and frame.room > 0:
                key = next(iter(queue))
                if (message := next(queue[key], None)) is None:
                    del queue[key]
                else:
                    frame.add(message, LEAST_WEIGHT)

    def _queue(self, link: Link, lane: int) -> _Queue:
        return self._waiting.setdefault(link, ({}, {}))[lane & 1]

    def _add(self, link: Link, lane: Lane, ref: Ref, messages: Iterator[bytes]) -> None:
        queue = self._queue(link, lane.id)
        queue[lane.id, ref] = messages
        if len(queue) > _MOST_WAITING:
            del queue[next(iter(queue))]
        link.wake()

    def _answer(self, lane: Lane, fetch: Fetch) -> Iterator[bytes]:
        ref: Ref | None = fetch.ref
        offset, left = fetch.offset, ANSWER_BYTES
        while ref and left > 0 and (record := self._chains.record(lane, ref)):
            yield from self._pieces(lane, ref, offset)
            parent = record.header.parent
            ref, offset, left = (
                parent if parent and parent.place > fetch.above else None,
                0,
                left - record.weight,
            )
        yield pack(Served(lane.id, fetch.ref))

    def _pieces(self, lane: Lane, ref: Ref, offset: int) -> Iterator[bytes]:
        record, body = self._chains.record(lane, ref), self._chains.body(lane, ref)
        if record and body:
            size = self._context.limits.piece_bytes
            for at in range(min(offset, len(body) - 1), len(body), size):
                yield pack(Batch(record.header, len(body), at, body[at : at + size]))
