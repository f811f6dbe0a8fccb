"""Random faults for the simulator. Whatever they are, the check must end as a calm one does."""

import random
from dataclasses import replace
from functools import partial

from rbfoundry.core.accounts import Tally
from rbfoundry.shard.shard import Shard
from testbed.shard.damage import DAMAGE
from testbed.shard.simulator import SAVING_OFTEN, TIMING, Relaying, Weather, World
from testbed.shard.spaces import key_of, map_of


def storm(job, seed, key=b""):
    """A world in which up to six faults strike, each once a random share of the states is stored."""
    rng = random.Random(seed)
    weather = Weather(rng.choice([0, 0, 0.01, 0.1]), rng.choice([0, 0.05]), rng.choice([0.002, 0.02]))
    world = World(
        job,
        workers=rng.choice([2, 3, 5, 8]),
        seed=seed,
        key=key,
        weather=weather,
        slice_states=rng.choice([8, 64]),
        max_backlog=rng.choice([64, 1 << 20]),
    )

    def strike():
        victim, other = rng.sample(world.addresses, 2)
        seconds = rng.choice([0.1, 0.6, 1.0, 3.0])
        everyone = [*world.addresses, *world.directors]
        match rng.randrange(9):
            case 0 if len(world.hosts) > 1:
                world.kill(victim)
            case 0 | 1:
                world.restart(victim)
            case 2:
                world.pause(victim, seconds)
            case 3:
                world.cut([victim], everyone, seconds)
                world.cut(everyone, [victim], seconds)
            case 4:
                world.cut([victim], rng.choice([[other], everyone]), seconds)
            case 5:
                world.kill(world.director_address)
                world.after(seconds, world.start_director)
            case 6:
                world.pause(world.director_address, seconds)
            case 7:
                world.pause(world.director_address, seconds + 0.5)
                world.after(seconds, world.start_director)
            case 8:
                world.cut(world.addresses, [world.director_address], seconds)

    states = len(map_of(job).successors)
    _spoil_disks(world, states, random.Random(f"disks {seed}"))
    for _ in range(rng.randint(1, 6)):
        stored, delay = rng.uniform(0, states), rng.choice([0, 0, rng.uniform(0, 1.5)])
        world.when(lambda at=stored: world.stored >= at, lambda delay=delay: world.after(delay, strike))
    return world


def _spoil_disks(world, states, rng):
    """Some storms save no checkpoint. Others damage disks, and restart several workers at once."""

    def spoil():
        for address in rng.sample(world.addresses, rng.randint(1, world.workers)):
            if damage := rng.choice([None, *DAMAGE.values()]):
                damage(world.disk(address), rng)
            if address in world.hosts and rng.random() < 0.7:
                world.restart(address)

    world.saves, world.timing = rng.random() < 0.85, rng.choice([TIMING, TIMING, SAVING_OFTEN])
    for _ in range(rng.choice([0, 0, 1, 2])):
        stored = rng.uniform(0, states)
        world.when(lambda at=stored: world.stored >= at, spoil)


def keyed_storm(job, seed):
    """The same storm with most steps kept inside their ranges, ranges moved at random, and perhaps relays."""
    rng, world = random.Random(f"moves {seed}"), storm(job, seed, key_of(job))

    def move():
        if plan := world.director.plan:
            ranges = rng.sample(range(len(plan.owners)), rng.choice([1, 3, len(plan.owners)]))
            world.move({index: rng.choice(plan.members).incarnation for index in ranges})

    for _ in range(rng.randint(0, 6)):
        stored, delay = rng.uniform(0, len(map_of(job).successors)), rng.choice([0, rng.uniform(0, 1.5)])
        world.when(lambda at=stored: world.stored >= at, lambda delay=delay: world.after(delay, move))
    world.shard_class = rng.choice([Shard, Relaying])
    world.slice_states = rng.choice([1, 2, world.slice_states])  # small ones get ranges packed
    return world


def totals(accounts):
    """Generated, received, stored, duplicates and expanded over all ranges, then the placements."""
    sums = [Tally()] * 5
    for account in accounts.ranges:
        sums = [total.plus(tally) for total, tally in zip(sums, account[2:7], strict=True)]
    return [*sums, accounts.placements]


def duel(job, seed):
    """A world in which two directors live and move ranges, and either may begin its term last."""
    rng = random.Random(seed)
    weather = Weather(delay=rng.choice([0.002, 0.02]))
    timing = replace(TIMING, gather=rng.uniform(0.2, 0.5))
    world = World(job, rng.choice([2, 3, 5]), seed, weather, slice_states=4, timing=timing)
    world.start_director()

    def move(address):
        director = world.directors.get(address)
        if director and director.plan and address not in world.paused:
            plan = director.plan
            moves = {rng.randrange(len(plan.owners)): rng.choice(plan.members).incarnation}
            for message in director.move(moves):
                world.post(*message)

    for address, director in world.directors.items():
        some = rng.sample(world.addresses, rng.choice([world.workers, rng.randint(1, world.workers)]))
        director.workers = some + rng.choice([[], ["absent"]])
        world.pause(address, rng.uniform(0, 0.5))
        for _ in range(rng.randint(0, 6)):
            world.after(rng.uniform(0, 1), partial(move, address))
        for _ in range(rng.randint(0, 2)):
            seconds, victim = rng.uniform(0, 1), rng.choice([address, *world.addresses])
            world.after(rng.uniform(0, 1), partial(world.pause, victim, seconds))
    return world
