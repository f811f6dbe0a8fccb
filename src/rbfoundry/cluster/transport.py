"""Typed calls and one-way messages between processes, over mutual TLS.

Owns framing, its bounds, lazy connections and timeouts. Knows nothing of what is sent: payloads are
MessagePack, decoded by msgspec into a type that the receiver names, so nothing from the network is executed.
"""

import asyncio
import contextlib
import enum
import inspect
import itertools
import logging
import socket
import struct
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar, cast

import msgspec

from rbfoundry.cluster.credentials import Credentials, Role, role_of
from rbfoundry.cluster.layout import Address
from rbfoundry.core.errors import InputError

MAX_FRAME_BYTES = 32 << 20
MAX_UNSENT_BYTES = 32 << 20
MAX_CORKED_BYTES = 16 << 10
MAX_CALLS_A_CONNECTION = 4096
CONNECT_SECONDS = 3.0
HANDSHAKE_SECONDS = 30.0
KEEPALIVE_SECONDS = 10
SILENT_PEER_SECONDS = 30

_HEADER = struct.Struct("!IBQ")  # payload bytes, kind, call number
_encode_into = msgspec.msgpack.Encoder().encode_into
_log = logging.getLogger(__name__)

Reply = TypeVar("Reply")


class _Kind(enum.IntEnum):
    MESSAGE = 1
    CALL = 2
    REPLY = 3
    REFUSAL = 4


class Unreachable(Exception):
    """No answer: no connection, a lost one, or a timeout. The call may or may not have run."""


class Refused(Exception):
    """The call was turned down, and sending it again will not help. A handler raises it to say why."""


class Peer:
    """The authenticated other end of one incoming connection."""

    def __init__(self, role: Role, address: Address) -> None:
        self.role = role
        self.address = address
        self.connected = True


Handler = Callable[[Any, Peer], object]
"""Takes a decoded request and returns the reply, or an awaitable of it. A one-way message's is dropped."""


class _Connection(asyncio.Protocol):
    """Cuts a TLS stream into bounded frames."""

    transport: asyncio.Transport

    def __init__(self, silent_seconds: int = SILENT_PEER_SECONDS) -> None:
        self._silent_seconds = silent_seconds
        self._buffer = bytearray()
        self._corked: bytearray | None = None
        self.writable = asyncio.Event()
        self.writable.set()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.transport.set_write_buffer_limits(MAX_UNSENT_BYTES)
        with contextlib.suppress(OSError):  # The peer may be gone already.
            _notice_silent_peer(transport.get_extra_info("socket"), self._silent_seconds)

    def pause_writing(self) -> None:
        self.writable.clear()

    def resume_writing(self) -> None:
        self.writable.set()

    def data_received(self, data: bytes) -> None:
        buffer = self._buffer
        buffer += data
        while len(buffer) >= _HEADER.size and not self.transport.is_closing():
            size, kind, number = _HEADER.unpack_from(buffer)
            if size > MAX_FRAME_BYTES:
                self.drop(f"a frame of {size} bytes is over the limit of {MAX_FRAME_BYTES}")
                return
            end = _HEADER.size + size
            if len(buffer) < end:
                return
            payload = buffer[_HEADER.size : end]
            del buffer[:end]
            self.frame_received(kind, number, payload)

    def frame_received(self, kind: int, number: int, payload: bytearray) -> None:
        raise NotImplementedError

    def write(self, frame: bytearray) -> None:
        """The first frame of a turn of the loop leaves at once, and small ones after it share a write."""
        if self._corked is None:
            self._corked = frame
            self._flush()
            asyncio.get_running_loop().call_soon(self._uncork)
        else:
            self._corked += frame
            if len(self._corked) > MAX_CORKED_BYTES:
                self._flush()

    def abort(self) -> None:
        self._flush()
        self.transport.abort()

    def _flush(self) -> None:
        if frames := self._corked:
            self._corked = bytearray()
            if not self.transport.is_closing():
                self.transport.write(frames)

    def _uncork(self) -> None:
        self._flush()
        self._corked = None

    def drop(self, reason: str) -> None:
        _log.warning("closing the connection with %s: %s", self.transport.get_extra_info("peername"), reason)
        self.abort()


def _notice_silent_peer(connection: socket.socket, seconds: int) -> None:
    """Have the kernel end a connection whose far end lost power, instead of retrying for minutes."""
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    if hasattr(socket, "TCP_USER_TIMEOUT"):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, KEEPALIVE_SECONDS)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, KEEPALIVE_SECONDS)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * seconds)


