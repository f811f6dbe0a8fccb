"""Typed calls and one-way messages between processes, over mutual TLS.

Owns calls, lazy connections and timeouts. Knows nothing of what is sent: payloads are MessagePack, decoded
by msgspec into a type that the receiver names, so nothing from the network is executed.
"""

import asyncio
import contextlib
import inspect
import itertools
import logging
import socket
import ssl
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

import msgspec

from rbfoundry.access import why_untrusted
from rbfoundry.core.errors import InputError
from rbfoundry.net.credentials import Credentials, Role, role_of
from rbfoundry.net.frames import MAX_UNSENT_BYTES, Connection, Kind, framed
from rbfoundry.net.frames import Refused as Refused
from rbfoundry.net.layout import Address
from rbfoundry.system import timeouts
from rbfoundry.system.gate import Entrant, Gate, notice_silent_peer

MAX_CALLS_A_CONNECTION = 4096
MAX_HANDSHAKES = 2048
"""More than a cluster's workers, which all connect at once after a failover and may be slow about it."""

_log = logging.getLogger(__name__)

Reply = TypeVar("Reply")


def _is_news(record: logging.LogRecord) -> bool:
    """uvloop reports a reset as overlooked if it ends a handshake that was being given up anyway."""
    reset = ConnectionResetError in (record.exc_info or ())
    return not (reset and record.getMessage().startswith("Future exception was never retrieved"))


logging.getLogger("asyncio").addFilter(_is_news)


class Unreachable(Exception):
    """No answer: no connection, a lost one, or a timeout. The call may or may not have run."""


class Peer:
    """The authenticated other end of one incoming connection."""

    def __init__(self, role: Role, address: Address) -> None:
        self.role = role
        self.address = address
        self.connected = True


Handler = Callable[[Any, Peer], object]
"""Takes a decoded request and returns the reply, or an awaitable of it. A one-way message's is dropped."""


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
        self._gate: Gate | None = None

    async def start(self, listener: socket.socket) -> None:
        """Take over a socket made by `listen`."""
        self._gate = Gate(listener, lambda: _Incoming(self), self.credentials.server_context, MAX_HANDSHAKES)

    def close(self) -> None:
        """Stop listening, end every connection and cancel the handlers that are running."""
        for connection in list(self.connections):
            connection.abort()
        if self._gate is not None:
            self._gate.close()
            self._gate = None
        for task in self.tasks:
            task.cancel()

    @property
    def serving(self) -> bool:
        return self._gate is not None


class _Incoming(Connection):
    def __init__(self, server: Server) -> None:
        super().__init__()
        self._server = server
        self._running = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        host, port = (transport.get_extra_info("peername") or ("unknown", 0))[:2]
        self._peer = Peer(role_of(transport.get_extra_info("peercert")), Address(host, port))
        self._server.connections.add(self)
        Entrant.of(transport).sign_in()  # TLS has verified its certificate.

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
        if kind not in (Kind.MESSAGE, Kind.CALL):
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
            elif kind == Kind.CALL:
                self.write(framed(Kind.REPLY, number, reply))
        except Exception as error:
            self._refuse(kind, number, error)

    async def _finish(self, kind: int, number: int, pending: Awaitable[object]) -> None:
        try:
            reply = await pending
            if kind == Kind.CALL:
                self.write(framed(Kind.REPLY, number, reply))
        except Exception as error:
            self._refuse(kind, number, error)
        finally:
            self._running -= 1

    def _refuse(self, kind: int, number: int, error: Exception) -> None:
        expected = isinstance(error, Refused | InputError)
        if not expected:
            _log.error("a handler failed", exc_info=error)
        if kind == Kind.CALL:
            reason = str(error) if expected else f"internal error: {error!r}"
            self.write(framed(Kind.REFUSAL, number, reason[:4000]))
        elif expected:
            self.drop(str(error))


class _Outgoing(Connection):
    def __init__(self) -> None:
        super().__init__()
        self.calls: dict[int, asyncio.Future[tuple[int, bytearray] | None]] = {}

    def frame_received(self, kind: int, number: int, payload: bytearray) -> None:
        if kind not in (Kind.REPLY, Kind.REFUSAL):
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
        silent_seconds: int = timeouts.SILENT_PEER,
    ) -> None:
        self._silent_seconds = silent_seconds
        self.address = address
        self._context = credentials.client_context
        self._server_role = server_role
        self._connection: _Outgoing | None = None
        self._connecting: asyncio.Task[str | None] | None = None
        self._connect_seconds = timeouts.CONNECT
        self._distrust = ""
        self._backlog: list[bytearray] = []
        self._backlog_bytes = 0
        self._numbers = itertools.count(1)

    async def call(self, request: object, reply_type: type[Reply] | Any, timeout: float) -> Reply:
        """Send a request once and return its reply. Raises Unreachable or Refused."""
        number = next(self._numbers)
        frame = framed(Kind.CALL, number, request)
        try:
            async with asyncio.timeout(timeout):
                answer = await self._exchange(number, frame)
        except TimeoutError:
            raise Unreachable(f"{self.address}: no answer in {timeout:g} s") from None
        if answer is None:
            raise Unreachable(f"{self.address}: the connection was lost")
        kind, payload = answer
        try:
            if kind == Kind.REFUSAL:
                raise Refused(msgspec.msgpack.decode(payload, type=str))
            return msgspec.msgpack.decode(payload, type=reply_type)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise Refused(f"{self.address}: malformed reply: {error}") from error

    def send(self, message: object) -> None:
        """Send without waiting. The message is lost if the server is down or far behind."""
        frame = framed(Kind.MESSAGE, 0, message)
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
                    _Outgoing, *self.address, ssl=self._context
                )
        except TimeoutError:
            problem = f"no connection in {self._connect_seconds:g} s"
            self._connect_seconds = min(self._connect_seconds + 1, timeouts.LONGEST_CONNECT)
        except ssl.SSLCertVerificationError as error:
            problem = why_untrusted(error)
            if problem != self._distrust:  # Callers retry in silence, and no retry will mend this.
                _log.error("%s is not trusted: %s", self.address, problem)
            self._distrust = problem
        except (OSError, UnicodeError) as error:
            problem = str(error) or "the connection was closed during the TLS handshake"
        else:
            role = role_of(transport.get_extra_info("peercert"))
            if role is self._server_role:
                self._connection, self._connect_seconds = connection, timeouts.CONNECT
                with contextlib.suppress(OSError):  # The server may be gone already.
                    notice_silent_peer(transport.get_extra_info("socket"), self._silent_seconds)
                for frame in self._backlog:
                    connection.write(frame)
            else:
                transport.abort()
                problem = f"expected a {self._server_role}, found a {role}"
        self._backlog, self._backlog_bytes = [], 0
        return problem
