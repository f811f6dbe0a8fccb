"""A peer's part of rule 13: it saves each key's highest claim, and tells a start of its past."""

import msgspec

from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.batches import CLAIM, claim_text
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import LATEST, Context
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.outbox import Frame, Link, Peer
from rbfoundry.controller.machine.wire import (
    MAX_TIPS,
    NOWHERE,
    Claim,
    Claimed,
    Kept,
    Malformed,
    Place,
    Saved,
    pack,
)

_SLOWEST = 999_000  # the microseconds that any sound clock gains in one second of another


def check_claim(context: Context, key: bytes, claim: Claim) -> None:
    text = claim_text(context.group, claim.number, claim.nonce, claim.settled, claim.sound)
    if not context.world.verify(key, CLAIM, text, claim.signature):
        raise Malformed("a claim that its member has not signed")


class Claims:
    def __init__(self, context: Context, chains: Chains) -> None:
        self._context, self._chains = context, chains
        self._known = context.chain.latest.number
        self._pasts: dict[Peer, tuple[Place, Place]] = {}  # as a settled run first told them since this start
        self._started_at = context.now
        self._clocks = {  # what each one's claims imply that its clock showed at that time
            peer: saved[0].number for peer in context.peers.values() if (saved := self._saved(peer))
        }

    def on_claimed(self, link: Link, message: Claimed) -> None:
        context, peer, claim = self._context, link.peer, message.claim
        reckoned = self._reckon(peer, claim)
        saved = self._save(peer, claim)
        if not link.claimed:
            heads = (sorted(self._chains.heads(lane))[-MAX_TIPS:] for lane in self._lanes(peer))
            headers = [header for each in heads for _, header in each]
            known, is_witness = context.chain.latest.number, self._is_witness(peer)
            link.say(Saved(saved, known, headers, is_witness, context.clock(), reckoned))
        elif link.claimed != claim.number:
            link.say(Saved(saved, context.chain.latest.number))
        link.claimed = claim.number or -1
        if claim.settled:
            self._pasts.setdefault(peer, message.past)

    def _reckon(self, peer: Peer, claim: Claim) -> int:
        """The least that the peer's clock shows unless it went back. This member's own has no say in that."""
        passed = int((self._context.now - self._started_at) * _SLOWEST)
        self._clocks[peer] = max(self._clocks.get(peer, 0), claim.number - passed)
        return min(self._clocks[peer] + passed, LATEST)

    def advance(self) -> None:
        """A run confirms under a new certificate only once the earlier group knows of it."""
        context = self._context
        if self._known != (known := context.chain.latest.number):
            self._known = known
            for link in context.links:
                if link.claimed:
                    link.say(Saved(self._saved(link.peer), known))

    def pass_on(self, link: Link) -> None:
        """A member that has taken over from a removed one may be the last to have a claim."""
        for kept in self.kept():
            link.say(kept)

    def kept(self) -> list[Kept]:
        peers = filter(self._may_run, self._context.peers.values())
        return [Kept(peer.number, saved) for peer in peers if (saved := self._saved(peer))]

    def _may_run(self, peer: Peer) -> bool:
        return bool(peer.bit) or peer.key in self._context.chain.latest.index

    def on_kept(self, link: Link | None, kept: Kept) -> list[Claim]:
        """Returns those of this member's own key."""
        context = self._context
        if (lane := context.lane(2 * kept.key)).own:
            return kept.claims
        peer = context.peers[lane.key]
        saved = before = self._saved(peer)
        for claim in kept.claims if self._may_run(peer) else ():
            saved = self._save(peer, claim)
        for other in context.common_links() if saved != before else ():
            if other is not link:
                other.claims_due.add(kept.key)
        return []

    def fill(self, link: Link, frame: Frame) -> None:
        """Before a status, which may say that a removed member has handed over."""
        context = self._context
        for number in sorted(link.claims_due):
            frame.add(pack(Kept(number, self._saved(context.peers[context.numbered[number]]))))
        link.claims_due.clear()

    def _save(self, peer: Peer, claim: Claim) -> list[Claim]:
        if claim in (saved := self._saved(peer)):
            return saved
        claims = sorted(
            [*saved, claim], key=lambda each: (each.number, each.settled, each.sound), reverse=True
        )
        before = [each for each in claims if each.nonce != claims[0].nonce]
        wanted = claims[:1] + before[:1] + [each for each in claims if each.settled][:1]
        if claim in wanted:
            check_claim(self._context, peer.key, claim)
            saved = [each for each in claims if each in wanted]
            self._context.store.put(rows.CLAIMS + peer.key, pack(saved))
        return saved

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
