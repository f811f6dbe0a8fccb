"""Rule 7: whether a removed member may be the last holder of something, so that the group still needs it.

A confirmed broadcast is with a lasting set. So it is safe unless such a set may consist of removed members
that have not handed over, and of members that have lost their folders. Those members are then not level, and
so not `up`, and the operator does not close. A dead member looks like one that is cut off, so only the
operator can end that wait, by attesting or closing.
"""

from collections.abc import Callable, Collection, Iterable

import msgspec

from rbfoundry.controller.certificate import Certificate
from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.outbox import Frame, Link, Peer
from rbfoundry.controller.machine.wire import MAX_HEADERS, Holding, pack
from rbfoundry.controller.quorums import Quorums

_NEW = Holding(0, False, ())


def is_believed(context: Context, peers: Collection[Peer], closed: int = -1) -> bool:
    """Whether they are an honest set, or were one in an open certificate that has since lost one of them.

    `closed` is the number of a certificate that must have been closed by then.
    """
    running = context.running
    if running.quorums.is_honest(sum(peer.bit for peer in peers)):
        return True
    removed = [peer.key for peer in peers if not peer.bit]
    return any(
        each.closed_before > closed
        and _mask(each, removed)
        and Quorums(each).is_honest(_mask(each, (peer.key for peer in peers)))
        for each in (_earlier(context, 0) if removed else ())
    )


def _earlier(context: Context, first: int) -> list[Certificate]:
    """The open certificates from that number on, before the running one."""
    running = context.running.certificate
    since = context.chain.after(max(first, running.closed_before) - 1)
    return [each for each in since if each.number < running.number]


def _mask(certificate: Certificate, keys: Iterable[bytes]) -> int:
    return sum(1 << certificate.index[key] for key in keys if key in certificate.index)


