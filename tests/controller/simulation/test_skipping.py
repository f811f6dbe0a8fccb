"""A member skips only on evidence that the history is gone, and nothing that a liar signs bounds a disk."""

import pytest

from rbfoundry.controller.config import Limits
from rbfoundry.controller.machine import wire
from testbed.controller.world import World
from tests.controller.simulation.situations import SHARE, is_a, liar_in, payloads, short
from tests.controller.simulation.test_catching_up import TWO_MBIT, gets_all, gets_the_last, lagging, slow_down


def lane_of(world, label, origin):
    return world[label].machine.context.lane(world.tap.lane(origin))


def asks_for_headers(message):
    return isinstance(message, wire.Fetch) and not message.bodies


@pytest.mark.parametrize(("design", "holders"), [("pair", "a"), ("two-crashes-3", "ac")])
def test_a_member_that_is_a_quorum_by_itself_skips_nothing_while_it_is_alone(design, holders):
    world = World.running(design, share=20_000)
    world.stop("b")
    lines = world.send("a", 400, 600)
    slow_down(world, holders, TWO_MBIT)
    world.start("b")
    world.run_until(lambda: world.got("b"))
    world.cut("b")
    world.run(100)
    assert lane_of(world, "b", "a").awaited == tuple(holders)
    world.rest()
    assert (world.got("b"), world.missed("b")) == (lines, [])


def test_a_member_that_has_lost_its_folder_is_no_evidence_against_an_absent_holder():
    world, lines = lagging("crash-3", keepers="ab")
    world.lose_folder("b")
    world.hold("bc", "a", trap=asks_for_headers)
    world.start("bc")
    world.run(100)
    world.rest()
    gets_all(world, lines, 0)


def test_new_members_are_no_evidence_against_the_holders_of_an_earlier_certificate():
    world, lines = lagging("crash-3", keepers="ab")
    world.hold("cdefg", "ab", trap=asks_for_headers)
    world.change("two-liars-7", "abcdefg")
    world.start("c")
    world.run(100)
    world.rest()
    assert [(world.got(label), world.missed(label)) for label in "cdefg"] == [(lines, [])] * 5


def test_a_hole_in_the_history_costs_nothing_after_it():
    world = short("crash-4", "cd", share=20_000, limits=Limits(history_bytes=150_000))
    world.stop("c")
    lines = world.send("a", 400, 600)
    world.run(4)
    slow_down(world, "abd", TWO_MBIT)
    world.start("c")
    world.run_until(lambda: world.got("c"))
    world.crash("d")
    gets_the_last(world, lines, 30)
    assert world.got("c")[-200:] == lines[-200:]


def test_a_new_member_that_restarts_alone_goes_on_fetching_a_closed_history():
    world = World.running("liar-4", share=20_000)
    lines = world.send("d", 200, 600)
    for terms in {"roster": "abce"}, {"close": True}:
        world.change(**terms)
        world.rest()
    slow_down(world, "abce", TWO_MBIT)
    world.certify("liar-5", "abcef")
    world.give_files("a")
    world.start("f")
    world.run_until(lambda: world.got("f"))
    world.stop("f")
    world.cut("f")
    world.start("f")
    world.run(30)
    world.rest()
    assert (world.got("f"), world.missed("f")) == (lines, [])


def test_a_liar_that_keeps_redialling_cannot_put_off_a_skip():
    world, lines = lagging(keepers="")
    liar = liar_in(world, "d", quiet=False)
    liar.manners.serves = liar.manners.refuses = ()
    world.start("c")
    world.every(1, lambda: world.network._shake_hands(world["c"], liar))
    gets_the_last(world, lines, 20)


def past_liar(world, label):
    """It may now hand over what it likes of epoch (1, 0)."""
    liar = liar_in(world, label, quiet=False)
    world.change()
    world.run(3)
    return liar


def test_a_liar_that_answers_only_one_member_cannot_let_it_skip_alone():
    answer_only_one(short("mixed-6"))
    answer_only_one(World.running("mixed-6", share=SHARE))


