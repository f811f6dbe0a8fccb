"""A controller as a process: broadcasts come from standard input, and events go to standard output.

Threads do the reading and writing, so a program that is slow on any pipe never holds up the group.
"""

import asyncio
import base64
import binascii
import os
import select
import signal
import threading
from collections import deque
from collections.abc import Callable, Coroutine
from concurrent.futures import CancelledError
from contextlib import suppress
from typing import Any

import msgspec
from msgspec.structs import replace

from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.config import MAX_PAYLOAD, check_payload
from rbfoundry.controller.controller import Controller, ControllerStopped
from rbfoundry.controller.events import Event, Missed
from rbfoundry.controller.group import Group, Keys
from rbfoundry.controller.output import Output
from rbfoundry.core.errors import InputError

Load = Callable[[], tuple[Bundle, Group, Keys]]

_MAX_LINE_BYTES = 2 * MAX_PAYLOAD
_READ_BYTES = 64 << 10
# A slow reader holds back the log, which is on disk. Input waits only for the replies to earlier input.
_UNWRITTEN_EVENT_BYTES, _UNWRITTEN_REPLY_BYTES = 256 << 10, 1 << 20
_AHEAD_BYTES, _LINE_OVERHEAD = 32 << 20, 128  # of ordinary lines that an urgent one can pass
_UNWRITTEN_ALARM_BYTES = 64 << 10  # later ones are only in `health`
_HEALTH_SECONDS, _TAKEN_SECONDS = 0.25, 0.1
_DRAIN_SECONDS = 2.0


