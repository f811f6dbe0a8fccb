"""Takes the template through one small run, with the nodes as its own tasks.

Python rewrites a function's bytecode, and fills its caches, during the first calls. Done here once, that is
inherited by every node that is forked later, which saves 3 to 7% of each run.
"""

import asyncio
import gc
import shutil
import socket
from contextlib import suppress
from pathlib import Path
from signal import Signals

import uvloop

from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.live.actor import act
from rbfoundry.live.forker import Forker
from rbfoundry.live.host import LocalHost
from rbfoundry.live.run import run_live_async

_PROTOCOL = "protocol rehearsal\non broadcast: send A to all\non A from 1 of all: send A to others, deliver\n"
_MODEL = Model.parse(9, "crash:0")  # What a node calls once is rewritten after eight calls. None may die.
_SECONDS = 10


class _Tasks(Forker):
    def __init__(self) -> None:
        self.ended = False
        self._nodes: dict[Path, asyncio.Task[None]] = {}

    def start_node(self, folder: Path, control: socket.socket, listening: socket.socket) -> None:
        line = control.dup()

        def hang_up(_: object) -> None:
            with line, suppress(OSError):
                line.shutdown(socket.SHUT_WR)

        self._nodes[folder] = asyncio.create_task(act(folder, control.dup(), listening.dup()))
        self._nodes[folder].add_done_callback(hang_up)

    def signal(self, folder: Path, number: Signals) -> None:
        if number == Signals.SIGKILL:
            self._nodes[folder].cancel()

    async def close(self) -> None:
        pass


class _Host(LocalHost):
    def forker(self) -> Forker:
        self._forker = self._forker or _Tasks()
        return self._forker


async def _run(folder: Path) -> str:
    hosts = [_Host(folder / "nodes")]
    result = await run_live_async(
        _PROTOCOL, _MODEL, folder=folder, hosts=hosts, proven=True, seconds=_SECONDS
    )
    return result.outcome


def rehearse(folder: str) -> str:
    """Returns the outcome. A failure costs only speed.

    It deletes `folder` afterwards, with whatever a template that was killed in its rehearsal has left there.
    """
    try:
        return uvloop.run(_run(Path(folder)))
    except (OSError, InputError):
        return "unfinished"
    finally:
        shutil.rmtree(folder, ignore_errors=True)
        gc.collect()
