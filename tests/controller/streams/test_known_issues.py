"""What can still go wrong, although another runtime could prevent it. The README lists these."""

import pytest

from testbed.streams import lies
from testbed.streams.cases.stage import A_WHILE, INIT, listed_stream, set_moods
from testbed.streams.fate import simulate
from testbed.streams.judge.record import Violation
from testbed.streams.tap import is_offer
from testbed.streams.world import World

pytestmark = pytest.mark.xfail(
    strict=True, raises=(AssertionError, Violation), reason="a known issue in the README"
)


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


def test_the_liar_of_a_pair_cannot_have_its_partners_lost_broadcast_reported_as_missed():
    world = World.running("lying-pair")
    world.drop(lambda _sender, _receiver, message: is_offer(message))
    stream = world.tap.stream_of(world.send("a", 3000, wait=0.1))
    world.restore("a")
    world.rest()
    liar = world.corrupt("b")
    set_moods(world, lies.idle)
    world.run(1)
    liar.call_old("a", stream, 1)
    world.run(3 * A_WHILE)
    assert not world.missed("a")


def test_a_pair_is_idle_soon_after_the_last_lie():
    assert simulate(7494, group="lying-pair")["lies"]
