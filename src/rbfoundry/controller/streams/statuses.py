"""Tells each peer this member's status: the whole of it on a new connection, and then its changes.

The parts leave in a fixed order, so that whatever prefix of them has arrived is safe to act on. The epoch
comes before the counts that were reached in it, a mark before the skip that it allowed, and a higher stream
before any later listing of a lower one. Counts wait for the heartbeat, unless some rule waits for them.

Each name's latest streams are listed one by one, and the rest are folded into a hash. A receiver that has the
same hash takes its own counts for the sender's. One that has not asks for them.
"""

from hashlib import sha256

from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.listing import Listing
from rbfoundry.controller.streams.peers import Frame, Link, Peer
from rbfoundry.controller.streams.state import Row, StreamState
from rbfoundry.controller.streams.votes.ballots import Ballots
from rbfoundry.controller.streams.votes.voting import Voting
from rbfoundry.controller.streams.wire import (
    MAX_LISTED,
    Certified,
    Complete,
    Counts,
    HasDrained,
    Listed,
    LooseCounts,
    Mark,
    Order,
    Standing,
    Summary,
    pack,
)

_TELLINGS = 16  # at least, while it vouches for a share of one row
_UNFOLDED = 2  # streams of each name


def _summary_of(name: str, below: Order, streams: list[StreamState]) -> Summary:
    counts = [(each.id, [(row.at.count, row.at.stable) for row in each.rows]) for each in streams]
    return Summary(name, below, sha256(pack(counts)).digest())