class Holdings:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._own = rows.read_note(context.store, "holding", Holding, _NEW)
        self._is_first_use = self._own is _NEW  # of the folder, by a release that keeps this note
        rows.write_note(context.store, "holding", self._own)
        self._said: dict[Link, Holding] = {}
        self._heard: dict[Link, Holding] = {}
        self._quorums: dict[int, Quorums] = {}
        self._attested = False
        self._mark_taken()

    def _mark_taken(self) -> None:
        for peer in self._context.peers.values():
            peer.is_taken = peer.number in self._own.taken

    def _change(self, **changes: object) -> None:
        context = self._context
        if (own := msgspec.structs.replace(self._own, **changes)) != self._own:
            self._own = own
            rows.write_note(context.store, "holding", own)
            for link in context.common_links() if context.former() else ():
                link.send_status()

    # What members tell each other.

    def on_common(self, link: Link) -> None:
        self.on_disconnect(link)

    def on_disconnect(self, link: Link) -> None:
        self._said.pop(link, None)
        self._heard.pop(link, None)

    def on_holding(self, link: Link, holding: Holding) -> None:
        context = self._context
        self._heard[link], context.levels_changed = holding, True
        if context.epoch:
            self._add_taken(key for key in context.former() if self._is_taken_by_others(context.peers[key]))

    def _is_taken_by_others(self, peer: Peer) -> bool:
        """What a whole member has, this one gets from it. One that is leaving can only say so."""
        last = self._context.chain.last_with(peer.key).number
        takers = [
            link.peer
            for link, its in self._heard.items()
            if link.peer is not peer and (peer.number in its.taken or (link.is_former and last < its.whole))
        ]
        return is_believed(self._context, takers)

    def tell(self, link: Link) -> None:
        """At a removed member, which may be the last to know that others have handed over."""
        link.say(self._own)

    def fill(self, link: Link, frame: Frame) -> None:
        """Before a status, and so after the handover of all that it speaks of."""
        if self._said.get(link, _NEW) != self._own:
            self._said[link] = self._own
            frame.add(pack(self._own))

    def _peers(self, holds: Callable[[Holding], bool]) -> int:
        return sum(link.peer.bit for link, holding in self._heard.items() if link.common and holds(holding))

    def _whole_among(self, links: Iterable[Link]) -> int:
        """The highest number for which this member, or an honest set of those peers, is whole."""
        members, said = 0, [(self._heard.get(link, _NEW).whole, link.peer.bit) for link in links]
        for whole, bit in sorted(said, reverse=True):
            members |= bit
            if whole > self._own.whole and self._context.running.quorums.is_honest(members):
                return min(whole, self._context.running.id[0])
        return self._own.whole

    # The closed epochs, and the history from before release 0.6.0.

    def _covers_past(self, holding: Holding) -> bool:
        return holding.whole >= max(1, self._context.running.certificate.closed_before)

    @property
    def has_past(self) -> bool:
        return self._covers_past(self._own)

    @property
    def is_whole(self) -> bool:
        """Whether it has had everything since its folder was new or lost."""
        return bool(self._own.whole) and not self._own.forgot

    @property
    def has_forgotten(self) -> bool:
        return self._own.forgot

    def holders_of_past(self) -> int:
        return self._peers(self._covers_past)

    def is_past_in_reach(self) -> bool:
        return self.has_past or self._context.running.quorums.is_honest(self.holders_of_past())

    # Removed members.

    def takers_of(self, leaver: Peer) -> int:
        return self._peers(lambda holding: leaver.number in holding.taken)

    def is_said_to_be_spare(self, leaver: Peer) -> bool:
        """Whether a peer says that it has handed over, or the group has been whole without it."""
        return bool(self.takers_of(leaver)) or leaver.key not in self.outstanding()

    def on_taken(self, leaver: Peer) -> None:
        self._add_taken([leaver.key])

    def on_resume(self) -> None:
        """Release 0.6.0 stopped a removed member without a handover, so none will come."""
        if self._is_first_use:
            self._add_taken(self._context.former())

    def on_succession(self, keys: list[bytes]) -> None:
        """These earlier keys ran on this very folder."""
        self._add_taken(self._context.former().keys() & keys)

    def _add_taken(self, keys: Iterable[bytes]) -> None:
        context = self._context
        former = {context.peers[key].number for key in context.former()}
        taken = former & {*self._own.taken, *(context.peers[key].number for key in keys)}
        self._change(taken=tuple(sorted(taken)[-MAX_HEADERS:]))
        self._mark_taken()
        context.levels_changed = True

    def attest(self) -> None:
        """The operator's word that the absent members are gone for good."""
        if awaited := self.awaited():
            self._add_taken(peer.key for peer in awaited)
        if self._context.suspect:
            self._attested = True
            self._change(forgot=False)

    def outstanding(self) -> set[bytes]:
        """The removed keys that may hold something which no member has."""
        context = self._context
        if not (former := context.former()):
            return set()
        earlier = _earlier(context, self._whole_among(context.common_links()))
        unsure = {key for each in earlier for key in each.keys if key in former}
        return {key for key in unsure if not context.peers[key].is_taken}

    def awaited(self, for_others: bool = False) -> list[Peer]:
        """The removed members without which this one is not level, or else some member is not."""
        context = self._context
        if context.epoch is None or self._own.whole >= context.epoch.id[0]:
            return []
        outstanding, awaited = self.outstanding(), set[bytes]()
        forgetful = [context.keys.public] * self._own.forgot
        if self._own.forgot or for_others:
            forgetful += [
                link.peer.key
                for link in context.common_links()
                if self._heard.get(link, _NEW).forgot or not link.introduced
            ]
        for each in _earlier(context, self._whole_among(context.common_links())) if outstanding else ():
            if each.number not in self._quorums:
                self._quorums[each.number] = Quorums(each)
            quorums, away, lost = self._quorums[each.number], _mask(each, outstanding), _mask(each, forgetful)
            if quorums.is_lasting(away | lost) and not quorums.is_enough(quorums.everyone & ~away, ~lost):
                awaited |= outstanding & each.index.keys()
        return [context.peers[key] for key in sorted(awaited)]

    # Becoming whole.

    def advance(
        self,
        has_all_of: Callable[[Link], bool],
        is_level: Callable[[Link], bool],
        lacks_nothing: Callable[[bool], bool],
    ) -> None:
        """`lacks_nothing` is about what the members have, and if it is given True the removed ones too.

        It does not wait until it has said that it `is_level`, since the next tick may bring the closing.
        """
        context, own = self._context, self._own
        if context.suspect:
            self._change(forgot=not self._attested)
            return
        number = context.running.id[0]
        if own.whole >= number and not own.forgot:
            return
        links = [peer.link for peer in context.running.peers]
        if (
            all(
                link and link.started and link.level and (link.told_level or is_level(link)) for link in links
            )
            and not self.awaited(for_others=True)
            and lacks_nothing(True)
        ):
            self._change(whole=number, forgot=False)
        elif self._whole_among(context.common_links()) > own.whole and lacks_nothing(False):
            self._change(whole=self._whole_among(filter(has_all_of, context.common_links())))
