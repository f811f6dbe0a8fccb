"""The history: the values that a member has taken, and the numbered entries that its program reads.

Knows nothing of peers or of the protocol. An id gets one entry, however many slots hold it. When the history
is too large, the origin that holds the most of it loses its oldest values, so each is sure of an equal share.
Parcels are no part of their carrier's share, since a liar can make it carry them. What a change of epoch has
left with too few members is spared for a while, or the newer history would push it out before it has spread.
"""

import heapq
from bisect import insort
from collections import Counter
from collections.abc import Callable, Iterator
from enum import IntEnum
from itertools import islice, takewhile
from operator import attrgetter
from typing import NamedTuple

import msgspec
from msgspec import Struct

from rbfoundry.controller.events import Delivery, Event, Missed, Replayed
from rbfoundry.controller.machine import store as tables
from rbfoundry.controller.machine import summaries
from rbfoundry.controller.machine.payloads import part_keys, read_payload
from rbfoundry.controller.machine.signatures import unpack
from rbfoundry.controller.machine.store import Store, read_note, slot_key, write_note
from rbfoundry.controller.machine.streams import VALUE_ROW, Candidate, Stream, Streams
from rbfoundry.controller.machine.wire import (
    CARRY,
    TAG,
    Last,
    StreamName,
    Value,
    digest,
    encode,
    flow_of,
    read_value,
    shown_id,
)

ENTRY_OVERHEAD = 512  # bytes that a value is taken to cost besides its payload
_CONVERTED_OVERHEAD = 128  # the same in epoch 0, whose histories were filled by this count
_MOST_MISSED = 1 << 62  # in one entry; only a liar's own broadcasts add up to more
_KEPT_MISSES = 64  # entries of one flow that outlast its history; the counts of older ones are added up
_SPARE_IDS = 2048  # of one flow's pruned values: an origin that lags may send its whole window again
_KEPT_LIVES = 1024
_PARCELS = 8  # they are sure of this fraction of the history's limit, beyond it
_SPARED = 1.25  # times the limit: the most that origins may hold together because their values are scarce
_AGAIN = b"+"  # follows the time in the row of an id that has been in more than one slot
_READ_BYTES, _READ_ENTRIES = 1 << 20, 1024  # at a time
_READ_SECONDS = 0.25  # for which an entry that has not been read is safe from pruning
_PRUNE_BYTES, _PRUNE_ROWS, _PRUNE_STREAMS = 256 << 10, 512, 8  # the same


class Kind(IntEnum):
    NEW = 0
    UNSURE = 1  # new if the program's position shows that the disk is current, and else replayed
    REPLAYED = 2  # the program may have had it before
    MISSED = 3  # `slot` is how many values of the stream were skipped
    BLANK = 4  # a position that an earlier version spent on a repeat


class Entry(Struct, array_like=True, gc=False):
    kind: Kind
    stream: bytes
    slot: int
    id: bytes = b""
    late: bool = False


class Highest(Struct, array_like=True):
    """Of one flow."""

    id: bytes = b""
    version: tuple[int, bytes] = (0, b"")
    pruned: bytes = b""  # id
    skipped: bool = False  # values whose ids are not known: they are below the next that is no repeat
    misses: list[int] = []  # the positions of the MISSED entries that are older than the history
    spare_ids: int = 0  # how many ids are still known although their values are pruned
    lost: bytes = b""  # a lost disk may have had any id up to this one
    doubted: bytes = b""  # the same, at the last skip


class _Row(NamedTuple):
    time: int  # of the value, which is the same at every member, so that all prune in the same order
    stream: Stream
    slot: int
    data: bytes


_decode_entry = msgspec.msgpack.Decoder(Entry).decode


def _account(stream: Stream) -> tuple[str, bool]:
    """The origin, and whether it is the carrier of parcels."""
    return stream.name.origin, stream.name.lane == CARRY


def seen_key(flow: bytes, value_id: bytes) -> bytes:
    return b"%b%b\0%b" % (tables.SEEN, flow, value_id)