def _frame(kind: _Kind, number: int, content: object) -> bytearray:
    frame = bytearray(_HEADER.size)
    _encode_into(content, frame, _HEADER.size)
    if (size := len(frame) - _HEADER.size) > MAX_FRAME_BYTES:
        raise Refused(f"a message of {size} bytes is over the limit of {MAX_FRAME_BYTES}")
    _HEADER.pack_into(frame, 0, size, kind, number)
    return frame


class Server:
    """Serves one request type, usually a union of tagged structs, to peers that hold a certificate."""

    def __init__(
        self,
        credentials: Credentials,
        request_type: Any,
        handler: Handler,
        on_disconnect: Callable[[Peer], None] | None = None,
    ) -> None:
        self.credentials = credentials
        self.decode = msgspec.msgpack.Decoder(request_type).decode
        self.handler = handler
        self.on_disconnect = on_disconnect
        self.connections: set[_Incoming] = set()
        self.tasks: set[asyncio.Task[None]] = set()
        self._server: asyncio.Server | None = None

    async def start(self, listener: socket.socket) -> None:
        """Take over a socket made by `listen`."""
        self._server = await asyncio.get_running_loop().create_server(
            lambda: _Incoming(self),
            sock=listener,
            backlog=4096,
            ssl=self.credentials.server_context,
            ssl_handshake_timeout=HANDSHAKE_SECONDS,
        )

    def close(self) -> None:
        """Stop listening, end every connection and cancel the handlers that are running."""
        if self._server is not None:
            self._server.close()
            self._server = None
        for connection in list(self.connections):
            connection.abort()
        for task in self.tasks:
            task.cancel()

    @property
    def serving(self) -> bool:
        return self._server is not None


class _Incoming(_Connection):
    def __init__(self, server: Server) -> None:
        super().__init__()
        self._server = server
        self._running = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        host, port = (transport.get_extra_info("peername") or ("unknown", 0))[:2]
        self._peer = Peer(role_of(transport.get_extra_info("peercert")), Address(host, port))
        self._server.connections.add(self)
        if not self._server.serving:
            self.transport.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        if self not in self._server.connections:
            return
        self._server.connections.remove(self)
        self._peer.connected = False
        if self._server.on_disconnect is not None:
            self._server.on_disconnect(self._peer)

    def pause_writing(self) -> None:
        self.transport.pause_reading()  # A peer that takes no replies gets to send no more calls.

    def resume_writing(self) -> None:
        self.transport.resume_reading()

    def frame_received(self, kind: int, number: int, payload: bytearray) -> None:
        if kind not in (_Kind.MESSAGE, _Kind.CALL):
            self.drop(f"a frame of unknown kind {kind}")
            return
        if self._running >= MAX_CALLS_A_CONNECTION:
            self.drop(f"over {MAX_CALLS_A_CONNECTION} calls at once")
            return
        try:
            request = self._server.decode(payload)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            self._refuse(kind, number, Refused(f"malformed request: {error}"))
            return
        try:
            reply = self._server.handler(request, self._peer)
            if inspect.isawaitable(reply):
                self._running += 1
                task = asyncio.ensure_future(self._finish(kind, number, reply))
                self._server.tasks.add(task)
                task.add_done_callback(self._server.tasks.discard)
            elif kind == _Kind.CALL:
                self.write(_frame(_Kind.REPLY, number, reply))
        except Exception as error:
            self._refuse(kind, number, error)

    async def _finish(self, kind: int, number: int, pending: Awaitable[object]) -> None:
        try:
            reply = await pending
            if kind == _Kind.CALL:
                self.write(_frame(_Kind.REPLY, number, reply))
        except Exception as error:
            self._refuse(kind, number, error)
        finally:
            self._running -= 1

    def _refuse(self, kind: int, number: int, error: Exception) -> None:
        expected = isinstance(error, Refused | InputError)
        if not expected:
            _log.error("a handler failed", exc_info=error)
        if kind == _Kind.CALL:
            reason = str(error) if expected else f"internal error: {error!r}"
            self.write(_frame(_Kind.REFUSAL, number, reason[:4000]))
        elif expected:
            self.drop(str(error))


class _Outgoing(_Connection):
    def __init__(self, silent_seconds: int) -> None:
        super().__init__(silent_seconds)
        self.calls: dict[int, asyncio.Future[tuple[int, bytearray] | None]] = {}

    def frame_received(self, kind: int, number: int, payload: bytearray) -> None:
        if kind not in (_Kind.REPLY, _Kind.REFUSAL):
            self.drop(f"a frame of unknown kind {kind}")
        elif (call := self.calls.get(number)) is not None and not call.done():
            call.set_result((kind, payload))

    def connection_lost(self, exc: Exception | None) -> None:
        self.writable.set()
        for call in self.calls.values():
            if not call.done():
                call.set_result(None)


