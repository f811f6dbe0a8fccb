"""Describes a rule by a few categorical features that do not depend on the group's size, and the reverse."""

from collections.abc import Sequence

import numpy as np

from rbfoundry.core.model import Model
from rbfoundry.search.rows import (
    ACTION,
    AT,
    COUNT,
    DELIVER,
    FROM_ALL,
    NEXT,
    OFF,
    RELAY,
    SENDERS,
    SET_SIZE,
    TEST_WIDTH,
    TESTED,
    TO,
    Entries,
    Ints,
)

REACH = 12  # the largest offset and `next` that the features tell apart
OFFSETS = 2 * REACH + 1

# Each feature's number of values. Sending and delivering rules are counted apart.
SIZES = {
    "relay": 2,
    "broadcast": 2,
    "second": 2,
    "at": 2,  # 1 when the set is left open to every role
    "to": 2,
    "senders": 2,
    "next": REACH + 1,
    "count": (FROM_ALL + 1) * OFFSETS,
}
FIRST = dict(zip(SIZES, np.cumsum([0, *SIZES.values()]).tolist(), strict=False))
WIDTH = sum(SIZES.values())
RULE_VALUES = 2 * WIDTH + 1
IRRELEVANT = RULE_VALUES - 1

_MOST_FAULTS = 3
FAMILIES = (_MOST_FAULTS + 1) ** 2 * 2


def family_of(models: Sequence[Model]) -> int:
    """Requests of one family share what is learned about rules, whatever their group size."""
    liars = min(max(model.liars for model in models), _MOST_FAULTS)
    faults = min(max(model.f for model in models), _MOST_FAULTS)
    return (liars * (_MOST_FAULTS + 1) + faults) * 2 + any(model.uniform for model in models)


def has_liars(family: int) -> bool:
    return family // 2 > _MOST_FAULTS


def describe(entries: Entries) -> tuple[Ints, Ints]:
    """For each live rule, the index of each feature's value, and the type that it tests."""
    owner, slot = np.nonzero(entries["pruned"][:, :, ACTION] != OFF)
    genes, pruned = entries["rules"][owner, slot].astype(np.intp), entries["pruned"][owner, slot]
    occupied = entries["occupied"][owner, None]
    is_open = genes[:, [AT, TO, SENDERS]] & occupied == occupied
    # Polishing makes every count absolute, so each is measured afresh from the nearest anchor.
    offsets = pruned[:, COUNT, None] - pruned[:, SET_SIZE, None] * np.arange(FROM_ALL + 1) // FROM_ALL
    anchor = np.abs(offsets).argmin(axis=1)
    values = np.column_stack(
        [
            pruned[:, ACTION] == RELAY,
            pruned[:, TESTED] == 0,
            pruned[:, TESTED + TEST_WIDTH] > 0,
            is_open,
            np.minimum(pruned[:, NEXT], REACH),
            anchor * OFFSETS + np.clip(np.choose(anchor, offsets.T), -REACH, REACH) + REACH,
        ]
    )
    values += np.array(list(FIRST.values())) + WIDTH * (pruned[:, ACTION, None] == DELIVER)
    values[pruned[:, SET_SIZE] < 2, -1] = IRRELEVANT
    return values, pruned[:, TESTED]
