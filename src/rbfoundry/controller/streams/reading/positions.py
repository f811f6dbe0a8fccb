"""The positions by which programs know the log's events.

A *position* is an event's number plus the offset of a *span*. A program that gives no position begins a
series of spans of its own, which records what it may have had before. So when it comes back with a position
from the middle of its replay, the replay goes on, and no other program is affected.

A program may come back again and again, each time having had more. Those series share a span with a *stride*,
whose positions leave gaps. A replayed event gets a position in the gap before the replay's last event, so the
position itself says where the replay ends.

Each start lays its spans out from a random point. A folder that is new or restored knows nothing of the lost
folder's spans, so it refuses their positions.
"""

from typing import NamedTuple
from weakref import WeakValueDictionary

import msgspec

from rbfoundry.controller.storage.store import Store
from rbfoundry.controller.streams.reading.log import pack, read_note, write_note

_SPAN = b"Ls"  # the last position that was reserved for it
_LEAST_JUMP, _JUMP_BITS = 1 << 32, 36  # 100,000 starts stay below 2 ** 53, which any JSON reader holds
RESERVE = 1 << 24  # events that a span has room for


class Doubt(NamedTuple):
    """What a program may have had before it began its series. All of that comes to it as `Replayed`."""

    through: int = 0  # every event up to this number
    start: int = 0  # and every batch that may have been signed before this start of the member


class Span(msgspec.Struct, array_like=True, weakref=True):
    end: int  # the last position that was reserved for it, by which it is found
    before: int  # the number of the event before its first
    last: int
    offset: int
    doubt: Doubt
    next: int | None = None  # the end of the next span in its series
    stride: int = 1  # It is longer than any replay that ends beyond `doubt.through`.

    def position(self, number: int, through: int = 0) -> int:
        """Of the event with this number, for a reader whose replay ends with the event `through`."""
        return self.offset + number + max(number, through) * (self.stride - 1)

    def locate(self, position: int) -> tuple[int, int]:
        """The inverse. Its `through` is never below the event's number."""
        through = -((self.offset - position) // self.stride)
        return position - self.offset - through * (self.stride - 1), through

    def covers(self, position: int) -> bool:
        is_in_range = self.position(self.before, self.doubt.through) <= position <= self.end
        return is_in_range and self.locate(position)[0] >= self.before


class Positions:
    def __init__(self, store: Store) -> None:
        self._store = store
        self.writes = self.durable = 0  # how often a span has been saved, and how many of those are on disk
        self._loaded: WeakValueDictionary[int, Span] = WeakValueDictionary()  # so that readers share them
        self._began, self._top = read_note(store, "positions", tuple[int, int], (0, -1))

    @property
    def is_empty(self) -> bool:
        return self._top < 0

    @property
    def newest(self) -> Span | None:
        """The one with the highest positions, if this start has added any."""
        return self.find(self._top)

    def close_spans(self, events: int) -> None:
        """End the last start's spans at the log's end, since a lost folder may have filled them further."""
        for key, _ in self._store.scan(_SPAN, self._began.to_bytes(8)):
            if (span := self.find(int.from_bytes(key))) and span.last > events:
                span.last = max(events, span.before)
                self.save(span)
        self._began = self._top + 1

    def jump(self, random: bytes) -> None:
        self._top += _LEAST_JUMP + int.from_bytes(random) % (1 << _JUMP_BITS)
        write_note(self._store, "positions", (self._began, self._top))

    def add(self, before: int, last: int, doubt: Doubt, at: int | None = None, stride: int = 1) -> Span:
        """The position `at`, by default the next free one, stands for the event before the span's first."""
        span = Span(0, before, last, 0, doubt, stride=stride)
        span.offset = (self._top + 1 if at is None else at) - span.position(before, doubt.through)
        span.end = self._top = span.position(last)
        self._loaded[span.end] = span
        self.save(span)
        write_note(self._store, "positions", (self._began, self._top))
        return span

    def cover(self, span: Span, events: int) -> Span:
        """The last span of the series, which then has room for more than so many events."""
        while span.next is not None:
            span = self.following(span)
        if span.last > events:
            return span
        following = self.add(span.last, events + RESERVE, span.doubt)
        span.next = following.end
        self.save(span)
        return following

    def following(self, span: Span) -> Span:
        if span.next is None or (following := self.find(span.next)) is None:
            raise RuntimeError("a reader has passed the last of its positions")
        return following

    def find(self, position: int) -> Span | None:
        """The span that reserved the position, if the position is not before its beginning."""
        for span in self._loaded.values():
            if span.covers(position):
                return span
        found = self._store.scan(_SPAN, position.to_bytes(8), 1) if 0 <= position <= self._top else []
        if not found:
            return None
        span = msgspec.msgpack.decode(found[0][1], type=Span)
        span = self._loaded.setdefault(span.end, span)
        return span if span.covers(position) else None

    def save(self, span: Span) -> None:
        self.writes += 1
        self._store.put(_SPAN + span.end.to_bytes(8), pack(span))
