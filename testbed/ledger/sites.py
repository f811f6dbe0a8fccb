"""Machines at addresses, with the folders of several ledgers, and clients that must find the right one.

It runs the production machine and address book. Every message goes to the address that its sender knows, and
so to whatever runs there. `operations.py` decides what happens.
"""

import itertools
import random
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field

from rbfoundry.ledger.addresses import AddressBook
from rbfoundry.ledger.claims import Superseded
from rbfoundry.ledger.disk import QUORUM, REPLICAS, DiskUnusable, Meta, Position
from rbfoundry.ledger.eras import Readmitted
from rbfoundry.ledger.machine import Machine
from rbfoundry.ledger.memory import Memory
from rbfoundry.ledger.messages import Message, Status
from rbfoundry.ledger.service import Read
from rbfoundry.ledger.state import Command, Outcome
from testbed.ledger.memory import MemoryDisk, MemoryTable
from testbed.ledger.promises import Promises, Violation
from testbed.ledger.world import Events, Process


@dataclass(eq=False)
class Folder:
    disk: MemoryDisk = field(default_factory=lambda: MemoryDisk(Meta()))
    is_bad: bool = True
    """It is empty, old, a copy's or another ledger's, and has not recovered since."""

    def copy(self, chance: random.Random, *, is_bad: bool = True) -> "Folder":
        return Folder(self.disk.after_power_loss(chance), is_bad)


@dataclass(eq=False)
class Party:
    book: AddressBook
    alive: bool = field(default=True, kw_only=True)


@dataclass(eq=False)
class Replica(Party):
    index: int
    address: str
    folder: Folder
    process: Process | None
    """None while its folder holds another ledger than it is told."""


