"""Names the library's shelves after fault models, whatever a network calls its domains, and finds kin."""

import re
from functools import cache

from rbfoundry.core.problem import Problem
from rbfoundry.core.terms import FaultModel, Kind

_TERM = re.compile(r"(byzantine|crash|outage):([0-9]+)(@site|@domain)?")
_MOST_NAME = 200


def shelf_name(problem: Problem) -> str:
    """Such as `byzantine:1,crash:1@domain+cut+signed`. Routes that can be lost count as a cut."""
    sites = set(problem.network.sites.values())

    def named(model: FaultModel) -> str:
        terms = []
        for term in (one for one in model.terms if one.kind is not Kind.CUT and one.most):
            if all(unit.bit_count() == 1 for unit in term.units):
                terms.append(f"{Kind.CRASH if term.kind is Kind.OUTAGE else term.kind}:{term.most}")
            else:
                terms.append(f"{term.kind}:{term.most}@{'site' if sites >= set(term.units) else 'domain'}")
        return ",".join(sorted(terms) + ["uniform"] * (model.uniform and bool(terms)))

    models = " ".join(sorted(set(map(named, problem.adversary.models)) - {""})) or "crash:0"
    marks = "+cut" * problem.adversary.cuts_links + "+signed" * problem.signed
    return models[: _MOST_NAME - len(marks)] + marks


def distance(one: str, other: str) -> float:
    """How little two shelves' plans have in common. A further liar counts 4, and a signature 1."""
    return sum(abs(a - b) for a, b in zip(_traits(one), _traits(other), strict=True)) + 0.2 * (one != other)


@cache
def _traits(name: str) -> tuple[float, ...]:
    models = [[(kind, int(most), over) for kind, most, over in _TERM.findall(one)] for one in name.split()]
    terms = [term for model in models for term in model]
    liars = max((sum(most for kind, most, _ in model if kind == "byzantine") for model in models), default=0)
    faults = max((sum(most for _, most, _ in model) for model in models), default=0)
    spans = {(kind == "byzantine", over) for kind, _, over in terms}
    wide = [0.8 * ((lies, over) in spans) for lies in (True, False) for over in ("@site", "@domain")]
    marks = [weight * (mark in name) for mark, weight in (("uniform", 0.6), ("+cut", 0.5), ("+signed", 1))]
    return 2 * liars, 2 * faults, 4 * bool(liars), *wide, *marks
