"""Who owns which hash range in one epoch, and how ranges change hands.

Each change begins a new *tenure* of the range. States travel labelled with tenures, so one that was sent
under an earlier plan is valid exactly when neither of its two ranges has changed hands.
"""

from collections.abc import Iterator, Mapping, Sequence
from itertools import cycle, islice
from typing import Self

import msgspec

LEAST_RANGES_PER_SHARD, RANGES_PER_SHARD = 4, 16
MAX_RANGES = 4096
WHOLE_STATE = b""
NOBODY = -1
"""In place of a member's position or incarnation."""


class Split(msgspec.Struct, frozen=True):
    """How a new check divides its states. `Plan` explains the key."""

    key: bytes = WHOLE_STATE
    ranges_per_shard: int = RANGES_PER_SHARD


class Layout(msgspec.Struct, frozen=True, array_like=True):
    """What decides a state's range. A checkpoint is of use only under the same layout."""

    key: bytes
    ranges: int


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
    A range has no owner while it waits for a worker that has its checkpoint. `backups` has the position of
    the member that keeps a second copy of each checkpoint. A range that is `leaving` will move to that
    member, which loads it beforehand. `losses` counts the members that have left.
    """

    epoch: Epoch
    members: tuple[Member, ...]
    owners: tuple[int, ...]
    tenures: bytes
    key: bytes
    backups: tuple[int, ...] = ()
    leaving: frozenset[int] = frozenset()
    losses: int = 0

    def __post_init__(self) -> None:
        if not 1 <= len(self.owners) <= MAX_RANGES:
            raise ValueError(f"a plan has 1 to {MAX_RANGES} ranges, not {len(self.owners)}")
        if min(roles := self.owners + self.backups) < NOBODY or max(roles) >= len(self.members):
            raise ValueError("a plan gives a range to a shard that is not a member")
        if len(self.tenures) != len(self.owners):
            raise ValueError(f"a plan has {len(self.tenures)} tenures for {len(self.owners)} ranges")

    @property
    def split(self) -> Split:
        return Split(self.key, max(len(self.owners) // len(self.members), 1))

    @property
    def layout(self) -> Layout:
        return Layout(self.key, len(self.owners))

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
        return self._incarnations(self.owners)

    def backup_incarnations(self) -> list[int]:
        return self._incarnations(self.backups or (NOBODY,) * len(self.owners))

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

    def _incarnations(self, positions: Sequence[int]) -> list[int]:
        incarnations = [*(member.incarnation for member in self.members), NOBODY]
        return [incarnations[position] for position in positions]


def first_plan(epoch: Epoch, members: Sequence[Member], split: Split) -> Plan:
    ranges = min(MAX_RANGES, split.ranges_per_shard * len(members))
    owners = tuple(index % len(members) for index in range(ranges))
    return Plan(epoch, tuple(members), owners, bytes(ranges), split.key, _back_up(members, owners, {}))


def next_plan(
    plan: Plan, epoch: Epoch, members: Sequence[Member], moves: Mapping[int, int], heirs: Mapping[int, int]
) -> Plan:
    """Give ranges to the incarnations in `moves`, and have `heirs` prepare for theirs.

    Any other range of a lost member has no owner.
    """
    positions = {member.incarnation: position for position, member in enumerate(members)} | {NOBODY: NOBODY}
    incarnations, tenures = plan.owner_incarnations(), bytearray(plan.tenures)
    lost = {index: NOBODY for index, incarnation in enumerate(incarnations) if incarnation not in positions}
    wanted = {**dict(enumerate(plan.backup_incarnations())), **heirs}
    leaving = {
        index for index in plan.leaving.union(heirs).difference(lost, moves) if wanted[index] in positions
    }
    for index, incarnation in {**lost, **moves}.items():
        incarnations[index] = incarnation
        tenures[index] += 1
    owners = tuple(positions[incarnation] for incarnation in incarnations)
    backups = _back_up(members, owners, {index: positions.get(one, NOBODY) for index, one in wanted.items()})
    losses = plan.losses + sum(member.incarnation not in positions for member in plan.members)
    return Plan(epoch, tuple(members), owners, bytes(tenures), plan.key, backups, frozenset(leaving), losses)


def _back_up(members: Sequence[Member], owners: Sequence[int], wanted: Mapping[int, int]) -> tuple[int, ...]:
    """The backups that are not `wanted` anywhere go round the members, on other machines if there are any.

    So the ranges of a lost member go to many, which load them side by side.
    """
    machines = [member.address.rpartition(":")[0] for member in members]

    turns: dict[int, Iterator[int]] = {}
    backups = [wanted.get(index, NOBODY) for index in range(len(owners))]
    for index, owner in enumerate(owners):
        if owner != NOBODY and backups[index] in (NOBODY, owner):
            if owner not in turns:
                others = [*range(owner + 1, len(members)), *range(owner)]
                others = (
                    [other for other in others if machines[other] != machines[owner]] or others or [NOBODY]
                )
                turns[owner] = islice(cycle(others), index // len(members) % len(others), None)
            backups[index] = next(turns[owner])
    return tuple(backups)


def name_ranges(ranges: Sequence[int]) -> str:
    """Ranges as a reason names them, such as "ranges 3, 7, 11 and 13 more"."""
    if not ranges:
        return "no range"
    shown = ", ".join(map(str, ranges[:3]))
    more = f" and {len(ranges) - 3} more" if len(ranges) > 3 else ""
    return f"range {shown}" if len(ranges) == 1 else f"ranges {shown}{more}"
