"""Runs the annealer over wirings, and proves what it finds."""

from rbfoundry.language.plan_bounds import lowest_price
from rbfoundry.proof.prove import prove_plan
from rbfoundry.search.goal import Limits
from rbfoundry.search.plans.annealer import Annealed, Annealer
from rbfoundry.search.plans.layout import Layout
from rbfoundry.search.plans.referee import PlanReferee
from rbfoundry.search.plans.tactics import Cooling
from rbfoundry.search.plans.voting import Voting
from rbfoundry.search.plans.wirings import blank, fitted
from testbed.networks.drawing import draw_problem
from tests.search.on_networks import finished, patient_check


def solvable(rng):
    while True:
        problem = draw_problem(rng, rng.randint(4, 9), missing=0.2)
        if lowest_price(problem) and Voting(Layout(problem), rng).can_vote((1 << problem.n) - 1):
            return problem


def anneal(problem, limits, rng, slices):
    layout = Layout(problem, limits.max_delay)
    annealer, vote = (
        Annealer(layout, limits.max_sends or 0, Cooling(), rng),
        finished(Voting(layout, rng).draw()),
    )
    start = Annealed(vote, fitted(blank(problem.n), vote.voters, layout, rng))
    return annealer, finished(annealer.run(start, 2 * slices))


def assert_proven(problem, annealer, annealed):
    referee = PlanReferee(problem, Limits(), patient_check)
    assert referee.judge(annealer.net(annealed))
    [found] = referee.harvest.found
    verdict, charges = prove_plan(found.source, problem.ranked(found.ranks))
    assert verdict.outcome == "verified"
    assert charges.price <= annealed.charges.price
    return charges
