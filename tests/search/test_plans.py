"""The search on a network, through its interface. Every plan that it hands over is proved again."""

from functools import partial
from random import Random

import pytest

from rbfoundry.check import check
from rbfoundry.core.problem import Problem
from rbfoundry.language.cost import floodable
from rbfoundry.language.parse import parse
from rbfoundry.language.plan_bounds import floors, lowest_price
from rbfoundry.language.tariff import Charges
from rbfoundry.proof.prove import prove_plan
from rbfoundry.search.goal import Limits
from rbfoundry.search.nodes.fitting import to_net
from rbfoundry.search.nodes.layout import Layout
from rbfoundry.search.nodes.net import Net, Quorum, Term, delivery
from rbfoundry.search.plans.building import Builder
from rbfoundry.search.plans.referee import PlanReferee
from rbfoundry.search.plans.search import PlanSearch
from rbfoundry.search.plans.searcher import PlanSearcher
from rbfoundry.search.plans.steering import Steering
from rbfoundry.search.plans.tactics import PlanTactics
from rbfoundry.search.plans.thresholds import Thresholds
from rbfoundry.search.plans.voting import Voting
from rbfoundry.search.policy.guide import Guide
from rbfoundry.search.policy.weights import UNTRAINED
from testbed.networks.drawing import draw_problem
from testbed.networks.known import NETWORKS, known_plans, problem_of

MOST_STEPS = 3000


def patient_check(*question, seconds, **options):
    """The search's own limit is in seconds, which a loaded machine would miss."""
    return check(*question, seconds=None, **options)


patient_searcher = partial(PlanSearcher, checker=patient_check)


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
    searcher = patient_searcher(problem, 1)
    found = until(searcher, lambda _: searcher.settled)
    assert found[-1].charges.price == bound
    assert_proven(problem, found[-1])
    assert searcher.run(60).screened == 0


@pytest.mark.parametrize(
    "limits", [Limits(budget=300), Limits(max_delay=40), Limits(max_sends=5), Limits(400, 60, 6)], ids=str
)
def test_a_plan_keeps_the_limits(limits):
    problem = problem_of("triangle-9")
    searcher = patient_searcher(problem, 2)
    searcher.aim([limits])
    assert_proven(problem, until(searcher, lambda found: found and limits.admit(found[-1].charges))[-1])


def test_a_limit_that_a_theorem_rules_out_is_settled_at_once():
    searcher = patient_searcher(problem_of("triangle-9"), 1)
    searcher.aim([Limits(max_delay=3)])
    assert searcher.settled


def test_a_seed_that_is_right_is_an_answer_under_a_new_tariff():
    old = known_plans("mesh-12-outage")[0]
    text = old.problem.network_text.replace("price = 25", "price = 31")
    problem = Problem.on_network(text, old.problem.faults)
    searcher = patient_searcher(problem, 1)
    searcher.add_seed(old.source, old.problem.ranks)
    [found] = searcher.run(0).found
    assert found.source == old.source
    assert found.charges.price > old.costs[0]
    assert_proven(problem, found)


def test_a_bad_seed_only_costs_time():
    problem = problem_of("pair-8")
    searcher = patient_searcher(problem, 1)
    searcher.add_seed("not a protocol", problem.ranks)
    searcher.add_seed(known_plans("pair-8")[0].source, ("a1", "nobody"))
    searcher.add_seed("protocol p\non broadcast: send A to all\non A from origin: deliver\n", problem.ranks)
    assert_proven(problem, until(searcher, bool)[0])


def test_only_what_beats_the_bar_is_handed_over_until_it_is_lowered():
    searcher, bar = patient_searcher(problem_of("triangle-9"), 1), Charges(250, 30, 9)
    searcher.raise_bar(bar)
    assert not any(searcher.run(0).found for _ in range(100))
    assert not searcher.flush().found
    searcher.lower_bar(bar)
    assert until(searcher, bool)


@pytest.mark.parametrize("origin", ["a1", "b1", "c1", "d3"])
def test_every_origin_of_an_uneven_ring_gets_a_plan_at_once(origin):
    problem = problem_of("hard-ring-16").from_origin(origin)
    assert_proven(problem, until(patient_searcher(problem, 3), bool, steps=600)[0])


