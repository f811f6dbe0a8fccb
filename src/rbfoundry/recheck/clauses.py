"""Turns a logic program into clauses. Every solution of the program satisfies them.

They say that a fact is true exactly when one of its reasons is. That still allows facts that only derive each
other, which the caller must forbid.
"""

from collections.abc import Iterator
from itertools import pairwise

from rbfoundry.recheck.program import FALSE, TRUE, Program


class Clauses:
    """Follows a program as it grows. Its facts must have all their reasons by now."""

    def __init__(self, program: Program) -> None:
        self._program = program
        # Each clause still to give out, as the literal that waives it and the rest.
        self._waiting: list[tuple[int, list[int]]] = [(TRUE, [])]
        self._explained: set[int] = set()
        self._forbidden = 0
        for fact, reasons in program.facts.items():
            self._waiting += [(-fact, reasons), *((fact, [-reason]) for reason in reasons)]

    def new(self) -> Iterator[list[int]]:
        """The clauses that have not been given out yet.

        A gate gets clauses only once it is used, and only for the sign that it is used with.
        """
        gates, forbidden = self._program.gates, self._program.forbidden
        self._waiting += [(FALSE, [-literal for literal in body]) for body in forbidden[self._forbidden :]]
        self._forbidden = len(forbidden)
        while self._waiting:
            unless, clause = self._waiting.pop()
            if TRUE in clause:
                continue
            for literal in clause:
                if abs(literal) in gates and literal not in self._explained:
                    self._explained.add(literal)
                    self._waiting += [(-literal, needed) for needed in self._meaning(literal)]
            yield [unless, *clause]

    def _meaning(self, literal: int) -> list[list[int]]:
        """Clauses that hold exactly when a gate's literal does.

        A count is the sum of its body and its number, or else of its body's two halves (a totalizer).
        """
        program = self._program
        threshold, body, number = program.gates[abs(literal)]
        inputs = [part if literal > 0 else -part for part in body + number if part != FALSE]
        needed = threshold if literal > 0 else len(inputs) - threshold + 1
        if needed == 1:
            return [inputs]
        if needed == len(inputs):
            return [[part] for part in inputs]
        left, right = (body, ()) if number else _halves(body)
        most_left = _size(left)
        most_right = len(inputs) - most_left
        if literal < 0:  # no split of the threshold is reached on both sides
            return [
                [-program.at_least(left, k), -program.at_least(right, threshold - k, number)]
                for k in range(max(0, threshold - most_right), min(threshold, most_left) + 1)
            ]
        return [  # every split of one less is passed on a side, and a true digit has true ones before it
            [program.at_least(left, k + 1), program.at_least(right, threshold - k, number)]
            for k in range(max(0, threshold - 1 - most_right), min(threshold - 1, most_left) + 1)
        ] + [[lower, -higher] for lower, higher in pairwise(number)]


def _size(body: tuple[int, ...]) -> int:
    return len(body) - body.count(FALSE)


def _halves(body: tuple[int, ...]) -> tuple[tuple[int, ...], tuple[int, ...]]:
    """Split two or more literals by their places, so that neither half is empty."""
    left, right = body[: len(body) // 2], body[len(body) // 2 :]
    if _size(left) and _size(right):
        return left, right
    return _halves(left if _size(left) else right)
