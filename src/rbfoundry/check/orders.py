"""Chooses the order in which a space asks its questions. Any order is sound, but their sizes differ widely.

Every run answers every question, so asking one open question loses no run, whichever it is, and the space
becomes a tree. The plain order asks about upstream sends first, then locks, then who is left out, then faulty
messages. A send is upstream of another if it can happen at an earlier step of a run without faults.

The best order differs between protocols, often by a factor of 100, and between a space's three branches: an
origin that is not Byzantine, a node left out by one that is, and two values delivered. So each order is tried
on a sample of each branch. The sample uses integers and a fixed seed, never a clock, so `states` is the same
on every machine and any number of shards. One that runs out of time makes no choice. A sample usually takes a
fraction of a second, but up to a minute for a large vote through `next`, and counts toward the check's time.
The numbers are in journal/proof/checker-one-role-a-node.md.

Rivalry. While value 1 might take a node's lock, a trigger that holds there obliges nothing, so the bounds
cannot follow value 0 through that type. In a right protocol the reason why both values cannot get that far
lies upstream, and the search would find it again for every set of senders. So it may ask once whether value 1
takes any lock of the type. In a run that answers no, value 1 makes no `send` of the type, just as if each
lock were given to 0, and the state is read that way. In a run that answers yes, `forged` reaches at least one
of the locks, so a state in which it reaches none has no successors.

A sweep asks about the earliest wires first, and last about those that only forward a message. It gives up if
a set of answers survives, after 1,024 vectors of answers, with over 15 faulty nodes or 128 wires, or if a
node has over 128 rules or 128 different sets of senders in its tests. It yields no state or trace of its own.
"""

from dataclasses import dataclass
from enum import IntFlag
from typing import Any

from rbfoundry.check._native import lib
from rbfoundry.core.deadline import NEVER, Deadline, TimeUpError


class Order(IntFlag):
    """Departures from the plain order, which follows the messages from the origin."""

    PLAIN = 0
    RIVALRY = lib.RIVALRY_FIRST  # for the last type, and then its sends; suits votes among many nodes
    HELP = lib.HELP_FIRST  # any faulty message that would break a "never"; suits many small tests
    INFLUENCE = lib.INFLUENCE_FIRST  # the send that the most tests wait for; suits one role a node
    DOWNSTREAM = lib.DOWNSTREAM_FIRST  # the last sends; suits a crashing origin
    SWEEP = lib.SWEEP_FIRST
    RELAYS = lib.RELAYS_FIRST  # within a sweep; it then need not ask about a committee's votes


ORDERS = (Order.PLAIN, Order.RIVALRY, Order.INFLUENCE, Order.INFLUENCE | Order.HELP, Order.DOWNSTREAM)
SWEEPING = Order.SWEEP | Order.INFLUENCE | Order.HELP
"""Each state is swept, and only one that stays open is asked a question."""
SWEEPS = (SWEEPING, SWEEPING | Order.RELAYS)
SWEEP_BEAM = 2  # the placements of one branch take about as long as each other
QUICK_SWEEP = 12_000  # states; no other order could save much on that, once it has been sampled
MANY_RULES = 100  # with more, samples of the other orders often miss nearly all of their states
FAIR_SWEEP = 100_000  # states; a sweep that takes no longer is then chosen without those samples
MANY_ROLES = 10
UNEVEN_SWEEP = 2_000_000  # the same for a plan with so many roles
FEW_STATES = 2000  # a branch that is estimated at fewer keeps the plain order
FIRST_BEAM = 16  # states followed at each depth; such an estimate is often wrong by a factor of 3
STATES_PER_BEAM = 200  # a beam goes about 30 deep, so wider ones cost about 15% of the search
MAX_BEAM_RULES = 16_000  # a beam times the rules, so that a sample stays near a tenth of a second
HOPELESS = 6  # an order that is estimated at this many times the best is not tried again
MOST_STATES = 1 << 32  # that the kernel can estimate

Orders = tuple[Order, ...]
"""One for each `Branch` of native/api.h."""


def everywhere(order: Order) -> Orders:
    return (order,) * int(lib.BRANCHES)


def best_orders(
    space: Any, rules: int, deadline: Deadline = NEVER, horizon: int = MOST_STATES, *, is_uneven: bool = False
) -> Orders:
    """Leaves the kernel's space in some other order. Raises TimeUpError.

    Sweeps are slow to sample, and are not followed past the time of `horizon` states. A plan `is_uneven` if
    it has many roles. Only a sweep is then quick, and samples of other orders miss nearly all their states.
    """
    widest = min(MAX_BEAM_RULES // max(rules, 1), lib.MAX_BEAM)
    fair = min(UNEVEN_SWEEP, horizon) if is_uneven else FAIR_SWEEP * (rules > MANY_RULES)
    branches = (_Branch(space, number, deadline) for number in range(lib.BRANCHES))
    return tuple(_best_sweep(branch, fair) or _best_order(branch, widest, horizon) for branch in branches)


@dataclass(frozen=True, slots=True)
class _Branch:
    space: Any
    number: int
    deadline: Deadline

    def estimate(self, order: Order, beam: int, enough: int = MOST_STATES) -> int:
        """At most `enough`, which the kernel may overshoot by any amount."""
        lib.space_set_order(self.space, self.number, order)
        states: int = lib.space_estimate(self.space, self.number, beam, enough, self.deadline.at)
        if states == lib.OUT_OF_TIME:
            raise TimeUpError
        if states == lib.OUT_OF_MEMORY:
            raise MemoryError("no memory for a sample of the states")
        return min(states, enough)

    def sweeps_within(self, beam: int, states: int) -> bool:
        """Whether sweeping takes less time than this many states would."""
        return self.estimate(SWEEPING, beam, states) < states


def _best_sweep(branch: _Branch, states: int) -> Order | None:
    """None if neither way of sweeping takes less time than this many states would."""
    if not states:
        return None
    if branch.sweeps_within(SWEEP_BEAM, QUICK_SWEEP):
        return SWEEPING
    usual = branch.estimate(SWEEPING, 2 * SWEEP_BEAM, states)
    if branch.estimate(SWEEPING | Order.RELAYS, 2 * SWEEP_BEAM, usual) < usual:
        return SWEEPING | Order.RELAYS
    return SWEEPING if usual < states else None


def _best_order(branch: _Branch, widest: int, horizon: int) -> Order:
    beam = FIRST_BEAM
    plain = branch.estimate(Order.PLAIN, beam)
    if plain < FEW_STATES:
        return Order.PLAIN
    if branch.sweeps_within(SWEEP_BEAM, min(plain // 2, QUICK_SWEEP)):
        return SWEEPING
    sizes = {order: branch.estimate(order, beam) if order else plain for order in ORDERS}
    least = min(sizes.values())
    if least > QUICK_SWEEP and branch.sweeps_within(2 * SWEEP_BEAM, min(least, horizon)):
        return SWEEPING
    while True:
        least = min(sizes.values())
        hopeful = [order for order, size in sizes.items() if size <= HOPELESS * least]
        wider = min(least // (STATES_PER_BEAM * len(hopeful)), widest)
        if len(hopeful) == 1 or wider < 2 * beam:
            return min(sizes, key=sizes.__getitem__)
        beam = wider
        sizes = {order: branch.estimate(order, beam) for order in hopeful}
