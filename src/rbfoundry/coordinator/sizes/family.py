"""The sizes that share a set of fault models. Pure.

The cheapest protocols are a few voters and many listeners, and a listener costs what it adds to the lower
bound. So once a group is large enough for the voters, every larger size has the same voters, and is as far
above its bound. Protocols are therefore resized between the sizes, and one search may serve them all.
"""

from collections.abc import Collection, Iterator
from functools import lru_cache

from rbfoundry.catalog.atlas.resizing import Resize, resizes
from rbfoundry.catalog.records import MOST_STEPS, Aim
from rbfoundry.coordinator import policy
from rbfoundry.coordinator.sizes.search import Search
from rbfoundry.core.model import MAX_NODES
from rbfoundry.core.problem import FamilyId, Problem
from rbfoundry.language.resize import large_enough


class Family:
    def __init__(self, name: FamilyId, generation: int, cancelled: Collection[str]) -> None:
        self.name, self.generation, self.cancelled = name, generation, cancelled
        self.searches: dict[int, Search] = {}
        self.is_loaded = False
        self._hopeful: dict[int, list[Resize]] = {}

    def search(self, problem: Problem) -> Search:
        if problem.n not in self.searches:
            self.searches[problem.n] = Search(problem, self)
        return self.searches[problem.n]

    def doubt(self, generation: int) -> None:
        self.is_loaded, self.generation = False, generation
        self._hopeful.clear()
        for search in self.searches.values():
            search.doubt(generation)

    def note_loaded(self) -> None:
        """The ledger has told of all its problems, or of a change to one."""
        self.is_loaded = True
        self._hopeful.clear()
        for search in self.searches.values():
            search.is_loaded = True

    def larger(self) -> Iterator[Search]:
        """Every size from the smallest that has a protocol."""
        if solved := [n for n, search in self.searches.items() if search.front]:
            smallest = self.searches[min(solved)].problem
            for n in range(smallest.n + 1, MAX_NODES + 1):
                yield self.searches.get(n) or self.search(smallest.resized(n))

    def resizes_for(self, search: Search) -> list[Resize]:
        size = search.problem.n
        if size not in self._hopeful:
            held = {n: (*other.entries, *other.reserve) for n, other in self.searches.items()}
            self._hopeful[size] = resizes(search.problem, search.entries, held) if any(held.values()) else []
        return self._hopeful[size]

    def lead_of(self, search: Search, steps: int) -> Search | None:
        """A smaller size whose search is under way, or whose result is, and can stand in for this one's."""
        own, least = search.record.aims.get(steps, Aim()), _large_enough(search.problem, steps)
        for n, other in sorted(self.searches.items()):
            if (
                least <= n < search.problem.n
                and (aim := other.record.aims.get(steps))
                and other.gap(steps) is not None
            ):
                is_ahead = steps in other.aims and aim.seconds >= own.seconds - policy.TIGHT_TIME_LIMIT
                is_coming = any(one.owed and one.checked for one in other.candidates)
                is_coming = is_coming or any(resize.n == n for resize in search.resizing.needed())
                if is_coming if aim.ripe else is_ahead:
                    return other
        return None

    def covers(self, search: Search, steps: int) -> bool:
        """Whether a smaller size has had its search, and this one is as near its bound as that one."""
        gap, least = search.gap(steps), _large_enough(search.problem, steps)
        for n, other in self.searches.items():
            if least <= n < search.problem.n and (aim := other.record.aims.get(steps)) and aim.ripe:
                theirs = other.gap(steps, proven=True)
                theirs = other.gap(steps) if theirs is None else theirs
                if gap is not None and theirs is not None and gap <= theirs:
                    return True
        return False


@lru_cache(maxsize=4096)
def _large_enough(problem: Problem, steps: int) -> int:
    models = problem.resized(MAX_NODES).thresholds
    return large_enough(models, None if steps == MOST_STEPS else steps, problem.signed)
