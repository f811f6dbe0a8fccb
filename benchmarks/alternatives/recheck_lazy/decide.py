"""The loop: solve, play the solution, forbid what did not play."""

import time
from contextlib import closing

from benchmarks.alternatives.recheck_lazy.cost import count_steps
from benchmarks.alternatives.recheck_lazy.encoding import Encoding, Steps
from rbfoundry.recheck.reader import Faults, read
from rbfoundry.recheck.run import Run
from rbfoundry.recheck.wiring import Wiring
from testbed.circuit import Circuit, NoAnswerError

# Circles are cheap and nearly always enough, but one can come back in every permutation of the nodes.
CIRCLES_BEFORE_UNROLLING = 8


def _circles(wiring: Wiring, claimed: Steps, played: Steps) -> list[Steps]:
    """Sets of sends to forbid as circles. The last, those claimed and not played, excludes this solution.

    Before it, for each value, come the rules and classes in which nobody played: forbidding those also
    excludes the many solutions that differ only in which nodes form the circle.
    """
    unplayed = [[c & ~p for c, p in zip(*pair, strict=True)] for pair in zip(claimed, played, strict=False)]
    nothing = [0] * len(wiring.rules)
    circles: list[Steps] = []
    for value, missing in enumerate(unplayed):
        whole = [
            rule.at if nodes and not done else sum(c for c in wiring.classes if c & nodes and not c & done)
            for rule, nodes, done in zip(wiring.rules, missing, played[value], strict=True)
        ]
        circles.append([nothing, whole] if value else [whole, nothing])
    return [circle for circle in (*circles, [*unplayed, nothing][:2]) if any(map(any, circle))]


def find_violation(wiring: Wiring, faults: Faults, deadline: float) -> str | None:
    """A property that a run violates, or None when the solver has shown that there is no such run."""
    with closing(Circuit(deadline)) as circuit:
        encoding = Encoding(circuit, wiring, faults)
        forbidden: list[Steps] = []
        while circuit.solve():
            run = Run(wiring, encoding.adversary())
            rounds = run.finish(patient=True)
            circles = _circles(wiring, encoding.claimed(), run.fired)
            run.finish()
            if violation := run.violation(faults.uniform):
                return violation
            fresh = [circle for circle in circles if circle not in forbidden]
            if not fresh:
                raise NoAnswerError("a solution neither played to a violation nor held a new circle")
            for circle in fresh[:-1] or fresh:
                encoding.forbid_circle(circle)
                forbidden.append(circle)
            if len(forbidden) > CIRCLES_BEFORE_UNROLLING:
                encoding.unroll(rounds)
        return None


def recheck_lazy(text: str, n: int, faults: Faults, seconds: float) -> str:
    """The outcome alone, though the steps are counted as in a full re-check."""
    wiring, deadline = Wiring(n, read(text, n, faults)), time.monotonic() + seconds
    try:
        starved = count_steps(wiring, faults.total, deadline) is None
        return "failed" if starved or find_violation(wiring, faults, deadline) else "verified"
    except NoAnswerError:
        return "inconclusive"
