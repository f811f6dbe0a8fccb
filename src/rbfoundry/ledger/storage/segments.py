"""The log, as a chain of append-only files.

Owns the record format. Each record has a checksum, a length, its op and its view. A file's first record is
empty and repeats the position before it, which links the chain. A record that fails its checksum ends the
log.

After a failed sync the page cache shows bytes that the disk lacks, and no later sync writes them. A process
cannot tell whether that happened to the one before it. So opening a log writes again whatever is not known to
have been synced.
"""

import bisect
import errno
import mmap
import os
import re
import struct
import zlib
from array import array
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from rbfoundry.ledger.disk import DiskUnusable, Entry, Position
from rbfoundry.ledger.storage.folder import LOG_FILES, files_named
from rbfoundry.ledger.storage.full import AHEAD_BYTES, allocate_ahead
from rbfoundry.system.durable import sync_path

SEGMENT_BYTES = 8 << 20
_CHECKSUM = struct.Struct("!I")
_FIELDS = struct.Struct("!IQQ")  # body bytes, view, op
_HEADER_BYTES = _CHECKSUM.size + _FIELDS.size
_LIKE_A_HEADER = re.compile(rb"(?=.{8}\0{4}.{4}\0{3}(?!\0{5}))", re.DOTALL)


def _record(position: Position, body: bytes) -> bytes:
    fields = _FIELDS.pack(len(body), *position)
    return _CHECKSUM.pack(zlib.crc32(body, zlib.crc32(fields))) + fields + body


def _records(content: bytes | memoryview) -> Iterator[tuple[Position, memoryview]]:
    """The records up to the first that is damaged or cut short."""
    rest = memoryview(content)
    while len(rest) >= _HEADER_BYTES:
        size, view, op = _FIELDS.unpack_from(rest, _CHECKSUM.size)
        end = _HEADER_BYTES + size
        if end > len(rest) or zlib.crc32(rest[_CHECKSUM.size : end]) != _CHECKSUM.unpack_from(rest)[0]:
            return
        yield Position(view, op), rest[_HEADER_BYTES:end]
        rest = rest[end:]


def _last_sound_op(path: Path) -> int:
    """Looks past damage too."""
    content, op, offset = memoryview(path.read_bytes()), 0, 0
    while found := _LIKE_A_HEADER.search(content, offset):
        offset = found.start()
        for position, body in _records(content[offset:]):
            op, offset = max(op, position.op), offset + _HEADER_BYTES + len(body)
        offset += 1
    return op


class _Segment:
    """Slot 0 of `views` and `ends` is the linking record, so slot i is op `base.op + i`."""

    def __init__(self, path: Path, base: Position) -> None:
        self.path = path
        self.base = base
        self.views = array("Q", [base.view])
        self.ends = array("Q", [_HEADER_BYTES])
        self.descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        self._allocated = 0

    @classmethod
    def load(cls, path: Path) -> "_Segment | None":
        records = _records(path.read_bytes())
        link = next(records, None)
        if link is None:
            return None
        segment = cls(path, link[0])
        for position, body in records:
            if position.op != segment.last.op + 1:
                break
            segment.note(position.view, len(body))
        return segment

    @property
    def last(self) -> Position:
        return Position(self.views[-1], self.base.op + len(self.views) - 1)

    def note(self, view: int, body_bytes: int) -> None:
        self.views.append(view)
        self.ends.append(self.ends[-1] + _HEADER_BYTES + body_bytes)

    def write(self, content: bytes, offset: int) -> None:
        done = 0
        while done < len(content):
            done += os.pwrite(self.descriptor, content[done:], offset + done)

    def cut(self, op: int) -> None:
        del self.views[op - self.base.op + 1 :], self.ends[op - self.base.op + 1 :]
        os.ftruncate(self.descriptor, self.ends[-1])
        self._allocated = 0

    def allocate(self) -> None:
        end = self.ends[-1]
        if self._allocated < end + AHEAD_BYTES // 2 and allocate_ahead(self.descriptor, end):
            self._allocated = end + AHEAD_BYTES

    def rewrite(self, after: int) -> None:
        """Write the entries after this op again, in place, so that the next sync covers them."""
        if self.last.op <= after and self.base.op < after:
            return
        start = self.ends[after - self.base.op] if self.base.op < after else 0
        content = os.pread(self.descriptor, self.ends[-1] - start, start)
        if sum(_HEADER_BYTES + len(body) for _, body in _records(content)) != self.ends[-1] - start:
            raise OSError(errno.EIO, f"{self.path.name} changed while it was being opened")
        # The file system's notes on a page that it failed to write go with the page.
        os.posix_fadvise(self.descriptor, start - start % mmap.PAGESIZE, 0, os.POSIX_FADV_DONTNEED)
        self.write(content, start)

    def delete(self) -> None:
        os.close(self.descriptor)
        self.path.unlink(missing_ok=True)


