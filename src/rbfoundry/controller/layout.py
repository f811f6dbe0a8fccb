"""As much of a network as a certificate states: which members have links, and which fail together."""

from collections.abc import Sequence
from itertools import combinations

import msgspec

from rbfoundry.core.adversary import parse_adversary
from rbfoundry.core.errors import InputError
from rbfoundry.core.network import MAX_NETWORK_NODES, TO_ONESELF, Link, Network


class Layout(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A set of members is a bit mask over the roster."""

    sites: dict[str, int]
    domains: dict[str, tuple[int, ...]]  # only those of the file that the fault models name
    links: tuple[Link | None, ...]  # for each pair of members, in the order of `itertools.combinations`

    @classmethod
    def of(cls, network: Network, faults: Sequence[str], names: Sequence[str]) -> "Layout":
        """Raises InputError unless the network's nodes are just the members in `names`."""
        check_nodes(network, names)
        network = network.ranked(names)
        named = {term.domain for model in parse_adversary(network, faults).models for term in model.terms}
        return cls(
            dict(sorted(network.sites.items())),
            {name: tuple(sorted({*network.domains[name]})) for name in sorted(named - {"", "site", "node"})},
            tuple(network.links[one][other] for one, other in combinations(range(network.n), 2)),
        )

    def check(self, n: int) -> None:
        sets = [*self.sites.values(), *(unit for units in self.domains.values() for unit in units)]
        fits = len(self.links) == n * (n - 1) // 2 and all(0 < members < 1 << n for members in sets)
        if not (fits and 2 <= n <= MAX_NETWORK_NODES and all(min(link) > 0 for link in self.links if link)):
            raise InputError(f"expected the sites, domains and links of {n} members")

    def network(self, names: tuple[str, ...]) -> Network:
        everyone = range(len(names))
        links: list[list[Link | None]] = [[TO_ONESELF for _ in everyone] for _ in everyone]
        for (one, other), link in zip(combinations(everyone, 2), self.links, strict=True):
            links[one][other] = links[other][one] = link
        built_in = {"site": tuple(self.sites.values()), "node": tuple(1 << at for at in everyone)}
        return Network(names, self.sites, tuple(map(tuple, links)), self.domains | built_in)


def check_nodes(network: Network, names: Sequence[str]) -> None:
    causes = []
    if unknown := [name for name in names if name not in network.nodes]:
        causes.append(f"lacks {', '.join(unknown)}")
    if extra := [name for name in network.nodes if name not in names]:
        causes.append(f"has {', '.join(extra)}, which the group does not")
    if causes:
        raise InputError(f"the network {', and '.join(causes)}: expected its nodes to be the group's members")
