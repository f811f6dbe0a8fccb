"""The connection between a host and one of its node processes, on which the two take turns."""

import asyncio
import socket
from collections import deque
from typing import cast

from rbfoundry.controller.channel import framed
from rbfoundry.controller.datagrams import LENGTH_BYTES


class Control(asyncio.Protocol):
    """A caller that gives up leaves its answer unread, so the next one still gets its own."""

    transport: asyncio.Transport

    def __init__(self) -> None:
        self.ended = asyncio.Event()
        self._buffer = bytearray()
        self._answers: deque[asyncio.Future[bytes]] = deque()

    async def open(self, connection: socket.socket) -> None:
        await asyncio.get_running_loop().create_unix_connection(lambda: self, sock=connection.dup())

    def expect(self) -> asyncio.Future[bytes]:
        """The other side's next message. Raises ConnectionError."""
        if self.ended.is_set():
            raise ConnectionResetError("the process has ended")
        self._answers.append(answer := asyncio.get_running_loop().create_future())
        return answer

    def ask(self, message: bytes) -> asyncio.Future[bytes]:
        answer = self.expect()
        if not self.transport.is_closing():
            self.transport.write(framed(message))
        return answer

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        buffer = self._buffer
        buffer += data
        while len(buffer) >= (end := LENGTH_BYTES + int.from_bytes(buffer[:LENGTH_BYTES])):
            if not (answer := self._answers.popleft()).cancelled():
                answer.set_result(bytes(buffer[LENGTH_BYTES:end]))
            del buffer[:end]

    def connection_lost(self, exc: Exception | None) -> None:
        self.ended.set()
        for answer in self._answers:
            if not answer.cancelled():
                answer.set_exception(ConnectionResetError("the process has ended"))