class SyncJob:
    """The part of a sync that may run on another thread, while the log goes on growing."""

    def __init__(self, op: int, generation: int, descriptors: list[int]) -> None:
        self.op = op
        self.generation = generation
        self._descriptors = descriptors

    def run(self) -> None:
        try:
            for descriptor in self._descriptors:
                os.fsync(descriptor)
        finally:
            for descriptor in self._descriptors:
                os.close(descriptor)


class SegmentLog:
    def __init__(self, folder: Path, applied: Position, floor: int | None) -> None:
        """Open the log that goes with a state at `applied`. Ops up to `floor` were certainly synced.

        Without a floor, only the log's end may be torn: a bad record before a sound one is damage.
        """
        self._folder = folder
        self.before_cut: Callable[[Position], None] = lambda end: None
        self._segments: list[_Segment] = []
        self._generation = 0
        self._new_file = False
        self.base = self.last = applied
        try:
            self._load(applied, floor)
        except BaseException:
            self.close()
            raise
        self.synced = self.last.op
        self.fit(applied)

    def _load(self, applied: Position, floor: int | None) -> None:
        """Find the chain that continues the state. Nothing is changed until it has proved long enough."""
        paths = files_named(self._folder, LOG_FILES)
        chain = self._segments
        for segment in filter(None, map(_Segment.load, paths)):
            if chain and segment.base == chain[-1].last:
                chain.append(segment)
            elif segment.base.op <= applied.op:
                self.close()
                chain.append(segment)
            else:
                os.close(segment.descriptor)
        if chain:
            self.base, self.last = chain[0].base, chain[-1].last
        reached = self.last.op if self.view_at(applied.op) == applied.view else applied.op
        held = max(map(_last_sound_op, paths), default=0) if floor is None else floor
        if reached < held:
            raise DiskUnusable(f"its log is readable up to entry {reached}, but held {held} entries")
        floor = floor or 0
        for path in set(paths) - {segment.path for segment in chain}:
            path.unlink()
        for segment in chain:
            segment.cut(segment.last.op)
            segment.rewrite(floor)
            os.fsync(segment.descriptor)
        for segment in chain[-1:]:
            segment.allocate()
        if paths:
            sync_path(self._folder)

    @property
    def file_names(self) -> list[str]:
        return [segment.path.name for segment in self._segments]

    def view_at(self, op: int) -> int | None:
        if op == self.base.op:
            return self.base.view
        if not self.base.op < op <= self.last.op:
            return None
        segment = self._holding(op)
        return segment.views[op - segment.base.op]

    def read(self, first: int, last: int, max_bytes: int) -> list[Entry]:
        segment = self._holding(first)
        low = first - segment.base.op
        start = segment.ends[low - 1]
        high = min(last, segment.last.op) - segment.base.op
        high = bisect.bisect_left(segment.ends, start + max_bytes, low, high)
        content = os.pread(segment.descriptor, segment.ends[high] - start, start)
        entries = [
            Entry(position.view, bytes(body))
            for op, (position, body) in enumerate(_records(content), first)
            if position.op == op
        ]
        if len(entries) != high - low + 1:
            raise DiskUnusable(f"entry {first + len(entries)} in {segment.path.name} fails its checksum")
        return entries

    def reread(self, first: int, last: int, max_bytes: int) -> int:
        """Test what `read` gives and its file's first record, on the disk itself. Returns the last op."""
        segment = self._holding(first)
        os.posix_fadvise(segment.descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        if os.pread(segment.descriptor, _HEADER_BYTES, 0) != _record(segment.base, b""):
            raise DiskUnusable(f"the first record of {segment.path.name} fails its checksum")
        return first + len(self.read(first, last, max_bytes)) - 1

    def append(self, entries: Sequence[Entry]) -> None:
        """The entry that opens a view begins no new file, for which a full disk has no room."""
        is_long = bool(self._segments) and self._segments[-1].ends[-1] >= SEGMENT_BYTES
        if not self._segments or (is_long and any(entry.body for entry in entries)):
            for finished in self._segments[-1:]:
                finished.cut(finished.last.op)  # This frees its spare blocks.
            self._segments.append(_Segment(self._folder / f"log-{self.last.op + 1:020}", self.last))
            self._segments[-1].write(_record(self.last, b""), 0)
            self._new_file = True
        segment = self._segments[-1]
        numbered = enumerate(entries, self.last.op + 1)
        segment.write(b"".join(_record(Position(e.view, op), e.body) for op, e in numbered), segment.ends[-1])
        for entry in entries:
            segment.note(entry.view, len(entry.body))
        segment.allocate()
        self.last = segment.last

    @property
    def synced_position(self) -> Position:
        return self._position(self.synced)

    def _position(self, op: int) -> Position:
        return Position(self.view_at(op) or 0, op)

    def truncate(self, op: int) -> None:
        self.before_cut(self._position(min(self.synced, op)))
        while self._segments[-1].base.op > op:
            self._segments.pop().delete()
        sync_path(self._folder)
        segment = self._segments[-1]
        segment.cut(op)
        segment.allocate()
        os.fsync(segment.descriptor)
        self.last = segment.last
        self.synced = min(self.synced, op)
        self._generation += 1

    def fit(self, applied: Position) -> None:
        """Make the log continue a durable state. If it does not hold that entry, it starts afresh there."""
        if self.view_at(applied.op) != applied.view:
            while self._segments:
                self._segments.pop().delete()
            sync_path(self._folder)
            self.base = self.last = applied
            self.synced = applied.op
            self._generation += 1

    def trim(self, op: int, keep_bytes: int) -> None:
        """Drop old files that end by `op`, while the log is larger than `keep_bytes`."""
        spare = self.size_bytes - keep_bytes
        while len(self._segments) > 1 and self._segments[0].last.op <= min(op, self.synced):
            if (spare := spare - self._segments[0].ends[-1]) < 0:
                break
            self._segments.pop(0).delete()
            self.base = self._segments[0].base

    def bytes_after(self, op: int) -> int:
        if op >= self.last.op:
            return 0
        first, *rest = self._segments[self._slot(op + 1) :]
        return first.ends[-1] - first.ends[op - first.base.op] + sum(segment.ends[-1] for segment in rest)

    @property
    def size_bytes(self) -> int:
        return sum(segment.ends[-1] for segment in self._segments)

    def begin_sync(self) -> SyncJob:
        """Run the job, and pass it to `end_sync` before beginning another."""
        descriptors = [os.dup(s.descriptor) for s in self._segments[self._slot(self.synced + 1) :]]
        if self._new_file:
            descriptors.append(os.open(self._folder, os.O_RDONLY))
            self._new_file = False
        return SyncJob(self.last.op, self._generation, descriptors)

    def end_sync(self, job: SyncJob) -> None:
        if job.generation == self._generation:  # Otherwise its op may name a different entry by now.
            self.synced = max(self.synced, job.op)

    def close(self) -> None:
        while self._segments:
            os.close(self._segments.pop().descriptor)

    def _slot(self, op: int) -> int:
        return max(bisect.bisect_left(self._segments, op, key=lambda segment: segment.base.op) - 1, 0)

    def _holding(self, op: int) -> _Segment:
        if not self.base.op < op <= self.last.op:
            raise IndexError(f"op {op} is outside the log, which holds {self.base.op + 1} to {self.last.op}")
        return self._segments[self._slot(op)]
