"""Liars whose bare word would buy room, time or a place in a queue, or who keep back what they owe."""

from contextlib import suppress
from hashlib import sha256
from unittest.mock import patch

from msgspec.structs import replace

from rbfoundry.controller.streams import batches, history, listing, wire
from rbfoundry.controller.streams.context import Context
from testbed.streams import lies
from testbed.streams.cases.stage import (
    A_WHILE,
    CRAMPED,
    ECHO,
    INIT,
    READY,
    SHARE,
    all_vote,
    is_confirmed,
    listed_stream,
    payloads,
    set_moods,
)
from testbed.streams.liar import payload_of
from testbed.streams.tap import is_offer
from testbed.streams.world import World

FILE = SHARE // 8


def _signed(liar, batch, **fields):
    header = replace(batch.header, **fields)
    digest = batches.digest_of(header)
    return batch._replace(
        digest=digest, header=replace(header, signature=liar.key.sign(batches.BATCH, digest))
    )


def _padded(liar, stream, depth):
    """Its one line has a fifth field, of nested arrays."""
    batch = liar.forge(stream)
    body = b"\x91\x95" + batch.body[2:] + b"\x91" * depth + b"\0"
    return _signed(liar, batch._replace(body=body), body=sha256(body).digest(), size=len(body))


def padded_lines_convict_only_their_origin():
    """Whether a decoder can skip a deep field depends on its caller's stack, so none is ever skipped."""
    for depth in 0, 900, 5000:
        world = World.running("two-liars-7", liars="fg")
        batch = _padded(world["g"], listed_stream(world, world["g"]), depth)
        world["f"].vote("abcde", batch, ECHO)
        world.run(1)
        for label in "abcde":
            assert [name for name, state in world[label].health().states.items() if state == "liar"] == ["g"]
        world.rest()


def a_batch_that_names_processes_without_end_convicts_its_origin():
    world = World.running("liar-4", liars="d")
    liar, line = world["d"], batches.NamingLine(b"", 1, met=(b"",) * 2000)
    batch = batches.make_batch(liar.key, listed_stream(world, liar), True, 0, [line])
    world.tap.note_batch(batch.header, batch.body)
    all_vote(world, batch, "abc")
    assert world["a"].health().states["d"] == "liar"


def a_history_keeps_the_padded_lines_of_an_earlier_release():
    """Its members took a line that a reader with a deep stack, or a newcomer, must still get."""

    def read_deep(reader, levels):
        return read_deep(reader, levels - 1) if levels else reader.read()

    def check_leniently(*arguments):
        with suppress(batches.BadLines):
            batches.check_body(*arguments)

    world = World.running("liar-4", liars="d")
    set_moods(world, lies.idle)
    batch = _padded(world["d"], listed_stream(world, world["d"]), 950)
    with patch.object(history, "check_body", check_leniently):
        all_vote(world, batch, "abc", "abc", "abc")
    world.rest()
    world.change("abce", gone="d")
    world.rest()
    reader = world["a"].machine.open_reader(None, from_oldest=True)
    world.run(1)
    assert [event.payload for event in read_deep(reader, 200)] == payloads(world, "e") == [payload_of(batch)]


@patch.object(listing, "MOST_HEARSAY", 8)
def liars_bury_a_listing_and_take_their_own_back():
    """d and e forget that a and b list the stream. Only a sees a quorum long enough to decide in it."""
    world = World.running("two-liars-7", liars="fg")
    set_moods(world, lies.idle)
    f, g = world.liars
    hidden = set()
    for liar in f, g:  # Their puppets list none of it.
        liar.bend = lambda _, message: None if getattr(message, "stream", None) in hidden else message

    def show(names, count=1):
        ids = [g.open_stream() for _ in range(count)]
        hidden.update(ids, map(world.tap.streams.get, ids))
        g.say(names, *(wire.Listed(world.tap.streams[id]) for id in ids))
        world.run(0.05)
        return ids[0]

    stream = show("ab")
    show("a", 9), show("b", 9)
    listed = wire.Listed(world.tap.streams[stream])
    g.say("c", listed)
    world.run(0.05)
    batch = g.forge(stream)
    for liar in f, g:
        liar.say("c", listed)
    for name in "ab":  # c has forgotten them too, unless it is told again.
        world[name].machine.say(world["c"].key.public, listed)
        world[name].wake()
    for liar in f, g:
        liar.say("abc", listed)
        liar.vote("abc", batch, *[INIT] * (liar is g), ECHO)
        liar.vote("a", batch, READY)
    world.run(0.1)
    assert world.who_has(payload_of(batch)) == "a"
    world.network.reset(lambda pipe: pipe.sender.is_lying)
    world.rest()
    assert world.who_has(payload_of(batch)) == "abcde"


