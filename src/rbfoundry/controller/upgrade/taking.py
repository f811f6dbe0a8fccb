"""Compares a member's log with the group's archive, and gives the log what it lacks."""

from collections import Counter
from collections.abc import Iterable, Iterator
from hashlib import sha256
from typing import NamedTuple, TypeVar

from rbfoundry.controller.events import Delivery, Missed, Replayed
from rbfoundry.controller.storage.store import Store
from rbfoundry.controller.streams.reading.log import EventEntry, Log, read_note, write_note
from rbfoundry.controller.upgrade.archive_file import ArchiveFile, Entry, Header, LeftOut, scratch_table
from rbfoundry.controller.upgrade.logs import Logged, Record

_COMMIT_BYTES = 4 << 20
_EVENT_BYTES = 256  # what an event is taken to cost besides its payload
_TALLY = "tally before the upgrade"
_AT = "FROM records WHERE origin = ? AND version = ?"

Item = TypeVar("Item", Logged, Record)
Lane = tuple[str, bool]


class Differences(NamedTuple):
    beyond: int  # the broadcasts that the archive would have, had it been made from this folder
    contradicted: int  # those to which it gives another payload


def compare(
    file: ArchiveFile, broadcasts: Iterable[Record | Delivery | Replayed], *, in_order: bool = True
) -> Differences:
    """A partial archive may lack what came before the last that it has of a lane: its folders had pruned it.

    An event does not show its lane, and is compared with the highest of its origin.
    """
    beyond = contradicted = 0
    last: dict[Lane, str] = {}
    passed = set[Lane]()
    with scratch_table("origin, version, hash, PRIMARY KEY (origin, version)") as table:
        for entry in file.entries():
            payload_hash = sha256(entry.payload).digest() if isinstance(entry, Record) else None
            table.execute("INSERT OR IGNORE INTO records VALUES (?, ?, ?)", (*_id(entry), payload_hash))
            last[entry.origin, entry.urgent] = entry.version
        for each in broadcasts:
            lanes = [(each.origin, urgent) for urgent in _urgencies(each)]
            if found := table.execute(f"SELECT hash {_AT}", _id(each)).fetchone():
                contradicted += found[0] not in (None, sha256(each.payload).digest())
                passed.update(lane for lane in lanes if in_order and last.get(lane) == each.version)
            else:
                is_older = any(each.version < last.get(lane, "") and lane not in passed for lane in lanes)
                beyond += not (is_older and file.header.is_partial)
    return Differences(beyond, contradicted)


def take(log: Log, store: Store, file: ArchiveFile) -> bool:
    """Returns whether the log had any of it. After a crash, the next call adds the rest.

    A member that has the last broadcast of a lane has delivered or reported all before it. So what is older
    than all that it keeps of the lane, it has pruned, and does not get again. A member that lacks the last of
    any lane may also lack what was gone before the archive was made, even whole lanes, and reports that.
    So does one that is not level by its tally.
    """
    header, skipped = file.header, set[str | None]()
    with scratch_table("origin, version, follows_gap, PRIMARY KEY (origin, version)") as table:
        for event, follows_gap in archived(log):
            if isinstance(event, Missed):
                skipped.add(event.origin)
            else:
                table.execute("INSERT OR IGNORE INTO records VALUES (?, ?, ?)", (*_id(event), follows_gap))

        def held(entry: Entry) -> tuple[bool] | None:
            row: tuple[bool] | None = table.execute(f"SELECT follows_gap {_AT}", _id(entry)).fetchone()
            return row

        has_last: dict[Lane, bool] = {}
        pruned_below: dict[Lane, str] = {}
        for entry in file.entries():
            lane, row = (entry.origin, entry.urgent), held(entry)
            if isinstance(entry, Record):
                has_last[lane] = row is not None
            if row and lane not in pruned_below:
                is_in_order = header.unordered is not None and entry.origin not in header.unordered
                pruned_below[lane] = entry.version * (row[0] and is_in_order and entry.origin not in skipped)

        def lacking() -> Iterator[Entry]:
            for entry in file.entries():
                if entry.version >= pruned_below.get((entry.origin, entry.urgent), "") and not held(entry):
                    yield entry

        had_any = bool(pruned_below)
        behind = sorted({origin for (origin, _), is_held in has_last.items() if not is_held})
        is_uneven = not is_level(store, header)
        lost = Counter[str | None]([*behind, None] if header.is_partial and (behind or is_uneven) else [])
        left_out = Counter[str | None](entry.origin for entry in lacking() if isinstance(entry, LeftOut))
        for origin, count in (lost | left_out).items():
            log.add_missed(origin, count, is_loss=had_any or origin in left_out)
        for record in committing((entry for entry in lacking() if isinstance(entry, Record)), store, log):
            log.add_archived(record.replayed(), log.last + 1)
    return had_any


def note_tally(store: Store, tally: int) -> None:
    write_note(store, _TALLY, tally)


def is_level(store: Store, header: Header) -> bool:
    """Whether the folder had had all the broadcasts that were gone when the archive was made."""
    return not header.is_partial or read_note(store, _TALLY, int, -1) in header.levels


def archived(log: Log) -> Iterator[tuple[Delivery | Replayed | Missed, bool]]:
    """The broadcasts from before the upgrade and each `Missed`, with whether any earlier event is gone."""
    number, follows_gap = 0, False
    while found := log.find(number + 1):
        follows_gap |= found[0] - found[1].count > number
        number, entry = found
        if isinstance(entry, EventEntry):
            yield entry.event, follows_gap
            follows_gap |= isinstance(entry.event, Missed) and entry.event.origin is None


def committing(items: Iterable[Item], store: Store, log: Log) -> Iterator[Item]:
    """Commits between the items, since the store keeps all else in memory."""
    size = 0
    for item in items:
        yield item
        size += _EVENT_BYTES + len(getattr(item.event if isinstance(item, Logged) else item, "payload", b""))
        if size > _COMMIT_BYTES:
            log.save()
            store.commit()
            size = 0


def _id(broadcast: Entry | Delivery | Replayed) -> tuple[str, str]:
    return broadcast.origin, broadcast.version


def _urgencies(broadcast: Record | Delivery | Replayed) -> tuple[bool, ...]:
    return (broadcast.urgent,) if isinstance(broadcast, Record) else (False, True)
