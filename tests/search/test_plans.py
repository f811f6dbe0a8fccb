"""The search on a network, through its interface. Every plan that it hands over is proved again."""

import pytest

from rbfoundry.core.problem import Problem
from rbfoundry.language.cost import floodable
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import Charges
from rbfoundry.proof.prove import prove_plan
from rbfoundry.search.goal import Limits
from rbfoundry.search.plans.searcher import PlanSearcher
from testbed.networks.known import known_plans, problem_of

MOST_STEPS = 3000


def until(searcher, is_done, steps=MOST_STEPS):
    """What it hands over until `is_done` holds of that. The steps are counted, so load changes nothing."""
    found = []
    for _ in range(steps):
        found += searcher.run(0).found
        if is_done(found):
            return found
    pytest.fail(f"it found only {[one.charges for one in found]}")


def assert_proven(problem, found):
    ranked = problem.ranked(found.ranks)
    verdict, charges = prove_plan(found.source, ranked)
    assert (verdict.outcome, charges, found.ranks[0]) == ("verified", found.charges, problem.ranks[0])
    assert (verdict.key, verdict.messages, verdict.steps) == (*found.keys, found.messages, found.steps)
    assert not floodable(parse(found.source, ranked.adversary), ranked.adversary)


@pytest.mark.parametrize(("name", "bound"), [("pair-8", 78), ("vendors-12", 87)])
def test_a_search_stops_at_the_lower_bound(name, bound):
    problem = problem_of(name).from_origin("b2")
    searcher = PlanSearcher(problem, 1)
    found = until(searcher, lambda _: searcher.settled)
    assert found[-1].charges.price == bound
    assert_proven(problem, found[-1])
    assert searcher.run(60).screened == 0


@pytest.mark.parametrize(
    "limits", [Limits(budget=300), Limits(max_delay=40), Limits(max_sends=5), Limits(400, 60, 6)], ids=str
)
def test_a_plan_keeps_the_limits(limits):
    problem = problem_of("triangle-9")
    searcher = PlanSearcher(problem, 2)
    searcher.aim([limits])
    assert_proven(problem, until(searcher, lambda found: found and limits.admit(found[-1].charges))[-1])


def test_a_limit_that_a_theorem_rules_out_is_settled_at_once():
    searcher = PlanSearcher(problem_of("triangle-9"), 1)
    searcher.aim([Limits(max_delay=3)])
    assert searcher.settled


def test_a_seed_that_is_right_is_an_answer_under_a_new_tariff():
    old = known_plans("mesh-12-outage")[0]
    text = old.problem.network_text.replace("price = 25", "price = 31")
    problem = Problem.on_network(text, old.problem.faults)
    searcher = PlanSearcher(problem, 1)
    searcher.add_seed(old.source, old.problem.ranks)
    [found] = searcher.run(0).found
    assert found.source == old.source
    assert found.charges.price > old.costs[0]
    assert_proven(problem, found)


def test_a_bad_seed_only_costs_time():
    problem = problem_of("pair-8")
    searcher = PlanSearcher(problem, 1)
    searcher.add_seed("not a protocol", problem.ranks)
    searcher.add_seed(known_plans("pair-8")[0].source, ("a1", "nobody"))
    searcher.add_seed("protocol p\non broadcast: send A to all\non A from origin: deliver\n", problem.ranks)
    assert_proven(problem, until(searcher, bool)[0])


def test_only_what_beats_the_bar_is_handed_over_until_it_is_lowered():
    searcher, bar = PlanSearcher(problem_of("triangle-9"), 1), Charges(250, 30, 9)
    searcher.raise_bar(bar)
    assert not any(searcher.run(0).found for _ in range(100))
    assert not searcher.flush().found
    searcher.lower_bar(bar)
    assert until(searcher, bool)
