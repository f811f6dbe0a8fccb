"""Computing off a worker's loop: short work on a thread, and long work in a child that can be killed."""

import asyncio
import logging
import math
import os
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import msgspec

from rbfoundry.cluster.messages import Setback
from rbfoundry.core.errors import InputError
from rbfoundry.system.processes import Child, fork
from rbfoundry.worker import pace

PRESSED_SECONDS = 0.1
R = TypeVar("R")
_OWN_SIGNALS = {signal.SIGSEGV, signal.SIGABRT, signal.SIGFPE, signal.SIGILL, signal.SIGTRAP}
_log = logging.getLogger(__name__)


class ChildFailed(Exception):
    """The computation raised, crashed or was killed."""


class Unable(ChildFailed):
    """The trouble is this machine's, such as a full disk, and says nothing of the computation."""


class Refusal(ChildFailed):
    """The computation raised InputError, as it would on any machine."""


class OutOfTime(ChildFailed):
    """It used up its CPU time, and would only do so again."""


class Killed(ChildFailed):
    """A signal from outside ended it, as the kernel's does when the machine is out of memory."""


_FAILURES = ChildFailed, Unable, Refusal
_SHORTAGES = Unable, OSError, MemoryError, ImportError
"""A library that cannot be loaded, for lack of files or memory, raises the last."""


def setback_of(error: Exception) -> Setback:
    """Only what the computation itself did counts against a job."""
    if isinstance(error, Killed):
        return "killed"
    # Python has no error of its own for a thread that cannot start.
    no_thread = isinstance(error, RuntimeError) and "thread" in str(error)
    return "unable" if no_thread or isinstance(error, _SHORTAGES) else "crashed"


class Offload:
    """Never forks while its thread has work: a lock that the thread held would stay held in the child."""

    def __init__(self) -> None:
        self._threads: dict[asyncio.Future[Any], float] = {}
        self._turn = asyncio.Lock()
        self._executor = ThreadPoolExecutor(1)
        self._pressed_at = -math.inf

    @property
    def is_pressed(self) -> bool:
        """Whether work that does not yield has just used its thread."""
        return time.monotonic() < self._pressed_at + PRESSED_SECONDS

    @property
    def busy_since(self) -> float:
        """When the oldest work that its thread has was asked for. Everything else waits for that."""
        return min(self._threads.values(), default=math.inf)

    async def on_thread(self, compute: Callable[[], R], yields: bool = False) -> R:
        self._pressed_at = self._pressed_at if yields else time.monotonic()
        async with self._turn:
            running = asyncio.get_running_loop().run_in_executor(self._executor, compute)
            self._threads[running] = time.monotonic()
            running.add_done_callback(self._threads.pop)
        result = await asyncio.shield(running)
        pace.current().advance()
        return result

    async def in_child(
        self,
        name: str,
        compute: Callable[[], R],
        kind: type[R] | Any,
        nice: int = 0,
        cpu_seconds: float | None = None,
    ) -> R:
        """The result of `compute`, which msgspec carries as a `kind`. Cancelling kills the child.

        So does using up its `cpu_seconds`, which a busy machine does not shorten as it would a deadline.
        """
        async with self._turn:
            if self._threads:
                await asyncio.wait(list(self._threads))
            try:
                pid, reading = _start(name, compute, nice, cpu_seconds)
            except OSError as error:
                raise Unable(f"the {name} could not start: {error}") from error
        try:
            with pace.current().watching(pid):
                output = await _read_all(reading)
        finally:
            os.close(reading)
            os.kill(pid, signal.SIGKILL)
            reaped = asyncio.ensure_future(_reap(pid))
        try:
            problem, failure, result = msgspec.msgpack.decode(
                output, type=tuple[str | None, int, msgspec.Raw]
            )
        except msgspec.DecodeError:
            if (code := await reaped) == -signal.SIGPROF:
                raise OutOfTime(f"the {name} used up its {cpu_seconds:g} s of CPU time") from None
            if code < 0 and -code not in _OWN_SIGNALS:
                raise Killed(f"the {name} was killed, perhaps for lack of memory") from None
            if code >= 0:  # The computation's own errors are reported, so it was never reached.
                raise Unable(f"the {name} ended without a result: it may lack files or memory") from None
            raise ChildFailed(f"the {name} crashed, and ended without a result") from None
        if problem is not None:
            raise _FAILURES[failure](problem)
        return msgspec.msgpack.decode(result, type=kind)


def lift_cpu_limit() -> None:
    """In a child, for the part of its work that its `cpu_seconds` are not meant for."""
    signal.setitimer(signal.ITIMER_PROF, 0)


def _start(name: str, compute: Callable[[], object], nice: int, cpu_seconds: float | None) -> tuple[int, int]:
    """Returns the child's process id, and the pipe on which its answer comes."""
    reading, writing = os.pipe()

    def run() -> None:
        os.nice(nice)
        if cpu_seconds is not None:
            signal.setitimer(signal.ITIMER_PROF, cpu_seconds)  # Its signal ends the process.
        answer: tuple[str | None, int, object]
        try:
            answer = None, 0, compute()
        except Exception as error:
            own = Refusal if isinstance(error, InputError) else ChildFailed
            if (failure := own if setback_of(error) == "crashed" else Unable) is ChildFailed:
                _log.exception("the process failed")
            answer = str(error) or repr(error), _FAILURES.index(failure), None
        with open(writing, "wb") as pipe:
            pipe.write(msgspec.msgpack.encode(answer))

    try:
        return fork(Child(name, run, keep=[writing])), reading
    except OSError:
        os.close(reading)
        raise
    finally:
        os.close(writing)


async def _reap(pid: int) -> int:
    """Returns a killed child's exit code. It takes no thread, since a worker may be unable to start one."""
    while not (ended := os.waitpid(pid, os.WNOHANG))[0]:
        await asyncio.sleep(0.01)
    return os.waitstatus_to_exitcode(ended[1])


async def _read_all(pipe: int) -> bytes:
    loop, closed = asyncio.get_running_loop(), asyncio.Event()
    chunks: list[bytes] = []

    def read() -> None:
        chunks.append(os.read(pipe, 1 << 20))
        if not chunks[-1]:
            closed.set()

    loop.add_reader(pipe, read)
    try:
        await closed.wait()
    finally:
        loop.remove_reader(pipe)
    return b"".join(chunks)
