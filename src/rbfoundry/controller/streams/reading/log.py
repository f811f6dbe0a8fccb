"""The event log: what this member has delivered or missed, in order. Does no I/O but through the store.

Events are numbered without gaps, so a reader can count those that have been pruned. An entry is a whole
batch, whose body stays with the rules.

No member can tell a restart from a restored folder, so a batch may have been delivered in a run that the
folder has forgotten. The log therefore numbers the folder's starts, and labels each batch with the latest
start that is known to have come before its signing. Only the origin can know that, and `meet` takes its word.
"""

from collections.abc import Container, Sequence
from typing import NamedTuple, Protocol, TypeVar

import msgspec
from msgspec.structs import replace

from rbfoundry.controller.events import Delivery, Missed, Replayed
from rbfoundry.controller.storage.store import Store

# Every key of the log and its readers begins with "L".
_ENTRY = b"Le"  # the number of the entry's last event
_LANE = b"Ll"  # whether it is urgent, and the origin's name
_MISSED = b"Lm"  # the number of a `Missed` entry, which has no batch with which to be deleted
_NOTE = b"Ln"  # a name

_RECENT_ENTRIES = 96  # are also kept in memory
KEPT_MISSED = 64  # entries, however old
_MOST_MEETINGS = 32  # for each lane. Forgetting one can only turn a `Delivery` into a `Replayed`.

Note = TypeVar("Note")
pack = msgspec.msgpack.Encoder().encode


def read_note(store: Store, name: str, kind: type[Note], default: Note) -> Note:
    data = store.get(_NOTE + name.encode())
    return default if data is None else msgspec.msgpack.decode(data, type=kind)


def write_note(store: Store, name: str, value: object) -> None:
    store.put(_NOTE + name.encode(), pack(value))


class Place(NamedTuple):
    """One slot. The bytes of `stream` sort as the streams' versions do."""

    origin: str
    urgent: bool
    stream: bytes
    slot: int


class Line(NamedTuple):
    """One broadcast of a batch, with the fields of its `Delivery`."""

    id: str
    payload: bytes
    version: str
    time: float
    expires: float | None


class Source(Protocol):
    """What readers ask of the rules."""

    def lines(self, place: Place) -> Sequence[Line] | None:
        """The broadcasts of a delivered batch, or None once it has been pruned."""

    def is_foreign(self, place: Place) -> bool:
        """Whether the batch is from before this member joined, or from an origin that has been removed."""


class BatchEntry(msgspec.Struct, frozen=True, array_like=True, gc=False, tag=0):
    count: int
    place: Place
    is_late: bool  # a higher stream of its lane had been delivered
    signed_since: int  # the latest start that is known to precede its signing, or 0
    follows_only_alarms: bool = False  # No higher stream had had a command, so its own are not late.


class EventEntry(msgspec.Struct, frozen=True, array_like=True, gc=False, tag=1):
    """A `Missed`, or an event from the archive of an earlier release. It stands for `count` numbers."""

    count: int
    event: Delivery | Replayed | Missed


Entry = BatchEntry | EventEntry
_decode_entry = msgspec.msgpack.Decoder(Entry).decode


class _Meeting(msgspec.Struct, array_like=True):
    """An origin has told one start of this member that it has signed only so many slots of its stream."""

    start: int
    stream: bytes
    signed: int
    is_proven: bool = False  # That slot's batch names the start's process.

    def precedes(self, place: Place) -> bool:
        return place.stream == self.stream and place.slot >= self.signed


class _Lane(msgspec.Struct, array_like=True):
    highest_stream: bytes = b""  # that has been delivered
    meetings: list[_Meeting] = []  # the oldest first
    highest_command: bytes | None = None  # the same, but for alarms. Release 0.8.0 did not note it.


