"""What members say to each other. Knows nothing of sockets or keys.

A frame is a MessagePack list of sections. No section names its sender: that is known from the link alone.
Nothing is numbered or acknowledged, because each new connection starts by saying again all that still
matters.
"""

import hashlib
import struct
from collections.abc import Callable, Iterable, Iterator
from typing import Annotated, NamedTuple, TypeVar

import msgspec
from msgspec import Meta, Struct

from rbfoundry.controller.config import MAX_PAYLOAD
from rbfoundry.controller.group import MAX_NAME, NAME
from rbfoundry.core.model import MAX_NODES
from rbfoundry.core.protocol import MAX_TYPES

MAX_FRAME_BYTES = 16 << 10  # bounds the work that one frame can cause
INLINE_BYTES = 512  # a larger payload is fetched once, and votes carry its digest
PAGE = 64  # items in a section
PIECE_BYTES = 2048  # sections are cut to about this size, so that none holds up a slow link for long
MAX_AFTER = 4
GENERATIONS = 8  # streams of one origin, lane and epoch, in a group with liars
MOST_SLOTS = 1 << 44  # in a stream. No correct origin gets there, and a liar's counts can still be added up
ORDINARY, URGENT = LANES = 0, 1  # of a program's broadcasts
CARRY = 2  # the lane of parcels, which hold slots of sealed epochs
MAX_PARCEL = MAX_PAYLOAD + (64 << 10)
SIGNATURE_BYTES = 64
LIFE_BYTES = SEAL_BYTES = 8
TAG = struct.Struct(f"!Q{LIFE_BYTES}sQ")  # the time of acceptance, the origin's life, a number in that life
LAST_TIME = (1 << 63) - 1
_HASH_BYTES = 20  # in an id, and of a value
_STREAM = struct.Struct("!IQB")  # epoch, generation and lane; the origin's name follows

Count = Annotated[int, Meta(ge=0, lt=1 << 62)]
Life = Annotated[bytes, Meta(max_length=LIFE_BYTES)]
Name = Annotated[str, Meta(max_length=MAX_NAME)]
StreamId = Annotated[bytes, Meta(min_length=_STREAM.size + 1, max_length=_STREAM.size + MAX_NAME)]
Flow = Annotated[bytes, Meta(max_length=1 + MAX_NAME)]
Id = Annotated[bytes, Meta(max_length=TAG.size + 32)]
RawValue = Annotated[bytes, Meta(max_length=1464)]  # an encoded Value
Mark = Annotated[bytes, Meta(max_length=32)]
Receipt = Annotated[bytes, Meta(max_length=9 + 4 * MAX_TYPES)]  # only its maker can read it
Arrival = tuple[Name, Count, Annotated[bytes, Meta(max_length=SIGNATURE_BYTES)]]  # member, epoch, signature
Vote = tuple[Count, Annotated[int, Meta(ge=0)], RawValue, Receipt]  # slot, type, value, receipt
_Page = Meta(max_length=PAGE)
Lives = Annotated[list[tuple[Name, Life]], _Page]

Item = TypeVar("Item")

encode = msgspec.msgpack.Encoder().encode


class Malformed(Exception):
    """No member that follows the rules could have sent this."""


class StreamName(NamedTuple):
    """A stream is a numbered series of slots. Each slot is one instance of the protocol."""

    epoch: int  # 0 for a stream that was written by version 0.3.0 or earlier
    generation: int
    lane: int
    origin: str

    @property
    def id(self) -> bytes:
        return _STREAM.pack(*self[:3]) + self.origin.encode()

    @classmethod
    def read(cls, stream: bytes) -> "StreamName":
        epoch, generation, lane = _STREAM.unpack_from(stream)
        origin = stream[_STREAM.size :].decode("latin-1")
        if lane > CARRY or not NAME.fullmatch(origin):
            raise Malformed("a stream that has no such lane or origin")
        return cls(epoch, generation, lane, origin)


def epoch_prefix(epoch: int) -> bytes:
    """What the ids of that epoch's streams begin with."""
    return epoch.to_bytes(4)


def flow_of(stream: bytes) -> bytes:
    """The lane and the origin. Order, bandwidth and memory are all accounted by flow."""
    return stream[_STREAM.size - 1 :]