class Channel:
    """The way to one server. It connects when first used, and again after a loss. Calls may overlap.

    A connection whose bytes are not taken for `silent_seconds` is given up. After a partition, a new one
    works sooner than one that TCP has been backing off on.
    """

    def __init__(
        self,
        address: Address,
        credentials: Credentials,
        server_role: Role,
        silent_seconds: int = SILENT_PEER_SECONDS,
    ) -> None:
        self._silent_seconds = silent_seconds
        self.address = address
        self._context = credentials.client_context
        self._server_role = server_role
        self._connection: _Outgoing | None = None
        self._connecting: asyncio.Task[str | None] | None = None
        self._connect_seconds = CONNECT_SECONDS
        self._backlog: list[bytearray] = []
        self._backlog_bytes = 0
        self._numbers = itertools.count(1)

    async def call(self, request: object, reply_type: type[Reply] | Any, timeout: float) -> Reply:
        """Send a request once and return its reply. Raises Unreachable or Refused."""
        number = next(self._numbers)
        frame = _frame(_Kind.CALL, number, request)
        try:
            async with asyncio.timeout(timeout):
                answer = await self._exchange(number, frame)
        except TimeoutError:
            raise Unreachable(f"{self.address}: no answer in {timeout:g} s") from None
        if answer is None:
            raise Unreachable(f"{self.address}: the connection was lost")
        kind, payload = answer
        try:
            if kind == _Kind.REFUSAL:
                raise Refused(msgspec.msgpack.decode(payload, type=str))
            return msgspec.msgpack.decode(payload, type=reply_type)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise Refused(f"{self.address}: malformed reply: {error}") from error

    def send(self, message: object) -> None:
        """Send without waiting. The message is lost if the server is down or far behind."""
        frame = _frame(_Kind.MESSAGE, 0, message)
        if (connection := self._open_connection()) is not None:
            if connection.writable.is_set():
                connection.write(frame)
            return
        if self._backlog_bytes < MAX_UNSENT_BYTES:
            self._backlog.append(frame)
            self._backlog_bytes += len(frame)
        self._start_connecting()

    def close(self) -> None:
        """End the connection and fail its calls. Using the channel again opens a new one."""
        if self._connecting is not None:
            self._connecting.cancel()
            self._connecting = None
        if self._connection is not None:
            self._connection.abort()
            self._connection = None
        self._backlog, self._backlog_bytes = [], 0

    async def _exchange(self, number: int, frame: bytearray) -> tuple[int, bytearray] | None:
        if self._open_connection() is None:
            connecting = self._start_connecting()
            await asyncio.wait([connecting])
            if not connecting.cancelled() and (problem := connecting.result()):
                raise Unreachable(f"{self.address}: {problem}")
        while (connection := self._open_connection()) is not None and not connection.writable.is_set():
            await connection.writable.wait()
        if connection is None:
            return None
        connection.calls[number] = asyncio.get_running_loop().create_future()
        try:
            connection.write(frame)
            return await connection.calls[number]
        finally:
            del connection.calls[number]

    def _open_connection(self) -> _Outgoing | None:
        if self._connection is not None and self._connection.transport.is_closing():
            self._connection = None
        return self._connection

    def _start_connecting(self) -> asyncio.Task[str | None]:
        if self._connecting is None or self._connecting.done():
            self._connecting = asyncio.ensure_future(self._connect())
        return self._connecting

    async def _connect(self) -> str | None:
        """Returns what went wrong, if anything."""
        problem = None
        try:
            async with asyncio.timeout(self._connect_seconds):
                transport, connection = await asyncio.get_running_loop().create_connection(
                    lambda: _Outgoing(self._silent_seconds), *self.address, ssl=self._context
                )
        except TimeoutError:
            problem = f"no connection in {self._connect_seconds:g} s"
            self._connect_seconds = min(self._connect_seconds + 1, 2 * CONNECT_SECONDS)
        except (OSError, UnicodeError) as error:
            problem = str(error) or "the connection was closed during the TLS handshake"
        else:
            role = role_of(transport.get_extra_info("peercert"))
            if role is self._server_role:
                self._connection, self._connect_seconds = connection, CONNECT_SECONDS
                for frame in self._backlog:
                    connection.write(frame)
            else:
                transport.abort()
                problem = f"expected a {self._server_role}, found a {role}"
        self._backlog, self._backlog_bytes = [], 0
        return problem
