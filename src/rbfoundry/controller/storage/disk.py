"""The machine's store in a data folder. Knows nothing of what the rows mean.

A commit is one record in the redo file. When half of that is full, a thread writes its rows to SQLite while
the other half fills, so no alarm waits for the database. By then most rows of open instances are gone.

After a failed sync the member stops, but the page cache may go on showing bytes that the disk lacks. So a
start writes again all that the last run may have left unsynced, before anything is built on it.

Each row of the database has a checksum of its key and value. A damaged key could hide rows, but a search that
it misleads ends beside it, so neighbours are checked too. A member that finds damage stops, and leaves an
empty folder named `damaged`. A read that merely failed looks the same, so its next start checks every row.
Only if that fails too does it move the files in there, and begin with none. No start reads them again, so
they are deleted if the disk has too little room for the history that replaces them.

A start must write, and other programs may have filled the disk. So a file holds some room back for it.
"""

import os
import shutil
import sqlite3
import struct
import threading
import time
import zlib
from collections import defaultdict, deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from hashlib import file_digest
from pathlib import Path

import msgspec

from rbfoundry.controller.storage.redo import CAPACITY, MARK_BYTES, Redo
from rbfoundry.core.errors import InputError
from rbfoundry.system.durable import locked, make_folder, move, sync_path

FORMAT = 7
DATABASE = "history.db"

_FILES = DATABASE, f"{DATABASE}-wal", f"{DATABASE}-redo"
_DAMAGED = "damaged"
# SQLite's name, and its versions for writing, reading and the schema. Then our format, as the user's version
# and, since format 5, again as the application's id.
_FILE_HEADER = struct.Struct("!16s2xBB24xI12xI4xI")
_SQLITE = b"SQLite format 3\0"
# SQLite reads a whole row to compare its key, unless the key has an index of its own.
_TABLE = "CREATE TABLE rows (key BLOB PRIMARY KEY, value BLOB, sum INTEGER)"
_SCHEMA = f"""
PRAGMA page_size = 8192;
PRAGMA journal_mode = OFF;
PRAGMA synchronous = OFF;
PRAGMA user_version = {FORMAT};
PRAGMA application_id = {FORMAT};
{_TABLE};
"""
_PRAGMAS = """
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA wal_autocheckpoint = 512;
PRAGMA cache_size = -4096;
PRAGMA secure_delete = OFF;
PRAGMA journal_size_limit = 33554432;
"""
_STATEMENT_ROWS = 256, 64, 16, 4, 1  # SQLite before 3.32 allows 999 variables in a statement
_LOG_BYTES = 16 << 20
_TIGHT_BYTES = 4 * _LOG_BYTES  # free on the disk
_RESERVE, _RESERVE_BYTES = "room-to-start", 8 * CAPACITY  # the redo file's rows, in the log and again
_CACHED_ROWS, _CACHED_BYTES = 4096, 512
_DAMAGE = sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB
_LAST_RECORD = b"\0"  # the key of the mark and number of the last record that the database has
_TOO_LONG = bytes(CAPACITY)  # stands for a record that only the database can take, which saves a copy of it
_ABOVE = b"\xff" * 256  # any key's ending

Rows = dict[bytes, bytes | None]

_decode_record = msgspec.msgpack.Decoder(Rows).decode


class Damaged(OSError):
    """The folder does not hold what was written to it."""


class Outdated(InputError):
    """The folder is of an earlier format, and has not been touched."""


def _checksum(key: bytes, value: bytes) -> int:
    return zlib.crc32(value, zlib.crc32(key))


def format_of(database: Path) -> int | None:
    """None if its header is damaged. SQLite is not asked, as it would change a folder that is refused.

    Never call it while this process has the database open, which would lose its lock.
    """
    with database.open("rb") as file:
        header = file.read(_FILE_HEADER.size).ljust(_FILE_HEADER.size)
    kind, writing, reading, schema, version, again = _FILE_HEADER.unpack(header)
    is_sound = kind == _SQLITE and max(writing, reading) <= 2 and schema <= 4 and again in (0, version)
    return version if is_sound else None


