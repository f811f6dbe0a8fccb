"""Simulated checks whose workers keep dying, with a count of the states that they expand."""

import itertools

from rbfoundry.shard.holding import Holding
from testbed.shard.simulator import World


def counted(job, workers, **options):
    """A world whose `expanded` counts every expansion, on any shard that it ever had."""

    class Counting(Holding):
        def work(self):
            world.expanded += (done := super().work())
            return done

    world = World(job, workers, holding_class=Counting, **options)
    world.expanded = 0
    return world


def keep_killing(world, calm_seconds, away, together=False, come_back=World.restart):
    """A tenth of the workers die in each tenth of `calm_seconds`, evenly or `together`, and stay `away`."""
    count = max(world.workers // 10, 1) if together else 1

    def strike():
        for victim in itertools.islice(world.random.sample(sorted(world.hosts), len(world.hosts)), count):
            world.kill(victim)
            world.after(away, lambda victim=victim: come_back(world, victim))
        world.after(calm_seconds * count / world.workers, strike)

    world.after(calm_seconds * count / world.workers, strike)
    return world


def restart_all(world, states, gap=0.0):
    """Once so many states are stored, the workers and the director die. They return `gap` seconds apart."""

    def strike():
        for address in [*world.addresses, world.director_address]:
            world.kill(address)
        world.start_director()
        for number, address in enumerate(world.addresses):
            world.after(number * gap, lambda address=address: world.restart(address))

    world.when(lambda: world.stored >= states, strike)
    return world
