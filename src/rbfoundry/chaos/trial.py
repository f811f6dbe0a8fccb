"""One whole run on this machine: a rig, a recorder in a process of its own, and the faults."""

import asyncio
import contextlib
import time
from collections.abc import Sequence
from pathlib import Path

from rbfoundry.chaos import rig as rigs
from rbfoundry.chaos.faults import Striker
from rbfoundry.chaos.history import Recorder, Stuck
from rbfoundry.chaos.logs import bugs_in
from rbfoundry.chaos.record import Load
from rbfoundry.chaos.restore import keep_survivors, restore_and_read
from rbfoundry.chaos.steps import NotRecovering
from rbfoundry.core.errors import InputError


class RecorderFailed(Exception):
    """The test itself broke down, which says nothing of the cluster."""


async def run_trial(
    folder: Path, load: Load, workers: int, faults: Sequence[str], rounds: int, images: bool
) -> list[Path]:
    """Returns the files of the history: the clients' calls, and the faults."""
    calls, strikes = folder / "history.jsonl", folder / "faults.jsonl"
    with contextlib.closing(Recorder(strikes, load.seed)) as log:
        async with rigs.running(folder, workers, images) as rig:
            options = f"--seed={load.seed}", f"--rate={load.rate}", f"--patience={load.patience}"
            recorder = rig.start_recorder(str(calls), *options)
            try:
                await Striker(rig, calls, log, load.seed, load.patience).strike(faults, rounds)
            except* NotRecovering as errors:
                log.add(Stuck(time.monotonic(), str(errors.exceptions[0])))
                await rig.kill(rig.crashed(rig.everyone))
                rig.start(rig.everyone)
            recorder.terminate()
            if await asyncio.to_thread(recorder.wait):
                raise RecorderFailed(f"the recorder failed: see {rig.log(rigs.RECORDER)}")
            for backup in [*rig.backups, *await keep_survivors(rig, log)]:
                try:
                    await asyncio.wait_for(restore_and_read(rig, backup, log), load.patience)
                except (InputError, TimeoutError) as error:
                    log.add(Stuck(time.monotonic(), f"{backup.name} could not be restored: {error!r}"))
            for name in rig.everyone:
                for bug in sorted(bugs_in(rig.log(name))):
                    log.add(Stuck(time.monotonic(), f"{name} logged {bug}"))
    return [calls, strikes]
