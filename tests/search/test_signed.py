"""Each search against the checkers when values are signed, above all where liars and crashers mix."""

from dataclasses import replace
from random import Random

import pytest

from rbfoundry.check import check
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.language.cost import floodable
from rbfoundry.language.plan_bounds import lowest_price
from rbfoundry.language.resize import resized
from rbfoundry.language.theorems import lower_bound
from rbfoundry.proof.prove import prove, prove_plan
from rbfoundry.search.crowds import convert
from rbfoundry.search.goal import Goal, Limits
from rbfoundry.search.learning.library import Library, family_of
from rbfoundry.search.nodes import export
from rbfoundry.search.nodes.tactics import Tactics
from rbfoundry.search.nodes.walk import Group, Walk
from rbfoundry.search.plans.referee import PlanReferee
from rbfoundry.search.searcher import Searcher
from testbed.networks.known import FIGURES, problem_of
from tests.check.cases import ONE_LIAR
from tests.search.annealing import anneal, assert_proven, solvable
from tests.search.for_sizes import STARTS, finds, proved_by, two_rounds
from tests.search.on_networks import patient_check, plans_of, proven_charges, searching, until
from tests.search.support import first_found

WITH_LIARS = [start for start in STARTS if "byzantine" in start[1]]


def signed_goal(n, faults, budget=10_000):
    return Goal(n, Problem.of_size(n, faults.split()).thresholds, budget, signed=True)


def passes(protocol, goal, signed=True):
    protocol = replace(protocol, signed=signed)
    return all(
        check(protocol, one).outcome == "verified" and not floodable(protocol, one) for one in goal.models
    )


def lying_problem(rng):
    while not (problem := solvable(rng).with_signature()).signed:
        pass
    return problem


@pytest.mark.parametrize(("n", "faults", "counts"), WITH_LIARS, ids=str)
def test_the_walk_over_nodes_judges_as_the_checker_does(n, faults, counts):
    goal, proved, refuted = signed_goal(n, faults), [], []
    walk = Walk(Group(goal.models, n, signed=True), Tactics(calm=0, full_calm=0), None, 2)
    walk.start(two_rounds(n, counts))
    for _ in range(30):
        proved += [export.to_protocol(one.net(), locks_matter=True) for one in proved_by(walk, 5)[-1:]]
        refuted += [export.to_protocol(net, locks_matter=True) for net in [walk.last_refuted()] if net]
    assert refuted and not any(passes(one, goal) for one in refuted)
    assert all(passes(one, goal) for one in proved)
    assert not all(passes(one, goal, signed=False) for one in proved)


@pytest.mark.parametrize(("n", "faults"), [(n + 2, faults) for n, faults, _ in WITH_LIARS])
def test_the_finds_of_the_walk_over_crowds_are_right_and_use_the_signature(n, faults):
    goal = signed_goal(n, faults)
    found = [convert.to_protocol(one.circuit.resized(n, Random(1)), 0) for one, _ in finds(goal, 30)]
    assert all(passes(one, goal) for one in found)
    assert not all(passes(one, goal, signed=False) for one in found)


def test_one_liar_costs_the_signed_optimum_at_every_size():
    found = first_found(Searcher(goal := signed_goal(7, "byzantine:1", 14), seed=1))
    assert found.messages == goal.lower_bound() < lower_bound(goal.models)
    grown = resized(found.source, 7, [model := Model(12, liars=1)])
    assert min(one.messages for one in grown if prove(one.source, model).outcome == "verified") == 24


@pytest.mark.parametrize("seed", range(3))
def test_what_the_annealer_proves_is_verified(seed):
    rng, proved = Random(seed), 0
    while proved < 5:
        annealer, annealed = anneal(problem := lying_problem(rng), Limits(), rng, 8)
        if annealed.charges:
            proved += 1
            assert assert_proven(problem, annealer, annealed).price >= lowest_price(problem)


@pytest.mark.parametrize("seed", range(2))
def test_every_plan_of_a_committee_is_verified(seed):
    rng, proved = Random(seed), 0
    while proved < 20:
        for net, claimed in plans_of(problem := lying_problem(rng), Limits(), rng, 3):
            referee, proved = PlanReferee(problem, Limits(), patient_check), proved + 1
            assert referee.judge(net)
            assert (
                lowest_price(problem)
                <= proven_charges(problem, *referee.harvest.found).price
                <= claimed.price
            )


@pytest.mark.parametrize("name", ["pair-8", "triangle-9", "vendors-12", "mesh-12-outage"])
def test_a_signed_plan_is_a_fifth_cheaper_than_the_best_unsigned_one(name):
    problem, most = problem_of(name).with_signature(), 0.8 * FIGURES[name]["best"]["price"]
    best = until(searching(problem), lambda found: found and found[-1].charges.price <= most)[-1]
    verdict, charges = prove_plan(best.source, problem.ranked(best.ranks))
    assert verdict.outcome == "verified" and charges.price <= most


def test_the_library_that_serves_every_search_learns_no_signed_protocol():
    library, family = Library(), family_of([Model(7, liars=1)])
    library.add(family, 7, ONE_LIAR, 14, 3)
    assert not library.examples
    library.add(family, 7, ONE_LIAR.replace("\nsigned\n", "\n"), 14, 3)
    assert library.examples
