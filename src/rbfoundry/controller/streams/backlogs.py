"""What an origin has signed and others have yet to pass. It signs no more while that fills its room.

It waits for a quorum. Where no peer can be Byzantine, it also waits for each peer that makes progress, so
that none falls further behind than the origin's history is sure to reach. That holds wherever the peer
stands, and through new streams and connections. A peer that has been away is kept from falling back further.

Those weights are estimates, and a start forgets them. So the origin also deletes nothing that such a peer
lacks, and signs no more while that keeps its history over the limit.
"""

import math
from bisect import bisect_right
from collections import deque
from dataclasses import dataclass

from rbfoundry.controller.streams.batches import weight_of
from rbfoundry.controller.streams.bodies.skipping import SLOWEST_PEER
from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.history import History
from rbfoundry.controller.streams.peers import Peer
from rbfoundry.controller.streams.state import Row
from rbfoundry.controller.streams.wire import MAX_COUNT

_STEPS = 16  # in the room, by which a peer's lag is measured
_HEADROOM = 8  # this part of the room is left free for each peer that comes into step


class _Unstable:
    """The batches of the running stream that a quorum has yet to pass."""

    def __init__(self) -> None:
        self.base = self.lines = self.weight = 0
        self._batches: deque[tuple[int, int]] = deque()  # the lines and the weight of each, from `base` on

    def add(self, lines: int, weight: int) -> None:
        self._batches.append((lines, weight))
        self.lines, self.weight = self.lines + lines, self.weight + weight

    def pass_to(self, count: int) -> None:
        while self._batches and self.base < count:
            lines, weight = self._batches.popleft()
            self.base, self.lines, self.weight = self.base + 1, self.lines - lines, self.weight - weight


@dataclass(slots=True)
class _Follower:
    counts: list[int] | None = None  # in the rows of which it lacks something
    moves_by: float = -math.inf  # unless it has stalled
    returns_by: float = -math.inf  # if its connection has only been reset
    passed: int = 0  # the origin's `_signed`, less the weight that this peer lacks
    excused: int = 0  # how much of its lag came about while the origin did not wait for it
    is_known: bool = False  # whether it has been in step with this process


