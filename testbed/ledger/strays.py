"""Old machines that start again and call the running replicas, none of which sends to them.

They are replicas that have been moved away from, or those of the ledger that this one was restored from.
"""

from rbfoundry.ledger.disk import QUORUM, REPLICAS, Identity, Meta
from rbfoundry.ledger.machine import Machine
from testbed.ledger.faults import EVERYONE, recover
from testbed.ledger.memory import MemoryDisk
from testbed.ledger.promises import Violation
from testbed.ledger.world import World, fixed_book

TICKS = 150


def simulate_strays(seed: int, *, restored: bool) -> int:
    """Returns how many messages the old machines sent to the running replicas."""
    world = World(seed)
    chance = world.chance
    world.run(30)
    identity = Identity("earlier") if restored else world.identity
    known = world.processes[0].machine._register
    view = known.cold_start if seed % 2 else 0  # They were left after the last cold start, or before it.
    strays: dict[int, Machine] = {}
    indexes = chance.sample(EVERYONE, chance.randint(2, REPLICAS - 1 if restored else QUORUM))
    stopped = chance.sample(EVERYONE, chance.randint(0, REPLICAS - QUORUM))
    for index in stopped:
        world.crash(index)
    sent = 0
    for tick in range(TICKS):
        if tick == TICKS // 2:
            before = len(world.promises.tickets)
        if chance.random() < 0.2:
            disk, born = MemoryDisk(Meta(identity, view, blank=False)), 10**9 + tick
            index = chance.choice(indexes)
            strays[index] = Machine(index, born, disk, 0, fixed_book(identity.origin), born)
            # as the old processes beside it tell it
            strays[index]._register.hear_of_cold_start(known.cold_start, known.electors, is_doubtful=True)
        for stray in strays.values():
            stray.tick()
            for receiver, message in stray.flush():
                if receiver in strays:
                    strays[receiver].receive(message)
                elif receiver not in indexes:
                    world.deliver(receiver, message)
                    sent += 1
        world.run(1)
    if world.counts["superseded incarnations"]:
        raise Violation(f"the old machines {sorted(indexes)} took the number of a running replica")
    if len(world.promises.tickets) == before:
        raise Violation(f"the old machines {sorted(indexes)} stopped the ledger")
    for index in stopped:
        world.restart(index)
    recover(world)
    return sent
