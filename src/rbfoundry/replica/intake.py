"""The way of a command from the network to the leader's log. Owns who goes first, and how much may wait.

Any replica takes bulk, vets it and forwards the result, so the leader's core meets each batch once, finished.
There bulk waits for a place in the log. Every other command passes it, because somebody waits for that one.
"""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Iterator

from rbfoundry.ledger.state import Command, Outcome
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.credentials import Role
from rbfoundry.replica.life import HOLD_SECONDS, Life
from rbfoundry.replica.vetting import Vetter

WINDOW_BYTES = 640 << 10
"""How much bulk may be in the log and not yet applied, and so ahead of an urgent command."""
WAVE_SECONDS = 0.004
"""How long bulk is gathered after a wave. The commands of a wave share their messages and their syncs."""
WAVE_BYTES = 128 << 10
"""This much is worth a wave at once, and less room than this is not worth one."""
MAX_WAITING_BYTES = 256 << 20
FORWARDING_SECONDS = 10.0
"""How long a vetted command is offered to a leader that has no room, before its client must send it again."""


class Intake:
    def __init__(self, vetter: Vetter) -> None:
        self._vetter = vetter
        self._window = _Window()
        self._waiting_bytes = 0

    async def submit(self, life: Life, request: wire.Submit | wire.Bulk, role: Role) -> wire.Answer:
        redirect = await life.locate()
        anywhere = isinstance(request, wire.Bulk)
        if redirect.leader is None or not (anywhere or redirect.leader == life.machine.index):
            return redirect
        if self._is_full(life):
            return await _hold(life)
        payload = request.unpacked() if isinstance(request, wire.Bulk) else request.payload
        with self._holding(len(payload)):
            vetted, bulk = await self._vetter.prepare(payload)
            if vetted.rejection is not None:
                return vetted
            sender = request.client, request.number, request.oldest_open
            findings = life.foresee(vetted.answer) if bulk else vetted.answer
            command = Command(*sender, 0.0, role, None if bulk else payload, findings)
            return await (self._deliver(life, command) if bulk or anywhere else life.save(command))

    async def admit(self, life: Life, command: Command) -> wire.Answer:
        """Save vetted bulk when its turn has come, as the leader."""
        if life.machine.leadership is None:
            return await life.locate()
        if self._is_full(life):
            return await _hold(life)
        size = len(command.payload or b"") + len(command.findings)
        with self._holding(size):
            try:
                await self._window.enter(size)
                await life.wait_for_followers()
                return await life.save(command)
            finally:
                self._window.leave(size)

    async def _deliver(self, life: Life, command: Command) -> wire.Answer:
        """Follow the leader as it changes, so that a failover costs no second vetting."""
        until = time.monotonic() + FORWARDING_SECONDS
        redirect = await life.locate()
        while (leader := redirect.leader) is not None and time.monotonic() < until:
            own = leader == life.machine.index
            answer = await (self.admit(life, command) if own else life.forward(leader, command))
            if isinstance(answer, Outcome):
                return answer
            crowded = answer is not None and answer.leader == leader
            redirect = await life.locate(suspect=None if crowded else leader)
            if redirect.leader == leader and not crowded:
                break
        return redirect

    def _is_full(self, life: Life) -> bool:
        return not life.has_room or self._waiting_bytes > MAX_WAITING_BYTES

    @contextlib.contextmanager
    def _holding(self, size: int) -> Iterator[None]:
        self._waiting_bytes += size
        try:
            yield
        finally:
            self._waiting_bytes -= size


async def _hold(life: Life) -> wire.Redirect:
    await asyncio.sleep(HOLD_SECONDS)
    return await life.locate()


class _Window:
    """Lets commands in by waves, in order, while fewer than WINDOW_BYTES of those before them are inside."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._entered = self._left = 0
        self._queue: deque[tuple[int, asyncio.Future[None]]] = deque()
        self._rest: asyncio.TimerHandle | None = None

    def enter(self, size: int) -> asyncio.Future[None]:
        """Call `leave` afterwards, even if the wait was cancelled."""
        self._queue.append((self._entered, turn := self._loop.create_future()))
        self._entered += size
        self._wave()
        return turn

    def leave(self, size: int) -> None:
        self._left += size
        self._wave()

    def _wave(self) -> None:
        if self._room < WAVE_BYTES:
            return
        if self._rest is not None:
            if self._entered - self._queue[0][0] < WAVE_BYTES:
                return
            self._rest.cancel()
        while self._room > 0:
            if not (turn := self._queue.popleft()[1]).done():
                turn.set_result(None)
        self._rest = self._loop.call_later(WAVE_SECONDS, self._rested)

    @property
    def _room(self) -> int:
        """For the next in the queue, if any."""
        return WINDOW_BYTES - (self._queue[0][0] - self._left) if self._queue else 0

    def _rested(self) -> None:
        self._rest = None
        self._wave()
