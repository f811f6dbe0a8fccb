"""A node's standard output: its events, its health, and the answers to its input.

A slow reader holds back the log, which is on disk. Input waits only for the answers to earlier input.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from rbfoundry.controller.config import DEFAULT_READER
from rbfoundry.controller.controller import Controller, ControllerStopped
from rbfoundry.controller.node import messages
from rbfoundry.controller.node.output import Output

_UNWRITTEN_EVENT_BYTES, _UNWRITTEN_REPLY_BYTES = 256 << 10, 1 << 20
_HEALTH_SECONDS, _TAKEN_SECONDS = 0.25, 0.1
_TAKING_SECONDS = 2.0  # how long a stop waits for the reader to take the last events


class Printer:
    """`error` is set, and `on_error` called, once the output is lost."""

    def __init__(self, controller: Controller, on_error: Callable[[], None], *, binary: bool) -> None:
        self.error: OSError | None = None
        self._controller, self._on_error, self._binary = controller, on_error, binary
        self._output = Output(1, self._lose)
        self._untaken: deque[tuple[int, int]] = deque()  # each event's end in the output, and its position
        self._handled = 0  # a position. One event may stand for many
        self._before_last_read: int | None = None
        self._replied = self._last_reply_end = 0  # bytes of answers; where the last ends in the output
        self._replied_when_written = self._last_verdict_end = 0

    def start(self) -> None:
        """An earlier run may have been killed in the middle of a line."""
        self._output.blank_torn_event()
        self._output.end_torn_line(self._controller.folder / "output")

    def reply(self, answer: messages.Answer) -> None:
        if self._last_reply_end <= self._output.written:
            self._replied_when_written = self._replied
        self._output.write(line := messages.encode(answer) + b"\n")
        self._replied, self._last_reply_end = self._replied + len(line), self._output.given
        if isinstance(answer, messages.Accepted | messages.Refused):
            self._last_verdict_end = self._output.given

    @property
    def is_behind(self) -> bool:
        """Whether many answers wait for the reader."""
        is_waiting = self._last_reply_end > self._output.written
        return is_waiting and self._replied - self._replied_when_written > _UNWRITTEN_REPLY_BYTES

    async def wait_for_reader(self) -> None:
        if self.is_behind:
            replied = self._replied
            await self._output.wait_until_written(self._last_reply_end)
            self._replied_when_written = replied

    async def print_events(self, after: int | None) -> None:
        def begin_at(position: int) -> None:
            self._handled = position

        output = self._output
        async for events in self._controller.pages(after, reader=DEFAULT_READER, on_open=begin_at):
            for event in events:
                output.write(messages.encode_event(event, binary=self._binary) + b"\n")
                self._untaken.append((output.given, event.position))
            await output.wait_until_written(output.given - _UNWRITTEN_EVENT_BYTES)

    async def print_health(self) -> None:
        shown = None
        while True:
            try:
                health = self._controller.health()
            except ControllerStopped:
                await asyncio.Event().wait()  # The last events are still being printed.
            state = replace(health, backlog_bytes=0, messages_sent=0, messages_received=0)
            if shown != state:
                shown = state
                self._output.write(messages.encode(health) + b"\n")
                await self._output.wait_until_written(self._output.given)
            await asyncio.sleep(_HEALTH_SECONDS)

    async def follow_reader(self, stop: asyncio.Event) -> None:
        """Call each event handled once the program can have it, until a moment after the stop."""
        try:
            while not stop.is_set():
                await self._note_taken()
                with suppress(TimeoutError):
                    await asyncio.wait_for(stop.wait(), _TAKEN_SECONDS)
            deadline = asyncio.get_running_loop().time() + _TAKING_SECONDS
            await self._note_taken()
            while self._untaken and self.error is None and asyncio.get_running_loop().time() < deadline:
                await asyncio.sleep(_TAKEN_SECONDS / 10)
                await self._note_taken()
        except OSError as error:
            self._lose(error)
            if self._before_last_read is not None and not self._output.is_file:
                self._controller.handled(self._before_last_read)  # It may have died on what it read last.

    async def drain(self) -> bool:
        """For as long as the reader goes on reading. Returns whether every line's answer was written."""
        await self._output.drain()
        return self._last_verdict_end <= self._output.written

    async def _note_taken(self) -> None:
        taken = await self._output.taken()
        if self._untaken and self._untaken[0][0] <= taken:
            self._before_last_read = self._handled
            while self._untaken and self._untaken[0][0] <= taken:
                self._handled = self._untaken.popleft()[1]
            if not self._output.was_renamed:
                self._controller.handled(self._handled)

    def _lose(self, error: OSError) -> None:
        self.error = self.error or error
        self._on_error()
