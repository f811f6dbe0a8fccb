"""Puts the rules together: which part hears each message, in what order they act, and what each frame holds.

| Rule | Modules |
|---|---|
| 1, accept | `origin`, `joining` |
| 2, decide | `voting`, `instance`, `pacing` |
| 3, follow | `vouching` in the current epoch, `handover` for earlier ones |
| 4, confirm | the same, and `confirming`, `receipts` |
| 5, deliver | `delivery`, `chains`, `marks`, `fetching`, `sources`, `skipping`, `serving`, `succession` |
| 6 and 9, prune and give up | `pruning` |
| 7 and 11, change and ask | `epochs`, `bundles`, `leaving`, `bequests`, `holdings` |
| 8 and 10, hand over and close | `handover`, `losses` |
| 12, start | `starting`, `reader`, `positions` |
| 13, settle | `settling`, `claims` |
"""

import math
from functools import partial

from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.certificate import Chain, Entry
from rbfoundry.controller.config import Limits
from rbfoundry.controller.machine import rows, wire
from rbfoundry.controller.machine.batches import Signer, ref_of
from rbfoundry.controller.machine.bequests import Bequests
from rbfoundry.controller.machine.bundles import Bundles
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.claims import Claims
from rbfoundry.controller.machine.confirming import Confirming
from rbfoundry.controller.machine.context import Context, Epoch
from rbfoundry.controller.machine.delivery import Deliveries
from rbfoundry.controller.machine.effects import Surroundings
from rbfoundry.controller.machine.epochs import Epochs, stored_chain
from rbfoundry.controller.machine.fetching import Fetching
from rbfoundry.controller.machine.handover import Handovers
from rbfoundry.controller.machine.health import REMOVED, Watch
from rbfoundry.controller.machine.holdings import Holdings
from rbfoundry.controller.machine.imported import Imported
from rbfoundry.controller.machine.joining import Joining
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.leaving import Leaving, has_left
from rbfoundry.controller.machine.log import Log
from rbfoundry.controller.machine.losses import Losses
from rbfoundry.controller.machine.marks import Marks
from rbfoundry.controller.machine.origin import Origin
from rbfoundry.controller.machine.outbox import MOST_QUEUED_BYTES, Frame, Link, Peer
from rbfoundry.controller.machine.pruning import Pruning
from rbfoundry.controller.machine.reader import Readers
from rbfoundry.controller.machine.receipts import Receipts
from rbfoundry.controller.machine.rivals import Rivals
from rbfoundry.controller.machine.serving import Serving
from rbfoundry.controller.machine.settling import Settling
from rbfoundry.controller.machine.sources import Sources
from rbfoundry.controller.machine.starting import Starting, load_identity
from rbfoundry.controller.machine.store import Store
from rbfoundry.controller.machine.succession import await_earlier_keys
from rbfoundry.controller.machine.voting import Voting
from rbfoundry.controller.machine.vouching import Vouching
from rbfoundry.controller.machine.wire import Hello, Malformed, Message, Ref, Status, pack

_STEPS = 128  # rows that one lane may work through in a tick
_PASSES = 8  # over the lanes in a tick
_TO_THE_REMOVED = wire.Fetch, wire.Cancel, wire.Ping, wire.Received, wire.Certified, wire.FetchBundle
_FROM_THE_REMOVED = (
    wire.Batch,
    wire.Served,
    wire.Ping,
    wire.Kept,
    wire.Holding,
    wire.ImportedList,
    wire.ImportedPiece,
)


