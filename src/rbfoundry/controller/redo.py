"""A small file of the records that the database does not have yet. Knows nothing of what they hold.

Its two halves are written in turns, one *round* each. Blocks that are overwritten need no change to the file
system's own journal, so their sync is quick. A record counts only if its checksum is right and it is of the
round that the database names or the next, so neither a torn record nor one of an earlier round is read.
"""

import os
import struct
import zlib
from collections.abc import Iterator
from pathlib import Path

CAPACITY = 1 << 20  # of a round

_HEADER = struct.Struct("!QII")  # the round, the record's length and its checksum


class Redo:
    def __init__(self, path: Path) -> None:
        self.descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        self.round = self._offset = self._end = 0

    def close(self) -> None:
        os.close(self.descriptor)

    def records(self, round_: int) -> Iterator[bytes]:
        """It looks in both halves, since earlier versions began every round at the start of the file."""
        data = os.pread(self.descriptor, 2 * CAPACITY, 0)
        offset = 0 if data.startswith(round_.to_bytes(8)) else CAPACITY
        while offset + _HEADER.size <= len(data):
            written_in, length, checksum = _HEADER.unpack_from(data, offset)
            offset += _HEADER.size + length
            record = data[offset - length : offset]
            if written_in != round_ or not record or zlib.crc32(record) != checksum:
                return
            yield record

    def allocate(self) -> None:
        if (size := os.fstat(self.descriptor).st_size) < 2 * CAPACITY:
            os.pwrite(self.descriptor, bytes(2 * CAPACITY - size), size)
            os.fsync(self.descriptor)

    def begin(self, round_: int) -> None:
        self.round, self._offset = round_, round_ % 2 * CAPACITY
        self._end = self._offset + CAPACITY

    def append(self, record: bytes) -> bool:
        """Returns whether there was room."""
        if self._offset + _HEADER.size + len(record) > self._end:
            return False
        data = _HEADER.pack(self.round, len(record), zlib.crc32(record)) + record
        if os.pwrite(self.descriptor, data, self._offset) < len(data):
            return False
        self._offset += len(data)
        return True
