"""A process's input, and whether an earlier life left off in the middle of one of its lines.

A pipe may outlive the node, and what has been read from it is gone. The rest of a line is then no line.
"""

import os
import select
import stat
from pathlib import Path

_READ_BYTES = 64 << 10
_MARK_BYTES = 96
_BOOT_ID = Path("/proc/sys/kernel/random/boot_id")


class MarkFailed(Exception):
    """The file that says where the input stands cannot be used."""


class Input:
    """The file `mark` names the pipe while a line may be half read. It need not outlast a boot."""

    def __init__(self, descriptor: int, mark: Path) -> None:
        self._descriptor, self._mark, self._pipe = descriptor, -1, b""
        self.begins_inside_a_line = False
        status = os.fstat(descriptor)
        if stat.S_ISFIFO(status.st_mode) or stat.S_ISSOCK(status.st_mode):
            try:
                self._pipe = f"{status.st_dev} {status.st_ino} {_BOOT_ID.read_text()}".encode()
                self._mark = os.open(mark, os.O_RDWR | os.O_CREAT, 0o600)
                self.begins_inside_a_line = os.pread(self._mark, _MARK_BYTES, 0).rstrip(b" ") == self._pipe
            except OSError as error:
                raise MarkFailed(error) from error
        self._splits_lines = self.begins_inside_a_line

    def read(self) -> bytes:
        """Some bytes, or none at the end."""
        if self._splits_lines:  # Mark first, since a kill may come just after the read.
            select.select([self._descriptor], [], [])
            self._note(self._pipe)
        data = self._read_some()
        if data[-1:] not in (b"", b"\n"):
            self._splits_lines = True
            self._note(self._pipe)
        elif self._splits_lines:
            self._note(b"")
        return data

    def _read_some(self) -> bytes:
        while True:
            try:
                return os.read(self._descriptor, _READ_BYTES)
            except BlockingIOError:
                select.select([self._descriptor], [], [])

    def _note(self, pipe: bytes) -> None:
        try:
            if self._pipe:
                os.pwrite(self._mark, pipe.ljust(_MARK_BYTES), 0)
        except OSError as error:
            raise MarkFailed(error) from error
