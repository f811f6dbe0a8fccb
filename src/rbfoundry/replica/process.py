"""The replica process.

Owns the listening socket, who may ask for what, and what follows a disk error: a damaged disk is set aside
and rebuilt from the others, and a full or failing one is tried again until it works.
"""

import asyncio
import contextlib
import errno
import gc
import itertools
import logging
import os
import shutil
import signal
import socket
import sys
import time
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path

import uvloop
from msgspec.structs import replace

from rbfoundry.core.errors import InputError
from rbfoundry.ledger.application import FORMAT_VERSION, MAX_COMMAND_BYTES, Application
from rbfoundry.ledger.claims import Superseded
from rbfoundry.ledger.disk import REPLICAS, DiskDiffers, DiskUnusable
from rbfoundry.ledger.eras import Readmitted
from rbfoundry.ledger.health import RECENT_SECONDS, ReplicaStatus, Restarts
from rbfoundry.ledger.memory import Memory
from rbfoundry.ledger.messages import Append, Status
from rbfoundry.ledger.storage.folder import last_set_aside, lock, set_aside
from rbfoundry.ledger.storage.milestone import Milestone
from rbfoundry.ledger.storage.volume import COPY_BYTES, Volume
from rbfoundry.ledger.timing import PEER_MOVES_RETRY_SECONDS, SILENT_SECONDS
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.directory import Directory
from rbfoundry.net.layout import Address, listen_as
from rbfoundry.net.telemetry import READY, READY_MEANS, Sample, serve_metrics
from rbfoundry.net.transport import Channel, Droppable, Peer, Refused, Server
from rbfoundry.replica import reads
from rbfoundry.replica.admission import Admission
from rbfoundry.replica.ballast import Ballast
from rbfoundry.replica.incarnation import Incarnation
from rbfoundry.replica.intake import Intake
from rbfoundry.replica.refill import NeedsOwnRoom
from rbfoundry.replica.relay import Relay
from rbfoundry.replica.starts import Starts
from rbfoundry.system.processes import allow_many_files

RETRY_SECONDS = 1.0
SUPERSEDED_SECONDS = 10.0
"""It then starts anew, since the other process may be gone."""
STRANGER_SECONDS = 10.0
"""For this long a call from another ledger's replica is reported."""
GARBAGE_THRESHOLDS = 5000, 5, 10
_ClientCall = wire.Submit | wire.Query | wire.Locate | wire.PassOn | wire.Group
_PASSING = errno.EIO, errno.ENOSPC, errno.EDQUOT

_log = logging.getLogger(__name__)


