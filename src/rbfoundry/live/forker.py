"""The process that forks a host's nodes, and signals them. They end when it does.

A host with threads may not fork. One without gains too, since each fork would slow its next writes to memory.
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

from rbfoundry.live.node import be_node, warm_up
from rbfoundry.system.processes import Child, fork, spawn

_REQUEST = struct.Struct("QB")  # a node's number, and a signal for it
_FORK = 0  # in place of a signal


class Forker:
    """The host's end.

    It gets no answers, so one fork follows another without a pause. A node that has ended, or was never
    started, shows as the end of its `control` socket.
    """

    def __init__(self) -> None:
        self.ended, self._forked = False, 0
        self._line, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            descriptor = theirs.fileno()
            if threading.active_count() == 1:  # saves importing everything again: 0.2 s
                pid = fork(Child("live forker", partial(serve, str(descriptor)), [descriptor]))
                self._wait: Callable[[], object] = partial(os.waitpid, pid, 0)
            else:
                self._wait = spawn(serve, str(descriptor), keep=[descriptor]).wait

    def fork_node(self, control: socket.socket) -> int:
        """Returns the number by which to signal the node."""
        self._forked += 1
        self.signal(self._forked, _FORK, control.fileno())
        return self._forked

    def signal(self, node: int, number: int, *descriptors: int) -> None:
        try:
            socket.send_fds(self._line, [_REQUEST.pack(node, number)], descriptors)
        except ConnectionError:
            self._reap()
            raise ConnectionError("the process that starts nodes has ended") from None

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


def yield_to_senders() -> None:
    """A process that is sent a frame then waits for its turn on a busy core, and finds several to answer."""
    if os.sched_getscheduler(0) == os.SCHED_OTHER:
        with suppress(OSError):  # Some sandboxes have one policy only.
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))


def serve(descriptor: str) -> None:
    os.setpgid(0, 0)  # out of the reach of Ctrl-C, so that the run can close in good order
    yield_to_senders()
    host = socket.socket(fileno=int(descriptor))
    warm_up()
    nodes: dict[int, int] = {}  # numbers, by process ids that are not waited for yet, and so not reused
    try:
        while (received := socket.recv_fds(host, _REQUEST.size, 1))[0]:
            (node, number), control = _REQUEST.unpack(received[0]), received[1]
            if number == _FORK:
                while nodes and (ended := os.waitpid(-1, os.WNOHANG)[0]):
                    del nodes[ended]
                nodes[fork(Child("live node", partial(be_node, *control), control))] = node
                os.close(*control)
            else:
                for pid in (pid for pid in nodes if nodes[pid] == node):
                    os.kill(pid, number)
    finally:
        for pid in nodes:
            os.kill(pid, signal.SIGKILL)
        for pid in nodes:
            os.waitpid(pid, 0)
