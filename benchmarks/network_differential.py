"""The differential run on networks: the checker, the re-checker and a twin with no reductions.

    python -m benchmarks.network_differential

Each case has a key of its own. Exits with 1 on any disagreement, or if no case would catch one of the traps.
"""

import os
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from itertools import count, islice

import click

from rbfoundry import check, recheck
from testbed.networks.differential import walk
from testbed.networks.traps import TRAPS

WALKS_AT_A_TIME = 300


@click.command(context_settings={"show_default": True})
@click.option("--count", "wanted", default=100_000, help="Different cases, at the least.")
@click.option("--seed", default=0, help="Seeds the cases, which do not depend on the number of jobs.")
@click.option("--jobs", default=os.cpu_count() or 1, help="Processes.")
def main(wanted: int, seed: int, jobs: int) -> None:
    """Compare the three on near-miss plans for small, uneven networks."""
    builds = f"{check.build_id()}, {recheck.build_id()}"
    seeds, seen, tally = (f"{seed}/{number}" for number in count()), set(), Counter[str]()
    with ProcessPoolExecutor(jobs) as pool:
        while len(seen) < wanted:
            for results in pool.map(walk, islice(seeds, min(WALKS_AT_A_TIME, 1 + wanted // 10))):
                for key, facts, disagreement in results:
                    tally.update(() if key in seen else facts)
                    seen.add(key)
                    if disagreement:
                        tally["disagreements"] += 1
                        click.echo(f"DISAGREEMENT: {disagreement}")
            click.echo(f"{len(seen):,} compared, {tally['disagreements']} with a disagreement", err=True)
    catching = [f"catches {name}" for name in TRAPS]
    for name in sorted({*tally, *catching, "disagreements"}):
        click.echo(f"{name:30} {tally[name]:>9,} {tally[name] / len(seen):>8.2%}")
    click.echo(f"{len(seen):,} cases; {builds}; {sum(os.times()[:4]):.0f} CPU seconds in all")
    sys.exit(1 if tally["disagreements"] or not all(tally[name] for name in catching) else 0)


if __name__ == "__main__":
    main()
