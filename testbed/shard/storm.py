"""Random faults for the simulator. Whatever they are, the check must end as a calm one does."""

import random
from dataclasses import replace
from functools import partial

from rbfoundry.core.accounts import Tally
from rbfoundry.shard.shard import Shard
from testbed.shard.simulator import TIMING, Relaying, Weather, World
from testbed.shard.spaces import key_of, map_of


def storm(job, seed, key=b""):
    """A world in which up to six faults strike, each once a random share of the states is stored."""
    dice = random.Random(seed)
    weather = Weather(dice.choice([0, 0, 0.01, 0.1]), dice.choice([0, 0.05]), dice.choice([0.002, 0.02]))
    world = World(
        job,
        workers=dice.choice([2, 3, 5, 8]),
        seed=seed,
        key=key,
        weather=weather,
        slice_states=dice.choice([8, 64]),
        max_backlog=dice.choice([64, 1 << 20]),
    )

    def strike():
        victim, other = dice.sample(world.addresses, 2)
        seconds = dice.choice([0.1, 0.6, 1.0, 3.0])
        everyone = [*world.addresses, *world.directors]
        match dice.randrange(9):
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
                world.cut([victim], dice.choice([[other], everyone]), seconds)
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
    for _ in range(dice.randint(1, 6)):
        stored, delay = dice.uniform(0, states), dice.choice([0, 0, dice.uniform(0, 1.5)])
        world.when(lambda at=stored: world.stored >= at, lambda delay=delay: world.after(delay, strike))
    return world


def keyed_storm(job, seed):
    """The same storm with most steps kept inside their ranges, ranges moved at random, and perhaps relays."""
    dice, world = random.Random(f"moves {seed}"), storm(job, seed, key_of(job))

    def move():
        if plan := world.director.plan:
            ranges = dice.sample(range(len(plan.owners)), dice.choice([1, 3, len(plan.owners)]))
            world.move({index: dice.choice(plan.members).life for index in ranges})

    for _ in range(dice.randint(0, 6)):
        stored, delay = dice.uniform(0, len(map_of(job).successors)), dice.choice([0, dice.uniform(0, 1.5)])
        world.when(lambda at=stored: world.stored >= at, lambda delay=delay: world.after(delay, move))
    world.shard_class = dice.choice([Shard, Relaying])
    world.slice_states = dice.choice([1, 2, world.slice_states])  # small ones get ranges packed
    return world


def totals(accounts):
    """Generated, received, stored, duplicates and expanded over all ranges, then the placements."""
    sums = [Tally()] * 5
    for account in accounts.ranges:
        sums = [total.plus(tally) for total, tally in zip(sums, account[2:7], strict=True)]
    return [*sums, accounts.placements]


def duel(job, seed):
    """A world in which two directors live and move ranges, and either may begin its term last."""
    dice = random.Random(seed)
    weather = Weather(delay=dice.choice([0.002, 0.02]))
    timing = replace(TIMING, gather=dice.uniform(0.2, 0.5))
    world = World(job, dice.choice([2, 3, 5]), seed, weather, slice_states=4, timing=timing)
    world.start_director()

    def move(address):
        director = world.directors.get(address)
        if director and director.plan and address not in world.paused:
            plan = director.plan
            moves = {dice.randrange(len(plan.owners)): dice.choice(plan.members).life}
            for message in director.move(moves):
                world.post(*message)

    for address, director in world.directors.items():
        some = dice.sample(world.addresses, dice.choice([world.workers, dice.randint(1, world.workers)]))
        director.workers = some + dice.choice([[], ["absent"]])
        world.pause(address, dice.uniform(0, 0.5))
        for _ in range(dice.randint(0, 6)):
            world.after(dice.uniform(0, 1), partial(move, address))
        for _ in range(dice.randint(0, 2)):
            seconds, victim = dice.uniform(0, 1), dice.choice([address, *world.addresses])
            world.after(dice.uniform(0, 1), partial(world.pause, victim, seconds))
    return world
