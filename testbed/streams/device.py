"""One device: the real machine with its disk, files, clocks and programs, driven as the runtime drives it."""

import re
from math import inf
from typing import NamedTuple

from rbfoundry.controller.effects import Surroundings
from rbfoundry.controller.storage.store import MemoryStore
from rbfoundry.controller.streams import wire
from rbfoundry.controller.streams.member import Machine
from testbed.streams.judge import record as facts
from testbed.streams.programs import Auditor, Writer
from testbed.streams.signing import Key, verify

TRUE_TIME = 1_800_000_000  # when a run begins, in seconds since 1970
TAG = re.compile(rb"<[a-z]\w{0,20}>")  # every payload begins with one of its own
_UNFOLD = wire.pack(wire.Unfold([]))[:2]  # how each such message begins


def _has(frame, kind):
    return any(type(message) is kind for message in wire.decode(frame))


class Files(NamedTuple):
    """What the operator puts on a device. `closed` is the first epoch that they do not show to be closed."""

    chain: object
    bundle: object
    drained: tuple = ()
    closed: int = 1


class Backup(NamedTuple):
    at: float
    store: MemoryStore
    fingerprint: str
    folder: facts.Folder
    files: Files
    closed: int


class WatchedStore(MemoryStore):
    """Tells which payloads have reached the disk, by their bytes alone."""

    def __init__(self, rows, on_saved):
        super().__init__(rows)
        self._on_saved, self._written, self._committed = on_saved, [], []

    def put(self, key, value):
        super().put(key, value)
        if value:
            self._written += TAG.findall(value)

    def commit(self):
        super().commit()
        self._committed += self._written
        self._written = []

    def sync(self):
        super().sync()
        self._on_saved(self._committed)
        self._committed = []


