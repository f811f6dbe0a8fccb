"""Which members relay the connection between two that have no link. Does no I/O.

A route lists its relays in order, by their places in the network, and is empty for a link.
"""

import heapq
import math
from collections.abc import Collection, Iterable, Sequence
from itertools import pairwise
from zlib import crc32

from rbfoundry.core.network import Network
from rbfoundry.core.protocol import mask

Route = tuple[int, ...]


def cheapest_route(
    network: Network, start: int, end: int, usable: int = -1, risks: Sequence[int] = ()
) -> Route | None:
    """A link is used whatever its price. Ties are broken by the names, which spreads the relays' work.

    With `risks`, one for each member, their sum over the relays counts before the price.
    """
    if network.links[start][end]:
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
                if link and unvisited >> there & 1:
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
) -> Route | None:
    """The cheapest that avoids some members who could alone have made every route in `failed` fail.

    Those suspects are one member, or members that may fail together. A route that fails clears the suspects
    that it avoided, so the true ones are avoided in the end. None means that no suspects are left.
    If `wary`, it takes the one whose relays are in the fewest such sets, whatever it costs.
    """
    if not failed:
        return cheapest_route(network, start, end, usable)
    relays = [mask(route) for route in failed]
    tried = mask(relay for route in failed for relay in route)
    sets = {*faulty_sets, *(1 << at for at in range(network.n))}
    suspects = [members for members in sets if all(members & used for used in relays)]
    risks = [sum(members >> at & 1 for members in suspects) if wary else 0 for at in range(network.n)]
    routes = (
        cheapest_route(network, start, end, usable & ~members, risks)
        for members in sorted({members & tried for members in suspects})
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
