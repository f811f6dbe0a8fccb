"""All five folders are copied, both ledgers run under faults, and one or two of the copy's come back."""

import copy
import itertools
from collections import Counter

from rbfoundry.ledger.disk import Meta
from rbfoundry.ledger.messages import Status
from testbed.ledger.faults import CALM_TICKS, EVERYONE, MAX_BAD_DISKS, Storm, recover
from testbed.ledger.memory import MemoryDisk
from testbed.ledger.promises import Violation
from testbed.ledger.world import Process, World


class Original(World):
    def __init__(self, seed: int) -> None:
        self.mixed_in: set[int] = set()
        super().__init__(seed)

    def _may_be_a_copys(self, process: Process) -> bool:
        is_a_copys = process.machine.index in self.mixed_in & self.bad
        return is_a_copys or super()._may_be_a_copys(process)

    def _observe(self, process: Process) -> None:
        """A replica applies its own saved entries as it starts, and serves nobody from those."""
        machine = process.machine
        if machine.index not in self.mixed_in or machine.leadership or machine.status is Status.RECOVERED:
            super()._observe(process)


def _storm(world: World, ticks: int, *, attests: bool = False) -> None:
    storm = Storm(world, slow_appliers=False, twins=False, second_chances=False, attests=attests)
    world.run(ticks), storm.end(), world.run(1)


def _start_cold(world: World) -> None:
    for index in EVERYONE:
        world.crash(index)
    for index in EVERYONE:
        world.restart(index)


def _started_copy(original: World) -> World:
    chance = original.chance
    other = World(chance.getrandbits(32))
    other._serial = itertools.count(10**7)
    for index in EVERYONE:
        other.crash(index)
        other.disks[index] = original.disks[index].after_power_loss(chance)
    other.bad, other.promises = set(original.bad), copy.deepcopy(original.promises)
    for _ in range(chance.randint(1, 4)):
        _start_cold(other), other.run(chance.choice([1, 3, 30]))
    _storm(other, chance.choice([0, 0, 60]), attests=True)
    return other


def _copy_that_went_on(original: World) -> World:
    """It is put in the original's place, where the processes' memory lets it go on in the same run."""
    chance = original.chance
    other = World(chance.getrandbits(32))
    other._serial = itertools.count(10**7)
    for index in EVERYONE:
        other.crash(index), original.crash(index)
        other.disks[index] = original.disks[index].after_power_loss(chance)
        other.stopped[index] = original.processes[index].machine
    other.bad, other.promises = set(original.bad), copy.deepcopy(original.promises)
    for _ in range(chance.randint(1, 5)):
        for index in EVERYONE:
            other.fail_disk(index), other.restart(index)
        other.run(15)
    _start_cold(original), original.run(20)
    deadline = original.now + CALM_TICKS
    while not any(process.machine.leadership for process in original.processes):  # A campaign may fail.
        if original.now > deadline:
            raise Violation("the original did not start again")
        original.run(20)
    return other


def simulate_copies(seed: int, *, goes_on: bool = False) -> Counter[str]:
    world = Original(seed)
    chance = world.chance
    world.run(chance.choice([0.5, 30, 30])), _storm(world, chance.choice([0, 40]))
    copied_at = max(disk.log.last for disk in world.disks)
    other = _copy_that_went_on(world) if goes_on else _started_copy(world)
    if chance.random() < 0.5:
        _start_cold(world)
    world.run(chance.choice([0, 40])), _storm(world, chance.choice([0, 0, 60]))
    while world.bad and world.now < 1000:
        world.run(2)
    for index in chance.sample(EVERYONE, chance.randint(0, MAX_BAD_DISKS)):
        world.crash(index)
    world.run(chance.choice([0, 30]))
    for index in EVERYONE if chance.random() < 0.7 else ():
        world.crash(index)

    world.mixed_in = set(chance.sample(EVERYONE, chance.randint(1, MAX_BAD_DISKS)))
    for count, index in enumerate(world.mixed_in):
        is_empty = count and chance.random() < 0.5
        _swap(world, index, MemoryDisk(Meta()) if is_empty else other.disks[index].after_power_loss(chance))
    for index in EVERYONE:
        world.restart(index)
    sound = [disk for index, disk in enumerate(world.disks) if index not in world.mixed_in]
    theirs = [world.disks[index] for index in world.mixed_in]
    is_attested = any(disk.meta.identity not in (None, world.identity) for disk in theirs)
    if is_attested or all(disk.log.last <= copied_at for disk in sound):
        # The ledger's own folder would look the same beside old or fenced disks, so the ledger may wait.
        world.run(60)
        world.counts["waits for the operator"] += not any(p.machine.leadership for p in world.processes)
        for index in world.mixed_in:
            _swap(world, index, MemoryDisk(Meta())), world.restart(index)
    return recover(world)


def _swap(world: World, index: int, disk: MemoryDisk) -> None:
    world.crash(index)
    world.disks[index] = disk
    world.bad.add(index)
