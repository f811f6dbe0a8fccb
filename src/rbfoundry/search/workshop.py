"""The tools that one search shares between its stages: dice, sampler, edit policies and screens."""

from functools import lru_cache
from math import comb

import numpy as np

from rbfoundry.check.placements import MAX_PLACEMENTS
from rbfoundry.core.accounts import tally_placements
from rbfoundry.core.model import Model
from rbfoundry.search import edits, growth, repairs, rows
from rbfoundry.search.features import family_of
from rbfoundry.search.goal import Goal
from rbfoundry.search.policy import EDITS, EditPolicy, Odds, Stage, saved_odds
from rbfoundry.search.rows import Dice, Entries, Floats
from rbfoundry.search.sampler import Sampler
from rbfoundry.search.screens import Screens, trials_for
from rbfoundry.search.settings import Settings
from rbfoundry.search.weights import Weights


@lru_cache(maxsize=256)
def ring_placements(models: tuple[Model, ...]) -> int:
    """With `next`, no two nodes are alike: the most placements that a check or a costing has to try."""
    n, faults = models[0].n, max(model.f for model in models)
    alone = tuple(1 << rank for rank in range(n))
    checked = (tally_placements(alone, model, only_full=model.f <= n - 2).states for model in models)
    return max(*checked, sum(comb(n - 1, silent) for silent in range(faults + 1)))


@lru_cache(maxsize=16)
def _lessons(saved: bytes, family: int, settings: Settings) -> tuple[list[Odds], Floats]:
    """Each stage's odds, and the evidence on rules. A worker starts many searches from the same weights."""
    weights = Weights.from_bytes(saved)
    tries, wins = weights.edit_counts(family)
    return [saved_odds(tries[stage], wins[stage], settings) for stage in Stage], weights.rule_evidence(family)


class Workshop:
    def __init__(self, goal: Goal, seed: int, settings: Settings) -> None:
        self.goal, self.settings = goal, settings
        self.batch = settings.batch
        self.family = family_of(goal.models)
        self.dice = Dice(seed)
        self.faults = max(model.f for model in goal.models)
        self._liars = max(model.liars for model in goal.models)
        self.sampler = Sampler(goal.n, self.faults, self._liars, self.dice)
        self.climbing, self.descending = (EditPolicy(stage, settings, self.dice) for stage in Stage)
        self.screens = Screens(
            goal.n,
            trials_for(goal.models),
            seed,
            probes=settings.probes,
            rings=ring_placements(goal.models) <= MAX_PLACEMENTS,
        )

    def adopt(self, weights: bytes) -> None:
        odds, evidence = _lessons(weights, self.family, self.settings)
        for policy, own in zip((self.climbing, self.descending), odds, strict=True):
            policy.adopt(own)
        if self.settings.learn_rules:
            self.sampler.adopt(evidence)

    def edit(self, entries: Entries, policy: EditPolicy) -> None:
        """Make one edit of the policy's choice to each screened entry, in place."""
        slots, choices = policy.choose(entries)
        edits.apply(entries, slots, choices % EDITS - len(repairs.NAMES), self.dice, self.sampler)
        repairs.apply(entries, slots, choices % EDITS, self.dice, self._liars, self.faults)
        entries["choice"] = choices

    def grow(self, entries: Entries) -> Entries:
        """Costed rows of the whole group that follow these costed ones, cheapest first."""
        ways = rows.join(*(growth.grown(entry, self.faults, self.dice) for entry in entries[:, None]))
        self.screens.cost(ways)
        distinct = np.array(
            [*{d: index for index, d in enumerate(ways["digest"].tolist())}.values()], np.intp
        )
        alive = distinct[ways["level"][distinct] > 0]
        return rows.take(ways, alive[np.lexsort((ways["bulk"][alive], ways["messages"][alive]))])

    def survivors(self, entries: Entries, effort: int, quota: int = 1 << 30) -> Entries:
        """Screen costed entries again, in place and past the memo. Returns the first `quota` that pass."""
        order = np.flatnonzero(entries["level"])
        tried = order[: self.screens.attack(entries, order, quota=quota, effort=effort)]
        return rows.take(entries, tried[entries["level"][tried] == self.screens.top_level])
