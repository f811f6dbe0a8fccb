"""Rule 5 across a change of key: a lane's first delivery comes after what the name's earlier keys have left.

An earlier key may have been stolen. So a member waits only for what was handed over before it began to wait.
A new key is also the cure for a lane that is stuck, so it does not wait for an absent holder.
"""

from collections.abc import Iterator

from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.handover import Handovers
from rbfoundry.controller.machine.holdings import is_believed
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.outbox import Peer
from rbfoundry.controller.machine.wire import NOWHERE, Ref

_LOOKS = 8  # in the time of one retry


def await_earlier_keys(context: Context, chains: Chains, handovers: Handovers, lane: Lane) -> Iterator[bool]:
    """A step of a delivery."""
    if lane.state.delivered != NOWHERE:
        return
    since = context.now
    for id in _earlier_lanes(context, lane):
        while not context.is_handed_over() or _expects_handover(context, since):
            yield _wait(context, lane)
        if earlier := context.lanes.get(id):
            for ref in _ends(context, handovers, earlier):
                yield from _await(context, chains, handovers, lane, earlier, ref)


def _expects_handover(context: Context, since: float) -> bool:
    """A quorum need not include a holder. Other peers get as long as a holder would to dial again."""
    epoch, patience = context.running, context.timing.stall + context.timing.redial
    silent = [peer for peer in epoch.peers if not (peer.link and peer.link.handed_over)]
    return not epoch.quorums.is_enough(epoch.quorums.everyone - sum(peer.bit for peer in silent)) and any(
        context.now < (since if peer.link else min(since, peer.away_since)) + patience
        for peer in silent
        if peer.link or peer.handed_over_in != epoch.id  # what it named is kept until it returns
    )


class Legacy:
    """What earlier keys have left on a new key's folder. Peers do not wait for it on one member's word."""

    def __init__(self, context: Context, handovers: Handovers, lane: Lane) -> None:
        self._context, self._handovers, self._lane = context, handovers, lane
        lanes = () if lane.state.highest else map(context.lanes.get, _earlier_lanes(context, lane))
        self._heads = [(each, each.state.highest) for each in lanes if each and each.state.highest]

    def advance(self) -> None:
        self._heads = [head for head in self._heads if self._handovers.is_spreading(*head)]

    def holds_up(self) -> bool:
        """The lane's first batch waits until a quorum has it all. This member can serve it."""
        return bool(self._heads) and _wait(self._context, self._lane)


def _earlier_lanes(context: Context, lane: Lane) -> list[int]:
    keys = enumerate(context.numbered[: lane.id >> 1])
    return [2 * number + lane.urgent for number, key in keys if context.chain.name_of(key) == lane.name]


def _await(
    context: Context, chains: Chains, handovers: Handovers, lane: Lane, earlier: Lane, ref: Ref
) -> Iterator[bool]:
    """A holder is absent only if a quorum is in reach without it, and it has had the time to dial again."""
    timing, due = context.timing, context.now
    while not chains.has_passed(earlier, ref):
        if not context.is_handed_over() or (handovers.is_coming(earlier, ref) and not earlier.awaited):
            due = context.now + timing.stall + timing.redial
        elif context.now >= due:
            return
        yield _wait(context, lane)


def _wait(context: Context, lane: Lane) -> bool:
    lane.wake(context.now + context.timing.retry / _LOOKS)
    return True


def _ends(context: Context, handovers: Handovers, lane: Lane) -> list[Ref]:
    """The highest batch that this member vouches for, and the highest that an honest set has reached."""
    ends, sources = handovers.highest(lane), set[Peer]()
    named = handovers.named.get(lane, {})
    for ref in sorted(named, reverse=True):
        sources.update(named[ref].want.sources)
        if is_believed(context, sources):
            return [*ends, ref]
    return ends