class Value(Struct, array_like=True, frozen=True, gc=False, forbid_unknown_fields=True):
    """What an instance agrees on."""

    tag: Annotated[bytes, Meta(min_length=TAG.size, max_length=TAG.size)]
    time: Annotated[int, Meta(ge=0, le=LAST_TIME)]  # versions are ordered by this, and then by id
    body: Annotated[bytes, Meta(max_length=INLINE_BYTES)]  # the payload, or its SHA-256 if `size` is not 0
    size: Annotated[int, Meta(ge=0, le=MAX_PARCEL)] = 0
    repeat: bool = False  # it may have been sent in another slot before
    greets: Annotated[tuple[Life, ...], Meta(max_length=MAX_NODES)] = ()  # lives that began before it
    after: Annotated[
        tuple[tuple[StreamId, Count], ...], Meta(max_length=MAX_AFTER)
    ] = ()  # deliver these first; see also `losses`
    highest: Annotated[int, Meta(ge=0, le=LAST_TIME)] = 0  # in a repeat: the origin's highest time before it
    # The origin's signature on it in its slot. In an epoch without signers, only the origin can check it.
    seal: Annotated[bytes, Meta(max_length=SIGNATURE_BYTES)] = b""

    @classmethod
    def of(cls, tag: bytes, time: int, payload: bytes) -> "Value":
        if len(payload) <= INLINE_BYTES:
            return cls(tag, time, payload)
        return cls(tag, time, hashlib.sha256(payload).digest(), len(payload))

    def id(self, flow: bytes) -> bytes:
        """It holds a hash of the origin and the payload, so no origin can give two payloads one id."""
        named = b"%b\0%b%d\0%b" % (flow, self.tag, self.size, self.body)
        return self.tag + digest(named)


class Votes(Struct, array_like=True, tag=0, gc=False):
    """Messages of the protocol."""

    stream: StreamId
    items: Annotated[list[Vote], _Page]


class Again(Struct, array_like=True, tag=1):
    """The sender had no room for the receiver's votes in these slots, or is their origin and is stuck."""

    stream: StreamId
    start: Count
    stop: Count


class Report(Struct, array_like=True, tag=2):
    """(stream, floor, taken): the sender has the values from `floor` to below `taken` on its disk."""

    items: Annotated[list[tuple[StreamId, Count, Count]], _Page]


class Status(Struct, array_like=True, tag=3):
    """Follows the reports that were true when it was."""

    oldest_open: Count  # the sender has sealed every epoch before this one
    recovering: bool
    unreachable: Annotated[list[Name], Meta(max_length=MAX_NODES)]
    mark: Mark  # how far its log has got, to be handed back to its next life
    oldest: Count = 0  # the sender votes in no epoch before this one
    ready: Count = 0  # it would seal every epoch before this one
    handed_over: Count | None = (
        None  # it had nothing to carry into `oldest` once this many parcels had landed
    )
    level_before: Count = 0  # it takes nothing more in the epochs without signers before this one
    paused_before: Count = 0  # the same, until another of their members arrives
    arrivals: Annotated[list[Arrival], _Page] = []  # said on each connection, and when there is a new one
    lives: Lives = []  # of the sender's peers that another says it cannot reach


class Ask(Struct, array_like=True, tag=4):
    """The sender lacks the values of these slots. With `stop` 0 it asks for `Last`."""

    stream: StreamId
    start: Count
    stop: Count
    digests: bool = False  # it wants only their digests, to compare them with a Summary


class Witness(Struct, array_like=True, tag=5):
    """The sender has taken these values, in the slots from `start` on."""

    stream: StreamId
    start: Count
    items: Annotated[list[RawValue], _Page]
    pruned: Count = 0  # the sender knows that some correct member has pruned the slots below this


class Want(Struct, array_like=True, tag=6):
    """The sender lacks a large payload, from byte `start` on. It replaces an earlier request for the same."""

    request: Count
    stream: StreamId
    slot: Count
    digest: Annotated[bytes, Meta(min_length=32, max_length=32)]
    start: Annotated[int, Meta(ge=0, le=MAX_PARCEL)] = 0


class Chunk(Struct, array_like=True, tag=7):
    """The next bytes of a payload. With none, the sender does not have it."""

    request: Count
    data: bytes


class Ping(Struct, array_like=True, tag=8):
    token: Life


class Pong(Struct, array_like=True, tag=9):
    token: Life


