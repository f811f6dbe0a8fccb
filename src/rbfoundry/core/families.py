"""Families of sets of nodes, each as one integer. Knows nothing of what the sets stand for.

Bit `s` of a family says whether it holds the set whose mask is `s`. With 16 nodes that is 8 KB, and one shift
adds a node to every set at once.
"""

import math
import re
from collections.abc import Iterable, Sequence
from functools import cache, lru_cache

from rbfoundry.core.protocol import ranks

Family = int

ONLY_EMPTY: Family = 1
_ONE = re.compile("1")


def family_of(sets: Iterable[int], n: int) -> Family:
    bits = bytearray(1 + (1 << n) // 8)
    for nodes in sets:
        bits[nodes >> 3] |= 1 << (nodes & 7)
    return int.from_bytes(bits, "little")


def sets_of(family: Family) -> list[int]:
    """In ascending order."""
    return [one.start() for one in _ONE.finditer(f"{family:b}"[::-1])]


@cache
def holding(rank: int, n: int) -> Family:
    """Every set that holds this node."""
    return int(("1" * (1 << rank) + "0" * (1 << rank)) * (1 << n - rank - 1), 2)


def with_all(family: Family, nodes: int, n: int) -> Family:
    """Each set with all of `nodes` added."""
    for rank in ranks(nodes):
        family = (family | family << (1 << rank)) & holding(rank, n)
    return family


def with_any(family: Family, nodes: int, n: int) -> Family:
    """Each set with any of `nodes` added, or none."""
    for rank in ranks(nodes):
        family |= family << (1 << rank) & holding(rank, n)
    return family


def subsets(family: Family, n: int) -> Family:
    """Every set that lies within one of the family's."""
    for rank in range(n):
        family |= (family & holding(rank, n)) >> (1 << rank)
    return family


def has(family: Family, nodes: int) -> bool:
    return bool(family >> nodes & 1)


def holding_all(nodes: int, n: int) -> Family:
    """Every set that holds these nodes."""
    return with_any(1 << nodes, (1 << n) - 1 & ~nodes, n)


def complements(family: Family, n: int) -> Family:
    return int(f"{family:0{1 << n}b}"[::-1], 2)


@lru_cache(maxsize=256)
def unions(family: Family, others: Family, n: int) -> Family:
    """Every union of a set from each. It is quick if `others` treats many nodes alike."""

    @cache
    def joined(rest: Family, nodes: int) -> Family:
        if rest <= ONLY_EMPTY:
            return family * rest
        without, within = _halves(rest, nodes)
        return joined(without, nodes - 1) | with_all(joined(within, nodes - 1), 1 << nodes - 1, n)

    return joined(others, n)


def cheapest(family: Family, prices: Sequence[float]) -> tuple[float, int]:
    """The least sum of a set's nodes' prices, and that set. With no set, the sum is infinite.

    No price may be negative. It decides on each node in turn, and keeps the best way to each family left.
    """
    best, ways = (math.inf, 0), {family: (0.0, 0)}
    for rank in reversed(range(len(prices))):
        half, price, further = 1 << rank, prices[rank], dict[Family, tuple[float, int]]()
        lower = (1 << half) - 1
        for rest, way in ways.items():
            if rest & ONLY_EMPTY:
                best = min(best, way)
                continue
            if (without := rest & lower) and way < further.get(without, best):
                further[without] = way
            within, way = rest >> half, (way[0] + price, way[1] | half)
            if within | without != without and way < further.get(within, best):
                further[within] = way
        ways = further
    return min([best, *(way for rest, way in ways.items() if rest)])


def _halves(family: Family, n: int) -> tuple[Family, Family]:
    """The sets without the last of `n` nodes, and those with it, less that node."""
    half = 1 << n - 1
    return family & (1 << half) - 1, family >> half


def largest(sets: Iterable[int], n: int) -> list[int]:
    """Those that lie within no other, in ascending order."""
    within, smaller = subsets(family_of(sets, n), n), 0
    for rank in range(n):
        smaller |= (within & holding(rank, n)) >> (1 << rank)
    return sets_of(within & ~smaller)
