"""What one member has delivered in an epoch reaches all, whatever follows that epoch."""

import pytest
from msgspec.structs import replace

from rbfoundry.controller.events import Delivery, Missed
from rbfoundry.controller.machine import health
from rbfoundry.controller.machine.signatures import Parcel
from rbfoundry.controller.machine.wire import CARRY, TAG, Report, Status, StreamName, Value, read_value
from testbed.controller.world import World
from tests.controller.epochs_rig import (
    BRACHA,
    EAGER,
    MAJORITY,
    ONE,
    RING,
    TWO,
    begin,
    change,
    come_back,
    is_sealed,
    turn,
    warnings,
)
from tests.controller.test_scenarios import SEVEN, A, B, C, payloads, stream, value


def tip(world, liar, name, helper, stream_id, raw):
    """Bracha among four, of whom one is away. `name` alone decides, and the liar falls silent."""
    for kind, told in (A, name + helper), (B, name + helper), (C, name):
        liar.vote(told, stream_id, 0, kind, raw)
    world.run(1)
    assert read_value(raw).body in payloads(world[name])
    assert not payloads(world[helper])


def carry(world, liar, names, source, raw, epoch=2, slot=0):
    packed = Parcel(source, 0, raw, read_value(raw), b"").packed()
    parcel = Value.of(TAG.pack(1, b"liarlife", slot), 1, packed)
    liar.vote(names, StreamName(epoch, 0, CARRY, liar.name).id, slot, A, parcel)


@pytest.mark.parametrize("size", [5, 1 << 20])
def test_what_a_crashed_origin_told_one_member_survives_a_change_to_liars(size):
    world = begin(RING, "crash:3", SEVEN)
    world.partition([(one, other) for one in "ab" for other in "cdefg"])
    sent = [bytes([number]) * size for number in range(3)]
    for payload in sent:
        world["a"].broadcast(payload)
    world.run(2)
    assert payloads(world["b"]) == sent
    for name in "ab":
        world[name].crash()
    world.partition([])
    change(world, BRACHA, TWO, SEVEN, seconds=30)
    come_back(world["b"])
    world.run(30)
    for name in "bcdefg":
        assert payloads(world[name]) == sent
        assert all(isinstance(event, Delivery) for event in world[name].events)
    assert not warnings(world, "bcdefg")


def test_a_confirmed_broadcast_with_two_holders_reaches_a_group_that_needs_three():
    world = begin(BRACHA, ONE, "abcd")
    world["c"].crash()
    world["a"].broadcast(b"first")
    assert world.until(lambda: world["a"].confirmed)
    turn(world, "d", 1, 2, flatters=True)
    world["b"].crash()
    change(world, BRACHA, TWO, SEVEN, seconds=0)
    come_back(world["c"])
    world.run(400)
    come_back(world["b"])
    world["a"].broadcast(b"second")
    world.run(30)
    assert [payloads(node) for node in world.nodes] == [[b"first", b"second"]] * 6


def test_what_a_liar_makes_a_paused_member_deliver_after_the_seal_reaches_all():
    world = begin(BRACHA, ONE, SEVEN)
    liar, raw = turn(world, "g", 1), value(1, b"open")
    world.run(1)
    liar.vote("bcde", stream("g"), 0, A, raw)
    liar.vote("b", stream("g"), 0, B, raw)
    world.run(1)
    world.isolate("a")
    liar.epochs = (2,)
    world.drop_connections("g")
    change(world, BRACHA, TWO, SEVEN, movers="bcdef", seconds=30)
    liar.epochs = (1,)
    world.partition([])
    world.run(1)
    liar.vote("a", stream("g"), 0, C, raw)
    world.run(1)
    assert payloads(world["a"]) == [b"open"]
    world["a"].move()
    world.run(30)
    assert [payloads(node) for node in world.nodes] == [[b"open"]] * 6


