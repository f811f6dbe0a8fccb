"""Reads data folders of formats 5 and 6 (releases 0.6.0 and 0.7.0), whose logs pointed to signed batches.

A lane was a number: twice that of its key, in the order in which keys joined, plus one if it was urgent.
The structs name only the first fields of each row.
"""

import struct
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from hashlib import sha256
from itertools import accumulate
from typing import Any, NamedTuple

from msgspec import Struct
from msgspec.msgpack import decode

from rbfoundry.controller.certificates.certificate import Certificate
from rbfoundry.controller.config import DEFAULT_READER
from rbfoundry.controller.events import Delivery, Missed, Replayed
from rbfoundry.controller.upgrade.database import Rows
from rbfoundry.controller.upgrade.history import TAG_BYTES, Lineage, broadcast_of
from rbfoundry.controller.upgrade.logs import Contents, Logged, Record, Span

_NOTE, _CERTIFICATE, _ENTRY, _RUN, _BATCH, _BODY = b"n", b"c", b"l", b"g", b"r", b"b"
_UNSTABLE, _STABLE, _UNSENT, _IMPORTED, _IMPORTED_IDS = b"u", b"q", b"w", b"j", b"e"
_LANE_AND_PLACE = struct.Struct(">IIIQ")  # the batch's hash follows
_HANDLED_BY = b"handled by "

Place = tuple[int, int, int]  # a certificate, a round and a slot


class _Header(Struct, array_like=True):
    lane: int
    certificate: int
    round: int
    slot: int
    parent: Any
    body: bytes
    lines: int
    size: int
    asks: bool
    signature: bytes
    run: int = 0  # the start of the origin that signed it, or 0 in release 0.6.0
    informed: bool = False  # that start knew its past


class _Batch(Struct, array_like=True):
    header: _Header
    weight: int
    count: int
    time: int
    held: bool = False
    signed_here: bool = False
    fork: bool = False
    entry: int = 0  # in the log, once it was delivered


class _Line(Struct, array_like=True):
    payload: bytes
    time: int  # in microseconds
    ahead: int = 0  # of the origin's clock
    lifetime: int = 0
    former: bytes = b""  # how its id began, if an earlier upgrade had sent it again


class _BatchEntry(Struct, array_like=True, tag=0):
    count: int
    lane: int
    ref: tuple[int, int, int, bytes]
    newest: tuple[int, int]  # the era and time of the lane's highest version before it
    stray: bool  # of this member's key, but signed on another folder

    @property
    def key(self) -> bytes:
        return _LANE_AND_PLACE.pack(self.lane, *self.ref[:3]) + self.ref[3]


class _EventEntry(Struct, array_like=True, tag=1):
    count: int
    event: Delivery | Replayed | Missed


class _Kind(NamedTuple):
    """Among batches of one kind, a program doubted those up to some place."""

    lane: int
    run: int
    informed: bool
    stray: bool


class _Word(Struct, array_like=True):
    """What an origin had said of its past."""

    runs: tuple[int, ...] = ()
    past: Place | None = None
    knower: int = 0
    shown: Place = (0, 0, 0)


class _Doubt(Struct, array_like=True):
    through: int = 0
    lanes: bool = False
    bounds: dict[int, Place] = {}
    keys: int | None = None
    words: dict[int, _Word] = {}

    def covers(self, kind: _Kind, place: Place, lost_keys: int) -> bool:
        if not self.lanes or (self.keys is not None and kind.lane >> 1 >= max(self.keys, lost_keys)):
            return False
        if (word := self.words.get(kind.lane)) and kind.run not in word.runs:
            is_earlier = kind.informed and kind.run < word.knower
            if is_earlier or word.past is None or place <= max(word.past, word.shown):
                return True
        return kind.stray or place <= self.bounds.get(kind.lane, place)


class _Run(Struct, array_like=True):
    end: int
    before: int
    last: int
    offset: int
    next: int | None
    doubt: _Doubt  # only that of the last run in a series counts


