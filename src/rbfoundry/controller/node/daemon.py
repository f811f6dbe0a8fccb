"""A controller as a process, with its signals, its pipes, its Unix socket and its metrics.

Threads read and write the pipes, so a program that is slow on any of them never holds up the group.
"""

import asyncio
import ctypes
import signal
from collections.abc import Callable, Coroutine
from contextlib import AsyncExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.config import DEFAULT_READER
from rbfoundry.controller.controller import Controller, ControllerStopped, Removed, listen
from rbfoundry.controller.group import Group, Keys, record_closing
from rbfoundry.controller.node.feed import Marks
from rbfoundry.controller.node.intake import Intake
from rbfoundry.controller.node.listener import Listener
from rbfoundry.controller.node.output import Output
from rbfoundry.controller.node.printer import Printer
from rbfoundry.controller.node.stream import bound
from rbfoundry.core.errors import InputError
from rbfoundry.system.durable import make_folder

Load = Callable[[], tuple[Bundle, Group, Keys]]

_UNWRITTEN_ALARM_BYTES = 64 << 10  # later ones are only in `health`
_FILE_LOOK_SECONDS = 0.5
_M_ARENA_MAX = -8
_SIGNALS = signal.SIGTERM, signal.SIGINT, signal.SIGHUP


@dataclass(frozen=True, kw_only=True)
class Options:
    """Those of `rbfoundry node`."""

    pipes: bool = True
    reads_input: bool = False
    after: int | None = None
    binary: bool = False
    confirm: bool = False
    marks: Marks = Marks()  # noqa: RUF009 - it is a tuple
    socket: Path | None = None
    metrics: str | None = None
    metrics_token: bytes = b""


def _make_data_folder(folder: Path) -> None:
    try:
        make_folder(folder, secret=True)
    except OSError as error:
        raise InputError(f"cannot make {folder}: {error.strerror}") from None


class Daemon:
    def __init__(self, load: Load, group_file: Path, options: Options) -> None:
        if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
            mallopt(_M_ARENA_MAX, 1)  # or each thread keeps the memory of its largest payloads
        self._load, self._group_file, self._options = load, group_file, options
        self._stop, self._reload = asyncio.Event(), asyncio.Event()
        self._errors = Output(2, is_log=True)

    def tell_operator(self, text: str) -> None:
        """A line on standard error."""
        if self._errors.given - self._errors.written < _UNWRITTEN_ALARM_BYTES:
            self._errors.write(f"{text}\n".encode(errors="replace"))

    async def finish(self) -> None:
        """The process is about to exit, so a further signal could only take its exit code away."""
        for number in _SIGNALS:
            signal.signal(number, signal.SIG_IGN)
        await self._errors.drain()

    async def run(self, controller: Controller) -> None:
        """Until SIGTERM or SIGINT. Raises ControllerStopped if the node fails, or its output does."""
        loop, options = asyncio.get_running_loop(), self._options

        def on_signal(number: int, _: object) -> None:
            loop.call_soon_threadsafe((self._reload if number == signal.SIGHUP else self._stop).set)

        for number in _SIGNALS:  # A loop's own handlers go back to the default when it closes.
            signal.signal(number, on_signal)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGHUP])  # the entry point has held it back
        controller.required_position = options.after
        listener = Listener(controller, options.marks, [DEFAULT_READER] if options.pipes else [])
        printer = Printer(controller, self._stop.set, binary=options.binary)
        intake = Intake(controller, printer, options.marks, binary=options.binary, confirm=options.confirm)
        removal: Removed | None = None
        try:
            async with AsyncExitStack() as services:
                # A start that cannot listen must leave the folder as it was, or it would be no first start.
                if options.socket and options.socket.absolute().parent == controller.folder:
                    _make_data_folder(controller.folder)
                local = options.socket and services.enter_context(bound(options.socket))
                port = None if options.metrics is None else services.enter_context(listen(options.metrics))
                await services.enter_async_context(controller)
                if port:
                    from rbfoundry.controller.node.metrics import serve_metrics  # It loads an HTTP stack.

                    services.callback(serve_metrics(controller, port, options.metrics_token).close)
                if local:
                    await services.enter_async_context(listener.serving(local))
                await self._serve(controller, listener, printer, intake)
            intake.finish()
        except Removed as error:
            intake.finish()
            removal = error
        finally:  # Closing the controller has answered the last broadcasts.
            await listener.part()
            has_answered = await printer.drain()
        if removal and has_answered:
            raise removal
        if printer.error is not None:
            raise ControllerStopped(
                f"the controller stopped, as its output cannot be written: {printer.error.strerror}"
            )
        if not has_answered:
            raise ControllerStopped("the reader took no more output, so some lines got no answer")

    async def _serve(
        self, controller: Controller, listener: Listener, printer: Printer, intake: Intake
    ) -> None:
        options = self._options
        jobs: list[Coroutine[Any, Any, object]] = [self._stop.wait(), self._reconfigure(controller)]
        jobs += self._watch(controller, listener), self._record_closings(controller)
        async with AsyncExitStack() as pipes:
            if options.pipes:
                printer.start()
                following = asyncio.create_task(printer.follow_reader(self._stop))
                pipes.push_async_callback(asyncio.wait_for, following, None)
                pipes.callback(intake.close)
                intake.start(reads=options.reads_input)
                jobs += printer.print_events(options.after), printer.print_health()
            tasks = [asyncio.create_task(job) for job in jobs]
            done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            for task in tasks:
                task.cancel()
            self._stop.set()
        for task in done:
            task.result()

    async def _watch(self, controller: Controller, listener: Listener) -> None:
        try:
            await controller.ended()
        except Removed:
            await listener.finish_reading()
            if self._options.pipes:
                await self._stop.wait()  # The printer raises it too, after the last event.
            raise

    async def _reconfigure(self, controller: Controller) -> None:
        while await self._reload.wait():
            self._reload.clear()
            try:
                await controller.reconfigure(*await asyncio.to_thread(self._load))
            except InputError as error:
                controller.alarm(f"the new configuration is refused, and the old one runs on: {error}")

    async def _record_closings(self, controller: Controller) -> None:
        """The group file outlasts a lost data folder, and the operator makes the next epoch's from it.

        The operator may copy another over it at any time and with no signal, so the node looks at it.
        """
        path, recorded = self._group_file, None
        while True:
            await asyncio.sleep(_FILE_LOOK_SECONDS)
            with suppress(OSError, InputError):  # It may be half copied.
                file = path.stat()
                if recorded != (state := (file.st_ino, file.st_ctime_ns, controller.machine.closed)):
                    try:
                        await asyncio.to_thread(record_closing, path, controller.drained)
                    except OSError as error:
                        controller.alarm(f"cannot record the last closing in {path}: {error.strerror}")
                    recorded = state
