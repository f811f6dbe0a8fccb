"""Builds a member's parts, and passes on what each leaves for the others. `member` gives them inputs."""

from collections import deque
from dataclasses import dataclass, field

from rbfoundry.controller.config import Config
from rbfoundry.controller.machine import wire
from rbfoundry.controller.machine.bookmark import Bookmark
from rbfoundry.controller.machine.catchup import CatchUp
from rbfoundry.controller.machine.doubt import Doubt
from rbfoundry.controller.machine.epochs import Epochs
from rbfoundry.controller.machine.handover import Handover
from rbfoundry.controller.machine.health import Watch
from rbfoundry.controller.machine.loans import Loans
from rbfoundry.controller.machine.log import Log
from rbfoundry.controller.machine.lone_word import LoneWord
from rbfoundry.controller.machine.old_ids import OldIds
from rbfoundry.controller.machine.order import Order
from rbfoundry.controller.machine.origin import Origin
from rbfoundry.controller.machine.pace import Pace
from rbfoundry.controller.machine.payloads import Payloads
from rbfoundry.controller.machine.peers import Peer, Peers
from rbfoundry.controller.machine.rechecks import Rechecks
from rbfoundry.controller.machine.recovery import Recovery
from rbfoundry.controller.machine.reporter import Reporter
from rbfoundry.controller.machine.sealing import Sealing
from rbfoundry.controller.machine.store import Commits, Store, Surroundings
from rbfoundry.controller.machine.streams import Streams
from rbfoundry.controller.machine.unsigned import Unsigned
from rbfoundry.controller.machine.voting import Voting

_KEPT_ALARMS = 32


@dataclass
class Effects:
    """For the caller to carry out."""

    frames: dict[str, list[bytes]] = field(default_factory=dict)  # by peer
    served: dict[str, float] = field(default_factory=dict)  # by peer: seconds of work done at its request
    hang_up: list[str] = field(default_factory=list)  # the machine has already forgotten these connections
    sync: bool = False  # the store has been committed: sync it, and then call `synced`
    accepted: list[str] = field(default_factory=list)  # ids that are now on this member's disk
    confirmed: list[str] = field(default_factory=list)  # ids that are now on n - f members' disks
    alarms: list[str] = field(default_factory=list)


