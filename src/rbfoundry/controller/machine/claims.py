"""A peer's part of rule 13: it saves each key's highest claim, and tells a start of its past."""

import msgspec

from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.batches import CLAIM, claim_text
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.outbox import Link, Peer
from rbfoundry.controller.machine.wire import MAX_TIPS, NOWHERE, Claim, Claimed, Malformed, Place, Saved, pack


def check_claim(context: Context, key: bytes, claim: Claim) -> None:
    text = claim_text(context.group, claim.number, claim.nonce, claim.settled)
    if not context.world.verify(key, CLAIM, text, claim.signature):
        raise Malformed("a claim that its member has not signed")


class Claims:
    def __init__(self, context: Context, chains: Chains) -> None:
        self._context, self._chains = context, chains
        self._known = context.chain.latest.number
        self._pasts: dict[Peer, tuple[Place, Place]] = {}  # as a settled run first told them since this start

    def on_claimed(self, link: Link, message: Claimed) -> None:
        context, peer, claim = self._context, link.peer, message.claim
        check_claim(context, peer.key, claim)
        saved = self._saved(peer)
        if not saved or (claim.number, claim.settled) > (saved[0].number, saved[0].settled):
            saved = [claim, *[each for each in saved if each.nonce != claim.nonce][:1]]
            context.store.put(rows.CLAIMS + peer.key, pack(saved))
        if not link.claimed:
            heads = (sorted(self._chains.heads(lane))[-MAX_TIPS:] for lane in self._lanes(peer))
            headers = [header for each in heads for _, header in each]
            link.say(
                Saved(saved, context.chain.latest.number, headers, self._is_witness(peer), context.clock())
            )
        elif link.claimed != claim.number:
            link.say(Saved(saved, context.chain.latest.number))
        link.claimed = claim.number or -1
        if claim.settled:
            self._pasts.setdefault(peer, message.past)

    def advance(self) -> None:
        """A run confirms under a new certificate only once the earlier group knows of it."""
        context = self._context
        if self._known != (known := context.chain.latest.number):
            self._known = known
            for link in context.links:
                if link.claimed:
                    link.say(Saved(self._saved(link.peer), known))

    def _saved(self, peer: Peer) -> list[Claim]:
        data = self._context.store.get(rows.CLAIMS + peer.key)
        return msgspec.msgpack.decode(data, type=list[Claim]) if data else []

    def _lanes(self, peer: Peer) -> list[Lane]:
        return [self._context.lane(2 * peer.number + urgent) for urgent in (False, True)]

    def _is_witness(self, peer: Peer) -> bool:
        """Whether all that this member may have forgotten of the key has since been made good."""
        return peer in self._pasts and all(
            place <= (lane.state.highest.place if lane.state.highest else NOWHERE)
            for lane, place in zip(self._lanes(peer), self._pasts[peer], strict=True)
        )
