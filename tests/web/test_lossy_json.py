"""The client passes on neither a number that JSON would drop, nor half a reply."""

import math

import pytest

from rbfoundry import api
from rbfoundry.client import Client
from rbfoundry.client.attempts import Reply
from rbfoundry.core.errors import InputError
from rbfoundry.net.metrics import response
from tests.web.staged import TOKEN
from tests.web.test_client_faults import BOTH, QUESTION, network, request  # noqa: F401


@pytest.mark.parametrize("limit", [{"seconds": math.nan}, {"max_delay": math.nan}, {"max_steps": math.inf}])
def test_a_limit_that_is_not_finite_is_refused_unsent(network, limit):  # noqa: F811
    network.answer = lambda port, call: request("done")
    question, client = api.Question(7, ("crash:1",), 12, **limit), Client(BOTH, TOKEN)
    for call in lambda: client.submit(question), lambda: client.submit_batch([QUESTION, question]):
        with pytest.raises(InputError, match="finite"):
            call()
    assert not network.calls


def test_metrics_that_a_proxy_has_cut_short_are_asked_for_again(network):  # noqa: F811
    whole = response(list).body
    bodies = iter([whole.partition(b"\n")[0] + b"\n", whole])
    network.answer = lambda port, call: Reply(200, next(bodies), False)
    assert Client(BOTH, TOKEN).metrics() == whole
