"""The way of a command from the network to the leader's log. Owns where it is vetted, and what may wait.

A worker sends its commands to a follower, which vets them and sends them on in groups. Others come direct.
Vetting sees nothing but the command. So a follower's findings are the leader's own if both run the same code,
however old the follower's disk or view is, and the leader takes findings only then. Whatever depends on the
state, such as a lease or a withdrawn build, is tested when the command is applied.

Vetting runs on a thread, so that heartbeats go on. Bulk that comes faster than that goes to processes
(vetters.py), and so does any command that yields, or that the application calls costly.
"""

import asyncio
import contextlib
import logging
import time
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial

from rbfoundry.ledger.application import Application, Vetting, Weighing
from rbfoundry.ledger.lanes import Lane
from rbfoundry.ledger.space import Room
from rbfoundry.ledger.state import MACHINE_FAILURES, Command, Outcome, vet
from rbfoundry.ledger.timing import HOLD_SECONDS
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.credentials import Role
from rbfoundry.net.transport import Channel, Peer, Refused
from rbfoundry.replica.incarnation import MAX_BACKLOG, Incarnation
from rbfoundry.replica.relay import Relay
from rbfoundry.replica.threads import off_the_loop
from rbfoundry.replica.vetters import Unwanted, Vetters, code_digest

MAX_WAITING_BYTES = 64 << 20
"""In each lane. A command counts for at least its share of the most that may wait."""
SMALL_BYTES = 512
"""Vetting a command this small takes less time than handing it to a thread would."""
BUSY_BYTES = 256 << 10
"""With more bulk than this waiting, a thread is too slow."""
BUSY_URGENT_BYTES = 32 << 10
"""The same for other commands. It is about five plans."""

_log = logging.getLogger(__name__)


@dataclass(slots=True)
class _Saving:
    """One command on its way at the leader. It has several `callers` if its client has sent it again."""

    incarnation: Incarnation
    callers: list[Peer]
    answer: asyncio.Future[wire.Answer] = field(default_factory=asyncio.Future)

    def is_wanted(self) -> bool:
        leads = self.incarnation.machine.leadership is not None and not self.incarnation.failure.done()
        return leads and any(one.is_connected for one in self.callers)


