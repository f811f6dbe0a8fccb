"""Cold starts whose winner reaches only some replicas and is then lost, amid other faults."""

from collections import Counter

from rbfoundry.ledger.messages import Append, Elect, Message, Status, Vote
from testbed.ledger.faults import EVERYONE, STORM_TICKS, Storm, recover
from testbed.ledger.twins import Crowd, strike_crowd
from testbed.ledger.world import World


class Ambush:
    def __init__(self, world: World) -> None:
        self._world, self._also = world, world.on_send
        self._won: set[int] = set()
        self._warm_views: set[int] = set()
        world.on_send = self._watch

    def end(self) -> None:
        self._world.on_send = self._also

    def _watch(self, receiver: int, message: Message) -> None:
        self._also(receiver, message)
        header = message.header
        if isinstance(message, Append) and header.view == header.cold_start and header.view not in self._won:
            self._won.add(header.view)
            self._strike(header.sender)
        elif isinstance(message, Elect) and not message.cold:
            self._warm_views.add(header.view)
        elif isinstance(message, Vote) and message.granted and header.view in self._warm_views:
            self._world.counts["votes of electors"] += header.status is Status.CATCHING_UP

    def _strike(self, winner: int) -> None:
        world, chance = self._world, self._world.chance
        others = chance.sample(sorted(set(EVERYONE) - {winner}), len(EVERYONE) - 1)
        until = world.now + chance.choice([20, 60])

        def silence(deaf: list[int]) -> None:
            world.cut.update({(winner, other): until for other in deaf})

        silence(others[: chance.randint(2, 3)])
        world.after(chance.choice([0.1, 1, 5]), silence, others)


def simulate_cold_starts(seed: int) -> Counter[str]:
    world = World(seed, upgraded=seed % 3 == 0)
    chance = world.chance
    world.cramped, world.follower_reads, *options = (chance.random() < 0.3 for _ in range(5))
    storm = Storm(world, *options)
    ambush = Ambush(world)
    for _ in range(3):
        world.run(STORM_TICKS / 2)
        storm._outage()
    world.run(STORM_TICKS / 2)
    ambush.end(), storm.end()
    return recover(world)


def simulate_cold_twins(seed: int) -> Counter[str]:
    ambush = Ambush(world := Crowd(seed))
    strike_crowd(world)
    ambush.end()
    return recover(world)
