"""Carries a live run's requests to a host on another machine, sealed with a key that both sides hold."""

import asyncio
import hashlib
import itertools
import socket
from pathlib import Path

from rbfoundry.controller.certificates.addresses import split_address
from rbfoundry.controller.certificates.files import read_bytes
from rbfoundry.controller.channel import Channel, Owner
from rbfoundry.controller.keys import Keys
from rbfoundry.core.errors import InputError
from rbfoundry.live.host import Host
from rbfoundry.system.gate import Entrant, Gate

_GROUP = b"live host"
_MAX_FRAME_BYTES = 64 << 20
_MIN_KEY_BYTES = 16
_ID_BYTES = 8
_CONNECT_SECONDS = 10.0
_PING_SECONDS = 0.5  # a machine that has lost power says so only when it is sent something


def read_host_key(path: Path) -> bytes:
    secret = read_bytes(path, "the hosts' key").strip()
    if len(secret) < _MIN_KEY_BYTES:
        raise InputError(f"{path}: expected at least {_MIN_KEY_BYTES} random bytes or characters")
    return hashlib.sha256(secret).digest()


class RemoteHost(Owner):
    """The Host behind a `rbfoundry live-host` at `address`. It connects whenever it has to."""

    def __init__(self, address: str, key: bytes) -> None:
        super().__init__(Keys(member="run", secret=key), _GROUP)
        self._address = split_address(address)
        self._channel: Channel | None = None
        self._connecting = asyncio.Lock()
        self._ids = itertools.count(1)
        self._calls: dict[int, asyncio.Future[bytes]] = {}  # 0 stands for the handshake
        self._refusal = ""

    async def call(self, request: bytes) -> bytes:
        async with self._connecting:
            channel = self._channel if self._channel and self._channel.is_open else await self._connect()
        number = next(self._ids)
        answer: asyncio.Future[bytes] = asyncio.get_running_loop().create_future()
        self._calls[number] = answer
        try:
            channel.send(number.to_bytes(_ID_BYTES) + request)
            while not (await asyncio.wait([answer], timeout=_PING_SECONDS))[0]:
                channel.send(b"")
            return answer.result()
        finally:
            del self._calls[number]

    def close(self) -> None:
        if self._channel is not None:
            self._channel.close()

    async def _connect(self) -> Channel:
        self.close()
        loop = asyncio.get_running_loop()
        channel = self._channel = Channel(self, "host", _MAX_FRAME_BYTES)
        opened = self._calls[0] = loop.create_future()
        try:
            async with asyncio.timeout(_CONNECT_SECONDS):
                await loop.create_connection(lambda: channel, *self._address)
                await opened
        finally:
            del self._calls[0]
        return channel

    def _answer(self, number: int, data: bytes) -> None:
        if (call := self._calls.get(number)) and not call.done():
            call.set_result(data)

    def on_open(self, channel: Channel) -> None:
        self._answer(0, b"")

    def on_frame(self, channel: Channel, frame: bytes) -> None:
        self._answer(int.from_bytes(frame[:_ID_BYTES]), frame[_ID_BYTES:])

    def on_refused(self, channel: Channel, reason: str) -> None:
        self._refusal = reason

    def on_close(self, channel: Channel) -> None:
        reason, self._refusal = self._refusal or "the connection was lost", ""
        for call in self._calls.values():
            if not call.done():
                call.set_exception(ConnectionError(reason))


class _Server(Owner):
    def __init__(self, host: Host, key: bytes) -> None:
        super().__init__(Keys(member="host", secret=key), _GROUP)
        self._host = host
        self._answering: set[asyncio.Task[None]] = set()

    def on_open(self, channel: Channel) -> None:
        if channel.transport is not None:
            Entrant.of(channel.transport).sign_in()

    def on_frame(self, channel: Channel, frame: bytes) -> None:
        if frame:
            task = asyncio.create_task(self._answer(channel, frame))
            self._answering.add(task)
            task.add_done_callback(self._answering.discard)

    async def _answer(self, channel: Channel, frame: bytes) -> None:
        channel.send(frame[:_ID_BYTES] + await self._host.call(frame[_ID_BYTES:]))


def serve_host(host: Host, listening: socket.socket, key: bytes) -> Gate:
    server = _Server(host, key)
    return Gate(listening, lambda: Channel(server, max_frame=_MAX_FRAME_BYTES), None)
