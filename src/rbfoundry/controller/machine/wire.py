"""The messages that members exchange, and their encoding. Knows no state.

A frame is a MessagePack array of messages, so it never begins with the byte 0xff. No message names its
sender, because the connection does. A lane is named by a number: twice the number of its key, plus one if it
is urgent. Keys are numbered in the order in which they first appear in the group's certificates.
"""

from collections.abc import Sequence
from enum import IntEnum
from typing import Annotated, NamedTuple

import msgspec
from msgspec import Meta

from rbfoundry.controller.config import MAX_PAYLOAD

MAX_BODY_BYTES = MAX_PAYLOAD + 64  # the largest payload, with its line's other fields
MAX_FRAME_BYTES = MAX_PAYLOAD + (1 << 18)  # the largest certificate, beside other messages
MAX_MESSAGES = 4096  # in one frame
MAX_HEADERS = 256  # in one message
ANSWER_BYTES, MAX_ANSWER_BYTES = 256 << 10, 2 << 20  # for one `Fetch`: at first, and at most
MAX_TIPS = 8  # the branches of one lane that a status can list
MAX_JOINS = 16
MOST_HEADS = 2048  # that a removed member hands over
MAX_SOUND = 128
MAX_COUNT = (1 << 62) - 1
LAST_ROUND = (1 << 32) - 1

Count = Annotated[int, Meta(ge=0, le=MAX_COUNT)]
Small = Annotated[int, Meta(ge=0, lt=1 << 32)]
Hash = Annotated[bytes, Meta(min_length=32, max_length=32)]
Signature = Annotated[bytes, Meta(max_length=64)]

EpochId = tuple[int, int]  # a certificate's number and a round
Place = tuple[int, int, int]  # the same, and a slot

NOWHERE: Place = (0, 0, 0)  # before every place
EVERYWHERE: Place = (1 << 32, 0, 0)  # after every place


class Malformed(Exception):
    """What no correct member sends."""


class Ref(NamedTuple):
    """Names one batch of a lane. Refs sort by place."""

    certificate: Small
    round: Small
    slot: Count
    hash: Hash

    @property
    def epoch(self) -> EpochId:
        return self[:2]

    @property
    def place(self) -> Place:
        return self[:3]


class Join(NamedTuple):
    """A further head of the lane, of an earlier epoch, that is delivered before the batch that names it."""

    ref: Ref
    lines: Count  # its running total


Joins = Annotated[tuple[Join, ...], Meta(max_length=MAX_JOINS)]


