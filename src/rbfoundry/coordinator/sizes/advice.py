"""What the workers that search one size are told: the costs to beat, the texts to start from, the aims."""

import hashlib
import math
from collections.abc import Iterator
from itertools import islice
from typing import TYPE_CHECKING

from rbfoundry.catalog.records import MOST_STEPS, aim_of, encode
from rbfoundry.cluster.messages import Advice, SearchOrder, Seed

if TYPE_CHECKING:
    from rbfoundry.coordinator.sizes.search import Search

ADVICE_A_SECOND = 1000
"""How many workers of one problem are told of its new finds, at most."""
MOST_SEEDS = 8
"""From other sizes."""


class Adviser:
    def __init__(self, search: "Search") -> None:
        self._search, self._advice, self._advised_at = search, Advice(), -math.inf

    def order(self, now: float) -> SearchOrder:
        """For any of its workers, but for the stream. Its advice changes no faster than all can be told.

        The id outlasts a coordinator, so workers keep their progress. It changes with the generation, so that
        they forget what they built on a doubted protocol.
        """
        search, targets = self._search, self._targets()
        if now >= self._advised_at + search.workers / ADVICE_A_SECOND or targets != self._advice.targets:
            rejected = tuple(digest[:16] for digest in search.candidates.rejected)
            advice = Advice(tuple(search.costs), tuple(self._seeds()), targets, rejected)
            if advice != self._advice:
                self._advice, self._advised_at = advice, now
        seed = next((w.question.seed for w in search.searching() if w.question.seed is not None), None)
        identity = hashlib.sha256(encode((search.id, seed, search.record.generation))).digest()
        return SearchOrder(int.from_bytes(identity[:7]), search.id, search.problem, seed, 0, self._advice)

    def _targets(self) -> tuple[tuple[int | None, ...], ...]:
        """For each limit on steps, it aims at the budget that is next to be met, or else the loosest."""
        wanted = {goal for waiter in self._search.waiters.typical for goal in waiter.goals}
        ranked = sorted(wanted, key=lambda goal: (not self._search.meets(goal), goal.most_messages))
        budgets = {aim_of(goal): goal.most_messages for goal in ranked}
        return tuple((budgets[steps], None if steps == MOST_STEPS else steps) for steps in sorted(budgets))

    def _seeds(self) -> Iterator[Seed]:
        size, searches = self._search.problem.n, self._search.family.searches
        yield from (Seed(text.source, size) for text in self._search.best)
        nearest = sorted(searches.keys() - {size}, key=lambda n: (n > size, abs(n - size)))
        others = (Seed(text.source, n) for n in nearest for text in searches[n].best if not text.entry.grown)
        yield from islice(others, MOST_SEEDS)
