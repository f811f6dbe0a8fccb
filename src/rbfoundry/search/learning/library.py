"""The protocols that the ledger has proved and that are worth starting from, at any size and for any faults.

The learner builds it and the workers read it. It holds only integers and text, in the order in which they
came, so equal feeds give equal bytes.
"""

import zlib
from collections import Counter
from collections.abc import Iterable
from typing import Annotated, NamedTuple

import msgspec
from msgspec import Meta, Struct

from rbfoundry.core.errors import InputError
from rbfoundry.core.model import MAX_NODES, Model
from rbfoundry.language.parse import parse
from rbfoundry.search.nodes.fitting import to_net
from rbfoundry.search.nodes.net import WIDTH, Net, owned_by, reads

MOST_EXAMPLES = 96
_MOST_CHARACTERS = 8000  # of one text
_MOST_BYTES = 4 << 20  # of a library, unpacked
_EARLIER_FORMATS = (b"\x01", b"\x02", b"\x03")  # first bytes of weights that held nothing that is still used

_Count = Annotated[int, Meta(ge=0, le=MAX_NODES)]


class Faults(NamedTuple):
    """A fault model, whatever the group's size."""

    liars: _Count
    crashes: _Count
    uniform: bool

    @classmethod
    def of(cls, model: Model) -> "Faults":
        return cls(model.liars, model.crashes, model.uniform and model.crashes > 0)

    def cover(self, other: "Faults") -> bool:
        """Whether a protocol that is right under these is right under the other. A liar can act as a crasher,
        but what it delivers does not count."""
        if other.uniform:
            return self.uniform and self.liars >= other.liars and self.crashes >= other.crashes
        return self.liars >= other.liars and self.liars + self.crashes >= other.liars + other.crashes


Family = tuple[Faults, ...]
"""The models under which one protocol must be right, in order."""


def family_of(models: Iterable[Model]) -> Family:
    return tuple(sorted({Faults.of(model) for model in models}))


def needs_nets(family: Family) -> bool:
    """Against crashes alone the crowds find the optimum at once."""
    return any(one.liars or one.uniform for one in family)


class Tolerance(NamedTuple):
    """The most liars, and the most faults in all, of any model in a family."""

    liars: int
    faults: int

    @classmethod
    def of(cls, family: Family) -> "Tolerance":
        return cls(max(one.liars for one in family), max(one.liars + one.crashes for one in family))

    @property
    def degree(self) -> int:
        """The fewest nodes that each but the origin must hear from (docs/bounds.md, Theorem 1)."""
        return self.faults + self.liars + 1


class Example(Struct, array_like=True, frozen=True):
    """A protocol proved for `n` nodes, with what is needed to cost it at other sizes without reading it."""

    family: Annotated[Family, Meta(min_length=1)]
    n: Annotated[int, Meta(ge=1, le=MAX_NODES)]
    source: str
    steps: int
    senders: _Count  # the nodes that send anything
    among_senders: int  # messages
    to_listener: int  # the fewest messages that any other node hears, or 0 if all nodes send

    def cost(self, n: int) -> tuple[int, int]:
        """Its messages and steps in a group of `n`. A first listener is told by nodes that have delivered."""
        listeners = max(n - self.senders, 0)
        each = self.to_listener or Tolerance.of(self.family).degree
        return self.among_senders + listeners * each, self.steps + (listeners > 0 and not self.to_listener)

    def reaches(self, n: int, messages: float, steps: float) -> bool:
        fewest, fastest = self.cost(n)
        return self.senders <= n and fewest <= messages and fastest <= steps

    def net(self) -> Net | None:
        return _net_of(self.source, self.n)


class Library(Struct):
    """An empty one is the untrained policy."""

    examples: list[Example] = []

    def add(self, family: Family, n: int, source: str, messages: int, steps: int) -> None:
        """Keeps a protocol unless another does as well at its size, and drops those that it always beats."""
        if not needs_nets(family) or n < Tolerance.of(family).faults + 2:
            return  # With no two correct nodes to agree, a protocol can be cheap in a way that does not grow.
        others = [one for one in self.examples if one.family == family]
        if len(source) > _MOST_CHARACTERS or any(one.reaches(n, messages, steps) for one in others):
            return
        if (net := _net_of(source, n)) is None or sum(heard := _heard(net)) != messages:
            return  # No net expresses it.
        senders = net.senders()
        to_listener = min((heard[node] for node in range(n) if node not in senders), default=0)
        new = Example(family, n, source, steps, len(senders), sum(heard[one] for one in senders), to_listener)
        self._keep(new)

    def merged(self, later: "Library") -> "Library":
        library = Library(list(self.examples))
        for new in later.examples:
            others = (one for one in library.examples if one.family == new.family)
            if not any(one.reaches(new.n, *new.cost(new.n)) for one in others):
                library._keep(new)
        return library

    def _keep(self, new: Example) -> None:
        beaten = [
            old
            for old in self.examples
            if old.family == new.family
            and all(new.reaches(size, *old.cost(size)) for size in (old.senders, MAX_NODES))
        ]
        self.examples = [*(one for one in self.examples if one not in beaten), new]
        if len(self.examples) > MOST_EXAMPLES:
            [(largest, _)] = Counter(one.family for one in self.examples).most_common(1)
            self.examples.remove(next(one for one in self.examples if one.family == largest))

    def to_bytes(self) -> bytes:
        return zlib.compress(msgspec.msgpack.encode(self))

    @classmethod
    def from_bytes(cls, data: bytes) -> "Library":
        """Raises InputError on damage."""
        if data[:1] in _EARLIER_FORMATS:
            return cls()
        inflater = zlib.decompressobj()
        try:
            library = msgspec.msgpack.decode(inflater.decompress(data, _MOST_BYTES), type=cls)
        except (zlib.error, msgspec.DecodeError, UnicodeDecodeError) as error:
            raise InputError(f"the policy's weights are damaged: {error}") from None
        if not inflater.eof:
            raise InputError("the policy's weights are damaged: they are cut short")
        return library


def _net_of(source: str, n: int) -> Net | None:
    """None if it cannot be read as a net, or is signed, since the library serves every search."""
    try:
        return to_net(parse(source, Model(n), may_be_signed=False))
    except InputError:
        return None


def _heard(net: Net) -> list[int]:
    """The messages that each node gets."""
    heard = [0] * net.size
    for slot, gate in net.gates.items():
        heard[slot // WIDTH] |= reads(gate) & ~owned_by(slot // WIDTH)
    return [signals.bit_count() for signals in heard]