class Hello(Struct, array_like=True, tag=10):
    """Opens a connection. The answer is every Report; then Sent and Recall if asked for; then Past."""

    life: Life
    recall: bool
    mark: Mark = b""  # the receiver's latest, which shows up a false first start
    handed_over: tuple[Count, Count] = (0, 0)  # the receiver's last word on that: epoch and parcels
    highest: Annotated[
        list[tuple[Flow, Id]], _Page
    ] = []  # the highest id of each flow, in a group with liars
    lives: Lives = []  # the last of each member that the sender has met


class Sent(Struct, array_like=True, tag=11):
    """(stream, count): the sender told the receiver's earlier lives nothing of slots from `count` on."""

    items: Annotated[list[tuple[StreamId, Count]], _Page]


class Recall(Struct, array_like=True, tag=12):
    """The receiver's own votes, as the sender got them. With no receipt: a value that it voted for."""

    stream: StreamId
    items: Annotated[list[Vote], _Page]


class Past(Struct, array_like=True, tag=13):
    """Ends the answer to Hello, with what the sender remembers of the receiver's last life."""

    life: Life
    mark: Mark
    complete: bool  # they got nothing about any stream that Sent has not listed
    clock: Annotated[int, Meta(ge=0, le=LAST_TIME)] = 0  # the sender's, in nanoseconds
    accepted: Count | None = None  # how many broadcasts the sender's present life has


class Vouch(Struct, array_like=True, tag=14):
    """Like Witness, from a sender that has pruned the values and has only their digests.

    With none, it has skipped the slot that was asked for, and its digests begin again at `start`.
    """

    stream: StreamId
    start: Count
    items: Annotated[list[Annotated[bytes, Meta(max_length=_HASH_BYTES)]], _Page]


class Summary(Struct, array_like=True, tag=15):
    """Like Vouch, from a sender that has only one hash of the digests in these slots."""

    stream: StreamId
    start: Count
    stop: Count
    hash: Annotated[bytes, Meta(max_length=_HASH_BYTES)]


class Last(Struct, array_like=True, tag=16):
    """The sender's last value in a stream. Its signature shows that the slots before it were not made up."""

    stream: StreamId
    slot: Count
    value: RawValue
    endorsed: Count = (
        0  # if not 0, the value may be another's: the sender agrees to skip the slots below this
    )


Section = (
    Votes
    | Again
    | Report
    | Status
    | Ask
    | Witness
    | Want
    | Chunk
    | Ping
    | Pong
    | Hello
    | Sent
    | Recall
    | Past
    | Vouch
    | Summary
    | Last
)

_decode_frame = msgspec.msgpack.Decoder(Annotated[list[Section], _Page]).decode
_decode_value = msgspec.msgpack.Decoder(Value).decode


def shown_id(stream: StreamName, value_id: bytes) -> str:
    """Programs know a broadcast of version 0.3.0 by its tag alone."""
    return (value_id if stream.epoch else value_id[: TAG.size]).hex()


def digest(raw: bytes) -> bytes:
    return hashlib.sha256(raw).digest()[:_HASH_BYTES]


def pages(
    items: Iterable[Item], size: Callable[[Item], int], most: int = PIECE_BYTES
) -> Iterator[list[Item]]:
    """`items` in lists that each fit a section."""
    page: list[Item] = []
    room = most
    for item in items:
        room -= size(item)
        if page and (room < 0 or len(page) == PAGE):
            yield page
            page, room = [], most - size(item)
        page.append(item)
    if page:
        yield page


def read_frame(frame: bytes | memoryview) -> list[Section]:
    if len(frame) > MAX_FRAME_BYTES:
        raise Malformed(f"a frame of more than {MAX_FRAME_BYTES:,} bytes")
    try:
        sections: list[Section] = _decode_frame(frame)
    except (ValueError, msgspec.DecodeError, RecursionError) as error:
        raise Malformed(f"a frame that cannot be read ({error})") from None
    return sections


def read_value(raw: bytes) -> Value:
    try:
        value = _decode_value(raw)
    except (ValueError, msgspec.DecodeError, RecursionError) as error:
        raise Malformed(f"a value that cannot be read ({error})") from None
    if value.size and (value.size <= INLINE_BYTES or len(value.body) != 32):
        raise Malformed("a digest that stands for no large payload")
    return value
