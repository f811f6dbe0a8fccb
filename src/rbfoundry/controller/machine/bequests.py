"""Rule 7 for a member that stays or is new: it takes over all that a removed member holds.

That is its heads, in open and closed epochs, and its history from before release 0.6.0. On a network the
removed member reaches only its neighbours, so they ask the others on its behalf.

A removed key may have been stolen. So a member takes only one list of heads from it, serves it nothing, and
hangs up on it once its epochs are closed. It is heard about the *past*, which is the closed epochs and that
old history, only by a member that lacks the past and has nobody else to get it from.
"""

import math

from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.batches import ref_of
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import Context, Epoch
from rbfoundry.controller.machine.handover import Handovers
from rbfoundry.controller.machine.holdings import Holdings
from rbfoundry.controller.machine.imported import Imported
from rbfoundry.controller.machine.log import Log
from rbfoundry.controller.machine.outbox import Link, Peer
from rbfoundry.controller.machine.wire import (
    MOST_HEADS,
    Handover,
    HasImported,
    Header,
    Malformed,
    Passed,
    Ref,
    Taken,
)

Head = tuple[int, Ref]  # with its lane


class _Offer:
    """What a removed member has said on one connection, and what has been done about it."""

    def __init__(self, heed_at: float) -> None:
        self.pages: dict[Head, Header] = {}  # of a list that is not yet complete
        self.headers: dict[Head, Header] | None = None
        self.imported = 0
        self.heed_at = heed_at  # until then, members that have the past may yet connect
        self.heeded = False  # about the past
        self.is_witness = False  # its list of the history from before 0.6.0 is read
        self.named_in: Epoch | None = None
        self.name_at = self.ask_at = -math.inf
        self.answer: Taken | None = None


