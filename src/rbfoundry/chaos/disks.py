"""What can happen to a stopped process's folder: losing what was never synced, and damage.

A process that runs under `note_syncs` leaves a line for each sync, with the file and its length. A
power cut takes each file back to its last such length, and a tiny one to its content. RocksDB syncs in native
code, out of this module's sight, so subfolders are left as they are.

A sync that fails does as Linux does. The bytes stay readable, and no later sync saves them unless they are
written again.
"""

import contextlib
import errno
import os
import shutil
import threading
from collections.abc import Callable
from functools import partial
from pathlib import Path
from random import Random
from typing import Any

import msgspec

from rbfoundry.chaos.conditions import Conditions, set_conditions

_TINY_BYTES = 64


class _Sync(msgspec.Struct, array_like=True):
    path: str
    inode: int
    size: int
    written_from: int | None = None
    """The lowest offset that `os.pwrite` wrote since the last sync."""
    failed: bool = False
    content: bytes | None = None
    """Of a tiny file, which may be overwritten in place."""


def note_syncs(notes: Path, conditions: Conditions) -> None:
    """Call this in the process that is to be watched."""
    one_at_a_time, pwrite = threading.Lock(), os.pwrite
    written_from: dict[int, int] = {}

    def watched_pwrite(descriptor: int, data: Any, offset: int) -> int:
        inode = os.fstat(descriptor).st_ino
        written_from[inode] = min(offset, written_from.get(inode, offset))
        return pwrite(descriptor, data, offset)

    def noted(sync: Callable[[Any], None], file: Any) -> None:
        descriptor = file if isinstance(file, int) else file.fileno()
        with one_at_a_time:
            before, path = os.fstat(descriptor), os.readlink(f"/proc/self/fd/{descriptor}")
            note = _Sync(path, before.st_ino, before.st_size, written_from.pop(before.st_ino, None))
            note.content = _tiny_content(Path(f"/proc/self/fd/{descriptor}"))
            conditions.wait_for_disk()
            note.failed = conditions.failing_syncs
            if not note.failed:
                sync(file)
            _add(notes, note)
        if note.failed:
            raise OSError(errno.EIO, os.strerror(errno.EIO))

    os.fsync, os.fdatasync = partial(noted, os.fsync), partial(noted, os.fdatasync)
    os.pwrite = watched_pwrite


def _tiny_content(path: Path) -> bytes | None:
    return path.read_bytes() if path.is_file() and path.stat().st_size <= _TINY_BYTES else None


def _add(notes: Path, note: _Sync) -> None:
    with notes.open("ab") as lines:
        lines.write(msgspec.json.encode(note) + b"\n")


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
        synced: dict[int, int] = {}
        contents: dict[int, bytes | None] = {}
        holes: dict[str, int] = {}  # Where the bytes begin that a failed sync dropped.
        for note in msgspec.json.Decoder(_Sync).decode_lines(self.notes.read_bytes()):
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

    def rot(self, random: Random, *patterns: str) -> None:
        """Flip a bit in each of these files, in place, so that a running replica meets it."""
        for path in sorted(path for pattern in patterns for path in self.folder.glob(pattern)):
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                place = random.randrange(os.fstat(file.fileno()).st_size or 1)
                if byte := os.pread(file.fileno(), 1, place):
                    os.pwrite(file.fileno(), bytes([byte[0] ^ 1 << random.randrange(8)]), place)

    def corrupt(self, random: Random) -> None:
        """Flip a bit in one file of the log or the table, cut it short, or delete it."""
        patterns = ("meta", "floor", "log-*", "state-*/*.sst", "state-*/MANIFEST-*")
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
            file = path.stat()
            _add(
                self.notes, _Sync(str(path.resolve()), file.st_ino, file.st_size, content=_tiny_content(path))
            )
