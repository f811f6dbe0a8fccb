import random

import pytest

from rbfoundry.core.deadline import Deadline, TimeUpError
from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import Action, ranks
from rbfoundry.language import cost as costs
from rbfoundry.language.cost import cost, floodable
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import MissingLinkError, charges, traffic
from testbed.networks.known import known_plans, problem_of
from testbed.networks.plans import edited, start

LINE = """lan = { price = 1, delay = 1 }
links = [{ between = ["a", "b"], price = 10, delay = 5 }, { between = ["b", "c"], price = 30, delay = 7 }]
[sites]
a = ["a1"]
b = ["b1", "b2"]
c = ["c1"]
"""
RELAYED = """protocol relayed
role b = 2
role c = 1
on broadcast: send A to origin+b
at b on A from origin: send A to c
on A from all: deliver
"""


def charged(source, problem, **options):
    return charges(parse(source, problem.adversary), problem.adversary, problem.network, **options)


def test_a_message_to_oneself_is_free_and_the_others_take_their_links():
    problem = Problem.on_network(LINE, ["crash:1"])
    assert charged(RELAYED, problem) == (80, 12, 2)
    assert traffic(parse(RELAYED, problem.adversary)) == {(0, 1): 1, (0, 2): 1, (1, 3): 1, (2, 3): 1}


def test_there_is_no_delay_if_a_placement_stops_a_delivery():
    assert charged(RELAYED, Problem.on_network(LINE, ["outage:1@site"])) == (80, None, 2)


def test_members_of_one_role_may_differ_in_their_delays():
    slow = LINE.replace("7 }]", '7 }, { between = ["b1", "c1"], price = 30, delay = 70 }]')
    assert charged(RELAYED, Problem.on_network(slow, ["crash:1"])).delay == 75


@pytest.mark.parametrize(
    "rule", ["at c on B from b: send B to origin", "at c on A from b: send A to next 1 of all"]
)
def test_a_rule_needs_its_links_even_if_it_never_fires(rule):
    with pytest.raises(MissingLinkError, match=r"needs a link .* between a1 and c1$"):
        charged(RELAYED + rule, Problem.on_network(LINE, ["crash:1"]))


def test_a_plan_may_use_n_but_not_f():
    adversary = Problem.on_network(LINE, ["crash:1"]).adversary
    assert parse(RELAYED.replace("b = 2", "b = n-2"), adversary) == parse(RELAYED, adversary)
    with pytest.raises(InputError, match="line 2, column 12: a plan for a network cannot use f"):
        parse(RELAYED.replace("b = 2", "b = 2*f"), adversary)


def test_more_placements_than_lanes_give_the_same_costs(monkeypatch):
    monkeypatch.setattr(costs, "LANES", 7)
    monkeypatch.setattr(costs, "_listed_lanes", costs._listed_lanes.__wrapped__)
    plan = known_plans("ring-15")[0]
    protocol = parse(plan.source, plan.problem.adversary)
    assert (*charged(plan.source, plan.problem), *cost(protocol, plan.problem.adversary)) == plan.costs


def test_the_delay_keeps_to_a_deadline():
    with pytest.raises(TimeUpError):
        charged(known_plans("pair-8")[0].source, problem_of("pair-8"), deadline=Deadline(-1))


def test_a_plan_is_floodable_just_if_one_placements_liars_can_trigger_a_relay():
    rng, found = random.Random(0), []
    for _ in range(150):
        case = start(rng)
        for _ in range(5):
            try:
                problem, protocol = case = edited(rng, case)
            except InputError:
                continue
            expected = any(
                all((test.senders & liars & ~(1 << rank)).bit_count() >= test.count for test in rule.tests)
                for rule in protocol.rules
                if rule.action is Action.RELAY and rule.tests
                for rank in ranks(rule.at)
                for liars, *_ in problem.adversary.placements
            )
            assert floodable(protocol, problem.adversary) == expected
            found.append(expected)
    assert 20 < sum(found) < len(found) / 2
