"""Machines with real keys on a perfect network. Frames move in rounds, and time only when a test says so."""

from random import Random

from rbfoundry.controller.config import Limits, Timing
from rbfoundry.controller.effects import Surroundings
from rbfoundry.controller.storage.store import MemoryStore
from rbfoundry.controller.streams import wire
from rbfoundry.controller.streams.member import Machine
from testbed.certificates import Operator, unproven
from testbed.known import source

LIMITS = Limits(timing=Timing(pace=0))


class Bench:
    def __init__(self, names="abcd", fault="byzantine:1", protocol="bracha", machine=Machine, **fields):
        self.operator, self.fault, self.machine_class = Operator(), fault, machine
        self.bundle = unproven(source(protocol), len(names), [fault])
        self.operator.certify(names, [fault], **{"bundle": self.bundle} | fields)
        self.now, self._random = 0.0, Random(0)
        self.machines, self.stores, self._readers = {}, {}, {}
        self.events, self.effects = {}, {}
        self.sent = []  # the sender, the receiver and the message
        self.syncs = []  # who has synced, in order
        for name in names:
            self.start(name, first_start=True)
        self.run(7)

    def __getitem__(self, name):
        return self.machines[name]

    def key(self, name):
        return self.operator.keys(name).public

    def start(self, name, store=None, bundle=None, fingerprint="", **options):
        """On the store that a power cut would leave, unless one is given."""
        store = store or (self.stores[name].copy() if name in self.stores else MemoryStore())
        world = Surroundings(
            lambda: self.now, lambda: int(self.now * 1e9), self._random.randbytes, fingerprint=fingerprint
        )
        files = self.operator.keys(name), self.operator.chain, bundle or self.bundle
        machine = self.machine_class(*files, store, world, LIMITS, **options)
        self.machines[name], self.stores[name], self.events[name] = machine, store, []
        self._readers[name], self.effects[name] = machine.open_reader(None), machine.effects()
        for other in sorted(self.machines.keys() - {name}):
            self.connect(name, other)

    def connect(self, one, other):
        self[one].connect(self.key(other))
        self[other].connect(self.key(one))

    def cut(self, one, other):
        self[one].disconnect(self.key(other))
        self[other].disconnect(self.key(one))

    def round(self):
        """Each member that has work takes a turn. Returns whether any had."""
        due = [name for name in sorted(self.machines) if self[name].deadline <= self.now]
        names, frames = {self.key(name): name for name in self.machines}, []
        for name in due:
            if self[name].tick():
                self.syncs.append(name)
                self.stores[name].sync()
                self[name].synced()
            effects = self[name].effects()
            self.effects[name].extend(effects)
            self.events[name] += self._readers[name].read()
            frames += [(name, names[key], frame) for key, frame in effects.frames]
        for sender, receiver, frame in sorted(frames, key=lambda each: each[:2]):
            self.sent += [(sender, receiver, message) for message in wire.decode(frame)]
            self[receiver].receive(self.key(sender), frame)
        return bool(due)

    def run(self, seconds=0.0):
        end = self.now + seconds
        while True:
            while self.round():
                pass
            if self.now >= end:
                return
            self.now = min(end, *(machine.deadline for machine in self.machines.values()))

    def record(self):
        """Forget what has been sent and synced so far."""
        self.sent, self.syncs = [], []

    def kinds(self, sender, receiver):
        return [type(message).__name__ for *ends, message in self.sent if ends == [sender, receiver]]

    def body_bytes(self, sender, receiver):
        sent = (message for *ends, message in self.sent if ends == [sender, receiver])
        return sum(len(message.data) for message in sent if type(message) is wire.Piece)

    def payloads(self, name):
        return [event.payload for event in self.events[name]]
