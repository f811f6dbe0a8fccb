"""The part of the rig inside a process: it notes each sync, and makes the disk or the clock go wrong.

    python -m testbed.chaos.conditions NOTES CONDITIONS DEFECT COMMAND...

The rig writes the conditions to a small file, which the process and its children have mapped. Only the wall
clock moves, as on a real machine. DEFECT is one of defects.py, or empty.
"""

import ctypes
import errno
import mmap
import os
import runpy
import signal
import struct
import sys
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any, Self

import msgspec

_FIELDS = struct.Struct("dd?")
_TINY_BYTES = 64
_PR_SET_PDEATHSIG = 1


class Sync(msgspec.Struct, array_like=True):
    path: str
    inode: int
    size: int
    content: bytes | None
    """Of a tiny file, which may be overwritten in place."""
    written_from: int | None = None
    """The lowest offset that `os.pwrite` wrote since the last sync."""
    failed: bool = False

    @classmethod
    def of(cls, path: Path) -> Self:
        file = path.stat()
        content = path.read_bytes() if path.is_file() and file.st_size <= _TINY_BYTES else None
        return cls(str(path.resolve()), file.st_ino, file.st_size, content)


def set_conditions(
    file: Path, *, sync_seconds: float = 0.0, clock_ahead: float = 0.0, failing_syncs: bool = False
) -> None:
    with file.open("r+b" if file.exists() else "wb") as opened:
        opened.write(_FIELDS.pack(sync_seconds, clock_ahead, failing_syncs))


def watch(notes: Path, conditions: Path) -> None:
    """Call this in the process that is to suffer the conditions."""
    with conditions.open("rb") as opened:
        shared = mmap.mmap(opened.fileno(), _FIELDS.size, prot=mmap.PROT_READ)
    one_at_a_time, pwrite, true_time = threading.Lock(), os.pwrite, time.time
    written_from: dict[int, int] = {}

    def watched_pwrite(descriptor: int, data: Any, offset: int) -> int:
        inode = os.fstat(descriptor).st_ino
        written_from[inode] = min(offset, written_from.get(inode, offset))
        return pwrite(descriptor, data, offset)

    def noted(sync: Callable[[Any], None], file: Any) -> None:
        with one_at_a_time:
            note = Sync.of(Path(f"/proc/self/fd/{file if isinstance(file, int) else file.fileno()}"))
            note.written_from = written_from.pop(note.inode, None)
            if seconds := _FIELDS.unpack(shared)[0]:
                time.sleep(seconds)
            note.failed = _FIELDS.unpack(shared)[2]
            if not note.failed:
                sync(file)
            with notes.open("ab") as lines:
                lines.write(msgspec.json.encode(note) + b"\n")
        if note.failed:
            raise OSError(errno.EIO, os.strerror(errno.EIO))

    os.fsync, os.fdatasync = partial(noted, os.fsync), partial(noted, os.fdatasync)
    os.pwrite = watched_pwrite
    time.time = lambda: true_time() + _FIELDS.unpack(shared)[1]
    time.time_ns = lambda: int(time.time() * 1e9)


if __name__ == "__main__":
    ctypes.CDLL(None).prctl(
        _PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL), 0, 0, 0
    )  # It dies with the rig.
    watch(Path(sys.argv.pop(1)), shared_file := Path(sys.argv.pop(1)))
    if defect := sys.argv.pop(1):
        from testbed.chaos.defects import suffer  # It loads the checkers, which other roles do without.

        suffer(defect, shared_file)
    runpy.run_module("testbed" if sys.argv[1] == "chaos" else "rbfoundry", run_name="__main__")
