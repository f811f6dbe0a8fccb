"""The faults of a group of controllers, and one whole run of them.

Any number may be killed, paused or cut off. At most f lose their disks at once, and only in a group that has
caught up with what was accepted before.
"""

import asyncio
import contextlib
import signal
import time
from collections.abc import Callable
from pathlib import Path
from random import Random

from rbfoundry.chaos.controllers.group import Group
from rbfoundry.chaos.controllers.program import QUIET_SECONDS
from rbfoundry.chaos.history import GroupSettled, Recorder, Struck, Stuck
from rbfoundry.chaos.record import Load
from rbfoundry.chaos.steps import CLOCK_JUMPS, NotRecovering
from rbfoundry.core.model import Model

FAULTS = (
    *("kill", "kill all", "stop", "pause", "cut off", "cut off one way", "clock jump", "new epoch", "storm"),
    *("empty disk", "old disk", "barely old disk", "full disk"),
    *("clock set back, empty disk", "clock set back, old disk"),
)
POWER_LOSSES = ("power loss", "power loss of all")
"""These need images: a controller overwrites its files in place, and syncs them in native code."""
STORM_FAULTS = 6


async def run_group(
    folder: Path, protocol: Path, model: Model, load: Load, rounds: int, images: bool
) -> Path:
    """Returns the history's file."""
    file = folder / "history.jsonl"
    with contextlib.closing(Recorder(file, load.seed)) as history, contextlib.ExitStack() as cleanup:
        group = Group(folder, protocol, model, history, cleanup, images)
        await group.wire()
        group.make_epoch()
        try:
            group.start(group.names)
            await _Striker(group, history, model.f, load).run(rounds)
        finally:
            await group.kill(group.names)
    return file


class _Striker:
    def __init__(self, group: Group, history: Recorder, f: int, load: Load) -> None:
        self._group, self._history, self._f, self._load = group, history, f, load
        self._random = Random(load.seed)

    async def run(self, rounds: int) -> None:
        faults = (*FAULTS, *(POWER_LOSSES if self._group.images else ()))
        async with asyncio.TaskGroup() as tasks:
            listening = tasks.create_task(self._group.listen())
            feeding = tasks.create_task(self._group.feed(self._load.rate))
            try:
                for _ in range(rounds):
                    for fault in self._random.sample(faults, len(faults)):
                        await self._caught_up()
                        await self._strike(fault)
                await self._caught_up()
                feeding.cancel()
                programs = self._group.programs.values()
                await self._until(
                    "lines were not accepted", lambda: all(p.sent == p.accepted for p in programs)
                )
                await self._caught_up()
                await asyncio.sleep(QUIET_SECONDS)
            except NotRecovering as error:
                self._history.add(Stuck(time.monotonic(), str(error)))
            feeding.cancel()
            listening.cancel()
        self._history.add(GroupSettled())

    async def _strike(self, fault: str) -> None:
        group, random = self._group, self._random
        if fault == "storm":
            for _ in range(STORM_FAULTS):
                await self._strike(
                    random.choice(["kill", "power loss" if group.images else "kill", "pause", "cut off"])
                )
                await asyncio.sleep(random.uniform(0.0, 1.5))
            return
        most = self._f if fault.endswith(("empty disk", "old disk")) else len(group.names) - 1
        everyone = fault in ("kill all", "power loss of all", "new epoch")
        victims = random.sample(group.names, len(group.names) if everyone else random.randint(1, most))
        seconds = random.uniform(0.0, 2.0)
        self._history.add(Struck(time.monotonic(), fault, ("node",), tuple(victims)))
        if fault == "pause":
            with group.paused(victims):
                await asyncio.sleep(seconds)
        elif fault.startswith("cut off"):
            async with group.network.cut(
                victims, set(group.names) - set(victims), one_way=fault != "cut off"
            ):
                await asyncio.sleep(seconds)
        elif fault == "new epoch":
            group.make_epoch()
            for name in victims:
                group.reload(name)
                await asyncio.sleep(seconds / len(victims))
        elif fault.startswith("clock"):
            jump = random.choice(CLOCK_JUMPS)
            with group.under(victims, clock_ahead=-abs(jump) if "back" in fault else jump):
                await self._restart(fault.rpartition(", ")[2], victims, seconds)
                await self._caught_up()
        elif fault == "full disk":
            with group.without_room(victims, random):
                await asyncio.sleep(seconds)
                await group.kill(victims)  # Those that needed room have stopped by themselves.
            group.start(victims)
        else:
            await self._restart(fault, victims, seconds)

    async def _restart(self, fault: str, victims: list[str], seconds: float) -> None:
        group = self._group
        if fault.endswith("old disk"):
            await group.copy_disks(victims)
            if fault == "old disk":
                await self._caught_up()
            await asyncio.sleep(QUIET_SECONDS if fault == "old disk" else self._random.uniform(0.0, 0.05))
        await group.kill(victims, signal.SIGTERM if fault == "stop" else signal.SIGKILL)
        for name in victims:
            if fault.endswith("old disk"):
                group.disks[name].put_copy_back()
                group.next_disks[name] = "old"
            elif fault == "empty disk":
                group.disks[name].empty()
                group.next_disks[name] = "empty"
            elif fault in POWER_LOSSES:
                group.disks[name].lose_unsynced(self._random.randrange(2))
        await asyncio.sleep(seconds)
        group.start(victims)

    async def _caught_up(self) -> None:
        """Wait until all see each other, and have the latest broadcast that each has accepted."""
        group = self._group
        programs, well = group.programs.values(), (group.epoch, dict.fromkeys(group.names, "up"))
        await self._until(
            "the members were not all up and accepting lines",
            lambda: all(
                p.accepted and (p.health.get("epoch"), p.health.get("members")) == well for p in programs
            ),
        )
        latest = {program.accepted[-1] for program in programs}
        await self._until(f"not all had {sorted(latest)}", lambda: all(latest <= p.got for p in programs))

    async def _until(self, otherwise: str, holds: Callable[[], bool]) -> None:
        deadline = time.monotonic() + self._load.patience
        while not holds():
            if crashed := self._group.crashed(self._group.names):
                raise NotRecovering(f"{', '.join(crashed)} ended without being killed: see its log")
            if time.monotonic() > deadline:
                raise NotRecovering(f"after {self._load.patience} s {otherwise}")
            await asyncio.sleep(0.05)
