"""Nothing that a peer sends can stop a member."""

from random import Random

import msgspec
import pytest

from rbfoundry.controller.machine import batches, wire
from tests.controller.machine.rig import Rig

ODD = [
    0,
    1,
    2,
    7,
    63,
    64,
    255,
    (1 << 32) - 1,
    1 << 32,
    (1 << 62) - 1,
    -1,
    None,
    True,
    b"",
    bytes(32),
    [],
    "x",
]


def busy_group():
    """A group in its second epoch, and one frame of each kind that d has sent a."""
    rig, frames = Rig("abcd", "byzantine:1", "bracha", share=4096, heads=2), []
    receive = rig["a"].receive
    rig["a"].receive = lambda peer, frame: (frames.append(frame), receive(peer, frame))
    rig.cut("a")
    for size in 1, 2000, 3000, 1:
        rig["d"].broadcast(b"x" * size)
        rig.run(0.01)
    rig.certify("abcd", "byzantine:1", "bracha")
    rig.give("d")
    rig.connect("abcd")
    rig.run(1)
    for size in 1, 3000:
        rig["d"].broadcast(b"x" * size, confirm=True)
        rig.run(3)
    rig["a"].receive(rig.key("b"), wire.encode([wire.HasImported(3)]))  # so that a reads the list of d
    ref = rig["d"].context.own_lane(False).state.highest
    others = [
        *(kind(6, ref) for kind in (wire.Probe, wire.Covered, wire.More, wire.Cancel, wire.Served)),
        *(wire.Fetch(6, ref, 5, (1, 0, 0), bodies) for bodies in (False, True)),
        wire.Again(6, 0, 9),
        wire.Piece(False, b"more"),
        wire.Voted(rig["d"].context.own_lane(False).state.highest_header, 3),
        wire.Receipt(False, ref, (1, 0, 0), ref, (1, 0, 0)),
        wire.ForkedReceipt(False, ref, (1, 0, 0), ref, (1, 0, 0), (ref,)),
        *(wire.Kept(key, [wire.Claim(1, b"", 1, [2], b"")]) for key in (0, 3)),
        wire.Ask(2, 1),
        wire.Passed(6, ref, True),
        wire.Taken(True),
        wire.Holding(3, True, (1, 4)),
        *(wire.Will(key, [], [wire.Kept(9, [])], 1) for key in (0, 3, 9)),
        wire.HasImported(3),
        *(wire.AskImported(wire.Cursor("d", False, 1), offset) for offset in (None, 0)),
        wire.ImportedList(wire.Cursor("d", False, 1), [(bytes(24), bytes(32))]),
        wire.ImportedPiece(1, wire.pack([])),
        wire.Loss(6, True, 5),
        wire.Certified(rig.operator.chain.latest.to_bytes()),
        wire.FetchBundle(rig.bundle.digest, 0),
        wire.BundlePiece(rig.bundle.digest, 9, 0, b"x"),
        wire.Handover([], [(6, ref)], False),
    ]
    messages = [message for frame in frames for message in wire.decode(frame)] + others
    assert {type(message) for message in messages} == set(wire.Message.__args__)
    return rig, [msgspec.msgpack.decode(wire.pack(message)) for message in messages]


def mutated(value, random):
    if isinstance(value, list) and value and random.random() < 0.9:
        at = random.randrange(len(value))
        return [*value[:at], mutated(value[at], random), *value[at + 1 :]]
    return random.choice(ODD)


@pytest.mark.parametrize("seed", range(4))
def test_a_member_outlives_any_change_to_a_message(seed):
    random, (rig, samples) = Random(seed), busy_group()
    liar = rig["a"].context.peers[rig.key("d")]
    rig.puppets.add("d")
    for _ in range(1500):
        message = random.choice(samples)
        for _ in range(random.randrange(3)):
            message = mutated(message, random)
        liar.liar = False
        rig["a"].receive(liar.key, wire.pack([message]))
        rig.run(0.01)
    rig["b"].broadcast(b"still here")
    rig.run(1)
    assert [rig.got(name)[-1] for name in "abc"] == [b"still here"] * 3
    assert "liar" not in rig["b"].health().members.values()


@pytest.mark.parametrize("seed", range(4))
def test_a_member_outlives_any_header_that_a_liar_signs(seed):
    random, (rig, _) = Random(seed), busy_group()
    liar, group = rig["a"].context.peers[rig.key("d")], rig.operator.chain.first.group
    made = [rig.sign("d", epoch=(1, 5))]
    for _ in range(300):
        batch = rig.sign("d", random.choice([None, *made]), random.choice([(1, 5), (1, 6), (2, 0)]))
        field = random.choice(["certificate", "round", "slot", "lines", "size", "asks", "run"])
        value = True if field == "asks" else random.choice([0, 1, 2, 600, (1 << 32) - 1])
        header = msgspec.structs.replace(batch.header, **{field: value})
        ref, header = batches.sign_header(rig.operator.keys("d"), group, header)
        made = [*made[-5:], batches.Signed(ref, header, batch.body)]
        votes = [wire.Vote(6, ref.slot, kind, batches.inline(header, batch.body)) for kind in range(3)]
        for messages in votes, [wire.Handover([header], [], True)]:
            liar.liar = False
            rig.say("d", "a", *messages)
            rig.run()
        for each in reversed(made):
            rig.say("d", "a", wire.Batch(each.header, len(each.body), 0, each.body), wire.Served(6, each.ref))
            rig.run(0.01)
    rig["b"].broadcast(b"still here")
    rig.run(1)
    assert [rig.got(name)[-1] for name in "abc"] == [b"still here"] * 3
    assert "liar" not in rig["b"].health().members.values()


@pytest.mark.parametrize(
    "frame",
    [b"", b"\xff", b"\x91" * 100_000, wire.pack([[99]]), wire.pack([[18, 1]] * 4097), bytes(2 << 20)],
    ids=["empty", "no array", "nested", "unknown kind", "too many messages", "too long"],
)
def test_a_frame_that_cannot_be_read_convicts_its_sender(frame):
    rig = Rig()
    rig["a"].receive(rig.key("b"), frame)
    assert rig["a"].health().members["b"] == "liar"


def test_a_vote_carries_a_batch_without_what_it_implies():
    rig = Rig()
    first = rig.sign("a", payload=b"")
    for batch in first, rig.sign("a", first, payload=b""), rig.sign("a", first, (2, 0), b""):
        vote = wire.Vote(0, batch.ref.slot, 0, batches.inline(batch.header, batch.body))
        [read] = wire.decode(wire.encode([vote]))
        assert batches.expand(read, read.batch, batch.ref.epoch) == batch.header
        assert len(wire.encode([vote])) < 130
    assert len(wire.encode([wire.Vote(31, 1 << 20, 3, first.ref.hash)])) <= 44
