"""What faults are made of: striking processes, and waiting for what the cluster owes in between."""

import asyncio
import contextlib
import signal
import time
from collections.abc import AsyncIterator, Callable, Sequence
from pathlib import Path
from random import Random
from typing import TypeVar, cast

from rbfoundry import api
from rbfoundry.catalog.commands import Receipt
from rbfoundry.chaos.history import BackedUp, Recorder, Struck, Tail, Target
from rbfoundry.chaos.rig import REPLICAS, Rig
from rbfoundry.chaos.writers import BUILD
from rbfoundry.core.errors import InputError
from rbfoundry.net.ledger_client import LedgerUnavailable
from rbfoundry.replica import admin as ledger_admin

OUTAGE_SECONDS = (2.0, 4.0)
"""Longer than an election or a coordinator's takeover."""
CLOCK_JUMPS = (-86_400, -30, 30, 86_400)
TORN_BYTES = 600
ENTRIES = 40
"""How far the log must grow before a fault goes on, so that there is always something new to lose."""

Answer = TypeVar("Answer")


class NotRecovering(Exception):
    """The cluster stays down though it is owed a recovery."""


class Steps:
    def __init__(self, rig: Rig, calls: Path, log: Recorder, random: Random, patience: float) -> None:
        """`calls` is the history that the clients are writing."""
        self._rig, self._calls, self._log, self._patience = rig, calls, log, patience
        self._random = random

    def _struck(self, fault: str, victims: list[str], during: tuple[str, ...] = ()) -> list[str]:
        if crashed := self._rig.crashed(self._rig.everyone):
            raise NotRecovering(f"{', '.join(crashed)} ended without being killed: see its log")
        roles = cast(tuple[Target, ...], tuple({name.partition("-")[0] for name in victims}))
        self._log.add(Struck(time.monotonic(), fault, roles, tuple(victims), during))
        return victims

    async def _inflict(self, kind: str, victims: list[str], seconds: float, random: Random) -> None:
        """Strike a fault that any role can have, and heal it after `seconds`."""
        rig = self._rig
        async with contextlib.AsyncExitStack() as undo:
            if kind == "pause":
                undo.enter_context(rig.paused(victims))
            elif kind.startswith("cut off"):
                role = victims[0].partition("-")[0] if kind.endswith("its kind") else ""
                others = [name for name in rig.everyone if name not in victims and name.startswith(role)]
                sides = random.sample([victims, others], 2)
                await undo.enter_async_context(rig.network.cut(*sides, one_way=kind.endswith("one way")))
            elif kind == "full disk":
                undo.enter_context(rig.without_room(victims, random))
            elif kind == "clock jump":
                undo.enter_context(rig.under(victims, clock_ahead=random.choice(CLOCK_JUMPS)))
            else:
                await rig.kill(victims)
                undo.callback(rig.start, victims)
                for name in victims if kind == "power loss" else ():
                    rig.disks[name].lose_unsynced(random.randrange(TORN_BYTES))
            await asyncio.sleep(seconds)

    async def _stop(self, fault: str, victims: list[str], how: signal.Signals = signal.SIGKILL) -> list[str]:
        await self._rig.kill(self._struck(fault, victims), how)
        return victims

    async def _lose_power(self, victims: list[str]) -> None:
        for name in await self._stop("power loss", victims):
            self._rig.disks[name].lose_unsynced()

    async def _outage(self) -> None:
        await asyncio.sleep(self._random.uniform(*OUTAGE_SECONDS))

    async def _leader_first(self) -> list[str]:
        order = self._random.sample(REPLICAS, len(REPLICAS))
        leader = await self._written()
        return sorted(order, key=lambda name: name != leader)

    async def _written(self, among: Sequence[str] = REPLICAS) -> str:
        """Return a leader among these the moment that a writer hears of new verdicts saved.

        Its log must first have grown. That alone would not do, since requests and leases also make it grow.
        """
        first: dict[int, int] = {}
        async with self._owed("no new verdicts were saved"):
            while True:
                health = await self._rig.ledger.health()
                for name, replica in zip(REPLICAS, health.replicas, strict=True):
                    leads = name in among and replica.state == "leader"
                    if leads and replica.commit >= first.setdefault(replica.view, replica.head) + ENTRIES:
                        await self._acknowledged()
                        return name
                await asyncio.sleep(0.05)

    async def _acknowledged(self) -> None:
        tail = Tail(self._calls)
        while not any(write.got == Receipt() and write.verdicts[0].build == BUILD for write in tail.writes()):
            await asyncio.sleep(0.002)

    async def _running(self, names: Sequence[str]) -> None:
        async with self._owed(f"{', '.join(names)} did not start"):
            while True:
                health = await self._rig.ledger.health()
                if all(health.replicas[REPLICAS.index(name)].running for name in names):
                    return
                await asyncio.sleep(0.05)

    async def _recovered(self) -> None:
        async with self._owed("the five replicas had not all caught up"):
            while not await self._rig.ledger.settle(1.0):
                await asyncio.sleep(0.05)

    @contextlib.asynccontextmanager
    async def _owed(self, otherwise: str) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout(self._patience):
                yield
        except TimeoutError:
            health = await self._rig.ledger.health()
            raise NotRecovering(f"after {self._patience:g} s {otherwise} ({health.summary})") from None

    async def _back_up(self) -> None:
        """It is restored when the run is over."""
        since, backup = time.monotonic(), self._rig.folder / f"backup-{len(self._rig.backups) + 1}"
        async with self._owed("no backup had been made"):
            while not backup.exists():
                with contextlib.suppress(LedgerUnavailable):
                    await ledger_admin.back_up(self._rig.ledger, backup)
        self._rig.backups.append(backup)
        self._log.add(BackedUp(since, time.monotonic()))

    async def _answered(self, call: Callable[..., Answer], *arguments: object) -> Answer:
        """Make an engineer's call until a coordinator answers it."""
        while True:
            try:
                return await asyncio.to_thread(call, *arguments)
            except api.Unavailable:
                await asyncio.sleep(0.05)
            except InputError as error:
                raise NotRecovering(f"{call.__name__} was refused: {error}") from error
