"""Puts the nine rules together: which one hears each message, and the order in which they run in a tick."""

import math
from collections import defaultdict
from collections.abc import Iterable

from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.certificates.certificate import Chain
from rbfoundry.controller.certificates.closing import Drained
from rbfoundry.controller.config import Limits
from rbfoundry.controller.effects import Surroundings
from rbfoundry.controller.keys import Signer
from rbfoundry.controller.storage.store import Store
from rbfoundry.controller.streams import wire
from rbfoundry.controller.streams.batches import stream_id
from rbfoundry.controller.streams.bodies.pulling import Pulling
from rbfoundry.controller.streams.bodies.serving import Serving
from rbfoundry.controller.streams.bundles import Bundles
from rbfoundry.controller.streams.changing import Changing, stored_chain
from rbfoundry.controller.streams.confirming import Confirming
from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.forgetting import Forgetting
from rbfoundry.controller.streams.history import Cache, History
from rbfoundry.controller.streams.listing import Listing
from rbfoundry.controller.streams.peers import FRAME_BYTES, Frame, Link, Peer
from rbfoundry.controller.streams.reading.archive import Archive
from rbfoundry.controller.streams.reading.keeping import Keeping
from rbfoundry.controller.streams.reading.log import Log
from rbfoundry.controller.streams.reading.meetings import Meetings
from rbfoundry.controller.streams.reading.readers import Readers
from rbfoundry.controller.streams.reading.receipts import Receipts
from rbfoundry.controller.streams.salvaging import Salvaging
from rbfoundry.controller.streams.signing import Signing
from rbfoundry.controller.streams.starting.opening import Opening, is_a_copy, open_folder
from rbfoundry.controller.streams.starting.past import Past
from rbfoundry.controller.streams.starting.recovering import Recovering
from rbfoundry.controller.streams.starting.witnesses import Witnesses
from rbfoundry.controller.streams.state import Row, StreamState
from rbfoundry.controller.streams.statuses import Statuses
from rbfoundry.controller.streams.votes.ballots import Ballots
from rbfoundry.controller.streams.votes.voting import Voting
from rbfoundry.controller.streams.vouching import Vouching
from rbfoundry.controller.streams.wire import Malformed, Message


