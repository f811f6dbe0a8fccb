"""The way of a command from the network to the log: the application's stateless tests, and who goes first.

A quiet leader runs the tests itself. A busy one starts assistant processes, since the log can apply only one
command at a time, while any number can be vetted at once. Bulk waits its turn, both here and for a place in
the log. Every other command passes it, because somebody is waiting for that one.
"""

import asyncio
import contextlib
import logging
import socket
import subprocess
import sys
import threading
import time
from collections import deque
from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec

from rbfoundry.cluster.processes import usable_cores
from rbfoundry.ledger import assistant
from rbfoundry.ledger.application import Vetting
from rbfoundry.ledger.state import Outcome, vet

SMALL_BYTES = 512
"""Vetting a command this small takes less time than handing it over would."""
WINDOW_BYTES = 512 << 10
"""How much bulk may be in the log and not yet applied, and so ahead of an urgent command."""
WAVE_SECONDS = 0.008
"""How long bulk is gathered after a wave. The commands of a wave share their messages and their syncs."""
WAVE_BYTES = 64 << 10
"""This much is worth a wave at once."""
BEHIND_BYTES = 4 << 20
MAX_WAITING_BYTES = 256 << 20
BUSY_SHARE = 0.1
BUSY_SECONDS = 0.25
MAX_PARTS = 8
MAX_ASSISTANTS = 24
ANSWER_SECONDS = 10.0
IDLE_SECONDS = 300.0

_decode_outcome = msgspec.msgpack.Decoder(Outcome).decode
_log = logging.getLogger(__name__)

T = TypeVar("T")
_Job = tuple[bytes, asyncio.Future[Outcome]]


class Intake:
    def __init__(self, application: object) -> None:
        self._vetting = application if isinstance(application, Vetting) else None
        self.vetter = Vetter(self._vetting)
        self._window = _Window()
        self._waiting_bytes = 0

    @property
    def overloaded(self) -> bool:
        return self._waiting_bytes > MAX_WAITING_BYTES

    async def admit(self, command: bytes, save: Callable[[bytes], Awaitable[T]]) -> T | Outcome:
        """Call `save` with the findings on a command when its turn has come, or return its rejection."""
        self._waiting_bytes += len(command)
        try:
            # Parts shorten a command's wait, and cost the leader time that it cannot spare when far behind.
            most = 1 if self._waiting_bytes > BEHIND_BYTES and self.vetter.assisted else MAX_PARTS
            if self._vetting is None or not (parts := self._vetting.split(command, most)):
                vetted = await self.vetter.vet(command, urgent=True)
                return vetted if vetted.rejection is not None else await save(vetted.answer)
            findings = []
            for answer in [self.vetter.vet(part) for part in parts]:
                if (vetted := await answer).rejection is not None:
                    return vetted
                findings.append(vetted.answer)
            try:
                await self._window.enter(len(command))
                return await save(self._vetting.join(findings))
            finally:
                self._window.leave(len(command))
        finally:
            self._waiting_bytes -= len(command)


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
        if not self._has_room_for_next():
            return
        if self._rest is not None:
            if self._entered - self._queue[0][0] < WAVE_BYTES:
                return
            self._rest.cancel()
        while self._has_room_for_next():
            if not (turn := self._queue.popleft()[1]).done():
                turn.set_result(None)
        self._rest = self._loop.call_later(WAVE_SECONDS, self._rested)

    def _has_room_for_next(self) -> bool:
        return bool(self._queue) and self._queue[0][0] - self._left < WINDOW_BYTES

    def _rested(self) -> None:
        self._rest = None
        self._wave()


