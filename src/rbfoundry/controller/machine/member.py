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
from dataclasses import dataclass

from rbfoundry.controller.config import Config, check_payload
from rbfoundry.controller.events import Event, Health, Missed
from rbfoundry.controller.machine import wire
from rbfoundry.controller.machine.outbox import Outbox
from rbfoundry.controller.machine.parts import Effects, Parts
from rbfoundry.controller.machine.peers import Peer
from rbfoundry.controller.machine.reporter import Standing
from rbfoundry.controller.machine.store import Store, Surroundings
from rbfoundry.controller.machine.streams import Stream
from rbfoundry.core.errors import InputError

__all__ = ["Effects", "Machine"]


@dataclass
class _Commit:
    """What is on disk once its sync has ended."""

    number: int
    position: int
    taken: list[tuple[Stream, int]]
    accepted: list[str]
    standing: Standing
    newest: int


class Machine(Parts):
    """If any method raises, other than with InputError, the member must stop."""

    def __init__(self, config: Config, store: Store, world: Surroundings, *, first_start: bool) -> None:
        super().__init__(config, store, world, first_start)
        self.may_commit = True  # a caller may put a commit off until it is about to sync
        self._crowding_told = 0
        self._refuted_in: int | None = None  # the commit that records that this was no first start
        self._accepted: list[str] = []  # since the last commit
        self._syncing: _Commit | None = None
        self._committed_at = world.monotonic()
        self.saved_epoch = 0  # the newest that is on disk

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
        highest, lives = self._old_ids.highest(), self.origin.greetings.last_lives()
        peer.say(wire.Hello(self.life, recall, peer.mark, last_word, highest, lives))
        for stream in self.streams:
            if stream.voted > stream.base:
                self.voting.send_again(peer, stream, stream.base, stream.voted)
        peer.say(self._reporter.status(arrivals=True))
        self._lone_word.on_connect(peer)
        self.payloads.on_connect()
        self._reporter.is_due = True
        return True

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
                if section.lives:
                    self.origin.greetings.on_lives(peer, section.lives)
                self.handover.on_status(peer, section, self.log.position, self._world.monotonic())
                self._seal_due = True
                if self.unsigned.on_arrivals(peer, section.arrivals):
                    self._reporter.report(self._world.monotonic(), arrivals=True)
                    self.catch_up.reconsider()
                self.origin.stranded.on_status(self.origin.flows)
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
                self.handover.on_vouch(peer, section)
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
                self.origin.greetings.on_hello(peer, section)
                self._reporter.is_due = True  # others may need its life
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

    # The program.

    def has_room(self, urgent: bool = False) -> bool:
        return self.origin.has_room(urgent)

    def accept(self, payload: bytes, urgent: bool = False, time: int | None = None) -> str:
        """Returns the id. It counts as accepted once it has come in `Effects.accepted`."""
        check_payload(payload)
        self.log.note_accepted(value_id := self.origin.accept(payload, urgent, time))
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

    def take_alarms(self) -> list[str]:
        """Those that the next flush would report. They depend on no sync."""
        alarms, self._effects.alarms = self._effects.alarms, []
        return alarms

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
        telling = self._reporter.busy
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
        refuted, waiting = self._rechecks.tick(now)
        for stream in waiting:
            self.catch_up.skip_if_blocked(stream)
            if self.order.waits_in_vain(stream):
                self._lone_word.on_vain_wait(stream)
        for stream in refuted:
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
        self.doubt.tick()
        self.order.tick()
        self.log.tick(now)
        self.log.lend(self.limits.payload_bytes if self._loans.are_open() else 0)
        for stream in self.log.prune():
            self._reporter.note(stream, 0)
        self.order.forget_own(self.origin.is_pending)
        self._seal_due = True
        self.sealing.tick(now)
        if self.unsigned.tick(now):
            self.catch_up.reconsider()
            self.catch_up.weigh_reports(now)
            for stream in self.streams:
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
        self._reporter.tick(now)

    def synced(self) -> None:
        commit, self._syncing, self._watch.syncing_since = self._syncing, None, None
        if commit is None:
            raise RuntimeError("a sync has ended that was never begun")
        self._commits.durable, self.log.durable = commit.number, commit.position
        self._effects.accepted += commit.accepted
        self._reporter.on_saved(commit.standing)
        self.saved_epoch = commit.newest
        for stream, taken in commit.taken:
            self._reporter.note(stream, taken - stream.saved)
            stream.saved = taken
            self.catch_up.weigh_if_stable(stream)
        self.voting.on_synced()
        # A delivery may wait for this report, and so may an origin that has no room.
        is_awaited = any(stream.epoch and not stream.epoch.delivers_at_once for stream, _ in commit.taken)
        if is_awaited or self._reporter.lags:
            self._reporter.report(self._world.monotonic())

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

    def _commit(self, now: float) -> None:
        commits, taken = self._commits, [(stream, stream.taken) for stream in self.order.taken]
        standing, newest = self._reporter.standing(), self.epochs.newest.number
        self._syncing = _Commit(commits.next, self.log.position, taken, self._accepted, standing, newest)
        self.order.taken, self._accepted, self._committed_at = {}, [], now
        commits.next, commits.wanted = commits.next + 1, False
        self._watch.syncing_since = now
        self.streams.write()
        self.log.write()
        self.voting.on_commit()
        self._store.commit()
