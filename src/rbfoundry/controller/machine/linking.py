"""Takes a member and its links from epoch to epoch: whom it talks to, and how two ends come together."""

import math

from rbfoundry.controller.machine import wire
from rbfoundry.controller.machine.context import Epoch
from rbfoundry.controller.machine.leaving import Leaving
from rbfoundry.controller.machine.outbox import Link, Peer
from rbfoundry.controller.machine.parts import Parts
from rbfoundry.controller.machine.wire import Hello, Malformed


class Linking(Parts):
    _grouped: object = None

    def resume(self) -> None:
        """Go on in the epoch that the disk was in."""
        if epoch := self.epochs.open(self.epochs.proof):
            self._set_epoch(epoch)
            self.holdings.on_resume()
            self.vouching.load()
            self.voting.load()
            self.handovers.load()
        self.regroup()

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
            self.leaving = Leaving(context, self.chains, self.log, self.holdings, self.wills)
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
        if self.leaving:
            self.leaving.follow(certificates[0])
        for link in context.links:
            self._admit(link)

    def _admit(self, link: Link) -> None:
        """A member in no epoch may enter one that still has the peer, which must then say it all again."""
        context, was_unheard = self.context, link.is_former
        link.is_former = link.peer.key not in self.roster
        closed_before = (context.epoch.certificate if context.epoch else context.chain.latest).closed_before
        if not link.is_former:
            closes = was_unheard
        elif self.leaving:
            closes = link.peer.key not in self.leaving.exits.neighbours
        else:
            closes = context.chain.last_with(link.peer.key).number < closed_before
        if closes:
            link.closing = True
            link.wake()

    def open_link(self, peer: Peer, known: int) -> None:
        context = self.context
        if (known := min(known, context.chain.latest.number)) > 1:
            known -= 1  # the peer may have a rival of the same number, which only the certificate shows
        link = peer.link = Link(peer, known, context.busy_links)
        context.links[link], peer.refused = None, False
        self._admit(link)
        self.wills.on_connect(link)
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
