"""The real runtime on a bad network: votes that are delayed, reordered and lost, under a clock that is moved.

The clock stands still until the run finds everything quiet, and then jumps. So no timeout fires only because
the machine is busy, and no run waits for one.
"""

from collections.abc import Callable
from random import Random

from rbfoundry.controller.config import Config
from rbfoundry.controller.machine.catchup import CatchUp
from rbfoundry.controller.machine.member import Effects, Machine
from rbfoundry.controller.machine.peers import Peer
from rbfoundry.controller.machine.store import Store, Surroundings
from rbfoundry.controller.machine.streams import Candidate, Instance, Stream
from rbfoundry.controller.machine.voting import Voting
from rbfoundry.controller.machine.wire import Section, StreamName, Votes
from rbfoundry.core.protocol import mask, ranks
from rbfoundry.live.drills.plans import draw_part
from rbfoundry.live.drills.player import Player
from rbfoundry.live.drills.wire import MARK, frames_of, messages_in
from rbfoundry.live.liar import FORKED, Liar
from rbfoundry.live.orders import Decided, Drills, Line, Park, fingerprint

_PARKED_SHARE = 0.15  # of the streams, at each node
# A link's window grows while the clock stands still, and shrinks when it jumps. Held here, it spares the run
# some 550 frames that hold only a ping or a pong.
_WINDOW_BYTES = 1 << 20


class DisturbedVoting(Voting):
    """Logs each deliver step, and may put some off. In a crasher it also loses votes."""

    lines: list[Line]
    seed = 0
    crashers: tuple[str, ...] = ()
    slow_generation: int | None = None
    _put_off: tuple[tuple[Stream, int, Instance, Candidate], ...] = ()

    def decide(self, stream: Stream, slot: int, instance: Instance, candidate: Candidate) -> None:
        value, (epoch, generation, lane, origin) = candidate.value, stream.name
        if generation == self.slow_generation:
            self._put_off += ((stream, slot, instance, candidate),)
            return
        payload = fingerprint(value.body, hashed=bool(value.size))
        self.lines.append(
            Decided(origin, f"{epoch}.{generation:x}.{lane}", slot, fingerprint(candidate.raw), payload)
        )
        super().decide(stream, slot, instance, candidate)

    def slow_down(self, generation: int | None) -> None:
        """Decide what was put off, and put off this generation from now on."""
        self.slow_generation, put_off, self._put_off = generation, self._put_off, ()
        for stream, slot, instance, candidate in put_off:
            if stream.instances.get(slot) is instance:
                self.decide(stream, slot, instance, candidate)

    def cast(
        self, stream: Stream, slot: int, instance: Instance, candidate: Candidate, kind: int, ranks: int
    ) -> None:
        if self._name in self.crashers:
            ranks = self._not_lost(stream, slot, ranks)
        super().cast(stream, slot, instance, candidate, kind, ranks)

    def _not_lost(self, stream: Stream, slot: int, receivers: int) -> int:
        """A crasher's vote may still be on its way to any of its receivers when it dies.

        All crashers draw the same plan for an instance: the worst runs need them to fail together.
        """
        rank, about = stream.program.rank, f"{self.seed} {stream.name.origin} {slot}"
        plan, rng = Random(about), Random(f"{about} {rank}")
        share = plan.choice((0.0, 0.0, 0.15, 0.5, 0.85) if rank else (0.15, 0.3, 0.5, 0.8, 1.0))
        reached = mask(stream.ranks[name] for name in self.crashers) if plan.random() < 0.5 else 1 << rank
        return receivers & reached | mask(node for node in ranks(receivers) if rng.random() < share)


class HeldCatchUp(CatchUp):
    """While it is `held`, no slot becomes stable, so none is closed before its last votes are cast."""

    held = False

    def weigh_reports(self, now: float) -> None:
        if not self.held:
            super().weigh_reports(now)


