"""Sets blocks aside beyond a file's end, which `os.posix_fallocate` cannot do."""

import ctypes

_KEEP_SIZE = 1
_fallocate = ctypes.CDLL(None).fallocate
_fallocate.argtypes = ctypes.c_int, ctypes.c_int, ctypes.c_long, ctypes.c_long


def set_aside(descriptor: int, start: int, length: int) -> bool:
    """Leaves the file's length as it is. Returns whether it could."""
    return not _fallocate(descriptor, _KEEP_SIZE, start, length)
