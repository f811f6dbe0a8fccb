"""Reads a state's files again and again, so that damage is met while the other replicas still have the data.

RocksDB never changes a byte that it has written to a table file or a manifest. So each must have the checksum
that it had at the last pass. Damage from before a file's first pass is left to `Volume.begin_scrub`.
The other files that a start needs have checksums of their own, and are read beside that.
"""

import asyncio
import contextlib
import errno
import itertools
import os
import shutil
import zlib
from functools import partial
from pathlib import Path
from typing import NamedTuple

from rbfoundry.ledger import copies
from rbfoundry.ledger.disk import DiskUnusable
from rbfoundry.ledger.state import applied_position
from rbfoundry.ledger.storage.folder import files_named
from rbfoundry.ledger.storage.table import RocksTable
from rbfoundry.ledger.storage.volume import RECHECKED_COPY, SCRUB_BYTES, VERIFIED_AT_OPEN, Volume
from rbfoundry.replica.threads import off_the_loop

BYTES_A_SECOND = 2 << 20
PIECE_BYTES = 1 << 20
LEAST_PIECE_BYTES = 64 << 10
"""A smaller piece costs as much to read."""
REST_SECONDS = 1.0
FILES_LISTED_A_SECOND = 100
TRIES_OF_A_SECTOR = 3
RECHECKED_STEPS = 2 * VERIFIED_AT_OPEN // copies.STEP_BYTES
"""A borrower that fails to open a copy cannot say where the damage is."""


class _Sum(NamedTuple):
    """The checksum of a file's first `size` bytes."""

    size: int = 0
    crc: int = 0


class Scrubber:
    def __init__(self) -> None:
        self._sums: dict[Path, _Sum] = {}

    async def run(self, volume: Volume) -> None:
        while True:
            await self.one_pass(volume.table.folder)
            await asyncio.sleep(REST_SECONDS)

    async def one_pass(self, folder: Path) -> None:
        """Raises DiskUnusable, or OSError if the disk cannot read."""
        sums = {}
        try:
            for file in await off_the_loop(partial(files_named, folder, r"MANIFEST-\d+", r"\d+\.sst")):
                try:
                    sums[file] = await self._check(file, self._sums.get(file, _Sum()))
                except FileNotFoundError:
                    continue  # A compaction has replaced it.
        except OSError as error:
            if error.errno == errno.EIO:
                raise
            return  # A lack of memory or descriptors says nothing about the disk.
        self._sums = sums

    async def _check(self, file: Path, known: _Sum) -> _Sum:
        if await _read_on(file, _Sum(), known.size) != known:
            raise DiskUnusable(f"its state is damaged: {file.name} has changed since it was written")
        return await _read_on(file, known, file.stat().st_size)


async def reread_the_rest(volume: Volume) -> None:
    """The small files, the list of table files, and a little more of the log each time."""
    log, op, end = volume.log, 0, 0
    for turn in itertools.count():
        await asyncio.sleep(REST_SECONDS)
        with contextlib.suppress(OSError):  # The replica's own writes tell whether the disk works.
            volume.require_files()
            if turn % (1 + volume.table.file_count // FILES_LISTED_A_SECOND) == 0:
                volume.table.require_files()
        op, end = max(op, log.base.op), min(end, log.synced)
        if op >= end:  # A pass that followed the log's end would never begin again.
            op, end = log.base.op, log.synced
        if op < end:
            op = log.reread(op + 1, end, SCRUB_BYTES)


async def recheck(volume: Volume, near: bytes) -> None:
    """Verify the rows from a key on as a borrower did, whose own disk may have been at fault."""
    table, folder = volume.table, volume.folder / RECHECKED_COPY
    try:
        table.copy_to(folder)
        with contextlib.closing(RocksTable(folder, read_only=True)) as copy:
            steps = copies.verification(copy, applied_position(table), near)
            for _ in itertools.islice(steps, RECHECKED_STEPS):
                await asyncio.sleep(0)
                if volume.table is not table:
                    return
    finally:
        shutil.rmtree(folder, ignore_errors=True)


async def _read_piece(file: Path, so_far: _Sum, size: int) -> _Sum:
    """A piece that keeps failing is damage, if the disk reads another file after each failure."""
    for _ in range(TRIES_OF_A_SECTOR):
        try:
            return await off_the_loop(partial(_add_piece, file, so_far, size))
        except OSError as error:
            if error.errno != errno.EIO:
                raise
        await off_the_loop(partial(_add_piece, file.with_name("CURRENT"), _Sum(), 1))
        await asyncio.sleep(REST_SECONDS)
    raise DiskUnusable(f"its state is damaged: the disk cannot read a part of {file.name}")


async def _read_on(file: Path, so_far: _Sum, end: int) -> _Sum:
    while (size := min(end - so_far.size, PIECE_BYTES)) > 0:
        before, so_far = so_far, await _read_piece(file, so_far, size)
        if so_far == before:
            break
        await asyncio.sleep(max(size, LEAST_PIECE_BYTES) / BYTES_A_SECOND)
    return so_far


def _add_piece(file: Path, so_far: _Sum, size: int) -> _Sum:
    with file.open("rb", buffering=0) as opened:
        # The kernel's cache would go on showing what was written, until the reboot that needs the disk.
        os.posix_fadvise(opened.fileno(), so_far.size, PIECE_BYTES, os.POSIX_FADV_DONTNEED)
        os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_RANDOM)  # Reading ahead would read all twice.
        piece = os.pread(opened.fileno(), size, so_far.size)
    return _Sum(so_far.size + len(piece), zlib.crc32(piece, so_far.crc))
