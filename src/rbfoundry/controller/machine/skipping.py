"""Rule 5's one test of whether a member may stop asking for a batch, and skip it. No time enters into it.

A member first *concedes* the batch's place, on evidence that the batch is gone. It skips once a quorum has
conceded or passed that place. The correct ones among them are then evidence for everyone else, so liars
cannot let one member go on and leave another waiting.
"""

from rbfoundry.controller.certificate import Certificate
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.holdings import is_believed
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.outbox import Peer
from rbfoundry.controller.machine.wire import MAX_BODY_BYTES, Answer, Ref
from rbfoundry.controller.quorums import Quorums


def denial(context: Context, chains: Chains, lane: Lane, ref: Ref) -> Answer:
    """What a member says of a batch that it cannot serve."""
    is_gone = (
        chains.has_passed(lane, ref)
        or chains.marks.may_have_forgotten(lane, ref)
        or ref.place <= lane.state.conceded
        or (lane.is_old(ref) and ref.place <= lane.state.delivered)
    )
    if is_gone:
        return Answer.GONE
    return Answer.AWAITS if may_bequeath(context, lane, ref, {}) else Answer.LACKS


def is_outpaced(context: Context, lane: Lane) -> bool:
    """What waits behind a gap cannot be pruned, so it must not grow without end."""
    return lane.piled_bytes > max(2 * context.share, context.limits.history_bytes // 4)


def has_evidence(context: Context, lane: Lane, ref: Ref, size: int, denials: dict[Peer, Answer]) -> bool:
    """Whether the origin or an honest set is past the batch, or no quorum that may have had it still can.

    One member is enough if this one could have pruned it too. Its running total is at most `size`.
    """
    denials = denials | dict.fromkeys(_caught(context), Answer.LACKS)
    past, running = _past(denials), context.running
    by_origin = any(peer.key == lane.key and answer is Answer.GONE for peer, answer in denials.items())
    if (
        by_origin
        or ref.place == lane.state.conceded
        or running.quorums.is_honest(sum(peer.bit for peer in past + _caught(context)))
        or (past and _is_beyond_history(context, lane, size))
    ):
        return True
    gone = [peer for peer, answer in denials.items() if answer is Answer.GONE]  # with the removed members
    if is_believed(context, gone) and (
        denials.keys() >= {*may_bequeath(context, lane, ref, denials)}
        or _is_beyond_history(context, lane, size)
    ):
        return True
    first = max(ref.certificate, running.certificate.closed_before)
    passed = (each for each in context.chain.after(first - 1) if each.number <= running.id[0])
    return all(_is_gone_from(context, lane, ref, certificate, denials) for certificate in passed)


def concede(context: Context, lane: Lane, ref: Ref, denials: dict[Peer, Answer]) -> bool:
    """For a member that has evidence. Returns whether it may skip the batch."""
    if ref.place > lane.state.conceded:
        lane.state.conceded = ref.place
        lane.changed()
    return context.running.quorums.is_quorum(context.running.bit | sum(peer.bit for peer in _past(denials)))


def may_bequeath(context: Context, lane: Lane, ref: Ref, denials: dict[Peer, Answer]) -> list[Peer]:
    """The removed members that there is reason to wait for. The others may have stopped long ago."""
    if _past(denials):  # they may then have handed it over, and stopped
        return []
    former = (context.peers[key] for key in context.former())
    removed = [peer for peer in former if not (peer.is_taken or peer.liar)]
    likely = [
        peer
        for peer in removed
        if any(id == lane.id and head >= ref for id, head in peer.bequest)
        or (peer.key == lane.key and not peer.bequest)
    ]
    return likely or (removed if Answer.AWAITS in denials.values() else [])


def _caught(context: Context) -> list[Peer]:
    """The members that have sent what no correct one can, if the model allows them to lie."""
    running = context.running
    caught = [peer for peer in running.peers if peer.liar and not (peer.link and peer.link.has_rival)]
    return [] if running.quorums.is_honest(sum(peer.bit for peer in caught)) else caught


def _is_beyond_history(context: Context, lane: Lane, size: int) -> bool:
    """Whether rule 6 could drop a batch at that total: the history is full, and its key over its part."""
    state, other = lane.state, context.lanes.get(lane.id ^ 1)
    since = max(context.share, state.highest_header.size - size if state.highest_header else 0)
    beside = state.fork_bytes + (other.state.kept_bytes if other else 0)
    its, room = min(size, MAX_BODY_BYTES) + since + beside, context.limits.history_bytes
    rest = [each for each in context.lanes.values() if each.key != lane.key and each.state.kept_bytes]
    is_full = its + sum(each.state.kept_bytes for each in rest) > room
    return is_full and its > room // (1 + len({each.key for each in rest}))


def _is_gone_from(
    context: Context, lane: Lane, ref: Ref, certificate: Certificate, denials: dict[Peer, Answer]
) -> bool:
    quorums, index = Quorums(certificate), certificate.index
    bits = {peer: 1 << index[key] for key, peer in context.peers.items() if key in index}
    past = _past(denials)
    leaving = may_bequeath(context, lane, ref, denials)
    silent = sum(bit for peer, bit in bits.items() if (peer.bit or peer in leaving) and peer not in denials)
    return quorums.is_honest(sum(bits.get(peer, 0) for peer in past)) or quorums.is_enough(
        quorums.everyone & ~silent
    )


def _past(denials: dict[Peer, Answer]) -> list[Peer]:
    """A removed key may have been stolen."""
    return [peer for peer, answer in denials.items() if answer is Answer.GONE and peer.bit]