class Parts:
    voting_class = Voting
    catch_up_class = CatchUp

    def __init__(self, config: Config, store: Store, world: Surroundings, first_start: bool) -> None:
        self.name, self.limits, self.life = config.name, config.limits, world.random_bytes(wire.LIFE_BYTES)
        name, limits, now = self.name, self.limits, world.monotonic()
        self._store, self._world, self._commits = store, world, (commits := Commits())
        self.peers = peers = Peers()
        self.epochs = epochs = Epochs(config, store, peers)
        self.streams = streams = Streams(store, epochs)
        self.log = log = Log(store, streams, limits.history_bytes)
        self.doubt = doubt = Doubt(store, commits, epochs, log, self.life, first_start)
        self.bookmark = Bookmark(store, commits, doubt, log, self.life)
        self._old_ids, self._converted = OldIds(epochs, log), streams.unconfirmed_converted()
        self.payloads = payloads = Payloads(limits, store, world, peers, streams)
        self.order = order = Order(store, commits, world, epochs, streams, payloads, log, doubt)
        self.voting = self.voting_class(name, limits, commits, peers, streams, payloads, order, first_start)
        self.catch_up = self.catch_up_class(name, limits, store, epochs, streams, payloads, order)
        self.origin = Origin(
            limits, store, commits, world, epochs, streams, payloads, self.voting, order.deferred, self.life
        )
        log.first_scarce = self.origin.stranded.first_scarce
        self.recovery = Recovery(
            limits.timing, store, world, epochs, streams, self.voting, doubt, first_start
        )
        self.sealing = Sealing(limits, epochs, streams, self.origin.stranded, world)
        self.unsigned = Unsigned(limits.timing, store, epochs, streams, now)
        self.handover = Handover(limits, store, epochs, streams, payloads, order, self.origin, now)
        self._pace, self._loans = Pace(epochs, streams, now), Loans(streams)
        self._lone_word = LoneWord(limits.timing, store, commits, epochs, streams, now)
        self._rechecks = Rechecks(limits.timing, epochs, streams, now)
        self._watch = Watch(
            limits.timing, epochs, self.sealing, streams, log, self.origin, order.by_time, now
        )
        greetings = self.origin.greetings
        self._reporter = Reporter(
            limits, peers, epochs, doubt, self.sealing, self.unsigned, greetings, lambda: self.recovering, now
        )
        self._effects, self._alarms = Effects(), deque[str](maxlen=_KEPT_ALARMS)
        self._seal_due = False  # something has been said that may let an epoch be sealed
        self.catch_up.reported |= dict.fromkeys(streams)
        self.catch_up.unfetched_epoch = self.recovery.doubted_epoch(now)
        self._settle(now)

    @property
    def recovering(self) -> bool:
        return not self.origin.ready or not self.recovery.finished or self.voting.awaits_own_payload

    def alarm(self, text: str) -> None:
        self._alarms.append(text)
        self._effects.alarms.append(text)

    def disconnect(self, name: str) -> None:
        if (peer := self.peers.get(name)) is not None and peer.outbox is not None:
            peer.outbox, self._reporter.is_due = None, True
            self.payloads.on_disconnect(peer)
            self.recovery.on_disconnect(peer)

    def _hang_up(self, peer: Peer) -> None:
        if peer.outbox is not None:
            self.disconnect(peer.name)
            self._effects.hang_up.append(peer.name)

    def _settle(self, now: float) -> None:
        """Pass on what each part has left for the others, until none has more."""
        order, payloads, catch_up = self.order, self.payloads, self.catch_up
        if self._seal_due:
            self._seal_if_due(now)
        while True:
            while payloads.arrived:
                stream, slot, candidate = payloads.arrived.pop()
                for act in self.voting.on_payload, catch_up.consider:
                    if candidate in stream.candidates(slot):  # or else its payload went with its instance
                        act(stream, slot, stream.instances[slot], candidate)
            order.advance_decided()
            if catch_up.reported:
                catch_up.weigh_reports(now)
            if not self.voting.recovered and self.recovery.may_vote(now):
                self._on_recovered(now)
            while order.advanced:
                stream, _ = order.advanced.popitem()
                self.voting.resume(stream)
                if stream.epoch is None or stream.name.lane == wire.CARRY:
                    self.handover.on_taken(stream)
            if order.parcels:
                self.handover.land()
            while order.moved:
                stream, _ = order.moved.popitem()
                self.voting.on_moved(stream)
                self.recovery.on_moved(stream)
                catch_up.step(stream, now)
                payloads.stirred[stream] = None
            closed, order.closed = order.closed, []
            for stream, instance in closed:
                if (confirmed := self.origin.on_closed(stream, instance)) is None:
                    continue
                if stream.name.lane == wire.CARRY:
                    self.handover.on_confirmed(confirmed)
                else:
                    accepted_in = self._converted.pop(confirmed, stream.name)
                    self._effects.confirmed.append(wire.shown_id(accepted_in, confirmed))
            self.origin.propose()
            if not (order.moved or order.closed or order.advanced or order.decided or order.parcels):
                break
        if payloads.stirred:
            payloads.start_transfers(now)
        while catch_up.missed:
            origin, count = catch_up.missed.pop()
            self._watch.missed = True
            self.alarm(f"{count:,} broadcasts of {origin} are missed: the peers no longer have them")
        self._reporter.check_news()

    def _on_recovered(self, now: float) -> None:
        self._seal_if_due(now)  # an old disk may have opened one again
        if not self.recovery.may_vote(now):
            return
        self.doubt.on_recovered()
        self.bookmark.on_recovered()
        if self.doubt.blinded:
            self._old_ids.doubt()
        self.catch_up.reported |= dict.fromkeys(self.streams)
        self.catch_up.weigh_reports(now)
        self.recovery.begin_catching_up(now)
        self.voting.recovered = self.order.delivering = True
        for stream in self.streams:
            self.order.advance(stream)
        self.voting.resume_all()
        self.catch_up.tick(now)

    def _seal_if_due(self, now: float) -> None:
        self._seal_due = False
        if self.sealing.is_due:
            while self.epochs.build_bridges():
                self.catch_up.reconsider()
            self.catch_up.weigh_reports(now)
            oldest = self.epochs.open[0]
            if self.sealing.step(now):
                self._on_epochs_changed(now)
                was_ready = self.sealing.ready >= self.epochs.open[0].number
                if self.epochs.open[0] is oldest:
                    return
                if was_ready and not self.handover.was_away(oldest, now):
                    self.handover.compare()
                else:
                    self.handover.on_overslept()

    def _on_epochs_changed(self, now: float) -> None:
        epochs = self.epochs
        for peer in list(self.peers.values()):
            if epochs.find(peer.epoch) is None:
                self._hang_up(peer)
            if not any(peer in epoch.peers for epoch in epochs.open):
                self._hang_up(peer)
                del self.peers[peer.name]
        for stream in self.streams:
            was, is_sealed = stream.epoch, stream.name.epoch < epochs.seals.open_from
            if was is not None and is_sealed and was.config.uniform and was.roster.signers:
                self.handover.keep_votes(stream)
            if (epoch := self.streams.epoch_of(stream.name)) is not was:
                stream.attach(epoch)
            if is_sealed if epoch is was else was is not None:
                self.order.shed(stream, keeps_own=is_sealed)
        self.catch_up.reconsider()
        self.sealing.on_epochs_changed()
        self.handover.on_sealed(now)
        self._commits.want()
        self._reporter.is_due = True
