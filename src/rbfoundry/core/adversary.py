"""The placements of faulty nodes and cut links that some fault models allow. Knows nothing of prices.

This is all that a proof on a network depends on. A set of nodes is a bit mask over ranks.
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace
from functools import lru_cache
from itertools import accumulate, product
from math import prod
from typing import Any, NamedTuple

from rbfoundry.core.errors import InputError
from rbfoundry.core.families import ONLY_EMPTY, Family, largest, sets_of, with_all, with_any
from rbfoundry.core.model import Model
from rbfoundry.core.network import MAX_NETWORK_NODES, Network
from rbfoundry.core.pairs import Pairs, pairs_of, touching
from rbfoundry.core.protocol import ranks
from rbfoundry.core.terms import (
    FORMS,
    FaultModel,
    Kind,
    NodeTerm,
    Term,
    parse_models,
    term_from_json,
    term_to_json,
)

__all__ = ["FaultModel", "Kind", "Term", "parse_models"]

MAX_PLACEMENTS = 50_000
MAX_LISTING_STEPS = 100_000
MAX_PAIRINGS = 2_000_000  # of a choice of liars with a choice of crashers, where routes tell choices apart
MAX_ROUTE_SETS = 5_000  # that the units of one model can take with them


class Placement(NamedTuple):
    """Only a placement with a crasher can be `uniform`.

    `cut` holds only pairs of correct nodes, since no message to or from a faulty node need arrive anyway.
    """

    liars: int
    crashers: int
    uniform: bool = False
    cut: Pairs = 0

    @property
    def faulty(self) -> int:
        return self.liars | self.crashers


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
    def normalized(self) -> "Adversary":
        """With each term's units in ascending order. Origins that see the same faults then share caches."""
        return _normalized(self)

    @property
    def placements(self) -> tuple[Placement, ...]:
        """In ascending order, so the first has no fault. Raises InputError if there are too many."""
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
    def cuts(self) -> tuple[Pairs, ...]:
        """Their different sets of cut pairs in ascending order, without the empty one."""
        return _listed(self).cuts

    @property
    def cuts_links(self) -> bool:
        """Whether some placement cuts a pair."""
        return bool(self.cuts)

    @property
    def idle_uniform(self) -> FaultModel | None:
        """A model that asks for `uniform` against liars, if no placement at all is uniform."""
        lying = (one for one in self.models if any(t.kind is Kind.BYZANTINE and t.most for t in one.terms))
        model = next((one for one in lying if one.uniform), None)
        return model if model and not any(one.uniform for one in self.placements) else None

    def placement(self, liars: int, crashers: int, cut: Pairs = 0) -> Placement | None:
        """The one with exactly these faults. If it is there with both flags, it is the uniform one."""
        both = (Placement(liars, crashers, uniform, cut) for uniform in (True, False))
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
        return not self.cuts_links and all(
            any(
                model.n == self.n
                and liars.bit_count() <= model.liars
                and crashers.bit_count() <= model.crashes
                and uniform <= model.uniform
                for model in models
            )
            for liars, crashers, uniform, _ in self.placements
        )

    def to_json(self) -> list[Any]:
        return [{"terms": list(map(term_to_json, terms)), "uniform": flag} for terms, flag in self.models]

    @classmethod
    def from_json(cls, n: Any, data: Any) -> "Adversary":
        """Raises ValueError, KeyError or TypeError on anything that `to_json` could not have written.

        It lists no placements, so a replica can afford it. Too many are refused when they are first needed.
        """
        models = tuple(
            FaultModel(tuple(map(term_from_json, each["terms"])), each["uniform"]) for each in data
        )
        if type(n) is not int or not all(terms and type(flag) is bool for terms, flag in models):
            raise TypeError('expected a number of nodes, and models with terms and a flag "uniform"')
        _require_shape(adversary := cls(n, models))
        return adversary


Faults = Model | Adversary
"""What one proof covers."""


def parse_adversary(network: Network, faults: Sequence[str]) -> Adversary:
    """Over the network's ranks. Raises InputError, also if a proof under them would say too little."""
    if not faults:
        raise InputError(f"no fault model is given: expected {FORMS}")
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


def require_quick_to_list(network: Network, faults: Sequence[str]) -> None:
    """Raises InputError. Few placements may still take minutes to list, if many terms and units overlap."""
    models = parse_models(network, faults)
    terms = (term for model in models for term in model.terms)
    steps = (
        min(term.most, network.n) * (sum(map(int.bit_count, term.units)) + len(term.transits))
        + len(term.units)
        + len(term.spans)
        for term in terms
    )
    if any(total > MAX_LISTING_STEPS for total in accumulate(steps)):
        raise InputError(
            f"listing these fault models' placements takes more than the limit of {MAX_LISTING_STEPS:,} "
            "steps: use fewer terms, or domains with fewer units"
        )
    pairings = (_pairings(model, network.n) for model in models)
    if any(total > MAX_PAIRINGS for total in accumulate(pairings)):
        raise InputError(
            f"these fault models have more than the limit of {MAX_PAIRINGS:,} ways to combine their liars "
            "with their crashers and the routes that each takes: ask for fewer faults"
        )


def steps_for_cuts(adversary: Adversary) -> int:
    """About what routes and spans add to the work of listing its placements."""
    spans = sum(max(len(term.spans) for term in model.terms) for model in adversary.models)
    return len(adversary.placements) * spans + sum(
        _pairings(model, adversary.n) for model in adversary.models
    )


