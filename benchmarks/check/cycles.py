"""A dense hunt for wrong answers on small protocols rich in cycles, dead rules, relays and self-sends.

    python -m benchmarks.check.cycles [--walks 4000] [--jobs 8]

The re-checker, its SAT solver alone and the exported CNF are compared with the earlier encoding, and the
branch and bound with the solver on each placement of the faults. Exits with 1 on any difference.
"""

import sys
from collections import Counter
from multiprocessing import Pool

import click
from pysat.solvers import Cadical195

from benchmarks.alternatives.recheck_lazy.decide import recheck_lazy
from rbfoundry.recheck import build_id, recheck
from rbfoundry.recheck.export.cnf import claim
from testbed import cyclic
from testbed.engines import FALSE_PASS, MISSED, compare_engines

WALK_LENGTH = 50
CASES_FOR_EACH_CNF = 25
SECONDS = 60.0


def _walk(seed: str) -> Counter[str]:
    tally: Counter[str] = Counter()
    for number, (text, n, faults) in enumerate(cyclic.walk(seed, WALK_LENGTH)):
        expected = recheck_lazy(text, n, faults, SECONDS)
        outcomes = {"re-checker": recheck(text, n, *faults, seconds=SECONDS).outcome}
        outcomes["solver"], placements = compare_engines(text, n, faults)
        tally.update(placements)
        if placements[FALSE_PASS] or placements[MISSED]:
            outcomes["branch and bound"] = "something else"
        if (number + 1) % CASES_FOR_EACH_CNF == 0:
            with Cadical195(bootstrap_with=claim(text, n, faults)) as solver:
                outcomes["CNF"] = "failed" if solver.solve() else "verified"
        for name, outcome in outcomes.items():
            tally[f"{name} agrees on {expected}" if outcome == expected else "differences"] += 1
            if outcome != expected:
                click.echo(f"The {name} says {outcome}, not {expected}, at n={n} under {faults}:\n{text}")
    return tally


@click.command(context_settings={"show_default": True})
@click.option("--seed", default="0", help="Seeds the protocols.")
@click.option("--walks", default=4000, help=f"Random walks of {WALK_LENGTH} protocols each.")
@click.option("--jobs", default=8, help="Processes.")
def main(seed: str, walks: int, jobs: int) -> None:
    """Compare the re-checker and the exported CNF with the earlier encoding."""
    tally = Counter({"differences": 0})
    with Pool(jobs) as pool:
        for counts in pool.imap_unordered(_walk, [f"{seed}/{number}" for number in range(walks)]):
            tally.update(counts)
    for name, number in sorted(tally.items()):
        click.echo(f"{name:60} {number:>9,}")
    click.echo(build_id())
    sys.exit(1 if tally["differences"] else 0)


if __name__ == "__main__":
    main()
