"""What a data folder of a release before 0.6.0 holds, whichever format it has."""

import struct
import zlib
from collections.abc import Callable, Iterator, Sequence
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

from rbfoundry.controller.events import Delivery, Missed, Replayed

TAG_BYTES = 24  # every id began with the time of acceptance, the origin's run, and a number in that run

_INLINE_BYTES = 512
_HASH_BYTES = 20
_LAST_TIME = (1 << 63) - 1
_REDO_HEADER = struct.Struct("!QII")  # the round, the record's length and its checksum
_REDO_HALF = 1 << 20


class Damaged(Exception):
    """The folder does not hold what was written to it."""


class Broadcast(NamedTuple):
    entry: int  # its number in the log
    origin: str
    id: str
    version: str
    time: int  # in nanoseconds
    payload: bytes
    is_new: bool  # to a program that gives its position
    late: bool
    urgent: bool = False


class Gap(NamedTuple):
    """Broadcasts that the member had skipped."""

    entry: int
    origin: str | None
    missed: int


class Blank(NamedTuple):
    """A number that was spent on a repeat, and that no program saw."""

    entry: int


class Lineage(NamedTuple):
    """What the folder knew of its group."""

    epoch: int = 0  # the last that it ran
    key_sets: Sequence[str] = ()  # the names of the keys that it has known; none before 0.4.0
    lists_epochs: bool = True  # its release's group files name the key sets of earlier epochs too

    def leads_to(self, epoch: int, key_sets: Sequence[str]) -> bool | None:
        """Whether it ran a group that had come to that epoch with those key sets. None if it cannot tell."""
        if epoch < self.epoch:
            return False
        if set(self.key_sets) & set(key_sets):
            return True
        return False if self.key_sets and key_sets and (self.lists_epochs or epoch == self.epoch) else None


class History(NamedTuple):
    owner: tuple[str, str] | None  # the group and the member; None if it never ran
    entries: Callable[[], Iterator[Broadcast | Gap | Blank]]  # in order, without those that were pruned
    last: int  # the number of the last entry
    handled: int  # the program has finished with the entries up to this one
    offsets: list[tuple[int, int]]  # after which entry the positions lie how far above the entries' numbers
    undelivered: dict[str | None, int]  # by origin: values that still waited for their turn
    unconfirmed: list[Broadcast]  # the member's own
    lineage: Lineage = Lineage()


def events_of(history: History) -> Iterator[tuple[Delivery | Replayed | Missed, bool]]:
    """As the earlier release would give them to a program with a position, and whether each was urgent.

    No peer has the rest any more.
    """
    reached = 0
    for entry in history.entries():
        yield from _pruned(history, reached, entry.entry - 1)
        reached, position = entry.entry, position_of(history, entry.entry)
        if isinstance(entry, Gap):
            yield Missed(position, entry.origin, entry.missed), False
        elif isinstance(entry, Broadcast):
            named, time = (position, entry.origin, entry.id, entry.payload), entry.time / 1e9
            if entry.is_new:
                yield Delivery(*named, entry.late, entry.version, time), entry.urgent
            else:
                yield Replayed(*named, entry.version, time), entry.urgent
    yield from _pruned(history, reached, history.last)
    for entry_number, (origin, count) in enumerate(history.undelivered.items(), history.last + 1):
        yield Missed(position_of(history, entry_number), origin, count), False


def _pruned(history: History, after: int, last: int) -> Iterator[tuple[Missed, bool]]:
    """One event for each run of consecutive positions."""
    for stop in (
        (*(entry for entry, _ in history.offsets if after < entry < last), last) if after < last else ()
    ):
        yield Missed(position_of(history, stop), None, stop - after), False
        after = stop


def position_of(history: History, entry: int) -> int:
    return entry + next((offset for last, offset in reversed(history.offsets) if entry > last), 0)


def broadcast_of(origin: str, tag: bytes, payload: bytes, urgent: bool, time: int | None = None) -> Broadcast:
    """With the id and version that 0.4.0 and 0.5.0 would give it. The time is by default the tag's."""
    time = min(int.from_bytes(tag[:8]), _LAST_TIME) if time is None else time
    size, body = (len(payload), sha256(payload).digest()) if len(payload) > _INLINE_BYTES else (0, payload)
    named = b"%c%b\0%b%d\0%b" % (urgent, origin.encode(), tag, size, body)
    full_id = tag + sha256(named).digest()[:_HASH_BYTES]
    return Broadcast(0, origin, full_id.hex(), version_of(time, full_id), time, payload, True, False, urgent)


def version_of(time: int, full_id: bytes) -> str:
    return f"{time:016x}{full_id.hex()}"


def redo_records(database: Path, round_: int, *, strict: bool) -> Iterator[bytes]:
    """The commits of one round that the database lacks. A round begins in either half of the redo file.

    Each record was synced before the next was written, so a bad one that a good one follows is damaged, not
    torn. Only a round that no payload can have guessed may be read with `strict`, which checks that.
    """
    path, name = Path(f"{database}-redo"), round_.to_bytes(8)
    data = path.read_bytes() if path.exists() else b""
    start = offset = 0 if data.startswith(name) else _REDO_HALF
    while record := _record_at(data, offset, round_):
        offset += _REDO_HEADER.size + len(record)
        yield record
    offset = 0 if offset == start else offset
    while strict and (offset := data.find(name, offset + 1)) > 0:
        if _record_at(data, offset, round_):
            raise Damaged("a record of its redo file is bad")


def _record_at(data: bytes, offset: int, round_: int) -> bytes:
    """Empty if there is no sound record of that round."""
    if offset + _REDO_HEADER.size > len(data):
        return b""
    written_in, length, checksum = _REDO_HEADER.unpack_from(data, offset)
    record = data[offset + _REDO_HEADER.size : offset + _REDO_HEADER.size + length]
    return record if written_in == round_ and zlib.crc32(record) == checksum else b""
