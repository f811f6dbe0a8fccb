"""Where a worker keeps its checkpoints: a folder for each check, within a limit, while they are of use.

Nothing here is synced or trusted. `rbfoundry.shard.checkpoints` tests all that it reads.
"""

import contextlib
import errno
import logging
import os
import shutil
import time
from pathlib import Path

from rbfoundry.check.spill import Spill
from rbfoundry.check.store import Room
from rbfoundry.shard.messages import NAME_DIGITS

SPARED_BYTES = 2 << 30
"""Of the disk, which a replica may share. That stops taking verdicts at half as much."""
KEEP_SECONDS = 3600.0
"""The checkpoints of a check that no shard has held for this long are removed."""
_CHECK = "[0-9a-f]" * NAME_DIGITS
"""The operator chose the folder above, so it may hold other things."""
_JOB = "job"
"""A file beside a check's checkpoints, with the id of the job that needs them."""
_STANDS_FOR = "stands-for"
"""Another, with the most workers that this one has had room for. Any value costs only time."""
_log = logging.getLogger(__name__)


class Folder:
    """One worker's checkpoints, in at most `max_bytes`. The folders beside `path` are other workers'."""

    def __init__(self, path: Path, max_bytes: int) -> None:
        self.path, self._max_bytes = path, max_bytes
        self._used, self._opened_at = 0, time.monotonic()
        self.jobs = {check.name: "" for check in path.glob(_CHECK)}
        """The job of each subject that may have checkpoints here. An unfinished erasure may leave none."""
        for file in path.glob(f"*/{_JOB}"):
            with contextlib.suppress(OSError, ValueError):
                self.jobs[file.parent.name] = file.read_text()

    def open(self, subject: str, job: str = "") -> "Files":
        self._measure()
        self.jobs[subject] = job
        return Files(self, self.path / subject, job)

    def stands_for(self, subject: str, asked: int) -> int:
        """At least `asked`, and enough for that subject's checkpoints, which a new director cannot know."""
        file, before = self.path / subject / _STANDS_FOR, 1
        with contextlib.suppress(OSError, ValueError):
            before = int(file.read_text())
        if asked > max(before, 1):
            with contextlib.suppress(OSError):
                file.parent.mkdir(parents=True, exist_ok=True)
                file.write_text(str(asked))
        return max(asked, before)

    def room(self, size: int) -> Room:
        """For the states of a shard that stands in for others. They do not count toward `max_bytes`."""
        return Room(size, Spill(self.path, SPARED_BYTES))

    def erase(self, subject: str) -> None:
        self.jobs.pop(subject, None)
        if subject.isalnum():
            shutil.rmtree(self.path / subject, ignore_errors=True)
            self._measure()

    def sweep(self, held: str) -> None:
        """Remove what has lain unused, even if its worker is gone. Time with no worker up does not count."""
        with contextlib.suppress(OSError):
            os.utime(self.path / held)
        for check in (
            self.path.parent.glob(f"*/{_CHECK}") if time.monotonic() - self._opened_at > KEEP_SECONDS else ()
        ):
            with contextlib.suppress(OSError):
                if time.time() - check.stat().st_mtime > KEEP_SECONDS:
                    shutil.rmtree(check)
                    check.parent.rmdir()

    def charge(self, check: Path, size: int) -> None:
        """Make room for `size` more bytes of that check, at the cost of other checks. Raises OSError."""
        if size > 0 and not self._fits(size):
            for other in set(self.path.iterdir()) - {check}:
                self.erase(other.name)
            if not self._fits(size):
                raise OSError(errno.ENOSPC, "no room for checkpoints")
        self._used += size

    def _fits(self, size: int) -> bool:
        return (
            self._used + size <= self._max_bytes and shutil.disk_usage(self.path).free - size >= SPARED_BYTES
        )

    def _measure(self) -> None:
        self._used = sum(map(_size, self.path.glob("*/*")))


class Files:
    """The `Disk` of one check."""

    def __init__(self, folder: Folder, path: Path, job: str) -> None:
        self._folder, self._path, self._job = folder, path, job
        self._has_failed = False

    def names(self) -> list[str]:
        return os.listdir(self._path)

    def size(self, name: str) -> int:
        return _size(self._path / name)

    def read(self, name: str, offset: int, size: int) -> bytes:
        with open(self._path / name, "rb", buffering=0) as file:
            return os.pread(file.fileno(), size, offset)

    def write(self, name: str, offset: int, data: bytes) -> None:
        try:
            self._write(name, offset, data)
        except OSError as error:
            if not self._has_failed:
                _log.warning(
                    "cannot save a checkpoint, so a loss will cost more", extra={"error": str(error)}
                )
            self._has_failed = True
            raise

    def _write(self, name: str, offset: int, data: bytes) -> None:
        if not (before := self.size(name)) and not (self._path / _JOB).exists():
            self._path.mkdir(parents=True, exist_ok=True)
            (self._path / _JOB).write_text(self._job)
        self._folder.charge(self._path, offset + len(data) - before)
        with open(self._path / name, "ab") as file:
            if before != offset:
                file.truncate(offset)
            file.write(data)

    def replace(self, name: str, data: bytes) -> None:
        self.write("new", 0, data)
        before = self.size(name)
        os.replace(self._path / "new", self._path / name)
        self._folder.charge(self._path, -before)

    def remove(self, name: str) -> None:
        self._folder.charge(self._path, -self.size(name))
        (self._path / name).unlink(missing_ok=True)


def _size(path: Path) -> int:
    try:
        return path.stat().st_size
    except OSError:
        return 0
