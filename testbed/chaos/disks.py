"""What can happen to a stopped process's folder: losing what was never synced, and damage.

A power cut takes each file back to its length at the last sync that was noted, and a tiny one to its content.
RocksDB syncs in native code, which is not noted, so subfolders are left as they are.

A sync that fails does as Linux does. The bytes stay readable, and no later sync saves them unless they are
written again.
"""

import contextlib
import os
import shutil
from pathlib import Path
from random import Random

import msgspec

from testbed.chaos.conditions import Sync, set_conditions

_TORN_BYTES = 600


class Disk:
    def __init__(self, place: Path, folder: Path | None = None) -> None:
        """The process's `folder` is at `place` unless it is given. The test's own files lie beside that."""
        self.folder = folder or place
        self.notes, self.conditions = place.with_suffix(".syncs"), place.with_suffix(".conditions")
        self._copy = place.with_suffix(".old")
        set_conditions(self.conditions)
        self._count_as_synced()

    def lose_unsynced(self, spared: int = 0) -> None:
        """The first `spared` bytes of each unsynced tail stay, so that a log may end inside a record."""
        synced: dict[int, int] = {}
        contents: dict[int, bytes | None] = {}
        holes: dict[str, int] = {}  # Where the bytes begin that a failed sync dropped.
        for note in msgspec.json.Decoder(Sync).decode_lines(self.notes.read_bytes()):
            if not note.failed:
                synced[note.inode], contents[note.inode] = note.size, note.content
                whole_to = note.size if note.written_from is None else min(note.size, note.written_from)
                if whole_to <= holes.get(note.path, -1):
                    del holes[note.path]
            elif (saved := synced.get(note.inode, 0)) < note.size:
                holes.setdefault(note.path, saved)
        for path in self._top_files():
            file = path.stat()
            kept = holes.get(str(path.resolve()), synced.get(file.st_ino, 0) + spared)
            os.truncate(path, min(file.st_size, kept))
            if not spared and (content := contents.get(file.st_ino)) and len(content) == file.st_size <= kept:
                path.write_bytes(content)
        self._count_as_synced()

    def empty(self) -> None:
        shutil.rmtree(self.folder, ignore_errors=True)
        self._count_as_synced()

    def keep_copy(self) -> None:
        shutil.rmtree(self._copy, ignore_errors=True)
        shutil.copytree(self.folder, self._copy)

    def suffer(self, fault: str, random: Random) -> None:
        """What the named fault does to the disk of a process that it has stopped. Most do nothing."""
        if fault.endswith("empty disk"):
            self.empty()
        elif fault.endswith("old disk"):
            self.swap_for(self._copy)
        elif fault == "corrupt disk":
            self._corrupt(random)
        elif fault.startswith("power loss"):
            self.lose_unsynced(random.randrange(_TORN_BYTES) if fault.endswith("torn writes") else 0)

    def swap_for(self, other: Path) -> None:
        self.empty()
        shutil.move(other, self.folder)
        self._count_as_synced()

    def rot(self, random: Random, *patterns: str) -> None:
        """Flip a bit in each of these files, in place, so that a running replica meets it."""
        for path in sorted(path for pattern in patterns for path in self.folder.glob(pattern)):
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                place = random.randrange(os.fstat(file.fileno()).st_size or 1)
                if byte := os.pread(file.fileno(), 1, place):
                    os.pwrite(file.fileno(), bytes([byte[0] ^ 1 << random.randrange(8)]), place)

    def _corrupt(self, random: Random) -> None:
        """Flip a bit in one file of the log or the table, cut it short, or delete it."""
        patterns = ("meta", "floor", "log-*", "state-*/*.sst", "state-*/MANIFEST-*")
        kinds = [found for pattern in patterns if (found := sorted(self.folder.glob(pattern)))]
        path = random.choice(random.choice(kinds))
        harm = random.choice(["flip", "flip", "cut", "delete"]) if (size := path.stat().st_size) else "delete"
        if harm == "flip":
            self.rot(random, str(path.relative_to(self.folder)))
        elif harm == "cut":
            os.truncate(path, random.randrange(size))
        else:
            path.unlink()
        self._count_as_synced()

    def _top_files(self) -> list[Path]:
        return sorted(path for path in self.folder.glob("*") if path.is_file())

    def _count_as_synced(self) -> None:
        self.notes.write_bytes(msgspec.json.Encoder().encode_lines(map(Sync.of, self._top_files())))
