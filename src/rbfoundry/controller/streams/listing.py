"""Rule 2: a member lists a stream if an honest set does, or on its origin's word, which is paced.

A listing is never taken back while its epoch is open, since votes rest on it. So a liar's streams are held
down at the door: by a pace, and by a limit that no ordinary member reaches.
"""

from collections import Counter
from collections.abc import Callable

from rbfoundry.controller.streams import rows
from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.peers import Link, Peer
from rbfoundry.controller.streams.state import StreamState

BURST = 256  # streams that one key may open at once
SECONDS_PER_STREAM = 30.0  # after that
MOST_STREAMS = 16_384  # of one key in one epoch, on its word alone
MOST_HEARSAY = 1024  # streams of one name that a peer lists and this member does not
_REPEATS = 64  # listings that a peer is sent again with each heartbeat


class Listing:
    """`on_forget` is told of each stream that leaves this member's memory."""

    def __init__(self, context: Context, on_forget: Callable[[StreamState], None]) -> None:
        self._context, self._on_forget = context, on_forget
        self._hearsay: dict[tuple[Peer, str], dict[StreamState, None]] = {}  # the oldest first
        self._paid_until: dict[Peer, float] = {}
        self._paced: dict[Peer, StreamState] = {}  # the highest of each origin that waits for its turn
        streams = context.streams.values()
        self.first_hand = Counter((each.origin.key, each.epoch) for each in streams if each.first_hand)

    def on_listed(self, link: Link, stream: StreamState) -> None:
        context, peer = self._context, link.peer
        stream.listers[peer] = True
        link.unlisted.pop(stream, None)
        if stream.listed:
            for row in stream.rows:
                context.recount(row)
            return
        hearsay = self._hearsay.setdefault((peer, stream.name), {})
        hearsay[stream] = None
        if len(hearsay) > MOST_HEARSAY:
            self._unsay(peer, next(iter(hearsay)))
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
        if not stream.listed and context.is_honest(stream.epoch, witnesses):
            self.add(stream)

    def _take_word(self, origin: Peer, stream: StreamState) -> None:
        context, tally = self._context, (stream.origin.key, stream.epoch)
        if stream.epoch < context.folder.closed or self.first_hand[tally] >= MOST_STREAMS:
            return
        if origin not in context.epochs[stream.epoch].bits:
            return
        if context.now < self._turn_of(origin):
            self._paced[origin] = max(self._paced.get(origin, stream), stream, key=lambda each: each.order)
            return
        self._paid_until[origin] = max(self._paid_until.get(origin, context.now), context.now)
        self._paid_until[origin] += SECONDS_PER_STREAM
        self.first_hand[tally] += 1
        stream.first_hand = True
        self.add(stream)

    def _turn_of(self, origin: Peer) -> float:
        return self._paid_until.get(origin, self._context.now) - (BURST - 1) * SECONDS_PER_STREAM

    def advance(self) -> None:
        context = self._context
        for origin, stream in list(self._paced.items()):
            if stream.listed or origin not in stream.listers:
                del self._paced[origin]
            elif context.now >= self._turn_of(origin):
                self._take_word(origin, self._paced.pop(origin))
            else:
                context.alarm_once(f"{origin.name} opens streams too often: its key may be in use twice")
                context.wake(self._turn_of(origin))

    def add(self, stream: StreamState) -> None:
        context = self._context
        stream.listed = True
        context.save_stream(stream)
        for peer in stream.listers:
            self._hearsay[peer, stream.name].pop(stream, None)
        for row in stream.rows:
            row.lane.rows[stream.order] = row
            context.recount(row)
        for link in context.links:
            if link.peer not in stream.listers:
                link.unlisted[stream] = None
        self.announce(stream)

    def announce(self, stream: StreamState) -> None:
        for link in self._context.links:
            link.listings[stream] = None
            link.wake()

    def overlooked(self, link: Link) -> list[StreamState]:
        """The next streams that the peer should list by now. It may have had no room for the hearsay."""
        context, found = self._context, []
        for stream in link.unlisted if link.peer.answered else ():
            epoch = context.epochs[stream.epoch]
            is_open = stream.epoch >= context.folder.closed
            if any(row.at.count for row in stream.rows) or (
                is_open and epoch.is_quorum(epoch.mask(context.listers(stream)))
            ):
                found.append(stream)
        return sorted(found, key=lambda stream: stream.order)[:_REPEATS]

    def forget_peer(self, peer: Peer) -> None:
        """A new connection has begun, and the peer may have another folder."""
        for stream in list(self._context.streams.values()):
            if peer in stream.listers:
                self._unsay(peer, stream)

    def _unsay(self, peer: Peer, stream: StreamState) -> None:
        del stream.listers[peer]
        for row in stream.rows:
            row.said.pop(peer, None)
            self._context.recount(row)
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
        for link in context.links:
            link.unlisted.pop(stream, None)
            link.listings.pop(stream, None)
        self._on_forget(stream)
