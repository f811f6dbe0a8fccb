"""The last act of a run that took backups: the ledger is restored from each, and read."""

import contextlib
from pathlib import Path

from rbfoundry.chaos.history import Mark, Restored
from rbfoundry.chaos.record import read_requests, read_verdicts
from rbfoundry.chaos.rig import REPLICAS, Rig
from rbfoundry.ledger.storage.restore import restore


async def restore_and_read(rig: Rig, backup: Path) -> Restored:
    """One replica keeps its disk of another ledger, which must not count."""
    await rig.kill(rig.everyone)
    restored = backup.with_suffix(".restored")
    restore(backup, restored)
    stray = next(name for name in REPLICAS if rig.disks[name].folder.exists())
    for name in REPLICAS:
        if name != stray:
            rig.disks[name].swap_for(restored / name)
    rig.start(REPLICAS)
    catalog = rig.catalog()
    with contextlib.closing(catalog.ledger):
        verdicts = [
            (place, Mark.of(record))
            async for page in read_verdicts(catalog)
            for place, record in page.verdicts
        ]
        return Restored(verdicts, [request.id for request in await read_requests(catalog)])
