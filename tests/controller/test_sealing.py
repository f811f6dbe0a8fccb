"""When an epoch is sealed, and which files a member's folder accepts."""

import pytest
from msgspec.structs import replace

from rbfoundry.controller.machine import health
from rbfoundry.controller.machine.wire import Status
from rbfoundry.core.errors import InputError
from testbed.controller.world import World
from tests.controller.epochs_rig import (
    BRACHA,
    EAGER,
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
from tests.controller.test_scenarios import SEVEN, TWO_MBIT, payloads

TWO_TYPES = """protocol two
on broadcast: send A to others, deliver
at others on A from all: deliver, send B to others
at others on B from all: deliver, send B to others
"""


def reaches(world, origin, names, text):
    world[origin].broadcast(text)
    return world.until(lambda: all(text in payloads(world[name]) for name in names), 1)


def test_a_new_member_that_starts_first_seals_nothing():
    world = begin(RING, "crash:3", SEVEN)
    change(world, RING, "crash:3", SEVEN + "h", movers="a")
    assert reaches(world, "a", SEVEN, b"one")
    assert reaches(world, "b", SEVEN, b"two")


def test_a_new_member_and_a_liar_cannot_end_the_overlap():
    world = begin(BRACHA, ONE, "abcd")
    change(world, BRACHA, ONE, "abcde", movers="ab", seconds=0)
    turn(world, "d", 1, 2).status = Status(2, False, ["c"], b"", 2, 2)
    world.run(60)
    assert reaches(world, "c", "abc", b"alarm")


def test_a_blip_at_one_member_does_not_end_the_overlap():
    world = begin(RING, "crash:3", SEVEN)
    change(world, EAGER, "crash:3", SEVEN, movers="abcd", seconds=5)
    for pairs in [("a", name) for name in "bcdefg"], [("a", name) for name in "efg"]:
        world.partition(pairs)
        world.run(4)
    world.partition([])
    world.run(280)
    assert reaches(world, "b", SEVEN, b"alarm")
    world.run(10)
    assert is_sealed(world, "abcd")


def test_a_liar_that_shows_one_member_new_keys_leaves_nobody_voting_alone():
    world = begin(BRACHA, ONE, "abcd")
    liar = turn(world, "d", 1)
    liar.admits = lambda peer, epoch: epoch == (2 if peer == "a" else 1)
    liar.status = Status(1, False, [], b"", 1, 2)
    change(world, BRACHA, ONE, "abcd", seconds=5)
    assert all(reaches(world, name, "abc", name.encode()) for name in "abc")


def test_a_member_that_is_an_epoch_ahead_goes_on_broadcasting():
    world = begin(RING, "crash:3", SEVEN)
    for _ in range(2):
        change(world, BRACHA, TWO, SEVEN, movers="a", seconds=1)
    for name in "bcdefg":
        world[name].move(2)
    world.run(15)
    assert reaches(world, "a", SEVEN, b"alarm")


@pytest.mark.parametrize("old", ["ab", "abc"])
def test_a_group_that_grows_into_more_liars_hands_its_pruned_history_over_first(old):
    world = begin(EAGER, "crash:1", old, history_bytes=600_000)
    for number in range(100):
        world["a"].broadcast(bytes([number]) * 10_000)
        world.run(0.02)
    if "c" in old:
        world["c"].crash()
    world.uplinks = dict.fromkeys("ab", TWO_MBIT)
    change(world, BRACHA, TWO, SEVEN, seconds=3.5)
    assert health.HISTORY in warnings(world, "a")
    assert world.until(lambda: is_sealed(world, "ab"))
    world.uplinks = {}
    world["a"].broadcast(b"alarm")
    world.run(10)
    for name in "defg":
        assert payloads(world[name])[-41:] == payloads(world["b"])[-41:]


@pytest.mark.parametrize("restarts", [False, True])
def test_a_member_that_read_its_files_too_early_takes_the_right_ones(restarts):
    world = begin(RING, "crash:3", SEVEN)
    world.add_epoch(RING, "crash:3", SEVEN)
    world.isolate("a")  # as its digest would do
    world["a"].move()
    world.run(5)
    world.epochs[1] = World(0, TWO_TYPES, "crash:3", SEVEN).epochs[0][0], *world.epochs[1][1:]
    if restarts:
        world["a"].crash()
        world["a"].start()
    for node in world.nodes:
        node.move()
    world.partition([])
    world.run(10)
    assert reaches(world, "a", SEVEN, b"one")
    assert reaches(world, "b", SEVEN, b"two")


def renumber(world, number, text):
    """Put another epoch in the place of the last."""
    _, group, _ = world.epochs.pop()
    world.add_epoch(text, group.faults[0], group.names)
    protocol, group, secrets = world.epochs.pop()
    world.epochs.append((protocol, replace(group, key_set=f"other {number}"), secrets))


def test_an_epoch_that_the_group_never_had_is_dropped():
    world = begin(RING, "crash:1", "abcd")
    world.isolate("d")
    change(world, EAGER, "crash:1", "abcd", movers="d")
    renumber(world, 2, TWO_TYPES)
    for name in "abc":
        world[name].move()
    world.run(5)
    change(world, TWO_TYPES, "crash:1", "abcd", movers="dab", seconds=0)
    world.partition([])
    world.run(1)
    assert reaches(world, "a", "abcd", b"alarm")
    assert not any("liar" in alarm for alarm in world["d"].alarms)


def test_a_folder_with_broadcasts_of_another_line_of_epochs_is_refused():
    world = begin(EAGER, "crash:1", "abc")
    assert reaches(world, "a", "abc", b"alarm")
    world["c"].stop()
    renumber(world, 1, EAGER)
    world.add_epoch(EAGER, "crash:1", "abc")
    with pytest.raises(InputError, match="another epoch 1"):
        come_back(world["c"])


def test_a_pair_under_a_liar_model_catches_up():
    world = begin(EAGER, ONE, "ab")
    world["b"].stop()
    world["a"].broadcast(b"one")
    world.run(5)
    world["b"].start()
    world["a"].broadcast(b"two")
    world.run(5)
    assert payloads(world["b"]) == [b"one", b"two"]


def test_a_new_member_calls_nobody_behind_for_not_handing_over_before_the_seal():
    world = begin(BRACHA, ONE, "abcd")
    change(world, BRACHA, ONE, "abcde", movers="abc", seconds=60)
    assert [world["e"].machine.health().members[name] for name in "abc"] == ["up"] * 3


def test_a_member_fetches_an_epoch_that_its_newest_files_do_not_name():
    world = begin(BRACHA, ONE, "abcd")
    world.run(10)
    world["d"].stop()
    change(world, BRACHA, ONE, "abcd")
    assert reaches(world, "a", "abc", b"alarm")
    change(world, BRACHA, ONE, "abcd")
    protocol, group, secrets = world.epochs.pop()
    world.epochs.append((protocol, replace(group, earlier=()), secrets))
    come_back(world["d"])
    world.run(10)
    assert payloads(world["d"]) == [b"alarm"]


def test_an_epoch_that_nobody_is_left_to_run_is_sealed_all_the_same():
    world = begin(RING, "crash:1", "abc")
    change(world, RING, "crash:1", "abc", movers="", seconds=0)
    for node in world.nodes:
        node.crash()
        node.put_disk_back()
        come_back(node)
    world.run(310)
    assert [node.machine.epochs.seals.open_from for node in world.nodes] == [2] * 3


def test_a_history_that_is_still_spreading_holds_up_no_seal_that_keeps_its_holders():
    world = begin(RING, "crash:1", "abc")
    sent = [(b"%d" % number).ljust(500) for number in range(2000)]
    for payload in sent:
        world["a"].broadcast(payload)
    world.run(10)
    world.uplinks = dict.fromkeys("abc", 2000)
    change(world, RING, "crash:1", "abcde", seconds=world.limits.overlap_seconds + 10)
    assert 0 < len(payloads(world["d"])) < len(sent)
    assert is_sealed(world, "abc")
    world.uplinks = {}
    world.run(60)
    assert [payloads(node) for node in world.nodes] == [sent] * 5


def test_what_its_only_holder_has_pruned_of_a_removed_member_holds_up_no_seal_for_ever():
    world = begin(BRACHA, ONE, "abcd", history_bytes=20_000)
    world["c"].stop()
    for number in range(100):
        world["a"].broadcast(b"%d" % number)
        world.run(0.02)
    world["a"].crash()
    turn(world, "d", 2)
    change(world, BRACHA, ONE, "bcde", seconds=0)
    come_back(world["c"])
    world.run(world.limits.overlap_seconds + 60)
    assert is_sealed(world, "bc")
    assert [payloads(world[name])[-1:] for name in "bce"] == [[b"99"]] * 3


def test_nor_does_that_of_a_member_that_is_down_once_the_old_epoch_has_stopped_delivering():
    world = begin(BRACHA, ONE, "abcd", history_bytes=20_000)
    world["c"].stop()
    for number in range(100):
        world["d"].broadcast(b"%d" % number)
        world.run(0.02)
    world.run(1)
    for name in "bd":
        world[name].stop()
    change(world, BRACHA, "byzantine:2", "acdefgh", seconds=0)
    come_back(world["c"])
    world["a"].broadcast(b"alarm")
    world.run(world.limits.overlap_seconds + 60)
    assert is_sealed(world, "ac")
    assert [payloads(world[name]) for name in "cefgh"] == [[b"alarm"]] * 5
    come_back(world["d"])
    world.run(60)
    assert [payloads(world[name])[-1] for name in "cefgh"] == [b"99"] * 5


def test_a_member_that_has_slept_through_the_old_epoch_is_no_sign_that_it_still_delivers():
    world = begin(BRACHA, ONE, "abcd", history_bytes=20_000)
    world["b"].stop()
    change(world, BRACHA, ONE, "abcd", seconds=400)
    for number in range(100):
        world["d"].broadcast(b"%d" % number)
        world.run(0.02)
    world.run(1)
    world["d"].stop()
    change(world, BRACHA, ONE, "abde", seconds=0)
    come_back(world["b"])
    world["a"].broadcast(b"alarm")
    world.run(world.limits.overlap_seconds + 60)
    assert is_sealed(world, "abe")
    assert [payloads(world[name]) for name in "be"] == [[b"alarm"]] * 2
