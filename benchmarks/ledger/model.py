"""Check the ledger's model under Spin. Each of BOUNDS is campaigns,restarts,outages[,invites,resumes]."""

import sys
import time

import click

from testbed.ledger.model_check import Bounds, check_model

DEFAULT_BOUNDS = ("2,2,0", "3,1,0", "2,1,1")


@click.command(help=__doc__)
@click.argument("bounds", nargs=-1)
@click.option("--memory-mb", default=20_000, show_default=True)
def main(bounds: tuple[str, ...], memory_mb: int) -> None:
    outcomes = set()
    for text in bounds or DEFAULT_BOUNDS:
        started, size = time.monotonic(), Bounds(*map(int, text.split(",")))
        outcome, states = check_model(size, memory_mb=memory_mb)
        print(f"{size}: {outcome}, {states:,} states, {time.monotonic() - started:.0f} s", flush=True)
        outcomes.add(outcome)
    sys.exit(0 if outcomes == {"holds"} else 1)


if __name__ == "__main__":
    main()
