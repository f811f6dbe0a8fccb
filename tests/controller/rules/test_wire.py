"""The wire, and the streams and batches that it carries."""

from contextlib import suppress
from hashlib import sha256
from typing import get_args

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from rbfoundry.controller.certificates.certificate import Entry
from rbfoundry.controller.keys import Keys, verify
from rbfoundry.controller.streams import batches, wire
from rbfoundry.controller.streams.batches import Line, make_batch
from rbfoundry.controller.streams.wire import Malformed, Order, Place

KEYS = Keys(member="a", secret=bytes(32))
GROUP, HASH = b"g" * 16, b"h" * 32
ORIGIN = Entry("a", KEYS.public, "a.invalid:1", (b"valve",))
STREAM = batches.sign_stream(
    KEYS, GROUP, wire.Stream(KEYS.public, 1, 2, b"nonce", HASH, (b"blank",), (b"met",))
)
ORDER = batches.order_of(GROUP, STREAM)
BATCH = make_batch(KEYS, ORDER.id, True, 0, [Line(b"valve=1", 4), Line(b"valve=2", 6, 7, 8)])
ROW = ORDER.id, True
MESSAGES = [
    wire.Vote(1, BATCH.header, b"tag", BATCH.body),
    wire.Vote(1, BATCH.digest),
    wire.Intent(BATCH.header, 1, b"tag"),
    wire.Noted(HASH, 1, [(HASH, 2)]),
    wire.Again(*ROW, 1, 2),
    wire.Certified(b"certificate"),
    wire.Standing(2, 1, ((2, HASH),), b"blank", True, 5, b"process"),
    wire.HasDrained(KEYS.public, 2, b"signature"),
    wire.Mark("a", True, Place(ORDER, 3)),
    wire.Summary("a", ORDER, HASH),
    wire.Listed(STREAM),
    wire.Running(ORDER.id, (1, 2)),
    wire.Deposit(wire.Receipt(b"process", 1, [("a", True, wire.NOWHERE)], b"tag"), True),
    wire.Deposited(),
    wire.Kept(wire.Receipt(b"process", 1, []), True, True),
    wire.Recalled(STREAM, BATCH.header, 1, b"tag"),
    wire.Counts(*ROW, 3, 2, 1, b"tip"),
    wire.LooseCounts(*ROW, 3, 1, 1, b"tip", 2),
    wire.Complete(),
    wire.Unfold(["a"]),
    wire.Ask(*ROW, 3),
    wire.Pull(*ROW, 1, 2, 3),
    wire.Offers(*ROW, 1, [HASH]),
    wire.Holds(*ROW, 1, [HASH]),
    wire.Piece(BATCH.header, 0, b"data"),
    wire.Pulled(*ROW),
    wire.Piece(None, 4, b"more"),
    wire.Ping(3),
    wire.Received(3),
    wire.FetchBundle(HASH, 1),
    wire.BundlePiece(HASH, 4, 0, b"data"),
]


def test_every_message_comes_back_as_it_was_sent():
    assert {type(message) for message in MESSAGES} == set(get_args(wire.Message))
    assert wire.decode(wire.encode(MESSAGES)) == MESSAGES


def test_signed_things_keep_their_hashes_and_ids():
    """They are on disk, so a later release must compute the same."""
    assert ORDER.id.hex() == "70549be7f82896c9a5661cc30ca4f9203ddb6de5f35b90b3"
    assert (
        batches.line_id(BATCH.digest, 1)
        == "f3616f2622433c92bbfc83759f12877f2bd9a871ea527fbbd783e71b28a3f71f001"
    )
    assert batches.version(ORDER, 6, True) == f"x00000001{2:016x}{ORDER.id.hex()}{13:016x}"


@given(st.integers(0, len(wire.encode(MESSAGES)) - 1), st.binary(max_size=4), st.integers(0, 4))
def test_a_damaged_frame_is_read_or_called_malformed(at, junk, cut):
    frame = wire.encode(MESSAGES)
    with suppress(Malformed):
        messages = wire.decode(frame[:at] + junk + frame[at + cut :])
        assert wire.decode(wire.encode(messages)) == messages


@pytest.mark.parametrize(
    "frame",
    [
        b"",
        bytes(wire.MAX_FRAME_BYTES + 1),
        wire.encode([wire.Complete()] * (wire.MAX_MESSAGES + 1)),
        wire.encode([wire.Ask(*ROW, wire.MAX_COUNT + 1)]),
        wire.encode([wire.Vote(0, b"short")]),
        wire.encode([wire.Piece(replace(BATCH.header, size=wire.MAX_BODY_BYTES + 1), 0, b"")]),
    ],
    ids=["empty", "long", "many", "count", "digest", "size"],
)
def test_a_frame_past_a_limit_is_malformed(frame):
    with pytest.raises(Malformed):
        wire.decode(frame)


def test_a_signature_covers_every_field_and_the_group():
    assert verify(KEYS.public, batches.STREAM, ORDER.id, STREAM.signature)
    assert verify(KEYS.public, batches.BATCH, BATCH.digest, BATCH.header.signature)
    assert batches.stream_id(b"other", STREAM) != ORDER.id
    for signed, hash in (
        (STREAM, lambda one: batches.stream_id(GROUP, one)),
        (BATCH.header, batches.digest_of),
    ):
        changed = [
            field
            for field in signed.__struct_fields__
            if hash(replace(signed, **{field: 99})) != hash(signed)
        ]
        assert [*changed, "signature"] == [*signed.__struct_fields__]


def _with_body(body, **fields):
    return replace(BATCH.header, body=sha256(body).digest(), size=len(body), **fields), body


@pytest.mark.parametrize(
    ("header", "body", "complaint"),
    [
        (BATCH.header, BATCH.body[::-1], "not its header's"),
        (*_with_body(b"\xc1"), "cannot be read"),
        (*_with_body(wire.pack([])), "other lines"),
        (*_with_body(BATCH.body, last=7), "other lines"),
        (*_with_body(wire.pack([Line(b"valve", 4)] * 2), last=4), "do not rise"),
        (*_with_body(wire.pack([Line(b"valve", 4), Line(b"breaker", 6)])), "a may not send"),
    ],
)
def test_a_body_that_breaks_a_rule_is_malformed(header, body, complaint):
    batches.check_body(BATCH.header, BATCH.body, ORIGIN)
    with pytest.raises(Malformed, match=complaint):
        batches.check_body(header, body, ORIGIN)


_counts = st.integers(0, wire.MAX_COUNT)
_orders = st.builds(Order, st.integers(0, (1 << 32) - 1), _counts, st.binary(min_size=24, max_size=24))


@given(st.lists(st.tuples(_orders, _counts, st.booleans())))
def test_versions_sort_as_strings_and_above_earlier_releases(versions):
    texts = [batches.version(*each) for each in sorted(versions)]
    assert texts == sorted(texts) and all(text > "w" + "f" * 200 for text in texts)
    assert len(set(texts)) == len(set(versions))
