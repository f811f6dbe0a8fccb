"""The written cases of testbed/streams/cases, on the real machine."""

import pytest

from testbed.streams.cases import CASES

# The cases that the machine still fails. journal/controller/streams-judge.md says why.
OPEN = ["a_closing_falls_between_a_listing_and_its_counts"]


@pytest.mark.parametrize("name", CASES)
def test_case(name, request):
    if name in OPEN:
        request.applymarker(pytest.mark.xfail(strict=True))
    CASES[name]()