class Rules:
    # Live runs replace these, so that only the protocol under test can deliver.
    voting_class, statuses_class, past_class = Voting, Statuses, Past
    follows_offers = True

    def __init__(
        self, keys: Signer, chain: Chain, store: Store, world: Surroundings, limits: Limits, first_start: bool
    ) -> None:
        chain = stored_chain(store, chain)
        is_copy = is_a_copy(store, world.fingerprint)
        folder = open_folder(store, keys.public, chain, world, first_start)
        self.context = context = Context(keys, chain, folder, store, world, limits)
        self.history = history = History(context)
        self.cache = cache = Cache(context)
        self.log = Log(store, history, first_start=first_start)
        self.readers = Readers(self.log, store, world, limits.timing)
        if is_copy:
            self.readers.doubt_positions()
        self.archive = Archive(store, self.log)
        self.bundles = Bundles(context)
        self.confirming = Confirming(context, history)
        self.changing = Changing(context, self.bundles, self.confirming)
        self.listing = Listing(context, self._forget)
        self.witnesses = Witnesses(context)
        self.opening = Opening(context, self.listing, self.witnesses, self._on_rival)
        self.meetings = Meetings(context, history, self.log)
        self.past = self.past_class(context, self.opening, first_start and not folder.blank)
        self.signing = Signing(
            context, history, self.log, self.meetings, self.opening, self.past, self.confirming
        )
        self.serving = Serving(context, history)
        self.voting = self.voting_class(context, history, cache, self.serving)
        self.keeping = Keeping(context, is_copy)
        self.receipts = Receipts(context, self.meetings.is_first, lambda: self._on_rival(is_news=True))
        self.ballots = Ballots(context, history, cache)
        self.statuses = self.statuses_class(context, self.listing, self.voting, self.ballots)
        self.forgetting = Forgetting(context, history, self.readers, self.signing.lacked_from)
        self.pulling = Pulling(context, cache, self.voting, self.forgetting, self.follows_offers)
        self.salvaging = Salvaging(context, history, cache, self.listing, self.pulling, self.log)
        self.vouching = Vouching(
            context,
            history,
            cache,
            self.log,
            self.meetings,
            self.receipts,
            self.voting,
            self.pulling,
            self.forgetting,
            self.statuses,
            self.salvaging,
        )
        self.recovering = Recovering(context, self.witnesses, self.opening, self.voting)
        self._seated_for: Chain | None = None
        self.written = defaultdict[bytes, float](float)  # each peer's seconds, until the runtime clears them

    def give(self, chain: Chain, bundle: Bundle, drained: Iterable[Drained]) -> None:
        """The operator's files."""
        self.changing.extend(chain)
        self.bundles.give(chain.latest.number, bundle)
        for signature in drained:
            self.changing.take_drained(signature)
        self.review_epochs()

    def learn_certificate(self, data: bytes) -> int:
        """Returns its number, or 0 if it does not follow. Seats change at once, before the next vote."""
        number = self.changing.take_certificate(data)
        if self._seated_for is not self.context.chain:
            self.review_epochs()
        return number

    def _on_rival(self, is_news: bool) -> None:
        self.readers.deny_first_start()
        if is_news:
            self.readers.doubt_positions()

    def _restate(self) -> None:
        is_full = not self.history.fits(urgent=False)
        self.statuses.restate(self.recovering.is_up, self.past.is_admitted, self.pulling.is_fetching, is_full)

    def _forget(self, stream: StreamState) -> None:
        self.voting.forget(stream)
        self.pulling.forget(stream)
        for row in stream.rows:
            self.cache.drop_below(row, wire.MAX_COUNT)

    # Links.

    def open_link(self, peer: Peer, known: int) -> None:
        context = self.context
        if (known := min(known, context.chain.latest.number)) > 1:
            known -= 1  # The peer may have a rival of the same number, which only the certificate shows.
        link = peer.link = Link(peer, known, context.busy_links)
        context.links[link], context.must_review = None, True
        peer.refused, peer.is_complete, peer.answered, peer.standing = False, False, False, None
        self.listing.forget_peer(peer)
        for lanes in context.lanes.values():
            for lane in lanes:
                lane.marks.pop(peer, None)
        link.drained += self.changing.signed.values()
        for part in self.voting, self.statuses, self.serving:
            part.on_connect(link)
        self.meetings.tell(link, self.opening.stream)
        self.keeping.on_connect(peer)

    def close_link(self, link: Link) -> None:
        """What the peer has said still counts, like a message that was slow."""
        context = self.context
        link.peer.link = None
        del context.links[link]
        context.busy_links.pop(link, None)
        self.keeping.on_disconnect(link.peer, self.receipts.places)
        self.receipts.on_disconnect(link)
        self.pulling.on_disconnect(link)
        self.serving.on_disconnect(link)
        context.recount_all()

    def _hang_up(self, link: Link) -> None:
        self.context.effects.hang_up.append(link.peer.key)
        self.close_link(link)

    # Messages.

    def dispatch(self, link: Link, message: Message) -> None:
        context, peer = self.context, link.peer
        if link.is_overfull:
            return None
        if type(message) is wire.Vote and peer.is_seated:
            return self.voting.on_vote(peer, message)
        match message:
            case wire.Certified(certificate):
                self._on_certified(link, certificate)
            case wire.Standing():
                self.statuses.on_standing(link, message)
                is_first, peer.standing, context.must_review = peer.standing is None, message, True
                if is_first:
                    self.voting.on_first_standing(link)
                    self.keeping.on_first_standing(link)
                link.wake()
            case wire.HasDrained(key, number, signature):
                self.changing.take_drained(Drained(key, number, signature))
            case _ if peer.is_seated:
                self._dispatch_seated(link, message)

    def _dispatch_seated(self, link: Link, message: Message) -> None:
        context, peer = self.context, link.peer
        match message:
            case wire.InRow():
                if row := context.row(message.stream, message.urgent):
                    self._dispatch_for_row(link, row, message)
            case wire.Intent():
                self.voting.on_intent(link, message)
            case wire.Noted():
                self.voting.on_noted(peer, message)
            case wire.Piece():
                self.pulling.on_piece(peer, message)
            case wire.Ping(nonce):
                self.serving.on_ping(link, nonce)
            case wire.Received(nonce):
                self.serving.on_received(link, nonce)
            case wire.Mark(name, urgent, place) if name in context.lanes:
                lane = context.lanes[name][urgent]
                lane.marks[peer] = place
                self.forgetting.echo(lane)
            case wire.Listed(signed):
                stream = context.take_stream(signed)
                self.statuses.on_listed(link, stream)
                self.listing.on_listed(link, stream)
                if stream.signed.blanks:
                    self._weigh(context.peers[stream.origin.key])
                if stream.name == context.me.name:
                    self.opening.on_shown(stream)
                    self.past.on_listed(link, stream)
            case wire.Running():
                self.meetings.on_running(peer, message)
            case wire.Kept():
                self.receipts.on_kept(link, message)
            case wire.Deposit():
                self.keeping.on_deposit(link, message)
            case wire.Deposited():
                self.receipts.on_deposited(link)
            case wire.Recalled():
                self._on_recalled(message)
            case wire.Summary(name) if name in context.lanes and not peer.is_complete:
                if not self.statuses.take_summary(link, message):
                    link.unmatched[name] = None
            case wire.Unfold(names):
                self.statuses.on_unfold(link, names)
            case wire.Complete():
                self._on_complete(link)
            case wire.FetchBundle():
                self.bundles.on_fetch(link, message)
            case wire.BundlePiece():
                self.bundles.on_piece(link, message)

    def _dispatch_for_row(self, link: Link, row: Row, message: Message) -> None:
        match message:
            case wire.Counts() if link.peer in row.stream.listers:
                self._on_counts(link.peer, row, message)
            case wire.Ask():
                self.statuses.on_ask(link.peer, row, message.count)
            case wire.Again():
                self.voting.repeat(link, row, message.start, message.stop)
            case wire.Pull():
                self.serving.on_pull(link, row, message)
            case wire.Offers():
                self.pulling.on_offers(link.peer, row, message)
            case wire.Pulled():
                self.pulling.on_pulled(link.peer, row)

    def _on_certified(self, link: Link, certificate: bytes) -> None:
        """Under a rival certificate, a correct member's signatures would seem false."""
        if number := self.learn_certificate(certificate):
            link.known = max(link.known, number)
        else:
            link.has_rival = True
            self.context.alarm_once(
                f"the certificates of {link.peer.name} differ: an epoch may have been signed twice"
            )

    def _on_complete(self, link: Link) -> None:
        peer = link.peer
        if link.unmatched:
            link.say(wire.Unfold(list(link.unmatched)))
            link.unmatched = {}
        elif peer.standing:
            peer.is_complete = True
            self._weigh(peer)

    def _weigh(self, peer: Peer) -> None:
        """A peer has answered once its status is complete, unless it may be from a folder that is lost."""
        is_answered = peer.is_complete and not self.listing.is_superseded(peer)
        if is_answered == peer.answered or peer is self.context.me:
            return
        peer.answered = is_answered
        if is_answered and peer.link and peer.standing:
            self.meetings.on_answered(peer, peer.standing.process, peer not in self.witnesses.heard)
            self.witnesses.on_answered(peer.link)
            self.pulling.on_answered()
        self.context.recount_all()

    def _on_counts(self, peer: Peer, row: Row, counts: wire.Counts) -> None:
        context = self.context
        self.past.on_counts(peer, row)
        if not (counts.count or counts.stable or peer in row.said):  # A closing must still see it as empty.
            return
        row.said[peer] = counts
        context.recount(row)
        if not row.stream.listed:
            self.listing.consider(row.stream)
        if row.contradicts(counts):
            context.alarm_once(f"{peer.name} has vouched for another broadcast of {row.lane.name}")

    def _on_recalled(self, recalled: wire.Recalled) -> None:
        """A key has listed any stream that it has voted in. An earlier key's word is given no room."""
        context, header, epoch = self.context, recalled.header, recalled.stream.epoch
        if epoch < context.folder.closed:
            return
        if stream_id(context.group, recalled.stream) != header.stream:
            raise Malformed("a vote with another stream than its own")
        row = context.row(header.stream, header.urgent)
        if row:
            self.history.notice_theft(row, header)
        if (voter := self.ballots.voter(recalled)) == context.me.key:
            stream = context.take_stream(recalled.stream)
            if not stream.listed:
                self.listing.add(stream)
            self.voting.on_recalled(stream, recalled)
        elif (
            voter and epoch >= context.folder.abstains_before and not (row and self.voting.has(row, recalled))
        ):
            context.folder.abstains_before, context.must_review = epoch + 1, True
            self.voting.review()

    # A tick.

    def advance(self, beats: bool) -> float:
        """Returns when the next timer is due."""
        context = self.context
        context.due = math.inf
        context.fire_timers()
        self.listing.advance()
        for link in self.witnesses.ask_again() if beats else ():
            self._hang_up(link)
        while True:
            if is_reviewed := context.must_review:
                self._review()
            changed = self._advance_rows()
            self.salvaging.advance()
            self.witnesses.advance(None if context.is_recounted else changed)
            context.is_recounted = False
            self.opening.advance()
            self.past.advance()
            self.receipts.advance(is_reviewed, self.past.is_admitted)
            self.changing.drain()
            self.signing.advance()
            context.must_review |= self.opening.is_put_off and not self.signing.is_overtaken
            if not context.dirty and not context.must_review:
                break
        if self.recovering.advance() or beats:
            self._restate()
        self.forgetting.advance(beats)
        self.statuses.advance(beats)
        for link in list(context.busy_links):
            began = context.world.processor_seconds()
            self._write(link)
            self.written[link.peer.key] += context.world.processor_seconds() - began
        self.voting.sweep()
        return min(context.due, context.next_timer())

    def _advance_rows(self) -> dict[Row, None]:
        context, changed = self.context, dict[Row, None]()
        while context.dirty:
            dirty, context.dirty = context.dirty, {}
            changed |= dirty
            rows = [row for row in dirty if row.stream.listed and row.stream.epoch <= context.entered.number]
            for row in rows:
                if row.stale:
                    self.vouching.recount(row)
            for row in rows:
                self.vouching.advance(row)
                if row in self.confirming.pending:
                    self.confirming.advance(row)
        context.uneven |= changed
        return changed

    def review_epochs(self) -> None:
        context, changing = self.context, self.changing
        context.must_review = True
        was_forced = context.folder.closed >= context.forced
        has_closed = changing.close()
        awaited = self.witnesses.awaited() if has_closed and self.opening.is_unheard else []
        has_bundle = self.bundles.review()
        has_entered = changing.enter()
        changing.seat()
        if self.witnesses.heard and not all(peer.is_seated for peer in awaited):
            self.witnesses.forget()  # One that has left may have drained on the lost folder's word.
            for link in list(context.links):
                self._hang_up(link)
        if not was_forced and context.may_doubt_survivors:  # Only a whole status shows all that one has.
            for link in [link for link in context.links if link.peer in context.survivors]:
                self._hang_up(link)
        if has_closed:
            self.listing.on_closing()
            self.bundles.on_closing()
        if has_closed or has_bundle or has_entered or self._seated_for is not context.chain:
            self._seated_for, context.effects.regrouped = context.chain, True
            self.voting.review()
            self.statuses.tell_all()
            context.recount_all()
        if has_entered:
            self._forgive()
        if is_trusted_anew := changing.trust() or has_entered:
            for stream in list(context.streams.values()):
                self.listing.consider(stream)
            for lanes in context.lanes.values():
                for lane in lanes:
                    self.forgetting.echo(lane)
            context.recount_all()
        for peer in context.peers.values() if has_closed or is_trusted_anew else ():
            self._weigh(peer)

    def _forgive(self) -> None:
        """What a peer has said since it was ignored was not heard, so it must say it again."""
        for peer in self.context.peers.values():
            if peer.liar and peer.link:
                self._hang_up(peer.link)
            peer.liar = False

    def _review(self) -> None:
        context, opening = self.context, self.opening
        self.archive.review(context.chain)
        self.review_epochs()
        self.meetings.review()
        if opening.review(self.signing.has_waiting, self.signing.is_overtaken):
            for link in context.links:
                self.meetings.tell(link, opening.stream)
        self.confirming.is_attested = opening.is_attested
        self.confirming.early = None if self.past.is_known(urgent=True) else opening.stream
        for stream in [*(row.stream for row in self.confirming.pending), *filter(None, [opening.stream])]:
            self.confirming.rank(stream)
        context.dirty |= dict.fromkeys(self.confirming.pending)
        context.save_folder()
        self._restate()
        context.must_review = False

    def _write(self, link: Link) -> None:
        """Give the link one frame, with what is urgent first, and then frames of ordinary bodies."""
        context, peer, frame = self.context, link.peer, Frame()
        if link.is_overfull:
            return self._hang_up(link)
        if link.congested:
            return None
        is_told = self.statuses.fill_epochs(link, frame)
        if is_told := is_told and peer.is_seated and self.statuses.fill_streams(link, frame):
            self.ballots.fill(link, frame, urgent=True)
            self.serving.fill(link, frame, FRAME_BYTES // 2)  # A Byzantine origin's alarms may be large.
            self.statuses.fill_counts(link, frame)
            self.statuses.fill_complete(link, frame)
            link.fill(frame)
            self.ballots.fill(link, frame, urgent=False)
            self.statuses.fill_complete(link, frame)
            self.serving.fill(link, frame, frame.room)
        if frame.parts or link.beats:
            self._send(link, frame)
        if frame.room <= 0:
            context.wake(context.now)
        elif not peer.is_seated and peer.standing:
            return self._hang_up(link)
        else:
            del context.busy_links[link]
        for bodies in self.serving.frames(link) if is_told else ():
            self._send(link, bodies)
        return None

    def _send(self, link: Link, frame: Frame) -> None:
        link.beats = False
        self.context.effects.frames.append((link.peer.key, wire.pack(frame.parts)))

    def save(self) -> None:
        self.voting.save()
        self.context.save_rows()
