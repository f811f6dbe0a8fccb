"""An incarnation's memory, kept where it outlasts the process but not the machine.

A disk cannot show that it is current, since an old image looks the same. A file in the machine's memory can,
because no restore of a disk brings an old one back. So a replica whose process was killed goes on as if it
had been paused, and needs nobody to recover from. The file is under /dev/shm, which unlike /run every user
may write, and which is never on a disk. Without it, a restart is like a reboot.

A stop on purpose deletes it. A snapshot of the machine would bring back the file and the folder together, and
stopping the replica first is what makes such a snapshot safe.
"""

import contextlib
import hashlib
import logging
import mmap
import os
import struct
import zlib
from pathlib import Path

import msgspec

from rbfoundry.ledger.application import FORMAT_VERSION
from rbfoundry.ledger.memory import Memory

_BYTES = 1024
_HEADER = struct.Struct("!IH")  # checksum, length
_encode = msgspec.msgpack.Encoder().encode
_log = logging.getLogger(__name__)


def _file_for(folder: Path) -> Path:
    name = hashlib.sha256(os.fsencode(os.path.realpath(folder))).hexdigest()[:32]
    return Path(f"/dev/shm/rbfoundry-{os.getuid()}", name)


def forget(folder: Path) -> None:
    """Do to the replica in this folder what a reboot would."""
    _file_for(folder).unlink(missing_ok=True)


class Keepsake:
    """The caller holds the folder's lock."""

    def __init__(self, folder: Path, replica: str) -> None:
        """What another `replica`, release or boot has left is ignored. It is named by number and address."""
        self._map: mmap.mmap | None = None
        self._kept: Memory | None = None
        try:
            boot = Path("/proc/sys/kernel/random/boot_id").read_text()
            self._salt = zlib.crc32(f"{boot} {FORMAT_VERSION} {replica}".encode())
            self._map = _mapped(_file_for(folder))
        except OSError as error:
            _log.warning("a restart of this process will count as a reboot: %s", error)

    def recall(self) -> Memory | None:
        if self._map is not None:
            checksum, size = _HEADER.unpack_from(self._map)
            if zlib.crc32(content := self._map[_HEADER.size :][:size], self._salt) == checksum:
                with contextlib.suppress(msgspec.DecodeError):
                    return msgspec.msgpack.decode(content, type=Memory)
        return None

    def keep(self, memory: Memory) -> None:
        """Call it before any message leaves. A kill halfway leaves a wrong checksum, and so no memory."""
        if self._map is not None and memory != self._kept:
            content, self._kept = _encode(memory), memory
            record = _HEADER.pack(zlib.crc32(content, self._salt), len(content)) + content
            self._map[: len(record)] = record


def _mapped(file: Path) -> mmap.mmap:
    file.parent.mkdir(0o700, exist_ok=True)
    if (found := file.parent.lstat()).st_uid != os.getuid() or found.st_mode & 0o077:
        raise PermissionError(f"{file.parent} is not this user's alone")
    descriptor = os.open(file, os.O_RDWR | os.O_CREAT, 0o600)
    try:
        os.posix_fallocate(descriptor, 0, _BYTES)
        return mmap.mmap(descriptor, _BYTES)
    finally:
        os.close(descriptor)
