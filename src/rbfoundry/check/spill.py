"""Memory that is backed by nameless files, so that the system can move it to the disk. Knows no store.

A file's blocks are reserved before they are mapped, so a full disk shows as a lack of memory.
A disk may return other bytes than it was given, so checksums of the contents stay in memory.
"""

import errno
import mmap
import os
import shutil
import tempfile
import weakref
import zlib
from array import array
from collections.abc import Sequence
from itertools import accumulate
from pathlib import Path
from typing import Any, cast

from rbfoundry.check._native import ffi

SEALED_BYTES = 16 << 10


class Seals:
    """The checksums of bytes that are only ever added to, one for each `SEALED_BYTES`."""

    def __init__(self) -> None:
        self._sums, self._size = array("I"), 0

    def extend(self, data: memoryview) -> None:
        """Cover the part of `data` that is new."""
        while self._size < len(data):
            number, done = divmod(self._size, SEALED_BYTES)
            new = data[self._size : (number + 1) * SEALED_BYTES]
            self._sums.append(zlib.crc32(new, self._sums.pop() if done else 0))
            self._size += len(new)

    def require(self, data: memoryview, start: int, end: int) -> None:
        """Raises ValueError if `data` has changed from `start` to `end`."""
        self.extend(data)
        for at in range(start - start % SEALED_BYTES, end, SEALED_BYTES):
            if zlib.crc32(data[at : at + SEALED_BYTES]) != self._sums[at // SEALED_BYTES]:
                raise ValueError(f"a file of states is damaged after byte {at}")


class Kept:
    """A copy of `chunk` in `view`. Reading it raises ValueError if it has changed."""

    def __init__(self, chunk: bytes, view: memoryview) -> None:
        self.view, self._sum = view, zlib.crc32(chunk)
        view[:] = chunk

    def __len__(self) -> int:
        return len(self.view)

    def __bytes__(self) -> bytes:
        if zlib.crc32(chunk := self.view.tobytes()) != self._sum:
            raise ValueError("a file of packed states is damaged")
        return chunk


class Spill:
    """It leaves `spared` bytes of the disk free. `resize` is for the kernel's stores."""

    def __init__(self, folder: Path, spared: int) -> None:
        self._folder, self._spared = folder, spared
        self._blocks: dict[Any, mmap.mmap] = {}
        resize = weakref.WeakMethod(self._resize)  # A cycle would keep the files until it is collected.
        self.resize = ffi.callback("void *(void *, size_t)", lambda *given: cast(Any, resize())(*given))

    def keep(self, chunks: Sequence[bytes]) -> list[Kept]:
        """Copies of them, in one file. Raises MemoryError."""
        ends = list(accumulate(map(len, chunks), initial=0))
        view = memoryview(self._map(ends[-1]))
        return [Kept(chunk, view[at : at + len(chunk)]) for chunk, at in zip(chunks, ends, strict=False)]

    def _resize(self, old: Any, size: int) -> Any:
        if not size:
            del self._blocks[old]
            return ffi.NULL
        try:
            block = self._map(size)
        except MemoryError:
            return ffi.NULL
        if old:
            block.write(self._blocks.pop(old))
        self._blocks[address := ffi.cast("void *", ffi.from_buffer(block))] = block
        return address

    def _map(self, size: int) -> mmap.mmap:
        try:
            self._folder.mkdir(parents=True, exist_ok=True)
            if shutil.disk_usage(self._folder).free - size < self._spared:
                raise OSError(errno.ENOSPC, "no room for a shard's states")
            with tempfile.TemporaryFile(dir=self._folder) as file:
                os.posix_fallocate(file.fileno(), 0, size)
                return mmap.mmap(file.fileno(), size)
        except OSError as error:
            raise MemoryError(str(error)) from error
