"""Origins of one shape share the work on their bounds, and each still gets what it would get alone."""

import pytest

from rbfoundry import api
from rbfoundry.catalog.requests.origins import submission
from rbfoundry.language.plan_bounds import floors
from rbfoundry.language.refusal import impossible_plans
from testbed.networks.realistic import drawn_network


@pytest.mark.parametrize("seed", range(6))
def test_each_origin_has_its_own_id_bound_and_refusal(seed):
    problem = drawn_network(seed)
    origins = problem.origins()
    least = [floors(one) for one in origins]
    price, delay = max(one.price for one in least), max(one.slowest.delay for one in least)
    for limits in (
        {"budget": price, "max_delay": delay},
        {"budget": price - 1},
        {"max_delay": delay - 1},
        {"max_sends": 1},
        {},
    ):
        question = api.Question(faults=problem.faults, network=problem.network_text, **limits)
        command, refusal = submission("r", "ada", question), impossible_plans(origins, *question.limits)
        assert (command.origins.ruled_out, command.impossible) == (refusal or (None, None))
    assert [(one.problem_id, one.nodes, one.lower_bound) for one in command.origins.each] == [
        (one.id, one.identity.ranks, floors(one).price) for one in origins
    ]


@pytest.mark.parametrize(("price", "step"), [(2, 1), (3, -1)])
def test_an_answer_does_not_depend_on_an_earlier_network_with_other_units(price, step):
    """The placements are the same, but the theorems for thresholds apply only where all units are single."""
    nodes, faults = list("abcde"), ("crash:2,uniform", "crash:1@vendor,uniform")
    singles = [[node] for node in nodes]
    for units, messages in [(singles, 18), ([nodes[:2], *singles[2:]], 12)][::step]:
        text = f"lan = {{ price = {price}, delay = 1 }}\nsites.hall = {nodes}\ndomains.vendor = {units}"
        command = submission("r", "ada", api.Question(faults=faults, network=text, budget=15 * price))
        assert {one.lower_bound for one in command.origins.each} == {messages * price}
        assert bool(command.impossible) == (messages > 15)
