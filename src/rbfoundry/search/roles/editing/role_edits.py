"""The edits that change who takes part in a rule: its sets, and the roles that they are made of."""

import numpy as np

from rbfoundry.search.roles import rows
from rbfoundry.search.roles.editing.site import Site
from rbfoundry.search.roles.rows import (
    ABSENT,
    ACTION,
    ANCHOR,
    AT,
    COUNT,
    DELIVER,
    EVERY_ROLE,
    FROM_ALL,
    OFFSET,
    ROLES,
    SENDERS,
    SET_SIZE,
    TO,
    TRIGGER,
    Ints,
)

_SET_COLUMNS = np.array([AT, TO, SENDERS])


def regroup(site: Site) -> None:
    """Drop a role from one of the rule's sets, or add one: any role, or the counterexample's victim."""
    each, how = site.each, site.variant // 3
    column = _SET_COLUMNS[site.variant % 3]
    column += (column == SENDERS) * site.either_test()
    present, adding = site.pruned[each, column], how & 1
    role = site.dice.member(np.where(adding, site.entries["occupied"] & ~present, present))
    bit = 1 << np.where(how >= 2, site.entries["victim"], role)
    site.set_role(column, bit, adding)
    site.connect(site.line, column, bit * adding)


def resize(site: Site) -> None:
    """Move nodes into or out of a role that runs the rule, or that it listens to."""
    each, dice, sizes = site.each, site.dice, _loosen(site)
    inside = np.where(site.variant & 1, site.pruned[:, SENDERS], site.pruned[:, AT]) & ~1
    occupied = site.entries["occupied"] & ~1
    one = dice.member(np.where(inside, inside, occupied))
    other = dice.member(occupied & ~(1 << one))
    growing = site.variant & 2
    source, target = np.where(growing, other, one), np.where(growing, one, other)
    moved = np.where(site.variant & 4, 1 + dice.below(len(site), sizes[each, source]), 1) * (other > 0)
    sizes[each, source] -= moved
    sizes[each, target] += moved
    site.reload()


def split_role(site: Site) -> None:
    """Move some nodes to a new role that acts as their old one, except in one set of this rule."""
    column = _SET_COLUMNS[site.variant % 3]
    bit = _detach(site, column, several=site.variant >= 3)
    site.set_role(column, bit, np.zeros_like(bit))


def split_rule(site: Site) -> None:
    """Give one role, or one node of it, its own copy of the rule, which differs a little."""
    each, how = site.each, site.variant % 7
    column = np.where(how >= 5, TO, AT)
    bit = _detach(site, column, several=np.False_, wanted=site.variant >= 7)
    copy = site.line.copy()
    site.line[each, column] &= ~bit
    copy[each, column] = bit
    copy[:, OFFSET] += np.array([1, -1, 0, 0, 0, 0, 1], np.int8)[how]
    copy[:, TO] &= ~((how == 2) << site.dice.member(site.pruned[:, TO]))
    other = np.where((how == 4)[:, None], site.borrowed_lines(), site.fresh_lines(site.sent_types()))
    copy[:, TRIGGER] = np.where(((how >= 3) & (how < 6))[:, None], other[:, TRIGGER], copy[:, TRIGGER])
    copy[:, SENDERS] &= ~np.where(site.dice.chance(len(site), 0.5) & (how == 6), bit | 1, 0)
    site.rules[each, site.slot] = site.line
    site.connect(copy, column, bit * (how == 4))
    site.reload()
    site.add(copy)


def recast_origin(site: Site) -> None:
    """Make the origin hear and deliver as a role that runs the rule does, or do all that it does."""
    role, rules = site.dice.member(site.pruned[:, AT] & ~1)[:, None], site.rules
    delivers, wholly = rules[:, :, ACTION] == DELIVER, (site.variant == 1)[:, None]
    rules[:, :, TO] = rules[:, :, TO] & ~1 | rules[:, :, TO] >> role & 1
    rules[:, :, AT] = rules[:, :, AT] & ~1 | rules[:, :, AT] >> role & (delivers | wholly)
    rules[:, :, SENDERS] |= rules[:, :, SENDERS] >> role & wholly
    site.reload()


def _loosen(site: Site) -> Ints:
    """Get ready to move nodes: some counts take a new anchor, to follow their sets in another way."""
    rules, pruned = site.rules, site.entries["pruned"]
    drawn = site.dice.bytes(rules[:, :, ANCHOR].size).reshape(len(site), -1).view(np.int8) & 7
    rules[:, :, ANCHOR] = anchor = np.where(drawn <= FROM_ALL, drawn, rules[:, :, ANCHOR])
    rules[:, :, OFFSET] = pruned[:, :, COUNT] - (pruned[:, :, SET_SIZE] * anchor >> 1)
    site.entries["sizes"] = site.entries["pruned_sizes"]
    sizes: Ints = site.entries["sizes"]
    return sizes


def _detach(site: Site, column: Ints, several: Ints | np.bool_, wanted: Ints | np.bool_ = np.True_) -> Ints:
    """The bit of a role in one of the rule's sets. Where that is wanted and can be, it is newly split off."""
    dice, occupied, sizes = site.dice, site.entries["occupied"], _loosen(site)
    old = dice.member(site.pruned[site.each, column] & np.where(wanted, ~1, ~0))
    size = sizes[site.each, old]
    # A smaller group leaves a role free for the nodes that will join it.
    splits = wanted & (size > 1) & (np.bitwise_count(occupied) < ROLES - (sizes[:, ABSENT] > 0))
    new = np.where(splits, dice.member(~occupied & EVERY_ROLE), old)
    rows.split_role(site.entries, old, new, 1 + several * dice.below(len(site), size - 1))
    site.reload()
    bit: Ints = 1 << new
    return bit
