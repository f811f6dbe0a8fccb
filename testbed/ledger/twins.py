"""Two replicas with several processes each, which pause and wake with any clock while all five restart.

Each sender reaches one process of a replica. The disks of those two count as bad throughout.
"""

import itertools
from collections import Counter

from rbfoundry.ledger.disk import Meta
from rbfoundry.ledger.messages import Message
from testbed.ledger.faults import EVERYONE, MAX_BAD_DISKS, recover
from testbed.ledger.memory import MemoryDisk
from testbed.ledger.world import Process, Weather, World

STRIKES = 40


class Crowd(World):
    def __init__(self, seed: int) -> None:
        self._replaced: list[Process] = []
        self._routes: dict[tuple[int, int], Process] = {}
        self._asleep: dict[Process, list[tuple]] = {}
        super().__init__(seed)
        self._doubled = self.chance.sample(EVERYONE, MAX_BAD_DISKS)

    def give(self, process: Process, *call) -> None:
        self.bad.update(self._doubled)
        if process not in self._asleep:
            super().give(process, *call)
        elif call[0] != process.machine.tick:
            self._asleep[process].append(call)

    def deliver(self, receiver: int, message: Message) -> None:
        process = self._routes.get((message.header.sender, receiver), self.processes[receiver])
        reached = self._routes.get((receiver, message.header.sender))
        old = next(
            (old for old in self._replaced if old.machine.incarnation == message.header.incarnation), None
        )
        if reached is old or old in self._asleep:
            self.give(process, process.machine.receive, message)

    def _boot(self, index: int) -> Process:
        process = super()._boot(index)
        process.machine._register._least_rank = self.chance.randrange(10**6)
        return process

    def replace(self) -> None:
        index = self.chance.choice(self._doubled)
        self._replaced.append(old := self.processes[index])
        self._asleep[old] = []
        self.disks[index] = MemoryDisk(Meta())
        self.bad.add(index)
        self.processes[index] = self._boot(index)
        if self.chance.random() < 0.7:
            self.heal(), self.reboot(len(EVERYONE))

    def reboot(self, count: int = 0) -> None:
        for index in self.chance.sample(EVERYONE, count or self.chance.choice([1, 1, 3, 4, 5])):
            self.crash(index)
        self.run(self.chance.choice([0, 5, 5]))
        for index in EVERYONE:
            self.restart(index)

    def split(self) -> None:
        """The replaced processes may wake up on one side, and their replacements stay on the other."""
        self.heal()
        sound = sorted(set(EVERYONE) - set(self._doubled))
        side = self.chance.sample(sound, self.chance.randint(1, 2))
        for a, b in itertools.product(side, set(EVERYONE) - set(side)):
            self.cut[a, b] = self.cut[b, a] = self.now + 100
        self.run(self.chance.choice([0, 5, 20]))
        self.cut = {link: until for link, until in self.cut.items() if set(link) <= set(sound)}
        if self.chance.random() < 0.5:
            self.reboot(1)
        for old in self._replaced[-3:]:
            if old.alive and self.chance.random() < 0.6:
                self._routes |= {(sender, old.machine.index): old for sender in side}
                for call in self._asleep.pop(old, ()):
                    self.after(self.chance.random() * 3, self.give, old, *call)
                if self.chance.random() < 0.5:
                    self._routes |= {(sender, old.machine.index): old for sender in self._doubled}

    def heal(self) -> None:
        self.cut.clear(), self._routes.clear()

    def calm(self) -> None:
        self.heal()
        self.weather, self._doubled = Weather(), []
        for old in self._replaced:
            old.alive = False


def strike_crowd(world: Crowd) -> None:
    chance = world.chance
    world.weather = Weather(loss=chance.choice([0, 0.1]), stragglers=chance.choice([0, 0, 0.02, 0.2]))
    for _ in range(STRIKES):
        world.run(chance.choice([0.3, 2, 15, 30]))
        chance.choice([world.replace, world.reboot, world.split, world.heal])()
    world.calm()


def simulate_twins(seed: int) -> Counter[str]:
    strike_crowd(world := Crowd(seed))
    return recover(world)
