"""Processes that compute for an event loop, each over a socket of its own.

The standard library's pool shares its queues under named semaphores. Their files outlive a killed process
group, and a process that dies inside a reply blocks the others. The kernel frees all that this one uses.
"""

import asyncio
import os
import pickle
import socket
import threading
import traceback
from collections.abc import Callable
from contextlib import suppress
from typing import Self, TypeVar, cast

from rbfoundry.core.errors import InputError
from rbfoundry.system.processes import end_with_parent, spawn, usable_cores

_SIZE_BYTES = 8
_REAP_SECONDS = 0.01
CALLS_A_PROCESS, MOST_FOR_A_COMMAND = 32, 12
"""A process takes as long to start as that many calls of 15 ms."""

R = TypeVar("R")


class PoolFailed(Exception):
    """A process died or could not be started, or the pool was closed. That says nothing of the work."""

    def __init__(self, reason: str, status: int | None = None) -> None:
        super().__init__(reason)
        self.status = status
        """If a process died, its exit status, or minus the number of the signal that ended it."""


class Pool:
    """Up to `size` new interpreters, which start when they are needed and end with this process."""

    def __init__(self, size: int, nice: int = 0) -> None:
        """Their priority is this process's, lowered by `nice`."""
        self._turns, self._nice = asyncio.Semaphore(size), nice
        self._idle: list[_Process] = []
        self._busy: set[_Process] = set()
        self._is_closed = False

    async def run(self, compute: Callable[[], R]) -> R:
        """Returns or raises what `compute` does, or raises PoolFailed. Cancelling it kills its process."""
        async with self._turns:
            request = pickle.dumps(compute)
            try:
                reply = await self._call(request)
            except OSError as error:
                raise PoolFailed(str(error)) from error
        result, failure = pickle.loads(reply)
        if failure is not None:
            raise failure
        return cast(R, result)

    def close(self) -> None:
        """Calls that are under way or waiting raise PoolFailed."""
        self._is_closed = True
        for process in self._busy:
            process.child.kill()
        self.end_idle()

    def end_idle(self) -> None:
        while self._idle:
            self._idle.pop().end()

    async def _call(self, request: bytes) -> bytearray:
        if self._is_closed:
            raise PoolFailed("its processes were ended")
        self._busy.add(process := self._idle.pop() if self._idle else _Process(self._nice))
        reply = None
        try:
            return (reply := await process.call(request))
        finally:
            self._busy.remove(process)
            if reply is None or self._is_closed:
                process.end()
            else:
                self._idle.append(process)


class Background:
    """A pool for a command with no event loop, which expects so many `calls`. For a few it starts nothing."""

    def __init__(self, calls: int) -> None:
        size = min(calls // CALLS_A_PROCESS, usable_cores(), MOST_FOR_A_COMMAND)
        self._pool = Pool(size) if size > 1 else None

    def __enter__(self) -> Self:
        if self._pool:
            self._loop = asyncio.new_event_loop()
            threading.Thread(target=self._loop.run_forever, daemon=True).start()
        return self

    def __exit__(self, *exception: object) -> None:
        """No process is still at work when this returns."""
        if self._pool:
            asyncio.run_coroutine_threadsafe(self._close(self._pool), self._loop).result()
            self._loop.call_soon_threadsafe(self._loop.stop)

    @staticmethod
    async def _close(pool: Pool) -> None:
        pool.close()
        await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()}, return_exceptions=True)

    def start(self, compute: Callable[[], R]) -> Callable[[], R]:
        """Returns what waits for the result. That computes it in this process if no other has."""
        if self._pool is None:
            return compute
        call = asyncio.run_coroutine_threadsafe(self._pool.run(compute), self._loop)

        def result() -> R:
            with suppress(PoolFailed):
                return call.result()
            return compute()

        return result


class _Process:
    def __init__(self, nice: int) -> None:
        self._loop = asyncio.get_running_loop()
        ours, theirs = socket.socketpair()
        with ours, theirs:
            self.child = spawn(_serve, str(theirs.fileno()), str(os.getpid()), keep=[theirs.fileno()])
            self._socket = socket.socket(fileno=ours.detach())
        self._socket.setblocking(False)
        os.setpriority(
            os.PRIO_PROCESS, self.child.pid, os.nice(0) + nice
        )  # Its imports are most of the cost.

    async def call(self, request: bytes) -> bytearray:
        await self._loop.sock_sendall(self._socket, _framed(request))
        return await self._receive(int.from_bytes(await self._receive(_SIZE_BYTES)))

    def end(self) -> None:
        """The loop does not wait for it to die, which takes a while if it is large."""
        self.child.kill()
        self._socket.close()
        self._reap()

    def _reap(self) -> None:
        if self.child.poll() is None and not self._loop.is_closed():
            self._loop.call_later(_REAP_SECONDS, self._reap)

    async def _receive(self, size: int) -> bytearray:
        received = bytearray()
        while len(received) < size:
            if not (piece := await self._loop.sock_recv(self._socket, size - len(received))):
                while (status := self.child.poll()) is None:
                    await asyncio.sleep(_REAP_SECONDS)
                raise PoolFailed("a process has died", status)
            received += piece
        return received


def _framed(payload: bytes) -> bytes:
    return len(payload).to_bytes(_SIZE_BYTES) + payload


def _serve(descriptor: str, parent: str) -> None:
    end_with_parent(int(parent))
    caller = socket.socket(fileno=int(descriptor))
    with suppress(ConnectionError), caller.makefile("rb") as requests:
        while size := int.from_bytes(requests.read(_SIZE_BYTES)):
            compute = pickle.loads(requests.read(size))  # If that fails, this process is of no use.
            try:
                reply = pickle.dumps((compute(), None))
            except Exception as error:
                if not isinstance(error, InputError):  # That one is shown to the user, with its notes.
                    error.add_note("".join(traceback.format_tb(error.__traceback__)))
                reply = pickle.dumps((None, error))
            caller.sendall(_framed(reply))
