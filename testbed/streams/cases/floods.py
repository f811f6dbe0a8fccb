"""Floods and malformed streams. A member's folder must stay bounded, and every correct origin be heard."""

from unittest.mock import patch

from rbfoundry.controller.streams import listing, wire
from testbed.streams import lies
from testbed.streams.cases.stage import (
    A_WHILE,
    ECHO,
    INIT,
    all_vote,
    data_to,
    is_confirmed,
    listed_stream,
    set_moods,
)
from testbed.streams.liar import payload_of
from testbed.streams.world import World


def _stops_growing(world, label, flood, rounds=6):
    """Once a flood has used its allowance, more of it within seconds adds next to nothing."""
    sizes = []
    for _ in range(2):
        for _ in range(rounds):
            flood()
            world.run(0.02)
        world.run(1)
        sizes.append(world[label].store.size)
    assert sizes[1] - sizes[0] < 4096, sizes


def _is_heard(world, label):
    call = world.send(label, urgent=True)
    world.rest()
    assert is_confirmed(world, call)


def twins_use_up_the_streams():
    """A device that was thought dead runs beside its copy, and takes its connections. Neither sends."""
    world = World.running("liar-4")
    world.start_twin("a")
    world.network.copies_compete = True
    world.run(120)
    assert sum(stream.key == world["a"].key.public for stream in world.tap.streams.values()) < 20
    world.rest()
    _is_heard(world, "a")


def twins_that_both_broadcast_use_up_the_streams():
    """Each outranks the other in turn. The limits are scaled, so that minutes stand for a week."""
    with patch.multiple(listing, BURST=8, SECONDS_PER_STREAM=1, SLOWING_STREAMS=40):
        world = World.running("liar-4")
        twin = world.start_twin("a")
        for _ in range(30):
            for device, other in (twin, world["a"]), (world["a"], twin):
                world.mend()
                world.cut([other])
                world.run(1.5)
                world.send(device, wait=0.1)
        assert max(stream.rank for stream in world.tap.streams.values()) >= 40
        world.rest()
        _is_heard(world, "a")


def two_blank_copies_do_not_race():
    """Neither may send its ordinary broadcast yet, and each hears of the other's streams."""
    world = World.running("two-crashes-5")
    world.send("a", wait=1)
    world.crash("de")
    world.restore("a")
    twin = world.start_twin("a")
    world.cut("a", "b")
    world.cut([twin], "c")
    world.cut("b", "de")
    world.network.drop = data_to("a")
    world.start("de")
    world.cut("a", "d")
    world.cut([twin], "e")
    calls = [world.send(device) for device in (world["a"], twin)]
    world.run(3)
    assert not any(call.id for call in calls) and len(world.tap.streams) < 50
    world.rest()


def a_member_that_restarts_in_a_loop_is_heard_again():
    with patch.object(listing, "BURST", 8):
        world = World.running("liar-4")
        for _ in range(12):
            world.restart("a")
            call = world.send("a", wait=1.1)
        assert not call.id
        world.rest()
        _is_heard(world, "a")


def a_stream_of_an_epoch_without_its_key():
    """The stolen key signs streams for its successor's epoch and a later one. An accomplice shows them."""
    world = World.running("two-liars-7", liars="dg")
    streams = [world["d"].open_stream(epoch, wire.MAX_COUNT) for epoch in (2, 9)]
    world.change([*"abc", "d2", *"efg"], gone="d")
    world.run(A_WHILE)
    for stream in (*streams, world["g"].open_stream(9)):
        world["g"].say("abcd", wire.Listed(world.tap.streams[stream]))
        world.run(0.1)
    _is_heard(world, "d2")


def a_stream_follows_another_keys_stream():
    """It can never begin, and must not hold up the stream that it names, or a closing."""
    world = World.running("liar-4", liars="d")
    true = world.tap.stream_of(world.send("a", wait=1))
    after = wire.Place(wire.Order(1, world.tap.streams[true].rank, true), 99)
    batch = world["d"].forge(listed_stream(world, world["d"], rank=9), after=after)
    all_vote(world, batch, "abc", "abc", "abc")
    world.change("abce", gone="d")
    _is_heard(world, "a")
    assert world.closed == 2


def a_stream_follows_the_start_of_one_that_few_list():
    """Nothing of that stream need be delivered first, but only a knows that it exists."""
    world = World.running("liar-4", liars="d")
    set_moods(world, lies.idle)
    liar = world["d"]
    hidden = liar.open_stream()
    liar.say("a", wire.Listed(world.tap.streams[hidden]))
    batch = liar.forge(listed_stream(world, liar, rank=9), after=wire.Place(wire.Order(1, 1, hidden), 0))
    all_vote(world, batch, "abc", "abc", "abc")
    world.rest()


