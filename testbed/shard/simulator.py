"""A seeded world for the production `Host` and `Director` machines: one clock, an unruly network, faults.

Every message goes through the wire encoding. A test plants a bug by passing its own shard class.
"""

from __future__ import annotations

import errno
import heapq
import itertools
import math
import random
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import partial

import msgspec

from rbfoundry.check.conclude import conclude
from rbfoundry.core.verdict import Verdict
from rbfoundry.language.parse import parse
from rbfoundry.shard.checkpoints import Checkpoints
from rbfoundry.shard.director import Director
from rbfoundry.shard.holding import SLICE_BYTES, Holding
from rbfoundry.shard.host import Host
from rbfoundry.shard.job import open_space
from rbfoundry.shard.messages import Job, Message, Outgoing, Timing, ToDirector
from rbfoundry.shard.plan import Split
from rbfoundry.shard.shard import Shard

TIMING = Timing(silence=0.5, gather=0.3, resend=0.1, abandon=10.0, save=0.5)
SAVING_OFTEN = replace(TIMING, save=0.05)
STEP_SECONDS = 0.005
LIMIT_SECONDS = 600.0

_decode = msgspec.msgpack.Decoder(Message).decode


class Relaying(Shard):
    GRID_FROM = 3


class MemoryDisk(dict):
    """The files of one check on one worker, in at most `room` bytes. A write that does not fit is torn."""

    room = math.inf

    def names(self):
        return list(self)

    def size(self, name):
        return len(self.get(name, b""))

    def read(self, name, offset, size):
        if name not in self:
            raise FileNotFoundError(name)
        return bytes(self[name][offset : offset + size])

    def write(self, name, offset, data):
        file = self.setdefault(name, bytearray())
        del file[offset:]
        left = len(data) if self.room == math.inf else max(self.room - sum(map(len, self.values())), 0)
        file += data[:left]
        if left < len(data):
            raise OSError(errno.ENOSPC, name)

    def replace(self, name, data):
        self.write("new", 0, data)
        self[name] = self.pop("new")

    def remove(self, name):
        self.pop(name, None)


@dataclass
class Weather:
    """How the network treats each message."""

    loss: float = 0.0
    repeats: float = 0.0
    delay: float = 0.002


