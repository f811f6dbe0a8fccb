"""One client of a node's socket: its requests, their answers, and the events that it follows.

It is one writer with a feed of its own, and may follow the log from a position of its own. The log is on
disk, so a client that reads slowly costs little memory and holds up only itself.
"""

import asyncio
import math
import time
from collections.abc import Collection
from contextlib import aclosing, suppress
from dataclasses import dataclass, field
from weakref import WeakValueDictionary

import msgspec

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
from rbfoundry.controller.node.order import Order
from rbfoundry.controller.node.spool import Spool
from rbfoundry.controller.node.stream import Stream
from rbfoundry.core.errors import InputError

HANG_UP_SECONDS = 0.5  # between looks at a client that has finished writing
PATIENT_SECONDS = 3.0  # for which a client that may yet get its answers is sure of its place

_AHEAD_BYTES = 4 << 20  # of one connection's unanswered broadcasts, in each lane
_REQUESTS_AT_ONCE = 256
_MOST_HELD_REPLIES = 10_000  # behind an event that the client is slow to take


@dataclass
class Shared:
    """What all of a listener's clients use."""

    controller: Controller
    marks: Marks
    order: Order
    spool: Spool
    reserved_readers: Collection[str]
    readers: "WeakValueDictionary[str, Caller]" = field(default_factory=WeakValueDictionary)  # by name


class Caller:
    def __init__(self, shared: Shared, stream: Stream, writer: asyncio.StreamWriter) -> None:
        self._shared, self._controller = shared, shared.controller
        self._stream, self._reader, self._writer = stream, stream.requests, writer
        self.feed = Feed(shared.controller, shared.marks, self._on_answer, _AHEAD_BYTES)
        self.taken = self._needed = 0  # bytes, to the end of the last request and of the present read
        self.lacks_room = self.is_held = False
        self._order, self._sender = shared.order, shared.order.join(stream.process, self)
        self._unwritten: list[bytes] = []
        self._is_spooling = False
        self._owed, self.sent_at = 0, math.inf  # answers and confirmations; when the last was asked for
        self._settled, self.is_read = asyncio.Event(), asyncio.Event()
        self.following: asyncio.Task[None] | None = None
        self._reader_name: str | None = None

    async def serve(self) -> None:
        """Until the client has finished writing and has all that it asked for, or is gone."""
        try:
            try:
                await self._take_requests()
            except InputError as error:
                self._give_up(error)
            except (asyncio.IncompleteReadError, ConnectionError, ControllerStopped):
                pass
            finally:
                self.is_read.set()
                self._order.finish(self._sender)
            while (self._owed or self.following) and not (self.feed.is_empty and self._stream.has_hung_up()):
                self._settled.clear()
                with suppress(TimeoutError):
                    async with asyncio.timeout(HANG_UP_SECONDS):
                        await self._settled.wait()
        finally:
            if self.following:
                self.following.cancel()

    async def _take_requests(self) -> None:
        while True:
            for _ in range(_REQUESTS_AT_ONCE):
                length = int.from_bytes(await self._read(messages.LENGTH_BYTES))
                if length > messages.MAX_MESSAGE_BYTES:
                    raise InputError(
                        f"the message's first four bytes give a length of {length:,}: "
                        f"expected at most {messages.MAX_MESSAGE_BYTES:,}"
                    )
                await self._take(await self._read(length))
            self._order.advance()
            if not self._order.holds_an_alarm:  # which may be waiting for what has been received here
                await asyncio.sleep(0)

    async def _read(self, count: int) -> bytes:
        self._needed += count
        if self._stream.received < self._needed:
            self._order.advance()
        return await self._reader.readexactly(count)

    def written(self) -> int:
        return self._stream.received + self._stream.unreceived()

    def has_unread(self) -> bool:
        return self._stream.received >= max(self._needed, self.taken + 1) or bool(self._stream.unreceived())

    async def _take(self, message: bytes) -> None:
        try:
            request = messages.decode_request(message)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise InputError(f"expected a request: {error}") from None
        if isinstance(request, Send):
            await self._send(request)
        else:
            self.taken = self._needed
            if any(self._sender.waiting):
                self._order.advance()
            self._answer(request)
            if isinstance(request, Handled):
                return  # Its client reads nothing while it writes this, so a wait for it might never end.
        if self._is_flooded() or self._writer.transport.get_write_buffer_size() > messages.MAX_MESSAGE_BYTES:
            await self._wait_for_client()

    async def _send(self, send: Send) -> None:
        payload = send.base64 if send.text is None else send.text.encode()
        if payload is None or None not in (send.text, send.base64):
            raise InputError('expected a request to send either "text" or "base64"')
        if not self.feed.has_room(urgent := send.urgent or self._shared.marks.is_urgent(payload)):
            self.lacks_room = not urgent
            self._order.advance()
            await self.feed.wait_for_room(urgent)
        self.taken, self.lacks_room = self._needed, False
        self._owed, self.sent_at = self._owed + 1, time.monotonic()
        one = self.feed.prepare(payload, urgent, send.expires_in, send.confirm, send.time, send.undated)
        self._order.add(self._sender, one, send.time, send.more, self.taken)

    def _is_flooded(self) -> bool:
        return self._is_spooling and len(self._unwritten) > _MOST_HELD_REPLIES

    async def _wait_for_client(self) -> None:
        """Until it has read most of its replies. If it hangs up instead, its requests still count."""
        self.is_held = True
        self._order.advance()
        while self._is_flooded():
            await asyncio.sleep(HANG_UP_SECONDS)
        with suppress(ConnectionError):
            await self._writer.drain()
        self.is_held = False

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

    def look_for_hang_up(self) -> bool:
        """What it has left is then read at once, and later connections' broadcasts follow that."""
        if has_hung_up := self._stream.has_hung_up():
            self._order.leave(self._sender)
            self.feed.lift_bound()
        return has_hung_up

    def is_silent(self) -> bool:
        """Whether it follows nothing, and all that it has written has a turn."""
        return not (self.following or any(self._sender.waiting) or self.has_unread())

    def waits_for_peers(self) -> bool:
        """For confirmations that are overdue, or with broadcasts that need a strong set."""
        if not (self._owed and self.is_silent()):
            return False
        if not (self.feed.is_empty or self.feed.has_urgent):
            return self._controller.is_held_up()
        is_overdue = time.monotonic() >= self.sent_at + PATIENT_SECONDS
        return is_overdue and (self.feed.is_empty or self._controller.is_held_up())

    def turn_away(self, why: str) -> None:
        self.reply(Error(why, busy=True))
        self.flush()
        self._order.finish(self._sender)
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
