"""Cases that came from reading the machine. journal/controller/streams-review.md explains each."""

import gc

import pytest

from rbfoundry.controller.streams import ballots, listing, wire
from rbfoundry.controller.streams.batches import Batch
from rbfoundry.controller.streams.state import StreamState
from testbed.streams import lies
from testbed.streams.cases.stage import (
    A_WHILE,
    ECHO,
    INIT,
    READY,
    all_data,
    all_vote,
    data_of,
    idle_and_denying,
    is_confirmed,
    listed_stream,
    set_moods,
)
from testbed.streams.designs import BRACHA, mixed
from testbed.streams.liar import PIECE_BYTES, payload_of
from testbed.streams.tap import is_data, is_vote
from testbed.streams.world import World

LONGEST_LIST = tuple(index.to_bytes(wire.NONCE_BYTES) for index in range(wire.MAX_LISTED))


def _repeat_a_first_piece(world, liar, name, stream, seconds):
    """A little faster than a source must be, under a header that nobody has signed."""
    header = wire.Header(stream, False, 0, bytes(32), 2 * PIECE_BYTES, 1, 0, 0, False)
    for _ in range(5 * seconds):
        liar.say(name, wire.Piece(header, 0, bytes(PIECE_BYTES)))
        world.run(0.2)


def _restart_without_the_liars_status(world, label):
    """The liars' first status never ends, so the member still takes the votes that they hand back."""
    for liar in world.liars:
        liar.bend = lambda name, message, usual=liar.bend: (
            None if name == label[0] and type(message) is wire.Complete else usual(name, message)
        )
    world.restart([label])
    world.run(A_WHILE)


def test_a_source_that_sends_pieces_of_nothing_is_given_up():
    world = World.running("liar-4", liars="d")
    world.crash("c")
    call = world.send("a", 3000, confirm=True, wait=A_WHILE)
    assert is_confirmed(world, call)
    world["d"].bend = lambda _, message: None if type(message) in (wire.Piece, wire.Pulled) else message
    world.cut("c", "ab")  # The first to answer is asked first.
    world.start("c")
    world.run(1)
    world.mend()
    _repeat_a_first_piece(world, world["d"], "c", world.tap.stream_of(call), 120)
    assert world.who_has(call.payload) == "abc"


def test_an_origin_that_pushes_pieces_of_nothing_is_not_waited_for():
    world = World.running("liar-4", liars="d")
    set_moods(world, lies.idle)
    liar = world["d"]
    stream = listed_stream(world, liar)
    batch = liar.forge(stream, size=3000)
    liar.vote("ab", batch, INIT, ECHO, READY)
    world.run(0.1)
    _repeat_a_first_piece(world, liar, "c", stream, 120)
    assert world.who_has(payload_of(batch)) == "abc"


@pytest.mark.parametrize("restarts", [False, True])
def test_a_vote_that_is_handed_back_late_does_not_silence_a_member_that_is_up(restarts):
    """Only the liar has had the vote. It keeps that back until the next fault has come."""
    world = World.running("mixed-6", liars="f")
    set_moods(world, lies.idle)
    liar, heard = world["f"], []
    stream = listed_stream(world, liar)
    opening, closing = liar.forge(stream), liar.forge(stream)

    def only_the_liar_hears(sender, receiver, message):
        if sender == "a" and is_vote(message):
            heard.append(message)
            return True
        return False

    world.drop(only_the_liar_hears)
    liar.vote("a", opening, INIT)
    world.run(0.5)
    world.restore("a")
    world.rest()
    assert world["a"].health().states["a"] == "up"
    if restarts:
        _restart_without_the_liars_status(world, "a")
    world.kill("e")
    liar.say("a", wire.Recalled(world.tap.streams[stream], opening.header, ECHO, heard[0].tag))
    all_vote(world, closing, "bcd", "bcd", "b")
    world.run(60)
    assert world.who_has(payload_of(closing)) in ("", "abcd")


def test_a_liar_that_feigns_a_blank_folder_does_not_stop_all_confirming():
    """No origin has restarted, and the certificate is the same."""
    world = World.running("mixed-6", liars="f")
    world.kill("e")
    assert is_confirmed(world, world.send("a", confirm=True, wait=1))
    set_moods(
        world, lambda liar, message: lies.blank(liar, message) if type(message) is wire.Standing else None
    )
    world.run(1)
    assert is_confirmed(world, world.send("a", confirm=True, wait=60))


