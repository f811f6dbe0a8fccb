"""What one member has reaches all, whatever changes follow and whoever sleeps through them."""

import pytest

from testbed.controller.designs import HEARSAY
from testbed.controller.world import World
from tests.controller.simulation.situations import (
    delay,
    liar_in,
    only_a_decides,
    only_b_hears_a,
    payloads,
    rounds,
    short,
    vouches,
)


@pytest.mark.parametrize("changes", [1, 2, 10])
@pytest.mark.parametrize("holder", ["runs", "is cut off", "is stopped", "gets the files"])
@pytest.mark.parametrize(("design", "roster"), [("liar-4", "bcde"), ("two-liars-7", "abcdefg")])
def test_what_a_dead_origin_told_one_member_survives_a_change_to_liars(design, roster, holder, changes):
    world = World.running("three-crashes-4")
    lines = only_b_hears_a(world, 3)
    world.crash("a")
    world.certify(design, roster)
    if holder == "runs":
        world.mend()
    elif holder == "is cut off":
        world.cut("b")
    else:
        world.stop("b")
    world.give_files("c")
    world.start(roster[roster.index("e") :])
    for _ in range(changes - 1):
        world.change(via="c")
    world.run(30)
    assert world["c"].machine.epoch == (1 + changes, 0)
    if holder == "gets the files":
        world.give_files("b")
    world.rest(dead="a" * ("a" in roster))
    assert [world.got(label) for label in roster.replace("a", "")] == [lines] * len(roster.replace("a", ""))


@pytest.mark.parametrize(
    ("design", "roster"), [("liar-4", "bcde"), ("mixed-6", "abcdef"), ("crash-4", "abcd")]
)
def test_what_follows_a_gap_at_its_only_holder_reaches_all(design, roster):
    world = short("three-crashes-4")
    lines = only_b_hears_a(world, 12)
    world.run(4)
    world.crash("ab")
    world.change(design, roster, via="c")
    world.rest(dead="a" * ("a" in roster))
    assert world.got("c")[-4:] == lines[-4:]
    assert world.missed("c") == [("a", 12 - len(world.got("c")))]
    assert not world.missed("b")


@pytest.mark.parametrize("fate", ["restarts", "sleeps through a second change", "loses its folder"])
@pytest.mark.parametrize("moment", [0.003, 0.005, 0.007, 0.012, 0.2, 0.22])
def test_a_gap_is_skipped_by_all_whatever_befalls_a_member_meanwhile(fate, moment):
    world = short("three-crashes-4")
    lines = only_b_hears_a(world, 12)
    world.crash("a")
    world.change("mixed-6", "bcdefg", via="c")
    world.mend()
    world.run(0.01 + moment)
    world.crash("c")
    if fate == "loses its folder":
        world.lose_folder("c")
    elif fate != "restarts":
        world.change()
    world.rest()
    assert [world.got(label)[-4:] for label in world.roster] == [lines[-4:]] * 6


def test_the_origin_of_such_lines_may_come_back_on_an_empty_folder():
    world = short("three-crashes-4")
    lines = only_b_hears_a(world, 12)
    world.crash("b")
    world.lose_folder("a")
    world.change("liar-4", via="c")
    world.start("a")
    world.mend()
    world.run(5)
    world.rest()
    assert world.got("c")[-4:] == lines[-4:]


@pytest.mark.parametrize("sent", ["before the change", "as the rest change", "after the change"])
def test_an_origin_that_slept_through_a_change_is_heard_in_order_and_at_once(sent):
    world = World.running("three-crashes-4")
    world.cut("a")
    lines = world.send("a", 2 * (sent == "before the change"))
    world.certify("liar-4")
    world.give_files("b")
    lines += world.send("a", 2 * (sent == "as the rest change"))
    world.run(1)
    lines += world.send("a", 2)
    world.mend()
    lines += world.send("a", 5, gap=0.003)
    assert world.run_until(lambda: all(world.got(label) == lines for label in "abcd")) < 1.5
    world.rest()
    assert all(world.got(label, kind="delivery") == lines for label in "abcd")


def test_the_newer_history_does_not_push_out_what_a_lagging_member_alone_has():
    world = short("three-crashes-4")
    lines = only_b_hears_a(world, 3)
    world.crash("ab")
    world.change("liar-4", "bcde", via="c")
    for label in "cde":
        world.send(label, 20)
    world.rest()
    assert [world.got(label, "a") for label in "bcde"] == [lines] * 4


def test_a_confirmed_line_with_two_holders_reaches_a_group_that_needs_three():
    world = World.running("crash-3")
    world.crash("c")
    lines = world.send("a", 2, confirm=True)
    world.change("two-liars-7", "abcdefg")
    lines += world.send("a")
    world.rest(dead="c")
    assert world.got("g") == lines


def test_a_group_that_grows_into_more_liars_gets_the_newest_of_its_pruned_history():
    world = short("liar-4")
    lines = world.send("a", 20)
    world.crash("c")
    liar_in(world, "d")
    world.change("two-liars-7", "abcdefg")
    world.crash("b")
    world.start("c")
    lines += world.send("a", 2)
    world.run(10)
    world.rest()
    assert world.got("g")[-4:] == lines[-4:]


