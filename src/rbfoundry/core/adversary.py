"""Fault models on a network, and the placements of faulty nodes that they allow. Knows nothing of links.

This is all that a proof on a network depends on. A set of nodes is a bit mask over ranks.
"""

import re
from collections.abc import Sequence
from enum import StrEnum
from functools import lru_cache
from itertools import accumulate
from typing import Any, NamedTuple

from rbfoundry.core.errors import InputError
from rbfoundry.core.families import ONLY_EMPTY, Family, largest, sets_of, with_all, with_any
from rbfoundry.core.model import Model
from rbfoundry.core.network import MAX_NETWORK_NODES, Network
from rbfoundry.core.protocol import ranks

MAX_PLACEMENTS = 50_000
MAX_LISTING_STEPS = 100_000

_TERM = re.compile(r"((?ai:byzantine|crash|outage))\s*:\s*([0-9]{1,6})(?:\s*@\s*([A-Za-z0-9_.-]+))?")
_FORMS = (
    "terms such as byzantine:1, crash:1@site or outage:1@site, joined by commas, and then perhaps ,uniform"
)


class Placement(NamedTuple):
    """Only a placement with a crasher can be `uniform`."""

    liars: int
    crashers: int
    uniform: bool = False

    @property
    def faulty(self) -> int:
        return self.liars | self.crashers


class Kind(StrEnum):
    BYZANTINE = "byzantine"
    CRASH = "crash"
    OUTAGE = "outage"


class Term(NamedTuple):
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
        nodes = 0
        for unit in self.units:
            nodes |= unit
        return nodes


class FaultModel(NamedTuple):
    terms: tuple[Term, ...]
    uniform: bool

    @property
    def fault(self) -> str:
        """The model as `parse_adversary` reads it."""
        return ",".join([term.fault for term in self.terms] + ["uniform"] * self.uniform)


class Adversary(NamedTuple):
    """`n` ranked nodes, and fault models whose placements all count.

    It is a tuple so that msgspec can tell it from a `Model` in a field of the type `Faults`. Two spellings of
    the same faults are unequal, but have equal `placements`.
    """

    n: int
    models: tuple[FaultModel, ...]

    @property
    def fault(self) -> str:
        return " or ".join(model.fault for model in self.models)

    @property
    def placements(self) -> tuple[Placement, ...]:
        """In ascending order, so the first has no faulty node. Raises InputError if there are too many."""
        return _listed(self).placements

    @property
    def faulty_sets(self) -> tuple[int, ...]:
        """The placements' sets of faulty nodes that lie within no other."""
        return _listed(self).faulty_sets

    @property
    def liar_sets(self) -> tuple[int, ...]:
        """Their sets of liars that lie within no other."""
        return _listed(self).liar_sets

    @property
    def idle_uniform(self) -> FaultModel | None:
        """A model that asks for `uniform` against liars, if no placement at all is uniform."""
        lying = (one for one in self.models if any(t.kind is Kind.BYZANTINE and t.most for t in one.terms))
        model = next((one for one in lying if one.uniform), None)
        return model if model and not any(one.uniform for one in self.placements) else None

    def placement(self, liars: int, crashers: int) -> Placement | None:
        """The one with exactly these nodes. If it is there with both flags, the uniform one promises more."""
        both = (Placement(liars, crashers, uniform) for uniform in (True, False))
        return next((placement for placement in both if placement in _listed(self).members), None)

    def is_quorum(self, members: int) -> bool:
        """Whether they include every node outside some placement's faulty ones."""
        missing = (1 << self.n) - 1 & ~members
        return any(not missing & ~faulty for faulty in self.faulty_sets)

    def is_honest_set(self, members: int) -> bool:
        """Whether in every placement one of them does not lie."""
        return all(members & ~liars for liars in self.liar_sets)

    def is_covered_by(self, *models: Model) -> bool:
        """Whether a protocol that is verified under all those models is verified here, in any ranks."""
        return all(
            any(
                model.n == self.n
                and liars.bit_count() <= model.liars
                and crashers.bit_count() <= model.crashes
                and uniform <= model.uniform
                for model in models
            )
            for liars, crashers, uniform in self.placements
        )

    def to_json(self) -> list[Any]:
        return [
            {
                "terms": [[kind.value, most, domain, list(units)] for kind, most, domain, units in terms],
                "uniform": flag,
            }
            for terms, flag in self.models
        ]

    @classmethod
    def from_json(cls, n: Any, data: Any) -> "Adversary":
        """Raises ValueError, KeyError or TypeError on anything that `to_json` could not have written.

        It lists no placements, so a replica can afford it. Too many are refused when they are first needed.
        """
        models = []
        for model in data:
            terms = tuple(
                Term(Kind(kind), most, name, tuple(units)) for kind, most, name, units in model["terms"]
            )
            numbers = [n, *(number for term in terms for number in (term.most, *term.units))]
            names = [type(term.domain) for term in terms]
            if {*map(type, numbers)} != {int} or {*names} != {str} or type(model["uniform"]) is not bool:
                raise TypeError('expected terms of a kind, a count, a domain and units, and a flag "uniform"')
            models.append(FaultModel(terms, model["uniform"]))
        _require_shape(adversary := cls(n, tuple(models)))
        return adversary


Faults = Model | Adversary
"""What one proof covers."""


