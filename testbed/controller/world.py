"""A seeded world for the controller's machine: a clock, a network, disks, programs and epochs.

It judges nothing. A test or a judge reads each member's `events`, `accepted`, `confirmed` and `alarms`.
A liar is any `Party`: it gets real frames, and may put any bytes on its own connections.
"""

import heapq
import itertools
import random
from contextlib import suppress
from functools import cache

from rbfoundry.controller.config import Config, Limits
from rbfoundry.controller.events import Missed
from rbfoundry.controller.group import Group, Keys, Member
from rbfoundry.controller.machine.member import Machine
from rbfoundry.controller.machine.signatures import sign
from rbfoundry.controller.machine.store import ENTRY, Surroundings
from rbfoundry.controller.machine.wire import Malformed, Past, StreamName, read_frame, read_value
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.language.parse import parse
from testbed.controller.disk import Disk

PACKET_BYTES, PACKET_OVERHEAD = 1400, 70  # on a slow uplink, connections take turns by packet


@cache
def _protocol(source, n, fault):
    return parse(source, Model.parse(n, fault))


def _keys(name, key_set, names, secrets):
    """The world authenticates connections itself, so only each member's own key matters."""
    return Keys(member=name, key_set=key_set, pairs=dict.fromkeys(names, secrets[name]))


class Party:
    """Whatever stands at one name. The world calls these, and the party calls `send` and `reset`."""

    def __init__(self, world, name):
        self.world, self.name = world, name
        self.up, self.deaf_until = True, 0.0

    def admits(self, peer, epoch):
        return True

    def on_connect(self, peer, epoch):
        pass

    def on_disconnect(self, peer):
        pass

    def on_frame(self, peer, frame):
        pass

    @property
    def busy(self):
        return False


