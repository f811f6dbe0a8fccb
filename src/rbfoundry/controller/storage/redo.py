"""A small file of the commits that the database does not have yet. Knows nothing of what they hold.

Its two halves are filled in turns. Blocks that are overwritten need no change to the file system's own
journal, so their sync is quick. Each record carries its number, and a random mark that is new at each start
and that no payload can have guessed. So neither a torn record nor a stale one is ever read.
"""

import os
import struct
import zlib
from pathlib import Path

CAPACITY = 1 << 20  # of a half
MARK_BYTES = 8

_HEADER = struct.Struct(f"!{MARK_BYTES}sQI")  # the mark, the record's number and its length
_CHECKSUM_BYTES = 4


def _checksum(header: bytes, record: bytes) -> bytes:
    return zlib.crc32(record, zlib.crc32(header)).to_bytes(_CHECKSUM_BYTES)


class Redo:
    def __init__(self, path: Path) -> None:
        self.mark = os.urandom(MARK_BYTES)
        self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        self._offset, self._end = 0, CAPACITY

    def close(self) -> None:
        os.close(self._descriptor)

    def records(self, mark: bytes) -> dict[int, bytes]:
        """The sound records with this mark, by number."""
        data, found, start = os.pread(self._descriptor, 2 * CAPACITY, 0), {}, -1
        while 0 <= (start := data.find(mark, start + 1)) <= len(data) - _HEADER.size:
            header = data[start : start + _HEADER.size]
            _, number, length = _HEADER.unpack(header)
            end = start + _HEADER.size + length
            record = data[start + _HEADER.size : end]
            if data[end : end + _CHECKSUM_BYTES] == _checksum(header, record):
                found[number] = record
        return found

    def allocate(self) -> None:
        if (size := os.fstat(self._descriptor).st_size) < 2 * CAPACITY:
            self._write(bytes(2 * CAPACITY - size), size)
            os.fsync(self._descriptor)

    def has_room(self, record: bytes) -> bool:
        return self._offset + _HEADER.size + len(record) + _CHECKSUM_BYTES <= self._end

    def turn(self) -> None:
        """Go on in the other half."""
        self._offset = self._end % (2 * CAPACITY)
        self._end = self._offset + CAPACITY

    def save(self, number: int, record: bytes) -> None:
        """Returns once it is on the disk."""
        header = _HEADER.pack(self.mark, number, len(record))
        self._offset = self._write(b"".join((header, record, _checksum(header, record))), self._offset)
        os.fdatasync(self._descriptor)

    def _write(self, data: bytes, offset: int) -> int:
        while data:  # A write that is cut short does not say why. The next one does.
            written = os.pwrite(self._descriptor, data, offset)
            data, offset = data[written:], offset + written
        return offset
