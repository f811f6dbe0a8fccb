"""Boolean gates and unary numbers over one CaDiCaL instance. The reference encodings share it.

Every gate is an equivalence, so making one never removes a solution. Equal gates are made once.
A unary number is a tuple whose item k means "more than k"; past its end it is false, unless it was capped.
"""

import time
from collections.abc import Iterable

from pysat.solvers import Cadical195

from rbfoundry.recheck.solver import NoAnswerError

TRUE = 1
FALSE = -1
CONFLICTS_BETWEEN_CLOCK_CHECKS = 1000

Unary = tuple[int, ...]


class Circuit:
    def __init__(self, deadline: float) -> None:
        self._deadline = deadline
        self._solver = Cadical195()
        self._variables = TRUE
        self._clauses: list[list[int]] = [[TRUE]]
        self._gates: dict[frozenset[int], int] = {}
        self._counts: dict[tuple[tuple[int, ...], int], Unary] = {}
        self._sums: dict[tuple[Unary, Unary, int], int] = {}
        self._solution: set[int] = set()

    def close(self) -> None:
        self._solver.delete()

    def variable(self) -> int:
        self._variables += 1
        return self._variables

    def require(self, *literals: int) -> None:
        """Keep only the solutions in which one of the literals is true."""
        self._clauses.append([*literals] or [FALSE])

    def all(self, literals: Iterable[int]) -> int:
        inputs = frozenset(literals) - {TRUE}
        if FALSE in inputs:
            return FALSE
        if len(inputs) < 2:
            return next(iter(inputs), TRUE)
        gate = self._gates.get(inputs)
        if gate is None:
            gate = self._gates[inputs] = self.variable()
            self._clauses += [[-gate, literal] for literal in inputs]
            self._clauses.append([gate, *[-literal for literal in inputs]])
        return gate

    def any(self, literals: Iterable[int]) -> int:
        return -self.all([-literal for literal in literals])

    def number(self, largest: int) -> Unary:
        """A free number from 0 to `largest`."""
        digits = tuple(self.variable() for _ in range(largest))
        self._clauses += [[-digits[k], digits[k - 1]] for k in range(1, largest)]
        return digits

    def reaches(self, left: Unary, right: Unary, total: int) -> int:
        """Whether left + right >= total. A capped number must be capped at `total` or above."""
        if total > len(left) + len(right):
            return FALSE
        if not left or not right:
            return (left or right)[total - 1]
        gate = self._sums.get((left, right, total))
        if gate is None:
            gate = self._sums[left, right, total] = self.variable()
            first, second = (TRUE, *left, FALSE), (TRUE, *right, FALSE)
            for k in range(max(0, total - len(right)), min(total, len(left)) + 1):
                self._clauses.append([-first[k], -second[total - k], gate])
            for k in range(max(0, total - 1 - len(right)), min(total - 1, len(left)) + 1):
                self._clauses.append([first[k + 1], second[total - k], -gate])
        return gate

    def add(self, left: Unary, right: Unary, cap: int) -> Unary:
        return tuple(self.reaches(left, right, k + 1) for k in range(min(cap, len(left) + len(right))))

    def count(self, literals: Iterable[int], cap: int) -> Unary:
        """How many of the literals are true, counting no further than `cap` (a totalizer)."""
        inputs = [literal for literal in literals if literal != FALSE]
        unknown = tuple(literal for literal in inputs if literal != TRUE)
        known = min(cap, len(inputs) - len(unknown))
        return (TRUE,) * known + self._count(unknown, cap - known)

    def _count(self, inputs: tuple[int, ...], cap: int) -> Unary:
        cap = min(cap, len(inputs))
        if len(inputs) < 2 or cap == 0:
            return inputs[:cap]
        if (inputs, cap) not in self._counts:
            if cap == 1:
                total: Unary = (self.any(inputs),)
            else:
                half = len(inputs) // 2
                total = self.add(self._count(inputs[:half], cap), self._count(inputs[half:], cap), cap)
            self._counts[inputs, cap] = total
        return self._counts[inputs, cap]

    def at_least(self, literals: Iterable[int], total: int) -> int:
        return self.reaches(self.count(literals, total), (), total)

    def check_clock(self) -> None:
        if time.monotonic() >= self._deadline:
            raise NoAnswerError("it reached its time limit")

    def solve(self) -> bool:
        """Whether a solution exists. No answer by the deadline raises: it is never reported as False."""
        for clause in self._clauses:
            self._solver.add_clause(clause)
        self._clauses = []
        while True:
            self.check_clock()
            self._solver.conf_budget(CONFLICTS_BETWEEN_CLOCK_CHECKS)
            answer = self._solver.solve_limited()
            if answer is False:
                return False
            if answer:
                self._solution = set(self._solver.get_model())
                return True

    def is_true(self, literal: int) -> bool:
        """A literal's value in the last solution."""
        return literal in self._solution

    def true_set(self, literals: Iterable[int]) -> int:
        """The positions of the true literals, as a bit mask."""
        return sum(1 << place for place, literal in enumerate(literals) if literal in self._solution)
