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
from rbfoundry.controller.machine.wire import ANSWER_BYTES, MAX_HEADERS, Cursor, HasImported, Ref, pack
from rbfoundry.controller.store import Store

_RECENT = 96  # entries that are also in memory
# No more than an earlier release counted beside a payload, so that what fitted in a history then still does.
_IMPORTED_OVERHEAD = 128
_IMPORTED_IN_A_ROW = 64
_MARK_BYTES = 8

FormerLane = tuple[str, bool]  # of an earlier release: the origin's name, and whether it is urgent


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


def _imported_key(lane: FormerLane) -> bytes:
    return rows.IMPORTED + pack(lane)


def _former(origin: str, id: bytes, table: bytes = rows.FORMER) -> tuple[bytes, bytes]:
    """The row and the short hash for an id of an earlier release."""
    digest = sha256(origin.encode() + b"\0" + id[:FORMER_BYTES]).digest()
    return table + bytes([digest[0], digest[1] >> 4]), digest[2 : 2 + _MARK_BYTES]


class Log:
    def __init__(self, store: Store) -> None:
        self._store = store
        self.last = self._saved = rows.read_note(store, "log", int, 0)
        self.durable = 0
        self.missed: set[Lane | None] = set()  # lanes with a `Missed` that health has yet to see
        self.readings: dict[object, tuple[int, float]] = {}  # how far each reader has got, and when
        self.imported_bytes = rows.read_note(store, "imported", dict[FormerLane, int], {})
        self.imported_total = rows.read_note(store, "imported total", int, 0) or sum(
            len(marks) // _MARK_BYTES for _, marks in store.scan(rows.FORMER)
        )
        self._pruned = rows.read_note(store, "pruned ids", dict[FormerLane, bytes], {})
        self.gone_total = rows.read_note(store, "gone total", int, 0)  # pruned or skipped before the upgrade
        self._recent: dict[int, Entry] = {}  # by their first number

    def add_batch(self, lane: Lane, ref: Ref, record: Record) -> int:
        stray = lane.own and not record.signed_here
        return self._add(Lines(record.count, lane.id, ref, lane.state.newest, stray))

    def add_missed(self, lane: Lane, count: int) -> None:
        self.missed.add(lane)
        self._add(Whole(1, Missed(0, lane.name, max(count, 1))))

    def add_missed_earlier(self, count: int) -> None:
        self._add(Whole(1, Missed(0, None, count)))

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

    def may_have_delivered(self, lane: FormerLane, id: bytes) -> bool:
        """The same, or whether the earlier release had pruned that lane as far as this id."""
        return id <= self._pruned.get(lane, b"") or self.has_imported(lane[0], id)

    def imported_offer(self, lacking: int) -> HasImported:
        """`lacking` counts those of which only its peers have told it."""
        last_gone = tuple((*lane, id) for lane, id in self._pruned.items() if id)
        return HasImported(self.imported_total, self.gone_total + lacking, last_gone[:MAX_HEADERS])

    def has_earlier(self, origin: str, id: bytes) -> bool:
        """Whether the history had it at the upgrade, or a peer has supplied it since."""
        key, mark = _former(origin, id, rows.FETCHED)
        return self.has_imported(origin, id) or mark in (self._store.get(key) or b"")

    def add_earlier(self, event: Replayed, urgent: bool) -> None:
        """From then on it is served and pruned like an imported one."""
        store, number = self._store, self._add(Whole(1, event))
        key, mark = _former(event.origin, bytes.fromhex(event.id), rows.FETCHED)
        store.put(key, (store.get(key) or b"") + mark)
        lane, size = (event.origin, urgent), len(event.payload) + _IMPORTED_OVERHEAD
        store.put(_imported_key(lane) + number.to_bytes(8), pack([(number, size)]))
        self.imported_bytes[lane] = self.imported_bytes.get(lane, 0) + size
        self.imported_total += 1
        if self.gone_total and self.may_have_delivered(lane, bytes.fromhex(event.id)):
            self.gone_total -= 1
            rows.write_note(store, "gone total", self.gone_total)
        rows.write_note(store, "imported", self.imported_bytes)
        rows.write_note(store, "imported total", self.imported_total)

    def imported_page(self, after: Cursor) -> tuple[Cursor, list[Replayed]]:
        """The next events of one lane, as every member would state them, and where they end."""
        end, left = after, ANSWER_BYTES
        events: list[Replayed] = []
        for lane in sorted(lane for lane in self.imported_bytes if lane >= after[:2]):
            first = after.number + 1 if lane == after[:2] else 0
            for _, data in self._store.scan(_imported_key(lane), first.to_bytes(8), MAX_HEADERS):
                for number, size in msgspec.msgpack.decode(data, type=list[tuple[int, int]]):
                    if left <= 0 or len(events) == MAX_HEADERS:
                        return end, events
                    if number >= first:
                        events.append(self._replayed(number))
                        end, left = Cursor(*lane, number), left - size
            if events:
                break
        return end, events

    def _replayed(self, number: int) -> Replayed:
        entry = _entries.decode(self._store.get(_key(number)) or b"")
        if isinstance(entry, Lines) or isinstance(event := entry.event, Missed):
            raise RuntimeError("an imported broadcast is not in the log")
        return Replayed(0, event.origin, event.id, event.payload, event.version, event.time)

    def prune_imported(self, lane: FormerLane, wanted: int, most: int, last_event: int) -> bool:
        """Drop its oldest events to free `wanted` bytes, but not over `most`. Returns whether it did."""
        prefix, freed = _imported_key(lane), 0
        [(key, data)] = self._store.scan(prefix, limit=1)
        events = msgspec.msgpack.decode(data, type=list[tuple[int, int]])
        while events and freed < wanted:
            number, size = events[0]
            if number > last_event or freed + size > most:
                break
            self.drop(number)
            freed += size
            del events[0]
        if freed:
            self._store.put(prefix + key, pack(events) if events else None)
            self.imported_bytes[lane] -= freed
            if not self.imported_bytes[lane]:
                del self.imported_bytes[lane]
            rows.write_note(self._store, "imported", self.imported_bytes)
        return bool(freed)