@pytest.mark.parametrize("seed", range(40))
def test_a_built_net_without_flaws_is_right_and_keeps_its_limit(seed):
    rng = Random(seed)
    while not lowest_price(problem := draw_problem(rng, rng.randint(4, 8), missing=0.2)):
        pass
    limit = rng.choice([None, 3 * floors(problem).slowest.delay])
    layout = Layout(problem, limit)
    building = Builder(layout, Voting(layout, rng), rng).build(10, hasty=rng.random() < 0.5)
    with pytest.raises(StopIteration) as stop:
        while True:
            next(building)
    if any((built := stop.value.value).flaws):
        return
    referee = PlanReferee(problem, patient_check)
    assert Limits(max_delay=limit).admit(referee.judge(built.net))
    assert_proven(problem, *referee.harvest.found)


@pytest.mark.parametrize("seed", range(12))
def test_what_a_walk_proves_on_a_network_is_verified_at_those_charges(seed):
    rng = Random(seed)
    while not lowest_price(problem := draw_problem(rng, rng.randint(5, 8), missing=0.2)):
        pass
    referee, offered = PlanReferee(problem, patient_check), []
    referee.offer = offered.append
    walks_alone = PlanTactics(annealed_share=0, dense_share=0, sparse_share=0, least_committee_share=0)
    steering = Steering(Guide("", 0, UNTRAINED), problem, Layout(problem), walks_alone, rng)
    search = PlanSearch(
        Layout(problem), Limits(), referee, steering, Thresholds(problem, 0, patient_check), rng
    )
    for _ in range(150):
        search.step()
    assert offered
    for candidate in offered[:: len(offered) // 4 + 1]:
        judge = PlanReferee(problem, patient_check)
        charges = judge.judge(candidate.build())
        assert judge.harvest.found
        assert all(exact <= estimate for exact, estimate in zip(charges, candidate.charges, strict=True))


def test_a_search_goes_on_from_the_plan_of_another_worker():
    known = next(plan for plan in known_plans("mesh-12") if ".fast" in plan.name)
    searcher = patient_searcher(known.problem, 1, tactics=PlanTactics(built_share=0))
    searcher.aim([Limits(max_delay=known.costs[1])])
    searcher.raise_bar(Charges(*known.costs[:3]))
    searcher.add_seed(known.source, known.problem.ranks)
    [found, *_] = until(searcher, bool)
    assert found.charges.price < known.costs[0]
    assert_proven(known.problem, found)


def test_delays_too_long_for_the_walks_clocks_are_scaled():
    text = problem_of("pair-8").network_text.replace("delay = 10", "delay = 10000")
    problem = Problem.on_network(text, ["byzantine:1"])
    searcher = patient_searcher(problem, 1)
    searcher.aim([Limits(max_delay=20_000)])
    found = until(searcher, lambda _: searcher.settled)[-1]
    assert found.charges.delay <= 20_000
    assert_proven(problem, found)


@pytest.mark.parametrize("name", sorted(set(NETWORKS) - {"hard-ring-16"}))
def test_a_known_plan_is_the_same_plan_after_being_a_net(name):
    for known in {plan.source: plan for plan in known_plans(name)}.values():
        net = to_net(parse(known.source, known.problem.adversary))
        assert PlanReferee(known.problem, patient_check).judge(net) == known.costs[:3]


def test_a_group_too_small_for_a_vote_gets_a_plan():
    problem = Problem.on_network(
        'lan = { price = 3, delay = 1 }\n[sites]\na = ["a1", "a2"]\n', ["byzantine:1"]
    )
    [found] = until(patient_searcher(problem, 1), bool)
    assert found.charges.price == 3
    assert_proven(problem, found)


def test_another_origins_plan_is_a_start():
    """The sites are alike but for a price, so no other start could reach this one so soon."""
    known = next(plan for plan in known_plans("mesh-12-outage") if plan.costs[0] == 522)
    text = known.problem.network_text.replace('["c", "d"], price = 10', '["c", "d"], price = 11')
    problem = Problem.on_network(text, known.problem.faults).from_origin("b2")
    searcher = patient_searcher(problem, 1)
    searcher.aim([Limits(budget=640)])
    searcher.add_seed(known.source, known.problem.ranks)
    found = until(searcher, lambda found: found and found[-1].charges.price <= 640, steps=100)
    assert_proven(problem, found[-1])


def test_a_circuit_that_counts_a_signal_which_is_never_sent_is_judged_without_it():
    known = known_plans("pair-8")[0]
    net = to_net(parse(known.source, known.problem.adversary))
    idle = Term((Quorum(1, 1 << delivery(0) - 1),))
    net = Net(net.size, {**net.gates, delivery(1): (*net.gates[delivery(1)], idle)})
    assert PlanReferee(known.problem, patient_check).judge(net) == known.costs[:3]
