"""The whole check in one process, within limits on states, memory and time."""

import logging
import time
from collections.abc import Callable

from rbfoundry.check._native import ffi, lib
from rbfoundry.check.conclude import Ending, Stopped, conclude
from rbfoundry.check.orders import Order, everywhere
from rbfoundry.check.space import Space, TooLargeError
from rbfoundry.check.store import Room, Store, StoreFullError
from rbfoundry.core.accounts import HASH_SPACE, Accounts, RangeAccount, Reduction
from rbfoundry.core.model import Model
from rbfoundry.core.protocol import Protocol
from rbfoundry.core.verdict import Reason, Verdict
from rbfoundry.language.canonical import canonical
from rbfoundry.language.cost import Cost
from rbfoundry.language.cost import cost as cost_of

DEFAULT_SECONDS = 600.0
DEFAULT_BYTES = 2 << 30
_BYTES_BETWEEN_LOOKS = 400_000  # of states expanded, before a look at the clock and for an interrupt
_LEAST_SWEPT = 200_000  # a limit on states bounds the sweeps too, but always allows this many states' time

Progress = Callable[[int, int], None]
"""Called now and then with the number of states stored, and how many of them wait to be expanded."""


def check(
    protocol: Protocol,
    model: Model,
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
    # Either may refuse, so they go before the search.
    cost, key = cost or cost_of(protocol, model), key or canonical(protocol).key(model)
    space, states = None, 0
    ending: Ending
    try:
        space = Space(protocol, model, reduce, () if order is None else everywhere(order))
        store = Store(space, Room(max_bytes), max_states)
        ending = explore(store, seconds, progress)
        states = len(store)
    except TooLargeError as error:
        ending = Stopped(Reason.TOO_LARGE, str(error))
    except MemoryError:
        ending = Stopped(Reason.MEMORY_LIMIT, "the machine ran out of memory")
    except Exception as error:
        logging.getLogger(__name__).exception("the checker broke down")
        ending = Stopped(Reason.ERROR, f"the checker broke down: {error!r}")
    return conclude(protocol, model, reduce, ending, states=states, key=key, cost=cost, space=space)


def explore(store: Store, seconds: float | None = None, progress: Progress | None = None) -> Ending:
    """Search the whole space of an empty store."""
    started = time.monotonic()
    stack, violating = ffi.gc(ffi.new("Buffer *"), lambda stack: lib.free(stack.bytes)), ffi.new("uint64_t *")
    quota = _BYTES_BETWEEN_LOOKS // store.space.width
    dives = 0
    while (status := lib.store_search(store.native, stack, quota, violating)) == lib.MORE:
        # Dive from one of the oldest waiting states, or one vast placement would hide the others' violations.
        waiting, count = ffi.cast("uint32_t *", stack.bytes), stack.used // 4
        waiting[count - 1], waiting[dives % count] = waiting[dives % count], waiting[count - 1]
        dives += 1
        if seconds is not None and time.monotonic() - started > seconds:
            return Stopped(Reason.TIME_LIMIT, f"stopped after {seconds:g} s, at {len(store):,} states")
        if (swept := dives * quota) > max(store.native.max_states, _LEAST_SWEPT):
            return Stopped(
                Reason.STATE_LIMIT, f"stopped at {len(store):,} states, and sweeps worth {swept:,}"
            )
        if progress:
            progress(len(store), len(store) - store.books.expanded.states)
    if status == lib.VIOLATION:
        return store.states(violating[0], violating[0] + 1)
    try:
        store.raise_if_full(status)
    except StoreFullError as error:
        return Stopped(error.reason, str(error))
    generated, received, stored, duplicates, expanded, placements = store.books
    whole = RangeAccount(0, HASH_SPACE, generated, received, stored, duplicates, expanded)
    return Accounts(store.space.reduce, placements, (whole,))
