"""Runs the node processes of live runs on one machine. Knows nothing of faults or audits."""

import asyncio
import os
import random
import shutil
import signal
import socket
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

import msgspec

from rbfoundry.controller.controller import listen
from rbfoundry.core.errors import InputError
from rbfoundry.live import orders
from rbfoundry.live.actor import ERRORS, LOG
from rbfoundry.live.control import Control
from rbfoundry.live.forker import Forker
from rbfoundry.live.orders import Reply, encode

_SIGNALS = {"pause": signal.SIGSTOP, "resume": signal.SIGCONT}
_PORT_TRIES = 256
_IDLE_SECONDS = 120  # for which a process waits for another run
_decode_request = msgspec.msgpack.Decoder(orders.Request).decode


class Host(Protocol):
    """A machine on which a live run can place nodes. Whatever carries the call to a LocalHost will do."""

    async def call(self, request: bytes) -> bytes:
        """Raises OSError if the machine cannot be reached."""


class _Process:
    """The host's end of a node's process."""

    def __init__(self, forker: Forker) -> None:
        self._forker, (self._socket, theirs) = forker, socket.socketpair()
        with theirs:
            self._number = forker.fork_node(theirs)
        self.control = Control()
        self._opening = asyncio.ensure_future(self.control.open(self._socket))

    async def begin(self, folder: Path, listening: socket.socket, setup: bytes) -> None:
        socket.send_fds(self._socket, [b"\0"], [listening.fileno()])
        await asyncio.shield(self._opening)
        await self.control.ask(encode((os.fsencode(folder), setup)))

    def signal(self, number: signal.Signals) -> None:
        self._forker.signal(self._number, number)

    def kill(self) -> None:
        """The process is gone once `control` has ended."""
        with suppress(OSError):
            self.signal(signal.SIGKILL)
        self._opening.add_done_callback(lambda _: self._socket.close())


@dataclass
class _Node:
    folder: Path
    listening: socket.socket  # held across the node's restarts, so that its port stays its own
    expiry: asyncio.TimerHandle
    process: _Process | None = None

    @property
    def running(self) -> _Process:
        if self.process is None:
            raise ConnectionError("the process has ended")
        return self.process


class LocalHost:
    """Serves many runs at once. `address` is this machine's name or address as the other hosts reach it.

    Nodes listen on `interface`, if that differs, and on any free port unless `ports` says which.
    """

    def __init__(
        self, folder: Path, address: str = "127.0.0.1", interface: str = "", ports: Sequence[int] = (0,)
    ) -> None:
        self._interface, self._ports = interface or address, ports
        self.folder, self._address = Path(folder).absolute(), address
        self._nodes: dict[tuple[str, int], _Node] = {}
        self._idle: dict[_Process, asyncio.TimerHandle] = {}  # with their expiries
        self._forker: Forker | None = None
        self._closed = False
        self._expiries: set[asyncio.Task[None]] = set()

    def forker(self) -> Forker:
        """Started at the first call, which is quickest while this process has no other thread."""
        if self._closed:
            raise ConnectionError("the host is closed")
        if self._forker is None or self._forker.ended:
            self._forker = Forker()
        return self._forker

    async def call(self, request: bytes) -> bytes:
        try:
            asked = _decode_request(request)
            if isinstance(asked, orders.Tell):
                return await self._node(asked).running.control.ask(asked.orders)
            return encode(Reply(await self._serve(asked)))
        except (OSError, InputError, msgspec.DecodeError) as error:
            return encode(Reply(error=str(error) or type(error).__name__))

    async def close(self) -> None:
        self._closed = True
        if self._forker is not None:
            await self._forker.close()
        for process in list(self._idle):
            self._dismiss(process)
            await process.control.ended.wait()
        for run, index in list(self._nodes):
            await self._finish(run, index)
        with suppress(OSError):
            self.folder.rmdir()

    async def _serve(self, request: orders.Request) -> bytes:
        match request:
            case orders.Reserve():
                return f"{self._address}:{self._reserve(request).listening.getsockname()[1]}".encode()
            case orders.Start():
                await self._kill(node := self._reserve(request, request.port))
                self._node(request).process = process = self._take_process()  # unless the run has ended
                await process.begin(node.folder, node.listening, request.setup)
            case orders.Signal(action="kill"):
                await self._kill(self._node(request))
            case orders.Signal():
                self._node(request).running.signal(_SIGNALS[request.action])
            case orders.ReadLog():
                folder = self._folder_of(request.run, request.node)
                return (folder / (LOG if request.name == "log" else ERRORS)).read_bytes()
            case orders.Finish():
                await self._finish(request.run, request.node, request.at_rest)
        return b""

    def _folder_of(self, run: str, index: int) -> Path:
        return self.folder / f"{run}-{index}"

    def _node(self, request: orders.Request) -> _Node:
        if (node := self._nodes.get((request.run, request.node))) is None:
            raise ConnectionError("its host has restarted, or the run is over")
        return node

    def _reserve(self, request: orders.Reserve | orders.Start, port: int = 0) -> _Node:
        def expire() -> None:
            task = asyncio.create_task(self._finish(*key))
            self._expiries.add(task)
            task.add_done_callback(self._expiries.discard)

        if (key := (request.run, request.node)) not in self._nodes:
            (folder := self._folder_of(*key)).mkdir(parents=True, exist_ok=True, mode=0o700)
            listening = self._listen([port] if port else self._ports)
            expiry = asyncio.get_running_loop().call_later(request.seconds, expire)
            self._nodes[key] = _Node(folder, listening, expiry)
        return self._nodes[key]

    def _listen(self, ports: Sequence[int]) -> socket.socket:
        *others, last = random.sample(ports, min(len(ports), _PORT_TRIES))
        for port in others:
            with suppress(InputError):
                return listen(f"{self._interface}:{port}")
        return listen(f"{self._interface}:{last}")

    def _take_process(self) -> _Process:
        while self._idle:
            process, expiry = self._idle.popitem()
            expiry.cancel()
            if not process.control.ended.is_set():
                return process
            process.kill()
        return _Process(self.forker())

    def _dismiss(self, process: _Process) -> None:
        self._idle.pop(process).cancel()
        process.kill()

    async def _kill(self, node: _Node) -> None:
        """Returns once the process is gone."""
        if process := node.process:
            node.process = None
            process.kill()
            await process.control.ended.wait()

    async def _finish(self, run: str, index: int, at_rest: bool = False) -> None:
        """A node `at_rest` is told to stop its controller, and its process is kept for another run."""
        if at_rest and (node := self._nodes.get((run, index))) and (process := node.process):
            with suppress(ConnectionError):
                if await process.control.ask(b"") == b"" and node.process:
                    expiry = asyncio.get_running_loop().call_later(_IDLE_SECONDS, self._dismiss, process)
                    self._idle[process], node.process = expiry, None
        if node := self._nodes.pop((run, index), None):
            node.expiry.cancel()
            node.listening.close()
            await self._kill(node)
        shutil.rmtree(self._folder_of(run, index), ignore_errors=True)