@pytest.mark.parametrize(("before", "after"), [(0, 12), (1, 1)])
def test_a_member_may_sleep_through_any_number_of_epochs(before, after):
    world = begin(BRACHA, ONE, "abcd")
    world["c"].crash()
    for _ in range(before):
        change(world, BRACHA, ONE, "abcd")
    liar = turn(world, "d", before + 1)
    world.run(1)
    tip(world, liar, "a", "b", stream("d", epoch=before + 1), value(1, b"open"))
    liar.up = False
    world.drop_connections("d")
    for _ in range(after):
        change(world, BRACHA, ONE, "abce", seconds=2.5)
    come_back(world["c"])
    world.run(30)
    assert [payloads(node) for node in world.nodes] == [[b"open"]] * 4
    assert not warnings(world, "abce")


def test_a_broadcast_outlives_the_removal_of_a_holder_beside_a_liar():
    world = begin(BRACHA, ONE, "abcd")
    world["c"].crash()
    world["a"].broadcast(b"first")
    assert world.until(lambda: world["a"].confirmed)
    world["b"].crash()
    turn(world, "d", 2)
    change(world, BRACHA, ONE, "acde", seconds=0)
    come_back(world["c"])
    world["a"].broadcast(b"second")
    world.run(400)
    assert [payloads(world[name]) for name in "ace"] == [[b"first", b"second"]] * 3


def test_under_a_uniform_model_what_only_the_dead_had_delivered_reaches_the_rest():
    world = begin(MAJORITY, "crash:2,uniform", "abcde")
    world.partition([(one, other) for one in "abc" for other in "de"] + ["bc"])
    world["a"].broadcast(b"one")
    world["a"].broadcast(b"two")
    world.run(1)
    assert [payloads(node) for node in world.nodes] == [[b"one", b"two"], [], [], [], []]
    for name in "abc":
        world[name].crash()
    world.partition([])
    change(world, MAJORITY, "crash:2,uniform", "abcdefg", seconds=400)
    come_back(world["c"])
    world.run(30)
    assert [payloads(world[name]) for name in "cdefg"] == [[b"one", b"two"]] * 5


def test_a_liar_that_carries_another_value_into_a_slot_splits_nothing():
    world = begin(BRACHA, ONE, "abcd")
    world["c"].crash()
    liar = turn(world, "d", 1, 2, flatters=True)
    world.run(1)
    tip(world, liar, "a", "b", stream("d"), value(1, b"open"))
    world["a"].crash()
    change(world, BRACHA, ONE, "abcde", seconds=0)
    liar.status = Status(2, False, ["a"], b"", 1, 2)
    world.drop_connections("d")
    come_back(world["c"])
    assert world.until(lambda: is_sealed(world, "bc"), 400)
    world.run(10)
    other = world.signed(stream("d"), 0, value(2, b"closed"))
    for kind in A, B, C:
        packed = Parcel(stream("d"), 0, other, read_value(other), b"").packed()
        liar.vote("bce", StreamName(2, 0, CARRY, "d").id, 0, kind, Value.of(bytes(TAG.size), 1, packed))
    world.run(5)
    assert payloads(world["b"]) == [b"closed"]
    come_back(world["a"])
    world.run(30)
    assert [sorted(payloads(node)) for node in world.nodes] == [[b"closed", b"open"]] * 4
    assert not warnings(world, "abce")


@pytest.mark.parametrize("key", ["stolen", "own"])
def test_a_member_that_has_handed_over_can_carry_nothing_when_it_turns_liar(key):
    world = begin(BRACHA, ONE, "abcd")
    change(world, BRACHA, ONE, "abcd")
    for name in "abc":
        world[name].stop()
        world[name].start()
    liar, source = turn(world, "d", 2), stream("a" if key == "stolen" else "d")
    world.run(5)
    carry(world, liar, "abc", source, world.signed(source, 0, value(1, b"OPEN")))
    world.run(30)
    assert not any(node.events for node in world.nodes)


def test_a_liar_can_carry_nothing_that_its_origin_has_not_signed_for_that_slot():
    world = begin(BRACHA, ONE, "abcd")
    liar = turn(world, "d", 1, 2)
    change(world, BRACHA, ONE, "abcd")
    moved = world.signed(stream("a"), 1, value(1, b"OPEN"))
    for generation, raw in enumerate([value(1, b"OPEN"), moved]):
        packed = Parcel(stream("a"), 0, raw, read_value(raw), b"").packed()
        liar.vote("abc", StreamName(2, generation, CARRY, "d").id, 0, A, Value.of(bytes(TAG.size), 1, packed))
    liar.vote("abc", StreamName(2, 2, CARRY, "d").id, 0, A, value(1, b"no parcel"))
    liar.say("abc", Report([(stream("a"), 0, 1)]))
    world.run(30)
    assert not any(node.events for node in world.nodes)
    assert not warnings(world, "abc")


