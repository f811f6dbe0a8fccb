"""Runs one controller of a group that spans machines, gives it lines, and records both pipes.

Strikes no fault and judges nothing. When its machine is struck it dies with the controller, and the next
start goes on with the same history.
"""

import asyncio
import contextlib
import signal
import sys
import time
from asyncio.subprocess import PIPE
from collections.abc import Sequence
from pathlib import Path

from rbfoundry.chaos.controllers import program as programs
from rbfoundry.chaos.controllers.program import Program
from rbfoundry.chaos.history import (
    DiskState,
    Event,
    GroupSettled,
    History,
    NodeInput,
    Recorder,
    Stuck,
)
from rbfoundry.chaos.record import Load

LAST = "/last/"
"""Marks each member's final line. Origins keep their order, so whoever has every final line has all."""
LINGER_SECONDS = 5.0
"""It serves the others a little longer, and would see a stray delivery."""
_LONGEST_LINE = 8 << 20


async def record_member(
    file: Path, name: str, lies: bool, honest: int, arguments: Sequence[str], disk: DiskState, load: Load
) -> None:
    """`arguments` are those of `rbfoundry node`. SIGHUP is passed on, and SIGTERM ends the load."""
    program = Program(name, keeps_position=True, lies=lies)
    for event in History.read([file]).events if disk != "new" else ():
        program.note(event)
    with contextlib.closing(Recorder(file, load.seed, resume=disk != "new")) as history:
        await _Member(program, history, honest, load).run(arguments, disk)


class _Member:
    def __init__(self, program: Program, history: Recorder, honest: int, load: Load) -> None:
        self._program, self._history, self._honest, self._load = program, history, honest, load
        self._stop = asyncio.Event()

    async def run(self, arguments: Sequence[str], disk: DiskState) -> None:
        start = self._program.next_start(disk)
        self._add(start)
        command = ["-m", "rbfoundry", *programs.start_command(start), *arguments]
        node = await asyncio.create_subprocess_exec(
            sys.executable, *command, stdin=PIPE, stdout=PIPE, limit=_LONGEST_LINE
        )
        if node.stdin is None or node.stdout is None:
            raise OSError("the controller has no pipes")
        loop = asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGTERM, self._stop.set)
        loop.add_signal_handler(signal.SIGHUP, node.send_signal, signal.SIGHUP)
        tasks = loop.create_task(self._listen(node.stdout)), loop.create_task(self._feed(node.stdin))
        try:
            ended, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            ended.pop().result()
        finally:
            for task in tasks:
                task.cancel()
            with contextlib.suppress(ProcessLookupError):
                node.kill()
            await node.wait()

    async def _listen(self, output: asyncio.StreamReader) -> None:
        while (line := await output.readline()).endswith(b"\n"):
            self._add(programs.read_output(self._program.name, line))
        await asyncio.sleep(programs.QUIET_SECONDS)  # A machine's processes do not all die in one instant.
        self._stuck("ended without being killed")

    async def _feed(self, pipe: asyncio.StreamWriter) -> None:
        program = self._program
        while not self._stop.is_set():
            if given := program.next_input(self._load.rate):
                self._give(given, pipe)
            await asyncio.sleep(max(programs.TICK_SECONDS, 1 / self._load.rate))
        if program.lies:
            self._add(GroupSettled())
            return
        self._give(NodeInput(program.name, [f"{program.name}{LAST}{program.given}"]), pipe)
        deadline = time.monotonic() + self._load.patience
        while len({text.partition(LAST)[0] for text in program.got if LAST in text}) < self._honest:
            if time.monotonic() > deadline:
                self._stuck(f"lacked a member's last line after {self._load.patience} s")
                break
            await asyncio.sleep(0.2)
        await asyncio.sleep(LINGER_SECONDS)
        self._add(GroupSettled())

    def _give(self, given: NodeInput, pipe: asyncio.StreamWriter) -> None:
        """Recorded first, so that no line is delivered that the history lacks."""
        self._add(given)
        if not pipe.is_closing():
            pipe.write(programs.as_bytes(given))

    def _stuck(self, problem: str) -> None:
        self._add(Stuck(time.monotonic(), f"{self._program.name} {problem}"))

    def _add(self, event: Event) -> None:
        self._history.add(event)
        self._program.note(event)
