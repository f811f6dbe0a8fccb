"""The streams that a member knows of and their open instances, in memory and as they are saved.

Knows nothing of rules or of what is sent. Only the slots from a stream's `base` on have instances.
"""

import math
import struct
from collections.abc import Iterator
from itertools import takewhile

import msgspec
from msgspec import Struct

from rbfoundry.controller.machine import store as tables
from rbfoundry.controller.machine.epochs import Epoch, Epochs
from rbfoundry.controller.machine.peers import Peer
from rbfoundry.controller.machine.store import (
    Store,
    read_note,
    read_slot_key,
    slot_key,
    stream_key,
    write_note,
)
from rbfoundry.controller.machine.wire import (
    CARRY,
    GENERATIONS,
    Last,
    StreamName,
    Value,
    encode,
    flow_of,
    read_value,
)
from rbfoundry.core.model import MAX_NODES
from rbfoundry.core.protocol import Action, Protocol
from rbfoundry.core.step import Node, Program

LONE_STREAMS = 256  # of epochs without liars, that one member's word opens at once after a seal
VALUE_ROW = struct.Struct("!Q?")  # the log's position then, and whether that entry is this value's; the value
_NO_RULES = Program(Protocol("", 1, (), (), ()), 0)  # of a member that does not run the stream's epoch


class Candidate(Struct, eq=False):
    """One value in one instance. The step function sees this object as the value."""

    raw: bytes
    value: Value
    held: bool  # the member has the payload, and may act on it
    introducer: Peer | None = None  # whose quota it counts against
    known_id: bytes = b""  # at the origin, which has worked it out already
    source: str = ""  # whose quota the payload counts against; the origin's after a restart
    unobtainable: bool = False  # every source has failed to serve it at least once
    receipts: list[tuple[str, int, bytes]] = []  # peers' votes: sender, type, receipt
    cast: list[tuple[int, int, bytes, int]] = []  # own votes: type, ranks, receipt, number
    witnesses: dict[str, int] = {}  # peers that have taken it, and the epoch of their keys


class Instance(Node[Candidate]):
    __slots__ = ("candidates", "decided", "disputed", "finished", "proposed", "recalled", "saved", "vouched")

    def __init__(self, program: Program) -> None:
        Node.__init__(self, program)
        self.candidates: dict[bytes, Candidate] = {}
        self.decided: Candidate | None = None  # by the protocol, or by witnesses
        # An earlier life's votes that wait for their payload: who recalled it, value, type, receipt.
        self.recalled: list[tuple[str, Candidate, int, bytes]] = []
        self.proposed = False  # by this life of the origin
        self.disputed = False  # this member is the origin, and an earlier life put another value here
        self.finished = False  # it has decided, and sent all that it ever can
        self.saved = False
        self.vouched: dict[str, tuple[bytes, int]] | None = None  # by peer: a digest, and its keys' epoch

    @property
    def awaits_payload(self) -> bool:
        return not all(candidate.unobtainable for _, candidate, _, _ in self.recalled)

    def candidate(self, raw: bytes) -> Candidate:
        """Raises Malformed if `raw` is no value."""
        if (candidate := self.candidates.get(raw)) is None:
            value = read_value(raw)
            candidate = self.candidates[raw] = Candidate(raw, value, not value.size)
        return candidate


