"""What a liar's word can still cost. docs/known-issues.md lists these."""

import pytest
from msgspec.structs import replace

from rbfoundry.controller.streams import wire
from testbed.streams.cases.salvaging import _beside_claimed_junk
from testbed.streams.cases.stage import A_WHILE, CRAMPED, SHARE
from testbed.streams.world import World

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def test_a_lying_survivors_claims_take_no_room_for_good():
    world = _beside_claimed_junk()
    world.run(10 * A_WHILE)
    assert world["e"].machine.history.kept < 2 * SHARE


def test_a_liar_that_offers_one_slot_at_a_time_holds_up_no_alarm():
    """Only a and the liar have the old batches, so b needs the liar's offer for each."""
    world, withheld = World(share=SHARE), []
    world.certify("abcd", "liar-4")
    liar = world.corrupt("d")
    world["c"].limits = CRAMPED["limits"]
    world.rest()
    world.crash("b")
    for _ in range(60):
        world.send("a", SHARE // 8, urgent=True, wait=0.5)
    liar.set_bend(lambda _, message: withheld.append(message) if type(message) is wire.Offers else message)
    world.start("b")
    alarm = world.send("a", urgent=True, wait=1.5 * A_WHILE)
    for _ in range(10):
        liar.say("b", replace(withheld[-1], digests=withheld[-1].digests[:1]))
        world.run(1.5 * A_WHILE)
    assert "b" in world.who_has(alarm.payload)
