"""Run the controller's seeded simulator on a range of seeds, or tell the story of one."""

import os
import sys
import time
import traceback
from collections import Counter
from functools import partial
from multiprocessing import get_context

import click

from testbed.controller import fate, hardship, outages, relapses
from testbed.controller.judge.record import Violation
from testbed.controller.mutants import MUTANTS, UNDONE, planted


def attempt(simulate, seed):
    """Returns the seed, the states that it reached, and its failure or None."""
    try:
        return seed, simulate(seed), None
    except Violation as violation:
        return seed, Counter(), (violation.promise, violation.text)
    except Exception as error:
        frame = traceback.extract_tb(error.__traceback__)[-1]
        return (
            seed,
            Counter(),
            (f"{type(error).__name__} at {os.path.basename(frame.filename)}:{frame.lineno}", str(error)),
        )


def run(simulate, seeds, processes):
    began, states, failures = time.monotonic(), Counter(), Counter()
    with get_context("fork").Pool(processes) as pool:
        for seed, reached, failure in pool.imap_unordered(partial(attempt, simulate), seeds, chunksize=20):
            states += reached
            if failure:
                failures[failure[0]] += 1
                print(f"seed {seed}: {failure[0]}: {failure[1]}", flush=True)
    print(
        "Seeds that reached each state:",
        ", ".join(f"{name} {count:,}" for name, count in states.most_common()),
    )
    seconds = time.monotonic() - began
    print(
        f"{len(seeds) - failures.total():,} of {len(seeds):,} seeds from {seeds[0]} passed in {seconds:.0f} s"
    )
    if failures:
        sys.exit(f"Failures: {dict(failures.most_common())}. See one with --show SEED.")


@click.command(help=__doc__)
@click.option("--first", default=0, show_default=True, help="The first seed.")
@click.option("--seeds", default=1000, show_default=True, type=click.IntRange(1))
@click.option("--processes", default=os.cpu_count(), show_default=True)
@click.option("--show", type=int, metavar="SEED", help="Print this seed's transcript.")
@click.option("--mutant", type=click.Choice([*MUTANTS, *UNDONE]), metavar="NAME", help="Plant this first.")
@click.option("--frames", is_flag=True, help="Include every frame in the transcript.")
@click.option("--hard", "kind", flag_value="hard", help="Add the troubles of hardship.py.")
@click.option("--outages", "kind", flag_value="outages", help="Add those of outages.py too.")
@click.option("--relapses", "kind", flag_value="relapses", help="And those of relapses.py.")
def main(first, seeds, processes, show, mutant, frames, kind):
    simulate = {"hard": hardship, "outages": outages, "relapses": relapses}.get(kind, fate).simulate
    if mutant:
        click.get_current_context().with_resource(planted(mutant))
    if show is None:
        run(simulate, range(first, first + seeds), processes)
        return
    try:
        simulate(show, transcript=print, shows_frames=frames)
    except Violation as violation:
        sys.exit(f"Broken: {violation}")


if __name__ == "__main__":
    main()
