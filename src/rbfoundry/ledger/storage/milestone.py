"""How far a replica's log has been synced, kept beside its folder so that an older folder is known for one.

The note can only object: a disk that is behind it counts as one without data until it has caught up. So a
note that is missing, damaged or old changes nothing, and one that cannot be written is left out.
"""

import contextlib
import os
from pathlib import Path

from rbfoundry.ledger.disk import START, Position
from rbfoundry.ledger.storage.folder import checked, with_checksum

_RECORD_BYTES = 256


def milestone_file(folder: Path) -> Path:
    return folder.absolute().parent / f".{folder.absolute().name}.reached"


class Milestone:
    def __init__(self, folder: Path, ledger: str) -> None:
        self._ledger = ledger.encode()
        self._descriptor: int | None = None
        self.position = START
        with contextlib.suppress(OSError, ValueError):
            self._descriptor = os.open(milestone_file(folder), os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
            name, view, op = (checked(os.pread(self._descriptor, 2 * _RECORD_BYTES, 0)) or b"").split()
            self.position = Position(int(view), int(op)) if name == self._ledger else START

    def note(self, position: Position) -> None:
        """Call it after a sync, and before a cut. Only a cut is synced, so a power loss leaves it too low."""
        if self._descriptor is not None and position != self.position:
            with contextlib.suppress(OSError):
                record = (b"%s %d %d" % (self._ledger, *position)).ljust(_RECORD_BYTES)
                os.pwrite(self._descriptor, with_checksum(record), 0)
                if position < self.position:
                    os.fsync(self._descriptor)
                self.position = position

    def close(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