class Intake:
    def __init__(self, application: Application, leader: Callable[[], Channel | None] = lambda: None) -> None:
        self._vetting = application if isinstance(application, Vetting) else None
        self._weighing = application if isinstance(application, Weighing) else None
        self.vetters = Vetters(self._vetting, leader)
        self._under_way: dict[object, _Saving] = {}
        self._waiting_bytes = Counter[Lane]()
        self._refused_by: asyncio.Future[None] | None = None
        """Until this is done, the leader is one that does not take this replica's findings."""

    def close(self) -> None:
        self.vetters.close()

    # At the leader

    async def submit(
        self, incarnation: Incarnation, request: wire.Submit, role: Role, peer: Peer | None = None
    ) -> wire.Answer:
        """A client sends a command again when it has waited long. That copy waits for the first."""
        redirect = await incarnation.locate()
        if redirect.leader != incarnation.machine.index:
            return redirect
        saving = _Saving(incarnation, [peer or Peer(role)])
        name = id(incarnation), request.client, request.number, role, request.payload
        if (first := self._under_way.setdefault(name, saving)) is not saving:
            first.callers += saving.callers
            return await asyncio.shield(first.answer)
        answer: wire.Answer = wire.Redirect(None)
        try:
            return (answer := await self._submit(saving, request, role) or await incarnation.locate())
        finally:
            del self._under_way[name]
            saving.answer.set_result(answer)

    async def _submit(self, saving: _Saving, request: wire.Submit, role: Role) -> wire.Answer | None:
        incarnation, lane = saving.incarnation, request.lane
        if self._is_full(lane) or not _has_room(incarnation, len(request.payload), lane):
            await asyncio.sleep(HOLD_SECONDS)
            return None
        with self._waiting(lane, len(request.payload)):
            vetted = await self._vetted(incarnation, request, role, saving.is_wanted)
            if isinstance(vetted, wire.Vetted):
                return await incarnation.save(_stamped(vetted), lane, saving.is_wanted)
            return vetted

    async def take(self, incarnation: Incarnation, group: wire.Group) -> wire.Saved | wire.Redirect:
        """Followers send only so many groups at once, which bounds what waits here."""
        if group.code != code_digest():
            raise Refused("the leader runs other code")
        redirect = await incarnation.locate()
        if redirect.leader != incarnation.machine.index:
            return redirect
        saves = [_save(incarnation, command, group.lane) for command in group.commands]
        return wire.Saved(await asyncio.gather(*saves))

    # At a follower

    async def forward(
        self, incarnation: Incarnation, relay: Relay, request: wire.Submit, role: Role
    ) -> wire.Answer:
        """It keeps the command for as long as its caller waits, so no change of leader makes it vet again."""
        redirect, lane = await incarnation.locate(), request.lane
        if redirect.leader in (None, incarnation.machine.index):
            return redirect
        if self._is_full(lane):
            await asyncio.sleep(HOLD_SECONDS)
            return redirect
        with self._waiting(lane, len(request.payload)):
            if self._refused_by is None or self._refused_by.done():
                vetted = await self._vetted(
                    incarnation, request, role, lambda: not incarnation.failure.done()
                )
                if not isinstance(vetted, wire.Vetted):
                    return vetted or wire.Redirect(None)
                with contextlib.suppress(Refused):
                    return await self._send_on(incarnation, relay, vetted, lane) or wire.Redirect(None)
            answer = await relay.pass_on(incarnation, wire.Passed(request, role))
            return answer if isinstance(answer, Outcome | wire.Redirect) else wire.Redirect(None)

    async def _send_on(
        self, incarnation: Incarnation, relay: Relay, vetted: wire.Vetted, lane: Lane
    ) -> Outcome | None:
        while not incarnation.failure.done():
            changed, leads = incarnation.leader_changed, incarnation.leader == incarnation.machine.index
            try:
                if outcome := await (_save(incarnation, vetted, lane) if leads else relay.save(vetted, lane)):
                    return outcome
            except Refused as error:
                if self._refused_by is not changed:
                    _log.warning("the leader vets this replica's commands itself: %s", error)
                self._refused_by = changed
                raise
            await asyncio.wait([changed], timeout=HOLD_SECONDS)
        return None

    # At either

    def _is_full(self, lane: Lane) -> bool:
        return self._waiting_bytes[lane] > MAX_WAITING_BYTES

    @contextlib.contextmanager
    def _waiting(self, lane: Lane, size: int) -> Iterator[None]:
        self._waiting_bytes[lane] += (size := max(size, MAX_WAITING_BYTES // MAX_BACKLOG))
        try:
            yield
        finally:
            self._waiting_bytes[lane] -= size

    async def _vetted(
        self, incarnation: Incarnation, request: wire.Submit, role: Role, is_wanted: Callable[[], bool]
    ) -> wire.Vetted | wire.Answer | None:
        """An Outcome is a rejection."""
        try:
            found = await self._vet(request.payload, request.lane, is_wanted)
        except Unwanted:
            return None
        except MACHINE_FAILURES as error:  # It says nothing of the command, which another replica will take.
            incarnation.fail(error)
            return wire.Redirect(None)
        if found.rejection is not None:
            return found
        payload = None if found.answer else request.payload
        return wire.Vetted(request.client, request.number, request.oldest_open, role, payload, found.answer)

    async def _vet(self, command: bytes, lane: Lane, is_wanted: Callable[[], bool]) -> Outcome:
        vetting, weighing = self._vetting, None if lane is Lane.BULK else self._weighing
        if vetting is None or len(command) <= SMALL_BYTES or (weighing and weighing.is_trifling(command)):
            return vet(vetting, command)
        is_costly = self.vetters.has_started or self._waiting_bytes[Lane.BULK] > BUSY_BYTES
        if lane < Lane.BATCH:
            is_busy = is_costly or self._waiting_bytes[lane] - len(command) > BUSY_URGENT_BYTES
            is_costly = weighing is not None and await off_the_loop(
                partial(weighing.is_costly, command, is_busy)
            )
        if is_costly or lane is Lane.BATCH:
            return await self.vetters.vet(command, is_wanted, is_urgent=lane < Lane.BATCH)
        return await off_the_loop(partial(vet, vetting, command))


def _has_room(leader: Incarnation, size: int, lane: Lane) -> bool:
    return leader.has_room(Room.needed(size, bulk=lane is Lane.BULK), lane)


def _stamped(vetted: wire.Vetted) -> Command:
    sender = vetted.client, vetted.number, vetted.oldest_open
    return Command(*sender, time.time(), vetted.role, vetted.payload, vetted.findings)


def _save(leader: Incarnation, vetted: wire.Vetted, lane: Lane) -> asyncio.Future[Outcome | None]:
    if _has_room(leader, len(vetted.payload or vetted.findings), lane):
        return leader.save(_stamped(vetted), lane, lambda: True)
    (refused := asyncio.Future[Outcome | None]()).set_result(None)
    return refused
