"""Moves each stream along: takes decided values in order, delivers them, and closes their instances.

A value is taken only if its origin has signed it, and delivered only when every correct member is sure to get
it. That is so of a value that the protocol has decided in an open epoch. Any other waits until it is
*stable*: n - f members report it, so more correct ones hold it than there can be liars, which is what
catching up needs. A stable instance owes nothing more to anyone, and is closed.

A value says which streams come before it. Where a skip may have passed that, `by_time` keeps the order.
"""

from collections.abc import Callable

from rbfoundry.controller.machine.by_time import ByTime
from rbfoundry.controller.machine.deferred import Deferred
from rbfoundry.controller.machine.doubt import Doubt
from rbfoundry.controller.machine.epochs import Epochs
from rbfoundry.controller.machine.log import Kind, Log, cost
from rbfoundry.controller.machine.losses import Losses
from rbfoundry.controller.machine.payloads import Payloads, read_payload
from rbfoundry.controller.machine.signatures import is_authentic, is_sound
from rbfoundry.controller.machine.store import Commits, Store, Surroundings
from rbfoundry.controller.machine.streams import Candidate, Instance, Stream, Streams
from rbfoundry.controller.machine.wire import CARRY, StreamName, Value, flow_of

CANDIDATE_OVERHEAD = 1024  # bytes that an open value is taken to cost besides itself


