"""Fault models on a network as they are written, and their terms. Lists no placements.

A set of nodes is a bit mask over ranks. A term holds all that it needs of the network, but no name or price.
"""

import re
from collections.abc import Sequence
from dataclasses import dataclass
from enum import StrEnum
from functools import reduce
from operator import or_
from typing import Any, NamedTuple

from rbfoundry.core.errors import InputError
from rbfoundry.core.network import Network
from rbfoundry.core.pairs import Pair, listed

FORMS = (
    "terms such as byzantine:1, crash:1@site, outage:1@site or cut:1, joined by commas, "
    "and then perhaps ,uniform"
)
_TERM = re.compile(r"((?ai:byzantine|crash|outage|cut))\s*:\s*([0-9]{1,6})(?:\s*@\s*([A-Za-z0-9_.-]+))?")

Dependents = tuple[tuple[int, tuple[Pair, ...]], ...]
"""For each of some spans or units: a number that describes it, and the pairs of nodes that depend on it."""


class Kind(StrEnum):
    BYZANTINE = "byzantine"
    CRASH = "crash"
    OUTAGE = "outage"
    CUT = "cut"


class NodeTerm(NamedTuple):
    """Faults in up to `most` of `units`. `domain` is their name as it was written, which may be nothing."""

    kind: Kind
    most: int
    domain: str
    units: tuple[int, ...]

    @property
    def fault(self) -> str:
        return f"{self.kind}:{self.most}" + (f"@{self.domain}" if self.domain else "")

    @property
    def nodes(self) -> int:
        """Those that are in a unit."""
        return reduce(or_, self.units, 0)

    @property
    def on_nodes(self) -> "NodeTerm":
        return self

    @property
    def spans(self) -> Dependents:
        return ()

    @property
    def transits(self) -> Dependents:
        return ()


@dataclass(frozen=True, slots=True)
class CuttingTerm:
    """A term that also cuts links. It is a type of its own since bundles sign each `NodeTerm`'s bytes.

    A `cut` term has `spans`, each with its number of circuits. Any other has `transits`: each unit that
    names a site on some route, with the set of its nodes, which may be empty.
    """

    kind: Kind
    most: int
    domain: str
    units: tuple[int, ...]
    spans: Dependents
    transits: Dependents

    @property
    def on_nodes(self) -> NodeTerm:
        """What it does to nodes alone."""
        return NodeTerm(self.kind, self.most, self.domain, self.units)

    @property
    def fault(self) -> str:
        return self.on_nodes.fault

    @property
    def nodes(self) -> int:
        return self.on_nodes.nodes


Term = NodeTerm | CuttingTerm


class FaultModel(NamedTuple):
    terms: tuple[Term, ...]
    uniform: bool

    @property
    def fault(self) -> str:
        """The model as `parse_models` reads it."""
        return ",".join([term.fault for term in self.terms] + ["uniform"] * self.uniform)


def parse_models(network: Network, faults: Sequence[str]) -> tuple[FaultModel, ...]:
    """Over the network's ranks. It checks only how they are written."""
    return tuple(dict.fromkeys(_model(network, fault) for fault in faults))


def term_to_json(term: Term) -> list[Any]:
    def rows(dependents: Dependents) -> list[Any]:
        return [[number, [list(pair) for pair in pairs]] for number, pairs in dependents]

    plain = [term.kind.value, term.most, term.domain, list(term.units)]
    if isinstance(term, NodeTerm):
        return plain
    return [*plain, {"spans": rows(term.spans), "transits": rows(term.transits)}]


def term_from_json(data: Any) -> Term:
    """Raises ValueError, KeyError or TypeError on anything that `term_to_json` could not have written."""

    def dependents(rows: Any) -> Dependents:
        return tuple((number, tuple((one, other) for one, other in pairs)) for number, pairs in rows)

    kind, most, domain, units, *rest = data
    term: Term = NodeTerm(Kind(kind), most, domain, tuple(units))
    if rest:
        [links] = rest
        term = CuttingTerm(*term.on_nodes, dependents(links["spans"]), dependents(links["transits"]))
    numbers = [most, *term.units]
    for number, pairs in (*term.spans, *term.transits):
        numbers += [number, *(rank for pair in pairs for rank in pair)]
    if {*map(type, numbers)} != {int} or type(domain) is not str:
        raise TypeError("expected terms of a kind, a count, a domain and units")
    return term


def _model(network: Network, fault: str) -> FaultModel:
    parts = [part.strip() for part in fault.split(",")]
    uniform = len(parts) > 1 and parts[-1].lower() == "uniform"
    terms = (
        _term(network, part, f"the fault model {fault[:80]!r} has the term {part[:80]!r}")
        for part in parts[: len(parts) - uniform]
    )
    return FaultModel(tuple(terms), uniform)


def _term(network: Network, text: str, place: str) -> Term:
    if not (match := _TERM.fullmatch(text)):
        raise InputError(f"{place}: expected {FORMS}")
    kind, most, domain = Kind(match[1].lower()), int(match[2]), match[3] or ""
    if kind is Kind.CUT:
        if domain:
            raise InputError(
                f"{place}: `cut` counts circuits between sites and has no domain, so remove the @"
            )
        if network.doubt_about_spans:
            raise InputError(f"{place}, but in the network file, {network.doubt_about_spans}")
        spans = tuple(sorted((span.circuits, listed(span.pairs)) for span in network.spans if span.pairs))
        return CuttingTerm(kind, most, "", (), spans, ())
    if (units := network.domains.get(domain or "node")) is None:
        known = ", ".join(list(network.domains)[:20])
        raise InputError(f"{place}, but the network has no such domain: expected one of {known}")
    if routed := network.routed_units(domain):
        transits = ((nodes, listed(pairs)) for nodes, pairs in routed)
        return CuttingTerm(kind, most, domain, units, (), tuple(sorted(transits)))
    return NodeTerm(kind, most, domain, units)
