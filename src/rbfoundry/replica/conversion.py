"""Converts the rows that an earlier release left, while the replica goes on replicating and leading.

Another process rewrites a copy of the state, which then takes the state's place in one step. So a conversion
of any length stops no heartbeat, and one that is interrupted has changed nothing. That process writes each
row as it makes it, so its memory does not grow with the rows.
"""

import asyncio
import contextlib
import logging
import shutil
from functools import partial
from pathlib import Path

from rbfoundry.ledger.application import Converting
from rbfoundry.ledger.storage.table import RocksTable
from rbfoundry.ledger.storage.volume import CONVERSION, Volume
from rbfoundry.system.pools import Pool, PoolFailed

PAUSE_SECONDS, LONGEST_PAUSE_SECONDS = 1.0, 600.0
_OLD, _NEW, _PROGRESS = "old", "new", "progress"

_log = logging.getLogger(__name__)


class Conversion:
    def __init__(self, volume: Volume) -> None:
        self._volume, self._folder = volume, volume.folder / CONVERSION
        self._failures, self._why = 0, ""
        self.is_pausing = False

    async def converted_copy(self, application: Converting) -> Path | None:
        """The folder of a copy of the state as it is now, with new rows. None if its process has failed."""
        self.discard()
        self._folder.mkdir()
        self._volume.table.copy_to(self._folder / _NEW)
        try:
            with contextlib.closing(Pool(1)) as pool:
                await pool.run(partial(_convert, self._folder, application))
        except (PoolFailed, MemoryError) as error:
            self._failures, self._why = self._failures + 1, str(error) or "it ran out of memory"
            _log.warning("the conversion of an earlier release's rows has failed: %s", self._why)
            return None
        return self._folder / _NEW

    async def pause(self) -> None:
        """After a failure. Each takes the machine's memory for a while, so the pauses grow."""
        self.discard()
        self.is_pausing = True
        await asyncio.sleep(min(PAUSE_SECONDS * self._failures**2, LONGEST_PAUSE_SECONDS))
        self.is_pausing = False

    def discard(self) -> None:
        shutil.rmtree(self._folder, ignore_errors=True)

    @property
    def problem(self) -> str:
        """For an operator."""
        done = ""
        with contextlib.suppress(OSError):
            done = f" (it has done {(self._folder / _PROGRESS).read_text()})"
        advice = "Leave it running"
        if self._failures:
            times = "once" if self._failures == 1 else f"{self._failures} times"
            advice = f"That has failed {times} ({self._why}). See that its machine has 1 GiB of memory free"
        return f"it is converting an earlier release's rows{done}, and calls wait for that. {advice}"


class _Rows:
    """A table that takes each change at once."""

    def __init__(self, table: RocksTable) -> None:
        self._table, self.get, self.scan = table, table.get, table.scan

    def put(self, key: bytes, value: bytes) -> None:
        self._table.write({key: value})

    def delete(self, key: bytes) -> None:
        self._table.write({key: None})


def _convert(folder: Path, application: Converting) -> None:
    def report(done: str) -> None:
        (draft := folder / f"{_PROGRESS}.tmp").write_text(done)
        draft.rename(folder / _PROGRESS)

    with contextlib.closing(RocksTable(folder / _NEW)) as new:
        new.copy_to(folder / _OLD)
        with contextlib.closing(RocksTable(folder / _OLD, read_only=True)) as old:
            application.convert(old, _Rows(new), report)
        new.flush(wait=True)
