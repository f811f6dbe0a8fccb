"""Cuts between some roles only. Each leaves a way to serve, and holds until the work under it has ended.

No other fault comes meanwhile. A kill or a pause would free a stranded job, as healing the cut does.
"""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Sequence

from rbfoundry import api
from testbed.chaos.history import AuditCall, CheckCall, RequestCall, follow
from testbed.chaos.processes import NotRecovering
from testbed.chaos.rig import REPLICAS
from testbed.chaos.steps import OUTAGE_SECONDS, Steps, named_faults

JOBS = 16
"""How many open jobs a cut must meet. Only a burst of requests brings so many at once."""


class _Cuts(Steps):
    """Each public method is a fault. It gets the active coordinator, and the workers in a seeded order."""

    async def coordinator_without_ledger(self, active: str, workers: list[str]) -> None:
        """Its workers and clients still reach it."""
        async with self._rig.network.cut(self._struck("cut off from the ledger", [active]), REPLICAS):
            await self._work_ends(f"{active} was cut off from the ledger")

    async def workers_without_ledger(self, active: str, workers: list[str]) -> None:
        """All but one, so that a job's second copy is likely to be stranded too."""
        async with self._rig.network.cut(self._struck("cut off from the ledger", workers[1:]), REPLICAS):
            await self._work_ends(f"only {workers[0]} of the workers reached the ledger")

    async def workers_without_coordinator(self, active: str, workers: list[str]) -> None:
        """They still reach the standby. Their polls may still arrive, and get no answer."""
        one_way = self._random.random() < 0.5
        self._struck(f"cut off from {active}" + " one way" * one_way, workers)
        async with self._rig.network.cut([active], workers, one_way=one_way):
            await self._work_ends(f"the workers were cut off from {active}")

    async def _work_ends(self, cut: str) -> None:
        """Wait until clients have seen the end of all that was open during an outage, or sent in it.

        The load goes on, perhaps on one worker. So the patience starts again whenever one of those jobs ends.
        """
        until = time.monotonic() + self._random.uniform(*OUTAGE_SECONDS)
        met: set[str] = set()
        ended: set[str] = set()
        try:
            async with asyncio.timeout(self._patience) as patience:
                async for call in follow(self._calls, RequestCall, CheckCall, AuditCall):
                    gathering = call.started < until or len(met) < JOBS
                    if call.error.startswith("NotFound") or (call.got and call.got.closed):
                        if call.id in met - ended:
                            patience.reschedule(asyncio.get_running_loop().time() + self._patience)
                        ended.add(call.id)
                    elif call.got and gathering:
                        met.add(call.id)
                    if not gathering and met <= ended:
                        return
        except TimeoutError:
            left = ", ".join(sorted(met - ended)) or "the clients' submitting"
            raise NotRecovering(f"{left} stayed open for {self._patience:g} s more, while {cut}") from None


PARTIAL_CUTS: dict[str, Callable[[_Cuts, str, list[str]], Awaitable[None]]] = named_faults(_Cuts)


class CutStriker(_Cuts):
    async def strike(self, names: Sequence[str]) -> None:
        """Strike each named cut once, in a seeded order."""
        for name in self._random.sample(names, len(names)):
            workers = self._random.sample(self._rig.workers, len(self._rig.workers))
            await PARTIAL_CUTS[name](self, await self._active(), workers)

    async def _active(self) -> str:
        """The coordinator that leads, once it has a standby and has heard from every worker."""
        async with self._owed("the coordinators and workers were not all back"):
            while True:
                with contextlib.suppress(api.Unavailable):
                    status = await asyncio.to_thread(self._rig.client.status)
                    states = {one.state: one.name for one in status.coordinators}
                    heard = {w.name.rpartition("-")[0] for w in status.workers if w.silent_seconds < 2}
                    if states.keys() == {"active", "standby"} and heard >= set(self._rig.workers):
                        return states["active"]
                await asyncio.sleep(0.1)
