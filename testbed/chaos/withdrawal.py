"""The last acts of a run: a verdict that was learned from is disputed, and a real build is withdrawn."""

import asyncio

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import BACKGROUND_AUDIT
from testbed.chaos import samples
from testbed.chaos.history import Ended, History, Stored, Unlearned, Withdrawn
from testbed.chaos.record import read_ledger
from testbed.chaos.rig import COORDINATORS
from testbed.chaos.steps import Steps
from testbed.chaos.writers import BUILD, BUILD_PREFIX


class Withdrawer(Steps):
    async def dispute_a_lesson(self) -> None:
        """No fault follows that would make the learner read again anyway. One more verdict marks the end."""
        history, catalog = await asyncio.to_thread(History.read, [self._calls]), self._rig.catalog
        taught = [one for one in history.of(Stored) if one.record.build == BUILD and one.record.note]
        if not taught or not (ends := history.of(Ended)):
            return
        one = self._random.choice(taught)
        finding = c.Finding(one.position, flaw="it is disputed on purpose")
        last = samples.by_another_build(one.record, f"{BUILD_PREFIX}last")
        async with self._owed("the learner had not read the ledger again after a dispute"):
            while True:
                stamp = await catalog.submit(c.Join("auditor", "life"))
                await catalog.submit(
                    c.SaveAudit(stamp, BACKGROUND_AUDIT, one.position, one.position + 1, (finding,))
                )
                if not (await catalog.submit(c.SaveVerdicts(stamp, (last,)))).stale:
                    break
            saved = (await catalog.query(c.GetTotals())).counts.verdicts
            while (
                not (learner := (await self._answered(self._rig.client.status)).learner)
                or learner.position < saved
            ):
                await asyncio.sleep(0.1)
            _, verdicts, _ = await read_ledger(catalog)
        later = [(position, record) for position, record in verdicts if position >= ends[0].verdicts]
        self._log.add(Unlearned(one.record.key, later, learner))

    async def withdraw(self) -> None:
        """It is that of the checker or of the re-checker. Coordinators that never saw it are then asked."""
        client = self._rig.client
        async with self._owed("the workers' build had not been withdrawn"):
            while not (builds := await self._workers_builds()):
                await asyncio.sleep(0.1)
            withdrawal = await self._answered(client.withdraw, self._random.choice(builds), False)
            self._rig.start(await self._stop("kill", list(COORDINATORS)))
            requests: list[api.Request] = []
            while page := await self._answered(self._requests_after, requests):
                requests += page
            self._log.add(Withdrawn(withdrawal, requests, await self._answered(client.atlas)))

    async def _workers_builds(self) -> list[str]:
        status = await self._answered(self._rig.client.status)
        return sorted(build.id for build in status.builds if not build.id.startswith(BUILD_PREFIX))

    def _requests_after(self, earlier: list[api.Request]) -> list[api.Request]:
        return self._rig.client.requests(before=earlier[-1].id if earlier else None)
