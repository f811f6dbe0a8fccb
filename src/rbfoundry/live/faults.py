"""The real machine on a bad network, and without the parts that would make up for a wrong protocol.

Votes are delayed, reordered and lost. Forgeries count as if they were signed. In the first epoch no member
tells another what it vouches for, so only the protocol can deliver.
"""

from random import Random
from typing import Any

from rbfoundry.controller.machine.batches import read_body
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.effects import Effects
from rbfoundry.controller.machine.epochs import Proof
from rbfoundry.controller.machine.instance import Instance
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.member import Machine
from rbfoundry.controller.machine.outbox import Link
from rbfoundry.controller.machine.voting import Voting
from rbfoundry.controller.machine.vouching import Vouching
from rbfoundry.controller.machine.wire import EpochId, Message, Ref, Vote
from rbfoundry.core.protocol import mask, ranks
from rbfoundry.live.drills.players import Players
from rbfoundry.live.drills.wire import MARK, frames_of, messages_in
from rbfoundry.live.liar import UNSIGNED, Liar
from rbfoundry.live.orders import Decided, Drills, Injected, Line, Park, Proposed, fingerprint

_FIRST_EPOCH = 1, 0
_PARKED_SHARE = 0.15  # of the lanes, at each node


class CredulousChains(Chains):
    """A forgery counts as held, so it meets the protocol. It is in no chain, so no handover spreads it.

    A signed protocol relies on the real test, so its lanes keep that.
    """

    def attach(self, lane: Lane, ref: Ref) -> bool:
        epoch = self._context.running
        is_credulous = not epoch.plans[epoch.certificate.index[lane.key]].protocol.signed
        return (is_credulous and ref.hash.startswith(UNSIGNED)) or super().attach(lane, ref)

    @property
    def met_a_fork(self) -> bool:
        return bool(self._forked)


class HeldVouching(Vouching):
    """Nothing becomes stable in the first epoch, even where one member is a quorum, so no instance closes."""

    def news_for(self, link: Link) -> list[tuple[int, list[tuple[int, bytes]]]]:
        return [] if self._context.running.id == _FIRST_EPOCH else super().news_for(link)

    def on_stable(self, lane: Lane, ref: Ref) -> None:
        if ref.epoch != _FIRST_EPOCH:
            super().on_stable(lane, ref)


class DisturbedVoting(Voting):
    """Logs the start and the deliver step of each instance. In a crasher it also loses votes."""

    lines: list[Line]
    seed = 0
    crashers = 0  # as a set of nodes
    _logged: frozenset[str] = frozenset()

    def log_faults(self, *faults: str) -> None:
        """Each kind is logged once, when it has happened."""
        self.lines += (Injected(fault) for fault in faults if fault not in self._logged)
        self._logged = self._logged.union(faults)

    def propose(self, lane: Lane, ref: Ref) -> None:
        self.lines.append(Proposed(_label(lane, ref), ref.slot))
        super().propose(lane, ref)

    def decide(self, instance: Instance, hash: bytes) -> None:
        lane, ref = instance.lane, instance.candidates[hash].ref
        body = self.chains.body(lane, ref)
        payload = fingerprint(read_body(body)[0].payload) if body else "forgery"
        self.lines.append(Decided(lane.name, _label(lane, ref), ref.slot, fingerprint(hash), payload))
        super().decide(instance, hash)

    def cast(self, instance: Instance, hash: bytes, kind: int, ranks: int) -> None:
        if self.crashers & self.context.running.bit:
            meant, ranks = ranks, self._not_lost(instance, ranks)
            if ranks != meant:
                self.log_faults("lost messages")
        super().cast(instance, hash, kind, ranks)

    def _not_lost(self, instance: Instance, receivers: int) -> int:
        """A crasher's vote may still be on its way to any of its receivers when it dies.

        All crashers draw the same plan for an instance: the worst runs need them to fail together.
        """
        rank, about = instance.slots.program.rank, f"{self.seed} {instance.lane.id} {instance.slot}"
        plan, rng = Random(about), Random(f"{about} {rank}")
        share = plan.choice((0.0, 0.0, 0.15, 0.5, 0.85) if rank else (0.15, 0.3, 0.5, 0.8, 1.0))
        crashers = mask(instance.slots.rank_of[node] for node in ranks(self.crashers))
        reached = crashers if plan.random() < 0.5 else 1 << rank
        return receivers & reached | mask(node for node in ranks(receivers) if rng.random() < share)


def _label(lane: Lane, ref: Ref) -> str:
    return f"{ref.certificate}.{'urgent' if lane.urgent else 'ordinary'}"


