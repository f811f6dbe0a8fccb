"""Families of sets of nodes, each as one integer. Knows nothing of what the sets stand for.

Bit `s` of a family says whether it holds the set whose mask is `s`. With 16 nodes that is 8 KB, and one shift
adds a node to every set at once.
"""

import re
from collections.abc import Iterable
from functools import cache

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


def largest(sets: Iterable[int], n: int) -> list[int]:
    """Those that lie within no other, in ascending order."""
    within, smaller = subsets(family_of(sets, n), n), 0
    for rank in range(n):
        smaller |= (within & holding(rank, n)) >> (1 << rank)
    return sets_of(within & ~smaller)
