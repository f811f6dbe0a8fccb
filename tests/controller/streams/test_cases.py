"""The written cases of testbed/streams/cases, on the real machine."""

import pytest

from testbed.streams.cases import CASES

# The cases that the machine still fails. journal/controller/streams-judge.md says why.
OPEN = []


@pytest.mark.parametrize("name", CASES)
def test_case(name, request):
    if name in OPEN:
        request.applymarker(pytest.mark.xfail(strict=True))
    CASES[name]()
