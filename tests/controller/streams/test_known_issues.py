"""What can still go wrong, although another runtime could prevent it. docs/known-issues.md lists these."""

import pytest

from testbed.streams import lies
from testbed.streams.cases import slow_members
from testbed.streams.cases.stage import (
    A_WHILE,
    INIT,
    listed_stream,
    set_moods,
)
from testbed.streams.judge.record import Violation
from testbed.streams.squeeze import Squeeze
from testbed.streams.world import World

pytestmark = pytest.mark.xfail(strict=True, raises=(AssertionError, Violation), reason="a known issue")


def test_a_liar_that_stays_in_the_group_does_not_hold_up_a_closing():
    world = World.running("liar-4", liars="d")
    set_moods(world, lies.mute)
    world.change()
    world.run(6 * A_WHILE)
    assert world["a"].health().closed == 2


def test_a_liars_open_slot_does_not_keep_an_emptied_member_recovering():
    world = World.running("mixed-6", liars="f")
    set_moods(world, lies.idle)
    world["f"].vote("a", world["f"].forge(listed_stream(world, world["f"])), INIT)
    world.run(1)
    world.restore("a")
    world.run(6 * A_WHILE)
    assert world["a"].health().states["a"] == "up"


def test_restarts_add_nothing_to_a_slow_members_lag_in_the_urgent_lane():
    slow_members.a_slow_member_outlives_an_origin_that_has_restarted_often(urgent=True)


def test_a_liar_beside_a_slow_member_does_not_let_an_origin_outrun_its_confirmations():
    assert Squeeze(60000098).run()["confirmed"]
