"""What a Byzantine member's word, or its silence, must not buy, and what those bounds must not cost."""

from string import ascii_lowercase
from unittest.mock import patch

from rbfoundry.controller.streams import listing, wire
from rbfoundry.controller.streams.votes import pacing
from testbed.streams import lies
from testbed.streams.cases.stage import A_WHILE, listed_stream, set_moods
from testbed.streams.designs import BRACHA, Design
from testbed.streams.world import World


def each_silent_source_gets_no_longer_than_the_first():
    """The returning member hears from the four liars first, so it asks them first."""
    world = World()
    world.design = Design(13, ("byzantine:4",), (BRACHA,))
    world.certify(ascii_lowercase[:13])
    for label in "abcd":
        world.corrupt(label)
    world.rest()
    world.crash("m")
    alarm = world.send("e", 5000, urgent=True, wait=A_WHILE)
    set_moods(world, lies.true, m=lies.bare)
    world.drop(lambda sender, receiver, _: receiver == "m" and sender not in "abcd")
    world.start("m")
    world.run(0.1)
    world.drop(None)
    world.run(3 * world.limits.timing.stall)
    assert "m" not in world.who_has(alarm.payload)
    world.run(2 * world.limits.timing.stall)
    assert "m" in world.who_has(alarm.payload)


@patch.object(pacing, "SURE_RATE", 20)
def an_origin_that_is_first_in_a_burst_is_not_paced_as_if_it_were_alone():
    """The sure rate is scaled, so that 40 broadcasts stand for a full batch."""
    world = World.running("liar-4")
    world.send("b", wait=0.1)
    for origins in "a", "bcd":
        for origin in origins * 40:
            world.send(origin)
        world.run(0.1)
    call = world.send("a", wait=0.3)
    assert world.who_has(call.payload) == "abcd"


@patch.object(listing, "MOST_HEARSAY", 8)
def a_liars_claim_buys_no_repeats_once_a_flood_is_over():
    """Each connection begins with more streams than a peer has room for. Only a is shown the liar's last."""
    world = World.running("liar-4", liars="d")
    set_moods(world, lies.idle)
    for rank in range(2, 12):
        listed_stream(world, world["d"], rank=rank)
    world.restart("b")
    world.run(A_WHILE)
    world["d"].say("a", wire.Counts(world["d"].open_stream(rank=12), False, 1, 0))
    world.run(A_WHILE)
    repeats = []
    world.drop(lambda sender, _, message: sender == "a" and repeats.append(message))
    world.run(A_WHILE)
    assert not repeats
