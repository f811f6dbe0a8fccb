"""Turns a data folder of formats 1 and 2 (versions 0.1.0 to 0.3.0) into today's rows, and mends format 3.

The old streams become streams of epoch 0. Every member converts a value to the same bytes, so one that was
behind can still fetch them from the others. Positions, ids and the program's bookmark stay as they were.

Only in epoch 0 is an id shown in its old, short form. So unconfirmed broadcasts get open slots there too.
"""

import sqlite3
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

import msgspec
from msgspec.structs import astuple, replace

from rbfoundry.controller.machine import store as tables
from rbfoundry.controller.machine.doubt import Trust
from rbfoundry.controller.machine.log import Entry, Highest, Kind, cost, seen_key
from rbfoundry.controller.machine.origin import pending_key
from rbfoundry.controller.machine.payloads import part_keys, part_rows
from rbfoundry.controller.machine.store import read_slot_key, slot_key
from rbfoundry.controller.machine.streams import VALUE_ROW, StreamRow
from rbfoundry.controller.machine.wire import (
    LAST_TIME,
    MAX_AFTER,
    ORDINARY,
    TAG,
    StreamName,
    Value,
    digest,
    encode,
    flow_of,
    read_value,
)
from rbfoundry.controller.redo import Redo

_KINDS = Kind.NEW, Kind.NEW, Kind.REPLAYED, Kind.BLANK, Kind.MISSED, Kind.UNSURE  # by their old numbers
_LATE = 1
_FIELDS = 8  # of a converted value, whose bytes must not depend on the version that converts it
_KEPT_NOTES = "epoch", "starts", "bookmark", "replayed"

Rows = dict[bytes, bytes | None]


def _stream_id(old_id: bytes, origin: str) -> bytes:
    return StreamName(0, int.from_bytes(old_id[:8]), ORDINARY, origin).id


def _value(tag: bytes, payload: bytes) -> Value:
    return Value.of(tag, min(TAG.unpack(tag)[0], LAST_TIME), payload)


class _Stream:
    def __init__(
        self, stream_id: bytes, floor: int, taken: int, after: list[tuple[bytes, int]], repeats: int
    ) -> None:
        self.id, self._after, self._repeats = stream_id, tuple(after[-MAX_AFTER:]), repeats
        self.floor, self.base, self.delivered, self.taken, self.latest = floor, taken, taken, taken, 0
        self.stable = 0

    @classmethod
    def read(cls, old_id: bytes, head: bytes, origin: str, taken: int, floor: int) -> "_Stream":
        *_, after, repeats = msgspec.msgpack.decode(head)
        after = [(_stream_id(earlier, origin), count) for earlier, count in after]
        return cls(_stream_id(old_id, origin), floor, taken, after, repeats)

    def rows(
        self, slot: int, tag: bytes, payload: bytes, position: int, has_entry: bool
    ) -> tuple[Value, Rows]:
        value = replace(_value(tag, payload), repeat=slot < self._repeats, after=() if slot else self._after)
        self.latest = max(self.latest, value.time)
        row = VALUE_ROW.pack(position, has_entry) + encode(astuple(value)[:_FIELDS])
        return value, {slot_key(tables.VALUE, self.id, slot): row, **part_rows(self.id, slot, value, payload)}


