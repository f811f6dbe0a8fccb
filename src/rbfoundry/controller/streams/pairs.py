"""Keeps the liar of a pair from speaking for its partner.

One correct member has nobody to agree with, so a pair runs as `crash:1` under any model. A liar may then say
what it likes of its own name. What it says of the other name must rest on that name's signature.

A replaced key's signature proves nothing, since it has no date. So a member catches up with such a key once,
until its partner says that it has all, and then *retires* the key: it takes no more of its batches. It does
that before it signs `drained`, so only a folder that has been lost since can meet the closing unprepared.
"""

from msgspec.structs import replace

from rbfoundry.controller.streams.batches import MARK, TIP_BYTES, digest_of, mark_digest, sign_mark
from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.peers import Link
from rbfoundry.controller.streams.state import Lane, Row, StreamState
from rbfoundry.controller.streams.wire import (
    NOWHERE,
    AskToRetire,
    Counts,
    Header,
    Malformed,
    Mark,
    MayRetire,
    Place,
    SignedMark,
)


def note_signed(context: Context, row: Row, header: Header) -> None:
    """The latest header of a row outlives its batch, since it proves that the slots up to it exist."""
    is_needed = context.epochs[row.stream.epoch].partner_may_lie
    if is_needed and (row.at.proof is None or row.at.proof.slot < header.slot):
        row.at.proof = header


def proven(context: Context, row: Row, counts: Counts) -> Counts:
    """What may be believed of a peer's counts."""
    if isinstance(header := counts.tip, Header):
        if (header.stream, header.urgent) != (row.stream.id, row.urgent):
            raise Malformed("a count with the proof of another stream")
        digest = digest_of(header)
        counts = replace(counts, tip=digest[:TIP_BYTES] if header.slot + 1 == counts.count else b"")
        if header != row.at.proof and not is_retired(context, row.lane, row.stream.epoch):
            context.check_header(row, digest, header)
            note_signed(context, row, header)
    if not context.entered.partner_may_lie or row.stream.epoch > context.entered.number:
        return counts
    most = max(row.at.count, row.at.proof.slot + 1 if row.at.proof else 0)
    most = row.at.held if is_retired(context, row.lane, row.stream.epoch) else most
    count, stable, low = (min(each, most) for each in (counts.count, counts.stable, counts.low))
    return replace(
        counts, count=count, stable=stable, low=low, tip=counts.tip if count == counts.count else b""
    )


def take_mark(context: Context, lane: Lane, mark: SignedMark) -> None:
    """Only its origin knows that a share has followed a batch which the other member never got."""
    is_by_origin = context.chain.name_of(mark.key) == lane.name
    digest = mark_digest(context.group, mark.urgent, mark.place)
    if not (is_by_origin and context.world.verify(mark.key, MARK, digest, mark.signature)):
        raise Malformed("a mark that its origin has not signed")
    last = context.chain.last_with(mark.key).number
    is_in_force = mark.place.order.epoch <= last and not is_retired(context, lane, last)
    if is_in_force and mark != lane.signed_mark and mark.place >= signed_until(lane):
        lane.signed_mark = mark
        context.save_mark(lane)


def signed_until(lane: Lane) -> Place:
    return lane.signed_mark.place if lane.signed_mark else NOWHERE


def told_mark(context: Context, lane: Lane) -> Mark:
    """A member signs its own marks anew, since the key that first did may have been retired."""
    if context.entered.partner_may_lie and lane.name == context.me.name:
        return sign_mark(context.keys, context.group, lane.name, lane.urgent, lane.mark)
    if lane.signed_mark and lane.signed_mark.place == lane.mark:
        return lane.signed_mark
    return Mark(lane.name, lane.urgent, lane.mark)


def is_partners(context: Context, lane: Lane) -> bool:
    """Whether the lane is that of a partner which may lie."""
    return context.entered.partner_may_lie and lane.name != context.me.name


# Retiring keys.


def _retired_by(context: Context) -> int:
    """No stream is from before the first certificate, or from before an upgrade."""
    upgrade = next((each for each in context.chain if each.archive), context.chain.first)
    return max(context.folder.retired, upgrade.number)


def _joined(context: Context, name: str, epoch: int) -> int:
    """The first epoch of the key that the name has in this one."""
    members = context.epochs[epoch].certificate.members
    return max((context.chain.first_with(one.key).number for one in members if one.name == name), default=0)


def is_retired(context: Context, lane: Lane, epoch: int) -> bool:
    return context.entered.partner_may_lie and epoch < _joined(context, lane.name, _retired_by(context))


def is_replaced(context: Context, row: Row) -> bool:
    """Whether the partner itself sees to it that it has the row, before it signs `drained`."""
    now = context.entered
    return now.partner_may_lie and row.stream.origin.key not in now.certificate.index


def must_retire(context: Context) -> int:
    """The last epoch that has replaced a key, if the member has yet to retire that key, and else 0."""
    if not context.entered.partner_may_lie:
        return 0
    until = max(context.chain.first_with(key).number for key in context.entered.certificate.keys)
    return until if until > _retired_by(context) else 0


def ask_and_answer(context: Context) -> None:
    if not context.entered.partner_may_lie:
        return
    for link in context.links:
        if link.peer.is_seated and link.peer.answered:
            if link.asked_until < (until := must_retire(context)):
                link.asked_until = until
                link.say(AskToRetire(_retired_by(context), until))
            if (question := link.question) and _has_handed_over(context, link, question):
                link.question = None
                link.say(MayRetire(question.until))


def _has_handed_over(context: Context, link: Link, question: AskToRetire) -> bool:
    if not context.chain.first.number <= question.since < question.until <= context.entered.number:
        return False
    for name, lanes in context.lanes.items():
        epochs = range(_joined(context, name, question.since), _joined(context, name, question.until))
        rows = (row for lane in lanes for order, row in lane.rows.items() if order.epoch in epochs)
        if epochs and any(row.count_of(link.peer) < row.at.held for row in rows):
            return False
    return True


def retire(context: Context, link: Link, until: int) -> None:
    """What the partner has claimed beyond this member's batches is void from now on."""
    if context.folder.retired < until <= link.asked_until:
        context.folder.retired = until
        for row in (row for stream in context.streams.values() for row in stream.rows):
            row.said = {peer: proven(context, row, said) for peer, said in row.said.items()}
        context.recount_all()


def shows_a_fault(context: Context, stream: StreamState) -> bool:
    """Whether another folder has run under the present key, and may have given the partner older batches."""
    is_news = (
        not stream.mine and stream.epoch >= context.folder.closed and stream.order > context.folder.rival
    )
    return is_news and stream.origin.key == context.me.key
