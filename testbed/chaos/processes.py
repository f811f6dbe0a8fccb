"""Named `rbfoundry` processes on this machine, and the levers that faults pull. Knows nothing of roles."""

import abc
import asyncio
import contextlib
import os
import resource
import signal
import socket
import subprocess
import sys
from collections.abc import AsyncIterator, Iterable, Iterator, Sequence
from pathlib import Path
from random import Random
from typing import IO, Any, cast

import psutil

from rbfoundry.net.layout import Address
from testbed.chaos import with_testbed
from testbed.chaos.conditions import set_conditions
from testbed.chaos.disks import Disk
from testbed.chaos.images import ImageDisk
from testbed.chaos.network import LOOPBACK, Network, holder_of

ROOM_LEFT = (0, 0, 1 << 20, 32 << 20)
CLOCK_JUMPS = (-86_400, -30, 30, 86_400)


class NotRecovering(Exception):
    """A cluster or a group stays down, though it is owed a recovery."""


class Processes(abc.ABC):
    """Each has a log and a disk under `folder`. With `images`, each disk is a file system of its own."""

    def __init__(
        self, folder: Path, names: Iterable[str], cleanup: contextlib.ExitStack, images: bool
    ) -> None:
        for part in ("logs", "data"):
            (folder / part).mkdir(exist_ok=True)
        self.folder = folder
        self.network = Network()
        cleanup.callback(self.network.close)
        self.disks = {
            name: ImageDisk(folder / "data" / name, cleanup) if images else Disk(folder / "data" / name)
            for name in names
        }
        self.images = images
        self.defects: dict[str, str] = {}
        """What each process is to have at its next start."""
        self._cleanup = cleanup
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    def log(self, name: str) -> Path:
        return self.folder / "logs" / f"{name}.log"

    def start(self, names: Iterable[str]) -> None:
        for name in names:
            if name not in self._processes:
                self._start(name)

    @abc.abstractmethod
    def _start(self, name: str) -> None: ...

    @contextlib.asynccontextmanager
    async def suffering(self, fault: str, victims: Sequence[str], random: Random) -> AsyncIterator[None]:
        """Strike a fault that any process can have, and heal it on leaving."""
        async with contextlib.AsyncExitStack() as undo:
            if fault == "pause":
                undo.enter_context(self.paused(victims))
            elif fault.startswith("cut off"):
                kind = victims[0].partition("-")[0] if fault.endswith("its kind") else ""
                others = [name for name in self.disks if name not in victims and name.startswith(kind)]
                sides = random.sample([victims, others], 2)
                await undo.enter_async_context(self.network.cut(*sides, one_way=fault.endswith("one way")))
            elif fault == "clock jump":
                undo.enter_context(self.under(victims, clock_ahead=random.choice(CLOCK_JUMPS)))
            elif fault == "full disk" and self.images:
                for disk in map(self.disks.get, victims):
                    undo.enter_context(cast(ImageDisk, disk).full(random.choice(ROOM_LEFT)))
            elif fault == "full disk":  # Every write to a file fails, even to the process's log.
                self._limit_files(victims, 0)
                undo.callback(self._limit_files, victims, resource.getrlimit(resource.RLIMIT_FSIZE)[0])
            else:
                await self.stop(fault, victims, random)
                undo.callback(self.start, victims)
            yield

    async def stop(self, fault: str, victims: Sequence[str], random: Random) -> None:
        """Strike a fault that ends processes, and may harm their disks."""
        await self.kill(victims, signal.SIGTERM if fault == "stop" else signal.SIGKILL)
        for name in victims:
            self.disks[name].suffer(fault, random)

    async def kill(self, names: Iterable[str], how: signal.Signals = signal.SIGKILL) -> None:
        """Signal them all before waiting for any, so that they go together."""
        ending = [self._processes.pop(name) for name in names if name in self._processes]
        for process in ending:
            _signal(process, how)
            _signal(process, signal.SIGCONT)
        for process in ending:
            await asyncio.to_thread(process.wait)

    @contextlib.contextmanager
    def paused(self, names: Iterable[str]) -> Iterator[None]:
        processes = [self._processes[name] for name in names if name in self._processes]
        # A process that is spawning another cannot stop until that has started, so its group goes second.
        for process in processes:
            if process.returncode is None:
                os.kill(process.pid, signal.SIGSTOP)
        for process in processes:
            if process.returncode is None:
                os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            _signal(process, signal.SIGSTOP)
        try:
            yield
        finally:
            for process in processes:
                _signal(process, signal.SIGCONT)

    @contextlib.contextmanager
    def under(self, names: Sequence[str], **conditions: Any) -> Iterator[None]:
        for name in names:
            set_conditions(self.disks[name].conditions, **conditions)
        try:
            yield
        finally:
            for name in names:
                set_conditions(self.disks[name].conditions)

    def _limit_files(self, names: Sequence[str], size: int) -> None:
        limits = size, resource.getrlimit(resource.RLIMIT_FSIZE)[1]
        with self.paused(names):
            for pid in self._groups(names):
                with contextlib.suppress(psutil.Error):
                    for process in (parent := psutil.Process(pid), *parent.children(recursive=True)):
                        with contextlib.suppress(ProcessLookupError):
                            resource.prlimit(process.pid, resource.RLIMIT_FSIZE, limits)

    async def caller_at(self, names: Iterable[str], port: int) -> str:
        """Which of them has a connection from this port. It is nobody's if its process has just died."""
        return await asyncio.to_thread(holder_of, port, self._groups(names))

    def _groups(self, names: Iterable[str]) -> dict[int, str]:
        """Each that runs leads a process group."""
        return {self._processes[name].pid: name for name in names if name in self._processes}

    async def copy_disks(self, names: Sequence[str]) -> None:
        """Keep each disk as a crash would leave it now."""
        with self.paused(names):
            for name in names:
                await asyncio.to_thread(self.disks[name].keep_copy)

    def require_running(self) -> None:
        if crashed := [name for name, process in self._processes.items() if process.poll() is not None]:
            for name in crashed:
                del self._processes[name]
            raise NotRecovering(f"{', '.join(crashed)} ended without being killed: see its log")

    def _launch(
        self, name: str, command: Sequence[str], output: IO[bytes] | None = None
    ) -> subprocess.Popen[bytes]:
        """A process with an `output` of its own also gets a pipe for its input."""
        disk = self.disks[name]
        rigged = disk.notes, disk.conditions, self.defects.get(name, "")
        with self.log(name).open("ab") as log:
            self._processes[name] = subprocess.Popen(
                [sys.executable, "-m", "testbed.chaos.conditions", *rigged, *command],
                stdin=subprocess.PIPE if output else subprocess.DEVNULL,
                stdout=output or log,
                stderr=log,
                bufsize=0,
                process_group=0,
                env=with_testbed(),
            )
        return self._processes[name]

    def _reserve(self) -> Address:
        """A port that a process can listen on, and that no other program is given while it is down."""
        holder = self._cleanup.enter_context(socket.socket())
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind((LOOPBACK, 0))
        return Address.of(holder)


def _signal(process: subprocess.Popen[bytes], how: signal.Signals) -> None:
    if process.returncode is None:  # Once it has been waited for, its number may be another's.
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, how)
