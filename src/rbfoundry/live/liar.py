"""What a liar with real keys says, in frames that are well formed, so that it is not simply ignored.

Each attack is one burst, and may be repeated. Liars collude: all draw the same plan for a slot from the seed.
One batch of each slot that a liar fills goes on its own disk, so its machine serves it but never proposes it.
"""

from collections.abc import Iterable, Sequence
from random import Random

from msgspec.structs import replace

from rbfoundry.controller.keys import Keys
from rbfoundry.controller.streams import wire
from rbfoundry.controller.streams.batches import Batch, Line, make_batch
from rbfoundry.controller.streams.member import Machine
from rbfoundry.controller.streams.state import Row
from rbfoundry.controller.streams.wire import Header, Message, Vote
from rbfoundry.core.protocol import Protocol


class Liar:
    """Speaks through `machine`, whose owner hands it every message that arrives. It has all liars' `keys`."""

    def __init__(self, machine: Machine, keys: Sequence[Keys], seed: int) -> None:
        self._machine, self._context, self._seed = machine, machine.context, seed
        self._keys, self._own = {own.public: own for own in keys}, machine.context.me.key
        self._rng = Random(f"{seed} {self._context.me.name}")
        self._open: list[Batch] = []  # what it wants decided
        self._seen: dict[Row, Header] = {}  # the latest in each honest row
        self.made: set[str] = set()  # the kinds of lie that it has sent over a connection

    @property
    def _victims(self) -> list[bytes]:
        return [key for key in self._context.entered.certificate.keys if key not in self._keys]

    def hear(self, message: Message) -> None:
        if isinstance(message, Vote) and isinstance(header := message.batch, Header):
            row = self._context.row(header.stream, header.urgent)
            if row and row.stream.origin.key not in self._keys:
                self._seen[row] = max(self._seen.get(row, header), header, key=lambda each: each.slot)

    def attack(self) -> None:
        """A little of most attacks, for a live run."""
        liars = list(self._keys)
        self.equivocate(liars[0])
        self.equivocate(liars[-1])
        self.forge()
        if self._own == liars[0]:
            self.fork()
            self.boast()
        self.flood(bursts=3)

    def equivocate(self, origin: bytes) -> None:
        """Be an origin that tells two camps different things, and back each camp up in some way."""
        row = self._row(origin, urgent=True)
        protocol, plan = self._protocol(row), self._plan(row, row.at.held)
        one, zero = (self._sign(row, b"valve=" + state, plan) for state in (b"CLOSED", b"OPEN"))
        self._keep(row, zero)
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
        """Sign two settings for one slot, under one version. One is decided. Half the group has the other."""
        row, number = self._row(self._own, urgent=False), self._rng.getrandbits(32)
        name = b"breaker%d=" % (number % 4)
        closed, opened = (self._sign(row, name + to, Random(number)) for to in (b"CLOSED", b"OPEN"))
        self._say(self._victims[::2], wire.Piece(closed.header, 0, closed.body))
        self._propose(self._keep(row, opened), self._victims)

    def forge(self) -> None:
        """Get ahead of honest origins with batches that a liar has signed, and with their own from elsewhere.

        A replay keeps the origin's signature, and moves to the next slot or the other lane.
        """
        seen = sorted(self._seen.items(), key=lambda each: (each[0].lane.name, each[0].urgent))
        with_plans = [key for key in self._victims if self._protocol(self._row(key, urgent=True)).types]
        for key in Random(self._seed).sample(with_plans, min(len(with_plans), 1)):
            unused = self._row(key, urgent=True)
            self._back("forgery", self._invent(unused, unused.at.held))
        for row, header in self._rng.sample(seen, min(len(seen), 2)):
            self._back("forgery", self._invent(row, header.slot + 1))
            self._back("replay", replace(header, slot=header.slot + 1, after=None))
            self._back("replay", replace(header, urgent=not header.urgent))

    def replay_across_streams(self) -> None:
        """Move a batch to the stream that its origin has opened since. Only a signature can stop that."""
        for row, header in self._seen.items():
            later = self._row(row.stream.origin.key, urgent=row.urgent)
            if later is not row and self._protocol(later).signed:
                self._back("replay", replace(header, stream=later.stream.id, after=None))

    def flood(self, bursts: int) -> None:
        """Votes for batches that do not exist or lie beyond the window, and requests for everything."""
        rng, own = self._rng, self._row(self._own, urgent=True)
        for _ in range(bursts):
            row = rng.choice([own, *self._seen])
            junk = [Vote(0, rng.randbytes(32)) for _ in range(64)]
            slot = own.at.held + rng.choice((1, 1 + rng.randrange(100), 1 << 60))
            junk += [Vote(0, self._invent(own, slot, rng))] if self._protocol(own).types else []
            about = row.stream.id, row.urgent
            everything = wire.Again(*about, 0, 1 << 60), wire.Pull(*about, 0, 0, 1 << 60), wire.Ask(*about, 0)
            self._say([rng.choice(self._victims)], *junk, *everything)

    def boast(self) -> None:
        """Tell some that it has every broadcast that there will ever be."""
        some = self._some(self._rng)
        for row in self._seen:
            counts = wire.Counts(row.stream.id, row.urgent, 1 << 40, 1 << 40)
            self._say(some, wire.Listed(row.stream.signed), counts)

    def straddle_epochs(self) -> None:
        """Broadcast to only some members, in this epoch and in the one before. Offer the second to one."""
        rng, number = self._rng, self._context.entered.number
        row = self._row(self._own, urgent=False)
        self._propose(self._keep(row, self._sign(row, b"epoch=present", rng)), self._some(rng))
        if (row := self._row(self._own, urgent=False, before=number)).stream.epoch < number:
            late, about = self._keep(row, self._sign(row, b"epoch=earlier", rng)), (row.stream.id, False)
            self._propose(late, self._some(rng))
            offer = wire.Offers(*about, late.header.slot, [late.digest])
            self._say([rng.choice(self._victims)], wire.Counts(*about, row.at.held, row.at.held), offer)

    def _row(self, key: bytes, *, urgent: bool, before: int = wire.MAX_COUNT) -> Row:
        """Of the key's highest stream, or of its highest `before` that epoch if it has one."""
        rows = self._context.lanes[self._context.peers[key].name][urgent].rows.values()
        return max(
            rows, key=lambda row: (row.stream.origin.key == key, row.stream.epoch < before, row.stream.order)
        )

    def _protocol(self, row: Row) -> Protocol:
        epoch = self._context.epochs[row.stream.epoch]
        epoch = epoch if epoch.plans else self._context.entered  # A closed one has none, and takes no votes.
        return epoch.plans[epoch.certificate.names.index(row.lane.name)].protocol

    def _sign(self, row: Row, payload: bytes, plan: Random) -> Batch:
        """For the next slot. Its counter is any at all, so a liar's versions do not follow its order."""
        key, lines = self._keys[row.stream.origin.key], [Line(payload, plan.getrandbits(60))]
        return make_batch(key, row.stream.id, row.urgent, row.at.held, lines)

    def _keep(self, row: Row, batch: Batch) -> Batch:
        self._machine.history.hold(row, batch)
        return batch

    def _invent(self, row: Row, slot: int, rng: Random | None = None) -> Header:
        """Under this liar's own signature, whoever's row it is. Nobody has its body."""
        lines = [Line((rng or self._plan(row, slot)).randbytes(16), 0)]
        return make_batch(self._keys[self._own], row.stream.id, row.urgent, slot, lines).header

    def _back(self, lie: str, header: Header) -> None:
        """With every type, and several times over in case repeats are counted."""
        row = self._context.streams[header.stream].rows[header.urgent]
        votes = [Vote(kind, header) for kind in range(len(self._protocol(row).types))]
        repeats = 1 if self._protocol(row).signed else self._context.entered.certificate.n // 3 + 1
        self._say(self._victims, *votes * (repeats if lie == "forgery" else 1))
        if votes and self._reaches(self._victims):
            self.made.add(lie)

    def _propose(self, batch: Batch, victims: Iterable[bytes]) -> None:
        """With every type, which is all that a correct origin would send, and more."""
        self._open.append(batch)
        row = self._context.streams[batch.header.stream].rows[batch.header.urgent]
        self._say(victims, *(self._vote(batch, kind) for kind in range(len(self._protocol(row).types))))

    def _vote(self, batch: Batch, kind: int) -> Vote:
        is_small = len(batch.body) <= self._context.limits.inline_bytes
        return Vote(kind, batch.header, b"", batch.body if is_small else b"")

    def _plan(self, row: Row, slot: int) -> Random:
        return Random(f"{self._seed} {row.lane.name} {row.urgent} {slot}")

    def _some(self, plan: Random) -> list[bytes]:
        total = len(self._victims)
        near_half = total // 2 + plan.randint(-1, 1)
        count = plan.choice((1, near_half, total - plan.randint(1, 3), plan.randint(1, total)))
        return plan.sample(self._victims, max(1, min(count, total)))

    def _reaches(self, victims: Iterable[bytes]) -> bool:
        return any(self._context.peers[key].link is not None for key in victims)

    def _say(self, victims: Iterable[bytes], *messages: Message) -> None:
        for key in victims:
            for message in messages:
                self._machine.say(key, message)
