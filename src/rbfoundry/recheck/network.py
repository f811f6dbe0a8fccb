"""The re-checker's own reading of a network file and of the fault models that speak of it.

Everything is given over a plan's ranks. The product's reader explains mistakes; this one only refuses them.
"""

import re
import tomllib
from collections.abc import Callable, Sequence
from functools import lru_cache, reduce
from itertools import combinations, pairwise, product
from operator import or_
from typing import Any, NamedTuple

from rbfoundry.recheck.reader import Listed, Placement, Rule, UnreadableError, pair, paired_with, ranks, read

MOST_BYTES = 65_536
MOST_NODES = 16
MOST_PLACEMENTS = 50_000
HIGHEST_FIGURE = 10_000
MOST_CIRCUITS = 100

_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}")
_TERM = re.compile(r"((?i:byzantine|crash|outage))\s*:\s*([0-9]{1,9})(?:\s*@\s*(\S+))?")
_CUT = re.compile(r"(?i:cut)\s*:\s*([0-9]{1,9})")


class Link(NamedTuple):
    price: int
    delay: int


class Unit(NamedTuple):
    """Nodes that fail together, and the pairs whose routes pass through a site that the unit names."""

    nodes: int
    routes: int = 0


class Span(NamedTuple):
    """These pairs are cut once all the circuits are."""

    circuits: int
    pairs: int


class _Entry(NamedTuple):
    """One entry of `links`. `way` has the sites from one end to the other. Only a span has `circuits`."""

    ends: frozenset[str]
    pairs: int
    link: Link | None
    way: tuple[str, ...] = ()
    circuits: int = 0


class Network(NamedTuple):
    """`links` has both directions of each link, and each node's link to itself."""

    n: int
    links: dict[tuple[int, int], Link]
    domains: dict[str, list[Unit]]
    spans: list[Span]


class Plan(NamedTuple):
    network: Network
    faults: Listed
    rules: tuple[Rule, ...]


def _require(condition: object, expected: str) -> None:
    if not condition:
        raise UnreadableError(f"expected {expected}")


def _of_type(value: Any, kind: type) -> Any:
    _require(type(value) is kind, f"a {kind.__name__} in the network file")
    return value


def _link(entry: dict[str, Any]) -> Link:
    _require(entry.keys() == {"price", "delay"}, "a price and a delay for each link")
    link = Link(_of_type(entry["price"], int), _of_type(entry["delay"], int))
    _require(min(link) >= 1 and max(link) <= HIGHEST_FIGURE, f"prices and delays of 1 to {HIGHEST_FIGURE}")
    return link


def _named_sets(sites: dict[str, Any], order: Sequence[str]) -> dict[str, int]:
    """The ranks that the name of each node and site stands for."""
    nodes = [_of_type(node, str) for site in sites.values() for node in _of_type(site, list)]
    names = [*nodes, *sites]
    _require(all(map(_NAME.fullmatch, names)) and len(set(names)) == len(names), "distinct, plain names")
    _require(2 <= len(nodes) <= MOST_NODES, f"2 to {MOST_NODES} nodes")
    _require(sorted(order) == sorted(nodes), "each node once among the ranks")
    sets = {node: 1 << rank for rank, node in enumerate(order)}
    return sets | {site: sum(sets[node] for node in members) for site, members in sites.items()}


def _entry(listed: Any, sets: dict[str, int], site_of: dict[str, str]) -> _Entry:
    fields = dict(_of_type(listed, dict))
    ends = [_of_type(end, str) for end in _of_type(fields.pop("between", None), list)]
    _require(len(ends) == 2 and sets.keys() >= set(ends), "two nodes or sites as a link's ends")
    pairs = 0
    for node, other in product(ranks(sets[ends[0]]), ranks(sets[ends[1]])):
        pairs |= pair(node, other) if node != other else 0
    _require(pairs or site_of[ends[0]] != site_of[ends[1]], "links between different nodes")
    if _of_type(fields.pop("absent", False), bool):
        _require(not fields, "nothing more of an absent link")
        return _Entry(frozenset(ends), pairs, None)
    via = [_of_type(site, str) for site in _of_type(fields.pop("via", []), list)]
    way = [site_of[ends[0]], *via, site_of[ends[1]]]
    _require(all(site_of.get(site) == site and way.count(site) == 1 for site in via), "other sites as `via`")
    _require(pairs or not via, "nodes at both ends of a route")
    is_span = not via and way[0] != way[1]
    circuits = _of_type(fields.pop("circuits", 1), int) if is_span else 0
    _require(not is_span or 1 <= circuits <= MOST_CIRCUITS, f"1 to {MOST_CIRCUITS} circuits")
    return _Entry(frozenset(ends), pairs, _link(fields), tuple(way), circuits)


