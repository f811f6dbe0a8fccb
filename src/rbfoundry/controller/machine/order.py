"""Moves each stream along: takes decided values in order, delivers them, and closes their instances.

A value is delivered only when every correct member is sure to get it. The proof says so of a value that the
protocol has decided in an open epoch. Any other waits until it is *stable*: n - f members report it, so more
correct ones hold it than there can be liars, which is what catching up needs. A stable instance owes nothing
more to anyone, and is closed.
"""

from rbfoundry.controller.machine import store as tables
from rbfoundry.controller.machine.doubt import Doubt
from rbfoundry.controller.machine.log import Log
from rbfoundry.controller.machine.payloads import Payloads
from rbfoundry.controller.machine.store import Commits, Store, Surroundings, slot_key
from rbfoundry.controller.machine.streams import Candidate, Instance, Stream, Streams

CANDIDATE_OVERHEAD = 1024  # bytes that an open value is taken to cost besides itself


class Order:
    def __init__(
        self,
        store: Store,
        commits: Commits,
        world: Surroundings,
        streams: Streams,
        payloads: Payloads,
        log: Log,
        doubt: Doubt,
    ) -> None:
        self.delivering = False  # not before the peers have answered a member that has restarted
        # For the caller to collect.
        self.taken: dict[Stream, None] = {}  # streams whose `taken` has risen
        self.advanced: dict[Stream, None] = {}  # the same, for another collector
        self.moved: dict[Stream, None] = {}  # streams whose `base` has
        self.closed: list[tuple[Stream, Instance]] = []  # instances of this member's own streams
        self._store, self._commits, self._world = store, commits, world
        self._streams, self._payloads, self._log, self._doubt = streams, payloads, log, doubt
        self._followers: dict[bytes, dict[Stream, None]] = {}  # by the stream that they wait for

    def decide(self, stream: Stream, slot: int, instance: Instance, candidate: Candidate) -> None:
        if instance.decided is None:
            instance.decided = candidate
        if slot <= stream.taken:
            self.advance(stream)

    def advance(self, first: Stream) -> None:
        streams = [first]
        while streams:
            stream = streams.pop()
            instances, was_taken, was_delivered = stream.instances, stream.taken, stream.delivered
            while (instance := instances.get(stream.taken)) and instance.decided:
                value = instance.decided.value
                stream.taken, stream.latest = stream.taken + 1, max(stream.latest, value.time, value.highest)
            while stream.delivered < stream.taken and self._may_deliver(stream):
                self._deliver(stream)
            for slot in range(max(was_taken, stream.delivered), stream.taken):
                self._log.take(stream, slot, _decided(instances[slot]).raw)
            if stream.taken > was_taken:
                self._on_taken(stream)
            if stream.delivered > was_delivered and self._followers:
                streams += self._followers.pop(stream.id, ())
            while stream.base < stream.stable and stream.base < stream.delivered:
                self._close(stream)

    def skip(self, stream: Stream, floor: int) -> None:
        """Report the values below `floor` as missed. A correct peer has pruned them, so they are stable."""
        stream.stable = max(stream.stable, floor)
        while stream.delivered < stream.taken:
            self._deliver(stream)
        while stream.base < stream.delivered:
            self._close(stream)
        self._log.miss(stream, stream.taken, floor)
        for slot in [slot for slot in stream.instances if slot < floor]:
            self._drop(stream, slot, None)
        stream.floor = stream.base = stream.delivered = stream.taken = floor
        self._on_taken(stream)
        self.moved[stream] = None
        for follower in (stream, *self._followers.pop(stream.id, ())):
            self.advance(follower)

    def shed(self, stream: Stream) -> None:
        """The stream's epoch is dropped, so nothing will come of its votes, or of its quorums' reports."""
        stream.stable = min(stream.stable, stream.taken)
        for slot in [slot for slot in stream.instances if slot >= stream.taken]:
            self._drop(stream, slot, None)

    def _may_deliver(self, stream: Stream) -> bool:
        instance, epoch = stream.instances[stream.delivered], stream.epoch
        proven = instance.delivered is instance.decided and epoch is not None and epoch.sealed_at is None
        if not self.delivering or not (proven or stream.delivered < stream.stable):
            return False
        for earlier, count in _decided(instance).value.after:
            if count > (known.delivered if (known := self._streams.by_id.get(earlier)) else 0):
                self._followers.setdefault(earlier, {})[stream] = None
                return False
        return True

    def _deliver(self, stream: Stream) -> None:
        slot = stream.delivered
        candidate = _decided(stream.instances[slot])
        self._log.deliver(stream, slot, candidate, self._doubt.kind(stream, slot, candidate.value))
        stream.delivered += 1
        self._streams.changed[stream] = None
        self._commits.wanted = True

    def _on_taken(self, stream: Stream) -> None:
        stream.moved_at = self._world.monotonic()
        self.taken[stream] = self.advanced[stream] = self._streams.changed[stream] = None
        self._commits.wanted = True

    def _close(self, stream: Stream) -> None:
        taken = _decided(stream.instances[stream.base])
        self._drop(stream, stream.base, taken)
        self._log.count(stream, taken.value.size or len(taken.value.body))
        stream.base += 1
        self.moved[stream] = self._streams.changed[stream] = None

    def _drop(self, stream: Stream, slot: int, taken: Candidate | None) -> None:
        instance = stream.instances.pop(slot)
        instance.decided = taken
        for candidate in instance.candidates.values():
            if (peer := candidate.introducer) is not None:
                peer.introduced[stream.flow] -= len(candidate.raw) + CANDIDATE_OVERHEAD
            if candidate.value.size:
                keep = taken is not None and taken.value.body == candidate.value.body  # they share its rows
                self._payloads.release(stream, slot, candidate, keep)
        if instance.saved:
            self._store.put(slot_key(tables.OPEN, stream.id, slot), None)
        if stream.own:
            self.closed.append((stream, instance))


def _decided(instance: Instance) -> Candidate:
    if instance.decided is None:
        raise RuntimeError("a slot was taken before it was decided")
    return instance.decided
