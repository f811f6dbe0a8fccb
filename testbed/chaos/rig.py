"""A real cluster on this machine, each role started by its own command."""

import contextlib
import subprocess
from collections.abc import AsyncIterator, Iterable
from functools import partial
from pathlib import Path

from rbfoundry.api import Engineer
from rbfoundry.client import Client
from rbfoundry.ledger.storage.folder import format_ledger, tell_name
from rbfoundry.net.credentials import Credentials, Role, ensure_credentials
from rbfoundry.net.layout import Layout
from rbfoundry.net.ledger_client import LedgerClient
from rbfoundry.net.tokens import Tokens
from testbed.chaos.logs import bugs_in
from testbed.chaos.processes import Processes
from testbed.chaos.writers import connect

REPLICAS = tuple(f"replica-{number}" for number in range(1, 6))
COORDINATORS = ("coordinator-1", "coordinator-2")
LEARNER = "learner"
RECORDER = "recorder"


class Rig(Processes):
    """Made by `running`. The recorder's own links are never cut, so it hears both sides of a partition."""

    def __init__(self, folder: Path, workers: int, cleanup: contextlib.ExitStack, images: bool) -> None:
        self.workers = tuple(f"worker-{number + 1}" for number in range(workers))
        self.everyone = (*REPLICAS, *COORDINATORS, LEARNER, *self.workers)
        format_ledger(folder / "data")
        super().__init__(folder, (*self.everyone, RECORDER), cleanup, images)
        self._commands: dict[str, list[str]] = {}
        self._addresses = {name: self._reserve() for name in (*REPLICAS, *COORDINATORS)}
        self._sites = {name: self._reserve() for name in COORDINATORS}
        self.backups: list[tuple[Path, float, float]] = []
        """Each with when it was asked for, and when it was whole."""
        self._credentials = folder / "credentials"
        ensure_credentials(self._credentials)
        tell_name(folder / "data", self._credentials)
        self.layout = Layout(self._credentials, tuple(self._addresses[name] for name in REPLICAS), ())
        self.ledger = LedgerClient(self.layout.replicas, Credentials(self._credentials, Role.OPERATOR))
        self.catalog = connect(self.layout)
        self.client = self._log_in()

    def _log_in(self) -> Client:
        token = Tokens(self._credentials).issue(Engineer("rig", operator=True))
        return self._cleanup.enter_context(
            Client([f"http://{site}" for site in self._sites.values()], token, patience=1)
        )

    def change_ledger(self, data: Path) -> None:
        """Tell every role the ledger that was restored into `data`, which takes no earlier token."""
        tell_name(data, self._credentials)
        for client in self.ledger, self.catalog.ledger:
            client.directory.ledger = client.credentials.read_ledger()
        self.client = self._log_in()

    async def logged_bugs(self) -> list[str]:
        """Ends every role first."""
        await self.kill(self.everyone)
        return [f"{name} logged {bug}" for name in self.everyone for bug in sorted(bugs_in(self.log(name)))]

    async def wire(self) -> None:
        for name in self.everyone:
            role, _, number = name.partition("-")
            own = ["--folder", str(self.disks[name].folder)]
            if role == "replica":
                own += [number, "--listen", str(self._addresses[name])]
            elif role == "coordinator":
                own = [number, "--listen", str(self._addresses[name]), "--web", str(self._sites[name])]
            elif role == "worker":
                shard = self._reserve()
                front = await self.network.front(name, shard, partial(self.caller_at, self.workers))
                own += ["--count", "1", "--name", name, "--listen", str(shard), "--advertise", front]
            if role != "replica":
                own += ["--coordinators", await self._links(name, COORDINATORS)]
            self._commands[name] = [role, *own, "--replicas", await self._links(name, REPLICAS)]

    def start_recorder(self, *options: str) -> subprocess.Popen[bytes]:
        replicas = ",".join(map(str, self.layout.replicas))
        sites = ",".join(f"http://{site}" for site in self._sites.values())
        self._commands[RECORDER] = ["chaos", "record", *options, "--replicas", replicas, "--cluster", sites]
        self.start([RECORDER])
        return self._processes[RECORDER]

    def _start(self, name: str) -> None:
        self._launch(name, [*self._commands[name], "--credentials", str(self._credentials)])

    async def _links(self, caller: str, servers: Iterable[str]) -> str:
        return ",".join([str(await self.network.link(caller, to, self._addresses[to])) for to in servers])


@contextlib.asynccontextmanager
async def running(folder: Path, workers: int, images: bool = False) -> AsyncIterator[Rig]:
    with contextlib.ExitStack() as cleanup:
        rig = Rig(folder, workers, cleanup, images)
        cleanup.callback(rig.ledger.close)
        cleanup.callback(rig.catalog.ledger.close)
        try:
            await rig.wire()
            rig.start(rig.everyone)
            yield rig
        finally:
            await rig.kill([RECORDER, *rig.everyone])
