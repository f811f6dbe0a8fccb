"""The machine's store in a data folder. Knows nothing of what the rows mean.

A commit is one record in the redo file, and SQLite commits only when that is full. Lasting rows go to it a
few at a time, so that no pause is long. The rows of open instances wait until the end, when most are gone.

After a failed sync the member stops, but the page cache may go on showing bytes that the disk lacks. So a
start writes again all that the last life may have left unsynced, before anything is built on it.
"""

import os
import secrets
import sqlite3
from contextlib import ExitStack
from itertools import chain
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
PRAGMA synchronous = NORMAL;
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
_LARGE = frozenset(PART + PENDING + VALUE)  # first bytes of keys
_BRIEF = frozenset(OPEN + PENDING)
_ROWS_A_STATEMENT, _WAITING_ROWS = 64, 192
_ROUND = b"\0"  # the key under which the database names the redo file's round
_ABOVE = b"\xff" * 256  # any key's ending

Rows = dict[bytes, bytes | None]

_decode_record = msgspec.msgpack.Decoder(Rows).decode


def _table(key: bytes) -> str:
    return "large" if key[0] in _LARGE else "small"


class Disk:
    def __init__(self, folder: Path) -> None:
        self._recent: Rows = {}  # the lasting rows that the database lacks
        self._brief: Rows = {}  # and the others
        self._stored_brief: set[bytes] = set()  # the keys of those that it has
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
                self._write(rows)
            db.execute(f"PRAGMA user_version = {FORMAT}")
        for record in self._redo.records(int.from_bytes(self.get(_ROUND) or b"")):
            self._write(_decode_record(record))
        self._stored_brief = {
            bytes([table]) + key for table in _BRIEF for key, _ in self.scan(bytes([table]))
        }
        self._commit_fully()
        db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        self._redo.allocate()
        path.with_name("scratch.db").unlink(missing_ok=True)  # of formats 1 and 2, and needed by no restart
        sync_path(path.parent)
        # A commit only writes to SQLite's log. Syncing that file here lets a thread do the waiting.
        self._unsynced = self._wal = os.open(f"{path}-wal", os.O_RDONLY)
        files.callback(os.close, self._wal)
        self.sync()  # an old log that came back from before the truncation would undo the new round

    @property
    def changed(self) -> bool:
        return bool(self._fresh)

    def get(self, key: bytes) -> bytes | None:
        if key in (rows := self._brief if key[0] in _BRIEF else self._recent):
            return rows[key]
        row = self._db.execute(f"SELECT value FROM {_table(key)} WHERE key = ?", (key,)).fetchone()
        return row[0] if row else None

    def put(self, key: bytes, value: bytes | None) -> None:
        self._fresh[key] = value
        if key[0] not in _BRIEF:
            self._recent[key] = value
        elif value is not None or key in self._stored_brief:
            self._brief[key] = value
        else:
            self._brief.pop(key, None)

    def scan(self, prefix: bytes, start: bytes = b"", limit: int = -1) -> list[tuple[bytes, bytes]]:
        if prefix[0] in _BRIEF:
            self._write_brief()
        else:
            self._write(self._recent)
        query = f"SELECT key, value FROM {_table(prefix)} WHERE key >= ? AND key < ? ORDER BY key LIMIT ?"
        rows = self._db.execute(query, (prefix + start, prefix + _ABOVE, limit))
        return [(key[len(prefix) :], value) for key, value in rows]

    def commit(self) -> None:
        if self._redo.append(encode(self._fresh)):
            self._fresh, self._unsynced = {}, self._redo.descriptor
            if len(self._recent) > _WAITING_ROWS:
                self._write(self._recent)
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
        self._write(self._recent)
        self._write_brief()
        self._db.commit()
        self._redo.begin(round_)
        self._fresh = {}

    def _write_brief(self) -> None:
        for key, value in self._brief.items():
            (self._stored_brief.discard if value is None else self._stored_brief.add)(key)
        self._write(self._brief)

    def _write(self, rows: Rows) -> None:
        for table, large in ("small", False), ("large", True):
            chosen = [row for row in rows.items() if (row[0][0] in _LARGE) is large]
            if gone := [(key,) for key, value in chosen if value is None]:
                self._db.executemany(f"DELETE FROM {table} WHERE key = ?", gone)
                chosen = [row for row in chosen if row[1] is not None]
            # Many rows to a statement cost a third less than one each.
            for start in range(0, len(chosen), _ROWS_A_STATEMENT):
                some = chosen[start : start + _ROWS_A_STATEMENT]
                values = ",".join(["(?, ?)"] * len(some))
                self._db.execute(f"INSERT OR REPLACE INTO {table} VALUES {values}", [*chain(*some)])
        rows.clear()
