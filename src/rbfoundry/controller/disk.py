"""The machine's store in a data folder. Knows nothing of what the rows mean.

A commit is one record in the redo file. Only when that is full do its rows go to SQLite, so the many rows
that are deleted a moment after they were written never get there.

After a failed sync the member stops, but the page cache may go on showing bytes that the disk lacks. So a
start writes again all that the last life may have left unsynced, before anything is built on it.
"""

import os
import secrets
import sqlite3
from contextlib import ExitStack
from pathlib import Path

import msgspec

from rbfoundry.controller.machine.store import PART, PENDING
from rbfoundry.controller.machine.wire import encode
from rbfoundry.controller.migration import migrate
from rbfoundry.controller.redo import Redo
from rbfoundry.core.errors import InputError
from rbfoundry.system.durable import make_folder, sync_path

FORMAT = 3
_PRAGMAS = """
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
PRAGMA journal_size_limit = 33554432;
"""
# SQLite reads a whole row to compare its key, unless the key has an index of its own.
_SCHEMA = """
BEGIN;
CREATE TABLE small (key BLOB PRIMARY KEY, value BLOB) WITHOUT ROWID;
CREATE TABLE large (key BLOB PRIMARY KEY, value BLOB);
"""
_LARGE = frozenset(PART + PENDING)  # first bytes of keys
_ROUND = b"\0"  # the key under which the database names the redo file's round
_ABOVE = b"\xff" * 256  # any key's ending

Rows = dict[bytes, bytes | None]

_decode_record = msgspec.msgpack.Decoder(Rows).decode


def _table(key: bytes) -> str:
    return "large" if key[0] in _LARGE else "small"


class Disk:
    def __init__(self, folder: Path) -> None:
        self._recent: Rows = {}  # what the database lacks
        self._fresh: Rows = {}  # what the redo file lacks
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
        self._db = db = sqlite3.connect(path, timeout=0)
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
                self._recent = rows
                self._write()
            db.execute(f"PRAGMA user_version = {FORMAT}")
        for record in self._redo.records(int.from_bytes(self.get(_ROUND) or b"")):
            self._recent |= _decode_record(record)
        self._commit_fully()
        db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        sync_path(path.parent)
        # A commit only writes to SQLite's log. Syncing that file here lets a thread do the waiting.
        self._unsynced = self._wal = os.open(f"{path}-wal", os.O_RDONLY)
        files.callback(os.close, self._wal)
        self.sync()  # an old log that came back from before the truncation would undo the new round

    @property
    def changed(self) -> bool:
        return bool(self._fresh)

    def get(self, key: bytes) -> bytes | None:
        if key in self._recent:
            return self._recent[key]
        row = self._db.execute(f"SELECT value FROM {_table(key)} WHERE key = ?", (key,)).fetchone()
        return row[0] if row else None

    def put(self, key: bytes, value: bytes | None) -> None:
        self._recent[key] = self._fresh[key] = value

    def scan(self, prefix: bytes, start: bytes = b"", limit: int = -1) -> list[tuple[bytes, bytes]]:
        self._write()
        query = f"SELECT key, value FROM {_table(prefix)} WHERE key >= ? AND key < ? ORDER BY key LIMIT ?"
        rows = self._db.execute(query, (prefix + start, prefix + _ABOVE, limit))
        return [(key[len(prefix) :], value) for key, value in rows]

    def commit(self) -> None:
        if self._redo.append(encode(self._fresh)):
            self._fresh, self._unsynced = {}, self._redo.descriptor
        else:
            self._commit_fully()
            self._unsynced = self._wal

    def sync(self) -> None:
        os.fdatasync(self._unsynced)

    def close(self) -> None:
        self._files.close()

    def _commit_fully(self) -> None:
        round_ = 1 + secrets.randbits(63)
        self._recent[_ROUND] = round_.to_bytes(8)
        self._write()
        self._db.commit()
        self._redo.begin(round_)
        self._fresh = {}

    def _write(self) -> None:
        rows, self._recent = self._recent.items(), {}
        for table, large in ("small", False), ("large", True):
            chosen = [row for row in rows if (row[0][0] in _LARGE) is large]
            if gone := [(key,) for key, value in chosen if value is None]:
                self._db.executemany(f"DELETE FROM {table} WHERE key = ?", gone)
            if kept := [row for row in chosen if row[1] is not None]:
                self._db.executemany(f"INSERT OR REPLACE INTO {table} VALUES (?, ?)", kept)
