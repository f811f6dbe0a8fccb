"""Converts the rows that an earlier release left, while the replica goes on replicating and leading.

Another process rewrites a copy of the state, which then takes the state's place in one step. So a conversion
of any length stops no heartbeat, and one that is interrupted has changed nothing.
"""

import contextlib
import shutil
from functools import partial
from pathlib import Path

from rbfoundry.ledger.application import Converting
from rbfoundry.ledger.storage.table import RocksTable
from rbfoundry.ledger.storage.volume import CONVERTED_COPY, Volume
from rbfoundry.system.pools import Pool


async def converted_copy(volume: Volume, application: Converting) -> Path:
    """The folder of a copy of the state as it is now, with new rows. Raises PoolFailed."""
    shutil.rmtree(folder := volume.folder / CONVERTED_COPY, ignore_errors=True)
    volume.table.copy_to(folder)
    with contextlib.closing(Pool(1)) as pool:
        await pool.run(partial(_convert, folder, application))
    return folder


def _convert(folder: Path, application: Converting) -> None:
    with contextlib.closing(RocksTable(folder)) as table:
        table.write(application.new_rows(table))
        table.flush(wait=True)