class Rules:
    chains_class, voting_class, vouching_class = Chains, Voting, Vouching

    def __init__(
        self,
        keys: Signer,
        given: Chain,
        bundle: Bundle,
        store: Store,
        world: Surroundings,
        limits: Limits,
        first_start: bool,
    ) -> None:
        empty = not store.scan(rows.NOTE, limit=1)
        chain = stored_chain(store, given)
        identity = load_identity(store, keys, chain, world, first_start)
        context = self.context = Context(keys, chain, store, world, limits)
        self.epochs = Epochs(context, Bundles(context))
        self.epochs.give(given, bundle)
        self.log = Log(store)
        self.imported = Imported(context, self.log)
        chains = self.chains = self.chains_class(context, Marks(store, identity.secret))
        self.readers = Readers(context, chains, self.log, first_start)
        self.settling = Settling(context, chains, empty=empty, first_start=first_start)
        self.confirming = Confirming(context, chains, self.settling)
        self.claims, self.receipts = Claims(context, chains), Receipts(context, chains)
        self.sources, self.serving = Sources(context, chains), Serving(context, chains)
        self.fetching = Fetching(context, chains, self.sources)
        self.losses = Losses(context, self.log, Rivals(context, chains))
        self.deliveries = Deliveries(context, chains, self.fetching, self.log, self.losses, self.imported)
        self.pruning = Pruning(context, chains, self.log)
        self.vouching = self.vouching_class(context, chains, self.deliveries, self.fetching, self._confirm)
        self.handovers = Handovers(
            context, chains, self.deliveries, self.fetching, self.losses, self._confirm
        )
        self.deliveries.await_turn = partial(await_earlier_keys, context, chains, self.handovers)
        self.voting = self.voting_class(context, chains, self.fetching, self.serving, self.vouching)
        parts = chains, self.fetching, self.vouching, self.handovers, self.settling
        joining = partial(Joining, context, *parts)
        self.origin = Origin(context, chains, self.voting, self.settling, self.confirming, joining)
        self.starting = Starting(
            context,
            identity,
            chains,
            self.fetching,
            self.vouching,
            self.handovers,
            self.readers,
            self.settling,
        )
        self.holdings = Holdings(context)
        self.watch = Watch(
            context,
            chains,
            self.epochs,
            self.vouching,
            self.handovers,
            self.losses,
            self.settling,
            self.confirming,
            self.log,
            self.holdings,
        )
        self.bequests = Bequests(context, chains, self.handovers, self.imported, self.holdings)
        self.leaving = (
            Leaving(context, chains, self.log, self.holdings, self.claims) if self.epochs.removed else None
        )
        self.removed = has_left(context)  # it has also handed over, so the runtime should stop
        self.roster: dict[bytes, Entry] = {}
        self.settling.is_arriving = self.origin.is_past_arriving
        self.watch.has_backlog = self.origin.has_backlog
        if epoch := self.epochs.open(self.epochs.proof):
            self._set_epoch(epoch)
            self.vouching.load()
            self.voting.load()
            self.handovers.load()
        self._grouped: object = None
        self.regroup()

    def _confirm(self, lane: Lane, stable: Ref) -> None:
        self.confirming.on_stable(lane, stable)

    def save(self) -> None:
        self.voting.save()
        self.vouching.save()
        self.log.save()
        self.readers.save()
        self.context.save_lanes()

    # Epochs and links.

    def _set_epoch(self, epoch: Epoch) -> None:
        self.context.epoch, self.context.quorum_since = epoch, math.inf
        for peer in self.context.peers.values():
            peer.index = epoch.certificate.index.get(peer.key, -1)
            peer.bit = 1 << peer.index if peer.index >= 0 else 0
        self.confirming.count_closed()
        self.holdings.on_succession(self.starting.identity.earlier)
        epoch.peers = [peer for peer in self.context.peers.values() if peer.bit]
        self.on_links_changed()

    def _change_epoch(self) -> None:
        """Rule 7. All of it is in one commit."""
        context, epochs = self.context, self.epochs
        if epochs.coming is epochs.proof or self.leaving:
            return
        if epochs.removed:
            epochs.save_removal()
            self.leaving = Leaving(context, self.chains, self.log, self.holdings, self.claims)
            for link in context.links:
                link.begin_epoch(common=False)
                self._greet(link)
        elif epoch := epochs.open(epochs.coming):
            self.origin.end_epoch()
            self.deliveries.end_epoch()
            self.sources.end_epoch()
            self.voting.end_epoch()
            self.vouching.end_epoch()
            epochs.commit()
            for link in list(context.links):
                link.begin_epoch(common=False)
                if link.peer.liar:  # what it has said since was not heard, so it must say it again
                    self._hang_up(link)
            for peer in context.peers.values():
                peer.liar = False
            self._set_epoch(epoch)
            self.handovers.begin_epoch()
            for link in context.links:
                self._greet(link)
                self._meet(link)
            context.stir_all()
        self.regroup()

    def regroup(self) -> None:
        """Work out whom to keep links with."""
        context = self.context
        if self._grouped == (grouped := (context.chain, context.epoch, self.leaving and self.epochs.coming)):
            return
        self._grouped, context.effects.regrouped = grouped, True
        mine = [each.number for each in context.chain if context.keys.public in each.index]
        first = context.epoch.id[0] if context.epoch else mine[-1]
        certificates = context.chain.after((self.epochs.coming.epoch[0] if self.leaving else first) - 1)
        self.roster = {entry.key: entry for each in certificates for entry in each.members}
        self.roster.pop(context.keys.public, None)
        for link in context.links:
            self._admit(link)

    def _admit(self, link: Link) -> None:
        context, link.is_former = self.context, link.peer.key not in self.roster
        closed_before = (context.epoch.certificate if context.epoch else context.chain.latest).closed_before
        if link.is_former and (
            link.peer.key not in self.leaving.untold()
            if self.leaving
            else context.chain.last_with(link.peer.key).number < closed_before
        ):
            link.closing = True
            link.wake()

    def open_link(self, peer: Peer, known: int) -> None:
        context = self.context
        if (known := min(known, context.chain.latest.number)) > 1:
            known -= 1  # the peer may have a rival of the same number, which only the certificate shows
        link = peer.link = Link(peer, known, context.busy_links)
        context.links[link], peer.refused = None, False
        self._admit(link)
        self.settling.tell(link)
        self._greet(link)
        self.serving.on_connect(link)
        for urgent in (False, True):
            self.starting.announce(link, context.own_lane(urgent))
        self.epochs.bundles.ask(link)

    def close_link(self, link: Link) -> None:
        link.peer.link, link.peer.away_since = None, self.context.now
        link.peer.liar &= not link.has_rival
        del self.context.links[link]
        self.context.busy_links.pop(link, None)
        for part in (self.voting, self.vouching, self.handovers, self.losses, self.sources, self.serving):
            part.on_disconnect(link)
        for heir in (self.imported, self.holdings, self.bequests):
            heir.on_disconnect(link)
        self.on_links_changed()

    def _hang_up(self, link: Link) -> None:
        self.context.effects.hang_up.append(link.peer.key)
        self.close_link(link)

    def on_links_changed(self) -> None:
        context = self.context
        context.quorum_since = min(context.quorum_since, context.now) if context.has_quorum() else math.inf
        self.watch.changed = True
        context.stir_all()

    def _greet(self, link: Link) -> None:
        context, identity = self.context, self.starting.identity
        proof = self.epochs.coming if self.leaving else self.epochs.proof
        lanes = sorted(context.lanes.values(), key=lambda lane: lane.key not in context.chain.latest.index)
        highest = [header for lane in lanes if (header := lane.state.highest_header)][: wire.MAX_HEADERS]
        if link.closing:  # a long frame may not leave before the connection is closed
            highest = []
        met = identity.met.get(link.peer.key)
        link.say(Hello(*proof.epoch, proof.bundle, proof.signatures, highest, identity.folder, met))

    def _on_certified(self, link: Link, certificate: bytes) -> None:
        """Under a rival certificate, a correct member's signatures would seem false."""
        if not (number := self.epochs.take_certificate(certificate)):
            text = f"the certificates of {link.peer.name} differ: an epoch may have been signed twice"
            if number is not None and text not in self.context.alarms:
                self.context.alarm(text)
            link.has_rival = link.peer.liar = True
            self.on_links_changed()
        else:
            link.known = max(link.known, number)
            self.regroup()

    def _on_hello(self, link: Link, hello: Hello) -> None:
        epoch = hello.certificate, hello.round
        if link.epoch is not None and epoch <= link.epoch:
            raise Malformed("a step back in its epochs")
        self.epochs.on_hello(hello)
        if link.epoch is None:
            self.starting.on_hello(link, hello)
        link.epoch, link.bundle = epoch, hello.bundle
        if link.common:
            link.begin_epoch(common=False)
            for part in (self.voting, self.vouching, self.handovers):
                part.on_disconnect(link)
        self._change_epoch()
        if not link.common and link.peer.link is link:
            self._meet(link)

    def _meet(self, link: Link) -> None:
        """One end of the link has changed epoch. If that has brought them together, repeat the state."""
        epoch = self.context.epoch
        if epoch and link.epoch == epoch.id and link.peer.bit:
            if link.bundle == epoch.bundle:
                link.begin_epoch(common=True)
                link.status_due = True
                for part in (self.handovers, self.voting, self.vouching, self.losses):
                    part.on_common(link)
                self.imported.on_common(link)
                self.holdings.on_common(link)
                if self.context.former():
                    self.claims.pass_on(link)
            else:
                self.context.alarm(f"{link.peer.name} runs another bundle in this epoch")
        self.epochs.repeat(link)
        self.on_links_changed()

    # Messages.

    def dispatch(self, link: Link, message: Message) -> None:
        if isinstance(message, Hello):
            link.greeted_under = message.certificate
        if self.leaving:
            if isinstance(message, wire.Taken):
                self.leaving.on_taken(link, message)
            elif isinstance(message, wire.AskImported) and self.leaving.is_heir(link):
                self.imported.on_ask(link, message)
            elif isinstance(message, Hello):
                self.epochs.on_hello(message)
                self.regroup()
            elif isinstance(message, _TO_THE_REMOVED):
                self._dispatch(link, message)
        elif link.is_former and isinstance(message, wire.Handover | wire.HasImported):
            self.bequests.on_offer(link, message)
        elif not link.is_former or isinstance(message, _FROM_THE_REMOVED):
            self._dispatch(link, message)
        if self.leaving and isinstance(message, Hello):
            self.leaving.on_hello(link)

    def _dispatch(self, link: Link, message: Message) -> None:
        context = self.context
        match message:
            case wire.Vote():
                if link.common:
                    self.voting.on_vote(link.peer, message)
            case Status():
                if link.common:
                    self.vouching.on_status(link, message)
                    link.introduced, link.filling = True, message.filling
                    self.watch.changed |= link.down != message.down
                    link.started, link.level, link.down = message.started, message.level, message.down
            case wire.Batch():
                lane, ref = context.lane(message.header.lane), ref_of(context.group, message.header)
                if not self.sources.on_batch(link, lane, ref, message) and link.common:
                    self.voting.on_pushed(link.peer, lane, ref, message)
            case wire.Fetch():
                self.serving.on_fetch(link, message)
            case wire.Served():
                self.sources.on_served(link, message)
            case wire.Ping():
                link.pinged = message.nonce
                link.wake()
            case wire.Received():
                self.serving.on_received(link, message)
            case wire.Cancel():
                self.serving.on_cancel(link, message)
            case Hello():
                self._on_hello(link, message)
            case wire.Receipt():
                link.receipts[message.urgent] = message
            case wire.Claimed():
                self.claims.on_claimed(link, message)
            case wire.Kept():
                self.settling.learn(self.claims.on_kept(link, message))
            case wire.Saved():
                self.settling.on_saved(link, message)
            case wire.CaughtUp():
                self.starting.on_caught_up(link, message)
            case wire.Ready():
                self.epochs.on_ready(link, message)
                self._change_epoch()
            case wire.Certified():
                self._on_certified(link, message.certificate)
            case wire.FetchBundle():
                self.epochs.bundles.on_fetch(link, message)
            case wire.BundlePiece():
                self.epochs.bundles.on_piece(link, message)
            case wire.Holding():
                self.holdings.on_holding(link, message)
            case wire.ImportedList():
                self.imported.on_list(link, message)
            case wire.ImportedPiece():
                self.imported.on_piece(link, message)
            case _ if link.common:
                self._dispatch_in_epoch(link, message)

    def _dispatch_in_epoch(self, link: Link, message: Message) -> None:
        context = self.context
        match message:
            case wire.Probe() | wire.Covered():
                lane, ref = context.lane(message.lane), message.ref
                part = self.vouching if ref.epoch >= context.running.id else self.handovers
                (part.on_covered if isinstance(message, wire.Covered) else part.on_probe)(link, lane, ref)
            case wire.Again():
                self.voting.on_again(link, message)
            case wire.Handover():
                self.handovers.on_handover(link, message)
            case wire.More():
                self.handovers.on_more(link, message)
            case wire.Loss():
                self.losses.on_loss(link, message)
            case wire.Ask():
                self.epochs.on_ask(link, message)
            case wire.Passed():
                self.bequests.on_passed(link, message)
            case wire.HasImported():
                self.imported.on_total(link, message)
            case wire.AskImported():
                self.imported.on_ask(link, message)

    # A tick.

    def advance(self, beats: bool) -> float:
        """Apply the rules and write the frames. Returns when that is next due, apart from the heartbeat."""
        context = self.context
        context.due = math.inf
        self.readers.advance()
        if self.leaving and not self.removed:
            self.removed = self.leaving.advance(self.epochs.certificate(self.epochs.coming.epoch[0]))
            context.effects.regrouped |= self.removed
            if self.leaving.is_overdue:
                self.origin.refuse_all(REMOVED)
        elif not self.leaving:
            if beats:
                self._beat()
            self._apply_rules()
            if self.watch.changed:
                self.watch.health()  # for its alarms
        for link in list(context.busy_links):
            self._write(link)
        if self.leaving:
            return context.due
        if context.agenda.stirred:
            return context.now
        return min([context.due, *(lane.due for lane in context.lanes.values())])

    def _beat(self) -> None:
        self.vouching.tell_all()
        self.watch.changed = self.context.levels_changed = True
        self.fetching.sweep()
        self.log.slowest(self.context.now - self.context.timing.stall)  # it forgets readers that have gone
        self.epochs.earn()

    def _apply_rules(self) -> None:
        context, stirred = self.context, self.context.agenda.stirred
        for lane in context.lanes.values():
            lane.steps = _STEPS
            if lane.due <= context.now:
                stirred[lane] = None
        for turn in range(_PASSES):
            if not (turn and context.heard) or self.vouching.stuck:
                self._advance_epoch()
            if not stirred or self.leaving:
                break
            for lane in sorted(stirred, key=lambda lane: not lane.urgent):
                del stirred[lane]
                self._advance_lane(lane)
        if context.epoch and not self.leaving:
            self._tidy(context.epoch)

    def _advance_epoch(self) -> None:
        context, epochs = self.context, self.epochs
        if context.epoch:
            epochs.ask(list(self.vouching.stuck))
        epochs.advance(
            bool(context.epoch) or self.starting.may_join([context.peers[key] for key in self.roster])
        )
        before = context.epoch
        self._change_epoch()
        if context.epoch is not before or self.leaving:
            context.wake(context.now)
        if context.epoch:
            self.starting.listen()
            self.settling.advance()
        self.claims.advance()

    def _advance_lane(self, lane: Lane) -> None:
        lane.due = math.inf
        self.fetching.advance(lane)
        if not lane.caught_up:
            self.starting.fetch(lane)
        if self.context.epoch is None:
            return
        self.deliveries.advance(lane)
        while lane.newly_held:
            ref = lane.newly_held.pop()
            if record := self.chains.record(lane, ref):
                (self.settling.see if lane.own else self.receipts.on_held)(lane, ref, record.header)
            self.voting.on_held(lane, ref)
            self.vouching.on_held(lane, ref)
        self.handovers.advance(lane)
        if not lane.caught_up and self.starting.has_caught_up(lane):
            lane.caught_up = True
            if lane.own:
                self.origin.resume(lane)
            self.voting.resume(lane)
        if lane.own:
            self.starting.announce_news(lane)
            self.origin.advance(lane)
        self.voting.advance(lane)
        self.vouching.advance(lane)
        self.pruning.advance(lane)
        self.losses.count_strays(lane)
        self.losses.tell(lane)

    def _tidy(self, epoch: Epoch) -> None:
        context, handovers = self.context, self.handovers
        self.imported.advance()
        self.confirming.advance()
        self.pruning.make_room()
        if context.suspect or self.watch.started:
            self.holdings.advance(self._has_all_of, self._lacks_nothing)
        self.bequests.advance()
        if context.suspect and self.starting.is_over():
            self.settling.on_caught_up()
        if not self.watch.started and self.starting.is_over():
            self.watch.started = True
            self.vouching.tell_all()
        if context.levels_changed:
            context.levels_changed = False
            for link in context.common_links():
                if link.told_level != self._is_level(link):
                    link.send_status()
        if epoch.certificate.closed_before and self.watch.started:
            handovers.forget()

    def _write(self, link: Link) -> None:
        context, frame = self.context, Frame()
        del context.busy_links[link]
        if link.queued_bytes > MOST_QUEUED_BYTES or (link.closing and link.congested):
            self._hang_up(link)
        if link.congested or link.peer.link is not link:
            return
        for certificate in context.chain.after(link.known):
            if frame.room > 0:
                frame.add(pack(wire.Certified(certificate.to_bytes())))
                link.known = certificate.number
        vouches = link.status_due or bool(link.queue)  # a receipt goes with whatever may be a vouch
        link.fill(frame)
        if link.pinged is not None:
            frame.add(pack(wire.Received(link.pinged)))
            link.pinged = None
        if link.common:
            self.voting.fill(link, frame, urgent=True)
            before = len(frame.parts)
            self.handovers.fill(link, frame)
            if vouches or len(frame.parts) > before:
                self.receipts.fill(link, frame)
        if link.status_due and frame.room > 0 and not self.handovers.is_writing(link):
            link.status_due = False
            if link.common:
                self.claims.fill(link, frame)
                self.holdings.fill(link, frame)
            frame.add(pack(self._status(link)))
        if link.common:
            self.voting.fill(link, frame, urgent=False)
        is_full = frame.room <= 0
        for each in self.serving.frames(link, frame):
            if each.parts:
                data = pack(each.parts)
                context.effects.frames.append((link.peer.key, data))
                link.peer.traffic.frames_sent += 1
                link.peer.traffic.bytes_sent += len(data)
        if is_full:
            link.wake()
            context.wake(context.now)
        elif link.closing:
            self._hang_up(link)

    def _has_all_of(self, link: Link) -> bool:
        return self.handovers.is_level(link, self.holdings.is_whole) and not self.imported.is_reading(link)

    def _is_level(self, link: Link) -> bool:
        if self.watch.is_filling_for(link):
            return False
        return self._has_all_of(link) and not (self.bequests.is_taking() or self.holdings.awaited())

    def _lacks_nothing(self, of_the_removed: bool) -> bool:
        if any(lane.tasks for lane in self.context.lanes.values()) or any(
            tally.lacking for tally in self.vouching.tallies.values()
        ):
            return False
        return not (of_the_removed and self.bequests.is_taking()) and self.handovers.is_idle()

    def _status(self, link: Link) -> Status:
        if not link.common:
            return Status([], self.watch.started, False, 0)
        link.told_level = self._is_level(link)
        down = sum(peer.bit for peer in self.context.running.peers if peer.link is None)
        filling = [lane.id for lane in self.watch.gaps()][:256]
        return Status(self.vouching.news_for(link), self.watch.started, link.told_level, down, filling)
