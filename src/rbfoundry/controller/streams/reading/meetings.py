"""Tells the log which batches were signed after some start of this folder, so that they cannot be repeats.

Each process has a random id. An origin's folder remembers the last id of each peer, and its streams name
them. For a stream that is older than the connection, the origin says how many slots it had filled.
A Byzantine origin may say too few, so what an honest set had passed when it first answered is never new.

So a batch also names the processes that its origin has newly heard of, which nobody can add to an old batch.
Each status passes on the ids that its sender has met, since the origin may have no connection to them.
"""

from rbfoundry.controller.streams.batches import NamingLine
from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.epochs import HONEST
from rbfoundry.controller.streams.history import History, log_place
from rbfoundry.controller.streams.peers import Link, Peer
from rbfoundry.controller.streams.reading.log import Log
from rbfoundry.controller.streams.state import Row, StreamState
from rbfoundry.controller.streams.wire import Running

_ID_BYTES = 8
_KEPT_STARTS = 32  # Forgetting one can only turn a `Delivery` into a `Replayed`.


class Meetings:
    def __init__(self, context: Context, history: History, log: Log) -> None:
        self._history = history
        self._context, self._log, folder = context, log, context.folder
        folder.met[context.me.name] = process = context.world.random_bytes(_ID_BYTES)
        folder.starts = dict([*folder.starts.items(), (process, log.start)][-_KEPT_STARTS:])
        self._passed: dict[Row, dict[Peer, int]] = {}  # the counts in the peers' first answers
        self._early: dict[Peer, tuple[StreamState, tuple[int, int]]] = {}

    def on_answered(self, peer: Peer, process: bytes, is_first: bool) -> None:
        context = self._context
        context.folder.met[peer.name] = process
        if is_first and context.entered.has_liars:
            for row in (row for stream in context.streams.values() for row in stream.rows):
                if row.count_of(peer) > row.at.done:
                    self._passed.setdefault(row, {})[peer] = row.count_of(peer)
                    self._log.narrow(log_place(row, self._known_slots(row)))

    def _known_slots(self, row: Row) -> int:
        return self._context.entered.reach(HONEST, self._passed.get(row, {}), 0)

    def tell(self, link: Link, stream: StreamState | None) -> None:
        """When the link or the stream begins."""
        if stream:
            link.running = Running(stream.id, (stream.rows[0].at.signed, stream.rows[1].at.signed))

    def on_running(self, peer: Peer, running: Running) -> None:
        if (stream := self._context.streams.get(running.stream)) and stream.origin.key == peer.key:
            self._early[peer] = stream, running.counts
            self.review()

    def review(self) -> None:
        """Among liars an origin's word waits for a quorum's answers, before which nothing is delivered."""
        context, now = self._context, self._context.entered
        if self._early and (not now.has_liars or now.is_quorum(now.mask(context.answered()))):
            for stream, counts in self._early.values():
                for row, count in zip(stream.rows, counts, strict=True):
                    self._log.meet(log_place(row, max(count, self._known_slots(row))))
            self._early.clear()

    @property
    def is_first(self) -> bool:
        """Whether no process of this member has run before, on the operator's word."""
        return self._log.began_at_first_start and self._log.start == 1

    def heard_of(self, stream: StreamState) -> set[bytes]:
        """The processes that this member's stream does not name."""
        standings = (peer.standing for peer in self._context.entered.bits if peer.standing)
        return {process for each in standings for process in (each.process, *each.met)} - {*stream.signed.met}

    def signed_since(self, stream: StreamState) -> int:
        """The latest start of this folder that the stream names, or 0."""
        return self._latest_of(stream.signed.met)

    def _latest_of(self, processes: tuple[bytes, ...]) -> int:
        starts = self._context.folder.starts
        return max((starts[process] for process in processes if process in starts), default=0)

    def is_new(self, row: Row, slot: int) -> bool:
        """Whether a batch whose stream does not name this start is known to have been signed after it."""
        if self.is_first:
            return True
        place, may_be_narrowed = log_place(row, slot), self._context.entered.has_liars
        meetings = (each for each in self._log.meetings(place) if each.is_proven or not may_be_narrowed)
        if any(each.signed <= slot for each in meetings):
            return True
        first = self._history.read(row, slot)[0]
        if isinstance(first, NamingLine) and (start := self._latest_of(first.met)):
            self._log.meet(place, proven_for=start)
        return any(each.signed <= slot for each in self._log.meetings(place))
