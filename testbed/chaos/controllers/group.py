"""A group of real controllers, and the programs that give them lines and read their events."""

import asyncio
import contextlib
import itertools
import signal
import tempfile
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from rbfoundry.controller.bundle import Bundle, Proof, save_bundle
from rbfoundry.controller.certificates.closing import Drained, closed_before
from rbfoundry.controller.group import Group as Files
from rbfoundry.controller.group import Member, make_group
from rbfoundry.controller.keys import public_key
from rbfoundry.controller.streams.epochs import Epoch
from rbfoundry.system.durable import write_file
from testbed.chaos.controllers.program import TICK_SECONDS, Program
from testbed.chaos.controllers.subjects import Plans, Subject
from testbed.chaos.history import DiskState, Recorder
from testbed.chaos.processes import NotRecovering, Processes

_RELAY = "protocol relay\non broadcast: send M to all\non M from all: send M to all, deliver\n"
_REMOVED = 3  # the exit code of `rbfoundry node`


class Group(Processes):
    def __init__(
        self,
        folder: Path,
        subject: Subject,
        history: Recorder,
        cleanup: contextlib.ExitStack,
        images: bool,
        share_mib: int,
    ) -> None:
        self.names, self.members = subject.names, subject.names[:-1]
        super().__init__(folder, self.names, cleanup, images)
        self.programs = {
            name: Program(name, history, self.log(name).with_suffix(".out"), keeps_position=index % 2 == 0)
            for index, name in enumerate(self.names)
        }
        self.next_disks: dict[str, DiskState] = dict.fromkeys(self.names, "new")
        self.epoch, self._share_mib, self.history_mib = 0, share_mib, share_mib * (subject.most_liars + 2)
        self._last: Files | None = None
        self.lying_options: list[str] = []
        self._subject = subject
        self._foundry = Ed25519PrivateKey.generate() if isinstance(subject, Plans) else None
        self._addresses = {name: self._reserve() for name in self.names}
        self._signed = [Member(name, str(self._reserve())) for name in self.names]
        """Nothing listens at these. Each member's own file names its relays, so every link can be cut.

        It names none where the network has no link.
        """
        self._rosters: dict[str, dict[str, Member]] = {}
        (folder / "keys").mkdir()
        self.sockets = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        """A socket's path must be short."""

    @property
    def honest(self) -> list[str]:
        return [name for name in self.members if not self.programs[name].lies]

    async def wire(self) -> None:
        for name in self.names:
            links = [await self.network.link(name, to, address) for to, address in self._addresses.items()]
            self._rosters[name] = {
                to: Member(to, str(link)) for to, link in zip(self.names, links, strict=True)
            }

    def make_epoch(self, without: str | None = None, *, close: bool = False) -> None:
        """Write each member's files. A running one reads them when it is told to `reload`.

        `without` a member, the rest run another protocol, under a model with at most one crash. Each
        member proves its protocol itself, except in a group with plans, which gets signed bundles.
        """
        self.epoch += 1
        names, faults = set(self.members) - {without}, self._subject.faults
        bundle, network = self._subject.files(self.members)
        if without:
            faults = (f"crash:{min(len(names) - 1, 1)}",)
            bundle, network = Bundle(_RELAY, len(names), (Proof(faults[0], "", 0, None),)), None
        group, keys = make_group(
            "chaos",
            [member for member in self._signed if member.name in names],
            faults,
            foundry=public_key(self._foundry).hex() if self._foundry else None,
            after=self._last and self._last.with_drained(self._closings()),
            bundle=bundle,
            network=network,
            share=self._share_mib << 20,
            close=close,
        )
        self._last = group
        for own in keys:
            linked = network.names(network.neighbours(self.members.index(own.member))) if network else names
            roster = tuple(
                self._rosters[own.member][one.name] if one.name in linked else one for one in group.members
            )
            protocol_file, group_file, keys_file = self._files(own.member)
            write_file(group_file, msgspec.json.encode(replace(group, members=roster)))
            keys_file.write_bytes(msgspec.json.encode(own))
            if self._foundry:
                protocol_file.unlink(missing_ok=True)
                save_bundle(protocol_file, bundle, self._foundry)
            else:
                protocol_file.write_text(bundle.source)

    def is_strong(self, names: list[str]) -> bool:
        """In the latest epoch."""
        assert self._last is not None
        certificate = self._last.certificate
        return Epoch(certificate).is_strong(sum(1 << certificate.names.index(name) for name in names))

    def _closings(self, *names: str) -> list[Drained]:
        """The signatures that the members, or those named, have written into their group files."""
        files = (self._files(name)[1] for name in names or self.names)
        return [one for file in files if file.exists() for one in Files.load(file).drained or ()]

    def has_closed(self, name: str) -> bool:
        """Whether the member's group file proves that only the latest epoch is open."""
        signed = {(one.key, one.number) for one in self._closings(name)}
        return self._last is not None and closed_before(self._last.chain, signed) == self.epoch

    def is_running(self, name: str) -> bool:
        return name in self._processes

    def require_running(self) -> None:
        """A member may end by itself only as removed, and only if the latest certificate leaves it out."""
        listed = self._last.names if self._last else self.names
        for name, process in list(self._processes.items()):
            if (code := process.poll()) is not None:
                del self._processes[name]
                if code != _REMOVED or name in listed:
                    raise NotRecovering(f"{name} ended with code {code} without being killed: see its log")

    def reload(self, name: str) -> None:
        self._processes[name].send_signal(signal.SIGHUP)

    def _start(self, name: str) -> None:
        program, (protocol, group, keys) = self.programs[name], self._files(name)
        if program.pipe:
            program.listen()
        command = program.begin(self.next_disks.pop(name, "kept"))
        command += [str(protocol), str(group), f"--keys={keys}"]
        command += (
            self.lying_options
            if program.lies
            else [f"--history={self.history_mib}", f"--socket={self.sockets / name}"]
        )
        command += [f"--data={self.disks[name].folder}", f"--listen={self._addresses[name]}"]
        with program.output.open("ab") as output:
            program.pipe = self._launch(name, command, output).stdin
        if program.pipe:
            self._cleanup.enter_context(program.pipe)

    async def feed(self, rate: float) -> None:
        """Half of the broadcasts come from the first member."""
        for turn in itertools.cycle(turn for other in range(1, len(self.members)) for turn in (0, other)):
            if (name := self.members[turn]) in self._processes:
                self.programs[name].feed(rate)
            await asyncio.sleep(TICK_SECONDS)

    async def listen(self) -> None:
        while True:
            for program in self.programs.values():
                if program.pipe:
                    program.listen()
            await asyncio.sleep(TICK_SECONDS)

    def _files(self, name: str) -> list[Path]:
        suffixes = "bundle" if self._foundry else "rbp", "json", "keys"
        return [self.folder / "keys" / f"{name}.{suffix}" for suffix in suffixes]
