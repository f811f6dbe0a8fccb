"""Accepts a port's connections, and bounds what they can cost before they have signed in.

A connection signs in with a certificate or a token. Until then it is anonymous: it is dropped after
`timeouts.SIGN_IN`, only its first bytes are read, and only so many are kept. A full port never turns a
newcomer away, since whoever had filled it could then lock everyone else out. It drops the oldest connection
of the address that holds the most. Connections that signed in under a name are capped likewise, by name.

Knows nothing of what is spoken on a connection, or of what makes a sign-in valid.
"""

import asyncio
import contextlib
import logging
import resource
import socket
import ssl
from collections.abc import Callable
from typing import cast

from rbfoundry.system import timeouts

MAX_ANONYMOUS = 512
MAX_NAMED = 8192
MAX_ANONYMOUS_BYTES = 64 << 10
"""Reading stops with the piece that passes this, and the event loop's pieces have at most 256 KiB."""

_log = logging.getLogger(__name__)


class _Pool:
    """Connections by their owner, oldest first. A pool takes at most a quarter of the process's files."""

    def __init__(self, most: int) -> None:
        self.most = min(most, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 4)
        self._owners: dict[Entrant, str] = {}
        self._held: dict[str, dict[Entrant, None]] = {}

    def __contains__(self, entrant: "Entrant") -> bool:
        return entrant in self._owners

    def add(self, entrant: "Entrant", owner: str) -> None:
        self._owners[entrant] = owner
        self._held.setdefault(owner, {})[entrant] = None

    def discard(self, entrant: "Entrant") -> None:
        if (owner := self._owners.pop(entrant, None)) is not None:
            del self._held[owner][entrant]
            if not self._held[owner]:
                del self._held[owner]

    def next_to_go(self) -> "Entrant | None":
        """The connection that must go before another is added, if the pool is full."""
        if len(self._owners) < self.most:
            return None
        largest = max(self._held.values(), key=len)
        return next(iter(largest))


class Gate:
    """Serves `listener` on the running loop, with a new `protocol()` for each connection, until `close`."""

    def __init__(
        self,
        listener: socket.socket,
        protocol: Callable[[], asyncio.Protocol],
        tls: ssl.SSLContext | None,
        max_anonymous: int = MAX_ANONYMOUS,
    ) -> None:
        self.protocol, self.tls = protocol, tls
        self.anonymous, self.named = _Pool(max_anonymous), _Pool(MAX_NAMED)
        self.entrants: set[Entrant] = set()
        self._listener, self._loop = listener, asyncio.get_running_loop()
        listener.setblocking(False)
        self._resumption = self._loop.call_soon(self._resume)

    def close(self) -> None:
        """Stop listening, and end every connection."""
        self._resumption.cancel()
        self._loop.remove_reader(self._listener.fileno())
        self._listener.close()
        for entrant in list(self.entrants):
            entrant.drop()

    def _accept(self) -> None:
        # A dropped connection keeps its file for a few turns of the loop, so each turn admits only a few.
        for _ in range(1 + self.anonymous.most // 32):
            oldest = self.anonymous.next_to_go()
            if oldest and (grace := oldest.arrived + timeouts.EVICTION_GRACE - self._loop.time()) > 0:
                self._pause(grace)  # A burst of honest callers must not push each other out.
                return
            try:
                connection, (host, *_) = self._listener.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError as error:
                _log.error("cannot accept a connection: %s", error)
                self._pause(1.0)
                return
            if oldest:
                oldest.drop()
            self.anonymous.add(Entrant(self, connection), host)

    def _pause(self, seconds: float) -> None:
        """Callers queue in the kernel meanwhile."""
        self._loop.remove_reader(self._listener.fileno())
        self._resumption = self._loop.call_later(seconds, self._resume)

    def _resume(self) -> None:
        self._loop.add_reader(self._listener.fileno(), self._accept)


class Entrant(asyncio.Protocol):
    """One accepted connection. It stands between the transport and the gate's protocol."""

    def __init__(self, gate: Gate, connection: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        self.arrived = loop.time()
        self._gate, self._socket = gate, connection
        self._transport: asyncio.Transport | None = None
        self._room, self._is_heard = MAX_ANONYMOUS_BYTES, True
        self._deadline = loop.call_later(timeouts.SIGN_IN, self.drop)
        self._opening = loop.create_task(self._open())
        gate.entrants.add(self)

    @staticmethod
    def of(transport: asyncio.BaseTransport) -> "Entrant":
        return cast(Entrant, transport.get_protocol())

    def sign_in(self, name: str | None = None) -> None:
        """Lift the limits on an anonymous connection. One with a `name` counts towards that name's share."""
        if self not in self._gate.anonymous:
            return
        self._gate.anonymous.discard(self)
        self._deadline.cancel()
        self._read_on()
        if name is not None:
            if oldest := self._gate.named.next_to_go():
                oldest.drop()
            self._gate.named.add(self, name)

    def ignore_input(self) -> None:
        """Discard whatever else arrives, so that a caller can finish sending and read its refusal."""
        self._is_heard = False
        self._read_on()

    def drop(self) -> None:
        self._forget()
        if self._transport is not None:
            self._transport.abort()
        else:
            with contextlib.suppress(OSError):  # The handshake then fails, and the loop closes the socket.
                self._socket.shutdown(socket.SHUT_RDWR)

    async def _open(self) -> None:
        try:
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            notice_silent_peer(self._socket, timeouts.SILENT_PEER)
            loop = asyncio.get_running_loop()
            await loop.connect_accepted_socket(lambda: self, self._socket, ssl=self._gate.tls)
        except OSError:
            self._forget()

    def _read_on(self) -> None:
        if self._room < 0 and self._transport and not self._transport.is_closing():
            self._room = 0
            self._transport.resume_reading()

    def _forget(self) -> None:
        self._deadline.cancel()
        self._gate.anonymous.discard(self)
        self._gate.named.discard(self)
        self._gate.entrants.discard(self)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        if self not in self._gate.entrants:
            cast(asyncio.Transport, transport).abort()
            return
        self._transport, self.protocol = cast(asyncio.Transport, transport), self._gate.protocol()
        self.protocol.connection_made(transport)

    def data_received(self, data: bytes) -> None:
        if self._transport and self._is_heard:
            if self in self._gate.anonymous:
                self._room -= len(data)
                if self._room < 0:
                    self._transport.pause_reading()
            self.protocol.data_received(data)

    def pause_writing(self) -> None:
        self.protocol.pause_writing()

    def resume_writing(self) -> None:
        self.protocol.resume_writing()

    def connection_lost(self, exc: Exception | None) -> None:
        self._forget()
        if self._transport is not None:
            self.protocol.connection_lost(exc)


def notice_silent_peer(connection: socket.socket, seconds: int) -> None:
    """Have the kernel end a connection whose far end lost power or stopped reading."""
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    if hasattr(socket, "TCP_USER_TIMEOUT"):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, timeouts.KEEPALIVE_PROBE)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, timeouts.KEEPALIVE_PROBE)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * seconds)
