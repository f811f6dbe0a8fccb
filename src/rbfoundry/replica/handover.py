"""Passes a life from a process that is stopped on purpose to the next one on the same folder.

The note is in shared memory, which no copy or image of a disk includes, and is deleted before it is used. It
names the folder's `meta` file as it was then. Every opening and every copy replaces that file, so the note
holds only for the next process, on the very same files. Without a note a replica recovers from the others.
"""

import contextlib
import os
from pathlib import Path

import msgspec
import psutil

from rbfoundry.ledger.application import FORMAT_VERSION
from rbfoundry.ledger.resuming import Memory
from rbfoundry.ledger.storage.folder import META_FILE

SHARED_MEMORY = Path("/dev/shm")


class _Note(msgspec.Struct, frozen=True):
    stamp: tuple[int, int, int]
    memory: Memory


def leave(folder: Path, memory: Memory) -> None:
    """Call it with the folder locked, once the life can send nothing more."""
    with contextlib.suppress(OSError):
        kinds = {mount.mountpoint: mount.fstype for mount in psutil.disk_partitions(all=True)}
        if kinds.get(str(SHARED_MEMORY)) == "tmpfs":
            with open(os.open(note_of(folder), os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
                file.write(msgspec.json.encode(_Note(_stamp(folder), memory)))


def take(folder: Path) -> Memory | None:
    """Call it with the folder locked, before that is opened."""
    with contextlib.suppress(OSError, msgspec.DecodeError):
        with open(
            os.open(path := note_of(folder), os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK), "rb"
        ) as file:
            path.unlink()
            found = os.fstat(file.fileno())
            if found.st_uid != os.geteuid() or found.st_nlink:  # Any user may write there.
                return None
            note = msgspec.json.decode(file.read(), type=_Note)
        return note.memory if note.stamp == _stamp(folder) else None
    return None


def note_of(folder: Path) -> Path:
    found = folder.stat()
    return SHARED_MEMORY / f"rbfoundry-replica-{found.st_dev}-{found.st_ino}"


def _stamp(folder: Path) -> tuple[int, int, int]:
    meta = (folder / META_FILE).stat()
    return FORMAT_VERSION, meta.st_ino, meta.st_ctime_ns
