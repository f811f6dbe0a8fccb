"""Outcomes that the judge leaves open: counts in a liar's lane, versions, and which warning is given."""

from functools import partial

import pytest

from rbfoundry.controller.machine import health, wire
from testbed.controller.network import Throttle
from testbed.controller.world import World
from tests.controller.simulation.situations import (
    ECHO,
    INIT,
    READY,
    delay,
    is_a,
    liar_in,
    payloads,
    rounds,
    short,
)
from tests.controller.simulation.test_lagging_members import accounted


def f_skips_a_liars_lines():
    world = short("two-liars-7")
    world.stop("f")
    liar = liar_in(world, "g", quiet=False)
    for batch in liar.chain(100):
        liar.broadcast("abcde", batch)
        world.run(0.02)
    liar.manners.serves = ()
    world.rest()
    assert world.missed("f")
    return world, liar


def hand_over_forks(world, liar, count=1):
    world.change()
    liar.manners.serves = "abcdef"
    liar.name("abcdef", *(forks := [liar.sign(None, (1, 0)) for _ in range(count)]))
    world.run(30)
    return forks


def test_a_third_and_a_fourth_batch_at_a_skipped_place_are_counted_too():
    world, liar = f_skips_a_liars_lines()
    hand_over_forks(world, liar, 3)
    world.rest()
    assert [accounted(world, label, "g") for label in "abcdef"] == [103] * 6


def test_a_fork_is_counted_once_by_a_member_that_meets_one_peer_in_each_start():
    world, liar = f_skips_a_liars_lines()
    world.stop("f")
    hand_over_forks(world, liar)
    for peer in "abcde":
        world.cut("f")
        world.mend("f", peer)
        world.start("f")
        world.run(5)
        world.crash("f")
    for _ in range(2):
        world.rest()
        world.run(30)
        assert accounted(world, "f", "g") == 101
        world.crash("f")


def a_fork_after_refills(emptied):
    world, liar = f_skips_a_liars_lines()
    for label in emptied:
        world.lose_folder(label)
        world.rest()
    [fork] = payloads(world, *hand_over_forks(world, liar))
    world.rest()
    return world, fork


def test_a_fork_is_counted_though_only_two_members_remember_the_first_branch():
    world, fork = a_fork_after_refills("cde")
    assert accounted(world, "f", "g") == 100 + (fork in world.got("a"))


def test_nobody_delivers_a_fork_if_all_have_skipped_its_place():
    world, fork = a_fork_after_refills("abcde")
    assert not any(fork in world.got(label) for label in "abcdef")
    assert accounted(world, "f", "g") == 100


def replace_four_of_a_forks_five_witnesses():
    world, fork = a_fork_after_refills("")
    for roster in "ahcdefg", "ahidefg", "ahijefg", "ahijkfg":
        world.change("two-liars-7", roster)
        world.rest()
        world.run(40)
    assert [label for label in world.honest if fork in world.got(label)] == ["a"]
    return world


def test_new_members_count_a_fork_while_an_honest_set_of_its_witnesses_remains():
    world = replace_four_of_a_forks_five_witnesses()
    assert [accounted(world, label, "g") for label in "hi"] == [101] * 2
    assert all(accounted(world, label, "g") in (100, 101) and world.missed(label) for label in "jk")


def test_a_forks_count_outlives_the_members_that_made_it():
    world = replace_four_of_a_forks_five_witnesses()
    assert [accounted(world, label, "g") for label in "hijk"] == [101] * 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/fork-is-counted-too-low.md")
def test_a_forks_count_outlives_the_last_member_that_made_it():
    world = replace_four_of_a_forks_five_witnesses()
    world.change("two-liars-7", "lhijkfg")
    world.run(60)
    assert accounted(world, "l", "g") == 101


def test_a_false_count_does_not_outlive_the_members_that_believed_it():
    world = short("two-liars-7")
    world.stop("f")
    world.send("g", 100)
    world.rest()
    for label in "de":
        world.lose_folder(label)
        world.rest()
    [lane] = {header.lane for header in world.tap.headers.values()}
    for label in "abc":
        liar = liar_in(world, label, quiet=False)
        liar.say("def", wire.Loss(lane, False, 10**9, False))
        liar.manners.serves = ()
    world.run(30)
    assert all(accounted(world, label, "g") > 10**9 for label in "def")
    for roster in "defg", "hefg", "hifg", "hijg":
        world.change("liar-4", roster)
        world.run(60)
    assert all(map(world.missed, "hij"))
    assert [accounted(world, label, "g") for label in "hij"] == [100] * 3


