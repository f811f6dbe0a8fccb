"""A member that is down, or has old files, while its group goes on to another epoch."""

import itertools

import pytest

from rbfoundry.controller.events import Missed
from rbfoundry.controller.machine.wire import Report, Status, Votes, Witness
from testbed.controller.world import World
from tests.controller.epochs_rig import BRACHA, ONE, RING, begin, change, come_back, is_sealed, turn
from tests.controller.test_catching_up import tamper
from tests.controller.test_scenarios import payloads, stream, value


def oversleep(origin):
    """d sleeps while c is removed. Returns the stream of `origin`, whose second line d may lack."""
    world = begin(RING, "crash:3", "abcd")
    world[origin].broadcast(b"first")
    world.run(1)
    (used,) = world["a"].machine.streams.by_origin[origin]
    world["d"].stop()
    if origin != "d":
        world[origin].broadcast(b"second")
    world.run(1)
    change(world, BRACHA, ONE, "abde")
    return world, used.id


def test_a_removed_liar_cannot_make_a_member_with_old_files_skip():
    world, used = oversleep("d")
    liar = turn(world, "c", 1)
    world["d"].start()
    world.run(3)
    liar.say("d", Report([(used, 5, 5)]))
    world.run(30)
    world["d"].move()
    world.run(30)
    world["d"].broadcast(b"alarm")
    world.run(30)
    assert [payloads(node) for node in world.nodes] == [[b"first", b"alarm"]] * 4
    assert not any(isinstance(event, Missed) for event in world["d"].events)


def test_a_removed_origin_cannot_give_a_member_with_old_files_another_value_for_a_slot():
    world, used = oversleep("c")
    liar = turn(world, "c", 1)
    world["d"].start()
    world.run(3)
    liar.vote("d", used, 1, 0, value(1 << 62, b"other"))
    world.run(3)
    world["d"].move()
    world.run(60)
    assert b"second" in payloads(world["d"])
    assert len({frozenset(payloads(node)) for node in world.nodes}) == 1


def test_a_member_with_old_files_says_that_it_lacks_what_new_members_have_sent():
    world = begin(RING, "crash:1", "abcd")
    change(world, RING, "crash:1", "abcde", movers="abc", seconds=1)
    world["e"].broadcast(b"alarm")
    world.run(60)
    assert payloads(world["a"]) == [b"alarm"]
    health = world["d"].machine.health()
    assert payloads(world["d"]) or health.warnings or health.members["d"] != "up"


def test_what_the_only_holder_has_not_pruned_reaches_a_group_with_liars():
    world = begin(RING, "crash:3", "abcd", history_bytes=20_000)
    world.isolate("b")
    for number in range(100):
        world["b"].broadcast(b"%d" % number)
        world.run(0.02)
    change(world, BRACHA, ONE, "abcd", movers="acd")
    world["b"].move()
    world.partition([])
    world.run(60)
    assert all(b"99" in payloads(node) for node in world.nodes)


def test_an_unsigned_epoch_cannot_be_forged_in_because_a_member_was_dead_at_the_upgrade():
    world = World(0, RING, "crash:3", "abcd", signs=False).start()
    world["b"].crash()
    world.signs = True
    change(world, RING, "crash:3", "abcd")
    world["d"].stop()
    change(world, RING, "crash:3", "adef")
    turn(world, "c", 2).claims[stream("a", 5)] = value(1, b"OPEN")
    world["d"].start()
    world.run(30)
    assert not payloads(world["d"])


def test_an_origin_that_slept_through_a_change_gets_its_own_lines_in_order():
    world = begin(BRACHA, ONE, "abcd", history_bytes=3000)
    world["a"].stall(5, paused=False)
    for number in range(8):
        world["a"].broadcast(b"%d" % number * 200)
    world.run(2)
    world["a"].crash()
    change(world, BRACHA, ONE, "abcd")
    come_back(world["a"])
    world.run(30)
    assert payloads(world["a"]) == sorted(payloads(world["a"]))


def test_a_member_on_a_slow_link_misses_nothing_that_its_peers_keep():
    world = begin(RING, "crash:1", "abc", history_bytes=20_000)
    world["c"].stop()
    world.delay = lambda sender, receiver, _: 0.4 if "c" in (sender, receiver) else 0.001
    numbers = itertools.count()
    for burst in range(40, 50):  # it depends on when the load ends
        for sent in range(50 + burst):
            if sent == 50:
                world["c"].start()
            world["a"].broadcast((b"%d" % next(numbers)).ljust(2000))
            world.run(0.05)
        world.run(30)
        kept = [event.payload for event in world["b"].machine.read(0)[0] if not isinstance(event, Missed)]
        assert set(kept) <= set(payloads(world["c"]))
        world["c"].stop()


