"""The saved verdicts in order: how they are kept in rows, and which of them a reader gets.

A row holds one parcel's content as it came, under the position of its last saved verdict.
"""

from collections.abc import Iterator
from typing import cast

import msgspec
from msgspec.structs import replace

from rbfoundry.catalog.commands import Doubts, Page, ReadVerdicts
from rbfoundry.catalog.records import Record, VerdictRecord, decode, encode, size_of
from rbfoundry.catalog.tables import Tables, place
from rbfoundry.catalog.verdicts.disputes import MAX_LISTED, is_disputed, latest_alarms
from rbfoundry.catalog.verdicts.parcels import unwrap
from rbfoundry.core.errors import InputError
from rbfoundry.ledger.application import Store

MAX_PAGE = 2048
MAX_PAGE_BYTES = 4 << 20
_PREFIX = b"v/"
_FORMAT = b"\x03"


class Row(Record, frozen=True, gc=False):
    """The verdicts at positions from `first` up to `end`. `unsaved` are the parcel's places that got none.

    `later` holds the positions of the verdicts whose key already had one.
    """

    first: int
    end: int
    worker: str
    content: bytes
    unsaved: list[int]
    later: list[int]

    def verdicts(self) -> list[VerdictRecord]:
        return unwrap(self.content, self.unsaved)


_decode_row = msgspec.msgpack.Decoder(Row).decode
_decode_format_2 = msgspec.msgpack.Decoder(tuple[int, list[msgspec.Raw], str, list[int]]).decode


def append(tables: Tables, row: Row) -> None:
    cast(Store, tables.reader).put(
        _PREFIX + place(row.end - 1).encode(), _FORMAT + msgspec.msgpack.encode(row)
    )


def rows(tables: Tables, start: int) -> Iterator[Row]:
    """The rows from the one that holds position `start`."""
    for key, data in tables.reader.scan(_PREFIX, start=_PREFIX + place(start).encode()):
        if data.startswith(_FORMAT):
            yield _decode_row(memoryview(data)[1:])
        else:
            yield _earlier_row(int(key.removeprefix(_PREFIX), 16), data)


def _earlier_row(last: int, data: bytes) -> Row:
    """Saved verdicts are never rewritten, so the oldest rows still hold one verdict, or a plain list."""
    if data[0] == 1:
        verdict, worker, is_later = decode(data, tuple[msgspec.Raw, str, bool])
        first, verdicts, later = last, [verdict], [last] * is_later
    else:
        first, verdicts, worker, later = _decode_format_2(memoryview(data)[1:])
    return Row(first, last + 1, worker, encode(verdicts), [], later)


def saved_at(tables: Tables, position: int) -> tuple[VerdictRecord, str]:
    """A verdict, and the worker that saved it."""
    row = next(rows(tables, position), None)
    if row is None or position < row.first:
        raise KeyError(position)
    return row.verdicts()[position - row.first], row.worker


def read(tables: Tables, query: ReadVerdicts) -> Page:
    if query.start < 0 or query.limit < 0:
        raise InputError(f"{query.limit} verdicts from position {query.start}: expected neither below 0")
    stop, size = query.start + min(query.limit, MAX_PAGE), 0
    kept, following = [], query.start
    for row in rows(tables, query.start):
        for position, verdict in enumerate(row.verdicts(), row.first):
            size += size_of(verdict.source, verdict.plan) + len(verdict.body) + len(verdict.note or b"")
            wanted = query.start <= position < stop and _stands(tables, verdict)
            if wanted and (query.keep == "trusted" or _teaches(tables, verdict, position, row)):
                kept.append((position, verdict))
        following = min(row.end, stop)
        if following == stop or size > MAX_PAGE_BYTES:
            break
    return Page(kept, query.start, following, tables.counts.verdicts, tables.meta.lineage)


def doubts(tables: Tables, since: str) -> Doubts:
    """Each alarm is one generation. The ledger does not know which passes a re-checker's build has seen."""
    meta, verdicts, builds, size = tables.meta, [], [], 0
    unbounded = Doubts(since, meta.lineage, True)
    recent = range(min(meta.generation, MAX_LISTED) + 1)
    count = next((ago for ago in recent if meta.lineage_in(meta.generation - ago) == since), None)
    if count is None or count > tables.counts.alarms:
        return unbounded
    for alarm in latest_alarms(tables, count, None):
        builds += [] if alarm.key else [alarm.evidence["build"]]
        for entry in tables.keys.get(alarm.key or "") or ():
            verdict, _ = saved_at(tables, entry.position)
            verdicts.append((entry.position, replace(verdict, source="", body=b"", plan=None)))
            if (size := size + len(verdict.note or b"")) > MAX_PAGE_BYTES:
                return unbounded
    if builds and any(tables.builds[build].rechecks for build in meta.withdrawn):
        return unbounded
    return Doubts(since, meta.lineage, False, tuple(verdicts), tuple(builds))


def _stands(tables: Tables, verdict: VerdictRecord) -> bool:
    return (
        verdict.outcome != "inconclusive"
        and verdict.build not in tables.meta.withdrawn
        and not is_disputed(tables, verdict.key)
    )


def _teaches(tables: Tables, verdict: VerdictRecord, position: int, row: Row) -> bool:
    """Of the search's own verdicts for a key, the learner gets the first that stands.

    A pass goes by the re-check that came with it. A later one would change pages that have been read.
    """
    if verdict.outcome == "verified" and (withdrawn := tables.meta.withdrawn):
        own = (one.build for one in tables.rechecks.get(verdict.key) or () if one.checker == verdict.build)
        if next(own, None) in withdrawn:
            return False
    if verdict.note is None or position not in row.later:
        return verdict.note is not None
    return not any(
        entry.position < position
        and entry.discovered
        and entry.outcome != "inconclusive"
        and entry.build not in tables.meta.withdrawn
        for entry in tables.keys[verdict.key]
    )
