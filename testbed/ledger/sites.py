"""Machines at addresses, with the folders of several ledgers, and clients that must find the right one.

It runs the production machine, address book and lineage. Every message goes to the address that its sender
knows, and so to whatever runs there. `operations.py` decides what happens.
"""

import itertools
import random
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from rbfoundry.ledger.claims import Superseded
from rbfoundry.ledger.disk import REPLICAS, DiskUnusable, Meta
from rbfoundry.ledger.messages import Message, Status
from rbfoundry.ledger.service import Read
from rbfoundry.ledger.state import Command, Outcome
from rbfoundry.ledger.timing import TICK_SECONDS
from rbfoundry.net.address_book import AddressBook
from rbfoundry.net.layout import Address
from rbfoundry.net.ledger_wire import Testimony, Whereabouts
from rbfoundry.net.lineage import Lineage
from testbed.ledger.memory import MemoryDisk
from testbed.ledger.promises import Promises, Violation
from testbed.ledger.world import RETRY_TICKS, Events, Process


@dataclass(eq=False)
class Folder:
    disk: MemoryDisk = field(default_factory=lambda: MemoryDisk(Meta()))
    moves: Whereabouts = field(default_factory=Whereabouts)
    has_run: bool = False

    def copy(self, chance: random.Random) -> "Folder":
        return Folder(self.disk.after_power_loss(chance), self.moves, self.has_run)


class Party:
    """A process with a list of addresses."""

    def __init__(self, listed: list[Address], index: int | None = None) -> None:
        self.book = AddressBook(listed, self.note_moves)
        self.lineage = Lineage(self.book, index)
        self.alive = True
        self.gossip = 5
        """The longest pause between two of its exchanges of moves with one replica."""

    def note_moves(self) -> None:
        pass


class Replica(Party):
    def __init__(
        self, index: int, address: Address, listed: list[Address], folder: Folder, name: int
    ) -> None:
        super().__init__(listed, index)
        self.index, self.address, self.folder = index, address, folder
        self.process = Process(index, name, folder.disk)
        self.machine, self.born = self.process.machine, 0.0
        self.book.begin_with(folder.moves)
        self.keep_to_disk()

    def note_moves(self) -> None:
        self.machine.moves, self.folder.moves = self.book.versions, self.book.known
        self.machine.places.use(self.book.places)

    def keep_to_disk(self) -> None:
        self.folder.has_run |= self.machine.status is Status.RECOVERED
        self.lineage.keep_to(self.folder.disk.meta.origin, has_run=self.folder.has_run)


