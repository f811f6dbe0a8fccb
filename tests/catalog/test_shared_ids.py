"""A cancel by an id that a batch shares with other work."""

import pytest

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.requests.batches import submission
from rbfoundry.ledger.application import Rejected
from tests.catalog.bench import Bench

OLGA, QUESTION = api.Engineer("olga", operator=True), api.Question(7, ("byzantine:1",), 200)


def with_both(batch_owner):
    (bench := Bench()).submit("nightly", "ada")
    bench.do(submission("nightly", batch_owner, api.BatchPart((QUESTION,))))
    return bench


def meant(bench, by):
    return bench.do(c.CancelTask("nightly", by, may_be_batch=True)).kind


@pytest.mark.parametrize("by", [OLGA, api.Engineer("bob")])
def test_it_means_the_callers_own_batch_and_not_anothers_request(by):
    assert meant(bench := with_both(by.name), by) == "batch" and not bench.request("nightly").closed


def test_an_ended_request_hides_no_open_batch():
    bench = with_both("ada")
    assert [meant(bench, api.Engineer("ada")) for _ in range(2)] == ["request", "batch"]


def test_an_operator_who_owns_neither_must_say_which():
    with pytest.raises(Rejected, match="ada's request and bob's batch"):
        meant(with_both("bob"), OLGA)
