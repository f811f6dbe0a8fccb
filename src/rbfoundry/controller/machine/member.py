"""One member of a group: frames, ticks and finished syncs in, effects out. Does no I/O, and never blocks.

The proof covers one instance. This machine runs one in each slot of each stream, and adds the following.

*One value in each slot.* `voting` makes a restart, a reset connection and a full buffer mere delays, so the
proof holds of every slot. `catchup` takes only a value that some correct member has taken.

*What one delivers, all do.* Each stream's lowest open slot always has room for votes and payloads. If a
correct member has decided it, then by the proof all do, unless one closes it first. But it closes only when
it is stable, and then any member can fetch it. So the slot becomes stable everywhere, and the next is the
lowest. When an epoch is sealed its protocol stops, and `handover` spreads what it has left.

*Nothing is forged.* The proof says so within the model. `signatures` keeps it true for a member that has
slept through a change, and still believes keys and thresholds that are void.

*Every accepted broadcast arrives.* `origin` keeps it on disk, and in a slot of an open epoch, until it is
stable.

*The same settings.* An id is a hash of origin and payload, and a version is part of the agreed value. Neither
depends on the order of arrival.

*A liar has only its share.* It has a few streams in each epoch, and a window of slots in each. Votes are
counted by peer and flow, payloads by flow, the history by origin, and each link takes the flows in turns.
"""

import re
from collections import deque
from dataclasses import dataclass, field

from msgspec import Raw

from rbfoundry.controller.config import Config, check_payload
from rbfoundry.controller.events import Event, Health, Missed
from rbfoundry.controller.machine import wire
from rbfoundry.controller.machine.bookmark import Bookmark
from rbfoundry.controller.machine.catchup import CatchUp, reports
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
from rbfoundry.controller.machine.outbox import Outbox
from rbfoundry.controller.machine.pace import Pace
from rbfoundry.controller.machine.payloads import Payloads
from rbfoundry.controller.machine.peers import Peer, Peers
from rbfoundry.controller.machine.rechecks import Rechecks
from rbfoundry.controller.machine.recovery import Recovery
from rbfoundry.controller.machine.sealing import Sealing
from rbfoundry.controller.machine.store import Commits, Store, Surroundings
from rbfoundry.controller.machine.streams import Stream, Streams
from rbfoundry.controller.machine.unsigned import Unsigned
from rbfoundry.controller.machine.voting import Voting
from rbfoundry.core.errors import InputError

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


@dataclass
class _Commit:
    """What is on disk once its sync has ended."""

    number: int
    position: int
    taken: list[tuple[Stream, int]]
    accepted: list[str]
    oldest_open: int
    newest: int


