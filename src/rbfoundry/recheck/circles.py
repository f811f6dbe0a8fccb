"""Finds the atoms that only derive each other in an assignment to the clauses (its unfounded sets).

A mistake here could cost time but not a solution, as `Program.forbid_circle` is right for any atoms.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence

from rbfoundry.recheck.program import FALSE, Program

# A circle of whole families stands for the many that differ only in their nodes, but it is costly to state.
# So there are at most this many at first, and one more for every few calls of the solver.
MOST_FAMILY_CIRCLES, CALLS_PER_FAMILY_CIRCLE = 64, 4
# Without a family of this size, the smallest circles teach the solver more.
SMALLEST_FAMILY = 3

Families = Sequence[Sequence[Sequence[int]]]
"""Groups of families of gates. The gates of a family play the same part at different nodes."""

Missing = dict[int, int]
"""Atoms that are true but not derived, each with the number of inputs that it still lacks."""


class Circles:
    def __init__(self, program: Program, families: Families) -> None:
        self._facts = program.facts.keys()
        self._families = families
        self._family_circles: list[list[int]] = []
        self._calls = 0
        self._thresholds: dict[int, int] = {}
        self._users: dict[int, list[int]] = defaultdict(list)
        stack = list(program.facts)
        while stack:
            atom = stack.pop()
            if atom in self._thresholds or not (atom in program.gates or atom in program.facts):
                continue
            threshold, body, number = program.gates.get(atom) or (1, tuple(program.facts[atom]), ())
            self._thresholds[atom] = threshold
            for literal in body + number:
                if literal != FALSE:
                    self._users[literal].append(atom)
                    stack.append(literal)
        self._given = self._users.keys() - self._thresholds.keys()

    def _grant(self, missing: Missing, granted: Iterable[int]) -> Missing:
        """What is still missing once these literals, and all that follows from them, count as derived."""
        missing, stack = missing.copy(), list(granted)
        for literal in stack:
            missing.pop(literal, None)
        while stack:
            for user in self._users[stack.pop()]:
                if user in missing:
                    missing[user] -= 1
                    if not missing[user]:
                        del missing[user]
                        stack.append(user)
        return {} if self._facts.isdisjoint(missing) else missing

    def _of_families(self, true: set[int], missing: Missing) -> list[list[int]]:
        """For each group, its missing gates and the whole of each family in which no gate is derived."""
        circles: list[list[int]] = []
        self._calls += 1
        allowed = MOST_FAMILY_CIRCLES + self._calls // CALLS_PER_FAMILY_CIRCLE
        for group in self._families if len(self._family_circles) < allowed else ():
            circle: set[int] = set()
            largest = 0
            for family in group:
                lacking = missing.keys() & family
                circle |= lacking
                if lacking == true.intersection(family):
                    circle.update(family)
                    largest = max(largest, len(family) if lacking else 0)
            if largest >= SMALLEST_FAMILY and sorted(circle) not in self._family_circles + circles:
                circles.append(sorted(circle))
        self._family_circles += circles
        return circles

    def _smallest(self, missing: Missing) -> list[list[int]]:
        """Circles of facts with no smaller one inside, until granting them all explains the assignment."""
        circles = []
        while missing:
            core = missing
            for fact in [atom for atom in missing if atom in self._facts]:
                if fact in core:
                    core = self._grant(core, [fact]) or core
            circles.append([atom for atom in core if atom in self._facts])
            missing = self._grant(missing, circles[-1])
        return circles

    def within(self, true: set[int]) -> list[list[int]]:
        """Circles to forbid, given the true literals. There are none if every true fact is derived."""
        claimed = {atom: threshold for atom, threshold in self._thresholds.items() if atom in true}
        missing = self._grant(claimed, self._given & true)
        return self._of_families(true, missing) or self._smallest(missing)
