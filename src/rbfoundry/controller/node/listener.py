"""A node's Unix socket. Each message is a length and that much JSON, so none can be torn or mixed.

Each connection is one writer with a feed of its own, and may follow the log from a position of its own. The
log is on disk, so a client that reads slowly costs little memory and holds up only itself.
"""

import asyncio
import fcntl
import math
import os
import resource
import select
import socket
import stat
import struct
import termios
import time
from collections.abc import AsyncIterator, Collection, Iterator
from contextlib import aclosing, asynccontextmanager, contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from weakref import WeakValueDictionary

import msgspec

from rbfoundry.controller.certificates.addresses import short_name
from rbfoundry.controller.controller import Controller, ControllerStopped
from rbfoundry.controller.events import Event, Superseded
from rbfoundry.controller.node import messages
from rbfoundry.controller.node.feed import Feed, Marks
from rbfoundry.controller.node.messages import (
    Accepted,
    AskHealth,
    Attest,
    Error,
    Follow,
    Handled,
    Refused,
    Send,
)
from rbfoundry.controller.node.order import Order, Request, Writer
from rbfoundry.controller.node.spool import Spool
from rbfoundry.core.errors import InputError

MAX_CLIENTS = 512

_MODE = 0o660
_SPARED_FILES = 128  # for the store and the peers. A client may hold two: its socket, and its spool
_AHEAD_BYTES = 4 << 20  # of one connection's broadcasts that wait for room
_LEFT_BYTES = 32 << 20  # of the same, for all that have lost their places
_KERNEL_BYTES = 512 << 10  # more than a client can have written and the node not received
_REQUESTS_AT_ONCE, _ACCEPTED_AT_ONCE = 256, 128
_MOST_HELD_REPLIES = 10_000  # behind an event that the client is slow to take
_HANG_UP_SECONDS = 0.5  # between looks at a client that has finished writing
_PATIENT_SECONDS = 3.0  # for which a client that waits for absent peers is sure of its place
_LAST_READING_SECONDS = 10.0
_PARTING_SECONDS = 2.0  # for clients to take their last answers
_DISMISSED = "the node has too many clients, and this one has been waiting for its peers"
_DROPPED = "broadcasts of writers that have left were refused: too many were waiting for peers after a start"
_PAUSED = "the socket lets no client in, until there is room for the broadcasts of writers that have left"


@contextmanager
def bound(path: Path) -> Iterator[socket.socket]:
    """Nobody can connect before `listen`, so the mode is right from the start."""
    listening = socket.socket(socket.AF_UNIX)
    try:
        with suppress(FileNotFoundError), socket.socket(socket.AF_UNIX) as probe:
            if not stat.S_ISSOCK(path.lstat().st_mode):
                raise OSError("it exists, and is not a socket")
            probe.setblocking(False)
            with suppress(ConnectionRefusedError):
                with short_name(path) as name:
                    probe.connect(name)
                raise OSError("another program is listening there")
            path.unlink()  # a killed node has left it
        with short_name(path) as name:
            listening.bind(name)
        os.chmod(path, _MODE)
        listening.listen(socket.SOMAXCONN)
    except OSError as error:
        listening.close()
        raise InputError(f"cannot listen on {path}: {error.strerror or error}") from None
    try:
        yield listening
    finally:
        path.unlink(missing_ok=True)
        listening.close()


