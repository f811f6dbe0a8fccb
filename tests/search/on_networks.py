"""Runs each search on a network, and proves what it finds."""

import math

import pytest

from rbfoundry.check import check
from rbfoundry.language.cost import floodable
from rbfoundry.language.parse import parse
from rbfoundry.proof.prove import prove_plan
from rbfoundry.search.goal import Limits
from rbfoundry.search.plans.ground import Ground
from rbfoundry.search.plans.lines.committee import Committees
from rbfoundry.search.plans.solving import Budget, solve
from rbfoundry.search.plans.tactics import PlanTactics

MOST_STEPS = 3000
ENDLESS, ANY = Budget(math.inf, math.inf, math.inf), Limits()


def patient_check(*question, seconds, **options):
    """The search's own limit is in seconds, which a loaded machine would miss."""
    return check(*question, seconds=None, **options)


def finished(steps):
    with pytest.raises(StopIteration) as stop:
        while True:
            next(steps)
    return stop.value.value


def searching(problem, limits=ANY, seed=1, budget=ENDLESS, **options):
    return solve(problem, limits, seed, budget, checker=patient_check, **options)


def until(harvests, is_done=None, steps=MOST_STEPS):
    """What it hands over until `is_done` holds of that, or it ends. Steps are counted, and not seconds."""
    found = []
    for step, harvest in enumerate(harvests):
        found += harvest.found
        if is_done and is_done(found):
            return found
        assert step < steps, f"it found only {[one.charges for one in found]}"
    assert not is_done, f"it ended with {[one.charges for one in found]}"
    return found


def assert_proven(problem, found):
    ranked = problem.ranked(found.ranks)
    verdict, charges = prove_plan(found.source, ranked)
    assert (verdict.outcome, charges, found.ranks[0]) == ("verified", found.charges, problem.ranks[0])
    assert (verdict.key, verdict.messages, verdict.steps) == (*found.keys, found.messages, found.steps)
    assert not floodable(parse(found.source, ranked.adversary), ranked.adversary)


def plans_of(problem, limits, rng, runs):
    """The plans of some brief runs, with relayed votes and without, and the charges that they claim."""
    committees, plans = Committees(Ground(problem, limits, rng.random(), PlanTactics())), []
    for run in range(runs):
        line = None if committees.is_spent else finished(committees.fresh())
        for _ in range(2):
            if line and (finished(line.run(2 + run, 1, math.inf)) or line.charges):
                plans.append((line.net(), line.charges))
                line = finished(line.relaying())
    return plans


def proven_charges(problem, found):
    verdict, charges = prove_plan(found.source, problem.ranked(found.ranks))
    assert verdict.outcome == "verified"
    return charges
