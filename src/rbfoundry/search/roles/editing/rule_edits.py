"""The edits that change what a rule waits for and what it does."""

import numpy as np

from rbfoundry.search.roles.editing.site import Site
from rbfoundry.search.roles.rows import (
    ACTION,
    ANCHOR,
    AT,
    COUNT,
    DELIVER,
    EVERY_ROLE,
    FROM_ALL,
    LINE,
    NEXT,
    OFFSET,
    RELAY,
    SECOND_TEST,
    SEND,
    SENDERS,
    SET_SIZE,
    TEST_WIDTH,
    TESTED,
    TO,
    TRIGGER,
    TYPE,
    TYPES,
    Ints,
)

_DEED = [ACTION, TYPE, TO, NEXT]
_PARTS = {
    "rule": slice(None),
    "trigger": TRIGGER,
    "action": _DEED,
    "tested type": TESTED,
    "second test": SECOND_TEST,
    "count": [ANCHOR, OFFSET],
    "sent type": TYPE,
    "borrowed trigger": TRIGGER,
    "borrowed action": _DEED,
}
PARTS = tuple(_PARTS)
_COLUMNS = np.array([np.eye(LINE, dtype=bool)[part].reshape(-1, LINE).any(0) for part in _PARTS.values()])  # type: ignore[call-overload]


def recount(site: Site) -> None:
    step = np.array([1, -1, 2, -2])[site.variant]
    each, shift = site.each, site.either_test()
    base = site.pruned[each, SET_SIZE + shift] * site.line[each, ANCHOR + shift] // FROM_ALL
    site.rules[each, :, OFFSET + shift] += step[:, None] * site.peers(OFFSET + shift)
    site.line[each, OFFSET + shift] = site.pruned[each, COUNT + shift] + step - base


def reshape(site: Site) -> None:
    """Delete the rule, switch between send and relay, or change its `next`."""
    line, variant = site.line, site.variant
    action, hops = line[:, ACTION], site.pruned[:, NEXT]
    switched = np.where((variant == 1) & (action != DELIVER), SEND + RELAY - action, action)
    line[:, ACTION] = switched * (variant > 0)
    drawn = site.sampler.hops(len(site)) * (hops == 0)
    line[:, NEXT] = np.choose(variant, [hops, hops, hops + 1, np.maximum(hops - 1, 0), drawn])


def rewrite(site: Site) -> None:
    """Replace part of the rule, at random or from another rule. Odd variants keep the old rule too."""
    fresh, part = site.fresh_lines(site.sent_types()), site.variant >> 1
    second = part == PARTS.index("second test")
    fresh[second, SECOND_TEST] = fresh[second, TESTED : TESTED + TEST_WIDTH]
    fresh = np.where((part >= PARTS.index("borrowed trigger"))[:, None], site.borrowed_lines(), fresh)
    old = site.line.copy()
    site.line[:] = np.where(_COLUMNS[part], fresh, old)
    old[:, ACTION] *= site.variant & 1 == 1
    site.add(old)


def restage(site: Site) -> None:
    """Put a new message between the rule's trigger and its action, or beside them."""
    sent = site.sent_types()
    first, second = site.fresh_lines(sent), site.fresh_lines(sent)
    between = np.maximum(site.dice.member(~sent & (1 << TYPES) - 2), 1)
    first[:, TRIGGER], first[:, ACTION], first[:, TYPE] = site.line[:, TRIGGER], SEND, between
    one_role = 1 << site.dice.member(site.entries["occupied"] & ~1)
    first[:, AT] = np.where(site.dice.chance(len(site), 0.5), site.pruned[:, SENDERS], one_role)
    first[:, TO] = second[:, SENDERS] = EVERY_ROLE
    second[:, :TESTED], second[:, TESTED] = site.line[:, :TESTED], between
    site.line[:] = np.where(site.variant[:, None] == 0, second, site.line)
    second[:, ACTION] *= site.variant == 1
    site.add(first)
    site.add(second)


def pass_on(site: Site) -> None:
    """Have the nodes that run the rule pass on what it reads: to each other or a few, as soon or sooner."""
    added, variant = site.line.copy(), site.variant
    peers = site.pruned[:, AT] & np.where(site.dice.chance(len(site), 0.5), ~1, ~0)
    site.line[:, SENDERS] |= peers
    added[:, ACTION], added[:, TYPE] = SEND * (site.pruned[:, TESTED] > 0), site.pruned[:, TESTED]
    added[:, AT], added[:, TO], added[:, SENDERS] = peers, peers, site.line[:, SENDERS]
    added[:, NEXT] = site.sampler.hops(len(site)) * (variant == 2)
    added[:, OFFSET] -= variant == 1
    site.sampler.relay_repeats(added)
    site.add(added)


def bypass(site: Site) -> None:
    """Make the rules that read this rule's message read what it reads."""
    rules = site.rules
    reads = rules[:, :, TESTED] == site.line[:, TYPE, None]
    rules[:, :, TRIGGER] = np.where(reads[:, :, None], site.line[:, None, TRIGGER], rules[:, :, TRIGGER])


def merge_types(site: Site) -> None:
    """Give the rule's message, wherever it is named, the name of the one that it reads or of any other."""
    rules, old = site.rules, site.pruned[:, TYPE, None]
    new: Ints = np.where(site.variant < 2, site.line[:, TESTED], site.dice.member(site.sent_types()))[:, None]
    new = np.where((new > 0) & (old > 0), new, old)
    relays = (rules[:, :, TYPE] == old) & (rules[:, :, ACTION] == SEND) & (site.variant == 1)[:, None]
    rules[:, :, ACTION] += relays * np.int8(RELAY - SEND)
    for column in (TYPE, TESTED, TESTED + TEST_WIDTH):
        rules[:, :, column] = np.where(rules[:, :, column] == old, new, rules[:, :, column])
    site.reload()
