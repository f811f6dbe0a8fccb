"""As much of a network as a certificate states: which members have links, and what fails together."""

from collections.abc import Sequence
from itertools import combinations

import msgspec

from rbfoundry.core.adversary import parse_adversary
from rbfoundry.core.errors import InputError
from rbfoundry.core.network import MAX_NETWORK_NODES, TO_ONESELF, Link, Network, Span
from rbfoundry.core.pairs import Pair, listed, pairs_of
from rbfoundry.core.terms import Kind


class Layout(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A set of members is a bit mask over the roster."""

    sites: dict[str, int]
    domains: dict[str, tuple[int, ...]]  # only those of the file that the fault models name
    links: tuple[Link | None, ...]  # for each pair of members, in the order of `itertools.combinations`
    # As in a `Network`. It has spans only if some fault model has a `cut` term.
    spans: tuple[tuple[tuple[str, ...], int, tuple[Pair, ...]], ...] = ()
    transits: dict[str, tuple[Pair, ...]] = {}
    regions: dict[str, tuple[tuple[int, tuple[Pair, ...]], ...]] = {}  # of the `domains`

    @classmethod
    def of(cls, network: Network, faults: Sequence[str], names: Sequence[str]) -> "Layout":
        """Raises InputError unless the network's nodes are just the members in `names`."""
        check_nodes(network, names)
        network = network.ranked(names)
        terms = [term for model in parse_adversary(network, faults).models for term in model.terms]
        named = {term.domain for term in terms}
        spans = network.spans if (cuts := any(term.kind is Kind.CUT for term in terms)) else ()
        if cuts and not spans and len(network.sites) > 1:
            raise InputError("the last epoch does not say which links can be cut: give `keys` --network")
        return cls(
            dict(sorted(network.sites.items())),
            {name: tuple(sorted({*network.domains[name]})) for name in sorted(named - {"", "site", "node"})},
            tuple(network.links[one][other] for one, other in combinations(range(network.n), 2)),
            tuple(sorted((sites, circuits, listed(pairs)) for sites, circuits, pairs in spans)),
            {site: listed(pairs) for site, pairs in sorted(network.transits.items())},
            {
                name: tuple(sorted((members, listed(pairs)) for members, pairs in network.regions[name]))
                for name in sorted(named & network.regions.keys())
            },
        )

    def check(self, n: int) -> None:
        sets = [*self.sites.values(), *(unit for units in self.domains.values() for unit in units)]
        fits = len(self.links) == n * (n - 1) // 2 and all(0 < members < 1 << n for members in sets)
        dependents = [*(pairs for _, _, pairs in self.spans), *self.transits.values()]
        for name, units in self.regions.items():
            dependents += (pairs for _, pairs in units)
            fits &= name in self.domains and all(members in (0, *self.domains[name]) for members, _ in units)
        fits &= all(0 <= one < other < n for pairs in dependents for one, other in pairs)
        fits &= all(len(sites) == 2 and circuits > 0 for sites, circuits, _ in self.spans)
        if not (fits and 2 <= n <= MAX_NETWORK_NODES and all(min(link) > 0 for link in self.links if link)):
            raise InputError(f"expected the sites, domains and links of {n} members")

    def network(self, names: tuple[str, ...]) -> Network:
        everyone = range(len(names))
        links: list[list[Link | None]] = [[TO_ONESELF for _ in everyone] for _ in everyone]
        for (one, other), link in zip(combinations(everyone, 2), self.links, strict=True):
            links[one][other] = links[other][one] = link
        built_in = {"site": tuple(self.sites.values()), "node": tuple(1 << at for at in everyone)}
        spans = tuple(Span(sites, circuits, pairs_of(pairs)) for sites, circuits, pairs in self.spans)
        transits = {site: pairs_of(pairs) for site, pairs in self.transits.items()}
        regions = {
            name: tuple((members, pairs_of(pairs)) for members, pairs in units)
            for name, units in self.regions.items()
        }
        domains = self.domains | built_in
        return Network(names, self.sites, tuple(map(tuple, links)), domains, spans, transits, regions=regions)


def check_nodes(network: Network, names: Sequence[str]) -> None:
    causes = []
    if unknown := [name for name in names if name not in network.nodes]:
        causes.append(f"lacks {', '.join(unknown)}")
    if extra := [name for name in network.nodes if name not in names]:
        causes.append(f"has {', '.join(extra)}, which the group does not")
    if causes:
        raise InputError(f"the network {', and '.join(causes)}: expected its nodes to be the group's members")
