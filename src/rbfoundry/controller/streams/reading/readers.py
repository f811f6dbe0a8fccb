"""Turns the log into events for programs, and keeps the position of each named reader.

A reader that gives a position gets each later event once. One that gives none goes on from its name's saved
position, and gets as `Replayed` whatever it may have had: what was logged before this start or offered to its
name since, and every batch that may have been signed before this start.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple
from weakref import WeakKeyDictionary

import msgspec

from rbfoundry.controller.config import DEFAULT_READER, Timing
from rbfoundry.controller.effects import Surroundings
from rbfoundry.controller.events import Delivery, Event, Missed, Replayed, as_of
from rbfoundry.controller.storage.store import Store
from rbfoundry.controller.streams.reading.log import BatchEntry, EventEntry, Line, Log, read_note, write_note
from rbfoundry.controller.streams.reading.positions import RESERVE, Doubt, Positions, Span
from rbfoundry.core.errors import InputError

_MOST_BYTES = 1 << 20  # of payloads in one read
_LEAST_STRIDE, _MOST_STRIDE = 64, RESERVE // 4
_MOST_AMID_BATCHES = 32  # readers that keep the rest of a batch in memory


class Mark(NamedTuple):
    """What one commit holds."""

    events: int
    span_writes: int


class Readers:
    def __init__(self, log: Log, store: Store, surroundings: Surroundings, timing: Timing) -> None:
        self.log, self.surroundings, self.positions = log, surroundings, Positions(store)
        self._store, self._timing = store, timing
        self.deadline = math.inf  # by which `save` should be called again
        self._logged_at_start = self._aged = log.last
        self._aging = -math.inf, log.last  # a time, and the last event by then, which is `_aged` next
        self.offered: dict[str, int] = {}  # the last event that each name has been given in this start
        self._unsaved: dict[str, int] = {}  # the last event that each name has handled
        self._open: WeakKeyDictionary[Reader, None] = WeakKeyDictionary()
        self._amid_batches: WeakKeyDictionary[Reader, None] = WeakKeyDictionary()  # the latest is last
        self._covered = 0  # every open reader has positions for more than so many events
        self.restored = read_note(store, "restored", Doubt, Doubt())  # what even a position leaves in doubt
        self.positions.close_spans(log.last)
        if self.positions.is_empty:  # the series of a program that has had nothing, from position 0
            self.positions.add(0, 0, Doubt(start=int(log.began_at_first_start)))
        self.positions.jump(surroundings.random_bytes(8))

    def open(self, after: int | None, from_oldest: bool = False, name: str = DEFAULT_READER) -> "Reader":
        """A reader `from_oldest` is a visitor, which has no name and gets all earlier events as `Replayed`.

        Raises `InputError` for a position that this folder cannot have given out.
        """
        log, positions, unowed = self.log, self.positions, 0
        if after is not None:
            span = positions.find(after)
            done, through = span.locate(after) if span else (0, 0)
            if span is None or through > min(span.last, log.last):
                raise InputError(
                    f"the position is {after}: expected one that this disk can have given out. "
                    "If the disk is new or an old copy, start without a position"
                )
        else:
            done, unowed = (0, 0) if from_oldest else (self._handled_by(name), self._first_use(name))
            through = log.last if from_oldest else self.offered.get(name, self._logged_at_start)
            through = max(through, self._logged_at_start)
            span = self._series_for(done, Doubt(through, log.start))
        reader = Reader(self, span, done, through, None if from_oldest else name, unowed)
        reader.wants_all = after == 0
        self._open[reader], self._covered = None, 0
        return reader

    def _series_for(self, done: int, doubt: Doubt) -> Span:
        """A span is never deleted, so the newest is shared by all who would get the same events from it.

        An older one would give lower positions than the reader may have had.
        """
        if (first := self.positions.find(0)) and first.doubt == doubt:
            return first
        span, through = self.positions.newest, max(doubt.through, done)
        if span and span.doubt.start == doubt.start:
            is_alike = max(span.doubt.through, done) == through and span.stride == 1
            last = min(span.last, self.log.durable)  # No position may name an event that a crash could lose.
            has_gap = span.doubt.through <= through <= last and through - done < span.stride
            if (is_alike or has_gap) and span.before <= done:
                return span
            stride = max(4 * (through - done), _LEAST_STRIDE)
            if through > done and stride <= _MOST_STRIDE and self.log.last < through + RESERVE // stride:
                return self.positions.add(done, through + RESERVE // stride, doubt, stride=stride)
        return self.positions.add(done, self.log.last + RESERVE, doubt)

    def handled(self, position: int, name: str = DEFAULT_READER) -> None:
        """The reader is done with the events up to here. It may go back. An unknown position is ignored."""
        if span := self.positions.find(position):
            self._unsaved[name] = min(span.locate(position)[0], span.last, self.log.last)
            self.deadline = min(self.deadline, self.surroundings.monotonic() + self._timing.save)

    def _handled_by(self, name: str) -> int:
        saved = read_note(self._store, f"handled by {name}", int, 0)
        return self._unsaved.get(name, saved)

    def _first_use(self, name: str) -> int:
        """The last event from before the name was first used. To lack those is no loss."""
        if (number := read_note(self._store, f"first use of {name}", int, -1)) < 0:
            number = 0 if self._handled_by(name) else self.log.last
            write_note(self._store, f"first use of {name}", number)
        return number

    def slowest(self) -> int:
        """The last event that all have read who are reading now. One that has stalled does not count."""
        since = self.surroundings.monotonic() - self._timing.stall
        return min((reader.done for reader in self._open if reader.read_at >= since), default=self.log.last)

    def slowest_prompt(self) -> int:
        """The same for those that have read all but the last few seconds' events, however long ago."""
        return min((reader.done for reader in self._open if reader.done >= self._aged), default=self.log.last)

    def deny_first_start(self) -> None:
        """A peer has shown an earlier run. Folders of release 0.8.0 all gave out the positions from 1."""
        if self.log.began_at_first_start and (first := self.positions.find(0)):
            self.log.trust_first_start(False)
            first.last = min(first.last, self.log.last)
            self.positions.save(first)
            self._covered = 0

    def doubt_positions(self) -> None:
        """This folder may have been put back, together with the position that a program had saved."""
        self.restored = Doubt(self._logged_at_start, self.log.start)
        write_note(self._store, "restored", self.restored)

    def save(self, closing: bool = False) -> Mark:
        """Before each commit. An event is committed together with every open reader's position for it."""
        log = self.log
        log.save()
        if (now := self.surroundings.monotonic()) >= self._aging[0] + self._timing.stall:
            self._aged, self._aging = self._aging[1], (now, log.last)
        if log.last >= self._covered:
            for reader in self._open:
                reader.tail = self.positions.cover(reader.tail, log.last)
            self._covered = min((reader.tail.last for reader in self._open), default=1 << 62)
        if self._unsaved and (closing or self.surroundings.monotonic() >= self.deadline):
            for name, number in self._unsaved.items():
                write_note(self._store, f"handled by {name}", number)
            self._unsaved, self.deadline = {}, math.inf
        return Mark(log.last, self.positions.writes)

    def release(self, mark: Mark) -> bool:
        """The commit is on disk. Returns whether a reader may have new events."""
        before = self.log.durable, self.positions.durable
        self.log.durable, self.positions.durable = mark
        return before != mark

    def bound_memory(self, reader: "Reader") -> None:
        """After a read. Of the readers that are amid a batch, the one that has stalled longest drops it."""
        self._amid_batches.pop(reader, None)
        if reader.batch:
            self._amid_batches[reader] = None
            if len(self._amid_batches) > _MOST_AMID_BATCHES:
                del self._amid_batches[stalled := next(iter(self._amid_batches))]
                stalled.batch = None