class DisturbedMachine(Machine):
    """Also counts frames, and carries the drills' frames beside its own. The roster never changes."""

    chains_class, vouching_class = CredulousChains, HeldVouching
    voting_class: type[DisturbedVoting] = DisturbedVoting
    voting: DisturbedVoting
    chains: CredulousChains
    players: Players

    def __init__(self, *arguments: Any, seed: int, first_start: bool) -> None:
        super().__init__(*arguments, first_start=first_start)
        first = self.chain.first
        self._keys, self._index, self._me = first.keys, first.index, self.context.number
        self.sent, self.received = [0] * first.n, [0] * first.n  # frames, on the present connections
        self.reconnections = 0
        self.tariff, self.prices = [0] * first.n, [0] * first.n  # of a vote by sender, and of all by origin
        self.reorders = self.withholds_votes = self._drills_due = False
        self.liar: Liar | None = None
        self._held: list[tuple[bytes, Vote]] = []  # until the next tick
        self._parked: list[tuple[bytes, Vote]] = []  # until the next order to park
        self._parking = "none"
        self._introduced: dict[Link, EpochId] = {}
        self._slow_senders: dict[int, int] = {}  # by lane
        self._seed, self._rng = seed, Random(f"{seed} {self._me}")
        self.voting.seed, self.voting.lines = seed, []
        if first_start:  # It spares two rounds of frames. The second epoch begins in the ordinary way.
            self.epochs.coming = Proof(_FIRST_EPOCH, first.bundle or b"", [])
            self._change_epoch()

    @property
    def midway(self) -> bool:
        return not self.started or self.epoch[0] < self.chain.latest.number

    def start_alone(self) -> None:
        """On a network its neighbours may be no quorum. At a first start there is nothing to catch up on."""
        self.context.heard = True
        self.readers.on_heard()
        self.context.stir_all()

    def connect(self, peer: bytes, known: int = 0) -> None:
        super().connect(peer, known)
        self.reconnections += 1

    def disconnect(self, peer: bytes) -> None:
        self.reconnections += self.context.peers[peer].link is not None
        self.sent[self._index[peer]] = self.received[self._index[peer]] = 0
        super().disconnect(peer)

    def receive(self, peer: bytes, frame: bytes) -> None:
        self.received[self._index[peer]] += 1
        if frame[:1] == MARK:
            for message in messages_in(frame):
                self.players.receive(self._index[peer], message)
            self._drills_due = True
        else:
            super().receive(peer, frame)

    def on_message(self, peer: bytes, message: Message) -> None:
        if self.liar is not None:
            self.liar.hear(message)
        if not isinstance(message, Vote):
            self._let_votes_arrive()  # A vote does not name its epoch, so it may not pass a `Hello`.
            super().on_message(peer, message)
        elif not self.withholds_votes:
            if message.lane not in self._slow_senders:
                self._slow_senders[message.lane] = self._pick_slow_senders(message.lane >> 1)
            self.prices[message.lane >> 1] += self.tariff[self._index[peer]]
            slow = self._slow_senders[message.lane] >> self._index[peer] & 1
            (self._parked if slow else self._held).append((peer, message))
        elif self.liar is not None and self._would_answer(peer, message):
            self.voting.log_faults("silence")

    def _would_answer(self, peer: bytes, vote: Vote) -> bool:
        """Whether the vote counts towards a rule by which this node sends to another."""
        plan = self.context.running.plans[vote.lane >> 1]
        me, sender = plan.ranks.index(self._me), plan.ranks.index(self._index[peer])
        return any(
            test.type == vote.type and test.senders >> sender & 1
            for rule in plan.protocol.rules
            if rule.at >> me & 1 and rule.targets(me) & ~(1 << me)
            for test in rule.tests
        )

    def park(self, order: Park) -> None:
        if self._parked:
            self.voting.log_faults("delay")
        self._held += self._parked
        self._parking, self._parked, self._slow_senders = order.which, [], {}

    def _pick_slow_senders(self, origin: int) -> int:
        n = len(self._keys)
        if self._parking == "origin":  # one node hears from the origin last of all
            return 1 << origin if (origin + 1 + (self._seed + origin) % (n - 1)) % n == self._me else 0
        may_park = self._parking == "random" and self._rng.random() < _PARKED_SHARE
        return self._rng.getrandbits(n) if may_park else 0

    def _let_votes_arrive(self) -> None:
        held, self._held = self._held, []
        if self.reorders:
            in_order = held.copy()
            self._rng.shuffle(held)
            if held != in_order:
                self.voting.log_faults("reordering")
        for peer, vote in held:
            super().on_message(peer, vote)

    def tick(self) -> bool:
        self._let_votes_arrive()
        return super().tick()

    def _write(self, link: Link) -> None:
        """Until the clock moves, a link gets one status in each epoch. The rest would be a tenth of a run."""
        if not self.context.now and self._introduced.get(link) == self.epoch:
            link.status_due = False
        is_due = link.status_due and link.common
        super()._write(link)
        if is_due and not link.status_due:
            self._introduced[link] = self.epoch

    def effects(self) -> Effects:
        effects = super().effects()
        if self._drills_due:
            self._drills_due = False
            for node, messages in self.players.run().items():
                if self.context.peers[key := self._keys[node]].link is not None:
                    effects.frames += [(key, frame) for frame in frames_of(messages)]
        for key, _ in effects.frames:
            self.sent[self._index[key]] += 1
        return effects

    def begin_drills(self, order: Drills) -> None:
        plans = {origin: self.context.running.plans[origin] for origin in order.origins}
        faults = (list(map(int.from_bytes, sets)) for sets in (order.lying, order.crashing, order.cut))
        self.players = Players(plans, self._me, self._seed, order.count, *faults)

    def enter_phase(self, number: int) -> None:
        self.players.enter(number)
        self._drills_due = True
