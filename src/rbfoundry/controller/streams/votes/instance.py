"""The state of rule 4: a row's open slots, the instance in each, and the batches that have votes in it."""

import math
from functools import lru_cache

import msgspec

from rbfoundry.controller.storage.store import Store
from rbfoundry.controller.streams import rows
from rbfoundry.controller.streams.batches import digest_of
from rbfoundry.controller.streams.epochs import Epoch
from rbfoundry.controller.streams.peers import Peer
from rbfoundry.controller.streams.rows import SavedInstance
from rbfoundry.controller.streams.state import Row
from rbfoundry.controller.streams.wire import Header, Recalled, pack
from rbfoundry.core.protocol import Protocol
from rbfoundry.core.step import Node, Program

Dropped = dict[Peer, tuple[int, int]]  # the range of slots in which each peer's votes had no room
_Tests = list[list[list[tuple[int, int]]]]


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


class Slots:
    """One row's part in its origin's protocol."""

    def __init__(self, row: Row, epoch: Epoch, me: Peer) -> None:
        self.row, self.epoch = row, epoch
        self.plan = epoch.plans[epoch.certificate.index[row.stream.origin.key]]
        self.seat(me)
        self.program, self.tests = _compile(self.plan.protocol, self.rank_of[me])
        # A correct member votes only for some correct member's lock, and the origin may send one more.
        self.most_batches = self.program.types * len(self.plan.ranks) + 2
        self.instances: dict[int, Instance] = {}
        self.waiting: dict[Instance, None] = {}  # those that have not begun
        self.dropped: Dropped = {}
        self.open_from: float = math.inf  # the first slot in which an instance may begin
        self.settled = 0  # below this slot, no voter needs its votes handed back
        self.proposed = 0  # the own batches that have their instances
        self.asked = 0  # the count that the peers are to tell of, since this member abstains
        self.swept = 0  # the instances below this slot have ended

    def seat(self, me: Peer) -> None:
        seats = (self.epoch.seats[index] for index in self.plan.ranks)
        self.rank_of = {peer: rank for rank, peer in enumerate(seats) if peer}
        self._others = [(peer, rank) for peer, rank in self.rank_of.items() if peer is not me]
        self._receivers: dict[int, list[Peer]] = {}

    def votes_of(self, peer: Peer) -> list[Recalled]:
        signed, rank, types = self.row.stream.signed, self.rank_of.get(peer), self.program.types
        return [
            Recalled(signed, candidate.header, vote % types, tag)
            for instance in self.instances.values()
            for candidate in instance.candidates.values()
            for vote, tag in candidate.votes.items()
            if vote // types == rank
        ] + [
            Recalled(signed, instance.candidates[digest].header, kind, tag)
            for instance in self.instances.values()
            for (digest, voter, kind), tag in instance.intents.items()
            if voter == rank
        ]

    def drop_waiting_votes(self, peer: Peer) -> None:
        """Those in the instances that have not begun."""
        rank, types = self.rank_of.get(peer), self.program.types
        for candidate in (each for instance in self.waiting for each in instance.candidates.values()):
            candidate.votes = {vote: tag for vote, tag in candidate.votes.items() if vote // types != rank}

    def receivers(self, ranks: int) -> list[Peer]:
        if (peers := self._receivers.get(ranks)) is None:
            peers = self._receivers[ranks] = [peer for peer, rank in self._others if ranks >> rank & 1]
        return peers


class Candidate:
    """A batch that its origin has signed, and that has a vote."""

    __slots__ = ("digest", "encoded", "header", "holders", "instance", "votes")

    def __init__(self, instance: "Instance", digest: bytes, header: Header) -> None:
        self.instance, self.digest, self.header = instance, digest, header
        self.votes: dict[
            int, bytes
        ] = {}  # the tag of each, by the voter's rank times the types, plus the type
        self.holders = 0  # the peers that have had its header on their present connections
        self.encoded: dict[tuple[int, int], bytes] = {}  # this member's votes, by type and form


class Instance:
    __slots__ = (
        "begun",
        "candidates",
        "cast",
        "intended",
        "intents",
        "is_saved",
        "node",
        "noted",
        "recalled",
        "released",
        "slot",
        "slots",
        "told",
    )

    def __init__(self, slots: Slots, slot: int) -> None:
        self.slots, self.slot = slots, slot
        self.is_saved = False
        self.intents: dict[tuple[bytes, int, int], bytes] = {}  # the peers' tags, by digest, rank and type
        self.noted: dict[tuple[bytes, int], set[Peer]] = {}  # who has saved each of this member's votes
        self.begun = False  # until then it only collects votes
        self.node: Node[bytes] = Node(slots.program)
        self.candidates: dict[bytes, Candidate] = {}
        self.cast: list[tuple[bytes, int, int]] = []  # this member's votes: digest, type and receiving ranks
        self.released = 0  # how many of those may leave
        self.told: dict[Peer, int] = {}  # how many of those have been considered for each peer
        self.intended: dict[Peer, int] = {}  # and how many it has been asked to save
        self.recalled: list[bytes] = []  # the batches for which a folder that it has lost had voted

    @property
    def key(self) -> bytes:
        return rows.slot_key(rows.INSTANCE, self.slots.row.key, self.slot)

    def batches_of(self, rank: int) -> int:
        """For how many that rank has voted, or intends to."""
        types = self.slots.program.types
        its = range(rank * types, (rank + 1) * types)
        voted = {each.digest for each in self.candidates.values() if not each.votes.keys().isdisjoint(its)}
        return len(voted | {digest for digest, voter, _ in self.intents if voter == rank})

    def saved(self) -> SavedInstance:
        return SavedInstance(
            [(each.header, each.votes) for each in self.candidates.values()],
            self.cast,
            self.recalled,
            intents=tuple((*key, tag) for key, tag in self.intents.items()),
        )

    def restore(self, saved: SavedInstance) -> None:
        """The node gets the votes again when the instance begins."""
        self.cast, self.recalled, self.is_saved = saved.cast, saved.recalled, True
        self.intents = {(digest, rank, kind): tag for digest, rank, kind, tag in saved.intents}
        self.released = 0 if self.slots.epoch.saves_votes else len(self.cast)
        for header, votes in saved.candidates:
            candidate = Candidate(self, digest_of(header), header)
            candidate.votes, self.candidates[candidate.digest] = votes, candidate
        for digest, kind, ranks in saved.cast:
            self.node.send(kind, digest, ranks)


def load_instance(store: Store, row: Row, slot: int) -> SavedInstance:
    data = store.get(rows.slot_key(rows.INSTANCE, row.key, slot))
    return msgspec.msgpack.decode(data, type=SavedInstance) if data else SavedInstance([], [], [])


def save_recalled(store: Store, row: Row, header: Header) -> None:
    """Note a vote that has been handed back, in an instance that cannot be opened yet."""
    saved, digest = load_instance(store, row, header.slot), digest_of(header)
    if all(digest_of(known) != digest for known, _ in saved.candidates):
        saved.candidates.append((header, {}))
    saved.recalled.append(digest)
    store.put(rows.slot_key(rows.INSTANCE, row.key, header.slot), pack(saved))