def a_liars_long_streams_cost_more():
    """Each must be listed on every later connection to a member that was shown others."""
    world = World.running("liar-4", liars="d")
    liar, before = world["d"], world["a"].store.size
    for _ in range(100):
        names = tuple(world.random.randbytes(16) for _ in range(wire.MAX_LISTED))
        liar.say("a", wire.Listed(world.tap.streams[liar.open_stream(blanks=names, met=names)]))
    world.run(1)
    assert 0 < world["a"].store.size - before < 50_000


def liars_leave_one_member_with_a_stable_slot_of_a_closed_epoch():
    """c enters last, having seen an old quorum pass the slot. Two of that quorum leave, and two lie."""
    world = World.running("two-liars-7", liars="fg")
    set_moods(world, lies.idle)
    f, g = world.liars
    stream = listed_stream(world, g)
    bait, hidden = g.forge(stream, size=FILE), {"c"}

    def bend(name, message):
        if type(message) is wire.Standing and name in hidden:
            return replace(message, entered=1, bundles=message.bundles[:1])
        return (
            None if type(message) is wire.HasDrained or getattr(message, "stream", 0) == stream else message
        )

    def tell(names, *messages):
        for liar in f, g:
            liar.say(names, *messages)
        world.run(0.1)

    f.bend = g.bend = bend
    world.drop(lambda sender, _receiver, message: is_offer(message) and sender not in "fg")
    world.certify("abcfgyz")
    world.give_files("abc")
    world.run(A_WHILE)
    assert [world[label].epoch for label in "abcde"] == [2, 2, 1, 2, 2]
    tell("abcde", *(wire.Vote(kind, bait.header) for kind in (INIT, ECHO, READY)))
    tell("ade", wire.Piece(bait.header, 0, bait.body))
    tell("c", wire.Counts(stream, False, 1, 0))
    hidden.clear()
    for liar in f, g:
        liar.say("c", liar.machine.context.peers[world["c"].key.public].link.standing)
    world.run(0.1)
    tell("c", wire.Piece(bait.header, 0, bait.body))
    assert world["c"].epoch == 2
    for liar in f, g:
        liar.claim_to_have_drained("abcde")
    world.run(1)
    tell("abc", wire.Counts(stream, False, 0, 0))
    tell("b", wire.Counts(stream, False, 1, 1))
    world.rest()
    later = g.forge(listed_stream(world, g, rank=9))
    tell("b", wire.Counts(stream, False, 1, 1))
    all_vote(world, later, *["abcyz"] * 3)
    world.run(A_WHILE)
    assert world.closed == 2 and world.who_has(payload_of(later)) == "abcyz"


def liars_deny_what_a_late_peer_has():
    """With the liar, a quorum has answered. The second correct holder connects some seconds later."""
    world = World.running("liar-4", liars="d", share=SHARE)
    world.crash("b")
    calls = [world.send("a", FILE, wait=0.5) for _ in range(30)]
    set_moods(world, lies.forgetful)
    world.cut("b", "c")
    world.start("b")
    world.run(1.5 * A_WHILE)
    world.rest()
    assert payloads(world, "b") == [call.payload for call in calls]


def a_liar_claims_what_the_others_have_deleted():
    """Only a and the liar claim the old batches, and the liar offers none."""
    world = World(**CRAMPED)
    world.certify("abcd", "liar-4")
    world["a"].limits = World().limits
    world.corrupt("d")
    world.rest()
    world.crash("b")
    calls = [world.send("a", FILE, wait=0.5) for _ in range(30)]
    set_moods(world, lies.hoarding)
    world.rest()
    assert world.missed("b") and world.who_has(calls[-1].payload) == "abc"


def a_liar_repeats_one_body_to_stay_the_source():
    world = World.running("liar-4", liars="d")
    world.crash("c")
    calls = [world.send("a", 900, urgent=True, wait=0.1) for _ in range(5)]
    set_moods(world, lies.true, c=lies.bare)
    world.cut("c", "b")
    world.drop(lambda sender, receiver, message: (sender, receiver) == ("a", "c"))
    world.start("c")
    world.run(0.5)
    digest = bytes.fromhex(calls[-1].id[:64])
    piece = wire.Piece(world.tap.headers[digest], 0, world.tap.bodies[digest])
    world.network.drop = lambda sender, _receiver, message: sender in "ab" and is_offer(message)
    world.network.cuts.clear()
    world.network.reset(lambda pipe: pipe.lost)
    gaps = world["c"].machine.pulling._gaps
    while not any(gap.source and gap.source.name == "d" for gap in gaps.values()):
        assert world.now < 6 * A_WHILE
        world.run(0.1)
    world.network.drop = None
    for _ in range(20 * A_WHILE):
        world["d"].say("c", *[piece] * 10)
        world.run(0.1)
    assert payloads(world, "c") == [call.payload for call in calls]
    world.rest()


