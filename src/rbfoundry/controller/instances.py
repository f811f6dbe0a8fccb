"""The streams and instances that a node knows of, in a cache of bounded size over an archive on disk.

Knows nothing of rules or peers. An instance holds its values' digests, never a liar's payloads: the message
that makes a rule hold carries the value that the rule then sends. An instance in which no message could make
this node act any more is dropped, and the rest are kept for as long as the history has their stream.
"""

from collections import defaultdict, deque
from hashlib import sha256

import msgspec

from rbfoundry.controller.config import STRANGER, Config
from rbfoundry.controller.history import History
from rbfoundry.controller.pacing import Pacing
from rbfoundry.controller.scratch import Scratch
from rbfoundry.controller.wire import FIRST_LIFE, Malformed, encode, read_head, stream_id
from rbfoundry.core.protocol import Action
from rbfoundry.core.step import Node, Program

_SMALL_VALUE_BYTES = 1024  # also the unit of an instance's weight in the cache
_EVICTIONS = 32  # at least this many at a time
_AGE_LIMIT = 4  # an instance is archived at the latest when so many cachefuls have come after it

_Masks = dict[tuple[int, int], int]
_decode_state = msgspec.msgpack.Decoder(
    tuple[
        _Masks,
        _Masks,
        dict[int, int],
        int | None,
        int | None,
        list[bytes],
        list[int],
        bool,
        bytes | None,
    ]
).decode


class Instance(Node[int]):
    """One broadcast at this node. The step function sees a value as its index in `digests`."""

    __slots__ = (
        "decided",
        "digests",
        "introducers",
        "small_index",
        "small_value",
        "waiting",
        "weight",
    )

    def __init__(self, program: Program) -> None:
        super().__init__(program)
        self.digests: list[bytes] = []
        self.introducers: list[int] = []  # who first sent each value
        self.small_value, self.small_index = b"", 0  # the latest, to save hashing it again and again
        self.decided = False
        self.waiting: bytes | None = None  # the decided value, until its turn comes
        self.weight = 0

    def freeze(self) -> bytes:
        steps = self.received, self.sent, self.locks, self.delivered, self.broadcast
        return encode((*steps, self.digests, self.introducers, self.decided, self.waiting))

    def thaw(self, data: bytes) -> None:
        state = _decode_state(data)
        self.received, self.sent, self.locks, self.delivered, self.broadcast = state[:5]
        self.digests, self.introducers, self.decided, self.waiting = state[5:]


def _duties(program: Program, config: Config) -> list[tuple[int, int]] | None:
    """(type, receivers) of all that `program` can ever send. None if liars can make it relay more."""
    sends = [rule for rule in program.rules if rule.action is not Action.DELIVER and rule.targets]
    if config.liars and any(rule.action is Action.RELAY for rule in sends):
        return None
    return [(rule.type, rule.targets) for rule in sends]


class Stream:
    """`active` says that this node takes part, because it cannot have done so in an earlier life."""

    def __init__(self, name: bytes, config: Config, life: bytes, programs: list[Program]) -> None:
        self.name, self.id, self.head = name, stream_id(name), read_head(name)
        head = self.head
        self.origin = config.index_of(head.origin)
        current = head.digest == config.digest
        if current and (self.origin == STRANGER or len(head.lives) != config.n):
            raise Malformed("a stream that does not fit the roster")
        self.active = current and life in (FIRST_LIFE, head.lives[config.me])
        self.program = programs[(config.me - self.origin) % config.n]
        self.instances: dict[int, Instance] = {}
        self.row = 0  # in the history, once it has delivered
        # Counts of instances from its start: floor <= delivered <= taken.
        self.taken = 0  # delivered or held
        self.delivered = 0
        self.floor = 0  # forgotten
        self.backed = 0  # known to be reported by enough peers
        self.peer_floors: dict[int, int] = {}
        self.last_archived = -1


