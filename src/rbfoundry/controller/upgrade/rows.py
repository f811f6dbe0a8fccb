"""Reads data folders of formats 3 and 4 (releases 0.4.0 and 0.5.0), which were ordered maps of rows.

An entry of the log pointed to a slot of a stream. The slot's value held a small payload itself, or the digest
of a large one that was stored in parts. A value in the third lane wrapped a slot of an earlier epoch.
"""

import sqlite3
import struct
from collections import Counter
from collections.abc import Iterator
from hashlib import sha256
from pathlib import Path

from msgspec.msgpack import decode

from rbfoundry.controller.upgrade.database import Rows
from rbfoundry.controller.upgrade.history import (
    TAG_BYTES,
    Blank,
    Broadcast,
    Damaged,
    Gap,
    History,
    Lineage,
    broadcast_of,
    version_of,
)

_STREAM, _VALUE, _PART, _ENTRY, _PENDING = b"s", b"v", b"b", b"l", b"p"
_NEW, _UNSURE, _REPLAYED, _MISSED, _BLANK = range(5)
_URGENT, _WRAPPED = 1, 2  # lanes
_STREAM_ID = struct.Struct("!IQB")  # epoch, generation and lane; the origin's name follows
_VALUE_HEADER_BYTES = 9
_PART_BYTES = 16 << 10


def read_rows(db: sqlite3.Connection, path: Path, version: int) -> History:
    rows = Rows(db, path, version)
    owner, undelivered = rows.note("epoch", None), Counter[str | None]()
    for stream, data in rows.scan(_STREAM):
        _, _, delivered, taken, *_ = decode(data)
        undelivered[_origin(stream)] += taken - delivered
    return History(
        owner=(owner[0], owner[1]) if owner else None,
        entries=lambda: _entries(rows),
        last=rows.note("position", 0),
        handled=rows.note("bookmark", [0])[0],
        offsets=[(entry, offset) for entry, offset in rows.note("offsets", [])],
        undelivered=+undelivered,
        unconfirmed=[_pending(owner[1], key, data) for key, data in rows.scan(_PENDING)],
        lineage=_lineage(rows, owner[2]) if owner else Lineage(),
    )


def _pending(member: str, key: bytes, data: bytes) -> Broadcast:
    time, payload, *_ = decode(data)
    return broadcast_of(member, key[1:], payload, key[0] == _URGENT, time)


def _lineage(rows: Rows, epoch: int) -> Lineage:
    """Both releases kept the group files of the epochs that they still ran, and 0.5.0 a list of all."""
    groups, rosters = [saved[0] for saved in rows.note("epochs", [])], rows.note("rosters", [])
    key_sets = tuple(dict.fromkeys(each["key_set"] for each in rosters + groups))
    return Lineage(epoch, key_sets, bool(rosters))


def _origin(stream: bytes) -> str | None:
    """None for the lane whose values wrap those of any origin."""
    return None if _STREAM_ID.unpack_from(stream)[2] == _WRAPPED else stream[_STREAM_ID.size :].decode()


def _entries(rows: Rows) -> Iterator[Broadcast | Gap | Blank]:
    replayed, unsure = rows.note("replayed", 0), rows.note("unsure", 0)
    for key, data in rows.scan(_ENTRY):
        entry, (kind, stream, slot, full_id, late) = int.from_bytes(key), decode(data)
        if kind == _BLANK:
            yield Blank(entry)
        elif kind == _MISSED:
            yield Gap(entry, _origin(stream), slot)
        else:
            origin, time, payload, urgent = _content(rows, stream, slot)
            shown_id = full_id if _STREAM_ID.unpack_from(stream)[0] else full_id[:TAG_BYTES]
            is_new = entry > replayed and (kind == _NEW or (kind == _UNSURE and entry > unsure))
            yield Broadcast(
                entry, origin, shown_id.hex(), version_of(time, full_id), time, payload, is_new, late, urgent
            )


def _content(rows: Rows, stream: bytes, slot: int) -> tuple[str, int, bytes, bool]:
    """The origin, the time, the payload, and whether it was urgent."""
    place = stream + b"\0" + slot.to_bytes(8)
    _, time, payload, size, *_ = decode((rows.get(_VALUE + place) or b"")[_VALUE_HEADER_BYTES:])
    if size:
        digest, numbers = payload, range(-(-size // _PART_BYTES))
        payload = b"".join(rows.get(_PART + place + digest + bytes([number])) or b"" for number in numbers)
        if sha256(payload).digest() != digest:
            raise Damaged("a payload does not match its digest")
    while (origin := _origin(stream)) is None:
        stream, _, value, large, *_ = decode(payload)
        _, time, body, *_ = decode(value)
        payload = large or body
    return origin, time, payload, _STREAM_ID.unpack_from(stream)[2] == _URGENT
