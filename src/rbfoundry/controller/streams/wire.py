"""The messages that members exchange, and their encoding. Knows no state.

A frame is a MessagePack array of messages, so it never begins with the byte 0xff. An empty one is the
heartbeat. No message names its sender, because the connection does. A connection is ordered, and loses
messages only by ending. Each new one begins with the sender's whole status, and then carries its changes.
"""

from collections.abc import Sequence
from contextlib import suppress
from typing import Annotated, NamedTuple

import msgspec
from msgspec import Meta

from rbfoundry.controller.config import MAX_PAYLOAD
from rbfoundry.controller.keys import KEY_BYTES, MAX_NAME, SIGNATURE_BYTES
from rbfoundry.core.model import MAX_NODES

MAX_BODY_BYTES = MAX_PAYLOAD + 64  # the largest payload, with its line's other fields
MAX_FRAME_BYTES = MAX_PAYLOAD + (1 << 18)
MAX_MESSAGES = 4096  # in one frame
MAX_LINES = 4096  # in one batch
MAX_PULL = 256  # slots in one `Pull`
MAX_LISTED = 256  # blank folders in a stream, and bundles in a `Standing`
MAX_COUNT = (1 << 62) - 1
STREAM_ID_BYTES = 24
NONCE_BYTES = 16

Count = Annotated[int, Meta(ge=0, le=MAX_COUNT)]
Small = Annotated[int, Meta(ge=0, lt=1 << 32)]
Hash = Annotated[bytes, Meta(min_length=32, max_length=32)]
Key = Annotated[bytes, Meta(min_length=KEY_BYTES, max_length=KEY_BYTES)]
Signature = Annotated[bytes, Meta(max_length=SIGNATURE_BYTES)]
StreamId = Annotated[bytes, Meta(max_length=STREAM_ID_BYTES)]
Nonce = Annotated[bytes, Meta(max_length=NONCE_BYTES)]
Name = Annotated[str, Meta(max_length=MAX_NAME)]
Tag = Annotated[bytes, Meta(max_length=32)]


class Malformed(Exception):
    """What no correct member sends."""


class Order(NamedTuple):
    """Where a stream stands among those of its name."""

    epoch: Small
    rank: Count
    id: StreamId


class Place(NamedTuple):
    """A slot of one lane of a stream."""

    order: Order
    slot: Count


NOWHERE = Place(Order(0, 0, b""), 0)  # below every place


