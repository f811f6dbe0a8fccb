"""Reading the saved verdicts in order: which of them stand, and which the learner may count.

A row in which nothing can be amiss goes out unopened, so following the ledger costs a replica little.
"""

from rbfoundry.catalog import sequence
from rbfoundry.catalog.commands import PackedPage, PackedRow, ReadPacked, ReadVerdicts
from rbfoundry.catalog.disputes import is_disputed
from rbfoundry.catalog.parcels import Sealed, unwrapped_size
from rbfoundry.catalog.tables import Tables, place
from rbfoundry.core.errors import InputError

MAX_PAGE = 2048
MAX_PAGE_BYTES = 8 << 20


def read(tables: Tables, query: ReadVerdicts | ReadPacked) -> PackedPage:
    if query.start < 0 or query.limit < 0:
        raise InputError(f"{query.limit} verdicts from position {query.start}: expected neither below 0")
    position, stop, size = query.start, query.start + min(query.limit, MAX_PAGE), 0
    rows, disputed = [], -1
    for row in sequence.rows(tables, query.start):
        if disputed < row.first:
            disputed = _first_disputed(tables, row.first)
        sound = row.builds is not None and not any(build in tables.meta.withdrawn for build in row.builds)
        withheld = [] if sound and disputed >= row.end else _withheld(tables, row, query.keep == "feed")
        rows.append(PackedRow(row.first, row.content, row.unsaved, withheld))
        position, size = min(row.end, stop), size + unwrapped_size(row.content)
        if position == stop or size > MAX_PAGE_BYTES:
            break
    return PackedPage(rows, query.start, position, tables.counts.verdicts, tables.meta.lineage)


def _first_disputed(tables: Tables, start: int) -> int:
    """The first position from `start` that held a key when that was disputed, or else the ledger's end."""
    end = tables.counts.verdicts
    return next(tables.disputed.values(start=place(start)), end) if tables.counts.disputes else end


def _withheld(tables: Tables, row: sequence.Row, feed: bool) -> list[int]:
    return [
        position
        for position, verdict in enumerate(row.verdicts(), row.first)
        if not _stands(tables, verdict) or (feed and not _teaches(tables, verdict, position, row))
    ]


def _stands(tables: Tables, verdict: Sealed) -> bool:
    return (
        verdict.outcome != "inconclusive"
        and verdict.build not in tables.meta.withdrawn
        and not is_disputed(tables, verdict.key)
    )


def _teaches(tables: Tables, verdict: Sealed, position: int, row: sequence.Row) -> bool:
    """Of the search's own verdicts for a key, the learner gets the first that stands."""
    if verdict.note is None or position not in row.later:
        return verdict.note is not None
    return not any(
        entry.position < position
        and entry.discovered
        and entry.outcome != "inconclusive"
        and entry.build not in tables.meta.withdrawn
        for entry in tables.keys[verdict.key]
    )
