"""A group that has had the workers to itself has had its share of them."""

from unittest.mock import Mock

import pytest

from rbfoundry.fleet.solve import _lack


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/lone-network-group-unfinished.md")
def test_two_cores_are_enough_for_a_group_with_three_kinds_of_origin():
    request = Mock(
        state="done", unserved=(), question=Mock(seconds=6), effort=Mock(seconds=6, cpu_seconds=11.5)
    )
    request.plans = [Mock(origin=name, optimal=False) for name in "abc"]
    request.fronts = [Mock(origins=[name]) for name in "abc"]
    assert not _lack(request)
