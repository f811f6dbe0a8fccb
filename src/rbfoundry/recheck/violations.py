"""Looks for a violating run, with the branch and bound and the SAT solver taking turns.

The first is much quicker on protocols with one role a node, and the second on large quorums with no symmetry.
Either can rule out a placement of the faults. Only a run that was played counts as a violation.
"""

import functools
import time

from rbfoundry.recheck.bounds import Bounds
from rbfoundry.recheck.encoding import Encoding
from rbfoundry.recheck.placement import nodes_in
from rbfoundry.recheck.program import TRUE
from rbfoundry.recheck.reader import Faults, Listed, Placement
from rbfoundry.recheck.run import Adversary, Run
from rbfoundry.recheck.solver import NoAnswerError, OutOfTimeError, Solver, check_clock
from rbfoundry.recheck.wiring import Wiring

# The solver may use this share of the time that the branch and bound is forecast to need, beyond a wait so
# short that the solver would seldom beat it.
SOLVERS_SHARE = 0.3
SHORT_WAIT_SECONDS = 0.6
# Each listed placement adds this to that wait, since the solver must first be told of them all.
SECONDS_FOR_A_PLACEMENT = 0.001
# In less than this it hardly gets started.
SHORTEST_TURN_SECONDS = 0.05


class Questions:
    """Asks the SAT solver for a violating run."""

    def __init__(self, wiring: Wiring, faults: Faults | Listed) -> None:
        self._encoding = encoding = Encoding(wiring, faults)
        self._solver = Solver(encoding.program, 0, encoding.families())
        self._refuted: set[int] = set()

    def _play(self, solution: set[int]) -> str:
        encoding, takes = self._encoding, {}
        for (node, kind, cell), number in encoding.takes.items():
            takes[node, kind, 0, cell] = len(solution.intersection(number))
            takes[node, kind, 1, cell] = cell.bit_count()
        adversary = Adversary(
            liars=nodes_in(solution, encoding.liar),
            faulty=nodes_in(solution, encoding.faulty),
            takes=takes,
            locks={lock: int(choice in solution) for lock, choice in encoding.locks.items()},
            cut=sum(pairs for pairs, choice in encoding.cut.items() if choice in solution),
        )
        run = Run(encoding.wiring, adversary)
        run.finish(patient=True)
        run.finish()
        if violation := run.violation(uniform=nodes_in(solution, encoding.ignored) != adversary.faulty):
            return violation
        raise NoAnswerError("a solution did not play to a violation")

    def violation(self, deadline: float, placement: Placement | None = None) -> str | None:
        """A property that a run violates, with this placement or with any, or None if no run does."""
        encoding, self._solver.deadline = self._encoding, deadline
        placed = TRUE if placement is None else encoding.placed(placement)
        for wrong in (encoding.unsafe, encoding.stuck):
            goal = encoding.program.all([placed, wrong])
            if goal not in self._refuted and (solution := self._solver.solve(goal)) is not None:
                return self._play(solution)
            self._refuted.add(goal)
        return None


def find_violation(wiring: Wiring, faults: Faults | Listed, deadline: float) -> str | None:
    """A property that a run violates, or None when it has been shown that there is no such run."""
    bounds, questions = Bounds(wiring, faults), functools.cache(lambda: Questions(wiring, faults))
    listed = len(faults.placements) if isinstance(faults, Listed) else 0
    used, wait = 0.0, SHORT_WAIT_SECONDS + SECONDS_FOR_A_PLACEMENT * listed
    while bounds.left != []:
        check_clock(deadline)
        turn = SOLVERS_SHARE * (bounds.forecast() - wait) - used
        if turn >= SHORTEST_TURN_SECONDS:
            try:
                return questions().violation(min(deadline, time.monotonic() + turn))
            except OutOfTimeError:
                used += turn
        elif (placement := bounds.try_next()) and (violation := questions().violation(deadline, placement)):
            return violation
    return None
