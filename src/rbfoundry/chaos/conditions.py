"""What can go wrong around a running process: its disk is slow or failing, or its clock is set wrong.

The rig writes them to a small file, which the process and its children have mapped. Only the wall clock
moves, as on a real machine.
"""

import mmap
import struct
import time
from pathlib import Path

_FIELDS = struct.Struct("dd?")


def set_conditions(
    file: Path, *, sync_seconds: float = 0.0, clock_ahead: float = 0.0, failing_syncs: bool = False
) -> None:
    with file.open("r+b" if file.exists() else "wb") as opened:
        opened.write(_FIELDS.pack(sync_seconds, clock_ahead, failing_syncs))


class Conditions:
    """Make this in the process that is to suffer them."""

    def __init__(self, file: Path) -> None:
        with file.open("rb") as opened:
            self._shared = mmap.mmap(opened.fileno(), _FIELDS.size, prot=mmap.PROT_READ)
        true_time = time.time
        time.time = lambda: true_time() + _FIELDS.unpack(self._shared)[1]
        time.time_ns = lambda: int(time.time() * 1e9)

    def wait_for_disk(self) -> None:
        if seconds := _FIELDS.unpack(self._shared)[0]:
            time.sleep(seconds)

    @property
    def failing_syncs(self) -> bool:
        return bool(_FIELDS.unpack(self._shared)[2])
