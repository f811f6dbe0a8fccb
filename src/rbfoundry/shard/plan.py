"""Who owns which hash range in one epoch, and how ranges change hands.

Each change begins a new *tenure* of the range, which starts empty. States travel labelled with tenures, so
one that was sent under an earlier plan is valid exactly when neither of its two ranges has changed hands.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import cycle
from typing import Self

import msgspec

RANGES_PER_SHARD = 16
MAX_RANGES = 4096
WHOLE_STATE = b""


class Split(msgspec.Struct, frozen=True):
    """How a new check divides its states. `Plan` explains the key."""

    key: bytes = WHOLE_STATE
    ranges_per_shard: int = RANGES_PER_SHARD


class Member(msgspec.Struct, frozen=True, array_like=True):
    """One incarnation of a shard. A worker that restarts, or is fenced and returns, has a new one."""

    incarnation: int
    address: str


class Epoch(msgspec.Struct, frozen=True, order=True, array_like=True):
    """Orders plans: first by the director that wrote them, then by that director's own count."""

    term: int = 0
    director: int = 0
    change: int = 0

    def outranks(self, other: Self) -> bool:
        """Whether this epoch's director replaced the other's."""
        return (self.term, self.director) > (other.term, other.director)


class Plan(msgspec.Struct, frozen=True):
    """The members of an epoch, and for each range the position of its owner among them.

    A state's range is a hash of its bits under the mask `key`, or of all of them if that is empty.
    """

    epoch: Epoch
    members: tuple[Member, ...]
    owners: tuple[int, ...]
    tenures: bytes
    key: bytes

    def __post_init__(self) -> None:
        if not 1 <= len(self.owners) <= MAX_RANGES:
            raise ValueError(f"a plan has 1 to {MAX_RANGES} ranges, not {len(self.owners)}")
        if min(self.owners) < 0 or max(self.owners) >= len(self.members):
            raise ValueError("a plan gives a range to a shard that is not a member")
        if len(self.tenures) != len(self.owners):
            raise ValueError(f"a plan has {len(self.tenures)} tenures for {len(self.owners)} ranges")

    @property
    def split(self) -> Split:
        return Split(self.key, max(len(self.owners) // len(self.members), 1))

    def continues(self, earlier: Self) -> bool:
        """Whether every range is in a later tenure, or in the same one with the same owner and key."""
        rows = zip(
            earlier.tenures,
            self.tenures,
            earlier.owner_incarnations(),
            self.owner_incarnations(),
            strict=False,
        )
        return len(self.owners) == len(earlier.owners) and all(
            now > before or (now == before and owner == old_owner and self.key == earlier.key)
            for before, now, old_owner, owner in rows
        )

    def owner_incarnations(self) -> list[int]:
        """The incarnation that owns each range."""
        return [self.members[owner].incarnation for owner in self.owners]

    def settled_incarnations(self) -> set[int]:
        """Those that own a range which has changed hands least."""
        least = min(self.tenures)
        return {
            incarnation
            for incarnation, tenure in zip(self.owner_incarnations(), self.tenures, strict=True)
            if tenure == least
        }

    def ranges_of(self, incarnation: int) -> list[int]:
        return [index for index, owner in enumerate(self.owner_incarnations()) if owner == incarnation]


def first_plan(epoch: Epoch, members: Sequence[Member], split: Split) -> Plan:
    ranges = min(MAX_RANGES, split.ranges_per_shard * len(members))
    owners = tuple(index % len(members) for index in range(ranges))
    return Plan(epoch, tuple(members), owners, bytes(ranges), split.key)


def next_plan(plan: Plan, epoch: Epoch, members: Sequence[Member], moves: Mapping[int, int]) -> Plan:
    """Give the ranges in `moves` to the incarnations that it names, and deal out those whose owners are lost.

    Each member takes one before any takes two: an adopter must catch up on all that was ever
    destined for its new ranges, so handing many to one empty newcomer would make everyone wait for it.
    """
    positions = {member.incarnation: position for position, member in enumerate(members)}
    incarnations, tenures = plan.owner_incarnations(), bytearray(plan.tenures)
    load = Counter(incarnations)
    adopters = cycle(sorted(positions, key=lambda incarnation: load[incarnation]))
    dealt = {
        index: next(adopters)
        for index, incarnation in enumerate(incarnations)
        if incarnation not in positions
    }
    for index, incarnation in {**moves, **dealt}.items():
        incarnations[index] = incarnation
        tenures[index] += 1
    return Plan(
        epoch,
        tuple(members),
        tuple(positions[incarnation] for incarnation in incarnations),
        bytes(tenures),
        plan.key,
    )


def name_ranges(ranges: Sequence[int]) -> str:
    """Ranges as a reason names them, such as "ranges 3, 7, 11 and 13 more"."""
    if not ranges:
        return "no range"
    shown = ", ".join(map(str, ranges[:3]))
    more = f" and {len(ranges) - 3} more" if len(ranges) > 3 else ""
    return f"range {shown}" if len(ranges) == 1 else f"ranges {shown}{more}"
