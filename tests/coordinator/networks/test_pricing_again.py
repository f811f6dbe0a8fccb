"""Pricing yields only the cheapest start, so it is done again once something has been doubted."""

from tests.catalog.scenes import with_the_best_protocol_disputed_meanwhile
from tests.coordinator.for_networks import DEAR, price


def test_no_plan_is_dearer_than_a_covering_protocol_after_a_cheaper_one_is_disputed():
    assert with_the_best_protocol_disputed_meanwhile().prices("first")["a1"] == price(DEAR)
