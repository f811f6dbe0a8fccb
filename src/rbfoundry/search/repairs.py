"""Edits that take their details from a candidate's counterexample, applied to a whole batch at once.

Each makes one rule fare otherwise in that very run. Which one to try, and where, is the policy's business.
"""

from itertools import product

import numpy as np

from rbfoundry.search.rows import (
    ACTION,
    ANCHOR,
    AT,
    EVERY_ROLE,
    FROM_NONE,
    OFF,
    OFFSET,
    RULES,
    SECOND_TEST,
    SENDERS,
    SET_SIZE,
    TESTED,
    TYPE,
    Dice,
    Entries,
    Ints,
)

_FITS = ("fit the count", "fit the counts of all that fared alike")
_FALLBACKS = tuple(
    f"fall back on {count} of {type_} at {nodes}"
    for nodes, count, type_ in product(
        ("the rule's nodes", "the starved role"),
        ("what was heard", "more than the liars"),
        ("the sent type", "the tested type", "any type"),
    )
)
NAMES = _FITS + _FALLBACKS


def apply(entries: Entries, slots: Ints, repairs: Ints, dice: Dice, liars: int) -> None:
    """Make repair `repairs[i]`, if there is such a one, to rule `slots[i]` of each entry, in place."""
    if len(fits := np.flatnonzero(repairs < len(_FITS))):
        _fit(entries, fits, slots[fits], repairs[fits])
    if len(rest := np.flatnonzero((repairs >= len(_FITS)) & (repairs < len(NAMES)))):
        _fall_back(entries, rest, slots[rest], repairs[rest] - len(_FITS), dice, liars)


def _fit(entries: Entries, index: Ints, slots: Ints, variants: Ints) -> None:
    """Lower a count to what a starved node heard, or raise it past what a forged value reached."""
    fates = entries["fates"][index]
    alike = fates == entries["fates"][index, slots, None]
    chosen = np.where(variants[:, None], alike, np.arange(RULES) == slots[:, None])
    rules, pruned = entries["rules"][index], entries["pruned"][index]
    counts = pruned[:, :, OFFSET] + entries["gaps"][index] * chosen
    entries["rules"][index, :, OFFSET] = counts - (pruned[:, :, SET_SIZE] * rules[:, :, ANCHOR] >> 1)


def _fall_back(entries: Entries, index: Ints, slots: Ints, variants: Ints, dice: Dice, liars: int) -> None:
    """Add a second way to the rule's action, on messages that its starved node did receive."""
    lines, role = entries["pruned"][index, slots], entries["starved"][index, slots]
    heard = entries["heard"][index, role]
    unforgeable = np.packbits(heard > liars, axis=1, bitorder="little")[:, 0]
    tested = np.choose(variants % 3, [lines[:, TYPE], lines[:, TESTED], dice.member(unforgeable)])
    count = heard[np.arange(len(index)), tested]
    lines[:, ACTION] *= count > liars
    lines[:, AT] = lines[:, AT] * (variants < 6) | 1 << role
    lines[:, TESTED], lines[:, SENDERS], lines[:, ANCHOR] = tested, EVERY_ROLE, FROM_NONE
    lines[:, OFFSET] = np.where(variants % 6 < 3, count, liars + 1)
    lines[:, SECOND_TEST] = 0
    free = (entries["pruned"][index, :, ACTION] == OFF).argmax(axis=1)
    entries["rules"][index, free] = lines