class _Replica:
    def __init__(
        self,
        number: int,
        folder: Path,
        addresses: Sequence[Address],
        credentials: Credentials,
        application: Application,
        is_local: bool,
    ) -> None:
        self._number, self._credentials = number, credentials
        self._folder = folder
        self._incarnation: Incarnation | None = None
        self._directory = Directory(addresses, credentials, is_local=is_local)
        self._admission = Admission(folder, self._directory, credentials)
        self.has_tried = asyncio.Event()
        """Set once the folder has been opened, or cannot be yet."""
        self.relay = Relay(self._directory, credentials, lambda: self._incarnation)
        self.intake = Intake(application, self.relay.to_leader)
        self.starts = Starts(folder)
        self._ballast = Ballast(folder)
        self._surroundings = self._directory, credentials, application
        self._problem: str | None = None
        self._problem_at = 0.0
        self._superseded: str | None = None
        self._replaced: str | None = None
        self._stopped: Memory | None = None
        """That of the incarnation which a disk error, or making room, ended."""
        self._senders: dict[Peer, int] = {}
        self._strangers: dict[int, float] = {}
        """When another ledger's replica with each number last called."""
        self._restarts = [Restarts() for _ in range(REPLICAS)]
        self._views_seen = [0] * REPLICAS
        self._saved_seen = 0
        self._before_fault: ReplicaStatus | None = None
        """What the disk held when the last incarnation ended. An attestation must not overlook it."""

    async def live(self) -> None:
        """Run one incarnation after another."""
        damage: DiskUnusable | None = None
        while True:
            try:
                if damage is not None:
                    aside = set_aside(
                        self._folder, str(damage), may_yield=not isinstance(damage, DiskDiffers)
                    )
                    done = f"set aside in {aside}" if aside else "emptied, as it had not yet been filled"
                    _log.error("replica %d: its disk was %s: %s", self._number, done, damage)
                    damage = self._before_fault = self._stopped = None
                    self._strangers.clear()
                    self._views_seen, self._saved_seen = [0] * REPLICAS, 0
                    await asyncio.sleep(0 if aside else RETRY_SECONDS)
                await self._one_incarnation()
            except DiskUnusable as error:
                if damage is not None or last_set_aside(self._folder) is not None:
                    await asyncio.sleep(RETRY_SECONDS)
                damage = error
            except Readmitted:
                _log.warning("replica %d joins those that were attested", self._number)
            except Superseded as error:
                _log.error("replica %d: %s. Stop one of the two", self._number, error)
                self._superseded = f"{error}. Stop one of the two"
                await asyncio.sleep(SUPERSEDED_SECONDS)
                self._superseded = None
            except OSError as error:
                self.has_tried.set()
                self._report(f"{self._folder}: {error.strerror or error}")
                self._ballast.drop()
                await asyncio.sleep(RETRY_SECONDS)
                while self._nearly_full():
                    await asyncio.sleep(RETRY_SECONDS)

    async def _one_incarnation(self) -> None:
        with contextlib.ExitStack() as held:
            held.callback(os.close, self._lock())
            self.starts.note()
            while not await self._admission.is_granted(self.relay):
                self.has_tried.set()
                await asyncio.sleep(PEER_MOVES_RETRY_SECONDS)
            volume = held.enter_context(closing(Volume(self._folder)))
            volume.compare_with(held.enter_context(closing(Milestone(self._folder, self._directory.ledger))))
            incarnation = self._incarnation = Incarnation(
                self._number - 1, volume, *self._surroundings, self._stopped
            )
            self._stopped = None
            self.has_tried.set()
            try:
                while not incarnation.failure.done():
                    self._ballast.take()
                    await asyncio.wait([incarnation.failure], timeout=RETRY_SECONDS)
                raise incarnation.failure.result()
            except OSError:
                self._stopped = incarnation.machine.memory()
                raise
            except NeedsOwnRoom:
                _log.warning("replica %d deletes its old state, to make room for the leader's", self._number)
                incarnation.machine.release_log()
                self._stopped = incarnation.machine.memory()
            finally:
                self._incarnation, self._before_fault = None, incarnation.status()
                await incarnation.close()
            volume.discard()

    async def watch_place(self) -> None:
        """Say so if the others find another process at this one's address, as it then hears nothing."""
        index = self._number - 1
        for other in itertools.cycle(other for other in range(REPLICAS) if other != index):
            await asyncio.sleep(RETRY_SECONDS)
            if (incarnation := self._incarnation) is None or incarnation.machine.leader is not None:
                self._replaced = None
                continue
            with contextlib.suppress(Refused):
                found = await self.relay.inspect(other, index)
                if found.number != self._number or found.incarnation in (0, incarnation.machine.incarnation):
                    self._replaced = None
                elif incarnation is self._incarnation and self._replaced is None:
                    self._replaced = f"another process has taken its place as replica {self._number}"
                    _log.error("replica %d: %s. Stop one of the two", self._number, self._replaced)

    async def follow_moves(self) -> None:
        others = [channel for number, channel in enumerate(self.relay.channels, 1) if number != self._number]
        await self._directory.follow(others, PEER_MOVES_RETRY_SECONDS)

    async def call_coordinators(self) -> None:
        """A coordinator that has missed the moves of all five can call none, so the leader calls it."""

        async def call(address: str) -> None:
            with closing(Channel(Address.parse(address), self._credentials, Role.COORDINATOR)) as channel:
                await self._directory.share(channel, SILENT_SECONDS)

        while True:
            await asyncio.sleep(2 * RETRY_SECONDS)
            if self._incarnation is not None and self._incarnation.machine.leadership is not None:
                roster = self._incarnation.machine.seating.roster
                if any(seat.redirects for seat in roster.seats):
                    await asyncio.gather(*map(call, roster.coordinators.values()))

    @property
    def seat_address(self) -> str:
        return self._incarnation.machine.seating.tenant.address if self._incarnation else ""

    def _lock(self) -> int:
        """A folder that cannot be used at the start is the operator's slip. Later it is the disk's fault."""
        try:
            return lock(self._folder)
        except InputError as error:
            if isinstance(cause := error.__cause__, OSError) and (
                self._before_fault or cause.errno in _PASSING
            ):
                raise cause from None
            raise

    def _nearly_full(self) -> bool:
        with contextlib.suppress(OSError):
            return shutil.disk_usage(self._folder).free < COPY_BYTES
        return False

    def _report(self, problem: str) -> None:
        if problem != self._problem:
            _log.error("replica %d: %s", self._number, problem)
        self._problem, self._problem_at = problem, time.monotonic()

    def _status(self) -> ReplicaStatus:
        peers, started = tuple(str(channel.address) for channel in self.relay.channels), self.starts.started
        before = self._before_fault or ReplicaStatus(self._number, "", format=FORMAT_VERSION)
        ledger = self._directory.ledger
        resting = replace(before, problem=None, follows=None, serving=False, hears=(), ledger=ledger)
        if why := self._admission.problem:
            waiting = ReplicaStatus(
                self._number, "recovering", blank=True, problem=why, format=FORMAT_VERSION
            )
            return replace(waiting, ledger=ledger, other_ledger=self._admission.other_ledger, started=started)
        if self._superseded:
            status = replace(resting, state="recovering", problem=self._superseded, incarnation=0)
            return replace(status, peers=peers, started=started)
        problems = [self._replaced] if self._replaced else []
        if self._incarnation is None and self._problem:
            problems.append(f"{self._problem}. It rejoins once the disk works")
        elif self._problem and (age := time.monotonic() - self._problem_at) < RECENT_SECONDS:
            problems.append(f"its disk failed {age:.0f} s ago ({self._problem})")
        if aside := last_set_aside(self._folder):
            problems.append(aside)
        if self._incarnation is not None:
            status = self._incarnation.status()
        else:
            status = replace(resting, state="disk fault")
        return replace(
            status,
            problem="; ".join(filter(None, (status.problem, *problems))) or None,
            restarts=self.starts.recent,
            started=started,
            peers=peers,
            ledger=ledger,
            saved_seen=self._saved_seen,
            restarts_seen=tuple(restarts.recent for restarts in self._restarts),
            views_seen=tuple(self._views_seen),
            strangers=tuple(
                n for n, at in self._strangers.items() if time.monotonic() - at < STRANGER_SECONDS
            ),
        )

    def samples(self) -> list[Sample]:
        status, incarnation = self._status(), self._incarnation
        return [
            Sample(READY, READY_MEANS, incarnation is not None and incarnation.is_ready),
            Sample("replica_leads", "1 at the leader.", status.state == "leader"),
            Sample("replica_recovered", "1 once the replica counts toward a quorum.", status.recovered),
            Sample("replica_view", "Rises with each election.", status.view),
            Sample("replica_log_head", "The last entry in the log.", status.head),
            Sample("replica_committed", "The last entry known to be saved.", status.commit),
            Sample("replica_applied", "The last entry applied.", status.applied),
            Sample("replica_disk_free_bytes", "Free space on the replica's disk.", status.free_bytes),
            Sample(
                "replica_disk_reserve_bytes", "With less free, it takes no verdicts.", status.bulk_reserve
            ),
            Sample(
                "replica_disk_problem",
                "1 after a disk error, or with a disk set aside.",
                bool(status.problem),
            ),
            Sample(
                "replica_peer_restarts", "The most recent restarts of any peer.", max(status.restarts_seen)
            ),
        ]

    def handle(self, request: wire.Request, peer: Peer, here: bool = False) -> object:
        incarnation = self._incarnation
        match request:
            case wire.Submit() | wire.Query() if len(request.payload) > MAX_COMMAND_BYTES:
                raise Refused(f"{len(request.payload)} bytes: expected at most {MAX_COMMAND_BYTES}")
            case wire.Addressed(ledger=str(ledger)) if ledger != self._directory.ledger:
                return wire.Redirect(None)
            case wire.Submit() | wire.Query() if (
                peer.role is Role.COORDINATOR and request.format < FORMAT_VERSION
            ):
                raise Refused("the ledger runs a later release than this process: upgrade it")
            case wire.Inspect():
                return self._status() if request.peer is None else self.relay.inspect(request.peer)
            case wire.PassOn(here=True):
                return self.handle(request.call, peer, here=True)
            case wire.Passed() | wire.Group() | wire.VetAll() if peer.role is not Role.REPLICA:
                raise Refused(f"a {peer.role} may not speak for another role, or vouch for a command")
            case wire.Passed():
                return self.handle(request.call, Peer(request.role))
            case wire.VetAll():
                return Droppable(self.intake.vetters.for_follower(request))
            case wire.Submit() | wire.Query() | wire.Locate() | wire.PassOn() | wire.Group():
                return self._serve(incarnation, request, peer, here) if incarnation else wire.Redirect(None)
            case wire.Attest() | wire.Invite():
                self._allow(peer, Role.OPERATOR).attest(request)
                return self._status()
            case wire.ShareMoves():
                return self._directory.tell(request, peer.role)
            case wire.Vouch():
                self._allow(peer, Role.OPERATOR)
                self._directory.is_vouched = True
                return self._status()
            case wire.Borrow():
                return self._allow(peer, Role.REPLICA, Role.OPERATOR).lend(request)
            case wire.Fetch():
                return self._allow(peer, Role.REPLICA, Role.OPERATOR).lender.read(request)
            case wire.Doubt():
                return self._allow(peer, Role.REPLICA, Role.OPERATOR).doubt(request.near)
        if peer.role is not Role.REPLICA:
            raise Refused(f"a {peer.role} may not take part in replication")
        header = request.header
        if incarnation is not None and incarnation.machine.is_foreign(header):
            self._strangers[header.sender + 1] = time.monotonic()
        else:
            self._senders[peer] = header.sender
            self._restarts[header.sender].heard(header.incarnation)
        if incarnation is not None:
            if (
                header.status is Status.RECOVERED
                and header.identity == incarnation.machine.disk.meta.identity
            ):
                self._views_seen[header.sender] = header.view
                if isinstance(request, Append):
                    self._saved_seen = max(self._saved_seen, request.commit)
            incarnation.receive(request)
        return None

    def _serve(self, incarnation: Incarnation, call: _ClientCall, peer: Peer, here: bool) -> object:
        """A command that comes straight to the leader keeps its place when its client sends it again."""
        match call:
            case wire.Submit() if here:
                return Droppable(self.intake.forward(incarnation, self.relay, call, peer.role))
            case wire.Submit():
                return self.intake.submit(incarnation, call, peer.role, peer)
            case wire.Group():
                return Droppable(self.intake.take(incarnation, call))
            case wire.Query() if here:
                return Droppable(reads.at_follower(incarnation, self.relay, call, peer.role))
            case wire.Query():
                return Droppable(reads.at_leader(incarnation, call, peer.role))
            case wire.Locate():
                return reads.fitness(incarnation, self.relay) if here else incarnation.locate(call.suspect)
        return Droppable(self.relay.pass_on(incarnation, wire.Passed(call.call, peer.role)))

    def disconnected(self, peer: Peer) -> None:
        sender = self._senders.pop(peer, None)
        if sender is not None and self._incarnation is not None:
            self._incarnation.suspect(sender)

    def _allow(self, peer: Peer, *roles: Role) -> Incarnation:
        if peer.role not in roles:
            raise Refused(f"a {peer.role} may not ask for this: expected {' or '.join(roles)} credentials")
        if self._incarnation is None:
            raise Refused(f"replica {self._number}: {self._admission.problem or self._problem}")
        return self._incarnation


