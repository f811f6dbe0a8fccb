"""The application's stateless tests of a command, before the log. Owns where they run, and in what order.

A quiet replica runs them itself. A busy one starts assistant processes, since the log can apply only one
command at a time, while any number can be vetted at once. Bulk waits its turn, and other commands pass it.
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
from collections.abc import Callable

import msgspec

from rbfoundry.ledger import assistant
from rbfoundry.ledger.application import Vetting
from rbfoundry.ledger.state import Outcome, vet
from rbfoundry.system.processes import usable_cores

SMALL_BYTES = 512
"""Vetting a command this small takes less time than handing it over would."""
BEHIND_JOBS = 16
"""Parts shorten a command's wait, and cost time that a replica cannot spare when this many are waiting."""
BUSY_SHARE = 0.1
BUSY_SECONDS = 0.25
RUSH_BYTES = 256 << 10
"""With this much logged in BUSY_SECONDS, a follower has assistants ready, since writers may move to it."""
MAX_PARTS = 8
MAX_ASSISTANTS = 8
ANSWER_SECONDS = 10.0
IDLE_SECONDS = 300.0

_decode_outcome = msgspec.msgpack.Decoder(Outcome).decode
_log = logging.getLogger(__name__)

_Job = tuple[bytes, asyncio.Future[Outcome]]


class Vetter:
    def __init__(self, application: object) -> None:
        self._vetting = application if isinstance(application, Vetting) else None
        self._loop = asyncio.get_running_loop()
        self._jobs: deque[_Job] = deque()
        self._assistants: asyncio.Task[None] | None = None
        self._idle: list[_Assistant] = []
        self._busy: dict[_Assistant, tuple[_Job, float]] = {}
        self._own_turn_due = False
        self._needed_at = self._period_start = self._period_used = 0.0
        self._period_logged = 0

    async def prepare(self, command: bytes) -> tuple[Outcome, bool]:
        """The findings on a command, or its rejection, and whether it is bulk."""
        most = 1 if len(self._jobs) > BEHIND_JOBS and self._busy else MAX_PARTS
        if self._vetting is None or not (parts := self._vetting.split(command, most)):
            return await self._vet(command, urgent=True), False
        findings = []
        for answer in [self._vet(part) for part in parts]:
            if (vetted := await answer).rejection is not None:
                return vetted, True
            findings.append(vetted.answer)
        return Outcome(self._vetting.join(findings)), True

    def note_logged(self, size: int) -> None:
        self._count(0.0, size)

    def close(self) -> None:
        self._jobs.clear()
        if self._assistants is not None:
            self._assistants.cancel()

    def _vet(self, command: bytes, *, urgent: bool = False) -> asyncio.Future[Outcome]:
        job: _Job = command, self._loop.create_future()
        if urgent and (len(command) <= SMALL_BYTES or not (self._idle or self._busy)):
            self._vet_here(job)
        else:
            (self._jobs.appendleft if urgent else self._jobs.append)(job)
            self._dispatch()
        return job[1]

    def _dispatch(self) -> None:
        while self._jobs and self._idle:
            helper, job = self._idle.pop(), self._jobs.popleft()
            self._needed_at = time.monotonic()
            self._busy[helper] = job, self._needed_at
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
        used_before = time.thread_time()
        _answer(job, vet(self._vetting, job[0]))
        self._count(time.thread_time() - used_before, 0)

    def _count(self, seconds: float, logged: int) -> None:
        """Start assistants once a period has been busy."""
        now = time.monotonic()
        if now - self._period_start > BUSY_SECONDS:
            self._period_start, self._period_used, self._period_logged = now, 0.0, 0
        self._period_used += seconds
        self._period_logged += logged
        if self._vetting is not None and (
            self._period_used > BUSY_SHARE * BUSY_SECONDS or self._period_logged > RUSH_BYTES
        ):
            self._needed_at = now
            if self._assistants is None and (count := min(usable_cores() - 1, MAX_ASSISTANTS)):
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
                while time.monotonic() - self._needed_at < IDLE_SECONDS:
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