class Stream:
    """Counts of slots from its start: floor <= base <= delivered <= taken, and saved <= taken."""

    def __init__(self, stream_id: bytes, member: str) -> None:
        self.id, self.name, self.flow = stream_id, StreamName.read(stream_id), flow_of(stream_id)
        self.value_key, self.open_key = (
            stream_key(table, stream_id) for table in (tables.VALUE, tables.OPEN)
        )
        self.own = self.name.origin == member
        self.floor = 0  # no longer in the history
        self.pruned = 0  # no longer in the history of some correct peer
        self.base = 0  # delivered and stable, so that the instance is gone
        self.delivered = 0
        self.taken = 0  # decided in order and written down
        self.saved = 0  # on disk, and reported to the peers
        self.stable = 0  # reported by n - f members
        self.witnessed = 0  # reported by more peers than there can be liars
        self.ahead = MAX_NODES  # at least the number of peers that report more than `stable`
        self.voted = 0  # no vote of this member is in a later slot
        self.reach = math.inf  # no slot from here on is worked on yet, because its origin is too fast
        self.quiet_below = 0  # after a restart, the member fetches these before it votes in them
        self.crowded_below = 0  # it has had no room for some vote in these, and has asked for it again
        self.moved_at = 0.0  # when `taken` last rose, or the member began to wait for that
        self.latest = 0  # the highest time in the values taken
        self.size = 0  # what the slots from `floor` to `base` cost in the history
        self.last: Last | None = None  # the furthest signed value that a peer has shown
        self.instances: dict[int, Instance] = {}

        # The member's part in the protocol, while it runs the stream's epoch.
        self.epoch: Epoch | None = None
        self.program = _NO_RULES
        self.ranks: dict[str, int] = {}  # by name, in order
        self.tests: list[list[list[tuple[int, int]]]] = []  # by sender and type: count and senders of each
        self.duties: list[tuple[int, int]] = []  # type and ranks of each rule that sends
        self.saves_votes = False

    @property
    def overtaken(self) -> int:
        """The slots below this are stable, and are fetched or skipped in the end, whatever the peers do."""
        return min(self.pruned, self.witnessed)

    @property
    def running_epoch(self) -> Epoch:
        if self.epoch is None:
            raise RuntimeError("a vote was handled in an epoch that is not running")
        return self.epoch

    def instance(self, slot: int) -> Instance:
        return self.instances.get(slot) or self.instances.setdefault(slot, Instance(self.program))

    def candidates(self, slot: int) -> list[Candidate]:
        return list(self.instances[slot].candidates.values()) if slot in self.instances else []

    def attach(self, epoch: Epoch | None) -> None:
        self.epoch, self.program, self.ranks, self.tests = epoch, _NO_RULES, {}, []
        if epoch is not None:
            names = epoch.config.names
            first = names.index(self.name.origin)
            self.ranks = {name: rank for rank, name in enumerate(names[first:] + names[:first])}
            self.program = epoch.programs[self.ranks[epoch.config.name]]
            self.tests, rules = epoch.tests(self.program.rank), self.program.rules
            self.duties = [(rule.type, rule.targets) for rule in rules if rule.action is not Action.DELIVER]
            self.saves_votes = bool(self.duties) and epoch.config.saves_votes
        for instance in self.instances.values():
            instance.program = self.program


class StreamRow(Struct, array_like=True, frozen=True):
    floor: int
    base: int
    delivered: int
    taken: int
    stable: int
    latest: int
    size: int
    pruned: int = 0


class _SavedCandidate(Struct, array_like=True, gc=False):
    raw: bytes
    received: list[int]  # by type
    locks: list[int]
    receipts: list[tuple[str, int, bytes]]
    cast: list[tuple[int, int, bytes, int]]
    broadcast: bool


_decode_stream = msgspec.msgpack.Decoder(StreamRow).decode
_decode_instance = msgspec.msgpack.Decoder(list[_SavedCandidate]).decode


