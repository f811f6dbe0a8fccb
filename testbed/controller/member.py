"""One device: the real machine with its folder, files, clocks and program, driven as in the runtime."""

from math import inf
from typing import NamedTuple

from rbfoundry.controller.config import Limits
from rbfoundry.controller.effects import Surroundings
from rbfoundry.controller.events import Delivery
from rbfoundry.controller.machine import wire
from rbfoundry.controller.machine.log import Import
from rbfoundry.controller.machine.member import Machine
from rbfoundry.controller.store import MemoryStore
from testbed.controller.judge import record as facts
from testbed.controller.program import Program
from testbed.controller.signing import Key, verify

TRUE_TIME = 1_800_000_000  # when a run begins, in seconds since 1970


class Backup(NamedTuple):
    at: float
    store: MemoryStore
    fingerprint: str = ""
    files: tuple = ()


class Member:
    def __init__(self, label, world, limits, files):
        """`files` is the chain and the bundle that the operator has put on the device."""
        self.label, self.key, self.links = label, Key(label), {}
        self.limits, self.files = limits, files
        self.store, self.machine = MemoryStore(), None
        self.program = Program(label, world, self.clock)
        self._clock_error, self._is_empty = 0, True
        self.sync_seconds = 0
        self.crash_in = None  # commits, of which the last is cut short
        self.alarms = []
        self._world, self._timeline, self._network = world, world.timeline, world.network
        self._kept_until, self._fingerprint = None, ""
        self._uptime_offset = 0
        self._wake_at, self._syncing = inf, False
        self._signed, self._met = [], []  # of the commit that is being synced
        self._words = []  # the lanes whose origins have said `CaughtUp` since the last commit
        self._listens = False  # it is on a first start, and too few have spoken yet
        self._greeted, self._spoken = {}, {}  # by peer: the epoch of its last `Hello`, and of its `Status`

    def clock(self):
        return round((TRUE_TIME + self.clock_error + self._timeline.now) * 1e6)

    @property
    def clock_error(self):
        """In seconds."""
        return self._clock_error

    @clock_error.setter
    def clock_error(self, seconds):
        self.program.facts.clock_errors.append((self._timeline.now, seconds))
        self._clock_error = seconds

    @property
    def is_running(self):
        return self.machine is not None

    def start(self, gives_position=True, first_start=False):
        world, timeline = self._world, self._timeline
        world.note(f"{self.label} starts{' anew' * first_start}{' with no position' * (not gives_position)}")
        offset = self._uptime_offset = world.random.choice((0, 1000)) - int(timeline.now)
        surroundings = Surroundings(
            lambda: timeline.now + offset,
            lambda: self.clock() * 1000,
            world.machine_random.randbytes,
            verify,
            self._fingerprint,
        )
        self.machine = Machine(
            self.key, *self.files, self.store, surroundings, self.limits, first_start=first_start
        )
        incarnation = facts.Incarnation(timeline.now, first_start=first_start, kept_until=self._kept_until)
        incarnation.empty, incarnation.was_told_first = self._is_empty, first_start
        incarnation.clock_error = self.clock_error
        incarnation.known = max(self.files[0].latest.number, self.machine.epoch[0])
        kept = self.program.facts.told if self._kept_until is None else 0
        self.program.facts.told = max(kept, self.files[0].latest.number)
        self.program.facts.has_short_history |= self.limits.history_bytes < Limits().history_bytes
        world.record.is_cramped |= self.program.facts.has_short_history
        self._listens, self._greeted, self._spoken = first_start, {}, {}
        self._kept_until, self._wake_at, self._syncing, self._words = None, inf, False, []
        self.program.attach(self.machine, incarnation, gives_position)
        self._record_certificate(self.machine.epoch[0])
        self.program.read()
        self._network.join(self)
        self.wake()

    def crash(self, keeps_unsynced=False, drains=False):
        self._world.note(
            f"{self.label} crashes{', and its last commit survives' * (keeps_unsynced and self._syncing)}"
        )
        if keeps_unsynced and self._syncing:
            self._record_signatures()
        self._end(self.store.copy(keeps_unsynced), drains)

    def stop(self):
        self._world.note(f"{self.label} stops")
        if self._syncing:
            self._synced(self.machine, None)
        if self.is_running:
            self.machine.close()
            self._signed += self._take_signatures()
            self.store.sync()
            self._record_signatures()
            self._end(self.store.copy(), drains=True)

    def _end(self, store, drains):
        self.store, self.machine, self.crash_in = store, None, None
        self.key.signed, self._signed, self._met = [], [], []
        self.program.facts.incarnations[-1].ended_at = self._timeline.now
        self._network.leave(self, drains)

    def backup(self):
        self._world.note(f"{self.label}'s folder is copied")
        return Backup(self._timeline.now, self.store.copy(), self._fingerprint, self.files)

    def lose_folder(self, backup=None):
        if self.is_running:
            self.crash()
        self._world.note(
            f"{self.label}'s folder is " + (f"put back to {backup.at:.3f}" if backup else "lost")
        )
        self.store = backup.store.copy() if backup else MemoryStore()
        self._is_empty = backup is None or self._world.restores_copies
        if backup:
            self._fingerprint = f"{backup.fingerprint} copy" if self._is_empty else backup.fingerprint
            self.files = backup.files if self._world.restores_files else self.files
        self._kept_until = min(
            backup.at if backup else -1, inf if self._kept_until is None else self._kept_until
        )

    def convert(self, count):
        self._world.note(f"{self.label}'s folder has {count} broadcasts of an earlier release")
        log = Import(self.store)
        for position in range(1, count + 1):
            log.add(
                Delivery(position, facts.EARLIER, f"{position:048x}", b"%d" % position, False, "0", 0), False
            )
        log.finish(0)
        self.store.commit()
        self.store.sync()
        self._is_empty, self.program.facts.converted = False, count

    def take_folder_of(self, earlier):
        """With the program, which goes on from its position."""
        self._world.note(f"{self.label} takes the folder of {earlier.label}")
        self.store, self._fingerprint, self._is_empty = earlier.store.copy(), earlier._fingerprint, False
        self.program.position = earlier.program.position
        self.program.facts.succeed(earlier.program.facts)

    def give_files(self, files):
        self._world.note(f"{self.label} is given certificate {files[0].latest.number}")
        self.files, self.program.facts.told = files, max(self.program.facts.told, files[0].latest.number)
        if self.is_running:
            self.machine.reconfigure(*files)
            self.wake()

    def send(self, payload, urgent=False, lifetime=None, confirm=False, writer=None):
        """Without a `writer`, each lane has one of its own, as with the client."""
        self._world.note(f"{self.label} is given {payload[:16]}, {len(payload)} bytes{', urgent' * urgent}")
        self.program.send(payload, urgent, lifetime, confirm, urgent if writer is None else writer)
        self.wake()

    def health(self):
        """Also writes it in the record."""
        health, record = self.machine.health(), self._world.record
        labels = {label[0]: label for label in record.certificates[health.epoch].roster}
        states = {labels[name]: state for name, state in health.members.items() if name in labels}
        warnings, incarnation = tuple(health.warnings), len(self.program.facts.incarnations) - 1
        fact = facts.Health(
            self._timeline.now,
            self.label,
            states,
            health.unconfirmed,
            health.faults_left,
            warnings,
            incarnation,
        )
        record.healths.append(fact)
        return fact

    # What the network calls.

    def dials(self, peer):
        return peer.key.public in self.machine.peers | self.machine.former

    def admits(self, peer):
        """A former member too, which is then shown its removal."""
        return self.machine.chain.name_of(peer.key.public) is not None

    def newest_certificate(self):
        return self.machine.chain.latest.number

    def certificates_after(self, number):
        return self.machine.chain.after(number)

    def take_certificates(self, certificates):
        for certificate in certificates:
            self.program.facts.told = max(self.program.facts.told, certificate.number)
            self.machine.take_certificate(certificate.to_bytes())
            self.wake()

    def connected(self, peer, known):
        self._greeted[peer.label] = self._spoken[peer.label] = None
        self.machine.connect(peer.key.public, known)
        self.wake()

    def disconnected(self, peer):
        self.machine.disconnect(peer.key.public)
        self.wake()

    def congested(self, peer, congested):
        self.machine.set_congested(peer.key.public, congested)
        self.wake()

    def receive(self, peer, frame, messages):
        self.machine.receive(peer.key.public, frame)
        for message in messages:
            if type(message) is wire.CaughtUp:
                lane = peer.label, message.urgent
                self._words.append(lane if message.informed else (*lane, message.run))
            elif type(message) is wire.Status and self._greeted[peer.label] == self.machine.epoch:
                self._spoken[peer.label] = self.machine.epoch
                self.program.facts.incarnations[-1].heard.setdefault(peer.label, self._timeline.now)
            elif type(message) is wire.Saved:
                self.program.facts.incarnations[-1].timed.setdefault(peer.label, self._timeline.now)
            elif type(message) is wire.Will and peer.label not in self._world.liars:
                given = self._world.record.wills.setdefault(self._world.tap.labels[message.key], [])
                given.append((self.label, self._timeline.now))
            elif type(message) is wire.Hello:
                self._greeted[peer.label] = message.certificate, message.round
                if peer.label not in self._world.liars:
                    self._record_headers(message.highest)
        self.wake()

    # The runtime's loop.

    def wake(self, at=None):
        """Input that arrives at one time shares a tick."""
        at = self._timeline.now if at is None else at
        if at < self._wake_at:
            self._wake_at = at
            self._timeline.at(at, self._step, self.machine, at)

    def _step(self, machine, at):
        if machine is not self.machine or at != self._wake_at:
            return
        self._wake_at = inf
        was_syncing = self._syncing
        commits = machine.tick()
        if self._listens and machine.epoch[0] and not was_syncing:
            self._record_doubt(self._world.record.certificates[machine.epoch[0]])
        if commits:
            if was_syncing:
                raise facts.Violation("syncs", f"{self.label} has committed while a sync was under way")
            self._committed(machine)
            return
        if not was_syncing:
            self._take_words()
            self._record_words()
        self._perform(machine)

    def _record_doubt(self, terms):
        """A first start counts as one only if those that are absent could not alone know better.

        Who has spoken, and how soon the wait may end, are taken from the network and not from the machine.
        A liar that has made a move of its own may have given itself away, so its word need not count.
        """
        incarnation = self.program.facts.incarnations[-1]
        epoch = self.machine.epoch  # a status counts only while both are in it
        spoken = {peer for peer in self.links if self._spoken.get(peer) == self._greeted.get(peer) == epoch}
        absent = set(terms.roster) - spoken - {self.label}
        has_waited = self._timeline.now >= incarnation.at + self.limits.timing.recovery
        liars = self._world.liars.values()
        moved = {each.label for each in liars if each.moved_at.get(self.label, -1) >= incarnation.at}
        unsure = absent | moved & set(terms.roster)
        may_end, must_end = (
            not each or (has_waited and terms.faults.allow(crashers=each)) for each in (absent, unsure)
        )
        if may_end:
            incarnation.first_start = not terms.faults.may_hide(terms.roster, unsure)
            self._listens = incarnation.first_start and not must_end

    def _committed(self, machine):
        self._syncing = True
        self._signed += self._take_signatures()
        self._take_words()
        if self.sync_seconds or self.crash_in is not None:
            self._perform(machine)  # nothing that depends on the commit may leave yet
            if machine is not self.machine:
                return
        if self.crash_in is not None:
            self.crash_in -= 1
            if self.crash_in <= 0:
                random = self._world.random.random
                self.crash(keeps_unsynced=random() < 0.5, drains=random() < 0.5)
                return
        if self.sync_seconds:
            self._timeline.after(self.sync_seconds, self._synced, machine, machine.epoch)
        else:
            self._synced(machine, machine.epoch)

    def _synced(self, machine, epoch):
        if machine is not self.machine:
            return
        self._syncing = False
        self.store.sync()
        self._record_signatures()
        self._record_words()
        epoch = epoch or machine.epoch
        self._record_certificate(epoch[0])
        entered = self.program.facts.entered
        if epoch[0] and epoch not in entered:
            entered[epoch] = self._timeline.now
            self._world.note(f"{self.label} enters epoch {epoch[0]}.{epoch[1]}")
        machine.synced()
        self._perform(machine, epoch[0])

    def _record_certificate(self, number):
        ran = self.program.facts.ran
        if not ran or ran[-1][1] != number:
            ran.append((self._timeline.now, number))

    def _take_signatures(self):
        signed, self.key.signed = self.key.signed, []
        return [(ref, header, self._timeline.now) for ref, header in signed]

    def _record_signatures(self):
        """What was signed and never reached the disk is unknown to the judge, so it must not be seen."""
        self._is_empty = False
        for signed in self._signed:
            self._world.tap.signed(self.label, *signed)
        self._signed = []

    def _take_words(self):
        """Until a member has started, other peers may still correct an origin's word."""
        if self.machine.started:
            self._met, self._words = self._words, []

    def _record_headers(self, headers):
        incarnation, tap = self.program.facts.incarnations[-1], self._world.tap
        if self._timeline.now < incarnation.at + self.limits.timing.recovery and not self.machine.started:
            for batch in (self._world.record.batches[tap.hash_of(header)] for header in headers):
                incarnation.shown[batch.lane] = max(batch.place, incarnation.shown.get(batch.lane, ()))

    def _record_words(self):
        removal = self._world.record.removal(self.label) if self._met else None
        is_leaving = removal and self.program.facts.told >= removal.number
        for lane in () if is_leaving else self._met:
            self.program.facts.incarnations[-1].met.setdefault(lane, self._timeline.now)
        self._met = []

    def _perform(self, machine, number=None):
        effects, labels = machine.effects(), self._world.labels
        for key, frame in effects.frames:
            if pipe := self.links.get(labels[key]):
                self._network.send(pipe, frame)
        for key in effects.hang_up:
            if pipe := self.links.get(labels[key]):
                self._network.hang_up(pipe)
                machine.disconnect(key)
                self.wake()
        for alarm in effects.alarms:
            self.alarms.append(alarm)
            self._world.note(f"{self.label}: alarm: {alarm}")
        if effects.alarms and not machine.removed:
            self.health()
        self.program.take_answers(effects)
        if effects.readable:
            self.program.read(number)
        if effects.regrouped:
            self._network.redial()
            if machine.removed and not self._syncing:
                self._world.note(f"{self.label} learns that it is removed")
                self.program.facts.incarnations[-1].left = True
                self._end(self.store.copy(), drains=True)
                return
        self.program.sending.fill_room()
        if (deadline := machine.deadline) < inf:
            self.wake(max(deadline - self._uptime_offset + 1e-9, self._timeline.now))
