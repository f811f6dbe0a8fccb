"""The written cases of testbed/streams/cases, on the real machine."""

import pytest

from testbed.streams.cases import CASES


@pytest.mark.parametrize("name", CASES)
def test_case(name):
    CASES[name]()
