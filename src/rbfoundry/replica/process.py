"""The replica process.

Owns the listening socket, who may ask for what, and what follows a disk error: a damaged disk is set aside
and rebuilt from the others, and a full or failing one is tried again until it works.
"""

import asyncio
import contextlib
import gc
import logging
import os
import shutil
import signal
import socket
import sys
from collections.abc import Sequence
from pathlib import Path

import uvloop

from rbfoundry.core.errors import InputError
from rbfoundry.ledger.application import MAX_COMMAND_BYTES, Application
from rbfoundry.ledger.disk import REPLICAS, DiskUnusable
from rbfoundry.ledger.health import RESERVE_BYTES, ReplicaStatus
from rbfoundry.ledger.messages import Append, Standing
from rbfoundry.ledger.storage.folder import lock, set_aside
from rbfoundry.ledger.storage.volume import Volume
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Address, listen
from rbfoundry.net.telemetry import Sample, serve_metrics
from rbfoundry.net.transport import Peer, Refused, Server
from rbfoundry.replica.intake import Intake
from rbfoundry.replica.life import Life
from rbfoundry.replica.vetting import Vetter
from rbfoundry.system.processes import allow_many_files

RETRY_SECONDS = 1.0

_log = logging.getLogger(__name__)


class _Replica:
    def __init__(
        self,
        number: int,
        folder: Path,
        addresses: Sequence[Address],
        credentials: Credentials,
        application: Application,
    ) -> None:
        self._number = number
        self._folder = folder
        self.vetter = Vetter(application)
        self._intake = Intake(self.vetter)
        self._surroundings = addresses, credentials, application
        self._life: Life | None = None
        self._problem: str | None = None
        self._senders: dict[Peer, int] = {}

    async def live(self) -> None:
        """Run one life after another."""
        damage: DiskUnusable | None = None
        while True:
            try:
                if damage is not None:
                    aside = set_aside(self._folder, str(damage))
                    self._report(f"the disk was set aside in {aside}, because {damage}")
                    damage = None
                await self._one_life()
            except DiskUnusable as error:
                if damage is not None or self._problem is not None:
                    await asyncio.sleep(RETRY_SECONDS)
                damage = error
            except OSError as error:
                self._report(f"{self._folder}: {error.strerror or error}. It rejoins once the disk works")
                await asyncio.sleep(RETRY_SECONDS)
                while self._nearly_full():
                    await asyncio.sleep(RETRY_SECONDS)

    async def _one_life(self) -> None:
        descriptor = lock(self._folder)
        try:
            life = self._life = Life(self._number - 1, Volume(self._folder), *self._surroundings)
            try:
                raise await asyncio.shield(life.failure)
            finally:
                self._life = None
                await life.close()
        finally:
            os.close(descriptor)

    def _nearly_full(self) -> bool:
        with contextlib.suppress(OSError):
            return shutil.disk_usage(self._folder).free < RESERVE_BYTES // 2
        return False

    def _report(self, problem: str) -> None:
        if problem != self._problem:
            _log.error("replica %d: %s", self._number, problem)
        self._problem = problem

    def _status(self) -> ReplicaStatus:
        if (life := self._life) is None:
            return ReplicaStatus(self._number, "disk fault", problem=self._problem)
        return life.status(self._problem)

    def samples(self) -> list[Sample]:
        status = self._status()
        return [
            Sample("replica_leads", "1 at the leader.", status.state == "leader"),
            Sample("replica_recovered", "1 once the replica counts toward a quorum.", status.recovered),
            Sample("replica_view", "Rises with each election.", status.view),
            Sample("replica_log_head", "The last entry in the log.", status.head),
            Sample("replica_committed", "The last entry known to be saved.", status.commit),
            Sample("replica_applied", "The last entry applied.", status.applied),
            Sample("replica_disk_free_bytes", "Free space on the replica's disk.", status.free_bytes),
        ]

    def handle(self, request: wire.Request, peer: Peer) -> object:
        life = self._life
        match request:
            case wire.Submit() | wire.Query() if len(request.payload) > MAX_COMMAND_BYTES:
                raise Refused(f"{len(request.payload)} bytes: expected at most {MAX_COMMAND_BYTES}")
            case wire.Submit() | wire.Bulk():
                return self._intake.submit(life, request, peer.role) if life else wire.Redirect(None, 0)
            case wire.Query():
                return life.query(request, peer.role) if life else wire.Redirect(None, 0)
            case wire.Locate():
                return life.locate(request.suspect) if life else wire.Redirect(None, 0)
            case wire.Inspect():
                return self._status()
            case wire.Attest():
                life = self._allow(peer, Role.OPERATOR)
                life.attest(request)
                return life.status(self._problem)
            case wire.Borrow():
                return self._allow(peer, Role.REPLICA, Role.OPERATOR).lend(request)
            case wire.Fetch():
                return self._allow(peer, Role.REPLICA, Role.OPERATOR).read_loan(request)
        if peer.role is not Role.REPLICA:
            raise Refused(f"a {peer.role} may not take part in replication")
        if isinstance(request, wire.Forward):
            return self._intake.admit(life, request.command) if life else wire.Redirect(None, 0)
        self._senders[peer] = request.header.sender
        if life is not None:
            life.receive(request)
            if isinstance(request, Append) and life.machine.standing is Standing.RECOVERED:
                self.vetter.note_logged(sum(len(entry.body) for entry in request.entries))
        return None

    def disconnected(self, peer: Peer) -> None:
        sender = self._senders.pop(peer, None)
        if sender is not None and self._life is not None:
            self._life.suspect(sender)

    def _allow(self, peer: Peer, *roles: Role) -> Life:
        if peer.role not in roles:
            raise Refused(f"a {peer.role} may not ask for this: expected {' or '.join(roles)} credentials")
        if self._life is None:
            raise Refused(f"replica {self._number}: {self._problem}")
        return self._life


