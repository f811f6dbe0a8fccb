"""Check the abstract model of the controller: everything, or the scenarios, limits and mutants in NAMES.

The exit code is 0 only if each scenario holds, and each limit and mutant fails.
"""

import os
import sys
import time
from multiprocessing import Pool

import click

from testbed.controller.model.scenarios import LIMITS, MUTANTS, SCENARIOS, check
from testbed.controller.model.search import HOLDS, INCONCLUSIVE

NAMES = [*SCENARIOS, *LIMITS, *MUTANTS]


def report(name):
    began = time.monotonic()
    result = check(name)
    summary = f"{name}: {result.verdict}; {result.states:,} states, {result.finals:,} final"
    print(f"{summary}, {time.monotonic() - began:.0f} s", *result.trace, sep="\n    ", flush=True)
    return result.verdict != INCONCLUSIVE and (result.verdict == HOLDS) == (name in SCENARIOS)


@click.command(help=__doc__)
@click.argument("names", nargs=-1, type=click.Choice(NAMES), metavar="[NAMES]...")
@click.option("--processes", default=os.cpu_count(), show_default=True)
def main(names, processes):
    with Pool(processes, maxtasksperchild=1) as pool:
        sys.exit(not all(pool.map(report, names or NAMES, chunksize=1)))


if __name__ == "__main__":
    main()
