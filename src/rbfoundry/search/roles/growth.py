"""Carries a candidate from one group size to another. It proposes many ways, and the screens choose.

The extra nodes either join a role, or form a new role that only listens.
"""

import numpy as np

from rbfoundry.search.roles import rows
from rbfoundry.search.roles.rows import (
    ABSENT,
    ACTION,
    ANCHOR,
    AT,
    COUNT,
    DEADLINE,
    DELIVER,
    FROM_ALL,
    FROM_NONE,
    MASKS,
    NEXT,
    OFF,
    OFFSET,
    ROLES,
    RULES,
    SEND,
    SENDERS,
    SET_SIZE,
    TEST_WIDTH,
    TESTED,
    TO,
    TYPE,
    TYPES,
    Dice,
    Entries,
    Ints,
)

_STRETCHES = 24  # for each role
_TELLINGS = 8  # for each count that listeners might wait for


def grown(entry: Entries, faults: int, dice: Dice) -> Entries:
    """Rows of the whole group, yet to be costed, for one costed entry that leaves some nodes out."""
    plain = rows.plain(entry)
    extra = int(plain["sizes"][0, ABSENT])
    if not extra:
        return entry
    plain["sizes"][0, [ABSENT, DEADLINE]] = 0
    present = plain["sizes"][0, :ROLES] > 0
    roles, free = np.flatnonzero(present)[1:], np.flatnonzero(~present)
    ways = [_stretched(plain, entry["pruned"], roles.repeat(_STRETCHES), extra, dice)]
    if extra > 0 and len(free):
        plain["sizes"][0, free[-1]] = extra
        ways += [_overhearing(plain, roles, free[-1]), _told(plain, free, faults, dice)]
    return rows.join(*ways)


def _copies(entry: Entries, count: int) -> Entries:
    return rows.take(entry, np.zeros(count, np.intp))


def _stretched(plain: Entries, pruned: Ints, roles: Ints, extra: int, dice: Dice) -> Entries:
    """A role takes the extra nodes. Counts follow their sets or stay, and so do the numbers of receivers."""
    entries, shape = _copies(plain, len(roles)), (len(roles), RULES)
    lines, varied = entries["rules"], (np.arange(len(roles)) % _STRETCHES > 1)[:, None]
    for shift in (0, TEST_WIDTH):
        anchors = dice.below(len(roles) * RULES, FROM_ALL + 1).reshape(shape) * varied
        lines[:, :, ANCHOR + shift] = anchors
        lines[:, :, OFFSET + shift] -= pruned[:, :, SET_SIZE + shift] * anchors // FROM_ALL
    inside = pruned[0, :, TO, None] >> np.arange(ROLES) & 1
    receivers = inside @ plain["sizes"][0, :ROLES] - (pruned[0, :, AT] & ~pruned[0, :, TO] == 0)
    capped = (
        (np.arange(len(roles)) % 2 == 1)[:, None] & (pruned[:, :, TESTED] > 0) & (pruned[:, :, NEXT] == 0)
    )
    lines[:, :, NEXT] = np.where(capped, np.maximum(receivers, 0), lines[:, :, NEXT])
    entries["sizes"][np.arange(len(roles)), roles] += extra
    return entries


def _overhearing(plain: Entries, roles: Ints, listeners: int) -> Entries:
    """The listeners are sent what one role is sent, and deliver as it does."""
    entries = _copies(plain, len(roles))
    lines, roles = entries["rules"], roles[:, None]
    lines[:, :, TO] |= (lines[:, :, TO] >> roles & 1) << listeners
    lines[:, :, AT] |= (lines[:, :, AT] >> roles & (lines[:, :, ACTION] == DELIVER)) << listeners
    return entries


def _told(plain: Entries, free: Ints, faults: int, dice: Dice) -> Entries:
    """Some nodes tell the listeners when they would deliver: just enough for a count to outlast faults."""
    lines, listeners = plain["rules"][0], 1 << free[-1]
    delivering, slots = lines[lines[:, ACTION] == DELIVER], np.flatnonzero(lines[:, ACTION] == OFF)
    unused = sorted({*range(1, TYPES)} - {*lines[:, TYPE].tolist()})
    if len(slots) <= len(delivering) or not unused:
        return rows.blank(0)
    counts = np.arange(1, faults + 2).repeat(_TELLINGS)
    entries, each = _copies(plain, len(counts)), np.arange(len(counts))
    sizes = plain["sizes"][0, :ROLES] * (np.arange(ROLES) != free[-1])

    # Roles are taken in a random order, and the one that is needed only in part is split.
    order = dice.generator.random((len(counts), ROLES)).argsort(axis=1)
    surplus = sizes[order].cumsum(axis=1) - (counts + faults)[:, None]
    last = (surplus >= 0).argmax(axis=1)
    tellers = ((np.arange(ROLES) <= last[:, None]) << order).sum(axis=1) & ~listeners & ~(1 << free[0])
    if len(free) > 1:
        spared = np.maximum(surplus[each, last], 0)
        rows.split_role(entries, order[each, last], np.full(len(counts), free[0]), spared)

    telling = np.tile(delivering, (len(counts), 1, 1))
    telling[:, :, MASKS] = entries["rules"][:, lines[:, ACTION] == DELIVER][:, :, MASKS]
    telling[:, :, AT] &= tellers[:, None]
    telling[:, :, [ACTION, TYPE, TO]] = SEND, unused[0], listeners
    telling[:, :, OFFSET] += dice.chance(len(counts), 0.25)[:, None]
    entries["rules"][:, slots[1 : len(delivering) + 1]] = telling
    hearing = entries["rules"][:, slots[0]]
    hearing[:, [ACTION, AT, TESTED, ANCHOR]] = DELIVER, listeners, unused[0], FROM_NONE
    hearing[:, SENDERS], hearing[:, COUNT] = tellers, counts
    return rows.take(entries, np.flatnonzero(surplus[:, -1] >= 0))
