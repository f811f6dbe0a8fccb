"""The machine's store in a data folder. Knows nothing of what the rows mean.

A commit is one record in the redo file. When a round of that is full, a thread writes its rows to SQLite
while the next goes on, so no alarm waits for the database. By then most rows of open instances are gone.

After a failed sync the member stops, but the page cache may go on showing bytes that the disk lacks. So a
start writes again all that the last life may have left unsynced, before anything is built on it.
"""

import os
import secrets
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import msgspec

from rbfoundry.controller.machine.store import OPEN, PART, PENDING, VALUE
from rbfoundry.controller.machine.wire import encode
from rbfoundry.controller.migration import migrate
from rbfoundry.controller.redo import Redo
from rbfoundry.core.errors import InputError
from rbfoundry.system.durable import make_folder, sync_path

FORMAT = 3
_PRAGMAS = """
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA page_size = 8192;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA wal_autocheckpoint = 512;
PRAGMA cache_size = -8192;
PRAGMA journal_size_limit = 33554432;
"""
# SQLite reads a whole row to compare its key, unless the key has an index of its own.
_SCHEMA = """
BEGIN;
CREATE TABLE small (key BLOB PRIMARY KEY, value BLOB) WITHOUT ROWID;
CREATE TABLE large (key BLOB PRIMARY KEY, value BLOB);
"""
_TABLES = ["large" if first in PART + PENDING + VALUE else "small" for first in range(256)]  # by a key's byte
_BRIEF = frozenset(OPEN + PENDING)
_STATEMENT_SIZES = 1024, 256, 64, 16, 4, 1
_ROUND = b"\0"  # the key under which the database names the redo file's round
_ABOVE = b"\xff" * 256  # any key's ending

Rows = dict[bytes, bytes | None]

_decode_record = msgspec.msgpack.Decoder(Rows).decode


class Disk:
    def __init__(self, folder: Path) -> None:
        self._fresh: Rows = {}  # what the redo file lacks
        self._recent: Rows = {}  # what it has in this round, and the database lacks
        self._handed: Rows = {}  # the last round, which the thread is writing
        self._stored_brief: set[bytes] = set()  # the database's keys of open instances and pending broadcasts
        self._in_redo = True  # the last commit was small enough
        path = folder / "history.db"
        try:
            make_folder(folder, secret=True)
            with ExitStack() as files:
                self._open(path, files)
                self._files = files.pop_all()
        except (OSError, sqlite3.Error, msgspec.DecodeError) as error:
            if "locked" in str(error):
                raise InputError(f"{folder}: another controller is running on this folder") from None
            raise InputError(f"{path}: cannot open a controller's history there: {error}") from None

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
        if version < FORMAT:
            db.executescript(_SCHEMA)
            for rows in migrate(db, version, self._redo) if version else ():
                self._write(rows)
            db.execute(f"PRAGMA user_version = {FORMAT}")
        self._writer = files.enter_context(ThreadPoolExecutor(1))
        for table in _BRIEF:
            query = f"SELECT key FROM {_TABLES[table]} WHERE key >= ? AND key < ?"
            self._stored_brief.update(
                key for (key,) in db.execute(query, (bytes([table]), bytes([table + 1])))
            )
        named = db.execute("SELECT value FROM small WHERE key = ?", (_ROUND,)).fetchone()
        replayed: Rows = {}
        for later in (0, 1) if named else ():
            for record in self._redo.records(int.from_bytes(named[0]) + later):
                replayed |= _decode_record(record)
        self._redo.begin(1 + secrets.randbits(63))
        self._writing = self._writer.submit(self._end_round, replayed, self._redo.round)
        self._wait()
        db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        sync_path(Path(f"{path}-wal"))  # an old log that came back from before that would undo the new round
        self._redo.allocate()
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
        row = self._db.execute(f"SELECT value FROM {_TABLES[key[0]]} WHERE key = ?", (key,)).fetchone()
        return row[0] if row else None

    def put(self, key: bytes, value: bytes | None) -> None:
        self._fresh[key] = value

    def scan(self, prefix: bytes, start: bytes = b"", limit: int = -1) -> list[tuple[bytes, bytes]]:
        self._wait()
        self._write(self._recent | self._fresh)
        self._recent = {}
        query = f"SELECT key, value FROM {_TABLES[prefix[0]]} WHERE key >= ? AND key < ? ORDER BY key LIMIT ?"
        rows = self._db.execute(query, (prefix + start, prefix + _ABOVE, limit))
        return [(key[len(prefix) :], value) for key, value in rows]

    def commit(self) -> None:
        if not self._in_redo:
            self._wait()  # no record may follow a gap
        record = encode(self._fresh)
        self._recent |= self._fresh
        self._fresh, self._in_redo = {}, self._redo.append(record)
        if not self._in_redo:
            self._wait()  # the next round overwrites the last but one
            self._redo.begin(self._redo.round + 1)
            self._handed, self._recent = self._recent, {}
            self._writing = self._writer.submit(self._end_round, self._handed, self._redo.round)
            self._in_redo = self._redo.append(record)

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

    def _end_round(self, rows: Rows, next_round: int) -> None:
        self._write(rows | {_ROUND: next_round.to_bytes(8)})
        self._db.commit()

    def _write(self, rows: Rows) -> None:
        kept: dict[str, list[bytes]] = {"small": [], "large": []}  # keys and values in turn
        gone: dict[str, list[bytes]] = {"small": [], "large": []}
        for key, value in rows.items():
            table = _TABLES[key[0]]
            if value is not None:
                kept[table] += key, value
                if key[0] in _BRIEF:
                    self._stored_brief.add(key)
            elif key[0] not in _BRIEF or key in self._stored_brief:
                gone[table].append(key)
                self._stored_brief.discard(key)
        for table in kept:
            self._execute(f"DELETE FROM {table} WHERE key IN ({{}})", "?", gone[table])
            self._execute(f"INSERT OR REPLACE INTO {table} VALUES {{}}", "(?, ?)", kept[table])

    def _execute(self, statement: str, item: str, fields: list[bytes]) -> None:
        """Many items to a statement, since each one waits for the interpreter's lock. Few sizes recur."""
        start, width = 0, item.count("?")
        for count in _STATEMENT_SIZES:
            while (stop := start + count * width) <= len(fields):
                self._db.execute(statement.format(",".join([item] * count)), fields[start:stop])
                start = stop
