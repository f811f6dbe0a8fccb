"""A client that keeps asking for what its token or certificate does not allow. It judges nothing."""

import asyncio
import contextlib
import shutil
import tempfile
import threading
from collections.abc import Callable, Sequence
from pathlib import Path
from random import Random

from rbfoundry import api
from rbfoundry.catalog.commands import GetTotals, Join, Revoke, SaveVerdicts, Withdraw
from rbfoundry.catalog.records import encode
from rbfoundry.client import Client
from rbfoundry.cluster.clients import CatalogClient
from rbfoundry.ledger.state import Outcome
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.credentials import AUTHORITY_FILE, Credentials, Role, ensure_credentials
from rbfoundry.net.layout import Layout
from rbfoundry.net.tokens import REVOCATION_SECONDS, Tokens, token_id
from rbfoundry.net.transport import Unreachable
from testbed.chaos import samples
from testbed.chaos.history import BarredCall, Recorder
from testbed.chaos.writers import BUILD, WATCH_SECONDS, connect

NAME = "outsider"


class Outsider:
    def __init__(
        self,
        layout: Layout,
        sites: Sequence[str],
        authority: Path | None,
        history: Recorder,
        verdicts: samples.Verdicts,
        seed: int,
    ) -> None:
        self._layout, self._sites, self._authority, self._history = layout, sites, authority, history
        self._random = Random(f"{seed}/{NAME}")
        self._verdict = verdicts.new(BUILD)
        self._token, self._lost = (Tokens(layout.credentials).issue(api.Engineer(NAME)) for _ in range(2))
        self._worker, self._coordinator = connect(layout), connect(layout, Role.COORDINATOR)

    async def lose_a_token(self) -> None:
        await self._coordinator.submit(Revoke(token_id(self._lost)))
        await asyncio.sleep(REVOCATION_SECONDS)

    def try_coordinators(self, stop: threading.Event) -> None:
        """Each is asked alone and again at once, so that a call meets it just as it starts or is healed."""
        altered = self._token.replace("~engineer~", "~operator~")
        attempts: dict[str, tuple[str, Callable[[Client], object]]] = {
            "a revoked token reads": (self._lost, lambda client: client.requests(limit=1)),
            "an altered token reads": (altered, lambda client: client.requests(limit=1)),
            "an engineer withdraws a build": (self._token, lambda client: client.withdraw(BUILD, False)),
            "an engineer cancels another's request": (self._token, _cancel_the_newest),
        }
        while not stop.wait(WATCH_SECONDS / 2):
            attempt, site = self._random.choice(list(attempts)), self._random.choice(self._sites)
            token, ask = attempts[attempt]
            client = Client(site, token, self._authority, patience=1)
            with client, self._history.call(BarredCall(attempt)) as call:
                call.got = bool(ask(client))

    async def try_replicas(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            foreign = Path(folder, "credentials")
            ensure_credentials(foreign)
            shutil.copy(self._layout.credentials / AUTHORITY_FILE, foreign)
            stranger = CatalogClient(self._layout, Credentials(foreign, Role.WORKER))
            while True:
                stamp = await self._worker.submit(Join(NAME, "life"))
                with self._history.call(BarredCall("a coordinator saves a verdict")) as call:
                    call.got = bool(await self._coordinator.submit(SaveVerdicts(stamp, (self._verdict,))))
                with self._history.call(BarredCall("a worker withdraws a build")) as call:
                    call.got = bool(await self._worker.submit(Withdraw(BUILD, NAME)))
                channel, query = self._random.choice(stranger.ledger.channels), encode(GetTotals())
                attempt = "another cluster's worker reads"
                with contextlib.suppress(Unreachable), self._history.call(BarredCall(attempt)) as call:
                    await channel.call(wire.Query(query, 0.0), Outcome | wire.Redirect, 1.0)
                    call.got = True
                await asyncio.sleep(5 * WATCH_SECONDS)


def _cancel_the_newest(client: Client) -> list[api.Request]:
    return [client.cancel(request.id) for request in client.requests(limit=1)]
