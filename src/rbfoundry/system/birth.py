"""When a file was made, which `os.stat` does not tell on Linux."""

import ctypes
import os
import struct
from pathlib import Path

_AT_FDCWD, _STATX_BTIME = -100, 0x800
_STATX = struct.Struct("=80xqI164x")  # Its layout is the same on every architecture.


def born_ns(path: Path) -> int:
    """No program can set it, and nothing changes it. It is 0 on a file system that keeps none."""
    answer = ctypes.create_string_buffer(_STATX.size)
    if ctypes.CDLL(None, use_errno=True).statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, answer):
        raise OSError(code := ctypes.get_errno(), os.strerror(code), str(path))
    seconds, nanoseconds = _STATX.unpack(answer.raw)
    return int(seconds * 10**9 + nanoseconds)