class Disk:
    """Raises InputError if the folder cannot be used, and Damaged if opening it again would set it aside."""

    def __init__(self, folder: Path) -> None:
        self.set_aside: Path | None = None  # where this start has moved damaged files
        self._folder = folder
        self._fresh: Rows = {}  # not committed
        self._recent: Rows = {}  # committed, and not handed to the database
        self._handed: deque[tuple[Rows, Future[None]]] = deque()  # to the database's thread, oldest first
        self._unseen: defaultdict[bytes, Rows] = defaultdict(dict)  # by a search, by the key's first byte
        self._cached: Rows = {}  # read from the database or found absent, and not changed since
        self._commits = self.spare_bytes = 0
        self._must_measure = False
        self._unsynced: bytes | None = None  # the last commit's record
        self._needed: Future[None] | None = None  # what its sync must wait for
        self._syncing = threading.Lock()
        try:
            make_folder(folder, secret=True)
            with ExitStack() as files, self._naming_errors():
                # SQLite's own lock is lost when anything in this process closes a copy of its descriptor.
                files.enter_context(locked(folder))
                self._open(folder / DATABASE, files)
                self._files = files.pop_all()
        except Damaged:
            raise
        except OSError as error:
            if isinstance(error, BlockingIOError) or "database is locked" in str(error):
                raise InputError(f"{folder}: another controller is running on this folder") from None
            raise InputError(f"{folder}: cannot open a controller's history there: {error}") from None

    def _open(self, path: Path, files: ExitStack) -> None:
        if shutil.disk_usage(self._folder).free < _RESERVE_BYTES:
            (self._folder / _RESERVE).unlink(missing_ok=True)
        if (self._folder / _DAMAGED).is_dir():
            self._examine(path)
        self._drop_damaged_files()
        if not path.exists():
            _create(path)
        self._connect(path, files)
        self._writer = files.enter_context(ThreadPoolExecutor(1))
        self._save(self._replay(), 0, None)
        self._db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        sync_path(Path(f"{path}-wal"))  # an old log that came back would undo later commits
        self._redo.allocate()
        self._free_bytes()
        sync_path(self._folder)

    def _connect(self, path: Path, files: ExitStack) -> None:
        self._check_format(path)
        os.chmod(path, 0o600)  # SQLite gives its log the same mode
        self._db = sqlite3.connect(path, timeout=0, check_same_thread=False)
        files.callback(_leave_log, path)
        files.callback(self._db.close)
        self._db.text_factory = bytes  # a damaged row may pass for text
        self._db.executescript(_PRAGMAS)
        if self._db.execute("SELECT sql FROM sqlite_master").fetchall() != [(_TABLE.encode(),), (None,)]:
            raise self._damaged()
        self._redo = Redo(Path(f"{path}-redo"))
        files.callback(self._redo.close)

    def _examine(self, path: Path) -> None:
        """SQLite calls a failed read damage, so that counts only if it outlasts a plain read of the files."""
        marker = self._folder / _DAMAGED
        for _ in range(2) if path.exists() else ():
            with suppress(Damaged), ExitStack() as files, self._naming_errors():
                self._connect(path, files)
                self.check()
                return marker.rmdir()
            for name in _FILES:
                with suppress(FileNotFoundError), (self._folder / name).open("rb") as file:
                    file_digest(file, "sha256")
        return self._move_files_aside()

    def check(self) -> None:
        """Reads every row. Only before the first commit."""
        with self._naming_errors():
            if self._db.execute("PRAGMA integrity_check(1)").fetchall() != [(b"ok",)]:
                raise self._damaged()
            with closing(self._db.execute("SELECT key, value, sum FROM rows")) as rows:
                for row in rows:
                    self._checked(*row)
            self._replay()

    def _move_files_aside(self) -> None:
        for name in _FILES:
            with suppress(FileNotFoundError):
                move(self._folder / name, self._folder / _DAMAGED / name)
        self.set_aside = self._folder / f"{_DAMAGED}-{time.time_ns()}"
        move(self._folder / _DAMAGED, self.set_aside)

    def _drop_damaged_files(self) -> None:
        for folder in sorted(self._folder.glob(f"{_DAMAGED}-[0-9]*")):
            is_ours = folder.is_dir() and not folder.is_symlink()  # An operator may have packed or moved it.
            for name in _FILES if is_ours and shutil.disk_usage(self._folder).free < _TIGHT_BYTES else ():
                (folder / name).unlink(missing_ok=True)

    def _check_format(self, path: Path) -> None:
        if (version := format_of(path)) is None:
            raise self._damaged()
        if version < FORMAT:
            raise Outdated(
                f"{self._folder} was written by rbfoundry 0.7.0 or earlier, and has not been changed"
            )
        if version > FORMAT:
            raise InputError(f"{path}: the format version is {version}: expected {FORMAT}")

    def _replay(self) -> Rows:
        """Each record is synced before the next is written, so only the last can be torn."""
        rows: Rows = {}
        if last := self._read(_LAST_RECORD):
            records = self._redo.records(last[:MARK_BYTES])
            for number in range(int.from_bytes(last[MARK_BYTES:]), max(records, default=0)):
                if number + 1 not in records:
                    raise self._damaged()
                rows |= _decode_record(records[number + 1])
        return rows

    def _damaged(self) -> Damaged:
        with suppress(OSError):
            make_folder(self._folder / _DAMAGED)
        return Damaged(
            f"{self._folder} is damaged, or a read has failed. Start the member again: it will check its "
            "files, and if they are damaged, move them aside and fetch the history from its peers"
        )

    @contextmanager
    def _naming_errors(self) -> Iterator[None]:
        """SQLite's errors become OSErrors, as the rest of the disk's are."""
        try:
            yield
        except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
            code = getattr(error, "sqlite_errorcode", 0) & 0xFF
            if code in _DAMAGE or isinstance(error, UnicodeDecodeError):  # the error quotes a damaged schema
                raise self._damaged() from error
            raise OSError(f"{self._folder / DATABASE}: {error}") from error

    # The store's interface.

    @property
    def changed(self) -> bool:
        return bool(self._fresh) or self._must_measure

    def measure(self) -> None:
        """The database learns of deletions only when it is handed the commits."""
        self._must_measure = True

    def get(self, key: bytes) -> bytes | None:
        for rows in self._fresh, self._cached, self._recent:
            if key in rows:
                return rows[key]
        for rows, _ in reversed(self._handed):
            if key in rows:
                return rows[key]
        self._wait_for_database()
        with self._naming_errors():
            value = self._read(key)
        if len(self._cached) >= _CACHED_ROWS:
            self._cached = {}
        if value is None or len(value) <= _CACHED_BYTES:
            self._cached[key] = value
        return value

    def put(self, key: bytes, value: bytes | None) -> None:
        self._fresh[key] = self._unseen[key[:1]][key] = value
        self._cached.pop(key, None)

    def scan(self, prefix: bytes, start: bytes = b"", limit: int = -1) -> list[tuple[bytes, bytes]]:
        self._wait_for_database()
        with self._naming_errors():
            for table in [prefix[:1]] if prefix else list(self._unseen):
                if unseen := self._unseen.pop(table, None):
                    self._write(unseen)  # SQLite's next commit is after the store's next one
            rows = self._rows(prefix + start, prefix + _ABOVE, limit)
        return [(key[len(prefix) :], value) for key, value in rows]

    def commit(self) -> None:
        if self._unsynced is not None:
            self.sync()
        fits = sum(map(len, filter(None, self._fresh.values()))) < CAPACITY
        self._unsynced = msgspec.msgpack.encode(self._fresh) if fits else _TOO_LONG
        self._commits += 1
        self._recent |= self._fresh
        self._fresh = {}
        while self._handed and self._handed[0][1].done():
            self._handed[0][1].result()
            self._handed.popleft()
        self._needed = None
        if self._must_measure or not self._redo.has_room(self._unsynced):
            before = self._handed[-1][1] if self._handed else None
            saving = self._writer.submit(self._save, self._recent, self._commits, before)
            self._handed.append((self._recent, saving))
            self._recent, self._must_measure = {}, False
            self._unseen.clear()
            self._redo.turn()
            self._needed = before if self._redo.has_room(self._unsynced) else saving

    def sync(self) -> None:
        with self._syncing:
            if (record := self._unsynced) is not None:
                if self._needed is not None:
                    self._needed.result()
                if self._redo.has_room(record):
                    self._redo.save(self._commits, record)
                self._unsynced = None

    def close(self) -> None:
        with self._syncing:  # or it could write to whatever file gets the descriptor next
            self._unsynced = None
            self._files.close()

    # The database.

    def _wait_for_database(self) -> None:
        """Raises whatever has kept it from being written."""
        while self._handed:
            self._handed[0][1].result()
            self._handed.popleft()

    def _read(self, key: bytes) -> bytes | None:
        row = self._db.execute("SELECT key, value, sum FROM rows WHERE key = ?", (key,)).fetchone()
        if row is None:
            self._rows(key, b"", 1)
        return self._checked(*row) if row else None

    def _rows(self, start: bytes, stop: bytes, limit: int) -> list[tuple[bytes, bytes]]:
        query, found = "SELECT key, value, sum FROM rows WHERE key", []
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
        raise self._damaged()

    def _save(self, rows: Rows, last_record: int, before: Future[None] | None) -> None:
        if before is not None:
            before.result()  # no commit may follow one that failed
        with self._naming_errors():
            self._write(rows | {_LAST_RECORD: self._redo.mark + last_record.to_bytes(8)})
            self._db.commit()
            if self.spare_bytes < 2 * _RESERVE_BYTES:  # The log then begins again, and does not grow.
                self._db.execute("PRAGMA wal_checkpoint")
            [(unused,)] = self._db.execute(
                "SELECT freelist_count * page_size FROM pragma_freelist_count, pragma_page_size"
            )
        self.spare_bytes = unused + self._free_bytes()

    def _free_bytes(self) -> int:
        """SQLite's log cannot use the database's free pages, so on a full disk it takes its room in time."""
        log = self._folder / f"{DATABASE}-wal"
        self._drop_damaged_files()
        self._take_reserve()
        free = shutil.disk_usage(self._folder).free
        if free < _TIGHT_BYTES and 0 < (lacking := _LOG_BYTES - log.stat().st_size) < free - _LOG_BYTES // 2:
            with log.open("r+b") as file:
                os.posix_fallocate(file.fileno(), 0, _LOG_BYTES)
            return free - lacking
        return free

    def _take_reserve(self) -> None:
        reserve = self._folder / _RESERVE
        is_taken = reserve.exists() and reserve.stat().st_size >= _RESERVE_BYTES
        if not is_taken and shutil.disk_usage(self._folder).free >= 3 * _RESERVE_BYTES:
            with suppress(OSError):  # Another program may have been quicker.
                reserve.touch(0o600)
                with reserve.open("r+b") as file:
                    os.posix_fallocate(file.fileno(), 0, _RESERVE_BYTES)
                sync_path(reserve)

    def _write(self, rows: Rows) -> None:
        kept: list[bytes | int] = []  # keys, values and checksums in turn
        gone: list[bytes | int] = []
        for key, value in rows.items():
            if value is None:
                gone.append(key)
            else:
                kept += key, value, _checksum(key, value)
        self._execute("DELETE FROM rows WHERE key IN ({})", "?", gone)
        self._execute("INSERT OR REPLACE INTO rows VALUES {}", "(?, ?, ?)", kept)

    def _execute(self, statement: str, item: str, fields: list[bytes | int]) -> None:
        """Many items to a statement, since each one waits for the interpreter's lock. Few sizes recur."""
        start, width = 0, item.count("?")
        for count in _STATEMENT_ROWS:
            while (stop := start + count * width) <= len(fields):
                self._db.execute(statement.format(",".join([item] * count)), fields[start:stop])
                start = stop


def _leave_log(path: Path) -> None:
    """A backup with an empty log overwrites a killed run's, which SQLite would apply to the older file."""
    with suppress(OSError):
        log, owner = Path(f"{path}-wal"), path.stat()
        log.touch(0o600, exist_ok=False)
        os.chown(log, owner.st_uid, owner.st_gid, follow_symlinks=False)  # root may run a service's member


def _create(path: Path) -> None:
    """As a whole, so that every database has its format in its first bytes."""
    draft = Path(f"{path}-draft")
    for stale in draft, Path(f"{path}-wal"):
        stale.unlink(missing_ok=True)
    with closing(sqlite3.connect(draft)) as database:
        database.executescript(_SCHEMA)
    sync_path(draft)
    move(draft, path)
