"""The differential run on networks: the checker, the re-checker and a twin with no reductions.

    python -m benchmarks.network_differential

All three get 100,000 near-miss plans for small, uneven networks, and the two checkers also get 3,000 edits of
plans for up to 16 nodes. Each case has a key of its own. Exits with 1 on any disagreement, or if no case
would catch one of the traps, which tests/check/test_networks.py also plants for the accounts to refuse.
"""

import os
import sys
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Executor, ProcessPoolExecutor
from itertools import count, islice

import click

from rbfoundry import check, recheck
from testbed.networks.differential import Result, large_walk, regional_walk, routed_walk, signed_walk, walk
from testbed.networks.traps import CUT_TRAPS, TRAPS

WALKS_AT_A_TIME = 300


@click.command(context_settings={"show_default": True})
@click.option("--count", "wanted", default=100_000, help="Different cases, at the least.")
@click.option("--cuts", default=50_000, help="Cases on networks with routes and cut links besides.")
@click.option("--regions", default=20_000, help="Cases on networks whose regions take routes besides.")
@click.option("--signed", default=50_000, help="Cases that rest on the origin's signature besides.")
@click.option("--large", default=3_000, help="Edits of the best known plans besides, without the twin.")
@click.option("--seed", default=0, help="Seeds the cases, which do not depend on the number of jobs.")
@click.option("--jobs", default=os.cpu_count() or 1, help="Processes.")
def main(wanted: int, cuts: int, regions: int, signed: int, large: int, seed: int, jobs: int) -> None:
    """Compare the three on near-miss plans for small, uneven networks."""
    builds = f"{check.build_id()}, {recheck.build_id()}"
    with ProcessPoolExecutor(jobs) as pool:
        small = _compare(pool, walk, wanted, seed, [f"catches {name}" for name in TRAPS])
        cut = _compare(pool, routed_walk, cuts, seed, [f"catches {name}" for name in CUT_TRAPS])
        regional = _compare(pool, regional_walk, regions, seed, ["with cuts, verified", "with cuts, failed"])
        signed_ones = _compare(pool, signed_walk, signed, seed, ["needs the signature"])
        large_ones = _compare(pool, large_walk, large, seed, [])
    click.echo(f"{builds}; {sum(os.times()[:4]):.0f} CPU seconds in all")
    sys.exit(0 if small and cut and regional and signed_ones and large_ones else 1)


def _compare(
    pool: Executor, make: Callable[[str], list[Result]], wanted: int, seed: int, needed: list[str]
) -> bool:
    """Whether all agree, and some case has each of the facts that are `needed`."""
    seeds, seen, tally = (f"{seed}/{number}" for number in count()), set[str](), Counter[str]()
    while len(seen) < wanted:
        for results in pool.map(make, islice(seeds, min(WALKS_AT_A_TIME, 1 + (wanted - len(seen)) // 30))):
            for key, facts, disagreement in results:
                tally.update(() if key in seen else facts)
                seen.add(key)
                if disagreement:
                    tally["disagreements"] += 1
                    click.echo(f"DISAGREEMENT: {disagreement}")
        click.echo(f"{len(seen):,} compared, {tally['disagreements']} with a disagreement", err=True)
    tally["cases"] = len(seen)
    for name in sorted({*tally, *needed, "disagreements"}):
        click.echo(f"{name:30} {tally[name]:>9,} {tally[name] / max(len(seen), 1):>8.2%}")
    return not tally["disagreements"] and all(tally[name] or not wanted for name in needed)


if __name__ == "__main__":
    main()
