"""The way of a command from the network to the leader's log. Owns who goes first, and how it is vetted.

Bulk takes its turn, a few commands at a time. Every other command passes it, because somebody waits for that
one. Vetting runs on a thread, so that heartbeats go on. Bulk that comes faster than that goes to processes
(vetters.py), and so does any command that yields, or that the application calls costly.
"""

import asyncio
import time
from collections.abc import Callable, Sequence
from contextlib import nullcontext
from dataclasses import dataclass, field
from functools import partial

from rbfoundry.ledger.application import Application, Vetting, Weighing
from rbfoundry.ledger.space import Room
from rbfoundry.ledger.state import MACHINE_FAILURES, Command, Outcome, vet
from rbfoundry.ledger.timing import HOLD_SECONDS
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.credentials import Role
from rbfoundry.net.transport import Channel, Peer
from rbfoundry.replica.incarnation import Incarnation
from rbfoundry.replica.threads import off_the_loop
from rbfoundry.replica.vetters import Unwanted, Vetters

BULK_AT_ONCE = 24
"""How many commands of bulk may be vetted or logged and not yet applied, and so ahead of an urgent one."""
YIELDING_AT_ONCE = 16
"""The same for commands that yield, once they are vetted. A read waits for all that is in the log, too."""
MAX_WAITING_BYTES = 256 << 20
"""Of bulk, and as much again of other commands."""
SMALL_BYTES = 512
"""Vetting a command this small takes less time than handing it to a thread would."""
BUSY_BYTES = 256 << 10
"""With more bulk than this waiting, a thread is too slow."""
BUSY_URGENT_BYTES = 32 << 10
"""The same for other commands. It is about five plans."""


@dataclass(slots=True)
class _Saving:
    """One command on its way. It has several `callers` if its client has sent it again."""

    incarnation: Incarnation
    request: wire.Submit
    role: Role
    callers: list[Peer]
    answer: asyncio.Future[wire.Answer] = field(default_factory=asyncio.Future)

    def is_wanted(self) -> bool:
        leads = self.incarnation.machine.leadership is not None and not self.incarnation.failure.done()
        return leads and any(one.is_connected for one in self.callers)


class Intake:
    def __init__(self, application: Application, followers: Callable[[], Sequence[Channel]] = tuple) -> None:
        self._vetting = application if isinstance(application, Vetting) else None
        self.vetters = Vetters(self._vetting, followers)
        self._under_way: dict[object, _Saving] = {}
        """The commands that are not bulk."""
        self._bulk_turn = asyncio.Semaphore(BULK_AT_ONCE)
        self._yielding_turn = asyncio.Semaphore(YIELDING_AT_ONCE)
        self._waiting_bytes = {True: 0, False: 0}

    async def submit(
        self, incarnation: Incarnation, request: wire.Submit, role: Role, peer: Peer | None = None
    ) -> wire.Answer:
        redirect = await incarnation.locate()
        if redirect.leader != incarnation.machine.index:
            return redirect
        bulk, size = request.bulk, len(request.payload)
        if (
            not incarnation.has_room(Room.needed(size, bulk=bulk))
            or self._waiting_bytes[bulk] > MAX_WAITING_BYTES
        ):
            await asyncio.sleep(HOLD_SECONDS)
            return await incarnation.locate()
        saving = _Saving(incarnation, request, role, [peer or Peer(role)])
        self._waiting_bytes[bulk] += size
        try:
            if not bulk:
                return await self._save_once(saving)
            async with self._bulk_turn:
                await incarnation.wait_for_followers()
                if incarnation.machine.leadership is None or not incarnation.has_room(Room.BULK):
                    return await incarnation.locate()
                return await self._save(saving)
        except Unwanted:
            return await incarnation.locate()
        except MACHINE_FAILURES as error:  # It says nothing of the command, which another leader will take.
            incarnation.fail(error)
            return wire.Redirect(None)
        finally:
            self._waiting_bytes[bulk] -= size

    def close(self) -> None:
        self.vetters.close()

    async def _save_once(self, saving: _Saving) -> wire.Answer:
        """A client sends a command again when it has waited long. That copy waits for the first."""
        request = saving.request
        name = id(saving.incarnation), request.client, request.number, saving.role, request.payload
        if (first := self._under_way.setdefault(name, saving)) is not saving:
            first.callers += saving.callers
            return await asyncio.shield(first.answer)
        answer: wire.Answer = wire.Redirect(None)
        try:
            return (answer := await self._save(saving))
        finally:
            del self._under_way[name]
            saving.answer.set_result(answer)

    async def _save(self, saving: _Saving) -> wire.Answer:
        request, vetted = saving.request, await self._vet(saving)
        if vetted.rejection is not None:
            return vetted
        payload = None if request.bulk and self._vetting else request.payload
        sender = request.client, request.number, request.oldest_open
        async with self._yielding_turn if request.yields else nullcontext():
            command = Command(*sender, time.time(), saving.role, payload, vetted.answer)
            return await saving.incarnation.save(command)

    async def _vet(self, saving: _Saving) -> Outcome:
        vetting, request, command = self._vetting, saving.request, saving.request.payload
        if vetting is None or len(command) <= SMALL_BYTES:
            return vet(vetting, command)
        if request.yields:
            return await self.vetters.behind_others(command, saving.is_wanted)
        is_busy = self.vetters.has_started or self._waiting_bytes[True] > BUSY_BYTES
        if request.bulk and is_busy:
            return await self.vetters.here(command)
        if not request.bulk and isinstance(vetting, Weighing):
            if vetting.is_trifling(command):
                return vet(vetting, command)
            is_busy = is_busy or self._waiting_bytes[False] - len(command) > BUSY_URGENT_BYTES
            if await off_the_loop(partial(vetting.is_costly, command, is_busy)):
                return await self.vetters.anywhere(command, saving.is_wanted)
        return await off_the_loop(partial(vet, vetting, command))
