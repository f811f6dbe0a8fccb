"""Memory that is backed by nameless files, so that the system can move it to the disk. Knows no store.

A file's blocks are reserved before they are mapped, so a full disk shows as a lack of memory.
"""

import errno
import mmap
import os
import shutil
import tempfile
import weakref
from collections.abc import Sequence
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Any, cast

from rbfoundry.check._native import ffi


class Spill:
    """It leaves `spared` bytes of the disk free. `resize` is for the kernel's stores."""

    def __init__(self, folder: Path, spared: int) -> None:
        self._folder, self._spared = folder, spared
        self._blocks: dict[Any, mmap.mmap] = {}
        resize = weakref.WeakMethod(self._resize)  # A cycle would keep the files until it is collected.
        self.resize = ffi.callback("void *(void *, size_t)", lambda *given: cast(Any, resize())(*given))

    def keep(self, chunks: Sequence[bytes]) -> list[memoryview]:
        """Copies of them, in one file. Raises MemoryError."""
        ends = list(accumulate(map(len, chunks), initial=0))
        view = memoryview(block := self._map(ends[-1]))
        for chunk in chunks:
            block.write(chunk)
        return [view[start:end] for start, end in pairwise(ends)]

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