class Sites(Events):
    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.counts: Counter[str] = Counter()
        self.running: dict[str, Replica] = {}
        self.ledger, self.promises = "", Promises()
        """The one that is meant. Only its promises are checked."""
        self.of_copies: set[str] = set()
        """The addresses at which copies of it were started."""
        self.current: Sequence[str] = ()
        """Those at which no process may be ended, unless its folder is bad."""
        self.memories: dict[tuple[str, int], Memory] = {}
        """Of processes that were only interrupted, as by a disk error or a pause, and so may go on."""
        self._end_for_good = self.chance.choice([1, 1, 0.5, 0.1])
        self.displaced: set[int] = set()
        """Interrupted incarnations whose numbers another process has claimed since, and which so must end."""
        self._disks: list[list[MemoryDisk]] = [[] for _ in range(REPLICAS)]
        """All on which each replica has run, outside the copies."""
        self._loss = self.chance.choice([0, 0, 0.05])
        self._checkpoints = self.chance.choice([0, 0.01, 0.1])

    def start(
        self,
        index: int,
        address: str,
        ledger: str,
        listed: Sequence[str],
        folder: Folder,
        *,
        is_local: bool = False,
    ) -> None:
        self.stop(address)
        book, name = AddressBook(ledger, listed, is_local=is_local), next(self._serial)
        process = (
            Process(index, name, folder.disk, book) if folder.disk.meta.origin in (None, ledger) else None
        )
        if process and (memory := self.memories.pop((address, index), None)):
            process.machine.resume(memory)
            self.counts["resumed processes"] += process.machine.incarnation == memory.incarnation
        if address not in self.of_copies:
            self._disks[index].append(folder.disk)
        replica = self.running[address] = Replica(book, index, address, folder, process)
        self.after(self.chance.random(), self._tick, replica)
        self._follow(replica, self.chance.choice([4, 40]))

    def stop(self, address: str) -> None:
        if replica := self.running.pop(address, None):
            replica.alive = False
            if replica.process and not replica.book.is_local and self.chance.random() >= self._end_for_good:
                self.memories[address, replica.index] = replica.process.machine.memory()
            replica.folder.disk = replica.folder.disk.after_power_loss(self.chance)

    def _restart(self, replica: Replica) -> None:
        book = replica.book
        self.stop(replica.address), self.memories.pop((replica.address, replica.index), None)
        self.start(
            replica.index, replica.address, book.ledger, book.listed, replica.folder, is_local=book.is_local
        )

    def _set_aside(self, replica: Replica) -> None:
        self.stop(replica.address)
        replica.folder.disk = MemoryDisk(Meta())
        self._restart(replica)

    def _tick(self, replica: Replica) -> None:
        if not replica.alive:
            return
        self.after(1, self._tick, replica)
        if replica.process is not None:
            if replica.process.machine.is_current and self.chance.random() < self._checkpoints:
                replica.process.checkpoint(self.chance.randrange(12))
            self.give(replica, replica.process.machine.tick)
            return
        metas = (other.folder.disk.meta for other in self._reached_by(replica))  # as `replica/admission.py`
        if sum(meta.origin == replica.book.ledger and not meta.blank for meta in metas) >= QUORUM:
            self.counts["other ledgers' disks"] += 1
            self._set_aside(replica)

    def _reached_by(self, party: Party) -> list[Replica]:
        found = (self.running.get(party.book.route(index)) for index in range(REPLICAS))
        return [one for one in found if one and one.book.ledger == party.book.ledger]

    def give(self, replica: Replica, action, *arguments) -> None:
        process = replica.process
        if not replica.alive or process is None:
            return
        machine, log = process.machine, process.disk.log
        try:
            action(*arguments)
        except Readmitted:
            self._restart(replica)
            return
        except (Superseded, DiskUnusable) as error:
            is_displaced = isinstance(error, Superseded) and machine.incarnation in self.displaced
            if replica.address in self.current and not (replica.folder.is_bad or is_displaced):
                raise Violation(f"the current replica {replica.index} was ended: {error}") from error
            if isinstance(error, DiskUnusable):
                self.counts["disks of other runs"] += 1
                self._set_aside(replica)
            else:
                self._restart(replica)
            return
        for receiver, message in machine.flush():
            if self.chance.random() >= self._loss:
                self.after(self.chance.random() / 4, self._deliver, replica.book.route(receiver), message)
        if not process.syncing and log.synced < log.last.op:
            process.syncing = True
            self.after(
                self.chance.random() / 2, self.give, replica, process.synced, log.last.op, log.generation
            )
        if not process.fetching and machine.snapshot_source is not None:
            process.fetching = True
            self.after(self.chance.random() * 3, self.give, replica, self._copy_state, replica, process)
        process.disk.floor = max(process.disk.floor, min(machine.commit, log.synced))
        self._observe(replica, process)
        while process.service.advance():
            pass

    def _copy_state(self, replica: Replica, process: Process) -> None:
        process.fetching, source = False, process.machine.snapshot_source
        lender = None if source is None else self.running.get(replica.book.route(source))
        machine = lender.process.machine if lender and lender.process else None
        if machine and (machine.leadership or machine.status is Status.RECOVERED):
            table = MemoryTable(lender.process.table.pairs)
            if process.accepts(table, lender.folder.disk.meta):
                self.counts["snapshots"] += 1
                process.install(table)

    def _observe(self, replica: Replica, process: Process) -> None:
        machine = process.machine
        if process.disk.meta.origin not in (None, replica.book.ledger):
            raise Violation(f"the empty replica {replica.index} joined another ledger")
        if machine.status is Status.RECOVERED:
            replica.folder.is_bad &= not machine.is_current
        elif not machine.leadership:
            return  # It applies its own saved entries as it starts, and serves nobody from those.
        if replica.book.ledger == self.ledger and replica.address not in self.of_copies:
            if machine.leadership is not None:
                self.promises.leads(machine)
            if machine.commit > process.checked:
                self.promises.commits(machine, process.checked, self._holders(machine), ())
                process.checked = machine.commit

    def _holders(self, machine: Machine) -> list[MemoryDisk]:
        """A disk for each replica that has one with the last saved entry. So three seats must hold it."""
        saved = Position(machine.log.view_at(machine.commit) or 0, machine.commit)
        holding = (
            (
                disk
                for disk in reversed(disks)
                if disk.meta.origin == self.ledger and disk.durably_holds(saved)
            )
            for disks in self._disks
        )
        return list(filter(None, (next(disks, None) for disks in holding)))

    def _deliver(self, address: str, message: Message) -> None:
        if (replica := self.running.get(address)) and replica.process:
            self.give(replica, replica.process.machine.receive, message)

    def _follow(self, party: Party, pause: float) -> None:
        """What `net/directory.py` does."""
        if party.alive:
            self.after(self.chance.random() * pause, self._follow, party, pause)
            for peer in self._reached_by(party):
                if peer.book.seats != party.book.seats:
                    party.book.learn(peer.book.seats)
                    if isinstance(party, Replica):
                        peer.book.learn(party.book.seats)

    # Clients

    def start_client(self, listed: Sequence[str]) -> Party:
        """It is one of a copy's clients if it is given that copy's list."""
        self._follow(client := Party(AddressBook(self.ledger, listed)), 4)
        self._call(client, b"client %d" % next(self._serial), itertools.count())
        return client

    def _call(self, client: Party, name: bytes, numbers: itertools.count) -> None:
        if not client.alive:
            return
        self.after(8 * self.chance.random(), self._call, client, name, numbers)
        number, seen = next(numbers), self.promises.highest_seen
        payload = b"%s, %d" % (name, number) if self.chance.random() < 0.7 else None
        is_of_copy = client.book.listed[0] in self.of_copies

        def respond(outcome: Outcome | None) -> None:
            if outcome is not None and client.alive and not is_of_copy:
                self.counts["answers"] += 1
                self.promises.answers(payload, int(outcome.unwrap()), seen)

        for replica in self._reached_by(client):
            if replica.process and replica.process.machine.leadership:
                if is_of_copy != (replica.address in self.of_copies):
                    raise Violation("a ledger and its copy shared a client")
                if replica.folder.disk.meta.origin != client.book.ledger:
                    raise Violation(f"a client of {client.book.ledger} was served by another ledger")
                service = replica.process.service
                if payload is None:
                    self.give(replica, service.query, Read(b"count", "worker", respond, may_wait=False))
                else:
                    self.give(
                        replica, service.submit, Command(name, number, 0, 0, "worker", payload), respond
                    )
