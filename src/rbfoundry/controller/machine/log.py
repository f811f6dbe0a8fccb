"""The event log: what has been delivered or missed, in order.

An entry is a whole batch, whose body stays with its lane, and it goes when that batch is pruned. Events are
numbered without gaps, so a reader can count what has gone.
"""

from collections import defaultdict
from hashlib import sha256

import msgspec

from rbfoundry.controller.events import Delivery, Missed, Replayed
from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.batches import FORMER_BYTES
from rbfoundry.controller.machine.lane import Lane, Record
from rbfoundry.controller.machine.positions import Doubt, Positions
from rbfoundry.controller.machine.store import Store
from rbfoundry.controller.machine.wire import Ref, pack

_RECENT = 96  # entries that are also in memory
_IMPORTED_OVERHEAD = 128


class Lines(msgspec.Struct, frozen=True, array_like=True, gc=False, tag=0):
    """A delivered batch."""

    count: int
    lane: int
    ref: Ref
    newest: tuple[int, int]  # the lane's highest version before it
    stray: bool  # of this member's key, but not signed on this folder


class Whole(msgspec.Struct, frozen=True, array_like=True, gc=False, tag=1):
    """A `Missed`, or an event of an earlier release."""

    count: int
    event: Delivery | Replayed | Missed


Entry = Lines | Whole
_entries: msgspec.msgpack.Decoder[Entry] = msgspec.msgpack.Decoder(Entry)


def _key(last: int) -> bytes:
    return rows.ENTRY + last.to_bytes(8)


def _imported_size(event: Delivery | Replayed | Missed) -> int:
    """No more than the release that wrote it counted, so that what fitted in a history then still does."""
    return 0 if isinstance(event, Missed) else len(event.payload) + _IMPORTED_OVERHEAD


def _former(origin: str, id: bytes) -> tuple[bytes, bytes]:
    """The row and the short hash for an id of an earlier release."""
    digest = sha256(origin.encode() + b"\0" + id[:FORMER_BYTES]).digest()
    return rows.FORMER + bytes([digest[0], digest[1] >> 4]), digest[2:10]


class Log:
    def __init__(self, store: Store) -> None:
        self._store = store
        self.last = self._saved = rows.read_note(store, "log", int, 0)
        self.durable = 0
        self.missed = False  # since the start
        self.readings: dict[object, tuple[int, float]] = {}  # how far each reader has got, and when
        # Of an earlier release's events: the last that has been pruned, and the size of the rest.
        self._imported_pruned, self.imported_bytes = rows.read_note(
            store, "imported", tuple[int, int], (0, 0)
        )
        self._recent: dict[int, Entry] = {}  # by their first number

    def add_batch(self, lane: Lane, ref: Ref, record: Record) -> int:
        stray = lane.own and not record.signed_here
        return self._add(Lines(record.count, lane.id, ref, lane.state.newest, stray))

    def add_missed(self, lane: Lane, count: int) -> None:
        self.missed = True
        self._add(Whole(1, Missed(0, lane.name, max(count, 1))))

    def _add(self, entry: Entry) -> int:
        self._recent[self.last + 1] = entry
        if len(self._recent) > _RECENT:
            del self._recent[next(iter(self._recent))]
        self.last += entry.count
        self._store.put(_key(self.last), pack(entry))
        return self.last

    def drop(self, last: int) -> None:
        if last:
            self._store.put(_key(last), None)

    def save(self) -> None:
        if self._saved != self.last:
            self._saved = self.last
            rows.write_note(self._store, "log", self.last)

    def slowest(self, since: float) -> int:
        """How far all the readers have got that have read something since then."""
        self.readings = {reader: each for reader, each in self.readings.items() if each[1] >= since}
        return min((number for number, _ in self.readings.values()), default=self.last)

    def find(self, number: int) -> tuple[int, Entry] | None:
        """The first entry that has this event or a later one, with the number of its last."""
        if entry := self._recent.get(number):
            return number + entry.count - 1, entry
        found = self._store.scan(rows.ENTRY, number.to_bytes(8), limit=1)
        return (int.from_bytes(found[0][0]), _entries.decode(found[0][1])) if found else None

    def has_imported(self, origin: str, id: bytes) -> bool:
        """Whether the history had this broadcast at the upgrade, even if it has been pruned since."""
        key, mark = _former(origin, id)
        return mark in (self._store.get(key) or b"")

    def prune_imported(self, wanted: int) -> None:
        goal = max(self.imported_bytes - wanted, 0)
        for key, data in self._store.scan(rows.ENTRY, (self._imported_pruned + 1).to_bytes(8), limit=16):
            entry = _entries.decode(data)
            if self.imported_bytes > goal and isinstance(entry, Whole):
                self._imported_pruned = int.from_bytes(key)
                if not isinstance(entry.event, Missed):
                    self.imported_bytes -= _imported_size(entry.event)
                    self.drop(self._imported_pruned)
        rows.write_note(self._store, "imported", (self._imported_pruned, self.imported_bytes))


class Import:
    """Writes an earlier release's history into an empty store. Peers are never served from it."""

    def __init__(self, store: Store) -> None:
        self._store, self._bytes = store, 0
        self._runs = [(0, 0, 0)]  # each with the numbers before its first and of its last, and its offset
        self._former: defaultdict[bytes, bytearray] = defaultdict(bytearray)

    def add(self, event: Delivery | Replayed | Missed) -> None:
        """In the order of their positions, which they keep. A `Missed` with no origin has `count` of them."""
        before, last, offset = self._runs[-1]
        pruned = isinstance(event, Missed) and event.origin is None
        count = (
            min(event.count, event.position - last - offset) if isinstance(event, Missed) and pruned else 1
        )
        if event.position - count == last + offset:
            self._runs[-1] = before, last + count, offset
        else:
            self._runs.append((last, last + count, event.position - count - last))
        self._store.put(_key(last + count), pack(Whole(count, event)))
        self._bytes += _imported_size(event)
        if not isinstance(event, Missed):
            key, mark = _former(event.origin, bytes.fromhex(event.id))
            self._former[key] += mark

    def finish(self, handled: int) -> None:
        """`handled` is the position up to which the program was done."""
        positions, earlier, done = Positions(self._store), None, 0
        for before, last, offset in self._runs:
            run = positions.add(before, last, Doubt(), at=before + offset)
            if earlier:
                earlier.next = run.end
                positions.save(earlier)
            earlier, done = run, min(handled - offset, last) if handled - offset >= before else done
        for key, marks in self._former.items():
            self._store.put(key, bytes(marks))
        rows.write_note(self._store, "log", self._runs[-1][1])
        rows.write_note(self._store, "imported", (0, self._bytes))
        rows.write_note(self._store, "handled", done)
