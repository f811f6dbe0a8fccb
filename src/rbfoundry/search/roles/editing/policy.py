"""Picks the next edit for each candidate from how its rules fared in its counterexample.

It is a contextual bandit. A rule's context is the trial that the candidate failed, the rule's fate in that
run, and the rule's shape. An edit is drawn by the gain that it has brought in that context in this search.
"""

import numpy as np
from numpy.typing import NDArray

from rbfoundry.search.roles.editing import edits, repairs
from rbfoundry.search.roles.rows import ACTION, DELIVER, FATES, OFF, TESTED, Dice, Entries, Ints, Kind
from rbfoundry.search.roles.settings import Settings

NAMES = repairs.NAMES + edits.NAMES
EDITS = len(NAMES)
_SHAPES = 3  # runs on broadcast, sends on a test, delivers on a test
_TABLE = (len(Kind), FATES, _SHAPES, EDITS)
CHOICES = len(Kind) * FATES * _SHAPES * EDITS

_FATE, _SHAPE, _EDIT = _WITHIN_KIND = 1, 2, 3
_POOLINGS = ((_FATE, _SHAPE), (_EDIT,), (_FATE,), (_SHAPE,))
_REFIT_AFTER = 1000  # observations

Odds = NDArray[np.float32]


def _aptness() -> Odds:
    """The odds of each choice before anything is learned: high where the edit answers the counterexample."""
    table = np.ones(_TABLE, np.float32)
    table[..., : len(repairs.NAMES)] = repairs.APTNESS[:, :, None]
    table[:, :, 0, : len(repairs.NAMES)] = 0  # a rule that runs on broadcast has no count to repair
    # What faulty nodes told only some, those can tell the rest.
    table[Kind.TOTALITY, repairs.HELPED, 1:, [name.startswith("pass it on") for name in NAMES]] = 20
    return table


_APTNESS = _aptness()


def _advantages(tries: Ints, gains: Ints, trust: float) -> Odds:
    """Each choice's gain a try, as a multiple of the usual one among candidates that failed the same trial.

    Gains are too rare to judge each choice alone, so its odds are a product of one factor for each pooling.
    A factor stays near 1 until it rests on `trust` gains.
    """
    tries, gains = tries.reshape(_TABLE), gains.reshape(_TABLE)
    usual = gains.sum(_WITHIN_KIND, keepdims=True) + 0.1
    usual /= tries.sum(_WITHIN_KIND, keepdims=True) + 10
    due, odds = tries * usual, np.ones(_TABLE, np.float32)
    for axes in _POOLINGS:
        odds *= (gains.sum(axes, keepdims=True) + trust) / ((due * odds).sum(axes, keepdims=True) + trust)
    return odds


class EditPolicy:
    """A choice is one number for a context and an edit."""

    def __init__(self, settings: Settings, dice: Dice) -> None:
        self._settings, self._dice = settings, dice
        self._tries, self._gains = np.zeros((2, CHOICES), np.float32)
        self._unfitted = _REFIT_AFTER

    def choose(self, entries: Entries) -> tuple[Ints, Ints]:
        """For each screened entry, a rule's slot and a choice."""
        if self._unfitted >= _REFIT_AFTER:
            self._refit()
        pruned = entries["pruned"]
        actions = pruned[:, :, ACTION]
        contexts = (pruned[:, :, TESTED] > 0) * (1 + (actions == DELIVER))
        contexts += (entries["kind"].astype(np.intp)[:, None] * FATES + entries["fates"]) * _SHAPES
        running = (self._context_odds.take(contexts) * (actions != OFF)).cumsum(axis=1)
        draws = self._dice.generator.random((2, len(entries)))
        slots = (running > (draws[0] * running[:, -1])[:, None]).argmax(axis=1)
        context = contexts[np.arange(len(entries)), slots]
        return slots, np.minimum(self._running.searchsorted(context + draws[1]), (context + 1) * EDITS - 1)

    def observe(self, choices: Ints) -> None:
        np.add.at(self._tries, choices, np.float32(1))
        self._unfitted += len(choices)

    def reward(self, choices: Ints, gain: float = 1.0) -> None:
        np.add.at(self._gains, choices, np.float32(gain))

    def _refit(self) -> None:
        settings = self._settings
        odds = _advantages(self._tries, self._gains, settings.smoothing) + settings.exploration
        by_context = (odds * _APTNESS).reshape(-1, EDITS).astype(float)
        self._context_odds = by_context.sum(axis=1)
        self._running = (by_context / self._context_odds[:, None]).cumsum()
        self._unfitted = 0
