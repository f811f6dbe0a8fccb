"""The least that a plan can cost on a network, by the theorems of docs/bounds.md."""

import heapq
import math
from bisect import bisect_left
from collections.abc import Callable
from functools import lru_cache
from typing import TYPE_CHECKING, NamedTuple

from rbfoundry.core.adversary import Adversary, Kind
from rbfoundry.core.families import Family, cheapest
from rbfoundry.core.model import Model
from rbfoundry.core.network import Network
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import ORIGIN, ranks
from rbfoundry.language.obstacles import Cover, Cut, Divide, Split, obstacles
from rbfoundry.language.paths import Severed, Slowest, paths
from rbfoundry.language.theorems import Bound, strongest_bound

if TYPE_CHECKING:
    from rbfoundry.language.delays import Haste

_LONGEST_DELAY = 1 << 20  # longer than any two paths

Obstacle = Cover | Cut | Divide | Split | Severed | Bound
"""A `Bound` is that of a theorem for thresholds, and has no `messages`."""


class Floors(NamedTuple):
    """`dearest` is the set of nodes that accounts for most of `price`, and `its_price` is how much."""

    price: int
    messages: int
    slowest: Slowest
    dearest: int
    its_price: int


def lowest_price(problem: Problem, max_delay: int | None = None, max_sends: int | None = None) -> int | None:
    """Of a plan from the problem's origin within these limits, or None if a theorem allows none."""
    if obstacle_to(problem.adversary, problem.network, problem.signed):
        return None
    least = floors(problem)
    too_slow = max_delay is not None and obstacle_within(problem, max_delay)
    too_busy = max_sends is not None and max_sends * problem.n < least.messages
    return None if too_slow or too_busy else least.price


def obstacle_to(adversary: Adversary, network: Network, signed: bool = False) -> Obstacle | None:
    """Why there is no plan at any price, if a theorem says so."""
    known = obstacles(adversary, signed)
    groups = [1 << rank for rank in range(1, network.n)] + _sites(network)
    neighbours = [network.neighbours(rank) for rank in range(network.n)]
    found: Obstacle | None = known.cover
    if adversary.cuts_links:
        found = (
            found or paths(adversary).unconnected(neighbours) or paths(adversary).deceived(neighbours, signed)
        )
    found = found or known.cut(neighbours, groups) or known.split(neighbours)
    threshold = _threshold_bound(adversary, signed)
    found = found or (threshold if threshold and threshold.messages is None else known.divide)
    found = found or paths(adversary).unconnected(neighbours)
    return found or known.enclosed(neighbours, known.enclosures(neighbours))


@lru_cache(maxsize=8192)
def obstacle_within(problem: Problem, limit: int) -> "Slowest | Haste | Bound | None":
    """Why no plan has so short a delay, if a theorem says so. Only for a problem that has no obstacle."""
    from rbfoundry.language.delays import delays  # A request with no limit is spared loading numpy.

    if limit < (slowest := floors(problem).slowest).delay:
        return slowest
    if not any(one.liars or one.uniform for one in problem.adversary.placements):
        return None
    if limit < 3 * min(link.delay for row in problem.network.links for link in row if link and link.delay):
        threshold = _threshold_bound(problem.adversary, problem.signed, max_steps=2)
        if threshold and threshold.messages is None:
            return threshold
    return delays(problem).haste(limit)


def least_delay(problem: Problem, at_least: int = 0) -> int:
    """The lowest limit that no theorem rules out. Only for a problem that has no obstacle."""
    low = high = max(at_least, floors(problem).slowest.delay)
    while obstacle_within(problem, high) and high < _LONGEST_DELAY:
        low, high = high + 1, 2 * high
    return low + bisect_left(range(low, high), True, key=lambda limit: not obstacle_within(problem, limit))


@lru_cache(maxsize=8192)
def floors(problem: Problem) -> Floors:
    """Only for a problem that has no obstacle."""
    network, known = problem.network, obstacles(problem.adversary, problem.signed)
    lowest = min(link.price for row in network.links for link in row if link and link.price)

    def link_price(writers: int, readers: int) -> float:
        links = [network.links[one][other] for one in ranks(writers) for other in ranks(readers)]
        return min([link.price for link in links if link], default=math.inf)

    def least(allowed: Family, price_of: Callable[[int], float]) -> int:
        return _least(allowed, tuple([price_of(1 << rank) for rank in range(network.n)]))

    def cover(group: int, less: int = 0) -> int:
        return least(known.enough_writers(group), lambda writer: link_price(writer, group) - less)

    def fewest_writers(node: int) -> int:
        return least(
            known.enough_writers(node), lambda writer: 1 if link_price(writer, node) < math.inf else math.inf
        )

    def excess(site: int) -> int:
        """What the messages into it cost beyond the lowest price, by their senders or their receivers."""
        outside = known.everyone & ~site
        return max(
            cover(site, lowest),
            least(known.enough_entries(site), lambda entry: link_price(outside, entry) - lowest),
        )

    nodes = [1 << rank for rank in range(1, network.n)]
    threshold = _threshold_bound(problem.adversary, problem.signed)
    messages = max(sum(map(fewest_writers, nodes)), (threshold and threshold.messages) or 0)
    by_node = {node: cover(node) for node in nodes}
    by_site = {site: excess(site) for site in _sites(network)}
    price, shares = max(
        (sum(by_node.values()), by_node),
        (messages * lowest + sum(by_site.values()), by_site if any(by_site.values()) else by_node),
        key=lambda bound: bound[0],
    )
    dearest = max(shares, key=shares.__getitem__)
    slowest = paths(problem.adversary).slowest(network)
    return Floors(max(price, _tree_price(network)), messages, slowest, dearest, shares[dearest])


@lru_cache(maxsize=256)
def _least(allowed: Family, prices: tuple[float, ...]) -> int:
    return int(cheapest(allowed, prices)[0])


def _sites(network: Network) -> list[int]:
    return [site & ~ORIGIN for site in network.sites.values() if site != ORIGIN]


def _threshold_bound(adversary: Adversary, signed: bool, max_steps: int | None = None) -> Bound | None:
    """Where nodes fail singly, the theorems for thresholds hold as they stand, whatever is cut besides."""
    singles = {1 << rank for rank in range(adversary.n)}
    models = []
    for every, uniform in adversary.models:
        terms = [term for term in every if term.kind is not Kind.CUT]
        if any(set(term.units) != singles for term in terms):
            return None
        liars = sum(term.most for term in terms if term.kind is Kind.BYZANTINE)
        models.append(Model(adversary.n, liars, sum(term.most for term in terms) - liars, uniform))
    return strongest_bound(models, max_steps, signed)


def _tree_price(network: Network) -> int:
    """By Prim's method."""
    joined, total, edges = 0, 0, [(0, 0)]
    while edges:
        price, rank = heapq.heappop(edges)
        if not joined >> rank & 1:
            joined, total = joined | 1 << rank, total + price
            for other, link in enumerate(network.links[rank]):
                if link:
                    heapq.heappush(edges, (link.price, other))
    return total
