"""The way of a command from the network to the leader's log. Owns who goes first, and how it is vetted.

Bulk takes its turn, a few commands at a time. Every other command passes it, because somebody waits for that
one. Vetting runs on a thread, so that heartbeats go on. Bulk that comes faster than that goes to processes
(vetters.py), and so does any command that the application calls costly.
"""

import asyncio
import time
from collections.abc import Callable, Sequence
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
MAX_WAITING_BYTES = 256 << 20
"""Of bulk, and as much again of other commands."""
SMALL_BYTES = 512
"""Vetting a command this small takes less time than handing it to a thread would."""
BUSY_BYTES = 256 << 10
"""With more bulk than this waiting, a thread is too slow."""
BUSY_URGENT_BYTES = 64 << 10
"""The same for other commands. It is about five plans."""


class Intake:
    def __init__(self, application: Application, followers: Callable[[], Sequence[Channel]] = tuple) -> None:
        self._vetting = application if isinstance(application, Vetting) else None
        self.vetters = Vetters(self._vetting, followers)
        self._under_way: dict[object, tuple[asyncio.Future[wire.Answer], list[Peer]]] = {}
        """The commands that are not bulk, each with its callers."""
        self._bulk_turn = asyncio.Semaphore(BULK_AT_ONCE)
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
        self._waiting_bytes[bulk] += size
        try:
            if not bulk:
                return await self._save_once(incarnation, request, role, peer or Peer(role))
            async with self._bulk_turn:
                await incarnation.wait_for_followers()
                if incarnation.machine.leadership is None or not incarnation.has_room(Room.BULK):
                    return await incarnation.locate()
                return await self._save(incarnation, request, role)
        except Unwanted:
            return await incarnation.locate()
        except MACHINE_FAILURES as error:  # It says nothing of the command, which another leader will take.
            incarnation.fail(error)
            return wire.Redirect(None)
        finally:
            self._waiting_bytes[bulk] -= size

    def close(self) -> None:
        self.vetters.close()

    async def _save_once(
        self, incarnation: Incarnation, request: wire.Submit, role: Role, peer: Peer
    ) -> wire.Answer:
        """A client sends a command again when it has waited long. That copy waits for the first."""
        name = id(incarnation), request.client, request.number, role, request.payload
        if name in self._under_way:
            saving, callers = self._under_way[name]
            callers.append(peer)
            return await asyncio.shield(saving)

        def is_wanted() -> bool:
            leads = incarnation.machine.leadership is not None and not incarnation.failure.done()
            return leads and any(one.is_connected for one in callers)

        saving, callers = self._under_way[name] = asyncio.get_running_loop().create_future(), [peer]
        answer: wire.Answer = wire.Redirect(None)
        try:
            return (answer := await self._save(incarnation, request, role, is_wanted))
        finally:
            del self._under_way[name]
            saving.set_result(answer)

    async def _save(
        self,
        incarnation: Incarnation,
        request: wire.Submit,
        role: Role,
        is_wanted: Callable[[], bool] = lambda: True,
    ) -> wire.Answer:
        vetted = await self.vet(
            request.payload, bulk=request.bulk, is_wanted=is_wanted, yields=request.yields
        )
        if vetted.rejection is not None:
            return vetted
        payload = None if request.bulk and self._vetting else request.payload
        sender = request.client, request.number, request.oldest_open
        return await incarnation.save(Command(*sender, time.time(), role, payload, vetted.answer))

    async def vet(
        self,
        command: bytes,
        *,
        bulk: bool,
        is_wanted: Callable[[], bool] = lambda: True,
        yields: bool = False,
    ) -> Outcome:
        if self._vetting is None or len(command) <= SMALL_BYTES:
            return vet(self._vetting, command)
        vetting = self._vetting
        is_heavy = self.vetters.has_started or self._waiting_bytes[True] > BUSY_BYTES
        if not bulk:
            is_busy = is_heavy or self._waiting_bytes[False] - len(command) > BUSY_URGENT_BYTES
            is_heavy = isinstance(vetting, Weighing) and await off_the_loop(
                partial(vetting.is_costly, command, is_busy)
            )
        if not is_heavy:
            return await off_the_loop(partial(vet, vetting, command))
        return await (
            self.vetters.here(command) if bulk else self.vetters.anywhere(command, is_wanted, yields)
        )
