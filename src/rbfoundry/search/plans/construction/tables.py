"""Lays out many cases side by side. A *lane* is a bit that stands for one of them."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from functools import cache
from typing import NamedTuple

import numpy as np

from rbfoundry.core.adversary import Placement
from rbfoundry.core.families import holding
from rbfoundry.core.pairs import listed

_LEAST_WIDTH = 3  # so that a block has whole bytes


class Block(NamedTuple):
    """It has a lane for each way to choose some of the `free` nodes."""

    placement: Placement
    free: int = 0

    @property
    def width(self) -> int:
        return max(self.free.bit_count(), _LEAST_WIDTH)


class Table(NamedTuple):
    """Each list gives, by node, the lanes in which it is so."""

    every: int
    alive: list[int]
    lying: list[int]
    chosen: list[int]
    cut: list[dict[int, int]]  # from each other node
    places: list[int]  # by place among its block's free nodes: the lanes that choose that one

    def least(self, lanes: int) -> int:
        """Without those that only choose one node more than another of them."""
        larger = 0
        for place, choosing in enumerate(self.places):
            larger |= (lanes & ~choosing) << (1 << place) & choosing
        return lanes & ~larger

    def only(self, lanes: int) -> "Table":
        """These lanes, side by side."""
        size = (self.every.bit_length() + 7) // 8

        def bits(some: int) -> np.ndarray:
            return np.unpackbits(np.frombuffer(some.to_bytes(size, "little"), np.uint8), bitorder="little")

        def kept(some: int) -> int:
            return int.from_bytes(np.packbits(bits(some)[wanted], bitorder="little").tobytes(), "little")

        wanted = np.flatnonzero(bits(lanes))
        alive, lying, chosen = ([*map(kept, by_node)] for by_node in (self.alive, self.lying, self.chosen))
        cut = [{other: kept(some) for other, some in others.items()} for others in self.cut]
        return Table(kept(lanes), alive, lying, chosen, cut, [])


def size_of(blocks: Iterable[Block]) -> int:
    return sum(1 << block.width for block in blocks)


def table_of(blocks: Sequence[Block], n: int) -> Table:
    rows = [(*block.placement, block.free, block.width) for block in blocks]

    def joined(parts: Iterable[bytes]) -> int:
        return int.from_bytes(b"".join(parts), "little")

    def where(nodes_of: Callable[[Placement], int]) -> list[int]:
        sets = [(nodes_of(block.placement), block.width) for block in blocks]
        return [joined([_all(nodes >> node & 1, width) for nodes, width in sets]) for node in range(n)]

    def choosing(node: int) -> int:
        below = (1 << node) - 1
        return joined(
            [
                _choosing((free & below).bit_count() if free >> node & 1 else width, width)
                for *_, free, width in rows
            ]
        )

    cut: list[dict[int, int]] = [defaultdict(int) for _ in range(n)]
    for pairs in {block.placement.cut for block in blocks} - {0}:
        lanes = joined([_all(own == pairs, width) for _, _, _, own, _, width in rows])
        for one, other in listed(pairs):
            cut[one][other] = cut[other][one] = cut[one][other] | lanes
    widths = [block.width for block in blocks]
    return Table(
        (1 << size_of(blocks)) - 1,
        where(lambda one: ~one.faulty),
        where(lambda one: one.liars),
        [*map(choosing, range(n))],
        cut,
        [joined([_choosing(place, width) for width in widths]) for place in range(max(widths, default=0))],
    )


def nodes_in(lane: int, by_node: Iterable[int]) -> int:
    return sum((lanes >> lane & 1) << node for node, lanes in enumerate(by_node))


@cache
def _all(is_set: int, width: int) -> bytes:
    return bytes([255 * is_set]) * (1 << width - _LEAST_WIDTH)


@cache
def _choosing(place: int, width: int) -> bytes:
    return (holding(place, width) if place < width else 0).to_bytes(1 << width - _LEAST_WIDTH, "little")
