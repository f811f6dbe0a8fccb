"""The role search, one generation at a time: climb to a right candidate, descend from it, and start again."""

from collections.abc import Callable
from functools import partial
from random import Random

import numpy as np

from rbfoundry.core.protocol import Protocol
from rbfoundry.language.theorems import lower_bound
from rbfoundry.search.front import Reach
from rbfoundry.search.goal import Goal
from rbfoundry.search.referee import Candidate, Referee
from rbfoundry.search.roles import codec, rows
from rbfoundry.search.roles.climb import Climb
from rbfoundry.search.roles.courses import Course, Planner
from rbfoundry.search.roles.descent import Descent
from rbfoundry.search.roles.polish import polish
from rbfoundry.search.roles.rows import Entries
from rbfoundry.search.roles.settings import Settings
from rbfoundry.search.roles.workshop import Workshop

_SEED_LIMIT = 64  # that wait to be screened
_GROWN = 4  # parents of a smaller group that are grown, and ways of growing that a descent starts from


class RoleSearch:
    def __init__(
        self,
        goal: Goal,
        referee: Referee,
        settings: Settings,
        random: Random,
        on_start: Callable[[Protocol, int], None],
    ) -> None:
        """`on_start` is given each protocol, and its steps, at which a descent begins or ends."""
        self._goal, self._referee, self._settings = goal, referee, settings
        self._front, self._random, self._on_start = referee.front, random, on_start
        self._shop = Workshop(goal, random.getrandbits(63), settings)
        self._planner = Planner(self._shop)
        self.reach = Reach()
        self._climb: Climb | None = None
        self._descent: Descent | None = None
        self._descended = False
        self._seeds = rows.blank(0)

    def add_seed(self, protocol: Protocol) -> None:
        self._seeds = rows.join(self._seeds, codec.encode(protocol, self._goal.n))[-_SEED_LIMIT:]

    def step(self) -> int:
        """Returns the size of the generation."""
        if len(self._seeds):
            self._plant_seeds()
        elif self._descent is None:
            if self._climb is None or self._climb.exhausted:
                self._climb = self._new_climb(self._climb.attempt + 1 if self._climb else 1)
            self._step_climb(self._climb)
        elif self._descent.exhausted:
            self._end_descent(self._descent)
        else:
            self._consider(self._descent.step())
        return self._shop.batch

    @property
    def _points(self) -> list[tuple[int, int]]:
        return list(self._front.points.values())

    def _limit(self) -> int | None:
        return self._front.choose_limit(self._random)

    def _new_climb(self, attempt: int) -> Climb:
        course = self._planner.fresh(self._points, self._limit())
        ceiling = lower_bound(self._goal.models, course.step_limit) or self._goal.n
        return Climb(self._shop, course, round(ceiling * self._settings.first_ceiling), attempt)

    def _step_climb(self, climb: Climb) -> None:
        """A climb seeks out the screens' blind spots, so the first to arrive must also pass the checker."""
        if not len(arrived := climb.step()):
            return
        cheapest = rows.take(arrived, climb.course.price(arrived).argsort()[:1])
        if not self._front.points and self._is_refuted(cheapest):
            climb.expel(cheapest)
            return
        self._on_start(codec.decode(cheapest), rows.cost(cheapest)[1])
        course = self._planner.after(climb.course, self._points, self._limit())
        self._begin_descent(rows.join(cheapest, self._shop.survivors(arrived, 2)), course)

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
            self._begin_descent(passed, self._planner.course(self._goal.n, self._limit()))

    def _begin_descent(self, start: Entries, course: Course) -> None:
        if len(start):
            self._descent, self._descended = Descent(self._shop, start, course), True
            self._consider(rows.take(start, start["messages"].argsort()))

    def _end_descent(self, descent: Descent) -> None:
        self._descent = self._climb = None
        self._shop.batch = min(self._shop.batch + self._settings.batch_growth, self._settings.largest_batch)
        if len(leader := descent.leader):
            self._on_start(codec.decode(leader), rows.cost(leader)[1])
            if rows.absent(leader):
                self._move_to_whole_group(descent)
            else:
                self._planner.shelf.add(leader, *rows.cost(leader))
        if self._descent is None and (revisit := self._planner.revisit(self._points, self._limit())):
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
        """Offer those that would be answers."""
        for entry in passed[:, None] if len(passed) and not rows.absent(passed) else ():
            self.reach.note(*rows.cost(entry))
            if self._front.wants(*rows.cost(entry)):
                self._offer(entry)
        leader = self._descent.leader if self._descent else rows.blank(0)
        if len(leader) and rows.absent(leader) and leader["digest"][0] in passed["digest"]:
            self._grow_answer(leader)

    def _grow_answer(self, leader: Entries) -> None:
        """A smaller group's new leader may grow into an answer at once. Each node must hear from f+1."""
        shop, wants, (messages, steps) = self._shop, self._front.wants, rows.cost(leader)
        if wants(messages + rows.absent(leader) * (shop.faults + 1), steps):
            ways = shop.grow(leader)
            hopeful = np.flatnonzero([wants(*cost) for cost in ways[["messages", "steps"]].tolist()])
            if len(grown := shop.survivors(rows.take(ways, hopeful), 2, quota=1)):
                self._offer(grown)

    def _offer(self, entry: Entries) -> None:
        if not len(self._shop.survivors(entry, self._settings.leader_effort)):
            return self._disown(entry)
        tried = [entry.copy()]

        def build() -> Protocol:
            tried.append(polish(self._shop, tried[0]))
            return codec.decode(tried[-1])

        return self._referee.offer(Candidate(*rows.cost(entry), build, partial(self._failed, tried)))

    def _failed(self, tried: list[Entries]) -> None:
        """The screens learn from the failure. If the polish was at fault, the next avoids its mistake."""
        entry, polished = tried
        if (
            self._is_refuted(polished)
            and not len(self._shop.survivors(polished, 2))
            and polished is not entry
        ):
            self._offer(entry)
        else:
            self._disown(entry)

    def _is_refuted(self, entry: Entries) -> bool:
        if refutation := self._referee.refutation(codec.decode(entry)):
            self._shop.screens.learn(*refutation, codec.TYPE_NUMBERS)
        return bool(refutation)

    def _disown(self, entry: Entries) -> None:
        self._planner.shelf.remove(entry)
        if self._descent is not None and rows.absent(entry) == self._goal.n - self._descent.course.n:
            self._descent.expel(entry)
