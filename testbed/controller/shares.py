"""Trials of a liar's share of time, a slow uplink, memory and disk. Each needs a group that is whole."""

import gc
import sys
from types import FunctionType, ModuleType

from rbfoundry.controller.config import Limits
from testbed.controller.disk import Disk
from testbed.controller.groups import HEARSAY, Family
from testbed.controller.judge import Violation
from testbed.controller.liar import HONEST, Mood
from testbed.controller.tricks import Tricks

BURST = 8  # alarms
UPLINK = 250_000  # bytes a second
ADDED_SECONDS = 0.2  # that a file may add to an alarm's delay
LEAK_BYTES = 24  # a round: less than any entry that could be left behind
MOST_ROUNDS = 12_800
BESIEGED = Family(("byzantine:1",), ((HEARSAY, 5),), 1)
SIEGE_LIMITS = Limits(history_bytes=40_000, slots=8, vote_bytes=8000, payload_bytes=8000)  # soon full


def race(run):
    """A burst of alarms on fast links, after and while the liars flood. It must not go slot by slot."""
    world, rng, origin = run.world, run.rng, run.rng.choice(run.judge.correct)
    run.tricks.target = origin.name
    flood = rng.choice((*Tricks.FLOODS, *["crowd_out"] * 4))
    for trick in (flood, flood, rng.choice(Tricks.FLOODS), rng.choice(("change_mood", "fall_silent"))):
        run.lie(trick)
        world.run(0.04)
    limits, size = [node.limits for node in run.judge.correct], rng.choice((0, 0, 600))
    roomy = all(each.slots >= 2 * BURST and each.vote_bytes > 1500 * BURST for each in limits)
    seconds = (0.4 if size else 0.2) if roomy else 0.5 * BURST
    keys = [key for _ in range(BURST) if (key := run.say(origin, size))]
    run.lie(flood)
    expect(run, origin, keys, run.judge.correct, seconds)


def rolling_change(run):
    """Deliveries go on after each member's move to a new epoch."""
    world, rng, names = run.world, run.rng, run.world.epochs[-1][1].names
    source = rng.choice([text for text, n in run.family.designs if n == len(names)])
    world.add_epoch(source, run.family.faults, names)
    run.lie(rng.choice(("change_mood", "fall_silent")))
    for name in rng.sample(names, len(names)):
        if name not in run.judge.gone:
            run.note(f"{name} moves to epoch {len(world.epochs)}")
            world[name].move()
            origin = rng.choice(run.judge.correct)
            keys = [key for key in [run.say(origin)] if key]
            expect(run, origin, keys, run.judge.correct, 1)


def rescue(run):
    """A member that was away cannot reach a file's origin. Liars offer it, and do not serve it well."""
    world, rng = run.world, run.rng
    origin, laggard = rng.sample(run.judge.correct, 2)
    for liar in run.coalition.liars:
        liar.moods = {}
    run.note(f"{laggard.name} is away")
    world.isolate(laggard.name)
    keys = [key for _ in range(2) if (key := run.say(origin, 12_000))]
    if not world.until(lambda: all(key in origin.confirmed for key in keys), 3):
        return run.heal()  # a liar that has been found out is no help
    service = rng.choice(("trickle", "ignore", "corrupt"))
    for liar in run.coalition.liars:
        liar.moods = {laggard.name: Mood(service=service)}
    run.note(f"{laggard.name} is back, but cut from {origin.name}; liars {service}")
    world.partition([(origin.name, laggard.name)])
    waits = len(run.coalition.liars) * len(keys) * run.timing.stall
    expect(run, origin, keys, [laggard], waits + run.timing.stall + 1.5)
    return run.heal()


def slow_uplinks(run):
    """A file goes out at 2 Mbit/s, and liars ask for it again and again. Alarms must pass it."""
    world, rng = run.world, run.rng
    sender, other = rng.sample(run.judge.correct, 2)
    for liar in run.coalition.liars:
        liar.moods = dict.fromkeys(world.parties, rng.choice((HONEST, Mood(pong_delay=0.15))))
    world.uplinks = {node.name: UPLINK for node in run.judge.honest}
    run.note("uplinks are slow")
    world.run(1)
    calm = max(
        expect(run, origin, [run.say(origin, 300, urgent=True)], run.judge.correct, 1)
        for origin in (sender, other)
    )
    size, began = 64 << 10, world.now
    file = run.say(sender, size)
    for origin in other, sender, other:
        world.run(rng.uniform(0.02, 0.2))
        run.lie("pull")
        key = run.say(origin, 300, urgent=origin is sender)
        expect(run, origin, [key], run.judge.correct, calm + ADDED_SECONDS)
    copies = len(world.parties) - 1
    expect(run, sender, [file], run.judge.correct, began + 2 * copies * size / UPLINK + 1 - world.now)
    world.uplinks = {}


def expect(run, origin, keys, nodes, seconds):
    """Returns how long `nodes` took to have them. The origin is not waited for."""
    judge, world, since = run.judge, run.world, run.world.now
    programs = {node.name: judge.program(node) for node in nodes if node is not origin}

    def lacking():
        judge.watch()
        return [
            name
            for name, program in programs.items()
            if not all(key in program.first or key in program.missable for key in keys)
        ]

    if not world.until(lambda: not lacking(), seconds, step=min(seconds / 20, 0.1)):
        raise Violation("no throttling", f"{lacking()} still wait for {origin.name} after {seconds:.2f} s")
    return world.now - since


def siege(run, trick, most_bytes):
    """Repeat a trick until as many rounds again grow no member. Returns the rounds, memory and disk."""
    for node in run.judge.correct:
        run.say(node, 600)
    run.converge()
    rounds, before = 0, None
    while rounds < MOST_ROUNDS:
        more = max(rounds, 200)
        for _ in range(more):
            run.tricks.play(trick, run.rng)
            run.world.run(0.02)
        run.world.run(1)
        rounds += more
        sizes = [(memory_of(node.machine), node.disk.size) for node in run.judge.correct]
        now = [max(column) for column in zip(*sizes, strict=True)]
        if max(now) > most_bytes:
            break
        if before and all(new - old <= LEAK_BYTES * more for old, new in zip(before, now, strict=True)):
            return rounds, *now
        before = now
    raise Violation("a share of memory and disk", f"{now} bytes and growing after {rounds} times {trick}")


def memory_of(machine):
    seen, todo, size = set(), [machine], 0
    while todo:
        thing = todo.pop()
        if id(thing) not in seen and not isinstance(thing, type | ModuleType | FunctionType | Disk):
            seen.add(id(thing))
            size += sys.getsizeof(thing)
            todo += gc.get_referents(thing)
    return size
