"""Nothing is forged through an epoch that has been sealed, and a removed member can do nothing more."""

import pytest
from msgspec.structs import replace

from rbfoundry.controller.events import Delivery, Replayed
from rbfoundry.controller.machine.wire import Report, encode, read_value
from tests.controller.epochs_rig import BRACHA, EAGER, ONE, RING, begin, change, come_back, is_sealed, turn
from tests.controller.test_scenarios import A, B, C, payloads, stream, value

FORGED = value(1, b"breaker7=OPEN")


def nobody_has_it(world):
    return not any(b"breaker7=OPEN" in payloads(node) for node in world.nodes)


@pytest.mark.parametrize("files", ["new", "old"])
def test_a_member_that_slept_through_a_change_of_model_believes_no_lone_witness(files):
    world = begin(EAGER, "crash:1", "abcd")
    world["c"].crash()
    change(world, BRACHA, ONE, "abcd")
    turn(world, "d", 1, 2).claims[stream("a", 5)] = FORGED
    come_back(world["c"]) if files == "new" else world["c"].start()
    world.run(5)
    world["c"].move()
    world.run(30)
    assert nobody_has_it(world)


def test_a_member_that_was_cut_off_during_a_change_of_model_takes_no_forged_vote():
    world = begin(EAGER, "crash:1", "abcd")
    world.isolate("c")
    change(world, BRACHA, ONE, "abcd", movers="abd")
    liar = turn(world, "d", 1, 2)
    world.partition([])
    world.run(1)
    liar.vote("c", stream("a", 5), 0, A, FORGED)
    world.run(1)
    world["c"].move()
    world.run(30)
    assert nobody_has_it(world)


def test_a_vote_in_a_sealed_epoch_counts_for_nothing():
    world = begin(EAGER, "crash:1", "abcd")
    world["d"].crash()
    change(world, BRACHA, ONE, "abcd", seconds=3)
    assert is_sealed(world, "abc")
    liar = turn(world, "d", 2)
    world.run(0.5)
    liar.vote("abc", stream("a", 5), 0, A, FORGED)
    liar.vote("abc", stream("d", 5), 0, A, FORGED)
    world.run(30)
    assert nobody_has_it(world)


def test_a_removed_member_is_cut_off_at_the_seal_whatever_a_liar_reports():
    world = begin(BRACHA, ONE, "abcd")
    turn(world, "d", 1)
    world["c"].crash()
    change(world, BRACHA, ONE, "abce", seconds=0)
    liar = turn(world, "c", 2)
    world.run(1)
    liar.vote("ab", stream("c"), 0, B, value(2, b""))
    liar.say("ab", Report([(stream("c"), 0, 1)]))
    assert world.until(lambda: is_sealed(world, "ab"), 20)
    world.run(0.5)
    assert not any(world.connected(name, "d") for name in "ab")


def test_a_removed_liars_votes_do_not_add_to_the_next_liars():
    world = begin(BRACHA, ONE, "abcd")
    first = turn(world, "d", 1)
    world.run(1)
    blocked = encode(replace(read_value(value(2, b"")), after=((stream("d"), 1),)))
    first.vote("abc", stream("d"), 0, A, blocked)
    for origin in "ad":
        first.vote("abc", stream(origin, 5), 0, C, FORGED)
    world.run(1)
    change(world, BRACHA, ONE, "abce", seconds=30)
    second = turn(world, "c", 2)
    world.run(1)
    for origin in "ad":
        second.vote("ab", stream(origin, 5), 0, C, FORGED)
    world.run(30)
    assert nobody_has_it(world)


@pytest.mark.parametrize("files", ["new", "old"])
def test_two_removed_members_cannot_replace_a_broadcast_at_one_that_was_away(files):
    world = begin(BRACHA, ONE, "abcd")
    world["b"].crash()
    world["a"].broadcast(b"breaker7=closed")
    world.run(1)
    change(world, BRACHA, ONE, "abce", seconds=30)
    change(world, BRACHA, ONE, "abef", seconds=30)
    for name in "cd":
        turn(world, name, 1).claims[stream("a")] = FORGED
    world.partition([("b", name) for name in "aef"])
    come_back(world["b"]) if files == "new" else world["b"].start()
    world.run(10)
    world["b"].move()
    world.partition([])
    world.run(30)
    assert [payloads(node) for node in world.nodes] == [[b"breaker7=closed"]] * 4


def test_two_removed_members_cannot_broadcast_through_one_that_starts_with_the_new_files():
    world = begin(BRACHA, ONE, "abcd")
    world["b"].crash()
    change(world, BRACHA, ONE, "abce", seconds=30)
    change(world, BRACHA, ONE, "abef", seconds=30)
    for name in "cd":
        turn(world, name, 1).claims[stream("d")] = world.signed(stream("d"), 0, FORGED)
    world.partition([("b", name) for name in "aef"])
    come_back(world["b"])
    world.run(10)
    world.partition([])
    world.run(30)
    assert nobody_has_it(world)


