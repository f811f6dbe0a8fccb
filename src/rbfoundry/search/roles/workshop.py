"""The tools that one search shares between its stages: dice, sampler, edit policies and screens."""

from functools import lru_cache
from math import comb

import numpy as np

from rbfoundry.check.placements import MAX_PLACEMENTS
from rbfoundry.core.accounts import tally_placements
from rbfoundry.core.model import Model
from rbfoundry.search.goal import Goal
from rbfoundry.search.roles import growth, rows
from rbfoundry.search.roles.editing import edits, repairs
from rbfoundry.search.roles.editing.policy import EDITS, EditPolicy
from rbfoundry.search.roles.rows import Dice, Entries
from rbfoundry.search.roles.sampler import Sampler
from rbfoundry.search.roles.screens import Screens, trials_for
from rbfoundry.search.roles.settings import Settings


@lru_cache(maxsize=256)
def ring_placements(models: tuple[Model, ...]) -> int:
    """With `next`, no two nodes are alike: the most placements that a check or a costing has to try."""
    n, faults = models[0].n, max(model.f for model in models)
    alone = tuple(1 << rank for rank in range(n))
    checked = (tally_placements(alone, model, only_full=model.f <= n - 2).states for model in models)
    return max(*checked, sum(comb(n - 1, silent) for silent in range(faults + 1)))


class Workshop:
    def __init__(self, goal: Goal, seed: int, settings: Settings) -> None:
        self.goal, self.settings = goal, settings
        self.batch = settings.batch
        self.dice = Dice(seed)
        self.faults = max(model.f for model in goal.models)
        self._liars = max(model.liars for model in goal.models)
        self.sampler = Sampler(goal.n, self.faults, self._liars, self.dice)
        self.climbing, self.descending = EditPolicy(settings, self.dice), EditPolicy(settings, self.dice)
        self.screens = Screens(
            goal.n,
            trials_for(goal.models),
            seed,
            rings=ring_placements(goal.models) <= MAX_PLACEMENTS,
        )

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
