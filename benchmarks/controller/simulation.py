"""Run controllers against liars over many seeds. With --shrink, tell the shortest story of one failure."""

import os
import sys
import time
import traceback
from collections import Counter
from functools import partial
from multiprocessing import Pool

import click

from testbed.controller.changes import ChangingRun
from testbed.controller.cunning import CunningRun
from testbed.controller.judge import Violation
from testbed.controller.scenario import MOST_STEPS, Run, simulate
from testbed.controller.schemes import SchemingRun

KINDS = {"steady": Run, "changing": ChangingRun, "cunning": CunningRun, "scheming": SchemingRun}


def attempt(
    kind: str, seed: int, left_out: frozenset[int] = frozenset()
) -> tuple[int, Counter[str] | Exception]:
    try:
        return seed, simulate(seed, left_out, KINDS[kind])
    except Exception as error:
        return seed, error


def kind_of(result: Counter[str] | Exception) -> str:
    return result.promise if isinstance(result, Violation) else type(result).__name__


def shrink(kind: str, seed: int) -> None:
    """Leave out every step without which the same promise is still broken."""
    _, failure = attempt(kind, seed)
    if not isinstance(failure, Exception):
        print(f"seed {seed} passes")
        return
    left_out: frozenset[int] = frozenset()
    for step in [*reversed(range(MOST_STEPS))] * 2:
        if step not in left_out and kind_of(result := attempt(kind, seed, left_out | {step})[1]) == kind_of(
            failure
        ):
            failure, left_out = result, left_out | {step}
    traceback.print_exception(failure, limit=-4, file=sys.stdout)
    print(f"repeat: simulate({seed}, {sorted(left_out)}, {KINDS[kind].__name__})")


@click.command(help=__doc__)
@click.option(
    "--kind",
    type=click.Choice(list(KINDS)),
    default="steady",
    show_default=True,
    help="With `changing`, the fault model and the size change too. `cunning` adds more kinds of lie, "
    "and `scheming` plans of several moves.",
)
@click.option("--seeds", default=100_000, show_default=True)
@click.option("--first", default=0, show_default=True)
@click.option("--jobs", default=os.cpu_count(), show_default=True)
@click.option("--shrink", "failing", type=int, multiple=True, help="A seed that fails.")
def main(kind: str, seeds: int, first: int, jobs: int, failing: tuple[int, ...]) -> None:
    for seed in failing:
        shrink(kind, seed)
    if failing:
        return
    os.nice(10)
    started = time.monotonic()
    totals: Counter[str] = Counter()
    failures: Counter[str] = Counter()
    with Pool(jobs) as pool:
        for seed, result in pool.imap_unordered(
            partial(attempt, kind), range(first, first + seeds), chunksize=10
        ):
            if isinstance(result, Exception):
                failures[kind_of(result)] += 1
                print(f"seed {seed}: {type(result).__name__}: {result}", flush=True)
            else:
                totals += result
    print(", ".join(f"{name} {count:,}" for name, count in sorted(totals.items())))
    print(f"{seeds - failures.total():,} of {seeds:,} seeds passed in {time.monotonic() - started:.0f} s")
    if failures:
        sys.exit(f"{dict(failures)}: see one with --shrink SEED")


if __name__ == "__main__":
    main()
