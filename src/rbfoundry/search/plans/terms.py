"""Writes a monotone function of a few signals as the terms of a gate. Knows nothing of faults.

A function is the family of the sets of inputs on which it holds, with the inputs numbered from 0.
"""

from functools import lru_cache, reduce
from itertools import islice
from operator import and_

from rbfoundry.core.families import ONLY_EMPTY, Family, holding, sets_of, with_any
from rbfoundry.core.protocol import ranks
from rbfoundry.language.cost import at_least
from rbfoundry.search.nodes.net import Quorum

Product = tuple[Quorum, ...]
_MOST_SPLITS = 16  # of one least set into two quorums


def table_of(product: Product, inputs: int) -> Family:
    return reduce(and_, (_meeting(quorum, inputs) for quorum in product))


@lru_cache(maxsize=1024)
def products(table: Family, inputs: int) -> tuple[Product, ...]:
    """A few, of one or two quorums each, of which one holds just where the function does."""
    least, chosen = table, list[Product]()
    for rank in range(inputs):
        least &= ~(table << (1 << rank) & holding(rank, inputs))
    while least:
        seed = min(sets_of(least), key=int.bit_count)
        parts = sorted(sets_of(with_any(ONLY_EMPTY, seed, inputs)), key=int.bit_count)
        left, best = least, Product()
        for part in islice(parts, min(len(parts) * 3 // 4, _MOST_SPLITS)):
            product = _widened([part, seed ^ part] if part else [seed], table, inputs)
            if (rest := least & ~table_of(product, inputs)).bit_count() < left.bit_count():
                left, best = rest, product
            if not left:
                break
        least = left
        chosen.append(best)
    return tuple(chosen)


def _widened(parts: list[int], allowed: Family, inputs: int) -> Product:
    """From all of each part, to as many of each of the widest sets that are allowed."""
    product = tuple(Quorum(part.bit_count(), part) for part in parts)
    for rank in ranks((1 << inputs) - 1 - sum(parts)):
        for place, (least, signals) in enumerate(product):
            wider = (*product[:place], Quorum(least, signals | 1 << rank), *product[place + 1 :])
            if not table_of(wider, inputs) & ~allowed:
                product = wider
                break
    return product


@lru_cache(maxsize=4096)
def _meeting(quorum: Quorum, inputs: int) -> Family:
    return at_least(*quorum, [holding(rank, inputs) for rank in range(inputs)], (1 << (1 << inputs)) - 1)