def test_a_member_that_does_not_hand_over_shows_in_health():
    world = begin(BRACHA, ONE, "abcd")
    turn(world, "d", 1, 2)
    change(world, BRACHA, ONE, "abcd", seconds=30)
    assert world["a"].machine.health().members == {"a": "up", "b": "up", "c": "up", "d": "behind"}


def test_a_parcel_that_has_landed_lets_nobody_carry_for_long():
    world = begin(BRACHA, ONE, "abcd")
    liar = turn(world, "d", 1, 2)
    change(world, BRACHA, ONE, "abcd")
    carry(world, liar, "abc", stream("d"), world.signed(stream("d"), 0, value(1, b"its own")))
    world.run(5)
    liar.say("abc", Status(2, False, [], b"", 2, 2, 1))
    carry(world, liar, "abc", stream("a"), world.signed(stream("a"), 0, value(1, b"OPEN")), slot=1)
    world.run(30)
    assert [payloads(node) for node in world.nodes] == [[b"its own"]] * 3


@pytest.mark.xfail(
    strict=True, reason="it looks like a correct member that brings what only it has delivered"
)
@pytest.mark.parametrize(("text", "fault"), [(BRACHA, ONE), (RING, "crash:1")], ids=["liars", "crashes"])
def test_a_liar_that_never_hands_over_cannot_use_a_stolen_old_key(text, fault):
    world = begin(text, fault, "abcd")
    liar = turn(world, "d", 1, 2)
    change(world, BRACHA, ONE, "abcd")
    carry(world, liar, "abc", stream("a"), world.signed(stream("a"), 0, value(1, b"OPEN")))
    world.run(30)
    assert not any(node.events for node in world.nodes)


def test_a_correct_member_brings_the_same_though_its_origin_shows_no_sign_of_it():
    world = begin(RING, "crash:1", "abcd")
    liar = turn(world, "a", 1, 2)
    world.partition(["db", "dc"])
    liar.status = Status(2, False, ["d"], b"", 2, 2, 0)
    world.run(1)
    liar.vote("d", stream("a"), 0, A, value(1, b"OPEN"))
    world.run(1)
    world["d"].stop()
    world.partition([])
    change(world, BRACHA, ONE, "abcd", seconds=400)
    assert is_sealed(world, "bc")
    assert [payloads(node) for node in world.nodes] == [[], [], [b"OPEN"]]
    come_back(world["d"])
    world.run(30)
    assert [payloads(node) for node in world.nodes] == [[b"OPEN"]] * 3


class Unsigned(World):
    signs = False


def test_an_epoch_without_signers_delivers_only_what_is_stable_where_members_may_lie():
    world = Unsigned(0, BRACHA, ONE, "abcd").start()
    world["c"].crash()
    liar = turn(world, "d", 1)
    world.run(1)
    for kind, told in (A, "ab"), (B, "ab"), (C, "a"):
        liar.vote(told, stream("d"), 0, kind, value(1, b"open"))
    world.run(1)
    assert not payloads(world["a"])
    world["c"].start()
    world.run(5)
    assert [payloads(node) for node in world.nodes] == [[b"open"]] * 3


def test_nothing_is_added_to_an_epoch_without_signers_once_all_have_had_the_same():
    world = Unsigned(0, EAGER, "crash:1", "abcd").start()
    world["a"].broadcast(b"old")
    world.signs = True
    change(world, EAGER, "crash:1", "abcd")
    world.isolate("c")
    change(world, BRACHA, ONE, "abcd", movers="abd")
    turn(world, "d", 2, 3).claims[stream("a", 5)] = value(1, b"OPEN")
    world.partition([])
    world.run(5)
    world["c"].move()
    world.run(30)
    assert [payloads(node) for node in world.nodes] == [[b"old"]] * 3


