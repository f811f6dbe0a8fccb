"""The policies that were not chosen, and the default with each part switched off, still run."""

import pytest

from benchmarks.learning import ABLATIONS, POLICIES
from benchmarks.search import first_answer, tight

MAKERS = POLICIES | ABLATIONS


@pytest.mark.parametrize("name", MAKERS)
def test_every_policy_answers_an_easy_request(name):
    assert first_answer(MAKERS[name], tight(7, "byzantine:1"), seed=1, cap=600) < 600
