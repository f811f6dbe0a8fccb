"""The whole check in one process, within limits on states, memory and time.

The search is depth first. After every 400 KB of states, or as long in sweeps, it dives from one of the oldest
that wait, so that one vast placement cannot hide a violation in another. That changes nothing about a pass.

The answers inside a sweep are not stored, and do not count as `states`. So that a limit of K states still
bounds the time, a check also stops once its sweeps have taken as long as K states would, or 200,000 if that
is more. The sample that chooses the order follows no sweep past four times that.
"""

import logging
from collections.abc import Callable

from rbfoundry.check._native import ffi, lib
from rbfoundry.check.conclude import Ending, Stopped, conclude, out_of_time
from rbfoundry.check.orders import MOST_STATES, Order, everywhere
from rbfoundry.check.space import Space, TooLargeError
from rbfoundry.check.store import NO_MEMORY, Room, Store, StoreFullError
from rbfoundry.core.accounts import HASH_SPACE, Accounts, RangeAccount, Reduction
from rbfoundry.core.adversary import Faults
from rbfoundry.core.deadline import NEVER, Deadline, TimeUpError
from rbfoundry.core.protocol import Protocol
from rbfoundry.core.verdict import Reason, Verdict
from rbfoundry.language.canonical import key_of
from rbfoundry.language.cost import Cost, require_few_placements

DEFAULT_SECONDS = 600.0
DEFAULT_BYTES = 2 << 30
_BYTES_BETWEEN_LOOKS = 400_000  # of states expanded, before a look at the clock and for an interrupt
_LEAST_SWEPT = 200_000  # a limit on states bounds the sweeps too, but always allows this many states' time
_ESTIMATE_ERROR = 4  # a sweep that is estimated at this many times the limit would not end within it

Progress = Callable[[int, int], None]
"""Called now and then with the number of states stored, and how many of them wait to be expanded."""


def check(
    protocol: Protocol,
    model: Faults,
    *,
    reduce: Reduction = Reduction.FULL,
    max_states: int | None = None,
    seconds: float | None = DEFAULT_SECONDS,
    max_bytes: int = DEFAULT_BYTES,
    key: str | None = None,
    cost: Cost | None = None,
    progress: Progress | None = None,
    order: Order | None = None,
) -> Verdict:
    """The explicit-state checker's verdict alone. Only `rbfoundry.proof.prove` makes one fit to hand over.

    `order` is for tests and measurements. Without it the checker chooses the order of its questions.
    """
    deadline = Deadline(seconds)
    # Either may refuse, so they go before the search.
    if cost is None:
        require_few_placements(protocol, model)
    key = key or key_of(protocol, model)
    space, states = None, 0
    ending: Ending
    try:
        orders = () if order is None else everywhere(order)
        space = Space(protocol, model, reduce, orders, deadline, horizon_of(max_states))
        store = Store(space, Room(max_bytes), max_states)
        ending = explore(store, deadline, progress)
        states = len(store)
    except (TimeUpError, TooLargeError) as error:
        ending = stopped_by(error, deadline)
    except MemoryError:
        ending = Stopped(Reason.MEMORY_LIMIT, NO_MEMORY)
    except Exception as error:
        logging.getLogger(__name__).exception("the checker broke down")
        ending = Stopped(Reason.ERROR, f"the checker broke down: {error!r}")
    return conclude(
        protocol, model, reduce, ending, states=states, key=key, cost=cost, space=space, deadline=deadline
    )


def horizon_of(max_states: int | None) -> int:
    """How far the sample that chooses a space's orders need look."""
    return MOST_STATES if max_states is None else _ESTIMATE_ERROR * max(max_states, _LEAST_SWEPT)


def stopped_by(error: TimeUpError | TooLargeError, deadline: Deadline) -> Stopped:
    """The end of a check whose space could not be built."""
    if isinstance(error, TooLargeError):
        return Stopped(Reason.TOO_LARGE, str(error))
    return out_of_time(deadline, "while choosing the order in which to explore states")


def explore(store: Store, deadline: Deadline = NEVER, progress: Progress | None = None) -> Ending:
    """Search the whole space of an empty store."""
    stack, violating = ffi.gc(ffi.new("Buffer *"), lambda stack: lib.free(stack.bytes)), ffi.new("uint64_t *")
    quota = _BYTES_BETWEEN_LOOKS // store.space.width
    dives = 0
    while (status := lib.store_search(store.native, stack, quota, deadline.at, violating)) == lib.MORE:
        # Dive from one of the oldest waiting states, or one vast placement would hide the others' violations.
        waiting, count = ffi.cast("uint32_t *", stack.bytes), stack.used // 4
        waiting[count - 1], waiting[dives % count] = waiting[dives % count], waiting[count - 1]
        dives += 1
        if deadline.left < 0:
            return out_of_time(deadline, f"at {len(store):,} states")
        if (swept := dives * quota) > max(store.native.max_states, _LEAST_SWEPT):
            return Stopped(
                Reason.STATE_LIMIT, f"stopped at {len(store):,} states, and sweeps worth {swept:,}"
            )
        if progress:
            progress(len(store), len(store) - store.counters.expanded.states)
    if status == lib.VIOLATION:
        return store.states(violating[0], violating[0] + 1)
    try:
        store.raise_if_full(status)
    except StoreFullError as error:
        return Stopped(error.reason, str(error))
    generated, received, stored, duplicates, expanded, placements = store.counters
    whole = RangeAccount(0, HASH_SPACE, generated, received, stored, duplicates, expanded)
    return Accounts(store.space.reduce, placements, (whole,))
