"""Finds a solution of a logic program with a SAT solver: solve its clauses, forbid any circles, and repeat.

An answer-set solver does this faster, but clingo lost solutions (journal/proof/recheck-lost-solutions.md).
"""

import time

import pysat
import pysolvers
from pysat.solvers import Cadical195

from rbfoundry.recheck.circles import Circles, Families
from rbfoundry.recheck.clauses import Clauses
from rbfoundry.recheck.program import FALSE, Program

SOLVER = f"CaDiCaL 1.9.5 in python-sat {pysat.__version__}"
# Plain conflict-driven search, which about halves the time of many short calls. With no simplification
# between them, the solver never removes a clause or a variable that a later clause may need.
OPTIONS = {"chrono": 0, "inprocessing": 0, "lucky": 0, "rephase": 0, "shrink": 0, "stabilize": 0}
CONFLICTS_BETWEEN_CLOCK_CHECKS = 1000
_SATISFIABLE, _UNSATISFIABLE = 1, -1


class NoAnswerError(Exception):
    """The re-check cannot go on: its time is up, or a solution did not play as it should."""


class OutOfTimeError(NoAnswerError):
    """The deadline has passed."""


def check_clock(deadline: float) -> None:
    if time.monotonic() >= deadline:
        raise OutOfTimeError("it reached its time limit")


class Solver:
    """The program may gain gates and constraints between questions, but no facts or reasons.

    A question that ran out of time may be asked again with a later `deadline`, and goes on where it stopped.
    """

    def __init__(self, program: Program, deadline: float, families: Families = ()) -> None:
        self._program, self.deadline = program, deadline
        self._clauses, self._circles = Clauses(program), Circles(program, families)
        self._asking: dict[int, int] = {}  # for each unanswered goal, the choice that stands for it
        self._sat = Cadical195()
        self._sat.configure(OPTIONS)

    def _satisfy(self, assumed: int) -> set[int] | None:
        for clause in self._clauses.new():
            self._sat.add_clause(clause)
            check_clock(self.deadline)
        while True:
            check_clock(self.deadline)
            self._sat.conf_budget(CONFLICTS_BETWEEN_CLOCK_CHECKS)
            # `solve_limited` would take over SIGINT, and jump out of the solver with an error of its own.
            # The last argument turns that off, so Ctrl-C is raised as usual when this short call returns.
            answer = pysolvers.cadical195_solve_lim(self._sat.cadical, [assumed], 0)
            if answer == _UNSATISFIABLE:
                return None
            if answer == _SATISFIABLE:
                return set(pysolvers.cadical195_model(self._sat.cadical) or ())

    def solve(self, goal: int) -> set[int] | None:
        """A solution in which `goal` is true, or None if there is provably none.

        Read only choices and facts from it. No answer by the deadline raises: it is never reported as None.
        """
        check_clock(self.deadline)
        if goal == FALSE:
            return None
        if goal not in self._asking:
            self._asking[goal] = self._program.choice(goal)
        while (true := self._satisfy(self._asking[goal])) is not None:
            circles = self._circles.within(true)
            if not circles:
                break
            for circle in circles:
                self._program.forbid_circle(circle)
        self._program.forbid(self._asking.pop(goal))
        return true
