"""Trusts no start: a process signs only alarms in a lane until it has that lane's past.

Any folder may be an image, or have a second copy. What those have confirmed is held by a lasting set, which
shares a sound member with any strong set. So the process waits until a strong set has listed its stream,
which stops lower streams from confirming more, and has delivered all that those members then show of its
name. Its next batch comes after that, so that nothing confirmed can arrive `late`.
"""

from collections.abc import Collection

from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.peers import Link, Peer
from rbfoundry.controller.streams.starting.opening import Opening
from rbfoundry.controller.streams.state import Row, StreamState
from rbfoundry.controller.streams.wire import NOWHERE, Ask, Order


class Past:
    """`is_first` is the operator's word that the name has never run."""

    def __init__(self, context: Context, opening: Opening, is_first: bool) -> None:
        self._context, self._opening = context, opening
        # For each lane, it has all that the streams below this one have confirmed.
        self._known_below = [Order(context.folder.since, 0, b"") if is_first else NOWHERE.order] * 2
        self._told: dict[Peer, StreamState] = {}  # the stream whose listing each peer's counts have followed
        self._shown: set[bytes] = set()  # the streams of its name, whether or not it lists them
        self.is_admitted = False  # Until then, this member's counts confirm nothing.
        self._has_been_answered = is_first
        self._has_been_listed = False  # by a quorum, so that a later folder will be shown that it has run

    @property
    def takes_any_quorum(self) -> bool:
        return self._opening.is_attested

    def on_listed(self, link: Link, stream: StreamState) -> None:
        """The peer may be keeping its counts for the heartbeat. They come before its answer to this."""
        self._shown.add(stream.id)
        if stream is self._opening.stream and not (self.is_known(False) and self.is_known(True)):
            self._told.pop(link.peer, None)
            link.say(Ask(stream.id, True, 0))

    def on_counts(self, peer: Peer, row: Row) -> None:
        if row.stream is self._opening.stream:
            self._told[peer] = row.stream

    def is_known(self, urgent: bool) -> bool:
        context, below = self._context, self._known_below[urgent]
        if below.id:
            return below.epoch == context.entered.number and below > context.folder.rival
        return below.epoch == context.entered.number and context.folder.rival == NOWHERE.order

    def advance(self) -> None:
        context, opening = self._context, self._opening
        for urgent in False, True:
            if (
                opening.stream
                and opening.is_listed
                and not self.is_known(urgent)
                and not self.awaited(urgent)
            ):
                self._known_below[urgent] = opening.stream.order
                context.must_review |= self.is_known(urgent)
        if not self.is_admitted:
            self._has_been_answered |= opening.is_attested or not context.lacks_strong_set(context.answered())
            self._has_been_listed |= opening.is_listed
            if self._has_been_answered and self._has_been_listed:
                self.is_admitted = context.must_review = True

    def awaited(self, urgent: bool) -> list[str]:
        """The members that have not answered, or that show more than this one has delivered."""
        context, stream, now = self._context, self._opening.stream, self._context.entered
        if self.is_known(urgent):
            return []
        if stream is None:
            return now.names_but(context.connected())
        told = [
            peer for peer in context.listers(stream) if peer is context.me or self._told.get(peer) is stream
        ]
        if self.takes_any_quorum:  # It still fetches what it is sure to get.
            is_fetching = any(not row.stream.mine for row in stream.rows[urgent].lane.unfinished)
            level = [context.me] if is_fetching else self._level(told, stream.rows[urgent])
            return [] if now.is_quorum(now.mask(level)) and not is_fetching else now.names_but(level)
        if not context.lacks_strong_set(told):
            told = self._level(told, stream.rows[urgent])
        return next((epoch.names_but(told) for epoch in context.lacks_strong_set(told)), [])

    def _level(self, peers: Collection[Peer], running: Row) -> list[Peer]:
        """Streams that too few list count too, since one sound member may be all that shows them."""
        context, folder, ahead = self._context, self._context.folder, set[Peer]()
        for id in self._shown.union(order.id for order in running.lane.rows):
            if (stream := context.streams.get(id)) and stream.order < running.stream.order:
                row = stream.rows[running.urgent]
                passed = max(row.at.done, row.at.signed if stream.epoch >= folder.forgotten else 0)
                counts = (
                    context.stable_counts(row) if stream.epoch < folder.closed else context.firm_counts(row)
                )
                ahead.update(peer for peer, count in counts.items() if count > passed)
        return [peer for peer in peers if peer is context.me or peer not in ahead]