class Machine:
    """If any method raises, other than with InputError, the member must stop."""

    voting_class = Voting
    catch_up_class = CatchUp

    def __init__(self, config: Config, store: Store, world: Surroundings, *, first_start: bool) -> None:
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
        self.recovery = Recovery(
            limits.timing, store, world, epochs, streams, self.voting, doubt, first_start
        )
        self.sealing = Sealing(limits, epochs, streams, world)
        self.unsigned = Unsigned(limits.timing, store, epochs, streams, now)
        self.handover = Handover(limits, store, epochs, streams, payloads, order, self.origin, now)
        self._pace, self._loans = Pace(epochs, streams, now), Loans(streams)
        self._lone_word = LoneWord(limits.timing, store, commits, epochs, streams, now)
        self._rechecks = Rechecks(limits.timing, epochs, streams, now)
        self._watch = Watch(limits.timing, epochs, self.sealing, streams, log, self.origin, now)
        self._effects, self._alarms = Effects(), deque[str](maxlen=_KEPT_ALARMS)
        self._seal_due = False  # something has been said that may let an epoch be sealed
        self.may_commit = True  # a caller may put a commit off until it is about to sync
        self._crowding_told = 0
        self._refuted_in: int | None = None  # the commit that records that this was no first start
        self._accepted: list[str] = []  # since the last commit
        self._syncing: _Commit | None = None
        self._committed_at, self._reported_at = now, now - limits.timing.report
        self._unreported: dict[Stream, int] = {}  # how many slots each has gained
        self._oldest_open = self.saved_epoch = 0  # the oldest open epoch and the newest, as they are on disk
        self._status_due, self._said = False, self._news
        self.catch_up.reported |= dict.fromkeys(streams)
        self.catch_up.unfetched_epoch = self.recovery.doubted_epoch(now)
        self._settle(now)

    # Connections.

    def admits(self, peer: str, epoch: int) -> bool:
        """Whether a connection under that epoch's keys is welcome. A peer never goes back to older ones.

        So an epoch's keys are shown only once it is on disk.
        """
        running, known = self.epochs.find(epoch), self.peers.get(peer)
        if running is None or known not in running.peers or self._refuted_in is not None:
            return False
        return known is not None and not known.convicted and known.epoch <= epoch <= self.saved_epoch

    def connect(self, name: str, epoch: int) -> bool:
        if not self.admits(name, epoch):
            return False
        self.disconnect(name)
        peer = self.peers[name]
        peer.epoch, peer.outbox, peer.refused = epoch, Outbox(self._world, len(self.peers)), False
        peer.reports, peer.pruned, peer.status, peer.listed, peer.owed = {}, {}, None, False, {}
        recall, last_word = self.recovery.wants_answer(peer), self.handover.last_word(peer)
        peer.say(wire.Hello(self.life, recall, peer.mark, last_word, self._old_ids.highest()))
        for stream in self.streams:
            if stream.voted > stream.base:
                self.voting.send_again(peer, stream, stream.base, stream.voted)
        peer.say(self._status(arrivals=True))
        self._lone_word.on_connect(peer)
        self.payloads.on_connect()
        self._status_due = True
        return True

    def disconnect(self, name: str) -> None:
        if (peer := self.peers.get(name)) is not None and peer.outbox is not None:
            peer.outbox, self._status_due = None, True
            self.payloads.on_disconnect(peer)
            self.recovery.on_disconnect(peer)

    def refuse(self, name: str, reason: str) -> None:
        """A connection in this name has failed its handshake, which proves nothing about the peer."""
        if (peer := self.peers.get(name)) and peer.outbox is None and not (peer.refused or peer.convicted):
            peer.refused = True
            self.alarm(f"a connection in the name of {name} was refused: {reason}")

    def receive(self, name: str, frame: bytes | memoryview) -> None:
        peer = self.peers.get(name)
        if peer is None or peer.outbox is None:
            return
        try:
            for section in wire.read_frame(frame):
                self.on_section(peer, section)
        except wire.Malformed as error:
            peer.convicted = True
            self.alarm(f"{name} is a liar, and is ignored from now on: it sent {error}")
            self._hang_up(peer)

    def on_section(self, peer: Peer, section: wire.Section) -> None:
        if peer.outbox is None:
            return
        match section:
            case wire.Votes():
                self.voting.on_votes(peer, section)
            case wire.Report():
                self.catch_up.on_report(peer, section)
            case wire.Status():
                self.recovery.on_mark(peer, section.mark)
                peer.status = section
                self.handover.on_status(peer, section, self.log.position)
                self._seal_due = True
                if self.unsigned.on_arrivals(section.arrivals):
                    self._report(self._world.monotonic(), arrivals=True)
                    self.catch_up.reconsider()
            case wire.Ping():
                peer.say(wire.Pong(section.token))
            case wire.Pong():
                peer.outbox.on_pong(section.token)
            case wire.Chunk():
                self.payloads.on_chunk(peer, section)
            case wire.Want():
                self.payloads.on_want(peer, section)
            case wire.Again():
                self.voting.on_again(peer, section)
            case wire.Ask():
                self.catch_up.on_ask(peer, section)
                self._loans.on_ask(peer, section)
            case wire.Witness():
                self.catch_up.on_witness(peer, section)
                self._rechecks.on_answer(peer, section)
            case wire.Vouch():
                self.catch_up.on_vouch(peer, section)
                self._rechecks.on_answer(peer, section)
            case wire.Last():
                self.catch_up.on_last(section)
                self._lone_word.on_last(peer, section, self.log.has_accepted, self._world.monotonic())
            case wire.Summary():
                self.catch_up.on_summary(peer, section)
            case wire.Hello() if self.doubt.refutes_first_start(section.mark):
                self._refuted_in = self._commits.want()
                for each in self.peers.values():
                    self._hang_up(each)
            case wire.Hello():
                peer.handed_over = max(peer.handed_over, section.handed_over)
                self.recovery.on_hello(peer, peer.outbox, section)
                self._old_ids.on_hello(peer, section)
                self.origin.on_new_life()
            case wire.Sent():
                self.recovery.on_sent(peer, section)
            case wire.Recall():
                self.recovery.on_recall(peer, section)
            case wire.Past():
                if self.recovery.wants_answer(peer):
                    self.catch_up.weigh_reports(self._world.monotonic())
                    self.doubt.note_lacking(self.streams)
                self.recovery.on_past(peer, section)
                if self.doubt.inspect(section.mark):
                    self.alarm(f"this node's disk is older than what it told {peer.name} in an earlier life")
                if self.doubt.blinded:
                    self._old_ids.doubt()

    def say(self, name: str, section: wire.Section) -> None:
        self.peers[name].say(section)

    def _hang_up(self, peer: Peer) -> None:
        if peer.outbox is not None:
            self.disconnect(peer.name)
            self._effects.hang_up.append(peer.name)

    # The program.

    def has_room(self, urgent: bool = False) -> bool:
        return self.origin.has_room(urgent)

    def accept(self, payload: bytes, urgent: bool = False) -> str:
        """Returns the id. It counts as accepted once it has come in `Effects.accepted`."""
        check_payload(payload)
        self.log.note_accepted(value_id := self.origin.accept(payload, urgent))
        self._accepted.append(value_id.hex())
        return self._accepted[-1]

    def is_confirmed(self, broadcast_id: str) -> bool:
        value_id = bytes.fromhex(broadcast_id) if re.fullmatch("([0-9a-fA-F]{2})+", broadcast_id) else b""
        if len(value_id) == wire.TAG.size:  # as version 0.3.0 gave it
            value_id = (
                self.origin.full_id(value_id) or self.log.full_id(self.origin.flows[0], value_id) or b""
            )
        if self.origin.is_pending(value_id):
            return False
        if not self.log.knows_own(self.origin.flows, value_id):
            raise InputError(
                f"the id is {broadcast_id[:100]!r}: expected one that this node has accepted on this disk"
            )
        return True

    def read(self, position: int) -> tuple[list[Event], int]:
        """Some of the events after `position`, and where they end. Pass each through `bookmark.offer`."""
        events, position = self.log.read(position)
        if not self._watch.missed and any(isinstance(event, Missed) for event in events):
            self._watch.missed = True
            self.alarm("the program has missed events that were older than the history kept")
        return events, position

    def reconfigure(self, config: Config) -> None:
        if not self.epochs.check(config):
            before = list(self.epochs.open)
            self.epochs.add(config)
            for peer in self.peers.values():
                peer.convicted = False
                if any(peer.epoch == epoch.number for epoch in before if epoch not in self.epochs.open):
                    self._hang_up(peer)  # its keys were of an epoch that has been replaced
                    peer.epoch = peer.answered = 0
            self._on_epochs_changed(self._world.monotonic())

    def alarm(self, text: str) -> None:
        self._alarms.append(text)
        self._effects.alarms.append(text)

    def take_alarms(self) -> list[str]:
        """Those that the next flush would report. They depend on no sync."""
        alarms, self._effects.alarms = self._effects.alarms, []
        return alarms

    @property
    def recovering(self) -> bool:
        return not self.origin.ready or not self.recovery.finished or self.voting.awaits_own_payload

    def health(self) -> Health:
        config, members = self.epochs.newest.config, self._watch.members(self.recovering)
        faults_left = self._watch.faults_left(members)
        return Health(
            member=self.name,
            epoch=config.group.epoch,
            digest=config.digest.hex(),
            faults_left=faults_left,
            members=members,
            unconfirmed=self.origin.unconfirmed,
            backlog_bytes=sum(peer.outbox.queued_bytes for peer in self.peers.values() if peer.outbox),
            messages_sent=self.voting.messages_sent,
            messages_received=self.voting.messages_received,
            alarms=list(self._alarms),
            warnings=self._watch.warnings(self._world.monotonic(), faults_left),
        )

    @property
    def busy(self) -> bool:
        """Whether the member has anything left to do without being sent more, heartbeats aside."""
        saving = self._commits.wanted or self._syncing is not None or self.log.too_large
        telling = bool(self._unreported) or self._status_due
        fetching = self.payloads.busy or self.catch_up.busy or self.recovering
        queued = any(peer.outbox and peer.outbox.queues for peer in self.peers.values())
        return saving or telling or fetching or queued or self.sealing.busy or bool(self._pace.held_back)

    def close(self) -> None:
        """For a clean stop, with no sync under way. Flush and sync once more, and send nothing."""
        self.bookmark.close()
        self.doubt.close()
        self._commits.want()

    # Time and the disk.

    def tick(self) -> None:
        now, timing = self._world.monotonic(), self.limits.timing
        if self._refuted_in is not None and self._commits.durable >= self._refuted_in:
            raise RuntimeError(
                "this is not a first start: a peer remembers an earlier one. Start without that option"
            )
        self.payloads.tick(now)
        self.catch_up.reported |= dict.fromkeys(self._lone_word.tick(now))
        for stream in self._rechecks.tick(now):
            self.order.give_back(stream)
            self.handover.on_given_back(stream)
            self.catch_up.reported[stream] = None
        self.catch_up.unfetched_epoch = self.recovery.doubted_epoch(now)
        self.catch_up.tick(now)
        self.recovery.tick(now)
        self.recovery.ask_for_cut_lists(self.life)
        self._pace.tick(now)
        Outbox.share_uplink([peer.outbox for peer in self.peers.values() if peer.outbox], now)
        self.voting.resume_all()
        self.origin.tick(now)
        self.bookmark.tick()
        self.order.tick()
        self.log.tick(now)
        self.log.lend(self.limits.payload_bytes if self._loans.are_open() else 0)
        for stream in self.log.prune():
            self._unreported.setdefault(stream, 0)
        self.order.forget_own(self.origin.is_pending)
        self._seal_due = True
        self.sealing.tick(now)
        for stream in self.streams if self.unsigned.tick(now) else ():
            self.order.advance(stream)  # it may have waited for a slot that can no longer be taken
        self.handover.tick(now)
        for suspects in list(self.voting.crowding.values())[self._crowding_told :]:
            self._crowding_told += 1
            self.alarm(
                "{} has sent too much for undecided broadcasts of {}: one of the two may lie".format(
                    *suspects
                )
                if suspects
                else "too much has been sent for undecided broadcasts: some member probably lies"
            )
        for text in self._watch.tick(now, self.recovering):
            self.alarm(text)
        if now >= self._committed_at + timing.save and (self._store.changed or self.streams.changed):
            self._commits.want()
        heartbeat = min(timing.heartbeat, self.limits.silence_seconds / 4)
        pause = timing.report if self._unreported or self._status_due else heartbeat
        if now >= self._reported_at + pause:
            self._report(now)

    def synced(self) -> None:
        commit, self._syncing, self._watch.syncing_since = self._syncing, None, None
        if commit is None:
            raise RuntimeError("a sync has ended that was never begun")
        self._commits.durable, self.log.durable = commit.number, commit.position
        self._effects.accepted += commit.accepted
        self._status_due |= commit.oldest_open != self._oldest_open
        self._oldest_open, self.saved_epoch = commit.oldest_open, commit.newest
        for stream, taken in commit.taken:
            self._unreported[stream] = self._unreported.get(stream, 0) + taken - stream.saved
            stream.saved = taken
            self.catch_up.weigh_if_stable(stream)
        self.voting.on_synced()
        # A delivery may wait for this report, and so may an origin that has no room.
        is_awaited = any(stream.epoch and not stream.epoch.delivers_at_once for stream, _ in commit.taken)
        if is_awaited or max(self._unreported.values(), default=0) > self.limits.slots // 8:
            self._report(self._world.monotonic())

    @property
    def wants_commit(self) -> bool:
        return self._commits.wanted and self._syncing is None

    def flush(self) -> Effects:
        """Call it after any inputs. Everything that they have caused leaves together."""
        now = self._world.monotonic()
        self._settle(now)
        self.voting.send()
        effects, self._effects = self._effects, Effects()
        for peer in self.peers.values():
            outbox = peer.outbox
            if outbox and (outbox.pieces or outbox.queues) and (frames := outbox.frames(now)):
                effects.frames[peer.name] = frames
            if outbox and outbox.served:
                effects.served[peer.name], outbox.served = outbox.served, 0.0
        if self.may_commit and self.wants_commit:
            self._commit(now)
            effects.sync = True
        return effects

    def _settle(self, now: float) -> None:
        """Pass on what each part has left for the others, until none has more."""
        order, payloads, catch_up = self.order, self.payloads, self.catch_up
        if self._seal_due:
            self._seal_if_due(now)
        while True:
            while payloads.arrived:
                stream, slot, candidate = payloads.arrived.pop()
                if (instance := stream.instances.get(slot)) is not None:
                    self.voting.on_payload(stream, slot, instance, candidate)
                if (instance := stream.instances.get(slot)) is not None:
                    catch_up.consider(stream, slot, instance, candidate)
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
        self._status_due |= self._said != self._news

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

    def _commit(self, now: float) -> None:
        commits, taken = self._commits, [(stream, stream.taken) for stream in self.order.taken]
        oldest_open, newest = self.epochs.seals.open_from, self.epochs.newest.number
        self._syncing = _Commit(commits.next, self.log.position, taken, self._accepted, oldest_open, newest)
        self.order.taken, self._accepted, self._committed_at = {}, [], now
        commits.next, commits.wanted = commits.next + 1, False
        self._watch.syncing_since = now
        self.streams.write()
        self.log.write()
        self.voting.on_commit()
        self._store.commit()

    def _status(self, arrivals: bool) -> wire.Status:
        unreachable = [peer.name for peer in self.epochs.newest.peers if peer.outbox is None]
        recovering, ready, handed_over = self._news
        oldest, mark = self.epochs.open[0].number, self.doubt.mark()
        return wire.Status(
            self._oldest_open,
            recovering,
            unreachable,
            mark,
            oldest,
            ready,
            handed_over,
            self.epochs.seals.level_before,
            self.epochs.seals.paused_before,
            self.unsigned.arrivals() if arrivals else [],
        )

    @property
    def _news(self) -> tuple[bool, int, int | None]:
        """What the peers must be told of when it changes."""
        return self.recovering, self.sealing.ready, self.handover.finished

    def _report(self, now: float, arrivals: bool = False) -> None:
        sections = *reports(list(self._unreported)), self._status(arrivals)
        pieces = [Raw(wire.encode(section)) for section in sections]
        for peer in self.peers.values():
            if peer.outbox is not None:
                peer.outbox.pieces += pieces
        self._unreported, self._status_due, self._reported_at = {}, False, now
        self._said = self._news

    # Epochs.

    def _seal_if_due(self, now: float) -> None:
        self._seal_due = False
        if self.sealing.is_due:
            while self.epochs.build_bridges():
                self.catch_up.reconsider()
            self.catch_up.weigh_reports(now)
            oldest = self.epochs.open[0]
            if self.sealing.step(now):
                self._on_epochs_changed(now)
                if self.epochs.open[0] is not oldest and self.sealing.ready < self.epochs.open[0].number:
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
        self._status_due = True
