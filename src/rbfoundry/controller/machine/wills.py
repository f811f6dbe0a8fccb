"""Rule 7: a removed member signs a *will*, which lists all that it holds, and members pass that on.

It holds nothing new after its removal, so the will answers for it once it has stopped. A member that has all
that a will lists needs nobody's word for the handover, and one correct peer is enough to bring it the will.
A stolen key may sign any number of wills, so a member passes on only the first that it has in full.
"""

from collections.abc import Iterable
from dataclasses import dataclass

import msgspec

from rbfoundry.controller.keys import KEY_BYTES
from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.bequests import Bequests, Head
from rbfoundry.controller.machine.claims import Claims, check_claim
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.holdings import Holdings
from rbfoundry.controller.machine.outbox import Frame, Link, Peer
from rbfoundry.controller.machine.settling import Settling
from rbfoundry.controller.machine.wire import Malformed, Will, pack

WILL = b"will"  # the purpose for which it is signed
_ROW = rows.NOTE + b"will "  # and its key
_OPEN_ROW = rows.NOTE + b"open will "  # its key, and that of the peer that has shown it


def will_text(group: bytes, will: Will) -> bytes:
    return pack((group, will.key, will.heads, will.claims, will.imported))


@dataclass(slots=True)
class _Open:
    """A will, and the heads in it that this member may lack."""

    will: Will
    own: list[Head]
    others: list[Head]


class Wills:
    def __init__(
        self, context: Context, bequests: Bequests, holdings: Holdings, claims: Claims, settling: Settling
    ) -> None:
        self._context, self._bequests, self._holdings = context, bequests, holdings
        self._claims, self._settling = claims, settling
        self._kept = {key for key, _ in context.store.scan(_ROW)}
        self._open: dict[Peer, dict[Peer, _Open]] = {}  # by the removed member, and by who has shown it
        self._closed_before = 0
        for keys, data in context.store.scan(_OPEN_ROW):
            will = msgspec.msgpack.decode(data, type=Will)
            if shower := context.peers.get(keys[KEY_BYTES:]):
                self._read(context.peers[keys[:KEY_BYTES]], shower, will)

    def make(self, heads: list[Head], imported: int) -> None:
        """At a removed member."""
        context = self._context
        will = Will(context.number, heads, self._claims.kept(), imported)
        signature = context.keys.sign(WILL, will_text(context.group, will))
        self._keep(context.keys.public, msgspec.structs.replace(will, signature=signature))

    # Passing them on.

    def on_connect(self, link: Link) -> None:
        self._owe(link, self._kept)

    def _keep(self, key: bytes, will: Will) -> None:
        self._kept.add(key)
        self._context.store.put(_ROW + key, pack(will))
        for link in self._context.links:
            self._owe(link, [key])

    def _owe(self, link: Link, keys: Iterable[bytes]) -> None:
        if not link.is_former:
            link.wills_due += sorted(keys)
            link.wake()

    def fill(self, link: Link, frame: Frame) -> None:
        """Before anything else but certificates, so that whoever takes over from a member has its wills."""
        while link.wills_due and frame.room > 0:
            if data := self._context.store.get(_ROW + link.wills_due.pop()):
                frame.add(data)

    # Reading them.

    def on_will(self, link: Link, will: Will) -> None:
        context = self._context
        leaver = context.peers.get(context.key_of(will.key))
        if leaver is None or leaver.key in self._kept or self._is_closed(leaver.key):
            return
        if not any(each.will == will for each in self._open.get(leaver, {}).values()):
            self._check(leaver, will)
        context.store.put(_OPEN_ROW + leaver.key + link.peer.key, pack(will))
        self._read(leaver, link.peer, will)

    def _read(self, leaver: Peer, shower: Peer, will: Will) -> None:
        context = self._context
        for kept in will.claims:
            self._settling.learn(self._claims.on_kept(shower.link, kept))
        own = [head for head in will.heads if head[0] >> 1 == context.number]
        others = [head for head in will.heads if head[0] >> 1 != context.number]
        self._open.setdefault(leaver, {})[shower] = _Open(will, own, others)

    def _check(self, leaver: Peer, will: Will) -> None:
        """All of it, or a peer could find fault with what this member passes on."""
        context = self._context
        if leaver.key in context.chain.latest.index:
            raise Malformed("the will of a member that has not been removed")
        if not context.world.verify(leaver.key, WILL, will_text(context.group, will), will.signature):
            raise Malformed("a will that its member has not signed")
        for id, _ in will.heads:
            context.key_of(id >> 1)
        for kept in will.claims:
            key = context.key_of(kept.key)
            for claim in kept.claims:
                check_claim(context, key, claim)

    def advance(self) -> None:
        context = self._context
        if self._closed_before != context.running.certificate.closed_before:
            self._closed_before = context.running.certificate.closed_before
            for key in sorted(filter(self._is_closed, self._kept)):
                self._kept.remove(key)
                context.store.put(_ROW + key, None)
            for leaver in [peer for peer in self._open if self._is_closed(peer.key)]:
                self._drop_open(leaver)
        for leaver in [peer for peer in self._open if peer.key in context.former()]:
            if done := next((each for each in self._open[leaver].values() if self._has(leaver, each)), None):
                self._drop_open(leaver)
                self._keep(leaver.key, done.will)
                self._holdings.on_taken(leaver)

    def _drop_open(self, leaver: Peer) -> None:
        del self._open[leaver]
        rows.clear(self._context.store, _OPEN_ROW + leaver.key)

    def _has(self, leaver: Peer, open: _Open) -> bool:
        for heads in open.own, open.others:
            while heads and self._bequests.is_done_with(*heads[-1]):
                heads.pop()
        self._settling.on_will(leaver.key, is_answer=not open.own)
        has_heads = not (open.own or open.others)
        return has_heads and (leaver.is_taken or self._bequests.has_imported(open.will.imported))

    def _is_closed(self, key: bytes) -> bool:
        return self._context.chain.last_with(key).number < self._closed_before
