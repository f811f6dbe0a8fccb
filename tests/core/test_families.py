"""Families of sets, against plain lists of them."""

import math

from hypothesis import given
from hypothesis import strategies as st

from rbfoundry.core.families import cheapest, family_of
from rbfoundry.core.protocol import ranks


@given(st.sets(st.integers(0, 63)), st.lists(st.sampled_from([0, 1, 2, 5, math.inf]), min_size=6, max_size=6))
def test_the_cheapest_set_is_the_lowest_of_those_with_the_least_price(sets, prices):
    priced = [(sum(prices[rank] for rank in ranks(nodes)), nodes) for nodes in sets]
    assert cheapest(family_of(sets, 6), prices) == min([(math.inf, 0), *priced])
