"""Talks to a running node through its Unix socket. Needs no event loop, and may be shared by threads."""

import os
import socket
import threading
import time
from collections.abc import Collection, Generator, Iterable, Iterator
from contextlib import closing, contextmanager, suppress

from rbfoundry.controller import messages
from rbfoundry.controller.config import check_payload
from rbfoundry.controller.events import Event, Health, as_of
from rbfoundry.controller.messages import Accepted, Answer, Confirmed, Error, Refused, Reply, Request, Send
from rbfoundry.core.errors import InputError


class NodeClient:
    """Each call has a connection of its own, so none waits for another, and the node may restart in between.

    A call raises `ConnectionError` if the node is not running or stops, and `TimeoutError` if it says nothing
    for `timeout` seconds. A payload without an answer may or may not have been broadcast.
    """

    def __init__(self, path: str | os.PathLike[str], *, timeout: float | None = None) -> None:
        self._path, self._timeout = os.fspath(path), timeout

    def send(
        self, payload: bytes, *, urgent: bool = False, expires_in: float | None = None, confirm: bool = False
    ) -> str:
        """Broadcast, and return the id once the node has it on disk, or with `confirm` once a quorum has.

        Raises `InputError` if the node refuses it.
        """
        request = _send(payload, urgent, expires_in, confirm, time.time())
        with self._connect() as (connection, replies):
            _write(connection, request)
            for reply in replies:
                if isinstance(reply, Refused):
                    raise InputError(reply.error)
                if isinstance(reply, Confirmed if confirm else Accepted):
                    return reply.id
        raise self._lost()

    def send_all(
        self,
        payloads: Iterable[bytes],
        *,
        urgent: bool = False,
        expires_in: float | None = None,
        confirm: bool = False,
    ) -> Generator[Answer, None, None]:
        """Broadcast many in order, and yield the answers. Nothing is sent until the first is asked for.

        A collection's payloads all have that time. An iterator's have the time at which a thread takes them.
        """
        sent = answered = 0
        ending: list[BaseException | None] = []

        def write_all() -> None:
            nonlocal sent
            try:
                for payload in payloads:
                    request = _send(payload, urgent, expires_in, confirm, began or time.time())
                    sent += 1
                    if not _write(connection, request):
                        return
                ending.append(None)
            except BaseException as error:
                ending.append(error)
            with suppress(OSError):
                connection.shutdown(socket.SHUT_WR)

        began = time.time() if isinstance(payloads, Collection) else None
        with self._connect() as (connection, replies):
            threading.Thread(target=write_all, daemon=True).start()
            for reply in replies:
                if isinstance(reply, Answer):
                    answered += not (confirm and isinstance(reply, Accepted))
                    yield reply
        if not ending or answered < sent:
            raise self._lost()
        if ending[0] is not None:
            raise ending[0]

    def follow(self, after: int | None = None) -> Generator[Event, None, None]:
        """The node's events after a position. Without one, its whole history comes first, as `Replayed`."""
        with self._connect() as (connection, replies):
            _write(connection, messages.Follow(after))
            connection.settimeout(None)
            for reply in replies:
                if isinstance(reply, Event):
                    yield as_of(reply, time.time())  # it may have waited in the socket
        raise self._lost()

    def health(self) -> Health:
        with self._connect() as (connection, replies):
            _write(connection, messages.AskHealth())
            if isinstance(reply := next(replies, None), Health):
                return reply
        raise self._lost()

    @contextmanager
    def _connect(self) -> Iterator[tuple[socket.socket, Iterator[Reply]]]:
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(self._timeout)
            try:
                connection.connect(self._path)
            except OSError as error:
                raise ConnectionError(
                    f"{self._path}: cannot reach a node: {error.strerror or error}"
                ) from None
            try:
                with closing(self._replies(connection)) as replies:
                    yield connection, replies
            except TimeoutError:
                raise TimeoutError(f"{self._path}: no answer came for {self._timeout:g} seconds") from None
            finally:
                with suppress(OSError):  # It ends a write that waits in another thread.
                    connection.shutdown(socket.SHUT_RDWR)

    def _replies(self, connection: socket.socket) -> Generator[Reply, None, None]:
        """Until the connection ends. A torn message is dropped."""
        with connection.makefile("rb") as stream, suppress(ConnectionResetError):
            while len(prefix := stream.read(messages.LENGTH_BYTES)) == messages.LENGTH_BYTES:
                if (length := int.from_bytes(prefix)) > messages.MAX_MESSAGE_BYTES:
                    raise InputError(f"{self._path}: expected the socket of a node")
                if len(message := stream.read(length)) < length:
                    return
                if isinstance(reply := messages.decode_reply(message), Error):
                    raise InputError(reply.error)
                yield reply

    def _lost(self) -> ConnectionError:
        return ConnectionError(f"{self._path}: the node has stopped")


def _send(payload: bytes, urgent: bool, expires_in: float | None, confirm: bool, made: float) -> Send:
    check_payload(payload)
    seconds = None if expires_in is None else messages.checked_expiry(expires_in)  # JSON makes null of nan
    return Send(None, bytes(memoryview(payload)), bool(urgent), seconds, bool(confirm), made)


def _write(connection: socket.socket, request: Request) -> bool:
    """Returns whether it could. If not, the reader finds out why."""
    with suppress(BrokenPipeError, ConnectionResetError):
        connection.sendall(messages.prefixed(messages.encode(request)))
        return True
    return False
