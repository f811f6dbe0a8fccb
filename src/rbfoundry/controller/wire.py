"""What nodes say to each other, and how it is packed into frames. Knows nothing of sockets or keys.

No section names its sender: that is known from the link alone.
"""

import hashlib
import struct
from collections.abc import Callable, Iterator, Sequence
from typing import Annotated, NamedTuple, TypeVar

import msgspec
from msgspec import Meta, Struct

from rbfoundry.controller.config import MAX_PAYLOAD
from rbfoundry.controller.group import MAX_NAME
from rbfoundry.core.model import MAX_NODES

TAG = struct.Struct("!Q8sQ")  # an incarnation (a time, and the origin's life), then a number within it
TAG_BYTES = TAG.size  # a value is a tag that names the alarm, then the payload
FIRST_LIFE = b""  # the life of a node that cannot have run this epoch before
FRAME_ITEMS = 256  # bounds the work that one frame can cause
FRAME_BYTES = 128 << 10  # only a frame with a single message may be much larger
MAX_FRAME_BYTES = MAX_PAYLOAD + (8 << 10)

Count = Annotated[int, Meta(ge=0, lt=1 << 62)]
Token = Annotated[bytes, Meta(max_length=16)]
Name = Annotated[str, Meta(max_length=MAX_NAME)]
Value = Annotated[bytes, Meta(min_length=TAG_BYTES, max_length=TAG_BYTES + MAX_PAYLOAD)]
StreamName = Annotated[bytes, Meta(max_length=2048)]  # an encoded StreamHead
Mark = Annotated[bytes, Meta(max_length=64)]
Message = tuple[Count, Annotated[int, Meta(ge=0)], Value]  # sequence number, type, value

Content = TypeVar("Content")

encode = msgspec.msgpack.Encoder().encode


class StreamHead(Struct, array_like=True, frozen=True, forbid_unknown_fields=True):
    """Names a numbered series of one origin's instances. An instance's id is (stream, sequence number)."""

    digest: Token
    origin: Name
    nonce: Token
    lives: Annotated[tuple[Token, ...], Meta(max_length=MAX_NODES)]  # each member's, as the origin knew them
    after: Annotated[tuple[tuple[Token, Count], ...], Meta(max_length=8)]  # what is delivered before it
    repeats: Count  # how many of its first values were already sent in an earlier stream


def stream_id(name: bytes) -> bytes:
    return hashlib.sha256(name).digest()[:16]


class Batch(Struct, array_like=True, tag=0, gc=False):
    """Messages of the protocol."""

    stream: StreamName
    items: list[Message]


class Progress(Struct, array_like=True, tag=1):
    """How far the sender's disk has got in some streams, as (stream id, origin, count)."""

    items: list[tuple[Token, Name, Count]]
    mark: Mark
    complete: bool  # with this one, every stream has been listed


class Ask(Struct, array_like=True, tag=2):
    """The sender wants to be told the progress of every stream again."""


class Want(Struct, array_like=True, tag=3):
    """The sender lacks these ranges, as (stream id, start, stop)."""

    items: list[tuple[Token, Count, Count]]


class Witness(Struct, array_like=True, tag=4):
    """The sender has taken these values, as (sequence number, value), and has none left below `floor`."""

    stream: StreamName
    items: list[tuple[Count, Value]]
    floor: Count


class Recollection(Struct, array_like=True, frozen=True):
    """Opens each connection, outside the numbered frames: what the sender knows of the receiver's past."""

    session: Token  # the receiver's last but one, if the sender has met it
    # For each origin in the roster: every tag that the sender has sent it before is below this.
    bounds: Annotated[
        tuple[Annotated[bytes, Meta(max_length=TAG_BYTES + 1)], ...], Meta(max_length=MAX_NODES)
    ]


Section = Batch | Progress | Ask | Want | Witness

_decode_frame = msgspec.msgpack.Decoder(list[Section]).decode
_decode_head = msgspec.msgpack.Decoder(StreamHead).decode
_decode_recollection = msgspec.msgpack.Decoder(Recollection).decode


class Malformed(Exception):
    """No node that follows the rules could have sent this."""


class Piece(NamedTuple):
    """An encoded section. It is encoded once, however many peers it goes to."""

    data: msgspec.Raw
    size: int
    items: int


def _items(section: Section) -> int:
    return 1 if isinstance(section, Ask) else max(1, len(section.items))


def piece(section: Section) -> Piece:
    data = encode(section)
    return Piece(msgspec.Raw(data), len(data), _items(section))


def batches(stream: bytes, messages: list[Message]) -> Iterator[Piece]:
    """`messages` in pieces that each fit a frame."""
    start = size = 0
    for index, (_, _, value) in enumerate(messages):
        size += len(value)
        if index > start and (size > FRAME_BYTES or index - start == FRAME_ITEMS):
            yield piece(Batch(stream, messages[start:index]))
            start, size = index, len(value)
    yield piece(Batch(stream, messages[start:]))


def frames(pieces: Sequence[Piece]) -> Iterator[bytes]:
    parts: list[msgspec.Raw] = []
    frame_size = frame_items = 0
    for data, size, items in pieces:
        if parts and (frame_size + size > FRAME_BYTES or frame_items + items > FRAME_ITEMS):
            yield encode(parts)
            parts, frame_size, frame_items = [], 0, 0
        parts.append(data)
        frame_size += size
        frame_items += items
    yield encode(parts)


def _read(decode: Callable[[bytes | memoryview], Content], data: bytes | memoryview, what: str) -> Content:
    try:
        return decode(data)
    except (ValueError, msgspec.DecodeError, RecursionError) as error:
        raise Malformed(f"{what} that cannot be read ({error})") from None


def read_frame(body: bytes | memoryview) -> list[Section]:
    sections = _read(_decode_frame, body, "a frame")
    if sum(map(_items, sections)) > FRAME_ITEMS:
        raise Malformed(f"a frame of more than {FRAME_ITEMS} messages")
    return sections


def read_head(name: bytes) -> StreamHead:
    return _read(_decode_head, name, "a stream name")


def read_recollection(body: memoryview) -> Recollection:
    return _read(_decode_recollection, body, "a recollection")
