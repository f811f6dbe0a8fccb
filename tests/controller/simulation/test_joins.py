"""A run that has forked its lane joins the branches, so that confirmed lines keep their order everywhere."""

import pytest

from rbfoundry.controller.events import NotConfirmed
from rbfoundry.controller.machine import wire
from testbed.controller.world import World
from tests.controller.simulation.situations import SHARE, is_a, liar_in, payloads
from tests.controller.simulation.test_starts import fate, id_of, restart


def fork(world, count=1):
    """Only b has the confirmed lines of a, which sends an alarm from an empty folder. Returns both."""
    world.cut("c")
    lines = world.send("a", count, urgent=True, confirm=True)
    world.lose_folder("a")
    world.mend()
    world.cut("b")
    world.start("a")
    return lines, world.send("a", urgent=True, confirm=True, gap=5)


@pytest.mark.parametrize("close", [False, True])
@pytest.mark.parametrize(("forks", "count"), [(1, 1), (1, 12), (6, 2)])
def test_a_later_member_gets_both_branches_before_what_follows_them(forks, count, close):
    world, lines = World.running("crash-3", share=SHARE), []
    for _ in range(forks):
        lost, alarm = fork(world, count)
        world.rest()
        lines += lost + alarm + world.send("a", urgent=True, confirm=True)
        world.rest()
    world.change(close=close)
    world.rest()
    world.change("crash-4", "abcd")
    world.rest()
    assert world.got("d") == lines


def test_an_alarm_at_a_higher_place_is_not_confirmed_if_it_has_passed_a_confirmed_line():
    world = World.running("crash-3")
    world.cut("c")
    [lost] = world.send("a", urgent=True, confirm=True)
    world.lose_folder("a")
    world.mend()
    world.cut("b")
    world.start("a")
    world.change(via="c")
    world.run(5)
    [alarm] = world.send("a", urgent=True, confirm=True, gap=5)
    world.rest()
    assert (world.got("c"), fate(world, alarm)) == ([alarm, lost], "failed")
    assert world["a"].machine.is_confirmed(id_of(world, lost))


def test_a_confirmed_line_stays_so_on_a_joined_branch():
    world = World.running("crash-3")
    world.cut("c")
    restart(world, "a")
    [line] = world.send("a", urgent=True, confirm=True)
    world["a"].machine.attest()
    world.run(4)
    fork(world, 0)
    *_, alarm = world.send("a", 3, urgent=True)
    world.rest()
    world.send("a", urgent=True)
    world.rest()
    assert world["a"].machine.is_confirmed(id_of(world, line))
    with pytest.raises(NotConfirmed):
        world["a"].machine.is_confirmed(id_of(world, alarm))


def test_a_returning_disks_line_is_not_confirmed_after_a_later_one():
    world = World.running("pair")
    world.cut("a")
    [earlier] = world.send("a")
    disk = world["a"].backup()
    world.lose_folder("a")
    world.rest()
    world.send("a", confirm=True)
    world.lose_folder("a", disk)
    world.rest()
    assert fate(world, earlier) == "failed"


def test_a_confirmed_line_is_no_second_delivery_on_the_word_of_an_origin_that_forgot_it():
    world = World.running("two-crashes-3")
    lines = world.send("a", urgent=True, confirm=True)
    world.cut("c")
    for label in "ab":
        world.lose_folder(label)
        world[label].clock_error = -3600
    world.start("ab")
    world.run(5)
    world.rest()
    assert (world.got("b", kind="delivery"), world.got("b", kind="replayed")) == (lines, lines)


@pytest.mark.parametrize("exists", [False, True])
def test_a_liars_joins_hold_nobody_up_however_deep_they_go(exists):
    world = World.running("liar-4")
    world.change()
    liar, join = liar_in(world, "d", quiet=False), wire.Join(wire.Ref(1, 0, 0, bytes(32)), 1)
    if exists:
        for round in range(1, 600):
            join = wire.Join(liar.sign(epoch=(1, round), false={"joins": (join,)}).ref, 1)
    liar.broadcast("abc", last := liar.sign(false={"joins": (join,)}))
    world.run(30)
    assert world.got("a") == world.got("b") == world.got("c")
    assert world.got("a")[-1:] == payloads(world, last)


def test_an_alarm_does_not_wait_for_the_round_that_a_join_takes():
    world = World.running("crash-3")
    fork(world)
    world.run(10)
    world.mend()
    world.run(1)
    assert fate(world, *world.send("a", urgent=True, confirm=True, gap=1)) == "confirmed"


def test_an_attested_start_goes_on_without_a_past_that_it_cannot_fetch():
    world = World.running("crash-3")
    fork(world)
    world.mend()
    world.hold("b", "ac", trap=is_a(wire.Status))
    world.run(1)
    world["a"].machine.attest()
    assert fate(world, *world.send("a", confirm=True, gap=60)) == "confirmed"


def test_an_old_image_confirms_nothing_with_a_removed_partner_that_was_never_told():
    world = World.running("pair")
    image, files = world["a"].backup(), world["a"].files
    world.cut("b")
    world.change(roster="ac")
    [line] = world.send("a", confirm=True, gap=5)
    world.lose_folder("a", image)
    world["a"].files = files
    world.cut("c")
    world.mend("a", "b")
    world.start("a")
    [later] = world.send("a", confirm=True, gap=5)
    assert {fate(world, line), fate(world, later)} != {"confirmed"}