class Sites(Events):
    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.counts: Counter[str] = Counter()
        self.running: dict[Address, Replica] = {}
        self.promises: defaultdict[str, Promises] = defaultdict(Promises)
        self.ledger = ""
        """The origin of the one that is meant."""
        self.folders: list[Folder] = []
        """Its replicas' present folders."""
        self.is_strict = True
        """Whether no old machine could be heard by the replicas, so that none may displace one."""
        self.accepting = True
        self._disks: list[MemoryDisk] = []

    def start(self, index: int, address: Address, listed: list[Address], folder: Folder) -> Replica:
        self.stop(address)
        replica = self.running[address] = Replica(index, address, listed, folder, next(self._serial))
        replica.born, replica.gossip = self.now, self.chance.choice([2, 20, 150])
        self._disks.append(folder.disk)
        self.after(self.chance.random(), self._tick, replica)
        for other in set(range(REPLICAS)) - {index}:
            self.after(self.chance.random() * replica.gossip, self._follow, replica, other)
        return replica

    def stop(self, address: Address) -> None:
        if replica := self.running.pop(address, None):
            replica.alive = False
            replica.folder.disk = replica.folder.disk.after_power_loss(self.chance)

    def _tick(self, replica: Replica) -> None:
        if replica.alive:
            self.after(1, self._tick, replica)
            self._give(replica, replica.machine.tick)

    def _give(self, replica: Replica, action, *arguments) -> None:
        process, machine, folder = replica.process, replica.machine, replica.folder
        try:
            action(*arguments)
        except (Superseded, DiskUnusable) as error:
            is_current = folder in self.folders and folder.disk.meta.origin == self.ledger
            if is_current and (self.is_strict or isinstance(error, DiskUnusable)):
                raise Violation(f"the current replica {replica.index} was ended: {error}") from error
            if isinstance(error, DiskUnusable):
                self.counts["foreign disks"] += 1
                folder.disk, folder.has_run = MemoryDisk(Meta()), False
                replica.lineage.keep_to(None)
            self.start(replica.index, replica.address, list(replica.book.listed), folder)
            return
        folder.disk.log.synced = machine.log.last.op
        for receiver, message in machine.flush():
            self.after(self.chance.random() / 4, self._deliver, replica.book.address(receiver), message)
        replica.keep_to_disk()
        if (
            folder in self.folders
            and folder.disk.meta.blank
            and folder.disk.meta.origin not in (None, self.ledger)
        ):
            self._require_no_witness(replica)
        promises = self.promises[folder.disk.meta.origin]
        if machine.leadership is not None:
            promises.leads(machine)
        promises.commits(machine, process.checked, self._disks, ())
        process.checked = machine.commit
        while process.service.advance():
            pass

    def _require_no_witness(self, misled: Replica) -> None:
        for other in filter(None, map(self.running.get, misled.book.listed)):
            if (
                other.folder.disk.meta.origin == self.ledger
                and other.folder.has_run
                and other.born < misled.born
            ):
                raise Violation(f"the empty replica {misled.index} joined another ledger")

    def _deliver(self, address: Address, message: Message) -> None:
        replica, identity = self.running.get(address), message.header.identity
        if replica and (identity is None or replica.lineage.admits(identity.origin)):
            self._give(replica, replica.machine.receive, message)

    # What `net/directory.py` does

    def identify(self, party: Party) -> None:
        asked = map(self.running.get, party.book.listed)
        party.lineage.decide(
            [one.lineage.testimony if one else Testimony() for one in asked], self.now * TICK_SECONDS
        )

    def share(self, party: Party, address: Address, *, is_trusted: bool) -> None:
        known, told = party.lineage.testimony, Testimony()
        if peer := self.running.get(address):
            if is_trusted:
                peer.lineage.note_call(known, self.now * TICK_SECONDS)
                if peer.lineage.is_foreign(known):
                    self.identify(peer)
                peer.book.hear(known)
            told = peer.lineage.testimony
        if party.lineage.is_foreign(told) or party.book.borrowed:
            self.identify(party)
        party.book.hear(told)

    def _follow(self, party: Party, index: int) -> None:
        if party.alive:
            self.after(self.chance.random() * party.gossip, self._follow, party, index)
            self.share(party, party.book.address(index), is_trusted=isinstance(party, Replica))

    # Clients

    def start_client(self, listed: list[Address]) -> Party:
        self.identify(client := Party(listed))
        for index in range(REPLICAS):
            self._follow(client, index)
        self._call(client, b"client %d" % next(self._serial), itertools.count())
        return client

    def _call(self, client: Party, name: bytes, numbers: itertools.count) -> None:
        if not (client.alive and self.accepting):
            return
        self.after(RETRY_TICKS * self.chance.random(), self._call, client, name, numbers)
        ledger, number = client.book.ledger, next(numbers)
        payload = b"%s, %d" % (name, number) if self.chance.random() < 0.5 else None
        seen = self.promises[ledger].highest_seen

        def respond(outcome: Outcome | None) -> None:
            if outcome is not None and client.alive:
                if ledger != self.ledger:
                    raise Violation(f"a client of ledger {self.ledger} was served by ledger {ledger}")
                client.lineage.note_service(ledger)
                self.counts["answers"] += 1
                self.promises[ledger].answers(payload, int(outcome.unwrap()), seen)

        for replica in map(self.running.get, map(client.book.address, range(REPLICAS))):
            if replica and replica.machine.leadership and replica.folder.disk.meta.origin == ledger:
                service = replica.process.service
                if payload is None:
                    self._give(replica, service.query, Read(b"count", "worker", respond, may_wait=False))
                else:
                    self._give(
                        replica, service.submit, Command(name, number, 0, 0, "worker", payload), respond
                    )
