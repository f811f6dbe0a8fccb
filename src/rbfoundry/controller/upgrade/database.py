"""Reads an earlier release's database without changing its folder. Knows nothing of what the rows mean."""

import sqlite3
import zlib
from collections.abc import Iterator
from contextlib import closing, contextmanager
from heapq import merge
from pathlib import Path
from typing import Any

from msgspec.msgpack import decode

from rbfoundry.controller.storage.redo import MARK_BYTES, Redo
from rbfoundry.controller.upgrade.history import Damaged, redo_records

_NOTE, _LAST_RECORD = b"n", b"\0"
_LARGE = b"vbp"  # formats 3 and 4 have the rows whose keys begin so in the table "large"


@contextmanager
def read_only(path: Path) -> Iterator[sqlite3.Connection]:
    """SQLite makes two files even for a reader, which are removed again."""
    log, index = Path(f"{path}-wal"), Path(f"{path}-shm")
    had_log, had_index = log.exists(), index.exists()
    try:
        with closing(sqlite3.connect(f"{path.absolute().as_uri()}?mode=ro", uri=True, timeout=0)) as db:
            yield db
    finally:
        if not had_index:
            index.unlink(missing_ok=True)
        if not had_log and log.exists() and not log.stat().st_size:
            log.unlink()


class Rows:
    """The ordered map of formats 3 to 6: the database with its redo file laid over it."""

    def __init__(self, db: sqlite3.Connection, path: Path, version: int) -> None:
        self._db = db
        self._small, self._large = ("rows", "rows") if version > 4 else ("small", "large")
        self._redone: dict[bytes, bytes | None] = {}
        if version > 3:
            self._check()
        if last := self.get(_LAST_RECORD):
            for record in (_numbered_records if version > 4 else _records_in_rounds)(path, last):
                self._redone |= decode(record, type=dict[bytes, bytes | None])

    def _check(self) -> None:
        """Every row, since one whose key is damaged would go unseen."""
        if self._db.execute("PRAGMA integrity_check(1)").fetchall() != [("ok",)]:
            raise Damaged("its database is not sound")
        for table in {self._small, self._large}:
            query = f"SELECT CAST(key AS BLOB), CAST(value AS BLOB), sum FROM {table}"  # or may pass for text
            for key, value, checksum in self._db.execute(query):
                if zlib.crc32(value, zlib.crc32(key)) != checksum:
                    raise Damaged("a row does not match its checksum")

    def _select(self, start: bytes, stop: bytes) -> Iterator[tuple[bytes, bytes]]:
        table = self._large if start[0] in _LARGE else self._small
        query = f"SELECT key, value FROM {table} WHERE key >= ? AND key < ? ORDER BY key"
        return self._db.execute(query, (start, stop))

    def get(self, key: bytes) -> bytes | None:
        if key in self._redone:
            return self._redone[key]
        return next((value for _, value in self._select(key, key + b"\0")), None)

    def scan(self, table: bytes) -> Iterator[tuple[bytes, bytes]]:
        stored = (row for row in self._select(table, bytes([table[0] + 1])) if row[0] not in self._redone)
        redone = sorted((key, value) for key, value in self._redone.items() if key[:1] == table and value)
        return ((key[1:], value) for key, value in merge(stored, redone))

    def note(self, name: str, default: Any) -> Any:
        data = self.get(_NOTE + name.encode())
        return default if data is None else decode(data)


def _records_in_rounds(path: Path, last: bytes) -> Iterator[bytes]:
    for round_ in int.from_bytes(last), int.from_bytes(last) + 1:
        yield from redo_records(path, round_, strict=True)


def _numbered_records(path: Path, last: bytes) -> Iterator[bytes]:
    """Each record was synced before the next was written, so only the last can be torn."""
    if not (file := Path(f"{path}-redo")).exists():
        return
    with closing(Redo(file)) as redo:
        records = redo.records(last[:MARK_BYTES])
    for number in range(int.from_bytes(last[MARK_BYTES:]) + 1, max(records, default=0) + 1):
        if number not in records:
            raise Damaged("a record of its redo file is bad")
        yield records[number]