class Backlogs:
    """Those of one lane."""

    def __init__(self, context: Context, history: History, room: int) -> None:
        self._context, self._history, self._room = context, history, room
        self._followers: dict[Peer, _Follower] = {}
        self._signed = 0  # the weight of all that this process has signed
        self._allowed = 0  # how much of that is no backlog for the slowest peer in step
        self._started_at = context.now
        self.begin()

    @property
    def is_starting(self) -> bool:
        """Whether any peer may yet turn out to be making progress."""
        return self._context.now < self._started_at + self._context.timing.stall

    def lacked_from(self, row: Row) -> int:
        """The row's first slot that some peer still needs."""
        context, epoch = self._context, self._context.entered
        peers = (peer for peer in epoch.bits if peer is not context.me and not epoch.has_liars)
        awaited = (peer for peer in peers if self.is_starting or self._is_in_step(peer))
        return min((row.count_of(peer) for peer in awaited), default=MAX_COUNT)

    def begin(self) -> None:
        """The running stream has changed."""
        self.unstable = _Unstable()
        self._slots = 0
        self._steps = [(0, self._signed)]  # some of its slots, each with the weight before it
        self._earlier: list[Row] = []  # the lane's other rows of which some peer lacks something
        self._surveyed_at = -math.inf

    @property
    def weight(self) -> int:
        """Of the backlog that holds up new batches."""
        return max(self.unstable.weight, self._signed - self._allowed)

    def add(self, lines: int, weight: int) -> None:
        self.unstable.add(lines, weight)
        if self._slots and _STEPS * (self._signed + weight - self._steps[-1][1]) > self._room:
            self._steps.append((self._slots, self._signed))
        self._slots, self._signed = self._slots + 1, self._signed + weight

    def advance(self, row: Row) -> None:
        self._survey(row)
        awaits_holders = row.at.judged < row.at.stable and self._expects_holders(row)
        self.unstable.pass_to(row.at.judged if awaits_holders else row.at.stable)

    def _expects_holders(self, row: Row) -> bool:
        """New starts make a slot stable, but confirm nothing. No batch should grow old meanwhile."""
        context, epoch = self._context, self._context.entered
        peers = (peer for peer in epoch.bits if peer.link and self._is_in_step(peer))
        admitted = [context.me, *(peer for peer in peers if peer.standing and peer.standing.is_admitted)]
        return row.stream.ranked and not epoch.has_liars and epoch.is_lasting(epoch.mask(admitted))

    def _survey(self, row: Row) -> None:
        context, epoch = self._context, self._context.entered
        del self._steps[: self._step_of(row.at.low)]
        if epoch.has_liars and not epoch.has_brief_quorums:
            self._allowed = self._signed + context.share
            return
        peers = [peer for peer in epoch.bits if peer is not context.me]
        has_come = any(peer.link and peer.answered and not self._is_measured(peer) for peer in peers)
        if has_come or context.now >= self._surveyed_at + context.timing.retry:
            self._surveyed_at, others = (
                context.now,
                (each for each in row.lane.rows.values() if each is not row),
            )
            connected = [peer for peer in peers if peer.link]
            self._earlier = [each for each in others if any(_lacks(each, peer) for peer in connected)]
        elif self._signed <= self._allowed and all(self._is_in_step(peer) for peer in peers if peer.link):
            return
        # Where the origin is a quorum alone, its peers must also confirm a batch before it grows old.
        slack = 0 if epoch.has_brief_quorums else self._history.room // (4 * len(epoch.seats))
        self._allowed = min((self._follow(row, peer, slack) for peer in peers), default=self._signed)

    def _is_measured(self, peer: Peer) -> bool:
        return peer in self._followers and self._followers[peer].counts is not None

    def _is_in_step(self, peer: Peer) -> bool:
        return peer in self._followers and self._context.now < self._followers[peer].moves_by

    def _follow(self, row: Row, peer: Peer, slack: int) -> int:
        """How much the origin may have signed before this peer's lag counts as a backlog."""
        context, follower = self._context, self._followers.setdefault(peer, _Follower())
        was_in_step = self._is_in_step(peer)
        if peer.link and peer.answered:
            if context.now >= follower.returns_by:  # It has been away, and had no chance to move.
                follower.counts = None
            self._measure(row, peer, follower)
        elif follower.returns_by == math.inf:
            follower.returns_by = context.now + (context.timing.lag if row.urgent else context.timing.stall)
        if context.now >= (until := min(follower.moves_by, follower.returns_by)):
            follower.moves_by = -math.inf
            return self._signed + slack
        excess = self._signed - follower.passed - slack
        if not was_in_step:
            is_back = row.urgent or follower.is_known  # Or else each start would add a batch to its lag.
            follower.is_known = True
            follower.excused = excess - self._room + (self._room // _HEADROOM if is_back else 0)
        follower.excused = max(0, min(follower.excused, excess))
        if excess > follower.excused:
            context.wake(until)
        return follower.passed + slack + follower.excused

    def _measure(self, row: Row, peer: Peer, follower: _Follower) -> None:
        """The batches of an earlier row are taken to be of equal weight."""
        context, lag = self._context, 0
        lacking = [each for each in (*self._earlier, row) if _lacks(each, peer)]
        for each in lacking:
            at, count = each.at, _next_slot(each, peer)
            if each is row:
                lag += self._signed - self._steps[self._step_of(count)][1]
            else:
                lag += at.kept * (at.held - count) // (at.held - at.low)
        counts = [each.count_of(peer) for each in lacking]
        # All lanes and origins share the peer's link, so bytes of any body that it lacks are progress.
        if peer.standing and peer.standing.is_full:
            follower.moves_by = -math.inf
        elif counts != follower.counts or not lacking or (peer.standing and peer.standing.is_fetching):
            weights = (weight_of(self._history.held(each, _next_slot(each, peer)).header) for each in lacking)
            weight = max(weights, default=0)
            follower.moves_by = context.now + context.timing.overdue + weight / SLOWEST_PEER
        follower.counts, follower.passed, follower.returns_by = counts, self._signed - lag, math.inf

    def _step_of(self, slot: int) -> int:
        return max(bisect_right(self._steps, (slot, math.inf)) - 1, 0)


def _next_slot(row: Row, peer: Peer) -> int:
    return max(row.count_of(peer), row.at.low)


def _lacks(row: Row, peer: Peer) -> bool:
    return _next_slot(row, peer) < row.at.held
