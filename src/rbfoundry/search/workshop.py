"""The tools that one search shares between its stages: dice, sampler, edit policies and screens."""

import numpy as np

from rbfoundry.check.placements import MAX_PLACEMENTS
from rbfoundry.core.accounts import tally_placements
from rbfoundry.search import edits, repairs, rows
from rbfoundry.search.features import family_of
from rbfoundry.search.goal import Goal
from rbfoundry.search.policy import EDITS, EditPolicy, Stage
from rbfoundry.search.rows import Dice, Entries
from rbfoundry.search.sampler import Sampler
from rbfoundry.search.screens import Screens, trials_for
from rbfoundry.search.settings import Settings
from rbfoundry.search.weights import Weights


class Workshop:
    def __init__(self, goal: Goal, seed: int, settings: Settings) -> None:
        self.goal, self.settings = goal, settings
        self.family = family_of(goal.models)
        self.dice = Dice(seed)
        self.sampler = Sampler(goal.n, max(model.f for model in goal.models), self.dice)
        self._liars = max(model.liars for model in goal.models)
        self.climbing, self.descending = (EditPolicy(stage, settings, self.dice) for stage in Stage)
        # With `next`, no two nodes are alike, and the checker has to try every placement of the faults.
        alone = tuple(1 << rank for rank in range(goal.n))
        self.ring_placements = max(
            tally_placements(alone, model, only_full=False).states for model in goal.models
        )
        self.screens = Screens(
            goal.n,
            trials_for(goal.models),
            seed,
            probes=settings.probes,
            rings=self.ring_placements <= MAX_PLACEMENTS,
        )

    def adopt(self, weights: Weights) -> None:
        for policy in (self.climbing, self.descending):
            policy.adopt(*weights.edit_counts(self.family))
        if self.settings.learn_rules:
            self.sampler.adopt(weights.rule_evidence(self.family))
            self.sampler.refit()

    def edit(self, entries: Entries, policy: EditPolicy) -> None:
        """Make one edit of the policy's choice to each screened entry, in place."""
        slots, choices = policy.choose(entries)
        edits.apply(entries, slots, choices % EDITS - len(repairs.NAMES), self.dice, self.sampler)
        repairs.apply(entries, slots, choices % EDITS, self.dice, self._liars)
        entries["choice"] = choices

    def survivors(self, entries: Entries, effort: int) -> Entries:
        """Screen costed entries again, in place and past the memo. Returns those that pass."""
        self.screens.attack(entries, np.flatnonzero(entries["level"]), effort=effort)
        return rows.take(entries, np.flatnonzero(entries["level"] == self.screens.top_level))
