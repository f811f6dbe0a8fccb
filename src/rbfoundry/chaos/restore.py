"""The last act of a run: a ledger is restored from each backup and each surviving disk, and read.

Only a leader answers clients, so nothing else would show a follower whose state has gone its own way.
"""

import contextlib
import shutil
import time
from pathlib import Path

from rbfoundry.chaos.history import BackedUp, Mark, Recorder, Restored
from rbfoundry.chaos.record import read_requests, read_verdicts, send_again
from rbfoundry.chaos.rig import REPLICAS, Rig
from rbfoundry.replica.admin import restore


async def keep_survivors(rig: Rig, log: Recorder) -> list[Path]:
    """With two replicas destroyed, each of the other three must hold all that was acknowledged."""
    since, survivors = time.monotonic(), [name for name in REPLICAS if rig.disks[name].folder.exists()]
    await rig.kill(rig.everyone)
    copies = []
    for name in survivors if len(survivors) == len(REPLICAS) - 2 else ():
        copies.append(shutil.copytree(rig.disks[name].folder, rig.folder / f"survivor-{name}"))
        log.add(BackedUp(since, time.monotonic()))
    return copies


async def restore_and_read(rig: Rig, backup: Path, log: Recorder) -> None:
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
        verdicts = [verdict async for page in read_verdicts(catalog) for verdict in page.verdicts]
        requests = await read_requests(catalog)
        log.add(Restored([(place, Mark.of(record)) for place, record in verdicts], requests))
        log.add(await send_again(catalog, backup.name, [record for _, record in verdicts]))
