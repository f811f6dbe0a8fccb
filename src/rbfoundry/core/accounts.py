"""The accounts of a search, and the test that they balance. Knows nothing of what a state holds.

A search that lost part of its frontier ends just like one that finished. Its accounts tell them apart.
"""

from dataclasses import dataclass
from enum import StrEnum
from functools import cache, lru_cache
from hashlib import sha256
from math import prod
from typing import Any, NamedTuple

from rbfoundry.core.adversary import Adversary, Faults
from rbfoundry.core.model import MAX_NODES, Model
from rbfoundry.core.pairs import ROW_BITS, Pairs
from rbfoundry.core.protocol import Protocol, ranks

HASH_SPACE = 1 << 32  # a range is an interval of the top 32 bits of a state's hash
CHECKSUMS = 1 << 64


class Reduction(StrEnum):
    """The stages of reduction, weakest first. Each includes those before it.

    docs/internals/checker.md argues each.
    """

    NONE = "none"
    DECISIONS = "decisions"
    PLACEMENTS = "placements"
    ORDER = "order"
    SYMMETRY = "symmetry"
    BOUNDS = "bounds"
    FULL = "full"

    def includes(self, stage: "Reduction") -> bool:
        return _STAGE[self] >= _STAGE[stage]


_STAGE = {stage: number for number, stage in enumerate(Reduction)}


class Tally(NamedTuple):
    """How many states, and the sum of their hashes modulo CHECKSUMS."""

    states: int = 0
    checksum: int = 0

    def plus(self, other: "Tally") -> "Tally":
        return Tally(self.states + other.states, (self.checksum + other.checksum) % CHECKSUMS)


class RangeAccount(NamedTuple):
    """What became of the states whose hash is in [low, high). Initial states count as generated."""

    low: int
    high: int
    generated: Tally
    received: Tally
    stored: Tally
    duplicates: Tally
    expanded: Tally
    violations: int = 0


@dataclass(frozen=True, slots=True)
class Accounts:
    """`placements` tallies the initial states that were expanded, one for each placement of faulty nodes.

    A placement's checksum is the product of its `Weights`.
    """

    reduction: Reduction
    placements: Tally
    ranges: tuple[RangeAccount, ...]

    @property
    def states(self) -> int:
        return sum(account.stored.states for account in self.ranges)

    def to_json(self) -> dict[str, Any]:
        """Each range is a row: low, high, a count and a checksum for each of its tallies, violations."""
        rows = [
            [low, high, *generated, *received, *stored, *duplicates, *expanded, violations]
            for low, high, generated, received, stored, duplicates, expanded, violations in self.ranges
        ]
        return {"reduction": self.reduction.value, "placements": list(self.placements), "ranges": rows}

    @classmethod
    def from_json(cls, data: Any) -> "Accounts":
        """Raises ValueError, KeyError or TypeError on anything that `to_json` could not have written."""
        accounts = []
        for row in data["ranges"]:
            low, high, *sums, violations = _numbers(row, 13)
            generated, received, stored, duplicates, expanded = map(Tally, sums[::2], sums[1::2])
            accounts.append(
                RangeAccount(low, high, generated, received, stored, duplicates, expanded, violations)
            )
        return cls(Reduction(data["reduction"]), Tally(*_numbers(data["placements"], 2)), tuple(accounts))


