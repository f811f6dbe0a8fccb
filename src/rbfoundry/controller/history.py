"""What a controller keeps across restarts: its delivery log, each stream's progress and its own broadcasts.

Knows nothing of peers or of the protocol. Changes become durable by `commit` and then `sync`.

The database is committed only a few times a second. In between, new entries and broadcasts wait in memory and
are saved in the redo file, and notes just wait. Any other change makes the next commit a full one.
"""

import os
import secrets
import sqlite3
import time
from collections.abc import Iterator
from contextlib import ExitStack
from enum import IntEnum
from operator import itemgetter
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec

from rbfoundry.controller.redo import Redo
from rbfoundry.controller.wire import encode
from rbfoundry.core.errors import InputError

Note = TypeVar("Note")

_PRAGMAS = """
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA page_size = 2048;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
PRAGMA wal_autocheckpoint = 1024;
PRAGMA journal_size_limit = 33554432;
"""
# Each takes the file from one format to the next.
_MIGRATIONS = (
    """
CREATE TABLE notes (key TEXT PRIMARY KEY, value BLOB) WITHOUT ROWID;
CREATE TABLE streams (row INTEGER PRIMARY KEY, id BLOB UNIQUE, name BLOB, origin TEXT, count INT, floor INT);
CREATE TABLE log (
    position INTEGER PRIMARY KEY, stream INT, seq INT, kind INT, origin TEXT, tag BLOB, payload BLOB
);
CREATE INDEX log_by_instance ON log (stream, seq);
CREATE INDEX log_by_tag ON log (origin, tag);
CREATE TABLE outgoing (tag BLOB PRIMARY KEY, payload BLOB);
""",
    """
CREATE TABLE held (stream INT, seq INT, by_protocol INT, value BLOB, PRIMARY KEY (stream, seq));
CREATE INDEX log_unsure ON log (kind) WHERE kind = 5;
""",
)
_ENTRY_OVERHEAD = 128
_FULL_COMMIT_SECONDS = 0.25
_PRUNE_BYTES = 256 << 10  # at a time
_sync_data = getattr(os, "fdatasync", os.fsync)


class Kind(IntEnum):
    DELIVERY = 0
    LATE = 1  # a delivery that a later broadcast of its origin has overtaken
    REPLAYED = 2  # an earlier life of this node may have delivered it
    REPEAT = 3  # an alarm that another stream has delivered here already
    MISSED = 4  # its payload is how many entries of the stream were skipped
    UNSURE = 5  # a delivery if the program's position shows that the disk is current, and else replayed


Entry = tuple[int, int, str, bytes, bytes]  # position, kind, origin, tag, payload


class StreamRow(NamedTuple):
    row: int
    name: bytes
    taken: int  # how many of its instances are delivered or held
    delivered: int  # how many are in the log, or were
    floor: int  # the first that still is


_LogRow = tuple[int, int, int, int, str, bytes, bytes]  # position, stream, seq, kind, origin, tag, payload
_OutgoingRow = tuple[bytes, bytes]  # tag, payload
_ENTRY_OF_ROW = itemgetter(0, 3, 4, 5, 6)
_decode_record = msgspec.msgpack.Decoder(tuple[list[_LogRow], list[_OutgoingRow]]).decode


