"""One request's search on one worker, run in time slices: climb, descend, restart, and call the referee."""

import time
from collections.abc import Callable, Iterable

import numpy as np

from rbfoundry.check import check
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Verdict
from rbfoundry.language.parse import parse
from rbfoundry.search import codec, rows
from rbfoundry.search.climb import Climb
from rbfoundry.search.courses import Course, Planner
from rbfoundry.search.descent import Descent
from rbfoundry.search.goal import Goal, Harvest, Target
from rbfoundry.search.polish import polish
from rbfoundry.search.referee import Referee, Ruling
from rbfoundry.search.rows import Entries
from rbfoundry.search.settings import Settings
from rbfoundry.search.workshop import Workshop

_SEED_LIMIT = 64  # that wait to be screened
_GROWN = 4  # parents of a smaller group that are grown, and ways of growing that a descent starts from
_POLISH_ATTEMPTS = 3


class Searcher:
    """Not thread-safe. It holds no file or socket, so to stop a search, drop it."""

    def __init__(
        self,
        goal: Goal,
        seed: int,
        weights: bytes | None = None,
        settings: Settings | None = None,
        checker: Callable[..., Verdict] = check,
    ) -> None:
        self._goal, self._settings = goal, settings or Settings()
        self._shop = Workshop(goal, seed, self._settings)
        self._referee = Referee(self._shop, checker)
        self._planner = Planner(self._shop)
        self._climb: Climb | None = None
        self._descent: Descent | None = None
        self._descended = False
        self._seeds = rows.blank(0)
        if weights:
            self.set_weights(weights)

    def set_weights(self, weights: bytes) -> None:
        self._shop.adopt(weights)

    def aim(self, targets: Iterable[Target]) -> None:
        """What open requests want. With none, the whole front is improved, the cheapest end most."""
        self._planner.targets = list(targets)

    def add_known(self, verified: Iterable[str] = (), failed: Iterable[str] = ()) -> None:
        """Keys, or their first `HINT_DIGITS`, that others have checked already."""
        for keys, passed in ((verified, True), (failed, False)):
            for key in keys:
                self._referee.remember(key, passed)

    def add_seed(self, source: str, n: int) -> None:
        """A protocol from the ledger, for a group of `n`, to start from. It is screened like any other."""
        try:
            seed = codec.encode(parse(source, Model(n)), self._goal.n)
        except InputError:  # a seed is only a hint
            return
        self._seeds = rows.join(self._seeds, seed)[-_SEED_LIMIT:]

    def raise_bar(self, messages: int, steps: int) -> None:
        """A cost that someone has reached already. Only what improves on it is handed over."""
        self._referee.raise_bar(messages, steps)

    def reject(self, source: str) -> None:
        """Withdraw a text that was handed over but not confirmed, so that it bars no other."""
        self._referee.reject(source)

    def run(self, seconds: float, audits: float = 1.0) -> Harvest:
        """Search for about `seconds`, and at least one generation. Returns at once on a new answer.

        `audits` is ignored.
        """
        harvest = self._referee.harvest = Harvest()
        deadline = time.perf_counter() + seconds
        while True:
            self._advance()
            harvest.screened += self._shop.batch
            if harvest.found or time.perf_counter() >= deadline:
                return harvest

    def _advance(self) -> None:
        if len(self._seeds):
            self._plant_seeds()
        elif self._descent is None:
            if self._climb is None or self._climb.exhausted:
                attempt = self._climb.attempt + 1 if self._climb else 1
                self._climb = Climb(self._shop, self._planner.fresh(self._referee.front), attempt)
            self._step_climb(self._climb)
        elif self._descent.exhausted:
            self._end_descent(self._descent)
        else:
            self._consider(self._descent.step())

    def _step_climb(self, climb: Climb) -> None:
        """A climb seeks out the screens' blind spots, so it goes on until the checker accepts its result."""
        if not len(arrived := climb.step()):
            return
        cheapest = rows.take(arrived, climb.course.price(arrived).argsort()[:1])
        if self._referee.wants(cheapest):
            sound = self._propose_answer(cheapest)
        else:  # Workers' climbs often end alike, so once nobody waits, the screens must do.
            sound = bool(self._referee.front) or self._referee.audit(cheapest) is not Ruling.FAILED
        if sound:
            course = self._planner.after(climb.course, self._referee.front)
            self._begin_descent(rows.join(cheapest, self._shop.survivors(arrived, 2)), course)
        else:
            climb.expel(cheapest)

    def _plant_seeds(self) -> None:
        seeds, self._seeds = self._seeds, rows.blank(0)
        self._shop.screens.cost(seeds)
        passed = rows.join(*(self._shop.survivors(self._shop.grow(seed), 2, 2) for seed in seeds[:, None]))
        passed = rows.take(passed, passed["messages"].argsort())
        for entry in passed[:, None]:
            self._planner.shelf.add(entry, *rows.cost(entry))
        # Later seeds wait their turn: if all workers dropped their work for one, all would search one place.
        if self._descended:
            self._consider(passed)
        else:
            self._begin_descent(passed, self._planner.course(self._goal.n, self._goal.max_steps))

    def _begin_descent(self, start: Entries, course: Course) -> None:
        if len(start):
            self._descent, self._descended = Descent(self._shop, start, course), True
            self._consider(rows.take(start, start["messages"].argsort()))

    def _end_descent(self, descent: Descent) -> None:
        self._descent = self._climb = None
        self._shop.batch = min(self._shop.batch + self._settings.batch_growth, self._settings.largest_batch)
        if len(leader := descent.leader) and rows.absent(leader):
            self._move_to_whole_group(descent)
        elif len(leader):
            self._planner.shelf.add(leader, *rows.cost(leader))
            nearer = self._referee.nearer(*rows.cost(leader))
            if nearer and self._referee.hand_over(polish(self._shop, leader)) is Ruling.FAILED:
                self._planner.shelf.remove(leader)
        if self._descent is None and (revisit := self._planner.revisit(self._referee.front)):
            earlier, course = revisit
            if len(passed := self._shop.survivors(earlier.copy(), 2)):
                # Spare rules and roles would dilute the edits.
                self._begin_descent(polish(self._shop, passed), course)
            else:
                self._planner.shelf.remove(earlier)

    def _move_to_whole_group(self, descent: Descent) -> None:
        """Grow a smaller group's best, and descend from there. Ways within the limit on steps come first."""
        shop, limit = self._shop, descent.course.step_limit
        ways = shop.grow(descent.parents[:_GROWN])
        timely = rows.take(ways, np.flatnonzero(ways["steps"] <= (limit or 0)))
        rows.set_deadline(timely, limit or 0)
        shop.screens.cost(timely)
        grown = shop.survivors(timely, 2, _GROWN - 1)
        if len(grown := rows.join(grown, shop.survivors(ways, 2, _GROWN - len(grown)))):
            self._planner.shelf.add(descent.leader, *rows.cost(grown))
            self._begin_descent(grown, self._planner.course(self._goal.n, limit))

    def _consider(self, passed: Entries) -> None:
        """Hand over those that would be answers. Cheapest first."""
        for entry in passed[:, None]:
            if self._referee.wants(entry) and not self._propose_answer(entry):
                self._disown(entry)
        leader = self._descent.leader if self._descent else rows.blank(0)
        if len(leader) and rows.absent(leader) and leader["digest"][0] in passed["digest"]:
            self._grow_answer(leader)

    def _grow_answer(self, leader: Entries) -> None:
        """A smaller group's new leader may grow into an answer at once. Each node must hear from f+1."""
        shop, wanted, (messages, steps) = self._shop, self._referee.wanted, rows.cost(leader)
        if wanted(messages + rows.absent(leader) * (shop.faults + 1), steps):
            ways = shop.grow(leader)
            hopeful = np.flatnonzero([wanted(*cost) for cost in ways[["messages", "steps"]].tolist()])
            if len(grown := shop.survivors(rows.take(ways, hopeful), 2, quota=1)):
                self._propose_answer(grown)

    def _propose_answer(self, entry: Entries) -> bool:
        """False if it is wrong. A failed check teaches the screens, so the next polish avoids its mistake."""
        for _ in range(_POLISH_ATTEMPTS):
            if not len(self._shop.survivors(entry, self._settings.leader_effort)):
                break
            polished = polish(self._shop, entry)
            if self._referee.hand_over(polished) is not Ruling.FAILED:
                return True
            if polished is entry:
                break
        return False

    def _disown(self, entry: Entries) -> None:
        if self._descent is not None:
            self._descent.expel(entry)