@dataclass
class World:
    job: Job
    workers: int
    seed: int = 0
    weather: Weather = field(default_factory=Weather)
    slice_states: int = 64
    slice_bytes: int = SLICE_BYTES
    reserve: int = 32
    max_bytes: int = 1 << 26
    max_backlog: int = 1 << 20
    max_states: int | None = None
    key: bytes = b""
    timing: Timing = TIMING
    even: bool = False
    saves: bool = True
    refuses: bool = False
    """Whether a killed worker's machine refuses connections. Otherwise it is silent."""
    shard_class: type[Shard] = Shard
    holding_class: type[Holding] = Holding
    intercept: Callable[[str, str, Message], list[Message]] = lambda sender, address, message: [message]

    def __post_init__(self) -> None:
        self.random = random.Random(self.seed)
        self.now = 0.0
        self.addresses = [f"worker-{number}" for number in range(self.workers)]
        self.paused: dict[str, list[Message]] = {}
        self.cuts: set[tuple[str, str]] = set()
        self.directors: dict[str, Director] = {}
        self._numbers = itertools.count(1)
        self._flying: list[tuple[float, int, str, bytes]] = []
        self._triggers: list[tuple[Callable[[], bool], Callable[[], object]]] = []
        self.disks: dict[str, dict[str, MemoryDisk]] = defaultdict(lambda: defaultdict(MemoryDisk))
        """By address and subject. They outlast their hosts."""
        self.hosts = {address: self._host(address) for address in self.addresses}
        self.start_director()

    @property
    def shards(self) -> dict[str, Shard]:
        return {address: host.shard for address, host in self.hosts.items() if host.shard}

    @property
    def stored(self) -> int:
        return sum(shard.holding.stored for shard in self.shards.values())

    def when(self, condition: Callable[[], bool], action: Callable[[], object]) -> None:
        """Do `action` once, at the first step at which `condition` holds."""
        self._triggers.append((condition, action))

    def after(self, seconds: float, action: Callable[[], object]) -> None:
        due = self.now + seconds
        self.when(lambda: self.now >= due, action)

    def kill(self, address: str) -> None:
        self.hosts.pop(address, None)
        self.directors.pop(address, None)
        self.paused.pop(address, None)

    def restart(self, address: str) -> None:
        self.kill(address)
        self.hosts[address] = self._host(address)

    def replace(self, address: str) -> None:
        """Another machine, with an empty disk, takes this address."""
        self.disks.pop(address, None)
        self.restart(address)

    def disk(self, address: str) -> MemoryDisk:
        return self.disks[address][self.job.subject]

    def pause(self, address: str, seconds: float) -> None:
        self.paused.setdefault(address, [])
        self.after(seconds, lambda: [self.post(address, late) for late in self.paused.pop(address, [])])

    def cut(self, senders: list[str], receivers: list[str], seconds: float) -> None:
        """Lose everything that `senders` send to `receivers`."""
        pairs = set(itertools.product(senders, receivers))
        self.cuts |= pairs
        self.after(seconds, lambda: self.cuts.difference_update(pairs))

    def start_director(self) -> None:
        """Hand the check to a new director. An earlier one that still lives is not told."""
        identity = next(self._numbers)
        self.director_address = address = f"director-{identity}"
        self.director = Director(
            self.job,
            address,
            identity,
            self.addresses,
            self.timing,
            self.max_states,
            Split(self.key),
            self.even,
        )
        self.directors[address] = self.director

    def move(self, moves: dict[int, int]) -> None:
        """Have the director give ranges to other incarnations, as it would to even out the work."""
        self._send(self.director_address, self.director.move(moves))

    def post(self, address: str, message: Message) -> None:
        frame = msgspec.msgpack.encode(message)
        due = self.now + self.random.expovariate(1 / self.weather.delay)
        heapq.heappush(self._flying, (due, next(self._numbers), address, frame))

    def run(self) -> Verdict:
        while self.director.ending is None:
            if self.now > LIMIT_SECONDS:
                raise TimeoutError(f"seed {self.seed}: no ending; {self.director.progress()}")
            self.step()
        job, states = self.job, self.director.progress().states
        return conclude(
            parse(job.source, job.model), job.model, job.reduce, self.director.ending, states=states
        )

    def step(self) -> None:
        self.now += STEP_SECONDS
        for trigger in list(self._triggers):
            if trigger[0]():
                self._triggers.remove(trigger)
                trigger[1]()
        while self._flying and self._flying[0][0] <= self.now:
            self._deliver(*heapq.heappop(self._flying)[2:])
        for address, host in self.hosts.items():
            if address not in self.paused and self.random.random() < 0.8:
                self._send(address, host.turn(self.now))
        for address, director in list(self.directors.items()):
            if address not in self.paused:
                director.refusing = set(self.addresses) - self.hosts.keys() if self.refuses else ()
                self._send(address, director.tick(self.now))
                if director.ending is not None and director is not self.director:
                    self._send(address, self.directors.pop(address).dismiss())

    def _host(self, address: str) -> Host:
        return Host(
            partial(self._open_shard, address),
            lambda subject: self.disks[address].pop(subject, None),
            self.timing,
        )

    def _open_shard(self, address: str, job: Job) -> Shard:
        incarnation = self.random.getrandbits(63)
        holding = self.holding_class(
            incarnation,
            open_space(job),
            self.max_bytes,
            self.slice_states,
            self.reserve,
            self.slice_bytes,
            checkpoints=Checkpoints(self.disks[address][job.subject], job.name) if self.saves else None,
        )
        return self.shard_class(job.name, incarnation, holding, self.timing, self.max_backlog)

    def _deliver(self, address: str, frame: bytes) -> None:
        message = _decode(frame)
        if address in self.paused:
            self.paused[address].append(message)
        elif isinstance(message, ToDirector):
            if address in self.directors:
                self.directors[address].receive(message)
        elif address in self.hosts:
            self._send(address, self.hosts[address].receive(message, self.now))

    def _send(self, sender: str, outgoing: Outgoing) -> None:
        for address, original in outgoing:
            for message in self.intercept(sender, address, original):
                if (sender, address) in self.cuts or self.random.random() < self.weather.loss:
                    continue
                for _ in range(1 + (self.random.random() < self.weather.repeats)):
                    self.post(address, message)
