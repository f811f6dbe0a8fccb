"""What does not fit in memory: backlogs, archived instances, streams that wait, and peers' reports.

None of it outlives the process. A node that starts again takes no part in the instances that were here.
"""

import sqlite3
from pathlib import Path

_SCHEMA = """
PRAGMA journal_mode = OFF;
PRAGMA synchronous = OFF;
PRAGMA locking_mode = EXCLUSIVE;
BEGIN;
CREATE TABLE spill (peer INTEGER, number INTEGER, frame BLOB, PRIMARY KEY (peer, number));
CREATE TABLE archive (stream BLOB, seq INTEGER, state BLOB, PRIMARY KEY (stream, seq)) WITHOUT ROWID;
CREATE TABLE blocked (stream BLOB, count INTEGER, name BLOB, PRIMARY KEY (stream, count, name)) WITHOUT ROWID;
CREATE TABLE reports (stream BLOB, peer INTEGER, count INTEGER, PRIMARY KEY (stream, peer)) WITHOUT ROWID;
"""


class Scratch:
    """One transaction that is never committed: SQLite writes pages out as its small cache fills."""

    def __init__(self, path: Path) -> None:
        self._path = path
        path.unlink(missing_ok=True)
        self._db = sqlite3.connect(path, isolation_level=None)
        self._db.executescript(_SCHEMA)
        self._blocked = 0

    def close(self) -> None:
        self._db.close()
        self._path.unlink(missing_ok=True)

    def spill(self, peer: int, number: int, frame: bytes) -> None:
        self._db.execute("INSERT INTO spill VALUES (?, ?, ?)", (peer, number, frame))

    def unspill(self, peer: int, number: int) -> bytes:
        query = "DELETE FROM spill WHERE peer = ? AND number = ? RETURNING frame"
        frame: bytes = self._db.execute(query, (peer, number)).fetchall()[0][0]
        return frame

    def drop_spill(self, peer: int) -> None:
        self._db.execute("DELETE FROM spill WHERE peer = ?", (peer,))

    def archive(self, rows: list[tuple[bytes, int, bytes]]) -> None:
        self._db.executemany("INSERT OR REPLACE INTO archive VALUES (?, ?, ?)", rows)

    def archived(self, stream: bytes, seq: int) -> bytes | None:
        row = self._db.execute(
            "SELECT state FROM archive WHERE stream = ? AND seq = ?", (stream, seq)
        ).fetchone()
        return row[0] if row else None

    def unarchive(self, stream: bytes, seq: int) -> None:
        self._db.execute("DELETE FROM archive WHERE stream = ? AND seq = ?", (stream, seq))

    def last_archived(self, stream: bytes) -> int:
        (last,) = self._db.execute("SELECT max(seq) FROM archive WHERE stream = ?", (stream,)).fetchone()
        return -1 if last is None else int(last)

    def drop_archived(self, stream: bytes, below: int) -> None:
        self._db.execute("DELETE FROM archive WHERE stream = ? AND seq < ?", (stream, below))

    def report(self, stream: bytes, peer: int, count: int) -> bool:
        """Note that `peer` has taken `count` values of `stream`. Returns whether it is its first report."""
        query = "UPDATE reports SET count = ?3 WHERE stream = ?1 AND peer = ?2"
        first = not self._db.execute(query, (stream, peer, count)).rowcount
        if first:
            self._db.execute("INSERT INTO reports VALUES (?, ?, ?)", (stream, peer, count))
        return first

    def reported(self, stream: bytes, peers: int) -> int:
        """The highest count that so many `peers` have reported."""
        query = "SELECT count FROM reports WHERE stream = ? ORDER BY count DESC LIMIT 1 OFFSET ?"
        row = self._db.execute(query, (stream, peers - 1)).fetchone()
        return row[0] if row else 0

    def block(self, name: bytes, stream: bytes, count: int) -> None:
        """Note that the stream called `name` waits until `stream` has `count` deliveries."""
        query = "INSERT OR IGNORE INTO blocked VALUES (?, ?, ?)"
        self._blocked += self._db.execute(query, (stream, count, name)).rowcount

    def unblock(self, stream: bytes, count: int) -> bytes | None:
        """The name of one stream that no longer waits for `stream`, if there is any."""
        if not self._blocked:
            return None
        query = "SELECT stream, count, name FROM blocked WHERE stream = ? AND count <= ? LIMIT 1"
        row = self._db.execute(query, (stream, count)).fetchone()
        if row is None:
            return None
        self._db.execute("DELETE FROM blocked WHERE stream = ? AND count = ? AND name = ?", row)
        self._blocked -= 1
        return bytes(row[2])
