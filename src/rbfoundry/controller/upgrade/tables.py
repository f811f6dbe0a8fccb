"""Reads data folders of formats 1 and 2 (releases 0.1.0 to 0.3.0), which kept the log in a table of its own.

Those releases had no versions. Each broadcast gets the one that 0.4.0 and 0.5.0 would have given it, so that
members agree whichever releases they have been through.
"""

import sqlite3
from collections import Counter
from collections.abc import Iterator
from itertools import chain
from pathlib import Path
from typing import Any

import msgspec

from rbfoundry.controller.upgrade.history import (
    Blank,
    Broadcast,
    Gap,
    History,
    Lineage,
    broadcast_of,
    redo_records,
)

_NEW, _LATE, _REPLAYED, _REPEAT, _MISSED, _UNSURE = range(6)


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
                is_new = kind != _REPLAYED and entry > notes.get("replayed", 0)
                yield _broadcast(origin, tag, payload)._replace(
                    entry=entry, is_new=is_new, late=kind == _LATE
                )

    group, member, epoch, *_ = notes.get("epoch", ("", "", 0))
    return History(
        owner=(group, member) if member else None,
        entries=entries,
        last=redone[-1][0] if redone else last,
        handled=notes.get("bookmark", [0])[0],
        offsets=[],
        undelivered=Counter(origin for (origin,) in held),
        unconfirmed=[_broadcast(member, tag, payload) for tag, payload in sorted(map(tuple, outgoing))],
        lineage=Lineage(epoch),
    )


def _broadcast(origin: str, tag: bytes, payload: bytes) -> Broadcast:
    return broadcast_of(origin, tag, payload, urgent=False)._replace(id=tag.hex())
