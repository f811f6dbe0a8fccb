"""Seeds in which a line got a wrong verdict or none, or was a `delivery` twice."""

from contextlib import suppress

import pytest

from testbed.controller import hardship, outages, relapses
from testbed.controller.judge.record import Violation
from testbed.controller.world import World
from tests.controller.simulation.test_starts import by_version, restart


def test_a_line_that_a_member_delivered_before_it_skipped_is_not_given_up():
    assert hardship.simulate(490000440)["missed"]


def test_a_pruned_line_is_confirmed_by_receipts_for_a_later_number_of_its_run():
    assert hardship.simulate(600321549)["missed"]


def test_a_skipped_line_that_waits_for_a_liar_holds_up_no_later_one():
    run = hardship.Hardship(600332795)
    with suppress(Violation):
        run.run()
    assert run.world["f"].health().unconfirmed == 1


def test_two_runs_from_one_image_take_different_numbers_though_the_clock_is_behind():
    world, numbers = World.running("pair"), set()
    image = world["a"].backup()
    world.cut("a")
    world["a"].clock_error = -3600
    for _ in range(2):
        world.lose_folder("a", image)
        world.start("a")
        numbers.add(world["a"].machine.settling.number)
    assert len(numbers) == 2
    assert hardship.simulate(600314878)["an empty folder"]


@pytest.mark.parametrize("seed", [23, 536])
def test_a_key_that_only_a_lost_folder_knew_gives_no_second_delivery(seed):
    assert relapses.simulate(seed)["replayed"]


def test_an_image_that_all_of_its_earlier_group_answers_still_takes_their_time():
    world = World.running("liar-4")
    image, files = world["a"].backup(), world["a"].files
    world.cut("bcd", "aef")
    world.run(60)
    restart(world, "a")
    world.change("crash-3", "aef")
    lines = world.send("a", gap=5)
    world.lose_folder("a", image)
    world["a"].files, world["a"].clock_error = files, -3600
    world.cut("a", "ef")
    world.mend("a", "bcd")
    world.start("a")
    lines += world.send("a", gap=5)
    world.mend()
    world.run(30)
    assert by_version(world, "e") == lines


@pytest.mark.parametrize("seed", [600375304, 620000421, 620001027])
def test_what_a_forgotten_peer_shows_is_no_second_delivery_though_its_origin_went_back_too(seed):
    assert relapses.simulate(seed)["replayed"]


NEW_KEY = pytest.mark.xfail(
    strict=True, raises=Violation, reason="journal/bugs/old-files-repeat-a-new-key.md"
)


@pytest.mark.parametrize(
    "seed",
    [pytest.param(600367158, marks=NEW_KEY), 600374925, 600390231, pytest.param(600390554, marks=NEW_KEY)],
)
def test_a_line_is_no_second_delivery_though_no_peer_shows_the_lost_folder(seed):
    relapses.simulate(seed)


@pytest.mark.xfail(strict=True, raises=Violation, reason="journal/bugs/earlier-group-hides-a-run.md")
def test_a_line_that_outranks_a_later_confirmed_one_is_not_confirmed_by_a_later_run():
    relapses.simulate(600382569)


def test_a_line_that_a_forgotten_peer_shows_is_not_replayed_if_the_lost_folder_never_had_it():
    relapses.simulate(630000113)


def test_no_order_is_owed_once_both_disks_that_had_a_runs_claim_are_lost_among_three():
    assert outages.simulate(630001082)


def test_a_group_of_one_is_not_up_while_only_removed_members_may_hold_a_confirmed_line():
    assert hardship.simulate(630000492)
