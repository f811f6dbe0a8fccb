"""When a replica's process has started, since it last stopped on purpose.

The replicas count each other's restarts in memory, which all five may lose at once. This count is kept in the
folder. It only feeds a warning, so a disk that fails to keep it stops nothing.
"""

import contextlib
import time
from pathlib import Path

import msgspec

from rbfoundry.ledger.health import MAX_INCARNATIONS_COUNTED, RECENT_SECONDS

STARTS_FILE = "starts"


class Starts:
    def __init__(self, folder: Path) -> None:
        self._file = folder / STARTS_FILE
        self._times: list[float] = []
        self.started = time.time()

    def note(self) -> None:
        """Count this process, once. The caller has locked the folder."""
        if self._times:
            return
        with contextlib.suppress(OSError, msgspec.DecodeError):
            self._times = msgspec.json.decode(self._file.read_bytes(), type=list[float])
        self._times = [*self._times[-MAX_INCARNATIONS_COUNTED:], self.started]
        with contextlib.suppress(OSError):
            self._file.write_bytes(msgspec.json.encode(self._times))

    @property
    def recent(self) -> int:
        """The first start was no restart."""
        return sum(abs(time.time() - started) < RECENT_SECONDS for started in self._times[1:])

    def close(self) -> None:
        if self._times:
            note_stop(self._file.parent)


def note_stop(folder: Path) -> None:
    """The replica in this folder was stopped on purpose, so its next start is no restart."""
    with contextlib.suppress(OSError):
        (folder / STARTS_FILE).unlink()
