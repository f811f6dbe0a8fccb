"""Steps of a run that take several moves in the right order, which chance alone would seldom draw."""


def ambush(run):
    """Strike at the very moment when the first member has delivered something."""
    rng, world = run.rng, run.world
    rng.choice((run.partition, run.slow_down, lambda: None))()
    if rng.random() < 0.5:
        run.slow |= {node.name: 0.03 for node in run.running(rng.randint(1, len(world.parties)))}
        run.slowest = max(run.slowest, 0.03)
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


def outage(run):
    """Links stay down for long, however many: health must then tell."""
    run.partition()
    run.talk()
    run.talk()
    run.world.run(0.1)
    since = run.world.now
    run.world.run(run.timing.overdue + 4 * run.timing.stall + 4 * max(run.slow.values(), default=0))
    if len(run.world.epochs) == 1 and not run.slow:
        run.judge.check_warnings(since)