def _in_force(entries: list[_Entry]) -> list[_Entry]:
    """The links that are left, each with the pairs that no later entry names.

    An entry with an end that has no nodes names no pair, and stands until a later one has the same ends.
    """
    left: list[_Entry] = []
    named, later_ends = 0, set()
    for entry in reversed(entries):
        if entry.link and (entry.pairs & ~named if entry.pairs else entry.ends not in later_ends):
            left.append(entry._replace(pairs=entry.pairs & ~named))
        named |= entry.pairs
        later_ends.add(entry.ends)
    return left


def _spans(entries: list[_Entry]) -> list[Span]:
    """A route depends on every span between each two sites that follow each other on its way."""
    spans = [entry for entry in entries if entry.circuits]
    routed: dict[frozenset[str], int] = {frozenset(span.way): 0 for span in spans}
    for route in (entry for entry in entries if len(entry.way) > 2):
        for hop in map(frozenset, pairwise(route.way)):
            _require(hop in routed, "a span for each hop of a route")
            routed[hop] |= route.pairs
    return [Span(span.circuits, span.pairs | routed[frozenset(span.way)]) for span in spans]


def read_network(text: str, order: Sequence[str]) -> Network:
    """The network of a TOML file, in which the node `order[i]` has rank i."""
    _require(len(text.encode(errors="replace")) <= MOST_BYTES, f"a network of at most {MOST_BYTES} bytes")
    try:
        file = tomllib.loads(text.removeprefix("\ufeff"))
    except (ValueError, RecursionError) as error:
        raise UnreadableError("expected a network in TOML") from error
    _require({"lan", "sites"} <= file.keys() <= {"lan", "sites", "links", "domains"}, "`lan` and `sites`")
    sites, n = _of_type(file["sites"], dict), len(order)
    sets = _named_sets(sites, order)
    site_of = {name: site for site, nodes in sites.items() for name in (site, *nodes)}
    lan = _link(_of_type(file["lan"], dict))._asdict()
    within = [{"between": [site, site], **lan} for site, nodes in sites.items() if len(nodes) > 1]
    listed = [_entry(each, sets, site_of) for each in (*within, *_of_type(file.get("links", []), list))]
    passed = {site for entry in listed for site in entry.way[1:-1]}
    _require(all(sites[site] or site in passed for site in sites), "nodes at each site that no route passes")

    entries = _in_force(listed)
    links = {(node, node): Link(0, 0) for node in range(n)}
    for entry, node in product(entries, range(n)):
        links |= {(node, other): entry.link for other in ranks(paired_with(entry.pairs, node)) if entry.link}

    def unit_of(names: list[Any]) -> Unit:
        _require(all(_of_type(name, str) in sets for name in names), "nodes or sites in a unit")
        routes = (entry.pairs for entry in entries if not set(names).isdisjoint(entry.way[1:-1]))
        return Unit(reduce(or_, (sets[name] for name in names), 0), sum(routes))

    domains = {"node": [unit_of([node]) for node in order], "site": [unit_of([site]) for site in sites]}
    for domain, units in _of_type(file.get("domains", {}), dict).items():
        _require(_NAME.fullmatch(domain) and domain not in domains, "a new, plain name for a domain")
        domains[domain] = [unit_of(_of_type(unit, list)) for unit in _of_type(units, list)]
    return Network(n, links, domains, _spans(entries))


Chosen = dict[tuple[int, int, int], int]
"""Choices of faults. A key has the liars, all the faulty nodes, and the cut pairs of correct nodes.

A cut pair with a faulty end changes no run, so it makes no new choice. The value is one whole cut for that
key, which tells fewer nodes apart.
"""


def _require_few(count: int) -> None:
    _require(count <= MOST_PLACEMENTS, f"at most {MOST_PLACEMENTS} placements")


