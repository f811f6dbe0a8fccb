"""Edits that take their details from a candidate's counterexample, applied to a whole batch at once.

Each makes one rule fare otherwise in that very run. Which one to try, and where, is the policy's business.
"""

from itertools import pairwise, product

import numpy as np

from rbfoundry.search.roles._native import lib
from rbfoundry.search.roles.rows import (
    ACTION,
    ANCHOR,
    AT,
    EVERY_ROLE,
    FATES,
    FROM_ALL,
    FROM_HALF,
    FROM_NONE,
    NEXT,
    OFF,
    OFFSET,
    RULES,
    SECOND_TEST,
    SEND,
    SENDERS,
    SET_SIZE,
    TESTED,
    TO,
    TYPE,
    TYPES,
    Dice,
    Entries,
    Floats,
    Ints,
    Kind,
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
_CONFIRMATIONS = tuple(
    f"wait for {count} of {nodes} to confirm"
    for count, nodes in product(("all but the faulty", "a quorum"), ("the senders", "one role"))
)
NAMES = _FITS + _FALLBACKS + _CONFIRMATIONS
_FIRST = np.cumsum([0, len(_FITS), len(_FALLBACKS), len(_CONFIRMATIONS)]).tolist()
HELPED = slice(lib.FIRED + lib.HELPED, None)  # the fates of a rule that faulty nodes fired somewhere


def _aptness() -> Floats:
    """By failed trial and a rule's fate, each repair's odds against a blind edit: 0 if it is no answer."""
    table = np.zeros((len(Kind), FATES, len(NAMES)))
    fits, fallbacks, confirmations = np.split(table, _FIRST[1:-1], axis=2)
    for kind, helped in product((Kind.QUIET, Kind.VALIDITY, Kind.TOTALITY), (0, lib.HELPED)):
        fits[kind, [lib.ONE_SHORT + helped, lib.FAR_SHORT + helped]] = 3
        fallbacks[kind, [lib.ONE_SHORT + helped, lib.FAR_SHORT + helped, lib.UNHEARD + helped]] = 3
    for kind in (Kind.INTEGRITY, Kind.VALIDITY):  # the rule fired for a forged value
        fits[kind, [lib.FIRED, lib.FIRED + lib.HELPED]] = 3
    confirmations[Kind.TOTALITY, HELPED] = 10
    return table


APTNESS = _aptness()


def apply(entries: Entries, slots: Ints, repairs: Ints, dice: Dice, liars: int, faults: int) -> None:
    """Make repair `repairs[i]`, if there is such a one, to rule `slots[i]` of each entry, in place."""
    fits, fallbacks, confirmations = (
        np.flatnonzero((repairs >= first) & (repairs < end)) for first, end in pairwise(_FIRST)
    )
    if len(fits):
        _fit(entries, fits, slots[fits], repairs[fits])
    if len(index := fallbacks):
        _fall_back(entries, index, slots[index], repairs[index] - _FIRST[1], dice, liars)
    if len(index := confirmations):
        counts = np.array([(FROM_ALL, -faults), (FROM_HALF, liars // 2 + 1)])
        count, one_role = np.divmod(repairs[index] - _FIRST[2], 2)
        _confirm(entries, index, slots[index], counts[count], one_role, dice)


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
    _add(entries, index, lines)


def _confirm(entries: Entries, index: Ints, slots: Ints, counts: Ints, one_role: Ints, dice: Dice) -> None:
    """Faulty nodes fired the rule at some nodes only. So its trigger now sends word, and its action waits."""
    telling, waiting = entries["rules"][index, slots], entries["rules"][index, slots]
    sent = np.bitwise_or.reduce(1 << entries["pruned"][index, :, TYPE], axis=1)
    word = np.maximum(dice.member(~sent & (1 << TYPES) - 2), 1)
    senders, role = (
        entries["pruned"][index, slots, SENDERS],
        1 << dice.member(entries["occupied"][index] & ~1),
    )
    tellers = np.where(one_role, role, senders | role * (senders == 1))  # the origin alone confirms nothing
    telling[:, [ACTION, TO, NEXT]] = SEND, EVERY_ROLE, 0
    telling[:, TYPE] = waiting[:, TESTED] = word
    telling[:, AT] = waiting[:, SENDERS] = tellers
    waiting[:, [ANCHOR, OFFSET]], waiting[:, SECOND_TEST] = counts, 0
    entries["rules"][index, slots] = waiting
    _add(entries, index, telling)


def _add(entries: Entries, index: Ints, lines: Ints) -> None:
    """Put each line in its entry's first free slot. A full row loses its first rule."""
    entries["rules"][index, (entries["pruned"][index, :, ACTION] == OFF).argmax(axis=1)] = lines
