"""What a liar with real keys says, in frames that are well formed, so that it is not simply ignored.

Each attack is one burst, and may be repeated. Liars collude: all draw the same plan for a slot from the seed.
What a liar signs goes on its own disk, so its machine serves it, and hands it over at a change of epoch.
"""

from collections.abc import Iterable, Sequence
from random import Random

from msgspec.structs import replace

from rbfoundry.controller.keys import Keys
from rbfoundry.controller.machine import wire
from rbfoundry.controller.machine.batches import Line, Signed, inline, make_batch, sign_header
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.member import Machine
from rbfoundry.controller.machine.wire import EpochId, Header, Message, Ref, Vote
from rbfoundry.core.protocol import Protocol

UNSIGNED = b"nobody signed it"  # begins the hash of a forgery


class Liar:
    """Speaks through `machine`, whose owner hands it every message that arrives. It has all liars' `keys`."""

    def __init__(self, machine: Machine, keys: Sequence[Keys], seed: int) -> None:
        self._machine, self._context, self._seed = machine, machine.context, seed
        self._keys = {own.public: own for own in keys}
        self._rng = Random(f"{seed} {self._context.number}")
        self._tips: dict[Lane, Header] = {}  # the side of each fork on which it goes on
        self._open: list[Signed] = []  # what it wants decided
        self._seen: dict[int, tuple[int, bytes]] = {}  # in each honest lane: the latest slot, and a hash
        self.made: set[str] = set()  # the kinds of lie that it has sent over a connection

    @property
    def _victims(self) -> list[bytes]:
        return [key for key in self._context.running.certificate.keys if key not in self._keys]

    def hear(self, message: Message) -> None:
        if isinstance(message, Vote) and self._context.lane(message.lane).key not in self._keys:
            hash = message.batch if isinstance(message.batch, bytes) else bytes(32)
            self._seen[message.lane] = max(self._seen.get(message.lane, (0, b"")), (message.slot, hash))

    def attack(self) -> None:
        """A little of most attacks, for a live run."""
        liars = list(self._keys)
        self.equivocate(liars[0])
        self.equivocate(liars[-1])
        self.forge()
        if self._context.keys.public == liars[0]:
            self.fork()
            self.boast()
        self.flood(bursts=3)

    def equivocate(self, origin: bytes) -> None:
        """Be an origin that tells two camps different things, and back each camp up in some way."""
        lane = self._lane(origin, urgent=True)
        protocol, parent = self._protocol(lane), self._tip(lane)
        plan = self._plan(lane.id, parent.lines if parent else 0)
        one, zero = (self._sign(lane, parent, b"valve=" + state, plan) for state in (b"CLOSED", b"OPEN"))
        first_types, camp = {rule.type for rule in protocol.rules if not rule.tests}, self._some(plan)
        for kind in range(len(protocol.types)):
            helped = camp if kind in first_types else plan.choice((camp, self._some(plan), self._victims))
            others = [key for key in self._victims if key not in helped and plan.random() < 0.8]
            self._say(helped, self._vote(zero, kind))
            self._say(others, self._vote(one, kind))
            if self._reaches(helped) and self._reaches(others):
                self.made.add("conflicting values")
            if self._reaches(helped) and self._reaches(set(self._victims) - set(helped)):
                self.made.add("partial help")

    def fork(self) -> None:
        """Sign two settings for one slot, with one time. One is decided, and half the group holds the other.

        A change of epoch then brings in that one too.
        """
        lane, number = self._context.own_lane(False), self._rng.getrandbits(32)
        parent, name = self._tip(lane), b"breaker%d=" % (number % 4)
        closed, opened = (self._sign(lane, parent, name + to, Random(number)) for to in (b"CLOSED", b"OPEN"))
        self._say(self._victims[::2], wire.Batch(closed.header, len(closed.body), 0, closed.body))
        self._propose(opened, self._victims)

    def forge(self) -> None:
        """Get ahead of honest origins with made-up and replayed batches."""
        ahead = [(id, slot + 1, old) for id, (slot, old) in sorted(self._seen.items())]
        unused = self._lane(self._plan(0, 0).choice(self._victims), urgent=True).id, 0, bytes(32)
        for id, slot, old in (*self._rng.sample(ahead, min(len(ahead), 2)), unused):
            kinds = range(len(self._protocol(self._context.lane(id)).types))
            forged = UNSIGNED + self._plan(id, slot).randbytes(32 - len(UNSIGNED))
            votes = [Vote(id, slot, kind, hash) for hash in (forged, old) for kind in kinds]
            for _ in range(len(self._context.numbered) // 3 + 1):  # in case repeats are counted
                self._say(self._victims, *votes)
            if votes and self._reaches(self._victims):
                self.made.update(["forgery", "replay"] if any(old) else ["forgery"])

    def flood(self, bursts: int) -> None:
        """Votes for batches that do not exist or can never be held, and requests for everything."""
        rng, context = self._rng, self._context
        epoch, own = context.running.id, context.own_lane(True)
        for _ in range(bursts):
            id, (slot, hash) = rng.choice([(own.id, (1, bytes(32))), *self._seen.items()])
            kinds, ref = len(self._protocol(context.lane(id)).types), Ref(*epoch, slot, hash)
            start = rng.choice((slot, slot + rng.randrange(100), 1 << 60))
            junk = [
                Vote(id, start + rng.randrange(8), rng.randrange(kinds), rng.randbytes(32))
                for _ in range(64 * bool(kinds))
            ]
            junk += [self._vote(self._orphan(own, epoch), 0)] if self._protocol(own).types else []
            everything = wire.Again(id, 0, 1 << 60), wire.Fetch(id, ref, 0, wire.NOWHERE), wire.More(id, ref)
            self._say([rng.choice(self._victims)], *junk, *everything, wire.Probe(id, ref))

    def boast(self) -> None:
        """Tell some that it has every broadcast that there will ever be."""
        tips = [(id, [(1 << 40, bytes(32))]) for id in self._seen]
        self._say(self._some(self._rng), wire.Status(tips, started=True, level=True, down=0))

    def straddle_epochs(self) -> None:
        """Broadcast to only some members until it repeats. Hand one a batch that it has only now signed."""
        context, rng = self._context, self._rng
        lane = context.own_lane(False)
        self._propose(self._sign(lane, self._tip(lane), b"epoch=present", rng), self._some(rng))
        if earlier := self._earlier_epoch():
            late = self._sign(context.own_lane(True), None, b"epoch=earlier", rng, earlier)
            self._say([rng.choice(self._victims)], wire.Handover([late.header], [], complete=True))

    def _earlier_epoch(self) -> EpochId | None:
        number = self._context.running.id[0] - 1
        return (number, 0) if number >= self._context.joined else None

    def _lane(self, key: bytes, *, urgent: bool) -> Lane:
        return self._context.lane(2 * self._context.numbered.index(key) + urgent)

    def _protocol(self, lane: Lane) -> Protocol:
        epoch = self._context.running
        return epoch.plans[epoch.certificate.index[lane.key]].protocol

    def _tip(self, lane: Lane) -> Header | None:
        tip = self._tips.get(lane)
        return (
            tip if tip and (tip.certificate, tip.round) == self._machine.epoch else lane.state.highest_header
        )

    def _sign(
        self, lane: Lane, parent: Header | None, payload: bytes, plan: Random, epoch: EpochId | None = None
    ) -> Signed:
        """Its time is any at all, so a liar's versions do not follow its order."""
        context, chains, lines = self._context, self._machine.chains, [Line(payload, plan.getrandbits(60))]
        batch = make_batch(
            self._keys[lane.key], context.group, lane.id, epoch or context.running.id, parent, lines
        )
        chains.add(lane, batch.ref, chains.check_body(lane, batch.header, batch.body), batch.body)
        chains.keep(lane, batch.ref)  # even one of an earlier epoch
        if epoch is None:
            self._tips[lane] = batch.header
        return batch

    def _orphan(self, lane: Lane, epoch: EpochId) -> Signed:
        """Its signature is good, but its parent does not exist."""
        context, slot = self._context, self._rng.randrange(1, 64)
        _, header, body = make_batch(context.keys, context.group, lane.id, epoch, None, [Line(b"orphan", 0)])
        header = replace(header, slot=slot, parent=Ref(*epoch, slot - 1, self._rng.randbytes(32)))
        return Signed(*sign_header(context.keys, context.group, header), body)

    def _propose(self, batch: Signed, victims: Iterable[bytes]) -> None:
        """With every type, which is all that a correct origin would send, and more."""
        self._open.append(batch)
        kinds = range(len(self._protocol(self._context.lane(batch.header.lane)).types))
        self._say(victims, *(self._vote(batch, kind) for kind in kinds))

    def _vote(self, batch: Signed, kind: int) -> Vote:
        ref, header, body = batch
        is_small = len(body) <= self._context.limits.inline_bytes
        return Vote(header.lane, ref.slot, kind, inline(header, body) if is_small else ref.hash)

    def _plan(self, lane: int, number: int) -> Random:
        return Random(f"{self._seed} {lane} {number}")

    def _some(self, plan: Random) -> list[bytes]:
        total = len(self._victims)
        near_half = total // 2 + plan.randint(-1, 1)
        count = plan.choice((1, near_half, total - plan.randint(1, 3), plan.randint(1, total)))
        return plan.sample(self._victims, max(1, min(count, total)))

    def _reaches(self, victims: Iterable[bytes]) -> bool:
        peers = self._context.peers
        return any(key in peers and peers[key].link is not None for key in victims)

    def _say(self, victims: Iterable[bytes], *messages: Message) -> None:
        for key in victims:
            for message in messages:
                self._machine.say(key, message)
