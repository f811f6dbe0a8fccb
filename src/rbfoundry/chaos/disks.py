"""What can happen to a stopped process's folder: losing what was never synced, and damage.

A process that runs under `note_syncs` leaves a line for each sync, with the file and its length. A
power cut takes each file back to its last such length. RocksDB syncs in native code, out of this module's
sight, so subfolders are left as they are.
"""

import contextlib
import os
import shutil
import threading
from collections.abc import Callable
from functools import partial
from pathlib import Path
from random import Random
from typing import Any

from rbfoundry.chaos.conditions import set_conditions


def note_syncs(notes: Path, before_each: Callable[[], None]) -> None:
    """Call this in the process that is to be watched."""
    one_at_a_time = threading.Lock()

    def noted(sync: Callable[[Any], None], file: Any) -> None:
        with one_at_a_time:
            before = os.fstat(file if isinstance(file, int) else file.fileno())
            before_each()
            sync(file)
            _note(notes, before)

    os.fsync, os.fdatasync = partial(noted, os.fsync), partial(noted, os.fdatasync)


def _note(notes: Path, file: os.stat_result) -> None:
    with notes.open("a") as lines:
        lines.write(f"{file.st_ino} {file.st_size}\n")


class Disk:
    def __init__(self, place: Path, folder: Path | None = None) -> None:
        """The process's `folder` is at `place` unless it is given. The test's own files lie beside that."""
        self.folder = folder or place
        self.notes, self.conditions = place.with_suffix(".syncs"), place.with_suffix(".conditions")
        self._copy, self._before = place.with_suffix(".old"), place.with_suffix(".before")
        set_conditions(self.conditions)
        self._count_as_synced()

    def lose_unsynced(self, spared: int = 0) -> None:
        """The first `spared` bytes of each unsynced tail stay, so that a log may end inside a record."""
        synced = {
            int(inode): int(size) for inode, size in map(str.split, self.notes.read_text().splitlines())
        }
        for path in self._top_files():
            file = path.stat()
            os.truncate(path, min(file.st_size, synced.get(file.st_ino, 0) + spared))
        self._count_as_synced()

    def empty(self) -> None:
        shutil.rmtree(self.folder, ignore_errors=True)
        self._count_as_synced()

    def keep_copy(self) -> None:
        shutil.rmtree(self._copy, ignore_errors=True)
        shutil.copytree(self.folder, self._copy)

    def put_copy_back(self) -> None:
        self.empty()
        shutil.move(self._copy, self.folder)
        self._count_as_synced()

    def swap_for(self, other: Path) -> None:
        """What the disk held before the first swap is kept beside it."""
        if self.folder.exists() and not self._before.exists():
            shutil.move(self.folder, self._before)
        self.empty()
        shutil.move(other, self.folder)
        self._count_as_synced()

    def rot(self, random: Random) -> None:
        """Flip a bit in each file of the log and the table, in place, so that a running replica meets it."""
        for path in sorted([*self.folder.glob("log-*"), *self.folder.glob("state-*/*.sst")]):
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                place = random.randrange(os.fstat(file.fileno()).st_size or 1)
                if byte := os.pread(file.fileno(), 1, place):
                    os.pwrite(file.fileno(), bytes([byte[0] ^ 1 << random.randrange(8)]), place)

    def corrupt(self, random: Random) -> None:
        """Flip a bit in one file of the log or the table, cut it short, or delete it."""
        patterns = ("meta", "log-*", "state-*/*.sst", "state-*/MANIFEST-*")
        kinds = [found for pattern in patterns if (found := sorted(self.folder.glob(pattern)))]
        path = random.choice(random.choice(kinds))
        content = bytearray(path.read_bytes())
        place = random.randrange(len(content) or 1)
        harm = random.choice(["flip", "flip", "cut", "delete"]) if content else "delete"
        path.unlink()
        if harm == "flip":
            content[place] ^= 1 << random.randrange(8)
            path.write_bytes(content)
        elif harm == "cut":
            path.write_bytes(content[:place])
        self._count_as_synced()

    def _top_files(self) -> list[Path]:
        return sorted(path for path in self.folder.glob("*") if path.is_file())

    def _count_as_synced(self) -> None:
        self.notes.write_text("")
        for path in self._top_files():
            _note(self.notes, path.stat())
