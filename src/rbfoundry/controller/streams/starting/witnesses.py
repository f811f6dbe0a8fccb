"""What each peer's first answer to this process showed, until this member has it too.

A lost folder may have counted towards any of it, and a peer may still rely on that. So the loss is a fault
until every peer has answered, and the member has caught up with each answer.
"""

from collections.abc import Collection
from typing import NamedTuple

from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.peers import Link, Peer
from rbfoundry.controller.streams.state import Row


class _Shown(NamedTuple):
    """It outlives the row of a stream that is forgotten and then shown again."""

    stream: bytes
    urgent: bool
    epoch: int
    slots: int
    stable: int  # The peer hands no votes back below this.


class Witnesses:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.heard: dict[Peer, None] = {}  # the peers that have answered this process
        self.ahead: set[Peer] = set()  # of those, the ones that it has not caught up with
        self.is_waived = False  # on the operator's word
        self._shown: dict[Peer, dict[bytes, _Shown]] = {}  # by the row's key
        self._lacking: dict[Peer, set[bytes]] = {}  # of those, the ones that it waits for

    def on_answered(self, link: Link) -> None:
        """A later answer replaces one that is still awaited, since the peer may have lost its folder too."""
        context, peer = self._context, link.peer
        if peer in self._shown or peer not in self.heard:
            rows = (row for each in context.streams.values() if context.takes_in(each) for row in each.rows)
            self._shown[peer] = {row.key: self._show(peer, row) for row in rows if peer in row.said}
            self._lacking[peer] = set(self._shown[peer])
            self.heard[peer] = None
            self.ahead.add(peer)

    def _show(self, peer: Peer, row: Row) -> _Shown:
        """Without liars a lost folder may have been a quorum alone."""
        stream, said = row.stream, row.said[peer]
        stable = said.stable if self._context.epochs[stream.epoch].has_liars else min(said.stable, said.count)
        return _Shown(stream.id, row.urgent, stream.epoch, said.count, stable)

    def forget(self) -> None:
        self.heard, self.ahead, self._shown = {}, set(), {}

    def advance(self, changed: Collection[Row] | None) -> None:
        """Looks only at the rows that have changed, or else at all. A liar's false counts stay for good."""
        for peer, shown in list(self._shown.items()):
            lacking = self._lacking[peer]
            for key in list(shown) if changed is None else [row.key for row in changed if row.key in shown]:
                lacking.discard(key)
                if not self._lacks(shown[key], is_final=True):
                    del shown[key]
                elif self._lacks(shown[key]):
                    lacking.add(key)
            if bool(lacking) != (peer in self.ahead):
                self.ahead ^= {peer}
                self._context.must_review = True
            if not shown:
                del self._shown[peer]

    def _lacks(self, shown: _Shown, is_final: bool = False) -> bool:
        """Among liars a count is awaited only as far as it is sure, which later answers may raise."""
        context, count = self._context, shown.slots
        row = context.row(shown.stream, shown.urgent)
        if shown.epoch >= context.folder.closed and shown.stable > (row.at.stable if row else 0):
            return True
        if not is_final and (context.epochs[shown.epoch].has_liars or context.entered.has_liars):
            count = min(count, context.sure_count(row, counts_absent=True)) if row else 0
        return count > (row.at.count if row else 0)

    def blamed(self) -> set[Peer]:
        """Health shows these, lest an image show all members as `up`. An absent one prevents that too."""
        now = self._context.entered
        return self.ahead if self.ahead and now.mask(self._context.connected()) == now.everyone else set()

    def awaited(self) -> list[Peer]:
        if self.is_waived:
            return []
        context = self._context
        seated = (peer for peer in context.peers.values() if peer.is_seated and peer.name != context.me.name)
        unsure = self.ahead | {peer for peer in self._shown if not peer.answered}
        return [peer for peer in seated if peer not in self.heard or peer in unsure]
