"""Named `rbfoundry` processes on this machine, and the levers that faults pull. Knows nothing of roles."""

import asyncio
import contextlib
import os
import resource
import signal
import socket
import subprocess
import sys
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from random import Random
from typing import IO, Any

import psutil

from rbfoundry.chaos.conditions import set_conditions
from rbfoundry.chaos.disks import Disk
from rbfoundry.chaos.images import ImageDisk
from rbfoundry.chaos.network import LOOPBACK, Network, holder_of
from rbfoundry.net.layout import Address

ROOM_LEFT = (0, 0, 1 << 20, 32 << 20)


class Processes:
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
        self._cleanup = cleanup
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    def log(self, name: str) -> Path:
        return self.folder / "logs" / f"{name}.log"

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
        for process in processes:
            _signal(process, signal.SIGSTOP)
        for process in processes:
            if process.returncode is None:
                os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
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

    @contextlib.contextmanager
    def without_room(self, names: Sequence[str], random: Random) -> Iterator[None]:
        """An image is filled, or nearly. Elsewhere every write to a file fails, even to the process's log."""
        with contextlib.ExitStack() as undo:
            for name in names:
                if isinstance(disk := self.disks[name], ImageDisk):
                    undo.enter_context(disk.full(random.choice(ROOM_LEFT)))
            if not self.images:
                self._limit_files(names, 0)
                undo.callback(self._limit_files, names, resource.getrlimit(resource.RLIMIT_FSIZE)[0])
            yield

    def _limit_files(self, names: Sequence[str], size: int) -> None:
        limits = size, resource.getrlimit(resource.RLIMIT_FSIZE)[1]
        with self.paused(names):
            for name in names:
                for process in self._family(name):
                    with contextlib.suppress(ProcessLookupError):
                        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, limits)

    async def caller_at(self, names: Iterable[str], port: int) -> str:
        """Which of them has a connection from this port. It is nobody's if its process has just died."""
        groups = {self._processes[name].pid: name for name in names if name in self._processes}
        return await asyncio.to_thread(holder_of, port, groups)

    def _family(self, name: str) -> list[psutil.Process]:
        if name in self._processes and not self.crashed([name]):
            with contextlib.suppress(psutil.Error):
                parent = psutil.Process(self._processes[name].pid)
                return [parent, *parent.children(recursive=True)]
        return []

    async def copy_disks(self, names: Sequence[str]) -> None:
        """Keep each disk as a crash would leave it now."""
        with self.paused(names):
            for name in names:
                await asyncio.to_thread(self.disks[name].keep_copy)

    def crashed(self, names: Iterable[str]) -> list[str]:
        """Those that have ended without being killed."""
        return [
            name for name in names if name in self._processes and self._processes[name].poll() is not None
        ]

    def _launch(
        self, name: str, command: Sequence[str], output: IO[bytes] | None = None
    ) -> subprocess.Popen[bytes]:
        """A process with an `output` of its own also gets a pipe for its input."""
        disk = self.disks[name]
        with self.log(name).open("ab") as log:
            self._processes[name] = subprocess.Popen(
                [sys.executable, "-m", "rbfoundry.chaos.launch", disk.notes, disk.conditions, *command],
                stdin=subprocess.PIPE if output else subprocess.DEVNULL,
                stdout=output or log,
                stderr=log,
                bufsize=0,
                process_group=0,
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
