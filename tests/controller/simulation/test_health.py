"""Health shows what is wrong, and stops showing it afterwards."""

from unittest.mock import patch

import pytest

from rbfoundry.controller.config import Limits
from rbfoundry.controller.events import Missed
from rbfoundry.controller.layout import Layout
from rbfoundry.controller.machine import wire
from rbfoundry.controller.machine.health import MISSED, UNCOVERED
from rbfoundry.core.network import Link
from testbed.controller.designs import DESIGNS, EAGER, Design
from testbed.controller.network import Throttle
from testbed.controller.world import World
from tests.controller.simulation.situations import is_a, liar_in, only_b_hears_a


def is_quiet(world, labels):
    return not any(world[label].health().warnings for label in labels)


def test_members_and_links_that_are_down_count_as_faults():
    world = World.running("two-liars-7")
    world.rest()
    assert [world[label].health().faults_left for label in world.roster] == [2] * 7
    for one, other in "ab", "cd", "ef", "ac", "eg":
        world.cut(one, other)
    world.run(10 + 3 * 3)  # it hears of a link, notices, and raises the alarm with a heartbeat each
    assert all(world[label].health().faults_left < 0 and world[label].alarms for label in world.roster)
    world.mend()
    world.cut("a", "bcd")
    world.run(4)
    assert [world[label].health().faults_left for label in world.roster] == [-1] + [1] * 6
    world.rest()
    assert is_quiet(world, world.roster)


def test_a_line_that_stays_unconfirmed_raises_an_alarm():
    world = World.running("liar-4")
    world.hold("bcd", "a")
    world.send("a")
    world.run(15)
    assert world["a"].alarms
    assert world["a"].health().warnings
    assert world["a"].health().unconfirmed == 1
    world.rest()
    assert is_quiet(world, "a")


@pytest.mark.parametrize("restarts", [False, True])
def test_a_peer_that_lacks_a_line_is_not_up(restarts):
    world = World.running("liar-4")
    world.cut("d")
    world.send("b", confirm=True)
    world.crash("c" + "b" * restarts)
    world.start("b" * restarts)
    world.mend("b", "d")
    world.run(14)
    assert not world.got("d")
    assert world.shows("b", "d") != "up"
    world.rest()


def test_a_member_that_cannot_fetch_says_so():
    world = World.running("liar-4")
    world.stop("c")
    world.send("a", 10, 20_000)
    world.run(4)
    world.crash("d")
    for label in "ab":
        world.throttle(label, "c", Throttle(1000))
    world.start("c")
    world.run(10)
    for _ in range(20):
        world.run(1)
        assert world.shows("c", "c") != "up"
    assert world["c"].health().warnings
    world.rest()
    assert is_quiet(world, "c")


@pytest.mark.parametrize("phase", [0, 1, 2])
def test_a_new_member_is_up_nowhere_until_it_has_the_history(phase):
    world = World.running("crash-3")
    world.send("a", 200, 4000)
    world.run(7 + phase)
    for label in "abc":
        world.throttle(label, "d", Throttle(62_500))
    world.change("crash-4", "abcd")
    world.run_until(lambda: any(world[label].health().states.get("d") == "up" for label in "abcd"), step=0.05)
    assert len(world.got("d")) == 200


def test_a_new_member_warns_of_history_that_it_cannot_deliver_yet():
    world = World.running("liar-4")
    world.crash("d")
    world.send("a", confirm=True)
    world.certify("liar-6", "abcdef")
    world.hold("df", "e", trap=is_a(wire.Handover))
    world.start("def")
    world.run(20)
    assert not world.got("e")
    assert world["e"].health().warnings
    world.rest()
    world.run(3)
    assert is_quiet(world, "e")


def test_a_member_is_behind_while_one_peer_is_slow_to_serve_a_line_of_an_earlier_epoch():
    world = World.running("three-crashes-4")
    only_b_hears_a(world, size=500_000)
    world.crash("a")
    world.change(via="c")
    world.throttle("b", None, Throttle(8000))
    world.mend()
    world.run(15)
    assert not world.got("d")
    assert "up" not in (world.shows("d", "d"), world.shows("b", "d"))
    world.rest("a")