class History:
    def __init__(self, folder: Path) -> None:
        self.dirty = False  # something waits for a commit
        self.commits = 0
        # What the database lacks.
        self._entries: list[_LogRow] = []
        self._counts: dict[int, int] = {}
        self._outgoing: list[_OutgoingRow] = []
        self._dropped = b""  # the last tag of the outgoing ones that are confirmed
        self._notes: dict[str, bytes] = {}
        self._record: tuple[list[_LogRow], list[_OutgoingRow]] = [], []  # what the redo file lacks too
        self._hurried, self._full_commit_at = True, 0.0
        path = folder / "history.db"
        try:
            folder.mkdir(parents=True, exist_ok=True, mode=0o700)
            with ExitStack() as files:
                self._open(path, files)
                self._files = files.pop_all()
        except (OSError, sqlite3.Error) as error:
            if "locked" in str(error):
                raise InputError(f"{folder}: another controller is running on this folder") from None
            raise InputError(f"{path}: cannot open a controller's history there: {error}") from None

    def _open(self, path: Path, files: ExitStack) -> None:
        self._db = sqlite3.connect(path, timeout=0)
        files.callback(self._db.close)
        self._db.executescript(_PRAGMAS)
        (version,) = self._db.execute("PRAGMA user_version").fetchone()
        if not 0 <= version <= len(_MIGRATIONS):
            raise InputError(f"{path}: the format version is {version}: expected 1 to {len(_MIGRATIONS)}")
        if steps := "".join(_MIGRATIONS[version:]):
            self._db.executescript(f"BEGIN; {steps} PRAGMA user_version = {len(_MIGRATIONS)}; COMMIT;")
        # A commit only writes to SQLite's log. Syncing that file here lets a thread do the waiting.
        self._unsynced = self._wal = os.open(f"{path}-wal", os.O_RDONLY)
        files.callback(os.close, self._wal)
        self._redo = Redo(Path(f"{path}-redo"))
        files.callback(self._redo.close)
        for entries, outgoing in map(_decode_record, self._redo.records(self.note("round", int, 0))):
            self._entries += entries
            self._outgoing += outgoing
            self._counts |= {row: seq + 1 for _, row, seq, *_ in entries}
        self.position: int = self._read("SELECT coalesce(max(position), 0) FROM log").fetchone()[0]
        query = f"SELECT coalesce(sum(length(payload) + {_ENTRY_OVERHEAD}), 0) FROM log"
        self._bytes: int = self._db.execute(query).fetchone()[0]
        self._pruned = self.note("pruned", dict[str, bytes], {})  # each origin's highest tag that is gone
        for folder in (path.parent, path.parent.parent):
            descriptor = os.open(folder, os.O_RDONLY)
            os.fsync(descriptor)
            os.close(descriptor)

    def tick(self, now: float) -> None:
        if now >= self._full_commit_at and (self._notes or self._entries or self._db.in_transaction):
            self.hurry()

    def hurry(self) -> None:
        """Make the next commit a full one."""
        self.dirty = self._hurried = True

    def commit(self) -> None:
        """Not while a `sync` is under way."""
        if self._hurried or not self._redo.append(encode(self._record)):
            self._commit_fully()
        else:
            self._record, self._unsynced = ([], []), self._redo.descriptor
        self.dirty = False
        self.commits += 1

    def sync(self) -> None:
        """Make every commit so far durable. This alone may be called from another thread."""
        _sync_data(self._unsynced)

    def sync_now(self) -> None:
        """Make every change so far durable, out of turn: `dirty` stays as it is."""
        self._commit_fully()
        self.sync()

    def close(self) -> None:
        """Drops what was not committed."""
        self._files.close()

    def _commit_fully(self) -> None:
        round_ = secrets.randbits(63)
        self.set_note("round", round_)
        self._write()
        self._db.commit()
        self._redo.begin(round_)
        self._record, self._unsynced = ([], []), self._wal
        self._hurried, self._full_commit_at = False, time.monotonic() + _FULL_COMMIT_SECONDS

    def _write(self) -> None:
        db = self._db
        if self._entries:
            db.executemany("INSERT INTO log VALUES (?, ?, ?, ?, ?, ?, ?)", self._entries)
        if self._counts:
            db.executemany("UPDATE streams SET count = max(count, ?2) WHERE row = ?1", self._counts.items())
        if self._dropped:
            db.execute("DELETE FROM outgoing WHERE tag <= ?", (self._dropped,))
        if outgoing := [row for row in self._outgoing if row[0] > self._dropped]:
            db.executemany("INSERT INTO outgoing VALUES (?, ?)", outgoing)
        if self._notes:
            db.executemany("INSERT OR REPLACE INTO notes VALUES (?, ?)", self._notes.items())
        self._entries, self._counts, self._outgoing, self._dropped, self._notes = [], {}, [], b"", {}

    def _read(self, query: str, *arguments: object) -> sqlite3.Cursor:
        self._write()
        return self._db.execute(query, arguments)

    def _change(self, query: str, *arguments: object) -> sqlite3.Cursor:
        self.hurry()
        return self._read(query, *arguments)

    def note(self, key: str, kind: type[Note], default: Note) -> Note:
        row = self._read("SELECT value FROM notes WHERE key = ?", key).fetchone()
        return msgspec.msgpack.decode(row[0], type=kind) if row else default

    def set_note(self, key: str, value: object) -> None:
        """It is saved with the next full commit."""
        self._notes[key] = encode(value)

    def stream(self, stream_id: bytes) -> StreamRow | None:
        delivered = "coalesce((SELECT min(seq) FROM held WHERE stream = row), count)"
        query = f"SELECT row, name, count, {delivered}, floor FROM streams WHERE id = ?"
        row = self._read(query, stream_id).fetchone()
        return StreamRow(*row) if row else None

    def streams_after(self, row: int, limit: int) -> list[tuple[int, bytes, str, int]]:
        """(row, id, origin, count) of the streams that first delivered after the one in `row`."""
        return self._read(
            "SELECT row, id, origin, count FROM streams WHERE row > ? LIMIT ?", row, limit
        ).fetchall()

    def add_stream(self, stream_id: bytes, name: bytes, origin: str) -> int:
        return (
            self._change(
                "INSERT INTO streams VALUES (NULL, ?, ?, ?, 0, 0)", stream_id, name, origin
            ).lastrowid
            or 0
        )

    def set_floor(self, row: int, floor: int) -> bytes:
        query = "UPDATE streams SET floor = max(floor, ?) WHERE row = ? RETURNING id"
        return bytes(self._change(query, floor, row).fetchall()[0][0])

    def append(self, row: int, seq: int, kind: Kind, origin: str, tag: bytes, payload: bytes) -> None:
        self.position += 1
        entry = self.position, row, seq, int(kind), origin, tag, payload
        self._entries.append(entry)
        self._record[0].append(entry)
        self._bytes += len(payload) + _ENTRY_OVERHEAD
        self.dirty = True

    def set_taken(self, row: int, count: int) -> None:
        """It is saved with the entry, or the held value, that has made it so."""
        self._counts[row] = count

    def give_up_unsure(self) -> None:
        query = f"UPDATE log SET kind = {Kind.REPLAYED} WHERE kind = {Kind.UNSURE}"
        self._change(query)

    def hold(self, row: int, seq: int, by_protocol: bool, value: bytes) -> None:
        self._change("INSERT INTO held VALUES (?, ?, ?, ?)", row, seq, by_protocol, value)

    def held_by_protocol(self, row: int, seq: int) -> bool:
        query = "SELECT by_protocol FROM held WHERE stream = ? AND seq = ?"
        return bool(self._db.execute(query, (row, seq)).fetchone()[0])

    def release(self, row: int, seq: int) -> bytes:
        query = "DELETE FROM held WHERE stream = ? AND seq = ? RETURNING value"
        return bytes(self._change(query, row, seq).fetchall()[0][0])

    def held_bytes(self) -> list[tuple[str, int]]:
        """By origin."""
        query = "SELECT origin, sum(length(value)) FROM held JOIN streams ON stream = row GROUP BY origin"
        return self._read(query).fetchall()

    def highest_tag(self, origin: str) -> bytes:
        (kept,) = self._read("SELECT max(tag) FROM log WHERE origin = ?", origin).fetchone()
        return max(kept or b"", self._pruned.get(origin, b""))

    def latest(self, origin: str) -> tuple[bytes, bytes]:
        """The stream's id and the tag of its last entry that was neither late nor a repeat."""
        kinds = Kind.DELIVERY, Kind.REPLAYED, Kind.UNSURE
        stream = "(SELECT id FROM streams WHERE row = stream)"
        query = (
            f"SELECT {stream}, tag FROM log WHERE +origin = ? AND +kind IN (?, ?, ?) ORDER BY position DESC"
        )
        return self._read(f"{query} LIMIT 1", origin, *kinds).fetchone() or (b"", b"")

    def may_have_pruned(self, origin: str, tag: bytes) -> bool:
        return tag <= self._pruned.get(origin, b"")

    def holds(self, origin: str, tag: bytes, payload: bytes) -> bool:
        query = "SELECT 1 FROM log WHERE origin = ? AND tag = ? AND payload = ? LIMIT 1"
        return self._read(query, origin, tag, payload).fetchone() is not None

    def values(self, row: int, start: int, stop: int) -> Iterator[tuple[int, bytes]]:
        """Delivered or held."""
        among = "WHERE stream = ? AND seq >= ? AND seq < ? ORDER BY seq"
        for seq, tag, payload in self._read(f"SELECT seq, tag, payload FROM log {among}", row, start, stop):
            yield seq, tag + payload
        yield from self._read(f"SELECT seq, value FROM held {among}", row, start, stop)

    def entries(self, after: int, upto: int) -> Iterator[Entry]:
        written = self.position - len(self._entries)
        if after < written:
            query = (
                "SELECT position, kind, origin, tag, payload FROM log WHERE position > ? AND position <= ?"
            )
            return self._db.execute(query, (after, upto))
        return map(_ENTRY_OF_ROW, self._entries[after - written : upto - written])

    def prune(self, keep_bytes: int, keep_from: int) -> dict[bytes, int]:
        """Drop some of the oldest entries if the log is too large. Returns the streams' new floors."""
        if self._bytes <= keep_bytes:
            return {}
        query = "SELECT position, stream, seq, origin, tag, length(payload) FROM log WHERE position < ?"
        floors, last, target = {}, 0, keep_bytes - min(_PRUNE_BYTES, keep_bytes // 8)
        for position, row, seq, origin, tag, size in self._read(query, keep_from):
            self._bytes -= size + _ENTRY_OVERHEAD
            floors[row], last = seq + 1, position
            self._pruned[origin] = max(tag, self._pruned.get(origin, b""))
            if self._bytes <= target:
                break
        if floors:
            self.set_note("pruned", self._pruned)
            self._change("DELETE FROM log WHERE position <= ?", last)
        return {self.set_floor(row, floor): floor for row, floor in floors.items()}

    def outgoing(self) -> list[bytes]:
        return [
            tag + payload for tag, payload in self._read("SELECT tag, payload FROM outgoing ORDER BY tag")
        ]

    def add_outgoing(self, tag: bytes, payload: bytes) -> None:
        self._outgoing.append((tag, payload))
        self._record[1].append((tag, payload))
        self.dirty = True

    def drop_outgoing(self, upto: bytes) -> None:
        self._dropped = upto
