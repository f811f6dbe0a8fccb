"""Shows that a command is new to a member, although it was signed before that member's start.

No folder can tell whether a lost run has handed a batch over. But a batch reaches a process only over a
connection. So each peer tells a new process how far its rows had got when any of its connections last ended,
and to whom it is connected now. If the origin has testified, and so has everyone to whom a witness is
connected, then no later slot has left that circle, and no earlier process can have had it. A Byzantine member
may pass a batch on in secret, so there the circle must be the whole group.
"""

import math

from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.peers import Link, Peer
from rbfoundry.controller.streams.reading.meetings import Meetings
from rbfoundry.controller.streams.state import Row
from rbfoundry.controller.streams.votes.voting import Voting
from rbfoundry.controller.streams.wire import MAX_COUNT, MAX_LISTED, Standing, Unshared


class Testimony:
    def __init__(self, context: Context, meetings: Meetings, voting: Voting) -> None:
        self._context, self._meetings, self._voting = context, meetings, voting
        self._shared: dict[Row, int] = {}  # the slots that may have reached a process that is gone
        self._ended: dict[Peer, tuple[bytes, dict[Row, int]]] = {}  # the same for one that may come back
        self._idle: dict[Peer, dict[Row, int]] = {}  # the rows with no open slot when its connection began
        self._given: dict[Peer, tuple[bytes, Unshared]] = {}  # each with its witness's process
        self._waiting: dict[Row, None] = {}
        self._patient_until = math.inf

    # As a witness.

    def on_connect(self, peer: Peer) -> None:
        self._idle[peer] = {row: row.at.held for row in self._latest_rows() if not row.instances}

    def on_disconnect(self, peer: Peer) -> None:
        """A peer that has said nothing has been sent nothing of a row without open slots."""
        self._give_up_on(peer)
        idle = {} if peer.standing else self._idle[peer]
        seen = {row: self._voting.slots_seen(row) for row in self._latest_rows()}
        shared = {row: slots for row, slots in seen.items() if idle.get(row) != slots}
        self._ended[peer] = peer.standing.process if peer.standing else b"", shared

    def on_standing(self, link: Link, standing: Standing) -> None:
        """For the first of a connection."""
        context, peer = self._context, link.peer
        if standing.process and peer in self._ended and self._ended[peer][0] == standing.process:
            del self._ended[peer]
        self._give_up_on(peer)
        if standing.asks_testimony:
            others = (each.peer for each in context.links if each is not link)
            reach = [each.standing.process if each.standing else b"" for each in others]
            rows = [(row.stream.id, row.urgent, self._first_unshared(row)) for row in self._latest_rows()]
            link.say(Unshared(reach[:MAX_LISTED], rows[:MAX_LISTED] if len(reach) <= MAX_LISTED else []))

    def _latest_rows(self) -> list[Row]:
        lanes = (
            lane for name in self._context.entered.certificate.names for lane in self._context.lanes[name]
        )
        return [lane.rows[lane.highest] for lane in lanes if lane.highest in lane.rows]

    def _give_up_on(self, peer: Peer) -> None:
        if ended := self._ended.pop(peer, None):
            shared = self._shared | {
                row: max(slots, self._shared.get(row, 0)) for row, slots in ended[1].items()
            }
            self._shared = {
                row: slots for row, slots in shared.items() if row.stream.order >= row.lane.highest
            }

    def _first_unshared(self, row: Row) -> int:
        """This member's own earlier processes may have passed on whatever is not new to this one."""
        ended = (slots.get(row, 0) for _, slots in self._ended.values())
        return max(self._meetings.first_new(row), self._shared.get(row, 0), *ended)

    # As the new process.

    def on_unshared(self, peer: Peer, unshared: Unshared) -> None:
        if peer.standing:
            self._given[peer] = peer.standing.process, unshared
            self._context.dirty |= self._waiting
            self._waiting = {}

    def is_new(self, row: Row, slot: int) -> bool | None:
        """None while more witnesses may come. A process waits for them once, and only for a moment."""
        context, stream = self._context, row.stream
        if stream.name == context.me.name or stream.order < row.lane.highest:
            return False
        words = [unshared for _, unshared in self._given.values()]
        for word in words:
            firsts = (first for id, urgent, first in word.rows if (id, urgent) == (stream.id, row.urgent))
            if slot < next(firsts, MAX_COUNT):
                return False
        witnesses = {process for process, _ in self._given.values() if process}
        if words and all(witnesses.issuperset(word.reach) for word in words):
            epochs = [each for each in context.epochs.values() if each.number >= stream.epoch]
            needed = {peer for each in epochs if each.has_liars for peer in each.bits} - {context.me}
            return self._given.keys() >= {*needed, context.peers[stream.origin.key]}
        self._patient_until = min(self._patient_until, context.now + context.timing.stall)
        if context.now >= self._patient_until:
            return False
        self._waiting[row] = None
        context.mark_dirty_at(row, self._patient_until)
        return None
