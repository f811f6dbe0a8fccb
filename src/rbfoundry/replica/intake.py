"""The way of a command from the network to the leader's log. Owns who goes first, and where it is vetted.

Bulk takes its turn, a few commands at a time. Every other command passes it, because somebody waits for that
one. Vetting runs on a thread, so that heartbeats go on. Bulk that comes faster than that goes to processes,
and so does any command that the application calls costly. When the leader's processes are all busy with
those, the followers' take the rest. Any of them may lead, so that trusts nobody new.
"""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial

from rbfoundry.ledger.application import FORMAT_VERSION, Application, Vetting, Weighing
from rbfoundry.ledger.disk import REPLICAS
from rbfoundry.ledger.space import Room
from rbfoundry.ledger.state import MACHINE_FAILURES, Command, Outcome, vet
from rbfoundry.ledger.timing import HOLD_SECONDS, SHARED_VET_SECONDS, VET_SECONDS
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.credentials import Role
from rbfoundry.net.transport import Channel, Refused, Unreachable
from rbfoundry.replica.incarnation import Incarnation
from rbfoundry.replica.threads import off_the_loop
from rbfoundry.system.pools import Pool, PoolFailed
from rbfoundry.system.processes import usable_cores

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
MAX_PROCESSES = 6

_log = logging.getLogger(__name__)


class Intake:
    def __init__(self, application: Application, followers: Callable[[], Sequence[Channel]] = tuple) -> None:
        self._vetting = application if isinstance(application, Vetting) else None
        self._pool: Pool | None = None
        self._followers, self._processes = followers, min(usable_cores(), MAX_PROCESSES)
        self._costly_turn = asyncio.Semaphore(REPLICAS * self._processes)
        self._costly = Counter[Channel | None]()
        """How many commands each follower is vetting, and under None this replica."""
        self._bulk_turn = asyncio.Semaphore(BULK_AT_ONCE)
        self._waiting_bytes = {True: 0, False: 0}

    async def submit(self, incarnation: Incarnation, request: wire.Submit, role: Role) -> wire.Answer:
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
                return await self._save(incarnation, request, role)
            async with self._bulk_turn:
                await incarnation.wait_for_followers()
                if incarnation.machine.leadership is None or not incarnation.has_room(Room.BULK):
                    return await incarnation.locate()
                return await self._save(incarnation, request, role)
        except MACHINE_FAILURES as error:  # It says nothing of the command, which another leader will take.
            incarnation.fail(error)
            return wire.Redirect(None)
        finally:
            self._waiting_bytes[bulk] -= size

    def close(self) -> None:
        if self._pool is not None:
            self._pool.close()
            self._pool = None

    async def _save(self, incarnation: Incarnation, request: wire.Submit, role: Role) -> wire.Answer:
        if (vetted := await self.vet(request.payload, bulk=request.bulk)).rejection is not None:
            return vetted
        payload = None if request.bulk and self._vetting else request.payload
        sender = request.client, request.number, request.oldest_open
        return await incarnation.save(Command(*sender, time.time(), role, payload, vetted.answer))

    async def vet(self, command: bytes, *, bulk: bool) -> Outcome:
        if self._vetting is None or len(command) <= SMALL_BYTES:
            return vet(self._vetting, command)
        vetting = self._vetting
        is_heavy = self._pool is not None or self._waiting_bytes[True] > BUSY_BYTES
        if not bulk:
            is_busy = is_heavy or self._waiting_bytes[False] - len(command) > BUSY_URGENT_BYTES
            is_heavy = isinstance(vetting, Weighing) and await off_the_loop(
                partial(vetting.is_costly, command, is_busy)
            )
        if not is_heavy:
            return await off_the_loop(partial(vet, vetting, command))
        return await (self._in_a_process(command) if bulk else self._wherever_is_room(command))

    async def vet_for_leader(self, request: wire.Vet) -> Outcome:
        if request.format != FORMAT_VERSION:
            raise Refused(f"this replica has format {FORMAT_VERSION}")
        try:
            return await self._in_a_process(request.payload)
        except MACHINE_FAILURES as error:
            raise Refused(repr(error)) from error

    async def _wherever_is_room(self, command: bytes) -> Outcome:
        async with self._costly_turn:
            helper = min((None, *self._followers()), key=lambda one: self._costly[one] // self._processes)
            self._costly[helper] += 1
            try:
                if helper:
                    with suppress(Unreachable, Refused):
                        call = wire.Vet(command, FORMAT_VERSION)
                        outcome: Outcome = await helper.call(call, Outcome, SHARED_VET_SECONDS)
                        return outcome
                return await self._in_a_process(command)
            finally:
                self._costly[helper] -= 1

    async def _in_a_process(self, command: bytes) -> Outcome:
        pool = self._pool = self._pool or Pool(self._processes)
        try:
            async with asyncio.timeout(VET_SECONDS):
                return await pool.run(partial(vet, self._vetting, command))
        except (PoolFailed, OSError) as error:
            if pool is self._pool:
                _log.warning("a vetting process failed, and all will be replaced: %r", error)
                self.close()
        return await off_the_loop(partial(vet, self._vetting, command))
