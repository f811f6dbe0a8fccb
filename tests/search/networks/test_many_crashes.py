"""Without liars, a plan needs no majority."""

import pytest

from rbfoundry.core.problem import Problem
from tests.search.on_networks import searching, until


@pytest.mark.parametrize(("n", "crashes"), [(3, 2), (4, 3), (6, 3), (8, 7)])
def test_a_group_of_which_half_or_more_may_crash_soon_has_a_plan(n, crashes):
    network = (
        'lan = { price = 1, delay = 1 }\nlinks = [{ between = ["a", "b"], price = 30, delay = 600 }]\n'
        f'[sites]\na = ["a0"]\nb = {[f"b{number}" for number in range(1, n)]}\n'
    )
    for origin in Problem.on_network(network, (f"crash:{crashes}",), None).origins()[:2]:
        for seed in range(3):
            assert until(searching(origin, seed=seed), bool, 500)