def range_bounds(index: int, ranges: int) -> tuple[int, int]:
    """The `low` and `high` of one of `ranges` equal ranges."""
    return -(-index * HASH_SPACE // ranges), -(-(index + 1) * HASH_SPACE // ranges)


@cache
def weight(rank: int, *, lies: bool) -> int:
    """An odd number that looks random, for one node in one kind of fault."""
    return pow(0x9E3779B97F4A7C15, (2 * rank + lies + 2) ** 7, CHECKSUMS)


class Weights(NamedTuple):
    """Odd numbers: one for each rank as a crasher, one for each as a liar, and one for being uniform.

    `cut` has one for each bit of a set of pairs.
    """

    crashing: tuple[int, ...]
    lying: tuple[int, ...]
    uniform: int
    cut: tuple[int, ...] = ()


THRESHOLD_WEIGHTS = Weights(
    tuple(weight(rank, lies=False) for rank in range(MAX_NODES)),
    tuple(weight(rank, lies=True) for rank in range(MAX_NODES)),
    1,
)


@lru_cache(maxsize=64)
def class_weights(classes: tuple[int, ...]) -> Weights:
    """For listed placements. The nodes of a class weigh the same, so mirror images have one checksum."""
    owners = [next((part for part in classes if part >> rank & 1), 0) for rank in range(MAX_NODES)]
    crashing, lying = (tuple(_drawn(f"{kind} {part}") for part in owners) for kind in ("crashing", "lying"))
    return Weights(crashing, lying, _drawn("uniform"), _CUT_WEIGHTS)


def _drawn(name: str) -> int:
    return int.from_bytes(sha256(name.encode()).digest()[:8], "little") | 1


_CUT_WEIGHTS = tuple(_drawn(f"cut {bit}") for bit in range(ROW_BITS**2))


def imbalance(accounts: Accounts, protocol: Protocol, model: Faults) -> str | None:
    """Why these accounts do not prove a complete search with no violation, or None if they do."""
    return imbalance_among(accounts, protocol.classes(), model)


def imbalance_among(accounts: Accounts, classes: tuple[int, ...], model: Faults) -> str | None:
    """Of a protocol, only its classes of interchangeable nodes matter here."""
    covered = 0
    for index, account in enumerate(accounts.ranges):
        if problem := _range_imbalance(account, covered):
            return (
                f"range {index} of {len(accounts.ranges)} ({account.low:#x} to {account.high:#x}) {problem}"
            )
        covered = account.high
    if covered != HASH_SPACE:
        return f"the ranges end at {covered:#x}: expected {HASH_SPACE:#x}"
    if not (is_reduced := accounts.reduction.includes(Reduction.PLACEMENTS)):
        classes = tuple(1 << rank for rank in range(model.n))
    if isinstance(model, Adversary):
        expected = tally_listed(classes, model)
    else:
        expected = tally_placements(classes, model, only_full=is_reduced and model.f <= model.n - 2)
    if accounts.placements != expected:
        return f"the placements that were expanded are {accounts.placements}: expected {expected}"
    if accounts.states < expected.states:
        return (
            f"{accounts.states} states were stored, which is fewer than the {expected.states} initial states"
        )
    return None


def _range_imbalance(account: RangeAccount, start: int) -> str | None:
    low, high, generated, received, stored, duplicates, expanded, violations = account
    if low != start or high <= low:
        return f"should start at {start:#x} and not be empty"
    if violations:
        return "holds a violation"
    if generated != received:
        return f"had {generated} generated but {received} received"
    if received != stored.plus(duplicates):
        return f"had {received} received but {stored} stored and {duplicates} duplicates"
    if stored != expanded:
        return f"had {stored} stored but {expanded} expanded"
    if duplicates.states and not stored.states:
        return "has duplicates of nothing"
    return None


@lru_cache(maxsize=4096)
def tally_placements(classes: tuple[int, ...], model: Model, *, only_full: bool) -> Tally:
    """Sum over placements without listing them. In each class the liars come first, then the crashers."""
    sums = {(0, 0): Tally(1, 1)}  # by how many liars and crashers the classes so far hold
    for part in classes:
        members = ranks(part)
        grown: dict[tuple[int, int], Tally] = {}
        for liars in range(min(model.liars, len(members)) + 1):
            for crashers in range(min(model.crashes, len(members) - liars) + 1):
                factor = 1
                for place, rank in enumerate(members[: liars + crashers]):
                    factor *= weight(rank, lies=place < liars)
                for (liars_before, crashers_before), (count, checksum) in sums.items():
                    total = (liars_before + liars, crashers_before + crashers)
                    if total[0] <= model.liars and total[1] <= model.crashes:
                        grown[total] = grown.get(total, Tally()).plus(Tally(count, checksum * factor))
        sums = grown
    expected = Tally()
    for total, tally in sums.items():
        if not only_full or total == (model.liars, model.crashes):
            expected = expected.plus(tally)
    return expected


@lru_cache(maxsize=256)
def tally_listed(classes: tuple[int, ...], adversary: Adversary) -> Tally:
    """Each different checksum of the adversary's placements, once.

    It weighs every placement and chooses none, so it cannot share a wrong choice with the checker.
    """
    crashing, lying, flag, severed = class_weights(classes)

    @cache
    def product(nodes: int, lies: bool) -> int:
        return prod((lying if lies else crashing)[rank] for rank in ranks(nodes)) % CHECKSUMS

    @cache
    def of_cut(cut: Pairs) -> int:
        return prod(severed[bit] for bit in ranks(cut)) % CHECKSUMS

    checksums = {
        product(liars, True) * product(crashers, False) * (flag if uniform else 1) * of_cut(cut) % CHECKSUMS
        for liars, crashers, uniform, cut in adversary.placements
    }
    return Tally(len(checksums), sum(checksums) % CHECKSUMS)


def _numbers(row: Any, length: int) -> list[int]:
    if len(row) != length or not all(type(number) is int and 0 <= number < CHECKSUMS for number in row):
        raise ValueError(f"expected {length} unsigned 64-bit numbers in the accounts")
    return list(row)
