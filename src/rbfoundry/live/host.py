"""Runs the node processes of live runs on one machine. Knows nothing of faults or audits."""

import asyncio
import random
import shutil
import signal
import socket
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Protocol

import msgspec

from rbfoundry.controller.channel import framed
from rbfoundry.controller.controller import listen
from rbfoundry.core.errors import InputError
from rbfoundry.live import orders
from rbfoundry.live.actor import ERRORS, LOG
from rbfoundry.live.forker import Forker
from rbfoundry.live.orders import Reply, encode, read_framed

_SIGNALS = {"pause": signal.SIGSTOP, "resume": signal.SIGCONT}
_PORT_TRIES = 256
_decode_request = msgspec.msgpack.Decoder(orders.Request).decode


class Host(Protocol):
    """A machine on which a live run can place nodes. Whatever carries the call to a LocalHost will do."""

    async def call(self, request: bytes) -> bytes:
        """Raises OSError if the machine cannot be reached."""


@dataclass
class _Node:
    folder: Path
    listening: socket.socket  # held across the node's restarts, so that its port stays its own
    expiry: asyncio.TimerHandle
    control: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)


class LocalHost:
    """Serves many runs at once. `address` is this machine's name or address as the other hosts reach it.

    Nodes listen on `interface`, if that differs, and on any free port unless `ports` says which.
    """

    def __init__(
        self, folder: Path, address: str = "127.0.0.1", interface: str = "", ports: Sequence[int] = (0,)
    ) -> None:
        self._interface, self._ports = interface or address, ports
        self._folder, self._address = Path(folder).absolute(), address
        self._nodes: dict[tuple[str, int], _Node] = {}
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
        # A request that is cancelled half way would leave the next one with the wrong answer.
        return await asyncio.shield(self._answer(request))

    async def close(self) -> None:
        self._closed = True
        forker, self._forker = self._forker, None
        if forker is not None:
            await forker.close()
        for run, index in list(self._nodes):
            await self._finish(run, index)
        with suppress(OSError):
            self._folder.rmdir()

    async def _answer(self, data: bytes) -> bytes:
        try:
            request = _decode_request(data)
            if isinstance(request, orders.Tell):
                return await self._tell(self._node(request.run, request.node), encode(request.orders))
            return encode(Reply(await self._serve(request)))
        except (OSError, InputError, msgspec.DecodeError) as error:
            return encode(Reply(error=str(error) or type(error).__name__))

    async def _serve(self, request: orders.Request) -> bytes:
        run, index = request.run, request.node
        folder = self._folder_of(run, index)
        if isinstance(request, orders.Reserve):
            port = self._reserve(run, index, 0, request.seconds).listening.getsockname()[1]
            return f"{self._address}:{port}".encode()
        if isinstance(request, orders.Start):
            await self._start(request)
        elif isinstance(request, orders.Signal):
            node = self._node(run, index)
            if request.action == "kill":
                await self._kill(node)
            else:
                self.forker().signal(folder, _SIGNALS[request.action])
        elif isinstance(request, orders.ReadLog):
            return (folder / (LOG if request.name == "log" else ERRORS)).read_bytes()
        else:
            await self._finish(run, index)
        return b""

    def _folder_of(self, run: str, index: int) -> Path:
        return self._folder / f"{run}-{index}"

    def _node(self, run: str, index: int) -> _Node:
        if (run, index) not in self._nodes:
            raise ConnectionError("its host has restarted, or the run is over")
        return self._nodes[run, index]

    def _reserve(self, run: str, index: int, port: int, seconds: float) -> _Node:
        def expire() -> None:
            task = asyncio.create_task(self._finish(run, index))
            self._expiries.add(task)
            task.add_done_callback(self._expiries.discard)

        if (run, index) not in self._nodes:
            (folder := self._folder_of(run, index)).mkdir(parents=True, exist_ok=True, mode=0o700)
            listening = self._listen([port] if port else self._ports)
            self._nodes[run, index] = _Node(
                folder, listening, asyncio.get_running_loop().call_later(seconds, expire)
            )
        return self._nodes[run, index]

    def _listen(self, ports: Sequence[int]) -> socket.socket:
        *others, last = random.sample(ports, min(len(ports), _PORT_TRIES))
        for port in others:
            with suppress(InputError):
                return listen(f"{self._interface}:{port}")
        return listen(f"{self._interface}:{last}")

    async def _start(self, request: orders.Start) -> None:
        node = self._reserve(request.run, request.node, request.port, request.seconds)
        await self._kill(node)
        async with node.turn:
            ours, theirs = socket.socketpair()
            with theirs:
                control = await asyncio.open_unix_connection(sock=ours)
                try:
                    self.forker().start_node(node.folder, theirs, node.listening)
                except OSError:
                    control[1].close()
                    raise
            node.control = control
        if self._nodes.get((request.run, request.node)) is not node:  # the run ended meanwhile
            await self._kill(node)
        await self._tell(node, request.setup)

    async def _tell(self, node: _Node, data: bytes) -> bytes:
        async with node.turn:
            if node.control is None or node.control[1].is_closing():
                raise ConnectionError("the process has ended")
            reader, writer = node.control
            writer.write(framed(data))
            return await read_framed(reader)

    async def _kill(self, node: _Node) -> None:
        """Returns once the process is gone."""
        if node.control is not None:
            (reader, writer), node.control = node.control, None
            with suppress(OSError):
                if self._forker is not None:
                    self._forker.signal(node.folder, signal.SIGKILL)
                    async with node.turn:
                        await reader.read()
            writer.close()

    async def _finish(self, run: str, index: int) -> None:
        if node := self._nodes.pop((run, index), None):
            node.expiry.cancel()
            await self._kill(node)
            node.listening.close()
        shutil.rmtree(self._folder_of(run, index), ignore_errors=True)