class Stream(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What a process signs before it broadcasts in an epoch. Its id is a hash of all but the signature."""

    key: Key
    epoch: Small
    rank: Count
    nonce: Nonce
    bundle: Hash  # the digest of the protocols that its slots run
    blanks: Annotated[tuple[Nonce, ...], Meta(max_length=MAX_LISTED)]  # folders that are older than it
    met: Annotated[tuple[Nonce, ...], Meta(max_length=MAX_LISTED)] = ()  # the same for processes
    signature: Signature = b""


class Header(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A batch's digest is a hash of all these fields but the signature. The origin signs that digest."""

    stream: StreamId
    urgent: bool
    slot: Count
    body: Hash
    size: Annotated[int, Meta(ge=1, le=MAX_BODY_BYTES)]
    lines: Annotated[int, Meta(ge=1, le=MAX_LINES)]
    first: Count  # the counter of its first line
    last: Count  # and of its last
    asks: bool  # whether the origin wants a member's count as soon as it has passed this slot
    after: Place | None = None  # how far the origin had got in its name's highest lower stream
    after_own: Place | None = None  # and in a second: one is its own folder's last, and one another folder's
    signature: Signature = b""

    @property
    def afters(self) -> list[Place]:
        return [place for place in (self.after, self.after_own) if place]


class _Message(msgspec.Struct, frozen=True, array_like=True, gc=False, tag_field="kind"):
    pass


class InRow(_Message, frozen=True):
    """About one lane of one stream."""

    stream: StreamId
    urgent: bool


# The protocol.


class Vote(_Message, frozen=True, tag=0):
    """One message of the protocol. The digest will do for a batch whose header the receiver has had."""

    type: Small
    batch: Hash | Header
    tag: Tag = b""  # under Byzantine faults: lets the voter recognise this vote when it is handed back
    body: bytes = b""  # a small batch's body rides with its header


class Intent(_Message, frozen=True, tag=26):
    """The sender will cast this vote once a quorum has saved it."""

    header: Header
    type: Small
    tag: Tag


class Noted(_Message, frozen=True, tag=27):
    """That `Intent` is on disk. It counts only if the receiver's folder has all the `rivals` too."""

    digest: Hash
    type: Small
    # The key's intents for the slot's other batches, with their types.
    rivals: Annotated[list[tuple[Hash, Small]], Meta(max_length=MAX_MESSAGES)] = []


class Again(InRow, frozen=True, tag=1):
    """Asks for the votes in these slots, for which the sender had no room."""

    start: Count
    stop: Count


# The status, in the order in which it is sent.


class Certified(_Message, frozen=True, tag=2):
    """One certificate that the receiver may lack."""

    certificate: bytes


class Standing(_Message, frozen=True, tag=3):
    """The sender's epochs, and the state of its folder and links."""

    entered: Small
    closed: Small  # the epochs before this one are closed
    bundles: Annotated[tuple[tuple[Small, Hash], ...], Meta(max_length=MAX_LISTED)]  # that it has, by epoch
    blank: Nonce = b""  # its folder's id, for as long as that is blank
    started: bool = False  # it has caught up since its start, and no lost folder keeps it from voting
    down: Small = 0  # the members to which it has no connection, as a mask over its epoch's roster
    process: Nonce = b""  # random for each start
    is_admitted: bool = True  # a strong set has answered this process, so its counts may confirm
    asks_testimony: bool = False  # Only release 0.9.0 sets this, and gets no answer.
    met: Annotated[tuple[Nonce, ...], Meta(max_length=MAX_NODES)] = ()  # the last process of each member
    saves_batches: bool = False  # The same.
    saves_for_peers: bool = False  # their intents and receipts. Releases up to 0.9.0 do not.
    is_fetching: bool = False  # under crash faults: bytes of a body that it lacks have lately arrived
    is_full: bool = False  # its disk takes no ordinary batch, so no origin need wait for it


class HasDrained(_Message, frozen=True, tag=4):
    """Some member's signature towards a closing."""

    key: Key
    number: Small
    signature: Signature


class Mark(_Message, frozen=True, tag=5):
    """Below this place, the sender holds the name's lane to be old."""

    name: Name
    urgent: bool
    place: Place


class Summary(_Message, frozen=True, tag=19):
    """A hash of the name's streams below this one that the sender lists, with their counts."""

    name: Name
    below: Order
    digest: Hash


class Listed(_Message, frozen=True, tag=6):
    """The sender lists this stream. It comes before any other message that names the stream."""

    stream: Stream


class Running(_Message, frozen=True, tag=7):
    """The sender's process signs in this stream, and had filled so many slots when it met the receiver."""

    stream: StreamId
    counts: tuple[Count, Count]


class Recalled(_Message, frozen=True, tag=8):
    """A vote of the receiver's in a slot that is still open. It may have lost the folder that cast it."""

    stream: Stream
    header: Header
    type: Small
    tag: Tag


class Counts(InRow, frozen=True, tag=9):
    """How far the sender is in one lane of a stream that it lists. Until it says so, all are 0."""

    count: Count
    stable: Count
    low: Count = 0  # it can serve the slots from this one up to its count
    tip: Annotated[bytes, Meta(max_length=8)] = b""  # how the digest of the last of those begins


class LooseCounts(Counts, frozen=True, tag=21):
    """From this slot on, the sender has only others' word, and will not owe the batches at a change."""

    firm: Count = 0


class Complete(_Message, frozen=True, tag=10):
    """Ends the first status on a connection. The sender counts in no set for a stream until then."""


class Unfold(_Message, frozen=True, tag=20):
    """Asks for the streams of the summaries that did not match, and then for another `Complete`."""

    names: Annotated[list[Name], Meta(max_length=MAX_MESSAGES)]


class Ask(InRow, frozen=True, tag=11):
    """Asks for the receiver's `Counts` as soon as its count has reached this one."""

    count: Count


# Handing commands over.


class Receipt(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A member may have handed over the commands below these places, and all of the epochs before `since`."""

    process: Nonce  # that has written it
    since: Small
    places: Annotated[list[tuple[Name, bool, Place]], Meta(max_length=MAX_LISTED)]
    tag: Tag = b""


class Deposit(_Message, frozen=True, tag=32):
    """Asks the receiver to save this in place of the receipt that it has handed back."""

    receipt: Receipt
    is_whole: bool  # it covers all earlier runs of the sender


class Deposited(_Message, frozen=True, tag=33):
    """The `Deposit` is on disk."""


class Kept(_Message, frozen=True, tag=34):
    """Hands the receiver's last receipt back, in answer to the first `Standing` of a connection."""

    receipt: Receipt | None = None
    is_whole: bool = False  # the sender's folder has saved a whole one
    is_sure: bool = False  # and so has its present process


# Catching up.


class Pull(InRow, frozen=True, tag=12):
    """Asks for offers from `start` and for bodies from `bodies`, up to `stop`. It replaces the row's last."""

    start: Count
    bodies: Count
    stop: Count
    offset: Count = 0  # the sender has so much of the first body, from an earlier connection
    asks_holds: bool = False  # it also asks for `Holds`


class Offers(InRow, frozen=True, tag=13):
    """The sender vouches for the batches with these digests, in the slots from `start` on."""

    start: Count
    digests: Annotated[list[Hash], Meta(max_length=MAX_PULL)]


class Holds(Offers, frozen=True, tag=31):
    """After a forced closing: the sender has pledged these batches, and does not yet vouch for them."""


class Piece(_Message, frozen=True, tag=14):
    """A part of a body. On one connection, the bodies of one urgency come one after the other."""

    header: Header | None  # an ordinary body has it only in the first piece that is sent
    offset: Count
    data: bytes


class Pulled(InRow, frozen=True, tag=15):
    """Ends the answer to a `Pull` that asked for bodies."""


class Ping(_Message, frozen=True, tag=30):
    """Ends a frame of ordinary bodies. It is random, so that the receiver cannot answer too early."""

    nonce: Count


class Received(_Message, frozen=True, tag=18):
    """Answers this `Ping`, and all before it."""

    nonce: Count


class FetchBundle(_Message, frozen=True, tag=16):
    digest: Hash
    offset: Count


class BundlePiece(_Message, frozen=True, tag=17):
    digest: Hash
    length: Annotated[int, Meta(ge=0, le=4 << 20)]
    offset: Count
    data: bytes


Message = (
    Vote
    | Intent
    | Noted
    | Again
    | Certified
    | Standing
    | HasDrained
    | Mark
    | Summary
    | Listed
    | Running
    | Deposit
    | Deposited
    | Kept
    | Recalled
    | Counts
    | LooseCounts
    | Complete
    | Unfold
    | Ask
    | Pull
    | Offers
    | Holds
    | Piece
    | Pulled
    | Ping
    | Received
    | FetchBundle
    | BundlePiece
)

pack = msgspec.msgpack.Encoder().encode
_frames = msgspec.msgpack.Decoder(Annotated[list[Message], Meta(max_length=MAX_MESSAGES)])
_unread = msgspec.msgpack.Decoder(Annotated[list[msgspec.Raw], Meta(max_length=MAX_MESSAGES)])
_PART_MESSAGES = 64  # Each may need a signature checked.
_LONG_ARRAY = b"\xdc"  # Arrays of over 15 items begin with this byte or the next.


def split(frame: bytes) -> list[bytes]:
    """Frames with the same messages, each of which is soon read. One that is malformed stays whole."""
    with suppress(msgspec.DecodeError, RecursionError):
        if frame >= _LONG_ARRAY and len(messages := _unread.decode(frame)) > _PART_MESSAGES:
            return [
                pack(messages[at : at + _PART_MESSAGES]) for at in range(0, len(messages), _PART_MESSAGES)
            ]
    return [frame]


def encode(messages: Sequence[Message]) -> bytes:
    """One frame."""
    return pack(messages)


def decode(frame: bytes) -> list[Message]:
    """Takes any bytes, and raises only `Malformed`."""
    if len(frame) > MAX_FRAME_BYTES:
        raise Malformed("a frame that is too long")
    try:
        messages: list[Message] = _frames.decode(frame)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise Malformed(f"a frame that cannot be read ({error})") from None
    return messages
