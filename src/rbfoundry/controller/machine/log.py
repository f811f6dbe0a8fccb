"""The event log: what has been delivered or missed, in order, and the positions by which a program knows it.

An entry is a whole batch, whose body stays with its lane, and it goes when that batch is pruned. Events are
numbered without gaps. A *position* is that number plus an offset, which jumps by a random amount at each
start, and for each replay. A folder that is new or an old copy knows nothing of the lost one's jumps, so it
refuses a position that the lost one gave out since the copy was made.
"""

import msgspec

from rbfoundry.controller.events import Delivery, Missed, Replayed
from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.lane import Lane, Record
from rbfoundry.controller.machine.store import Store
from rbfoundry.controller.machine.wire import Ref, pack

_LEAST_JUMP, _JUMP_BITS = 1 << 32, 36  # 100,000 starts stay below 2 ** 53, which any JSON reader holds
_RECENT = 96  # entries that are also in memory


class Lines(msgspec.Struct, frozen=True, array_like=True, gc=False, tag=0):
    """A delivered batch."""

    count: int
    lane: int
    ref: Ref
    newest: tuple[int, int]  # the lane's highest version before it
    stray: bool  # of this member's key, but not signed on this folder


class Whole(msgspec.Struct, frozen=True, array_like=True, gc=False, tag=1):
    """A `Missed`, or an event of an earlier release. Its numbers run back to the event before it."""

    count: int
    event: Delivery | Replayed | Missed


class _Run(msgspec.Struct, array_like=True):
    """Events that share an offset. A replay gives some of them a second, higher position."""

    before: int  # the number of the event before the first
    offset: int
    last: int | None = None  # None until the next run begins


Entry = Lines | Whole
_entries: msgspec.msgpack.Decoder[Entry] = msgspec.msgpack.Decoder(Entry)


def _key(last: int) -> bytes:
    return rows.ENTRY + last.to_bytes(8)


class Log:
    def __init__(self, context: Context, jumps: bool) -> None:
        self._context, self._store = context, context.store
        self.last = self._saved = rows.read_note(self._store, "log", int, 0)
        self.durable = 0
        self.missed = False  # since the start
        self.readings: dict[object, tuple[int, float]] = {}  # how far each reader has got, and when
        # An earlier release's last event, the last of its events that has been pruned, and the rest's size.
        imported = rows.read_note(self._store, "imported", tuple[int, int, int], (0, 0, 0))
        self.imported, self._imported_pruned, self.imported_bytes = imported
        self._recent: dict[int, Entry] = {}  # by their first number
        self._runs = rows.read_note(self._store, "offsets", list[_Run], [_Run(-1, 0)])
        self._run_began = 0
        if jumps:
            self.jump(self.last)

    def jump(self, before: int) -> None:
        """Give the events after this one positions that no other run can have given out."""
        latest = self._runs[-1]
        latest.last = self.last
        if latest.before == self.last:
            self._runs.pop()
        random = int.from_bytes(self._context.world.random_bytes(8)) % (1 << _JUMP_BITS)
        self._runs.append(_Run(before, self._runs[-1].offset + self.last - before + _LEAST_JUMP + random))
        self._run_began = before
        rows.write_note(self._store, "offsets", self._runs)

    def begin_replay(self, before: int) -> None:
        """The same old copy may be put back again, and must not take a position from this replay."""
        if (before := max(before, self.imported)) < self._run_began:
            self.jump(before)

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

    def position(self, number: int) -> int:
        for run in reversed(self._runs):
            if number > run.before:
                break
        return number + run.offset

    def number(self, position: int) -> int:
        """Of the event at that position. One that lies in a jump stands for the event before the jump."""
        most = self.last
        for run in reversed(self._runs):
            last = self.last if run.last is None else run.last
            if position - run.offset > run.before:
                return position - run.offset if position - run.offset <= last else min(last, most)
            most = run.before
        return 0

    def has_given_out(self, position: int) -> bool:
        number = self.number(position)
        if not any(number > run.before and number + run.offset == position for run in self._runs):
            return False
        if not self._imported_pruned < number < self.imported or (found := self.find(number)) is None:
            return True
        last, entry = found  # an earlier release's positions have jumps of their own
        if isinstance(entry, Whole) and isinstance(entry.event, Missed) and entry.event.origin is None:
            return last - number < entry.event.count
        return last == number

    def prune_imported(self, wanted: int) -> None:
        """Merge the oldest events of an earlier release into one `Missed`."""
        count = last = freed = 0
        for key, data in self._store.scan(rows.ENTRY, limit=16):
            entry = _entries.decode(data)
            if int.from_bytes(key) > self.imported or isinstance(entry, Lines) or freed >= wanted:
                break
            last = int.from_bytes(key)
            count += entry.event.count if isinstance(entry.event, Missed) else 1
            freed += 0 if isinstance(entry.event, Missed) else len(data)
            self._store.put(_key(last), None)
        self._store.put(_key(last), pack(Whole(last, Missed(last, None, count))))
        self._imported_pruned, self.imported_bytes = last, self.imported_bytes - freed
        rows.write_note(self._store, "imported", (self.imported, last, self.imported_bytes))


class Import:
    """Writes an earlier release's history into an empty store. Peers are never served from it."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._last = self._bytes = 0

    def add(self, event: Delivery | Replayed | Missed) -> None:
        """In the order of their positions, which they keep."""
        data = pack(Whole(event.position - self._last, event))
        self._store.put(_key(event.position), data)
        self._last = event.position
        self._bytes += 0 if isinstance(event, Missed) else len(data)

    def finish(self, handled: int) -> None:
        """`handled` is the position up to which the program was done."""
        rows.write_note(self._store, "log", self._last)
        rows.write_note(self._store, "imported", (self._last, 0, self._bytes))
        rows.write_note(self._store, "handled", min(handled, self._last))
