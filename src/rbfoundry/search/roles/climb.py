"""The first stage of a search: from random rule sets up to one that passes every screen.

Each of many chains edits its candidate and keeps the result unless it fails an earlier trial. A chain that
makes no progress starts again from a fresh sample. Only cheap candidates count at first, then dearer ones.
"""

import numpy as np

from rbfoundry.search.roles import rows
from rbfoundry.search.roles.courses import Course, luby
from rbfoundry.search.roles.rows import Entries, Ints
from rbfoundry.search.roles.workshop import Workshop

_ENOUGH = 8  # passes in one generation
_STALL = 18  # generations without progress that end the shortest climbs
_NO_CEILING = 30_000


class Climb:
    def __init__(self, shop: Workshop, course: Course, ceiling: int, attempt: int = 1) -> None:
        """`attempt` counts the climbs since one last arrived. Later ones may take longer."""
        self.attempt = attempt
        self._shop, self.course = shop, course
        self._chains = rows.blank(shop.batch)
        self._idle = np.zeros(shop.batch, int)
        self._ceiling = min(max(ceiling, shop.goal.n), _NO_CEILING) * course.n / shop.goal.n
        self._highest = self._stalled = 0
        shop.sampler.refit()

    @property
    def exhausted(self) -> bool:
        """The chains can all end up in one dead end."""
        return self._stalled > _STALL * luby(self.attempt)

    def step(self) -> Entries:
        """One generation. Returns the candidates that passed."""
        shop, chains = self._shop, self._chains
        spent = (self._idle >= shop.settings.patience * 2.0 ** chains["level"]) | (chains["bulk"] == 0)
        edited, renewed = np.flatnonzero(~spent), np.flatnonzero(spent)
        children = rows.take(chains, edited)
        shop.edit(children, shop.climbing)
        children = rows.join(children, shop.sampler.candidates(len(renewed), shop.goal.n - self.course.n))
        if self.course.hasty:
            rows.set_deadline(children, self.course.step_limit or 0)
        levels = self._screen(children)

        owners = np.concatenate([edited, renewed])
        before = np.where(spent, -1, chains["level"])[owners]
        rose = levels > before
        shop.climbing.observe(children["choice"][: len(edited)])
        shop.climbing.reward(children["choice"][: len(edited)][rose[: len(edited)]])
        self._idle += 1
        self._idle[owners[rose]] = 0
        kept = np.flatnonzero(rose | (levels == before) & (levels > 0))
        rows.put(chains, owners[kept], rows.take(children, kept))

        arrived = np.flatnonzero(chains["level"] == shop.screens.top_level)
        shop.screens.attack(chains, arrived, effort=shop.settings.leader_effort)
        passed = rows.take(chains, arrived[chains["level"][arrived] == shop.screens.top_level])
        highest = int(chains["level"].max())
        self._stalled = 0 if highest > self._highest else self._stalled + 1
        self._highest = max(highest, self._highest)
        self._duel()
        return passed

    def expel(self, failed: Entries) -> None:
        """Send the chains that hold a candidate which the checker failed back down, to be repaired."""
        chains, screens = self._chains, self._shop.screens
        screens.attack(chains, np.flatnonzero(chains["level"] == screens.top_level), effort=2)
        unexplained = (chains["digest"] == failed["digest"]) & (chains["level"] == screens.top_level)
        chains["level"][unexplained] = chains["bulk"][unexplained] = 0

    def _screen(self, children: Entries) -> Ints:
        screens = self._shop.screens
        screens.cost(children)
        levels: Ints = children["level"]
        levels[self.course.price(children) > self._ceiling] = 0
        self._ceiling = min(self._ceiling * self._shop.settings.ceiling_growth, _NO_CEILING)
        screens.attack(children, np.flatnonzero(levels), quota=_ENOUGH, grades=True)
        return levels

    def _duel(self) -> None:
        chains, duels = self._chains, round(self._shop.settings.duels * len(self._chains))
        one, other = self._shop.dice.below(2 * duels, len(chains)).reshape(2, duels)
        won = chains["level"][one] > chains["level"][other]
        rows.put(chains, other[won], rows.take(chains, one[won]))
        self._idle[other[won]] = self._idle[one[won]]