def parse_adversary(network: Network, faults: Sequence[str]) -> Adversary:
    """Over the network's ranks. Raises InputError, also if a proof under them would say too little."""
    if not faults:
        raise InputError(f"no fault model is given: expected {_FORMS}")
    adversary = Adversary(network.n, parse_models(network, faults))
    trusted = everyone = (1 << network.n) - 1
    for model in adversary.models:
        for term in model.terms:
            trusted &= ~term.nodes
    if trusted:
        raise InputError(
            f"{adversary.fault} never lets {', '.join(network.names(trusted))} fail, and a cheap plan "
            "would depend on that. Put every node in a unit of some term, or add --fault crash:0 to trust "
            "the rest on purpose"
        )
    if adversary.faulty_sets == (everyone,):
        raise InputError(
            f"{adversary.fault} lets all {network.n} nodes fail at once, so that no node is correct, and a "
            "proof would say nothing about that loss: ask for fewer faults, or add a site"
        )
    return adversary


def parse_models(network: Network, faults: Sequence[str]) -> tuple[FaultModel, ...]:
    """Lists no placements, and so checks only how they are written."""
    return tuple(dict.fromkeys(_model(network, fault) for fault in faults))


def require_quick_to_list(network: Network, faults: Sequence[str]) -> None:
    """Raises InputError. Few placements may still take minutes to list, if many terms and units overlap."""
    terms = (term for model in parse_models(network, faults) for term in model.terms)
    steps = (
        min(term.most, network.n) * sum(map(int.bit_count, term.units)) + len(term.units) for term in terms
    )
    if any(total > MAX_LISTING_STEPS for total in accumulate(steps)):
        raise InputError(
            f"listing these fault models' placements takes more than the limit of {MAX_LISTING_STEPS:,} "
            "steps: use fewer terms, or domains with fewer units"
        )


def warnings_of(adversary: Adversary, network: Network) -> list[str]:
    """Where the models promise less than an engineer might take them to."""
    found = []
    if idle := adversary.idle_uniform:
        found.append(f"uniform adds nothing to {idle._replace(uniform=False).fault}, which has no crashes.")
    for term in (term for model in adversary.models for term in model.terms):
        if term.kind is Kind.OUTAGE and any(unit.bit_count() >= 3 for unit in term.units):
            found.append(
                f"{term.fault} covers the loss of a whole unit or of one node in it. Partial losses, of "
                f"several nodes of a unit but not all, need {term._replace(kind=Kind.CRASH).fault}."
            )
        if left_out := network.names((1 << network.n) - 1 & ~term.nodes):
            found.append(
                f"The domain {term.domain} leaves out {', '.join(left_out)}, so {term.fault} never makes "
                f"{'it' if len(left_out) == 1 else 'them'} fail."
            )
    return list(dict.fromkeys(found))


def _model(network: Network, fault: str) -> FaultModel:
    parts = [part.strip() for part in fault.split(",")]
    uniform = len(parts) > 1 and parts[-1].lower() == "uniform"
    terms = []
    for part in parts[: len(parts) - uniform]:
        place = f"the fault model {fault[:80]!r} has the term {part[:80]!r}"
        if not (match := _TERM.fullmatch(part)):
            raise InputError(f"{place}: expected {_FORMS}")
        if (units := network.domains.get(match[3] or "node")) is None:
            known = ", ".join(list(network.domains)[:20])
            raise InputError(f"{place}, but the network has no such domain: expected one of {known}")
        terms.append(Term(Kind(match[1].lower()), int(match[2]), match[3] or "", units))
    return FaultModel(tuple(terms), uniform)


class _Listed(NamedTuple):
    placements: tuple[Placement, ...]
    members: frozenset[Placement]
    faulty_sets: tuple[int, ...]
    liar_sets: tuple[int, ...]


def _require_shape(adversary: Adversary) -> None:
    n, models = adversary
    units = [unit for model in models for term in model.terms for unit in term.units]
    if not (1 <= n <= MAX_NETWORK_NODES and models and all(0 < unit < 1 << n for unit in units)):
        raise InputError(f"these are not the fault models of a network of {n} nodes")


@lru_cache(maxsize=32)
def _listed(adversary: Adversary) -> _Listed:
    _require_shape(adversary)
    n, models = adversary
    found: set[Placement] = set()
    for terms, uniform in models:
        lying = crashing = ONLY_EMPTY
        for term in terms:
            if term.kind is Kind.BYZANTINE:
                lying = _with_term(lying, term, n)
            else:
                crashing = _with_term(crashing, term, n)
        crasher_sets = sets_of(crashing)
        for liars in sets_of(lying):
            besides = {crashers & ~liars for crashers in crasher_sets}
            found.update(Placement(liars, crashers, uniform and crashers != 0) for crashers in besides)
            if len(found) > MAX_PLACEMENTS:
                raise InputError(
                    f"{adversary.fault} has more than the limit of {MAX_PLACEMENTS:,} placements on this "
                    "network: ask for fewer faults, or for `outage` in place of `crash`"
                )
    return _Listed(
        tuple(sorted(found)),
        frozenset(found),
        tuple(largest((liars | crashers for liars, crashers, _ in found), n)),
        tuple(largest((liars for liars, _, _ in found), n)),
    )


def _with_term(family: Family, term: Term, n: int) -> Family:
    """Each set, with the nodes of each choice that the term allows."""
    choices, add = set(term.units), with_any
    if term.kind is Kind.OUTAGE:
        choices, add = choices | {1 << rank for rank in ranks(term.nodes)}, with_all
    for _ in range(term.most):
        before = family
        for nodes in choices:
            family |= add(before, nodes, n)
        if family == before:
            break
    return family
