"""A find that the cluster turns down bars no other, however long the search has gone on since."""

import pytest

from rbfoundry.core.model import Model
from rbfoundry.search.goal import Goal
from rbfoundry.search.searcher import Searcher


@pytest.mark.parametrize("seed", range(4))
def test_a_search_that_has_settled_on_a_disputed_protocol_finds_another(seed):
    searcher = Searcher(Goal(7, (Model(7, crashes=5),)), seed)
    searcher.aim([(100, None)])
    found = [one for _ in range(1500) for one in searcher.run(0).found]
    assert searcher.settled
    for one in found:
        searcher.reject(one.source)
    assert any(searcher.run(0).found for _ in range(30_000))
