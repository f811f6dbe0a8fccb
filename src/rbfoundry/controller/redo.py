"""A small file of the records that the database does not have yet. Knows nothing of what they hold.

Its two halves are written in turns, one *round* each. Blocks that are overwritten need no change to the file
system's own journal, so their sync is quick. A record counts only if its checksum is right and it is of the
round that the database names or the next, so neither a torn record nor one of an earlier round is read.
Each record is synced before the next is written, so a bad one that a good one follows is damaged, not torn.
"""

import os
import struct
import zlib
from collections.abc import Iterator
from pathlib import Path

CAPACITY = 1 << 20  # of a round
ADVICE = "Move the folder aside, and start on an empty one without --first-start: the peers will refill it"

_HEADER = struct.Struct("!QII")  # the round, the record's length and its checksum


def _record_at(data: bytes, offset: int, round_: int) -> bytes:
    """Empty if there is no sound record of that round."""
    if offset + _HEADER.size > len(data):
        return b""
    written_in, length, checksum = _HEADER.unpack_from(data, offset)
    record = data[offset + _HEADER.size : offset + _HEADER.size + length]
    return record if written_in == round_ and zlib.crc32(record) == checksum else b""


class Redo:
    def __init__(self, path: Path) -> None:
        self.descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        self.round = self._offset = self._end = 0

    def close(self) -> None:
        os.close(self.descriptor)

    def records(self, round_: int, *, strict: bool = False) -> Iterator[bytes]:
        """It looks in both halves, since earlier versions began every round at the start of the file.

        `strict` refuses damage. It needs a round that no payload can have guessed.
        """
        data, name = os.pread(self.descriptor, 2 * CAPACITY, 0), round_.to_bytes(8)
        offset = 0 if data.startswith(name) else CAPACITY
        while record := _record_at(data, offset, round_):
            offset += _HEADER.size + len(record)
            yield record
        offset = offset if offset != CAPACITY or data.startswith(name) else 0
        while strict and (offset := data.find(name, offset + 1)) > 0:
            if _record_at(data, offset, round_):
                raise OSError(f"its redo file is damaged. {ADVICE}")

    def allocate(self, *, wipe: bool) -> None:
        if (size := 0 if wipe else os.fstat(self.descriptor).st_size) < 2 * CAPACITY:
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