@pytest.mark.parametrize("roster", ["abcd", "abce", "acef"])
@pytest.mark.parametrize("sleeps", [False, True])
def test_what_a_liar_made_one_member_deliver_reaches_all(roster, sleeps):
    world = World.running("liar-4")
    batch = only_a_decides(world, liar_in(world, "d"))
    world.crash("b" + "a" * sleeps)
    world.change("liar-4", roster, via="c")
    world.rest()
    assert all(world.got(label) == payloads(world, batch) for label in world.honest)


@pytest.mark.parametrize("changes", [False, True])
def test_under_a_uniform_model_what_only_the_dead_had_delivered_reaches_the_rest(changes):
    world = World.running("uniform-5")
    world.cut("abc", "de")
    world.cut("b", "c")
    lines = world.send("a")
    assert [world.got(label) for label in "abc"] == [lines, [], []]
    world.crash("ab")
    if changes:
        world.certify()
        world.stop("c")
        world.give_files("cd")
    world.rest(dead="ab")
    assert world.got("e") == lines


def test_a_crash_at_any_commit_of_a_change_loses_nothing():
    for commit in range(1, 12):
        for victim in "bc":
            world = World.running("three-crashes-4")
            lines = only_b_hears_a(world, 2, 1500)
            world.crash("a")
            world[victim].crash_in = commit
            world.change("liar-4", "bcde", via="c")
            world.mend()
            world.run(1)
            world.rest()
            assert world.got("e") == lines


@pytest.mark.parametrize("moment", range(1, 12))
def test_a_change_may_come_at_any_moment_of_a_large_line(moment):
    world = World.running("liar-4")
    lines = world.send("a", size=200_000, gap=0.0005 * moment)
    world.change()
    world.rest()
    assert world.got("d", kind="delivery") == lines


def test_lines_that_were_delivered_but_not_confirmed_do_not_come_again_after_a_change():
    world = short("liar-4")
    world.hold("bcd", "a", trap=vouches)
    lines = world.send("a", 3)
    world.crash("a")
    world.send("b", 10)
    world.change()
    world.rest()
    assert all(world.got(label, "a") == lines and not world.missed(label) for label in "bcd")


@pytest.mark.parametrize("first", ["a", "e"])
def test_a_change_stops_no_deliveries_and_needs_the_files_at_one_member_only(first):
    world = World.running("three-crashes-4")
    world.certify("two-crashes-5", "abcde")
    world.start("e") if first == "e" else world.give_files("a")
    for turn in range(30):
        world.send("abcd"[turn % 4], gap=0.002)
    if first == "a":
        world.start("e")
    world.run(0.5)
    assert [world[label].machine.epoch for label in "abcde"] == [(2, 0)] * 5
    assert max(delay(world, label) for label in "abcde") < 0.1
    world.rest()
    assert rounds(world) == 0


def test_the_old_epoch_runs_on_until_a_quorum_of_the_new_one_is_ready():
    world = World.running("liar-4")
    world.certify("two-liars-7", "abcdefg")
    world.give_files("a")
    world.run(400)
    assert [world[label].machine.epoch for label in "abcd"] == [(1, 0)] * 4
    assert delay(world, "b") < 0.1
    world.reset("a")
    world.run(5)
    assert delay(world, "a") < 0.1
    world.rest()


def test_what_a_member_delivers_after_it_has_signed_ready_is_handed_over_too():
    world = World.running("three-crashes-4")
    world.cut("ab", "cde")
    world.change("liar-4", "bcde", via="bc")
    world.run(3)
    assert [world[label].machine.epoch for label in "bc"] == [(1, 0), (2, 0)]
    lines = only_b_hears_a(world)
    world.crash("a")
    world.rest()
    assert world.got("d") == lines


def test_a_member_that_is_a_certificate_ahead_goes_on_broadcasting():
    world = World.running("crash-4")
    world.cut("a")
    world.change("liar-4", via="ab")
    world.certify("two-liars-7", "abcdefg")
    world.give_files("a")
    world.mend()
    world.run(3)
    assert delay(world, "a") < 0.1
    world.rest()


@pytest.mark.parametrize("hasty", ["a", "ab", "abc"])
def test_members_that_read_a_new_certificate_with_the_old_bundle_take_the_right_one_later(hasty):
    world = World.running("liar-5")
    _, old = world.files
    world.certify(source=HEARSAY, pins=False)
    for label in hasty:
        world[label].give_files((world.files[0], old))
    world.run(3)
    lines = world.send("a") + world.send("e")
    world.give_files("abcde")
    world.rest()
    lines += world.send("a")
    world.rest()
    assert sorted(world.got("c")) == lines


def test_a_new_member_gets_the_history_of_many_epochs_while_one_member_is_dead():
    world = World.running("liar-4")
    for _ in range(40):
        for label in "abcd":
            world.send(label, gap=0)
            world.send(label, gap=0, urgent=True)
        world.run(0.02)
        world.change()
    world.crash("d")
    world.change("liar-5", "abcde")
    world.rest(dead="d")
    assert len(world.got("e", kind="replayed")) == 320


def test_a_new_member_that_sleeps_before_it_has_the_history_gets_it_from_the_one_peer_that_is_left():
    world = World.running("two-crashes-3")
    lines = world.send("a", 5)
    world.certify("three-crashes-4", "abcd")
    world.cut("d")
    world.start("d")
    world.give_files("a")
    world.run(5)
    world.stop("d")
    world.rest(dead="ab")
    assert world.got("d") == lines
