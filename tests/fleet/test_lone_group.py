"""A group that has had the workers to itself has had its share of them."""

from unittest.mock import Mock

import pytest

from rbfoundry.fleet.solve import _lack


@pytest.mark.parametrize(("workers", "is_starved"), [(2, False), (3, True), (0, True)])
def test_two_cores_are_enough_for_three_kinds_of_origin_if_there_are_no_more(workers, is_starved):
    request = Mock(
        state="done", unserved=(), question=Mock(seconds=6), effort=Mock(seconds=6, cpu_seconds=11.5)
    )
    request.plans = [Mock(origin=name, optimal=False) for name in "abc"]
    request.fronts = [Mock(origins=[name]) for name in "abc"]
    client = Mock(status=lambda: Mock(workers=[Mock()] * workers))
    assert bool(_lack(request, client)) == is_starved
