"""What one liar can still do, although another runtime could prevent it. The README lists these."""

import pytest

from rbfoundry.controller.streams import listing, wire
from testbed.streams import lies
from testbed.streams.cases.stage import A_WHILE, INIT, listed_stream, set_moods
from testbed.streams.liar import payload_of
from testbed.streams.tap import is_offer
from testbed.streams.world import World

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue in the README")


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


def test_the_liar_of_a_pair_cannot_use_a_right_that_its_new_key_lacks():
    world = World.running("lying-pair")
    world.renew("b", prefixes={"b": ()})
    world.rest()
    thief, liar = world.corrupt("b"), world.corrupt("b2")
    world.run(1)
    liar.offer("a", batch := thief.forge(thief.open_stream(rank=2)))
    world.run(A_WHILE)
    assert not world.who_has(payload_of(batch))


def test_the_liar_of_a_pair_passes_on_no_thiefs_batch_after_a_forced_closing():
    world = World.running("lying-pair", liars="b")
    stream = world.tap.stream_of(world.send("a", wait=1))
    set_moods(world, lies.unfinished)
    world.renew("a", force=True)
    world.run(A_WHILE)
    world["b"].offer("a", batch := world.corrupt("a").forge(stream, 1))
    world["b"].say("a", wire.Complete())
    world.run(A_WHILE)
    assert not world.who_has(payload_of(batch))


def test_the_liar_of_a_pair_cannot_open_streams_without_limit():
    world = World.running("lying-pair", liars="b")
    for rank in range(2 * listing.BURST):
        world["b"].say("a", wire.Listed(world.tap.streams[world["b"].open_stream(rank=rank)]))
    world.run(1)
    assert len(world["a"].machine.context.lanes["b"][0].rows) <= listing.BURST + 1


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