class _OpenBatch(NamedTuple):
    first: int  # the number of its first event
    entry: BatchEntry
    lines: Sequence[Line]


class Reader:
    def __init__(
        self, readers: Readers, span: Span, done: int, through: int, name: str | None, unowed: int
    ) -> None:
        self._through = through  # Its replay goes this far, or as far as its series says.
        self._readers, self._log, self._name, self._unowed = readers, readers.log, name, unowed
        self._span, self.tail = span, readers.positions.cover(span, readers.log.last)
        self._opened = readers.positions.writes  # it gives out nothing until its positions are on disk
        self.done, self.read_at = done, -math.inf  # the number of the last event that it has read, and when
        self.batch: _OpenBatch | None = None
        self.wants_all = False  # It has asked for the whole history as deliveries.

    @property
    def position(self) -> int:
        """Of the last event that it has read."""
        while self.done > self._span.last:
            self._span = self._readers.positions.following(self._span)
        return self._span.position(self.done, self._through)

    @property
    def _doubt(self) -> Doubt:
        own, restored = self.tail.doubt, self._readers.restored
        if self.wants_all or own.start >= restored.start:
            return own
        return Doubt(max(own.through, restored.through), restored.start)

    def read(self, limit: int = 1024) -> list[Event]:
        """The next events that are on disk: at most `limit`, and about 1 MiB. Expiry is judged now."""
        readers, last = self._readers, self._log.durable
        if readers.positions.durable < self._opened or self.done >= last:
            return []
        events: list[Event] = []
        size, now = 0, readers.surroundings.time_ns() / 1e9
        while self.done < last and len(events) < limit and size < _MOST_BYTES:
            event = self._next()
            size += 0 if isinstance(event, Missed) else len(event.payload)
            events.append(event if isinstance(event, Missed) or not event.expires else as_of(event, now))
        self.read_at = readers.surroundings.monotonic()
        if self._name is not None:
            readers.offered[self._name] = max(readers.offered.get(self._name, 0), self.done)
        readers.bound_memory(self)
        return events

    def _next(self) -> Event:
        log, number = self._log, self.done + 1
        if self.batch is None:
            last, entry = log.find(number) or (log.durable + 1, None)
            first = last - entry.count + 1 if entry else last
            if entry is None or first > number:
                return self._pruned(min(first - 1, log.durable))
            if isinstance(entry, EventEntry):
                return self._whole(entry.event, last)
            if (lines := log.source.lines(entry.place)) is None:
                return self._pruned(last)
            self.batch = _OpenBatch(first, entry, lines)
        first, entry, lines = self.batch
        self.done = number
        if number - first + 1 == entry.count:
            self.batch = None
        id, payload, version, time, expires = lines[number - first]
        place, doubt = entry.place, self._doubt
        is_doubted = number <= max(doubt.through, self._through) or entry.signed_since < doubt.start
        if is_doubted or log.source.is_foreign(place):
            return Replayed(self.position, place.origin, id, payload, version, time, expires)
        is_late = entry.is_late and not (expires and entry.follows_only_alarms)
        return Delivery(self.position, place.origin, id, payload, is_late, version, time, expires)

    def _whole(self, event: Delivery | Replayed | Missed, last: int) -> Event:
        self.done = last
        stayed = self._log.stayed
        is_foreign = stayed is not None and event.origin not in stayed
        if isinstance(event, Delivery) and (is_foreign or last <= max(self._doubt.through, self._through)):
            event = Replayed(
                0, event.origin, event.id, event.payload, event.version, event.time, event.expires
            )
        return msgspec.structs.replace(event, position=self.position)

    def _pruned(self, last: int) -> Missed:
        count, self.done = last - self.done, last
        if self._name is not None and last > self._unowed:
            self._log.note_loss()
        return Missed(self.position, None, count)
