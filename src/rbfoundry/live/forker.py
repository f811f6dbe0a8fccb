"""The process that forks a host's nodes, and signals them. They end when it does.

A host with threads may not fork. One without gains too, since each fork would slow its next writes to memory.
"""

import asyncio
import os
import signal
import socket
import threading
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec

from rbfoundry.live.actor import be_node, warm_up
from rbfoundry.system.processes import Child, fork, spawn

_MESSAGE_BYTES = 8192

_Request = tuple[bytes, int, int]  # a new node's folder, or else a process id and a signal for it


class Forker:
    """The host's end. `nice` lowers the nodes' priority."""

    def __init__(self, nice: int) -> None:
        self._line, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._turn = asyncio.Lock()
        self._wait: Callable[[], object]
        with theirs:
            arguments, keep = (str(theirs.fileno()), str(nice)), [theirs.fileno()]
            if threading.active_count() == 1:  # saves importing everything again: 0.2 s
                pid = fork(Child("live forker", partial(serve, *arguments), keep))
                self._wait = partial(os.waitpid, pid, 0)
            else:
                self._wait = spawn(serve, *arguments, keep=keep).wait
        self._line.setblocking(False)
        self.ended = False

    async def start_node(self, folder: Path, control: socket.socket, listening: socket.socket) -> int:
        return await self._ask((os.fsencode(folder), 0, 0), [control.fileno(), listening.fileno()])

    async def signal(self, pid: int, number: signal.Signals) -> None:
        await self._ask((b"", pid, int(number)), [])

    async def close(self) -> None:
        """Returns once it and all its nodes are gone."""
        async with self._turn:
            if not self.ended:
                self._line.shutdown(socket.SHUT_WR)
                await asyncio.get_running_loop().sock_recv(self._line, _MESSAGE_BYTES)
                self._reap()

    def _reap(self) -> None:
        if not self.ended:
            self.ended = True
            self._line.close()
            self._wait()

    async def _ask(self, request: _Request, descriptors: list[int]) -> int:
        async with self._turn:
            answer = b""
            if not self.ended:
                with suppress(ConnectionError):
                    socket.send_fds(self._line, [msgspec.msgpack.encode(request)], descriptors)
                    answer = await asyncio.get_running_loop().sock_recv(self._line, _MESSAGE_BYTES)
            if not answer:
                self._reap()
                raise ConnectionError("the process that starts nodes has ended")
        return msgspec.msgpack.decode(answer, type=int)


def serve(descriptor: str, nice: str) -> None:
    os.setpgid(0, 0)  # out of the reach of Ctrl-C, so that the run can close in good order
    os.nice(int(nice))
    host = socket.socket(fileno=int(descriptor))
    warm_up()
    children: set[int] = set()  # not waited for yet, so their ids cannot have been reused
    try:
        while True:
            data, descriptors, _, _ = socket.recv_fds(host, _MESSAGE_BYTES, 2)
            if not data:
                return
            children = {pid for pid in children if os.waitpid(pid, os.WNOHANG)[0] == 0}
            folder, pid, number = msgspec.msgpack.decode(data, type=_Request)
            if descriptors:
                run = partial(be_node, Path(os.fsdecode(folder)), *descriptors)
                children.add(pid := fork(Child("live node", run, descriptors)))
                for received in descriptors:
                    os.close(received)
            elif pid in children:
                os.kill(pid, number)
            host.send(msgspec.msgpack.encode(pid))
    except ConnectionError:
        pass
    finally:
        for pid in children:
            os.kill(pid, signal.SIGKILL)
        for pid in children:
            os.waitpid(pid, 0)
