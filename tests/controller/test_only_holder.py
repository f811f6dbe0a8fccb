"""In a group with liars, one peer alone has what a member lacks. It is waited for if it does its part."""

import pytest

from rbfoundry.controller.config import Limits
from rbfoundry.controller.machine.wire import Want
from testbed.controller.world import World
from testbed.known import source
from tests.controller.test_catching_up import LARGE, SMALL, group, has, misses, numbers, repeat, send, tamper


def lagging(count, size):
    """c lacks that many lines of a, and only d still has the first."""
    world = World(0, source("bracha"), "byzantine:1", "abcd")
    for name in "ab":  # they lend little room
        world[name].limits = Limits(history_bytes=SMALL, payload_bytes=100_000)
    assert world.start().settle()
    world["c"].stop()
    send(world, "a", range(count), size)
    return world


def distance(world, name, seconds):
    world.delay = lambda sender, receiver, frame: seconds if name in (sender, receiver) else 0.001


def test_it_is_not_charged_for_the_round_trips_of_a_distant_member():
    world = lagging(1500, 600)
    distance(world, "c", 0.15)
    world["c"].start()
    assert world.until(has(world["c"], 1499), 200)
    assert numbers(world["c"]) == list(range(1500))


def test_nor_for_those_of_its_own_long_path():
    world = lagging(1500, 600)
    distance(world, "d", 0.07)
    world["c"].start()
    assert world.until(has(world["c"], 1499), 200)
    assert numbers(world["c"]) == list(range(1500))


def test_nor_for_what_the_others_prune_while_the_member_is_paused():
    world = lagging(300, 2000)
    world.uplinks = {"d": 150_000}
    world["c"].start()
    assert world.until(lambda: world["c"].events, step=0.01)
    world["c"].stall(30, paused=True)
    world.uplinks = {}
    send(world, "a", range(300, 1800), 2000)
    world.uplinks = {"d": 150_000}
    assert world.until(has(world["c"], 1799), 200)
    assert numbers(world["c"]) == list(range(1800))


def test_it_is_asked_before_an_origin_that_has_pruned_the_payload():
    world, asked = lagging(50, 2000), set()

    def note(sender, receiver, section):
        asked.update([receiver] * (isinstance(section, Want) and section.slot < 20))
        return [section]

    tamper(world, note)
    world["c"].start()
    assert world.until(has(world["c"], 49))
    assert asked == {"d"}


def test_one_that_serves_less_than_the_origin_sends_does_not_keep_the_member_behind_for_ever():
    world = lagging(100, 20_000)
    counter = iter(range(100, 1 << 20))
    repeat(world, 0.1, lambda: world["a"].broadcast((b"%d" % next(counter)).ljust(20_000)))
    world.uplinks = {"d": 120_000}
    world["c"].start()
    assert world.until(lambda: misses(world["c"]), 120, step=1)
    world.run(5)
    assert numbers(world["c"])[-1] > numbers(world["b"])[-1] - 20


def test_the_time_for_which_it_was_away_does_not_count_once_it_is_back():
    world = lagging(50, 2000)
    world.partition(["cd"])
    world["c"].start()
    assert world.until(lambda: world["c"].machine.catch_up.busy)
    world.run(2.4)
    world.partition([])
    assert world.until(lambda: world["c"].machine.peers["d"].listed, step=0.001)
    distance(world, "d", 1.5)
    world.run(5)
    del world.delay
    assert world.until(has(world["c"], 49))
    assert numbers(world["c"]) == list(range(50))


@pytest.mark.parametrize("count", [100, 600])
def test_a_skip_ends_where_its_values_have_witnesses_again(count):
    """a and b have skipped the first lines, so nobody can vouch for those. They have pruned the next."""
    world = group("bracha", "byzantine:1", "abcd", SMALL, d=LARGE)
    send(world, "d", range(count), 400)
    for name in "ab":
        world.partition([name + "d"])
        world[name].crash()
        world[name].put_disk_back()
        world[name].start()
        assert world.until(lambda name=name: misses(world[name]))
        world.partition([])
        assert world.settle()
    send(world, "d", range(count, count + 100), 400)
    skipped = max(sum(misses(world[name])) for name in "ab")
    world["c"].crash()
    world["c"].put_disk_back()
    world["c"].events.clear()
    world["c"].start()
    assert world.until(has(world["c"], count + 99))
    assert len(misses(world["c"])) == 1
    assert numbers(world["c"])[0] <= skipped


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a liar that trickles")
def test_a_correct_one_is_waited_for_though_its_uplink_is_slow():
    world = lagging(100, 20_000)
    world.uplinks = {"d": 20_000}
    world["c"].start()
    world.run(300)
    assert numbers(world["c"]) == list(range(100))
