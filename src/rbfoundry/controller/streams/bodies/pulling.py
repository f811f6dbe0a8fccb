"""Gets the offers and bodies that a member lacks. Its timers choose whom to ask, and never what is true.

`skipping.py` says when a slot is not worth asking for any more.
"""

import math
from collections import defaultdict

from rbfoundry.controller.streams.batches import Batch, digest_of
from rbfoundry.controller.streams.bodies.pieces import Joiner
from rbfoundry.controller.streams.bodies.serving import ANSWER_BYTES
from rbfoundry.controller.streams.bodies.skipping import Skipping
from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.forgetting import Forgetting
from rbfoundry.controller.streams.history import Cache
from rbfoundry.controller.streams.peers import Link, Peer
from rbfoundry.controller.streams.state import Lane, Row, StreamState
from rbfoundry.controller.streams.votes.voting import Voting
from rbfoundry.controller.streams.wire import MAX_BODY_BYTES, MAX_PULL, Header, Holds, Offers, Piece, Pull

_MOST_PATIENCE = 64  # times as long as a source gets at first
_REST = 20  # a source that has been slow is passed over for so many times as long as it took
_LONGEST_ANSWER = ANSWER_BYTES + 2 * MAX_BODY_BYTES  # with a body that was on its way, and its last


class _Gap:
    """What one row lacks."""

    def __init__(self, count: int, held: int, due: float) -> None:
        self.count, self.held = count, held  # that it had reason to want when the gap was seen
        self.due = due  # when to ask, or to ask another
        self.source: Peer | None = None  # whose answer is under way
        self.asked: Peer | None = None  # the last source
        self.asked_at = -math.inf
        self.asked_from = -1, -1  # the row's count, and its held or pledged slots, at that time
        self.credited = -1, 0  # the slot whose body has last earned time, and how many of its bytes
        self.served = 0  # the bytes that have earned the source time
        self.failures = 0  # since it last made progress
        self.lone_source = -1, math.inf  # a slot that only its origin has had, and since when


