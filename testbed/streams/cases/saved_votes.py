"""Eight members under byzantine:1,crash:1, where a quorum saves each vote. h lies, and a forgets."""

from rbfoundry.controller.streams import wire
from testbed.streams import lies
from testbed.streams.cases.stage import ECHO, INIT, READY, all_vote, listed_stream, set_moods
from testbed.streams.designs import Design, mixed
from testbed.streams.liar import payload_of
from testbed.streams.tap import is_data
from testbed.streams.world import World


def _beside_a_liar():
    """Returns the world, and two batches for one slot."""
    world = World()
    world.design = Design(8, ("byzantine:1,crash:1",), (mixed(8, 1, 1),))
    world.certify("abcdefgh")
    liar = world.corrupt("h")
    world.rest()
    set_moods(world, lambda liar, message: type(message) is not wire.Recalled and lies.idle(liar, message))
    stream = listed_stream(world, liar)
    return world, liar.forge(stream), liar.forge(stream)


def _push(world, batch, names):
    all_vote(world, batch, names, names, names)
    for kind in ECHO, READY:
        world["h"].say(names, wire.Noted(batch.digest, kind))
        world.run(0.5)


def _have_b_and_c_deliver(world, batch):
    """Only they get the votes of a."""
    world.split("abcdeh", "bcdefgh")
    world.drop(lambda sender, receiver, message: sender in "abc" and receiver in "defg" and is_data(message))
    world["h"].vote("d", batch, INIT)
    _push(world, batch, "abcd")
    assert {*"bc"} <= {*world.who_has(payload_of(batch))}
    world.split("bch", "adefgh")
    world.drop(None)


def a_vote_waits_until_a_quorum_has_saved_it():
    world, batch, _ = _beside_a_liar()
    world.split("abch", "bcdefgh")
    world["h"].vote("a", batch, INIT)
    world.run(1)
    assert not world.tap.voters(batch.digest)
    world.mend()
    world.run(5)
    assert world.tap.voters(batch.digest) == "a"


def an_image_does_not_help_a_liar_to_split_a_large_group():
    """The image may know of the first batch, by a vote that has moved it to nothing."""
    for has_heard_of_it in False, True:
        world, opening, closing = _beside_a_liar()
        if has_heard_of_it:
            world["h"].vote("a", opening, READY)
            world.run(1)
        image = world["a"].backup()
        _have_b_and_c_deliver(world, opening)
        world.restore("a", image)
        world.run(1)
        _push(world, closing, "aefg")
        assert not world.who_has(payload_of(closing))


def two_copies_do_not_help_a_liar_to_split_a_large_group():
    """The second copy has had all its answers before the first one votes."""
    world, opening, closing = _beside_a_liar()
    world.cut("a")
    twin = world.start_twin("a", world["a"].backup())
    world.run(5)
    world.mend()
    world.cut([twin])
    world.run(5)
    _have_b_and_c_deliver(world, opening)
    world.end_twin("a", keeps_it=True)
    world.mend()
    world.split("bch", "adefgh")
    world.run(5)
    _push(world, closing, "aefg")
    assert not world.who_has(payload_of(closing))


def a_liar_fills_one_instance_with_intents():
    world, batch, _ = _beside_a_liar()
    for _ in range(100):
        world["h"].say("a", wire.Intent(world["h"].forge(batch.header.stream).header, ECHO, b""))
    world.run(1)
    assert 0 < len(world["a"].machine.voting._candidates) < 30


def an_intent_of_an_earlier_release_binds_nobody():
    """Release 0.9.0 saved one for each batch, under the first type that the protocol lacks."""
    world, batch, _ = _beside_a_liar()
    world["h"].vote("a", batch, READY)
    world.run(1)
    tag = world["a"].machine.ballots._tag(batch.digest, READY + 1)
    world["h"].say("a", wire.Recalled(world.tap.streams[batch.header.stream], batch.header, READY + 1, tag))
    world.run(1)
    assert world["a"].health().states["a"] == "up"
