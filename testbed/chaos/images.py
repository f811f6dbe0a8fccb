"""A disk that is an ext4 file system of its own, in an image file. Mounting it needs root.

Here the kernel decides what a power loss takes, so native code's syncs, writes in place, renames and new
folder entries are all put to the test. A full disk is really full.
"""

import contextlib
import ctypes
import errno
import fcntl
import os
import shutil
import struct
import subprocess
import time
from collections.abc import Iterator
from functools import cache
from pathlib import Path

from rbfoundry.core.errors import InputError
from testbed.chaos.disks import Disk

IMAGE_BYTES = 4 << 30
_OPTIONS = "loop,noauto_da_alloc,commit=600"
"""Without ext4's own rescues of programs that forget to sync."""
_CLONE_NEWNS = 0x20000
_EXT4_IOC_SHUTDOWN = 0x8004587D
_KEEP_JOURNAL, _KEEP_NOTHING = 1, 2
_UNMOUNT_SECONDS = 30.0


class ImageDisk(Disk):
    def __init__(self, place: Path, cleanup: contextlib.ExitStack) -> None:
        _keep_mounts_private()
        self._image, self._root = place.with_suffix(".ext4"), place.with_suffix(".mounted")
        self._root.mkdir()
        with self._image.open("xb") as image:
            image.truncate(IMAGE_BYTES)
        _run("mkfs.ext4", "-q", "-m", "0", "-E", "lazy_journal_init=1", self._image)
        _run("mount", "-o", _OPTIONS, self._image, self._root)
        cleanup.callback(self._unmount)
        if place.exists():
            shutil.move(place, self._root)
        super().__init__(place, self._root / place.name)

    def lose_unsynced(self, spared: int = 0) -> None:
        """If anything is `spared`, it is the journal: new names and lengths stay, without their data."""
        descriptor = os.open(self._root, os.O_RDONLY)
        try:
            if os.fstat(descriptor).st_dev == self._image.stat().st_dev:
                raise OSError(f"{self._root} is not mounted, and the machine's own disk must not be stopped")
            kept = _KEEP_JOURNAL if spared else _KEEP_NOTHING
            fcntl.ioctl(descriptor, _EXT4_IOC_SHUTDOWN, struct.pack("I", kept))
        finally:
            os.close(descriptor)
        self._unmount()
        _run("mount", "-o", _OPTIONS, self._image, self._root)

    @contextlib.contextmanager
    def full(self, room: int) -> Iterator[None]:
        """Meanwhile only `room` bytes are free."""
        filler = self._root / "filler"
        with filler.open("wb") as file:
            try:
                os.posix_fallocate(file.fileno(), 0, IMAGE_BYTES)
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
            file.truncate(os.fstat(file.fileno()).st_size - room)
        try:
            yield
        finally:
            filler.unlink()

    def _count_as_synced(self) -> None:
        _run("sync", "--file-system", self._root)

    def _unmount(self) -> None:
        """The children of a killed process may hold their files a moment longer."""
        deadline = time.monotonic() + _UNMOUNT_SECONDS
        while time.monotonic() < deadline:
            with contextlib.suppress(InputError):
                return _run("umount", self._root)
            time.sleep(0.05)
        return _run("umount", self._root)


@cache
def _keep_mounts_private() -> None:
    """Any sandbox that started meanwhile would get a copy of a mount, and keep a stopped file system alive.

    It holds for this thread and all that it starts. The mounts go when they do, however that happens.
    """
    if ctypes.CDLL(None, use_errno=True).unshare(_CLONE_NEWNS):
        raise InputError(f"expected root for --images ({os.strerror(ctypes.get_errno())})")
    _run("mount", "--make-rprivate", "/")


def _run(*command: str | Path) -> None:
    try:
        subprocess.run(command, check=True, capture_output=True, text=True)
    except (OSError, subprocess.CalledProcessError) as error:
        said = getattr(error, "stderr", str(error)).strip()
        raise InputError(
            f"{command[0]} failed: expected root and loop devices for --images ({said})"
        ) from error
