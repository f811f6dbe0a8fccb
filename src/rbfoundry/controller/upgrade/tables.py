"""Reads data folders of formats 1 and 2 (releases 0.1.0 to 0.3.0), which kept the log in a table of its own.

Those releases had no versions. Each broadcast gets the one that 0.4.0 and 0.5.0 would have given it, so that
members agree whichever releases they have been through.
"""

import sqlite3
from collections import Counter
from collections.abc import Iterator
from hashlib import sha256
from itertools import chain
from pathlib import Path
from typing import Any

import msgspec

from rbfoundry.controller.machine.lineage import Lineage
from rbfoundry.controller.upgrade.history import (
    TAG_BYTES,
    Blank,
    Broadcast,
    Gap,
    History,
    redo_records,
    version_of,
)

_NEW, _LATE, _REPLAYED, _REPEAT, _MISSED, _UNSURE = range(6)
_INLINE_BYTES = 512
_HASH_BYTES = 20
_LAST_TIME = (1 << 63) - 1


def read_tables(db: sqlite3.Connection, path: Path, version: int) -> History:
    notes: dict[str, Any] = {
        key: msgspec.msgpack.decode(data) for key, data in db.execute("SELECT * FROM notes")
    }
    records = [
        msgspec.msgpack.decode(data) for data in redo_records(path, notes.get("round", 0), strict=False)
    ]
    redone = [row for rows, _ in records for row in rows]
    outgoing = chain(db.execute("SELECT * FROM outgoing"), *(rows for _, rows in records))
    (last,) = db.execute("SELECT coalesce(max(position), 0) FROM log").fetchone()
    held = db.execute("SELECT origin FROM held JOIN streams ON stream = row") if version > 1 else ()

    def entries() -> Iterator[Broadcast | Gap | Blank]:
        for entry, _, _, kind, origin, tag, payload in chain(
            db.execute("SELECT * FROM log ORDER BY 1"), redone
        ):
            if kind == _REPEAT:
                yield Blank(entry)
            elif kind == _MISSED:
                yield Gap(entry, origin, int(payload))
            else:
                time = min(int.from_bytes(tag[:8]), _LAST_TIME)
                is_new = kind != _REPLAYED and entry > notes.get("replayed", 0)
                later_version = version_of(time, _full_id(origin, tag, payload))
                yield Broadcast(entry, origin, tag.hex(), later_version, time, payload, is_new, kind == _LATE)

    pruned = notes.get("pruned", {}) if version > 1 else _pruned_bounds(db)
    return History(
        owner=(notes["epoch"][0], notes["epoch"][1]) if "epoch" in notes else None,
        entries=entries,
        last=redone[-1][0] if redone else last,
        handled=notes.get("bookmark", [0])[0],
        offsets=[],
        undelivered=Counter(origin for (origin,) in held),
        unconfirmed=[(payload, False, tag) for tag, payload in sorted(map(tuple, outgoing))],
        lineage=Lineage(notes["epoch"][2] if "epoch" in notes else 0),
        pruned=tuple(((origin, False), tag) for origin, tag in pruned.items()),
        digest=notes["epoch"][3] if "epoch" in notes else b"",
    )


def _pruned_bounds(db: sqlite3.Connection) -> dict[str, bytes]:
    """Release 0.1.0 saved only whose broadcasts it had pruned, oldest first.

    One that it kept, and that was not late, has a higher tag than those. Without one, any may be gone.
    """
    first = "SELECT min(tag) FROM log WHERE origin = ? AND kind = ?"
    return {
        origin: db.execute(first, (origin, _NEW)).fetchone()[0] or b"\xff" * TAG_BYTES
        for (origin,) in db.execute("SELECT DISTINCT origin FROM streams WHERE floor > 0")
    }


def _full_id(origin: str, tag: bytes, payload: bytes) -> bytes:
    size, body = (len(payload), sha256(payload).digest()) if len(payload) > _INLINE_BYTES else (0, payload)
    return tag + sha256(b"\0%b\0%b%d\0%b" % (origin.encode(), tag, size, body)).digest()[:_HASH_BYTES]
