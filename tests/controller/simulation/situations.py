"""What several scripted scenarios share. `World.rest` and `World.settle` judge every promise, so a scenario
asserts only what is particular to it."""

from math import inf

from rbfoundry.controller.config import Limits, Timing
from rbfoundry.controller.machine import wire
from testbed.controller.liar import silent
from testbed.controller.world import World

SHARE = 2048  # four short lines, each in a batch of its own
SCANT = Limits(history_bytes=1)  # it keeps only each lane's share
NO_ROUNDS = Limits(history_bytes=1, timing=Timing(stuck=inf))  # so that none makes up for a fault
INIT, ECHO, READY = range(3)  # the types of Bracha's protocol


def short(design, keepers="", share=SHARE, limits=SCANT):
    """A group in which only the `keepers` have more history than a small share."""
    world = World.running(design, share=share, limits=limits)
    for label in keepers:
        world.stop(label)
        world[label].limits = Limits()
        world.start(label)
    world.run(0.1)
    return world


def liar_in(world, label, quiet=True):
    liar = world.corrupt(label)
    if quiet:
        liar.manners = silent()
    world.run(0.1)
    return liar


def payloads(world, *signed):
    return [payload for batch in signed for payload in world.record.batches[batch.ref.hash].payloads]


def only_b_hears_a(world, count=1, size=0):
    """Under a model without liars, b delivers lines of a that nobody else has heard of."""
    world.cut("ab", "cdefg")
    lines = world.send("a", count, size)
    world.run(0.1)
    assert world.got("b")[-count:] == lines
    assert not set(lines) & set(world.got("c"))
    return lines


def only_a_decides(world, liar):
    """Among four, a delivers a line of the liar d. b has voted for it, and c has not heard of it."""
    world.cut("c")
    batch = liar.sign()
    liar.broadcast("a", batch)
    liar.broadcast("b", batch, types=[INIT, ECHO])
    world.run(0.1)
    assert (world.got("a"), world.got("b")) == (payloads(world, batch), [])
    return batch


def a_signs_a_slot_twice(world, holders):
    """The holders have an alarm of a, and are away while a loses its folder and sends another."""
    world.cut("a" + holders, [label for label in world.roster if label not in "a" + holders])
    lines = world.send("a", urgent=True)
    world.lose_folder("a")
    world.mend()
    world.cut(holders)
    world.start("a")
    lines += world.send("a", urgent=True)
    world.run_until(lambda: world.record.programs["a"].sent[-1].line, step=0.1)
    assert len(world.record.heads(("a", True))) == 2
    return lines


def rounds(world):
    return max(epoch[1] for _, program in world.record.honest() for epoch in program.entered)


def delay(world, origin, size=0, **options):
    """How long a new line takes to reach every honest member that runs."""
    [line] = world.send(origin, size=size, gap=0, **options)
    running = [label for label in world.honest if world[label].is_running]
    return world.run_until(lambda: all(line in world.got(label, origin) for label in running), step=0.002)


def is_a(*kinds):
    """A trap for `World.hold`."""
    return lambda message: isinstance(message, kinds)


def vouches(message):
    return isinstance(message, wire.Status) and bool(message.tips)