class Statuses:
    def __init__(self, context: Context, listing: Listing, voting: Voting, ballots: Ballots) -> None:
        self._context, self._listing, self._voting, self._ballots = context, listing, voting, ballots
        self._standing: Standing | None = None
        self._askers: dict[Row, dict[Peer, int]] = {}  # the count at which each wants to be told
        self._tells_all = False

    # What must be told, and when.

    def restate(self, started: bool, is_admitted: bool, is_fetching: bool, is_full: bool) -> None:
        context, folder, now = self._context, self._context.folder, self._context.entered
        bundles = tuple((each.number, each.bundle) for each in context.open_epochs() if each.bundle)
        down = now.everyone & ~now.mask(context.connected())
        standing = Standing(
            now.number,
            folder.closed,
            bundles[-MAX_LISTED:],
            folder.blank,
            started,
            down,
            folder.met[context.me.name],
            is_admitted,
            met=tuple(folder.met[name] for name in now.certificate.names if name in folder.met),
            saves_for_peers=True,
            is_fetching=is_fetching and not is_full,  # Release 0.10.0 reads only this.
            is_full=is_full,
        )
        if standing != self._standing:
            self._standing = standing
            for link in context.links:
                link.wake()

    def on_connect(self, link: Link) -> None:
        context = self._context
        link.marks = {lane: None for both in context.lanes.values() for lane in both if lane.mark.order.epoch}
        for name in context.lanes:
            streams = self._streams_of(name)
            self._listing.expect(link, streams)
            for stream in streams[:_UNFOLDED]:
                self._show(link, stream)
            if folded := streams[_UNFOLDED:]:
                link.folded[name] = folded
                link.summaries.append(_summary_of(name, streams[_UNFOLDED - 1].order, folded))
        link.wake()

    def _streams_of(self, name: str) -> list[StreamState]:
        """Those that the member lists, the highest first."""
        rows = self._context.lanes[name][0].rows
        return [rows[order].stream for order in sorted(rows, reverse=True)]

    def take_summary(self, link: Link, summary: Summary) -> bool:
        """Returns whether it matches."""
        streams = [each for each in self._streams_of(summary.name) if each.order < summary.below]
        if summary != _summary_of(summary.name, summary.below, streams):
            return False
        for stream in streams:
            stream.listers[link.peer] = True
            link.unlisted.pop(stream, None)
            for row in stream.rows:
                if row.at.count or row.at.stable:
                    row.said[link.peer] = Counts(
                        stream.id, row.urgent, row.at.count, row.at.stable, row.at.count
                    )
        return True

    def on_listed(self, link: Link, stream: StreamState) -> None:
        """A peer that lists a stream late may have had no room for this member's listing, counts or votes."""
        may_lack = link in self._listing.flooded or any(row.at.count for row in stream.rows)
        if link.peer.answered and stream in link.unlisted and may_lack:
            self._show(link, stream)

    def on_standing(self, link: Link, standing: Standing) -> None:
        """A closing deletes the streams that are empty at the peer. So it is shown each that has begun."""
        context, peer = self._context, link.peer
        before = peer.standing.closed if peer.standing else context.folder.closed
        for stream in context.streams.values() if before < standing.closed else ():
            is_kept = any(row.count_of(peer) for row in stream.rows)
            has_begun = any(row.at.count for row in stream.rows)
            if before <= stream.epoch < standing.closed and not is_kept and has_begun:
                self._show(link, stream)

    def on_unfold(self, link: Link, names: list[str]) -> None:
        for name in names:
            for stream in link.folded.pop(name, ()):
                if stream.listed:
                    self._show(link, stream)
        link.is_complete = False
        link.wake()

    def _show(self, link: Link, stream: StreamState) -> None:
        link.listings[stream] = None
        link.counts |= {row: None for row in stream.rows if row.at.count or row.at.stable}
        for row in stream.rows:
            self._voting.repeat(link, row)

    def on_vouched(self, row: Row, asks: bool) -> None:
        context, at = self._context, row.at
        if (
            2 * (at.count - row.told[0]) >= context.limits.slots
            or _TELLINGS * (at.weight - row.told[1]) >= context.share
            or context.has_ended(row)
            or self._voting.is_crowded(row)
            or context.entered.uniform
        ):
            self.tell_all()
        if asks:
            self._tell(context.peers[row.stream.origin.key], row)
        if askers := self._askers.get(row):
            for peer in [peer for peer, count in askers.items() if count <= at.count]:
                self._tell(peer, row)
                del askers[peer]

    def on_ask(self, peer: Peer, row: Row, count: int) -> None:
        if row.stream.listed:
            if count > row.at.count:
                self._askers.setdefault(row, {})[peer] = count
            self._tell(peer, row)

    def _tell(self, peer: Peer, row: Row) -> None:
        if peer.link:
            peer.link.counts[row] = None
            peer.link.wake()

    def tell_all(self) -> None:
        self._tells_all = True

    def advance(self, beats: bool) -> None:
        context = self._context
        if context.untold and (beats or self._tells_all):
            untold = {row: None for row in context.untold if row.at.count or row.at.stable}
            begun = {row.stream: None for row in untold if row.at.count and not row.told[0]}
            for row in untold:
                row.told = row.at.count, row.at.weight
            for link in context.links:
                closed = link.peer.standing.closed if link.peer.standing else context.folder.closed
                link.listings |= {stream: None for stream in begun if stream.epoch < closed}
                link.counts |= untold
                link.wake()
            context.untold.clear()
        self._tells_all = False
        if beats:
            for link in context.links:
                self._beat(link)

    def _beat(self, link: Link) -> None:
        if link.peer.answered:
            for stream in self._listing.overlooked(link):
                self._show(link, stream)
        link.beats = True
        link.wake()

    # Writing it.

    def fill_epochs(self, link: Link, frame: Frame) -> bool:
        """The part that even a removed key is told. Returns whether all of it has left."""
        context = self._context
        if link.known < context.chain.latest.number:
            for certificate in context.chain.after(link.known):
                if frame.room <= 0:
                    return False
                frame.add(Certified(certificate.to_bytes()))
                link.known = certificate.number
        if self._standing and link.standing is not self._standing:
            frame.add(self._standing)
            link.standing = self._standing
        standing = link.peer.standing
        while link.drained and standing and frame.room > 0:
            if (drained := link.drained.popleft()).number > standing.closed:
                frame.add(HasDrained(drained.key, drained.number, drained.signature))
        return frame.room > 0

    def fill_streams(self, link: Link, frame: Frame) -> bool:
        """The part that comes before any vote. Returns whether all of it has left."""
        while link.marks and frame.room > 0:
            lane, _ = link.marks.popitem()
            frame.add(Mark(lane.name, lane.urgent, lane.mark))
        while link.summaries and frame.room > 0:
            frame.add(link.summaries.popleft())
        while link.listings and frame.room > 0:
            del link.listings[stream := next(iter(link.listings))]
            frame.add(Listed(stream.signed))
            if stream.origin.key == link.peer.key:
                self._tell_past(link, stream)
        if link.running and frame.room > 0:
            frame.add(link.running)
            link.running = None
        if link.recalls:
            self._ballots.hand_back(link, frame)
        return frame.room > 0

    def _tell_past(self, link: Link, stream: StreamState) -> None:
        """An origin must hear how far its name's other streams have got, before it hears of this one's."""
        rows = (row for row in self._context.untold if row.lane.name == stream.name)
        link.counts |= {row: None for row in rows if row.stream is not stream and row.at.count}
        link.counts |= {row: link.counts.pop(row) for row in stream.rows if row in link.counts}

    def fill_counts(self, link: Link, frame: Frame) -> None:
        while link.counts and frame.room > 0:
            del link.counts[row := next(iter(link.counts))]
            at = row.at
            fields = row.stream.id, row.urgent, at.count, at.stable, at.low, at.tip
            frame.add(LooseCounts(*fields, row.firm) if at.loose else Counts(*fields))

    def fill_complete(self, link: Link, frame: Frame) -> None:
        """It follows the votes that were owed when the status began. Later ones may never let up."""
        if link.is_complete:
            return
        owed = {*link.votes[False], *link.votes[True]}
        link.first_votes = owed if link.first_votes is None else link.first_votes & owed
        if not (link.counts or link.drained or link.first_votes):
            link.is_complete, link.first_votes = True, None
            frame.add(Complete())
