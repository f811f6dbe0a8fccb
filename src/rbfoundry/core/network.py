"""A group's nodes, sites, links and domains. Knows nothing of files, faults or protocols.

Nodes are numbered by their place in `Network.nodes`, and a set of them is a bit mask.
"""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from rbfoundry.core.errors import InputError
from rbfoundry.core.pairs import ROW_BITS, Pairs, moved
from rbfoundry.core.protocol import mask, ranks

MAX_NETWORK_NODES = ROW_BITS


class Link(NamedTuple):
    """The price of one message, and its delay in milliseconds."""

    price: int
    delay: int


TO_ONESELF = Link(0, 0)


class Span(NamedTuple):
    """A link between two sites that passes through no other. `pairs` are cut once all its circuits are."""

    sites: tuple[str, ...]
    circuits: int
    pairs: Pairs


@dataclass(frozen=True, slots=True)
class Network:
    """`links[i][j]` is None where there is no link. `domains` includes the built-in `site` and `node`.

    `transits` has the pairs that are routed through each site. Only there may a site have no nodes.
    `regions` has, by domain of the file, the units that name such sites, each with those sites' pairs.
    `doubt_about_spans` says why no `cut` term can be used, if the file leaves open how many fibres there are.
    """

    nodes: tuple[str, ...]
    sites: Mapping[str, int]
    links: tuple[tuple[Link | None, ...], ...]
    domains: Mapping[str, tuple[int, ...]]
    spans: tuple[Span, ...] = ()
    transits: Mapping[str, Pairs] = field(default_factory=dict)
    doubt_about_spans: str = ""
    regions: Mapping[str, tuple[tuple[int, Pairs], ...]] = field(default_factory=dict)

    @property
    def n(self) -> int:
        return len(self.nodes)

    def names(self, nodes: int) -> list[str]:
        return [self.nodes[rank] for rank in ranks(nodes)]

    def neighbours(self, rank: int) -> int:
        """The other nodes to which this one has a link."""
        return mask(other for other, link in enumerate(self.links[rank]) if link and other != rank)

    def routed_units(self, domain: str) -> list[tuple[int, Pairs]]:
        """The nodes of each unit that takes routes with it, which may be none, and the routes' pairs."""
        if domain == "site":
            return [(self.sites.get(site, 0), pairs) for site, pairs in self.transits.items()]
        return list(self.regions.get(domain, ()))

    def ranked(self, names: Sequence[str]) -> "Network":
        """The same network, numbered in this order. Raises InputError unless it names each node once."""
        if tuple(names) == self.nodes:
            return self
        if unknown := [name for name in names if name not in self.nodes]:
            raise InputError(f"the ranks name {_shown(unknown)}, which the network does not have")
        if repeated := [name for name in self.nodes if names.count(name) > 1]:
            raise InputError(f"the ranks name {_shown(repeated)} more than once: expected each node once")
        if missing := [name for name in self.nodes if name not in names]:
            raise InputError(f"the ranks leave out {_shown(missing)}: expected every node of the network")
        order = [self.nodes.index(name) for name in names]
        new_ranks = [names.index(name) for name in self.nodes]

        def move(nodes: int) -> int:
            return mask(new for new, old in enumerate(order) if nodes >> old & 1)

        return Network(
            tuple(names),
            {site: move(members) for site, members in self.sites.items()},
            tuple(tuple(self.links[one][other] for other in order) for one in order),
            {domain: tuple(map(move, units)) for domain, units in self.domains.items()},
            tuple(span._replace(pairs=moved(span.pairs, new_ranks)) for span in self.spans),
            {site: moved(pairs, new_ranks) for site, pairs in self.transits.items()},
            self.doubt_about_spans,
            {
                domain: tuple((move(nodes), moved(pairs, new_ranks)) for nodes, pairs in units)
                for domain, units in self.regions.items()
            },
        )


def _shown(names: Iterable[str]) -> str:
    return ", ".join(repr(name[:64]) for name in list(names)[:MAX_NETWORK_NODES])