@pytest.mark.parametrize("liars", ["ab", "abc"])
def test_a_false_count_takes_too_many_liars_and_costs_no_broadcast(liars):
    world = short("two-liars-7")
    world.stop("f")
    world.send("g", 100)
    world.rest()
    got, missed = world.got("f"), world.missed("f")
    [lane] = {header.lane for header in world.tap.headers.values()}
    for label in liars:
        liar_in(world, label, quiet=False).say("f", wire.Loss(lane, False, 1, False))
    world.run(30)
    assert world.missed("f") == missed + [("g", 1)] * (len(liars) > 2)
    world.change("liar-4", "defg")
    later = world.send("g", 3)
    world.run_until(lambda: world.got("f") == got + later)


def a_lagging_member_gets_a_fork():
    """b and c skip 8 of a liar's 12 lines. a was away, and gets a fork of the first before the 12."""
    world = short("liar-4")
    liar = liar_in(world, "d", quiet=False)
    world.change()
    world.cut("a")
    chain, fork = liar.chain(12, None, (1, 0)), liar.sign(None, (1, 0))
    hidden = {each.ref.hash: world.tap.bodies.pop(each.ref.hash) for each in chain[:8]}
    liar.denial = wire.Answer.GONE
    liar.name("bc", chain[-1])
    world.run(30)
    world.tap.bodies |= hidden
    liar.manners.vouches = ()
    world.mend("a", "d")
    world.run(1)
    liar.name("a", fork)
    world.run(1)
    world.rest()
    world.run(60)
    return world, payloads(world, fork, *chain)


def test_a_fork_that_only_a_lagging_member_delivers_follows_a_missed_at_the_others():
    world, lines = a_lagging_member_gets_a_fork()
    assert world.got("a") == lines
    assert all(world.missed(label) and world.got(label) == lines[-4:] for label in "bc")


def test_a_fork_that_only_a_lagging_member_delivers_is_counted():
    world, lines = a_lagging_member_gets_a_fork()
    assert all(accounted(world, label, "d") >= len(lines) for label in "bc")


def test_a_later_runs_line_is_not_taken_for_one_of_those_that_are_skipped():
    """Only d has b's first lines, and prunes them. It is removed before it sees the other branch."""
    world = short("crash-4")
    world.change("crash-3", "bcd")
    backup = world["b"].backup()
    world.cut("c")
    world.send("b", 12)
    world.run(1)
    world.lose_folder("b", backup)
    world.mend()
    world.cut("d")
    world.start("b")
    world.send("b", gap=5)
    world.change("crash-3", "bce")
    world.mend()
    world.run(60)
    assert [accounted(world, label, "b") for label in "ce"] == [13] * 2


def test_a_liar_cannot_bring_a_correct_origins_missed_line_after_its_later_ones():
    world = short("liar-4")
    world.stop("c")
    lines = world.send("a", 40, gap=0.1)
    world.rest()
    liar = liar_in(world, "d", quiet=False)
    world.change()
    liar.name("abc", liar.batch(world.record.lane(("a", False))[0].hash))
    world.run(30)
    world.rest()
    [(_, count)] = world.missed("c")
    assert world.got("c") == lines[count:]


def test_a_liar_that_names_another_head_to_each_member_splits_nothing():
    world = short("two-liars-7")
    liar = liar_in(world, "g", quiet=False)
    liar.manners.vouches = ()
    world.change()
    signed = liar.chain(12, None, (1, 0))
    for label, head in zip("abcdef", signed[6:], strict=True):
        liar.name(label, head)
    world.run(30)
    world.rest()
    for label in "abcdef":
        assert (accounted(world, label, "g"), world.got(label)[-4:]) == (12, payloads(world, *signed[-4:]))


@pytest.mark.parametrize("moment", [0, 0.001, 0.002, 0.003, 0.004, 0.006, 0.01])
def test_two_liars_cannot_split_the_sets_or_stop_deliveries_in_a_change(moment):
    world = World.running("two-liars-7")
    liars = [liar_in(world, label) for label in "ab"]
    batch = liars[0].sign()
    liars[0].broadcast("cde", batch, types=[INIT])
    world.run(0.1)
    world.certify()
    world.give_files("g")
    world.run(moment)
    for liar in liars:
        liar.vote("cde", batch, [ECHO])
        liar.vote("c", batch, [READY])
    assert delay(world, "g") < 0.1
    world.rest()
    assert [world.got(label, "a") for label in "cdefg"] == [payloads(world, batch)] * 5


@pytest.mark.parametrize("size", [300, 256 << 10])
def test_voters_that_have_restarted_still_spread_what_only_the_dead_delivered(size):
    world = World.running("uniform-5")
    world.cut("abc", "de")
    world.cut("b", "c")
    lines = world.send("a", size=size, gap=0.5)
    assert [world.got(label) for label in "abc"] == [lines, [], []]
    world.crash("c")
    world.start("c")
    world.run(3)
    world.crash("ab")
    world.mend()
    world.run(5)
    assert [world.got(label) for label in "cde"] == [lines] * 3


