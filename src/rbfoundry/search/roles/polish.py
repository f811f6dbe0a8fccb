"""Makes a candidate as short as it can be at no more cost, before a person is asked to read it."""

from collections.abc import Iterator
from itertools import permutations

import numpy as np

from rbfoundry.search.roles import rows
from rbfoundry.search.roles.rows import (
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
from rbfoundry.search.roles.workshop import Workshop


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
    """Rules, tests and roles first; then relays and rings; then the roles that rules are at."""
    pruned = entries["pruned"]
    extras = (pruned[:, :, ACTION] == RELAY) + (pruned[:, :, NEXT] > 0).astype(int)
    named = np.bitwise_count(pruned[:, :, AT])
    clutter: Ints = 64 * entries["bulk"] + (8 * extras + named).sum(axis=1)
    return clutter


def _simplifications(entry: Entries) -> Entries:
    plain = rows.plain(entry)
    lines, sizes = plain["rules"][0].tolist(), plain["sizes"][0].tolist()
    changes = [(slot, simpler) for slot, line in enumerate(lines) for simpler in _simpler(line)]
    merges = list(permutations([role for role in range(1, ROLES) if sizes[role]], 2))
    variants = rows.take(plain, np.zeros(len(changes) + len(merges), np.intp))
    variants["rules"][np.arange(len(changes)), [slot for slot, _ in changes]] = [line for _, line in changes]
    for index, (old, new) in enumerate(merges, len(changes)):
        variants["sizes"][index, [old, new]] = 0, sizes[old] + sizes[new]
    return variants


def _simpler(line: list[int]) -> Iterator[list[int]]:
    """The rule with one thing less: itself, its `relay`, its `next`, a test, or a role."""

    def changed(column: int, *values: int) -> list[int]:
        return [*line[:column], *values, *line[column + len(values) :]]

    if line[ACTION] == OFF:
        return
    yield changed(ACTION, OFF)
    if line[ACTION] == RELAY:
        yield changed(ACTION, SEND)
    if line[NEXT]:
        yield changed(NEXT, 0)
    if line[TESTED] and line[AT] == 1:  # the origin need not wait for a message from itself
        yield changed(TESTED, 0)
    if line[SECOND_TEST][0]:
        yield changed(TESTED + TEST_WIDTH, 0)
        yield changed(TESTED, *line[SECOND_TEST], 0)
    yield from (changed(AT, line[AT] & ~(1 << role)) for role in range(ROLES) if line[AT] >> role & 1)