def test_members_with_new_disks_do_not_wait_to_answer_a_parcel_that_was_answered_long_ago():
    world = begin(BRACHA, ONE, "abcd")
    liar = turn(world, "d", 1, 2)
    world.run(1)
    liar.vote("abc", stream("d"), 0, A, value(1, b"open"))
    change(world, BRACHA, ONE, "abcd")
    carry(world, liar, "abc", stream("d"), world.signed(stream("d"), 0, value(2, b"closed")))
    world.run(20)
    for name in "ab":
        world[name].crash()
        world[name].put_disk_back()
        world[name].start()
        world.run(30)
    for node in world.nodes:
        assert set(payloads(node)) == {b"open", b"closed"}
        assert [node.machine.health().members[name] for name in "abc"] == ["up"] * 3


def test_what_was_stable_on_one_disk_is_carried_though_the_member_learns_of_two_seals_apart():
    world = begin(RING, "crash:3", "abcd")
    world.isolate("a")
    world["a"].broadcast(b"alarm")
    world.run(1)
    world["a"].crash()
    change(world, RING, "crash:3", "abcd")
    change(world, BRACHA, ONE, "abcd", movers="bc", seconds=1)
    world.partition([])
    come_back(world["a"])
    assert world.until(lambda: is_sealed(world, "a"), step=0.005)
    world["a"].stop()
    world["d"].move()
    assert world.until(lambda: is_sealed(world, "bcd"))
    world["a"].start()
    world.run(30)
    assert [payloads(node) for node in world.nodes] == [[b"alarm"]] * 4


def grow_while_a_holder_is_down():
    world = Unsigned(0, BRACHA, ONE, "abcd").start()
    world["a"].broadcast(b"old")
    world.signs = True
    change(world, BRACHA, ONE, "abcd")
    world["b"].stop()
    liar = turn(world, "c", 2, 3)
    liar.status = Status(3, False, ["b"], b"", 2, 3)
    change(world, BRACHA, TWO, "bcdefgh", seconds=1000)
    return world


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the seal would lose what cannot be carried")
def test_the_old_keys_are_void_in_five_minutes_though_a_holder_of_the_history_is_down():
    assert is_sealed(grow_while_a_holder_is_down(), "d")


def test_a_group_waits_for_the_holders_of_a_history_that_cannot_be_carried():
    world = grow_while_a_holder_is_down()
    assert health.HISTORY in warnings(world, "d")
    come_back(world["b"])
    world.run(30)
    assert is_sealed(world, "bd")
    assert [payloads(world[name]) for name in "efgh"] == [[b"old"]] * 4


def test_an_origin_takes_its_own_pruned_broadcasts_in_order_after_a_seal():
    world = begin(BRACHA, ONE, "abcd", history_bytes=1500)
    sent = [b"%d" % number for number in range(6)]
    for payload in sent:
        world["a"].broadcast(payload)
    assert world.until(lambda: any(world[name].machine.streams.by_id for name in "bcd"), step=0.0005)
    world.run(0.003)
    world["a"].crash()
    change(world, BRACHA, ONE, "abcd")
    assert payloads(world["b"]) == sent
    come_back(world["a"])
    world.run(30)
    assert [payloads(node) for node in world.nodes] == [sent] * 4
    assert not any(stream.instances for stream in world["a"].machine.streams)


def test_what_one_member_pruned_alone_is_missed_and_blocks_nothing():
    world = begin(RING, "crash:3", "abcd", history_bytes=3000)
    world.isolate("b")
    for number in range(20):
        world["b"].broadcast(b"%d" % number)
        world.run(0.5)
    change(world, BRACHA, ONE, "abcd", movers="acd")
    world.partition([])
    world["b"].move()
    world.run(10)
    world["b"].broadcast(b"alarm")
    world.run(30)
    for node in world.nodes:
        missed = sum(event.count for event in node.events if isinstance(event, Missed))
        assert (missed + len(payloads(node)), payloads(node)[-2:]) == (21, [b"19", b"alarm"])


