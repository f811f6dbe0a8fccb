"""The committee annealer, against both checkers on drawn networks."""

from itertools import islice
from random import Random

import pytest

from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import ORIGIN, ranks
from rbfoundry.language.plan_bounds import floors, lowest_price
from rbfoundry.proof.prove import prove_plan
from rbfoundry.search.goal import Limits
from rbfoundry.search.nodes.layout import Layout
from rbfoundry.search.plans.committees.search import Committees
from rbfoundry.search.plans.referee import PlanReferee
from rbfoundry.search.plans.searcher import PlanSearcher
from rbfoundry.search.plans.tactics import CommitteeTactics
from rbfoundry.search.plans.voting import Voting
from testbed.networks.drawing import draw_problem
from testbed.networks.known import problem_of
from tests.search.test_annealer import patient_check

BRIEF = CommitteeTactics(first_slices=1, lengthening=1.2, fresh_share=0.1, alike_share=0.1, relaying_share=1)


def plans_of(problem, limits, rng, slices):
    """Every plan that is the best so far for its committee, with the charges that the annealer claims."""
    layout, plans = Layout(problem, limits.max_delay), []
    committees = Committees(layout, limits.max_sends or 0, Voting(layout, rng), BRIEF, rng)
    for _ in islice(committees.run(lambda: float("inf"), lambda *plan: not plans.append(plan)), slices):
        pass
    return plans


def proven_charges(problem, found):
    verdict, charges = prove_plan(found.source, problem.ranked(found.ranks))
    assert verdict.outcome == "verified"
    return charges


@pytest.mark.parametrize("seed", range(4))
def test_every_plan_is_verified_and_costs_no_more_than_it_claims(seed):
    rng, proved = Random(seed), 0
    while proved < 25:
        problem = draw_problem(rng, rng.randint(4, 10), missing=0.15)
        if not (any(problem.adversary.liar_sets) and lowest_price(problem)):
            continue
        limits = Limits(None, rng.choice([None, 4 * floors(problem).slowest.delay]), rng.choice([None, 12]))
        for net, claimed in plans_of(problem, limits, rng, 60):
            referee, proved = PlanReferee(problem, patient_check), proved + 1
            assert referee.judge(net)
            charges = proven_charges(problem, *referee.harvest.found)
            assert limits.admit(charges)
            assert charges.price <= claimed.price


def test_a_smallest_committee_can_vote_and_holds_no_other():
    voting = Voting(Layout(problem_of("mesh-12-outage")), Random(0))
    committees = voting.smallest_committees()
    assert committees
    for members in committees:
        assert voting.can_vote(members)
        assert not members & ORIGIN
        assert not any(members ^ 1 << node in committees for node in ranks(members))


def test_three_liars_need_nine_members():
    problem = Problem.on_network(problem_of("mesh-12").network_text, ["byzantine:3"])
    assert {one.bit_count() for one in Voting(Layout(problem), Random(0)).smallest_committees()} == {9}


def test_a_site_and_two_liars_get_a_plan_within_a_limit_on_sends():
    """The walks and the annealer over wirings found none here in a minute."""
    sites = dict(zip("abcdef", (3, 2, 2, 2, 3, 2), strict=True))
    links = [f'{{ between = ["{a}", "{b}"], price = 10, delay = 5 }}' for a in sites for b in sites if a < b]
    members = [f"{site} = {[f'{site}{i}' for i in range(size)]}" for site, size in sites.items()]
    text = "\n".join(["lan = { price = 1, delay = 1 }", f"links = [{', '.join(links)}]", "[sites]", *members])
    problem = Problem.on_network(text, ["outage:1@site,byzantine:2"])
    searcher = PlanSearcher(problem, 0, checker=patient_check)
    searcher.aim([Limits(max_sends=16)])
    found = next(found for _ in range(400) for found in searcher.run(0).found)
    assert proven_charges(problem, found).most_sends <= 16
