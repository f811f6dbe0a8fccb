"""The ways of searching that were not chosen. Each keeps the product's rows, edits, screens and referee.

Only the choice of what to propose next differs, so the comparison weighs the policy and nothing else.
"""

import numpy as np
from msgspec.structs import replace

from rbfoundry.check import check
from rbfoundry.search import codec, features, rows
from rbfoundry.search.referee import Ruling
from rbfoundry.search.rows import Kind
from rbfoundry.search.screens import Screens
from rbfoundry.search.searcher import Searcher
from rbfoundry.search.settings import Settings

UNLEARNED = Settings(learn_edits=False, learn_rules=False, traces=False)


class Sampling(Searcher):
    """Draws well-connected rule sets until one within the budget passes."""

    def __init__(self, goal, seed):
        super().__init__(goal, seed, settings=UNLEARNED)

    def _advance(self):
        self._offer(self._sample(self._goal.budget))

    def _sample(self, ceiling):
        shop = self._shop
        if shop.dice.generator.random() < 0.1:
            shop.sampler.refit()
        batch = shop.sampler.candidates(self._settings.batch)
        shop.screens.cost(batch)
        hopeful = np.flatnonzero((batch["level"] > 0) & (batch["messages"] <= ceiling))
        shop.screens.attack(batch, hopeful, quota=1)
        passed = rows.take(batch, np.flatnonzero(batch["level"] == shop.screens.top_level))
        return shop.survivors(passed, self._settings.leader_effort)

    def _offer(self, passed):
        self._consider(passed)


class Annealing(Sampling):
    """Samples until a candidate is correct, then anneals among correct ones with edits drawn uniformly.

    Every proposal of a batch has its own Metropolis threshold, and the first that passes is taken. That is
    the chain that one proposal at a time would give, without numpy's cost for each call.
    """

    def __init__(self, goal, seed, temperature=0.001, cooling=0.96, batch=128):
        Searcher.__init__(self, goal, seed, settings=replace(UNLEARNED, batch=batch))
        self._hottest, self._cooling = temperature, cooling
        self._current = rows.blank(0)

    def _advance(self):
        shop, current = self._shop, self._current
        if not len(current):
            self._current, self._temperature = self._sample(30_000)[:1], self._hottest
            self._cheapest = np.inf
            self._offer(self._current)
            return
        cost = int(current["messages"][0])
        batch = rows.take(current, np.zeros(self._settings.batch, np.intp))
        shop.edit(batch, shop.descending)
        shop.screens.cost(batch)
        limits = cost * (1 + self._temperature * shop.dice.generator.standard_exponential(len(batch)))
        growth = self._settings.bulk_price * (batch["bulk"] - current["bulk"])
        moved = (batch["level"] > 0) & (batch["digest"] != current["digest"])
        order = np.flatnonzero(moved & (batch["messages"] + growth <= limits))
        tried = order[: shop.screens.attack(batch, order, quota=1)]
        taken = rows.take(batch, tried[batch["level"][tried] == shop.screens.top_level][:1])
        if len(taken) and taken["messages"][0] < self._cheapest:
            taken = shop.survivors(taken, self._settings.leader_effort)
            self._cheapest = min([self._cheapest, *taken["messages"]])
        if len(taken):
            self._current = taken
            self._offer(taken)
        self._temperature *= self._cooling
        if self._temperature < self._hottest / 20:
            self._current = rows.blank(0)

    def _disown(self, entry):
        if self._current["digest"].tolist() == entry["digest"].tolist():
            self._current = self._shop.survivors(self._current, 2)


class CrossEntropy(Sampling):
    """A second learned policy, blind to traces: fit the sampler to the best candidates, and mutate those."""

    ELITE, STALL = 6, 8

    def __init__(self, goal, seed):
        Searcher.__init__(self, goal, seed, settings=UNLEARNED)
        self._evidence = np.zeros(features.RULE_VALUES)
        self._best, self._idle = rows.blank(0), 0

    def _advance(self):
        shop, best = self._shop, self._best
        if not len(best):
            self._best, self._idle = self._sample(30_000), 0
            self._offer(self._best)
            return
        size = self._settings.batch
        batch = rows.take(best, shop.dice.below(size - size // 4, len(best)))
        shop.edit(batch, shop.descending)
        batch = rows.join(batch, shop.sampler.candidates(size // 4))
        shop.screens.cost(batch)
        new = (batch["level"] > 0) & ~np.isin(batch["digest"], best["digest"])
        order = np.flatnonzero(new & (batch["messages"] <= best["messages"].max()))
        order = order[self._score(batch)[order].argsort()]
        tried = order[: shop.screens.attack(batch, order, quota=self._settings.passes)]
        passed = shop.survivors(rows.take(batch, tried[batch["level"][tried] == shop.screens.top_level]), 2)
        self._offer(passed)
        pool = rows.join(passed, best)
        self._best = rows.take(pool, self._score(pool).argsort(kind="stable")[: self.ELITE])
        self._idle = 0 if self._best["messages"].min() < best["messages"].min() else self._idle + 1
        if self._idle % 4 == 0:
            np.add.at(self._evidence, features.describe(self._best)[0], 1)
            shop.sampler.adopt(self._evidence)
        if self._idle > self.STALL:
            self._best = rows.blank(0)

    def _score(self, entries):
        return entries["messages"] + self._settings.bulk_price * entries["bulk"]

    def _disown(self, entry):
        self._best = self._shop.survivors(self._best[self._best["digest"] != entry["digest"]], 2)


class CheckerScreens(Screens):
    """Sends to the exhaustive checker whatever the given trials pass. With no trials, that is everything."""

    KINDS = {"integrity": Kind.INTEGRITY, "validity": Kind.VALIDITY}  # noqa: RUF012

    def __init__(self, goal, trials, seed):
        super().__init__(goal.n, trials, seed, probes=False)
        self._goal, self._screened_level = goal, self.top_level
        self.top_level += 3
        self._rulings = {}

    def attack(self, entries, order, *, quota=1 << 30, effort=1, grades=False):
        for tried, index in enumerate(order.tolist()):
            if not quota:
                return tried
            entry = entries[index : index + 1]
            super().attack(entry, np.zeros(1), effort=2)
            if entry["level"] == self._screened_level:
                quota -= self._check(entry) is Ruling.VERIFIED
        return len(order)

    def _check(self, entry):
        digest = int(entry["digest"][0])
        known = digest in self._rulings
        if not known:
            self._rulings[digest] = self._judge(codec.decode(entry))
        kind, steps = self._rulings[digest]
        entry["kind"], entry["steps"] = kind, steps
        entry["level"] = (
            self.top_level if kind is Kind.PASSED else self._screened_level + kind - Kind.INTEGRITY
        )
        return Ruling.VERIFIED if kind is Kind.PASSED and not known else None

    def _judge(self, protocol):
        for model in self._goal.for_group(protocol.n).models:
            verdict = check(protocol, model, max_states=Settings().check_states, key="")
            if verdict.trace is not None:
                self.learn(verdict.trace, model, codec.TYPE_NUMBERS)
            if verdict.outcome != "verified":
                return self.KINDS.get(verdict.violation, Kind.TOTALITY), 0
        return Kind.PASSED, verdict.steps


def with_checker_for_screens(goal, seed, trials):
    searcher = Searcher(goal, seed)
    searcher._shop.screens = CheckerScreens(goal, trials, seed)
    return searcher
