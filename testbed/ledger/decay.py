"""Storms in which states rot: any row or the manifest, before and during a copy or an upgrade.

Rot stays unseen until a read meets it, and a copy carries its lender's. A disk that has rotted is one of the
two that may be bad. One that only got another's rot is not, so the promises then break.
"""

import itertools
from collections import Counter
from collections.abc import Callable, Iterator

from msgspec.structs import replace

from rbfoundry.ledger import copies
from rbfoundry.ledger.disk import DiskUnusable, Identity, Meta, Position
from rbfoundry.ledger.messages import Status
from rbfoundry.ledger.state import note_upgrade
from testbed.ledger.faults import EVERYONE, MAX_BAD_DISKS, Storm, recover
from testbed.ledger.memory import MemoryDisk, MemoryTable, Rotten
from testbed.ledger.promises import Violation
from testbed.ledger.world import Process, World

MANIFEST = b"\xff"
"""Stands among the rotten keys for a manifest that has lost its end. A copy then opens too early."""


class Decaying(World):
    def __init__(self, seed: int) -> None:
        self.rot_odds = 0.0
        """That of rot at each step of a copy."""
        self.keeps_logs = False
        """Whether an upgrade from before there were seats is to come, or has been."""
        self._refused: set[Process] = set()
        """Those whose last copy failed, and that turn to any other lender."""
        self._is_seatless = False
        super().__init__(seed)

    @property
    def is_first_start(self) -> bool:
        """It is over once a disk that stays sound knows the seats, although it may have copied no state."""
        if self._is_seatless:
            knowing = {index for index in EVERYONE if self._has_saved_the_seats(self.processes[index])}
            self._is_seatless = len(knowing | self.bad) <= MAX_BAD_DISKS
        return self._is_seatless

    def _has_saved_the_seats(self, process: Process) -> bool:
        logged = process.machine.seating.rosters.at(process.disk.log.synced)
        return bool(process.disk.meta.roster) or logged.ledger == self.identity.origin

    def rot(self, index: int) -> bytes | None:
        """Damage a replica's state, unless two others are bad. Returns the key."""
        process, disk = self.processes[index], self.disks[index]
        keys = sorted(process.table.pairs if process.alive else disk.checkpoint.pairs)
        if self.is_first_start:  # It waits for a disk that is lost before it, so nothing reads that rot yet.
            keys = [key for key in keys if key.startswith(b"ticket")]
        if not keys or len(self.bad | {index}) > MAX_BAD_DISKS:
            return None
        key = self.chance.choice(keys if self.is_first_start or self.chance.random() < 0.9 else [MANIFEST])
        self.bad.add(index)
        disk.has_rotted = True
        disk.rotten = process.table.rotten = disk.rotten | {key}
        self.counts["rotten states"] += 1
        return key

    def rot_now_and_then(self, until: float) -> None:
        if self.now < until:
            self.rot(self.chance.choice(EVERYONE))
            self.after(self.chance.expovariate(1 / 15), self.rot_now_and_then, until)

    def upgrade(self, *, has_seats: bool) -> None:
        """The replicas stop at different entries. Before format 8, a new name voids their rosters."""
        order = self.chance.sample(EVERYONE, len(EVERYONE))
        # The leader is among the last three, since a first start may wait for a log whose end was replaced.
        order[:3] = sorted(order[:3], key=lambda index: bool(self.processes[index].machine.leadership))
        for index in order:
            self.crash(index), self.run(self.chance.choice([0, 0, 4]))
        self._events = [event for event in self._events if event[2] != self.deliver]
        if not has_seats:
            self.identity, self._is_seatless = Identity("upgraded"), True
        for disk in self.disks:
            disk.save(disk.meta if has_seats else Meta(self.identity, disk.meta.view, blank=False))
            disk.checkpoint = MemoryTable(disk.checkpoint.pairs)
            note_upgrade(disk.checkpoint, 9 if has_seats else 7)
        self.promises.basis = None
        latest = max(EVERYONE, key=lambda index: self.disks[index].log.last)
        for index in self.chance.sample([latest, *self.chance.sample(EVERYONE, 2)], 2):
            self.rot(index)
        for index in EVERYONE:
            self.restart(index)
        self.counts["upgrades"] += 1

    def give(self, process: Process, action: Callable[..., None], *arguments: object) -> None:
        try:
            super().give(process, action, *arguments)
        except Rotten:
            self.crash(index := process.machine.index)
            self._set_aside(index), self.restart(index)

    def _set_aside(self, index: int) -> None:
        self.counts["rotten disks"] += 1
        self.counts["disks lost before any copy"] += self.promises.basis is None
        self.disks[index] = MemoryDisk(Meta())
        self.bad.add(index)
        if len(self.bad) > MAX_BAD_DISKS:
            raise Violation(f"damage has spread, and the disks {sorted(self.bad)} are all bad")

    def _may_be_a_copys(self, process: Process) -> bool:
        """An old disk from before the first start is one that this start has not compared."""
        is_early = not process.disk.meta.history.run_at(process.disk.log.last).id
        return (is_early and process.machine.index in self.bad) or super()._may_be_a_copys(process)

    def _boot(self, index: int) -> Process:
        """A start reads the first rows. Some old disks are known for such."""
        opened = MemoryTable(self.disks[index].checkpoint.pairs)
        opened.rotten = frozenset() if self.is_first_start else self.disks[index].rotten
        try:
            opened.get(MANIFEST), opened.verify(b"", 0)
        except Rotten:
            self._set_aside(index)
        process = super()._boot(index)
        process.table.rotten = process.disk.rotten
        if index in self.bad and process.machine.status is Status.DOUBTFUL and not self.is_first_start:
            process.machine.is_old = self.chance.random() < 0.5
        return process

    def _tick(self, process: Process, period: float) -> None:
        super()._tick(process, period)
        if process.disk.rotten and self.chance.random() < 0.05:
            self.give(process, self._scrub, process)

    def _entries_kept(self, process: Process) -> int:
        """A first start compares the logs. Later they still keep their last command, as one on disk does."""
        log, applied = process.disk.log, process.service.state.applied.op
        if self.keeps_logs and (self.identity.origin == "simulated" or self.is_first_start):
            return applied
        kept, ops = super()._entries_kept(process), range(log.last.op, log.base.op, -1)
        command = next((op for op in ops if log.read(op, op, 0)[0].is_command), 0)
        return max(kept, applied - command + 1) if self.keeps_logs else kept

    def _scrub(self, process: Process) -> None:
        if not self.is_first_start:
            list(map(process.table.get, process.table.rotten))

    def _observe(self, process: Process) -> None:
        """A disk that has rotted stays bad until it is replaced, although its replica has recovered."""
        super()._observe(process)
        if process.disk.has_rotted:
            self.bad.add(process.machine.index)

    def _fetch_snapshot(self, process: Process, source: Process) -> None:
        if process in self._refused:
            source = self.chance.choice([other for other in self.processes if other is not process])
        process.fetching, machine = True, source.machine
        may_lend = (machine.leadership or machine.status is Status.RECOVERED) and not machine.diverged
        if not (source.alive and may_lend):
            self.after(1, self.give, process, self._refuse, process)
            return
        copy = MemoryTable(source.table.pairs)
        if MANIFEST in source.disk.rotten and source.disk.checkpoint.pairs != copy.pairs:
            copy = MemoryTable(source.disk.checkpoint.pairs)
        copy.rotten = source.disk.rotten - {MANIFEST}
        steps = self._copy(process, source, copy, source.service.state.applied, replace(source.disk.meta))
        self.after(self.chance.uniform(0, 3), self.give, process, self._step, process, steps)

    def _step(self, process: Process, steps: Iterator[None]) -> None:
        for _ in itertools.islice(steps, 1):
            self.after(self.chance.random(), self.give, process, self._step, process, steps)

    def _refuse(self, process: Process) -> None:
        process.fetching = False
        self._refused.add(process)

    def _copy(
        self, process: Process, source: Process, copy: MemoryTable, position: Position, lender: Meta
    ) -> Iterator[None]:
        """The lender's files may rot while they are on loan, and so may the borrower's draft."""
        index = process.machine.index
        if self.chance.random() < self.rot_odds and (key := self.rot(source.machine.index)):
            copy.rotten |= {key} - {MANIFEST}
        if self.chance.random() < self.rot_odds and copy.pairs:
            copy.rotten |= {self.chance.choice(sorted(copy.pairs))}
        yield
        try:
            yield from copies.verification(copy, position)
            rotten, copy.rotten = copy.rotten, frozenset()
        except DiskUnusable:
            self.counts["refused copies"] += 1
            self.after(self.chance.uniform(0, 10), self.give, source, self._scrub, source)
            return self._refuse(process)
        self._refused.discard(process)
        self._install(process, copy, lender)
        if process.disk.checkpoint is copy:
            process.disk.rotten = process.table.rotten = rotten
            process.disk.has_rotted = False
            if self.chance.random() < self.rot_odds:  # It is behind the rows that were verified last.
                self.rot(index)


def simulate_decay(seed: int) -> Counter[str]:
    """A third of the seeds have no upgrade, and a third one from before there were seats."""
    world = Decaying(seed)
    chance = world.chance
    has_seats = seed % 3 != 2
    world.keeps_logs = not has_seats
    world.run(20)
    if seed % 3:
        world.upgrade(has_seats=has_seats)
    world.cramped, world.follower_reads, slow_appliers, second_chances = (
        chance.random() < 0.3 for _ in range(4)
    )
    world.rot_odds = chance.choice([0.05, 0.3])
    world.rot_now_and_then(until=world.now + (ticks := chance.choice([20, 50])))
    storm = Storm(world, slow_appliers, twins=False, second_chances=second_chances, attests=has_seats)
    world.run(ticks)
    storm.end()
    world.rot_odds = 0
    return recover(world)