@lru_cache(maxsize=4096)
def _among_correct(faulty: int) -> int:
    """All the pairs that have no faulty end."""
    return sum(pair(*ends) for ends in combinations(ranks((1 << MOST_NODES) - 1 & ~faulty), 2))


def _with(chosen: Chosen, lying: int, failing: int, pairs: int = 0) -> Chosen:
    """Each choice with these faults added."""
    return {
        (liars | lying, faulty | failing, cut and cut & _among_correct(faulty | failing)): cut
        for (liars, faulty, _), before in chosen.items()
        for cut in [before | pairs]
    }


def _one_more(chosen: Chosen, kind: str, unit: Unit) -> Chosen:
    """What these choices become when a term of this kind strikes the unit."""
    lying = unit.nodes if kind == "byzantine" else 0
    struck = _with(chosen, lying, unit.nodes) | _with(chosen, lying, unit.nodes, unit.routes)
    for rank in ranks(unit.nodes):
        more = _with(chosen, lying & 1 << rank, 1 << rank)
        struck |= more
        if kind != "outage":  # which strikes only one node, or else all
            chosen = chosen | more
        _require_few(len(struck))
    return struck


def _term(chosen: Chosen, kind: str, count: int, units: list[Unit], tick: Callable[[], object]) -> Chosen:
    """Every way to add the term's faults to one of these choices. The term may also strike nothing."""
    newest = chosen
    while count and newest:
        before = chosen
        for unit in set(units):
            tick()
            chosen = _one_more(newest, kind, unit) | chosen
            _require_few(len(chosen))
        newest, count = {key: cut for key, cut in chosen.items() if key not in before}, count - 1
    return chosen


def _cut_circuits(spans: list[Span], most: int, tick: Callable[[], object]) -> Chosen:
    """Every way to cut up to so many circuits."""
    fewest = {0: 0}  # by cut, the circuits that it takes
    for circuits, pairs in spans:
        tick()
        for cut, spent in list(fewest.items()):
            if spent + circuits < fewest.get(cut | pairs, most + 1):
                fewest[cut | pairs] = spent + circuits
        _require_few(len(fewest))
    return {(0, 0, cut): cut for cut in fewest}


def read_faults(network: Network, models: Sequence[str], tick: Callable[[], object] = tuple) -> Listed:
    """All the placements of all the models. `tick` is called often, and may raise to stop the work."""
    everyone, covered = (1 << network.n) - 1, 0
    listed: dict[Placement, int] = {}
    for model in models:
        parts = [part.strip() for part in model.split(",")]
        terms = [part for part in parts if part.lower() != "uniform"]
        _require(terms, "a term in each fault model")
        cutting = {term: int(match[1]) for term in terms if (match := _CUT.fullmatch(term))}
        chosen = _cut_circuits(network.spans, sum(cutting.get(term, 0) for term in terms), tick)
        for term in (term for term in terms if term not in cutting):
            if not (match := _TERM.fullmatch(term)) or (match[3] or "node") not in network.domains:
                raise UnreadableError("expected a fault model over the network's domains")
            units = network.domains[match[3] or "node"]
            chosen = _term(chosen, match[1].lower(), int(match[2]), units, tick)
            for unit in units:
                covered |= unit.nodes
        listed |= {
            Placement.of(liars, faulty, terms != parts, among_correct): cut
            for (liars, faulty, among_correct), cut in chosen.items()
        }
        _require_few(len(listed))
    _require(covered == everyone, "every node in a unit of some term")
    _require(all(each.faulty != everyone for each in listed), "a correct node in every placement")
    return Listed.of([each._replace(cut=cut) if each.cut else each for each, cut in listed.items()])


def read_plan(
    text: str, network: str, models: Sequence[str], order: Sequence[str], tick: Callable[[], object] = tuple
) -> Plan:
    """A protocol on the network whose nodes have the ranks in `order`. Each of its sends must have a link."""
    parsed = read_network(network, order)
    faults = read_faults(parsed, models, tick)
    rules = read(text, parsed.n, faults)
    for rule in rules:
        for sender in ranks(rule.at if rule.targets else 0):
            _require(all((sender, to) in parsed.links for to in ranks(rule.targets[sender])), "a link")
    return Plan(parsed, faults, rules)