async def serve_replica(
    number: int,
    folder: Path,
    addresses: Sequence[Address],
    credentials: Credentials,
    application: Application,
    listener: socket.socket | None = None,
    metrics: socket.socket | None = None,
    *,
    stop: asyncio.Event,
) -> None:
    """Run replica `number`, from 1 to 5, until `stop` is set. A missing or empty folder is a blank disk."""
    if len(set(addresses)) != REPLICAS or len(addresses) != REPLICAS:
        raise InputError(f"{', '.join(map(str, addresses))}: expected {REPLICAS} different addresses")
    if not 1 <= number <= REPLICAS:
        raise InputError(f"replica {number}: expected a number from 1 to {REPLICAS}")
    replica = _Replica(number, folder, addresses, credentials, application)
    server = Server(credentials, wire.Request, replica.handle, replica.disconnected)
    listener = listener or listen(addresses[number - 1])
    serve_metrics(metrics, replica.samples)
    living = asyncio.create_task(replica.live())
    stopping = asyncio.create_task(stop.wait())
    try:
        await server.start(listener)
        await asyncio.wait([living, stopping], return_when=asyncio.FIRST_COMPLETED)
    finally:
        server.close()
        stopping.cancel()
        replica.vetter.close()
        living.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await living


def run_replica(
    number: int,
    folder: Path,
    addresses: Sequence[Address],
    credentials: Credentials,
    application: Application,
    listener: socket.socket | None = None,
    metrics: socket.socket | None = None,
) -> None:
    """Be that replica until SIGTERM or SIGINT. SIGKILL is as safe, and leaves a little log to apply again."""

    async def main() -> None:
        stop = asyncio.Event()
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, stop.set)
        await serve_replica(number, folder, addresses, credentials, application, listener, metrics, stop=stop)

    allow_many_files()
    # Batches make many short-lived objects and no cycles, so the collector's usual pace is wasted time.
    gc.freeze()
    gc.set_threshold(50_000, 20, 20)
    # The thread that syncs the log would otherwise wait 5 ms for the interpreter, before and after.
    sys.setswitchinterval(0.0005)
    uvloop.run(main())
