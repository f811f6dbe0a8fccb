"""Compares the checker, the re-checker and the twin on near-miss plans: the verdict and all five costs.

The theorems are tried against every verified plan too.
"""

import random
from typing import NamedTuple

from rbfoundry.check import check
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.errors import InputError
from rbfoundry.language.canonical import key_of
from rbfoundry.language.plan_bounds import floors, lowest_price
from rbfoundry.language.tariff import charges
from rbfoundry.recheck import recheck_plan
from testbed.networks.known import COSTS
from testbed.networks.plans import edited, start, without_idle_links
from testbed.networks.traps import TRAPS
from testbed.networks.twin import twin

EDITS = 60  # in one walk
LITERAL_NODES, LITERAL_STATES = 3, 50_000
SECONDS = 60


class Result(NamedTuple):
    """`facts` are counted over the cases. `disagreement` is empty, or gives the whole case."""

    key: str
    facts: tuple[str, ...]
    disagreement: str


def walk(seed):
    """Cases with different keys. An edit is kept unless the twin finds that more placements break it."""
    rng = random.Random(seed)
    current = case = start(rng)
    results, fewest = {}, None
    for _ in range(EDITS):
        if (key := key_of(case.protocol, case.problem.adversary)) not in results:
            results[key], violating = compare(without_idle_links(case) if rng.random() < 0.5 else case, key)
            if fewest is None or violating <= fewest:
                current, fewest = case, violating
        try:
            case = edited(rng, current)
        except InputError:
            case = current
    return list(results.values())


def compare(case, key):
    """Also returns how many placements violate a property."""
    (problem, protocol), adversary = case, case.problem.adversary
    opinion = twin(protocol, problem)
    verdict, charged = check(protocol, adversary, key=key), charges(protocol, adversary, problem.network)
    second = recheck_plan(case.source, problem.network_text, problem.faults, problem.ranks, SECONDS)
    said = {
        "checker": (verdict.outcome.value, *charged, verdict.messages, verdict.steps),
        "re-checker": (second.outcome, *(getattr(second, cost) for cost in COSTS)),
        "twin": (opinion.outcome, *opinion.costs),
    }
    problems = [f"they differ: {said}"] * (len(set(said.values())) > 1)
    if flaw := verdict.flaw(protocol):
        problems.append(flaw)
    facts = [opinion.outcome, f"n {problem.n}"]
    if problem.n <= LITERAL_NODES:
        literal = check(protocol, adversary, key=key, reduce=Reduction.NONE, max_states=LITERAL_STATES)
        facts += ["the literal search agrees"] * (literal.outcome == opinion.outcome)
        if literal.outcome not in (opinion.outcome, "inconclusive"):
            problems.append(f"the literal search says {literal.outcome}")
    if opinion.violating:
        tried = {name: trap(protocol, adversary) for name, trap in TRAPS.items()}
        facts += [f"catches {name}" for name in TRAPS if opinion.violating.isdisjoint(tried[name])]
    else:
        price, delay, most_sends, messages, _ = opinion.costs
        least = lowest_price(problem, delay, most_sends)
        if least is None or price < least or messages < floors(problem).messages:
            problems.append(
                f"verified at {opinion.costs}, but the theorems' lowest price for that is {least}"
            )
        facts += ["meets the lowest price"] * (price == least)
    if any(adversary.liar_sets):
        facts.append(f"with liars, {opinion.outcome}")
    options = "".join(f" --fault {fault}" for fault in problem.faults) + f" --ranks {','.join(problem.ranks)}"
    whole = "\n".join([*problems, options, problem.network_text, case.source]) if problems else ""
    return Result(key, tuple(facts), whole), len(opinion.violating)
