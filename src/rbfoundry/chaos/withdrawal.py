"""The last act of a run: a build of the real workers is withdrawn, after which they get no more work."""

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
            while not (builds := (await self._answered(client.status)).builds):
                pass
            build = self._random.choice(sorted(b.id for b in builds if not b.id.startswith(BUILD_PREFIX)))
            withdrawal = await self._answered(client.withdraw, build, False)
            self._rig.start(await self._stop("kill", list(COORDINATORS)))
            requests = await self._answered(self._all_requests)
            self._log.add(Withdrawn(withdrawal, requests, await self._answered(client.atlas)))

    def _all_requests(self) -> list[api.Request]:
        requests: list[api.Request] = []
        while page := self._rig.client.requests(before=requests[-1].id if requests else None):
            requests += page
        return requests
