"""A search on a network is due a core for each kind of origin, however few workers answer."""

from unittest.mock import Mock

import pytest

from rbfoundry.fleet.answers.solve import _lack


@pytest.mark.parametrize(("cpu_seconds", "is_starved"), [(6, True), (11.5, True), (15, False)])
def test_three_kinds_of_origin_need_three_cores(cpu_seconds, is_starved):
    effort = Mock(seconds=6, cpu_seconds=cpu_seconds)
    request = Mock(state="done", unserved=(), question=Mock(seconds=6), effort=effort)
    request.plans = [Mock(origin=name, optimal=False) for name in "abc"]
    request.fronts = [Mock(origins=[name]) for name in "abc"]
    assert bool(_lack(request)) == is_starved
