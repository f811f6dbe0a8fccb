"""The machine's store in a data folder. Knows nothing of what the rows mean.

A commit is one record in the redo file. When a round of that is full, a thread writes its rows to SQLite
while the next goes on, so no alarm waits for the database. By then most rows of open instances are gone.

After a failed sync the member stops, but the page cache may go on showing bytes that the disk lacks. So a
start writes again all that the last life may have left unsynced, before anything is built on it.

Each row of the database has a checksum of its key and value. A member that reads a damaged row stops.
A damaged key could hide rows, but a search that it misleads ends beside it, so neighbours are checked too.

The row that holds keys never enters the redo file, and each of its old values is wiped from the database.
"""

import fcntl
import os
import secrets
import sqlite3
import zlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Concatenate, ParamSpec, TypeVar

import msgspec

from rbfoundry.controller.machine.store import NOTE, OPEN, PARCEL, PART, PENDING, VALUE
from rbfoundry.controller.machine.wire import Malformed, encode
from rbfoundry.controller.migration import mend, migrate
from rbfoundry.controller.redo import ADVICE, Redo
from rbfoundry.core.errors import InputError
from rbfoundry.system.durable import make_folder, sync_path

FORMAT = 4
_PRAGMAS = """
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA page_size = 8192;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA wal_autocheckpoint = 512;
PRAGMA cache_size = -8192;
PRAGMA secure_delete = FAST;
PRAGMA journal_size_limit = 33554432;
"""
# SQLite reads a whole row to compare its key, unless the key has an index of its own.
_SCHEMA = """
BEGIN;
CREATE TABLE small (key BLOB PRIMARY KEY, value BLOB, sum INTEGER) WITHOUT ROWID;
CREATE TABLE large (key BLOB PRIMARY KEY, value BLOB, sum INTEGER);
"""
_FROM_FORMAT_3 = """
BEGIN;
ALTER TABLE small ADD COLUMN sum INTEGER;
ALTER TABLE large ADD COLUMN sum INTEGER;
UPDATE small SET sum = checksum(key, value);
UPDATE large SET sum = checksum(key, value);
"""
_TABLES = [
    "large" if first in PARCEL + PART + PENDING + VALUE else "small" for first in range(256)
]  # by a key's byte
_BRIEF = frozenset(OPEN + PENDING)
_STATEMENT_SIZES = 1024, 256, 64, 16, 4, 1
_ROUND = b"\0"  # the key under which the database names the redo file's round
_SECRET = NOTE + b"epochs"
_ABOVE = b"\xff" * 256  # any key's ending

_DAMAGE = sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB

_Arguments = ParamSpec("_Arguments")
_Result = TypeVar("_Result")
Rows = dict[bytes, bytes | None]

_decode_record = msgspec.msgpack.Decoder(Rows).decode


def _checksum(key: bytes, value: bytes) -> int:
    return zlib.crc32(value, zlib.crc32(key))


def _naming_damage(
    method: Callable[Concatenate["Disk", _Arguments], _Result],
) -> Callable[Concatenate["Disk", _Arguments], _Result]:
    """SQLite's errors become OSErrors, as the rest of the disk's are."""

    def named(disk: "Disk", /, *arguments: _Arguments.args, **options: _Arguments.kwargs) -> _Result:
        try:
            return method(disk, *arguments, **options)
        except sqlite3.DatabaseError as error:
            if getattr(error, "sqlite_errorcode", 0) & 0xFF in _DAMAGE:
                raise OSError(f"{disk._folder} is damaged. {ADVICE}") from error
            raise OSError(f"{disk._folder}: {error}") from error

    return named


