"""Lets clients in at a node's Unix socket, and shares a bounded number of places among them."""

import asyncio
import resource
import socket
from collections.abc import AsyncIterator, Collection
from contextlib import asynccontextmanager, suppress

from rbfoundry.controller.controller import Controller
from rbfoundry.controller.node.caller import HANG_UP_SECONDS, PATIENT_SECONDS, Caller, Shared
from rbfoundry.controller.node.feed import Feed, Marks
from rbfoundry.controller.node.order import Order
from rbfoundry.controller.node.shelf import FileShelf
from rbfoundry.controller.node.spool import Spool
from rbfoundry.controller.node.stream import Stream
from rbfoundry.core.errors import InputError

MAX_CLIENTS = 512

_SPARED_FILES = 128  # for the store and the peers. A client may hold two: its socket, and its spool
_LEFT_BYTES = 32 << 20  # of the waiting broadcasts of all that have lost their places
_ACCEPTED_AT_ONCE = 128
_LAST_READING_SECONDS = 10.0
_PARTING_SECONDS = 2.0  # for clients to take their last answers
_DISMISSED = "the node has too many clients, and this one has been waiting for its peers"
_SHELVED = "so many broadcasts of writers that have left are waiting that they are kept on disk"
_DROPPED = "broadcasts of writers that have left were refused: too many were waiting"
_PAUSED = "the socket lets no client in, until there is room for urgent broadcasts of writers that have left"


class Listener:
    def __init__(self, controller: Controller, marks: Marks, reserved_readers: Collection[str] = ()) -> None:
        self._controller = controller
        self._shared = Shared(
            controller, marks, Order(controller), Spool(controller.folder), reserved_readers
        )
        self._clients: dict[Caller, asyncio.Task[None]] = {}
        self._left: list[Feed] = []
        self._shelf = FileShelf(controller.folder)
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
            opening = (Stream(each).open() for each in connections)
            opened = await asyncio.gather(*opening, return_exceptions=True)
            await self._admit([each for each in opened if not isinstance(each, BaseException)])
            if not connections:
                await asyncio.sleep(HANG_UP_SECONDS)

    async def finish_reading(self) -> None:
        """Once the log has ended, its readers get a moment to take the rest."""
        if readers := [client.following for client in self._clients if client.following]:
            await asyncio.wait(readers, timeout=_LAST_READING_SECONDS)

    async def part(self) -> None:
        """Once the controller has closed, which answers the broadcasts that waited."""
        clients, self._clients = self._clients, {}
        self._shelf.close()
        with suppress(TimeoutError):
            async with asyncio.timeout(_PARTING_SECONDS):
                await asyncio.gather(*(client.close() for client in clients))

    async def _admit(self, opened: list[tuple[Stream, asyncio.StreamWriter]]) -> None:
        """In the order in which they connected. One that has hung up needs no place."""
        if len(self._clients) + len(opened) > self._places:
            coming = sum(not stream.has_hung_up() for stream, _ in opened)
            await self._dismiss(self._count_present() + coming - self._places)
        present = self._count_present()
        for streams in opened:
            client = Caller(self._shared, *streams)
            present += (is_present := not client.look_for_hang_up())
            if is_present and present > self._places:
                client.turn_away(f"the node has {self._places} clients already")
            else:
                self._clients[client] = asyncio.create_task(self._serve(client))
        if len(self._clients) > self._places:
            await self._let_go()

    def _count_present(self) -> int:
        return sum(not client.look_for_hang_up() for client in self._clients)

    async def _let_go(self) -> None:
        """Clients that have hung up give up their places, and their broadcasts wait on."""
        for client, task in [*self._clients.items()]:
            if client.look_for_hang_up():
                await client.is_read.wait()
                self._clients.pop(client, None)
                self._left.append(client.feed)
                task.cancel()
                client.abort()
        self._left = [feed for feed in self._left if not feed.is_empty]
        has_warned = False
        while self._is_too_much_left():
            self._put_away({writer for feed in self._left for writer in feed.writers})
            if self._is_too_much_left():
                await asyncio.sleep(HANG_UP_SECONDS)
                if not has_warned and (has_warned := self._is_too_much_left()):
                    self._controller.alarm(_PAUSED)

    def _is_too_much_left(self) -> bool:
        return sum(feed.unanswered_bytes for feed in self._left) > _LEFT_BYTES

    def _put_away(self, writers: Collection[object]) -> None:
        """The next client may bring an alarm, so only urgent broadcasts, which it follows, keep it out."""
        controller, is_dropped = self._controller, False
        if ordinary := controller.sending.take_out(writers):
            try:
                self._shelf.put(ordinary)
                controller.sending.shelf = self._shelf
                controller.alarm(_SHELVED)
            except OSError:
                is_dropped = True
            for one in ordinary.values():
                one.on_answer(one, InputError(_DROPPED))  # which only frees its room, as nobody reads it
        if self._is_too_much_left():
            controller.make_way(writers)
            is_dropped |= self._shared.order.refuse_left() | controller.is_held_up()
        if is_dropped:
            controller.alarm(_DROPPED)

    async def _dismiss(self, count: int) -> None:
        """The clients that have waited longest for nothing but peers. What still waits is refused."""
        if count <= 0:
            return
        waiting = (each for each in self._clients if each.waits_for_peers())
        clients = sorted(waiting, key=lambda each: each.sent_at)[:count]
        if writers := {writer for each in clients for writer in each.feed.writers}:
            self._controller.make_way(writers)
        with suppress(TimeoutError):
            async with asyncio.timeout(PATIENT_SECONDS):
                for client in clients:
                    await client.feed.wait_until_empty()
        for client in clients:
            if client.feed.is_empty and client.is_silent() and (task := self._clients.pop(client, None)):
                task.cancel()
                client.turn_away(_DISMISSED)

    async def _serve(self, client: Caller) -> None:
        try:
            await client.serve()
            await client.close()
        except Exception as error:
            self._controller.fail(error)
        self._clients.pop(client, None)  # `part` may have taken it
