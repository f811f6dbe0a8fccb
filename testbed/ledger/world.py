"""Five replicas, their clients and their network, in simulated time.

Owns the events and how they are delivered. `faults.py` decides what goes wrong. Times are in ticks.
"""

import heapq
import itertools
import random
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import msgspec

from rbfoundry.ledger.addresses import AddressBook
from rbfoundry.ledger.claims import Superseded
from rbfoundry.ledger.disk import REPLICAS, DiskUnusable, Identity, Meta
from rbfoundry.ledger.eras import Readmitted
from rbfoundry.ledger.machine import Lag, Machine
from rbfoundry.ledger.messages import Message, Status
from rbfoundry.ledger.runs import OtherRun
from rbfoundry.ledger.seats import Roster
from rbfoundry.ledger.service import READ_INDEX, Read, ReadIndex, Service
from rbfoundry.ledger.state import ROSTER_KEY, Command, Outcome, State, applied_position, basis, note_upgrade
from testbed.ledger.memory import MemoryDisk, MemoryTable, Rotten
from testbed.ledger.promises import Promises, Tickets

CLIENTS = 3
RETRY_TICKS = 6
SOME_ENTRIES, HOPELESS_ENTRIES = 3, 10


@dataclass(slots=True)
class Weather:
    loss: float = 0.0
    duplication: float = 0.0
    stragglers: float = 0.0
    """The share of messages that are held up for seconds."""
    delay: float = 0.1
    sync_delay: float = 0.1


def fixed_book(ledger: str) -> AddressBook:
    """For replicas that never move."""
    return AddressBook(ledger, [f"machine:{index}" for index in range(REPLICAS)])


class Process:
    """One incarnation of a replica."""

    def __init__(self, index: int, incarnation: int, disk: MemoryDisk, book: AddressBook) -> None:
        self.disk = disk
        self.table = MemoryTable(disk.checkpoint.pairs)
        state = State(self.table, Tickets())
        born = incarnation if incarnation % 8 else 0  # Some clocks are far behind.
        floor = disk.floor if incarnation % 3 else 0  # It is not synced.
        self.machine = Machine(index, incarnation, disk, max(state.applied.op, floor), book, born)
        self.machine.load(self.table)
        self.service = Service(self.machine, state)
        self.checked = state.applied.op
        self.alive = True
        self.paused_until = 0.0
        self.applies_from = 0.0
        """Until this time it logs entries and applies none, unless it serves."""
        self.syncing = self.fetching = False

    def synced(self, op: int, generation: int) -> None:
        self.syncing = False
        if generation == self.disk.log.generation:
            self.disk.log.synced = max(self.disk.log.synced, op)

    def accepts(self, table: MemoryTable, lender: Meta) -> bool:
        op, applied = applied_position(table).op, self.service.state.applied.op
        return self.machine.accepts_snapshot(lender.identity, lender.view, op, applied, basis(table))

    def install(self, table: MemoryTable) -> None:
        self.machine.restoring(position := applied_position(table))
        self.disk.checkpoint, self.table = table, MemoryTable(table.pairs)
        self.disk.log.fit(position)
        self.service.state = State(self.table, Tickets())
        self.machine.load(table)
        self.checked = max(self.checked, position.op)

    def checkpoint(self, kept_entries: int) -> None:
        self.disk.checkpoint = MemoryTable(self.table.pairs)
        self.disk.log.trim(self.service.state.applied.op - kept_entries)


class Events:
    def __init__(self, seed: int) -> None:
        self.chance = random.Random(seed)
        self.now = 0.0
        self._events: list[tuple[float, int, Callable[..., None], tuple[Any, ...]]] = []
        self._serial = itertools.count(1)

    def after(self, delay: float, action: Callable[..., None], *arguments: object) -> None:
        heapq.heappush(self._events, (self.now + delay, next(self._serial), action, arguments))

    def run(self, ticks: float) -> None:
        end = self.now + ticks
        while self._events and self._events[0][0] <= end:
            self.now, _, action, arguments = heapq.heappop(self._events)
            action(*arguments)
        self.now = end


