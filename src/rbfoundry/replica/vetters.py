"""The processes that vet costly commands.

Urgent commands go first, and have a process to themselves. A backlog is handed to the processes several
commands at a time, so that they seldom wait for this loop. A follower gives a share of its backlog to the
leader, whose processes would otherwise idle. Too many commands only make a queue. Each is timed from when a
process begins it, and the replica's own process never takes the queue over.
"""

import asyncio
import hashlib
import logging
import time
from collections import deque
from collections.abc import Callable, Coroutine, Sequence
from functools import cache, partial
from pathlib import Path
from typing import Any, NamedTuple

from rbfoundry.ledger.application import Vetting
from rbfoundry.ledger.state import MACHINE_FAILURES, Outcome, vet
from rbfoundry.ledger.timing import SHARED_VET_SECONDS, VET_SECONDS
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.transport import Channel, Refused, Unreachable
from rbfoundry.replica.threads import off_the_loop
from rbfoundry.system.pools import Pool, PoolFailed
from rbfoundry.system.processes import usable_cores

MAX_PROCESSES = 6
MOST_AT_ONCE, MOST_BYTES_AT_ONCE = 4, 1 << 20
"""Of the commands that a process gets together."""
GROWTH_SECONDS = 1.0
"""A backlog gets one more process this often. The wait for the first to start would otherwise start all."""

_log = logging.getLogger(__name__)


class Unwanted(Exception):
    """By the time that a command's turn came, its callers had gone or this replica no longer led."""


class _Waiting(NamedTuple):
    command: bytes
    is_wanted: Callable[[], bool]
    outcome: asyncio.Future[Outcome]


@cache
def code_digest() -> str:
    """Of the source as this process first found it. Only findings from the leader's own code are logged."""
    digest = hashlib.sha256()
    for path in sorted(Path(__file__).parents[1].rglob("*.py")):
        digest.update(path.read_bytes())
    return digest.hexdigest()[:32]


def _vet_all(code: str, vetting: Vetting | None, commands: Sequence[bytes]) -> list[Outcome] | None:
    """A process that was started after another release was installed has other code, and gives None."""
    return [vet(vetting, command) for command in commands] if code == code_digest() else None


class Vetters:
    def __init__(self, vetting: Vetting | None, leader: Callable[[], Channel | None]) -> None:
        self._vetting, self._leader, self._code = vetting, leader, code_digest()
        self._size = max(1, min(usable_cores() - 1, MAX_PROCESSES))  # A core is left for the replica.
        self._pool: Pool | None = None
        self._for_patient, self._grows_at = 0, 0.0
        self._is_outdated = False
        self._urgent, self._patient = deque[_Waiting](), deque[_Waiting]()
        self._running: set[asyncio.Task[None]] = set()
        self._sharing: set[asyncio.Task[None]] = set()
        self._thread = asyncio.Lock()

    @property
    def has_started(self) -> bool:
        return self._pool is not None

    def close(self) -> None:
        self._urgent.clear()
        self._patient.clear()
        for task in *self._running, *self._sharing:
            task.cancel()
        if self._pool is not None:
            self._pool.close()
            self._pool = None

    async def vet(self, command: bytes, is_wanted: Callable[[], bool], *, is_urgent: bool) -> Outcome:
        """Raises Unwanted."""
        waiting = _Waiting(command, is_wanted, asyncio.Future())
        (self._urgent if is_urgent else self._patient).append(waiting)
        self._dispatch()
        return await waiting.outcome

    async def for_follower(self, request: wire.VetAll) -> list[Outcome]:
        if request.code != self._code:
            raise Refused("this replica runs other code")
        taken = [_Waiting(command, lambda: True, asyncio.Future()) for command in request.commands]
        self._patient += taken
        self._dispatch()
        try:
            return await asyncio.gather(*(waiting.outcome for waiting in taken))
        except MACHINE_FAILURES as error:
            raise Refused(repr(error)) from error

    def _dispatch(self) -> None:
        is_short = self._for_patient < self._size and len(self._patient) > MOST_AT_ONCE * self._for_patient
        if is_short and time.monotonic() > self._grows_at:
            self._for_patient, self._grows_at = self._for_patient + 1, time.monotonic() + GROWTH_SECONDS
        for queue, most in (self._urgent, self._size + 1), (self._patient, self._for_patient):
            while len(self._running) < most and (taken := self._take(queue)):
                self._start(self._running, self._here(taken))
        is_backlog = self._for_patient == self._size and len(self._patient) > MOST_AT_ONCE * self._size
        if is_backlog and not self._sharing and (leader := self._leader()):
            self._start(self._sharing, self._share(leader))

    def _take(self, queue: deque[_Waiting]) -> list[_Waiting]:
        count, room, taken = (
            min(1 + len(queue) // (2 + 2 * len(self._running)), MOST_AT_ONCE),
            MOST_BYTES_AT_ONCE,
            [],
        )
        while queue and count and room > 0:
            if (waiting := queue.popleft()).outcome.done():
                continue
            if waiting.is_wanted():
                taken.append(waiting)
                count, room = count - 1, room - len(waiting.command)
            else:
                waiting.outcome.set_exception(Unwanted())
        return taken

    def _start(self, tasks: set[asyncio.Task[None]], work: Coroutine[Any, Any, None]) -> None:
        def ended(task: asyncio.Task[None]) -> None:
            tasks.remove(task)
            self._dispatch()

        tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(ended)

    async def _share(self, leader: Channel) -> None:
        taken = self._take(self._patient)
        request = wire.VetAll([waiting.command for waiting in taken], self._code)
        try:
            _settle(taken, await leader.call(request, list[Outcome], SHARED_VET_SECONDS))
        except (Unreachable, Refused):
            self._patient.extendleft(reversed(taken))
            self._dispatch()
            await asyncio.sleep(SHARED_VET_SECONDS)

    async def _here(self, taken: list[_Waiting]) -> None:
        work = partial(_vet_all, self._code, self._vetting, [waiting.command for waiting in taken])
        try:
            if (outcomes := await self._in_a_process(work)) is None:
                async with self._thread:
                    outcomes = await off_the_loop(work)
            _settle(taken, outcomes or ())
        except Exception as error:
            for waiting in taken:
                if not waiting.outcome.done():
                    waiting.outcome.set_exception(error)

    async def _in_a_process(self, work: Callable[[], list[Outcome] | None]) -> list[Outcome] | None:
        """A process that hangs or dies is replaced. Returns None if none works."""
        seconds, failures = VET_SECONDS, 0
        while failures < 2 and not self._is_outdated:
            pool = self._pool = self._pool or Pool(self._size + 1)
            try:
                async with asyncio.timeout(seconds):
                    if (outcomes := await pool.run(work)) is not None:
                        return outcomes
                self._is_outdated = True
                _log.warning("other code was installed, so this replica vets slowly until it is restarted")
            except TimeoutError:
                seconds *= 2
                _log.warning("a vetting process took too long, and is replaced")
            except (PoolFailed, OSError) as error:
                failures += 1
                _log.warning("a vetting process failed, and is replaced: %r", error)
            pool.end_idle()  # Whatever struck one may have struck all.
        return None


def _settle(taken: Sequence[_Waiting], outcomes: Sequence[Outcome]) -> None:
    for waiting, outcome in zip(taken, outcomes, strict=True):
        if not waiting.outcome.done():
            waiting.outcome.set_result(outcome)
