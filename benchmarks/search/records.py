"""Wall seconds from asking for each record's budget and steps to a proven, saved answer.

python -m benchmarks.search.records [NAME...] [--seeds 10] each on an empty folder, with start-up and shutdown

A NAME is any part of a file's name in testbed/data/records. Every answer is proved again.
"""

import json
import math
import statistics
import subprocess
import sys
import tempfile
import time
from typing import NamedTuple

import click

from benchmarks.search.sizes import Request, confirm
from rbfoundry.search.goal import Found
from testbed.records import RECORDS


class Answer(NamedTuple):
    seconds: float
    found: Found | None  # the cheapest


def ask(request: Request, options: list[object], python: str = sys.executable) -> Answer:
    """Runs `rbfoundry search`, on an empty folder unless the options name a cluster."""
    shape = [
        "--n",
        request.n,
        "--budget",
        request.budget,
        *(f"--fault={one}" for one in request.faults.split()),
    ]
    shape += ["--max-steps", request.max_steps] if request.max_steps else []
    with tempfile.TemporaryDirectory() as data:
        shape += [] if "--cluster" in options else ["--data", data]
        line = [python, "-m", "rbfoundry", "search", *map(str, shape + options), "--json"]
        started = time.perf_counter()
        run = subprocess.run(line, capture_output=True, text=True, check=False)
        wait = time.perf_counter() - started
    if run.returncode == 20:
        return Answer(wait, None)
    if run.returncode:
        raise click.ClickException(f"{request} ended with {run.returncode}: {run.stderr}")
    answer = json.loads(run.stdout)["protocols"][0]
    found = Found(answer["source"], answer["messages"], answer["steps"], ())
    if found.messages > request.budget or found.steps > (request.max_steps or found.steps):
        raise click.ClickException(f"an answer to {request} is out of bounds")
    confirm(request, found)
    return Answer(wait, found)


@click.command(help=__doc__)
@click.argument("names", nargs=-1)
@click.option("--seeds", default=1, help="Runs of each.")
@click.option("--limit", default=60.0, help="Seconds after which a record counts as missed.")
@click.option("--workers", type=int, help="The local cluster's size.  [default: by cores]")
def main(names: tuple[str, ...], seeds: int, limit: float, workers: int | None) -> None:
    for record in RECORDS:
        if names and not any(name in record.name for name in names):
            continue
        request, runs = Request.of(record.models, record.steps, record.messages), []
        for seed in range(seeds):
            local = ["--seed", seed, *(["--workers", workers] if workers else [])]
            wait, found = ask(request, ["--first", "--time", limit, *local])
            runs.append((wait, len(found.source.splitlines())) if found else (math.inf, 0))
        waits, lines = zip(*sorted(runs), strict=True)
        each = " ".join(f"{wait:.1f}" for wait in waits)
        click.echo(
            f"{request}: median {statistics.median(waits):.1f} s ({each}); "
            f"{max(lines)} lines or fewer, against {len(record.source.splitlines()) - len(record.models)}"
        )


if __name__ == "__main__":
    main()