class Streams:
    def __init__(self, store: Store, epochs: Epochs) -> None:
        self._store, self._epochs = store, epochs
        self.by_id: dict[bytes, Stream] = {}
        self.by_origin: dict[str, list[Stream]] = {}
        # What the next commit must write. Dictionaries keep the order the same in every run.
        self.changed: dict[Stream, None] = {}
        self.acted: dict[tuple[Stream, int], None] = {}
        # By `open_from` and member: how many streams of sealed epochs are there on its account.
        self._opened = read_note(store, "opened", dict[int, dict[str, int]], {})
        self._refused_at: dict[str, float] = {}  # by member: since when it has waited for one more
        for stream_id, data in store.scan(tables.STREAM):
            stream, row = self._add(stream_id), _decode_stream(data)
            stream.floor, stream.delivered = row.floor, row.delivered
            stream.base, stream.stable = row.base, row.stable
            stream.taken = stream.saved = row.taken
            stream.latest, stream.size, stream.pruned = row.latest, row.size, row.pruned
            for slot in range(row.base, row.taken):
                instance = stream.instance(slot)
                instance.decided = instance.candidate(self.value(stream, slot))
                instance.decided.held = True
        for key, data in store.scan(tables.OPEN):
            stream_id, slot = read_slot_key(key)
            self._thaw(self.by_id.get(stream_id) or self._add(stream_id), slot, data)

    def __iter__(self) -> Iterator[Stream]:
        return iter(list(self.by_id.values()))

    def open(self, stream_id: bytes) -> Stream:
        """Only for a stream that `epoch_of` admits, or that some correct member is known to have."""
        return self.by_id.get(stream_id) or self._open_for(StreamName.read(stream_id).origin, stream_id)

    def open_on_word(self, member: str, stream_id: bytes, now: float) -> Stream | None:
        """For a stream of a sealed epoch that one member has shown to be signed. None means not yet.

        Without liars an origin had a stream for each of its starts, so no number of them proves a lie. Past
        `LONE_STREAMS`, each waits a second for each one before it.
        """
        if stream_id not in self.by_id and self._is_unbounded(StreamName.read(stream_id)):
            count = self._opened.get(self._epochs.seals.open_from, {}).get(member, 0)
            if count >= LONE_STREAMS and now < self._refused_at.setdefault(member, now) + count:
                return None
            self._refused_at.pop(member, None)
        return self.by_id.get(stream_id) or self._open_for(member, stream_id)

    def _is_unbounded(self, name: StreamName) -> bool:
        """Whether a liar of today may be able to sign for any number of streams like that one."""
        epochs, roster = self._epochs, self._epochs.rosters.get(name.epoch)
        is_sealed = name.epoch < epochs.seals.open_from
        return bool(
            is_sealed and epochs.open[0].config.liars and roster and roster.signers and not roster.liars
        )

    def _open_for(self, member: str, stream_id: bytes) -> Stream:
        """What others vouch for is charged to its origin, or each correct member would add its own share."""
        stream, open_from = self._add(stream_id), self._epochs.seals.open_from
        if self._is_unbounded(stream.name):
            counts = self._opened.get(open_from, {})
            self._opened = {open_from: counts | {member: counts.get(member, 0) + 1}}
            write_note(self._store, "opened", self._opened)
        return stream

    def _add(self, stream_id: bytes) -> Stream:
        stream = self.by_id[stream_id] = Stream(stream_id, self._epochs.newest.config.name)
        self.by_origin.setdefault(stream.name.origin, []).append(stream)
        stream.attach(self.epoch_of(stream.name))
        return stream

    def epoch_of(self, name: StreamName) -> Epoch | None:
        """The open epoch that has such a stream. Where an origin may lie, it has only a few."""
        epoch = self._epochs.find(name.epoch)
        if epoch is None or name.origin not in epoch.config.names or (name.lane, name.epoch) == (CARRY, 1):
            return None
        return None if epoch.config.liars and name.generation >= GENERATIONS else epoch

    def may_carry(self, epoch: Epoch, member: str) -> bool:
        """A parcel that has not landed may do so at any time, and would let its carrier go on."""
        streams = self.by_origin.get(member, ())
        lanes = (each for each in streams if each.name.lane == CARRY and each.epoch is epoch)
        return not epoch.ignores_parcels(member) or any(each.delivered < each.taken for each in lanes)

    def value(self, stream: Stream, slot: int) -> bytes:
        """The value taken in a slot that is not below the stream's floor."""
        return self._row(stream, slot)[VALUE_ROW.size :]

    def position(self, stream: Stream, slot: int) -> int:
        """Where the log was once that slot had been delivered."""
        position: int = VALUE_ROW.unpack_from(self._row(stream, slot))[0]
        return position

    def _row(self, stream: Stream, slot: int) -> bytes:
        row = self._store.get(stream.value_key + slot.to_bytes(8))
        if row is None:
            raise OSError("a value is missing from the data folder")
        return row

    def digests(self, stream: Stream, start: int, stop: int) -> list[bytes]:
        """Of the pruned values from `start` on, as far as they are kept without a gap."""
        kept = (self._store.get(slot_key(tables.DIGEST, stream.id, slot)) for slot in range(start, stop))
        return [digest or b"" for digest in takewhile(bool, kept)]

    def next_digest(self, stream: Stream, start: int) -> int | None:
        """The first slot from `start` on whose digest is kept."""
        rows = self._store.scan(stream_key(tables.DIGEST, stream.id), start.to_bytes(8), 1)
        return int.from_bytes(rows[0][0]) if rows else None

    def last(self, stream: Stream) -> Last | None:
        if stream.floor < stream.saved:
            return Last(stream.id, stream.saved - 1, self.value(stream, stream.saved - 1))
        row = self._store.get(tables.LAST + stream.id)
        return None if row is None else msgspec.msgpack.decode(row, type=Last)

    def keep_last(self, last: Last) -> None:
        self._store.put(tables.LAST + last.stream, encode(last))

    def unconfirmed_converted(self) -> dict[bytes, StreamName]:
        """By id: this member's broadcasts of version 0.3.0 that may have to be sent again."""
        converted = (stream for stream in self if stream.own and not stream.name.epoch)
        taken = ((stream, each.decided) for stream in converted for each in stream.instances.values())
        return {each.value.id(stream.flow): stream.name for stream, each in taken if each}

    def ends_in_a_skip(self, stream: Stream) -> bool:
        return 0 < stream.floor == stream.taken and not self.digests(stream, stream.taken - 1, stream.taken)

    def is_doubted(self, stream: Stream) -> bool:
        """Void keys can cause a skip of slots that nobody took. No peer lags for lacking those.

        But values may have been delivered that come after them. So the skip must spread if n - f members have
        endorsed it, or if its origin is removed, since one member is then believed about it.
        """
        epochs, name = self._epochs, stream.name
        return (
            name.epoch < epochs.newest.number
            and self.ends_in_a_skip(stream)
            and epochs.newest.vouched(lambda peer: peer.taken(stream.id)) < stream.taken
            and not (epochs.is_removed(name.origin) and epochs.is_signed(name.epoch) and name.lane != CARRY)
            and self._store.get(stream_key(tables.ENDORSED, stream.id)) is None
        )

    def write(self) -> None:
        for stream in self.changed:
            counts = stream.floor, stream.base, stream.delivered, stream.taken, stream.stable
            row = StreamRow(*counts, stream.latest, stream.size, stream.pruned)
            self._store.put(tables.STREAM + stream.id, encode(row))
        for stream, slot in self.acted:
            if (instance := stream.instances.get(slot)) is not None:
                instance.saved = True
                self._store.put(stream.open_key + slot.to_bytes(8), _freeze(instance))
        self.changed, self.acted = {}, {}

    def _thaw(self, stream: Stream, slot: int, data: bytes) -> None:
        instance = stream.instance(slot)
        instance.saved, stream.voted = True, max(stream.voted, slot + 1)
        for saved in _decode_instance(data):
            candidate = instance.candidate(saved.raw)
            candidate.held, candidate.receipts = True, saved.receipts
            instance.received |= {(kind, candidate): ranks for kind, ranks in enumerate(saved.received)}
            instance.locks |= dict.fromkeys(saved.locks, candidate)
            for kind, ranks, receipt, _ in saved.cast:
                instance.sent[kind, candidate] = instance.sent.get((kind, candidate), 0) | ranks
                candidate.cast.append((kind, ranks, receipt, 0))
            if saved.broadcast:
                instance.broadcast = candidate


def _freeze(instance: Instance) -> bytes:
    """A vote that the member has not acted on may be forgotten: its sender repeats it, or is a liar."""
    saved, received, kinds = [], instance.received, range(instance.program.types)
    for candidate in instance.candidates.values():
        mine = candidate is instance.broadcast
        if candidate.held and (
            candidate.cast or mine or candidate.value.size or candidate is instance.delivered
        ):
            senders, locks = [], []
            for kind in kinds:
                senders.append(received.get((kind, candidate), 0))
                if instance.locks.get(kind) is candidate:
                    locks.append(kind)
            saved.append((candidate.raw, senders, locks, candidate.receipts, candidate.cast, mine))
    return encode(saved)
