"""This member's own broadcasts: saved when they are accepted, and kept until they are stable.

Each lane puts its broadcasts in the slots of one stream. When it moves to another, it sends the unconfirmed
ones again there, and says what must be delivered before them. A broadcast keeps its id, so it is delivered
once.

A lane moves when its epoch is sealed. Without liars it also moves at each start, to a stream with a random
name, because such a protocol need not survive two values in one slot. With liars the streams must be few, and
the protocol does survive that. So the lane stays, unless a lost disk has made it put a second value in a slot
and neither is decided.

A third lane holds the parcels of `handover`. They are not saved, since it can make them again.
"""

from collections import deque
from dataclasses import dataclass, field

import msgspec
from msgspec.structs import replace

from rbfoundry.controller.config import Limits
from rbfoundry.controller.machine import store as tables
from rbfoundry.controller.machine.deferred import Deferred
from rbfoundry.controller.machine.epochs import Epoch, Epochs
from rbfoundry.controller.machine.greetings import Greetings
from rbfoundry.controller.machine.payloads import Payloads
from rbfoundry.controller.machine.receipts import own_value
from rbfoundry.controller.machine.signatures import is_authentic
from rbfoundry.controller.machine.store import Commits, Store, Surroundings
from rbfoundry.controller.machine.stranded import Stranded
from rbfoundry.controller.machine.streams import Candidate, Instance, Stream, Streams
from rbfoundry.controller.machine.voting import Voting
from rbfoundry.controller.machine.wire import (
    CARRY,
    GENERATIONS,
    LANES,
    LAST_TIME,
    MAX_AFTER,
    ORDINARY,
    TAG,
    Again,
    StreamName,
    Value,
    encode,
    flow_of,
    read_value,
)

_decode_pending = msgspec.msgpack.Decoder(tuple[int, bytes, bool]).decode  # time, payload, and `provisional`


def pending_key(lane: int, tag: bytes) -> bytes:
    return tables.PENDING + bytes([lane]) + tag


@dataclass(slots=True)
class _Pending:
    value: Value
    payload: bytes
    since: float
    sent: bool  # it may be in some slot already
    provisional: bool  # accepted before the member knew its highest version, so its own may have to rise
    placed: Candidate | None = None  # in its latest slot


@dataclass
class _Lane:
    number: int
    flow: bytes
    pending: dict[bytes, _Pending] = field(default_factory=dict)  # by id, oldest first
    pending_bytes: int = 0
    stream: Stream | None = None
    epoch: Epoch | None = None  # in which it entered that stream
    unplaced: deque[bytes] = field(default_factory=deque)  # ids that have no slot in that stream
    next_slot: int = 0
    last_repeat: bytes = b""  # the highest id that this life has taken from `stranded`
    told: set[tuple[bytes, int]] = field(default_factory=set)  # the notices of losses that are in the stream
    follow: bool = True  # the next value must say what comes before it
    waiting: tuple[Instance, bool] | None = None  # the lowest open instance, and whether it is disputed
    waiting_since: float = 0.0