def test_a_thief_does_not_silence_the_key_that_replaces_the_stolen_one():
    """The thief fills the slot that the folder has just signed with two other batches."""
    world = World.running("liar-4", source=BRACHA)
    stream = world.tap.stream_of(world.send("a", urgent=True, wait=1))
    world.drop(all_data)
    world.send("a", urgent=True, wait=0.1)
    folder = world["a"].backup()
    thief = world.corrupt("a")
    world.drop(lambda sender, _, message: sender == "a" and is_data(message))
    set_moods(world, lies.idle)
    world.mend()
    world.run(2)
    for name in "bc":
        thief.vote(name, thief.forge(stream, 1, urgent=True), INIT)
    world.run(1)
    world.crash("a")
    world["a"].store = folder.store
    world.change(["a2", *"bcd"], gone="a", folders=[("a2", "a")])
    world.run(A_WHILE)
    assert world.send("a2", urgent=True, wait=60).id


def test_the_votes_of_a_stolen_key_do_not_make_its_successor_ignore_correct_members():
    """They are handed back in one frame, each with a copy of the stream."""
    world = World.running("two-liars-7", liars="fg", source=BRACHA)
    set_moods(world, lies.idle)
    stream = listed_stream(world, world["g"], blanks=LONGEST_LIST, met=LONGEST_LIST)
    batches = [world["g"].forge(stream) for _ in range(46)]
    for name, batch in zip("abcde", batches, strict=False):  # so that none is decided
        world["g"].vote(name, batch, INIT)
    for label, own in ("g", batches[:23]), ("f", batches[23:]), ("g", batches[23:]):
        for batch in own:
            world[label].vote("abcde", batch, INIT, ECHO, READY)
        world.run(0.1)
    world.change([*"abcdef", "g2"], gone="g")
    world.run(A_WHILE)
    assert not [alarm for alarm in world["g2"].alarms if "is ignored" in alarm]


def test_cached_bodies_do_not_keep_forgotten_streams_in_memory(monkeypatch):
    """A stream may take 30 kB, and its body is charged 512 bytes. The limits are scaled down."""
    monkeypatch.setattr(listing, "BURST", 4)
    monkeypatch.setattr(listing, "MOST_HEARSAY", 8)
    world = World.running("liar-4", liars="d")
    set_moods(world, lies.idle)
    liar = world["d"]
    for _ in range(300):
        batch = liar.forge(liar.open_stream())
        liar.say("a", wire.Piece(batch.header, 0, batch.body))
    world.run(A_WHILE)
    gc.collect()
    lane = world["a"].machine.context.lanes["d"][0]
    assert sum(type(each) is StreamState and each.rows[0].lane is lane for each in gc.get_objects()) < 50


def test_a_folder_does_not_take_its_own_deleted_stream_for_a_rival():
    """The closing deletes the empty stream. A member that has slept through it shows the stream again."""
    world = World.running("crash-3")
    world.drop(lambda _, receiver, message: receiver == "c" and type(message) is wire.HasDrained)
    world.change()
    world.run(A_WHILE)
    world.restart("c")
    world.mend()
    world.run(A_WHILE)
    assert world["a"].machine.context.folder.rival == wire.NOWHERE.order


def test_a_folder_follows_its_own_delivered_broadcast_and_not_only_its_copys():
    """Only the origin has decided its first broadcast when it sends the second."""
    world = World.running("liar-4", source=BRACHA)
    image = world["a"].backup()
    world.drop(lambda _, receiver, message: receiver != "a" and is_vote(message) and message.type == READY)
    first = world.send("a", wait=1)
    assert world.who_has(first.payload) == "a"
    is_first = data_of(world, world.tap.stream_of(first))
    world.network.drop = is_first
    world.crash("a")
    twin = world.start_twin("a", image)
    world.run(2)
    world.send(twin, wait=A_WHILE)
    world.end_twin("a")
    world.start("a")
    world.run(A_WHILE)
    world.send("a", wait=2)
    world.rest()


