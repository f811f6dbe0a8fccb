"""What lets a replica vote, follow a new leader and answer queries on a disk that has no byte free.

An election writes a promise and one entry, and applies that entry. The first two get their blocks ahead of
time, and the state is held in memory. A file system that copies on write ignores blocks that were set aside.
"""

import errno
import os
from collections.abc import Mapping
from pathlib import Path

from rbfoundry.ledger.state import Table, Transaction
from rbfoundry.ledger.storage.folder import PROMISE_FILE, floor_record
from rbfoundry.system.blocks import set_aside
from rbfoundry.system.durable import write_file

AHEAD_BYTES = 2 << 20
"""Of the log. That covers the commands which are on their way when the disk fills, unless they are large."""


def is_full(error: OSError) -> bool:
    return error.errno in (errno.ENOSPC, errno.EDQUOT)


def allocate_ahead(descriptor: int, end: int) -> bool:
    """Set aside the blocks after a file's `end`, and leave its length as it is. Returns whether it could."""
    return set_aside(descriptor, end, AHEAD_BYTES)


def prepare_promise(folder: Path) -> None:
    if not (folder / PROMISE_FILE).exists():
        write_file(folder / PROMISE_FILE, floor_record(0))


def promise(folder: Path, view: int) -> None:
    """Durably enter a view, in place and within one sector, where no new `meta` can be written."""
    descriptor = os.open(folder / PROMISE_FILE, os.O_WRONLY)
    try:
        os.pwrite(descriptor, floor_record(view), 0)
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


class Overflow(Transaction):
    """A table whose writes stay in memory once a flush has found the disk full. The log has them all."""

    def __init__(self, table: Table) -> None:
        super().__init__(table)
        self._stored = table
        self.error: OSError | None = None
        """The table takes nothing more until it is opened again."""

    def write(self, changes: Mapping[bytes, bytes | None]) -> None:
        if self.error is None:
            try:
                return self._stored.write(changes)
            except OSError as error:
                self.begin(error)
        self.changes.update(changes)

    def begin(self, error: OSError) -> None:
        if not is_full(error):
            raise error
        self.error = error
