"""A shape is a proven plan without names or prices. A note carries one from its search to a library.

Sets of nodes are masks. The origin is node 0, and node i owns slots 4i to 4i+3 of `heard`.
"""

import zlib
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from rbfoundry.core.network import MAX_NETWORK_NODES
from rbfoundry.search.nodes.net import WIDTH, Gate

NOTE_BYTES = 4000
_MOST_BYTES = 1 << 16  # of a note that is not compressed

Node = Annotated[int, Meta(ge=0, lt=MAX_NETWORK_NODES)]
Nodes = Annotated[int, Meta(ge=0, lt=1 << MAX_NETWORK_NODES)]
Slots = Annotated[int, Meta(ge=0)]
Bounded = Annotated[float, Meta(ge=-1e4, le=1e4)]


class WiringRules(Struct, frozen=True, array_like=True, tag=0):
    """For the annealer over wirings. `traces` are the counterexamples that stopped its last edits."""

    flipped: tuple[Slots, ...]
    by_units: bool
    traces: bytes


class CommitteeRules(Struct, frozen=True, array_like=True, tag=1):
    source: tuple[Annotated[int, Meta(ge=0, lt=4 * MAX_NETWORK_NODES)], ...]
    relays_votes: bool


class NetRules(Struct, frozen=True, array_like=True, tag=2):
    """The gates of a net, as JSON, since its sets of signals are too long for MessagePack."""

    gates: bytes


Rules = WiringRules | CommitteeRules | NetRules
ENGINES = WiringRules, CommitteeRules, NetRules


class Shape(Struct, frozen=True, array_like=True):
    heard: Annotated[tuple[Slots, ...], Meta(min_length=2, max_length=MAX_NETWORK_NODES)]
    site: tuple[Node, ...]  # the origin's is 0, and the rest go from the largest to the smallest
    fellows: tuple[Nodes, ...]  # for each node, those that could fail with it
    core: Nodes  # those without which it is another plan
    voters: tuple[Node, ...]  # the first break ties
    slowness: Bounded  # its delay, over the least that its network's paths allowed
    rules: Rules

    def __post_init__(self) -> None:
        n, rules = len(self.heard), self.rules
        slots = rules.flipped if isinstance(rules, WiringRules) else getattr(rules, "source", range(4 * n))
        is_within = max(self.heard) >> 4 * n == self.core >> n == 0 and max(self.voters, default=0) < n
        if not (is_within and len(self.site) == len(self.fellows) == n and len(slots) == 4 * n):
            raise ValueError("its parts are for different numbers of nodes")

    @property
    def engine(self) -> int:
        return ENGINES.index(type(self.rules))


class Lesson(Struct, frozen=True, array_like=True):
    """What the ranker saw of one placing, and what its repair then added to the price, in units."""

    engine: Annotated[int, Meta(ge=0, lt=len(ENGINES))]
    features: tuple[Bounded, ...]
    outcome: Bounded


class Note(Struct, frozen=True, array_like=True):
    """`parent` is the digest of the shape that the plan came from. One no better has no `shape`."""

    shelf: Annotated[str, Meta(pattern=r"\A[a-z0-9:@,+ ]{1,200}\Z")]
    shape: Shape | None
    parent: bytes
    lessons: tuple[Lesson, ...]
    steps: int = 0  # unused, but the notes that release 0.8.0 saved have it in this place
    races: tuple[Annotated[float, Meta(ge=-20, le=20)], ...] = ()  # that its worker has run: worker/races.py

    def __post_init__(self) -> None:
        """A net's gates are read only when it is placed, where bad ones would stop every such search."""
        if self.shape and isinstance(rules := self.shape.rules, NetRules):
            gates, slots = (
                msgspec.json.decode(rules.gates, type=dict[int, Gate]),
                WIDTH * len(self.shape.heard),
            )
            terms = [term for gate in gates.values() for term in gate]
            quorums = [quorum for term in terms for quorum in term.quorums]
            counts = [*gates, *(term.lock for term in terms), *(quorum.least for quorum in quorums)]
            sets = [*(term.doubled for term in terms), *(quorum.signals for quorum in quorums)]
            if any(not 0 <= count < slots for count in counts) or any(one >> slots for one in sets):
                raise ValueError("its gates are for another number of nodes")
            if any(len(term.quorums) not in (1, 2) for term in terms):
                raise ValueError("a term of its gates has neither one quorum nor two")

    def to_bytes(self) -> bytes:
        """Empty if it is too long to be saved."""
        data = packed(self)
        return data if len(data) <= NOTE_BYTES else b""


def packed(value: Shape | Note) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(value))


def unpacked_shape(data: bytes) -> Shape:
    return msgspec.msgpack.decode(zlib.decompress(data), type=Shape)


def read_note(data: bytes) -> Note | None:
    """None unless it is a note of this format."""
    try:
        return msgspec.msgpack.decode(zlib.decompressobj().decompress(data, _MOST_BYTES), type=Note)
    except (zlib.error, msgspec.DecodeError, UnicodeDecodeError):
        return None