@pytest.mark.parametrize("restarts", [False, True])
def test_a_stolen_keys_tags_do_not_fill_its_successors_folder(restarts):
    """An accomplice hands back votes that nobody has cast, in any slot, while it holds the old epoch open."""
    world = World.running("two-liars-7", liars="f")
    set_moods(world, idle_and_denying)
    liar, secret = world["f"], world["g"].key.derive(b"vote tag")
    stream = listed_stream(world, liar)
    world.renew("g")
    world.run(A_WHILE)
    if restarts:
        _restart_without_the_liars_status(world, "g2")
    before = len(world["g2"].store.rows)
    for slot in range(20 * world.limits.slots):
        batch = liar.forge(stream, slot)
        tag = ballots._tag(secret, wire.pack((1, wire.MAX_COUNT)), batch.digest, ECHO)
        liar.say("g", wire.Recalled(world.tap.streams[stream], batch.header, ECHO, tag))
    world.run(1)
    assert len(world["g2"].store.rows) - before < 5 * world.limits.slots


def test_a_liar_that_seconds_a_follower_does_not_keep_a_restarted_member_recovering():
    """The protocol lets an origin decide at once. b follows it and the liar, and then the origin dies."""
    world = World.running("mixed-6", liars="f", source=mixed(6, 1, 1) + "on broadcast: deliver\n")
    set_moods(world, lies.idle)
    world.drop(lambda sender, receiver, message: is_vote(message) or (receiver != "b" and is_data(message)))
    call = world.send("e", wait=A_WHILE)
    digest = bytes.fromhex(call.id[:64])
    batch = Batch(digest, world.tap.headers[digest], world.tap.bodies[digest])
    world["f"].offer("b", batch)
    world.run(A_WHILE)
    world.kill("e")
    world.mend()
    counts = wire.Counts(batch.header.stream, False, 1, 0)
    world.run(A_WHILE)
    assert not world.who_has(call.payload).strip("e")
    world.restart("c")
    world.cut("c", "abd")
    world.run(1)
    world["f"].say("c", counts)
    world.mend()
    world.run(60)
    assert world["c"].health().states["c"] == "up"


@pytest.mark.parametrize("label", ["a", "a2"])
def test_a_closing_does_not_make_an_emptied_member_seem_new(label):
    """The closing deletes its only known stream. Its next stream and its votes reach only b."""
    world = World.running("mixed-6", liars="f", source=mixed(6, 1, 1))

    def hiding(liar, message):
        is_of_a = type(message) is wire.Listed and world.labels[message.stream.key][0] == "a"
        return None if is_of_a else lies.idle(liar, message)

    def begins_the_stall(sender, receiver, message):
        """All that follows a lost listing is lost too."""
        is_new_stream = type(message) is wire.Listed and message.stream.epoch == 2
        return sender == "a" and receiver != "b" and is_new_stream

    set_moods(world, hiding)
    world.drop(begins_the_stall)
    if label == "a":
        world.change(via="abcde")
    else:
        world.renew("a", via="bcde")
    world.run(3)
    stream = listed_stream(world, world["f"])
    opening, closing = world["f"].forge(stream), world["f"].forge(stream)
    world.cut("bc", "de")
    all_vote(world, opening, "abc", "abc", "abc")
    world.crash([label])
    world.network.drop = None
    world.cut([label], "b")
    world.restore(label)
    world.run(A_WHILE)
    all_vote(world, closing, "ade", "ade", "ade")
    assert "b" in world.tap.voters(opening.digest) and "d" in world.tap.voters(closing.digest)
    assert not ("a" in world.tap.voters(opening.digest) and "a" in world.tap.voters(closing.digest))


def test_a_member_catches_up_on_more_streams_than_it_takes_on_hearsay(monkeypatch):
    """c drops some of b's listings for lack of room, and then lists those streams on their origin's word."""
    world = World.running("liar-4")
    world.crash("c")
    calls = []
    for _ in range(24):
        world.restart("a")
        world.run(1.2)
        calls.append(world.send("a", confirm=True, wait=0.3))
    assert all(is_confirmed(world, call) for call in calls)
    monkeypatch.setattr(listing, "BURST", 4)  # Both limits are a 64th of the true ones.
    monkeypatch.setattr(listing, "MOST_HEARSAY", 16)
    world.run(A_WHILE)
    world.kill("d")
    world.cut("c", "a")
    world.start("c")
    world.run(1)
    world.mend()
    world.run(600)
    assert all("c" in world.who_has(call.payload) for call in calls)
