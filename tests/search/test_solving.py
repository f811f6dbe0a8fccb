"""One origin's whole search, which ends by itself."""

from rbfoundry.proof.prove import prove_plan
from rbfoundry.search.goal import Limits
from rbfoundry.search.plans.solving import Budget, solve
from testbed.networks.known import problem_of


def finds(problem, limits=Limits(), **options):  # noqa: B008
    return [found for harvest in solve(problem, limits, 1, **options) for found in harvest.found]


def test_a_search_ends_by_itself_with_ever_cheaper_plans():
    problem = problem_of("triangle-9").from_origin("b1")
    found = finds(problem, budget=Budget(seconds=1e9))
    costs = [one.charges[:2] for one in found]
    assert costs == sorted(set(costs), reverse=True)
    verdict, charges = prove_plan(found[-1].source, problem.ranked(found[-1].ranks))
    assert (verdict.outcome, charges) == ("verified", found[-1].charges)


def test_a_search_for_a_price_that_no_plan_has_ends_too():
    problem = problem_of("triangle-9").from_origin("b1")
    assert finds(problem, Limits(budget=1), budget=Budget(seconds_for_first=1))
