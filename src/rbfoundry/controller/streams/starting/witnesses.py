"""What each peer's first answer to this process showed, until this member has it too.

A lost folder may have counted towards any of it, and a peer may still rely on that. So the loss is a fault
until every peer has answered, and the member has caught up with each answer.

Under crash faults a strong set will do, if it has answered after listing the blank folder's stream. Any
quorum has a sound member of that set, which tells of the stream before any later count. And nobody who knows
the stream counts the words of a folder that does not list it. So no absent peer can come to rely on those.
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
        self._asked: set[Peer] = set()  # to answer anew, once they had listed a stream of this blank folder
        self._informed: set[Peer] = set()  # those that have done so
        self._asks_again_at = context.now + context.timing.overdue
        self._shown: dict[Peer, dict[bytes, _Shown]] = {}  # by the row's key
        self._lacking: dict[Peer, set[bytes]] = {}  # of those, the ones that it waits for

    def on_answered(self, link: Link) -> None:
        """A later answer replaces one that is still awaited, since the peer may have lost its folder too."""
        context, peer = self._context, link.peer
        if is_news := peer in self._asked - self._informed and self._lists_blank(peer):
            self._informed.add(peer)
        if peer in self._shown or peer not in self.heard or is_news:
            rows = (row for each in context.streams.values() if context.takes_in(each) for row in each.rows)
            self._shown[peer] = {row.key: self._show(peer, row) for row in rows if peer in row.said}
            self._lacking[peer] = set(self._shown[peer])
            self.heard[peer] = None
            self.ahead.add(peer)

    def _lists_blank(self, peer: Peer) -> bool:
        context = self._context
        streams = (row.stream for row in context.lanes[context.me.name][0].rows.values())
        return any(context.folder.blank in each.signed.blanks and peer in each.listers for each in streams)

    @property
    def _takes_strong_set(self) -> bool:
        context = self._context
        return not context.entered.has_liars and context.folder.closed == context.chain.latest.number

    def ask_again(self) -> list[Link]:
        """The links to end, whose peers answered too early to stand in for an absent peer, after a while."""
        context = self._context
        if not (context.folder.blank and self._takes_strong_set and context.now >= self._asks_again_at):
            return []
        listers = [link for link in context.links if link.peer.answered and self._lists_blank(link.peer)]
        if context.lacks_strong_set([context.me, *(link.peer for link in listers)]):
            return []
        is_any_absent = any(peer.link is None for peer in self.awaited())
        links = [link for link in listers if link.peer not in self._informed and is_any_absent]
        self._asked.update(link.peer for link in links)
        return links

    def _show(self, peer: Peer, row: Row) -> _Shown:
        """Without liars a lost folder may have been a quorum alone."""
        stream, said = row.stream, row.said[peer]
        stable = said.stable if self._context.epochs[stream.epoch].has_liars else min(said.stable, said.count)
        return _Shown(stream.id, row.urgent, stream.epoch, said.count, stable)

    def forget(self) -> None:
        self.heard, self.ahead, self._shown, self._informed = {}, set(), {}, set()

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
        sound = self._informed - unsure
        if sound and self._takes_strong_set and not context.lacks_strong_set([context.me, *sound]):
            return [peer for peer in seated if peer in unsure and peer.link]
        return [peer for peer in seated if peer not in self.heard or peer in unsure]