class Instances:
    """An object got from here is valid until the next call of `trim`."""

    def __init__(self, config: Config, life: bytes, history: History, scratch: Scratch) -> None:
        self._config, self._life, self._history, self._scratch = config, life, history, scratch
        self._programs = [Program(config.protocol, rank) for rank in range(config.n)]
        self._duties = [_duties(program, config) for program in self._programs]
        self.pacing = Pacing(config)
        self._streams: dict[bytes, Stream] = {}
        self.by_id: dict[bytes, Stream] = {}  # the same ones
        self._idle: dict[bytes, None] = {}  # streams that may have no instance in memory, oldest first
        self._cached: deque[tuple[Stream, int]] = deque()  # oldest first, and some are gone
        self._weight = 0
        self._undecided: defaultdict[tuple[int, int], int] = defaultdict(int)  # by (first sender, origin)
        # Every value that an honest node sends is the broadcast, or was locked by some node for some type.
        self._max_values = config.n * len(config.protocol.types) + 2

    def __len__(self) -> int:
        return sum(len(stream.instances) for stream in self._streams.values())

    def stream(self, name: bytes) -> Stream:
        stream = self._streams.get(name)
        if stream is None:
            stream = self._streams[name] = Stream(name, self._config, self._life, self._programs)
            self.by_id[stream.id], self._idle[name] = stream, None
            stream.last_archived = self._scratch.last_archived(stream.id)
            if saved := self._history.stream(stream.id):
                stream.row, _, stream.taken, stream.delivered, stream.floor = saved
        return stream

    def find(self, stream: Stream, seq: int) -> Instance | None:
        instance = stream.instances.get(seq)
        if (
            instance is None
            and seq <= stream.last_archived
            and (data := self._scratch.archived(stream.id, seq))
        ):
            instance = self._add(stream, seq, Instance(stream.program))
            instance.thaw(data)
            self.weigh(instance, len(data))
        return instance

    def open(self, stream: Stream, seq: int, sender: int) -> Instance | None:
        """Find or make an instance. None if it is done with, or is new and `sender` is over its limit."""
        if seq < stream.floor:
            return None
        instance = self.find(stream, seq)
        if instance is None and seq >= stream.taken and not self._over_limit(stream, sender):
            instance = self._add(stream, seq, Instance(stream.program))
        return instance

    def decide(self, stream: Stream, instance: Instance) -> None:
        instance.decided = True
        for sender in instance.introducers:
            self._undecided[sender, stream.origin] -= 1

    def drop_if_done(self, stream: Stream, seq: int, instance: Instance) -> None:
        """Delivering is not finishing: it must also have sent everything that it ever could."""
        if stream.active:
            duties = self._duties[stream.program.rank]
            if duties is None or instance.delivered is None:
                return
            for kind, receivers in duties:
                if receivers & ~instance.sent.get((kind, instance.locks.get(kind, -1)), 0):
                    return
        if seq < stream.taken and stream.instances.get(seq) is instance:
            self._remove(stream, seq)
            if seq <= stream.last_archived:
                self._scratch.unarchive(stream.id, seq)

    def index(self, stream: Stream, instance: Instance, value: bytes, sender: int) -> int | None:
        """The number by which `instance` knows `value`. None if it is new and `sender` is over its limit."""
        digest = sha256(value).digest()
        if digest not in instance.digests:
            if instance.digests:
                if instance.introducers.count(sender) >= self._max_values:
                    raise Malformed(f"more than {self._max_values} values for one broadcast")
                if not instance.decided and self._over_limit(stream, sender):
                    return None
                self.weigh(instance, _SMALL_VALUE_BYTES)
            if not instance.decided:
                self._undecided[sender, stream.origin] += 1
            instance.digests.append(digest)
            instance.introducers.append(sender)
        index = instance.digests.index(digest)
        if len(value) <= _SMALL_VALUE_BYTES:
            instance.small_value, instance.small_index = value, index
        return index

    def weigh(self, instance: Instance, size: int) -> None:
        """Count `size` more bytes against the cache."""
        instance.weight += size // _SMALL_VALUE_BYTES
        self._weight += size // _SMALL_VALUE_BYTES

    def forget(self, floors: dict[bytes, int]) -> None:
        """The history has dropped these streams' oldest entries, so their instances go too."""
        for forgotten, floor in floors.items():
            self._scratch.drop_archived(forgotten, floor)
            if stream := self.by_id.get(forgotten):
                stream.floor = max(stream.floor, floor)

    def trim(self) -> None:
        limits = self._config.limits
        if self._weight > limits.cached_instances or len(self._cached) > _AGE_LIMIT * limits.cached_instances:
            self._archive(limits.cached_instances - _EVICTIONS)
        while len(self._idle) > limits.cached_streams:
            name = next(iter(self._idle))
            del self._idle[name]
            if not self._streams[name].instances:
                del self.by_id[self._streams.pop(name).id]

    def is_ahead(self, sender: int) -> bool:
        counts = (self._undecided.get((sender, origin), 0) for origin in range(STRANGER, self._config.n))
        return max(counts) > self._config.limits.unhurried_values

    def _over_limit(self, stream: Stream, sender: int) -> bool:
        """Asked for each new value. A sender far ahead of any decision is slowed before it is refused."""
        if sender == self._config.me:
            return False
        undecided = self._undecided[sender, stream.origin]
        self.pacing.charge(sender, stream.origin, undecided)
        return undecided >= self._config.limits.undecided_values

    def _add(self, stream: Stream, seq: int, instance: Instance) -> Instance:
        stream.instances[seq] = instance
        self._cached.append((stream, seq))
        instance.weight = 1
        self._weight += 1
        return instance

    def _remove(self, stream: Stream, seq: int) -> Instance:
        instance = stream.instances.pop(seq)
        self._weight -= instance.weight
        if not stream.instances:
            self._idle[stream.name] = None
        return instance

    def _archive(self, room: int) -> None:
        rows = []
        while self._cached and (self._weight > room or len(self._cached) > _AGE_LIMIT * room):
            stream, seq = self._cached.popleft()
            if seq in stream.instances:
                instance = self._remove(stream, seq)
                if seq >= stream.floor:
                    rows.append((stream.id, seq, instance.freeze()))
                    stream.last_archived = max(stream.last_archived, seq)
        self._scratch.archive(rows)
