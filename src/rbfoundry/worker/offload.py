"""Computing off a worker's loop: short work on a thread, and long work in a child that can be killed."""

import asyncio
import os
import signal
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import msgspec

from rbfoundry.core.errors import InputError
from rbfoundry.system.processes import Child, fork

R = TypeVar("R")


class ChildFailed(Exception):
    """The computation raised, crashed or was killed."""


class Unable(ChildFailed):
    """The trouble is this machine's, such as a full disk, and says nothing of the computation."""


class OutOfTime(ChildFailed):
    """It used up its CPU time, and would only do so again."""


class Offload:
    """Never forks while its thread has work: a lock that the thread held would stay held in the child."""

    def __init__(self) -> None:
        self._threads: set[asyncio.Future[Any]] = set()
        self._turn = asyncio.Lock()
        self._executor = ThreadPoolExecutor(1)

    async def on_thread(self, compute: Callable[[], R]) -> R:
        async with self._turn:
            running = asyncio.get_running_loop().run_in_executor(self._executor, compute)
            self._threads.add(running)
            running.add_done_callback(self._threads.discard)
        return await asyncio.shield(running)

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
                await asyncio.wait(self._threads)
            pid, reading = _start(name, compute, nice, cpu_seconds)
        try:
            output = await _read_all(reading)
        finally:
            os.close(reading)
            os.kill(pid, signal.SIGKILL)
            reaped = asyncio.get_running_loop().run_in_executor(None, os.waitpid, pid, 0)
        try:
            problem, local, result = msgspec.msgpack.decode(output, type=tuple[str | None, bool, msgspec.Raw])
        except msgspec.DecodeError:
            if os.waitstatus_to_exitcode((await reaped)[1]) == -signal.SIGPROF:
                raise OutOfTime(f"the {name} used up its {cpu_seconds:g} s of CPU time") from None
            raise ChildFailed(
                f"the {name} ended without a result: it crashed, was killed or ran out of memory"
            ) from None
        if problem is not None:
            raise Unable(problem) if local else ChildFailed(problem)
        return msgspec.msgpack.decode(result, type=kind)


def _start(name: str, compute: Callable[[], object], nice: int, cpu_seconds: float | None) -> tuple[int, int]:
    """Returns the child's process id, and the pipe on which its answer comes."""
    reading, writing = os.pipe()

    def run() -> None:
        os.nice(nice)
        if cpu_seconds is not None:
            signal.setitimer(signal.ITIMER_PROF, cpu_seconds)  # Its signal ends the process.
        answer: tuple[str | None, bool, object]
        try:
            answer = None, False, compute()
        except (InputError, OSError) as error:
            answer = str(error), isinstance(error, OSError), None
        with open(writing, "wb") as pipe:
            pipe.write(msgspec.msgpack.encode(answer))

    try:
        return fork(Child(name, run, keep=[writing])), reading
    except OSError as error:
        os.close(reading)
        raise Unable(f"the {name} could not start: {error}") from error
    finally:
        os.close(writing)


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
