"""Keeps the peers' receipts, and hands each back to its member. `receipts.py` says what they prove."""

import msgspec
from msgspec.structs import replace

from rbfoundry.controller.streams import rows
from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.peers import Link, Peer
from rbfoundry.controller.streams.reading.receipts import Places
from rbfoundry.controller.streams.state import Row
from rbfoundry.controller.streams.wire import NOWHERE, Deposit, Deposited, Kept, pack


class Keeping:
    def __init__(self, context: Context, is_copy: bool) -> None:
        """A copy may be `up` before an absent peer has renewed its receipt, so it is no witness till then."""
        self._context = context
        self._sure: set[Peer] = set()
        self._idle: dict[Peer, list[int] | None] = {}  # `_quiet` when each connection began
        for key, data in context.store.scan(rows.KEPT) if is_copy else ():
            context.store.put(rows.KEPT + key, pack(Kept(msgspec.msgpack.decode(data, type=Kept).receipt)))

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

    def _rows(self) -> list[Row]:
        return [row for stream in self._context.streams.values() for row in stream.rows]

    def _quiet(self) -> list[int] | None:
        """How much each row holds, unless some slot is open."""
        held = self._rows()
        return None if any(row.instances for row in held) else [row.at.held for row in held if row.at.held]

    def _is_a_quorum(self, peer: Peer) -> bool:
        return any(epoch.is_quorum(epoch.mask([peer])) for epoch in self._context.open_epochs())

    def on_connect(self, peer: Peer) -> None:
        self._idle[peer] = self._quiet() if self._is_a_quorum(peer) else None

    def on_disconnect(self, peer: Peer, commands: Places) -> None:
        """A peer that is a quorum alone may hand over whatever it has been sent, and tell nobody.

        `commands` is how far this member has handed them over itself.
        """
        context, idle = self._context, self._idle.pop(peer)
        if not self._is_a_quorum(peer):
            return
        if peer.standing is None and idle is not None and idle == self._quiet():
            return  # It has been sent no batch on this connection.
        receipt = self._load(peer).receipt
        covered = {(name, urgent): place for name, urgent, place in receipt.places} if receipt else {}
        if any(row.at.done < row.at.held for row in self._rows()) or any(
            covered.get((lane.name, lane.urgent), NOWHERE) < place
            for lane, place in commands.items()
            if context.has_stayed(lane.name, place.order.epoch)
        ):
            self._sure -= {each for each in context.peers.values() if each.name == peer.name}