class Import:
    """Writes an earlier release's history into an empty store."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._bytes: defaultdict[FormerLane, int] = defaultdict(int)
        self._unlisted: defaultdict[FormerLane, list[tuple[int, int]]] = defaultdict(list)
        self._runs = [(0, 0, 0)]  # each with the numbers before its first and of its last, and its offset
        self._former: defaultdict[bytes, bytearray] = defaultdict(bytearray)
        self._gone = 0

    def add(self, event: Delivery | Replayed | Missed, urgent: bool) -> None:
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
        if isinstance(event, Missed):
            self._gone += event.count
        else:
            key, mark = _former(event.origin, bytes.fromhex(event.id))
            self._former[key] += mark
            lane, size = (event.origin, urgent), len(event.payload) + _IMPORTED_OVERHEAD
            self._bytes[lane] += size
            self._unlisted[lane].append((last + 1, size))
            if len(self._unlisted[lane]) == _IMPORTED_IN_A_ROW:
                self._list(lane)

    def _list(self, lane: FormerLane) -> None:
        events = self._unlisted.pop(lane)
        self._store.put(_imported_key(lane) + events[-1][0].to_bytes(8), pack(events))

    def note_pruned(self, highest: dict[FormerLane, bytes]) -> None:
        """The highest id that the earlier release had delivered and pruned, in each lane that has one."""
        rows.write_note(self._store, "pruned ids", highest)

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
        for lane in list(self._unlisted):
            self._list(lane)
        rows.write_note(self._store, "log", self._runs[-1][1])
        rows.write_note(self._store, "imported", dict(self._bytes))
        rows.write_note(self._store, "gone total", self._gone)
        rows.write_note(self._store, "handled", done)