def migrate(db: sqlite3.Connection, version: int, redo: Redo) -> Iterator[Rows]:
    """Yields the new rows, and then drops the old tables, all inside the caller's transaction."""
    saved = dict(db.execute("SELECT key, value FROM notes"))
    notes: dict[str, Any] = {key: msgspec.msgpack.decode(value) for key, value in saved.items()}
    for entries, outgoing in map(msgspec.msgpack.decode, redo.records(notes.get("round", 0))):
        db.executemany("INSERT INTO log VALUES (?, ?, ?, ?, ?, ?, ?)", entries)
        counts = [(row, slot + 1) for _, row, slot, *_ in entries]
        db.executemany("UPDATE streams SET count = max(count, ?2) WHERE row = ?1", counts)
        db.executemany("INSERT INTO outgoing VALUES (?, ?)", outgoing)
    streams, stable = dict[int, _Stream](), dict(notes.get("after", []))
    for row, old_id, *rest in db.execute("SELECT * FROM streams"):
        streams[row] = _Stream.read(old_id, *rest)
        streams[row].stable = stable.get(old_id, 0)
    member = notes["epoch"][1] if "epoch" in notes else ""
    own = [each for each in streams.values() if StreamName.read(each.id).origin == member]
    unplaced = {tag for tag, _ in db.execute("SELECT * FROM outgoing")}
    highest: defaultdict[bytes, Highest] = defaultdict(Highest)
    for origin, tag in notes.get("pruned", {}).items():
        highest[flow_of(_stream_id(b"", origin))] = Highest(id=tag + b"\xff" * 32, pruned=tag + b"\xff" * 32)

    position = 0
    for position, row, slot, kind, _, tag, payload in db.execute("SELECT * FROM log ORDER BY position"):
        yield _entry(streams[row], highest, position, slot, kind, tag, payload)
        if tag in unplaced and streams[row] in own:
            unplaced.remove(tag)
            streams[row].base = min(streams[row].base, slot)
    for row, slot, _, held in db.execute("SELECT * FROM held ORDER BY seq") if version > 1 else ():
        streams[row].delivered = min(streams[row].delivered, slot)
        yield streams[row].rows(slot, held[: TAG.size], held[TAG.size :], position, False)[1]
        unplaced -= {held[: TAG.size]} if streams[row] in own else set()
    own.sort(key=lambda each: each.latest)
    after = [(each.id, each.taken) for each in own if each.taken]
    last = _Stream(_stream_id(digest(b"".join(sorted(unplaced))), member), 0, 0, after, len(unplaced))
    for tag, payload in db.execute("SELECT * FROM outgoing ORDER BY 1"):
        yield {pending_key(ORDINARY, tag): encode((_value(tag, payload).time, payload, False))}
        if tag in unplaced:
            yield last.rows(last.taken, tag, payload, position, False)[1]
            last.taken += 1

    for each in [*streams.values(), *[last] * bool(last.taken)]:
        counts_now = each.floor, min(each.base, each.delivered), each.delivered, each.taken, each.stable
        yield {tables.STREAM + each.id: encode(StreamRow(*counts_now, each.latest, 0))}
    yield {tables.FLOW + flow: encode(marks) for flow, marks in highest.items()}
    yield {tables.NOTE + key.encode(): saved[key] for key in _KEPT_NOTES if key in saved}
    trust = Trust([], None if notes.get("lost") else 0)
    yield {tables.NOTE + b"position": encode(position), tables.NOTE + b"trust": encode(trust)}
    for table in "notes", "streams", "log", "outgoing", "held":
        db.execute(f"DROP TABLE IF EXISTS {table}")


def mend(db: sqlite3.Connection) -> Rows:
    """Counts each stream's history anew, and drops the payloads that belong to nothing."""

    def rows(table: str, first: bytes, columns: str = "key, value") -> sqlite3.Cursor:
        query = f"SELECT {columns} FROM {table} WHERE key >= ? AND key < ?"
        return db.execute(query, (first, bytes([first[0] + 1])))

    streams = {
        key[1:]: msgspec.msgpack.decode(data, type=StreamRow) for key, data in rows("small", tables.STREAM)
    }
    sizes: Counter[bytes] = Counter()
    stray = {key for (key,) in rows("large", tables.PART, "key")}
    for key, data in rows("large", tables.VALUE):
        (stream, slot), raw = read_slot_key(key[1:]), data[VALUE_ROW.size :]
        value = read_value(raw) if raw else None
        stray.difference_update(part_keys(stream, slot, value) if value else ())
        if slot < streams[stream].base:
            sizes[stream] += cost(StreamName.read(stream), raw, value)
    for key, data in rows("small", tables.OPEN):
        for raw, *_ in msgspec.msgpack.decode(data):
            stray.difference_update(part_keys(*read_slot_key(key[1:]), read_value(raw)))
    counted = {
        tables.STREAM + stream: encode(replace(row, size=sizes[stream])) for stream, row in streams.items()
    }
    return {**dict.fromkeys(stray), **counted}


def _entry(
    stream: _Stream,
    highest: dict[bytes, Highest],
    position: int,
    slot: int,
    kind: int,
    tag: bytes,
    payload: bytes,
) -> Rows:
    key, flow = tables.ENTRY + position.to_bytes(8), flow_of(stream.id)
    if _KINDS[kind] is Kind.MISSED:
        entry = Entry(Kind.MISSED, stream.id, int(payload))
        return {key: encode(entry), slot_key(tables.VALUE, stream.id, slot): VALUE_ROW.pack(position, True)}
    value, rows = stream.rows(slot, tag, payload, position, True)
    value_id, marks = value.id(flow), highest[flow]
    marks.id, marks.version = max(marks.id, value_id), max(marks.version, (value.time, value_id))
    entry = Entry(_KINDS[kind], stream.id, slot, value_id, kind == _LATE)
    return {key: encode(entry), seen_key(flow, value_id): value.time.to_bytes(8), **rows}