class Origin:
    def __init__(
        self,
        limits: Limits,
        store: Store,
        commits: Commits,
        world: Surroundings,
        epochs: Epochs,
        streams: Streams,
        payloads: Payloads,
        voting: Voting,
        deferred: Deferred,
        life: bytes,
    ) -> None:
        self.ready = False  # the member has caught up with its own earlier broadcasts
        self.stuck = False  # a lane has used up its streams in this epoch
        self.stranded = Stranded(limits.timing, store, epochs, streams)
        self.greetings = Greetings(store, epochs, streams, life)
        self._limits, self._store, self._commits, self._world = limits, store, commits, world
        self._epochs, self._streams, self._payloads, self._voting = epochs, streams, payloads, voting
        self._deferred, deferred.is_pending = deferred, self.is_pending
        self._name, self._life = epochs.newest.config.name, life
        self._lanes = [
            _Lane(lane, flow_of(StreamName(0, 0, lane, self._name).id)) for lane in (*LANES, CARRY)
        ]
        self._programs = self._lanes[:CARRY]
        self._number = self._parcels = 0
        self._started_at = world.monotonic()
        self._informed_by = self._started_at + limits.timing.recovery  # or else it greets whom it knows
        self._time = self._earlier_time = 0  # the highest in any of its values, and in any of an earlier life
        self._began: tuple[Epoch | None, int] = None, 0  # when this life did, by that epoch's clocks
        for key, data in store.scan(tables.PENDING):
            time, payload, provisional = _decode_pending(data)
            value, self._time = Value.of(key[1:], time, payload), max(self._time, time)
            self._add(self._lanes[key[0]], _Pending(value, payload, world.monotonic(), True, provisional))
        self._time = max([self._time, *(stream.latest for stream in streams.by_origin.get(self._name, ()))])
        self._saved_time = self._time

    @property
    def unconfirmed(self) -> int:
        return sum(len(lane.pending) for lane in self._programs)

    @property
    def waiting_since(self) -> float | None:
        oldest = [next(iter(lane.pending.values())).since for lane in self._programs if lane.pending]
        return min(oldest, default=None)

    @property
    def flows(self) -> list[bytes]:
        return [lane.flow for lane in self._programs]

    def is_pending(self, value_id: bytes) -> bool:
        return any(value_id in lane.pending for lane in self._programs)

    def has_room(self, number: int) -> bool:
        lane = self._lanes[number]
        return len(lane.pending) < self._limits.window and lane.pending_bytes < self._limits.window_bytes

    def beyond_window(self) -> tuple[int, int]:
        """By how many broadcasts and bytes the ordinary lane is over its limits."""
        lane, limits = self._lanes[ORDINARY], self._limits
        return max(len(lane.pending) - limits.window, 0), max(lane.pending_bytes - limits.window_bytes, 0)

    def next_time(self) -> int:
        """A broadcast's place among this origin's versions. Each lane must accept them in that order."""
        self._time = min(max(self._world.time_ns(), self._time + 1), LAST_TIME)
        return self._time

    def accept(self, payload: bytes, urgent: bool, time: int | None) -> bytes:
        lane, time = self._lanes[urgent], self.next_time() if time is None else time
        self._number += 1
        value = Value.of(TAG.pack(time, self._life, self._number), self._above_floor(time), payload)
        pending = _Pending(value, payload, self._world.monotonic(), False, not self.ready)
        self._save(lane, pending)
        return self._add(lane, pending)

    def carry(self, parcel: bytes) -> bytes:
        self._parcels += 1
        time = min(self._world.time_ns(), LAST_TIME)
        value = Value.of(TAG.pack(time, self._life, self._parcels), time, parcel)
        return self._add(self._lanes[CARRY], _Pending(value, parcel, self._world.monotonic(), True, False))

    def forget_parcels(self) -> None:
        self._lanes[CARRY] = _Lane(CARRY, self._lanes[CARRY].flow)

    def _add(self, lane: _Lane, pending: _Pending) -> bytes:
        value_id = pending.value.id(lane.flow)
        lane.pending[value_id] = pending
        lane.pending_bytes += len(pending.payload)
        lane.unplaced.append(value_id)
        return value_id

    def _save(self, lane: _Lane, pending: _Pending) -> None:
        row = encode((pending.value.time, pending.payload, pending.provisional))
        self._store.put(pending_key(lane.number, pending.value.tag), row)
        self._commits.wanted = True

    def _rise_above(self, time: int) -> None:
        """Versions must rise across restarts, even if the clock went back when the disk was lost."""
        self._earlier_time, self._time = max(self._earlier_time, time), max(self._time, time)

    def on_closed(self, stream: Stream, instance: Instance) -> bytes | None:
        """Returns the id that the instance has confirmed, if any."""
        lane, taken, proposed = self._lanes[stream.name.lane], instance.decided, instance.broadcast
        if stream is not lane.stream:
            lane.follow = True
        elif proposed is not None and proposed is not taken:
            lane.unplaced.append(proposed.value.id(lane.flow))
            if proposed.value.after:
                lane.follow, lane.told = True, set()
        own_id = proposed.known_id if proposed else b""
        if self._deferred.has(lane.flow, own_id) and lane.pending[own_id].placed is proposed:
            self._deferred.unplaced.add(lane.flow)
        if taken is None:
            return None
        if lane.number != CARRY and TAG.unpack(taken.value.tag)[1] != self._life:
            self._rise_above(taken.value.time)
        value_id = taken.known_id or taken.value.id(lane.flow)
        if self._deferred.has(lane.flow, value_id) or (pending := lane.pending.pop(value_id, None)) is None:
            return None
        lane.pending_bytes -= len(pending.payload)
        self._store.put(pending_key(lane.number, pending.value.tag), None)
        return value_id

    def tick(self, now: float) -> None:
        if self.greetings.is_outside:
            self._informed_by = now + self._limits.timing.recovery
        self.greetings.tick([lane.stream for lane in self._programs if lane.stream])
        if not self.ready:
            self.stranded.note_shared(self.flows)
        for lane in self._programs if self.ready else ():
            self.stranded.tick(lane.flow, now)
            if self.stranded.has_more(lane.flow) and all(each > lane.last_repeat for each in lane.pending):
                self._repeat_stranded(lane, now)
        for lane in self._lanes:
            stream = lane.stream
            if stream is None or stream.epoch is None or not stream.epoch.config.liars:
                continue
            lowest = stream.instances.get(stream.base)
            if lowest is None or (lowest.decided and stream.witnessed > stream.base):
                continue
            if lane.waiting != (waiting := (lowest, lowest.disputed)):
                lane.waiting, lane.waiting_since = waiting, now
            elif now > lane.waiting_since + self._limits.timing.stall:
                lane.waiting_since = now
                self._on_stall(lane, stream, lowest)

    def _repeat_stranded(self, lane: _Lane, now: float) -> None:
        for value, payload in self.stranded.take(lane.flow, self._limits.window, self._limits.window_bytes):
            lane.last_repeat = max(lane.last_repeat, value_id := value.id(lane.flow))
            if value_id not in lane.pending:
                pending = _Pending(Value.of(value.tag, value.time, payload), payload, now, True, False)
                self._save(lane, pending)
                self._add(lane, pending)
        lane.pending, lane.unplaced = dict(sorted(lane.pending.items())), deque(sorted(lane.unplaced))

    def _on_stall(self, lane: _Lane, stream: Stream, lowest: Instance) -> None:
        if lowest.disputed:
            self.stuck = stream.name.generation + 1 == GENERATIONS
            if not self.stuck:
                self._enter(lane, stream.name._replace(generation=stream.name.generation + 1))
        elif lowest.broadcast:
            for peer in self._epochs.newest.peers:  # they answer with any other value that they voted for
                peer.say(Again(stream.id, stream.base, stream.base + 1))

    def propose(self) -> None:
        if self.ready and not any(lane.pending for lane in self._lanes):
            return
        own = self._streams.by_origin.get(self._name, [])
        if not self.ready:
            if not self._voting.recovered or any(stream.quiet_below for stream in own):
                return
            if any(self._awaits_converted(stream) for stream in own if not stream.name.epoch):
                return
            self.ready = True
            self._settle_versions([stream for stream in own if stream.name.lane != CARRY])
        for lane in self._lanes:
            stream = lane.stream
            if lane.pending and (stream is None or self._must_leave(lane, stream)):
                self.stuck = False
                self._enter(lane, self._first_choice(lane, self._epochs.open[0], own))
            if lane.flow in self._deferred.unplaced:
                self._place_deferred(lane)
            while lane.unplaced and lane.stream and self._place_one(lane, lane.stream):
                pass

    def _place_deferred(self, lane: _Lane) -> None:
        self._deferred.unplaced.remove(lane.flow)
        if (first := self._deferred.first(lane.flow)) is not None:
            again = [value_id for value_id in lane.pending if value_id >= first]
            lane.unplaced = deque(sorted({*lane.unplaced, *again}))
            for value_id in again:
                lane.pending[value_id].placed = None

    def _must_leave(self, lane: _Lane, stream: Stream) -> bool:
        """Without liars a stream is of this life alone, and nothing may follow a skip that was made up."""
        if stream.epoch is None or stream.epoch is not lane.epoch:
            return True
        return not stream.epoch.config.liars and self._streams.ends_in_a_skip(stream)

    def _awaits_converted(self, stream: Stream) -> bool:
        """A broadcast of 0.3.0 keeps its short id only in a stream of epoch 0, so it should spread there.

        Among liars it can only if a peer has it too.
        """
        instance = stream.instances.get(stream.base)
        if not (instance and instance.decided and self.is_pending(instance.decided.value.id(stream.flow))):
            return False
        epoch = self._epochs.newest
        in_time = self._world.monotonic() < self._started_at + self._limits.timing.overdue
        shared = any(peer.taken(stream.id) > stream.base for peer in epoch.peers)
        return not epoch.config.liars or (shared and in_time)

    def full_id(self, tag: bytes) -> bytes | None:
        """Of a pending broadcast."""
        return next((each for each in self._lanes[ORDINARY].pending if each.startswith(tag)), None)

    def _first_choice(self, lane: _Lane, epoch: Epoch, own: list[Stream]) -> StreamName:
        name = StreamName(epoch.number, int.from_bytes(self._world.random_bytes(8)), lane.number, self._name)
        if not epoch.config.liars:
            return name
        used = [
            stream.name.generation
            for stream in own
            if (stream.epoch, stream.flow) == (epoch, lane.flow)
            and (
                stream.taken or stream.witnessed or any(each.broadcast for each in stream.instances.values())
            )
        ]
        return name._replace(generation=max(used, default=0))

    def _enter(self, lane: _Lane, name: StreamName) -> None:
        stream = lane.stream = self._streams.open(name.id)
        lane.epoch = stream.epoch
        there = (instance.decided or instance.broadcast for instance in stream.instances.values())
        placed = {candidate.value.id(lane.flow) for candidate in there if candidate}
        lane.unplaced = deque(value_id for value_id in lane.pending if value_id not in placed)
        lane.next_slot, lane.follow, lane.told = 0, True, set()
        self._deferred.unplaced.add(lane.flow)

    def _place_one(self, lane: _Lane, stream: Stream) -> bool:
        """Returns whether there was room."""
        if (pending := lane.pending.get(lane.unplaced[0])) is None:
            lane.unplaced.popleft()
            return True
        may_wait = self.greetings.is_outside or self._world.monotonic() < self._informed_by
        if may_wait and self.greetings.is_uninformed:
            return False
        if lane.follow and self.stranded.waits(lane.flow):
            return False
        if lane.unplaced[0] > lane.last_repeat and self.stranded.has_more(lane.flow):
            return False
        slot = max(lane.next_slot, stream.taken, stream.witnessed if stream.running_epoch.config.liars else 0)
        while (instance := stream.instances.get(slot)) and (instance.broadcast or instance.decided):
            slot += 1
        lane.next_slot = slot
        # Receivers have room for twice as many, since their base may lag.
        if slot >= stream.base + max(self._limits.slots // 2, 1) or (instance and instance.awaits_payload):
            return False
        value_id = lane.unplaced.popleft()
        if not pending.sent and pending.value.time <= self._floor:
            self._raise(lane, pending)
        value, notices = pending.value, self._notices(lane)
        greets = self.greetings.owed(stream) if lane.number != CARRY else ()
        if pending.sent or greets or lane.follow or notices:
            after = (*self._after(lane), *notices)[-MAX_AFTER:]
            value = replace(value, repeat=pending.sent, greets=greets, after=after)
        if pending.sent:
            value = replace(value, highest=self._time)
        pending.sent = True
        candidate = stream.instance(slot).candidate(own_value(stream, slot, value))
        candidate.known_id, pending.placed = value_id, candidate
        self._payloads.hold(stream, slot, candidate, pending.payload, self._name)
        self._voting.propose(stream, slot, candidate)
        return True

    def _settle_versions(self, own: list[Stream]) -> None:
        """An old copy of a disk looks current, but what waits on it may have been overtaken since.

        So an earlier life's version is raised only on good evidence that the clock was behind.
        """
        for stream in own:
            sent = [each.broadcast.value.time for each in stream.instances.values() if each.broadcast]
            # A liar can withhold a payload past the wait for it, but the vouched value has its time.
            liars = (stream.epoch or self._epochs.newest).config.liars
            values = [
                one.value
                for slot in stream.instances
                for one in stream.candidates(slot)
                if len(one.witnesses) > liars
                and is_authentic(self._epochs, stream.name, slot, one.raw, one.value)
            ]
            if stream.last and self.stranded.is_signed(stream):  # or else any peer can make that up
                values.append(read_value(stream.last.value))
            self._rise_above(max([stream.latest, *sent, *(max(one.time, one.highest) for one in values)]))
        behind = self._earlier_time > max(self._saved_time, self._world.time_ns())
        also_old = behind and not any(stream.floor for stream in own)
        provisional = [
            (lane, each) for lane in self._lanes for each in lane.pending.values() if each.provisional
        ]
        for lane, pending in provisional:
            if pending.sent and also_old:
                self._raise(lane, pending)
        self._began = self._epochs.newest, self._clock_at_start()
        for lane, pending in provisional:
            pending.provisional = False
            if not pending.sent:
                self._raise(lane, pending)
            self._save(lane, pending)

    @property
    def _floor(self) -> int:
        """New versions are above the earlier lives', which on a lost disk may be of any time before this one.

        A change of epoch takes back the word of the members that it removes.
        """
        (epoch, began), newest = self._began, self._epochs.newest
        if epoch is not None and epoch is not newest:
            all_stay = set(epoch.peers) <= set(newest.peers)
            self._began = newest, began if all_stay else min(began, self._clock_of_those_that_stay())
        return max(self._earlier_time, min(self._began[1], LAST_TIME // 2))

    def _clock_at_start(self) -> int:
        """When this life began, by most clocks in reach, and more than the liars and one that is wrong."""
        clocks = self._clocks()
        rank = max((1 + len(clocks)) // 2, self._epochs.newest.config.liars + 1)
        return clocks[rank] if rank < len(clocks) else 0

    def _clock_of_those_that_stay(self) -> int:
        """It only caps what most clocks have shown, so one correct member's is enough, or else the lowest."""
        return min(self._clocks()[: self._epochs.newest.config.liars + 1], default=0)

    def _clocks(self) -> list[int]:
        """Of the peers that have answered, the highest first."""
        peers = self._epochs.newest.peers
        return sorted((peer.clock_at_start for peer in peers if peer.past is not None), reverse=True)

    def _above_floor(self, time: int) -> int:
        """A floor that has raised one version stays, since a later line may have taken its time already."""
        if time <= (floor := self._floor):
            self._earlier_time, time = floor, min(floor + 1, LAST_TIME)
        self._time = max(self._time, time)
        return time

    def _raise(self, lane: _Lane, pending: _Pending) -> None:
        pending.value = replace(pending.value, time=self._above_floor(pending.value.time))
        self._save(lane, pending)

    def _notices(self, lane: _Lane) -> list[tuple[bytes, int]]:
        untold = [each for each in self.stranded.notices(lane.flow) if each not in lane.told]
        lane.told.update(notices := untold[: 1 if lane.follow else MAX_AFTER])
        return notices

    def _after(self, lane: _Lane) -> tuple[tuple[bytes, int], ...]:
        if not lane.follow or lane.number == CARRY:
            return ()
        lane.follow = False
        own = self._streams.by_origin[self._name]
        earlier = [each for each in own if each.flow == lane.flow and each is not lane.stream and each.stable]
        earlier = [each for each in earlier if not self._streams.ends_in_a_skip(each)]  # which may be made up
        earlier.sort(key=lambda stream: stream.latest)
        counts = ((each.id, self.stranded.owed(each, min(each.base, each.stable))) for each in earlier)
        return tuple((stream, count) for stream, count in counts if count)
