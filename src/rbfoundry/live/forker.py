"""The process that forks a host's nodes, and signals them. They end when it does.

A host with threads may not fork. One without gains too, since each fork would slow its next writes to memory.

A fork costs more the larger the process, and a worker is three times the size that a node needs. So the
workers of a machine get their forkers from one small process, the template. Without it, a run makes its own.
"""

import asyncio
import os
import signal
import socket
import struct
import threading
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec

from rbfoundry.live.actor import be_node, warm_up
from rbfoundry.system import template
from rbfoundry.system.processes import Child, fork, spawn

_MESSAGE_BYTES = 8192

_START = 0  # in place of a signal's number

_decode_request = msgspec.msgpack.Decoder(tuple[bytes, int]).decode  # a node's folder, and a signal for it
_PEER = struct.Struct("iII")  # a process, its user and its group


class Forker:
    """The host's end.

    It gets no answers, so one fork follows another without a pause. A node that has ended, or was never
    started, shows as the end of its `control` socket.
    """

    def __init__(self) -> None:
        self.ended = False
        self._wait: Callable[[], object] = lambda: None
        if line := _call_template():
            self._line = line
            return
        self._line, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            if threading.active_count() == 1:  # saves importing everything again: 0.2 s
                self._wait = partial(os.waitpid, fork(_forker_on(theirs)), 0)
            else:
                self._wait = spawn(serve, str(theirs.fileno()), keep=[theirs.fileno()]).wait

    def start_node(self, folder: Path, control: socket.socket, listening: socket.socket) -> None:
        self._send(folder, _START, [control.fileno(), listening.fileno()])

    def signal(self, folder: Path, number: signal.Signals) -> None:
        self._send(folder, int(number), [])

    async def close(self) -> None:
        """Returns once it and all its nodes are gone."""
        if not self.ended:
            self._line.shutdown(socket.SHUT_WR)
            self._line.setblocking(False)
            with suppress(ConnectionError):
                await asyncio.get_running_loop().sock_recv(self._line, 1)
            self._reap()

    def _reap(self) -> None:
        self.ended = True
        self._line.close()
        self._wait()

    def _send(self, folder: Path, number: int, descriptors: list[int]) -> None:
        try:
            socket.send_fds(self._line, [msgspec.msgpack.encode((os.fsencode(folder), number))], descriptors)
        except ConnectionError:
            self._reap()
            raise ConnectionError("the process that starts nodes has ended") from None


def serve_template(name: str) -> None:
    """Fork a forker for each caller, with the caller's priority. It lasts until the caller hangs up."""
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    listener.bind(f"\0{name}")
    listener.listen(socket.SOMAXCONN)
    warm_up()
    while True:
        with suppress(OSError), listener.accept()[0] as line:
            priority = os.getpriority(os.PRIO_PROCESS, _own_peer(line))
            fork(_forker_on(line, priority - os.nice(0)), outlives_parent=True)


def _call_template() -> socket.socket | None:
    if template.socket_name is None:
        return None
    line = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    try:
        line.connect(f"\0{template.socket_name}")
        _own_peer(line)
    except OSError:  # It is starting, or has died.
        line.close()
        return None
    return line


def _own_peer(line: socket.socket) -> int:
    """The process at the other end. Any user can reach such a socket, or take its name."""
    pid, user, _ = _PEER.unpack(line.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _PEER.size))
    if user != os.geteuid():
        raise PermissionError(f"process {pid} is another user's")
    return int(pid)


def _forker_on(line: socket.socket, niceness: int = 0) -> Child:
    return Child("live forker", partial(serve, str(line.fileno()), niceness), [line.fileno()])


def serve(descriptor: str, niceness: int = 0) -> None:
    os.nice(max(niceness, 0))
    os.setpgid(0, 0)  # out of the reach of Ctrl-C, so that the run can close in good order
    # A node that is sent a frame then waits for its turn on a busy core, and finds several frames to answer.
    with suppress(OSError):  # Some sandboxes have one policy only.
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    host = socket.socket(fileno=int(descriptor))
    warm_up()
    nodes: dict[int, bytes] = {}  # folders, by process ids that are not waited for yet, and so not reused
    try:
        while (received := socket.recv_fds(host, _MESSAGE_BYTES, 2))[0]:
            (folder, number), descriptors = _decode_request(received[0]), received[1]
            if number == _START:
                while nodes and (ended := os.waitpid(-1, os.WNOHANG)[0]):
                    del nodes[ended]
                run = partial(be_node, Path(os.fsdecode(folder)), *descriptors)
                nodes[fork(Child("live node", run, descriptors))] = folder
                for one in descriptors:
                    os.close(one)
            else:
                for pid in (pid for pid in nodes if nodes[pid] == folder):
                    os.kill(pid, number)
    finally:
        for pid in nodes:
            os.kill(pid, signal.SIGKILL)
        for pid in nodes:
            os.waitpid(pid, 0)
