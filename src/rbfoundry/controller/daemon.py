"""A controller as a process: broadcasts come from standard input, and events go to standard output.

Threads do the reading and writing, so a program that is slow on any pipe never holds up the group.
"""

import asyncio
import signal
import threading
from collections import deque
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import Any

import msgspec
from msgspec.structs import replace

from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.controller import Controller, ControllerStopped
from rbfoundry.controller.events import Event, Missed
from rbfoundry.controller.group import Group, Keys
from rbfoundry.controller.intake import Intake
from rbfoundry.controller.output import Output
from rbfoundry.core.errors import InputError

Load = Callable[[], tuple[Bundle, Group, Keys]]

# A slow reader holds back the log, which is on disk. Input waits only for the replies to earlier input.
_UNWRITTEN_EVENT_BYTES, _UNWRITTEN_REPLY_BYTES = 256 << 10, 1 << 20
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
        self._untaken: deque[tuple[int, int]] = deque()  # each event's end in the output, and its position
        self._handled = self._before_last_read = 0  # positions
        self._replies: deque[tuple[int, int, object]] = (
            deque()
        )  # the unwritten: end in the output, size, event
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
        intake = Intake(
            controller, self._reply, self._wait_for_reader, binary=self._binary, urgent=self._urgent
        )
        for number in (signal.SIGTERM, signal.SIGINT):
            self._loop.add_signal_handler(number, self._stop.set)
        self._loop.add_signal_handler(signal.SIGHUP, self._reload.set)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGHUP])  # the entry point has held it back
        async with controller:
            self._output.blank_torn_event()
            jobs: list[Coroutine[Any, Any, object]] = [self._deliver(), self._watch(), self._reconfigure()]
            tasks = [
                asyncio.create_task(job) for job in (*jobs, intake.submit_waiting_lines(), self._stop.wait())
            ]
            following = asyncio.create_task(self._follow_reader())
            threading.Thread(target=intake.read, daemon=True).start()
            done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            for task in tasks:
                task.cancel()
            self._stop.set()
            await following
            self._keep_unwritten_events_new()
            intake.close()
        await _drain(self._output)  # closing saves the last broadcasts, which are then reported as accepted
        if self._replies and self._replies[-1][0] > self._output.written and self._output_error is None:
            self.tell_operator(
                "the reader took no more output, so some lines that were broadcast got no answer"
            )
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
        self._replies.append((self._output.given, self._output.given - start, event))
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
            for event in [event for end, _, event in self._replies if end > begun]:
                self._emit(event)  # no later life would give these answers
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

    async def _wait_for_reader(self) -> None:
        if self._reply_bytes > _UNWRITTEN_REPLY_BYTES:
            await self._output.wait_until_written(self._replies[len(self._replies) // 2][0])
            self._forget_written_replies()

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


async def _flush(output: Output) -> None:
    with suppress(TimeoutError):
        async with asyncio.timeout(_DRAIN_SECONDS):
            await asyncio.sleep(0)
            await output.wait_until_written(output.given)


async def _drain(output: Output) -> None:
    """As long as the reader goes on reading. An urgent line may have passed many, whose answers are owed."""
    await asyncio.sleep(0)  # for the last answers
    output.make_room()
    before = None
    while before != output.written:
        before = output.written
        await _flush(output)
