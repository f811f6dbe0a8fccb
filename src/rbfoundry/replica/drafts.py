"""The files that a copy of a replica's state has gathered, so that it can go on after an interruption.

Table files never change, and a later snapshot of the same replica shares nearly all of them. But other
replicas write other files of the same names and sizes. So a file is kept only if it ends as the lender's
does, since the id that RocksDB draws for it is there. A file gets its name only once it is whole and synced.
"""

import contextlib
import os
import shutil
import time
from pathlib import Path

from rbfoundry.net.ledger_wire import Loan

BYTES_A_SECOND, LONGEST_WAIT_SECONDS = 100 << 20, 600.0
"""Another replica has other files. So a lender is awaited for about as long as beginning again would cost."""
ID_BYTES = 4096
"""A table file's last kilobyte names the opening of the table that wrote it, and its number in that."""
_LENDER_FILE = "lender"


class Draft:
    def __init__(self, folder: Path) -> None:
        self.folder, self.arriving = folder, folder / ".arriving"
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

    def gather(self, loan: Loan, own_state: Path | None) -> list[str]:
        """Keep the files that may be the loan's, and add those in `own_state`. Returns their names."""
        self.folder.mkdir(exist_ok=True)
        for file in self.folder.iterdir():
            if not _may_be_of(loan, file):
                file.unlink()
        for file in own_state.iterdir() if own_state else ():
            if _may_be_of(loan, file):
                with contextlib.suppress(OSError):  # It is here already, or is copied like any other.
                    os.link(file, self.folder / file.name)
        return os.listdir(self.folder)

    def keep_if_same(self, name: str, offset: int, ending: bytes) -> None:
        with contextlib.suppress(OSError), (self.folder / name).open("rb") as file:
            if os.pread(file.fileno(), ID_BYTES, offset) == ending:
                return
        (self.folder / name).unlink()

    def take_stock(self, loan: Loan, lender: int, own_state: Path | None) -> None:
        held = {file.name: file.inode() for file in os.scandir(self.folder)}
        own = {file.inode() for file in os.scandir(own_state)} if own_state else set()
        self.shared_bytes = sum(loan.files[name] for name, inode in held.items() if inode in own)
        self.missing = {name: size for name, size in loan.files.items() if name not in held}
        self._lender, self._held = lender, sum(loan.files[name] for name in held)
        with contextlib.suppress(OSError):  # It is only a hint, and the disk may be full.
            (self.folder / _LENDER_FILE).write_text(str(lender))

    def add(self, name: str, size: int) -> None:
        """The file that was `arriving` is whole and synced."""
        self.arriving.rename(self.folder / name)
        if name.endswith(".sst"):
            self._held, self._grew_at = self._held + size, time.monotonic()

    def drop_arriving(self) -> None:
        self.arriving.unlink(missing_ok=True)

    def finish(self) -> None:
        """The folder is now a table, and nothing else."""
        (self.folder / _LENDER_FILE).unlink(missing_ok=True)

    def discard(self) -> None:
        self._held = 0
        shutil.rmtree(self.folder, ignore_errors=True)


def _may_be_of(loan: Loan, file: Path) -> bool:
    try:
        return file.suffix == ".sst" and file.stat().st_size == loan.files.get(file.name)
    except FileNotFoundError:  # A compaction has replaced it.
        return False
