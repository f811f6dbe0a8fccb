"""Rule 8: a member skips an old slot only when its peers' own words show that it cannot get the batch.

It needs an honest set's offers, and one body. So it waits, with no limit, while an honest set in reach claims
the slot and has yet to serve it, since one of those is correct. Peers that are absent, or few enough to be
all Byzantine, may never serve it. Each of those gets a limited time, and only if its answer could matter.
Only prompt offers earn that time back, so a peer cannot take it anew for each slot.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass

from rbfoundry.controller.streams.batches import LEAST_WEIGHT
from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.forgetting import Forgetting
from rbfoundry.controller.streams.peers import Peer
from rbfoundry.controller.streams.state import Lane, Row
from rbfoundry.controller.streams.wire import Header

SLOWEST_PEER = 4096  # bytes a second
_PATIENCE = 2  # times the silence after which a connection is made again


@dataclass(slots=True)
class _Wait:
    since: float
    served: int = 0  # the most bytes of one body that the peer has sent since


class Skipping:
    def __init__(self, context: Context, forgetting: Forgetting) -> None:
        self._context, self._forgetting = context, forgetting
        self._waits: dict[Lane, dict[Peer, _Wait]] = {}  # They last until the lane is served again.
        self._debts: dict[Lane, dict[Peer, float]] = {}  # the seconds that each peer's late offers have used
        self.proven: dict[Row, int] = {}  # after a forced closing: how far the origin is shown to have signed
        self._salvaging_until = -math.inf
        self._patience = _PATIENCE * context.limits.silence_seconds

    @property
    def is_salvaging(self) -> bool:
        """Whether batches that survivors have claimed are arriving. Others may be waiting behind those."""
        return self._context.now < self._salvaging_until

    def _note_salvage(self, row: Row, seconds: float) -> None:
        if row.key in self._context.claims:
            now = self._context.now
            self._salvaging_until = min(max(self._salvaging_until, now) + seconds, now + self._patience)

    def on_passed(self, row: Row) -> None:
        """A peer that stays away is waited for only once."""
        self._note_salvage(row, self._patience)
        if waits := self._waits.get(row.lane):
            self._waits[row.lane] = {peer: wait for peer, wait in waits.items() if not peer.link}
        if row.lane in self._debts and self._forgetting.old_slots(row, row.at.count + 1) <= row.at.count:
            del self._debts[row.lane]

    def on_offered(self, row: Row, peer: Peer, slots: int) -> None:
        """It has offered so many, from the next one on. One outage does not use up all of its time."""
        if wait := self._waits.get(row.lane, {}).pop(peer, None):
            debts, waited = self._debts.setdefault(row.lane, {}), self._context.now - wait.since
            debt = debts.get(peer, 0) + min(waited, self._patience / 2)
            debts[peer] = max(0, debt - slots * LEAST_WEIGHT / SLOWEST_PEER)

    def on_bytes(self, row: Row, peer: Peer, served: int, size: int) -> None:
        self._note_salvage(row, size / SLOWEST_PEER)
        if wait := self._waits.get(row.lane, {}).get(peer):
            wait.served = max(wait.served, served)

    def on_header(self, row: Row, header: Header) -> None:
        """The caller has checked its signature."""
        for order, slot in row.place(header.slot), *header.afters:
            if (named := row.lane.rows.get(order)) and named.key in self._context.claims:
                self.proven[named] = max(self.proven.get(named, 0), slot)

    def on_disconnect(self) -> None:
        """A member that is cut off cannot blame its peers for their silence."""
        if not self._context.hears_a_quorum():
            self._waits.clear()
            self._debts.clear()

    def is_waiting(self, row: Row) -> bool:
        """Whether the row must be looked at again although nothing has arrived."""
        return row.lane in self._waits and self._forgetting.old_slots(row, row.ahead) > row.at.count

    def target(self, row: Row, offers: Mapping[Peer, bytes] | None) -> int:
        """The count to skip to, or 0. `offers` are the next slot's, or None if only its body is lacking."""
        context, count, since = self._context, row.at.count, row.stream.epoch
        limit = self._forgetting.old_slots(row, row.ahead)
        if max(limit, context.salvageable(row)) <= count or not context.hears_a_quorum():
            return 0
        if limit <= count:
            return self._salvage_from(row)
        pending = [peer for peer in context.servers(row, count) if peer not in (offers or ())]
        if context.is_honest(since, pending):
            return 0
        unheard = (peer for peer in context.peers.values() if not (peer.link and peer.answered))
        pending += (peer for peer in unheard if peer.is_seated and not peer.liar and peer is not context.me)
        debts = {} if offers is None else self._debts.get(row.lane, {})
        awaited = [peer for peer in pending if self._has_time(row, peer, debts.get(peer, 0))]
        if awaited and (offers is None or self._would_do(row, offers, awaited)):
            return 0
        failed = set(pending) - set(awaited)
        lows = sorted({said.low for said in row.said.values() if count < said.low < limit})
        served = (low for low in lows if context.is_honest(since, set(context.servers(row, low)) - failed))
        return next(served, limit)

    def _salvage_from(self, row: Row) -> int:
        """After a forced closing too few may be left to show marks. The history begins where theirs do.

        A survivor may be Byzantine, so only the origin's signature shows that the stream goes on so far.
        """
        context, count = self._context, row.at.count
        if max(row.at.done, row.at.low) < count or self._is_handed_on(row):
            return 0
        others = (peer for peer in context.survivors if peer is not context.me)
        if [peer for peer in others if not (peer.link and peer.answered) and self._has_time(row, peer)]:
            return 0
        low = min([context.salvageable(row), *(said.low for said in row.said.values() if said.low > count)])
        return low if low <= self.proven.get(row, 0) else 0

    def _is_handed_on(self, row: Row) -> bool:
        """Whether the next slot is still to be expected from those that claim it."""
        context, count = self._context, row.at.count
        servers = context.servers(row, count)
        awaits_pledges = context.pledged(row, count) and row.ahead <= count
        if awaits_pledges or self.is_salvaging or context.is_honest(row.stream.epoch, servers):
            return bool(servers)
        return bool([peer for peer in servers if self._has_time(row, peer)])

    def _has_time(self, row: Row, peer: Peer, debt: float = 0) -> bool:
        now = self._context.now
        wait = self._waits.setdefault(row.lane, {}).setdefault(peer, _Wait(now))
        return now < wait.since + self._patience - debt + wait.served / SLOWEST_PEER

    def _would_do(self, row: Row, offers: Mapping[Peer, bytes], awaited: list[Peer]) -> bool:
        sides = ([peer for peer in offers if offers[peer] == digest] for digest in {*offers.values()})
        return any(self._context.is_honest(row.stream.epoch, {*side, *awaited}) for side in ([], *sides))
