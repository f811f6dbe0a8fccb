"""A liar within the model: forks, withheld bodies, floods and garbage."""

import pytest

from rbfoundry.controller.config import Limits
from rbfoundry.controller.machine import wire
from testbed.controller import lies
from testbed.controller.designs import mixed
from testbed.controller.world import World
from tests.controller.simulation.situations import (
    ECHO,
    INIT,
    NO_ROUNDS,
    SHARE,
    delay,
    liar_in,
    only_a_decides,
    payloads,
    short,
)


def test_within_an_epoch_one_side_of_a_fork_wins_and_after_a_change_both_do():
    world = World.running("liar-4")
    liar = liar_in(world, "d")
    first, second = liar.sign(), liar.sign()
    liar.broadcast("ab", first)
    liar.broadcast("c", second)
    liar.vouch("c", second)
    world.rest()
    assert [world.got(label) for label in "abc"] == [payloads(world, first)] * 3
    assert world["c"].alarms
    world.change()
    world.run(5)
    world.rest()
    assert [world.got(label) for label in "abc"] == [payloads(world, first, second)] * 3


def test_one_liars_word_is_not_enough_within_the_epoch():
    world = World.running("liar-4")
    world.stop("c")
    liar = liar_in(world, "d", quiet=False)
    liar.manners.votes = ()
    world.start("c")
    world.run(0.1)
    liar.vouch("abc", batch := liar.sign())
    liar.name("abc", batch)
    world.run(15)
    world.rest()
    assert [world.got(label) for label in "abc"] == [[]] * 3


@pytest.mark.parametrize("restarts", ["", "a", "b", "ab", "abc"])
def test_what_one_member_alone_decided_reaches_all_across_restarts(restarts):
    world = World.running("liar-4", limits=NO_ROUNDS)
    batch = only_a_decides(world, liar_in(world, "d"))
    world.run(5)
    world.crash(restarts)
    world.rest()
    assert world.got("c") == payloads(world, batch)


def test_a_decided_batch_waits_for_a_parent_that_is_only_vouched_for():
    """e stands for any crasher that decides alone. Its word and the liar's reach only a."""
    hasty = mixed(6, 1, 1).replace("\n", "\nrole rest = 4\nrole last = 1\n", 1)
    world = World(limits=NO_ROUNDS)
    world.certify("mixed-6", "abcdef", source=hasty + "at last on INIT from origin: deliver\n")
    world.start("abcdef")
    liar = liar_in(world, "f")
    liar.manners.serves = "abcd"
    first, second = liar.chain(2)
    world.hold("e", "bcd")
    liar.broadcast("e", first, types=[INIT])
    liar.vouch("a", first)
    world.run(7)
    assert world.record.vouches[first.ref.hash].keys() == {"a", "e"}
    world.crash("e")
    liar.broadcast("abcd", second)
    world.run(5)
    world.rest(dead="e")


def test_nothing_is_old_until_a_later_batch_is_stable():
    world = short("hub-3")
    liar = liar_in(world, "c")
    world.cut("b")
    for batch in (signed := liar.chain(12)):
        liar.broadcast("a", batch)
        world.run(0.5)
    world.rest()
    assert world.got("b") == payloads(world, *signed)


def test_a_member_keeps_its_lock_across_a_restart():
    world = World.running("liar-4")
    liar = liar_in(world, "d")
    liar.broadcast("a", liar.sign(), types=[INIT])
    world.run(0.1)
    world.crash("a")
    world.start("a")
    world.run(1)
    liar.broadcast("abc", second := liar.sign())
    world.rest()
    assert world.got("a") == payloads(world, second)
    assert all(vote.batch != second.ref.hash for vote in world.record.votes if vote[1::3] == ("a", ECHO))


@pytest.mark.parametrize("restarts", [False, True])
def test_batches_behind_a_hole_arrive_once_it_is_filled(restarts):
    world = World.running("liar-4", limits=Limits(slots=8, vote_bytes=3000, payload_bytes=3000))
    liar = liar_in(world, "d")
    signed = liar.chain(30)
    liar.broadcast("abc", *signed[1:])
    world.run(30)
    assert delay(world, "a") < 0.1
    assert [world[label].health().warnings for label in "abc"] == [()] * 3
    if restarts:
        world.crash("a")
        world.start("a")
        assert world.run_until(lambda: world.shows("a", "a") == "up") < 10
    world.every(1, lambda: liar.broadcast("abc", *signed))  # as if it were asked again
    world.run_until(lambda: len(world.got("a", "d")) == len(signed), step=1)
    world.rest()
    assert [world.got(label, "d") for label in "abc"] == [payloads(world, *signed)] * 3


def test_a_liar_that_fills_its_quotas_neither_splits_the_sets_nor_costs_a_member_its_alarm():
    world = World.running("liar-5", limits=Limits(vote_bytes=5000, payload_bytes=5000))
    liar = liar_in(world, "a")
    world.cut("d", "bce")
    [alarm] = world.send("d")
    chain = liar.chain(100)
    liar.broadcast("bcd", *chain[1:])
    for _ in range(200):
        liar.broadcast("d", liar.sign(size=500))
        liar.broadcast("e", liar.sign(chain[3], size=500))
    liar.vouch("d", liar.batch(world.record.lane(("d", False))[0].hash))
    world.run(60)
    liar.broadcast("bce", chain[0])
    world.rest()
    assert all(alarm in world.got(label) and world.got(label, "a") for label in "bcde")


