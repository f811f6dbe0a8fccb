"""What a liar with real keys says, in frames that are well formed, so that it is not simply ignored.

Each attack is one burst, and may be repeated. Liars collude: all draw the same plan for a slot from the seed.
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import cycle
from random import Random

from msgspec.structs import replace

from rbfoundry.controller.config import MAX_PAYLOAD, Config
from rbfoundry.controller.group import Keys
from rbfoundry.controller.machine.member import Machine
from rbfoundry.controller.machine.peers import Peer
from rbfoundry.controller.machine.signatures import sign
from rbfoundry.controller.machine.wire import (
    LANES,
    ORDINARY,
    PAGE,
    TAG,
    Again,
    Ask,
    Report,
    Section,
    StreamName,
    Value,
    Votes,
    Want,
    Witness,
    encode,
)

# Each attack has generations of its own, so that one that leaves a stream stuck does not spoil the others.
FORKED = 1, 2
DIVIDED, HOLED, SPAMMED, JUNK = (3, 4), 5, 6, 7


class Liar:
    """Speaks through `machine`, whose owner hands it every section that arrives. It has all liars' `keys`."""

    def __init__(self, machine: Machine, keys: Sequence[Keys], seed: int) -> None:
        self._machine, self._seed = machine, seed
        self._liars = list(dict.fromkeys(own.member for own in keys))
        self._keys = {(own.key_set, own.member): own.signing_key for own in keys}
        self._rng = Random(f"{seed} {self._config.name}")
        self._used: Counter[bytes] = Counter()  # slots, by stream
        self._open: dict[tuple[bytes, int], Value] = {}  # what it wants decided, by stream and slot
        self._seen: dict[bytes, tuple[int, bytes]] = {}  # in each honest stream: the latest slot, and a value

    @property
    def _config(self) -> Config:
        return self._machine.epochs.open[0].config  # in which all broadcast

    @property
    def _victims(self) -> list[str]:
        return [name for name in self._config.names if name not in self._liars]

    def hear(self, peer: Peer, section: Section) -> None:
        if isinstance(section, Votes) and {peer.name, StreamName.read(section.stream).origin}.isdisjoint(
            self._liars
        ):
            for slot, _, value, _ in section.items:
                if slot > self._seen.get(section.stream, (-1,))[0]:
                    self._seen[section.stream] = slot, value

    def attack(self) -> None:
        """A little of most attacks, for a live run."""
        self.equivocate()
        self.forge()
        if self._config.name == self._liars[0]:
            self.fork()
            self.boast()
        self.flood(pages=3)

    def equivocate(self) -> None:
        """Be an origin that tells two camps different things, and back each camp up in some way."""
        protocol = self._config.protocol
        first_types = {rule.type for rule in protocol.rules if not rule.tests}
        for origin, generation in zip(cycle(self._liars), DIVIDED):
            stream, slot, plan = self._next_slot(generation, origin=origin)
            zero, one = (self._value(plan, b"valve%d=%b" % (slot, state)) for state in (b"OPEN", b"CLOSED"))
            camp, raws = self._some(plan), [self._encode(stream, slot, value) for value in (zero, one)]
            for kind in range(len(protocol.types)):
                helped = camp if kind in first_types else plan.choice((camp, self._some(plan), self._victims))
                others = [name for name in self._victims if name not in helped and plan.random() < 0.8]
                self._say(helped, Votes(stream, [(slot, kind, raws[0], b"")]))
                self._say(others, Votes(stream, [(slot, kind, raws[1], b"")]))

    def fork(self) -> None:
        """Give two settings one tag and one time, and have each half of the group hear another first.

        Then repeat one of them in a later slot.
        """
        left, right = map(self._next_slot, FORKED)
        plan = left[-1]
        opened = self._value(plan, b"breaker%d=OPEN" % plan.randrange(4))
        closed = replace(opened, body=opened.body.replace(b"OPEN", b"CLOSED"))
        for number, victim in enumerate(self._victims):
            for (stream, slot, _), value in ((left, opened), (right, closed))[:: 1 if number % 2 else -1]:
                self._vote_for(stream, slot, value, [victim])
                self._open[stream, slot] = value
        self._propose(*self._next_slot(FORKED[0])[:2], opened)

    def forge(self) -> None:
        """Get ahead of honest origins with made-up and replayed values, and vouch for them."""
        for stream, (slot, old) in self._rng.sample(sorted(self._seen.items()), min(len(self._seen), 2)):
            plan = self._plan(stream, slot)
            forged = plan.choice((old, encode(self._value(plan, b"forged"))))
            # Votes are repeated in case repeats are counted.
            votes = [(slot + 1, kind, forged, b"") for kind in range(len(self._config.protocol.types))]
            self._say(self._victims, *[Votes(stream, votes)] * 2, Witness(stream, slot + 1, [forged]))
        plan = self._plan(b"pose", self._config.group.epoch)
        unused = StreamName(self._config.group.epoch, JUNK, ORDINARY, plan.choice(self._victims)).id
        for _ in range(self._config.f + 1):
            self._vote_for(unused, 0, self._value(self._plan(unused, 0), b"forged"), self._victims)

    def flood(self, pages: int) -> None:
        """Values that can never be decided, some with payloads that do not exist, and requests for all."""
        rng, kinds = self._rng, len(self._config.protocol.types)
        own = StreamName(self._config.group.epoch, JUNK, ORDINARY, self._config.name).id
        streams = [(own, 1), *((stream, slot) for stream, (slot, _) in self._seen.items())]
        for _ in range(pages if kinds else 0):
            stream, slot = rng.choice(streams)
            start, size = (
                rng.choice((slot, slot + rng.randrange(1000), 1 << 60)),
                rng.choice((0, MAX_PAYLOAD)),
            )
            junk = (Value(rng.randbytes(TAG.size), 0, rng.randbytes(32), size) for _ in range(PAGE))
            votes = [(start + rng.randrange(8), rng.randrange(kinds), encode(value), b"") for value in junk]
            requests = Again(stream, 0, 1 << 60), Ask(stream, 0, 1 << 60), Want(0, stream, slot, bytes(32))
            self._say([rng.choice(self._victims)], Votes(stream, votes), *requests)

    def boast(self) -> None:
        """Tell some that it has every broadcast that there will ever be."""
        self._say(self._some(self._rng), Report([(stream, 0, 1 << 40) for stream in self._seen][-PAGE:]))

    def straddle_epochs(self) -> None:
        """Broadcast in the present epoch and in the one before, to only some members until it repeats."""
        present = self._machine.epochs.newest.number
        for epoch in range(max(present - 1, 1), present + 1):
            stream, slot, plan = self._next_slot(SPAMMED, lane=LANES[-1], epoch=epoch)
            value = self._value(plan, b"epoch%d=%d" % (epoch, slot))
            self._vote_for(stream, slot, value, self._some(plan))
            self._open[stream, slot] = value

    def _reported(self, stream: bytes) -> list[int]:
        return [peer.taken(stream) for peer in self._machine.peers.connected() if peer.name in self._victims]

    def _next_slot(
        self, generation: int, *, lane: int = ORDINARY, origin: str = "", epoch: int = 0
    ) -> tuple[bytes, int, Random]:
        config = self._config
        stream = StreamName(epoch or config.group.epoch, generation, lane, origin or config.name).id
        slot = max(self._used[stream], *self._reported(stream), 0)  # an earlier start may have used some
        self._used[stream] = slot + 1
        return stream, slot, self._plan(stream, slot)

    def _propose(self, stream: bytes, slot: int, value: Value) -> None:
        self._open[stream, slot] = value
        self._vote_for(stream, slot, value, self._victims)

    def _plan(self, stream: bytes, slot: int) -> Random:
        return Random(f"{self._seed} {stream.hex()} {slot}")

    def _value(self, plan: Random, payload: bytes) -> Value:
        """Its time is any at all, so a liar's versions do not follow its order."""
        return Value.of(plan.randbytes(TAG.size), plan.getrandbits(62), payload)

    def _some(self, plan: Random) -> list[str]:
        total = len(self._victims)
        near_half = total // 2 + plan.randint(-1, 1)
        count = plan.choice((1, near_half, total - plan.randint(1, 3), plan.randint(1, total)))
        return plan.sample(self._victims, max(1, min(count, total)))

    def _vote_for(self, stream: bytes, slot: int, value: Value, names: Iterable[str]) -> None:
        """With every type, which is all that a correct origin would send, and more."""
        raw, kinds = self._encode(stream, slot, value), range(len(self._config.protocol.types))
        self._say(names, Votes(stream, [(slot, kind, raw, b"") for kind in kinds]))

    def _encode(self, stream: bytes, slot: int, value: Value) -> bytes:
        """With the origin's signature, if that is a liar."""
        name, epochs = StreamName.read(stream), self._machine.epochs
        for keys in (epoch.config.keys for epoch in epochs.open):
            if (keys.key_set, keys.member) not in self._keys:
                self._keys[keys.key_set, keys.member] = keys.signing_key
        roster = epochs.rosters.get(name.epoch)
        key = self._keys.get((roster.key_set, name.origin)) if roster else None
        return sign(key, stream, slot, value) if key else encode(value)

    def _say(self, names: Iterable[str], *sections: Section) -> None:
        for name in names:
            for section in sections:
                self._machine.peers[name].say(section)
