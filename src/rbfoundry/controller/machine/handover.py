"""Rules 8 and 10: following the batches of earlier epochs that the peers name, until those epochs are closed.

For an epoch that is not closed, one peer's vouch is enough to follow. For such a batch that a member has
delivered or skipped already, it only answers the peer that named it. It reads each list a page at a time,
highest first.
"""

import math
from collections.abc import Callable, Iterator

from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.batches import ref_of
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.delivery import Deliveries
from rbfoundry.controller.machine.fetching import Fetching, Want
from rbfoundry.controller.machine.holdings import is_believed
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.listing import Listing
from rbfoundry.controller.machine.losses import Losses
from rbfoundry.controller.machine.outbox import Link, Peer
from rbfoundry.controller.machine.wire import (
    MAX_HEADERS,
    Covered,
    Handover,
    Header,
    Malformed,
    More,
    Probe,
    Ref,
)

_SHORT_JOBS = 32  # for each peer and lane: fetches of one batch each. A liar makes such forks without waiting


class Named:
    """A batch that peers vouch for, and this member not yet."""

    def __init__(self, header: Header, want: Want, first: Peer) -> None:
        self.header, self.want, self.first, self.since = header, want, first, want.due
        self.vouchers = 0
        self.inherited = False  # with a removed member, those that name it were an honest set
        self.probes, self.probe_at = 0, math.inf

    def awaits(self, peer: Peer) -> bool:
        """Whether it has yet to be tried on that peer's word, which ends with the connection."""
        return bool(self.vouchers & peer.bit) and not self.want.tried and self.probes <= 1


class _Reading:
    """How far this member is in one peer's list for one lane."""

    def __init__(self) -> None:
        self.rest: Ref | None = None  # the highest entry that it has yet to see
        self.asked: Ref | None = None  # where the page that it waits for begins
        self.put_off: Ref | None = None  # the highest that it could not follow, and had no room to keep
        self.resume_at = 0.0
        self.since = 0.0  # when it was last left with nothing to read

    @property
    def is_unread(self) -> bool:
        return bool(self.rest or self.asked or self.put_off)


