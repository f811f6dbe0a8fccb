"""One whole run on this machine: a rig, a recorder in a process of its own, the faults, and the restores."""

import asyncio
import contextlib
import shutil
import time
from collections.abc import Sequence
from pathlib import Path

from rbfoundry.core.errors import InputError
from rbfoundry.replica.admin import restore
from testbed.chaos import rig as rigs
from testbed.chaos.faults import LEDGER_FAULTS, LedgerStriker
from testbed.chaos.history import Mark, Recorder, Restored, Stuck
from testbed.chaos.partial_cuts import PARTIAL_CUTS, CutStriker
from testbed.chaos.processes import NotRecovering
from testbed.chaos.record import Load, read_ledger, send_again
from testbed.chaos.rig import COORDINATORS, LEARNER, REPLICAS, Rig
from testbed.chaos.role_faults import RoleStriker
from testbed.chaos.setbacks import run_setbacks
from testbed.chaos.withdrawal import Withdrawer
from testbed.chaos.writers import connect

SETBACKS = "setbacks"
FAULTS = (SETBACKS, *LEDGER_FAULTS, *PARTIAL_CUTS)


class RecorderFailed(Exception):
    """The test itself broke down, which says nothing of the cluster."""


async def run_trial(
    folder: Path, load: Load, workers: int, faults: Sequence[str], rounds: int, images: bool
) -> list[Path]:
    """Returns the files of the history: the clients' calls, and the faults."""
    calls, strikes = folder / "history.jsonl", folder / "faults.jsonl"
    with contextlib.closing(Recorder(strikes, load.seed)) as log:
        if SETBACKS in faults:
            await run_setbacks(folder / SETBACKS, log, load.seed, load.patience)
        if set(faults) == {SETBACKS}:
            return [strikes]
        async with rigs.running(folder, workers, images) as rig:
            options = f"--seed={load.seed}", f"--rate={load.rate}", f"--patience={load.patience}"
            recorder = rig.start_recorder(str(calls), *options)
            try:
                await _strike(rig, calls, log, load, faults, rounds)
            except* NotRecovering as errors:
                log.add(Stuck(str(errors.exceptions[0])))
                with contextlib.suppress(NotRecovering):
                    rig.require_running()
                rig.start(rig.everyone)
            recorder.terminate()
            if await asyncio.to_thread(recorder.wait):
                raise RecorderFailed(f"the recorder failed: see {rig.log(rigs.RECORDER)}")
            await rig.kill([rigs.RECORDER])  # Its end is no crash.
            if _keep_survivors(rig):
                try:
                    await Withdrawer(rig, calls, log, f"{load.seed}/lesson", load.patience).dispute_a_lesson()
                    await Withdrawer(rig, calls, log, f"{load.seed}/withdrawal", load.patience).withdraw()
                except NotRecovering as error:
                    log.add(Stuck(str(error)))
            for backup, since, until in rig.backups:
                try:
                    await asyncio.wait_for(_restore_and_read(rig, backup, since, until, log), load.patience)
                except (InputError, TimeoutError) as error:
                    log.add(Stuck(f"{backup.name} could not be restored: {error!r}"))
            for bug in await rig.logged_bugs():
                log.add(Stuck(bug))
    return [calls, strikes]


async def _strike(
    rig: Rig, calls: Path, log: Recorder, load: Load, faults: Sequence[str], rounds: int
) -> None:
    ledger, enough = LedgerStriker(rig, calls, log, f"{load.seed}/ledger", load.patience), asyncio.Event()
    await ledger.recovered()
    async with asyncio.TaskGroup() as tasks:
        for role in (COORDINATORS, rig.workers, (LEARNER,)):
            striker = RoleStriker(rig, calls, log, f"{load.seed}/{role[0]}", load.patience)
            tasks.create_task(striker.harass(role, enough))
        for _ in range(rounds):
            await ledger.strike([name for name in faults if name in LEDGER_FAULTS])
        enough.set()
    cuts = CutStriker(rig, calls, log, f"{load.seed}/cuts", load.patience)
    for _ in range(rounds):
        await cuts.strike([name for name in faults if name in PARTIAL_CUTS])
    await striker.restart_learner()
    await ledger.destroy_two()


def _keep_survivors(rig: Rig) -> bool:
    """With two replicas destroyed, each of the other three disks must serve as a backup.

    Only a leader answers clients, so nothing else would show a follower whose state has gone its own way.
    Returns whether the run got that far.
    """
    since, survivors = time.monotonic(), [name for name in REPLICAS if rig.disks[name].folder.exists()]
    if len(survivors) != len(REPLICAS) - 2:
        return False
    with rig.paused(survivors):
        for name in survivors:
            copy = shutil.copytree(rig.disks[name].folder, rig.folder / f"survivor-{name}")
            rig.backups.append((copy, since, time.monotonic()))
    return True


async def _restore_and_read(rig: Rig, backup: Path, since: float, until: float, log: Recorder) -> None:
    """A first start needs all five folders. Then one replica gets its disk of another ledger back."""
    await rig.kill(rig.everyone)
    restore(backup, restored := backup.with_suffix(".restored"))
    rig.change_ledger(restored)
    stray = next(rig.disks[name] for name in REPLICAS if rig.disks[name].folder.exists())
    stray.folder.rename(earlier := backup.with_suffix(".stray"))
    for name in REPLICAS:
        rig.disks[name].swap_for(restored / name)
    rig.start(REPLICAS)
    with contextlib.closing((catalog := connect(rig.layout)).ledger):
        await read_ledger(catalog)
        await rig.kill(REPLICAS)
        stray.swap_for(earlier)
        rig.start(REPLICAS)
        _, verdicts, requests = await read_ledger(catalog)
        marks = [(place, Mark.of(record)) for place, record in verdicts]
        log.add(Restored(since, until, marks, requests, await send_again(catalog, verdicts)))