class Order:
    def __init__(
        self,
        store: Store,
        commits: Commits,
        world: Surroundings,
        epochs: Epochs,
        streams: Streams,
        payloads: Payloads,
        log: Log,
        doubt: Doubt,
    ) -> None:
        self.delivering = False  # not before the peers have answered a member that has restarted
        self.deferred = Deferred(store)
        self.by_time = ByTime(world, epochs, streams, payloads, self.awaits)
        # For the caller to collect.
        self.decided: dict[Stream, None] = {}  # streams that wait for `advance_decided`
        self.taken: dict[Stream, None] = {}  # streams whose `taken` has risen
        self.advanced: dict[Stream, None] = {}  # the same, for another collector
        self.moved: dict[Stream, None] = {}  # streams whose `base` has
        self.closed: list[tuple[Stream, Instance]] = []  # instances of this member's own streams
        self.parcels: dict[Stream, None] = {}  # carry lanes that may have a parcel to land
        self._store, self._commits, self._world, self._epochs = store, commits, world, epochs
        self._streams, self._payloads, self._log, self._doubt = streams, payloads, log, doubt
        self._losses = Losses(store, epochs, streams, log)
        self._ended = {
            each: None for each in streams if each.own and each.epoch is None
        }  # may hold own values
        self._followers: dict[bytes, dict[Stream, None]] = {}  # by the stream that they wait for

    def decide(self, stream: Stream, slot: int, instance: Instance, candidate: Candidate) -> None:
        if instance.decided is None:
            if not self._is_authentic(stream, slot, candidate):
                return
            instance.decided = candidate
        if slot <= stream.taken:
            self.decided[stream] = None

    def _is_authentic(self, stream: Stream, slot: int, candidate: Candidate) -> bool:
        if candidate.known_id:  # this life of the origin has made it
            return True
        if not is_authentic(self._epochs, stream.name, slot, candidate.raw, candidate.value):
            return False
        return stream.name.lane != CARRY or is_sound(
            self._epochs, read_payload(self._store, stream.id, slot, candidate.value), stream.name.epoch
        )

    def advance_decided(self) -> None:
        """Many slots at once cost less than each by itself."""
        while self.decided:
            self.advance(self.decided.popitem()[0])

    def advance(self, first: Stream) -> None:
        streams = [first]
        while streams:
            stream = streams.pop()
            instances, was_taken, was_delivered = stream.instances, stream.taken, stream.delivered
            taken, times = was_taken, [stream.latest]
            while (instance := instances.get(taken)) and (decided := instance.decided):
                times += decided.value.time, decided.value.highest
                taken += 1
            stream.taken, stream.latest = taken, max(times)
            self._deliver(stream, self._deliverable(stream))
            for slot in range(max(was_taken, stream.delivered), stream.taken):
                self._log.take(stream, slot, _decided(instances[slot]).raw)
            if stream.taken > was_taken:
                self._on_taken(stream)
            if self._followers and (stream.delivered > was_delivered or stream.taken > was_taken):
                streams += self._followers.pop(stream.id, ())
            if stream.base < stream.stable:
                self._close(stream, min(stream.stable, stream.delivered))

    def note_overtaken(self, stream: Stream) -> None:
        """A correct peer has pruned values that this member has not delivered, so they are stable."""
        stream.stable = max(stream.stable, stream.overtaken)
        self.by_time.on_overtaken(stream)

    def tick(self) -> None:
        for stream in self.by_time.tick():
            self.advance(stream)
        for earlier in list(self._followers):  # a peer may have shown that they wait for stranded slots
            if self._epochs.may_be_unsigned(StreamName.read(earlier)):
                for stream in self._followers.pop(earlier, ()):
                    self.advance(stream)

    def skip(self, stream: Stream, floor: int) -> None:
        """Report the values below `floor` as missed. They are stable, and none can be delivered here."""
        stream.stable = max(stream.stable, floor)
        self.by_time.on_skip(stream)
        self._close(stream, stream.delivered)
        for slot in range(stream.delivered, min(stream.taken, floor)):
            self._store.put(stream.value_key + slot.to_bytes(8), None)
        self._log.miss(stream, stream.delivered, floor)
        if not self._doubt.was_never_sent(stream, stream.delivered):
            self._log.doubt_gap(stream.flow)
        for slot in [slot for slot in stream.instances if slot < floor]:
            if stream.own and (own := stream.instances[slot].broadcast):
                self.deferred.on_skipped(stream, own.value)
            self._drop(stream, slot, None)
        stream.floor = stream.base = stream.delivered = stream.taken = floor
        self._on_taken(stream)
        self.moved[stream] = None
        for follower in (stream, *self._followers.pop(stream.id, ())):
            self.advance(follower)

    def shed(self, stream: Stream, *, keeps_own: bool) -> None:
        """The stream's epoch has ended, so nothing will come of its votes, or of its members' reports.

        An origin keeps what it has put in a slot, since the peers may have only its digest left.
        """
        stream.stable, stream.pruned = min(stream.stable, stream.taken), min(stream.pruned, stream.delivered)
        stream.witnessed, self._streams.changed[stream] = min(stream.witnessed, stream.taken), None
        for slot in [slot for slot in stream.instances if slot >= stream.taken]:
            own = stream.instances[slot].broadcast if keeps_own and stream.name.lane != CARRY else None
            payload = read_payload(self._store, stream.id, slot, own.value) if own and own.held else None
            self._drop(stream, slot, None)
            if own and payload is not None:
                instance = stream.instance(slot)
                instance.broadcast, self._streams.acted[stream, slot] = instance.candidate(own.raw), None
                self._payloads.hold(stream, slot, instance.broadcast, payload, stream.name.origin)
                self._ended[stream] = None
        for instance in stream.instances.values():
            instance.recalled = []

    def give_back(self, stream: Stream) -> None:
        """Forget what is taken and saved, and not delivered, so that those slots can be fetched again."""
        for slot in range(stream.delivered, stream.taken):
            self._drop(stream, slot, None)
            self._store.put(stream.value_key + slot.to_bytes(8), None)
        stream.taken = stream.saved = stream.delivered
        self._streams.changed[stream], self._commits.wanted = None, True

    def forget_own(self, is_pending: Callable[[bytes], bool]) -> None:
        """What `shed` has kept, once it has been confirmed in a later epoch."""
        for stream in list(self._ended):
            open_slots = [(slot, each) for slot, each in stream.instances.items() if slot >= stream.taken]
            kept = [(slot, each.broadcast) for slot, each in open_slots if each.broadcast]
            for slot, own in kept:
                if is_pending(own.value.id(stream.flow)):
                    break
                self._drop(stream, slot, None)
            if not kept:
                del self._ended[stream]

    def deliver_next(self, stream: Stream, stray: tuple[bytes, Value] | None) -> None:
        """For a parcel that lands. `stray` is the flow and value in it, if their slot holds another."""
        if stray is None:
            self._deliver(stream, stream.delivered + 1)
        else:
            candidate = _decided(stream.instances[stream.delivered])
            self._log.deliver(stream, stream.delivered, candidate, Kind.REPLAYED, stray)
            stream.delivered, self._streams.changed[stream], self._commits.wanted = (
                stream.delivered + 1,
                None,
                True,
            )
        for each in (stream, *self._followers.pop(stream.id, ())):
            self.advance(each)

    def miss_doubled(self, lane: Stream) -> None:
        """A parcel says, with no proof, that a skipped slot had a second value. So no origin is named."""
        self._log.miss_unseen(lane, 1)

    def is_blocked(self, stream: Stream) -> bool:
        """Whether its next value waits for something, and nothing of its flow is sure to come."""

        def waits(each: Stream) -> bool:
            slot = each.delivered
            return slot < each.taken and self.awaits(each, slot, _decided(each.instances[slot]).value)

        flow = (each for each in self._streams.by_origin[stream.name.origin] if each.flow == stream.flow)
        return waits(stream) and all(waits(each) for each in flow if each.delivered < each.stable)

    def waits_in_vain(self, stream: Stream) -> bool:
        """Whether its next value waits, through any others, for itself or for a slot that no member has."""
        epoch, followed, named = self._epochs.open[0], set(), stream.id
        while (
            (each := self._streams.by_id.get(named)) and each.delivered < each.taken and each not in followed
        ):
            followed.add(each)
            value = _decided(each.instances[each.delivered]).value
            if (earlier := self._awaited(each, each.delivered, value)) is None:
                return False
            named = earlier
        if self._epochs.may_be_unsigned(StreamName.read(named)):
            return False  # the wait may end when that epoch is closed
        lacks = (peer.taken(named) <= (each.taken if each else 0) for peer in epoch.peers)
        return epoch.present() == epoch.peers and (each in followed or all(lacks))

    def awaits(self, stream: Stream, slot: int, value: Value) -> bool:
        """Whether the value must come after something that has not been delivered."""
        return stream.name.lane != CARRY and self._awaited(stream, slot, value) is not None

    def _deliverable(self, stream: Stream) -> int:
        """The first slot that must wait."""
        if not self.delivering:
            return stream.delivered
        if stream.name.lane == CARRY:
            self.parcels[stream] = None
            return stream.delivered
        is_open = stream.epoch is not None and stream.epoch.delivers_at_once
        if (others := self.by_time.rivals(stream) if stream.delivered < stream.taken else []) is None:
            return stream.delivered
        for slot in range(stream.delivered, stream.taken):
            instance = stream.instances[slot]
            if slot >= stream.stable and not (is_open and instance.delivered is instance.decided):
                return slot
            value = _decided(instance).value
            earlier = self._awaited(stream, slot, value) if value.after else None
            if earlier is None and others:
                earlier = self.by_time.older(stream, value, others)
            if earlier is not None:
                self._followers.setdefault(earlier, {})[stream] = None
                return slot
        return stream.taken

    def _awaited(self, stream: Stream, slot: int, value: Value) -> bytes | None:
        """A stream that the value names, and that has not got as far as it says.

        Only its own flow's streams count, up to its own epoch. A liar could otherwise leave a value to be set
        off by others, long after its removal.
        """
        for earlier, count in value.after:
            if (
                flow_of(earlier) != stream.flow
                or (name := StreamName.read(earlier)).epoch > stream.name.epoch
            ):
                continue
            known = self._streams.by_id.get(earlier)
            if not self._epochs.may_exist(name):  # nothing more is taken there, so it would wait for ever
                count = min(count, known.taken if known else 0)
            if not self._epochs.had_liars(name.epoch):  # stranded slots may never be stable, and come again
                stranded = self._epochs.refused(name, count, any_pause=False)
                count = max(count - stranded, min(count, known.stable if known else 0))
            if count > (slot if known is stream else known.delivered if known else 0):
                return earlier
        return None

    def _deliver(self, stream: Stream, stop: int) -> None:
        if stop > stream.delivered:
            is_stale = stream.epoch is None and self._epochs.is_stale(stream.name)
            for slot in range(stream.delivered, stop):
                candidate = _decided(stream.instances[slot])
                if stream.name.lane == CARRY:
                    self._log.take(stream, slot, candidate.raw)
                    continue
                if candidate.value.after:
                    self._losses.report(stream, candidate.value)
                kind = self._doubt.kind(stream, slot, candidate.value)  # a deferred value may hold a greeting
                if stream.own and self.deferred.defers(stream, candidate.value):
                    self._log.take(stream, slot, candidate.raw)
                else:
                    self._log.deliver(stream, slot, candidate, Kind.REPLAYED if is_stale else kind)
            stream.delivered, self._streams.changed[stream], self._commits.wanted = stop, None, True

    def _on_taken(self, stream: Stream) -> None:
        stream.moved_at = self._world.monotonic()
        self.taken[stream] = self.advanced[stream] = self._streams.changed[stream] = None
        self._commits.wanted = True

    def _close(self, stream: Stream, stop: int) -> None:
        if stop > stream.base:
            size = 0
            for slot in range(stream.base, stop):
                taken = _decided(stream.instances[slot])
                self._drop(stream, slot, taken)
                size += cost(stream.name, taken.raw, taken.value)
            self._log.count(stream, size)
            stream.base, self.moved[stream], self._streams.changed[stream] = stop, None, None

    def _drop(self, stream: Stream, slot: int, taken: Candidate | None) -> None:
        instance = stream.instances.pop(slot)
        instance.decided = taken
        for candidate in instance.candidates.values():
            if (peer := candidate.introducer) is not None:
                peer.introduced[stream.flow] -= len(candidate.raw) + CANDIDATE_OVERHEAD
            if candidate.value.size:
                self._payloads.release(stream, slot, candidate, taken)
        if instance.saved:
            self._store.put(stream.open_key + slot.to_bytes(8), None)
        if stream.own:
            self.closed.append((stream, instance))


def _decided(instance: Instance) -> Candidate:
    if instance.decided is None:
        raise RuntimeError("a slot was taken before it was decided")
    return instance.decided