class DisturbedMachine(Machine):
    """Also counts frames, and carries the drills' frames beside its own."""

    catch_up_class = HeldCatchUp
    catch_up: HeldCatchUp
    voting_class = DisturbedVoting
    voting: DisturbedVoting
    player: Player

    def __init__(
        self, config: Config, store: Store, world: Surroundings, *, first_start: bool, later: Config | None
    ) -> None:
        self._now = 0.0
        super().__init__(config, store, world._replace(monotonic=lambda: self._now), first_start=first_start)
        self.sent, self.received = [0] * config.n, [0] * config.n  # frames, on the present connections
        self.reconnections = 0
        self.unflushed = self.syncing = self.reorders = self.withholds_votes = False
        self.liar: Liar | None = None
        self._config, self._index = config, {name: index for index, name in enumerate(config.names)}
        self._held: list[tuple[Peer, Votes]] = []  # until the next flush
        self._parked: list[tuple[Peer, Votes]] = []  # until the next order to park
        self._parking = "none"
        self._slow_senders: dict[bytes, int] = {}  # by stream
        self._drills_due = False
        self.voting.lines = []
        self.prepare(0, lambda: None)
        if later is not None:
            self.reconfigure(later)

    def prepare(self, seed: int, on_flush: Callable[[], None]) -> None:
        self._on_flush = on_flush
        self._seed = self.voting.seed = seed
        self._rng = Random(f"{seed} {self.name}")

    def tick(self) -> None:
        """The controller's own timer moves nothing."""

    def move_clock(self, seconds: float) -> None:
        self._now += seconds
        super().tick()

    @property
    def busy(self) -> bool:
        """So the controller's timer keeps its slow pace."""
        return False

    @property
    def wants_tick(self) -> bool:
        unfinished = super().busy or bool(self.origin.unconfirmed) or self.midway
        return unfinished and not self.withholds_votes

    @property
    def midway(self) -> bool:
        return (self.recovering or len(self.epochs.open) > 1) and not self.withholds_votes

    def connect(self, name: str, epoch: int) -> bool:
        welcome = super().connect(name, epoch)
        if welcome and (outbox := self.peers[name].outbox):
            outbox.window = outbox._smallest_window = _WINDOW_BYTES
            self.reconnections += 1
            self.unflushed = True
        return welcome

    def disconnect(self, name: str) -> None:
        if self.peers[name].outbox is not None:
            self.reconnections += 1
            self.unflushed = True
            self.sent[self._index[name]] = self.received[self._index[name]] = 0
        super().disconnect(name)

    def receive(self, name: str, frame: bytes | memoryview) -> None:
        self.received[self._index[name]] += 1
        self.unflushed = True
        if frame[:1] == MARK:
            for message in messages_in(frame):
                self.player.receive(self._index[name], message)
            self._drills_due = True
        else:
            super().receive(name, frame)

    def accept(self, payload: bytes, urgent: bool = False, time: int | None = None) -> str:
        self.unflushed = True
        return super().accept(payload, urgent, time)

    def on_section(self, peer: Peer, section: Section) -> None:
        if self.liar is not None:
            self.liar.hear(peer, section)
        if not isinstance(section, Votes):
            super().on_section(peer, section)
        elif not self.withholds_votes:
            if section.stream not in self._slow_senders:
                self._slow_senders[section.stream] = self._pick_slow_senders(section.stream)
            slow = self._slow_senders[section.stream] >> self._index[peer.name] & 1
            (self._parked if slow else self._held).append((peer, section))

    def park(self, order: Park) -> None:
        self._held += self._parked
        self._parking, self._parked, self._slow_senders = order.which, [], {}
        # So that neighbours get the two sides of a liar's fork in opposite orders, whatever the timing.
        self.voting.slow_down(FORKED[self._config.me % 2] if order.which == "random" else None)

    def _pick_slow_senders(self, stream: bytes) -> int:
        n, me = self._config.n, self._config.me
        if self._parking == "origin":  # one node hears from the origin last of all
            origin = self._index[StreamName.read(stream).origin]
            return 1 << origin if (origin + 1 + (self._seed + origin) % (n - 1)) % n == me else 0
        may_park = self._parking == "random" and StreamName.read(stream).generation not in FORKED
        return self._rng.getrandbits(n) if may_park and self._rng.random() < _PARKED_SHARE else 0

    def flush(self) -> Effects:
        held, self._held = self._held, []
        if self.reorders:
            self._rng.shuffle(held)
        for peer, votes in held:
            self.voting.on_votes(peer, votes)
        effects = super().flush()
        self.syncing |= effects.sync
        if self._drills_due:
            self._drills_due = False
            for node, messages in self.player.run().items():
                if self.peers[name := self._config.names[node]].outbox is not None:
                    effects.frames.setdefault(name, []).extend(frames_of(messages))
        for name, frames in effects.frames.items():
            self.sent[self._index[name]] += len(frames)
        self.unflushed = False
        self._on_flush()
        return effects

    def synced(self) -> None:
        self.syncing, self.unflushed = False, True
        super().synced()

    def begin_drills(self, order: Drills) -> None:
        protocol, me = self._config.protocol, self._config.me
        lying, crashing = (list(map(int.from_bytes, sets)) for sets in (order.lying, order.crashing))
        part = draw_part(protocol, me, self._seed, order.count, lying, crashing)
        self.player = Player(protocol, me, part, order.count)

    def enter_phase(self, number: int) -> None:
        self.player.enter(number)
        # A clock that stands still holds back the peers' reports, but with n - 1 faults a node needs none.
        self._drills_due = self.catch_up.held = True

    def end_drills(self) -> tuple[int, int]:
        """The drills in which this node delivered each value."""
        self.catch_up.held = False
        return self.player.deliver()
