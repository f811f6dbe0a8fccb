"""Rule 5 across a change of key: a lane's first delivery comes after what the name's earlier keys have left.

An earlier key may have been stolen. So a member waits only for what was handed over before it began to wait.
A new key is also the cure for a lane that is stuck, so it does not wait for a holder that may be dead.
The history from before release 0.6.0 comes before all keys.
"""

from collections.abc import Callable, Iterator

from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.handover import Handovers
from rbfoundry.controller.machine.holdings import is_believed
from rbfoundry.controller.machine.imported import Imported
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.outbox import Peer
from rbfoundry.controller.machine.wire import NOWHERE, Ref

_LOOKS = 8  # in the time of one retry


class Turns:
    def __init__(
        self,
        context: Context,
        chains: Chains,
        handovers: Handovers,
        imported: Imported,
        has_forgotten: Callable[[], bool],
    ) -> None:
        self._context, self._chains, self._handovers = context, chains, handovers
        self._imported, self._has_forgotten = imported, has_forgotten

    def await_turn(self, lane: Lane) -> Iterator[bool]:
        """The first step of each delivery."""
        while lane.state.delivered == NOWHERE:
            yield from self._imported.await_turn(lane)
            yield from await_earlier_keys(self._context, self._chains, self._handovers, lane)
            if not self._due_back(lane):
                return
            while absent := self._due_back(lane):
                lane.due_back = tuple(peer.name for peer in absent)
                lane.wake(self._context.now + self._context.timing.retry)
                yield True
            lane.due_back = ()

    def _due_back(self, lane: Lane) -> list[Peer]:
        """The absent peers, if they may hold what comes first and the model says that one will return.

        A lost folder counts as a fault. An origin that is in reach is not held up, since it may send alarms.
        """
        context, epoch = self._context, self._context.running
        absent = [peer for peer in epoch.peers if not (peer.link and peer.link.handed_over)]
        away = sum(peer.bit for peer in absent)
        is_live = self._is_own_news(lane) if lane.own else context.peers[lane.key].bit & ~away
        if is_live or not self._has_forgotten():
            return []
        if epoch.quorums.may_all_fail(away | epoch.bit) or epoch.quorums.is_lasting(
            epoch.quorums.everyone - away
        ):
            return []
        ids = _earlier_lanes(context, lane)
        is_unsure = bool(ids) and any(peer.handed_over_in != epoch.id or peer.link for peer in absent)
        lacks = any(
            not self._chains.has_passed(earlier, ref)
            for earlier in filter(None, map(context.lanes.get, ids))
            for ref in _ends(context, self._handovers, earlier)
        )
        return absent if is_unsure or lacks or self._imported.is_unfinished else []

    def _is_own_news(self, lane: Lane) -> bool:
        """Whether this folder has signed an alarm in its lane, or all of it. A new key may pass for lost."""
        ref = lane.state.highest
        while ref and (record := self._chains.record(lane, ref)) and record.signed_here:
            ref = None if lane.urgent else record.header.parent
        return ref is None


def await_earlier_keys(context: Context, chains: Chains, handovers: Handovers, lane: Lane) -> Iterator[bool]:
    since = context.now
    for id in _earlier_lanes(context, lane):
        while not context.is_handed_over() or _expects_handover(context, since):
            yield _wait(context, lane)
        if earlier := context.lanes.get(id):
            for ref in _ends(context, handovers, earlier):
                yield from _await(context, chains, handovers, lane, earlier, ref)


def _expects_handover(context: Context, since: float) -> bool:
    """A quorum need not include a holder. An honest set that is connected will hand over, however slowly.

    The others may be dead or lying, and get as long as a holder would to dial again.
    """
    epoch, patience = context.running, context.timing.stall + context.timing.redial
    silent = [peer for peer in epoch.peers if not (peer.link and peer.link.handed_over)]
    if epoch.quorums.is_enough(epoch.quorums.everyone - sum(peer.bit for peer in silent)):
        return False
    speaking = sum(peer.bit for peer in silent if peer.link and peer.link.common and not peer.liar)
    return epoch.quorums.is_honest(speaking) or any(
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
    patience = context.timing.stall + context.timing.redial
    due = context.now + patience * handovers.is_coming(earlier, ref)
    while not chains.has_passed(earlier, ref):
        if not context.is_handed_over() or (
            handovers.is_coming(earlier, ref) and _is_moving(context, earlier)
        ):
            due = context.now + patience
        elif context.now >= due:
            return
        yield _wait(context, lane)


def _is_moving(context: Context, lane: Lane) -> bool:
    """Whether it waits for nobody, or for an honest set in reach, which will serve or deny the batch."""
    present = (link.peer for link in context.links if link.peer.name in lane.awaited and not link.peer.liar)
    return not lane.awaited or context.running.quorums.is_honest(sum(peer.bit for peer in present))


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
