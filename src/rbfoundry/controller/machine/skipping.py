"""Rule 5's one test of whether a member may stop asking for a batch, and skip it. No time enters into it.

A member first *concedes* the batch's place, on evidence that the batch is gone. It skips once a quorum has
conceded or passed that place. The correct ones among them are then evidence for everyone else, so liars
cannot let one member go on and leave another waiting.
"""

from collections.abc import Collection

from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.outbox import Peer
from rbfoundry.controller.machine.quorums import Quorums
from rbfoundry.controller.machine.wire import Answer, Ref


def denial(chains: Chains, lane: Lane, ref: Ref) -> Answer:
    """What a member says of a batch that it cannot serve."""
    is_gone = (
        chains.has_passed(lane, ref)
        or chains.marks.may_have_forgotten(lane, ref)
        or ref.place <= lane.state.conceded
        or (lane.is_old(ref) and ref.place <= lane.state.delivered)
    )
    return Answer.GONE if is_gone else Answer.LACKS


def is_outpaced(context: Context, lane: Lane) -> bool:
    """What waits behind a gap cannot be pruned, so it must not grow without end."""
    return lane.piled_bytes > max(2 * context.share, context.limits.history_bytes // 4)


def has_evidence(context: Context, lane: Lane, ref: Ref, denials: dict[Peer, Answer]) -> bool:
    """Whether an honest set is past the batch, or so many lack it that no quorum can have held it."""
    return context.running.quorums.is_honest(_past(denials)) or not possible_holders(
        context, lane, ref, denials
    )


def concede(context: Context, lane: Lane, ref: Ref, denials: dict[Peer, Answer]) -> bool:
    """For a member that has evidence. Returns whether it may skip the batch."""
    if ref.place > lane.state.conceded:
        lane.state.conceded = ref.place
        lane.changed()
    return context.running.quorums.is_quorum(context.running.bit | _past(denials))


def possible_holders(context: Context, lane: Lane, ref: Ref, lacking: Collection[Peer]) -> set[Peer]:
    """The peers that have not answered, under each open certificate whose quorums may have had the batch."""
    running, holders = context.running.certificate, set()
    for certificate in context.chain.after(max(ref.certificate, running.closed_before) - 1):
        if certificate.number > running.number:
            break
        peers = (context.peers[key] for key in certificate.keys if key in context.peers)
        silent = [peer for peer in peers if peer.bit and peer not in lacking]
        quorums = Quorums(certificate)
        if not quorums.is_enough(quorums.everyone - sum(1 << certificate.index[peer.key] for peer in silent)):
            holders.update(silent)
    return holders


def _past(denials: dict[Peer, Answer]) -> int:
    return sum(peer.bit for peer, answer in denials.items() if answer is Answer.GONE)
