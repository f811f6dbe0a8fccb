"""One origin's whole search, which ends by itself."""

from itertools import count

from rbfoundry.language.plan_bounds import floors
from rbfoundry.proof.prove import prove_plan
from rbfoundry.search.goal import Limits
from rbfoundry.search.plans.ground import Ground
from rbfoundry.search.plans.solving import Budget, solve
from rbfoundry.search.plans.stopping import Outlook, Stopping
from rbfoundry.search.plans.tactics import PlanTactics
from testbed.networks.known import problem_of
from testbed.networks.topologies import ring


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


def test_a_search_goes_on_for_longer_the_more_it_is_likely_to_gain():
    problem = problem_of("triangle-9")
    ground, price = Ground(problem, Limits(), 1, PlanTactics()), 2 * floors(problem).price
    usual = Outlook(price, idle=1, forecast=price, failing=0)

    def steps(worth=4, **changes):
        stopping = Stopping(ground, Budget(worth=worth))
        return next(age for age in count() if stopping.has_stalled(age, usual._replace(**changes)))

    longer = steps(worth=8), steps(idle=0), steps(forecast=0.9 * price), steps(failing=1)
    assert min(longer) > steps() > steps(price=0.6 * price, forecast=0.6 * price) > 0


def test_one_origin_of_many_has_time_for_several_starts_even_near_the_lower_bound():
    """Under one liar the first few shapes of a ring of pairs differ by a tenth, and each takes 20 steps."""
    problem = ring([2] * 8, ["byzantine:1"])
    ground, price = Ground(problem, Limits(), 1, PlanTactics()), 1.2 * floors(problem).price
    stopping = Stopping(ground, Budget(worth=1 / 16))
    assert not stopping.has_stalled(500, Outlook(price, idle=1, forecast=price, failing=0))
