"""The saved verdicts in order. Owns how they are packed into rows, and no rule about what may be saved.

A row holds up to ROW_VERDICTS verdicts of one command, under the position of its last. They stay encoded on
their way in and on their way out to a reader, so that a replica makes few objects for each.
"""

from collections.abc import Iterator, Sequence
from typing import cast

import msgspec

from rbfoundry.catalog.records import Record, VerdictRecord, decode, encode
from rbfoundry.catalog.tables import Tables, place
from rbfoundry.ledger.application import Store

ROW_VERDICTS = 48
_PREFIX = b"v/"
_BATCHED = 2
"""The format of a row. In format 1 it held one verdict."""


class Sealed(Record, frozen=True, gc=False):
    """The same bytes as a vetted VerdictRecord, with the fields that no rule reads left alone."""

    key: str
    model: msgspec.Raw
    source: msgspec.Raw
    outcome: str
    build: str
    body: msgspec.Raw
    note: bytes | None = None

    def opened(self) -> VerdictRecord:
        return cast(VerdictRecord, decode(encode(self), VerdictRecord))


class Row(Record, frozen=True):
    """`later` holds the positions of the verdicts whose key already had one."""

    first: int
    verdicts: Sequence[Sealed]
    worker: str
    later: Sequence[int]


_decode_row = msgspec.msgpack.Decoder(Row).decode
_SINGLE = tuple[Sealed, str, bool]


def append(tables: Tables, batch: Row) -> None:
    for skipped in range(0, len(batch.verdicts), ROW_VERDICTS):
        verdicts = batch.verdicts[skipped : skipped + ROW_VERDICTS]
        held = range(batch.first + skipped, batch.first + skipped + len(verdicts))
        row = Row(held.start, verdicts, batch.worker, [at for at in batch.later if at in held])
        data = bytes([_BATCHED]) + msgspec.msgpack.encode(row)
        cast(Store, tables.reader).put(_PREFIX + place(held[-1]).encode(), data)


def rows(tables: Tables, start: int) -> Iterator[Row]:
    """The rows from the one that holds position `start`."""
    for key, data in tables.reader.scan(_PREFIX, start=_PREFIX + place(start).encode()):
        if data[0] == _BATCHED:
            yield _decode_row(memoryview(data)[1:])
        else:
            position, (verdict, worker, later) = int(key.removeprefix(_PREFIX), 16), decode(data, _SINGLE)
            yield Row(position, [verdict], worker, [position] * later)


def saved_at(tables: Tables, position: int) -> tuple[VerdictRecord, str]:
    """A verdict, and the worker that saved it."""
    row = next(rows(tables, position), None)
    if row is None or position < row.first:
        raise KeyError(position)
    return row.verdicts[position - row.first].opened(), row.worker