def test_nor_if_the_first_correct_member_that_it_reaches_is_alone_for_a_while():
    world = begin(BRACHA, ONE, "abcd")
    world["b"].crash()
    change(world, BRACHA, ONE, "abce", seconds=30)
    change(world, BRACHA, ONE, "abef", seconds=30)
    for name in "cd":
        turn(world, name, 1).claims[stream("d")] = world.signed(stream("d"), 0, FORGED)
    world.partition(["be", "bf"])
    come_back(world["b"])
    world.run(10)
    world.partition([])
    world.run(30)
    assert nobody_has_it(world)


def test_an_old_key_file_is_no_use_against_a_member_that_starts_with_the_new_files():
    world = begin(EAGER, "crash:1", "abcd")
    world["c"].crash()
    change(world, EAGER, "crash:1", "abcd")
    thief = turn(world, "a", 1)
    thief.claims[stream("a", 5)] = world.signed(stream("a", 5), 0, FORGED)
    world.partition(["cb", "cd"])
    come_back(world["c"])
    world.run(1)
    thief.vote("c", stream("a", 5), 0, A, FORGED)
    world.run(5)
    world.partition([])
    world.run(30)
    assert nobody_has_it(world)


def test_what_a_removed_member_tells_one_that_boots_with_old_files_does_not_spread():
    world = begin(RING, "crash:2", "abcdef")
    world["a"].crash()
    change(world, RING, "crash:2", "abcde", seconds=30)
    world["f"].broadcast(b"breaker7=OPEN")
    world["a"].start()
    world.run(5)
    world["a"].move()
    world.run(30)
    assert not any(payloads(world[name]) for name in "abcde")


@pytest.mark.parametrize(("seconds", "kind"), [(15, Delivery), (45, Replayed)])
def test_what_a_removed_member_made_one_cut_off_member_deliver_is_no_fresh_command_long_after(seconds, kind):
    world = begin(EAGER, "crash:2", "abcdef")
    world["b"].broadcast(b"first")
    world.run(1)
    world.partition([("a", name) for name in "bcde"])
    change(world, EAGER, "crash:2", "abcde", movers="bcde", seconds=seconds)
    for name in "bcde":
        world[name].stop()
        world[name].start()
    change(world, EAGER, "crash:2", "abcde", movers="bcde", seconds=seconds)
    world["f"].broadcast(b"pulse")
    world.run(1)
    world.partition([])
    world["a"].move()
    world.run(10)
    assert [[type(event) for event in world[name].events[1:]] for name in "bcde"] == [[kind]] * 4


def test_a_liar_cannot_leave_a_value_for_another_origin_to_set_off():
    world = begin(BRACHA, ONE, "abcd")
    liar = turn(world, "d", 1)
    world.run(1)
    waiting = replace(read_value(value(1, b"pulse")), after=((stream("a", epoch=2), 1),))
    liar.vote("abc", stream("d"), 0, A, encode(waiting))
    world.run(1)
    change(world, BRACHA, ONE, "abce", seconds=30)
    before = [payloads(node, "d") for node in world.nodes]
    world["a"].broadcast(b"alarm")
    world.run(5)
    assert [payloads(node, "d") for node in world.nodes] == before


def test_a_member_that_is_an_epoch_ahead_cuts_a_removed_one_off_with_the_rest():
    world = begin(RING, "crash:2", "abcdef")
    change(world, RING, "crash:2", "abcde", movers="a", seconds=1)
    change(world, EAGER, "crash:2", "abcde", movers="a", seconds=1)
    for name in "bcde":
        world[name].move(2)
    world.run(25)
    world["f"].broadcast(b"breaker7=OPEN")
    world.run(10)
    assert not any(payloads(world[name]) for name in "abcde")


@pytest.mark.parametrize("restarts", [False, True])
def test_a_skip_that_void_keys_made_a_member_take_spreads_nowhere_and_blocks_nothing(restarts):
    world = begin(RING, "crash:4", "abcde")
    world["d"].broadcast(b"first")
    world.run(1)
    own = next(iter(world["d"].machine.streams)).id
    world.isolate("d")
    if restarts:
        world["d"].stop()
        world["d"].start()
    change(world, BRACHA, ONE, "abcd", movers="abc", seconds=30)
    made_up = Report([(own, 3, 3), (stream("a", 5), 3, 3)])
    removed = turn(world, "e", 1)
    world.partition(["da", "db", "dc"])
    world.run(1)
    removed.say("d", made_up)
    world.run(15)
    world["d"].broadcast(b"second")
    world.run(1)
    world.partition([])
    world["d"].move()
    world.run(10)
    world["d"].broadcast(b"third")
    world.run(30)
    assert [payloads(node) for node in world.nodes] == [[b"first", b"second", b"third"]] * 4
    assert {state for node in world.nodes for state in node.machine.health().members.values()} == {"up"}
