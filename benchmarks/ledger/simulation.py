"""Run the ledger's simulator over many seeds. A failure prints the command that repeats it."""

import os
import sys
import time
from collections import Counter
from functools import partial
from multiprocessing import Pool

import click

from testbed.ledger.faults import simulate


def attempt(seed: int, slow_appliers: bool) -> Counter[str] | str:
    try:
        return simulate(seed, slow_appliers=slow_appliers)
    except Exception as error:
        options = f"--first {seed} --seeds 1{' --slow-appliers' * slow_appliers}"
        return f"{error!r}\n  repeat: python -m benchmarks.ledger.simulation {options}"


@click.command(help=__doc__)
@click.option("--seeds", default=100_000, show_default=True)
@click.option("--first", default=0, show_default=True)
@click.option("--jobs", default=os.cpu_count(), show_default=True)
@click.option("--slow-appliers", is_flag=True, help="Followers also stop applying their logs for a while.")
def main(seeds: int, first: int, jobs: int, slow_appliers: bool) -> None:
    os.nice(10)
    started = time.monotonic()
    totals: Counter[str] = Counter()
    failures = 0
    with Pool(jobs) as pool:
        run = partial(attempt, slow_appliers=slow_appliers)
        for result in pool.imap_unordered(run, range(first, first + seeds), chunksize=20):
            if isinstance(result, str):
                failures += 1
                print(result, flush=True)
            else:
                totals += result
    print(", ".join(f"{name} {count:,}" for name, count in sorted(totals.items())))
    print(f"{seeds - failures:,} of {seeds:,} seeds passed in {time.monotonic() - started:.0f} s")
    sys.exit(1 if failures else 0)


if __name__ == "__main__":
    main()
