"""What a batch is: its lines, its hash, its signature, and the ids and versions that follow from them.

Pure functions that know no state. Tests and live runs build their batches with them too.
"""

from collections.abc import Sequence
from hashlib import sha256
from typing import Annotated, NamedTuple, Protocol

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from rbfoundry.controller.certificate import Certificate
from rbfoundry.controller.config import MAX_PAYLOAD
from rbfoundry.controller.machine.wire import (
    Count,
    EpochId,
    Header,
    Inline,
    Joins,
    Malformed,
    Parents,
    Ref,
    Vote,
    pack,
)

LEAST_WEIGHT = 512  # a batch counts as at least this many bytes
MAX_LINES = 4096  # in one batch
FORMER_BYTES = 24
FIRST_RUN = 1 << 32  # above the number of any certificate

# The purposes for which a member signs.
BATCH, READY, FOLDER, CLAIM = b"batch", b"ready", b"folder", b"claim"


class Signer(Protocol):
    """A member's key. `Keys` is one."""

    @property
    def public(self) -> bytes: ...

    def sign(self, purpose: bytes, data: bytes) -> bytes: ...

    def derive(self, purpose: bytes) -> bytes: ...


class Line(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One broadcast. Times are in microseconds."""

    payload: Annotated[bytes, Meta(max_length=MAX_PAYLOAD)]
    time: Count  # orders versions, so it rises within a run even if the origin's clock goes back
    ahead: Count = 0  # by how much `time` is ahead of the origin's clock
    lifetime: Count = 0  # from that clock's reading to the expiry; 0 never expires


class FullLine(Line, frozen=True, array_like=True, gc=False):
    """As every line is read. Only one that is sent again after an upgrade is written so."""

    former: Annotated[bytes, Meta(max_length=FORMER_BYTES)] = b""  # how its id began before the upgrade


_bodies = msgspec.msgpack.Decoder(Annotated[list[FullLine], Meta(min_length=1, max_length=MAX_LINES)])


def read_body(body: bytes) -> list[FullLine]:
    try:
        lines: list[FullLine] = _bodies.decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        raise Malformed("a batch whose lines cannot be read") from None
    return lines


def weight_of(body: bytes) -> int:
    return max(len(body), LEAST_WEIGHT)


def ref_of(group: bytes, header: Header) -> Ref:
    h = header
    fields = group, h.lane, h.certificate, h.round, h.slot, h.parent, h.body, h.lines, h.size, h.asks
    signed = pack((*fields, h.run, h.informed, *h.joins) if h.run or h.informed or h.joins else fields)
    return Ref(h.certificate, h.round, h.slot, sha256(signed).digest())


def is_placed_well(header: Header) -> bool:
    """Slots count up from 0 in each epoch, and slot 0 continues an earlier epoch or begins the lane."""
    epoch, parent = (header.certificate, header.round), header.parent
    if header.joins and not all((1, 0) <= join.ref.epoch < epoch for join in header.joins):
        return False
    if header.slot:
        return parent is not None and parent.place == (*epoch, header.slot - 1)
    return parent is None or parent.epoch < epoch


class Signed(NamedTuple):
    ref: Ref
    header: Header
    body: bytes


def sign_header(key: Signer, group: bytes, header: Header) -> tuple[Ref, Header]:
    ref = ref_of(group, header)
    return ref, replace(header, signature=key.sign(BATCH, ref.hash))


def make_batch(
    key: Signer,
    group: bytes,
    lane: int,
    epoch: EpochId,
    parent: Header | None,
    lines: Sequence[Line],
    asks: bool = False,
    run: int = 0,
    informed: bool = False,
    joins: Joins = (),
) -> Signed:
    """The batch that follows `parent` in `epoch`."""
    body = pack(lines)
    before = ref_of(group, parent) if parent else None
    slot = before.slot + 1 if before and before.epoch == epoch else 0
    count = len(lines) + (parent.lines if parent else 0)
    size = weight_of(body) + (parent.size if parent else 0)
    digest = sha256(body).digest()
    header = Header(lane, *epoch, slot, before, digest, count, size, asks, b"", run, informed, joins)
    return Signed(*sign_header(key, group, header), body)


def inline(header: Header, body: bytes) -> Inline:
    parent = header.parent.hash if header.slot and header.parent else header.parent
    before = Parents(header.parent, header.joins) if header.joins else parent
    return Inline(
        before, header.lines, header.size, header.asks, header.signature, body, header.run, header.informed
    )


def expand(vote: Vote, batch: Inline, epoch: EpochId) -> Header:
    """The header that `inline` was given."""
    parent = batch.parent
    joins: Joins = ()
    if isinstance(parent, Parents):
        joins, parent = parent.joins, parent.parent
    elif isinstance(parent, bytes):
        if not vote.slot:
            raise Malformed("a batch whose parent has no place")
        parent = Ref(*epoch, vote.slot - 1, parent)
    digest = sha256(batch.body).digest()
    b, place = batch, (*epoch, vote.slot)
    return Header(
        vote.lane, *place, parent, digest, b.lines, b.size, b.asks, b.signature, b.run, b.informed, joins
    )


def ready_text(certificate: Certificate, round: int, bundle: bytes) -> bytes:
    """What a member signs, for the purpose `READY`, to agree to an epoch."""
    return pack((certificate.digest, round, bundle))


def claim_text(group: bytes, number: int, nonce: bytes, settled: int, sound: list[int]) -> bytes:
    """What a member signs for the purpose `CLAIM`."""
    return pack((group, number, nonce, settled, sound))


def line_id(ref: Ref, index: int) -> str:
    return f"{ref.hash.hex()}{index:03x}"


def era(header: Header) -> int:
    """What orders one key's versions before their times do."""
    return header.run or header.certificate


def version(joined: int, header: Header, time: int, id: str) -> str:
    """`joined` is the first certificate that lists the origin's key, so a new key outranks the last.

    Each release's versions sort above those before it: 0.6.0's begin with v, and earlier ones are hex digits.
    """
    start = f"w{joined:08x}{header.run:016x}" if header.run else f"v{header.certificate:08x}"
    return f"{start}{time:016x}{id}"
