"""Which members relay the connection between two that have no link, or whose link is cut. Does no I/O.

A route lists its relays in order, by their places in the network, and is empty for a link.
"""

import heapq
import math
from collections.abc import Collection, Iterable, Sequence
from functools import lru_cache, reduce
from itertools import pairwise
from operator import or_
from zlib import crc32

from rbfoundry.core.adversary import Adversary
from rbfoundry.core.network import Network
from rbfoundry.core.pairs import Pairs, pairs_of, partners
from rbfoundry.core.protocol import mask

Route = tuple[int, ...]
Suspect = tuple[int, Pairs]
"""Members that may fail together, and the links that may be cut meanwhile."""


@lru_cache(maxsize=8)
def cutting(adversary: Adversary) -> frozenset[Suspect]:
    """The placements that cut a link."""
    return frozenset((one.faulty, one.cut) for one in adversary.placements if one.cut)


@lru_cache(maxsize=1024)
def may_be_cut(adversary: Adversary, one: int, other: int) -> bool:
    return any(partners(cut, one) >> other & 1 for cut in adversary.cuts)


def cheapest_route(
    network: Network, start: int, end: int, usable: int = -1, risks: Sequence[int] = (), cut: Pairs = 0
) -> Route | None:
    """A link is used whatever its price, unless it is `cut`.

    Ties are broken by the names, which spreads the relays' work.
    With `risks`, one for each member, their sum over the relays counts before the price.
    """
    if network.links[start][end] and not partners(cut, start) >> end & 1:
        return ()
    pair = sorted((network.nodes[start], network.nodes[end]))
    waiting: list[tuple[int, int, int, int, Route]] = [(0, 0, 0, 0, (start,))]
    unvisited = usable | 1 << start | 1 << end
    while waiting:
        risk, price, delay, lot, path = heapq.heappop(waiting)
        if (here := path[-1]) == end:
            return path[1:-1]
        if unvisited >> here & 1:
            unvisited &= ~(1 << here)
            risk += risks[here] if risks else 0
            lot += crc32(" ".join((network.nodes[here], *pair)).encode())
            for there, link in enumerate(network.links[here]):
                if link and (unvisited & ~partners(cut, here)) >> there & 1:
                    heapq.heappush(
                        waiting, (risk, price + link.price, delay + link.delay, lot, (*path, there))
                    )
    return None


def next_route(
    network: Network,
    faulty_sets: Iterable[int],
    start: int,
    end: int,
    usable: int,
    failed: Collection[Route],
    wary: bool = False,
    cuts: Iterable[Suspect] = (),
) -> Route | None:
    """The cheapest that avoids some members who could alone have made every route in `failed` fail.

    Those suspects are one member, members that may fail together, or one of `cuts`. A route that fails clears
    the suspects that it avoided, so the true ones are avoided in the end. None means that none are left.
    If `wary`, it takes the one whose relays are in the fewest such sets, whatever it costs.
    """
    if not failed:
        return cheapest_route(network, start, end, usable)
    used = [(mask(route), pairs_of(pairwise((start, *route, end)))) for route in failed]
    tried, crossed = (reduce(or_, parts) for parts in zip(*used, strict=True))
    sets = {*faulty_sets, *(1 << at for at in range(network.n))}
    suspects = [
        (members, cut)
        for members, cut in (*((members, 0) for members in sets), *cuts)
        if all(members & relays or cut & hops for relays, hops in used)
    ]
    risks = [sum(members >> at & 1 for members, _ in suspects) if wary else 0 for at in range(network.n)]
    routes = (
        cheapest_route(network, start, end, usable & ~members, risks, cut)
        for members, cut in sorted({(members & tried, cut & crossed) for members, cut in suspects})
    )
    found = [route for route in routes if route is not None]
    return min(
        found,
        key=lambda route: (sum(risks[at] for at in route), price_of(network, (start, *route, end))),
        default=None,
    )


def price_of(network: Network, path: Iterable[int]) -> float:
    """Infinite if it needs a missing link."""
    links = (network.links[one][other] for one, other in pairwise(path))
    return sum(link.price if link else math.inf for link in links)
