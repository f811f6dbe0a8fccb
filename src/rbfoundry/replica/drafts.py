"""The files that a copy of a replica's state has gathered, so that it can go on after an interruption.

Table files never change, and a later snapshot of the same replica shares nearly all of them. A file is known
by its name, its size and a stamp that its lender gives it. Its copy gets that stamp as its time once it is
synced. RocksDB also tests each file's id against the manifest as it opens it, so a wrong file is damage.
"""

import contextlib
import os
import shutil
import time
from pathlib import Path

from rbfoundry.net.ledger_wire import Loan

BYTES_A_SECOND, LONGEST_WAIT_SECONDS = 100 << 20, 600.0
"""Another replica has other files. So a lender is awaited for about as long as beginning again would cost."""
_LENDER_FILE = "lender"


class Draft:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.missing: dict[str, int] = {}
        """The files, with their sizes, that it lacked when it was last made ready."""
        self.shared_bytes = 0
        """What it then shared with the replica's own state."""
        self._lender: int | None = None
        self._held, self._grew_at = 0, time.monotonic()
        with contextlib.suppress(OSError, ValueError):
            self._lender = int((folder / _LENDER_FILE).read_text())
            self._held = sum(file.stat().st_size for file in os.scandir(folder))

    @property
    def lender(self) -> int | None:
        """The index of the replica to go back to, while that is worth waiting for."""
        patience = min(self._held / BYTES_A_SECOND, LONGEST_WAIT_SECONDS)
        return self._lender if time.monotonic() < self._grew_at + patience else None

    def make_ready(self, loan: Loan, lender: int, own_state: Path | None = None) -> None:
        """Keep only the loan's files, and add those that an earlier copy has left in `own_state`."""
        self.folder.mkdir(exist_ok=True)
        for file in self.folder.iterdir():
            if not _is_of(loan, file):
                file.unlink()
        self.shared_bytes = 0
        for file in own_state.iterdir() if own_state else ():
            if _is_of(loan, file):
                self.shared_bytes += loan.files[file.name]
                with contextlib.suppress(OSError):  # It is here already, or is copied like any other.
                    os.link(file, self.folder / file.name)
        held = set(os.listdir(self.folder))
        self.missing = {name: size for name, size in loan.files.items() if name not in held}
        self._lender, self._held = lender, sum(loan.files[name] for name in held)
        with contextlib.suppress(OSError):  # It is only a hint, and the disk may be full.
            (self.folder / _LENDER_FILE).write_text(str(lender))

    def note_synced(self, loan: Loan, name: str) -> None:
        if (written := loan.written.get(name)) is not None:
            os.utime(self.folder / name, ns=(written, written))
            self._held, self._grew_at = self._held + loan.files[name], time.monotonic()

    def finish(self) -> None:
        """The folder is now a table, and nothing else."""
        (self.folder / _LENDER_FILE).unlink(missing_ok=True)

    def discard(self) -> None:
        self._held = 0
        shutil.rmtree(self.folder, ignore_errors=True)


def _is_of(loan: Loan, file: Path) -> bool:
    try:
        found = file.stat()
    except FileNotFoundError:  # A compaction has replaced it.
        return False
    return (found.st_size, found.st_mtime_ns) == (loan.files.get(file.name), loan.written.get(file.name))