class _Stream(asyncio.StreamReaderProtocol):
    """A client that leaves without reading its replies breaks the connection. Its requests still count."""

    def __init__(self, connection: socket.socket) -> None:
        self._connection, self.requests = connection, asyncio.StreamReader()
        super().__init__(self.requests)
        self.received = 0  # bytes
        credentials = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
        self.process: int = struct.unpack("3i", credentials)[0]

    def data_received(self, data: bytes) -> None:
        self.received += len(data)
        self.requests.feed_data(data)

    def has_unreceived(self) -> bool:
        with suppress(OSError, ValueError):  # It has been closed.
            return any(fcntl.ioctl(self._connection, termios.FIONREAD, bytes(4)))
        return False

    async def open(self) -> tuple["_Stream", asyncio.StreamWriter]:
        loop = asyncio.get_running_loop()
        transport, _ = await loop.create_unix_connection(lambda: self, sock=self._connection)
        return self, asyncio.StreamWriter(transport, self, self.requests, loop)

    def refuse_requests(self) -> None:
        """The client's writes fail from now on. That wakes one that is blocked, and tells one that asks."""
        with suppress(OSError):
            self._connection.shutdown(socket.SHUT_RD)

    def connection_lost(self, error: Exception | None) -> None:
        if error:
            self.refuse_requests()
            with suppress(OSError):
                while data := self._connection.recv(messages.MAX_MESSAGE_BYTES):
                    self.data_received(data)
        super().connection_lost(None)


@dataclass
class _Shared:
    """What all of a listener's clients use."""

    controller: Controller
    marks: Marks
    spool: Spool
    reserved_readers: Collection[str]
    readers: "WeakValueDictionary[str, _Client]" = field(default_factory=WeakValueDictionary)  # by name
    orders: WeakValueDictionary[int, Order] = field(default_factory=WeakValueDictionary)  # by process


