"""A ground logic program, as plain data. It knows nothing of protocols or of solvers.

Atoms are positive numbers, and a negative number means "not". A solution is a stable model: the chosen atoms
together with exactly those that the rules derive from them, step by step. Atoms that would only derive each
other are false in it. Equal gates are made once.
"""

from collections.abc import Iterable
from typing import NamedTuple

TRUE = 1
FALSE = -1
LONGEST_LEAF = 4


class Derivation(NamedTuple):
    """`head` follows once `threshold` of the literals in `body` are true. A repeated one counts again."""

    head: int
    threshold: int
    body: tuple[int, ...]


class Program:
    def __init__(self) -> None:
        self.atoms = TRUE
        self.choices: list[int] = []
        self.derived: list[int] = []  # every cycle of derivations passes through one of these
        self.derivations = [Derivation(TRUE, 0, ())]
        self.forbidden: list[tuple[int, ...]] = []
        self._gates: dict[tuple[tuple[int, ...], int], int] = {}
        self._counts: dict[tuple[int, ...], list[int]] = {}

    def _new(self) -> int:
        self.atoms += 1
        return self.atoms

    def atom(self) -> int:
        """A new atom, false unless `derive` gives it a reason."""
        self.derived.append(atom := self._new())
        return atom

    def choice(self, *conditions: int) -> int:
        """A new atom that is free while all the conditions are true, and false otherwise."""
        if FALSE in conditions:
            return FALSE
        self.choices.append(chosen := self._new())
        for condition in conditions:
            self.forbid(chosen, -condition)
        return chosen

    def derive(self, head: int, *conditions: int) -> None:
        if FALSE not in conditions:
            body = tuple(literal for literal in conditions if literal != TRUE)
            self.derivations.append(Derivation(head, len(body), body))

    def forbid(self, *literals: int) -> None:
        """Drop the solutions in which all the literals are true."""
        if FALSE not in literals:
            self.forbidden.append(literals)

    def all(self, literals: Iterable[int]) -> int:
        distinct = set(literals)
        return self.at_least(distinct, len(distinct))

    def any(self, literals: Iterable[int]) -> int:
        return self.at_least(set(literals), 1)

    def at_least(self, literals: Iterable[int], threshold: int) -> int:
        inputs = [literal for literal in literals if literal != FALSE]
        body = tuple(sorted(literal for literal in inputs if literal != TRUE))
        threshold -= len(inputs) - len(body)
        if threshold <= 0:
            return TRUE
        if threshold > len(body):
            return FALSE
        if len(body) == 1:
            return body[0]
        gate = self._gates.get((body, threshold))
        if gate is None:
            gate = self._gates[body, threshold] = self._new()
            self.derivations.append(Derivation(gate, threshold, body))
        return gate

    def sum_reaches(self, left: list[int], right: list[int], total: int) -> int:
        """Whether two unary numbers add up to `total` or more."""
        first, second = (TRUE, *left), (TRUE, *right)
        splits = range(max(0, total - len(right)), min(total, len(left)) + 1)
        return self.any([self.all([first[k], second[total - k]]) for k in splits])

    def count(self, literals: Iterable[int]) -> list[int]:
        """A unary number: item k says that more than k of the literals are true (a totalizer)."""
        inputs = tuple(literal for literal in literals if literal != FALSE)
        if inputs not in self._counts:
            totals = range(1, len(inputs) + 1)
            if len(inputs) <= LONGEST_LEAF:
                self._counts[inputs] = [self.at_least(inputs, total) for total in totals]
            else:
                left, right = self.count(inputs[: len(inputs) // 2]), self.count(inputs[len(inputs) // 2 :])
                self._counts[inputs] = [self.sum_reaches(left, right, total) for total in totals]
        return self._counts[inputs]