def cost(stream: StreamName, raw: bytes, value: Value | None) -> int:
    """What a slot counts for in the history. It has no value if a skip ended there."""
    payload, rest = (value.size or len(value.body), len(raw) - len(value.body)) if value else (0, 0)
    return payload + (
        max(ENTRY_OVERHEAD, rest + ENTRY_OVERHEAD // 2) if stream.epoch else _CONVERTED_OVERHEAD
    )


class Log:
    def __init__(self, store: Store, streams: Streams, keep_bytes: int) -> None:
        self._store, self._streams, self._keep_bytes = store, streams, keep_bytes
        self.position = self._written = read_note(store, "position", int, 0)
        self.durable = self.position
        self.first_scarce: Callable[[Stream], int] = attrgetter("taken")  # the slot from which to spare
        self._offered = self.position  # the program has read the entries up to here, or has had its chance
        self._last_look = 0.0, self.position  # when, and what was durable then
        self.unsure_replayed = read_note(store, "unsure", int, 0)  # UNSURE entries up to here are replayed
        self.highest = {
            flow: msgspec.msgpack.decode(data, type=Highest) for flow, data in store.scan(tables.FLOW)
        }
        self._accepted = read_note(store, "accepted", dict[bytes, int], {})  # by life: its last number
        self._accepting = read_note(
            store, "accepting", tuple[bytes, int], (b"", 0)
        )  # the same, of the latest
        self._lent, self._repaying = 0, False  # bytes beyond the limit; whether they have been used up
        self._prunable = True  # false once nothing was found, until more has come
        self._unread: dict[int, Delivery] = {}  # by position: some entries that need not be read back
        self._changed: dict[bytes, None] = {}  # flows
        self._gaps: set[bytes] = set()  # the flows in which this life has skipped
        self._sizes: Counter[tuple[str, bool]] = Counter()  # by `_account`
        for stream in streams:
            self._sizes[_account(stream)] += stream.size

    def take(self, stream: Stream, slot: int, raw: bytes, has_entry: bool = False) -> None:
        row = VALUE_ROW.pack(self.position, has_entry) + raw
        self._store.put(stream.value_key + slot.to_bytes(8), row)

    def deliver(
        self,
        stream: Stream,
        slot: int,
        candidate: Candidate,
        kind: Kind,
        stray: tuple[bytes, Value] | None = None,
    ) -> None:
        """A parcel gets an entry only for a `stray`: the flow and value in it, whose slot holds another."""
        flow, value = stray or (stream.flow, candidate.value)
        highest = self.highest.get(flow) or self.highest.setdefault(flow, Highest())
        value_id = candidate.known_id if candidate.known_id and not stray else value.id(flow)
        seen, time_bytes, again = seen_key(flow, value_id), value.time.to_bytes(8), b""
        if value_id > highest.id:
            highest.id = value_id
        elif (time := self._store.get(seen)) is not None:
            if value.time <= int.from_bytes(time[:8]):
                self._store.put(seen, time[:8] + _AGAIN)
                self.take(stream, slot, candidate.raw)
                return
            kind, again = Kind.REPLAYED, _AGAIN  # with its higher version, which others may have got first
        elif value_id <= highest.pruned:
            kind = Kind.REPLAYED
        if value_id <= highest.doubted:
            kind = Kind.REPLAYED
        late = (value.time, value_id) < highest.version
        if highest.skipped and late:  # a skip may have passed another slot that held it
            kind = Kind.REPLAYED
        elif highest.skipped and not value.repeat:
            highest.pruned, highest.skipped = max(highest.pruned, value_id), False
        if not late:
            highest.version = value.time, value_id
        self._changed[flow] = None
        self._store.put(seen, time_bytes + again)
        self._append(Entry(kind, stream.id, slot, value_id, late))
        if kind <= Kind.UNSURE and not value.size and stream.name.epoch and len(self._unread) < _READ_ENTRIES:
            text = value_id.hex()
            event = Delivery(
                self.position, stream.name.origin, text, value.body, late, time_bytes.hex() + text
            )
            self._unread[self.position] = event
        self.take(stream, slot, candidate.raw, has_entry=True)

    def came_again(self, flow: bytes, value: Value) -> bool:
        return (self._store.get(seen_key(flow, value.id(flow))) or b"")[8:] == _AGAIN

    def note_accepted(self, value_id: bytes) -> None:
        _, life, number = TAG.unpack_from(value_id)
        if self._accepting[0] not in (life, b""):
            self._accepted = dict([*self._accepted.items(), self._accepting][-_KEPT_LIVES:])
            write_note(self._store, "accepted", self._accepted)
        self._accepting = life, number
        write_note(self._store, "accepting", self._accepting)

    def accepted_by(self, life: bytes) -> int:
        """How many broadcasts the present life has accepted."""
        return self._accepting[1] if self._accepting[0] == life else 0

    def full_id(self, flow: bytes, tag: bytes) -> bytes | None:
        return next((tag + rest for rest, _ in self._store.scan(seen_key(flow, tag), limit=1)), None)

    def knows_own(self, flows: list[bytes], value_id: bytes) -> bool:
        """Whether the history has this broadcast, or this very disk has accepted it and pruned it since."""
        if any(self._store.get(seen_key(flow, value_id)) is not None for flow in flows):
            return True
        if len(value_id) != TAG.size + len(digest(b"")):
            return False
        marks = [self.highest[flow] for flow in flows if flow in self.highest]
        return self.has_accepted(value_id) and any(each.skipped or value_id <= each.pruned for each in marks)

    def has_accepted(self, tag: bytes) -> bool:
        """Whether this very disk has."""
        _, life, number = TAG.unpack_from(tag)
        return 0 < int(number) <= dict([*self._accepted.items(), self._accepting]).get(life, 0)

    def doubt_ids(self, flow: bytes, value_id: bytes) -> None:
        if value_id > (highest := self.highest.setdefault(flow, Highest())).lost:
            highest.lost, self._changed[flow] = value_id, None
            highest.doubted = value_id if flow in self._gaps else highest.doubted

    def doubt_gap(self, flow: bytes) -> None:
        """After `miss`, if an earlier life may have had some of those values."""
        self.highest[flow].doubted = self.highest[flow].lost
        self._gaps.add(flow)

    def miss(self, stream: Stream, start: int, stop: int) -> None:
        self.highest.setdefault(stream.flow, Highest()).skipped, self._changed[stream.flow] = True, None
        self._append(Entry(Kind.MISSED, stream.id, stop - start))
        self.take(stream, stop - 1, b"", has_entry=True)
        self.count(stream, cost(stream.name, b"", None))

    def miss_unseen(self, stream: Stream, count: int) -> None:
        """For values of that stream's flow that have no slots here."""
        self._append(Entry(Kind.MISSED, stream.id, count))
        self._keep_miss(stream.flow, self.position)

    def _append(self, entry: Entry) -> None:
        self.position += 1
        self._store.put(tables.ENTRY + self.position.to_bytes(8), encode(entry))

    def count(self, stream: Stream, size: int) -> None:
        """Values have passed below the stream's base, and may now be pruned."""
        self._prunable = True
        stream.size += size
        self._sizes[_account(stream)] += size

    def give_up_unsure(self) -> None:
        self.unsure_replayed, self._unread = self.position, {}
        write_note(self._store, "unsure", self.position)

    def write(self) -> None:
        if self.position != self._written:
            self._written = self.position
            write_note(self._store, "position", self.position)
        for flow in self._changed:
            self._store.put(tables.FLOW + flow, encode(self.highest[flow]))
        self._changed = {}

    def read(self, position: int) -> tuple[list[Event], int]:
        """Some of the durable events after `position`, and the position that they reach."""
        events: list[Event] = []
        size, stop = 0, min(self.durable, position + _READ_ENTRIES)
        while position < stop and size < _READ_BYTES:
            if (ready := self._unread.pop(position + 1, None)) is not None:
                events.append(ready)
                position += 1
                continue
            key = (position + 1).to_bytes(8)
            if (data := self._store.get(tables.ENTRY + key)) is None:
                found = [int.from_bytes(key) - 1 for key, _ in self._store.scan(tables.ENTRY, key, 1)]
                last = min([*found, self.durable])
                events.append(Missed(last, None, last - position))
                position = last
                continue
            position += 1
            if (entry := _decode_entry(data)).kind is not Kind.BLANK:
                events.append(event := self._event(position, entry))
                size += 0 if isinstance(event, Missed) else len(event.payload)
        self._offered = max(self._offered, position)
        return events, position

    def _event(self, position: int, entry: Entry) -> Event:
        stream = self._streams.by_id[entry.stream]
        origin = stream.name.origin
        if entry.kind is Kind.MISSED:
            return Missed(position, None if stream.name.lane == CARRY else origin, entry.slot)
        value = read_value(self._streams.value(stream, entry.slot))
        payload = read_payload(self._store, stream.id, entry.slot, value)
        if stream.name.lane == CARRY:
            stray = unpack(payload, stream.name.epoch)[-1]
            origin, value, payload = StreamName.read(stray.stream).origin, stray.value, stray.payload
        value_id, version = shown_id(stream.name, entry.id), f"{value.time:016x}{entry.id.hex()}"
        if entry.kind is Kind.NEW or (entry.kind is Kind.UNSURE and position > self.unsure_replayed):
            return Delivery(position, origin, value_id, payload, entry.late, version)
        return Replayed(position, origin, value_id, payload, version)

    @property
    def too_large(self) -> bool:
        room = 0 if self._repaying else self._lent
        return self._prunable and self._sizes.total() > self._keep_bytes + room and self._excess > room

    @property
    def _parcel_bytes(self) -> int:
        return sum(size for (_, is_carrier), size in self._sizes.items() if is_carrier)

    @property
    def _excess(self) -> int:
        return self._sizes.total() - min(self._parcel_bytes, self._keep_bytes // _PARCELS) - self._keep_bytes

    def lend(self, size: int) -> None:
        """Room beyond the limit. Once it is full, all of it is freed, so that the floors rest again."""
        self._lent = size

    def tick(self, now: float) -> None:
        if now > self._last_look[0] + _READ_SECONDS:
            self._offered, self._last_look = max(self._offered, self._last_look[1]), (now, self.durable)
            self._prunable = True  # what was scarce may have spread

    def prune(self) -> list[Stream]:
        """Drop some values if the history is too large. Returns the streams whose floor may have risen."""
        self._repaying = self.too_large
        if not self._repaying:
            return []
        largest, has_spare = self._sizes.most_common(), self._parcel_bytes > self._keep_bytes // _PARCELS
        share = self._keep_bytes // max(sum(not is_carrier for _, is_carrier in +self._sizes), 1)
        room = int(self._keep_bytes * _SPARED)
        for (account, size), next_size in zip(largest, [*(size for _, size in largest[1:]), 0], strict=True):
            # Never far below its share, though a larger origin may have had nothing to give.
            least = next_size if account[1] else max(next_size, share)
            excess = min(self._excess, size - least) + min(_PRUNE_BYTES, size // 8)
            is_over = has_spare if account[1] else size > share
            if is_over and (streams := self._prune_account(account, max(excess, 1), room)):
                self._repaying = self.too_large
                return streams
            streams = [each for each in self._streams.by_origin[account[0]] if _account(each) == account]
            room -= size if is_over and any(self.first_scarce(each) < each.base for each in streams) else 0
        self._prunable, self._repaying = self._offered < self.position, False
        return []

    def _prune_account(self, account: tuple[str, bool], excess: int, room: int) -> list[Stream]:
        """Each lane's newest value stays, so an origin that loses its disk can learn its highest version."""
        streams = [each for each in self._streams.by_origin[account[0]] if _account(each) == account]
        streams.sort(key=lambda stream: (stream.latest, stream.id))
        newest = {stream.flow: stream for stream in streams if stream.base}
        stops = {stream: stream.base - (newest[stream.flow] is stream) for stream in streams if stream.size}
        firsts = [row for stream, stop in stops.items() for row in self._spare(stream, stop, 1)]
        streams = [row.stream for row in sorted(firsts, key=attrgetter("time"))[:_PRUNE_STREAMS]]
        rows = (self._spare(stream, stops[stream], _PRUNE_ROWS) for stream in streams)
        scarce, size = {stream: self.first_scarce(stream) for stream in streams}, self._sizes[account]
        for row in islice(heapq.merge(*rows, key=attrgetter("time")), _PRUNE_ROWS):
            if excess <= 0 or (row.slot >= scarce[row.stream] and self._sizes[account] <= room):
                break
            excess -= self._remove(row.stream, row.slot, row.data)
        for stream in streams:
            summaries.fold(self._store, stream)
        for flow in self._changed:
            self._forget_ids(flow)
        return streams if self._sizes[account] < size else []

    def _forget_ids(self, flow: bytes) -> None:
        """The lowest go first. None is above `pruned`, so whatever comes again under one is replayed."""
        highest, prefix = self.highest[flow], seen_key(flow, b"")
        if highest.spare_ids > _SPARE_IDS:
            for value_id, _ in self._store.scan(prefix, limit=highest.spare_ids - _SPARE_IDS):
                if value_id <= highest.pruned:
                    self._store.put(prefix + value_id, None)
            highest.spare_ids = _SPARE_IDS

    def _spare(self, stream: Stream, stop: int, limit: int) -> Iterator[_Row]:
        """An old value that has just been fetched stays for a prompt reader."""
        rows = self._oldest(stream, stop, limit)
        return takewhile(lambda row: VALUE_ROW.unpack_from(row.data)[0] <= self._offered, rows)

    def _oldest(self, stream: Stream, stop: int, limit: int) -> Iterator[_Row]:
        """The first values below `stop`."""
        for key, data in self._store.scan(stream.value_key, limit=limit):
            if (slot := int.from_bytes(key)) < stop:
                raw = data[VALUE_ROW.size :]
                yield _Row(read_value(raw).time if raw else 0, stream, slot, data)

    def _remove(self, stream: Stream, slot: int, data: bytes) -> int:
        (position, has_entry), raw = VALUE_ROW.unpack_from(data), data[VALUE_ROW.size :]
        value = read_value(raw) if raw else None
        size, keys = cost(stream.name, raw, value), [slot_key(tables.VALUE, stream.id, slot)]
        if value is None:
            self._keep_miss(stream.flow, position)
        else:
            keys += part_keys(stream.id, slot, value)
            self._store.put(slot_key(tables.DIGEST, stream.id, slot), digest(raw))
            if slot + 1 >= stream.taken:  # a skip that is not saved yet has kept a later one
                self._streams.keep_last(Last(stream.id, slot, raw))
            if has_entry:
                self._unread.pop(position, None)
                keys.append(tables.ENTRY + position.to_bytes(8))
                flow = stream.flow
                if stream.name.lane == CARRY:
                    stray = unpack(read_payload(self._store, stream.id, slot, value), stream.name.epoch)[-1]
                    flow, value = flow_of(stray.stream), stray.value
                value_id, highest = value.id(flow), self.highest[flow]
                highest.spare_ids += 1
                highest.pruned, self._changed[flow] = max(highest.pruned, value_id), None
        for key in keys:
            self._store.put(key, None)
        stream.floor = max(stream.floor, slot + 1)
        stream.size -= size
        self._sizes[_account(stream)] -= size
        self._streams.changed[stream] = None
        return size

    def _keep_miss(self, flow: bytes, position: int) -> None:
        """A program may go back to any position, and a gap in the log counts as one broadcast for each."""
        misses, self._changed[flow] = self.highest.setdefault(flow, Highest()).misses, None
        insort(misses, position)
        if len(misses) > _KEPT_MISSES:
            keys = [tables.ENTRY + each.to_bytes(8) for each in (misses.pop(0), misses[0])]
            first, second = (_decode_entry(self._store.get(key) or b"") for key in keys)
            second.slot = min(second.slot + first.slot - 1, _MOST_MISSED)
            self._store.put(keys[0], None)
            self._store.put(keys[1], encode(second))