@pytest.mark.parametrize("served", ["never", "in a trickle", "wrongly"])
def test_an_origin_cannot_keep_a_body_from_a_member_whose_vote_is_needed(served):
    world = World.running("liar-4")
    liar = liar_in(world, "d")
    liar.manners.serves = "ab"
    batch = liar.sign(size=1 << 20)
    liar.broadcast("abc", batch, types=[INIT])
    liar.vote("ab", batch, [ECHO])
    liar.vote("a", batch)
    liar.manners.serves = "c" * (served != "never")
    liar.manners.spoils = served == "wrongly"
    liar.manners.piece_bytes, liar.manners.piece_seconds = 1100, served == "in a trickle"
    assert world.run_until(lambda: all(world.got(label) for label in "abc"), step=0.1) < 40
    world.rest()


def test_a_liar_that_connects_again_and_again_stalls_nobody():
    world = World.running("liar-4")
    liar = liar_in(world, "d")
    for _ in range(30):
        world.reset("d")
        world.run(0.06)
        lies.flood_with_votes(liar, world)
        lies.pester(liar, world)
        assert delay(world, "b") < 0.03
    world.rest()


def test_a_liars_lines_push_only_its_own_out_of_the_history():
    world = short("liar-4", limits=Limits(history_bytes=20_000))
    liar = liar_in(world, "d", quiet=False)
    world["c"].program.paused = True
    lines = world.send("b")
    for batch in liar.chain(300, size=500):
        liar.broadcast("abc", batch)
        world.run(0.02)
    world.rest()
    assert world.got("c", "b") == lines
    assert 0 < len(world.got("c", "d")) < 100


@pytest.mark.parametrize("told", ["a", "abc"])
@pytest.mark.parametrize("length", [1, 12])
@pytest.mark.parametrize("history", [2, 40])
def test_a_fork_that_a_liar_hands_over_reaches_all_or_is_missed(told, length, history):
    """It begins at a place that all have pruned, if the history is long, and may itself begin with a gap."""
    world = short("liar-4")
    liar = liar_in(world, "d", quiet=False)
    for batch in liar.chain(history):
        liar.broadcast("abc", batch)
        world.run(0.02)
    world.change()
    world.rest()
    liar.manners.vouches, liar.manners.serves = (), told
    for _ in range(3):
        liar.name(told, head := liar.chain(length, None, (1, 0))[-1])
        world.run(5)
    world.send("a", 2)
    world.rest()
    assert all(payloads(world, head)[0] in world.got(label) or world.missed(label) for label in "abc")


def test_a_liar_that_keeps_raising_its_head_at_one_member_splits_nothing_and_blames_nobody():
    world = short("liar-4")
    liar = liar_in(world, "d", quiet=False)
    liar.manners.vouches, liar.manners.serves = (), "a"
    world.change()
    world["a"].sync_seconds, head = 0.05, None
    for _ in range(40):
        head = liar.chain(5, head, (1, 0))[-1]
        liar.name("a", head)
        world.run(0.5)
        assert [world.shows("a", peer) for peer in "abc"] == ["up"] * 3
    world.rest()


@pytest.mark.parametrize("told", ["a", "abc"])
def test_a_lane_that_is_flooded_with_forks_is_given_up_aloud_and_alone(told):
    world = short("liar-4")
    liar = liar_in(world, "d", quiet=False)
    liar.manners.vouches = ()
    lines = world.send("b", 2)
    world.change()
    for _ in range(60):
        liar.name(told, liar.sign(None, (1, 0), size=SHARE // 2))
        world.run(0.5)
    lines += world.send("b", 2)
    world.change("liar-4", "abce")
    world.rest()
    assert [world.got(label, "b") for label in "abce"] == [lines] * 4
    assert {origin for origin, _ in world.missed("a")} == {"d"}


def test_a_liars_counts_do_not_break_a_member_or_touch_other_origins():
    world = short("liar-4")
    liar = liar_in(world, "d", quiet=False)
    world.change()
    for slot in 1 << 20, 1 << 40, (1 << 62) - 20:
        false = {
            "parent": wire.Ref(1, 0, slot, bytes(32)),
            "slot": slot + 1,
            "lines": slot,
            "size": slot - SHARE * 9,
        }
        liar.name("abc", liar.chain(6, liar.sign(None, (1, 0), false=false), (1, 0))[-1])
        world.run(5)
    lines = world.send("a", 20)
    world.crash("abc")
    world.rest()
    assert world.got("b", "a") == lines


@pytest.mark.parametrize("frame", [b"\xff", b"\x91\x90", b"\x91\x92\x63\x00", bytes(2 << 20)])
def test_a_frame_that_no_correct_member_sends_convicts_its_sender(frame):
    world = World.running("liar-4")
    liar_in(world, "d").send_bytes("a", frame)
    world.run(0.1)
    assert (world.shows("a", "d"), world.shows("a", "b")) == ("liar", "up")
    assert delay(world, "a") < 0.1
    world.rest()


@pytest.mark.parametrize("design", ["liar-4", "liar-5"])
@pytest.mark.parametrize("lie", lies.LIES, ids=lambda lie: lie.__name__)
def test_no_lie_makes_a_correct_member_look_bad(design, lie):
    world = World(share=SHARE)
    world.certify(design, "abcde"[: int(design[-1])], shuffles=True)
    world.start(world.roster)
    liar = liar_in(world, "d", quiet=False)
    for turn in range(12):
        world.send("a")
        if turn % 4 == 0:
            world.change()
        lie(liar, world)
        world.run(1)
    world.rest()
    assert len(world.got("b", "a", "delivery")) == 12


def test_a_pair_runs_under_a_model_with_a_liar():
    world = World.running("lying-pair")
    world.stop("b")
    lines = world.send("a")
    world.rest()
    lines += world.send("a")
    world.rest()
    assert world.got("b") == lines