def _pairings(model: FaultModel, n: int) -> int:
    if not any(term.transits for term in model.terms):
        return 0
    return prod(sum(map(int.bit_count, side.values())) for side in _choices(model, n))


class _Listed(NamedTuple):
    placements: tuple[Placement, ...]
    members: frozenset[Placement]
    faulty_sets: tuple[int, ...]
    liar_sets: tuple[int, ...]
    cuts: tuple[Pairs, ...]


_Choices = dict[Pairs, Family]
"""The sets of nodes that some terms can choose, by the pairs that the choice cuts."""


def _require_shape(adversary: Adversary) -> None:
    n, models = adversary
    terms = [term for model in models for term in model.terms]
    fits = 1 <= n <= MAX_NETWORK_NODES and bool(models)
    fits &= len({term.spans for term in terms if term.kind is Kind.CUT}) <= 1
    for term in terms if fits else ():
        pairs = (pair for _, pairs in (*term.spans, *term.transits) for pair in pairs)
        fits &= all(0 < unit < 1 << n for unit in term.units) and all(
            0 <= one < other < n for one, other in pairs
        )
        fits &= all(circuits > 0 for circuits, _ in term.spans)
        fits &= all(not unit or unit in term.units for unit, _ in term.transits)
    if not fits:
        raise InputError(f"these are not the fault models of a network of {n} nodes")


@lru_cache(maxsize=256)
def _normalized(adversary: Adversary) -> Adversary:
    def ordered(term: Term) -> Term:
        units = tuple(sorted(term.units))
        return term._replace(units=units) if isinstance(term, NodeTerm) else replace(term, units=units)

    models = (model._replace(terms=tuple(map(ordered, model.terms))) for model in adversary.models)
    return adversary._replace(models=tuple(models))


def _listed(adversary: Adversary) -> _Listed:
    return _listing(_normalized(adversary))


@lru_cache(maxsize=32)
def _listing(adversary: Adversary) -> _Listed:
    _require_shape(adversary)
    found: set[Placement] = set()
    for model in adversary.models:
        found |= _placements(model, adversary)
        _require_few(len(found), adversary)
    return _Listed(
        tuple(sorted(found)),
        frozenset(found),
        tuple(largest((liars | crashers for liars, crashers, _, _ in found), adversary.n)),
        tuple(largest((liars for liars, _, _, _ in found), adversary.n)),
        tuple(sorted({cut for _, _, _, cut in found if cut})),
    )


def _require_few(placements: int, adversary: Adversary) -> None:
    if placements > MAX_PLACEMENTS:
        raise InputError(
            f"{adversary.fault} has more than the limit of {MAX_PLACEMENTS:,} placements on this "
            "network: ask for fewer faults, or for `outage` in place of `crash`"
        )


def _placements(model: FaultModel, adversary: Adversary) -> set[Placement]:
    found: set[Placement] = set()
    lying, crashing = _choices(model, adversary.n)
    for (lie_cut, liar_family), (crash_cut, crasher_family) in product(lying.items(), crashing.items()):
        crasher_sets, cut = sets_of(crasher_family), lie_cut | crash_cut
        for liars in sets_of(liar_family):
            found.update(
                Placement(liars, each, model.uniform and each != 0, cut and cut & ~touching(liars | each))
                for each in {crashers & ~liars for crashers in crasher_sets}
            )
            _require_few(len(found), adversary)
    cutting = [term for term in model.terms if term.kind is Kind.CUT]
    return _with_cuts(found, cutting, adversary) if cutting else found


def _choices(model: FaultModel, n: int) -> tuple[_Choices, _Choices]:
    """Of its liars, and of its crashers."""
    lying = crashing = {0: ONLY_EMPTY}
    for term in model.terms:
        if term.kind is Kind.BYZANTINE:
            lying = _with_term(lying, term, n)
        elif term.kind is not Kind.CUT:
            crashing = _with_term(crashing, term, n)
    return lying, crashing


def _with_cuts(placements: set[Placement], terms: Sequence[Term], adversary: Adversary) -> set[Placement]:
    """Each placement, with each set of spans that some `cut` terms can take down between them."""
    most, spent = sum(term.most for term in terms), dict.fromkeys(placements, 0)  # the fewest circuits
    for circuits, dependents in terms[0].spans:
        pairs = pairs_of(dependents)
        affordable = [item for item in spent.items() if item[1] + circuits <= most]
        for (liars, crashers, uniform, cut), before in affordable:
            grown = Placement(liars, crashers, uniform, cut | pairs & ~touching(liars | crashers))
            spent[grown] = min(before + circuits, spent.get(grown, most))
        _require_few(len(spent), adversary)
    return set(spent)


def _with_term(chosen: _Choices, term: Term, n: int) -> _Choices:
    """Each choice, with each that the term allows. A whole unit may also take its sites' routes."""
    choices, add = set(term.units), with_any
    if term.kind is Kind.OUTAGE:
        choices, add = choices | {1 << rank for rank in ranks(term.nodes)}, with_all
    transits = [(unit, pairs_of(routed)) for unit, routed in term.transits]
    for _ in range(term.most):
        grown = defaultdict(int, chosen)
        for cut, family in chosen.items():
            for nodes in choices:
                grown[cut] |= add(family, nodes, n)
            for unit, routed in transits:
                grown[cut | routed] |= with_all(family, unit, n)
            if len(grown) > MAX_ROUTE_SETS:
                raise InputError(
                    f"{term.fault} can cut more than the limit of {MAX_ROUTE_SETS:,} different sets of "
                    "routes on this network: ask for fewer faults"
                )
        if grown == chosen:
            break
        chosen = dict(grown)
    return chosen
