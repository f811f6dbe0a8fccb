"""What streams and batches are: their hashes and signatures, and the ids and versions that follow from them.

Pure functions that know no state. Tests and live runs build their streams and batches with them too.
"""

import sys
from collections.abc import Sequence
from functools import lru_cache
from hashlib import sha256
from itertools import pairwise
from typing import Annotated, NamedTuple

import msgspec
from msgspec import Meta
from msgspec.structs import astuple, replace

from rbfoundry.controller.certificates.certificate import Entry
from rbfoundry.controller.config import MAX_PAYLOAD
from rbfoundry.controller.keys import Signer
from rbfoundry.controller.streams.wire import (
    STREAM_ID_BYTES,
    Count,
    Header,
    Malformed,
    Nonce,
    Order,
    Place,
    Stream,
    pack,
)
from rbfoundry.core.model import MAX_NODES

TIP_BYTES = 8  # of a digest, by which members notice that they differ
LEAST_WEIGHT = 512  # a batch counts as at least this many bytes
_MOST_NAMED = MAX_NODES * (MAX_NODES + 1)  # processes, since each peer tells of its own and those it has met
STREAM, BATCH = b"stream", b"stream batch"  # the purposes for which a member signs


class BadLines(Malformed):
    """A body that its origin has signed, and that breaks a rule."""


class Line(msgspec.Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """One broadcast. Times are in microseconds by the origin's clock, and no rule reads them."""

    payload: Annotated[bytes, Meta(max_length=MAX_PAYLOAD)]
    counter: Count
    time: Count = 0
    lifetime: Count = 0  # from `time` to the expiry; 0 never expires


class NamingLine(Line, frozen=True):
    """A batch's first line may name processes that began before it was signed."""

    met: tuple[Nonce, ...] = ()


class _PaddedLine(Line, frozen=True, forbid_unknown_fields=False):
    """Release 0.8.0 let a Byzantine origin add fields, and histories may still have such lines."""


class Batch(NamedTuple):
    digest: bytes
    header: Header
    body: bytes


_bodies = msgspec.msgpack.Decoder(list[NamingLine])
_padded_bodies = msgspec.msgpack.Decoder(list[_PaddedLine])


@lru_cache(maxsize=256)  # Each peer lists each stream.
def stream_id(group: bytes, stream: Stream) -> bytes:
    return sha256(pack((group, astuple(stream)[:-1]))).digest()[:STREAM_ID_BYTES]


def order_of(group: bytes, stream: Stream) -> Order:
    return Order(stream.epoch, stream.rank, stream_id(group, stream))


def sign_stream(key: Signer, group: bytes, stream: Stream) -> Stream:
    return replace(stream, signature=key.sign(STREAM, stream_id(group, stream)))


@lru_cache(maxsize=256)  # Each voter sends the header.
def digest_of(header: Header) -> bytes:
    """The stream's id covers the group's, so a batch is worth nothing in another group."""
    return sha256(pack(astuple(header)[:-1])).digest()


def make_batch(
    key: Signer,
    stream: bytes,
    urgent: bool,
    slot: int,
    lines: Sequence[Line],
    asks: bool = False,
    after: Place | None = None,
    after_own: Place | None = None,
) -> Batch:
    body = pack(lines)
    counters = lines[0].counter, lines[-1].counter
    header = Header(
        stream, urgent, slot, sha256(body).digest(), len(body), len(lines), *counters, asks, after, after_own
    )
    digest = digest_of(header)
    return Batch(digest, replace(header, signature=key.sign(BATCH, digest)), body)


def read_body(body: bytes) -> Sequence[Line]:
    """Of a batch that has been vouched for. Padding may be nested as deeply as an empty stack allows."""
    try:
        return _bodies.decode(body)
    except msgspec.ValidationError:
        sys.setrecursionlimit(2 * (limit := sys.getrecursionlimit()))
        try:
            return _padded_bodies.decode(body)
        finally:
            sys.setrecursionlimit(limit)


def check_body(header: Header, body: bytes, origin: Entry) -> None:
    """The verdict depends on the bytes alone. No field is skipped, which would take room on the stack."""
    if len(body) != header.size or sha256(body).digest() != header.body:
        raise Malformed("a body that is not its header's")
    try:
        lines = _bodies.decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError):
        raise BadLines("a batch whose lines cannot be read") from None
    if len(lines) != header.lines or (lines[0].counter, lines[-1].counter) != (header.first, header.last):
        raise BadLines("a batch with other lines than its header says")
    if any(line.counter >= following.counter for line, following in pairwise(lines)):
        raise BadLines("a batch whose counters do not rise")
    if sum(len(line.met) for line in lines) > _MOST_NAMED:
        raise BadLines("a batch that names too many processes")
    if origin.prefixes is not None and not all(origin.may_send(line.payload) for line in lines):
        raise BadLines(f"a payload that {origin.name} may not send")


def weight_of(header: Header) -> int:
    return max(header.size, LEAST_WEIGHT)


def line_id(digest: bytes, index: int) -> str:
    return f"{digest.hex()}{index:03x}"


def version(order: Order, counter: int, urgent: bool = False) -> str:
    """Versions sort as strings, and above those of earlier releases, which begin with `w` at most.

    A Byzantine origin may use one counter in both lanes, whose order differs from member to member.
    """
    return f"x{order.epoch:08x}{order.rank:016x}{order.id.hex()}{2 * counter + urgent:016x}"