class World(Events):
    def __init__(self, seed: int, *, upgraded: bool = False, is_new: bool = False) -> None:
        """If they were just `upgraded`, the disks' states have different bases. `is_new` means no roster."""
        super().__init__(seed)
        self.weather = Weather()
        self.promises = Promises()
        self.counts: Counter[str] = Counter()
        self.identity = Identity("simulated")
        self.disks = [MemoryDisk(Meta(self.identity, blank=False)) for _ in range(REPLICAS)]
        self.is_new = is_new
        for disk in () if is_new else self.disks:
            disk.checkpoint.write({ROSTER_KEY: Roster(self.identity.origin).entry()})
        for disk in self.disks if upgraded else ():
            note_upgrade(disk.checkpoint, self.chance.randrange(4))
        self.slow_syncs = [0.0] * REPLICAS
        """How long each sync takes at least, on each replica's machine."""
        self.missed_ticks = [0] * REPLICAS
        """For how long each machine says that it was kept from running, at every tick."""
        self.cramped = False
        """Whether replicas often lack the room for a snapshot beside their own state."""
        self.follower_reads = False
        """Whether any replica answers queries, at a read index."""
        self.bad: set[int] = set()
        """Replicas whose disk was wiped, rolled back or fenced, and that have not recovered since."""
        self.cut: dict[tuple[int, int], float] = {}
        """For a link from one replica to another, the time until which it loses everything."""
        self.twins: dict[int, tuple[Process, set[int]]] = {}
        """A replica's earlier process that still runs, with the senders whose messages go to that one."""
        self._usurpers: dict[int, MemoryDisk] = {}
        """The disks of twins that took their numbers back, until their replacements have recovered again."""
        self._unrecovered: set[Process] = set()
        """The twins that had yet to recover when they were replaced."""
        self.stopped: dict[int, Machine] = {}
        """The incarnations that a disk error has stopped, while their processes remember them."""
        self.on_send: Callable[[int, Message], None] = lambda receiver, message: None
        self.accepting = True
        self.open_calls = 0
        self.processes = [self._boot(index) for index in range(REPLICAS)]
        for client in range(CLIENTS):
            self.after(self.chance.random(), self._next_call, client)

    @property
    def is_first_start(self) -> bool:
        """That needs all five disks with data, though two may be old."""
        return self.is_new and not self.promises.saved

    # Replicas

    def fail_disk(self, index: int) -> None:
        if (process := self.processes[index]).alive:
            self.crash(index)
            self.stopped[index] = process.machine

    def crash(self, index: int) -> None:
        self.stopped.pop(index, None)
        if self.processes[index].alive:
            self.processes[index].alive = False
            self.disks[index] = self.disks[index].after_power_loss(self.chance)

    def restart(self, index: int) -> None:
        if not self.processes[index].alive:
            self.processes[index] = self._boot(index)

    def replace_machine(self, index: int, misled: set[int], disk: MemoryDisk | None = None) -> None:
        """Start a replacement, by default on an empty disk, though the old process runs on."""
        self.twins[index] = self.processes[index], misled
        if self.processes[index].machine.status is not Status.RECOVERED:
            self._unrecovered.add(self.processes[index])
        self.disks[index] = disk or MemoryDisk(Meta())
        self.bad.add(index)
        self.processes[index] = self._boot(index)

    def give(self, process: Process, action: Callable[..., None], *arguments: object) -> None:
        """Run one input on a replica, and perform its effects as the real process does."""
        if not process.alive:
            return
        if process.paused_until > self.now:
            self.after(process.paused_until - self.now + 1e-6, self.give, process, action, *arguments)
            return
        machine, syncs = process.machine, process.disk.blocking_syncs
        try:
            action(*arguments)
        except Superseded:
            self.counts["superseded incarnations"] += 1
            if process is self.processes[machine.index]:
                self.crash(machine.index)
                self.restart(machine.index)
            process.alive = False
            return
        except Readmitted:
            self.counts["invited disks"] += 1
            self.crash(machine.index)
            self.restart(machine.index)
            return
        except Rotten:
            raise
        except DiskUnusable as error:
            is_of_other_run = isinstance(error, OtherRun) and self._may_be_a_copys(process)
            if is_of_other_run and process is not self.processes[machine.index]:
                process.alive = False
                return
            if machine.disk.meta.identity == self.identity and not is_of_other_run:
                raise
            self.counts["disks of other runs" if is_of_other_run else "fenced disks"] += 1
            self.crash(machine.index)
            self.disks[machine.index] = MemoryDisk(Meta())
            self.restart(machine.index)
            return
        messages = machine.flush()
        process.disk.floor = max(process.disk.floor, min(machine.commit, machine.log.synced))
        self._observe(process)
        slowness = self.slow_syncs[machine.index]
        if blocked := slowness * (process.disk.blocking_syncs - syncs):
            process.paused_until = self.now + blocked
            self.counts["slow saves"] += 1
        if process.applies_from <= self.now or machine.serving is not None:
            while process.service.advance():
                pass
        else:
            process.service.dismiss()
        machine.lag = _lag(machine.commit - process.service.state.applied.op)
        if not process.syncing and machine.log.synced < machine.log.last.op:
            process.syncing = True
            job = machine.log.last.op, process.disk.log.generation
            delay = blocked + slowness + self.chance.expovariate(1 / self.weather.sync_delay)
            self.after(delay, self.give, process, process.synced, *job)
        if not process.fetching and machine.snapshot_source is not None:
            self._fetch_snapshot(process, self.processes[machine.snapshot_source])
        if blocked:
            self.after(blocked, self._send_all, process, messages)
        else:
            self._send_all(process, messages)

    def _may_be_a_copys(self, process: Process) -> bool:
        """An old disk can end in an entry that no sound one has, and nothing tells that from a copy's."""
        index, last = process.machine.index, process.disk.log.last
        is_old = index in self.bad or process is not self.processes[index]
        return is_old and [entry.view for entry in self.promises.saved[last.op - 1 : last.op]] != [last.view]

    def _boot(self, index: int) -> Process:
        process = Process(index, next(self._serial), self.disks[index], fixed_book(self.identity.origin))
        if (stopped := self.stopped.pop(index, None)) is not None:
            process.machine.resume(stopped.memory())
            self.counts["resumed incarnations"] += process.machine.incarnation == stopped.incarnation
            self.counts["resumed while catching up"] += process.machine.status is Status.CATCHING_UP
        self.after(self.chance.random(), self._tick, process, self.chance.uniform(0.8, 1.25))
        self.after(0, self.give, process, lambda: None)
        return process

    def _tick(self, process: Process, period: float) -> None:
        if not process.alive:
            return
        self.after(period, self._tick, process, period)
        if process.paused_until <= self.now:
            if self.chance.random() < 0.03:
                process.checkpoint(self._entries_kept(process))
            self.give(process, process.machine.tick, self.missed_ticks[process.machine.index])

    def _entries_kept(self, process: Process) -> int:
        return self.chance.randrange(6)

    def _observe(self, process: Process) -> None:
        machine = process.machine
        if machine.leadership is not None:
            if (machine.disk.meta.identity, machine.view) not in self.promises.leaders:
                self._note_electors(machine)
            self.promises.leads(machine)
            self.counts["turns of caretakers"] += machine.leadership.caretaker
        if (
            process in self._unrecovered
            and machine.status is Status.RECOVERED
            and machine.index in self.twins
        ):
            self._usurp(machine.index, process)
        if machine.commit > process.checked:
            self.promises.commits(machine, process.checked, *self._holders())
            process.checked = machine.commit
        current = process is self.processes[machine.index] and machine.disk.meta.identity == self.identity
        if current and machine.status is Status.RECOVERED:
            self.bad.discard(machine.index), self._usurpers.pop(machine.index, None)

    def _note_electors(self, winner: Machine) -> None:
        """If a twin's vote won a cold start, it is the replica again, and its replacement's disk is old."""
        known = winner._register
        for index, (twin, _) in self.twins.items():
            if known.cold_start == winner.view and twin.machine.incarnation in known.electors:
                self._usurp(index, twin)

    def _usurp(self, index: int, twin: Process) -> None:
        self._usurpers |= {} if index in self.bad else {index: twin.disk}
        self.bad.add(index)

    def _holders(self) -> tuple[list[MemoryDisk], set[int]]:
        """The disks that must hold a saved entry, and those that are excused. A twin is no excuse."""
        disks = list(self.disks)
        for index, twins in self._usurpers.items():
            disks[index] = max(disks[index], twins, key=lambda disk: disk.log.last)
        return disks, self.bad - self._usurpers.keys()

    def _fetch_snapshot(self, process: Process, source: Process) -> None:
        table, lender = MemoryTable(source.table.pairs), source.disk.meta
        self.counts["loans of followers"] += source.machine.leadership is None
        process.fetching = True
        self.after(self.chance.uniform(0, 10), self.give, process, self._install, process, table, lender)

    def _install(self, process: Process, table: MemoryTable, lender: Meta) -> None:
        process.fetching = False
        index, position, identity = process.machine.index, applied_position(table), lender.identity
        is_cramped = self.cramped and self.chance.random() < 0.5 and process is self.processes[index]
        if is_cramped and identity and process.machine.is_outdone_by(identity, position):
            self.counts["emptied disks"] += 1
            process.machine.release_log()
            self.fail_disk(index)
            self.disks[index] = MemoryDisk(process.disk.meta)
            self.promises.still_held(*self._holders())
            self.restart(index)
        elif identity and process.accepts(table, lender):
            self.counts["changed bases"] += basis(table) != process.machine.basis
            self.counts["snapshots" if position.op > process.machine.commit else "overtaken logs"] += 1
            process.install(table)

    # The network

    def _send_all(self, process: Process, messages: list[tuple[int, Message]]) -> None:
        for receiver, message in messages if process.alive else ():
            self._send(receiver, message)

    def _send(self, receiver: int, message: Message) -> None:
        chance, weather = self.chance, self.weather
        self.on_send(receiver, message)
        if self.cut.get((message.header.sender, receiver), 0) > self.now or chance.random() < weather.loss:
            return
        for _ in range(1 + (chance.random() < weather.duplication)):
            longest = 60 if chance.random() < weather.stragglers else weather.delay
            self.after(chance.random() * longest, self.deliver, receiver, message)

    def deliver(self, receiver: int, message: Message) -> None:
        twin, misled = self.twins.get(receiver, (None, ()))
        process = twin if twin and message.header.sender in misled else self.processes[receiver]
        self.give(process, process.machine.receive, message)

    # Clients

    def _next_call(self, client: int) -> None:
        if self.accepting:
            number = next(self._serial)
            name = b"client %d" % client
            command = Command(name, number, number, self.now, "worker", b"%s, %d" % (name, number))
            self.open_calls += 1
            self._attempt(_Call(client, command if self.chance.random() < 0.6 else None, self.promises))

    def _attempt(self, call: "_Call") -> None:
        if call.done:
            return
        self.after(RETRY_TICKS * self.chance.random(), self._attempt, call)
        # Any replica that thinks it leads will do, so deposed leaders get their share of calls.
        leaders = [process for process in self.processes if process.alive and process.machine.leadership]
        process = self.chance.choice(leaders or self.processes)

        def respond(outcome: Outcome | None, process: Process = process) -> None:
            if outcome is None or call.done or self.chance.random() < self.weather.loss:
                return
            call.done = True
            self.open_calls -= 1
            self.counts["answers"] += 1
            payload = None if call.command is None else call.command.payload
            self.promises.answers(payload, int(outcome.unwrap()), call.seen)
            self.promises.answers_from(basis(process.table))
            self.after(self.chance.expovariate(0.4), self._next_call, call.client)

        def ask_anyone(outcome: Outcome | None) -> None:
            if outcome is not None:
                index, anyone = (
                    msgspec.msgpack.decode(outcome.unwrap(), type=ReadIndex),
                    self.chance.choice(self.processes),
                )
                self.after(self.chance.random(), self.give, anyone, answer_at, anyone, index)

        def answer_at(anyone: Process, index: ReadIndex) -> None:
            if anyone.service.has_reached(index):
                self.counts["follower reads"] += anyone.machine.leadership is None
                respond(anyone.service.state.query(b"count", "worker"), anyone)

        if call.command is None and self.follower_reads and self.chance.random() < 0.7:
            self.give(process, process.service.query, Read(READ_INDEX, "worker", ask_anyone, may_wait=False))
        elif call.command is None:
            self.give(process, process.service.query, Read(b"count", "worker", respond, may_wait=False))
        else:
            self.give(process, process.service.submit, call.command, respond)


class _Call:
    def __init__(self, client: int, command: Command | None, promises: Promises) -> None:
        self.client = client
        self.command = command
        self.seen = promises.highest_seen
        self.done = False


def _lag(entries: int) -> Lag:
    return Lag.LITTLE if entries < SOME_ENTRIES else Lag.SOME if entries < HOPELESS_ENTRIES else Lag.HOPELESS