def test_a_member_that_does_not_hand_over_is_not_up():
    world = World.running("liar-4")
    liar_in(world, "d")
    world.change()
    world.run(11)
    assert [world.shows("a", peer) == "up" for peer in "abcd"] == [True, True, True, False]


def test_nobody_is_behind_for_what_only_the_dead_had():
    world = World.running("pair")
    world.hold("a", "b", trap=is_a(wire.Batch))
    world.send("a", size=5000)
    world.rest(dead="a")
    world.run(30)
    assert world.shows("b", "b") == "up"


def test_a_member_whose_disk_hangs_says_so():
    world = World.running("liar-4")
    world["a"].sync_seconds = 60
    world.send("b")
    world.run(15)
    assert world.shows("a", "a") != "up"
    assert world["a"].health().warnings
    assert world.shows("b", "a") != "up"
    world.rest()


@pytest.mark.parametrize(("batches", "share"), [(1, 1 << 25), (60, 100_000)], ids=["window", "gap"])
def test_a_liar_that_serves_its_own_lane_just_fast_enough_does_not_draw_a_start_out(batches, share):
    world = World.running("liar-4", share=share, limits=Limits(progress_bytes=4000))
    liar = liar_in(world, "d", quiet=False)
    world.change()
    world.rest()
    head = liar.chain(batches, None, (1, 0), size=1_000_000 // batches)[-1]
    liar.manners.piece_bytes, liar.manners.piece_seconds = 2000, 0.4 if batches == 1 else 0.2
    if batches > 1:
        liar.name("abc", head)
        world.run(15)
    world.stop("a")
    world.hold("b", "a")
    world.start("a")
    world.run(0.1)
    liar.name("a", head)
    world.run(0.1)
    world.mend()
    world.run_until(lambda: world.shows("a", "a") == "up", 15, step=0.5)
    assert not world.got("a")


def test_a_known_liar_leaves_only_the_models_that_allow_one():
    world = World.running("either-9")
    world.crash("i")
    world.run(4)
    assert world["a"].health().faults_left == 2
    liar = world.corrupt("i")
    world.run(1)
    world.network.send(liar.links["a"], b"\xc1")
    world.run(1)
    assert (world.shows("a", "i"), world["a"].health().faults_left) == ("liar", 1)


def test_health_names_the_last_of_a_site_whose_partial_loss_is_not_proven():
    world = World()
    design = Design(5, (EAGER,), placements=(((), (0, 1, 2)),))
    layout = Layout({"one": 0b00111, "two": 0b01000, "three": 0b10000}, {}, (Link(1, 1),) * 10)
    fields = {"faults": ("outage:1@site",), "layout": layout}
    with (
        patch.dict(DESIGNS, sites=design),
        patch("testbed.certificates._with_placements", return_value=fields),
    ):
        world.certify("sites", "abcde")
    world.start(world.roster)
    for label, warnings in ("a", []), ("b", [UNCOVERED + "c"]), ("c", []):
        world.run(4)
        world.crash(label)
        world.run(4)
        assert list(world["d"].health().warnings) == warnings


def with_a_full_history():
    world = World.running("crash-3", share=2048, limits=Limits(history_bytes=1))
    world.send("a", 30, 1000)
    world.rest()
    world.run(60)
    return world


def test_a_visitor_that_finds_history_gone_spoils_no_health():
    world = with_a_full_history()
    reader = world["b"].machine.open_reader(None, from_oldest=True)
    world["b"].wake()
    world.run(1)
    assert isinstance(reader.read()[0], Missed)
    assert is_quiet(world, "b")


def test_what_was_gone_before_a_member_joined_is_no_warning_and_a_loss_is_one_for_an_hour():
    world = with_a_full_history()
    world.change("crash-4", "abcd")
    world.rest()
    assert world.missed("d")
    assert is_quiet(world, "d")
    for losses in 1, 2:
        world.cut("d")
        world.send("a", 30, 1000)
        world.run(60)
        world.rest()
        assert (world["d"].health().warnings, world["d"].machine.health().alarms.count(MISSED)) == (
            (MISSED,),
            losses,
        )
    world.run(3600)
    assert is_quiet(world, "d")
