"""Turns decided values into the delivery log: each origin's in its order, and each alarm once.

What enters the log depends only on which values were decided, never on when. So correct nodes, which decide
the same values, deliver the same set even when the origin lies about its streams.

The proof says that all decide if one does, but only of an instance in which all may vote. Any other value is
*held*: saved, reported and served to peers, and delivered once f + liars + 1 nodes report it. More than
`liars` of those are correct, which is enough for every other node to fetch it and report it in its turn.
"""

from collections import Counter
from collections.abc import Callable

from rbfoundry.controller.config import Config
from rbfoundry.controller.history import History, Kind
from rbfoundry.controller.instances import Instance, Instances, Stream
from rbfoundry.controller.links import Links
from rbfoundry.controller.lives import Lives
from rbfoundry.controller.novelty import Novelty
from rbfoundry.controller.scratch import Scratch
from rbfoundry.controller.wire import FIRST_LIFE, TAG_BYTES

_DISK_CHECK = b"the check of the disk"  # waited for like a stream

Counts = dict[bytes, tuple[str, int]]  # stream id -> (origin, how many of its instances are taken)


class Order:
    def __init__(
        self,
        config: Config,
        history: History,
        scratch: Scratch,
        instances: Instances,
        links: Links,
        lives: Lives,
        over_limit: Callable[[int, Stream], None],
    ) -> None:
        self.advanced: Counts = {}  # since the caller last replaced it
        self._config, self._history, self._scratch, self._instances = config, history, scratch, instances
        self._links, self._lives, self._over_limit = links, lives, over_limit
        self.novelty = Novelty(history)
        self._waiting_bytes: Counter[int] = Counter()  # held values count too
        for origin, size in history.held_bytes():
            self._waiting_bytes[config.index_of(origin)] += size
        # Without liars, catch-up follows a single witness. A verified protocol has n - f > f + liars.
        self._backers = min(config.f + config.liars, config.n - config.f - 1) if config.liars else 0

    def decide(self, stream: Stream, seq: int, instance: Instance, value: bytes) -> None:
        if instance.decided:
            return
        is_next = seq == stream.taken and (seq > 0 or self._may_begin(stream))
        if is_next and seq == stream.delivered and self._may_deliver(stream, instance.delivered is not None):
            self._instances.decide(stream, instance)
            self._deliver(stream, value)
            self._advance(stream)
        elif seq < stream.taken:
            self._instances.decide(stream, instance)
        elif self._waiting_bytes[stream.origin] > self._config.limits.waiting_bytes:
            self._over_limit(stream.origin, stream)
        else:
            self._instances.decide(stream, instance)
            self._instances.weigh(instance, len(value))
            self._waiting_bytes[stream.origin] += len(value)
            instance.waiting = value
            if is_next:
                self._advance(stream)

    def on_report(self, stream: Stream) -> None:
        """A peer has reported more of a stream in which values are held."""
        self._advance(stream)

    def skip(self, stream: Stream, floor: int) -> None:
        """Report everything below `floor` as missed, because the peers no longer have it."""
        stream.backed = max(stream.backed, floor)
        self._release(stream)
        missed, stream.delivered = floor - stream.delivered, floor - 1
        self._append(stream, Kind.MISSED, b"", str(missed).encode())
        self._instances.forget({self._history.set_floor(stream.row, floor): floor})
        self._advance(stream)

    def on_disk_checked(self) -> None:
        while name := self._scratch.unblock(_DISK_CHECK, 0):
            if self._may_begin(stream := self._instances.stream(name)):
                self._advance(stream)

    def _may_begin(self, stream: Stream) -> bool:
        if stream.head.repeats and not self._lives.checked:
            self._scratch.block(stream.name, _DISK_CHECK, 0)
            return False
        for earlier, count in stream.head.after:
            saved = self._history.stream(earlier)
            if (saved.delivered if saved else 0) < count:
                self._scratch.block(stream.name, earlier, count)
                return False
        return True

    def _may_deliver(self, stream: Stream, by_protocol: bool) -> bool:
        """Whether every correct node is sure to get the next value of `stream`."""
        if not self._backers or (by_protocol and self._all_may_vote(stream)):
            return True
        if stream.delivered >= stream.backed:
            stream.backed = max(stream.backed, self._scratch.reported(stream.id, self._backers))
        return stream.delivered < stream.backed

    def _all_may_vote(self, stream: Stream) -> bool:
        named, known = stream.head.lives, self._links.lives
        return stream.active and (
            named == known or all(life in (FIRST_LIFE, name) for life, name in zip(known, named, strict=True))
        )

    def _advance(self, first: Stream) -> None:
        """Take what was waiting in this stream, and then in the streams that were waiting for it."""
        streams = [first]
        while streams:
            stream = streams.pop()
            self._release(stream)
            while (instance := self._instances.find(stream, stream.taken)) and instance.waiting is not None:
                value, instance.waiting, by_protocol = instance.waiting, None, instance.delivered is not None
                if stream.delivered == stream.taken and self._may_deliver(stream, by_protocol):
                    self._waiting_bytes[stream.origin] -= len(value)
                    self._deliver(stream, value)
                else:
                    self._history.hold(self._row(stream), stream.taken, by_protocol, value)
                    self._count(stream, stream.taken + 1)
                self._instances.drop_if_done(stream, stream.taken - 1, instance)
            while name := self._scratch.unblock(stream.id, stream.delivered):
                if self._may_begin(follower := self._instances.stream(name)):
                    streams.append(follower)

    def _release(self, stream: Stream) -> None:
        while stream.delivered < stream.taken and self._may_deliver(
            stream, self._history.held_by_protocol(stream.row, stream.delivered)
        ):
            value = self._history.release(stream.row, stream.delivered)
            self._waiting_bytes[stream.origin] -= len(value)
            self._deliver(stream, value)

    def _deliver(self, stream: Stream, value: bytes) -> None:
        tag, payload = value[:TAG_BYTES], value[TAG_BYTES:]
        kind = self.novelty.kind_of(stream, tag, payload)
        is_highest = tag == self.novelty.highest[stream.head.origin]
        self._append(
            stream,
            self._lives.doubt.judge(stream.head, stream.delivered, tag, kind, is_highest),
            tag,
            payload,
        )

    def _append(self, stream: Stream, kind: Kind, tag: bytes, payload: bytes) -> None:
        self._history.append(self._row(stream), stream.delivered, kind, stream.head.origin, tag, payload)
        stream.delivered += 1
        if stream.delivered > stream.taken:
            self._count(stream, stream.delivered)

    def _row(self, stream: Stream) -> int:
        stream.row = stream.row or self._history.add_stream(stream.id, stream.name, stream.head.origin)
        return stream.row

    def _count(self, stream: Stream, taken: int) -> None:
        stream.taken = taken
        self._history.set_taken(stream.row, taken)
        self.advanced[stream.id] = stream.head.origin, taken
