"""Rule 2: a member lists a stream if an honest set does, or on its origin's word, which is paced.

A listing is never taken back while its epoch is open, since votes rest on it. So a Byzantine member's streams
are held down at the door. Their price doubles as a key's streams add up, so a century pays for about 17,000,
and yet no member is ever refused for good.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from weakref import WeakSet

from rbfoundry.controller.streams import rows
from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.peers import Link, Peer
from rbfoundry.controller.streams.state import StreamState

BURST = 256  # streams that one key may open at once
SECONDS_PER_STREAM = 30.0  # after that
SLOWING_STREAMS = 1024  # of one key in one epoch, which double the price of the next
MANY = 4 * SLOWING_STREAMS  # beyond which health warns
MOST_HEARSAY = 1024  # streams of one name that a peer lists and this member does not
_REPEATS = 64  # listings that a peer is sent again with each heartbeat, on any one member's word


class Listing:
    """`on_forget` is told of each stream that leaves this member's memory."""

    def __init__(self, context: Context, on_forget: Callable[[StreamState], None]) -> None:
        self._context, self._on_forget = context, on_forget
        self._hearsay: dict[tuple[Peer, str], dict[StreamState, None]] = {}  # the oldest first
        self._allowances: dict[Peer, tuple[float, float]] = {}  # the streams that each may open, as of when
        self._paced: dict[Peer, tuple[StreamState, float]] = {}  # the highest that waits, and until when
        self.flooded: WeakSet[Link] = WeakSet()  # whose peers may have had no room for this member's listings
        streams = context.streams.values()
        self.first_hand = Counter((each.origin.key, each.epoch) for each in streams if each.first_hand)

    def on_listed(self, link: Link, stream: StreamState) -> None:
        context, peer = self._context, link.peer
        stream.listers[peer] = True
        link.unlisted.pop(stream, None)
        if stream.listed:
            for row in stream.rows:
                row.stale = True
                if row.instances:  # Listers only decide whether those may begin or end.
                    context.mark_dirty(row)
            return
        hearsay = self._hearsay.setdefault((peer, stream.name), {})
        hearsay[stream] = None
        if len(hearsay) > MOST_HEARSAY:
            waiting = self._paced[peer][0] if peer in self._paced else None
            self._unsay(peer, next(each for each in hearsay if each is not waiting))
        self.consider(stream)
        if not stream.listed and peer.name == stream.name:
            self._take_word(peer, stream)

    def consider(self, stream: StreamState) -> None:
        """In a closed epoch, only a stream that has a batch is worth its rows."""
        context = self._context
        if stream.epoch >= context.folder.closed:
            witnesses = list(stream.listers)
        else:
            witnesses = [peer for peer in stream.listers if any(row.count_of(peer) for row in stream.rows)]
        is_claimed = any(row.key in context.claims for row in stream.rows)
        if not stream.listed and (is_claimed or context.is_honest(stream.epoch, witnesses)):
            self.add(stream)

    def _take_word(self, origin: Peer, stream: StreamState) -> None:
        context = self._context
        if stream.epoch >= context.folder.closed and origin in context.epochs[stream.epoch].bits:
            self._pace(origin, stream)

    def _pace(self, origin: Peer, stream: StreamState) -> None:
        context, tally = self._context, (stream.origin.key, stream.epoch)
        # A correct stream names a folder and two processes of each member at most. A longer one pays more.
        length = (len(stream.signed.blanks) + len(stream.signed.met)) // (2 * len(context.peers))
        price = 2 ** (self.first_hand[tally] // SLOWING_STREAMS) * max(length, 1)
        allowance, since = self._allowances.get(origin, (BURST, context.now))
        allowance = min(allowance + (context.now - since) / SECONDS_PER_STREAM, max(BURST, price))
        if allowance < price:
            context.alarm_once(f"{origin.name} opens streams too often: its key may be in use twice")
            waiting = self._paced.get(origin, (stream,))[0]
            highest = waiting if origin in waiting.listers and waiting.order > stream.order else stream
            self._paced[origin] = highest, context.now + (price + 0.001 - allowance) * SECONDS_PER_STREAM
            return
        self._allowances[origin] = allowance - price, context.now
        self.first_hand[tally] += 1
        stream.first_hand = True
        self.add(stream)

    def is_superseded(self, peer: Peer) -> bool:
        """Under crash faults, whether its key has a stream from a blank folder, which it does not list."""
        context, now = self._context, self._context.entered
        if now.has_liars or context.me not in now.bits:
            return False  # A running peer would not list the stream on this member's word.
        return any(
            stream.signed.blanks and stream.origin.key == peer.key and peer not in stream.listers
            for stream in (row.stream for row in context.lanes[peer.name][0].rows.values())
            if context.folder.closed <= stream.epoch <= now.number
        )

    def _own_price(self) -> float:
        """In seconds, at this member's peers."""
        context = self._context
        rows = context.lanes[context.me.name][0].rows
        streams = sum(order.epoch == context.chain.latest.number for order in rows)
        return SECONDS_PER_STREAM * (1 << streams // SLOWING_STREAMS)

    def _own_debt(self) -> float:
        """The seconds until the peers' allowances are full again. If the clock has jumped, it is unknown."""
        debt = self._context.folder.paid_until - self._context.world.time_ns() / 1e9
        return debt if 0 < debt <= BURST * SECONDS_PER_STREAM else 0

    def charge_own(self) -> None:
        debt = min(self._own_debt() + self._own_price(), BURST * SECONDS_PER_STREAM - 1)
        self._context.folder.paid_until = self._context.world.time_ns() / 1e9 + debt

    def pause_for_own(self) -> float:
        """How long a start with nothing to send waits, so that half of its allowance is left for alarms."""
        context, price = self._context, self._own_price()
        excess = self._own_debt() + price - BURST * SECONDS_PER_STREAM / 2
        return min(max(excess, 0), price) if context.epochs[context.chain.latest.number].has_liars else 0

    def advance(self) -> None:
        context = self._context
        for origin, (stream, due) in list(self._paced.items()):
            if context.now >= due:
                del self._paced[origin]
                if not stream.listed and origin in stream.listers:
                    self._take_word(origin, stream)
        for _, due in self._paced.values():
            context.wake(due)

    def add(self, stream: StreamState) -> None:
        context = self._context
        stream.listed = True
        context.save_stream(stream)
        for peer in stream.listers:
            self._hearsay[peer, stream.name].pop(stream, None)
        for row in stream.rows:
            if ended := row.lane.rows.get(row.lane.highest):
                context.recount(ended)
            row.join_lane()
            context.recount(row)
        for link in context.links:
            if link.peer not in stream.listers:
                self.expect(link, [stream])
            link.listings[stream] = None
            link.wake()

    def expect(self, link: Link, streams: Iterable[StreamState]) -> None:
        """This member lists the streams, and the peer does not yet."""
        link.unlisted |= dict.fromkeys(streams)
        if len(link.unlisted) > MOST_HEARSAY:
            self.flooded.add(link)

    def overlooked(self, link: Link) -> list[StreamState]:
        """The next streams that the peer should list by now. It may have had no room for the hearsay.

        Each reason for a repeat has its own turns, so no liar's claims can crowd out a correct member's.
        """
        is_level = link.peer.standing and link.peer.standing.closed >= self._context.folder.closed
        if link in self.flooded and is_level and 2 * len(link.unlisted) <= MOST_HEARSAY:
            self.flooded.discard(link)  # The peer has room for all of them now, so once more is enough.
            return sorted(link.unlisted, key=lambda stream: stream.order)
        queues = defaultdict[tuple[Peer | None, bool], list[StreamState]](list)
        for stream in sorted(link.unlisted, key=lambda stream: stream.order):
            for claimant in self._claimants(link, stream):
                queues[claimant, stream.epoch < self._context.folder.closed].append(stream)
        return list(dict.fromkeys(stream for queue in queues.values() for stream in queue[:_REPEATS]))

    def _claimants(self, link: Link, stream: StreamState) -> list[Peer | None]:
        """The members that have a batch in it, and None if a quorum lists it, so that votes may begin.

        Only an honest set that is in reach can convince the peer, so without one nothing is repeated. Liars
        can take their part of a quorum back, but not what a correct member has decided on their word.
        """
        context, epoch = self._context, self._context.epochs[stream.epoch]
        is_open, listers = stream.epoch >= context.folder.closed, context.listers(stream)
        counts = (context.in_reach(context.counts(row)) for row in stream.rows)
        holders = list({peer: None for each in counts for peer, count in each.items() if count})
        is_quorate = is_open and epoch.is_quorum(epoch.mask(listers))
        takes_listers = is_quorate or (is_open and link in self.flooded)
        witnesses = context.in_reach(dict.fromkeys(listers, 1)) if takes_listers else holders
        return [*holders, *[None] * is_quorate] if context.is_honest(stream.epoch, witnesses) else []

    def forget_peer(self, peer: Peer) -> None:
        """A new connection has begun, and the peer may have another folder."""
        for stream in list(self._context.streams.values()):
            if peer in stream.listers:
                self._unsay(peer, stream)

    def _unsay(self, peer: Peer, stream: StreamState) -> None:
        del stream.listers[peer]
        for row in stream.rows:
            row.said.pop(peer, None)
            row.stale = True
        if not stream.listed:
            del self._hearsay[peer, stream.name][stream]
            if not stream.listers:
                self._forget(stream)

    def on_closing(self) -> None:
        """Delete the empty streams. A peer that fills one later sends its listing again."""
        context = self._context
        for stream in list(context.streams.values()):
            is_empty = not any(row.at.held or row.at.stable or row.said for row in stream.rows)
            if stream.epoch < context.folder.closed and is_empty:
                for peer in stream.listers:
                    self._hearsay.get((peer, stream.name), {}).pop(stream, None)
                self._forget(stream)

    def _forget(self, stream: StreamState) -> None:
        context = self._context
        if stream.listed:
            context.store.put(rows.STREAM + stream.id, None)
        stream.listed, stream.listers = False, {}
        del context.streams[stream.id]
        for row in stream.rows:
            row.lane.rows.pop(stream.order, None)
            row.lane.unfinished.pop(row, None)
        for link in context.links:
            link.unlisted.pop(stream, None)
            link.listings.pop(stream, None)
        self._on_forget(stream)
