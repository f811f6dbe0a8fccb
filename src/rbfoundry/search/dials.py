"""Turns the tuned constants of a threshold search as the policy says, and notes what came of that.

While notes are taken, a search may also turn each dial up or down at random: some for the whole
search, and the others for each excursion. The trainer then moves each dial the way that did better.
"""

import math
from collections.abc import Sequence
from random import Random

from msgspec.structs import replace

from rbfoundry.search.crowds.tactics import Table, Tactics
from rbfoundry.search.goal import Goal
from rbfoundry.search.nodes import tactics as per_node
from rbfoundry.search.policy.guide import Guide
from rbfoundry.search.policy.head import Head
from rbfoundry.search.policy.notes import Sample
from rbfoundry.search.policy.threshold_heads import (
    CHANCES,
    EXCURSION_DIALS,
    EXCURSIONS,
    SEARCH_DIALS,
    SEARCHES,
    SUMS,
)
from rbfoundry.search.policy.weights import Policy

_MOMENTS = (0.7, 1.4, 2.8, 5.6)  # the CPU seconds at which a search's cost is noted
_LATER_TRIALS = 0.25  # the share of searches and excursions that try random turns once a head is mature
_CONTROL_SECONDS = 0.15  # an excursion that takes this long is sure to be noted, as a control for the gains
_EARLY_SECONDS = 0.2  # before this, any excursion gains
_NODES = "nodes."


def context_of(goal: Goal, limit: int | None) -> tuple[float, ...]:
    """The first is 1. The others are for crashes, a limit on steps, a tight group, and the liars."""
    liars, faults = max(one.liars for one in goal.models), max(one.f for one in goal.models)
    spare = min(goal.n - goal.smallest_group(limit), 4)
    return 1, (faults > liars) - 0.5, bool(limit) - 0.25, 0.5 - spare / 4, (min(liars, 4) - 2) / 2.5


class Dials:
    """`table` and `tactics` are the constants as they stand. Read them afresh for each line or excursion."""

    def __init__(self, goal: Goal, guide: Guide, table: Table, tactics: per_node.Tactics, seed: int) -> None:
        self._goal, self._guide, self._tuned = goal, guide, (table, tactics)
        self._random = Random(f"dials {seed}")
        self.table, self.tactics = table, tactics
        self._excursion_weights = [0.0] * EXCURSIONS.features
        # With liars and crashes together, the excursions that gain soonest lead to dearer ends.
        liars, faults = max(one.liars for one in goal.models), max(one.f for one in goal.models)
        self._turns_excursions = liars in (0, faults)
        self.aim(goal.max_steps)

    def aim(self, limit: int | None) -> None:
        """Begins a search within this limit on steps."""
        self.limit, self.context = limit, context_of(self._goal, limit)
        self._policy: Policy | None = None
        self._turns: list[int] = []
        self._age, self._moment, self._best = 0.0, 0, (math.inf, 0.0)

    def prepare(self, *, is_new: bool) -> None:
        """Call it before each step. Only a search that has done nothing yet can be compared with others."""
        guide, turns = self._guide, self._turns
        if is_new and self._tries(SEARCHES):
            self._turns = self._random.choices((-1, 1), k=SEARCHES.features)
        elif not guide.period or self._moment == len(_MOMENTS):
            self._turns = []
        if guide.policy is self._policy and turns == self._turns:
            return
        self._policy, (table, tactics) = guide.policy, self._tuned
        self._excursion_weights = self._weights(EXCURSIONS)
        self.table = table = dict(table)
        for name, turn in zip(SEARCH_DIALS, _added(self._weights(SEARCHES), self._turns), strict=True):
            if (field := name.removeprefix(_NODES)) == name:
                table[name] = tuple(_turned(name, value, SEARCH_DIALS[name] * turn) for value in table[name])
            else:
                value = _turned(name, getattr(tactics, field), SEARCH_DIALS[name] * turn)
                tactics = replace(tactics, **{field: value})
        self.tactics = tactics

    def note_step(self, seconds: float, fewest: float) -> None:
        """A step took this CPU time, and the search has now reached so few messages."""
        self._age += seconds
        self._best = min(self._best, (fewest, self._age))
        if self._turns and self._age >= _MOMENTS[self._moment]:
            bound = self._goal.lower_bound(self.limit) or 1
            cost = min(
                self._best[0] + self._best[1] / self._age, 4 * bound
            )  # Of equal costs, the sooner wins.
            sample = Sample.of(dict(enumerate(self._turns)), 50 * math.log(bound / cost), self._moment)
            self._guide.record(SEARCHES, self.context, sample)
            self._moment += 1

    def for_excursion(self, tactics: Tactics) -> tuple[Tactics, list[int]]:
        """The turned tactics, and the random part of the turns, for `note_excursion`."""
        if not self._turns_excursions:
            return tactics, []
        turns = self._random.choices((-1, 1), k=EXCURSIONS.features) if self._tries(EXCURSIONS) else []
        dials = zip(EXCURSION_DIALS.items(), _added(self._excursion_weights, turns), strict=True)
        changes = {
            name: _turned(name, tactics[name], spread * turn) for (name, spread), turn in dials if turn
        }
        return tactics | changes, turns

    def note_excursion(self, turns: Sequence[int], seconds: float, *, has_gained: bool) -> None:
        """Every gain is noted, and controls by their time. So a turn is judged by its gains a second."""
        if not turns or self._age < _EARLY_SECONDS:
            return
        for target, chance in ((1, has_gained), (0, seconds / _CONTROL_SECONDS)):
            if self._random.random() < chance:
                raised = {dial: 1 for dial, turn in enumerate(turns) if turn > 0}
                self._guide.record(EXCURSIONS, self.context, Sample.of(raised, target))

    def _tries(self, head: Head) -> bool:
        policy = self._guide.policy
        share = 1 if policy.rounds(head.name) < head.mature else _LATER_TRIALS
        return bool(self._guide.period) and self._random.random() < share

    def _weights(self, head: Head) -> list[float]:
        return list(self._guide.weights(head, self.context).clip(-head.limit, head.limit).tolist())


def _added(weights: list[float], turns: Sequence[int]) -> list[float]:
    return [weight + turn for weight, turn in zip(weights, turns, strict=True)] if turns else weights


def _turned(name: str, value: float, change: float) -> float:
    if name in SUMS:
        return value + change
    factor = math.exp(change)
    return value * factor / (1 + value * (factor - 1) if name in CHANCES else 1)
