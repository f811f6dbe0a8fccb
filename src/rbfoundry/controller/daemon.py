"""A controller as a process: broadcasts come from standard input, and events go to standard output.

Threads do the reading and writing, so a program that is slow on either pipe never holds up the group.
"""

import asyncio
import base64
import binascii
import os
import signal
import sys
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures import CancelledError
from contextlib import suppress
from queue import SimpleQueue
from typing import Any

import msgspec

from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.config import MAX_PAYLOAD
from rbfoundry.controller.controller import Controller, ControllerStopped
from rbfoundry.controller.events import Event, Missed
from rbfoundry.controller.group import Group, Keys
from rbfoundry.core.errors import InputError

Load = Callable[[], tuple[Bundle, Group, Keys]]

_MAX_LINE_BYTES = 2 * MAX_PAYLOAD
_READ_BYTES = 64 << 10
_UNWRITTEN_BYTES = 1 << 20  # past this, input and deliveries wait for the reader
_HEALTH_SECONDS = 0.25
_DRAIN_SECONDS = 2.0


class Daemon:
    """A payload that starts with `urgent` takes the urgent lane."""

    def __init__(
        self,
        controller: Controller,
        load: Load,
        *,
        after: int | None,
        binary: bool,
        urgent: bytes | None = None,
    ) -> None:
        self._urgent = urgent
        controller.on_confirmed = lambda confirmed: self._emit({"event": "confirmed", "id": confirmed})
        self._controller, self._load, self._after, self._binary = controller, load, after, binary
        self._lines: list[bytes] = []
        self._unwritten = 0
        self._output: SimpleQueue[tuple[bytes, int]] = SimpleQueue()
        self._written, self._stop, self._reload = asyncio.Event(), asyncio.Event(), asyncio.Event()
        self._line_number = self._position = 0
        self._output_error: str | None = None

    async def run(self) -> None:
        """Until SIGTERM or SIGINT. Raises ControllerStopped if the node fails, or its output does."""
        self._loop = asyncio.get_running_loop()
        for number in (signal.SIGTERM, signal.SIGINT):
            self._loop.add_signal_handler(number, self._stop.set)
        self._loop.add_signal_handler(signal.SIGHUP, self._reload.set)
        async with self._controller:
            jobs: list[Coroutine[Any, Any, object]] = [self._deliver(), self._watch(), self._reconfigure()]
            tasks = [asyncio.create_task(job) for job in (*jobs, self._stop.wait())]
            for pump in (self._read_input, self._write_output):
                threading.Thread(target=pump, daemon=True).start()
            done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            for task in tasks:
                task.cancel()
            await self._flush()
        await self._flush()  # closing saves the last broadcasts, which are then reported as accepted
        for task in done:
            task.result()
        if self._output_error is not None:
            raise ControllerStopped(
                f"the controller stopped, as its output cannot be written: {self._output_error}"
            )

    async def _flush(self) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(_DRAIN_SECONDS):
                await asyncio.sleep(0)
                await self._drain(0)

    def _emit(self, event: object) -> None:
        if not self._lines:
            self._loop.call_soon(self._hand_over)
        self._lines.append(msgspec.json.encode(event) + b"\n")
        self._unwritten += len(self._lines[-1])

    def _hand_over(self) -> None:
        self._output.put((b"".join(self._lines), self._position))
        self._lines.clear()

    async def _drain(self, limit: int = _UNWRITTEN_BYTES) -> None:
        while self._unwritten > limit:
            self._written.clear()
            await self._written.wait()

    def _on_written(self, size: int, position: int) -> None:
        self._controller.handled(position)
        self._unwritten -= size
        self._written.set()

    def _write_output(self) -> None:
        with suppress(RuntimeError):  # the loop has closed
            while True:
                data, position = self._output.get()
                try:
                    rest = memoryview(data)
                    while rest:
                        rest = rest[os.write(sys.stdout.fileno(), rest) :]
                except OSError as error:
                    self._output_error = error.strerror
                    self._loop.call_soon_threadsafe(self._stop.set)
                    position = 0
                self._loop.call_soon_threadsafe(self._on_written, len(data), position)

    def _read_input(self) -> None:
        """The node goes on running when its input ends: the others still need it."""
        rest = b""
        with suppress(OSError, RuntimeError, CancelledError):
            while data := os.read(0, _READ_BYTES):
                *lines, rest = (rest + data).split(b"\n")
                rest = rest[:_MAX_LINE_BYTES]  # still too long to be accepted
                asyncio.run_coroutine_threadsafe(self._broadcast(lines), self._loop).result()
            if rest:
                asyncio.run_coroutine_threadsafe(self._broadcast([rest]), self._loop).result()

    async def _broadcast(self, lines: list[bytes]) -> None:
        for line in lines:
            await self._drain()
            self._line_number += 1
            try:
                payload = self._payload(line.removesuffix(b"\r"))
                urgent = self._urgent is not None and payload.startswith(self._urgent)
                saved = await self._controller.submit(payload, urgent=urgent)
            except InputError as error:
                self._emit({"event": "refused", "line": self._line_number, "error": str(error)})
            else:
                saved.add_done_callback(self._acceptance(self._line_number))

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
                self._emit({"event": "accepted", "line": line, "id": saved.result()})

        return report

    async def _deliver(self) -> None:
        async for event in self._controller.deliveries(self._after, confirm=False):
            self._position = event.position
            self._emit(self._printable(event))
            await self._drain()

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
            state = health.epoch, health.faults_left, health.members, health.alarms, health.warnings
            if shown != state:
                shown = state
                self._emit(health)
                await self._drain()
            await asyncio.sleep(_HEALTH_SECONDS)

    async def _reconfigure(self) -> None:
        while True:
            await self._reload.wait()
            self._reload.clear()
            try:
                await self._controller.reconfigure(*await asyncio.to_thread(self._load))
            except InputError as error:
                self._controller.alarm(f"the new configuration is refused, and the old one runs on: {error}")
