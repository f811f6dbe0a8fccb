"""The second stage of a search: from candidates that pass the screens down to cheaper ones that do.

A generation edits a few parents many times, and screens the children best first, only until enough have
passed. Cheaper children that fail are near misses, which the policy repairs from their counterexamples.
"""

import numpy as np

from rbfoundry.search.roles import rows
from rbfoundry.search.roles.courses import Course
from rbfoundry.search.roles.niches import Niches, niches_of
from rbfoundry.search.roles.rows import Entries, Ints
from rbfoundry.search.roles.workshop import Workshop


class Descent:
    def __init__(self, shop: Workshop, start: Entries, course: Course) -> None:
        self._shop, self.course, self.price = shop, course, course.price
        start = rows.take(start, self.price(start).argsort())
        self._niches = Niches(shop)
        self._niches.settle(start, niches_of(start), self.price(start))
        self._leaders = [start[:1].copy()]  # each one cheaper than the last
        self._near_misses = rows.blank(0)  # of the last generation
        self._seen: set[int] = set()
        self._idle = 0

    @property
    def exhausted(self) -> bool:
        return not self._leaders or self._idle > self.course.stall

    @property
    def leader(self) -> Entries:
        """The cheapest candidate so far. It is empty once the checker has failed every leader."""
        return self._leaders[-1] if self._leaders else rows.blank(0)

    @property
    def parents(self) -> Entries:
        """Cheapest first."""
        prices = self._niches.prices
        return rows.take(self._niches.holders, prices.argsort()[: np.count_nonzero(prices < np.inf)])

    def step(self) -> Entries:
        """One generation. Returns the new candidates that passed, cheapest first."""
        shop = self._shop
        best = int(self.price(self.leader)[0])
        children, levels_before, digests_before = self._breed()
        niches = niches_of(children)  # by the steps of a run with no faults, which is all that is known yet
        order = self._rank(children, niches, children["digest"] != digests_before, best)
        tried = order[: shop.screens.attack(children, order, quota=self.course.passes)]
        passed = self._confirm(children, tried, best)
        fresh = rows.take(children, passed)
        shop.descending.observe(children["choice"])
        self._reward(fresh)
        self._keep_near_misses(children, tried, levels_before[tried])

        prices = self.price(fresh)
        self._niches.settle(fresh, niches[passed], prices)
        self._idle += 1
        if len(fresh) and prices[0] < best:
            self._leaders.append(fresh[:1].copy())
            self._idle = 0
        return fresh

    def expel(self, failed: Entries) -> None:
        """Drop a candidate that the checker failed, and any other that its counterexample now fails too."""
        shop, digest = self._shop, int(failed["digest"][0])
        while self._leaders and (self.leader["digest"] == digest or not len(shop.survivors(self.leader, 2))):
            self._leaders.pop()
        self._niches.purge(digest)
        self._niches.settle(self.leader, niches_of(self.leader), self.price(self.leader))
        if not len(shop.survivors(failed, 2)):
            self._near_misses = rows.join(self._near_misses, failed)

    def _breed(self) -> tuple[Entries, Ints, Ints]:
        """Costed children, with their parents' levels and digests."""
        shop, misses = self._shop, self._near_misses
        repairs = int(shop.batch * shop.settings.repair_share) if len(misses) else 0
        direct = shop.batch - repairs
        parents = self._niches.pick(direct, self.course.greed)
        # A child that is slower than its parent and the limit then fails at once, and can be repaired.
        limit = self.course.step_limit
        rows.set_deadline(parents, np.maximum(parents["steps"].astype(np.intp), limit) if limit else 0)
        children = rows.join(parents, rows.take(misses, shop.dice.below(repairs, len(misses))))
        levels, digests = children["level"].copy(), children["digest"].copy()
        shop.edit(children, shop.descending)
        children["opening"][:direct] = children["choice"][:direct]
        shop.screens.cost(children)
        return children, levels, digests

    def _rank(self, children: Entries, niches: Ints, changed: Ints, best: int) -> Ints:
        """The children worth screening: would-be leaders, then those that improve a niche, then the rest."""
        settings, prices = self._shop.settings, self.price(children)
        held = np.minimum(self._niches.prices[niches], np.maximum(children["bar"], settings.slack * best))
        hopeful = np.flatnonzero(changed & (children["level"] > 0) & (prices <= held))
        merit = (
            prices
            + settings.bulk_price * children["bulk"]
            - best * (prices < held)
            - 9 * best * (prices < best)
        )
        order: Ints = hopeful[merit[hopeful].argsort()]
        return order

    def _confirm(self, children: Entries, tried: Ints, best: int) -> Ints:
        """The new children that passed, cheapest first. One that would lead faces many more attacks."""
        screens, prices = self._shop.screens, self.price(children)
        passed = tried[children["level"][tried] == screens.top_level]
        confirmed: list[int] = []
        for index in passed[prices[passed].argsort()].tolist():
            digest = int(children["digest"][index])
            if digest in self._seen:
                continue
            self._seen.add(digest)
            if not confirmed and prices[index] < best:
                screens.attack(children, np.array([index]), effort=self._shop.settings.leader_effort)
            if children["level"][index] == screens.top_level:
                confirmed.append(index)
        return np.array(confirmed, np.intp)

    def _reward(self, passed: Entries) -> None:
        """Credit the edit that made each cheaper child, and the one that began its repair."""
        policy, cheaper = self._shop.descending, self.price(passed) < passed["bar"]
        policy.reward(passed["opening"][cheaper & (passed["opening"] != passed["choice"])])
        policy.reward(passed["choice"][cheaper])
        policy.reward(passed["choice"][~cheaper], self._shop.settings.neutral_gain)

    def _keep_near_misses(self, children: Entries, tried: Ints, levels_before: Ints) -> None:
        shop, levels, top = self._shop, children["level"][tried], self._shop.screens.top_level
        cheaper = self.price(children)[tried] < children["bar"][tried]
        missed = tried[cheaper & (levels < top) & ((levels_before == top) | (levels >= levels_before))]
        # The less that a near miss saves, the likelier it is to be mended.
        savings = np.maximum(children["bar"][missed] - children["messages"][missed], 1)
        lots = savings * shop.dice.generator.random(len(missed))
        kept = missed[lots.argsort()[: round(shop.settings.near_misses * shop.batch)]]
        self._near_misses = rows.take(children, kept)
