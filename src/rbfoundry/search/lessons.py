"""What workers tell the learner in a verdict's note, and what it tells them in the weights.

Everything is counted in integers, so that equal feeds give equal bytes on any machine.
"""

import math
import struct
import zlib
from collections.abc import Sequence
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct, field
from msgspec.structs import astuple

from rbfoundry.core.errors import InputError
from rbfoundry.core.model import MAX_NODES, Model
from rbfoundry.core.protocol import mask
from rbfoundry.core.trace import Deliver, Receive, Send, Trace
from rbfoundry.search.nodes.tactics import Values

FORMAT = 3
"""Of notes and weights. Formats 1 and 2 held odds for the role search, and read as nothing learned."""
VALUES = len(Values.__struct_fields__)
MOST_RACES = 64  # in one note
PERTURBATION = 0.04  # of each value, in messages

_HEADER = struct.Struct("<BQ")
_MOST_BYTES = 1 << 20
_RATE = 0.002  # messages that a value moves for each point of lead, at first
_SETTLING = 2000  # races after which it moves less and less
_FARTHEST = 0.15
_NOISE = 2.5  # a summed lead of this many times the root of the races is put down to chance

_Nodes = Annotated[int, Meta(ge=0, lt=1 << MAX_NODES)]


class Race(Struct, array_like=True, frozen=True):
    """Two lines ran from one start. Each bit of `signs` says which way the first one's value was moved."""

    signs: Annotated[int, Meta(ge=0, lt=1 << 32)]
    lead: Annotated[int, Meta(ge=-2, le=2)]  # the messages by which the first ended cheaper


class Note(Struct, array_like=True, frozen=True):
    format: Literal[3]
    family: Annotated[str, Meta(max_length=200)]
    uniform: bool  # the model of this verdict, which its trace does not say
    races: Annotated[list[Race], Meta(max_length=MOST_RACES)]

    def to_bytes(self) -> bytes:
        return msgspec.msgpack.encode(self)

    @staticmethod
    def read(data: bytes) -> "Note | None":
        """None for anything else, such as the empty note of a user's own check."""
        try:
            return msgspec.msgpack.decode(data, type=Note)
        except (msgspec.DecodeError, UnicodeDecodeError):
            return None


class Attack(Struct, array_like=True, frozen=True):
    """What a counterexample did, with its protocol left out, so that it can be tried on another."""

    liars: _Nodes
    crashers: _Nodes
    uniform: bool
    kept: _Nodes  # the nodes whose first send was of the value that is delivered
    helped: tuple[_Nodes, ...]  # for each node, the faulty ones from which it got that value

    @classmethod
    def of(cls, trace: Trace, uniform: bool) -> "Attack":
        faulty = mask({*trace.liars, *trace.crashers})
        watched = next((step.value for step in trace.steps if isinstance(step, Deliver)), 0)
        helped = [0] * (max((step.node for step in trace.steps), default=0) + 1)
        first: dict[int, int] = {}
        for step in trace.steps:
            if isinstance(step, Receive) and step.value == watched:
                helped[step.node] |= 1 << step.sender & faulty
            elif isinstance(step, Send):
                first.setdefault(step.node, step.value)
        kept = mask(node for node, value in first.items() if value == watched)
        return cls(mask(trace.liars), mask(trace.crashers), uniform, kept, tuple(helped))


class Lessons(Struct, array_like=True):
    """What is known of one family of fault models, whatever the group's size."""

    races: int = 0
    leads: list[int] = field(default_factory=lambda: [0] * VALUES)  # summed, for raising each value
    attacks: list[Attack] = []


class Weights(Struct):
    """With no families it is the untrained policy."""

    verdicts: int = 0
    families: dict[str, Lessons] = {}

    def lessons_for(self, family: str) -> Lessons:
        """Races of other families count half, if both have liars or neither has."""
        own = self.families.get(family, Lessons())
        kin = [one for name, one in self.families.items() if ("byzantine" in name) == ("byzantine" in family)]
        leads = [sum(column) // 2 for column in zip(own.leads, *(one.leads for one in kin), strict=True)]
        return Lessons((own.races + sum(one.races for one in kin)) // 2, leads, own.attacks)

    def to_bytes(self) -> bytes:
        return _HEADER.pack(FORMAT, self.verdicts) + zlib.compress(msgspec.msgpack.encode(self.families))

    @classmethod
    def from_bytes(cls, data: bytes | None) -> "Weights":
        """Raises InputError on damage."""
        if not data:
            return cls()
        try:
            version, verdicts = _HEADER.unpack_from(data)
            if not 1 <= version <= FORMAT:
                raise InputError(f"the policy's weights have format {version}: expected 1 to {FORMAT}")
            if version < FORMAT:
                return cls(verdicts)
            inflater = zlib.decompressobj()
            body = inflater.decompress(data[_HEADER.size :], _MOST_BYTES)
            families = msgspec.msgpack.decode(body, type=dict[str, Lessons])
        except (struct.error, zlib.error, msgspec.DecodeError, UnicodeDecodeError) as error:
            raise InputError(f"the policy's weights are damaged: {error}") from None
        if not inflater.eof or any(len(one.leads) != VALUES for one in families.values()):
            raise InputError("the policy's weights are damaged: they are cut short")
        return cls(verdicts, families)


def family_of(models: Sequence[Model]) -> str:
    return " ".join(sorted({model.fault for model in models}))


def perturbed(values: Values, lessons: Lessons, signs: int, direction: int) -> Values:
    """The values as the races so far have moved them, and moved again for one side of the next race."""
    rate, noise = _RATE / math.sqrt(1 + lessons.races / _SETTLING), _NOISE * math.sqrt(lessons.races)
    shifts = [math.copysign(min(rate * max(abs(lead) - noise, 0), _FARTHEST), lead) for lead in lessons.leads]
    return Values(
        *(
            value + shift + PERTURBATION * direction * sign(signs, index)
            for index, (value, shift) in enumerate(zip(astuple(values), shifts, strict=True))
        )
    )


def sign(signs: int, index: int) -> int:
    return 1 if signs >> index & 1 else -1