def test_nor_another_value_to_a_member_that_was_ready_for_the_seal_and_never_heard_of_it():
    world = begin(RING, "crash:3", "abcd")
    world["c"].broadcast(b"first")
    world.run(1)
    (used,) = world["a"].machine.streams

    def is_news(section):
        is_ready = isinstance(section, Status) and max(section.ready, section.oldest_open) > 1
        return is_ready or isinstance(section, Votes | Witness)

    tamper(world, lambda _, receiver, section: [] if receiver == "d" and is_news(section) else [section])
    change(world, BRACHA, ONE, "abde", seconds=9)
    world["c"].broadcast(b"second")
    world.run(6)
    assert world["d"].machine.sealing.ready == 2 and is_sealed(world, "ab") and not is_sealed(world, "d")
    world.partition(["da", "db", "de"])
    del world.send
    liar = turn(world, "c", 1)
    world.run(5)
    liar.vote("d", used.id, 1, 0, value(1 << 62, b"other"))
    world.run(1)
    assert b"other" in payloads(world["d"])
    world.partition([])
    world.run(60)
    assert len({frozenset(payloads(node)) for node in world.nodes}) == 1


@pytest.mark.parametrize("restarts", [False, True])
def test_a_sleeper_with_another_value_is_told_of_the_one_that_its_peers_have_pruned(restarts):
    world = begin(RING, "crash:3", "abcd", history_bytes=20_000)
    world["c"].broadcast(b"first")
    world.run(1)
    (used,) = world["a"].machine.streams
    world["d"].stop()
    for payload in b"second", b"third":
        world["c"].broadcast(payload.ljust(12_000))
        world.run(1)
    change(world, BRACHA, ONE, "abde")
    assert world["a"].machine.streams.by_id[used.id].floor == 2
    liar = turn(world, "c", 1)
    world["d"].start()
    world.run(3)
    liar.vote("d", used.id, 1, 0, value(1 << 62, b"other"))
    world.run(3)
    world["d"].move()
    assert world.until(lambda: b"other" in payloads(world["a"]))
    if restarts:
        world["d"].stop()
        world["d"].start()
    world.run(60)
    assert [payload.strip() for payload in payloads(world["d"])] == [b"first", b"other", b"third"]
    assert [event.count for event in world["d"].events if isinstance(event, Missed)] == [1]


def test_a_second_sleepers_word_that_the_epoch_is_open_hides_no_other_value():
    world = begin(RING, "crash:3", "abcd")
    world["c"].broadcast(b"first")
    world.run(1)
    (used,) = world["a"].machine.streams
    world["d"].stop()
    world["c"].broadcast(b"second")
    world.run(1)
    world["b"].stop()
    change(world, RING, "crash:3", "abde", seconds=400)
    liar = turn(world, "c", 1)
    world["d"].start()
    world.run(3)
    liar.vote("d", used.id, 1, 0, value(1 << 62, b"other"))
    world.run(3)
    world["b"].start()
    world.run(10)
    world["d"].move()
    world.run(10)
    world["b"].move()
    world.run(60)
    assert [sorted(payloads(node)) for node in world.nodes] == [[b"first", b"other", b"second"]] * 4


def test_nor_does_that_of_new_members_which_have_heard_only_the_sleeper():
    world, used = oversleep("c")
    liar = turn(world, "c", 1)
    world["d"].start()
    world.run(3)
    liar.vote("d", used, 1, 0, value(1 << 62, b"other"))
    world.run(3)
    world.add_epoch(RING, "crash:1", "abdefg")
    world.partition([(one, other) for one in "abe" for other in "dfg"])
    world["d"].move()
    for name in "fg":
        world[name].start(first_start=True)
    world.run(10)
    for name in "abe":
        world[name].move()
    world.partition([])
    world.run(60)
    assert [sorted(payloads(node)) for node in world.nodes] == [[b"first", b"other", b"second"]] * 6


def test_nor_does_a_second_sleepers_if_the_first_was_ready_for_the_seal():
    world = begin(RING, "crash:3", "abcd")
    world["c"].broadcast(b"first")
    world.run(1)
    (used,) = world["a"].machine.streams

    def is_news(section):
        is_ready = isinstance(section, Status) and max(section.ready, section.oldest_open) > 1
        return is_ready or isinstance(section, Votes | Witness)

    tamper(world, lambda _, receiver, section: [] if receiver in "bd" and is_news(section) else [section])
    change(world, RING, "crash:2", "abdef", seconds=9)
    world["c"].broadcast(b"second")
    world.run(6)
    world.partition([(one, other) for one in "bd" for other in "aef"])
    del world.send
    liar = turn(world, "c", 1)
    world.run(5)
    liar.vote("d", used.id, 1, 0, value(1 << 62, b"other"))
    world.run(4)
    world.partition([])
    world.run(60)
    assert len({frozenset(payloads(node)) for node in world.nodes}) == 1


def test_a_ready_sleeper_that_has_never_met_a_member_that_stays_carries_its_other_value():
    world = World(0, RING, "crash:3", "abcd")
    world.partition(["da", "db"])
    world.start().run(3)
    world["d"].stop()
    world["c"].broadcast(b"first")
    world.run(1)
    (used,) = world["a"].machine.streams
    change(world, BRACHA, ONE, "abde", seconds=400)
    liar = turn(world, "c", 1)
    world["d"].start()
    world.run(3)
    liar.vote("d", used.id, 0, 0, value(1 << 62, b"other"))
    world.run(3)
    world["d"].machine.sealing.ready = 2  # as when it comes back in the middle of a change
    world.partition([])
    world["d"].move()
    world.run(60)
    assert len({frozenset(payloads(node)) for node in world.nodes}) == 1
