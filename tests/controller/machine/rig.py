"""A few machines in lock step, with a transcript of what they send and deliver.

In each step every member ticks and syncs, and then all frames arrive. A batch is written as its origin, epoch
and slot, such as a:1.0/2, and a second batch at one place gets a prime. Heartbeats are left out.
"""

from itertools import combinations
from random import Random
from textwrap import dedent

from rbfoundry.controller.certificate import DEFAULT_SHARE
from rbfoundry.controller.config import Limits
from rbfoundry.controller.effects import Surroundings
from rbfoundry.controller.events import Missed
from rbfoundry.controller.machine import batches, wire
from rbfoundry.controller.machine.member import Machine
from rbfoundry.controller.store import MemoryStore
from testbed.certificates import Operator, unproven
from testbed.known import source

INIT, ECHO, READY = range(3)  # the types of Bracha's protocol


class Rig:
    def __init__(self, names="ab", fault="crash:1", protocol="eager", share=DEFAULT_SHARE, epoch=1, **limits):
        self.operator, self.limits, self.now = Operator(share=share), Limits(**limits), 0.0
        self.machines, self.stores, self.readers, self.events = {}, {}, {}, {}
        self.links, self.lines, self.puppets, self._hashes = set(), [], set(), {}
        self._world = Surroundings(lambda: self.now, lambda: int(self.now * 1e9), Random(0).randbytes)
        self._names = []
        self.certify(names, fault, protocol, number=epoch)
        for name in names:
            self.start(name, first_start=True)
        self.connect(names)
        self.run()
        self.lines.clear()

    def __getitem__(self, name):
        return self.machines[name]

    def key(self, name):
        return self.operator.keys(name).public

    def certify(self, names, fault="crash:1", protocol="eager", **terms):
        self.bundle = unproven(source(protocol), len(names), [fault])
        self.operator.certify(names, [fault], self.bundle, **terms)
        self._names += [name for name in names if name not in self._names]

    def give(self, name):
        self[name].reconfigure(self.operator.chain, self.bundle)

    def start(self, name, store=None, after=None, first_start=False):
        """With no store, on an empty folder."""
        self.cut(name)
        self.stores[name] = store or MemoryStore()
        files = self.operator.keys(name), self.operator.chain, self.bundle
        self.machines[name] = Machine(
            *files, self.stores[name], self._world, self.limits, first_start=first_start
        )
        self.readers[name] = self[name].open_reader(after)
        self.events.setdefault(name, [])

    def restart(self, name):
        """After a power cut, and with the program's position."""
        self.start(name, self.stores[name].copy(), self.readers[name].position)

    def connect(self, names):
        for pair in combinations(sorted(names), 2):
            if pair not in self.links:
                self.links.add(pair)
                for one, other in pair, pair[::-1]:
                    for certificate in self[other].chain:
                        self[one].take_certificate(certificate.to_bytes())
                for one, other in pair, pair[::-1]:
                    self[one].connect(self.key(other), self[other].chain.latest.number)

    def cut(self, name, others=None):
        for pair in [pair for pair in self.links if name in pair and set(pair) & set(others or name)]:
            self.links.remove(pair)
            for one, other in pair, pair[::-1]:
                self[one].disconnect(self.key(other))

    def sign(self, name, parent=None, epoch=(1, 0), payload=b"x"):
        """What a liar can make with its key."""
        group, lane = self.operator.chain.first.group, 2 * self._names.index(name)
        line = batches.Line(payload, 1 + (parent.header.lines if parent else 0))
        return batches.make_batch(
            self.operator.keys(name), group, lane, epoch, parent and parent.header, [line]
        )

    def say(self, sender, receivers, *messages):
        """The sender's own machine falls silent for good."""
        self.puppets.add(sender)
        for receiver in receivers:
            self[receiver].receive(self.key(sender), wire.encode(messages))

    def run(self, seconds=0):
        """Until nothing more is due within that time."""
        end = self.now + seconds
        while (due := min(self[name].deadline for name in self.machines if name not in self.puppets)) <= end:
            self.now = max(self.now, due)
            self.step()
        self.now = end

    def step(self):
        frames = [frame for name in self.machines if name not in self.puppets for frame in self._tick(name)]
        for sender, receiver, frame in sorted(frames, key=lambda each: each[:2]):
            if tuple(sorted((sender, receiver))) in self.links:
                if told := "; ".join(filter(None, map(self._describe, wire.decode(frame)))):
                    self.lines.append(f"{sender} > {receiver}  {told}")
                self[receiver].receive(self.key(sender), frame)

    def _tick(self, name):
        machine = self[name]
        if machine.tick():
            self.stores[name].sync()
            machine.synced()
        effects = machine.effects()
        self.lines += [
            f"{name}: {kind}" for kind in ("accepted", "confirmed") for _ in getattr(effects, kind)
        ]
        for event in self.readers[name].read():
            self.events[name].append(event)
            what = f"{event.count} of {event.origin}" if isinstance(event, Missed) else event.payload.decode()
            self.lines.append(f"{name}: {type(event).__name__.lower()} {what}")
        return [(name, machine.chain.name_of(key), frame) for key, frame in effects.frames]

    def got(self, name):
        return [event.count if isinstance(event, Missed) else event.payload for event in self.events[name]]

    def expect(self, transcript, only=""):
        """Compare the lines since the last call, or those that hold one of the words in `only`."""
        lines = [line for line in self.lines if not only or any(word in line for word in only.split())]
        told = "\n".join(lines)
        assert told == dedent(transcript).strip(), f"the transcript is\n{told}"
        self.lines.clear()

    def _batch(self, lane, place, hash):
        rivals = self._hashes.setdefault((lane, *place), [])
        rivals += [hash] * (hash not in rivals)
        return f"{self._names[lane >> 1]}:{place[0]}.{place[1]}/{place[2]}" + "'" * rivals.index(hash)

    def _header(self, header):
        ref = batches.ref_of(self.operator.chain.first.group, header)
        return self._batch(header.lane, ref.place, ref.hash)

    def _describe(self, message):
        kind = type(message).__name__
        match message:
            case wire.Vote(batch=batch):
                carried = " with its batch" * isinstance(batch, wire.Inline)
                return f"Vote {message.type} in slot {message.slot}{carried}"
            case wire.Status(tips=tips):
                slots = [f"{self._names[lane >> 1]}/{slot}" for lane, each in tips for slot, _ in each]
                return slots and " ".join([kind, *slots])
            case wire.Handover(headers=headers):
                return " ".join([kind, *map(self._header, headers)])
            case wire.Batch(header=header):
                return f"{'Batch' if message.length else 'Header'} {self._header(header)}"
            case wire.Fetch(ref=ref) | wire.Probe(ref=ref) | wire.Covered(ref=ref):
                return f"{kind} {self._batch(message.lane, ref.place, ref.hash)}"
            case wire.Hello() | wire.Ready() | wire.Ask():
                return f"{kind} {message.certificate}.{message.round}"
            case wire.Loss() | wire.Holding() | wire.Claimed() | wire.Kept() | wire.Saved() | wire.Receipt():
                return None
            case (
                wire.Ping() | wire.Received() | wire.Served() | wire.Cancel() | wire.CaughtUp() | wire.Will()
            ):
                return None
        return kind
