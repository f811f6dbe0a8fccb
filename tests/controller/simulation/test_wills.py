"""A removed member counts once it has been told, and its signed will shows that to anyone."""

import msgspec
import pytest

from rbfoundry.controller.machine import wire
from rbfoundry.controller.machine.health import UNTOLD
from rbfoundry.controller.machine.wills import WILL, will_text
from testbed.controller.liar import Manners
from testbed.controller.world import World
from tests.controller.simulation.situations import liar_in
from tests.controller.simulation.test_starts import fate, restart


def signed(world, label, will):
    text = will_text(world.operator.chain.first.group, will)
    return msgspec.structs.replace(will, signature=world[label].key.sign(WILL, text))


def has_taken(world, label, leaver):
    return world[label].machine.context.peers[world[leaver].key.public].is_taken


@pytest.mark.parametrize("end", ["return", "close", "attest"])
def test_a_pair_that_replaces_an_absent_member_delivers_at_once_and_confirms_once_that_cannot_go_on(end):
    world = World.running("pair")
    world.crash("b")
    world.change(roster="ac")
    lines = world.send("a", confirm=True, gap=30)
    assert (world.got("c"), world.all_are_up()) == (lines, True)
    assert fate(world, *lines) != "confirmed"
    assert UNTOLD + "b (removed, until closing)" in world["a"].health().warnings
    if end == "return":
        world.start("b")
    elif end == "close":
        world.change(close=True)
    else:
        world["a"].machine.attest()
    world.run(5)
    restart(world, "a")
    lines += world.send("a", confirm=True, gap=5)
    assert [fate(world, line) for line in lines] == ["confirmed"] * 2


@pytest.mark.parametrize(
    ("design", "dead", "roster"),
    [("crash-3", "c", "abd"), ("liar-4", "d", "abce"), ("three-crashes-7", "efg", "abcdhij")],
)
def test_a_larger_group_replaces_its_dead_without_a_wait(design, dead, roster):
    world = World.running(design)
    world.crash(dead)
    world.change(design, roster)
    assert fate(world, *world.send("a", confirm=True, gap=1)) == "confirmed"


def test_one_correct_peer_is_enough_to_learn_of_a_handover_among_liars():
    world = World.running("crash-3")
    lines = world.send("a", confirm=True)
    world.lose_folder("a")
    world.change("crash-3", "abd", via="b")
    world.run_until(lambda: not world["c"].is_running)
    world.lose_folder("d")
    world.certify("liar-4", "abde")
    world.give_files("abd")
    world.start("ade")
    lines += world.send("a", confirm=True, gap=5)
    assert (fate(world, lines[-1]), world.got("e"), world.all_are_up()) == ("confirmed", lines, True)


def d_is_replaced_while_it_is_cut_off():
    world = World.running("liar-4")
    world.cut("d")
    world.change("liar-4", "abce")
    return world


def test_a_will_counts_only_with_all_that_it_lists_and_a_false_one_bars_no_other():
    world = d_is_replaced_while_it_is_cut_off()
    liar_in(world, "c").say(
        "abe", signed(world, "d", wire.Will(3, [(0, wire.Ref(1, 0, 0, bytes(32)))], [], 0))
    )
    world.run(30)
    assert not any(has_taken(world, label, "d") for label in "abe")
    world.mend("d", "b")
    world.run(5)
    assert all(has_taken(world, label, "d") for label in "abe")


@pytest.mark.parametrize(
    ("signer", "will"),
    [
        ("c", wire.Will(3, [], [], 0)),
        ("c", wire.Will(2, [], [], 0)),
        ("d", wire.Will(3, [(99, wire.Ref(1, 0, 0, bytes(32)))], [], 0)),
        ("d", wire.Will(3, [], [wire.Kept(1, [wire.Claim(1, b"", 0, [], b"")])], 0)),
    ],
    ids=["forged", "not removed", "unknown lane", "forged claim"],
)
def test_a_bad_will_convicts_only_the_member_that_shows_it(signer, will):
    world = d_is_replaced_while_it_is_cut_off()
    liar_in(world, "c").say("a", signed(world, signer, will))
    world.run(5)
    assert (world.shows("a", "c"), world.shows("b", "a"), has_taken(world, "a", "d")) == ("liar", "up", False)


def test_a_will_whose_heads_have_yet_to_arrive_outlasts_a_restart():
    world = World.running("liar-4")
    world.send("a")
    will = wire.Will(3, [(0, world["a"].machine.context.own_lane(False).state.highest)], [], 0)
    world.cut("d")
    world.cut("e", "ab")
    liar = liar_in(world, "c")
    world.change("liar-4", "abce")
    liar.say("e", signed(world, "d", will))
    world.run(1)
    assert not has_taken(world, "e", "d")
    restart(world, "e")
    liar.manners = Manners()
    world.mend("e", "ab")
    world.reset("c")
    world.run(30)
    assert has_taken(world, "e", "d")


def test_a_closing_frees_the_wills():
    world = World.running("crash-3")
    world.change(roster="abd")
    assert world["d"].store.scan(b"nwill ")
    world.change(close=True)
    assert not world["d"].store.scan(b"nwill ")
