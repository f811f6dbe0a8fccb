"""Makes a candidate as short as it can be at no more cost, before a person is asked to read it."""

import numpy as np

from rbfoundry.search import rows
from rbfoundry.search.rows import (
    ACTION,
    AT,
    NEXT,
    OFF,
    RELAY,
    ROLES,
    SECOND_TEST,
    SEND,
    TEST_WIDTH,
    TESTED,
    Entries,
    Ints,
)
from rbfoundry.search.workshop import Workshop


def polish(shop: Workshop, entry: Entries) -> Entries:
    """Take simplifications one at a time, for as long as the screens pass one."""
    screens = shop.screens
    while True:
        variants = _simplifications(entry)
        screens.cost(variants)
        no_dearer = (variants["level"] > 0) & (variants["messages"] <= entry["messages"])
        clutter = _clutter(variants)
        hopeful = np.flatnonzero(no_dearer & (clutter < _clutter(entry)))
        order = hopeful[np.lexsort((clutter[hopeful], variants["messages"][hopeful]))]
        while len(order):
            tried = screens.attack(variants, order, quota=1, effort=shop.settings.leader_effort)
            last, order = rows.take(variants, order[tried - 1 : tried]), order[tried:]
            if last["level"] == screens.top_level and last["steps"] <= entry["steps"]:
                entry = last
                break
        else:
            return entry


def _clutter(entries: Entries) -> Ints:
    """Rules, tests and roles first; then relays and rings; then the roles that sending rules name."""
    pruned = entries["pruned"]
    extras = (pruned[:, :, ACTION] == RELAY) + (pruned[:, :, NEXT] > 0).astype(int)
    clutter: Ints = 64 * entries["bulk"] + (8 * extras + np.bitwise_count(pruned[:, :, AT])).sum(axis=1)
    return clutter


def _simplifications(entry: Entries) -> Entries:
    plain = rows.plain(entry)
    lines, sizes = plain["rules"][0].tolist(), plain["sizes"][0].tolist()
    changes: list[tuple[int, list[int]]] = []
    for slot, line in enumerate(lines):
        if line[ACTION] == OFF:
            continue
        first, second = slice(TESTED, TESTED + TEST_WIDTH), line[SECOND_TEST]
        options: list[list[tuple[slice, list[int]]]] = [[(slice(ACTION, ACTION + 1), [OFF])]]
        if line[ACTION] == RELAY:
            options.append([(slice(ACTION, ACTION + 1), [SEND])])
        if line[NEXT]:
            options.append([(slice(NEXT, NEXT + 1), [0])])
        if second[0]:
            dropped = (SECOND_TEST, [0] * TEST_WIDTH)
            options += [[dropped], [dropped, (first, second)]]
        options += [
            [(slice(AT, AT + 1), [line[AT] & ~(1 << role)])] for role in range(ROLES) if line[AT] >> role & 1
        ]
        for option in options:
            changed = line.copy()
            for columns, values in option:
                changed[columns] = values
            changes.append((slot, changed))
    merges = [
        (old, new)
        for old in range(1, ROLES)
        for new in range(1, ROLES)
        if old != new and sizes[old] * sizes[new]
    ]
    variants = rows.take(plain, np.zeros(len(changes) + len(merges), np.intp))
    variants["rules"][np.arange(len(changes)), [slot for slot, _ in changes]] = [line for _, line in changes]
    for index, (old, new) in enumerate(merges, len(changes)):
        variants["sizes"][index, [old, new]] = 0, sizes[old] + sizes[new]
    return variants
