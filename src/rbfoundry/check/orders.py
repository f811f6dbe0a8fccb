"""Chooses the order in which a space asks its questions. Any order is sound, but their sizes differ widely.

No order is best for all protocols, so each is tried on a sample of the states. The choice depends on the
space alone, never on a clock, so every shard makes the same one. The numbers are in
journal/checker-one-role-a-node.md.
"""

from enum import IntFlag
from typing import Any

from rbfoundry.check._native import lib


class Order(IntFlag):
    """Departures from the plain order, which follows the messages from the origin."""

    PLAIN = 0
    RIVALRY = lib.RIVALRY_FIRST
    HELP = lib.HELP_FIRST
    INFLUENCE = lib.INFLUENCE_FIRST
    DOWNSTREAM = lib.DOWNSTREAM_FIRST


ORDERS = (Order.PLAIN, Order.RIVALRY, Order.INFLUENCE, Order.INFLUENCE | Order.HELP, Order.DOWNSTREAM)
FEW_STATES = 4000  # a branch that is estimated at fewer keeps the plain order
FIRST_BEAM = 16  # states followed at each depth; such an estimate is often wrong by a factor of 3
STATES_PER_BEAM = 200  # a beam goes about 30 deep, so wider ones cost about 15% of the search
HOPELESS = 6  # an order that is estimated at this many times the best is not tried again


def choose_orders(space: Any) -> None:
    for branch in range(lib.BRANCHES):
        lib.space_set_order(space, branch, _best_order(space, branch))


def _best_order(space: Any, branch: int) -> Order:
    beam = FIRST_BEAM
    plain = _estimate(space, branch, Order.PLAIN, beam)
    if plain < FEW_STATES:
        return Order.PLAIN
    sizes = {order: _estimate(space, branch, order, beam) if order else plain for order in ORDERS}
    while True:
        least = min(sizes.values())
        hopeful = [order for order, size in sizes.items() if size <= HOPELESS * least]
        wider = min(least // (STATES_PER_BEAM * len(hopeful)), lib.MAX_BEAM)
        if len(hopeful) == 1 or wider < 2 * beam:
            return min(sizes, key=sizes.__getitem__)
        beam = wider
        sizes = {order: _estimate(space, branch, order, beam) for order in hopeful}


def _estimate(space: Any, branch: int, order: Order, beam: int) -> int:
    lib.space_set_order(space, branch, order)
    states: int = lib.space_estimate(space, branch, beam)
    if states < 0:
        raise MemoryError("no memory for a sample of the states")
    return states
