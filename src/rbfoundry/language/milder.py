"""Which fault models are milder than others on a network, and the strongest ones that pass a test."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import cache
from itertools import islice

from rbfoundry.core.adversary import Adversary, FaultModel, Kind, Placement, parse_models
from rbfoundry.core.errors import InputError
from rbfoundry.core.network import Network
from rbfoundry.core.terms import NodeTerm

Faults = tuple[str, ...]
NO_FAULTS: Faults = ("crash:0",)


def covers(network: Network, strong: Sequence[str], mild: Sequence[str]) -> bool:
    """Whether a plan that survives the `strong` faults survives the `mild` ones. A liar may act as a crasher.

    It only proposes: no verdict rests on it.
    """
    try:
        held, asked = (Adversary(network.n, parse_models(network, one)).placements for one in (strong, mild))
    except InputError:
        return False
    by_faulty = defaultdict[int, list[Placement]](list)
    for one in held:
        by_faulty[one.faulty].append(one)
    return all(
        any(
            not (one.liars & ~other.liars or one.cut & ~other.cut)
            and (not one.uniform or (other.uniform and other.liars == one.liars))
            for other in by_faulty[one.faulty]
        )
        for one in set(asked).difference(held)
    )


def strongest(
    network: Network, faults: Faults, passes: Callable[[Faults], bool], most: int
) -> Iterator[Faults]:
    """Faults within these that pass, out of the `most` that it tests. None lies within an earlier one.

    Each step replaces one model by all that are just milder, so no strong combination is stepped over.
    """

    @cache
    def is_within(mild: Faults, strong: Faults) -> bool:
        return covers(network, strong, mild)

    @cache
    def is_passed(models: Faults) -> bool:
        with suppress(InputError):  # Milder faults may leave some node in no unit.
            return passes(_speaking_of_nodes(models))
        return False

    def tidy(models: Sequence[str]) -> Faults:
        kept = sorted(set(models))
        for model in kept[::-1]:
            if any(is_within((model,), (other,)) for other in kept if other != model):
                kept.remove(model)
        return tuple(kept) or NO_FAULTS

    found, waiting = list[Faults](), [tuple(sorted(faults))]
    for state in islice(waiting, most):
        models = tidy(state)
        if any(is_within(models, other) for other in found):
            continue
        if is_passed(models):
            found.append(models)
            yield _speaking_of_nodes(models)
            continue
        alone = [model for model in models if models[1:] and not is_passed((model, *NO_FAULTS))]
        for culprit in alone[:1] or models:
            (model,) = parse_models(network, [culprit])
            # A given model that another covers is kept, since it may outlast that one.
            rest = {*models, *(one for one in state if one in faults)} - {culprit}
            milder = tuple(sorted({*tidy([*rest, *_just_milder(model)]), *rest.intersection(faults)}))
            waiting += [milder] * (milder not in waiting)


def _speaking_of_nodes(models: Faults) -> Faults:
    """Cuts alone must say that no node fails."""
    is_only_cuts = all(model.startswith(Kind.CUT) for model in models)
    return tuple(f"crash:0,{model}" for model in models) if is_only_cuts else models


def _just_milder(model: FaultModel) -> Iterator[str]:
    """Each takes one fault out of one term, and may put a lesser one in its place."""
    terms = [term.on_nodes for term in model.terms if term.most]
    if model.uniform:
        yield from _spelled(terms, False)
    for index, term in enumerate(terms):
        rest = [*terms[:index], term._replace(most=term.most - 1), *terms[index + 1 :]]
        one, lesser = term._replace(most=1), list[NodeTerm]()
        if term.kind is Kind.BYZANTINE:
            lesser.append(one._replace(kind=Kind.CRASH))
        if any(unit.bit_count() > 1 for unit in term.units):
            lesser += [one._replace(kind=Kind.OUTAGE)] * (term.kind is Kind.CRASH)
            lesser.append(NodeTerm(Kind.CRASH if term.kind is Kind.OUTAGE else term.kind, 1, "", ()))
        for its in [[other] for other in lesser] or [[]]:
            yield from _spelled([*rest, *its], model.uniform)


def _spelled(terms: Sequence[NodeTerm], uniform: bool) -> Iterator[str]:
    """The model with like terms added up, unless no term is left."""
    counts = defaultdict[tuple[Kind, str], int](int)
    for term in (term for term in terms if term.most):
        counts[term.kind, term.domain] += term.most
    order = sorted(counts, key=lambda one: (list(Kind).index(one[0]), one[1]))
    parts = [NodeTerm(kind, counts[kind, domain], domain, ()).fault for kind, domain in order]
    has_crashes = any(kind in (Kind.CRASH, Kind.OUTAGE) for kind, _ in counts)
    if parts:
        yield ",".join(parts + ["uniform"] * (uniform and has_crashes))
