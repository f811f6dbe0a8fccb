"""A ground logic program, as plain data. It knows nothing of protocols or of solvers.

Atoms are positive numbers, and a negative number means "not". An atom is a free choice, a gate over earlier
atoms, or a derived fact. A solution is a stable model: the choices together with exactly those facts that
follow from them, step by step. Facts that would only derive each other are false in it. Equal gates are made
once.
"""

from collections.abc import Iterable, Mapping, Sequence
from itertools import filterfalse
from typing import NamedTuple

TRUE = 1
FALSE = -1
_is_constant = frozenset((TRUE, FALSE)).__contains__


class Gate(NamedTuple):
    """True when `threshold` of the literals in `body` and `number` are. A repeated one counts again.

    `body` may hold FALSE, to keep the others in their places. `number` is unary: each of its literals implies
    the one before it, whatever the facts' values.
    """

    threshold: int
    body: tuple[int, ...]
    number: tuple[int, ...]


class Program:
    def __init__(self) -> None:
        self.atoms = TRUE
        self.gates: dict[int, Gate] = {}
        self.facts: dict[int, list[int]] = {}  # each with the literals that it follows from, one being enough
        self.forbidden: list[tuple[int, ...]] = []
        self._known: dict[tuple[int, tuple[int, ...], tuple[int, ...]], int] = {}

    def _new(self) -> int:
        self.atoms += 1
        return self.atoms

    def atom(self) -> int:
        """A new fact, false unless `derive` gives it a reason."""
        self.facts[fact := self._new()] = []
        return fact

    def choice(self, *conditions: int) -> int:
        """A new atom that is free while all the conditions are true, and false otherwise."""
        if FALSE in conditions:
            return FALSE
        chosen = self._new()
        for condition in conditions:
            self.forbid(chosen, -condition)
        return chosen

    def derive(self, fact: int, *conditions: int) -> None:
        self.facts[fact].append(self.all(conditions))

    def forbid(self, *literals: int) -> None:
        """Drop the solutions in which all the literals are true."""
        if FALSE not in literals:
            self.forbidden.append(literals)

    def all(self, literals: Iterable[int]) -> int:
        distinct = sorted(set(literals))
        return self.at_least(distinct, len(distinct))

    def any(self, literals: Iterable[int]) -> int:
        return self.at_least(sorted(set(literals)), 1)

    def at_least(self, literals: Sequence[int], threshold: int, number: Sequence[int] = ()) -> int:
        """Whether the count of true literals, plus a unary number, reaches the threshold."""
        threshold -= literals.count(TRUE) + number.count(TRUE)
        if threshold <= 0:
            return TRUE
        body, digits = tuple(filterfalse(_is_constant, literals)), tuple(filterfalse(_is_constant, number))
        if threshold > len(body) + len(digits):
            return FALSE
        if not body:
            return digits[threshold - 1]
        if len(body) == 1 and not digits:
            return body[0]
        gate = self._known.get((threshold, body, digits))
        if gate is None:
            gate = self._known[threshold, body, digits] = self._new()
            places = tuple([FALSE if literal == TRUE else literal for literal in literals])
            self.gates[gate] = Gate(threshold, places, digits)
        return gate

    def follow(self, atoms: Iterable[int], replaced: Mapping[int, int]) -> list[int]:
        """Whether each of these facts or gates follows, once some facts are replaced by other literals."""
        seen = dict(replaced)

        def rebuilt(literal: int) -> int:
            if literal not in seen:
                seen[literal] = follows(literal) if literal in self.gates else literal  # a "not" stays
            return seen[literal]

        def follows(atom: int) -> int:
            if atom in self.facts:
                return self.any(map(rebuilt, self.facts[atom]))
            threshold, body, number = self.gates[atom]
            new = tuple(map(rebuilt, body)), tuple(map(rebuilt, number))
            return atom if new == (body, number) else self.at_least(new[0], threshold, new[1])

        return [follows(atom) for atom in atoms]

    def forbid_circle(self, atoms: Sequence[int]) -> None:
        """Require that if any of these facts or gates is true, one of them follows without any of them.

        This removes no solution, whichever atoms are given: when the first of them is derived, the others are
        still false, and each fact derived so far has a true reason that is none of them.
        """
        members = set(atoms)
        replaced = dict.fromkeys(members & self.facts.keys(), FALSE)
        for fact, reasons in self.facts.items():
            if fact not in members and not members.isdisjoint(reasons):
                replaced[fact] = self.any([reason for reason in reasons if reason not in members])
        self.forbid(self.any(atoms), -self.any(self.follow(atoms, replaced)))