class Log:
    """`first_start` is the operator's word that this member has never delivered anything."""

    def __init__(self, store: Store, source: Source, *, first_start: bool = False) -> None:
        self.source, self._store = source, store
        self.last = self._saved_last = read_note(store, "last", int, 0)
        self.durable = 0  # the number of the last event that is on disk
        self.start = read_note(store, "start", int, 0) + 1
        write_note(store, "start", self.start)
        self.losses = int(read_note(store, "has lost", bool, False))  # since health last cleared them
        self.began_at_first_start = read_note(store, "first start", bool, False)
        if first_start and self.start == 1:
            self.trust_first_start(True)
        self.stayed: Container[str] | None = None  # the names that have kept their keys since the upgrade
        self._lanes: dict[bytes, _Lane] = {}
        self._recent: dict[int, Entry] = {}  # by the number of their first event

    def trust_first_start(self, is_trusted: bool) -> None:
        """While it is trusted, every batch counts as new to the programs of the folder's first start."""
        self.began_at_first_start = is_trusted
        write_note(self._store, "first start", is_trusted)

    def meet(self, unsigned: Place, proven_for: int = 0) -> None:
        """Take an origin's word of the stream that it runs, and of a slot that it had not yet signed.

        `proven_for` is a start whose process that slot's batch names. Otherwise the word is for this start.
        """
        key, lane = self._lane(unsigned)
        new = _Meeting(proven_for or self.start, unsigned.stream, unsigned.slot, bool(proven_for))
        if all(replace(each, signed=new.signed) != new for each in lane.meetings):
            lane.meetings.append(new)
            del lane.meetings[:-_MOST_MEETINGS]
            self._store.put(key, pack(lane))

    def meetings(self, place: Place) -> list[_Meeting]:
        """Those of this start with the place's stream."""
        _, lane = self._lane(place)
        return [each for each in lane.meetings if (each.start, each.stream) == (self.start, place.stream)]

    def narrow(self, unsigned: Place) -> None:
        """Whatever its origin has told this start, the slots before this one were signed."""
        key, lane = self._lane(unsigned)
        for each in self.meetings(unsigned):
            if each.signed < unsigned.slot and not each.is_proven:
                each.signed = unsigned.slot
                self._store.put(key, pack(lane))

    def add_batch(self, place: Place, count: int, signed_since: int = 0, has_command: bool = True) -> int:
        """Returns the number of the batch's last event, which `drop` takes.

        `signed_since` is a start before which no process of this member can have had the batch.
        `has_command` says whether some broadcast of it has an expiry.
        """
        key, lane = self._lane(place)
        commanded = self.highest_command(place)
        if place.stream > commanded and (not place.urgent or has_command):
            lane.highest_command = place.stream
            self._store.put(key, pack(lane))
        if place.stream > lane.highest_stream:
            lane.highest_stream = place.stream
            self._store.put(key, pack(lane))
        starts = (meeting.start for meeting in lane.meetings if meeting.precedes(place))
        signed_since = max(signed_since, int(self.began_at_first_start), *starts)
        is_late = place.stream < lane.highest_stream
        return self._add(
            BatchEntry(count, place, is_late, signed_since, is_late and place.stream >= commanded)
        )

    def highest_command(self, place: Place) -> bytes:
        """The highest stream of the lane from which anything but alarms has been delivered."""
        _, lane = self._lane(place)
        if lane.highest_command is None:
            lane.highest_command = lane.highest_stream
        return lane.highest_command

    def add_missed(
        self, origin: str | None, count: int, first: str = "", last: str = "", *, is_loss: bool = True
    ) -> int:
        """`first` and `last` are versions. What was gone before this member joined is no loss."""
        if is_loss:
            self.note_loss()
        number = self._add(EventEntry(1, Missed(0, origin, max(count, 1), first, last)))
        self._store.put(_MISSED + number.to_bytes(8), b"")
        return number

    def add_archived(self, event: Delivery | Replayed | Missed, number: int, count: int = 1) -> None:
        """Keep an earlier release's event under its number, which must be above `last`.

        Numbers that are passed over read as pruned. `Positions.add` gives the events their old positions.
        """
        if number - count < self.last:
            raise ValueError(f"event {number} does not follow event {self.last}")
        self.last = number - count
        self._add(EventEntry(count, event))

    def drop(self, last: int) -> None:
        """Delete the entry that ends with this event."""
        self._store.put(_ENTRY + last.to_bytes(8), None)

    def drop_missed(self, before: int) -> None:
        """Delete the oldest `Missed` entries below an event that has been pruned. The latest few stay."""
        for key, _ in self._store.scan(_MISSED, limit=2 * KEPT_MISSED)[:-KEPT_MISSED]:
            if int.from_bytes(key) < before:
                self._store.put(_MISSED + key, None)
                self._store.put(_ENTRY + key, None)

    def find(self, number: int) -> tuple[int, Entry] | None:
        """The first entry that has this event or a later one, with the number of its last."""
        if entry := self._recent.get(number):
            return number + entry.count - 1, entry
        found = self._store.scan(_ENTRY, number.to_bytes(8), limit=1)
        return (int.from_bytes(found[0][0]), _decode_entry(found[0][1])) if found else None

    def note_loss(self) -> None:
        """The note shares a commit with the event, so that no restart can hide the loss from health."""
        if not self.losses:
            write_note(self._store, "has lost", True)
        self.losses += 1

    def clear_losses(self) -> None:
        self.losses = 0
        write_note(self._store, "has lost", False)

    def save(self) -> None:
        if self._saved_last != self.last:
            self._saved_last = self.last
            write_note(self._store, "last", self.last)

    def _add(self, entry: Entry) -> int:
        self._recent[self.last + 1] = entry
        if len(self._recent) > _RECENT_ENTRIES:
            del self._recent[next(iter(self._recent))]
        self.last += entry.count
        self._store.put(_ENTRY + self.last.to_bytes(8), pack(entry))
        return self.last

    def _lane(self, place: Place) -> tuple[bytes, _Lane]:
        key = _LANE + bytes([place.urgent]) + place.origin.encode()
        if key not in self._lanes:
            data = self._store.get(key)
            self._lanes[key] = msgspec.msgpack.decode(data, type=_Lane) if data else _Lane()
        return key, self._lanes[key]
