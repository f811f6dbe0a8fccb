"""Keeps the liar of a pair from speaking for its partner.

One correct member has nobody to agree with, so a pair runs as `crash:1` under any model. A liar may then say
what it likes of its own name. What it says of the other name must rest on that name's signature.
"""

from msgspec.structs import replace

from rbfoundry.controller.streams.batches import TIP_BYTES, digest_of
from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.peers import Peer
from rbfoundry.controller.streams.state import Lane, Row
from rbfoundry.controller.streams.wire import NOWHERE, Counts, Header, Malformed, Place


def note_signed(context: Context, row: Row, header: Header) -> None:
    """The latest header of a row outlives its batch, since it proves that the slots up to it exist."""
    is_needed = context.epochs[row.stream.epoch].partner_may_lie
    if is_needed and (row.at.proof is None or row.at.proof.slot < header.slot):
        row.at.proof = header


def proven(context: Context, peer: Peer, row: Row, counts: Counts) -> Counts:
    """What may be believed of a peer's counts."""
    if isinstance(header := counts.tip, Header):
        if (header.stream, header.urgent) != (row.stream.id, row.urgent):
            raise Malformed("a count with the proof of another stream")
        digest = digest_of(header)
        counts = replace(counts, tip=digest[:TIP_BYTES] if header.slot + 1 == counts.count else b"")
        if header != row.at.proof and not _is_retired(context, peer, row):
            context.check_header(row, digest, header)
            note_signed(context, row, header)
    if not context.entered.partner_may_lie or row.stream.epoch > context.entered.number:
        return counts
    most = max(row.at.count, row.at.proof.slot + 1 if row.at.proof else 0)
    count, stable, low = (min(each, most) for each in (counts.count, counts.stable, counts.low))
    return replace(
        counts, count=count, stable=stable, low=low, tip=counts.tip if count == counts.count else b""
    )


def _is_retired(context: Context, peer: Peer, row: Row) -> bool:
    """Whether the key may be a thief's by now, and this folder has had all that it signed in its time.

    Another folder of its name may since have handed the partner more.
    """
    stream, folder = row.stream, context.folder
    is_former = stream.name != peer.name and stream.origin.key != context.me.key
    return (
        is_former
        and stream.epoch < min(folder.closed, folder.settled[0])
        and folder.rival[:2] < folder.settled
    )


def lost_until(lane: Lane) -> Place:
    """The end of the batches that the partner has proven and this folder lacks.

    Only a lost folder can leave such a gap in its own name, so a mark up to there takes nothing away.
    """
    ends = (row.place(said.count) for row in lane.rows.values() for said in row.said.values())
    return max((end for end in ends if end.slot > lane.rows[end.order].at.held), default=NOWHERE)