def answer_only_one(world):
    liar = past_liar(world, "f")
    world.crash("e")
    liar.manners.refuses = "a"
    hidden, *chain = liar.chain(6, None, (1, 0))
    del world.tap.bodies[hidden.ref.hash]
    liar.name("abcd", chain[-1])
    world.run(100)
    world.rest(dead="e")
    world.rest()
    world.run(20)
    assert [world.got(label) for label in "abcde"] == [payloads(world, *chain)] * 5


def test_a_batch_that_a_liar_names_and_never_serves_is_not_missed():
    world = World.running("liar-4")
    liar = past_liar(world, "d")
    liar.manners.serves = ()
    liar.name("abc", liar.sign(None, (1, 0)))
    world.run(30)
    world.rest()
    assert not any(map(world.missed, "abc"))


def share_from_nothing(liar, parent, share=SHARE):
    """Its totals are those of a lane's first share."""
    first = liar.sign(parent, (1, 0), false={"lines": 1, "size": 512})
    return [first, *liar.chain(share // 512 - 1, first, (1, 0))]


def test_totals_that_start_again_with_each_share_fill_no_disk():
    world = short("liar-4")
    liar, last = past_liar(world, "d"), None
    for _ in range(20):
        *_, last = share_from_nothing(liar, last)
        liar.name("abc", last)
        world.run(1)
    assert len(world.got("a")) == 80
    assert lane_of(world, "a", "d").state.kept_bytes <= 2 * SHARE


def test_a_branch_on_a_batch_that_only_some_have_delivered_reaches_all():
    world = World.running("liar-4", share=4 * SHARE)
    liar = past_liar(world, "d")
    hidden, root = liar.chain(2, None, (1, 0))
    del world.tap.bodies[hidden.ref.hash]
    body = world.tap.bodies.pop(root.ref.hash)
    world.hold("d", "ab", trap=lambda message: is_a(wire.Served)(message) and message.ref == root.ref)
    liar.name("abc", share_from_nothing(liar, root, 4 * SHARE)[-1])
    world.run(1)
    world.tap.bodies[root.ref.hash], liar.manners.serves = body, "ab"
    world.mend()
    world.run(10)
    branch = liar.chain(8, root, (1, 0))
    liar.name("abc", branch[-1])
    world.run(30)
    commands = liar.chain(4, branch[-1], (1, 0))
    liar.name("abc", commands[-1])
    world.rest()
    assert world.got("c")[-4:] == payloads(world, *commands)


def test_changes_of_epoch_do_not_make_a_member_wait_for_the_same_silent_liars_for_ever():
    world, lines = lagging("two-liars-7", keepers="")
    for label in "fg":
        liar_in(world, label)
    world.start("c")
    for _ in range(10):
        world.run(4)
        world.change()
    gets_the_last(world, lines, 0)


def test_rounds_do_not_make_a_member_wait_for_the_same_silent_liars_for_ever():
    world, lines = lagging("two-liars-7", keepers="")
    for label in "fg":
        manners = liar_in(world, label).manners
        manners.signs_ready = world.roster
    world.start("c")
    for _ in range(30):
        lines += world.send("a", gap=2)
    gets_the_last(world, lines, 1)


def test_a_lane_that_waits_for_an_absent_holder_delivers_what_comes_before_the_hole():
    world = World.running("two-crashes-3", share=SHARE)
    world.stop("c")
    early = world.send("b", 2)
    world.stop("a")
    late = world.send("b", 12)
    world.hold("c", "b", trap=asks_for_headers)
    world.start("c")
    world.run(5)
    world.crash("b")
    assert not world.got("c")
    world.start("a")
    world.run(30)
    assert (world.got("c"), lane_of(world, "c", "b").awaited) == (early, ("b",))
    world.rest()
    assert (world.got("c"), world.missed("c")) == (early + late, [])


def test_a_pruned_batch_that_a_liar_names_again_is_not_missed():
    world = short("liar-4")
    liar = liar_in(world, "d", quiet=False)
    lines = world.send("a", 20)
    world.change()
    world.rest()
    liar.name("abc", liar.batch(world.record.lane(("a", False))[0].hash))
    world.run(5)
    world.rest()
    assert (world.got("b"), world.missed("b")) == (lines, [])
