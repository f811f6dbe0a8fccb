"""Cases that came from reading the machine. journal/controller/streams-review.md explains each."""

import gc

from msgspec.structs import replace

from rbfoundry.controller.streams import listing, wire
from rbfoundry.controller.streams.batches import Batch
from rbfoundry.controller.streams.state import StreamState
from testbed.streams import lies
from testbed.streams.cases.stage import (
    A_WHILE,
    CRAMPED,
    ECHO,
    INIT,
    READY,
    SHARE,
    data_of,
    is_confirmed,
    listed_stream,
    set_moods,
)
from testbed.streams.designs import BRACHA, mixed
from testbed.streams.fate import simulate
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


def test_a_busy_pair_does_not_warn_of_its_holders():
    world = World.running("pair")
    for _ in range(300):
        world.send("a", wait=0.1)
    assert not world["a"].alarms and not world["a"].health().warnings


def test_a_removed_members_mark_in_a_later_epoch_makes_only_its_own_epochs_old():
    """It may have skipped by that mark, and then nobody could fetch or skip what it counts."""
    world = World.running("crash-3")
    world.drop(lambda _sender, _receiver, message: type(message) is wire.HasDrained)
    world.change("abd")
    world.run(1)
    later = wire.Place(wire.Order(2, 1, bytes(wire.STREAM_ID_BYTES)), 9)
    world["b"].machine.receive(world["c"].key.public, wire.encode([wire.Mark("a", False, later)]))
    lane = world["b"].machine.context.lanes["a"][0]
    assert min(lane.rows) < lane.mark.order < wire.Order(2, 1, b"")


def test_a_liar_that_alone_claims_to_serve_an_old_slot_does_not_keep_a_member_from_skipping():
    """c has had an honest set's offers for it, and the correct members have since deleted it."""
    world = World.running("liar-4", liars="d", **CRAMPED)

    def hoarding(_, message):
        return (
            replace(message, low=0)
            if isinstance(message, wire.Counts)
            else None
            if is_data(message)
            else message
        )

    set_moods(world, lies.true, c=hoarding)
    world.drop(
        lambda _, receiver, message: receiver == "c" and is_data(message) and type(message) is not wire.Offers
    )
    world.send("a", SHARE // 8, wait=4)
    calls = [world.send("a", SHARE // 8, wait=0.02) for _ in range(24)]
    world.run(4)
    world.network.drop = None  # New connections would make it forget the offers.
    world.run(120)
    assert "c" in world.who_has(calls[-1].payload)


def test_a_removed_member_that_lacks_its_last_epochs_protocols_votes_in_an_earlier_one():
    assert simulate(4016036)["changes"] >= 2
