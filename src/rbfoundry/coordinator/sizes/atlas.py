"""The families of threshold problems that were lately asked for, and what idle workers do for them. Pure."""

import math
from collections.abc import Container, Iterable, Iterator

from rbfoundry.catalog.atlas.problems import RECENT_FAMILIES
from rbfoundry.catalog.commands import Changes
from rbfoundry.coordinator import policy
from rbfoundry.coordinator.phases import Moment
from rbfoundry.coordinator.queues import KeyedQueue
from rbfoundry.coordinator.sizes.family import Family
from rbfoundry.coordinator.sizes.search import Search
from rbfoundry.core.problem import FamilyId, Problem

MOST_IMPROVED = 16
"""Problems that idle workers search at a time."""


class Atlas:
    def __init__(self) -> None:
        self.families: dict[FamilyId, Family] = {}
        self.unloaded: dict[FamilyId, None] = {}
        self._generation = 0
        self._recent: dict[FamilyId, list[Search]] = {}
        """The latest last, each with the problems that its last survey found worth improving."""
        self._cancelled: set[str] = set()
        """The ids of background work that is not to be done."""
        self._surveys = KeyedQueue[FamilyId]()
        self._improving: list[Search] | None = None

    def update(self, changes: Changes, is_doubted: bool) -> None:
        """Once something `is_doubted`, any protocol may have gone."""
        self._generation = changes.generation
        if changes.fresh:
            self._cancelled.clear()
            self._recent = {self._family(name).name: [] for name in reversed(changes.recent)} | self._recent
        for name, is_cancelled in changes.cancelled.items():
            (self._cancelled.add if is_cancelled else self._cancelled.discard)(name)
        for family in self.families.values() if is_doubted else ():
            family.doubt(self._generation)
            self.unloaded[family.name] = None
        for name in self._recent if changes.cancelled else ():
            self.survey_soon(name)

    def learn(self, changes: Changes) -> Iterator[Iterable[Search]]:
        """Yields, step by step, the searches for which there is news."""
        changed = dict.fromkeys(changes.families)
        for problem_id, state in changes.problems.items():
            family = self.families.get((problem := Problem.named(problem_id)).family)
            if family and (family.is_loaded or family.name in changed):
                search, changed[family.name] = family.search(problem), None
                known = (
                    search.progress.is_unsaved or search.record.effort.seconds > state.record.effort.seconds
                )
                search.learn(state, self._generation, not (family.is_loaded or known))
                yield ()
        for family in filter(None, map(self.families.get, changed)):
            family.note_loaded()
            self.unloaded.pop(family.name, None)
            self.survey_soon(family.name)
            yield family.searches.values()

    def search(self, problem: Problem) -> Search:
        return self._family(problem.family).search(problem)

    def _family(self, name: FamilyId) -> Family:
        if name not in self.families:
            self.families[name], self.unloaded[name] = Family(name, self._generation, self._cancelled), None
        return self.families[name]

    def note_asked(self, name: FamilyId, active: Container[str]) -> None:
        self._recent[name] = self._recent.pop(name, [])
        self.survey_soon(name)
        if len(self._recent) > RECENT_FAMILIES:
            del self._recent[oldest := next(iter(self._recent))]
            self._improving = None
            self._forget(oldest, active)

    def note_over(self, search: Search, active: Container[str]) -> None:
        search.depths.clear()
        if search.family.name not in self._recent:
            self._forget(search.family.name, active)

    def _forget(self, name: FamilyId, active: Container[str]) -> None:
        if not any(search.id in active for search in self.families[name].searches.values()):
            del self.families[name]
            self.unloaded.pop(name, None)

    def survey_soon(self, name: FamilyId) -> None:
        if name in self._recent:
            self._surveys.put(name, -math.inf)

    def survey(self, now: float, moment: Moment) -> Iterator[list[Search]]:
        """Nobody waits, so resize protocols for other sizes. Yields each family's searches that have jobs."""
        for name in self._surveys.take(now):
            if name in self._recent and (family := self.families[name]).is_loaded:
                self._surveys.put(name, now + policy.CALM)
                asked = [one for one in family.searches.values() if one.record.aims and one.is_wanted]
                self._recent[name] = [one for one in asked if not one.is_optimal and _is_awake(one, now)]
                self._improving = None
                searches = [*asked, *(one for one in family.larger() if one.is_wanted)]
                for search in searches:
                    search.resizing.start_unasked()
                yield [one for one in searches if one.resizing.errands or one.spare_jobs(moment)]

    def improving(self) -> list[Search]:
        """The open problems that idle workers should search."""
        if self._improving is None:
            searches = [search for own in self._recent.values() for search in own]
            searches.sort(key=lambda search: (not search.workers, search.barren_seconds))
            self._improving = searches[:MOST_IMPROVED]
        return self._improving


def _is_awake(search: Search, now: float) -> bool:
    """Ends a round of idle search that has brought nothing."""
    if (barren := search.barren_seconds) >= search.round_end:
        rest = policy.FIRST_REST * (barren / policy.FIRST_ROUND) ** 2
        search.rest_until, search.round_end = now + min(rest, policy.LONGEST_REST), 2 * barren
    return now >= search.rest_until
