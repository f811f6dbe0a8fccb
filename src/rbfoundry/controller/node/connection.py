"""A program's end of a connection to a node: its messages, and a subscription to the node's events."""

import socket
import time
from collections import deque
from collections.abc import Iterator
from contextlib import suppress

from rbfoundry.controller.certificates.addresses import short_name
from rbfoundry.controller.events import Event, Superseded, as_of
from rbfoundry.controller.node import messages
from rbfoundry.controller.node.input import READ_BYTES
from rbfoundry.controller.node.messages import Error, Reply, Request
from rbfoundry.core.errors import InputError


def dial(connection: socket.socket, path: str) -> None:
    with short_name(path) as name:
        connection.connect(name)


def write(connection: socket.socket, request: Request) -> None:
    """If that fails, reading shows why."""
    with suppress(BrokenPipeError, ConnectionResetError):
        connection.sendall(messages.prefixed(messages.encode(request)), socket.MSG_NOSIGNAL)


def replies(connection: socket.socket) -> Iterator[Reply]:
    unread = bytearray()
    while True:
        yield from receive(connection, unread)


def receive(connection: socket.socket, unread: bytearray) -> Iterator[Reply]:
    """The replies that one read completes. Raises EOFError at the end, so a torn message is dropped."""
    data = b""
    with suppress(ConnectionResetError):
        data = connection.recv(READ_BYTES)
    if not data:
        raise EOFError
    unread += data
    while len(unread) >= messages.LENGTH_BYTES:
        if (length := int.from_bytes(unread[: messages.LENGTH_BYTES])) > messages.MAX_MESSAGE_BYTES:
            raise InputError(f"{connection.getpeername()}: expected the socket of a node")
        if len(unread) < (end := messages.LENGTH_BYTES + length):
            return
        reply = messages.decode_reply(bytes(unread[messages.LENGTH_BYTES : end]))
        del unread[:end]
        if isinstance(reply, Error):
            raise (ConnectionError if reply.busy else Superseded if reply.superseded else InputError)(
                reply.error
            )
        yield reply


class Subscription:
    """The events of one connection. A reader that has lost its name gets none of those that still wait.

    The node's word of that queues behind them, so the node also shuts its reading side, which shows at once.
    """

    def __init__(self, connection: socket.socket, path: str, after: int | None, reader: str | None) -> None:
        self._connection, self._path, self._is_named = connection, path, reader is not None
        self._unread, self._waiting = bytearray(), deque[Event]()
        self._end: Exception | None = None  # raised after the last of them
        write(connection, messages.Follow(after, reader))
        connection.settimeout(None)

    def take(self) -> Event:
        """Waits for the next event."""
        while not (self._waiting or self._end):
            self._receive()
        if self._is_named and (self._end or not self._is_heard()):
            while not self._end:
                self._receive()
            if isinstance(self._end, Superseded) or self._may_have_a_successor():
                self._waiting.clear()
        if self._end and not self._waiting:
            raise self._end
        return as_of(self._waiting.popleft(), time.time())  # it may have waited in the socket

    def take_all(self) -> list[Event]:
        """The next event, and those that have come with it."""
        events = [self.take()]
        while self._waiting:
            events.append(as_of(self._waiting.popleft(), time.time()))
        return events

    def finish(self, position: int) -> None:
        if self._is_named:
            write(self._connection, messages.Handled(position))

    def interrupt(self) -> None:
        """Ends another thread's wait for an event."""
        with suppress(OSError):
            self._connection.shutdown(socket.SHUT_RDWR)

    def _receive(self) -> None:
        try:
            for reply in receive(self._connection, self._unread):
                if isinstance(reply, Event):
                    self._waiting.append(reply)
        except (EOFError, ConnectionError, InputError) as end:
            self._end = end

    def _is_heard(self) -> bool:
        with suppress(BrokenPipeError, ConnectionResetError):
            self._connection.send(b"", socket.MSG_NOSIGNAL)
            return True
        return False

    def _may_have_a_successor(self) -> bool:
        """A node that is running, though this connection has ended, may have given the name to another."""
        with socket.socket(socket.AF_UNIX) as probe, suppress(OSError):
            probe.setblocking(False)
            with suppress(BlockingIOError):
                dial(probe, self._path)
            return True
        return False
