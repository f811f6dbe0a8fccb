"""Writes the claim that a protocol has no violating run as plain CNF. It needs only Python's own library.

    python3 cnf.py PROTOCOL N LIARS CRASHES UNIFORM > claim.cnf        (UNIFORM is 0 or 1)

The formula has a solution exactly when the protocol fails. ENCODING.md gives the argument.
"""

import sys
from collections import defaultdict
from itertools import combinations
from pathlib import Path

from rbfoundry.recheck.encoding import Encoding
from rbfoundry.recheck.program import FALSE, TRUE, Derivation, Program
from rbfoundry.recheck.reader import Faults, read
from rbfoundry.recheck.wiring import Wiring

# Ordering a cycle takes a third of the cube of its size in clauses.
LARGEST_CYCLE = 200


class TooLargeError(Exception):
    """The formula would have millions of clauses."""


def _by_head(program: Program) -> dict[int, list[Derivation]]:
    ways = defaultdict(list)
    for derivation in program.derivations:
        ways[derivation.head].append(derivation)
    return ways


def _rests_on(ways: dict[int, list[Derivation]], atom: int) -> set[int]:
    """The atoms that can take part in deriving this one."""
    seen: set[int] = set()
    stack = [atom]
    while stack:
        fresh = {literal for way in ways[stack.pop()] for literal in way.body if literal > 0} - seen
        seen |= fresh
        stack += fresh
    return seen


class _Cycle:
    """Atoms that can derive each other. Each true one must follow from those before it in some order."""

    def __init__(self, program: Program, ways: dict[int, list[Derivation]], members: list[int]) -> None:
        self.program, self.ways, self.members = program, ways, set(members)
        self.derived = set(program.derived)
        self.before = {(atom, atom): FALSE for atom in members}
        for a, b in combinations(members, 2):
            self.before[a, b] = program.choice()
            self.before[b, a] = -self.before[a, b]
        for a, b, c in combinations(members, 3):
            program.forbid(self.before[a, b], self.before[b, c], self.before[c, a])
            program.forbid(self.before[b, a], self.before[c, b], self.before[a, c])
        for atom in members:
            program.forbid(atom, -self._follows(atom, atom, {}))

    def _follows(self, head: int, limit: int, known: dict[int, int]) -> int:
        """Whether `head` has a derivation that uses only the members before `limit`."""
        return self.program.any(
            self.program.at_least([self._earlier(part, limit, known) for part in body], threshold)
            for _, threshold, body in self.ways[head]
        )

    def _earlier(self, literal: int, limit: int, known: dict[int, int]) -> int:
        if literal in self.members:
            return self.program.all([literal, self.before[literal, limit]])
        if literal in self.derived or not self.ways[literal]:  # outside the cycle, a choice or a "not"
            return literal
        if literal not in known:
            known[literal] = self._follows(literal, limit, known)
        return known[literal]


def _order_cycles(program: Program) -> None:
    ways = _by_head(program)
    below = {atom: _rests_on(ways, atom) for atom in program.derived}
    for atom in program.derived:
        members = [other for other in program.derived if other in below[atom] and atom in below[other]]
        if len(members) > LARGEST_CYCLE:
            raise TooLargeError(f"{len(members)} sends and locks depend on each other")
        if members and members[0] == atom:
            _Cycle(program, ways, members)


class _Clauses:
    """Says that each atom, choices aside, is true exactly when one of its derivations applies."""

    def __init__(self, program: Program) -> None:
        self.variables = program.atoms
        self.clauses = [[-literal for literal in body] for body in program.forbidden]
        self._counts: dict[tuple[tuple[int, ...], int], int] = {}
        ways, choices = _by_head(program), set(program.choices)
        self.clauses.append([TRUE])
        for atom in range(TRUE + 1, program.atoms + 1):
            if len(ways[atom]) == 1:
                self._define(atom, ways[atom][0].body, ways[atom][0].threshold)
            elif atom not in choices:
                self._define(atom, tuple(self._at_least(body, k) for _, k, body in ways[atom]), 1)

    def _at_least(self, body: tuple[int, ...], threshold: int) -> int:
        if threshold == 0 or len(body) == 1:
            return body[0] if threshold else TRUE
        if (body, threshold) not in self._counts:
            self.variables += 1
            self._counts[body, threshold] = self.variables
            self._define(self.variables, body, threshold)
        return self._counts[body, threshold]

    def _define(self, gate: int, body: tuple[int, ...], threshold: int) -> None:
        if threshold == 1:
            self.clauses += [[-gate, *body], *([gate, -literal] for literal in body)]
        elif threshold in (0, len(body)):
            self.clauses += [[gate, *(-literal for literal in body)], *([-gate, literal] for literal in body)]
        else:  # a sequential counter
            enough, nearly = self._at_least(body[:-1], threshold), self._at_least(body[:-1], threshold - 1)
            last = body[-1]
            self.clauses += [[gate, -enough], [gate, -nearly, -last], [-gate, nearly], [-gate, enough, last]]


def claim(text: str, n: int, faults: Faults) -> list[list[int]]:
    """Clauses that have a solution exactly when some run of the protocol violates a property."""
    encoding = Encoding(Wiring(n, read(text, n, faults)), faults)
    encoding.program.forbid(-encoding.unsafe, -encoding.stuck)
    _order_cycles(encoding.program)
    return _Clauses(encoding.program).clauses


def dimacs(clauses: list[list[int]]) -> str:
    variables = max(abs(literal) for clause in clauses for literal in clause)
    return f"p cnf {variables} {len(clauses)}\n" + "".join(f"{' '.join(map(str, c))} 0\n" for c in clauses)


def main() -> None:
    n, liars, crashes, uniform = map(int, sys.argv[2:])
    text = Path(sys.argv[1]).read_bytes().decode("utf-8-sig")
    sys.stdout.write(dimacs(claim(text, n, Faults(liars, crashes, bool(uniform)))))


if __name__ == "__main__":
    main()
