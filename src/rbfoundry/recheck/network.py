"""The re-checker's own reading of a network file and of the fault models that speak of it.

Everything is given over a plan's ranks. The product's reader explains mistakes; this one only refuses them.
"""

import re
import tomllib
from collections.abc import Callable, Sequence
from itertools import product
from typing import Any, NamedTuple

from rbfoundry.recheck.reader import Listed, Placement, Rule, UnreadableError, ranks, read

MOST_BYTES = 65_536
MOST_NODES = 16
MOST_PLACEMENTS = 50_000
HIGHEST_FIGURE = 10_000

_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}")
_TERM = re.compile(r"((?i:byzantine|crash|outage))\s*:\s*([0-9]{1,9})(?:\s*@\s*(\S+))?")


class Link(NamedTuple):
    price: int
    delay: int


class Network(NamedTuple):
    """`links` has both directions of each link, and each node's link to itself. A unit is a set of ranks."""

    n: int
    links: dict[tuple[int, int], Link]
    domains: dict[str, list[int]]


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
    _require(all(sites.values()) and 2 <= len(nodes) <= MOST_NODES, f"2 to {MOST_NODES} nodes, no empty site")
    _require(sorted(order) == sorted(nodes), "each node once among the ranks")
    sets = {node: 1 << rank for rank, node in enumerate(order)}
    return sets | {site: sum(sets[node] for node in members) for site, members in sites.items()}


def read_network(text: str, order: Sequence[str]) -> Network:
    """The network of a TOML file, in which the node `order[i]` has rank i."""
    _require(len(text.encode(errors="replace")) <= MOST_BYTES, f"a network of at most {MOST_BYTES} bytes")
    try:
        file = tomllib.loads(text.removeprefix("\ufeff"))
    except (ValueError, RecursionError) as error:
        raise UnreadableError("expected a network in TOML") from error
    _require({"lan", "sites"} <= file.keys() <= {"lan", "sites", "links", "domains"}, "`lan` and `sites`")
    sites = _of_type(file["sites"], dict)
    sets = _named_sets(sites, order)

    def members(name: Any) -> int:
        _require(_of_type(name, str) in sets, "a node or a site")
        return sets[name]

    links: dict[tuple[int, int], Link | None] = {}

    def join(one: int, other: int, link: Link | None) -> None:
        for a, b in product(ranks(one), ranks(other)):
            links[a, b] = links[b, a] = link

    for site in sites:
        join(sets[site], sets[site], _link(_of_type(file["lan"], dict)))
    for listed in _of_type(file.get("links", []), list):
        entry = dict(_of_type(listed, dict))
        ends = [members(end) for end in _of_type(entry.pop("between", None), list)]
        _require(len(ends) == 2 and (ends[0] | ends[1]).bit_count() > 1, "links between different nodes")
        absent = _of_type(entry.pop("absent", False), bool)
        _require(not (absent and entry), "nothing more of an absent link")
        join(ends[0], ends[1], None if absent else _link(entry))
    for node in order:
        join(sets[node], sets[node], Link(0, 0))

    domains = {"node": [sets[node] for node in order], "site": [sets[site] for site in sites]}
    for domain, units in _of_type(file.get("domains", {}), dict).items():
        _require(_NAME.fullmatch(domain) and domain not in domains, "a new, plain name for a domain")
        domains[domain] = [0] * len(_of_type(units, list))
        for index, unit in enumerate(units):
            for name in _of_type(unit, list):
                domains[domain][index] |= members(name)
    return Network(len(order), {pair: link for pair, link in links.items() if link}, domains)


Chosen = set[tuple[int, int]]
"""Pairs of the liars and all the faulty nodes."""


def _require_few(count: int) -> None:
    _require(count <= MOST_PLACEMENTS, f"at most {MOST_PLACEMENTS} placements")


def _one_more(chosen: Chosen, kind: str, unit: int) -> Chosen:
    """What these choices become when a term of this kind strikes the unit."""
    nodes = [1 << rank for rank in ranks(unit)]
    if kind == "outage":
        return {(liars, faulty | lost) for liars, faulty in chosen for lost in (unit, *nodes)}
    for node in nodes:
        lying = node if kind == "byzantine" else 0
        chosen = chosen | {(liars | lying, faulty | node) for liars, faulty in chosen}
        _require_few(len(chosen))
    return chosen


def _term(chosen: Chosen, kind: str, count: int, units: list[int], tick: Callable[[], object]) -> Chosen:
    """Every way to add the term's faults to one of these choices. The term may also strike nothing."""
    newest, chosen = chosen, set(chosen)
    while count and newest:
        before = set(chosen)
        for unit in set(units):
            tick()
            chosen |= _one_more(newest, kind, unit)
            _require_few(len(chosen))
        newest, count = chosen - before, count - 1
    return chosen


def read_faults(network: Network, models: Sequence[str], tick: Callable[[], object] = tuple) -> Listed:
    """All the placements of all the models. `tick` is called often, and may raise to stop the work."""
    everyone, covered = (1 << network.n) - 1, 0
    listed: set[Placement] = set()
    for model in models:
        parts = [part.strip() for part in model.split(",")]
        terms = [part for part in parts if part.lower() != "uniform"]
        _require(terms, "a term in each fault model")
        chosen: Chosen = {(0, 0)}
        for term in terms:
            if not (match := _TERM.fullmatch(term)) or (match[3] or "node") not in network.domains:
                raise UnreadableError("expected a fault model over the network's domains")
            units = network.domains[match[3] or "node"]
            chosen = _term(chosen, match[1].lower(), int(match[2]), units, tick)
            for unit in units:
                covered |= unit
        listed |= {Placement.of(liars, faulty, terms != parts) for liars, faulty in chosen}
        _require_few(len(listed))
    _require(covered == everyone, "every node in a unit of some term")
    _require(all(one.faulty != everyone for one in listed), "a correct node in every placement")
    return Listed.of(listed)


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
