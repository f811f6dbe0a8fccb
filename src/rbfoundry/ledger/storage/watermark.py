"""How far the log has been synced, kept where an old copy of the files does not rewind it unseen.

The position is the modification time of an empty file. A tool that compares contents leaves that file alone,
so it stays ahead of the old log. One that writes it sets the present time, which is further ahead still. One
that restores times does so to the log too, and no write of the replica leaves a log with such a time.
"""

import contextlib
import os
from pathlib import Path

from rbfoundry.ledger.disk import START, Position
from rbfoundry.ledger.storage.folder import LOG_FILES, WATERMARK_FILE, files_named
from rbfoundry.system.durable import sync_path, write_file

_EPOCH, _NANOSECONDS = 1 << 29, 10**9
"""The seconds count entries from 1987, since some archives take no earlier date. The rest is the view."""


class Watermark:
    """It does nothing until `create` has been called on its folder."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._file = folder, folder / WATERMARK_FILE
        self.position: Position | None = None
        with contextlib.suppress(FileNotFoundError):
            seconds, view = divmod(self._file.stat().st_mtime_ns, _NANOSECONDS)
            self.position = Position(view, seconds - _EPOCH)

    def create(self) -> None:
        if self.position is None:
            write_file(self._file, b"")
            self._set(START)
            sync_path(self._file)

    def note(self, position: Position) -> None:
        """Call it after a sync, and before a cut. Only a cut is synced, so a power loss leaves it too low."""
        if self.position is not None and position != self.position:
            is_cut = position < self.position
            try:
                self._set(position)
                if is_cut:
                    sync_path(self._file)
            except FileNotFoundError:
                self.position = None

    def _set(self, position: Position) -> None:
        encoded = (_EPOCH + position.op) * _NANOSECONDS + position.view
        os.utime(self._file, ns=(encoded, encoded))
        self.position = position

    def log_was_backdated(self) -> bool:
        """Ask before the log is opened. A write gives a file's two times the same value."""
        times = [file.stat() for file in files_named(self._folder, LOG_FILES)[-1:]]
        return self.position is not None and any(one.st_mtime_ns != one.st_ctime_ns for one in times)

    def accept_log(self) -> None:
        """For a log that is known to be current, after a `chmod` or the like."""
        for file in files_named(self._folder, LOG_FILES)[-1:]:
            os.utime(file)
