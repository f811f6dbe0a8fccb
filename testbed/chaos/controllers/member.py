"""Runs one controller of a group that spans machines, gives it lines, and records both pipes.

Strikes no fault and judges nothing. When its machine is struck it dies with the controller, and the next
start goes on with the same history.
"""

import contextlib
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from testbed.chaos.controllers.program import QUIET_SECONDS, TICK_SECONDS, Program
from testbed.chaos.history import DiskState, GroupSettled, History, Recorder, Stuck
from testbed.chaos.processes import NotRecovering
from testbed.chaos.record import Load

LAST = "/last/"
"""Marks each member's final line. Origins keep their order, so whoever has every final line has all."""
LINGER_SECONDS = 5.0
"""It serves the others a little longer, and would see a stray delivery."""


def record_member(
    file: Path, name: str, lies: bool, honest: int, arguments: Sequence[str], disk: DiskState, load: Load
) -> None:
    """`arguments` are those of `rbfoundry node`. SIGHUP is passed on, and SIGTERM ends the load."""
    earlier = History.read([file]).events if disk != "new" else ()
    with contextlib.closing(Recorder(file, load.seed, resume=disk != "new")) as history:
        program = Program(name, history, file.with_name(f"{file.name}.out"), keeps_position=True, lies=lies)
        for event in earlier:
            program.note(event)
        command = [sys.executable, "-m", "testbed" if lies else "rbfoundry", *program.begin(disk), *arguments]
        with (
            program.output.open("ab") as output,
            subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output, bufsize=0) as node,
        ):
            program.pipe = node.stdin
            try:
                _attend(program, node, honest, load)
                history.add(GroupSettled())
            except NotRecovering as error:
                history.add(Stuck(f"{name} {error}"))
            finally:
                node.kill()
                program.output.unlink()


def _attend(program: Program, node: subprocess.Popen[bytes], honest: int, load: Load) -> None:
    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    signal.signal(signal.SIGHUP, lambda *_: node.send_signal(signal.SIGHUP))

    def listen(seconds: float, until: Callable[[], bool] = lambda: False) -> bool:
        deadline = time.monotonic() + seconds
        while not (holds := until()) and time.monotonic() < deadline:
            time.sleep(TICK_SECONDS)
            program.listen()
            if node.poll() is not None:
                time.sleep(QUIET_SECONDS)  # A machine's processes do not all die in one instant.
                raise NotRecovering("ended without being killed")
        return holds

    def has_all() -> bool:
        return len({text.partition(LAST)[0] for text in program.got if LAST in text}) >= honest

    while not stop.is_set():
        program.feed(load.rate)
        listen(1 / load.rate)
    if not program.lies:
        program.give([f"{program.name}{LAST}{program.given}"])
        if not listen(load.patience, has_all):
            program.history.add(Stuck(f"{program.name} lacked a member's last line after {load.patience} s"))
        listen(LINGER_SECONDS)
