"""Origins of one shape share the work on their bounds, and each still gets what it would get alone."""

import pytest

from rbfoundry import api
from rbfoundry.catalog.origins import submission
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