class Daemon:
    """A payload that starts with `urgent` takes the urgent lane."""

    def __init__(self, load: Load, *, after: int | None, binary: bool, urgent: bytes | None = None) -> None:
        self._load, self._after, self._binary, self._urgent = load, after, binary, urgent
        self._stop, self._reload = asyncio.Event(), asyncio.Event()
        self._output, self._errors = Output(1, self._on_output_lost), Output(2)
        self._output_error: OSError | None = None
        self._line_number = 0
        self._ahead: deque[tuple[int, bytes]] = deque()  # the ordinary lines that wait for room, by number
        self._ahead_bytes, self._has_ahead, self._may_read = 0, asyncio.Event(), asyncio.Event()
        self._untaken: deque[tuple[int, int]] = deque()  # each event's end in the output, and its position
        self._handled = self._before_last_read = 0  # positions
        self._replies: deque[tuple[int, int]] = deque()  # each unwritten one's end in the output, and size
        self._reply_bytes = 0

    def tell_operator(self, text: str) -> None:
        """A line on standard error."""
        if self._errors.given - self._errors.written < _UNWRITTEN_ALARM_BYTES:
            self._errors.write(f"{text}\n".encode(errors="replace"))

    async def flush_errors(self) -> None:
        await _flush(self._errors)

    async def run(self, controller: Controller) -> None:
        """Until SIGTERM or SIGINT. Raises ControllerStopped if the node fails, or its output does."""
        self._loop, self._controller = asyncio.get_running_loop(), controller
        controller.on_confirmed = lambda confirmed: self._reply({"event": "confirmed", "id": confirmed})
        for number in (signal.SIGTERM, signal.SIGINT):
            self._loop.add_signal_handler(number, self._stop.set)
        self._loop.add_signal_handler(signal.SIGHUP, self._reload.set)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGHUP])  # the entry point has held it back
        async with controller:
            self._output.blank_torn_event()
            jobs: list[Coroutine[Any, Any, object]] = [self._deliver(), self._watch(), self._reconfigure()]
            tasks = [asyncio.create_task(job) for job in (*jobs, self._submit_ahead(), self._stop.wait())]
            following = asyncio.create_task(self._follow_reader())
            threading.Thread(target=self._read_input, daemon=True).start()
            done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            for task in tasks:
                task.cancel()
            self._stop.set()
            await following
            self._keep_unwritten_events_new()
        await _flush(self._output)  # closing saves the last broadcasts, which are then reported as accepted
        for task in done:
            task.result()
        if self._output_error is not None:
            raise ControllerStopped(
                f"the controller stopped, as its output cannot be written: {self._output_error.strerror}"
            )

    def _emit(self, event: object) -> None:
        self._output.write(msgspec.json.encode(event) + b"\n")

    def _reply(self, event: object) -> None:
        start = self._output.given
        self._emit(event)
        self._replies.append((self._output.given, self._output.given - start))
        self._reply_bytes += self._replies[-1][1]
        self._forget_written_replies()

    def _forget_written_replies(self) -> None:
        while self._replies and self._replies[0][0] <= self._output.written:
            self._reply_bytes -= self._replies.popleft()[1]

    def _on_output_lost(self, error: OSError) -> None:
        self._output_error = self._output_error or error
        self._stop.set()

    async def _follow_reader(self) -> None:
        """Call each event handled once the program can have it, until a moment after the stop."""
        try:
            while not self._stop.is_set():
                await self._note_taken()
                with suppress(TimeoutError):
                    await asyncio.wait_for(self._stop.wait(), _TAKEN_SECONDS)
            deadline = self._loop.time() + _DRAIN_SECONDS
            await _flush(self._output)
            await self._note_taken()
            while self._untaken and self._output_error is None and self._loop.time() < deadline:
                await asyncio.sleep(_TAKEN_SECONDS / 10)
                await self._note_taken()
        except OSError as error:
            self._on_output_lost(error)
            if self._handled and not self._output.is_file:  # it may have died on what it read last
                self._controller.machine.bookmark.take_back(self._before_last_read)

    def _keep_unwritten_events_new(self) -> None:
        """What never left this process is a `delivery` in the next life, and not `replayed`."""
        if self._untaken:
            begun = self._output.drop_the_rest()
            reached = [position for end, position in self._untaken if end <= begun]
            self._controller.machine.bookmark.take_back_offers(max(reached, default=self._handled))

    async def _note_taken(self) -> None:
        taken = await self._output.taken()
        if self._untaken and self._untaken[0][0] <= taken:
            bookmark = self._controller.machine.bookmark
            self._before_last_read = self._handled or bookmark.position(bookmark.handled)
            while self._untaken and self._untaken[0][0] <= taken:
                self._handled = self._untaken.popleft()[1]
            self._controller.handled(self._handled)

    def _read_input(self) -> None:
        """The node goes on running when its input ends: the others still need it."""
        rest = b""
        with suppress(RuntimeError, CancelledError):  # the node has stopped
            try:
                while data := _read_some():
                    *lines, rest = (rest + data).split(b"\n")
                    rest = rest[:_MAX_LINE_BYTES]  # still too long to be accepted
                    asyncio.run_coroutine_threadsafe(self._broadcast(lines), self._loop).result()
            except OSError as error:
                text = f"standard input cannot be read, so no more lines are broadcast: {error.strerror}"
                self._loop.call_soon_threadsafe(self._controller.alarm, text)
                return
            if rest:
                asyncio.run_coroutine_threadsafe(self._broadcast([rest]), self._loop).result()

    async def _broadcast(self, lines: list[bytes]) -> None:
        """Reads on past a full window, if an urgent line may be behind it."""
        for line in lines:
            await self._wait_for_reader()
            self._line_number += 1
            try:
                check_payload(payload := self._payload(line.removesuffix(b"\r")))
            except InputError as error:
                self._reply({"event": "refused", "line": self._line_number, "error": str(error)})
                continue
            urgent = self._urgent is not None and payload.startswith(self._urgent)
            if urgent or self._urgent is None or (not self._ahead and self._controller.machine.has_room()):
                await self._submit(self._line_number, payload, urgent)
                continue
            self._ahead.append((self._line_number, payload))
            self._ahead_bytes += len(payload) + _LINE_OVERHEAD
            self._has_ahead.set()
            while self._ahead_bytes > _AHEAD_BYTES:
                self._may_read.clear()
                await self._may_read.wait()

    async def _submit_ahead(self) -> None:
        while await self._has_ahead.wait():
            while self._ahead:
                await self._wait_for_reader()
                await self._submit(*self._ahead[0], urgent=False)
                self._ahead_bytes -= len(self._ahead.popleft()[1]) + _LINE_OVERHEAD
                self._may_read.set()
            self._has_ahead.clear()

    async def _submit(self, line: int, payload: bytes, urgent: bool) -> None:
        saved = await self._controller.submit(payload, urgent=urgent)
        saved.add_done_callback(self._acceptance(line))

    async def _wait_for_reader(self) -> None:
        if self._reply_bytes > _UNWRITTEN_REPLY_BYTES:
            await self._output.wait_until_written(self._replies[len(self._replies) // 2][0])
            self._forget_written_replies()

    def _payload(self, line: bytes) -> bytes:
        if len(line) >= _MAX_LINE_BYTES - 1:
            raise InputError(f"the line is too long: expected a payload of at most {MAX_PAYLOAD:,} bytes")
        try:
            return base64.b64decode(line, validate=True) if self._binary else line
        except binascii.Error as error:
            raise InputError(f"expected base64: {error}") from None

    def _acceptance(self, line: int) -> Callable[[asyncio.Future[str]], None]:
        def report(saved: asyncio.Future[str]) -> None:
            with suppress(ControllerStopped):
                self._reply({"event": "accepted", "line": line, "id": saved.result()})

        return report

    async def _deliver(self) -> None:
        async for event in self._controller.deliveries(self._after, confirm=False):
            self._emit(self._printable(event))
            self._untaken.append((self._output.given, event.position))
            await self._output.wait_until_written(self._output.given - _UNWRITTEN_EVENT_BYTES)

    def _printable(self, event: Event) -> dict[str, Any]:
        fields: dict[str, Any] = msgspec.to_builtins(event, builtin_types=[bytes])
        if not isinstance(event, Missed):
            del fields["payload"]
            try:
                fields.update({"base64": event.payload} if self._binary else {"text": event.payload.decode()})
            except UnicodeDecodeError:
                fields["base64"] = event.payload
        return fields

    async def _watch(self) -> None:
        shown = None
        while True:
            health = self._controller.health()
            state = replace(health, backlog_bytes=0, messages_sent=0, messages_received=0)
            if shown != state:
                shown = state
                self._emit(health)
                await self._output.wait_until_written(self._output.given)
            await asyncio.sleep(_HEALTH_SECONDS)

    async def _reconfigure(self) -> None:
        while True:
            await self._reload.wait()
            self._reload.clear()
            try:
                await self._controller.reconfigure(*await asyncio.to_thread(self._load))
            except InputError as error:
                self._controller.alarm(f"the new configuration is refused, and the old one runs on: {error}")


def _read_some() -> bytes:
    while True:
        try:
            return os.read(0, _READ_BYTES)
        except BlockingIOError:
            select.select([0], [], [])


async def _flush(output: Output) -> None:
    with suppress(TimeoutError):
        async with asyncio.timeout(_DRAIN_SECONDS):
            await asyncio.sleep(0)
            await output.wait_until_written(output.given)
