"""Links and placements, listed straight from their definitions. Shares no code with the product."""

import tomllib
from itertools import combinations, pairwise, product


def literal_placements(text, faults, ranks):
    """A set of (liars, crashers, uniform, cut). Nodes and pairs come in frozen sets, as a pair does."""
    file = tomllib.loads(text)
    named = _named(file, ranks)
    listed = {"node": [[name] for name in ranks], "site": [[site] for site in file["sites"]]}
    domains = {
        domain: [
            (frozenset().union(*map(named.get, unit)), frozenset(file["sites"].keys() & unit))
            for unit in units
        ]
        for domain, units in (listed | file.get("domains", {})).items()
    }
    needs, circuits = _dependencies(file, ranks)
    found = set()
    for fault in faults:
        terms = [term.replace("@", ":").split(":") for term in fault.split(",") if term != "uniform"]
        most_cut = sum(int(count) for kind, count, *_ in terms if kind == "cut")
        terms = [(kind, int(count), (*rest, "node")[0]) for kind, count, *rest in terms if kind != "cut"]
        choices = [_choices(kind, count, domains[name]) for kind, count, name in terms]
        for broken, *chosen in product(_up_to(circuits, most_cut), *choices):
            liars = frozenset().union(
                *(nodes for (nodes, _), term in zip(chosen, terms, strict=True) if term[0] == "byzantine")
            )
            faulty = frozenset().union(*(nodes for nodes, _ in chosen))
            whole = {span for span, circuit in circuits if (span, circuit) not in broken}
            down = ({span for span, _ in circuits} - whole).union(*(lost for _, lost in chosen))
            cut = frozenset(pair for pair, needed in needs.items() if needed & down and not pair & faulty)
            found.add((liars, faulty - liars, faulty != liars and fault.endswith(",uniform"), cut))
    return found


def literal_links(file, ranks):
    """By pair of ranks, the number and the entry that has the last word on it. `lan` has no number."""
    named, links = _named(file, ranks), {}
    within = [(None, {"between": [site, site], **file["lan"]}) for site in file["sites"]]
    for number, entry in [*within, *enumerate(file.get("links", []))]:
        for node, other in product(*map(named.get, entry["between"])):
            if node != other:
                links[frozenset([node, other])] = number, entry
    return links


def _named(file, ranks):
    named = {name: frozenset([rank]) for rank, name in enumerate(ranks)}
    return named | {site: frozenset(map(ranks.index, nodes)) for site, nodes in file["sites"].items()}


def _dependencies(file, ranks):
    """By pair, the spans and sites that it needs; and every circuit. A span is its entry's number."""
    site_of = {name: site for site, nodes in file["sites"].items() for name in (site, *nodes)}
    links, entries = literal_links(file, ranks), file.get("links", [])
    spans = {}
    for number, entry in enumerate(entries):
        ends = {site_of[end] for end in entry["between"]}
        if all(file["sites"][site] for site in ends):
            stands = any(number == last for last, _ in links.values())
        else:
            stands = all(set(later["between"]) != set(entry["between"]) for later in entries[number + 1 :])
        if stands and len(ends) == 2 and not entry.get("via") and not entry.get("absent"):
            spans[number] = ends
    needs = {}
    for pair, (number, entry) in links.items():
        needs[pair] = {number} & spans.keys()
        if via := entry.get("via"):
            first, last = map(site_of.get, entry["between"])
            hops = [set(hop) for hop in pairwise([first, *via, last])]
            needs[pair] = {*via, *(span for span, ends in spans.items() if ends in hops)}
    return needs, [(span, circuit) for span in spans for circuit in range(entries[span].get("circuits", 1))]


def _choices(kind, count, whole_units):
    """Pairs of the nodes that a term strikes, and the sites that are lost with their routers.

    A whole unit is such a pair too: its nodes, and the sites that it names.
    """
    units = [nodes for nodes, _ in whole_units]
    if kind == "outage":
        parts = {*units, *(frozenset([node]) for unit in units for node in unit)}
    else:
        parts = {frozenset(some) for unit in units for some in _up_to(unit, len(unit))}
    strikes = [(nodes, frozenset()) for nodes in parts] + whole_units
    return {
        (frozenset().union(*(nodes for nodes, _ in some)), frozenset().union(*(lost for _, lost in some)))
        for some in _up_to(strikes, count)
    }


def _up_to(items, count):
    return (some for size in range(min(count, len(items)) + 1) for some in combinations(items, size))
