"""A director's reservation: asking the coordinator for a sharded check's hosts, and keeping them."""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Collection

from msgspec.structs import replace

from rbfoundry.cluster import timing
from rbfoundry.cluster.clients import CoordinatorClient
from rbfoundry.cluster.messages import BorrowHosts, CountHosts
from rbfoundry.net.transport import Unreachable
from rbfoundry.shard.director import MAX_SHARDS
from rbfoundry.system.tasks import Result, beside
from rbfoundry.worker import pace

WORTH_A_TRY = 0.9
"""With this share of the cluster, a check that has twice filled fewer hosts does not wait for the rest."""
HOLD_OUT_SECONDS = 60.0
"""After this long it tries a smaller share. That doubles each time, so it cannot keep missing its turn."""
STAND_IN_SECONDS = 120.0
"""After this long it goes on with the hosts that it can get, whose disks stand in for the others."""
CALL_SECONDS = 2.0


class Reservation:
    """Hosts are lent for a few seconds at a time, so none stays lent to a worker that has gone."""

    def __init__(self, coordinator: CoordinatorClient, ask: BorrowHosts) -> None:
        self.ask, self._coordinator = ask, coordinator
        self.hosts: list[str] = []
        self.kept: list[str] = []
        """Those that have been lent to it all through the present try."""
        self.stands_for = 1
        """For how many hosts each has room in the present try."""
        self.waits_for_all = True
        self._is_resting, self._hold_out = False, HOLD_OUT_SECONDS

    async def has_shards(self) -> bool:
        """Whether any worker holds one already. That borrows nothing."""
        return bool(await self._call(replace(self.ask, most=0)))

    async def renewed_during(self, work: Awaitable[Result]) -> Result:
        try:
            return await beside(work, self._renew())
        finally:
            pace.current().progress = {}

    async def borrow(self) -> None:
        while not (hosts := await self._call(self.ask)):
            pace.current().progress = {"delay": "it waits for a worker that holds no other check's shard"}
            await asyncio.sleep(timing.ASK_AGAIN)
        self._begin_with(hosts)

    async def borrow_more(self, hopeful: bool) -> None:
        """Waits for more hosts than it has kept, if there are more.

        Unless `hopeful`, it first holds out for nearly all. Once it no longer `waits_for_all` it takes any,
        and gives them more room between them than all would have had.
        """
        kept, since = len(self.kept), time.monotonic()
        while True:
            if not hopeful and time.monotonic() - since >= self._hold_out:
                hopeful, self._hold_out = True, 2 * self._hold_out
            most = await self.most()
            least = max(min(kept + 1, most), 0 if hopeful else math.ceil(WORTH_A_TRY * most))
            self.waits_for_all &= time.monotonic() - since < STAND_IN_SECONDS
            self.ask = replace(self.ask, least=(least := least if self.waits_for_all else 1))
            if len(hosts := await self._call(self.ask) or []) >= least:
                staying = max(len(set(hosts).difference(self.ask.shunned)), 1)
                self.stands_for = 1 if self.waits_for_all or staying >= most else most // staying + 1
                return self._begin_with(hosts)
            why = f"it needs {least} workers, and some are away or in other checks"
            await _wait(timing.ASK_AGAIN, f"{why}: see `rbfoundry status`")

    async def has_had_all(self, stayed: Collection[str]) -> bool:
        """Whether these hosts have had as much room as the check can ever have."""
        return len(stayed) * self.stands_for >= await self.most()

    async def most(self) -> int:
        """The hosts that it can ever have."""
        return min(await self.count_workers(), self.ask.most)

    async def count_workers(self) -> int:
        """Those that a check could use, with any that are away."""
        while True:
            with contextlib.suppress(Unreachable):
                workers: int = await self._coordinator.call(CountHosts(), int, CALL_SECONDS)
                if workers:
                    return min(workers, MAX_SHARDS)
            await _wait(timing.ASK_AGAIN, "it waits for the coordinator")

    def shun(self, hosts: Collection[str]) -> None:
        self.ask = replace(self.ask, shunned=tuple(sorted(hosts)))

    async def rest(self, seconds: float, delay: str) -> None:
        """Let the reservation lapse, so that others may have their turns."""
        self._is_resting = True
        await _wait(seconds, delay)
        self._is_resting = False

    def _begin_with(self, hosts: list[str]) -> None:
        self.hosts = self.kept = hosts
        pace.current().progress = {}

    async def _renew(self) -> None:
        while True:
            await asyncio.sleep(timing.RENEW_RESERVATION)
            if not self._is_resting and (hosts := await self._call(self.ask)) is not None:
                self.hosts, lent = hosts, set(hosts)
                self.kept = [host for host in self.kept if host in lent]

    async def _call(self, ask: BorrowHosts) -> list[str] | None:
        """None if no coordinator answers."""
        try:
            hosts: list[str] = await self._coordinator.call(ask, list[str], CALL_SECONDS)
        except Unreachable:
            return None
        return hosts


async def _wait(seconds: float, delay: str) -> None:
    """It counts as computing, as it does for a check that gets no host at all."""
    pace.current().progress, until = {"delay": delay}, time.monotonic() + seconds
    while (step := min(until - time.monotonic(), timing.ASK_AGAIN)) > 0:
        await asyncio.sleep(step)
        pace.current().advance(step)
