"""The native walk, for one size of net. It releases the GIL, and returns after the work that it is given."""

from functools import lru_cache, partial
from itertools import accumulate, combinations
from math import comb
from random import Random
from typing import Any, NamedTuple

from msgspec.structs import astuple

from rbfoundry.core.model import Model
from rbfoundry.search.nodes._native import ffi, lib
from rbfoundry.search.nodes.fitting import without_dead_gates
from rbfoundry.search.nodes.net import WIDTH, Net, Quorum, Term, delivery, is_delivery, renumbered, slots
from rbfoundry.search.nodes.tactics import Tactics

MOST_NODES: int = lib.MOST_NODES
LATE: int = lib.LATE
"""A net's rank is its messages, and this many more if it takes too many steps."""
_MOST_PLACEMENTS = 6000  # past this, one proof takes longer than a descent should


class Group(NamedTuple):
    """The `core` nodes that may send, and one listener that stands for all the rest of the models' group.

    Nothing is gained by placing a fault at a listener. And if a property fails between two listeners, it also
    fails between one of them and a correct node of the core.

    The group can have `imagined` nodes too. As listeners they keep signals in the net that any node can
    deliver on, and in the core they give room to move. The way to a cheaper net often leads through both.
    Only a net in which no more nodes send than there really are can be an answer.
    """

    models: tuple[Model, ...]
    core: int
    imagined: int = 0
    signed: bool = False

    @property
    def size(self) -> int:
        return min(self.core + 1, self.models[0].n + self.imagined)

    @property
    def copies(self) -> int:
        return self.models[0].n + self.imagined - self.size + 1

    @property
    def stride(self) -> int:
        return min(int(lib.SLOTS) // self.size, WIDTH)

    @property
    def liars(self) -> int:
        return max(model.liars for model in self.models)

    @property
    def faults(self) -> int:
        return max(model.f for model in self.models)

    @property
    def trusted(self) -> int:
        """The fewest nodes besides the origin that cannot all forge a value."""
        return self.liars + (not self.signed)

    @property
    def degree(self) -> int:
        """The fewest nodes that each but the origin must hear from (docs/bounds.md, Theorems 1 and S4)."""
        return self.faults + self.trusted

    @property
    def walkable(self) -> bool:
        placements = sum(comb(self.core, model.f) * comb(model.f, model.liars) for model in self.models)
        roomy = 0 < self.faults <= self.core - 2 and self.degree < self.size <= MOST_NODES
        return roomy and placements <= _MOST_PLACEMENTS

    def slots_of(self, nodes: Any) -> int:
        return sum((1 << self.stride) - 1 << node * self.stride for node in nodes)


class Symmetry(NamedTuple):
    """From node 1 on, `cycles` runs of `length` nodes. Rotating them all at once leaves the net as it is."""

    length: int = 1
    cycles: int = 0


@lru_cache(maxsize=64)
def _placements(group: Group) -> Any:
    """Those with a faulty origin first."""
    placements = [
        (group.slots_of(liars), group.slots_of({*faulty} - {*liars}), model.uniform)
        for model in group.models
        for faulty in combinations(range(group.core), model.f)
        for liars in combinations(faulty, model.liars)
    ]
    Random(0).shuffle(placements)
    return ffi.new("Placement[]", sorted(placements, key=lambda one: not (one[0] | one[1]) & 1))


class Proved:
    """A copy of a net that the walk could not refute. `messages` is for the whole group.

    With imagined nodes, the real group may need fewer messages and steps than are given here.
    """

    def __init__(self, group: Group, native: Any) -> None:
        self.group, self._copy = group, ffi.new("Proved *", native)
        self.messages: int = native.messages
        self.steps: int = native.steps
        self.outline: int = native.outline
        self.price: float = native.messages + native.worth
        self.fits: bool = native.senders <= group.models[0].n
        self.brief: bool = native.brief  # the proof, since the net was too dear to matter

    @property
    def gates(self) -> Any:
        return self._copy.gate

    def net(self) -> Net:
        return _read(self.group, self.gates)

    def whole_net(self) -> Net:
        """With each node of the real group."""
        net = self.net().with_copies(self.group.copies)
        return net.among(net.senders_first()[: self.group.models[0].n]).pruned()


class Walk:
    """Its pool of scenarios lasts from one start to the next."""

    def __init__(self, group: Group, tactics: Tactics, steps: int | None, seed: int) -> None:
        self.group, placements = group, _placements(group)
        self._tactics, self.progress = _native_tactics(tactics, group.degree, steps), ffi.new("Progress *")
        shape = group.size, group.core, group.stride, group.copies, group.liars, group.degree
        discount, pool = group.imagined * group.degree, max(round(tactics.pool), 1)
        fields = *shape, group.signed, group.trusted, discount, pool, len(placements), placements
        walk = lib.walk_new(ffi.new("Group *", fields), self._tactics, self.progress, seed)
        if walk == ffi.NULL:
            raise MemoryError("there is no room for a walk")
        self._walk = ffi.gc(walk, lib.free)

    def start(self, net: Net) -> bool:
        """From a net of the group's size, right or wrong. False if it does not fit."""
        if (gates := _written(self.group, net)) is None:
            return False
        self._begin(gates)
        return True

    def resume(self, proved: Proved) -> None:
        self._begin(proved.gates)

    def steer(self, tactics: Tactics, symmetry: Symmetry) -> None:
        """Takes up the heat, weight and slack at once, and the symmetry from the next start."""
        native, length = self._tactics, symmetry.length
        native.cycle, native.cycles = symmetry
        # An edit is repeated round the cycles, so all that it gains or loses is that much greater.
        native.heat = tactics.heat * length**tactics.symmetric_heat
        native.weight = tactics.weight * length**tactics.symmetric_weight
        native.slack = round(tactics.slack * length**tactics.symmetric_slack)

    def roam(self, tactics: Tactics, *, following: bool) -> None:
        """From the next start it has these tactics and no symmetry, and reports its `sightings`.

        If `following`, a node that delivers also relays all its signals. Against liars alone that keeps a
        right net right, since every correct node is then bound to deliver.
        """
        self._tactics[0] = _native_tactics(tactics, self.group.degree, self._tactics.steps)[0]
        self._tactics.sighting, self._tactics.all_follow = True, following

    def prove(self, *, brief: bool = False) -> None:
        """Begins a proof of the net, which the next run carries on."""
        lib.walk_prove(self._walk, brief)

    def drift_to(self, messages: int) -> None:
        """Seek this many messages instead of the fewest. With 0, begin a new descent."""
        self._tactics.drift_to = messages
        if not messages:
            self.progress.fewest = self.progress.lowest = 0

    def run(self, work: int, ceiling: int = LATE) -> None:
        """Nets that rank above `ceiling` get only a brief proof."""
        self._tactics.ceiling = ceiling
        lib.walk_run(self._walk, work)

    @property
    def lows(self) -> tuple[int, int]:
        """The least rank in this descent of a net that survived the probes, and of a proved one; or 0."""
        return self.progress.lowest, self.progress.fewest

    def last(self) -> Proved:
        return Proved(self.group, self.progress.last)

    def take_cheapest(self) -> list[Proved]:
        """The best net of each number of steps since this was last called."""
        taken = []
        for native in self.progress.cheapest:
            if native.messages:
                taken.append(Proved(self.group, native))
                native.messages = 0
        return taken

    def sightings(self, most: int) -> list[Proved]:
        """Anchors of the last run with at most so many messages. They are unproved, and have no `steps`."""
        sighted = self.progress.sightings[0 : self.progress.sighted]
        return [Proved(self.group, native) for native in sighted if native.messages <= most]

    def last_refuted(self) -> Net | None:
        progress = self.progress
        return _read(self.group, progress.refuted) if progress.refutations or progress.probe_hits else None

    def _begin(self, gates: Any) -> None:
        lib.walk_start(self._walk, gates)
        self.drift_to(0)


def _written(group: Group, net: Net) -> Any:
    """Native gates. A node's signals move down to its first slots, and those that find none are left out."""
    stride, places = group.stride, {0: 0}
    for node in range(group.size):
        signals = sorted(slot for slot in net.gates if slot // WIDTH == node and not is_delivery(slot))
        room = range(node * stride + (node == 0), (node + 1) * stride - 1) if node < group.core else ()
        places.update(zip(signals, room, strict=False))
        places[delivery(node)] = (node + 1) * stride - 1
    fitting = {
        slot: tuple(term for term in gate if max(term.quorums).least <= lib.MOST_COUNT)[: lib.TERMS]
        for slot, gate in net.gates.items()
        if slot in places
    }
    if (alive := without_dead_gates(Net(net.size, fitting))) is None:
        return None
    gates = ffi.new("Gate[]", lib.SLOTS)
    for slot, gate in alive.gates.items():
        terms = [
            (
                [*(q.signals for q in term.quorums), term.doubled][:2],
                [q.least for q in term.quorums],
                term.relay,
            )
            for term in renumbered(gate, places.get)
        ]
        gates[places[slot]] = {"term": terms, "terms": len(terms), "lock": gate[0].lock}
    return gates


def _read(group: Group, gates: Any) -> Net:
    stride = group.stride

    def place(slot: int) -> int:
        node, offset = divmod(slot, stride)
        return delivery(node) if offset == stride - 1 else node * WIDTH + offset

    def term_of(lock: int, native: Any) -> Term:
        sets = [sum(1 << place(slot) for slot in slots(signals)) for signals in getattr(native, "from")]
        first, second = map(Quorum, native.count, sets)
        if second.least:
            return Term((first, second), native.relay, lock)
        return Term((first,), native.relay, lock, second.signals)

    live = (slot for slot in range(lib.SLOTS) if gates[slot].terms)
    read = {
        place(slot): tuple(map(partial(term_of, gates[slot].lock), gates[slot].term[0 : gates[slot].terms]))
        for slot in live
    }
    for signal in (place(slot) for slot in range(lib.SLOTS) if gates[slot].follows):
        others = {slot: slot for slot in (0, *read) if slot != signal}
        done, lock = renumbered(read[delivery(signal // WIDTH)], others.get), read[signal][0].lock
        read[signal] += tuple(term._replace(relay=group.liars > 0, lock=lock) for term in done)
    return Net(group.size, read).pruned()


_REAL_TACTICS = [
    "heat",
    "again",
    "twins",
    "weight",
    "decay",
    "drift_pull",
    "proof_rest",
    "late_price",
    "late_rise",
    "promotion",
]
_WHOLE_TACTICS = [
    "slack",
    "probe_gap",
    "anchor_gap",
    "mutants",
    "patience",
    "calm",
    "proof_gap",
    "brief_states",
    "full_calm",
    "audits",
    "audit_states",
    "doubts",
    "memory",
]


def _native_tactics(tactics: Tactics, degree: int, steps: int | None) -> Any:
    value, running = tactics.values, list(accumulate(astuple(tactics.odds)))
    ends = [0] + [round(lib.ODDS_TABLE * odds / running[-1]) for odds in running]
    fans, heard = range(lib.MOST_NODES), range(lib.SLOTS)

    def signal(fan: int) -> float:
        shape = value.wide_signals * (fan > degree) + value.narrow_signals * (fan <= 2)
        return value.signals + (
            value.readers_squared * fan * fan / (2 * degree) + shape if fan else value.private_signals
        )

    fields = {
        "moves": [move for move in range(lib.MOVE_KINDS) for _ in range(ends[move], ends[move + 1])],
        **{name: getattr(tactics, name) for name in _REAL_TACTICS},
        **{name: round(getattr(tactics, name)) for name in _WHOLE_TACTICS},
        "cycle": 1,
        "raise": tactics.raise_,
        "steps": steps or 0,
        "gate_value": astuple(value)[: lib.GATE_TRAITS],
        "fan_value": [
            [
                fan * (value.broadcast_readers + value.broadcast_readers_squared * fan / (2 * degree))
                for fan in fans
            ],
            [signal(fan) + value.echoes + value.echo_readers * fan for fan in fans],
            [signal(fan) for fan in fans],
        ],
        "heard_value": [
            [value.origin_hears * count for count in heard],
            [
                (count > degree) * (value.crowded_nodes + value.excess_squared * (count - degree) ** 2 / 4)
                for count in heard
            ],
        ],
        "sender_value": value.senders,
        "double_value": value.doubled_links,
    }
    return ffi.new("Tactics *", fields)