class Pulling:
    def __init__(
        self, context: Context, cache: Cache, voting: Voting, forgetting: Forgetting, follows_offers: bool
    ) -> None:
        self._context, self._cache, self._voting = context, cache, voting
        self.skipping = Skipping(context, forgetting)
        self._follows_offers = follows_offers
        self._gaps: dict[Row, _Gap] = {}
        self._offers: dict[Row, dict[int, dict[Peer, bytes]]] = {}  # only for rows that have a gap
        self._holds: dict[Row, dict[int, dict[Peer, bytes]]] = {}  # the same, after a forced closing
        self._joiners = defaultdict[tuple[Peer, bool], Joiner](Joiner)
        self._patience: dict[Lane, int] = {}  # grows while the member's own link is what is slow
        self._too_slow = defaultdict[Lane, set[Peer]](set)  # the sources since it has last grown
        self._turns: dict[Peer, float] = {}  # the source with the lowest is asked next
        self._fetched_at = -math.inf
        self._piece_at: dict[Peer, float] = {}  # when each has last sent a part of any body

    @property
    def is_fetching(self) -> bool:
        """Origins wait for such a member. None can see this itself, since all share the member's link."""
        context = self._context
        is_lately = context.now < self._fetched_at + context.timing.overdue
        return bool(self._gaps) and is_lately and not context.entered.has_liars

    # What arrives.

    def on_offers(self, peer: Peer, row: Row, offers: Offers) -> None:
        if row in self._gaps and self._follows_offers:
            slots = (self._holds if type(offers) is Holds else self._offers).setdefault(row, {})
            ahead = offers.digests[row.at.count - offers.start :] if offers.start <= row.at.count else []
            if ahead and type(offers) is not Holds and peer not in slots.get(row.at.count, ()):
                self.skipping.on_offered(row, peer, len(ahead))
            for slot, digest in enumerate(offers.digests, offers.start):
                if 0 <= slot - row.at.count < MAX_PULL:
                    slots.setdefault(slot, {})[peer] = digest
            self._context.mark_dirty(row)

    def offered(self, row: Row, slot: int) -> bytes | None:
        """The batch that an honest set offers, or after a forced closing, that a quorum has pledged."""
        offers = self._offers[row].get(slot, {}) if row in self._offers else {}
        for digest in dict.fromkeys(offers.values()):
            if self._context.is_honest(row.stream.epoch, (peer for peer in offers if offers[peer] == digest)):
                return digest
        if pledged := self._context.pledged(row, slot):
            holds, now = self._holds.get(row, {}).get(slot, {}) | offers, self._context.entered
            alike = (peer for peer, digest in holds.items() if digest == pledged)
            return pledged if now.is_quorum(now.mask([self._context.me, *alike])) else None
        return None

    def is_assured(self, row: Row) -> bool:
        """Whether an honest set in reach offers the same batch for the next slot, or has yet to answer."""
        context, at = self._context, row.at
        offers, sides = (
            self._offers.get(row, {}).get(at.count, {}),
            defaultdict[bytes | None, list[Peer]](list),
        )
        for peer in context.servers(row, at.count) if self._wanted(row)[0] > at.count else ():
            sides[offers.get(peer)].append(peer)
        return any(context.is_honest(row.stream.epoch, side) for side in sides.values())

    def claimed(self, row: Row, slot: int) -> bytes:
        """The batch that a survivor of a forced closing offers, if any."""
        offers, claims = self._offers.get(row, {}).get(slot, {}), self._context.claimants(row)
        digests = (offers[peer] for peer in offers if slot < claims.get(peer, 0))
        return next((digest for digest in digests if digest in self._cache.at(row, slot)), b"")

    def on_passed(self, row: Row, slot: int) -> None:
        for words in self._offers, self._holds:
            if row in words:
                words[row].pop(slot, None)
        self.skipping.on_passed(row)

    def on_piece(self, peer: Peer, piece: Piece) -> None:
        context = self._context
        header, body = self._joiners[peer, bool(piece.header and piece.header.urgent)].add(piece)
        self._piece_at[peer] = context.now
        if any(gap.source for gap in self._gaps.values()):  # An answer may wait behind any other body.
            self._fetched_at = context.now
        if (row := context.row(header.stream, header.urgent)) is None or header.slot < row.at.count:
            return
        if gap := self._gaps.get(row):
            self._allow_for(row, gap, peer, header, piece)
        if body is not None:
            context.check_header(row, digest := digest_of(header), header)
            self.skipping.on_header(row, header)
            self._cache.add(row, Batch(digest, header, body), digest == self.offered(row, header.slot))

    def _allow_for(self, row: Row, gap: _Gap, peer: Peer, header: Header, piece: Piece) -> None:
        """Only new bytes of the next body that is lacking earn time, and no more than its origin has signed.

        An origin's uplink serves everyone at once. While it sends the next body, nobody else is asked.
        """
        context, slot, patience = self._context, header.slot, self._patience.get(row.lane, 1)
        is_push = gap.source is None and peer.key == row.stream.origin.key and slot <= row.at.held
        if not (is_push or peer is gap.source) or slot >= row.at.count + MAX_PULL:
            return
        if not is_push and gap.served > _LONGEST_ANSWER and context.entered.has_liars:
            return
        if slot > gap.credited[0] and slot == self._first_lacking(row, slot + 1):
            if len(piece.data) < header.size:  # A whole body is about to be checked.
                context.check_header(row, digest_of(header), header)
            gap.credited = slot, piece.offset
        stop = piece.offset + len(piece.data)
        if slot == gap.credited[0] and (size := min(stop - gap.credited[1], len(piece.data))) > 0:
            gap.credited, gap.served = (slot, stop), gap.served + size
            self._fetched_at = context.now
            self.skipping.on_bytes(row, peer, stop, size)
            seconds = size * patience / context.limits.progress_bytes
            seconds *= context.entered.certificate.n if is_push else 1
            gap.due = min(gap.due + seconds, context.now + patience * context.timing.stall)

    def on_pulled(self, peer: Peer, row: Row) -> None:
        context, gap = self._context, self._gaps.get(row)
        if gap and gap.source is peer:
            if context.now < gap.asked_at + context.timing.stall:
                self._patience[row.lane] = max(self._patience.get(row.lane, 1) // 2, 1)
            if context.entered.has_liars:  # It may have served just fast enough to count as progress.
                self._rest(gap, peer)
            gap.source, gap.due = None, context.now + context.timing.retry * min(gap.failures + 1, 8)
            context.mark_dirty(row)

    def on_answered(self) -> None:
        for gap in self._gaps.values():
            if gap.source is None:
                gap.due = self._context.now

    def on_disconnect(self, link: Link) -> None:
        self.skipping.on_disconnect()
        for urgent in (False, True):
            self._joiners[link.peer, urgent].on_disconnect()
        for row, gap in self._gaps.items():
            if gap.source is link.peer:
                gap.source, gap.due = None, self._context.now
                self._context.mark_dirty(row)

    def forget(self, stream: StreamState) -> None:
        for row in stream.rows:
            self._close(row)
            self.skipping.proven.pop(row, None)

    def _close(self, row: Row) -> None:
        self._gaps.pop(row, None)
        self._offers.pop(row, None)
        self._holds.pop(row, None)

    # Asking.

    def advance(self, row: Row) -> int:
        """Returns the count to which the row should skip, or 0."""
        context, at, gap = self._context, row.at, self._gaps.get(row)
        count, held = self._wanted(row)
        if count <= at.count and held <= at.held:
            self._close(row)
            return 0
        is_filled = gap and gap.source is None and gap.count <= at.count and gap.held <= at.held
        if gap is None or is_filled:
            is_far = count > at.count + context.limits.slots or row.stream.order < row.lane.highest
            pause = 0 if is_far else context.timing.lag
            pushed = self._joiners[context.peers[row.stream.origin.key], row.urgent]
            if pushed.is_joining(row.stream.id, at.held):
                pause = context.timing.stall  # as for any source
            gap = self._gaps[row] = _Gap(count, held, context.now + pause)
        self._leave_slow_origin(row, gap)
        if gap.asked is None and self._cache.at(row, at.count):  # The push has come, and the votes have not.
            gap.due = min(gap.due, context.now + context.timing.lag)
        has_moved = gap.asked_at > -math.inf and gap.asked_from != self._reached(row)
        if context.now >= self._due(gap) or (has_moved and gap.source is None):
            if gap.source:
                self._give_up_on(row, gap, gap.source)
            gap.failures = 0 if has_moved or gap.asked_at == -math.inf else gap.failures + 1
            if gap.failures and gap.asked:  # Its answer was of no use, however quick.
                self._turns[gap.asked] = max(self._turns.values()) + context.timing.retry
            if skip_to := self._skip_to(row):
                self._close(row)
                return skip_to
            if self._is_in_vain(row, gap) and not self.skipping.is_waiting(row):
                return 0
            self._ask(row, gap, min(max(count, held), at.count + MAX_PULL))
        context.mark_dirty_at(row, self._due(gap))
        return 0

    def _due(self, gap: _Gap) -> float:
        """A slow link explains a slow answer, but not a source that sends no part of any body."""
        if gap.source is None:
            return gap.due
        heard_at = max(gap.asked_at, self._piece_at.get(gap.source, gap.asked_at))
        return min(gap.due, heard_at + self._context.limits.silence_seconds)

    def _reached(self, row: Row) -> tuple[int, int]:
        return row.at.count, max(row.at.held, row.at.count + len(self._context.pledges.get(row.key, ())))

    def _leave_slow_origin(self, row: Row, gap: _Gap) -> None:
        """If every peer took long to get a body, its origin's link is slow. The first to have it is asked."""
        context, slot, origin = self._context, row.at.count, self._context.peers[row.stream.origin.key]
        since = gap.lone_source[1] if gap.lone_source[0] == slot else math.inf
        if all(peer is origin for peer in self._context.servers(row, slot)):
            gap.lone_source = slot, min(since, context.now)
            return
        gap.lone_source = -1, math.inf
        if context.now >= since + context.timing.overdue:
            gap.due, self._turns[origin] = context.now, context.now + context.timing.overdue

    def _wanted(self, row: Row) -> tuple[int, int]:
        """The count that the member has reason to reach, and the slots that it must hold in order to vote."""
        at, slots = row.at, self._voting.rows.get(row)
        count = max(row.ahead, self._context.salvageable(row)) if self._follows_offers else 0
        if self._voting.decision(row, at.count):
            count = max(count, at.count + 1)
        held = 0
        if slots and slots.waiting and not slots.epoch.has_liars:
            held = min(max(each.slot for each in slots.waiting) + 1, row.base + self._context.limits.slots)
        return min(count, at.stable + self._context.limits.slots), held

    def _rest(self, gap: _Gap, source: Peer) -> None:
        now = self._context.now
        self._turns[source] = max(self._turns[source], now + _REST * (now - gap.asked_at))

    def _give_up_on(self, row: Row, gap: _Gap, source: Peer) -> None:
        """Sources that may all be Byzantine do not show that the link is slow, unless they are all it has."""
        slow = self._too_slow[row.lane]
        if source in slow or self._context.entered.is_honest(self._context.entered.mask({source, *slow})):
            self._patience[row.lane] = min(2 * self._patience.get(row.lane, 1), _MOST_PATIENCE)
            slow.clear()
        slow.add(source)
        self._rest(gap, source)
        gap.source = None
        if source.link:
            source.link.say(Pull(row.stream.id, row.urgent, 0, 0, 0))

    def _ask(self, row: Row, gap: _Gap, stop: int) -> None:
        """One source is asked for the bodies. Unless its word is enough, all others are asked for offers."""
        context, at, stream = self._context, row.at, row.stream
        bodies = self._first_lacking(row, stop)
        stop = next((slot for slot in range(bodies + 1, stop) if self._has_large(row, slot)), stop)
        ahead = self._context.servers(row, at.count)
        sources = self._context.servers(row, bodies) or self._voters(row, bodies) or ahead
        has_served = gap.asked in sources and not gap.failures and self._turns[gap.asked] <= context.now
        if has_served and gap.asked and not context.entered.has_liars:
            sources = [gap.asked]  # Its link's window has grown.
        gap.asked_at, gap.asked_from, gap.credited = context.now, self._reached(row), (-1, 0)
        gap.served = 0
        gap.asked = gap.source = min(sources, key=lambda peer: self._turns.get(peer, -math.inf), default=None)
        if gap.source is None:
            self._ask_for_proof(row)
            gap.due = context.now + context.timing.retry
            return
        gap.due = context.now + context.timing.stall * self._patience.get(row.lane, 1)
        self._turns[gap.source] = max(self._turns.get(gap.source, context.now), context.now)
        is_claimed = context.salvageable(row) > at.count
        asked = context.connected() if is_claimed else ahead
        is_enough = gap.source in ahead and context.is_honest(stream.epoch, [gap.source])
        if link := gap.source.link:
            offset = self._joiners[gap.source, row.urgent].kept(stream.id, bodies)
            link.say(Pull(stream.id, row.urgent, at.count, bodies, stop, offset, is_claimed))
        origin = context.peers[stream.origin.key]  # which then stops pushing these slots
        # A liar may have voted without a body that should have ridden on its vote, so all are asked for it.
        small = next((slot for slot in range(bodies, stop) if not self._voting.is_small(row, slot)), stop)
        span = (bodies, small) if small > bodies else (stop, stop)
        for peer in dict.fromkeys([origin, *(() if is_enough and not gap.failures else asked)]):
            if peer.link and peer is not gap.source:
                peer.link.say(Pull(stream.id, row.urgent, at.count, *span, 0, is_claimed))
        if gap.failures:
            self._ask_for_proof(row)

    def _ask_for_proof(self, row: Row) -> None:
        """The first batch that a survivor has kept shows how far the member may skip."""
        proven = max(self.skipping.proven.get(row, 0), row.at.count)
        for peer, count in self._context.claimants(row).items():
            if peer.link and count and proven < (low := row.said[peer].low) < count:
                peer.link.say(Pull(row.stream.id, row.urgent, low, low, low + 1))

    def _has_large(self, row: Row, slot: int) -> bool:
        """Whether it has a body for the slot that came in pieces, and so should not come again."""
        most = self._context.limits.inline_bytes
        return any(batch.header.size > most for batch in self._cache.at(row, slot).values())

    def _first_lacking(self, row: Row, stop: int) -> int:
        """A body that it has may be a rival of the one that it needs."""
        at = row.at
        for slot in range(at.count, stop):
            cached, held = self._cache.at(row, slot), row.records.get(slot)
            if needed := self._voting.decision(row, slot) or self.offered(row, slot):
                if needed not in cached and not (held and held.digest == needed):
                    return slot
            elif slot >= at.held and not (cached or self._context.pledged(row, slot)):
                return slot
        return stop

    def _voters(self, row: Row, slot: int) -> list[Peer]:
        """Those that have voted in this slot or a later one. They may have passed it without saying so."""
        voted: dict[Peer, None] = {}
        if slots := self._voting.rows.get(row):
            candidates = (
                one
                for each in slots.instances.values()
                if each.slot >= slot
                for one in each.candidates.values()
            )
            ranks = {vote // slots.program.types for candidate in candidates for vote in candidate.votes}
            voted = {peer: None for peer, rank in slots.rank_of.items() if peer.link and rank in ranks}
        return list(voted)

    # Skipping.

    def _skip_to(self, row: Row) -> int:
        at = row.at
        offered = self.offered(row, at.count)
        if not offered and at.done == at.count and self._is_split(row) and self._context.hears_a_quorum():
            return at.count + 1
        offers = self._offers.get(row, {}).get(at.count, {})
        return self.skipping.target(row, None if offered else offers)

    def _is_in_vain(self, row: Row, gap: _Gap) -> bool:
        """Whether all that could serve the next slot have been asked. One that gets it later will say so."""
        epoch, servers = self._context.epochs[row.stream.epoch], self._context.servers(row, row.at.count)
        if self._context.salvageable(row) > row.at.count:
            return False
        if epoch.has_liars and not servers:  # Its origin may have given nobody the body.
            return gap.failures > epoch.certificate.n
        offers = self._offers.get(row, {}).get(row.at.count, {})
        is_closed = row.stream.epoch < self._context.folder.closed
        has_all = bool(offers) and all(peer in offers for peer in servers)
        return is_closed and has_all and not self.offered(row, row.at.count)

    def _is_split(self, row: Row) -> bool:
        """Whether correct members differ on the next slot of a closed epoch, which was beyond its model."""
        context = self._context
        offers = self._offers.get(row, {}).get(row.at.count, {})
        if row.stream.epoch >= context.folder.closed or not offers:
            return False
        return all(
            context.is_honest(row.stream.epoch, (peer for peer in offers if offers[peer] != digest))
            for digest in offers.values()
        )
