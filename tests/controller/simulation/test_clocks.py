"""One wrong clock must not reverse an origin's versions, whichever member has it."""

import pytest

from testbed.controller.world import World
from tests.controller.simulation.test_starts import by_version, fate, restart

UNKNOWABLE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/fast-clock-lets-old-setting-win.md"
)


@pytest.mark.parametrize("folder", ["sound", "empty"])
def test_a_peers_fast_clock_lets_no_earlier_setting_win(folder):
    world = World.running("crash-3")
    world.stop("ca")
    if folder == "empty":
        world.lose_folder("a")
    world["b"].clock_error = 3600
    world.start("a")
    lines = world.send("a", urgent=True, gap=5)
    world.lose_folder("a")
    world.cut("b")
    world.start("ca")
    lines += world.send("a", urgent=True, gap=5)
    world.rest()
    assert by_version(world, "b") == lines


def set_back_a_little(restarted):
    """By less than the length of the last run that b knows of."""
    world = World.running("pair")
    world.run(600)
    world.cut("a")
    restart(world, "a")
    lines = world.send("a")
    disk = world["a"].backup()
    world.lose_folder("a")
    world["a"].clock_error = -300
    restart(world, restarted)
    world.rest()
    lines += world.send("a", confirm=True)
    world.lose_folder("a", disk)
    world.rest()
    world.run(30)
    assert by_version(world, "b") == lines


def test_a_partner_that_kept_running_notices_a_clock_that_went_back_a_little():
    set_back_a_little(restarted="")


@UNKNOWABLE
def test_a_pair_that_has_restarted_notices_a_clock_that_went_back_a_little():
    set_back_a_little(restarted="b")


def test_a_clock_that_was_always_slow_costs_half_a_pair_no_line():
    world = World.running("pair")
    world["b"].clock_error = 3
    world.lose_folder("a")
    world.cut("a")
    world.start("a")
    lines = world.send("a") + world.send("a", urgent=True, gap=5)
    world.rest()
    assert [fate(world, line) for line in lines] == ["confirmed"] * 2


def test_a_lost_folders_claim_that_came_late_does_not_silence_a_sound_folder():
    world = World.running("two-crashes-5")
    world.cut("a", "bcd")
    world["a"].clock_error = 3600
    restart(world, "a")
    world.lose_folder("a")
    world["a"].clock_error = 0
    world.mend()
    world.cut("a", "e")
    world.start("a")
    lines = world.send("a", confirm=True, gap=10)
    world.rest()
    world.stop("cd")
    restart(world, "a")
    lines += world.send("a", gap=10)
    assert world.got("b") == lines


@UNKNOWABLE
@pytest.mark.parametrize(("before", "after"), [(300, 0), (0, -300)])
def test_a_members_own_wrong_clock_lets_no_earlier_setting_win(before, after):
    world = World.running("crash-3")
    world.run(600)
    world.stop("ca")
    world["a"].clock_error = before
    world.start("a")
    lines = world.send("a", urgent=True, gap=5)
    world.lose_folder("a")
    world["a"].clock_error = after
    world.cut("b")
    world.start("ca")
    lines += world.send("a", urgent=True, gap=5)
    world.rest()
    assert by_version(world, "b") == lines


# With right clocks, a pair's lone runs are in order. Each of these fails if one is ranked without the clock.


@pytest.mark.parametrize("folder", ["image", "empty"])
def test_what_half_a_pair_sends_alone_on_another_folder_outranks_its_confirmed_past(folder):
    world = World.running("pair")
    image = world["a"].backup()
    restart(world, "a")
    lines = world.send("a", urgent=True, confirm=True, gap=5)
    world.lose_folder("a", image if folder == "image" else None)
    world.cut("a")
    world.start("a")
    lines += world.send("a", urgent=True, gap=5)
    world.rest()
    assert by_version(world, "b") == lines


def test_an_alarm_from_a_start_without_its_disk_outranks_nothing_that_the_disk_sends_later():
    world = World.running("pair")
    world.cut("a")
    world.stop("a")
    lines = []
    for folder in None, world["a"].backup():
        world.lose_folder("a", folder)
        world.start("a")
        lines += world.send("a", urgent=True, gap=5)
    world.mend()
    world.run(30)
    assert (fate(world, lines[1]), by_version(world, "a")) == ("confirmed", lines)
