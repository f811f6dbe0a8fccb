"""The annealer over wirings, against both checkers on drawn networks."""

from itertools import combinations, combinations_with_replacement
from random import Random

import pytest

from rbfoundry.core.families import ONLY_EMPTY, family_of, sets_of, with_any
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import ORIGIN
from rbfoundry.language.plan_bounds import floors
from rbfoundry.language.tariff import Charges
from rbfoundry.search.goal import Limits
from rbfoundry.search.nodes.net import WIDTH
from rbfoundry.search.plans._native import lib
from rbfoundry.search.plans.annealer import Annealed, Annealer
from rbfoundry.search.plans.layout import Layout
from rbfoundry.search.plans.referee import PlanReferee
from rbfoundry.search.plans.tactics import Cooling
from rbfoundry.search.plans.terms import products, table_of
from rbfoundry.search.plans.voting import Voting
from rbfoundry.search.plans.wirings import blank, fitted, read
from testbed.networks.known import problem_of
from testbed.networks.realistic import drawn_network
from testbed.networks.topologies import graph
from tests.search.annealing import anneal, assert_proven, solvable
from tests.search.on_networks import finished, patient_check


@pytest.mark.parametrize("seed", range(6))
def test_what_it_proves_is_verified_within_the_limits(seed):
    rng, proved = Random(seed), 0
    for _ in range(8):
        problem = solvable(rng)
        limits = Limits(None, rng.choice([None, 4 * floors(problem).slowest.delay]), rng.choice([None, 10]))
        annealer, annealed = anneal(problem, limits, rng, 8)
        if annealed.charges:
            proved += 1
            assert limits.admit(assert_proven(problem, annealer, annealed))
    assert proved >= 4


def test_the_origins_own_vendor_can_lie_without_it():
    problem = drawn_network(7)
    assert_proven(problem, *anneal(problem, Limits(), Random(1), 60))


def test_one_run_halves_the_price_of_a_built_start():
    """Those cost about 1,200 here, and the best known plan 522."""
    problem = problem_of("mesh-12-outage")
    runs = [anneal(problem, Limits(max_delay=47), Random(seed), 80) for seed in range(3)]
    assert assert_proven(problem, *min(runs, key=lambda run: run[1].energy)).price < 620


def test_aiming_at_lateness_doubles_the_runs_that_keep_a_tight_limit():
    """From a spoke, 50 ms is just two radio links. The voters are in the hubs."""
    problem, limits = problem_of("dual-hub-16").from_origin("a1"), Limits(max_delay=50)
    layout = Layout(problem, limits.max_delay)
    hubs = [problem.ranks.index(name) for name in sorted(problem.ranks) if name[0] in "gh"]

    def timely_runs(cooling):
        for rng in map(Random, range(10)):
            annealer, vote = Annealer(layout, 0, cooling, rng), finished(Voting(layout, rng).draw(hubs))
            ended = finished(annealer.run(Annealed(vote, fitted(blank(16), vote.voters, layout, rng)), 30))
            if ended.charges:
                yield annealer, ended

    aimed, unaimed = list(timely_runs(Cooling())), list(timely_runs(Cooling(haste=0, near_miss=0)))
    assert len(aimed) > 2 * len(unaimed)
    assert limits.admit(assert_proven(problem, *aimed[0]))


def test_a_circuit_that_it_wrote_is_read_back_as_the_same_messages():
    problem, rng = problem_of("triangle-9"), Random(1)
    annealer, annealed = anneal(problem, Limits(), rng, 30)
    wiring = read(annealer.net(annealed), layout := Layout(problem))
    wiring = fitted(wiring, annealed.vote.voters, layout, rng)
    assert annealer.flaws(annealed._replace(wiring=wiring)) == 0
    assert list(map(int.bit_count, wiring.heard)) == list(map(int.bit_count, annealed.wiring.heard))


def test_under_many_placements_only_signals_that_two_values_can_reach_take_a_lock():
    problem = graph([3] * 4, combinations(range(4), 2), ["crash:3", "byzantine:2"])
    annealer, annealed = anneal(problem, Limits(), Random(1), 60)
    finals = [gate for slot, gate in annealer.net(annealed).gates.items() if slot % WIDTH == lib.FINAL]
    assert finals
    assert all(term.relay for gate in finals for term in gate)
    assert_proven(problem, annealer, annealed)


def test_an_improvement_that_the_checker_cannot_verify_is_not_handed_over():
    def hasty_check(*question, max_states, **options):
        return patient_check(*question, max_states=1, **options)

    problem = problem_of("triangle-9")
    annealer, annealed = anneal(problem, Limits(), Random(1), 10)
    net, referee = annealer.net(annealed), PlanReferee(problem, Limits(), hasty_check)
    assert referee.judge(net)
    assert len(referee.harvest.oversized) == 1
    referee.best = Charges(5000, 100, 20)
    assert not referee.judge(net)
    assert len(referee.harvest.oversized) == 1


def test_a_vote_that_is_too_large_costs_only_time():
    nodes = [f"a{i}" for i in range(16)]
    problem = Problem.on_network(f"lan = {{ price = 1, delay = 1 }}\n[sites]\na = {nodes}\n", ["byzantine:4"])
    annealer, annealed = anneal(problem, Limits(), Random(1), 1)
    assert not annealed.charges
    assert not annealer.net(annealed)


@pytest.mark.parametrize("seed", range(20))
def test_quorums_meet_in_a_node_that_does_not_lie_and_a_correct_origin_gets_one(seed):
    layout = Layout(solvable(rng := Random(seed)))
    voters, forgeries, *_ = finished(Voting(layout, rng).draw())
    for liars in {liars for liars, _ in forgeries if liars & ORIGIN}:
        barred = [nodes for others, nodes in forgeries if others == liars]
        every = sets_of(with_any(ONLY_EMPTY, voters & ~liars, layout.n))
        quorums = {votes for votes in every if all(votes & nodes for nodes in barred)}
        assert all(one & other for one, other in combinations_with_replacement(quorums, 2))
        assert {voters & ~liars & ~silent for silent in layout.silent_sets} <= quorums


@pytest.mark.parametrize("seed", range(10))
def test_terms_hold_on_just_the_sets_of_their_function(seed):
    rng = Random(seed)
    inputs = rng.randint(1, 8)
    least = family_of((rng.randrange(1, 1 << inputs) for _ in range(rng.randint(1, 12))), inputs)
    table, covered = with_any(least, (1 << inputs) - 1, inputs), 0
    for product in products(table, inputs):
        covered |= table_of(product, inputs)
    assert covered == table
