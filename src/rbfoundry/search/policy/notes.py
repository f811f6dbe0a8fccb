"""What a search tells the trainer. A note is untrusted, and is opaque bytes to all who carry it."""

import struct
from collections.abc import Iterable, Mapping
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from rbfoundry.core.errors import InputError

NOTE_BYTES = 4000
UNIT = 256
"""A feature, context, target or weight of 1. Each is kept in 16 bits, so it lies between -128 and 128."""
_FORMAT = b"\x01"
_MOST = (1 << 15) - 1

Short = Annotated[int, Meta(ge=-_MOST, le=_MOST)]
Count = Annotated[int, Meta(ge=0, lt=1 << 48)]
Name = Annotated[str, Meta(max_length=64)]


class Sample(Struct, frozen=True, array_like=True):
    """One choice that a search made, or one state that it was in, and what came of it."""

    features: bytes  # their numbers, as unsigned 16-bit integers, little-endian
    values: bytes  # likewise but signed, or empty if each is 1
    target: Short
    group: Count = 0
    weight: Annotated[int, Meta(ge=0, le=_MOST)] = UNIT

    @staticmethod
    def of(features: Mapping[int, float], target: float, group: int = 0, weight: float = 1) -> "Sample":
        values, size = fixed(features.values()), len(features)
        packed = b"" if values.count(UNIT) == size else struct.pack(f"<{size}h", *values)
        goal, share = fixed((target, weight))
        return Sample(struct.pack(f"<{size}H", *features), packed, goal, group, share)


class Lesson(Struct, frozen=True, array_like=True):
    head: Name
    rounds: Count  # of the table that the search was using
    context: tuple[Short, ...]
    samples: tuple[Sample, ...]


class Note(Struct, frozen=True, array_like=True):
    """Times are milliseconds of counted work. All but the lessons is for comparing searches."""

    family: Name  # of requests, whatever their size
    request: Name  # a digest of the problem and its limits
    trained: bool
    age: Count  # a whole number of periods, so that searches can be compared at equal ages
    spent: Count  # since the last note
    gains: Count  # how often in that time it improved on all that it knew of
    cost: Count  # the least that it has found for this request, seeds aside, or 0
    lessons: tuple[Lesson, ...] = ()
    lineage: Name = ""  # of the search's policy, from release 0.7.0 on

    def to_bytes(self) -> bytes:
        return _FORMAT + msgspec.msgpack.encode(self)

    @staticmethod
    def from_bytes(data: bytes) -> "Note":
        """Raises InputError unless it is a note."""
        if data[:1] != _FORMAT or len(data) > NOTE_BYTES:
            raise InputError(f"a note must be in format {_FORMAT[0]}, and have at most {NOTE_BYTES} bytes")
        try:
            return msgspec.msgpack.decode(data[1:], type=Note)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise InputError(f"the note is damaged: {error}") from None


def fixed(numbers: Iterable[float]) -> tuple[int, ...]:
    return tuple(round(max(min(number * UNIT, _MOST), -_MOST)) for number in numbers)
