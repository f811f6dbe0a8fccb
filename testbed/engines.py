"""Compares the re-checker's two engines, placement by placement."""

import math
from collections import Counter

from rbfoundry.recheck.bounds import Bounds
from rbfoundry.recheck.reader import Faults, read
from rbfoundry.recheck.violations import Questions
from rbfoundry.recheck.wiring import Wiring

FALSE_PASS = "placements ruled out that have a violation"
MISSED = "protocols whose placements do not show the solver's answer"


def compare_engines(text: str, n: int, faults: Faults) -> tuple[str, Counter[str]]:
    """The SAT solver's outcome, and a tally of placements. FALSE_PASS and MISSED must stay at 0."""
    wiring, tally = Wiring(n, read(text, n, faults)), Counter[str]()
    bounds, questions = Bounds(wiring, faults), Questions(wiring, faults)
    failed = questions.violation(math.inf) is not None
    placements, left_open = list(bounds.left or ()), set()
    while bounds.left:
        left_open.add(bounds.try_next())
    if bounds.left is not None:
        violating = {p for p in placements if failed and questions.violation(math.inf, p)}
        tally[FALSE_PASS] = len(violating - left_open)
        tally[MISSED] = int(failed and not violating)
        tally["placements ruled out"] = len(set(placements) - left_open)
        tally["placements open that have a violation"] = len(violating & left_open)
        tally["placements open that have none"] = len(left_open - violating - {None})
    return "failed" if failed else "verified", tally