def run_replica(
    number: int,
    folder: Path,
    addresses: Sequence[Address],
    credentials: Credentials,
    application: Application,
    listener: socket.socket | None = None,
    metrics: socket.socket | None = None,
    *,
    is_local: bool = False,
) -> None:
    """Be replica `number`, from 1 to 5, until SIGTERM or SIGINT. A missing or empty folder is a blank disk.

    SIGKILL is as safe, and leaves a little log to apply again. Five folders that are always started as one,
    on whichever ports are free, are `is_local`.
    """
    if len(set(addresses)) != REPLICAS or len(addresses) != REPLICAS:
        raise InputError(f"{', '.join(map(str, addresses))}: expected {REPLICAS} different addresses")
    replica = _Replica(number, folder, addresses, credentials, application, is_local)

    async def serve(servers: contextlib.ExitStack, bound: socket.socket) -> None:
        server = Server(credentials, wire.Request, replica.handle, replica.disconnected)
        await servers.enter_context(closing(server)).start(bound)

    async def listen(servers: contextlib.ExitStack) -> None:
        """At its listed address and at its seat's. The list may be from before a move, or for a move back."""
        if listener is not None:
            return await serve(servers, listener)
        listed, errors = addresses[number - 1], []
        try:
            await serve(servers, listen_as(listed))
        except InputError as error:
            errors.append(error)
        await replica.has_tried.wait()
        if (seat := Address.parse(replica.seat_address or str(listed))) != listed:
            try:
                await serve(servers, listen_as(seat))
            except InputError as error:
                errors.append(error)
        if len(errors) == len({listed, seat}):
            raise errors[0]
        for failure in errors:
            _log.warning("the replica was moved from %s to %s, and %s", listed, seat, failure)

    async def main() -> None:
        servers = contextlib.ExitStack()
        duties = listen(servers), replica.watch_place(), replica.follow_moves(), replica.call_coordinators()
        tasks = [*map(asyncio.create_task, duties), living := asyncio.create_task(replica.live())]
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, living.cancel)
        with (
            closing(replica.intake),
            closing(replica.relay),
            servers,
            contextlib.suppress(asyncio.CancelledError),
        ):
            await asyncio.gather(*tasks)  # An error in any ends the process.
        for task in tasks:
            task.cancel()
        replica.starts.close()

    allow_many_files()
    serve_metrics(metrics, replica.samples, credentials.folder)
    # The loop and the threads that sync and vet would otherwise wait 5 ms for each other.
    sys.setswitchinterval(0.0005)
    # The collector counts objects, and not the texts that they hold. A command's thresholds would keep those.
    gc.freeze()
    gc.set_threshold(*GARBAGE_THRESHOLDS)
    uvloop.run(main())
