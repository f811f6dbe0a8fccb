"""The state of rule 2: a lane's open slots, the instance in each, and the batches that have votes in it."""

from functools import lru_cache
from typing import NamedTuple

import msgspec

from rbfoundry.controller.bundle import Plan
from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.context import Epoch
from rbfoundry.controller.machine.fetching import Want
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.outbox import Peer
from rbfoundry.controller.machine.tally import Tally
from rbfoundry.controller.machine.wire import EpochId, Ref, pack
from rbfoundry.core.protocol import Action, Protocol
from rbfoundry.core.step import Node, Program

_Tests = list[list[list[tuple[int, int]]]]
_Sets = list[tuple[tuple[int, bytes], int]]


class _Saved(NamedTuple):
    broadcast: bytes | None
    delivered: bytes | None
    received: _Sets
    sent: _Sets
    locks: tuple[tuple[int, bytes], ...] = ()  # that peers have handed back


_saved = msgspec.msgpack.Decoder(_Saved)


@lru_cache(maxsize=256)
def _compile(protocol: Protocol, rank: int) -> tuple[Program, _Tests]:
    """A rank's rules, and by sender and type the count and the senders of each test that a vote bears on."""
    program = Program(protocol, rank)
    tests = {test for rule in program.rules for test in rule.tests}
    return program, [
        [
            [(test.count, test.senders) for test in tests if test.type == kind and test.senders >> sender & 1]
            for kind in range(program.types)
        ]
        for sender in range(protocol.n)
    ]


class Candidate:
    """A batch that has a vote, or that its origin is sending."""

    __slots__ = ("encoded", "held", "holders", "introducer", "ref", "stored", "votes", "want")

    def __init__(self, ref: Ref, introducer: Peer | None) -> None:
        self.ref, self.introducer = ref, introducer
        self.held = False
        self.stored = 0  # the bytes on disk that count against its introducer
        self.holders = 0  # the peers that have sent it or been sent it
        self.votes: dict[tuple[int, int], None] = {}  # the ranks and types that wait until it is held
        self.want: Want | None = None
        self.encoded = -1, False, b""  # the last vote for it


class Slots:
    """One lane in one epoch."""

    def __init__(self, lane: Lane, epoch: Epoch, plan: Plan, tally: Tally) -> None:
        self.lane, self.epoch, self.plan, self.tally = lane, epoch, plan, tally
        self.rank_of = {index: rank for rank, index in enumerate(plan.ranks)}  # by place in the roster
        self.program, self.tests = _compile(plan.protocol, self.rank_of[epoch.me])
        relays = any(rule.action is Action.RELAY for rule in plan.protocol.rules)
        # A correct member votes only for some correct member's lock, and the origin may send one more.
        self.most_batches = len(plan.protocol.types) * (plan.protocol.n if relays else 1) + 2
        self.instances: dict[int, Instance] = {}
        self.base = tally.saved.stable_slots  # the instances below it have been dropped
        self.moved = self.base, self.base, tally.version
        self.decided: dict[int, Ref] = {}  # those that wait for their parents
        self.dropped: dict[Peer, tuple[int, int]] = {}  # the slots in which its votes had no room
        self.introduced: dict[Peer, int] = {}  # how many undecided candidates it was the first to send
        self.stored: dict[Peer, int] = {}  # their bytes
        self.waiting: dict[Peer, dict[Candidate, None]] = {}  # those that it has voted for, and are not held
        self.look_at: dict[Peer, float] = {}  # when one of those is next due
        self.recalled: dict[Peer, dict[Ref, int]] = {}  # the types of vote that it has handed back
        self.paced: set[int] = set()  # the slots that wait for their turn
        self._receivers: dict[int, list[Peer]] = {}

    def receivers(self, ranks: int) -> list[Peer]:
        if (peers := self._receivers.get(ranks)) is None:
            peers = [peer for peer in self.epoch.peers if ranks >> self.rank_of[peer.index] & 1]
            self._receivers[ranks] = peers
        return peers

    def charge(self, candidate: Candidate, size: int) -> None:
        if peer := candidate.introducer:
            self.stored[peer] = self.stored.get(peer, 0) + size - candidate.stored
            candidate.stored = size

    def release(self, candidate: Candidate) -> None:
        """It no longer counts against the peer that introduced it."""
        if candidate.introducer:
            self.charge(candidate, 0)
            self.introduced[candidate.introducer] -= 1
            candidate.introducer = None

    def stop_waiting(self, candidate: Candidate) -> None:
        for peer in candidate.want.sources if candidate.want else ():
            if (waiting := self.waiting.get(peer)) is not None:
                waiting.pop(candidate, None)
                if not waiting:
                    del self.waiting[peer]
                self.look_at.pop(peer, None)
        candidate.want = None

    def forget(self, candidate: Candidate) -> None:
        self.release(candidate)
        self.stop_waiting(candidate)


class Instance:
    __slots__ = ("begun", "candidates", "cast", "lane", "node", "slot", "slots", "told")

    def __init__(self, slots: Slots, slot: int) -> None:
        self.slots, self.lane, self.slot = slots, slots.lane, slot
        self.begun = False  # it has had its turn in the lane's pace
        self.node: Node[bytes] = Node(slots.program)
        self.candidates: dict[bytes, Candidate] = {}
        self.cast: list[tuple[bytes, int, int]] = []  # this member's votes: hash, type and receiving ranks
        self.told: dict[Peer, int] = {}  # how many of those have been considered for each peer

    @property
    def key(self) -> bytes:
        return rows.lane_key(rows.INSTANCE, self.lane.id) + self.slot.to_bytes(8)

    def candidate(self, ref: Ref, introducer: Peer | None = None) -> Candidate:
        if (candidate := self.candidates.get(ref.hash)) is None:
            candidate = self.candidates[ref.hash] = Candidate(ref, introducer)
            if introducer:
                self.slots.introduced[introducer] = self.slots.introduced.get(introducer, 0) + 1
        return candidate

    def saved(self) -> bytes:
        node = self.node
        locks = [lock for lock in node.locks.items() if lock not in node.sent]
        return pack((node.broadcast, node.delivered, [*node.received.items()], [*node.sent.items()], locks))

    def restore(self, data: bytes, epoch: EpochId) -> None:
        node = self.node
        node.broadcast, node.delivered, received, sent, locks = _saved.decode(data)
        node.received, node.locks = dict(received), dict(locks)
        for (kind, hash), ranks in sent:
            node.send(kind, hash, ranks)
            self.cast.append((hash, kind, ranks))
        for hash in filter(None, [node.broadcast, *(key[1] for key, _ in received + sent)]):
            self.candidate(Ref(*epoch, self.slot, hash)).held = True
