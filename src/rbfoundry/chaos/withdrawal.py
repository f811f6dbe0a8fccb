"""The last act of a run: a build of the real workers is withdrawn, after which they get no more work."""

import asyncio

from rbfoundry import api
from rbfoundry.chaos.history import Withdrawn
from rbfoundry.chaos.rig import COORDINATORS
from rbfoundry.chaos.steps import Steps
from rbfoundry.chaos.writers import BUILD_PREFIX


class Withdrawer(Steps):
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