class Handovers(Listing):
    def __init__(
        self,
        context: Context,
        chains: Chains,
        deliveries: Deliveries,
        fetching: Fetching,
        losses: Losses,
        confirm: Callable[[Lane, Ref], None],
    ) -> None:
        super().__init__(context, chains, deliveries, confirm)
        self._fetching, self._losses = fetching, losses
        self.named: dict[Lane, dict[Ref, Named]] = {}
        self._reading: dict[Link, dict[Lane, _Reading]] = {}
        self._forgetting: Iterator[None] | None = None
        self._doubtful: dict[Lane, Named] = {}  # the unreported batch that was named first, even if put off

    def begin_epoch(self) -> None:
        """Rule 7: the heads are the handover."""
        rows.clear(self._store, rows.NAMED)
        self.named, self._reading, self._writing, self._forgetting = {}, {}, {}, None
        self._doubtful, self._first = {}, {}
        for lane in self._context.lanes.values():
            lane.follow_at = -math.inf
            for ref, header in self._chains.handed_over(lane):
                if ref.epoch < self._context.running.id:
                    self.name(lane, ref, header)

    def on_common(self, link: Link) -> None:
        super().on_common(link)
        self._reading[link] = {}
        for waiting in self.named.values():  # it will name them again, unless it has lost its folder
            for ref, named in list(waiting.items()):
                named.vouchers &= ~link.peer.bit
                named.want.sources.pop(link.peer, None)
                if not named.want.sources:
                    del waiting[ref]

    def on_disconnect(self, link: Link) -> None:
        super().on_disconnect(link)
        self._reading.pop(link, None)

    def _vouch(self, lane: Lane, ref: Ref, named: Named) -> None:
        del self.named[lane][ref]
        self.name(lane, ref, named.header, named.vouchers)

    def on_handover(self, link: Link, handover: Handover) -> None:
        context = self._context
        for header in handover.headers:
            lane, ref = context.lane(header.lane), ref_of(context.group, header)
            if ref.epoch >= context.running.id:
                raise Malformed("a handover of a batch that is not of an earlier epoch")
            if not link.handed_over and len(self._first[link]) < 4 * MAX_HEADERS:
                self._first[link].add((lane, ref))
            self._on_named(link, lane, ref, header)
        for id, ref in handover.more:
            self._note_rest(link, context.lane(id), ref)
        for id in handover.answers:
            if reading := self._reading[link].get(lane := context.lane(id)):
                reading.asked = None
                lane.stir()
        if handover.complete and not link.handed_over:
            link.handed_over = True
            self._losses.on_handover()
            for lane in self.named:
                lane.stir()
        self._context.levels_changed = True

    def _on_named(self, link: Link, lane: Lane, ref: Ref, header: Header) -> None:
        if self.on_covered(link, lane, ref):
            return
        if self._is_past(lane, ref):
            link.say(Covered(lane.id, ref))
            return
        if self._is_closed(ref) and self._chains.has_delivered(lane, ref):
            self._chains.marks.pin(lane, ref)
        elif self._is_closed(ref):
            self._losses.on_closed_batch(lane)
        waiting = self.named.setdefault(lane, {})
        if sum(each.first is link.peer for each in waiting.values()) >= self._context.limits.heads:
            self._note_rest(link, lane, ref)
        else:
            self._await(link, lane, ref, header)

    def inherit(self, link: Link, lane: Lane, ref: Ref, header: Header) -> None:
        """A removed member's head is followed like any other, but its word adds to no quorum."""
        if not self.on_covered(link, lane, ref):
            self._await(link, lane, ref, header)
            self._context.levels_changed = True
        if self._is_closed(ref) and (named := self.named.get(lane, {}).get(ref)):
            named.inherited |= is_believed(self._context, named.want.sources, ref.certificate)

    def _await(self, link: Link, lane: Lane, ref: Ref, header: Header) -> None:
        self._chains.check_header(lane, ref, header)
        self.named.setdefault(lane, {})[ref] = Named(header, Want(ref, self._context.now), link.peer)
        self.on_covered(link, lane, ref)

    def on_covered(self, link: Link, lane: Lane, ref: Ref) -> bool:
        """Count the peer's vouch. Returns False if the batch is neither in this member's list nor waiting."""
        lane.stir()
        if named := self.named.get(lane, {}).get(ref):
            if not named.vouchers & link.peer.bit:
                named.want.due = self._context.now
            named.vouchers |= link.peer.bit
            named.want.sources[link.peer] = None
        elif vouch := self._find(lane, ref):
            self._count(lane, ref, vouch, link.peer.bit)
        else:
            return False
        return True

    def _note_rest(self, link: Link, lane: Lane, ref: Ref) -> None:
        reading = self._reading[link].setdefault(lane, _Reading())
        if not reading.is_unread:
            reading.since = self._context.now
        if reading.rest is None or ref > reading.rest:
            reading.rest = ref
        self.named.setdefault(lane, {})
        lane.stir()

    def is_coming(self, lane: Lane, ref: Ref) -> bool:
        """Whether a batch that has been handed over is still on its way to being delivered or skipped."""
        if self._chains.has_passed(lane, ref):
            return False
        quorums = self._context.running.quorums
        if named := self.named.get(lane, {}).get(ref):
            is_served = quorums.is_honest(named.vouchers) or not named.want.tried
            return is_served and named.want.has_source() and self.may_follow(ref, named)
        vouch = self._find(lane, ref)
        return bool(
            vouch and not vouch.settled and (not self._is_closed(ref) or quorums.is_quorum(vouch.vouchers))
        )

    def highest(self, lane: Lane) -> list[Ref]:
        """The top of this member's list, if that is not empty."""
        return [ref for ref, _ in self._list(lane, limit=1)]

    def may_follow(self, ref: Ref, named: Named) -> bool:
        """Rules 8 and 10."""
        is_honest = self._context.running.quorums.is_honest
        return not self._is_closed(ref) or named.inherited or is_honest(named.vouchers)

    def advance(self, lane: Lane) -> None:
        if lane.tasks.stalled:
            self._name_last(lane)
        if (waiting := self.named.get(lane)) is None:
            return
        context, chains = self._context, self._chains
        paging = any(each[lane].is_unread for each in self._reading.values() if lane in each)
        by_peer: dict[tuple[Peer, int], list[Want]] = {}
        for ref in sorted(waiting, reverse=True):
            named = waiting[ref]
            if self._is_past(lane, ref):  # it may lack the batch, so its vouch must not make others fetch it
                context.levels_changed = True
                for peer in waiting.pop(ref).want.sources:
                    if peer.link and peer.link.common:
                        peer.link.say(Covered(lane.id, ref))
            elif not self.may_follow(ref, named):
                if paging:
                    self._probe(lane, named)
            elif context.now < lane.follow_at and not context.running.quorums.is_honest(named.vouchers):
                lane.wake(lane.follow_at)
            elif (
                chains.holds(lane, ref)
                or lane.is_old(ref)
                or chains.has_passed(lane, ref)
                or chains.marks.may_have_forgotten(lane, ref)
                or self._lies_before_a_hole(lane, named.want)
            ):
                self._vouch(lane, ref, named)
            else:
                parent = named.header.parent
                job = ref.hash[0] % _SHORT_JOBS if parent is None or chains.holds(lane, parent) else 0
                for peer in named.want.sources:
                    by_peer.setdefault((peer, job), []).append(named.want)
        for owner, wants in by_peer.items():
            self._fetching.pursue(lane, ("handover", *owner), wants)
        if all(want.tried for wants in by_peer.values() for want in wants):
            self._report(lane, bool(by_peer or paging))
        unread = False
        for link, readings in self._reading.items():
            if reading := readings.get(lane):
                unread |= self._read_on(link, lane, reading)
        if not waiting and not unread:
            del self.named[lane]
            self._doubtful.pop(lane, None)

    def _lies_before_a_hole(self, lane: Lane, want: Want) -> bool:
        """It is before a stable batch's window, so it is as good as old. Its own window may be gone."""
        is_on_disk = self._chains.record(lane, want.ref) or self._chains.staged(lane, want.ref)
        return bool(lane.tasks.stalled and want.tried and is_on_disk) and lane.is_in_gap(want.ref)

    def _unreported(self, lane: Lane) -> list[Named]:
        """Too few vouch for these batches of a closed epoch. A correct member may yet have delivered one."""
        certificate = self._context.running.certificate
        if lane.state.doubted == certificate.number or not certificate.closed_before:
            return []
        return [
            named
            for ref, named in self.named[lane].items()
            if not self.may_follow(ref, named) and self._lacks(lane, ref)
        ]

    def _lacks(self, lane: Lane, ref: Ref) -> bool:
        return not (self._chains.has_passed(lane, ref) or self._chains.marks.may_have_forgotten(lane, ref))

    def _note_doubtful(self, lane: Lane, unreported: list[Named]) -> float:
        """Returns since when it has lacked one. Putting a batch off must not restart that time."""
        if (first := self._doubtful.get(lane)) and self._lacks(lane, first.want.ref):
            unreported = [first, *unreported]
        self._doubtful[lane] = first = min(unreported, key=lambda named: named.since)
        return first.since

    def _report(self, lane: Lane, busy: bool) -> None:
        """Not while a batch that may bring them as ancestors is on its way to delivery."""
        context = self._context
        if lane.tasks or not (batches := self._unreported(lane)) or not self._losses.may_doubt(lane, busy):
            return
        due = max(self._note_doubtful(lane, batches), context.quorum_since) + context.timing.overdue
        highest = max(batches, key=lambda named: named.want.ref)
        if context.now < due:
            lane.wake(due)
        elif all(vouch.settled or self._is_closed(ref) for ref, vouch in self._highest(lane)):
            self._losses.doubt(lane, highest.want.ref, highest.header.lines)

    def _probe(self, lane: Lane, named: Named) -> None:
        """A batch of a closed epoch needs an honest set, whose vouches may be on pages yet unread."""
        context, want = self._context, named.want
        if not named.probes:
            named.probe_at = min(named.probe_at, context.now + context.timing.lag)
        if context.now >= named.probe_at:
            for link in context.common_links():
                if not named.vouchers & link.peer.bit:
                    link.say(Probe(lane.id, want.ref))
            named.probe_at = context.now + context.timing.retry * 2 ** min(named.probes, 8)
            named.probes += 1
        lane.wake(named.probe_at)

    def _read_on(self, link: Link, lane: Lane, reading: _Reading) -> bool:
        """Ask for the next page once there is room. Returns whether any of the list is unread."""
        context, waiting = self._context, self.named[lane]
        if reading.rest is None and reading.put_off and not reading.asked:
            if context.now < reading.resume_at:
                lane.wake(reading.resume_at)
                return True
            reading.rest, reading.put_off = reading.put_off, None
        if reading.rest and not reading.asked:
            its = [ref for ref, each in waiting.items() if each.first is link.peer]
            if len(its) > context.limits.heads // 2:
                if any(waiting[ref].awaits(link.peer) for ref in its):
                    return True
                if unreported := self._unreported(lane):
                    self._note_doubtful(lane, unreported)
                for ref in its:
                    for peer in waiting.pop(ref).want.sources:
                        self._put_off(peer.link, lane, ref)
            link.say(More(lane.id, reading.rest))
            reading.rest, reading.asked = None, reading.rest
        return reading.is_unread

    def _put_off(self, link: Link | None, lane: Lane, ref: Ref) -> None:
        if link and link in self._reading:
            reading = self._reading[link].setdefault(lane, _Reading())
            reading.put_off = max(ref, reading.put_off or ref)
            reading.resume_at = self._context.now + self._context.timing.stall
            lane.wake(reading.resume_at)

    def is_level(self, link: Link, is_whole: bool = True) -> bool:
        """Whether this member vouches for all that the peer has handed over, as far as it may.

        Once it has, it gets a while for each new batch, since a liar can keep them coming.
        So does a gap, if its folder `is_whole`.
        """
        if not link.handed_over:
            return False
        due = self._context.now - self._context.timing.overdue if link.told_level else math.inf
        gap_due = self._context.now - self._context.timing.overdue if is_whole else math.inf
        for lane in self._context.lanes.values():  # a gap that a liar has made keeps the peer as busy
            if lane.has_had_gap(gap_due) and lane.id not in link.filling:
                return False
        for reading in self._reading[link].values():
            refs = reading.rest, reading.asked, reading.put_off
            if reading.since <= due and any(ref and not self._is_closed(ref) for ref in refs):
                return False
        return not any(
            named.since <= due and named.vouchers & link.peer.bit and self.may_follow(ref, named)
            for lane, waiting in self.named.items()
            for ref, named in waiting.items()
            if not lane.is_in_gap(ref)
        )

    def is_idle(self) -> bool:
        """Whether it has delivered, skipped or reported all that members have named."""
        if any(each.is_unread for readings in self._reading.values() for each in readings.values()):
            return False
        for lane, waiting in self.named.items():
            if self._unreported(lane) or any(
                named.vouchers and self.may_follow(ref, named) for ref, named in waiting.items()
            ):
                return False
        return all(
            vouch.settled
            or not self._lacks(lane, ref)
            or (self._is_closed(ref) and not self._context.running.quorums.is_honest(vouch.vouchers))
            for lane in self._context.lanes.values()
            for ref, vouch in self._highest(lane)
        )

    def forget(self) -> None:
        """Once every member has handed over again, drop the short hashes of closed epochs."""
        context = self._context
        if self._forgetting is None:
            links = [peer.link for peer in context.running.peers]
            if not all(link and link.handed_over and self.is_level(link) for link in links) or any(
                reading.rest or reading.asked
                for readings in self._reading.values()
                for reading in readings.values()
            ):
                return
            if any(map(self._unreported, self.named)):  # only the hashes show that they were not delivered
                return
            if any(lane.tasks for lane in context.lanes.values()):  # they may yet bring a closed fork
                return
            self._forgetting = self._forget(context.running.certificate.closed_before)
        for steps, _ in enumerate(self._forgetting):
            if steps == 256:
                context.wake(context.now)
                break

    def _forget(self, before: int) -> Iterator[None]:
        chains = self._chains
        for lane in list(self._context.lanes.values()):
            for ref in [*dict(self._list(lane)), *self.named.get(lane, ())]:
                if self._is_closed(ref) and chains.has_delivered(lane, ref):
                    chains.marks.pin(lane, ref)
            yield from chains.marks.forget(lane, before)