class BatchFolder:
    def __init__(self, rows: Rows) -> None:
        self._rows = rows
        stored = self._stored = [Certificate.from_bytes(data) for _, data in rows.scan(_CERTIFICATE)]
        self._names = {member.key: member.name for each in stored for member in each.members}
        self._keys = list(self._names)
        self._joined = {key: each.number for each in reversed(stored) for key in each.keys}
        self._me = rows.note("identity", [{"key": b""}])[0]["key"]
        entered = rows.note("epoch", [[0]])[0][0]
        self._begun = max(entered, rows.note("removal", [[0]])[0][0])
        running = [each for each in stored if each.number == entered and self._me in each.index]
        self._roster = (running or stored)[-1].keys if stored else ()
        self._pruned_ids = rows.note("pruned ids", {})

    def contents(self) -> Contents:
        rows, stored, last = self._rows, self._stored, self._rows.note("log", 0)
        handled = {
            name.removeprefix(_HANDLED_BY).decode(): decode(data)
            for name, data in rows.scan(_NOTE)
            if name.startswith(_HANDLED_BY)
        }
        return Contents(
            owner=(stored[0].name, self._names[self._me]) if stored else None,
            certificates=stored[:1] + [each for each in stored[1:] if each.number <= self._begun],
            lineage=Lineage(*rows.note("lineage", [])[:3]),
            log=self._log,
            last=last,
            spans=dict(self._spans(last)),
            handled=handled | {DEFAULT_READER: rows.note("handled", 0)},
            unconfirmed=list(self._unconfirmed()),
            undelivered=self._undelivered,
        )

    def unsent(self, member: str) -> Iterator[Record]:
        """What an earlier upgrade had left to be sent again. Such a folder may not know its member."""
        for _, data in self._rows.scan(_UNSENT):
            payload, urgent, tag, time = decode(data)
            yield Record.of_earlier(broadcast_of(member, tag, payload, urgent, time))

    def _entries(self) -> Iterator[tuple[int, _BatchEntry | _EventEntry]]:
        for key, data in self._rows.scan(_ENTRY):
            yield int.from_bytes(key), decode(data, type=_BatchEntry | _EventEntry)

    def _header(self, key: bytes) -> _Header | None:
        data = self._rows.get(_BATCH + key)
        return decode(data, type=_Batch).header if data else None

    def _lines(self, key: bytes) -> Iterator[tuple[Record, tuple[int, int], bytes]]:
        """Each broadcast of a batch, with its era and time, and its former id. Nothing if it was pruned."""
        header, body = self._header(key), self._rows.get(_BODY + key)
        if header is None or body is None:
            return
        origin, era = self._keys[header.lane >> 1], header.run or header.certificate
        start = f"w{self._joined[origin]:08x}{era:016x}" if header.run else f"v{era:08x}"
        for index, line in enumerate(decode(body, type=list[_Line])):
            id, clock = f"{key[_LANE_AND_PLACE.size :].hex()}{index:03x}", line.time - line.ahead
            expires = (clock + line.lifetime) / 1e6 if line.lifetime else None
            named = self._names[origin], f"{start}{line.time:016x}{id}", id, line.payload
            yield Record(*named, clock / 1e6, expires, bool(header.lane & 1)), (era, line.time), line.former

    def _log(self) -> Iterator[Logged]:
        urgent_imports = {
            number
            for key, data in self._rows.scan(_IMPORTED)
            if decode(key[:-8])[1]
            for number, _ in decode(data)
        }
        for last, entry in self._entries():
            if isinstance(entry, _EventEntry):
                yield Logged(last, entry.count, entry.event, last in urgent_imports)
                continue
            newest = entry.newest
            is_foreign = (
                entry.ref[0] < self._joined[self._me] or self._keys[entry.lane >> 1] not in self._roster
            )
            for number, (record, stamp, former) in enumerate(self._lines(entry.key), last - entry.count + 1):
                origin, version, id, payload, time, expires, urgent = record
                if is_foreign or (former and self._had(origin, urgent, former)):
                    yield Logged(number, 1, record.replayed(), urgent)
                else:
                    event = Delivery(0, origin, id, payload, stamp < newest, version, time, expires)
                    yield Logged(number, 1, event, urgent)
                newest = max(newest, stamp)

    def _had(self, origin: str, urgent: bool, former: bytes) -> bool:
        """Whether the member may have delivered a broadcast before an earlier upgrade sent it again."""
        digest = sha256(origin.encode() + b"\0" + former[:TAG_BYTES]).digest()
        marks = self._rows.get(_IMPORTED_IDS + bytes([digest[0], digest[1] >> 4])) or b""
        return digest[2:10] in marks or former <= self._pruned_ids.get((origin, urgent), b"")

    def _unconfirmed(self) -> Iterator[Record]:
        """Without those that the member had given up, of which it has told its program."""
        for table in _UNSTABLE, _STABLE:
            for key, data in self._rows.scan(table):
                if decode(data)[4:5] != [True]:
                    yield from (record for record, _, _ in self._lines(key))

    def _undelivered(self) -> Iterator[Record]:
        for key, data in self._rows.scan(_BATCH):
            batch = decode(data, type=_Batch)
            if batch.held and not batch.entry and batch.header.certificate >= self._stored[-1].closed_before:
                yield from (record for record, _, _ in self._lines(key))

    def _spans(self, last: int) -> Iterator[tuple[int, Span]]:
        """A series doubted places in lanes. Its spans doubt all up to the last event at such a place."""
        batches: dict[_Kind, list[tuple[Place, int]]] = defaultdict(list)
        for number, entry in self._entries():
            if isinstance(entry, _BatchEntry) and (header := self._header(entry.key)):
                kind = _Kind(entry.lane, header.run, header.informed, entry.stray)
                batches[kind].append((entry.ref[:3], number))
        latest = {}  # for each count of a kind's lowest batches, the last event among them
        for kind, found in batches.items():
            found.sort()
            latest[kind] = list(accumulate((number for _, number in found), max, initial=0))
        lost_keys = self._rows.note("lost keys", 0)

        def last_doubted(doubt: _Doubt, kind: _Kind) -> int:
            count = bisect_left(batches[kind], 1, key=lambda each: not doubt.covers(kind, each[0], lost_keys))
            return latest[kind][count]

        runs = {run.end: run for run in (decode(data, type=_Run) for _, data in self._rows.scan(_RUN))}
        for end, run in runs.items():
            tail = run
            while tail.next is not None:
                tail = runs[tail.next]
            doubted = max([tail.doubt.through, *(last_doubted(tail.doubt, kind) for kind in batches)])
            yield end, Span(run.before, max(run.before, min(run.last, last)), run.offset, doubted, run.next)
