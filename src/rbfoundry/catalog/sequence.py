"""The saved verdicts in order. Owns how they are kept in rows, and no rule about what may be saved.

A row holds one parcel's content as it came, under the position of its last saved verdict.
"""

from collections.abc import Iterator
from typing import cast

import msgspec

from rbfoundry.catalog.parcels import Sealed, unwrap
from rbfoundry.catalog.records import Record, VerdictRecord, decode, encode
from rbfoundry.catalog.tables import Tables, place
from rbfoundry.ledger.application import Store

_PREFIX = b"v/"
_FORMAT = b"\x03"


class Row(Record, frozen=True, gc=False):
    """The verdicts at positions from `first` up to `end`. `unsaved` are the parcel's places that got none.

    `later` holds the positions of the verdicts whose key already had one. If the row has none of those, and
    only conclusive verdicts of the search's own, `builds` names who made them.
    """

    first: int
    end: int
    worker: str
    content: bytes
    unsaved: list[int]
    later: list[int]
    builds: list[str] | None = None

    def verdicts(self) -> list[Sealed]:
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
    """A row held one verdict in format 1, and a list of them in format 2."""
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
    return row.verdicts()[position - row.first].opened(), row.worker
