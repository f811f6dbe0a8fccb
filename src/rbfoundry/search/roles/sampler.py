"""Draws whole candidates and single rules at random.

It knows only the language: a rule tests a type that an earlier rule sends, and the last delivers.
"""

import numpy as np
from numpy.typing import ArrayLike

from rbfoundry.search.roles import rows
from rbfoundry.search.roles.rows import (
    ABSENT,
    ACTION,
    ANCHOR,
    AT,
    DELIVER,
    EVERY_ROLE,
    FROM_ALL,
    FROM_HALF,
    FROM_NONE,
    LINE,
    NEXT,
    OFFSET,
    RELAY,
    SEND,
    SENDERS,
    TEST_WIDTH,
    TESTED,
    TO,
    TYPE,
    TYPES,
    Dice,
    Entries,
    Ints,
    Lines,
)

_BANK = 1024  # rules drawn in advance, of each kind
_LONGEST = 7  # rules in a fresh candidate
_REACH = 12  # the largest offset and `next` that are drawn
_OFFSETS = 2 * _REACH + 1
_QUANTILES = (np.arange(256) + 0.5) / 256


def _tables(f: int, liars: int) -> dict[str, Ints]:
    """Plain rules are likelier than elaborate ones, and a count is likeliest where the faults make it matter.

    That is at the fewest senders that cannot all be liars or all be faulty, at the most that silent nodes
    cannot starve, and at the fewest that liars cannot give to two values.
    """
    span = min(f + 2, _REACH)
    hops, counts = np.zeros(_REACH + 1), np.zeros((3, _OFFSETS))
    hops[0], hops[1 : span + 1] = 0.92, 0.08 / span
    for anchor, lowest in enumerate((1, -1, 1 - span)):
        counts[anchor, _REACH + lowest : _REACH + lowest + span] = 0.1 / span
    edges = [(FROM_NONE, liars + 1), (FROM_ALL, -f)] * 3
    edges += [(FROM_NONE, f), (FROM_NONE, f + 1), (FROM_ALL, 1 - f), (FROM_HALF, liars // 2 + 1)]
    for anchor, offset in edges:
        counts[anchor, _REACH + np.clip(offset, -_REACH, _REACH)] += 0.7 / len(edges)
    rare, uncommon, usual = [0.95, 0.05], [0.9, 0.1], [0.4, 0.6]
    odds: dict[str, ArrayLike] = {
        "relay": rare,
        "broadcast": uncommon,
        "second": rare,
        "open": usual,
        "next": hops,
        "count": counts,
    }
    running = {feature: np.cumsum(mass) for feature, mass in odds.items()}
    return {name: sums.searchsorted(_QUANTILES * sums[-1]).astype(np.int8) for name, sums in running.items()}


class Sampler:
    def __init__(self, n: int, f: int, liars: int, dice: Dice) -> None:
        self._n, self._f, self._liars, self._dice = n, f, liars, dice
        self._tables = _tables(f, liars)
        self._drawn: Lines | None = None

    def refit(self) -> None:
        self._drawn = None

    @property
    def _bank(self) -> Lines:
        if self._drawn is None:
            self._drawn = np.concatenate([self._draw_rules(SEND), self._draw_rules(DELIVER)])
        return self._drawn

    def _draw_rules(self, action: int) -> Lines:
        dice = self._dice

        def draw(feature: str) -> Ints:
            values: Ints = self._tables[feature].take(dice.bytes(_BANK))
            return values

        lines = np.zeros((_BANK, LINE), np.int8)
        lines[:, ACTION] = action + (draw("relay") if action == SEND else 0)
        lines[:, NEXT] = draw("next")
        for column in (AT, TO, SENDERS, SENDERS + TEST_WIDTH):
            lines[:, column] = dice.bytes(_BANK) & EVERY_ROLE | draw("open") * EVERY_ROLE
        for shift in (0, TEST_WIDTH):
            anchor, offset = np.divmod(draw("count"), _OFFSETS)
            lines[:, ANCHOR + shift], lines[:, OFFSET + shift] = anchor, offset - _REACH
        # Until a rule is placed, a tested type is an age (1 is the newest) and a sent type says "a new one".
        lines[:, TESTED] = (1 - draw("broadcast")) * (1 + dice.chance(_BANK, 0.3))
        lines[:, TESTED + TEST_WIDTH] = draw("second") * (1 + dice.below(_BANK, 3))
        lines[:, TYPE] = dice.chance(_BANK, 0.5) * (action == SEND)
        return lines

    def lines(self, count: int) -> Lines:
        """Single rules, a quarter of which deliver."""
        picks: Ints = self._dice.below(count, _BANK) + _BANK * self._dice.chance(count, 0.25)
        return self._bank.take(picks, axis=0)

    def hops(self, count: int) -> Ints:
        """Values for `next`. A node must hear from f+1 others, so most are near that."""
        wide = self._dice.below(count, 2 * self._f + 2) + 1
        return np.where(self._dice.chance(count, 0.3), max(self._f, 1), np.minimum(wide, self._n))

    def relay_repeats(self, lines: Lines) -> None:
        """A rule that sends the type that it reads may find a liar's value in the lock, so half relay."""
        repeats = (lines[..., ACTION] == SEND) & (lines[..., TYPE] == lines[..., TESTED])
        if self._liars:
            lines[repeats & self._dice.chance(repeats.size, 0.5).reshape(repeats.shape), ACTION] = RELAY

    def candidates(self, count: int, absent: int = 0) -> Entries:
        """For a group that is `absent` nodes short of the whole."""
        dice, n = self._dice, self._n - absent
        lines = self.lines(count * _LONGEST).reshape(count, _LONGEST, LINE)
        last = 1 + dice.below(count, _LONGEST - 1)
        lines[np.arange(count), last] = self._bank.take(_BANK + dice.below(count, _BANK), axis=0)
        lines[:, 0, ACTION], lines[:, 0, TESTED], lines[:, 0, TYPE] = SEND, 0, 1
        newest = np.minimum(lines[:, :, TYPE].cumsum(axis=1, dtype=np.int8), TYPES - 1)
        for column in (TESTED, TESTED + TEST_WIDTH):
            age = lines[:, 1:, column]
            lines[:, 1:, column] = np.maximum(newest[:, :-1] + 1 - age, 1) * (age > 0)
        lines[:, :, TYPE] = newest
        self.relay_repeats(lines)
        lines[:, :, ACTION] *= np.arange(_LONGEST) <= last[:, None]
        entries = rows.blank(count)
        entries["rules"][:, :_LONGEST] = lines
        entries["rules"][:, _LONGEST, ACTION] = DELIVER * dice.chance(count, 0.5)  # on broadcast
        entries["sizes"][:, 1] = dice.below(count, n) * dice.chance(count, 0.8)
        entries["sizes"][:, 2] = dice.below(count, n // 2) * dice.chance(count, 0.15)
        entries["sizes"][:, ABSENT] = absent
        return entries
