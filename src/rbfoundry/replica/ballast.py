"""Disk space that a replica holds back, and gives up when a write fails on a full disk.

Even a replica that only answers queries must write a little, to open its folder and to vote. The file has no
name, so the space is also free for the next process if this one dies.
"""

import contextlib
import os
import shutil
import tempfile
from pathlib import Path
from typing import BinaryIO

from rbfoundry.ledger.space import COMMAND_RESERVE_BYTES

BALLAST_BYTES = 12 << 20
"""The largest command may still be on its way."""


class Ballast:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._file: BinaryIO | None = None

    def take(self) -> None:
        """Hold the space, if no command would lack it."""
        with contextlib.suppress(OSError), contextlib.ExitStack() as undo:
            if (
                not self._file
                and shutil.disk_usage(self._folder).free > COMMAND_RESERVE_BYTES + BALLAST_BYTES
            ):
                file = undo.enter_context(tempfile.TemporaryFile(dir=self._folder))
                os.posix_fallocate(file.fileno(), 0, BALLAST_BYTES)
                self._file = file
                undo.pop_all()

    def drop(self) -> None:
        if self._file is not None:
            self._file.close()
            self._file = None
