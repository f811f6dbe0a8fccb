"""Steps of a run that take several moves in the right order, which chance alone would seldom draw."""

from contextlib import suppress

from rbfoundry.controller.machine.store import VALUE
from testbed.controller import health
from testbed.controller.disk import Damaged


def ambush(run):
    """Strike at the very moment when the first member has delivered something."""
    rng, world = run.rng, run.world
    rng.choice((run.partition, run.slow_down, lambda: None))()
    if rng.random() < 0.5:
        run.set_slow(run.slow | {node.name: 0.03 for node in run.running(rng.randint(1, len(world.parties)))})
    before = {node: len(node.events) for node in run.judge.correct}
    run.lie("whisper") if run.coalition.liars and rng.random() < 0.6 else run.talk()
    world.run(0.01 * bool(run.coalition.liars))
    run.lie("finish")
    world.until(lambda: any(len(node.events) > count for node, count in before.items()), 0.1, 0.001)
    first = next((node for node, count in before.items() if len(node.events) > count), None)
    run.lie("fall_silent")
    blow = rng.random()
    for node in run.running(len(world.parties)) if blow < 0.7 else ():
        if node is not first and rng.random() < 0.8:
            run.stop(node)
            run.start(node)
    if blow < 0.35:
        run.kill(first)
    elif blow < 0.5 and run.has_place():
        run.lose_disk(first)
    elif blow > 0.7:
        run.begin_epoch()
        while run.roll():
            pass


def drown(run):
    """An alarm waits for a slow program while liars fill the history."""
    run.stop_reading()
    for node in run.running(1):
        run.say(node)
    for _ in range(2):
        run.world.run(0.1)
        run.lie("spam")
    run.world.run(0.7)


def forget(run):
    """An origin loses its disk when only some have heard it, and comes back to only the others."""
    for origin in run.running(1) if run.has_place() and not run.leaving else ():
        others = [name for name in run.world.parties if name != origin.name]
        heard = run.rng.sample(others, run.rng.randint(1, max(len(others) // 2, 1)))
        run.note(f"only {''.join(heard)} hear {origin.name}, and are then cut from it")
        run.world.partition((origin.name, name) for name in others if name not in heard)
        run.world.run(0.06)
        run.say(origin, run.rng.choice((0, 600)))
        run.world.run(run.rng.choice((0.005, 0.02)))
        run.world.partition((origin.name, name) for name in heard)
        run.lose_disk(origin)
        run.lie(run.rng.choice(("fall_silent", "change_mood")))
        run.world.run(1.5 * run.timing.recovery)
        run.say(origin)
        run.meanwhile(1)


def gush(run):
    """More than a slow link's queue, or the transfers of one stream, can take at once."""
    for origin in run.running(1) if len(run.world.parties) < 6 else ():
        run.slow_down()
        count, size = run.rng.choice(((20, 600), (20, 600), (300, 400)))
        for _ in range(count):
            run.say(origin, size)
            run.world.run(0.001)


def absence(run):
    """A member is away while the history turns over. It returns over slow links, and is disturbed."""
    world, rng = run.world, run.rng
    if len(run.running(2)) < 2:
        return
    run.heal()
    absent, origin = run.running(2)
    run.stop(absent)
    dropouts = []  # each keeps an older part of the history
    for _ in range(rng.randint(1, 3)):
        size, urgent = rng.choice((0, 400, 2000)), rng.choice((0, 0.3))
        for _ in range(rng.choice((6, 12, 30)) if origin.up else 0):
            run.say(origin, size, urgent=rng.random() < urgent)
            world.run(0.004)
        world.run(0.3)
        for node in run.running(1) if rng.random() < 0.6 else ():
            if node is not origin:
                run.stop(node)
                dropouts.append(node)
        what = rng.random()
        if what < 0.4 and origin.up:
            run.stop(origin)
            run.start(origin)
        elif what < 0.55:
            run.begin_epoch()
            while run.roll():
                pass
        elif what < 0.65 and run.has_place():
            run.lose_disk()
        elif what < 0.7:
            run.restart()
    if rng.random() < 0.3 and (others := [node for node in run.judge.correct if node is not absent]):
        run.kill(rng.choice(others))
    if rng.random() < 0.3:
        run.lie("creep")
    if rng.random() < 0.6:
        run.note("uplinks are slow")
        world.uplinks = dict.fromkeys(world.parties, rng.choice((30_000, 100_000)))
        world.uplinks |= {node.name: 8000 for node in dropouts}
    for node in absent, *dropouts:
        if node.name not in run.judge.gone:
            run.start(node)
    for _ in range(rng.randint(1, 4)):
        world.run(rng.choice((0.06, 0.15, 0.5, 1.2)))
        health.check_states(run.judge)
        what = rng.random()
        if what < 0.4 and absent.up:
            run.blip(absent)
        elif what < 0.8:
            run.lie(rng.choice(("creep", "creep", "vouch", "change_mood", "fall_silent")))
        else:
            run.talk()
    world.run(rng.choice((0, 3 * run.timing.overdue)))
    world.uplinks = {}


def two_absences(run):
    """One that left later keeps an old stream that the rest have pruned, and serves it over a slow link."""
    world, rng = run.world, run.rng
    if len(chosen := run.running(3)) < 3:
        return
    run.heal()
    origin, *absent = chosen
    for node, size in zip(absent, (400, 2000), strict=True):
        run.stop(node)
        if node is absent[1]:
            run.stop(origin)
            run.start(origin)
        for _ in range(rng.choice((12, 30))):
            run.say(origin, size)
            world.run(0.004)
        world.run(rng.choice((0.3, 1.2 * run.timing.recovery)))
    world.uplinks = {absent[1].name: rng.choice((4000, 30_000))}
    for node in reversed(absent):
        run.start(node)
    world.run(2 * run.timing.stall)
    world.uplinks = {}


def rot(run):
    """A bit flips on the disk of a member that is down. It must stop or be right, and then gets a new one."""
    world, rng = run.world, run.rng
    for node in run.running(1) if run.has_place() else ():
        if node not in run.judge.correct or len(run.judge.correct) == 1:
            return
        run.stop(node)
        keys = sorted(node.disk.rows)
        run.note(f"a row of {node.name} is damaged")
        run.counts["damaged rows"] += 1
        node.disk.rotten = rng.choice(
            [key for key in keys if key.startswith(VALUE) and rng.random() < 0.7] or keys
        )
        with suppress(Damaged):
            run.start(node)
            for other in run.judge.correct:
                run.start(other)
            world.run(2 * run.timing.recovery)
        run.lose_disk(node, careful=False)


def outage(run):
    """Links stay down for long, however many: health must then tell."""
    run.partition()
    run.talk()
    run.talk()
    run.world.run(0.1)
    since = run.world.now
    run.world.run(run.timing.overdue + 4 * run.timing.stall + 4 * max(run.slow.values(), default=0))
    health.check_states(run.judge)
    if (
        len(run.world.epochs) == 1
        and not run.slow
        and all(node.deaf_until < since for node in run.world.nodes)
    ):
        health.check_warnings(run.judge, since)
