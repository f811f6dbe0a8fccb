"""A group of real controllers, and the programs that give them lines and read their events."""

import asyncio
import contextlib
import itertools
import os
import signal
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import IO

import msgspec
from msgspec.structs import replace

from rbfoundry.chaos.controllers.program import TICK_SECONDS, Program, as_bytes, read_output, start_command
from rbfoundry.chaos.history import DiskState, Event, Recorder
from rbfoundry.chaos.processes import Processes
from rbfoundry.controller.group import Member, make_group
from rbfoundry.core.model import Model


@dataclass(slots=True)
class _Pipes:
    input: IO[bytes] | None
    output: IO[bytes]
    unread: bytes = b""


class Group(Processes):
    def __init__(
        self,
        folder: Path,
        protocol: Path,
        model: Model,
        history: Recorder,
        cleanup: contextlib.ExitStack,
        images: bool,
        history_mib: int,
    ) -> None:
        self.names = [f"node-{number + 1}" for number in range(model.n)]
        super().__init__(folder, self.names, cleanup, images)
        self.programs = {name: Program(name, index % 2 == 0) for index, name in enumerate(self.names)}
        self.next_disks: dict[str, DiskState] = dict.fromkeys(self.names, "new")
        self.epoch, self.history_mib = 0, history_mib
        self.lying_options: list[str] = []
        self._protocol, self._model, self._history = protocol, model, history
        self._addresses = {name: self._reserve() for name in self.names}
        self._rosters: dict[str, tuple[Member, ...]] = {}
        self._pipes: dict[str, _Pipes] = {}
        (folder / "keys").mkdir()

    @property
    def honest(self) -> list[str]:
        return [name for name in self.names if not self.programs[name].lies]

    async def wire(self) -> None:
        for name in self.names:
            links = [await self.network.link(name, to, address) for to, address in self._addresses.items()]
            self._rosters[name] = tuple(map(Member, self.names, map(str, links)))

    def make_epoch(self) -> None:
        """Write each member's files. A running one reads them when it is told to `reload`."""
        self.epoch += 1
        group, keys = make_group("chaos", self._rosters[self.names[0]], [self._model.fault], epoch=self.epoch)
        for own in keys:
            roster = replace(group, members=self._rosters[own.member])
            for path, content in zip(self._files(own.member), (roster, own), strict=True):
                path.write_bytes(msgspec.json.encode(content))

    def reload(self, name: str) -> None:
        self._processes[name].send_signal(signal.SIGHUP)

    def start(self, names: Iterable[str]) -> None:
        for name in names:
            if name not in self._processes:
                self._start(name)

    def _start(self, name: str) -> None:
        self._read(name)
        start = self.programs[name].next_start(self.next_disks.pop(name, "kept"))
        self._add(name, start)
        group, keys = self._files(name)
        command = [*start_command(start), str(self._protocol), str(group), f"--keys={keys}"]
        command += self.lying_options if start.lies else [f"--history={self.history_mib}"]
        command += [f"--data={self.disks[name].folder}", f"--listen={self._addresses[name]}"]
        path = self.log(name).with_suffix(".out")
        with path.open("wb") as output:
            pipe = self._launch(name, command, output).stdin
        if pipe is not None:
            os.set_blocking(self._cleanup.enter_context(pipe).fileno(), False)
        self._pipes[name] = _Pipes(pipe, self._cleanup.enter_context(path.open("rb")))

    async def feed(self, rate: float) -> None:
        """Half of the broadcasts come from the first member."""
        turns = [turn for other in self.names[1:] for turn in (self.names[0], other)]
        for name in itertools.cycle(turns):
            pipe, given = self._pipes[name].input, self.programs[name].next_input(rate)
            with contextlib.suppress(BrokenPipeError):
                if pipe and given and pipe.write(as_bytes(given)):
                    self._add(name, given)
            await asyncio.sleep(TICK_SECONDS)

    async def listen(self) -> None:
        while True:
            for name in self.names:
                self._read(name)
            await asyncio.sleep(TICK_SECONDS)

    def _read(self, name: str) -> None:
        if pipes := self._pipes.get(name):
            *lines, pipes.unread = (pipes.unread + pipes.output.read()).split(b"\n")
            for line in lines:
                self._add(name, read_output(name, line))

    def _add(self, name: str, event: Event) -> None:
        self._history.add(event)
        self.programs[name].note(event)

    def _files(self, name: str) -> tuple[Path, Path]:
        return self.folder / "keys" / f"{name}.json", self.folder / "keys" / f"{name}.keys"
