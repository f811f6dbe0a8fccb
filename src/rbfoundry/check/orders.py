"""Chooses the order in which a space asks its questions. Any order is sound, but their sizes differ widely.

No order is best for all protocols, so each is tried on a sample of the states. The choice depends on the
space alone, never on a clock, so every shard makes the same one. The numbers are in
journal/proof/checker-one-role-a-node.md.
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
    SWEEP = lib.SWEEP_FIRST


ORDERS = (Order.PLAIN, Order.RIVALRY, Order.INFLUENCE, Order.INFLUENCE | Order.HELP, Order.DOWNSTREAM)
SWEEPING = Order.SWEEP | Order.INFLUENCE | Order.HELP
"""Each state is swept, and only one that stays open is asked a question."""
SWEEP_BEAM = 2  # the placements of one branch take about as long as each other
QUICK_SWEEP = 12_000  # states; no other order could save much on that, once it has been sampled
FEW_STATES = 2000  # a branch that is estimated at fewer keeps the plain order
FIRST_BEAM = 16  # states followed at each depth; such an estimate is often wrong by a factor of 3
STATES_PER_BEAM = 200  # a beam goes about 30 deep, so wider ones cost about 15% of the search
MAX_BEAM_RULES = 16_000  # a beam times the rules, so that a sample stays near a tenth of a second
HOPELESS = 6  # an order that is estimated at this many times the best is not tried again

Orders = tuple[Order, ...]
"""One for each `Branch` of native/api.h."""


def everywhere(order: Order) -> Orders:
    return (order,) * int(lib.BRANCHES)


def best_orders(space: Any, rules: int) -> Orders:
    """Leaves the kernel's space in some other order."""
    widest = min(MAX_BEAM_RULES // max(rules, 1), lib.MAX_BEAM)
    return tuple(_best_order(space, branch, widest) for branch in range(lib.BRANCHES))


def _best_order(space: Any, branch: int, widest: int) -> Order:
    beam = FIRST_BEAM
    plain = _estimate(space, branch, Order.PLAIN, beam)
    if plain < FEW_STATES:
        return Order.PLAIN
    if _sweeps_within(space, branch, SWEEP_BEAM, min(plain // 2, QUICK_SWEEP)):
        return SWEEPING
    sizes = {order: _estimate(space, branch, order, beam) if order else plain for order in ORDERS}
    least = min(sizes.values())
    if least > QUICK_SWEEP and _sweeps_within(space, branch, 2 * SWEEP_BEAM, least):
        return SWEEPING
    while True:
        least = min(sizes.values())
        hopeful = [order for order, size in sizes.items() if size <= HOPELESS * least]
        wider = min(least // (STATES_PER_BEAM * len(hopeful)), widest)
        if len(hopeful) == 1 or wider < 2 * beam:
            return min(sizes, key=sizes.__getitem__)
        beam = wider
        sizes = {order: _estimate(space, branch, order, beam) for order in hopeful}


def _sweeps_within(space: Any, branch: int, beam: int, states: int) -> bool:
    """Whether sweeping takes less time than this many states would."""
    return _estimate(space, branch, SWEEPING, beam, states) < states


def _estimate(space: Any, branch: int, order: Order, beam: int, enough: int = 1 << 32) -> int:
    """At most `enough`, which the kernel may overshoot by any amount, and which may not pass its default."""
    lib.space_set_order(space, branch, order)
    states: int = lib.space_estimate(space, branch, beam, enough)
    if states < 0:
        raise MemoryError("no memory for a sample of the states")
    return min(states, enough)
