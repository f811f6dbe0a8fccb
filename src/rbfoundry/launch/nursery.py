"""A supervisor before it has a cluster: it is forked, loads what all roles share, and is then sent its plan.

So a command can fork it before loading its own parser, and the two load side by side. One that gets no plan
has touched nothing. This module imports only what both sides need.
"""

import atexit
import contextlib
import os
import signal
import socket
from collections.abc import Iterator, Sequence
from functools import partial
from importlib import import_module
from typing import TYPE_CHECKING

import msgspec

from rbfoundry.core.errors import InputError
from rbfoundry.launch.plan import Plan
from rbfoundry.system.processes import Child, fork

if TYPE_CHECKING:
    from rbfoundry.launch.roles import WebLoader

_SHARED = (
    "rbfoundry.launch.supervisor",
    "rbfoundry.core.verdict",
    "rbfoundry.language.canonical",
    "rbfoundry.language.parse",
    "encodings.idna",
)
"""What replicas and workers both need, and would otherwise load twice."""
_MOST_BYTES, _MOST_FILES = 1 << 16, 64

_waiting: list[tuple[int, socket.socket]] = []


def expect(load_web: "WebLoader") -> None:
    """Fork a supervisor for `starting`, unless one is waiting. Call it before starting any thread."""
    if not _waiting:
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            child = Child("supervisor", partial(_await_plan, theirs, load_web), [theirs.fileno()])
            _waiting.append((fork(child, outlives_parent=True), ours))
        atexit.register(dismiss)


def dismiss() -> None:
    """End a supervisor that turned out not to be needed."""
    while _waiting:
        _end(*_waiting.pop())


@contextlib.contextmanager
def starting(plan: Plan, files: Sequence[int], load_web: "WebLoader") -> Iterator[int]:
    """Hand a supervisor its plan, and yield its process id. No role runs until the block is over."""
    expect(load_web)
    pid, line = _waiting.pop()
    try:
        try:
            socket.send_fds(line, [msgspec.json.encode(plan)], files)
        except OSError as error:
            raise InputError(f"the cluster's supervisor could not be started: {error.strerror}") from error
        yield pid
        with contextlib.suppress(OSError):  # One that has failed already says why in its log.
            line.send(b"!")
    except BaseException:
        _end(pid, line)
        raise
    line.close()


def _end(pid: int, line: socket.socket) -> None:
    os.kill(pid, signal.SIGKILL)
    line.close()
    with contextlib.suppress(ChildProcessError):
        os.waitpid(pid, 0)


def _await_plan(line: socket.socket, load_web: "WebLoader") -> None:
    os.setsid()  # Ctrl-C is for the command, which then stops the cluster in good order.
    with open(os.devnull, "r+b") as nothing:
        for descriptor in range(3):
            os.dup2(nothing.fileno(), descriptor)
    with contextlib.suppress(Exception):  # It is raised again later, when there is a log to tell.
        for module in _SHARED:
            import_module(module)
    message, files, _, _ = socket.recv_fds(line, _MOST_BYTES, _MOST_FILES)
    if not message:
        return
    for file in files:
        os.set_inheritable(file, False)
    plan = msgspec.json.decode(message, type=Plan)
    with open(plan.data / "logs" / "stderr.log", "a") as log:
        for descriptor in (1, 2):
            os.dup2(log.fileno(), descriptor)

    from rbfoundry.launch.supervisor import supervise

    supervise(plan, files, load_web, await_command=partial(line.recv, 1))
