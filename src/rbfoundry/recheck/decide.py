"""The re-checker's entry point. A pass is a program with no solution, and a failure is a played run."""

import functools
import hashlib
import math
import os
import time
from typing import Literal, NamedTuple

from rbfoundry.recheck.cost import count_messages, count_steps
from rbfoundry.recheck.encoding import Encoding
from rbfoundry.recheck.placement import nodes_in
from rbfoundry.recheck.reader import Faults, UnreadableError, read
from rbfoundry.recheck.run import Adversary, Run
from rbfoundry.recheck.solver import SOLVER, NoAnswerError, Solver
from rbfoundry.recheck.wiring import Wiring

DEFAULT_SECONDS = 600.0
TRUSTED_MODULES = ("circles", "clauses", "cost", "decide", "encoding", "placement",
                   "program", "reader", "run", "solver", "wiring")  # fmt: skip


class Recheck(NamedTuple):
    """The re-checker's answer. When it is inconclusive, `reason` says why and both costs are None."""

    outcome: Literal["verified", "failed", "inconclusive"]
    violation: str | None
    messages: int | None
    steps: int | None
    reason: str
    build: str


@functools.cache
def build_id() -> str:
    """A hash of the sources that decide a verdict and of the solver's version."""
    digest = hashlib.sha256(SOLVER.encode())
    for module in TRUSTED_MODULES:
        with open(os.path.join(os.path.dirname(__file__), f"{module}.py"), "rb") as source:
            digest.update(hashlib.sha256(source.read()).digest())
    return f"recheck-{digest.hexdigest()[:16]}"


def _adversary(encoding: Encoding, solution: set[int]) -> Adversary:
    takes = {}
    for (node, kind, cell), number in encoding.takes.items():
        takes[node, kind, 0, cell] = len(solution.intersection(number))
        takes[node, kind, 1, cell] = encoding.faults.total
    return Adversary(
        liars=nodes_in(solution, encoding.liar),
        faulty=nodes_in(solution, encoding.faulty),
        takes=takes,
        locks={lock: int(choice in solution) for lock, choice in encoding.locks.items()},
    )


def find_violation(wiring: Wiring, faults: Faults, deadline: float) -> str | None:
    """A property that a run violates, or None when the solver has shown that there is no such run."""
    encoding = Encoding(wiring, faults)
    solver = Solver(encoding.program, deadline, [[*group.values()] for group in encoding.families])
    for goal in (encoding.unsafe, encoding.stuck):
        solution = solver.solve(goal)
        if solution is not None:
            run = Run(wiring, _adversary(encoding, solution))
            run.finish(patient=True)
            run.finish()
            if violation := run.violation(faults):
                return violation
            raise NoAnswerError("a solution did not play to a violation")
    return None


def recheck(
    text: str, n: int, liars: int, crashes: int, uniform: bool, seconds: float | None = DEFAULT_SECONDS
) -> Recheck:
    """Decide the protocol `text` for `n` nodes, within `seconds` (None for no limit).

    Text that the re-checker cannot read, like a limit reached, is inconclusive.
    """
    deadline = math.inf if seconds is None else time.monotonic() + seconds
    faults = Faults(liars, crashes, uniform)
    try:
        wiring = Wiring(n, read(text, n, faults))
        steps = count_steps(wiring, faults.total, deadline)
        # No `steps` means that silent faulty nodes starve a correct one under a correct origin.
        violation = "validity" if steps is None else find_violation(wiring, faults, deadline)
    except UnreadableError as error:
        return Recheck(
            "inconclusive", None, None, None, f"the re-checker cannot read this: {error}", build_id()
        )
    except NoAnswerError as error:
        return Recheck("inconclusive", None, None, None, f"the re-check stopped: {error}", build_id())
    if violation:
        return Recheck("failed", violation, count_messages(wiring), steps, "a run violates it", build_id())
    return Recheck("verified", None, count_messages(wiring), steps, "unsatisfiable", build_id())
