"""The placements of fault models, listed straight from their definition. Shares no code with the product."""

import tomllib
from itertools import combinations, product


def literal_placements(text, faults, ranks):
    """A set of (liars, crashers, uniform), with each of the first two a frozen set of ranks."""
    file = tomllib.loads(text)
    named = {name: {rank} for rank, name in enumerate(ranks)}
    named |= {site: {ranks.index(node) for node in nodes} for site, nodes in file["sites"].items()}
    listed = {"node": [[name] for name in ranks], "site": [[site] for site in file["sites"]]}
    domains = {
        domain: [frozenset().union(*map(named.get, unit)) for unit in units]
        for domain, units in (listed | file.get("domains", {})).items()
    }
    found = set()
    for fault in faults:
        terms = [term.replace("@", ":").split(":") for term in fault.split(",") if term != "uniform"]
        choices = [_choices(kind, int(count), domains[(*rest, "node")[0]]) for kind, count, *rest in terms]
        for chosen in product(*choices):
            liars = frozenset().union(
                *(nodes for nodes, term in zip(chosen, terms, strict=True) if term[0] == "byzantine")
            )
            crashers = frozenset().union(*chosen) - liars
            found.add((liars, crashers, bool(crashers) and fault.endswith(",uniform")))
    return found


def _choices(kind, count, units):
    if kind == "outage":
        return _unions({*units, *(frozenset([node]) for unit in units for node in unit)}, count)
    return {frozenset(some) for nodes in _unions(units, count) for some in _up_to(nodes, len(nodes))}


def _unions(sets, count):
    return {frozenset().union(*some) for some in _up_to(sets, count)}


def _up_to(items, count):
    return (some for size in range(min(count, len(items)) + 1) for some in combinations(items, size))
