"""Sets of unordered pairs of a network's nodes, each as one integer. Knows nothing of what a pair stands for.

A set is a symmetric matrix of bits: row `i` is the mask of the nodes that are paired with rank `i`.
"""

from collections.abc import Iterable, Mapping, Sequence
from functools import lru_cache

from rbfoundry.core.protocol import ranks

Pairs = int
Pair = tuple[int, int]

ROW_BITS = 16
_ROW = (1 << ROW_BITS) - 1
_COLUMN = sum(1 << ROW_BITS * rank for rank in range(ROW_BITS))


def pairs_of(some: Iterable[Pair]) -> Pairs:
    pairs = 0
    for one, other in some:
        pairs |= 1 << ROW_BITS * one + other | 1 << ROW_BITS * other + one
    return pairs


def between(nodes: int, others: int) -> Pairs:
    """Every pair of different nodes with one from each set."""
    return pairs_of((one, other) for one in ranks(nodes) for other in ranks(others) if one != other)


@lru_cache(maxsize=4096)
def listed(pairs: Pairs) -> tuple[Pair, ...]:
    """In ascending order, each with its lower rank first."""
    return tuple(
        (one, other) for one in ranks(ends(pairs)) for other in ranks(partners(pairs, one)) if one < other
    )


def partners(pairs: Pairs, rank: int) -> int:
    """The nodes that are paired with this one."""
    return pairs >> ROW_BITS * rank & _ROW


def rows(pairs: Pairs) -> list[int]:
    """The partners of each rank that a network can have."""
    return [partners(pairs, rank) for rank in range(ROW_BITS)]


def ends(pairs: Pairs) -> int:
    """The nodes that are in some pair."""
    for rows in (8, 4, 2, 1):
        pairs |= pairs >> ROW_BITS * rows
    return pairs & _ROW


@lru_cache(maxsize=4096)
def touching(nodes: int) -> Pairs:
    """A mask of every pair that holds one of these nodes."""
    return nodes * _COLUMN | sum(_ROW << ROW_BITS * rank for rank in ranks(nodes))


def moved(pairs: Pairs, new_ranks: Sequence[int] | Mapping[int, int]) -> Pairs:
    """The same pairs, after each rank `i` has become `new_ranks[i]`."""
    return pairs_of((new_ranks[one], new_ranks[other]) for one, other in listed(pairs))


def swapped(pairs: Pairs, low: int, high: int) -> Pairs:
    """The same pairs, after two nodes have changed places."""
    for gap, line in ((high - low, _COLUMN << low), (ROW_BITS * (high - low), _ROW << ROW_BITS * low)):
        differing = (pairs ^ pairs >> gap) & line
        pairs ^= differing | differing << gap
    return pairs
