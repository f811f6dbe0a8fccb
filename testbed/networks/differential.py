"""Compares the checker, the re-checker and the twin on near-miss plans: the verdict and all five costs.

The theorems are tried against every verified plan too.
"""

import random
from dataclasses import replace
from typing import NamedTuple

from rbfoundry.check import check
from rbfoundry.check.orders import ORDERS, SWEEPS
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.errors import InputError
from rbfoundry.core.verdict import Reason
from rbfoundry.language.canonical import key_of
from rbfoundry.language.cost import Cost
from rbfoundry.language.parse import parse
from rbfoundry.language.plan_bounds import floors, lowest_price
from rbfoundry.language.tariff import charges, require_links
from rbfoundry.recheck import recheck_plan
from testbed.networks import drawing, regions, routed
from testbed.networks.known import COSTS, FIGURES, known_plans
from testbed.networks.plans import Case, edited, start, without_idle_links
from testbed.networks.traps import CUT_TRAPS, TRAPS
from testbed.networks.twin import twin

EDITS = 60  # in one walk
LITERAL_NODES, LITERAL_STATES = 3, 50_000
FORCED_STATES = 20_000
SECONDS = 60


class Result(NamedTuple):
    """`facts` are counted over the cases. `disagreement` is empty, or gives the whole case."""

    key: str
    facts: tuple[str, ...]
    disagreement: str


def walk(seed, networks=drawing, signed=False):
    """Cases with different keys. An edit is kept unless the twin finds that more placements break it."""
    rng = random.Random(seed)
    current = case = start(rng, networks, signed)
    results, fewest = {}, None
    for _ in range(EDITS):
        if (key := key_of(case.protocol, case.problem.adversary)) not in results:
            is_thinned = rng.random() < 0.5 and networks is drawing  # Routes need their spans.
            results[key], violating = compare(without_idle_links(case) if is_thinned else case, key)
            if fewest is None or violating <= fewest:
                current, fewest = case, violating
        try:
            case = edited(rng, current, networks)
        except InputError:
            case = current
    return list(results.values())


def routed_walk(seed):
    """The same on networks whose faults cut links."""
    return walk(seed, routed)


def regional_walk(seed):
    """The same on networks with regions that take routes."""
    return walk(seed, regions)


def signed_walk(seed):
    """The same for files that rest on the origin's signature. A quarter of the walks have cuts."""
    return walk(seed, random.Random(f"networks {seed}").choice([drawing] * 3 + [routed]), signed=True)


def large_walk(seed):
    """Edits of one of the best known plans. They are too large for the twin, and suit the sweep."""
    rng, results = random.Random(seed), {}
    plan = rng.choice(known_plans(rng.choice(list(FIGURES))))
    current = Case(plan.problem, parse(plan.source, plan.problem.adversary))
    for _ in range(EDITS):
        try:
            case = edited(rng, current)
            require_links(case.protocol, case.problem.network)
        except InputError:
            continue
        if (key := key_of(case.protocol, case.problem.adversary)) not in results:
            said, problems = _ask_both(case, key)
            outcome = said["checker"][0]
            results[key] = Result(key, (f"large, {outcome}",), _disagreement(case, said, problems))
            current = case if outcome == "verified" else current
    return list(results.values())


def _ask_both(case, key):
    """A small space gets only the plain order, so each case is also swept, and searched in another."""
    (problem, protocol), adversary = case, case.problem.adversary
    verdict, charged = check(protocol, adversary, key=key), charges(protocol, adversary, problem.network)
    second = recheck_plan(case.source, problem.network_text, problem.faults, problem.ranks, SECONDS)
    said = {
        "checker": (verdict.outcome.value, *charged, verdict.messages, verdict.steps),
        "re-checker": (second.outcome, *(getattr(second, cost) for cost in COSTS)),
    }
    problems = list(filter(None, [verdict.flaw(protocol)]))
    for order in (*SWEEPS, ORDERS[int(key, 16) % len(ORDERS)]):
        costs = Cost(verdict.messages, verdict.steps)
        other = check(protocol, adversary, key=key, cost=costs, order=order, max_states=FORCED_STATES)
        if other.reason not in (verdict.reason, Reason.STATE_LIMIT):
            problems.append(f"the order {order!r} gives {other.reason}")
    return said, problems


def _disagreement(case, said, problems):
    if len(set(said.values())) == 1 and not problems:
        return ""
    problem = case.problem
    options = "".join(f"--fault {fault} " for fault in problem.faults) + f"--ranks {','.join(problem.ranks)}"
    return "\n".join([*problems, str(said), options, problem.network_text, case.source])


def compare(case, key):
    """Also returns how many placements violate a property."""
    (problem, protocol), adversary = case, case.problem.adversary
    opinion, (said, problems) = twin(protocol, problem), _ask_both(case, key)
    said["twin"] = opinion.outcome, *opinion.costs
    facts = [opinion.outcome, f"n {problem.n}"]
    if problem.n <= LITERAL_NODES:
        literal = check(protocol, adversary, key=key, reduce=Reduction.NONE, max_states=LITERAL_STATES)
        facts += ["the literal search agrees"] * (literal.outcome == opinion.outcome)
        if literal.outcome not in (opinion.outcome, "inconclusive"):
            problems.append(f"the literal search says {literal.outcome}")
    if opinion.violating:
        traps = CUT_TRAPS if adversary.cuts_links else TRAPS
        tried = {name: trap(protocol, adversary) for name, trap in traps.items()}
        facts += [f"catches {name}" for name in traps if opinion.violating.isdisjoint(tried[name])]
    else:
        price, delay, most_sends, messages, _ = opinion.costs
        as_asked = problem.with_signature() if protocol.signed else problem
        least = lowest_price(as_asked, delay, most_sends)
        if least is None or price < least or messages < floors(as_asked).messages:
            problems.append(
                f"verified at {opinion.costs}, but the theorems' lowest price for that is {least}"
            )
        if protocol.signed and check(replace(protocol, signed=False), adversary, key=key).outcome == "failed":
            facts.append("needs the signature")
        facts += ["meets the lowest price"] * (price == least)
    if any(adversary.liar_sets):
        facts.append(f"with liars, {opinion.outcome}")
    if adversary.cuts_links:
        facts.append(f"with cuts, {opinion.outcome}")
        facts += [f"with cuts and liars, {opinion.outcome}"] * any(adversary.liar_sets)
    return Result(key, tuple(facts), _disagreement(case, said, problems)), len(opinion.violating)