def a_liars_bare_headers_hold_up_no_vote():
    """c is shown headers that claim many lines. The liar then helps only a to decide, and falls silent."""
    world = World.running("liar-4", liars="d")
    set_moods(world, lies.idle)
    liar = world["d"]
    bait, true = listed_stream(world, liar), listed_stream(world, liar, rank=2)
    world.send("b", wait=0.1)
    for slot in range(40):
        claim = _signed(liar, liar.forge(bait, slot), lines=wire.MAX_LINES)
        liar.say("c", wire.Vote(ECHO, claim.header))
    for _ in range(4):
        world.send("b", wait=0.1)
    batch = liar.forge(true)
    for kind, names in enumerate(["abc", "ab", "a"]):  # A pause in b's broadcasts would end any wait.
        liar.vote(names, batch, kind)
    for _ in range(4):
        world.send("b", wait=0.2)
    assert world.who_has(payload_of(batch)) == "abc"


def a_liars_false_counts_cost_no_later_tick():
    """Its first status claims a batch in each of many streams."""
    world = World.running("liar-4", liars="d")
    liar = world["d"]
    claims = [wire.Counts(liar.open_stream(), False, 1, 0) for _ in range(200)]
    liar.bend = lambda name, message: (
        liar.say(name, *claims) or message if type(message) is wire.Complete else message
    )
    world.restart("a")
    world.run(A_WHILE)
    assert len(world["a"].machine.context.streams) > 200
    with patch.object(Context, "sure_count", autospec=True, side_effect=Context.sure_count) as sure_count:
        liar.say("a", liar.machine.statuses._standing)
        call = world.send("a", urgent=True, wait=1)
    assert world.who_has(call.payload) == "abc" and sure_count.call_count < 100


def _beside_an_absent_member(mood, size, count, **settings):
    """The liar's counts are all that lets the lane go on. Once c is back, everything is confirmed."""
    world = World.running("liar-4", liars="d", **settings)
    world.send("a", wait=1)
    set_moods(world, mood)
    world.crash("c")
    calls = [world.send("a", size, confirm=True, wait=0.1) for _ in range(count)]
    assert world.who_has(calls[5].payload) == "ab"
    yield world["a"].machine
    world.rest()
    assert is_confirmed(world, calls[-1])


def a_liar_withholds_its_marks_beside_an_absent_member():
    for machine in _beside_an_absent_member(lies.unmarked, 100_000, 50, **CRAMPED):
        assert machine.history.kept < 3 << 20


def a_liar_calls_nothing_stable_beside_an_absent_member():
    for machine in _beside_an_absent_member(lies.unstable, 0, 400):
        assert sum(len(slots.instances) for slots in machine.voting.rows.values()) <= 257


def a_liar_that_serves_slowly_is_not_the_source_for_long():
    """It sends all that was asked for in one answer, just fast enough to count as progress."""
    world = World.running("liar-4", liars="d")
    world.crash("c")
    calls = [world.send("a", 500_000, wait=1) for _ in range(24)]
    set_moods(world, lies.true, c=lies.bare)
    world.drop(lambda sender, _receiver, message: sender in "ab" and is_offer(message))
    world.start("c")
    gaps = world["c"].machine.pulling._gaps
    while not any(gap.source and gap.source.name == "d" for gap in gaps.values()):
        assert world.now < 12 * A_WHILE
        world.run(0.1)
    world.network.drop = None
    kept, row = (
        world["d"].machine.history,
        world["d"].machine.context.row(world.tap.stream_of(calls[0]), False),
    )
    for slot in range(12):
        header, body = kept.held(row, slot).header, kept.body(row, slot)
        for at in range(0, len(body), 16_000):
            world["d"].say("c", wire.Piece(None if at else header, at, body[at : at + 16_000]))
            world.run(0.2)
    assert payloads(world, "c") == [call.payload for call in calls]


def one_frame_of_requests_queues_a_bounded_answer():
    world = World.running("liar-4", liars="d")
    machine, key = world["a"].machine, world["d"].key.public
    requests = [wire.FetchBundle(world.files.bundle.digest, 0)] * wire.MAX_MESSAGES
    for _ in range(4):
        machine.receive(key, wire.encode(requests))
    assert 0 < machine.context.peers[key].link.queued_bytes < 2 << 20
