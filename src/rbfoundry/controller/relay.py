"""Passes on the connection between two members that have no link. Knows nothing of routes.

The two run their usual handshake through it, so a relay can delay or cut their frames, but cannot read or
change them. The caller speaks to each relay of its route in turn, through those before it:

1. It sends a byte with which no greeting begins, and the relay answers with a challenge.
2. It signs the challenge, the next hop and the member that it wants to reach.
3. The relay dials the next hop and sends one byte. From then on it copies bytes both ways.

A relay serves only members, and dials only a neighbour to which it is connected itself.
"""

import asyncio
import errno
import os
import secrets
import socket
from collections import defaultdict
from collections.abc import Callable, Sequence
from itertools import pairwise
from typing import Any, cast

from rbfoundry.controller.certificates.addresses import split_address
from rbfoundry.controller.keys import KEY_BYTES, SIGNATURE_BYTES, Keys, verify
from rbfoundry.system import names
from rbfoundry.system.gate import Entrant

_PURPOSE = b"relay"
_KNOCK, _THROUGH = b"\xff", b"\x01"
_CHALLENGE_BYTES, _REQUEST_BYTES = 16, 3 * KEY_BYTES + SIGNATURE_BYTES
_MOST_FOR_A_PAIR = 2  # a new route is opened before the old one is closed
# A relay rests after each piece that it copies, so that a liar's stream cannot take its processor.
_PIECE_SECONDS, _BYTE_SECONDS = 0.002, 1 / (16 << 20)


async def reach(place: str, port: int, keys: Keys, path: Sequence[bytes]) -> socket.socket:
    """A connection to the last member of `path`. The first is at that IP address. Raises OSError."""
    loop = asyncio.get_running_loop()
    family, *_, address = socket.getaddrinfo(place, port, flags=socket.AI_NUMERICHOST)[0]
    connection = socket.socket(family)

    async def ask(question: bytes, length: int) -> bytes:
        await loop.sock_sendall(connection, question)
        answer = b""
        while len(answer) < length:
            if not (piece := await loop.sock_recv(connection, length - len(answer))):
                raise ConnectionRefusedError("a relay has hung up")
            answer += piece
        return answer

    try:
        connection.setblocking(False)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        await _connect(connection, address)
        for relay, hop in pairwise(path):
            request, challenge = keys.public + hop + path[-1], await ask(_KNOCK, _CHALLENGE_BYTES)
            await ask(request + keys.sign(_PURPOSE, relay + challenge + request), len(_THROUGH))
    except BaseException:
        connection.close()
        raise
    return connection


async def _connect(connection: socket.socket, address: tuple[Any, ...]) -> None:
    """uvloop's `sock_connect` would look even a numeric address up, and start a pool of threads for that."""
    loop, is_settled = asyncio.get_running_loop(), asyncio.Event()
    if (error := connection.connect_ex(address)) == errno.EINPROGRESS:
        loop.add_writer(connection.fileno(), is_settled.set)
        try:
            await is_settled.wait()
        finally:
            loop.remove_writer(connection.fileno())
        error = connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
    if error:
        raise OSError(error, os.strerror(error))


class Relay:
    """`onward(caller, hop, end)` is the hop's address, or None if this member will not relay for those."""

    def __init__(self, key: bytes, onward: Callable[[bytes, bytes, bytes], str | None]) -> None:
        self.key, self.onward = key, onward
        self.open: defaultdict[tuple[bytes, bytes], list[Arrival]] = defaultdict(list)  # by caller and end

    def keep_only(self, serves: Callable[[bytes, bytes], bool]) -> None:
        """Close what it has joined for keys that have since been removed."""
        for (caller, end), arrivals in self.open.items():
            for arrival in () if serves(caller, end) else list(arrivals):
                arrival.transport.abort()


class _Side(asyncio.Protocol):
    """One of the two connections that a relay joins. It reads only while the other can write."""

    def __init__(self) -> None:
        self.other: _Side | None = None
        self._is_blocked = self._is_resting = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        if self.other is None or self.other.transport.is_closing():
            return self.transport.abort()
        self.other.transport.write(data)
        self._is_resting = True
        self.transport.pause_reading()
        asyncio.get_running_loop().call_later(_PIECE_SECONDS + len(data) * _BYTE_SECONDS, self._wake)

    def pause_writing(self) -> None:
        if self.other is not None:
            self.other._is_blocked = True

    def resume_writing(self) -> None:
        if self.other is not None:
            self.other._is_blocked = False
            self.other._read_on()

    def connection_lost(self, exc: Exception | None) -> None:
        if self.other is not None:
            self.other.transport.abort()

    def _wake(self) -> None:
        self._is_resting = False
        self._read_on()

    def _read_on(self) -> None:
        if not (self._is_blocked or self._is_resting or self.transport.is_closing()):
            self.transport.resume_reading()


class Arrival(_Side):
    """A connection that the gate has accepted. Unless it asks to be relayed, it goes to a new `channel()`."""

    def __init__(self, relay: Relay, channel: Callable[[], asyncio.Protocol]) -> None:
        super().__init__()
        self._relay, self._channel = relay, channel
        self._challenge = self._request = b""
        self._siblings: list[Arrival] = []
        self._joining: asyncio.Task[None] | None = None

    def data_received(self, data: bytes) -> None:
        if self._joining:
            super().data_received(data)
        elif self._challenge:
            self._request += data
            if len(self._request) >= _REQUEST_BYTES:
                self._take_request()
        elif data == _KNOCK:
            self._challenge = secrets.token_bytes(_CHALLENGE_BYTES)
            self.transport.write(self._challenge)
        else:
            channel = Entrant.of(self.transport).protocol = self._channel()
            channel.connection_made(self.transport)
            channel.data_received(data)

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        if self._joining:
            self._joining.cancel()
            self._siblings.remove(self)

    def _take_request(self) -> None:
        request, signature = self._request[: 3 * KEY_BYTES], self._request[3 * KEY_BYTES :]
        caller, hop, end = (request[at : at + KEY_BYTES] for at in range(0, len(request), KEY_BYTES))
        address = self._relay.onward(caller, hop, end)
        if address is None or not verify(
            caller, _PURPOSE, self._relay.key + self._challenge + request, signature
        ):
            return self.transport.abort()
        Entrant.of(self.transport).sign_in()
        self._siblings = self._relay.open[caller, end]
        self._siblings.append(self)
        for older in self._siblings[:-_MOST_FOR_A_PAIR]:
            older.transport.abort()
        self._joining = asyncio.create_task(self._join(*split_address(address)))

    async def _join(self, host: str, port: int) -> None:
        loop = asyncio.get_running_loop()
        try:
            _, far = await names.connect(host, lambda place: loop.create_connection(_Side, place, port))
        except (OSError, UnicodeError):
            return self.transport.abort()
        self.other, far.other = far, self
        if far.transport.is_closing() or self.transport.is_closing():
            return self.transport.abort()
        self.transport.write(_THROUGH)