def a_stream_runs_a_bundle_that_nobody_has():
    world = World.running("liar-4", liars="d")
    batch = world["d"].forge(listed_stream(world, world["d"], bundle=bytes(32)))
    all_vote(world, batch, "abc", "abc", "abc")
    _is_heard(world, "a")
    assert not world.who_has(payload_of(batch))


def a_liar_signs_for_a_correct_origin():
    """The headers name a's stream, and the streams name a's key, under the liar's signature."""
    world = World.running("liar-4", liars="d")
    true = world.tap.stream_of(world.send("a", wait=1))
    all_vote(world, world["d"].forge(true, 1), "bc", "bc", "bc")
    world["d"].say(
        "a", wire.Listed(world.tap.streams[world["d"].open_stream(rank=9, key=world["a"].key.public)])
    )
    world.run(1)
    assert [world[label].health().states["d"] for label in "abc"] == ["liar"] * 3
    _is_heard(world, "a")


def a_liar_sends_what_its_certificate_forbids():
    world = World()
    world.certify("abcd", "liar-4", prefixes={"d": (b"READING",)})
    world.corrupt("d")
    world.rest()
    for size in 0, 3000:
        batch = world["d"].forge(listed_stream(world, world["d"]), size=size)
        all_vote(world, batch, "abc", "abc", "abc")
        world.restart("abc")
        _is_heard(world, "a")
        assert not world.who_has(payload_of(batch))


def a_liar_fills_one_instance():
    world = World.running("two-liars-7", liars="g")
    set_moods(world, lies.idle)
    liar = world["g"]
    stream = listed_stream(world, liar)
    before = world["a"].store.size
    for _ in range(600):
        liar.vote("a", liar.forge(stream), ECHO)
    liar.vote("a", liar.forge(stream), INIT)
    all_vote(world, liar.forge(stream), "bcdef")  # Their votes make a act, and so save the instance.
    assert world.tap.votes_of("a") and world["a"].store.size - before < 20_000
    _is_heard(world, "a")


def a_liar_opens_every_slot_of_many_streams():
    world = World.running("liar-4", liars="d")
    set_moods(world, lies.idle)
    liar = world["d"]
    streams = iter([listed_stream(world, liar, rank=rank) for rank in range(1, 25)])

    def flood():
        stream = next(streams)
        for slot in range(1, 2 * world.limits.slots):
            liar.vote("a", liar.forge(stream, slot), INIT)

    _stops_growing(world, "a", flood, rounds=12)
    _is_heard(world, "a")


@patch.object(listing, "BURST", 40)
def liars_pass_the_limit_on_streams():
    """Each member is told of other streams, and two liars list them all."""
    world = World.running("two-liars-7", liars="fg")
    set_moods(world, lies.idle)

    def flood():
        listings = {
            name: [wire.Listed(world.tap.streams[world["g"].open_stream()]) for _ in range(10)]
            for name in "abcde"
        }
        for name, own in listings.items():
            world["g"].say(name, *own)
        world.run(0.01)
        for liar in world.liars:
            liar.say("abcde", *(listing for own in listings.values() for listing in own))

    _stops_growing(world, "a", flood)
    _is_heard(world, "a")
    rows = len(world["a"].store.rows)
    world.change("abcdehi", gone="fg")
    world.rest()
    assert len(world["a"].store.rows) < rows / 2


def a_liar_shows_new_blank_folders_for_ever():
    """Each would make every origin open a new stream."""
    world = World.running("liar-4", liars="d")
    for _ in range(40):
        set_moods(world, lies.blank)
        call = world.send("a", confirm=True, wait=1.2)
        assert is_confirmed(world, call)
    assert sum(stream.key == world["a"].key.public for stream in world.tap.streams.values()) < 15
    world.rest()


def a_liar_garbles_every_kind_of_message():
    world = World.running("liar-4", liars="d", first_start=False)
    world.send("a", 3000, wait=1)
    world.change()
    world.restore("b")
    world.run(A_WHILE)
    world.unrecovered.clear()
    for _ in range(30):
        for _ in range(3):
            lies.garble(world["d"])
        world.run(0.01)
        world.restart("abc")  # which makes them listen to it again
        world.run(1.1)
    assert len(world.tap.samples) >= 10
    _is_heard(world, "a")
