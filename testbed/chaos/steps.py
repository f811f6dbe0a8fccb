"""What faults are made of: striking processes, and waiting for what the cluster owes in between."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable, Sequence
from pathlib import Path
from random import Random
from typing import Any, TypeVar

from rbfoundry import api
from rbfoundry.catalog.commands import Receipt
from rbfoundry.core.errors import InputError
from rbfoundry.net.ledger_client import LedgerUnavailable
from rbfoundry.replica import backups
from testbed.chaos.history import Recorder, Struck, WriteCall, follow
from testbed.chaos.processes import NotRecovering
from testbed.chaos.rig import REPLICAS, Rig
from testbed.chaos.writers import BUILD

OUTAGE_SECONDS = (2.0, 4.0)
"""Longer than an election or a coordinator's takeover."""
ENTRIES = 40
"""How far the log must grow before a fault goes on, so that there is always something new to lose."""

Answer = TypeVar("Answer")


def named_faults(faults: type) -> dict[str, Any]:
    """Its public methods, as `--only` names them."""
    return {name.replace("_", "-"): fault for name, fault in vars(faults).items() if not name.startswith("_")}


class Steps:
    def __init__(self, rig: Rig, calls: Path, log: Recorder, seed: str, patience: float) -> None:
        """`calls` is the history that the clients are writing."""
        self._rig, self._calls, self._log, self._patience = rig, calls, log, patience
        self._random = Random(seed)

    def _struck(self, fault: str, victims: list[str], during: Sequence[str] = ()) -> list[str]:
        self._rig.require_running()
        self._log.add(Struck(fault, victims, during))
        return victims

    async def _inflict(
        self, fault: str, victims: list[str], seconds: tuple[float, float] = OUTAGE_SECONDS, *during: str
    ) -> None:
        """Strike a fault that any role can have, and heal it after a time within `seconds`."""
        async with self._rig.suffering(fault, self._struck(fault, victims, during), self._random):
            await asyncio.sleep(self._random.uniform(*seconds))

    async def _stop(self, fault: str, victims: list[str]) -> list[str]:
        await self._rig.stop(fault, self._struck(fault, victims), self._random)
        return victims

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
        async for write in follow(self._calls, WriteCall):
            if write.got == Receipt() and write.verdicts[0].build == BUILD:
                return

    async def _start(self, names: Sequence[str]) -> None:
        self._rig.start(names)
        async with self._owed(f"{', '.join(names)} did not start"):
            while True:
                health = await self._rig.ledger.health()
                if all(health.replicas[REPLICAS.index(name)].running for name in names):
                    return
                await asyncio.sleep(0.05)

    async def recovered(self) -> None:
        self._rig.start(REPLICAS)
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
                    await backups.back_up(self._rig.ledger, backup)
        self._rig.backups.append((backup, since, time.monotonic()))

    async def _answered(self, call: Callable[..., Answer], *arguments: object) -> Answer:
        """Make an engineer's call until a coordinator answers it."""
        while True:
            try:
                return await asyncio.to_thread(call, *arguments)
            except api.Unavailable:
                await asyncio.sleep(0.05)
            except InputError as error:
                raise NotRecovering(f"{call.__name__} was refused: {error}") from error