class Node(Party):
    """A member that runs the real machine, with its disk and its program."""

    machine_class = Machine

    def __init__(self, world, name):
        super().__init__(world, name)
        self.up, self.machine, self.disk = False, None, Disk()
        self.epoch = len(world.epochs)  # of the files that it starts with
        self.limits = world.limits
        self.clock_offset = 0.0  # of its wall clock
        self.lives, self._syncing = 0, False
        # Over all its lives. `submitted` is id -> (payload, urgent), and the times are by id or by event.
        self.submitted, self.accepted, self.confirmed = {}, {}, {}
        self.sent_in, self.sent_once = {}, set()  # by id: life and epoch; the ids confirmed in the same
        self.events, self.event_times, self.alarms = [], [], []
        self.own_gaps = set()  # the indices of the events that stand for entries which it has pruned
        self.made_at, self._entry_times = {}, []  # when it entered the log: by an event's position; by entry
        self.reading = True  # whether its program takes events; call `wake` after changing it
        self.position = None  # the program's, if it has one that belongs to this disk
        # The last one from a disk that an empty one has replaced. Each start is first tried with it.
        self._void_position, self.wrongly_accepted = None, []
        self.answers = {}  # by life: the peers whose answer to its start came while it had to wait for them
        self.started_at = self.paused_until = 0.0
        self._cursor, self._waits, self._flush_due, self._tick_at = 0, False, False, 0.0

    def start(self, *, first_start=False, resume=True):
        """With `resume`, the program passes its position if it has one and that is not refused."""
        world = self.world
        surroundings = Surroundings(
            lambda: world.now,
            lambda: max(int((world.now + self.clock_offset) * 1e9), 0),
            world.random.randbytes,
        )
        config = world.config(self.name, self.epoch, self.limits)
        self.machine = self.machine_class(config, self.disk, surroundings, first_start=first_start)
        self.up, self._flush_due, self._tick_at, self.lives = True, False, float("inf"), self.lives + 1
        self.started_at, self.paused_until = world.now, 0.0
        del self._entry_times[self.machine.log.position :]
        self._date_entries(0.0)  # those of a disk that was put back
        self.sent_once = {
            key for key in self.sent_once if not self.machine.origin.is_pending(bytes.fromhex(key))
        }
        self._try_void_position()
        after = self.position if resume else None
        try:
            self._cursor = self.machine.bookmark.begin(after)
        except InputError:
            self._cursor = self.machine.bookmark.begin(after := None)
        self._waits, self.position = after is None, after
        # The real controller saves its start before it listens.
        self._carry_out(self.machine.flush(), sync_at_once=True)
        self.wake()
        world.dial_soon(self.name)

    def _try_void_position(self):
        if self._void_position:
            with suppress(InputError):
                self.machine.bookmark.begin(self._void_position)
                self.wrongly_accepted.append(self._void_position)

    def crash(self, *, keep_unsynced=None):
        keep = self.world.random.random() < 0.5 if keep_unsynced is None else keep_unsynced
        self.up, self.machine, self.disk = False, None, self.disk.after_a_crash(keep)
        self.world.drop_connections(self.name)

    def stop(self):
        machine, self.up = self.machine, False
        self.world.drop_connections(self.name)
        if self._syncing:
            self.disk.sync()
            machine.synced()
        machine.close()
        self._carry_out(machine.flush(), sync_at_once=True)
        self._note(machine.flush())
        self.machine, self.disk = None, Disk(self.disk.durable)

    def stall(self, seconds, *, paused):
        """Nothing arrives for a while, but no connection is lost. If `paused`, it does nothing either."""
        self.deaf_until = max(self.deaf_until, self.world.now + seconds)
        self.paused_until = self.deaf_until if paused else self.paused_until

    def copy_disk(self):
        return dict(self.disk.durable)

    def put_disk_back(self, copy=()):
        """While it is down. With no copy the disk is empty. The program gives up its position."""
        self._void_position = None if copy else self.position
        self.disk, self.position = Disk(copy), None

    def move(self, epoch=None):
        """Install an epoch's files, by default the newest, and send SIGHUP if it is running."""
        self.epoch = epoch or len(self.world.epochs)
        if self.up:
            self.machine.reconfigure(self.world.config(self.name, self.epoch, self.limits))
            self.wake()

    def broadcast(self, payload, *, urgent=False):
        """Returns the id, or None if the window is full."""
        if not self.machine.has_room(urgent):
            return None
        value_id = self.machine.accept(payload, urgent)
        self.submitted[value_id], self.sent_in[value_id] = (payload, urgent), self._period
        self.wake()
        return value_id

    @property
    def _period(self):
        return self.lives, self.machine.epochs.open[0].number

    def admits(self, peer, epoch):
        return self.machine.admits(peer, epoch)

    def on_connect(self, peer, epoch):
        self.machine.connect(peer, epoch)
        self.wake()

    def on_disconnect(self, peer):
        self.machine.disconnect(peer)
        self.wake()

    def on_frame(self, peer, frame):
        if self.clock_offset and self.world.now < self.started_at + self.limits.timing.recovery:
            with suppress(Malformed):
                if any(isinstance(section, Past) for section in read_frame(frame)):
                    self.answers.setdefault(self.lives, set()).add(peer)
        self.machine.receive(peer, frame)
        self.wake()

    @property
    def busy(self):
        return self.up and (self._flush_due or self.machine.busy)

    def wake(self):
        if not self._flush_due:
            self._flush_due = True
            self.world.at(self.world.now + self.world.turn_seconds, self._flush, self.machine)

    def _flush(self, machine, may_commit=False):
        if machine is not self.machine:
            return
        if self.world.now < self.paused_until:
            self.world.at(self.paused_until, self._flush, machine, may_commit)
            return
        self._flush_due = False
        machine.may_commit = may_commit or not self.world.puts_commits_off
        self._carry_out(machine.flush())
        machine.may_commit = True
        if machine.wants_commit:  # its frames have left, and more inputs or a power loss may come first
            self._flush_due = True
            self.world.at(self.world.now + self.world.turn_seconds, self._flush, machine, True)
        if self.reading and (machine.bookmark.ready or not self._waits):
            self._read()
        timing, now = self.limits.timing, self.world.now
        if self._tick_at > now + timing.tick:
            due = now + (timing.tick if machine.busy else timing.idle_tick)
            if due < self._tick_at:
                self._tick_at = due
                self.world.at(due, self._tick, machine, due)

    def _tick(self, machine, due):
        if self.world.now < self.paused_until:
            self.world.at(self.paused_until, self._tick, machine, due)
        elif machine is self.machine and due == self._tick_at:
            self._tick_at = float("inf")
            machine.tick()
            self._flush(machine)

    def _carry_out(self, effects, sync_at_once=False):
        world = self.world
        self._note(effects)
        self._date_entries(world.now)
        for peer, frames in effects.frames.items() if self.up else ():
            for frame in frames:
                world.send(self.name, peer, frame)
        for peer in effects.hang_up:
            world.reset(self.name, peer)
        if sync_at_once:
            self._syncing = False
            if effects.sync:
                self.disk.sync()
                self.machine.synced()
        elif effects.sync:
            self._syncing = True
            world.at(world.now + world.sync_seconds(self.name), self._synced, self.machine)

    def _date_entries(self, when):
        self._entry_times += [when] * (self.machine.log.position - len(self._entry_times))

    def _note(self, effects):
        self.alarms += effects.alarms
        for alarm in effects.alarms:
            self.world.on_alarm(self, alarm)
        for value_id in effects.accepted:
            self.accepted[value_id] = self.world.now
        for value_id in effects.confirmed:
            self.confirmed.setdefault(value_id, self.world.now)
            if self.sent_in.get(value_id) == self._period:
                self.sent_once.add(value_id)
            else:  # also one that was confirmed before, and that a seal has left with too few holders
                self.sent_once.discard(value_id)

    def _synced(self, machine):
        if machine is self.machine:
            self._syncing, epoch = False, machine.saved_epoch
            self.disk.sync()
            machine.synced()
            if machine.saved_epoch > epoch:
                self.world.dial_soon(self.name)
            self._flush(machine)

    def _read(self):
        machine = self.machine
        while self._cursor < machine.log.durable:
            events, self._cursor = machine.read(self._cursor)
            for event in events:
                self.events.append(machine.bookmark.offer(event))
                self.event_times.append(self.world.now)
                self.position = self.events[-1].position
                if isinstance(event, Missed) and ENTRY + event.position.to_bytes(8) not in self.disk.rows:
                    self.own_gaps.add(len(self.events) - 1)
                self.made_at[self.position] = self._entry_times[event.position - 1]
                machine.bookmark.handle(self.position)