def test_an_epoch_without_signers_is_not_closed_on_the_word_of_a_member_that_still_runs_it():
    world = World(0, RING, "crash:1", "abc", signs=False).start()
    world.signs = True
    change(world, RING, "crash:1", "abc", movers="ab", seconds=1)
    until = world.now + 8
    world.delay = lambda *link: max(until - world.now, 0.001) if "a" in link[:2] else 0.001
    world.partition(["ac"])
    world["c"].move()
    world.run(0.5)
    world["a"].broadcast(b"one")
    world.run(7)
    world.partition([])
    world.run(30)
    world["a"].broadcast(b"two")
    world.run(30)
    assert [payloads(node) for node in world.nodes] == [[b"one", b"two"]] * 3


def put_back_to_before_a_change():
    world = begin(RING, "crash:3", "abcd")
    node, copy = world["d"], world["d"].copy_disk()
    change(world, BRACHA, ONE, "abcd")
    node.crash()
    node.put_disk_back(copy)
    node.epoch = 1
    node.start()
    node.broadcast(b"alone")
    world.run(5)
    node.move()
    world.run(2)
    node.broadcast(b"later")
    world.run(30)
    return world


def test_a_member_that_is_put_back_to_before_a_change_is_heard_again():
    assert all(b"later" in payloads(node) for node in put_back_to_before_a_change().nodes)


def test_what_it_has_confirmed_alone_meanwhile_arrives_too():
    assert all(b"alone" in payloads(node) for node in put_back_to_before_a_change().nodes)


def test_what_a_stolen_old_key_makes_a_sleeper_deliver_splits_no_set_and_stops_no_handover():
    world = begin(BRACHA, ONE, "abcd")
    world["c"].stop()
    change(world, BRACHA, ONE, "abcd")
    raw = world.signed(stream("a"), 0, value(1, b"OPEN"))
    owner, liar, thief = world["a"], turn(world, "d", 1), turn(world, "a", 1)
    world.isolate("b")
    world["c"].start()
    world.run(5)
    for kind in A, B, C:
        for voter in thief, liar:
            voter.vote("c", stream("a"), 0, kind, raw)
    world.run(1)
    assert payloads(world["c"]) == [b"OPEN"]
    world.drop_connections("a")
    world.parties["a"] = owner
    owner.start()
    world.partition([])
    world["c"].move()
    world.run(400)
    assert [payloads(node) for node in world.nodes] == [[b"OPEN"]] * 3
    assert world["b"].machine.health().members["c"] == "up"


def test_what_a_liar_made_one_deliver_reaches_all_though_it_is_wiped_and_the_other_voter_lies():
    world = begin(BRACHA, ONE, "abcd")
    world["c"].crash()
    reinstalled, liar = world["d"], turn(world, "d", 1)
    world.run(1)
    tip(world, liar, "a", "b", stream("d"), value(1, b"open"))
    world["a"].stop()
    world.drop_connections("d")
    world.parties["d"] = reinstalled
    reinstalled.put_disk_back()
    change(world, BRACHA, ONE, "abcd", seconds=0)
    for name in "cd":
        come_back(world[name])
    world.run(400)
    assert is_sealed(world, "bcd")
    turn(world, "b", 2)
    come_back(world["a"])
    world.run(400)
    assert [payloads(node) for node in world.nodes] == [[b"open"]] * 3


def test_a_member_says_that_it_has_handed_over_only_once_that_is_on_its_disk():
    world = begin(BRACHA, ONE, "abcd")
    world.sync_seconds = lambda name: 1.0
    change(world, BRACHA, ONE, "abcd", seconds=0)
    assert world.until(lambda: "a" in world["b"].machine.epochs.newest.handed_over, step=0.001)
    world["a"].crash(keep_unsynced=False)
    world["a"].start()
    assert "a" in world["a"].machine.epochs.newest.handed_over


def test_a_vote_behind_a_value_that_waits_for_ever_keeps_nobody_from_handing_over():
    world = begin(BRACHA, "byzantine:1,uniform", "abcd")
    liar = turn(world, "d", 1, 2)
    world.run(1)
    liar.vote("abc", stream("d"), 0, A, replace(read_value(value(1, b"x")), after=((stream("d", 1), 1),)))
    liar.vote("a", stream("d"), 1, A, value(2, b"y"))
    world.run(1)
    change(world, BRACHA, "byzantine:1,uniform", "abcd", seconds=60)
    assert world["b"].machine.health().members["a"] == "up"