class Disk:
    def __init__(self, folder: Path) -> None:
        self._fresh: Rows = {}  # what the redo file lacks
        self._recent: Rows = {}  # what it has in this round, and the database lacks
        self._handed: Rows = {}  # the last round, which the thread is writing
        self._stored_brief: set[bytes] = set()  # the database's keys of open instances and pending broadcasts
        self._in_redo = True  # the last commit was small enough
        self._folder, path = folder, folder / "history.db"
        try:
            make_folder(folder, secret=True)
            with ExitStack() as files:
                # SQLite's own lock is lost when anything in this process closes a copy of its descriptor.
                files.callback(os.close, lock := os.open(folder, os.O_RDONLY))
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                self._open(path, files)
                self._files = files.pop_all()
        except (OSError, msgspec.DecodeError, Malformed) as error:
            if isinstance(error, BlockingIOError) or "locked" in str(error):
                raise InputError(f"{folder}: another controller is running on this folder") from None
            raise InputError(f"{path}: cannot open a controller's history there: {error}") from None

    @_naming_damage
    def _open(self, path: Path, files: ExitStack) -> None:
        self._db = db = sqlite3.connect(path, timeout=0, check_same_thread=False)
        files.callback(db.close)
        db.executescript(_PRAGMAS)
        (version,) = db.execute("PRAGMA user_version").fetchone()
        if not 0 <= version <= FORMAT:
            raise InputError(f"{path}: the format version is {version}: expected 1 to {FORMAT}")
        self._redo = Redo(Path(f"{path}-redo"))
        files.callback(self._redo.close)
        for suffix in "", "-wal", "-redo":  # they hold the keys of epochs that are still open
            os.chmod(f"{path}{suffix}", 0o600)
        if version < 3:
            db.executescript(_SCHEMA)
            for rows in migrate(db, version, self._redo) if version else ():
                self._write(rows)
        elif version == 3:
            db.create_function("checksum", 2, _checksum)
            db.executescript(_FROM_FORMAT_3)
        self._writer = files.enter_context(ThreadPoolExecutor(1))
        for table in _BRIEF:
            query = f"SELECT key FROM {_TABLES[table]} WHERE key >= ? AND key < ?"
            self._stored_brief.update(
                key for (key,) in db.execute(query, (bytes([table]), bytes([table + 1])))
            )
        named = self._read(_ROUND)
        replayed: Rows = {}
        for later in (0, 1) if named else ():
            for record in self._redo.records(int.from_bytes(named or b"") + later, strict=version >= 3):
                replayed |= _decode_record(record)
        self._write(replayed)
        if version < FORMAT:
            self._write(mend(db))
            db.execute(f"PRAGMA user_version = {FORMAT}")
        self._redo.begin(1 + secrets.randbits(63))
        self._writing = self._writer.submit(self._end_round, {}, self._redo.round)
        self._wait()
        self._empty_wal()
        self._redo.allocate(wipe=version < FORMAT)
        path.with_name("scratch.db").unlink(missing_ok=True)  # of formats 1 and 2, and needed by no restart
        sync_path(path.parent)

    @property
    def changed(self) -> bool:
        return bool(self._fresh)

    def get(self, key: bytes) -> bytes | None:
        for rows in self._fresh, self._recent, self._handed:
            if key in rows:
                return rows[key]
        self._wait()
        return self._read(key)

    @_naming_damage
    def _read(self, key: bytes) -> bytes | None:
        row = self._db.execute(f"SELECT * FROM {_TABLES[key[0]]} WHERE key = ?", (key,)).fetchone()
        if row is None:
            self._rows(key, b"", 1)
        return self._checked(*row) if row else None

    def _rows(self, start: bytes, stop: bytes, limit: int) -> list[tuple[bytes, bytes]]:
        query, found = f"SELECT * FROM {_TABLES[start[0]]} WHERE key", []
        for row in self._db.execute(f"{query} < ? ORDER BY key DESC LIMIT 1", (start,)).fetchall():
            self._checked(*row)
        with closing(self._db.execute(f"{query} >= ? ORDER BY key LIMIT ?", (start, limit))) as rows:
            for key, value, checksum in rows:
                self._checked(key, value, checksum)
                if key >= stop:
                    break
                found.append((key, value))
        return found

    def _checked(self, key: object, value: object, checksum: object) -> bytes:
        if isinstance(key, bytes) and isinstance(value, bytes) and _checksum(key, value) == checksum:
            return value
        raise OSError(f"{self._folder} is damaged. {ADVICE}")

    def put(self, key: bytes, value: bytes | None) -> None:
        if key != _SECRET or value != self.get(key):
            self._fresh[key] = value

    @_naming_damage
    def scan(self, prefix: bytes, start: bytes = b"", limit: int = -1) -> list[tuple[bytes, bytes]]:
        self._wait()
        self._write(self._recent | self._fresh)
        self._recent = {}
        return [
            (key[len(prefix) :], value) for key, value in self._rows(prefix + start, prefix + _ABOVE, limit)
        ]

    def commit(self) -> None:
        if not self._in_redo:
            self._wait()  # no record may follow a gap
        record, has_secret = encode(self._fresh), _SECRET in self._fresh
        self._recent |= self._fresh
        self._fresh, self._in_redo = {}, not has_secret and self._redo.append(record)
        if not self._in_redo:
            self._wait()  # the next round overwrites the last but one
            self._redo.begin(self._redo.round + 1)
            self._handed, self._recent = self._recent, {}
            self._writing = self._writer.submit(self._end_round, self._handed, self._redo.round)
            self._in_redo = not has_secret and self._redo.append(record)

    def sync(self) -> None:
        if self._in_redo:
            os.fdatasync(self._redo.descriptor)
        else:
            self._writing.result()

    def close(self) -> None:
        self._files.close()

    def _wait(self) -> None:
        """Until the database is free. Raises whatever has kept it from being written."""
        self._writing.result()
        self._handed = {}

    @_naming_damage
    def _end_round(self, rows: Rows, next_round: int) -> None:
        self._write(rows | {_ROUND: next_round.to_bytes(8)})
        self._db.commit()
        if _SECRET in rows:
            self._empty_wal()

    def _empty_wal(self) -> None:
        self._db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        sync_path(self._folder / "history.db-wal")  # an old log that came back would undo later rounds

    def _write(self, rows: Rows) -> None:
        kept: dict[str, list[bytes | int]] = {"small": [], "large": []}  # keys, values and checksums in turn
        gone: dict[str, list[bytes | int]] = {"small": [], "large": []}
        for key, value in rows.items():
            table = _TABLES[key[0]]
            if value is not None:
                kept[table] += key, value, _checksum(key, value)
                if key[0] in _BRIEF:
                    self._stored_brief.add(key)
            elif key[0] not in _BRIEF or key in self._stored_brief:
                gone[table].append(key)
                self._stored_brief.discard(key)
        if _SECRET in rows:  # FAST spares the pages that a long row has to itself
            self._db.execute("PRAGMA secure_delete = ON")
            self._db.execute("DELETE FROM small WHERE key = ?", (_SECRET,))
            self._db.execute("PRAGMA secure_delete = FAST")
        for table in kept:
            self._execute(f"DELETE FROM {table} WHERE key IN ({{}})", "?", gone[table])
            self._execute(f"INSERT OR REPLACE INTO {table} VALUES {{}}", "(?, ?, ?)", kept[table])

    def _execute(self, statement: str, item: str, fields: list[bytes | int]) -> None:
        """Many items to a statement, since each one waits for the interpreter's lock. Few sizes recur."""
        start, width = 0, item.count("?")
        for count in _STATEMENT_SIZES:
            while (stop := start + count * width) <= len(fields):
                self._db.execute(statement.format(",".join([item] * count)), fields[start:stop])
                start = stop
