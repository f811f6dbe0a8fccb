"""The real rules' health shows what is wrong, and stops showing it afterwards."""

from unittest.mock import patch

import pytest

from rbfoundry.controller.certificates.layout import Layout
from rbfoundry.controller.certificates.margin import OUTSIDE, UNCOVERED
from rbfoundry.controller.config import Limits
from rbfoundry.controller.events import Missed
from rbfoundry.controller.streams.health import HUNG, LACKING, MISSED, OVERDUE
from rbfoundry.core.network import Link
from tests.controller.rules.bench import Bench
from tests.controller.traffic.links import LinkedWorld


def health(world, label):
    return world[label].machine.health()


def is_quiet(world, labels):
    return not any(health(world, label).warnings for label in labels)


def test_members_and_links_that_are_down_count_as_faults():
    world = LinkedWorld.running("two-liars-7")
    assert [health(world, label).faults_left for label in world.roster] == [2] * 7
    for one, other in "ab", "cd", "ef", "ac", "eg":
        world.cut(one, other)
    world.run(10 + 3 * 3)  # it hears of a link, notices, and raises the alarm with a heartbeat each
    assert all(health(world, label).faults_left < 0 and world[label].alarms for label in world.roster)
    world.mend()
    world.cut("a", "bcd")
    world.run(4)
    assert [health(world, label).faults_left for label in world.roster] == [-1] + [1] * 6
    world.rest()
    assert is_quiet(world, world.roster)


def test_a_broadcast_that_stays_unconfirmed_raises_an_alarm():
    world = LinkedWorld.running("liar-4")
    world.stall("bcd", "a")
    world.send("a", wait=15)
    assert OVERDUE in world["a"].alarms and OVERDUE in health(world, "a").warnings
    assert health(world, "a").unconfirmed == 1
    world.rest()
    assert is_quiet(world, "a")


@pytest.mark.parametrize("restarts", [False, True])
def test_a_peer_that_lacks_a_broadcast_is_not_up(restarts):
    world = LinkedWorld.running("liar-4")
    world.cut("d")
    world.send("b", confirm=True, wait=1)
    world.crash("c" + "b" * restarts)
    world.start("b" * restarts)
    world.mend()
    world.cut("a", "d")
    world.run(14)
    assert not world.got("d")
    assert health(world, "b").members["d"] != "up"
    world.rest()


def test_a_member_that_cannot_fetch_says_so():
    world = LinkedWorld.running("liar-4")
    world.crash("c")
    world.send_many("a", 10, 20_000)
    world.run(4)
    world.crash("d")
    for label in "ab":
        world.narrow(label, "c", 1000)
    world.start("c")
    world.run(10)
    for _ in range(20):
        world.run(1)
        assert health(world, "c").members["c"] != "up"
    assert LACKING in health(world, "c").warnings
    world.rest()
    assert is_quiet(world, "c")


@pytest.mark.parametrize("phase", [0, 1, 2])
def test_a_new_member_is_up_nowhere_until_it_has_the_history(phase):
    world = LinkedWorld.running("crash-3")
    world.send_many("a", 200, 4000)
    world.run(7 + phase)
    world.change("abcd", "crash-4")
    for label in "abc":
        world.narrow(label, "d", 62_500)
    world.run_until(lambda: any(health(world, label).members.get("d") == "up" for label in "abcd"), 60, 0.05)
    assert len(world.got("d")) == 200


def test_a_member_whose_disk_hangs_says_so():
    world = LinkedWorld.running("liar-4")
    world["a"].sync_seconds = 60
    world.send("b", wait=15)
    assert "up" not in (health(world, "a").members["a"], health(world, "b").members["a"])
    assert HUNG in health(world, "a").warnings
    world.rest()
    assert is_quiet(world, "a")


def test_a_known_liar_leaves_only_the_models_that_allow_one():
    world = LinkedWorld.running("either-9")
    world.crash("i")
    world.run(4)
    assert health(world, "a").faults_left == 2
    liar = world.corrupt("i")
    world.run(1)
    world.network.send(liar.links["a"], b"\xc1")
    world.run(1)
    assert (health(world, "a").members["i"], health(world, "a").faults_left) == ("liar", 1)


def test_health_names_the_last_of_a_site_whose_partial_loss_is_not_proven():
    layout = Layout({"one": 0b00111, "two": 0b01000, "three": 0b10000}, {}, (Link(1, 1),) * 10)
    fields = {"faults": ("outage:1@site",), "layout": layout}
    with patch("testbed.certificates._with_placements", return_value=fields):
        bench = Bench("abcde", "crash:3", "eager", placements=True)
    for name, warnings in ("a", []), ("b", [UNCOVERED + "c"]), ("c", []):
        for other in bench.machines.keys() - {name}:
            bench.cut(name, other)
        bench.run(4)
        assert bench["d"].health().warnings == warnings


def with_a_full_history():
    world = LinkedWorld.running("crash-3", share=2048, limits=Limits(history_bytes=1))
    world.send_many("a", 30, 1000)
    world.rest()
    world.run(60)
    return world


def test_a_reader_that_finds_history_gone_spoils_no_health():
    world = with_a_full_history()
    reader = world["b"].machine.open_reader(None, from_oldest=True)
    world["b"].wake()
    world.run(1)
    assert isinstance(reader.read()[0], Missed)
    assert is_quiet(world, "b")


def test_what_was_gone_before_a_member_joined_is_no_warning_and_a_loss_is_one_for_an_hour():
    world = with_a_full_history()
    world.change("abcd", "crash-4")
    world.rest()
    assert world.missed("d")
    assert is_quiet(world, "d")
    for losses in 1, 2:
        world.cut("d")
        world.send_many("a", 30, 1000)
        world.run(60)
        world.rest()
        world.run(3)
        assert (health(world, "d").warnings, world["d"].alarms.count(MISSED)) == ([MISSED], losses)
    world.run(3600)
    assert is_quiet(world, "d")


@pytest.mark.parametrize("rates", [(40_000,) * 3, (20_000, 40_000, 25_000)])
@pytest.mark.parametrize("name", ["liar-4", "crash-4", "two-crashes-4", "uniform-3"])
def test_a_large_setting_on_its_way_over_a_slow_link_makes_only_its_origin_a_fault(name, rates):
    world = LinkedWorld.running(name)
    *near, far = world.roster
    for label, rate in zip(near, rates, strict=False):
        world.narrow(far, label, rate)
        world.narrow(label, far, 40_000)
        for ends in (world[far], world[label]), (world[label], world[far]):
            world.network.route(*ends).latency = 0.3
    world.reset(far)
    world.run(5)
    world.send(far, 1_000_000)
    while not all(world.got(label) for label in world.roster):
        assert world.now < 90
        world.run(0.5)
        for label in world.roster:
            assert {health(world, label).members[other] for other in near} == {"up"}
            assert OUTSIDE not in health(world, label).warnings
    assert OVERDUE in world[far].alarms
    world.rest()
    assert is_quiet(world, world.roster)
