"""A node's standard output: its events, its health, and the answers to its input.

A slow reader holds back the log, which is on disk. Input waits only for the answers to earlier input.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from rbfoundry.controller.config import DEFAULT_READER
from rbfoundry.controller.controller import Controller, ControllerStopped
from rbfoundry.controller.node import messages
from rbfoundry.controller.node.handover import LOOK_SECONDS, Handover
from rbfoundry.controller.node.output import Output

_UNWRITTEN_EVENT_BYTES, _UNWRITTEN_REPLY_BYTES = 256 << 10, 1 << 20
_HEALTH_SECONDS = 0.25
_TAKING_SECONDS = 2.0  # how long a stop waits for the reader to take the last events


class Printer:
    """`error` is set, and `on_error` called, once the output is lost."""

    def __init__(self, controller: Controller, on_error: Callable[[], None], *, binary: bool) -> None:
        self.error: OSError | None = None
        self._controller, self._on_error = controller, on_error
        self._output = Output(1, self._lose)
        self._handover = Handover(self._output, controller.handled, binary=binary)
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
        output = self._output
        async for events in self._controller.pages(after, reader=DEFAULT_READER):
            await self._handover.print(events)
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
        """Call each event handled once the program is done with it, until a moment after the stop."""
        try:
            while not stop.is_set():
                await self._handover.look()
                with suppress(TimeoutError):
                    await asyncio.wait_for(stop.wait(), LOOK_SECONDS)
            loop = asyncio.get_running_loop()
            deadline = loop.time() + _TAKING_SECONDS
            await self._handover.look()
            while self._handover.has_untaken and not self.error and loop.time() < deadline:
                await asyncio.sleep(LOOK_SECONDS / 10)
                await self._handover.look()
        except OSError as error:
            self._lose(error)

    async def drain(self) -> bool:
        """For as long as the reader goes on reading. Returns whether every line's answer was written."""
        await self._output.drain()
        return self._last_verdict_end <= self._output.written

    def _lose(self, error: OSError) -> None:
        self.error = self.error or error
        self._on_error()
