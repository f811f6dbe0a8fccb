"""Chooses which of a descent's children get an exhaustive check, within a fixed share of the time.

The screens pass far more than can be checked. Every worker meets the short ones, so checking those would
mostly repeat another worker's check: the time goes to the longest. They share their parents' mistakes.
"""

import numpy as np

from rbfoundry.search import rows
from rbfoundry.search.rows import Entries
from rbfoundry.search.screens import Screens

_SAVINGS = 0.05  # seconds that a climb, or a run of short children, can save up
_LEAST_BULK = 18  # rules, tests and roles


class Audits:
    def __init__(self, screens: Screens, share: float) -> None:
        self._screens, self._earning = screens, share / (1 - share)
        self._seconds = 0.0
        self.offer(rows.blank(0))

    def offer(self, children: Entries) -> None:
        """A generation of costed entries, in place of the last."""
        long = np.flatnonzero((children["level"] > 0) & (children["bulk"] >= _LEAST_BULK))
        self._children, self._order = children, long[(-children["bulk"][long]).argsort()]

    def earn(self, searched: float) -> None:
        self._seconds = min(self._seconds + searched * self._earning, _SAVINGS)

    def spend(self, seconds: float) -> None:
        self._seconds -= seconds

    def take(self) -> Entries | None:
        """The longest child left that is new to the screens and passes them, if there is time to check it."""
        if self._seconds <= 0 or not len(self._order):
            return None
        tried = self._screens.attack(self._children, self._order, quota=1)
        last, self._order = rows.take(self._children, self._order[tried - 1 : tried]), self._order[tried:]
        return last if last["level"] == self._screens.top_level else None