class Listener:
    def __init__(self, controller: Controller, marks: Marks, reserved_readers: Collection[str] = ()) -> None:
        self._controller = controller
        self._shared = _Shared(controller, marks, Spool(controller.folder), reserved_readers)
        self._clients: dict[_Client, asyncio.Task[None]] = {}
        self._left: list[Feed] = []
        files = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        self._places = min(MAX_CLIENTS, max((files - _SPARED_FILES) // 2, 1))

    @asynccontextmanager
    async def serving(self, listening: socket.socket) -> AsyncIterator[None]:
        accepting = asyncio.create_task(self._accept(listening))
        try:
            yield
        finally:
            for task in accepting, *self._clients.values():
                task.cancel()
            await asyncio.wait([accepting])

    async def _accept(self, listening: socket.socket) -> None:
        """Takes all who wait at once. One for each turn would keep an alarm's connection behind the rest."""
        loop = asyncio.get_running_loop()
        listening.setblocking(False)
        while True:
            connections = []
            with suppress(OSError):  # Nobody else waits, or the process has no descriptor left.
                connections.append((await loop.sock_accept(listening))[0])
                while len(connections) < _ACCEPTED_AT_ONCE:
                    connections.append(listening.accept()[0])
            opening = (_Stream(each).open() for each in connections)
            opened = await asyncio.gather(*opening, return_exceptions=True)
            left = [client for client in self._clients if client.has_left_requests()]
            for streams in opened:
                if not isinstance(streams, BaseException):
                    await self._make_room()
                    self._admit(*streams, left)
            if not connections:
                await asyncio.sleep(_HANG_UP_SECONDS)

    async def finish_reading(self) -> None:
        """Once the log has ended, its readers get a moment to take the rest."""
        if readers := [client.following for client in self._clients if client.following]:
            await asyncio.wait(readers, timeout=_LAST_READING_SECONDS)

    async def part(self) -> None:
        """Once the controller has closed, which answers the broadcasts that waited."""
        clients, self._clients = self._clients, {}
        with suppress(TimeoutError):
            async with asyncio.timeout(_PARTING_SECONDS):
                await asyncio.gather(*(client.close() for client in clients))

    async def _make_room(self) -> None:
        """Clients that have hung up give up their places, and their broadcasts wait on.

        While too many of those wait, nobody is let in. Later clients then wait in the kernel's queue.
        The next may bring an alarm, so what waits for a strong set does not keep it out.
        """
        has_warned = False
        while len(self._clients) >= self._places:
            gone = {client: task for client, task in self._clients.items() if client.has_hung_up()}
            await _read_to_the_end(gone)
            feeds = [feed for feed in (*self._left, *(client.feed for client in gone)) if not feed.is_empty]
            if sum(feed.unanswered_bytes for feed in feeds) <= _LEFT_BYTES:
                self._left = feeds
                for client, task in gone.items():
                    self._clients.pop(client, None)
                    task.cancel()
                    client.abort()
                if len(self._clients) >= self._places:
                    await self._dismiss_one()
                return
            if self._controller.is_held_up():
                older = feeds[: len(feeds) // 2 + 1]
                self._controller.make_way({writer for feed in older for writer in feed.writers})
                self._controller.alarm(_DROPPED)
            elif not has_warned:
                has_warned = True
                self._controller.alarm(_PAUSED)
            await asyncio.sleep(_HANG_UP_SECONDS)

    async def _dismiss_one(self) -> None:
        """The oldest client that only waits for peers. Its broadcasts that still wait are refused."""
        if client := next((each for each in self._clients if each.waits_for_peers()), None):
            with suppress(TimeoutError):
                await asyncio.wait_for(client.feed.wait_until_empty(), _PATIENT_SECONDS)
            if client.feed.is_empty and client.is_silent() and (task := self._clients.pop(client, None)):
                task.cancel()
                client.turn_away(_DISMISSED)

    def _admit(self, stream: _Stream, writer: asyncio.StreamWriter, left: list["_Client"]) -> None:
        """`left` has the earlier clients that have hung up with requests unread. This one may join them."""
        client = _Client(self._shared, stream, writer)
        if len(self._clients) >= self._places and not client.has_hung_up():  # or it would never know
            client.turn_away(f"the node has {self._places} clients already")
        else:
            self._clients[client] = asyncio.create_task(self._serve(client, left.copy()))
            left += [client] * client.has_left_requests()

    async def _serve(self, client: "_Client", earlier: list["_Client"]) -> None:
        try:
            await client.serve(earlier)
            await client.close()
        except Exception as error:
            self._controller.fail(error)
        self._clients.pop(client, None)  # `part` may have taken it


async def _read_to_the_end(clients: Collection["_Client"]) -> None:
    for each in clients:
        each.feed.lift_bound()
    for each in clients:
        await each.is_read.wait()


class _Client:
    def __init__(self, shared: _Shared, stream: _Stream, writer: asyncio.StreamWriter) -> None:
        self._shared, self._controller = shared, shared.controller
        self._stream, self._reader, self._writer = stream, stream.requests, writer
        self.feed = Feed(shared.controller, shared.marks, self._on_answer, _AHEAD_BYTES)
        self._order = shared.orders.setdefault(stream.process, Order(shared.controller, shared.marks))
        self._sender = Writer(self.feed, self._has_unread)
        self._order.writers.add(self._sender)
        self._taken = self._needed = 0  # bytes, to the end of the last read and of the present one
        self._is_held = False
        self._written_after, self._looked_at, self._seen_bytes = -math.inf, -math.inf, 0
        self._unwritten: list[bytes] = []
        self._is_spooling = False
        self._owed, self._sent_at = 0, math.inf  # answers and confirmations; when the last was asked for
        self._settled, self.is_read = asyncio.Event(), asyncio.Event()
        self.following: asyncio.Task[None] | None = None
        self._reader_name: str | None = None

    async def serve(self, earlier: list["_Client"]) -> None:
        """Until the client has finished writing and has all that it asked for, or is gone."""
        try:
            try:
                with self._held():
                    await _read_to_the_end(earlier)  # Their program may now send something newer.
                await self._take_requests()
            except InputError as error:
                self._give_up(error)
            except (asyncio.IncompleteReadError, ConnectionError, ControllerStopped):
                pass
            finally:
                self.is_read.set()
                self.leave_order()
            while (self._owed or self.following) and not (self.feed.is_empty and self.has_hung_up()):
                self._settled.clear()
                with suppress(TimeoutError):
                    async with asyncio.timeout(_HANG_UP_SECONDS):
                        await self._settled.wait()
        finally:
            if self.following:
                self.following.cancel()

    def leave_order(self) -> None:
        self._order.leave(self._sender)

    async def _take_requests(self) -> None:
        try:
            while True:
                for _ in range(_REQUESTS_AT_ONCE):
                    length = int.from_bytes(await self._read(messages.LENGTH_BYTES))
                    if length > messages.MAX_MESSAGE_BYTES:
                        raise InputError(
                            f"the message's first four bytes give a length of {length:,}: "
                            f"expected at most {messages.MAX_MESSAGE_BYTES:,}"
                        )
                    await self._take(await self._read(length))
                await self._hand_on()
                if not self._order.holds_an_alarm:  # which may be waiting for what has been received here
                    await asyncio.sleep(0)
        except InputError:
            await self._hand_on()
            raise

    async def _read(self, count: int) -> bytes:
        self._needed += count
        if self._stream.received < self._needed:
            await self._hand_on()
        data = await self._reader.readexactly(count)
        self._taken = self._needed
        return data

    def _has_unread(self) -> bool:
        has_received = self._stream.received >= max(self._needed, self._taken + 1)
        return not self._is_held and (has_received or self._stream.has_unreceived())

    @contextmanager
    def _held(self) -> Iterator[None]:
        """The other connections of its process do not wait for it meanwhile."""
        self._is_held = True
        try:
            yield
        finally:
            self._is_held = False

    async def _hand_on(self) -> None:
        """Until the broadcasts that have been read have their turns."""
        sender = self._sender
        self._order.advance()
        while sender.waiting:
            sender.emptied.clear()
            waits: list[asyncio.Task[object]] = [asyncio.create_task(sender.emptied.wait())]
            if not self.feed.has_room():
                waits.append(asyncio.create_task(self._advance_with_room()))
            try:
                await asyncio.wait(waits, timeout=_HANG_UP_SECONDS, return_when=asyncio.FIRST_COMPLETED)
            finally:
                for wait in waits:
                    wait.cancel()

    async def _advance_with_room(self) -> None:
        await self.feed.wait_for_room()
        self._order.advance()

    def _time_of(self, request: Send) -> float:
        """No earlier than it can have been written, so that nothing waits for an endless flow of old ones."""
        now = time.time()
        if self._needed > self._seen_bytes:
            self._written_after, self._looked_at = self._looked_at, now
            self._seen_bytes = self._stream.received + _KERNEL_BYTES
        return now if request.time is None else max(min(request.time, now), self._written_after)

    async def _take(self, message: bytes) -> None:
        try:
            request = messages.decode_request(message)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise InputError(f"expected a request: {error}") from None
        if isinstance(request, Send):
            payload = request.base64 if request.text is None else request.text.encode()
            if payload is None or None not in (request.text, request.base64):
                raise InputError('expected a request to send either "text" or "base64"')
            self._owed, self._sent_at = self._owed + 1, time.monotonic()
            is_urgent = request.urgent or self._shared.marks.is_urgent(payload)
            self._order.add(self._sender, Request(request, payload, is_urgent, self._time_of(request)))
        else:
            if self._sender.waiting:
                await self._hand_on()
            self._sender.time = time.time()
            self._answer(request)
            if isinstance(request, Handled):
                return  # Its client reads nothing while it writes this, so a wait for it might never end.
        while self._is_spooling and len(self._unwritten) > _MOST_HELD_REPLIES:
            await self._hand_on()
            with self._held():
                await asyncio.sleep(_HANG_UP_SECONDS)
        if self._writer.transport.get_write_buffer_size() > messages.MAX_MESSAGE_BYTES:
            await self._hand_on()
            with self._held():
                await self._writer.drain()

    def _answer(self, request: Follow | Handled | AskHealth | Attest) -> None:
        if isinstance(request, Handled):
            if self._reader_name is None:
                raise InputError('expected a request to follow with a "reader" before "handled"')
            self._controller.handled(request.position, reader=self._reader_name)
        elif not isinstance(request, Follow):
            if isinstance(request, Attest):
                with suppress(ControllerStopped):
                    self._controller.attest()
            self.reply(self._controller.health())
        elif request.reader in self._shared.reserved_readers:
            raise InputError(f"the node's standard output is the reader {request.reader!r}: use another name")
        elif self.following is None:
            self._reader_name = request.reader
            self.following = asyncio.create_task(self._follow(request.after))
        else:
            raise InputError("expected one request to follow on each connection")

    async def _follow(self, after: int | None) -> None:
        try:
            async with aclosing(self._controller.pages(after, reader=self._reader_name)) as pages:
                self._take_name()
                async for events in pages:
                    await self._write_events(events)
        except InputError as error:
            self._give_up(error)
        except (ConnectionError, ControllerStopped):
            pass
        except OSError as error:
            self._give_up(ConnectionError(f"the node has no room for a slow reader's events: {error}"))

    def _take_name(self) -> None:
        """The earlier reader is ended now, since its own task may be waiting for it to read."""
        if (name := self._reader_name) is not None:
            if (earlier := self._shared.readers.get(name)) and earlier.following:
                earlier._give_up(Superseded.of(name))
            self._shared.readers[name] = self

    async def _write_events(self, events: list[Event]) -> None:
        """Empties the list, so that a client that stalls keeps none of them in memory."""
        encoded = [messages.prefixed(messages.encode_event(each)) for each in events]
        events.clear()
        self.flush()
        self._is_spooling = True
        try:
            await self._shared.spool.write(self._writer, encoded)
        finally:
            self._is_spooling = False
            self.flush()

    def _give_up(self, error: InputError | ConnectionError) -> None:
        self.reply(Error(str(error), isinstance(error, ConnectionError), isinstance(error, Superseded)))
        self._stream.refuse_requests()
        self._reader.set_exception(ConnectionAbortedError())
        if self.following:
            self.following.cancel()
        self.following = None
        self._settled.set()

    def _on_answer(self, answer: Accepted | Refused, confirm: bool) -> None:
        if confirm and isinstance(answer, Accepted):
            self.reply(answer)
            self._controller.sending.when_confirmed(answer.id, self._settle)
        else:
            self._settle(answer)

    def _settle(self, reply: object) -> None:
        self.reply(reply)
        self._owed -= 1
        if not self._owed:
            self._settled.set()

    def reply(self, reply: object) -> None:
        """The replies of one turn of the event loop share a write."""
        if not self._unwritten:
            asyncio.get_running_loop().call_soon(self.flush)
        self._unwritten.append(messages.prefixed(messages.encode(reply)))

    def flush(self) -> None:
        if self._is_spooling:
            return
        data, self._unwritten = b"".join(self._unwritten), []
        if data and not self._writer.is_closing():
            self._writer.write(data)

    def has_hung_up(self) -> bool:
        """The end of its input does not show that, since it may go on reading."""
        if self._writer.is_closing():
            return True
        poll = select.poll()
        poll.register(self._writer.get_extra_info("socket").fileno(), 0)
        return bool(poll.poll(0))

    def has_left_requests(self) -> bool:
        return not self.is_read.is_set() and self.has_hung_up()

    def is_silent(self) -> bool:
        """Whether it follows nothing, and has sent nothing for a while."""
        is_active = self.following or self._sender.waiting or self._has_unread()
        return not is_active and time.monotonic() >= self._sent_at + _PATIENT_SECONDS

    def waits_for_peers(self) -> bool:
        """For confirmations, or with broadcasts that need a strong set."""
        is_waiting = bool(self._owed) and self.is_silent()
        return is_waiting and (self.feed.is_empty or self._controller.is_held_up())

    def turn_away(self, why: str) -> None:
        self.reply(Error(why, busy=True))
        self.flush()
        self.leave_order()
        self._writer.close()

    def abort(self) -> None:
        self._writer.transport.abort()

    async def close(self) -> None:
        self._stream.refuse_requests()
        while self._is_spooling:  # Its task has been cancelled, and is about to write the rest.
            await asyncio.sleep(0)
        self.flush()
        self._writer.close()
        with suppress(OSError):
            await asyncio.shield(self._writer.wait_closed())  # Whoever waits next shares its future.