class Vetter:
    def __init__(self, vetting: Vetting | None) -> None:
        self._vetting = vetting
        self._loop = asyncio.get_running_loop()
        self._jobs: deque[_Job] = deque()
        self._assistants: asyncio.Task[None] | None = None
        self._idle: list[_Assistant] = []
        self._busy: dict[_Assistant, tuple[_Job, float]] = {}
        self._own_turn_due = False
        self._last_job_at = self._period_start = self._period_used = 0.0

    @property
    def assisted(self) -> bool:
        return bool(self._idle or self._busy)

    def vet(self, command: bytes, *, urgent: bool = False) -> asyncio.Future[Outcome]:
        job: _Job = command, self._loop.create_future()
        if urgent and (len(command) <= SMALL_BYTES or not self.assisted):
            self._vet_here(job)
        else:
            (self._jobs.appendleft if urgent else self._jobs.append)(job)
            self._dispatch()
        return job[1]

    def close(self) -> None:
        self._jobs.clear()
        if self._assistants is not None:
            self._assistants.cancel()

    def _dispatch(self) -> None:
        while self._jobs and self._idle:
            helper, job = self._idle.pop(), self._jobs.popleft()
            self._last_job_at = time.monotonic()
            self._busy[helper] = job, self._last_job_at
            if not helper.transport.is_closing():  # Otherwise `_employ` is about to take the job back.
                helper.transport.write(assistant.framed(job[0]))
        if self._jobs and not self._busy and not self._own_turn_due:
            self._own_turn_due = True
            self._loop.call_soon(self._own_turn)

    def _own_turn(self) -> None:
        """One job at a time, so that heartbeats and urgent commands get in between."""
        self._own_turn_due = False
        if self._jobs:
            self._vet_here(self._jobs.popleft())
        self._dispatch()

    def _vet_here(self, job: _Job) -> None:
        started, used_before = time.monotonic(), time.thread_time()
        _answer(job, vet(self._vetting, job[0]))
        if started - self._period_start > BUSY_SECONDS:
            self._period_start, self._period_used = started, 0.0
        self._period_used += time.thread_time() - used_before
        busy = self._vetting is not None and self._period_used > BUSY_SHARE * BUSY_SECONDS
        if busy and self._assistants is None and (count := min(usable_cores() - 1, MAX_ASSISTANTS)):
            self._last_job_at = started
            self._assistants = self._loop.create_task(self._employ(count))

    def _heard(self, helper: "_Assistant", message: bytes) -> None:
        """An assistant's first message is empty, and says that it is ready."""
        if message:
            _answer(self._busy[helper][0], _decode_outcome(message))
            del self._busy[helper]
        self._idle.append(helper)
        self._dispatch()

    async def _employ(self, count: int) -> None:
        """Keep assistants until there is no work. If one fails they all go, until the next rush."""
        lost = asyncio.Event()
        try:
            with contextlib.ExitStack() as cleanup:
                for connection in _start_assistants(type(self._vetting), count, cleanup):
                    transport, _ = await self._loop.create_connection(
                        lambda: _Assistant(self._heard, lost), sock=connection
                    )
                    cleanup.callback(transport.abort)
                while time.monotonic() - self._last_job_at < IDLE_SECONDS:
                    with contextlib.suppress(TimeoutError):
                        await asyncio.wait_for(lost.wait(), ANSWER_SECONDS / 2)
                    late = time.monotonic() - ANSWER_SECONDS
                    if lost.is_set() or any(since < late for _, since in self._busy.values()):
                        raise OSError("one has ended, or does not answer")
        except OSError as error:
            _log.warning("the replica takes over from its vetting assistants: %s", error)
        self._jobs.extendleft(job for job, _ in self._busy.values())
        self._idle, self._busy = [], {}
        self._dispatch()
        await asyncio.sleep(BUSY_SECONDS)
        self._assistants = None


def _answer(job: _Job, outcome: Outcome) -> None:
    if not job[1].done():
        job[1].set_result(outcome)


def _start_assistants(kind: type, count: int, cleanup: contextlib.ExitStack) -> list[socket.socket]:
    """A new interpreter, and no fork, because a replica has RocksDB's threads."""
    with contextlib.ExitStack() as handed_over:
        ours, theirs = [], []
        for _ in range(count):
            near, far = socket.socketpair()
            ours.append(cleanup.enter_context(near))
            theirs.append(handed_over.enter_context(far).fileno())
        command = [sys.executable, "-P", "-m", assistant.__name__, kind.__module__, kind.__name__]
        process = subprocess.Popen([*command, *map(str, theirs)], stdin=subprocess.DEVNULL, pass_fds=theirs)
    threading.Thread(target=process.wait, daemon=True).start()
    return ours


class _Assistant(asyncio.Protocol):
    transport: asyncio.Transport

    def __init__(self, heard: Callable[["_Assistant", bytes], None], lost: asyncio.Event) -> None:
        self._heard, self._lost = heard, lost
        self._received = b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = transport  # type: ignore[assignment]

    def data_received(self, data: bytes) -> None:
        """It never has more than one message under way."""
        self._received += data
        message = self._received[assistant.LENGTH.size :]
        if self._received.startswith(assistant.LENGTH.pack(len(message))):
            self._received = b""
            self._heard(self, message)

    def connection_lost(self, exc: Exception | None) -> None:
        self._lost.set()
