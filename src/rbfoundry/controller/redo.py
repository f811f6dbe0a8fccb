"""A small file of the records that the database does not have yet. Knows nothing of what they hold.

It is written again from its start after each commit of the database. Blocks that are overwritten need no
change to the file system's own journal, so their sync is quick. A record counts only if its checksum is right
for the *round* that the database names, so neither a torn record nor one of an earlier round is read.
"""

import os
import struct
import zlib
from collections.abc import Iterator
from pathlib import Path

CAPACITY = 2 << 20

_HEADER = struct.Struct("!QII")  # the round, the record's length and its checksum


class Redo:
    def __init__(self, path: Path) -> None:
        self.descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        self._round = self._offset = 0

    def close(self) -> None:
        os.close(self.descriptor)

    def records(self, round_: int) -> Iterator[bytes]:
        data, offset = os.pread(self.descriptor, CAPACITY, 0), 0
        while offset + _HEADER.size <= len(data):
            written_in, length, checksum = _HEADER.unpack_from(data, offset)
            offset += _HEADER.size + length
            record = data[offset - length : offset]
            if written_in != round_ or not record or zlib.crc32(record) != checksum:
                return
            yield record

    def allocate(self) -> None:
        if (size := os.fstat(self.descriptor).st_size) < CAPACITY:
            os.pwrite(self.descriptor, bytes(CAPACITY - size), size)
            os.fsync(self.descriptor)

    def begin(self, round_: int) -> None:
        self._round, self._offset = round_, 0

    def append(self, record: bytes) -> bool:
        """Returns whether there was room."""
        data = _HEADER.pack(self._round, len(record), zlib.crc32(record)) + record
        if self._offset + len(data) > CAPACITY or os.pwrite(self.descriptor, data, self._offset) < len(data):
            return False
        self._offset += len(data)
        return True
