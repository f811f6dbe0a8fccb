"""Finds a solution of a logic program with clingo's answer-set solver."""

import time
from collections import Counter

import clingo

from rbfoundry.recheck.program import FALSE, Program

SOLVER = f"clingo {clingo.__version__}"
# Counts stay native. Translating them gains nothing, and that phase cannot be interrupted.
# Both preprocessors are off: the one that merges equivalent atoms loses solutions.
OPTIONS = ("--configuration=trendy", "--trans-ext=no", "--eq=0", "--sat-prepro=no")
SECONDS_BETWEEN_CLOCK_CHECKS = 0.05


class NoAnswerError(Exception):
    """The re-check cannot go on: its time is up, or a solution did not play as it should."""


def check_clock(deadline: float) -> None:
    if time.monotonic() >= deadline:
        raise NoAnswerError("it reached its time limit")


def _load(program: Program, goal: int) -> clingo.Control:
    control = clingo.Control(OPTIONS, message_limit=0)
    with control.backend() as backend:
        backend.add_rule(program.choices, choice=True)
        for head, threshold, body in program.derivations:
            if threshold == len(body):
                backend.add_rule([head], body)
            else:
                backend.add_weight_rule([head], threshold, [*Counter(body).items()])
        for body in (*program.forbidden, (-goal,)):
            backend.add_rule([], body)
    return control


def solve(program: Program, goal: int, deadline: float) -> set[int] | None:
    """The true choices of a solution in which `goal` is true, or None if there is provably none.

    No answer by the deadline raises: it is never reported as None.
    """
    check_clock(deadline)
    if goal == FALSE:
        return None
    chosen: set[int] = set()

    def keep(model: clingo.Model) -> None:
        chosen.update(filter(model.is_true, program.choices))

    control = _load(program, goal)
    with control.solve(on_model=keep, async_=True) as search:
        while not search.wait(SECONDS_BETWEEN_CLOCK_CHECKS):
            check_clock(deadline)
        result = search.get()
    if result.satisfiable:
        return chosen
    if result.unsatisfiable and result.exhausted:
        return None
    raise NoAnswerError("the solver stopped without an answer")
