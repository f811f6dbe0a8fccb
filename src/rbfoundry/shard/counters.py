"""A shard's tallies as they travel, and their sum: the accounts of the whole check.

`core.accounts` decides whether the sum balances.
"""

from collections.abc import Mapping

import msgspec
import numpy as np
from numpy.typing import NDArray

from rbfoundry.core.accounts import Accounts, RangeAccount, Reduction, Tally, range_bounds
from rbfoundry.shard.plan import NOBODY, Plan, name_ranges

Tallies = NDArray[np.uint64]
"""A row for each range: a count of states and the sum of their hashes. Both wrap round."""

WIRE = np.dtype("<u8")
_HELD_COLUMNS = 5
_STORED = 1


def new_tallies(ranges: int) -> Tallies:
    return np.zeros((ranges, 2), np.uint64)


class Counters(msgspec.Struct, frozen=True, array_like=True):
    """`generated` covers every range. `held` covers the shard's own, as `Partition.held` gives it.

    The two totals are kept apart from the tallies. Without them, a recovery that zeroed a lost range's
    tallies on both sides would leave accounts that balance, for a search with a hole in it.
    """

    generated: bytes
    held: bytes
    ever_generated: int
    in_store: int


def add_up(plan: Plan, counters: Mapping[int, Counters], reduction: Reduction) -> Accounts:
    """Raises ValueError if a shard's counters do not fit the plan, or its own totals."""
    if waiting := plan.ranges_of(NOBODY):
        raise ValueError(f"no shard holds {name_ranges(waiting)}")
    ranges = len(plan.owners)
    owners = np.array(plan.owner_incarnations())
    generated = new_tallies(ranges)
    held = np.zeros((ranges, _HELD_COLUMNS, 2), np.uint64)
    for incarnation, counted in counters.items():
        own = owners == incarnation
        its_generated = np.frombuffer(counted.generated, WIRE).reshape(ranges, 2)
        generated += its_generated
        held[own] = np.frombuffer(counted.held, WIRE).reshape(int(own.sum()), _HELD_COLUMNS, 2)
        tallied = (int(its_generated[:, 0].sum()), int(held[own, _STORED, 0].sum()))
        if tallied != (counted.ever_generated, counted.in_store):
            raise ValueError(
                f"the shard of {name_ranges(plan.ranges_of(incarnation))} tallies {tallied[0]} states "
                f"generated and {tallied[1]} stored, but has generated {counted.ever_generated} "
                f"and holds {counted.in_store}"
            )
    rows = np.concatenate([generated[:, None], held[:, :-1]], axis=1).tolist()
    accounts = []
    for index, row in enumerate(rows):
        made, received, stored, duplicates, expanded = map(Tally._make, row)
        low, high = range_bounds(index, ranges)
        accounts.append(RangeAccount(low, high, made, received, stored, duplicates, expanded))
    return Accounts(reduction, Tally(*held[:, -1].sum(axis=0).tolist()), tuple(accounts))