class _Connection:
    """Like TCP: in order, and each end learns of a reset in its own time."""

    def __init__(self, epoch, since):
        self.epoch, self.since, self.broken = epoch, since, False
        self.arrives = {}  # by sender: when its last frame does
        self.packets = {}  # by sender: [bytes left, frame, since when] that wait for its slow uplink


class World:
    signs = True  # whether the next epoch has signers, as none had in release 0.4.0

    def __init__(self, seed, source, fault, names, limits=None, parties=None, signs=None):
        """`parties` maps a name to what makes its party from (world, name); the default is Node."""
        self.random, self.now, self.limits = random.Random(seed), 1000.0, limits or Limits()
        self.turn_seconds = 0.0002  # inputs that come this close together share a flush
        self.puts_commits_off = False  # as a member with a quick disk does
        self.uplinks = {}  # bytes a second, by name; the default is no limit
        self.cut = set()  # frozenset pairs that cannot connect
        self.bytes_sent = {}  # by (sender, receiver), without packet overhead
        self.in_flight = 0
        self.epochs, self.parties = [], {}
        self._makers = parties or {}
        self._events, self._order = [], itertools.count()
        self._ends = {}  # (name, peer) -> the connection that `name` believes it has
        self._dialling = set()
        self._unread = {}  # by name: what has arrived while it hears nothing
        self._turns = {}  # by name: the (peer, connection) that have packets for its uplink
        self.signs = self.signs if signs is None else signs
        self.add_epoch(source, fault, names)

    def __getitem__(self, name):
        return self.parties[name]

    @property
    def nodes(self):
        return [party for party in self.parties.values() if isinstance(party, Node)]

    # Override or replace these three to shape time.

    def delay(self, sender, receiver, frame):
        return self.random.uniform(0.0005, 0.003)

    def sync_seconds(self, name):
        return self.random.uniform(0.0005, 0.003)

    def notice_seconds(self):
        """How long it takes to learn of a reset, or to dial again."""
        return self.random.uniform(0.001, 0.05)

    def on_alarm(self, node, alarm):
        """For a judge that must look at that very moment."""

    # Epochs.

    def add_epoch(self, source, fault, names):
        """Make the files of the next epoch, for one fault model or several. New names are not started."""
        number, names = len(self.epochs) + 1, list(names)
        faults = (fault,) if isinstance(fault, str) else fault
        members = tuple(Member(name, f"{name}:1") for name in names)
        secrets = {name: self.random.randbytes(32) for name in names}
        group = Group(
            name="world",
            epoch=number,
            faults=faults,
            members=members,
            key_set=str(number),
            issued=0,
            signers={name: _keys(name, str(number), names, secrets).signer for name in names if self.signs},
            earlier=tuple(group.roster for _, group, _ in self.epochs),
        )
        self.epochs.append((_protocol(source, len(names), faults[0]), group, secrets))
        for name in names:
            if name not in self.parties:
                self.parties[name] = self._makers.get(name, Node)(self, name)

    def config(self, name, epoch, limits=None):
        protocol, group, secrets = self.epochs[epoch - 1]
        return Config(
            protocol, group, _keys(name, group.key_set, group.names, secrets), limits or self.limits
        )

    def signed(self, stream, slot, value):
        """`value`, which may be encoded, as the stream's origin would put it in that slot."""
        name, value = StreamName.read(stream), read_value(value) if isinstance(value, bytes) else value
        return sign(self.signing_key(name.origin, name.epoch), stream, slot, value)

    def signing_key(self, name, epoch):
        _, group, secrets = self.epochs[epoch - 1]
        return _keys(name, group.key_set, group.names, secrets).signing_key

    def start(self):
        for node in self.nodes:
            node.start(first_start=True)
        return self

    # Time.

    def at(self, when, action, *arguments):
        heapq.heappush(self._events, (when, next(self._order), action, arguments))

    def run(self, seconds):
        end, events = self.now + seconds, self._events
        while events and events[0][0] <= end:
            self.now, _, action, arguments = heapq.heappop(events)
            action(*arguments)
        self.now = end

    def until(self, condition, seconds=120.0, step=0.05):
        """Returns whether it came true in time."""
        end = self.now + seconds
        while not (holds := condition()) and self.now < end:
            self.run(step)
        return bool(holds)

    @property
    def quiet(self):
        return not (self.in_flight or self._dialling or any(party.busy for party in self.parties.values()))

    def settle(self, seconds=120.0):
        """Until nothing is in flight and nobody is busy. A retry after a stall may still be to come."""
        return self.until(lambda: self.quiet, seconds, step=0.037)

    # The network.

    def partition(self, pairs):
        """Replaces the last one, so `partition([])` heals."""
        was, self.cut = self.cut, {frozenset(pair) for pair in pairs}
        for one, other in sorted(map(sorted, self.cut ^ was)):
            self.reset(one, other)

    def isolate(self, name):
        self.partition([(name, other) for other in self.parties if other != name])

    def reset(self, name, peer):
        """Break the connection. `name` knows at once. What is in flight arrives until the other end knows."""
        for end, seconds in (((name, peer), 0.0), ((peer, name), self.notice_seconds())):
            if (connection := self._ends.get(end)) is not None:
                connection.broken = True
                self.at(self.now + seconds, self._notice, end, connection)
        self._dial_pair(name, peer)

    def drop_connections(self, name):
        for peer in self.parties:
            if peer != name:
                self.reset(name, peer)
                self._ends.pop((name, peer), None)

    def _notice(self, end, connection):
        if self._ends.get(end) is connection:
            del self._ends[end]
            if self.parties[end[0]].up:
                self.parties[end[0]].on_disconnect(end[1])

    def dial_soon(self, name):
        for peer in self.parties:
            if peer != name:
                self._dial_pair(name, peer)

    def _dial_pair(self, name, peer):
        if (pair := (min(name, peer), max(name, peer))) not in self._dialling:
            self._dialling.add(pair)
            self.at(self.now + self.notice_seconds(), self._dial, pair)

    def _dial(self, pair):
        """Under the newest keys that both have."""
        self._dialling.remove(pair)
        one, other = (self.parties[name] for name in pair)
        if not (one.up and other.up) or frozenset(pair) in self.cut:
            return
        present = self._ends.get(pair)
        lowest = present.epoch if present and not present.broken else 0
        for epoch in range(len(self.epochs), lowest, -1):
            listed = set(pair) <= self.epochs[epoch - 1][2].keys()
            if listed and one.admits(other.name, epoch) and other.admits(one.name, epoch):
                self._ends[pair] = self._ends[pair[::-1]] = _Connection(epoch, self.now)
                one.on_connect(other.name, epoch)
                other.on_connect(one.name, epoch)
                return

    def connected(self, name, peer):
        return (name, peer) in self._ends

    def connected_since(self, name, peer):
        """When the connection was made that both ends have, or infinity."""
        connection = self._ends.get((name, peer))
        return connection.since if connection and not connection.broken else float("inf")

    def sent_until(self, sender, receiver):
        """What the sender has said before this time has left its uplink. They must be connected."""
        packets = self._ends[sender, receiver].packets.get(sender)
        return packets[0][2] if packets else self.now

    def send(self, sender, receiver, frame):
        connection = self._ends.get((sender, receiver))
        if connection is None or connection.broken:
            return
        self.bytes_sent[sender, receiver] = self.bytes_sent.get((sender, receiver), 0) + len(frame) + 20
        self.in_flight += 1
        if sender not in self.uplinks and sender not in self._turns:
            self._launch(sender, receiver, connection, frame)
            return
        packets, turns = connection.packets.setdefault(sender, []), self._turns.get(sender)
        packets.append([len(frame) + 20, frame, self.now])
        if turns is None:
            self._turns[sender] = [(receiver, connection)]
            self._next_packet(sender)
        elif len(packets) == 1:
            turns.append((receiver, connection))

    def _next_packet(self, sender):
        turns = self._turns[sender]
        if not turns:
            del self._turns[sender]
            return
        packet = turns[0][1].packets[sender][0]
        size = min(packet[0], PACKET_BYTES)
        packet[0] -= size
        seconds = (size + PACKET_OVERHEAD) / self.uplinks.get(sender, float("inf"))
        self.at(self.now + seconds, self._packet_sent, sender)

    def _packet_sent(self, sender):
        receiver, connection = turn = self._turns[sender].pop(0)
        packets = connection.packets[sender]
        if not packets[0][0]:
            self._launch(sender, receiver, connection, packets.pop(0)[1])
        if packets:
            self._turns[sender].append(turn)
        self._next_packet(sender)

    def _launch(self, sender, receiver, connection, frame):
        when = max(self.now + self.delay(sender, receiver, frame), connection.arrives.get(sender, 0.0))
        connection.arrives[sender] = when
        self.at(when, self._arrive, sender, receiver, connection, frame)

    def _arrive(self, sender, receiver, connection, frame):
        self._unread.setdefault(receiver, []).append((sender, connection, frame))
        if len(self._unread[receiver]) == 1:
            self._read(receiver)

    def _read(self, receiver):
        party = self.parties[receiver]
        if self.now < party.deaf_until:
            self.at(party.deaf_until, self._read, receiver)
            return
        for sender, connection, frame in self._unread.pop(receiver):
            self.in_flight -= 1
            if self._ends.get((receiver, sender)) is connection and party.up:
                party.on_frame(sender, frame)
