"""Routes between two members that no one network joins, as a removed member and a new one. Does no I/O.

A removed member must hear from a lasting set of the new epoch before its own can close. While that lasts, the
links of any open epoch may be in place, and any relay may be dead. Such a route is needed only briefly, so it
is drawn at random on each attempt, whatever its price. No relay can then keep the two apart for good.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from itertools import permutations
from random import Random

from rbfoundry.controller.certificates.certificate import Certificate

Neighbours = Mapping[str, set[str]]


def neighbours_in(certificates: Iterable[Certificate]) -> Neighbours:
    """The links of all these epochs, by name, since a new key has the links of its name."""
    neighbours = defaultdict[str, set[str]](set)
    for certificate in certificates:
        for (here, name), (there, other) in permutations(enumerate(certificate.names), 2):
            if certificate.layout is None or certificate.network.links[here][there] is not None:
                neighbours[name].add(other)
    return neighbours


def draw_detour(
    neighbours: Neighbours, start: str, end: str, relays: set[str], random: Random
) -> tuple[str, ...] | None:
    """Some of `relays` that lead from one member to the other, or None if none do."""
    ways: list[tuple[str, ...]] = [(start,)]
    seen = {start}
    while ways:
        *before, last = way = ways.pop(random.randrange(len(ways)))
        if last == end:
            return tuple(before[1:])
        if last == start or last not in seen:
            seen.add(last)
            ways += [(*way, name) for name in sorted(neighbours[last] & {*relays, end} - seen)]
    return None
