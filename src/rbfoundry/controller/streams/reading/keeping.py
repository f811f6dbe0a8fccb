"""Keeps the peers' receipts, and hands each back to its member. `receipts.py` says what they prove."""

import msgspec
from msgspec.structs import replace

from rbfoundry.controller.streams import rows
from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.peers import Link, Peer
from rbfoundry.controller.streams.reading.receipts import Places
from rbfoundry.controller.streams.wire import NOWHERE, Deposit, Deposited, Kept, pack


class Keeping:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._sure: set[Peer] = set()

    def _load(self, peer: Peer) -> Kept:
        """A new key goes on from the last before it. The earlier device may still run, and keeps its own."""
        keys = [each for each in self._context.peers.values() if each.name == peer.name]
        for each in reversed(keys[: keys.index(peer) + 1]):
            if data := self._context.store.get(rows.KEPT + each.key):
                return replace(msgspec.msgpack.decode(data, type=Kept), is_sure=each in self._sure)
        return Kept()

    def _save(self, peer: Peer, kept: Kept) -> None:
        key, data = rows.KEPT + peer.key, pack(replace(kept, is_sure=False))
        if self._context.store.get(key) != data:
            self._context.store.put(key, data)

    def on_first_standing(self, link: Link) -> None:
        """A peer that has gone back to an earlier release hands commands over without receipts."""
        kept = self._load(link.peer)
        if not link.peer.saves_nothing:
            link.say(kept)
        elif kept.is_whole:
            self._sure.discard(link.peer)
            self._save(link.peer, replace(kept, is_whole=False))

    def on_deposit(self, link: Link, deposit: Deposit) -> None:
        """The peer has taken in what was handed back, so the new receipt replaces that."""
        self._save(link.peer, Kept(deposit.receipt, deposit.is_whole or self._load(link.peer).is_whole))
        if deposit.is_whole:
            self._sure.add(link.peer)
        link.say(Deposited())

    def on_disconnect(self, peer: Peer, commands: Places) -> None:
        """A peer that is a quorum alone may hand over whatever it has been sent, and tell nobody.

        `commands` is how far this member has handed them over itself.
        """
        context = self._context
        if not any(epoch.is_quorum(epoch.mask([peer])) for epoch in context.open_epochs()):
            return
        held = [row for stream in context.streams.values() for row in stream.rows]
        if peer.standing is None and not any(row.instances for row in held):
            return  # It has been sent no batch on this connection.
        receipt = self._load(peer).receipt
        covered = {(name, urgent): place for name, urgent, place in receipt.places} if receipt else {}
        if any(row.at.done < row.at.held for row in held) or any(
            covered.get((lane.name, lane.urgent), NOWHERE) < place
            for lane, place in commands.items()
            if context.has_stayed(lane.name, place.order.epoch)
        ):
            self._sure -= {each for each in context.peers.values() if each.name == peer.name}
