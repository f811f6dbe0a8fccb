"""Whatever goes on for ever takes bounded memory, disk and rounds."""

import gc
import math
import sys
from types import BuiltinFunctionType, FunctionType, ModuleType

import pytest

from rbfoundry.controller.config import Limits, Timing
from rbfoundry.controller.machine import wire
from testbed.controller import lies
from testbed.controller.world import World
from tests.controller.simulation.situations import SHARE, a_signs_a_slot_twice, delay, liar_in, rounds, short

TIGHT = Limits(history_bytes=1, slots=8, vote_bytes=4000, payload_bytes=4000, heads=4)


def memory(member):
    """All that the machine refers to, except its store and the simulator's own objects."""
    seen, waiting, size = {id(member), id(member.store), id(member.key)}, [member.machine], 0
    while waiting:
        each = waiting.pop()
        if id(each) not in seen and not isinstance(
            each, type | ModuleType | FunctionType | BuiltinFunctionType
        ):
            seen.add(id(each))
            size += sys.getsizeof(each)
            waiting += gc.get_referents(each)
    return size


def warmed_up():
    """The caches of the log and of a's lane are full."""
    world = short("liar-4", limits=TIGHT)
    world.send("a", 1100, gap=0.006)
    return world


def growth(world, step, times):
    """How much more the fullest member takes after three times as many steps, in memory and on disk."""
    peaks = []
    for repeats in times, 2 * times:
        samples = []
        for turn in range(repeats):
            step()
            if turn % (times // 5) == times // 5 - 1:
                running = [world[label] for label in world.honest if world[label].is_running]
                samples.append((max(map(memory, running)), max(member.store.size for member in running)))
        peaks.append([max(column) for column in zip(*samples, strict=True)])
    return peaks[1][0] - peaks[0][0], peaks[1][1] - peaks[0][1]


@pytest.mark.parametrize("peer", ["runs", "is cut off", "does not read", "has a program that does not read"])
def test_steady_traffic_costs_only_a_hash_for_each_batch(peer):
    world = warmed_up()
    if peer == "is cut off":
        world.cut("d")
    elif peer == "does not read":
        world.hold("abc", "d")
        for label in "abc":
            world[label].machine.set_congested(world["d"].key.public, True)
    world["d"].program.paused = "program" in peer
    in_memory, on_disk = growth(world, lambda: world.send("a", size=400), 300)
    assert in_memory < 20_000
    assert on_disk < 600 * 10 + SHARE
    world.reset("d")
    world.rest()


def _unserved_heads(liar, world):
    liar.manners.serves = ()
    liar.name("abc", *(liar.sign(None, (1, 0)) for _ in range(5)))


def _served_heads(liar, world):
    liar.name("abc", liar.sign(None, (1, 0), size=600))


def _heads_in_epochs_that_never_were(liar, world):
    liar.name("abc", liar.sign(None, (1, world.random.randrange(1 << 32))))


def _losing_bodies(liar, world):
    """In each slot, a large batch is fetched, and then a small one is decided."""
    parent = liar.own()[-1] if liar.own() else None
    liar.broadcast("a", liar.sign(parent, size=3000), types=[1])
    world.run(0.01)
    liar.broadcast("abc", liar.sign(parent))


def _unfinished_bodies(liar, world):
    liar.manners.serves = ()
    batch = liar.sign(size=50_000)
    liar.vote("abc", batch)
    liar.say("abc", wire.Batch(batch.header, len(batch.body), 0, batch.body[:-1]))


def _claims(liar, world):
    random = world.random
    lane, slot = random.randrange(8), random.randrange(1 << 30)
    ref = wire.Ref(2, 0, slot, random.randbytes(32))
    liar.say("abc", wire.Status([(lane, [(slot, ref.hash)])], True, True, 0), wire.Covered(lane, ref))
    liar.say(
        "abc", wire.Probe(lane, ref), wire.Fetch(lane, ref, 0, (0, 0, 0)), wire.Again(lane, slot, slot + 9)
    )


def _signatures_on_rounds(liar, world):
    liar.ready("abc", (2, world.random.randrange(2, 1 << 32)))


FLOODS = [
    lies.flood_with_votes,
    lies.equivocate,
    lies.pester,
    lies.greet_falsely,
    _unserved_heads,
    _served_heads,
    _heads_in_epochs_that_never_were,
    _losing_bodies,
    _unfinished_bodies,
    _claims,
    _signatures_on_rounds,
]


@pytest.mark.parametrize("flood", FLOODS, ids=lambda flood: flood.__name__.strip("_"))
def test_an_endless_flood_takes_a_bounded_share(flood):
    world = warmed_up()
    liar = liar_in(world, "d", quiet=False)
    world.change()

    def step():
        flood(liar, world)
        world.run(0.25)

    in_memory, on_disk = growth(world, step, 200)
    assert in_memory < 20_000
    assert on_disk < 400 * 3 * 10 + 2 * SHARE
    assert delay(world, "a") < 0.05
    world.rest()


def test_a_liar_gets_eight_rounds_and_then_one_a_day_whoever_restarts():
    world = World.running("liar-4")
    liar = liar_in(world, "d")

    def pester(times):
        for turn in range(times):
            liar.ask("abc")
            world.run(1)
            if turn % 5 == 4:
                world.crash("abc")
                world.start("abc")
                world.run(3)
            assert delay(world, "a") < 0.2

    pester(30)
    assert 0 < rounds(world) <= 8
    world.rest()


def test_a_peer_earns_its_rounds_back():
    world = World.running("liar-4", limits=Limits(timing=Timing(grant=100)))
    liar = liar_in(world, "d")
    world.every(1, lambda: liar.ask("abc"))
    world.run(50)
    used = rounds(world)
    world.run(300)
    assert (used, rounds(world)) == (8, 11)


def test_a_clock_that_is_set_forward_earns_no_rounds():
    world = World.running("liar-4")
    liar = liar_in(world, "d")
    world.every(1, lambda: liar.ask("abc"))
    for turn in range(20):
        for label in "abc":
            world[label].clock_error = turn % 2 * 86_400 * 30
        world.run(3)
    assert rounds(world) <= 8 + 8  # one jump may pass for a month, but not each of them


def test_a_liar_that_has_used_up_its_rounds_leaves_a_lost_folder_its_own():
    world = World.running("mixed-6")
    liar = liar_in(world, "f", quiet=False)
    liar.manners.votes = liar.manners.serves = ()
    world.every(0.5, lambda: liar.ask("abcde"))
    world.run(20)
    used = rounds(world)
    lines = a_signs_a_slot_twice(world, "bc")
    world.rest()
    assert sorted(world.got("d")) == lines
    assert rounds(world) == used + 1


@pytest.mark.parametrize("has_a_slow_reader", [False, True])
def test_a_member_makes_room_on_its_disk_for_what_it_fetches(has_a_slow_reader):
    world, spare = World.running("crash-3", share=16 << 20), []

    def measure():
        spare.append((152 << 20) - 3 * world["b"].store.size)
        world["b"].store.spare_bytes = spare[-1]

    for _ in range(45):
        measure()
        world.send("a", size=1_000_000, gap=0.3)
    world.cut("b")
    world.send("a", 16, size=1_000_000)
    world.run(2)
    world.every(0.001, measure)
    if has_a_slow_reader:
        world["b"].machine.log.readings["slow"] = 0, math.inf
    world.rest()
    assert len(world.got("b")) == 61
    assert min(spare) > 0


def test_a_history_is_cut_short_before_it_fills_the_disk():
    world, disk = World.running("crash-3", share=1 << 20), 40 << 20
    for _ in range(100):
        world["b"].store.spare_bytes = disk - 2 * world["b"].store.size
        world.send("a", size=300_000, gap=0.3)
    assert 2 << 20 < world["b"].store.size < 8 << 20
    assert (len(world.got("b")), sum("nearly full" in alarm for alarm in world["b"].alarms)) == (100, 1)


def test_what_a_liar_serves_beyond_a_window_does_not_pile_up():
    world = short("liar-4", share=50_000)
    liar = liar_in(world, "d", quiet=False)
    for batch in liar.chain(8, size=20_000):
        liar.broadcast("abc", batch)
        world.run(0.1)
    world.change()
    liar.manners.serves = liar.manners.refuses = ()
    for _ in range(12):
        old = liar.sign(None, (1, 0), size=200_000)
        liar.name("a", head := liar.sign(old, (1, 1)))
        world.run(0.1)
        liar.say("a", *(wire.Batch(each.header, len(each.body), 0, each.body) for each in (head, old)))
        world.run(10)
    assert world["a"].machine.context.lanes[world.tap.lane("d")].state.staged_bytes < 500_000
