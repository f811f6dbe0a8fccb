"""A table's rows as they were at one moment, in pieces. Unlike a snapshot, they need no disk space."""

import msgspec

from rbfoundry.ledger.storage.table import RocksTable
from rbfoundry.net.transport import Refused

PIECE_BYTES = 256 << 10


class Rows:
    def __init__(self, table: RocksTable) -> None:
        self._last = next((key for key, _ in table.scan(b"", reverse=True)), None)
        self._pairs = table.scan(b"")
        self._next = next(self._pairs, None)  # This fixes the moment.
        self._pieces = 0

    def piece(self, number: int) -> bytes:
        """Each is given once, in order. An empty one says that all rows have been given."""
        if number != self._pieces:
            raise Refused(f"piece {number} of the rows: expected {self._pieces}")
        self._pieces, size = -1, 0  # After an error, none follows.
        rows: dict[bytes, bytes] = {}
        while self._next is not None and size < PIECE_BYTES:
            key, value = self._next
            rows[key] = value
            size += len(key) + len(value)
            self._next = next(self._pairs, None)
            if self._next is None and key != self._last:
                raise Refused("the table was closed while its rows were on loan")
        self._pieces = number + 1
        return msgspec.msgpack.encode(rows) if rows else b""


def write_piece(table: RocksTable, piece: bytes) -> None:
    table.write(msgspec.msgpack.decode(piece, type=dict[bytes, bytes]))
