"""Writes the claim that a protocol has no violating run as plain CNF. It needs only Python's own library.

    python3 cnf.py PROTOCOL N LIARS CRASHES UNIFORM > claim.cnf        (UNIFORM is 0 or 1)
    python3 cnf.py PROTOCOL NETWORK PLAN > claim.cnf                   (PLAN is JSON: `faults` and `ranks`)

The formula has a solution exactly when the protocol fails. ENCODING.md gives the argument.
"""

import json
import sys
from itertools import combinations
from pathlib import Path
from typing import Any

from rbfoundry.recheck.clauses import Clauses
from rbfoundry.recheck.encoding import Encoding
from rbfoundry.recheck.network import read_plan
from rbfoundry.recheck.program import FALSE, Program
from rbfoundry.recheck.reader import Faults, Listed, is_signed, read
from rbfoundry.recheck.wiring import Wiring

# Ordering a cycle pair by pair takes a third of the cube of its size in clauses.
MOST_IN_PAIRS = 200
SMALLEST_FAMILY = 3


def _rests_on(program: Program, fact: int, *, directly: bool = False) -> set[int]:
    """The literals that can take part in deriving a fact, or do so `directly`, through no other fact."""
    seen: set[int] = set()
    stack = [fact]
    while stack:
        atom = stack.pop()
        gate = program.gates.get(atom)
        fresh = set(gate.body + gate.number if gate else program.facts.get(atom, ())) - seen
        seen |= fresh
        stack += fresh & program.gates.keys() if directly else fresh
    return seen


def _order(program: Program, members: list[int]) -> None:
    """Each of these facts, if true, must follow from those before it in some order."""
    before = {(fact, fact): FALSE for fact in members}
    for a, b in combinations(members, 2):
        before[a, b] = program.choice()
        before[b, a] = -before[a, b]
    for a, b, c in combinations(members, 3):
        program.forbid(before[a, b], before[b, c], before[c, a])
        program.forbid(before[b, a], before[c, b], before[a, c])
    for fact in members:
        _require_reasons(program, fact, {other: before[other, fact] for other in members})


def _number(program: Program, members: list[int]) -> None:
    """As `_order`, by giving each fact its place in binary. That is smaller, but harder to refute."""
    places = {fact: [program.choice() for _ in range(len(members).bit_length())] for fact in members}

    def is_lower(a: int, b: int) -> int:
        lower = FALSE
        for x, y in zip(places[a], places[b], strict=True) if a != b else ():  # from the lowest digit
            lower = program.at_least([-x, y, lower], 2)
        return lower

    for fact in members:
        reasons = sorted(_rests_on(program, fact, directly=True) & places.keys())
        _require_reasons(program, fact, {other: is_lower(other, fact) for other in reasons})


def _require_reasons(program: Program, fact: int, before: dict[int, int]) -> None:
    earlier = {other: program.all([other, is_before]) for other, is_before in before.items()}
    program.forbid(fact, -program.follow([fact], earlier)[0])


def _order_cycles(program: Program) -> None:
    below = {fact: _rests_on(program, fact) for fact in program.facts}
    for fact in program.facts:
        members = [other for other in program.facts if other in below[fact] and fact in below[other]]
        if members and members[0] == fact:
            (_order if len(members) <= MOST_IN_PAIRS else _number)(program, members)


def claim(text: str, n: int, faults: Faults | Listed) -> list[list[int]]:
    """Clauses that have a solution exactly when some run of the protocol violates a property."""
    encoding = Encoding(Wiring(n, read(text, n, faults), faults.cuts, is_signed(text)), faults)
    encoding.program.forbid(-encoding.unsafe, -encoding.stuck)
    for family in dict.fromkeys(tuple(family) for group in encoding.families() for family in group):
        if len(family) >= SMALLEST_FAMILY:  # The order implies this, but only after trying every permutation.
            encoding.program.forbid_circle(family)
    _order_cycles(encoding.program)
    return list(Clauses(encoding.program).new())


def dimacs(clauses: list[list[int]]) -> str:
    variables = max(abs(literal) for clause in clauses for literal in clause)
    return f"p cnf {variables} {len(clauses)}\n" + "".join(f"{' '.join(map(str, c))} 0\n" for c in clauses)


def _text_of(path: str) -> str:
    return Path(path).read_bytes().decode("utf-8-sig")


def _distinct(fields: list[tuple[str, Any]]) -> dict[str, Any]:
    """JSON's decoder would keep only the last value of a field. This script ships without the package."""
    for (name, _), (other, _) in combinations(fields, 2):
        if name == other:
            sys.exit(f"the plan gives the field {name[:80]!r} twice: expected it once")
    return dict(fields)


def main() -> None:
    match sys.argv[1:]:
        case [protocol, network, plan]:
            text, named = _text_of(protocol), json.loads(_text_of(plan), object_pairs_hook=_distinct)
            parsed = read_plan(text, _text_of(network), named["faults"], named["ranks"])
            clauses = claim(text, parsed.network.n, parsed.faults)
        case [protocol, n, liars, crashes, uniform]:
            clauses = claim(_text_of(protocol), int(n), Faults(int(liars), int(crashes), bool(int(uniform))))
        case _:
            sys.exit(__doc__)
    sys.stdout.write(dimacs(clauses))


if __name__ == "__main__":
    main()
