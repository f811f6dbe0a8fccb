"""Ordinary lines and votes after a folder was emptied. They wait, where an old image or an alarm forks."""

import pytest

from rbfoundry.controller.machine import wire
from testbed.controller.world import World
from tests.controller.simulation.situations import ECHO, INIT, is_a, liar_in, payloads, short


def by_version(world, label):
    events = (each for each in world.record.programs[label].events if each.line)
    return [each.payload for each in sorted(events, key=lambda each: each.version)]


@pytest.mark.parametrize("design", ["pair", "two-crashes-3", "uniform-3", "uniform-5", "liar-4", "liar-5"])
@pytest.mark.parametrize("length", [1, 6])
@pytest.mark.parametrize("clock_error", [0, -3600])
def test_an_origin_is_heard_by_all_once_the_only_holder_of_its_lines_returns(design, length, clock_error):
    world = short(design)
    world.cut("ab", "cde")
    world.send("a", length, gap=0.01)
    world.stop("b")
    world.lose_folder("a")
    world["a"].clock_error = clock_error
    world.mend()
    world.start("a")
    world.run(3)
    lines = world.send("a", gap=0.0015)
    assert world.rest() < 20
    lines += world.send("a")
    world.rest()
    assert all(by_version(world, label)[-2:] == lines for label in world.roster)


@pytest.mark.parametrize(("count", "size"), [(5, 0), (10, 20_000)])
def test_an_origin_that_cannot_yet_fetch_its_lost_lines_keeps_the_next_in_order(count, size):
    world = World.running("liar-4", share=100_000)
    lost = world.send("a", count, size)
    world.run(4)
    world.lose_folder("a")
    world.hold("bcd", "a", trap=is_a(wire.Batch))
    world.start("a")
    lines = world.send("a", gap=30, confirm=True)
    assert not world.record.programs["a"].sent[-1].confirmed_at or lines[0] in world.got("b")
    world.mend()
    world.run(2)
    lines += world.send("a")
    world.rest()
    assert world.got("b") == by_version(world, "b") == lost + lines


def test_a_member_with_old_files_hands_over_again():
    world = World.running("pair")
    files = world.files
    world.change()
    world.rest()
    world.lose_folder("a")
    world["a"].files = files
    world.cut("a")
    world.start("a")
    world.run(3)
    lines = world.send("a")
    world.rest()
    assert world.got("b") == lines


def test_a_voter_does_not_help_a_liar_to_a_second_decision():
    world = World.running("mixed-6")
    liar = liar_in(world, "f")
    first, second = liar.sign(), liar.sign()
    world.cut("abe", "cd")
    liar.broadcast("abe", first, types=[INIT, ECHO])
    liar.vote("a", first)
    world.run(0.1)
    world.lose_folder("e")
    world.cut("ab", "ef")
    world.mend("e", "cd")
    world.start("e")
    world.run(0.1)
    liar.vouch("e")
    world.run(3)
    liar.broadcast("cde", second)
    world.run(3)
    assert (world.got("a"), world.got("c")) == (payloads(world, first), [])
    world.rest()
    assert all(payloads(world, first)[0] in world.got(label) for label in "abcde")


def test_what_only_the_emptied_origin_had_delivered_under_a_uniform_model_reaches_all():
    world = World.running("uniform-5")
    world.cut("abc", "de")
    world.hold("a", "c")
    lines = world.send("a")
    assert (world.got("a"), world.got("c")) == (lines, [])
    world.crash("b")
    world.lose_folder("a")
    world.cut("c")
    world.mend("a", "de")
    world.start("a")
    later = world.send("a", gap=3)
    world.rest(dead="b")
    assert world.got("d") == lines + later


@pytest.mark.parametrize("urgent", [True, False])
@pytest.mark.parametrize("restarts", [True, False])
def test_versions_rise_above_lost_lines_whose_holder_returns_after_the_start(urgent, restarts):
    world = World.running("crash-3")
    world.cut("c")
    lines = world.send("a", 2, gap=0.1)
    world.stop("b")
    world.lose_folder("a")
    world["a"].clock_error = -3600
    world.mend()
    world.start("a")
    world.run(5)
    lines += world.send("a", 3, gap=0.1)
    world.rest()
    if restarts:
        world.crash("a")
        world.rest()
    lines += world.send("a", urgent=urgent)
    world.rest()
    assert by_version(world, "c") == lines


@pytest.mark.parametrize("urgent", [False, True])
def test_a_key_whose_thief_has_signed_the_highest_time_still_outranks_that(urgent):
    world = short("liar-4")
    world["a"].machine.origin._time = wire.MAX_COUNT - 1
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("rbfoundry.controller.machine.origin._MOST", wire.MAX_COUNT)
        lines = world.send("a", gap=1)
    assert f"{wire.MAX_COUNT:x}" in world.record.programs["b"].events[0].version
    world.lose_folder("a")
    world.start("a")
    lines += world.send("a", urgent=urgent, gap=20)
    assert (by_version(world, "b"), world.shows("b", "a")) == (lines, "up")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/lone-line-outranks-confirmed.md")
def test_what_half_a_pair_delivered_alone_outranks_no_later_confirmed_line():
    world = World.running("pair")
    world.cut("a")
    world.crash("a")
    world["a"].clock_error = 3600
    world.start("a")
    lines = world.send("a", gap=5)
    world.lose_folder("a")
    world["a"].clock_error = 0
    world.rest()
    lines += world.send("a", confirm=True)
    world.rest()
    assert by_version(world, "a") == lines
