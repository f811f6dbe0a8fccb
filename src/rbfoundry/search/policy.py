"""Picks the next edit for each candidate from how its rules fared in its counterexample.

It is a contextual bandit. A rule's context is the trial that the candidate failed, the rule's fate in that
run, and the rule's shape. An edit is drawn by the gain that it has brought in that context: first on the way
to the ledger's answers, and then in this search.
"""

import zlib
from enum import IntEnum

import numpy as np
from numpy.typing import NDArray

from rbfoundry.search import edits, repairs
from rbfoundry.search.rows import ACTION, DELIVER, FATES, OFF, TESTED, Dice, Entries, Ints, Kind
from rbfoundry.search.settings import Settings

NAMES = repairs.NAMES + edits.NAMES
EDITS = len(NAMES)
_SHAPES = 3  # runs on broadcast, sends on a test, delivers on a test
_TABLE = (len(Kind), FATES, _SHAPES, EDITS)
CHOICES = len(Kind) * FATES * _SHAPES * EDITS
VOCABULARY = zlib.crc32(repr((_TABLE, NAMES)).encode())
"""Tells numberings of the choices apart, since what was saved under one means nothing under another."""

_FATE, _SHAPE, _EDIT = _WITHIN_KIND = 1, 2, 3
_POOLINGS = ((_FATE, _SHAPE), (_EDIT,), (_FATE,), (_SHAPE,))
_REFIT_AFTER = 1000  # observations
_SAVED_TRUST = 1.0

Odds = NDArray[np.float32]


class Stage(IntEnum):
    CLIMB = 0
    DESCENT = 1


def _aptness() -> Odds:
    """The odds of each choice before anything is learned: high where the edit answers the counterexample."""
    table = np.ones(_TABLE, np.float32)
    table[..., : len(repairs.NAMES)] = repairs.APTNESS[:, :, None]
    table[:, :, 0, : len(repairs.NAMES)] = 0  # a rule that runs on broadcast has no count to repair
    # What faulty nodes told only some, those can tell the rest.
    table[Kind.TOTALITY, repairs.HELPED, 1:, [name.startswith("pass it on") for name in NAMES]] = 20
    return table


_APTNESS = _aptness()


def _advantages(tries: Ints, gains: Ints, prior: Odds, trust: float) -> Odds:
    """Each choice's gain a try, as a multiple of the usual one among candidates that failed the same trial.

    Gains are too rare to judge each choice alone, so the prior is corrected by one factor for each pooling.
    A factor stays near 1 until it rests on `trust` gains.
    """
    tries, gains = tries.reshape(_TABLE), gains.reshape(_TABLE)
    usual = gains.sum(_WITHIN_KIND, keepdims=True) + 0.1
    usual /= (tries * prior).sum(_WITHIN_KIND, keepdims=True) + 10
    due, odds = tries * usual, prior.copy()
    for axes in _POOLINGS:
        odds *= (gains.sum(axes, keepdims=True) + trust) / ((due * odds).sum(axes, keepdims=True) + trust)
    return odds


def saved_odds(tries: Ints, wins: Ints, settings: Settings) -> Odds:
    """What the ledger's counts for one stage say of each choice."""
    tries = tries.reshape(_TABLE)
    odds = _advantages(tries, wins, np.ones(_TABLE, np.float32), _SAVED_TRUST) ** settings.conviction
    # Within a trial, contexts count as often as they were met.
    met = tries.sum(_EDIT, keepdims=True) + np.float32(0.01)
    usual = (odds * met).mean(_WITHIN_KIND, keepdims=True) / met.mean(_WITHIN_KIND, keepdims=True)
    blended: Odds = (1 - settings.doubt) * odds / usual + settings.doubt
    return blended


class EditPolicy:
    """A choice is one number for a context and an edit."""

    def __init__(self, stage: Stage, settings: Settings, dice: Dice) -> None:
        self._stage, self._settings, self._dice = stage, settings, dice
        self._tries, self._gains = np.zeros((2, CHOICES), np.float32)
        self._prior = np.ones(_TABLE, np.float32)
        self._unfitted = _REFIT_AFTER

    def adopt(self, odds: Odds) -> None:
        """Start from the ledger's odds."""
        if self._settings.learn_edits:
            self._prior, self._unfitted = odds, _REFIT_AFTER

    def choose(self, entries: Entries) -> tuple[Ints, Ints]:
        """For each screened entry, a rule's slot and a choice."""
        if self._unfitted >= _REFIT_AFTER:
            self._refit()
        pruned = entries["pruned"]
        actions = pruned[:, :, ACTION]
        contexts = (pruned[:, :, TESTED] > 0) * (1 + (actions == DELIVER))
        if self._settings.traces:
            contexts += (entries["kind"].astype(np.intp)[:, None] * FATES + entries["fates"]) * _SHAPES
        running = (self._context_odds.take(contexts) * (actions != OFF)).cumsum(axis=1)
        draws = self._dice.generator.random((2, len(entries)))
        slots = (running > (draws[0] * running[:, -1])[:, None]).argmax(axis=1)
        context = contexts[np.arange(len(entries)), slots]
        return slots, np.minimum(self._running.searchsorted(context + draws[1]), (context + 1) * EDITS - 1)

    def observe(self, choices: Ints) -> None:
        if self._settings.learn_edits:
            np.add.at(self._tries, choices, np.float32(1))
            self._unfitted += len(choices)

    def reward(self, choices: Ints, gain: float) -> None:
        if self._settings.learn_edits:
            np.add.at(self._gains, choices, np.float32(gain))

    def credit(self, entries: Entries, index: Ints, field: str = "choice") -> None:
        """Reward the choice in `field` of the entries that made progress, and add it to their trails."""
        self.reward(entries[field][index], 1.0)
        trails = entries["trail"]
        trails[index, 1:] = trails[index, :-1]
        trails[index, 0] = 1 + self._stage * CHOICES + entries[field][index]

    def sample_tries(self, count: int) -> list[int]:
        """A fair sample of the choices made so far, numbered as in `trail_of`."""
        running = self._tries.cumsum(dtype=float)
        drawn = running.searchsorted(self._dice.generator.random(count) * running[-1], side="right")
        return [self._stage * CHOICES + choice for choice in drawn.tolist() if choice < CHOICES]

    def _refit(self) -> None:
        settings = self._settings
        odds = _advantages(self._tries, self._gains, self._prior, settings.smoothing) + settings.exploration
        by_context = (odds * _APTNESS).reshape(-1, EDITS).astype(float)
        self._context_odds = by_context.sum(axis=1)
        self._running = (by_context / self._context_odds[:, None]).cumsum()
        self._unfitted = 0


def trail_of(entry: Entries) -> list[int]:
    """The choices by which one entry's ancestors made progress. The descent's come after the climb's."""
    return [mark - 1 for mark in entry["trail"][0].tolist() if mark]