class Bequests:
    def __init__(
        self,
        context: Context,
        chains: Chains,
        handovers: Handovers,
        imported: Imported,
        holdings: Holdings,
        log: Log,
    ) -> None:
        self._context, self._chains, self._handovers = context, chains, handovers
        self._imported, self._holdings, self._log = imported, holdings, log
        self._offers: dict[Link, _Offer] = {}
        self._lacking: dict[Peer, list[Head]] = {}  # of each list that has yet to be taken whole
        self._met: set[Peer] = set()  # those that have made an offer since the start
        self._holders: dict[Head, set[Peer]] = {}  # of the heads that it has asked about
        for key, peer in context.peers.items():
            peer.bequest = rows.read_note(context.store, f"bequest {key.hex()}", list[Head], [])

    def on_disconnect(self, link: Link) -> None:
        self._offers.pop(link, None)
        self._lacking.pop(link.peer, None)

    def on_offer(self, link: Link, message: HasImported | Handover) -> None:
        context, peer = self._context, link.peer
        last = context.chain.last_with(peer.key)
        if link.greeted_under <= last.number:
            return  # it was sent before the peer knew of its removal, so it is not its last word
        offer = self._offers.setdefault(link, _Offer(context.now + context.timing.recovery))
        if isinstance(message, HasImported):
            offer.imported = message.total
            return
        heads = {(context.lane(each.lane).id, ref_of(context.group, each)): each for each in message.headers}
        if any(ref.certificate > last.number for _, ref in heads):
            raise Malformed("a handover of a batch from after its removal")
        if offer.headers:
            return
        for (id, ref), header in heads.items():
            self._chains.check_header(context.lane(id), ref, header)
        offer.pages |= heads
        if len(offer.pages) > MOST_HEADS:
            raise Malformed("a handover of too many batches")
        if not message.complete:
            return
        heads, offer.pages = offer.pages, {}
        if peer not in self._met:
            self._met.add(peer)
            peer.bequeathed_at = context.now
        if heads and not peer.bequest:
            peer.bequest, peer.bequeathed_at = list(heads), context.now
            rows.write_note(context.store, f"bequest {peer.key.hex()}", peer.bequest)
        offer.headers = {head: heads[head] for head in peer.bequest if head in heads}
        offer.named_in, self._lacking[peer] = None, list(offer.headers)
        context.levels_changed = True

    def offers_past(self) -> bool:
        """Whether a removed member will be heard about it in a moment, unless its holders connect."""
        context = self._context
        return any(
            not (offer.heeded or self._holdings.is_past_in_reach())
            and self._has_past(offer)
            and context.now < link.peer.bequeathed_at + context.timing.overdue
            for link, offer in self._offers.items()
            if link.peer in self._lacking
        )

    def _has_past(self, offer: _Offer) -> bool:
        return bool(offer.imported) or any(self._is_closed(ref) for _, ref in offer.headers or ())

    def advance(self) -> None:
        for link, offer in self._offers.items():
            if link.peer in self._lacking:
                self._take(link, offer)
            if offer.headers is not None and link.peer not in self._lacking:
                self._answer(link, offer)

    def _take(self, link: Link, offer: _Offer) -> None:
        context, lacking = self._context, self._lacking[link.peer]
        if not offer.heeded and not self._holdings.is_past_in_reach():
            if context.now < offer.heed_at:
                context.wake(offer.heed_at)
            else:
                offer.heeded, offer.named_in = True, None
        if not offer.is_witness and (offer.heeded or (offer.imported and self._imported.needs_witnesses)):
            offer.is_witness = True
            self._imported.inherit(link, offer.imported)
        if offer.named_in is not context.epoch or context.now >= offer.name_at:
            offer.named_in, offer.name_at = context.epoch, context.now + context.timing.retry
            for (id, ref), header in (offer.headers or {}).items():
                if not self._has(id, ref) and (offer.heeded or not self._is_closed(ref)):
                    self._handovers.inherit(link, context.lane(id), ref, header)
        while lacking and (self._has(*lacking[-1]) or (offer.heeded and self._is_reported(*lacking[-1]))):
            lacking.pop()
        if not lacking and (not offer.imported or self._has_old_history(link, offer)):
            del self._lacking[link.peer]
            self._holdings.on_taken(link.peer)

    def _has_old_history(self, leaver: Link, offer: _Offer) -> bool:
        return not self._imported.is_reading(leaver) if offer.is_witness else self._has_read_holders()

    def has_imported(self, total: int) -> bool:
        """Whether it has no need of a removed member with so many broadcasts from before release 0.6.0."""
        return total <= self._log.imported_total or (
            self._has_read_holders() and not self._imported.needs_witnesses
        )

    def _has_read_holders(self) -> bool:
        context, is_reading = self._context, self._imported.is_reading
        read = sum(link.peer.bit for link in context.common_links() if not is_reading(link))
        holders = self._holdings.holders_of_past()
        return self._holdings.has_past or context.running.quorums.is_honest(holders & read)

    def _is_closed(self, ref: Ref) -> bool:
        return ref.certificate < self._context.running.certificate.closed_before

    def _has(self, id: int, ref: Ref) -> bool:
        chains, lane = self._chains, self._context.lane(id)
        if chains.has_passed(lane, ref) or chains.marks.may_have_forgotten(lane, ref):
            return True
        return self._is_closed(ref) and self._holdings.has_past

    def is_done_with(self, id: int, ref: Ref) -> bool:
        return self._has(id, ref) or self._is_reported(id, ref)

    def _is_reported(self, id: int, ref: Ref) -> bool:
        """Rule 10: too few vouch for it."""
        lane = self._context.lane(id)
        is_doubted = self._is_closed(ref) and lane.state.doubted == self._context.running.id[0]
        return is_doubted and not self._handovers.is_coming(lane, ref)

    def leavers(self) -> list[Peer]:
        """The removed members whose handover is under way, and makes progress.

        Without progress, a removed liar could put off the closing that silences it.
        """
        context = self._context
        return [
            peer
            for peer, lacking in self._lacking.items()
            if any(
                context.now < at + context.timing.overdue
                for at in (peer.bequeathed_at, *(context.lane(id).progressed_at for id, _ in lacking))
            )
        ]

    def is_taking(self) -> bool:
        return bool(self.leavers())

    def _answer(self, leaver: Link, offer: _Offer) -> None:
        if offer.answer and offer.answer.by_enough:
            return
        is_on_network = self._context.chain.last_with(leaver.peer.key).layout is not None
        answer = Taken(by_enough=is_on_network and self._ask_around(leaver.peer, offer))
        if answer != offer.answer:
            offer.answer = answer
            leaver.say(answer)

    def _ask_around(self, leaver: Peer, offer: _Offer) -> bool:
        """Returns whether members that cannot all fail have it all."""
        context, epoch = self._context, self._context.running
        heads = [head for head in offer.headers or () if not self._is_closed(head[1])]
        holders, takers = epoch.quorums.everyone, self._holdings.takers_of(leaver)
        if self._has_past(offer):  # after a closing with a member away, nobody may be sure to have all of it
            holders = self._holdings.holders_of_past() | takers
        if not epoch.quorums.has_liars:  # this member's word has then told them of the handover
            holders &= takers
        for head in heads:
            holders &= sum(peer.bit for peer in self._holders.setdefault(head, set()))
        successor = sum(peer.bit for peer in epoch.peers if peer.name == leaver.name)
        needs_quorum = offer.imported and epoch.quorums.has_liars  # an honest set must be left to list it
        is_attested = not needs_quorum or epoch.quorums.is_quorum(epoch.bit | holders | successor)
        if is_attested and not epoch.quorums.may_all_fail(epoch.bit | holders):
            return True
        if context.now >= offer.ask_at:
            offer.ask_at = context.now + context.timing.retry
            for link in context.common_links():
                for head in heads:
                    if link.peer not in self._holders[head]:
                        link.say(Passed(*head, asks=True))
        context.wake(offer.ask_at)
        return False

    def on_passed(self, link: Link, passed: Passed) -> None:
        self._holders.get((passed.lane, passed.ref), set()).add(link.peer)
        if passed.asks and self._chains.has_passed(self._context.lane(passed.lane), passed.ref):
            link.say(Passed(passed.lane, passed.ref))
