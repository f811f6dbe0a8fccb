"""A simulated ledger in which the test chooses the order of events."""

import pytest

from rbfoundry.ledger.disk import REPLICAS
from rbfoundry.ledger.messages import Message
from testbed.ledger.world import Process, World


class Steered(World):
    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.holds = lambda receiver, message: False
        self.held: list[Message] = []

    def deliver(self, receiver: int, message: Message) -> None:
        if self.holds(receiver, message):
            self.held.append(message)
        else:
            super().deliver(receiver, message)

    def hold_no_more(self) -> None:
        self.holds = lambda receiver, message: False

    def set_clock_ahead(self, index: int) -> None:
        self.processes[index].machine._register._least_rank = 10**9

    def reboot(self, *indexes: int) -> None:
        for index in indexes:
            self.crash(index)
        self.run(5)
        for index in indexes:
            self.restart(index)

    def pause(self, index: int) -> Process:
        self.processes[index].alive = False
        return self.processes[index]

    def wake(self, process: Process) -> None:
        """The replica's name leads to this machine again."""
        self.pause(index := process.machine.index)
        process.alive, self.processes[index], self.disks[index] = True, process, process.disk
        self.twins.clear(), self.bad.add(index)
        process.syncing = False
        self.after(0, self._tick, process, 1.0)


@pytest.fixture(params=range(5))
def world(request) -> Steered:
    return Steered(request.param)


def started() -> tuple[World, int, list[int]]:
    world = World(0)
    world.run(30)
    leader = next(process.machine.index for process in world.processes if process.machine.leadership)
    return world, leader, [index for index in range(REPLICAS) if index != leader]


def goes_on(world: World) -> bool:
    world.run(50)
    before = len(world.promises.tickets)
    world.run(200)
    return len(world.promises.tickets) > before


def cut(world: World, some: list[int]) -> None:
    world.cut.update({link: 1e9 for a in some for b in range(REPLICAS) for link in ((a, b), (b, a))})
