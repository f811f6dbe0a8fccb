"""A protocol for one group size, with every count and set worked out. Knows nothing of text or of runs.

A set of nodes is a bit mask over ranks, and a message type is an index into `Protocol.types`.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from enum import IntEnum
from functools import lru_cache
from typing import NamedTuple

MAX_TYPES = 16
MAX_RULES = 512  # counted with one action each
MAX_TESTS = 8  # in one trigger

ORIGIN = 1  # the set that holds rank 0 alone


def ranks(nodes: int) -> list[int]:
    """The members of a set, in order."""
    return list(_ranks(nodes))


@lru_cache(maxsize=4096)
def _ranks(nodes: int) -> tuple[int, ...]:
    return tuple(rank for rank in range(nodes.bit_length()) if nodes >> rank & 1)


def mask(members: Iterable[int]) -> int:
    """The set with these members."""
    nodes = 0
    for rank in members:
        nodes |= 1 << rank
    return nodes


class Action(IntEnum):
    SEND = 0
    RELAY = 1
    DELIVER = 2


class Test(NamedTuple):
    """`type from count of senders`."""

    type: int
    count: int  # type: ignore[assignment]  # hides tuple.count
    senders: int


class Rule(NamedTuple):
    """One action. With no tests it is `on broadcast`. A `deliver` rule leaves `type`, `to` and `next` 0."""

    at: int
    tests: tuple[Test, ...]
    action: Action
    type: int = 0
    to: int = 0
    next: int = 0  # k in `next k of`; 0 sends to the whole set

    def targets(self, rank: int) -> int:
        """The nodes that this rule sends to when it runs at `rank`."""
        if not self.next:
            return self.to
        members = ranks(self.to)
        ring = [other for other in members if other > rank] + [other for other in members if other < rank]
        return mask(ring[: self.next])


class Role(NamedTuple):
    name: str
    members: int


@dataclass(frozen=True, slots=True)
class Protocol:
    """`roles` are in rank order and start with the origin. The unnamed role is called `others`.

    If it is `signed`, a message counts only with the origin's signature on its value.
    """

    name: str
    n: int
    types: tuple[str, ...]
    roles: tuple[Role, ...]
    rules: tuple[Rule, ...]
    signed: bool = False

    @property
    def everyone(self) -> int:
        return (1 << self.n) - 1

    @property
    def uses_next(self) -> bool:
        return any(rule.next for rule in self.rules)

    def classes(self) -> tuple[int, ...]:
        """Sets of interchangeable ranks, by lowest rank. The origin is alone; with `next`, every node is."""
        if self.uses_next:
            return tuple(1 << rank for rank in range(self.n))
        sets = {ORIGIN}
        for rule in self.rules:
            sets.update((rule.at, rule.to), (test.senders for test in rule.tests))
        return split(self.everyone, sets)


def split(nodes: int, sets: Iterable[int]) -> tuple[int, ...]:
    """The coarsest parts of `nodes` that none of `sets` cuts, by lowest rank."""
    parts, single = [nodes], nodes.bit_count()
    for cut in sets:
        parts = [piece for part in parts for piece in (part & cut, part & ~cut) if piece]
        if len(parts) == single:
            break
    return tuple(sorted(parts, key=lambda part: part & -part))