class Device:
    is_lying = False

    def __init__(self, world, label, files, suffix=""):
        self.world, self.label, self.name, self.key = world, label, label[0], Key(label)
        self.files, self.limits, self.closed = files, world.limits, files.closed
        self.store, self.fingerprint, self.folder = MemoryStore(), "", facts.Folder()
        self.next_start = facts.NEW
        self.machine = self.run = self.writer = None
        self.has_synced = False  # Until then, no folder shows that it has been this key's.
        self.links, self.readers, self.alarms = {}, [], []
        self.reach = frozenset()  # the correct peers that have told it their whole status, and are connected
        self.reach_at_tick = frozenset()  # the same when it last logged events
        self.reached_at = {}  # by label: when each last came into reach
        self.epoch_at_tick = 0
        self.clock_error, self.clock_rate, self.sync_seconds = 0, 1, 0
        self.sent_bytes = self.commits = 0
        self.crash_in = None  # commits, of which the last is cut short
        self._suffix, self._timeline = suffix, world.timeline
        self._wake_at, self._syncing, self._uptime = inf, False, (0, 1)

    def __str__(self):
        return self.label + self._suffix

    @property
    def is_running(self):
        return self.machine is not None

    @property
    def is_faulty(self):
        return self.label in self.world.unrecovered

    @property
    def epoch(self):
        return self.machine.epoch

    def time_ns(self):
        return round((TRUE_TIME + self.clock_error + self._timeline.now) * 1e6) * 1000

    # The operator and fate.

    def start(self, first_start=False):
        world, timeline = self.world, self._timeline
        world.note(f"{self} starts on a {self.next_start} folder{' with --first-start' * first_start}")
        self._uptime = offset, rate = world.random.choice((0, 1000)), self.clock_rate
        surroundings = Surroundings(
            lambda: offset + rate * timeline.now,
            self.time_ns,
            world.machine_random.randbytes,
            verify,
            self.fingerprint,
        )
        self.store = WatchedStore(self.store.rows, self._on_saved)
        self._on_saved(tag for value in self.store.rows.values() for tag in TAG.findall(value))
        is_first = first_start and self.label == self.name  # A later key's name has a past.
        self.folder.is_blank |= self.next_start == facts.COPY or not (self.store.rows or is_first)
        chain, bundle, drained, _ = self.files
        options = {"first_start": first_start, "drained": drained}
        self.machine = Machine(self.key, chain, bundle, self.store, surroundings, self.limits, **options)
        self.run = facts.Run(self.label, self.folder, self.next_start, timeline.now, is_first=is_first)
        self.next_start, self._wake_at, self._syncing = facts.SOUND, inf, False
        self.reach_at_tick = frozenset()
        self._begin_programs()
        world.network.join(self)
        self.wake()

    def _begin_programs(self):
        self.world.record.runs.append(self.run)
        self.writer, self._auditor = Writer(self), Auditor(self)

    def _on_saved(self, tags):
        for tag in tags:
            self.world.saved.setdefault(tag, set()).add(self.label)

    def crash(self, keeps_unsynced=False, drains=False):
        self.world.note(f"{self} loses power{', after its last commit' * (keeps_unsynced and self._syncing)}")
        self._end(self.store.copy(keeps_unsynced), drains)

    def stop(self):
        self.world.note(f"{self} stops")
        if self._syncing:
            self._synced(self.machine)
        if self.is_running:
            self.machine.close()
            self.store.sync()
            self._end(self.store.copy(), drains=True)

    def _end(self, store, drains):
        self.store, self.machine, self.crash_in, self.reach = store, None, None, frozenset()
        self.run.ended = self._timeline.now
        for reader in self.readers:
            reader.detach()
        self.world.network.leave(self, drains)

    def saved_bytes(self):
        return b"".join(self.store.rows.values())

    def backup(self):
        self.world.note(f"{self}'s folder is copied")
        copies = self.store.copy(), self.fingerprint, self.folder.copy()
        return Backup(self._timeline.now, *copies, self.files, self.closed)

    def put_folder(self, backup=None, is_copy=False):
        """An empty one, or the backup's: as a disk image, or as a copy that shows itself to be one."""
        self.store = backup.store.copy() if backup else MemoryStore()
        self.folder = backup.folder.copy() if backup else facts.Folder()
        self.fingerprint = f"copy {self._timeline.now}" if is_copy or not backup else backup.fingerprint
        self.next_start = (facts.COPY if is_copy else facts.IMAGE) if backup else facts.EMPTY
        self.closed = max(self.files.closed, backup.closed if backup else 1)

    def give_files(self, files):
        self.world.note(f"{self} is given certificate {files.chain.latest.number}")
        self.files, self.closed = files, max(self.closed, files.closed)
        if self.is_running:
            self.machine.reconfigure(files.chain, files.bundle, files.drained)
            self.wake()

    def attest(self):
        self.world.note(f"{self} is attested")
        self.run.attested.append(self._timeline.now)
        self.machine.attest()
        self.wake()

    def health(self):
        health = self.machine.health()
        closed = self.machine.closed
        return facts.Health(health.epoch, health.members, health.faults_left, tuple(health.warnings), closed)

    def read(self):
        self._auditor.read()
        for reader in self.readers:
            reader.read(self)

    # What the network calls.

    def dials(self, peer):
        return peer.key.public in self.machine.peers

    def admits(self, peer):
        return self.machine.chain.name_of(peer.key.public) is not None

    def newest_certificate(self):
        return self.machine.chain.latest.number

    def certificates_after(self, number):
        return self.machine.chain.after(number)

    def take_certificates(self, certificates):
        for certificate in certificates:
            self.machine.take_certificate(certificate.to_bytes())
            self.wake()

    def connected(self, peer, known):
        self.reach -= {peer.label}
        self.machine.connect(peer.key.public, known)
        self.wake()

    def disconnected(self, peer):
        self.reach -= {peer.label}
        self.machine.disconnect(peer.key.public)
        self.wake()

    def congested(self, peer, congested):
        self.machine.set_congested(peer.key.public, congested)
        self.wake()

    def receive(self, peer, frame):
        if peer.label not in self.reach and not peer.is_lying and _has(frame, wire.Complete):
            self.reach |= {peer.label}
            self.reached_at = self.reached_at | {peer.label: self._timeline.now}
        self.machine.receive(peer.key.public, frame)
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
        commits = machine.tick()
        if not self._syncing:
            self.reach_at_tick, self.epoch_at_tick = self.reach, self.epoch
        if not commits:
            self._perform(machine)
            return
        facts.need(not self._syncing, "syncs", f"{self} has committed while a sync was under way")
        self._syncing, self.commits = True, self.commits + 1
        if self.sync_seconds or self.crash_in is not None:
            self._perform(machine)  # Nothing that depends on the commit may leave yet.
        if self.crash_in is not None:
            self.crash_in -= 1
            if self.crash_in <= 0:
                random = self.world.random.random
                self.crash(keeps_unsynced=random() < 0.5, drains=random() < 0.5)
                return
        if self.sync_seconds:
            self._timeline.after(self.sync_seconds, self._synced, machine)
        else:
            self._synced(machine)

    def _synced(self, machine):
        if machine is self.machine and self._syncing:
            self._syncing = False
            self.store.sync()
            self.has_synced = True
            machine.synced()
            self._perform(machine)

    def _perform(self, machine):
        effects, network, labels = machine.effects(), self.world.network, self.world.labels
        for key, frame in effects.frames:
            if pipe := self.links.get(labels[key]):
                self._send(pipe, frame)
        for key in effects.hang_up:
            if pipe := self.links.get(labels[key]):
                network.hang_up(pipe)
                self.reach_at_tick -= {pipe.receiver.label}
                self.disconnected(pipe.receiver)
        for alarm in effects.alarms:
            self.alarms.append(alarm)
            self.world.note(f"{self}: alarm: {alarm}")
        self._tell_programs(effects)
        if effects.regrouped:
            network.redial()
        if (deadline := machine.deadline) < inf:
            offset, rate = self._uptime
            self.wake(max((deadline - offset) / rate + 1e-9, self._timeline.now))
        elif machine.removed and not self._syncing:
            self._exit()

    def _send(self, pipe, frame):
        if pipe.receiver.label in self.reach and _UNFOLD in frame and _has(frame, wire.Unfold):
            self.reach -= {pipe.receiver.label}
            self.reach_at_tick -= {pipe.receiver.label}
        self.sent_bytes += len(frame) * (
            pipe.receiver.label in self.world.roster and not pipe.receiver.is_lying
        )
        self.world.network.send(pipe, frame)

    def _tell_programs(self, effects):
        self.writer.take(effects)
        if effects.readable:
            self.read()
        self.writer.sending.fill_room()

    def _exit(self):
        self.world.note(f"{self} exits, since it has been removed")
        facts.need(self.label not in self.world.roster, "exits", f"{self} exits, and has not been removed")
        self.read()
        self.run.exited = True
        self._end(self.store.copy(), drains=True)