@pytest.mark.parametrize("slow", ["nobody", "the holder", "every peer"])
def test_versions_rise_though_every_clock_went_back_and_the_lost_lines_are_mostly_pruned(slow):
    world = short("liar-4", keepers="b" * (slow != "nobody"))
    world.send("c", 20, gap=0.05)
    world.run(4)
    world.lose_folder("c")
    for label in "abcd":
        world[label].clock_error = -300
    world.hold({"nobody": "", "the holder": "b", "every peer": "abd"}[slow], "c", trap=is_a(wire.Batch))
    world.start("c")
    [newest] = world.send("c", gap=8)
    world.rest()
    assert max(world.record.programs["b"].events, key=lambda event: event.version).payload == newest


@pytest.mark.parametrize("holder", ["refuses", "is silent"])
def test_an_origin_that_is_shown_a_lost_header_which_nobody_serves_signs_after_a_round(holder):
    world = short("mixed-6")
    lines = world.send("a", size=20_000, gap=4)
    liar = liar_in(world, "f")
    world.cut("a", "bcde")
    world.send("a", 3)
    lost = liar.batch(world.record.lane(("a", False))[-1].hash)
    liar.greet = partial(liar.greet, highest=[lost.header])
    liar.manners.refuses = "a" * (holder == "refuses")
    world.lose_folder("a")
    world.mend()
    world.start("a")
    lines += world.send("a", 2)
    world.run_until(lambda: world.record.programs["a"].sent[-1].line, 20, step=0.1)
    world.rest()
    assert (world.got("b"), rounds(world)) == (lines, 1)


def test_a_group_whose_members_have_all_lost_their_folders_begins_its_new_epoch():
    world = World.running("crash-3")
    world.certify()
    for label in "abc":
        world.lose_folder(label)
    world.give_files("abc")
    world.start("abc")
    world.run(3)
    assert [world[label].machine.epoch for label in "abc"] == [(2, 0)] * 3
    assert delay(world, "a") < 0.1


def test_a_history_that_is_still_spreading_holds_up_no_change_and_arrives_whole():
    world = World.running("crash-3")
    lines = [
        line for _ in range(100) for line in (*world.send("a", 19, 500, gap=0), *world.send("a", 1, 500))
    ]
    world.run(10)
    for label in "abc":
        world.throttle(label, None, Throttle(2000))
    world.change("liar-5", "abcde")
    world.run(310)
    assert len(world.got("d")) < len(lines)
    assert [world[label].machine.epoch[0] for label in "abc"] == [2] * 3
    world.rest(seconds=60)
    assert [world.got(label) for label in "abcde"] == [lines] * 5


def test_links_that_are_down_raise_that_one_warning_at_every_member():
    world = World.running("two-liars-7")
    for one, other in "ab", "cd", "ef", "ac", "eg":
        world.cut(one, other)
    world.run(19)
    for label in world.roster:
        assert (world[label].health().warnings, list(world[label].alarms)) == (
            (health.OUTSIDE,),
            [health.OUTSIDE],
        )


def test_a_line_that_stays_unconfirmed_is_called_overdue():
    world = World.running("liar-4")
    world.cut("a")
    world.send("a", gap=15)
    assert health.OVERDUE in world["a"].alarms
    assert world.record.programs["a"].sent[0].confirmed_at is None


def test_a_member_that_cannot_fetch_says_that_it_lacks_broadcasts():
    world = World.running("liar-4")
    world.stop("c")
    world.send("a", 10, 20_000)
    world.run(4)
    world.crash("d")
    for label in "ab":
        world.throttle(label, "c", Throttle(1000))
    world.start("c")
    world.run(20)
    assert health.STALLED in world["c"].alarms


def test_an_old_fork_is_still_delivered_if_a_quorum_can_count_it():
    world, fork = a_fork_after_refills("")
    assert all(fork in world.got(label) for label in "abcde")
    assert accounted(world, "f", "g") == 101


def test_an_old_copys_head_in_a_closed_epoch_is_not_reported_again_in_each_epoch():
    world = short("crash-3")
    world.send("a", 3)
    world.rest()
    copy = world["c"].backup()
    world.send("a", 40)
    for close in False, True:
        world.change(close=close)
        world.rest()
    world.lose_folder("c", copy)
    world.rest()
    world.run(30)
    reported = world.missed("b")
    assert reported
    world.change()
    world.rest()
    world.run(30)
    assert world.missed("b") == reported


@pytest.mark.parametrize("urgent", [False, True])
def test_a_key_that_has_claimed_the_highest_run_signs_nothing_that_its_peers_cannot_read(urgent):
    world = short("liar-4")
    world["a"].machine.settling._claim(wire.MAX_COUNT)  # as a thief of its key could
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("rbfoundry.controller.machine.origin._MOST", wire.MAX_COUNT, raising=False)
        stolen = world.send("a", gap=1)
    world.lose_folder("a")
    world.start("a")
    world.send("a", urgent=urgent, gap=20)
    assert (world.record.programs["a"].sent[-1].refused, world.got("b")) == (True, stolen)
    assert world.shows("b", "a") == "up"
