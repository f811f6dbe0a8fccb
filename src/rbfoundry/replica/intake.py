"""The way of a command from the network to the leader's log. Owns who goes first, and how much may wait.

Bulk takes its turn, a few commands at a time. Every other command passes it, because somebody waits for that
one.
"""

import asyncio

from rbfoundry.ledger.application import Application, Vetting
from rbfoundry.ledger.space import Room
from rbfoundry.ledger.state import Command
from rbfoundry.ledger.timing import HOLD_SECONDS
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.credentials import Role
from rbfoundry.replica.life import Life
from rbfoundry.replica.vetting import Vetter

BULK_AT_ONCE = 24
"""How many commands of bulk may be vetted or logged and not yet applied, and so ahead of an urgent one."""
MAX_WAITING_BYTES = 256 << 20
"""Of bulk, and as much again of other commands."""


class Intake:
    def __init__(self, application: Application) -> None:
        self._vetter = Vetter(application) if isinstance(application, Vetting) else None
        self._bulk_turn = asyncio.Semaphore(BULK_AT_ONCE)
        self._waiting_bytes = {True: 0, False: 0}

    async def submit(self, life: Life, request: wire.Submit, role: Role) -> wire.Answer:
        redirect = await life.locate()
        if redirect.leader != life.machine.index:
            return redirect
        bulk, size = request.bulk, len(request.payload)
        if not life.has_room(Room.needed(size, bulk=bulk)) or self._waiting_bytes[bulk] > MAX_WAITING_BYTES:
            await asyncio.sleep(HOLD_SECONDS)
            return await life.locate()
        self._waiting_bytes[bulk] += size
        try:
            if not bulk:
                return await self._save(life, request, role)
            async with self._bulk_turn:
                await life.wait_for_followers()
                if life.machine.leadership is None or not life.has_room(Room.BULK):
                    return await life.locate()
                return await self._save(life, request, role)
        finally:
            self._waiting_bytes[bulk] -= size

    def close(self) -> None:
        if self._vetter is not None:
            self._vetter.close()

    async def _save(self, life: Life, request: wire.Submit, role: Role) -> wire.Answer:
        payload: bytes | None = request.payload
        findings = b""
        if self._vetter is not None:
            vetted = await self._vetter.vet(request.payload, bulk=request.bulk)
            if vetted.rejection is not None:
                return vetted
            payload, findings = None if request.bulk else payload, vetted.answer
        sender = request.client, request.number, request.oldest_open
        return await life.save(Command(*sender, 0.0, role, payload, findings))
