"""A template: a small interpreter of its own, whose lasting children, the runners, work for larger processes.

A fork costs more the larger the process, and a runner is warm from its last request. This module knows
nothing of what the runners do, so a process can start a template without loading that code.
"""

import asyncio
import os
import secrets
import signal
import socket
import struct
import sys
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import AbstractContextManager, closing, suppress
from functools import partial

from rbfoundry.system.processes import Child, fork

socket_name: str | None = None
"""Where the template listens. The process that starts it knows this, and so do all its descendants."""

_PEER = struct.Struct("iII")  # a process, its user and its group
_NUMBER_BYTES = 4
_GREETING_SECONDS = 1.0  # so that a caller which has been paused holds up no other for long
_RUNNER_SECONDS = 5.0  # after which a caller does without a template or a runner that has been paused
_FREE = b"\0"


def child(name: str, program: str) -> Child:
    """It runs the Python text `program`, which passes its argument to `serve`. Callers queue meanwhile."""
    global socket_name
    socket_name = address = f"rbfoundry-{name}-{secrets.token_hex(8)}"

    def run() -> None:
        listener = socket.create_server(f"\0{address}", family=socket.AF_UNIX, backlog=socket.SOMAXCONN)
        listener.set_inheritable(True)
        text = f"import sys; sys.path[:] = {sys.path!r}; {program}"
        os.execv(sys.executable, [sys.executable, "-P", "-c", text, str(listener.fileno())])

    return Child(name, run, needed=False)


async def ask(
    request: bytes, nice: int, watching: Callable[[int], AbstractContextManager[object]]
) -> bytes | None:
    """A runner's answer, or None if there is no template or the runner has ended. Cancelling ends the runner.

    The runner's priority is this process's, lowered by `nice`. `watching` is given its process id.
    """
    if socket_name is None:
        return None
    with suppress(OSError, EOFError), socket.socket(socket.AF_UNIX) as line:
        line.setblocking(False)
        line.connect(f"\0{socket_name}")
        _require_own_user(line)
        reader, writer = await asyncio.open_unix_connection(sock=line.dup())
        with closing(writer):
            writer.write(struct.pack("b", os.nice(0) + nice) + _framed(request))
            runner = await asyncio.wait_for(reader.readexactly(_NUMBER_BYTES), _RUNNER_SECONDS)
            with watching(int.from_bytes(runner)):
                return await _read_framed(reader)
    return None


def serve(descriptor: str, title: str, be_runner: Callable[[socket.socket], None]) -> None:
    """Pass each caller to the oldest free runner of its priority, or to a new one."""
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    listener = socket.socket(fileno=int(descriptor))
    runners = defaultdict[int, list[socket.socket]](list)  # by niceness

    def become_runner(callers: socket.socket, niceness: int) -> None:
        os.nice(max(niceness - os.nice(0), 0))
        be_runner(callers)

    while True:
        with suppress(OSError, struct.error), listener.accept()[0] as line:
            _require_own_user(line)
            line.settimeout(_GREETING_SECONDS)
            (niceness,) = struct.unpack("b", line.recv(1))
            if (runner := _take_free(runners[niceness])) is None:
                runner, theirs = socket.socketpair()
                with theirs:
                    start = partial(become_runner, theirs, niceness)
                    fork(Child(title, start, [theirs.fileno()]), outlives_parent=True)
                runners[niceness].append(runner)
            socket.send_fds(runner, [_FREE], [line.fileno()])


def _take_free(runners: list[socket.socket]) -> socket.socket | None:
    for runner in list(runners):
        with suppress(BlockingIOError):
            with suppress(ConnectionError):
                if runner.recv(1, socket.MSG_DONTWAIT) and not _has_ended(runner):
                    return runner
            runners.remove(runner)
            runner.close()
    return None


def _has_ended(runner: socket.socket) -> bool:
    with suppress(BlockingIOError):
        return not runner.recv(1, socket.MSG_DONTWAIT)
    return False


async def answer_all(callers: socket.socket, answer: Callable[[bytes], Awaitable[bytes]]) -> None:
    """A runner's work, until the template has ended. A caller that hangs up ends the process at once."""
    loop, is_called = asyncio.get_running_loop(), asyncio.Event()
    while True:
        loop.add_reader(callers.fileno(), is_called.set)
        await is_called.wait()
        loop.remove_reader(callers.fileno())
        is_called.clear()
        if not (lines := socket.recv_fds(callers, 1, 1)[1]):
            return
        reader, writer = await asyncio.open_unix_connection(sock=socket.socket(fileno=lines[0]))
        writer.write(os.getpid().to_bytes(_NUMBER_BYTES))
        request = await _read_framed(reader)
        hung_up = asyncio.create_task(reader.read())
        hung_up.add_done_callback(lambda task: task.cancelled() or os._exit(0))
        reply = await answer(request)
        hung_up.cancel()
        with suppress(ConnectionError):
            callers.send(_FREE)
        writer.write(_framed(reply))
        writer.close()
        await writer.wait_closed()


def _framed(data: bytes) -> bytes:
    return len(data).to_bytes(_NUMBER_BYTES) + data


async def _read_framed(reader: asyncio.StreamReader) -> bytes:
    return await reader.readexactly(int.from_bytes(await reader.readexactly(_NUMBER_BYTES)))


def _require_own_user(line: socket.socket) -> None:
    """Any user can reach such a socket, or take its name."""
    pid, user, _ = _PEER.unpack(line.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _PEER.size))
    if user != os.geteuid():
        raise PermissionError(f"process {pid} is another user's")