class Header(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A batch's hash covers the group's id and every field but the signature. The origin signs that hash."""

    lane: Small
    certificate: Small
    round: Small
    slot: Count
    parent: Ref | None
    body: Hash
    lines: Count  # the lane's running total, with this batch
    size: Count  # the same, in bytes
    asks: bool  # whether the origin wants a status as soon as a member vouches for this batch
    signature: Signature
    run: Count = 0  # the number that its origin had claimed. It is 0 for what an earlier release accepted
    informed: bool = False  # that run knew its key's past when it signed this
    joins: Joins = ()


class Parents(msgspec.Struct, frozen=True, gc=False):
    parent: Ref | None
    joins: Joins


class Inline(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A small batch inside a vote, without what the vote implies. In slot 0 the parent is a whole `Ref`."""

    parent: Hash | Ref | Parents | None
    lines: Count
    size: Count
    asks: bool
    signature: Signature
    body: Annotated[bytes, Meta(max_length=1 << 16)]
    run: Count = 0
    informed: bool = False


class Claim(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The number of one run of a member, signed by it."""

    number: Count
    nonce: Annotated[bytes, Meta(max_length=16)]  # the same in all of a run's claims
    settled: Small  # the last certificate under which the run has settled with this number, or 0
    sound: Annotated[list[Count], Meta(max_length=MAX_SOUND)]  # twice a run's number, plus its lane's bit
    signature: Signature


class Folder(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A data folder's random id, signed by its member. It shows that the member has run before."""

    id: Annotated[bytes, Meta(max_length=16)]
    signature: Signature


class _Message(msgspec.Struct, frozen=True, array_like=True, gc=False, tag_field="tag"):
    pass


class Vote(_Message, frozen=True, tag=0):
    """One message of the protocol."""

    lane: Small
    slot: Count
    type: Small
    batch: Hash | Inline


class Status(_Message, frozen=True, tag=1):
    """New vouches in the current epoch. With none it is the heartbeat.

    Each lane that it names comes with the ends of all the branches that the sender vouches for.
    """

    tips: Annotated[
        list[tuple[Small, Annotated[list[tuple[Count, Hash]], Meta(max_length=MAX_TIPS)]]],
        Meta(max_length=64),
    ]
    started: bool  # the sender has caught up since its start
    level: bool  # it vouches for all that the receiver has handed over
    down: Small  # the members to which it has no connection, as a mask over the roster
    filling: Annotated[list[Small], Meta(max_length=256)] = []  # the lanes in which it is fetching a gap


class Probe(_Message, frozen=True, tag=2):
    """Asks whether the receiver vouches for a batch. If so it answers `Covered`.

    If it has not reached that slot, it sends a status as soon as it has.
    """

    lane: Small
    ref: Ref


class Covered(_Message, frozen=True, tag=3):
    """The sender vouches for this batch. It answers a `Probe`, or a `Handover` that holds nothing new."""

    lane: Small
    ref: Ref


class Again(_Message, frozen=True, tag=4):
    """Asks for the votes in these slots, for which the sender had no room."""

    lane: Small
    start: Count
    stop: Count


class Voted(_Message, frozen=True, tag=45):
    """The receiver has voted for this batch, in a slot that is still open. It may have lost that folder."""

    header: Header
    types: Count  # a mask


class Handover(_Message, frozen=True, tag=5):
    """Batches of earlier epochs that the sender vouches for: its heads, and those that others have named.

    The first on a connection in an epoch covers every lane. `more` gives the lanes whose lists go on, each
    with the highest batch that was left out.
    """

    headers: Annotated[list[Header], Meta(max_length=MAX_HEADERS)]
    more: Annotated[list[tuple[Small, Ref]], Meta(max_length=1 << 16)]
    complete: bool  # every lane has now been covered, here or in `more`
    answers: Annotated[list[Small], Meta(max_length=1 << 16)] = []  # the lanes whose `More` it answers


class More(_Message, frozen=True, tag=6):
    """Asks for a lane's handover from this batch downward."""

    lane: Small
    ref: Ref


class Fetch(_Message, frozen=True, tag=7):
    """Asks for a batch's body from `offset` on, and then for its ancestors at places after `above`."""

    lane: Small
    ref: Ref
    offset: Count
    above: tuple[Small, Small, Count]
    bodies: bool = True  # if not, each `Batch` in the answer has only a header, and a length of 0
    most: Annotated[int, Meta(ge=1, le=MAX_ANSWER_BYTES)] = ANSWER_BYTES  # then it takes no more batches


class Batch(_Message, frozen=True, tag=8):
    """A piece of a body of `length` bytes. It answers a `Fetch`, or is an origin's own large batch."""

    header: Header
    length: Annotated[int, Meta(ge=0, le=MAX_BODY_BYTES)]
    offset: Count
    data: bytes


class Piece(_Message, frozen=True, tag=50):
    """Goes on from the last unfinished `Batch` of this urgency on the connection, without its header."""

    urgent: bool
    data: bytes


class Answer(IntEnum):
    LACKS = 0
    GONE = 1  # the sender has pruned the batch, or has skipped or conceded its place
    SENT = 2
    AWAITS = 3  # it lacks the batch, but may yet get it from a removed member


class Served(_Message, frozen=True, tag=9):
    """Ends the answer to the `Fetch` for this batch."""

    lane: Small
    ref: Ref
    answer: Answer = Answer.LACKS


class Hello(_Message, frozen=True, tag=10):
    """Begins each connection and each epoch. Certificate 0 means that the sender is in no epoch yet."""

    certificate: Small
    round: Small
    bundle: Annotated[bytes, Meta(max_length=32)]
    signatures: Annotated[list[tuple[Small, Signature]], Meta(max_length=32)]  # `Ready`, by roster index
    highest: Annotated[list[Header], Meta(max_length=MAX_HEADERS)]
    folder: Folder
    met: Folder | None  # the first folder that the receiver's key ever showed to the sender


class Ask(_Message, frozen=True, tag=11):
    """Asks for this epoch, which is the round after the current one."""

    certificate: Small
    round: Small


class Ready(_Message, frozen=True, tag=12):
    """The sender's signature on a coming epoch and its bundle."""

    certificate: Small
    round: Small
    bundle: Hash
    signature: Signature


class Certified(_Message, frozen=True, tag=13):
    """One certificate that the receiver may lack."""

    certificate: bytes


class FetchBundle(_Message, frozen=True, tag=14):
    digest: Hash
    offset: Count


class BundlePiece(_Message, frozen=True, tag=15):
    digest: Hash
    length: Annotated[int, Meta(ge=0, le=4 << 20)]
    offset: Count
    data: bytes


class Cancel(_Message, frozen=True, tag=16):
    """The sender no longer wants the answer to its `Fetch` for this batch."""

    lane: Small
    ref: Ref


class CaughtUp(_Message, frozen=True, tag=17):
    """The sender has caught up in one of its own lanes, and knows of nothing there after this place."""

    urgent: bool
    place: tuple[Small, Small, Count]
    run: Count = 0
    informed: bool = True  # it says this again when either changes


class Received(_Message, frozen=True, tag=18):
    """Answers the last `Ping`."""

    nonce: Count


class Ping(_Message, frozen=True, tag=19):
    """Ends a frame that has pieces of bodies. Only a peer that has received them can know the nonce."""

    nonce: Count


class Loss(_Message, frozen=True, tag=20):
    """The sender has skipped in this lane, given it up, met a fork in it, or reported a closed batch."""

    lane: Small
    given_up: bool
    strays: Count  # the broadcasts that it has delivered or missed off its highest branch
    doubted: bool = True  # it has reported a closed batch
    skipped: Place = NOWHERE  # up to here, it cannot tell a fork from an ancestor
    believed: Count = 0  # further strays, which it has reported on its peers' word
    rivals: Annotated[list[Header], Meta(max_length=MAX_HEADERS)] = []  # proofs of strays, each sent once


class Passed(_Message, frozen=True, tag=34):
    """The sender has delivered or skipped a removed member's head. It `asks` for the same in return."""

    lane: Small
    ref: Ref
    asks: bool = False


class Taken(_Message, frozen=True, tag=35):
    """Tells a removed member that the sender lacks nothing that it has offered."""

    by_enough: bool  # so do members that cannot all fail


class Holding(_Message, frozen=True, tag=36):
    """What the sender's folder is sure to have. It comes before a status, if it has changed."""

    whole: Small  # it has all that was confirmed under the certificates before this one
    forgot: bool  # it began empty or old, and has not since been level with every member
    taken: Annotated[tuple[Small, ...], Meta(max_length=MAX_HEADERS)]  # removed keys that have handed over


class Cursor(NamedTuple):
    """A point in the sender's history from before release 0.6.0, which is listed lane by lane."""

    origin: Annotated[str, Meta(max_length=256)]
    urgent: bool
    number: Count


class HasImported(_Message, frozen=True, tag=30):
    """The sender has had so many broadcasts from before release 0.6.0, and may since have pruned some."""

    total: Count
    gone: Count = 0  # about how many more there were, which it has not had since the upgrade
    last_gone: Annotated[tuple[tuple[str, bool, bytes], ...], Meta(max_length=MAX_HEADERS)] = ()  # by lane


class AskImported(_Message, frozen=True, tag=31):
    """Asks for the next page of those: for its list, or for the broadcasts themselves from `offset` on."""

    after: Cursor
    offset: Count | None = None


class ImportedList(_Message, frozen=True, tag=32):
    """How each id on the page begins, and the broadcast's digest. An empty page is the last."""

    end: Cursor
    listed: Annotated[list[tuple[bytes, Hash]], Meta(max_length=MAX_HEADERS)]


class ImportedPiece(_Message, frozen=True, tag=33):
    length: Count
    data: bytes


class Claimed(_Message, frozen=True, tag=21):
    """The sender's claim. It comes before the first `Hello` on a connection, and again when it changes."""

    claim: Claim
    past: tuple[tuple[Small, Small, Count], tuple[Small, Small, Count]]  # the ends of its two lanes


class Saved(_Message, frozen=True, tag=22):
    """What the sender knows of the receiver's key. Only the first on a connection has the optional fields."""

    # The highest, that of the run before, and the last that was settled.
    claims: Annotated[list[Claim], Meta(min_length=1, max_length=3)]
    known: Small  # the sender's latest certificate
    heads: Annotated[list[Header], Meta(max_length=2 * MAX_TIPS)] = []
    witness: bool = False  # it has forgotten nothing of that key
    clock: Count = 0  # the sender's, in microseconds
    reckoned: Count = 0  # what the receiver's clock has reached, by its claims and the time since


class Kept(_Message, frozen=True, tag=25):
    """The claims of a key that the sender has saved. After a removal, members pass them on."""

    key: Small
    claims: Annotated[list[Claim], Meta(max_length=3)]


class Will(_Message, frozen=True, tag=26):
    """All that a removed member holds, signed by it. Any member may pass it on."""

    key: Small
    heads: Annotated[list[tuple[Small, Ref]], Meta(max_length=MOST_HEADS)]  # each with its lane
    claims: Annotated[list[Kept], Meta(max_length=64)]
    imported: Count  # as in `HasImported`
    signature: Signature = b""


class Receipt(_Message, frozen=True, tag=23):
    """What the sender has of one of the receiver's lanes, at places after `skipped`."""

    urgent: bool
    held: Ref | None  # with its window from `old_before` on, unless it is `delivered`
    old_before: Place
    delivered: Ref | None  # with its ancestors
    skipped: Place

    def ends(self) -> tuple[Ref | None, ...]:
        return (self.delivered,)


class ForkedReceipt(Receipt, frozen=True, tag=24):
    forks: Annotated[tuple[Ref, ...], Meta(max_length=MAX_TIPS)]  # the heads that the sender has delivered
    # Before its last skips, it had delivered each of these batches with its ancestors after that place.
    stretches: Annotated[tuple[tuple[Place, Ref], ...], Meta(max_length=MAX_TIPS)] = ()

    def ends(self) -> tuple[Ref | None, ...]:
        return self.delivered, *self.forks


Message = (
    Vote
    | Status
    | Probe
    | Covered
    | Again
    | Voted
    | Handover
    | More
    | Fetch
    | Batch
    | Piece
    | Served
    | Hello
    | Ask
    | Ready
    | Certified
    | FetchBundle
    | BundlePiece
    | Cancel
    | CaughtUp
    | Received
    | Ping
    | Passed
    | Taken
    | Holding
    | HasImported
    | AskImported
    | ImportedList
    | ImportedPiece
    | Loss
    | Claimed
    | Saved
    | Kept
    | Will
    | Receipt
    | ForkedReceipt
)

pack = msgspec.msgpack.Encoder().encode
_frames = msgspec.msgpack.Decoder(Annotated[list[Message], Meta(max_length=MAX_MESSAGES)])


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
