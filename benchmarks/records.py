"""Wall seconds from asking for each record's budget and steps to a proven, saved answer.

python -m benchmarks.records [NAME...] [--seeds 10]     each on an empty folder, with start-up and shutdown
python -m benchmarks.records --hardest --cluster HOST:PORT

A NAME is any part of a file's name in testbed/data/records. Every answer is proved again.

A running cluster remembers, and carries what it finds to other sizes. So start it on an empty ledger, and ask
it for one record of each set of fault models, once: --hardest does that. Its workers draw their own seeds.
"""

import json
import math
import statistics
import subprocess
import sys
import tempfile
import time

import click

from benchmarks.search import Request, confirm
from rbfoundry.search.goal import Found
from testbed.records import RECORDS

HARDEST = ("byzantine2-n7-40", "byzantine1-crash1-n9-36", "or-crash3-n9-76", "crash3-uniform-n7-36")


def ask(request: Request, options: list[object]) -> tuple[float, int]:
    """The wait, which is infinite for a miss, and the lines of the answer."""
    faults = [f"--fault={fault}" for fault in request.faults.split()]
    shape = ["--n", request.n, *faults, "--budget", request.budget, "--max-steps", request.max_steps]
    line = [sys.executable, "-m", "rbfoundry", "search", *map(str, shape + options), "--first", "--json"]
    started = time.perf_counter()
    run = subprocess.run(line, capture_output=True, text=True, check=False)
    wait = time.perf_counter() - started
    if run.returncode == 20:
        return math.inf, 0
    if run.returncode:
        raise click.ClickException(f"{request} ended with {run.returncode}: {run.stderr}")
    answer = json.loads(run.stdout)["protocols"][0]
    found = Found(answer["source"], answer["messages"], answer["steps"], ())
    if request.best([found]) > request.budget:
        raise click.ClickException(f"an answer to {request} is out of bounds")
    confirm(request, found)
    return wait, len(found.source.splitlines())


@click.command(help=__doc__)
@click.argument("names", nargs=-1)
@click.option("--hardest", is_flag=True, help="One hard record for each set of fault models.")
@click.option("--seeds", default=1, help="Runs of each, without --cluster.")
@click.option("--limit", default=60.0, help="Seconds after which a record counts as missed.")
@click.option("--workers", type=int, help="The local cluster's size.  [default: by cores]")
@click.option("--cluster", metavar="ADDRESS", help="Ask this running cluster.")
def main(
    names: tuple[str, ...], hardest: bool, seeds: int, limit: float, workers: int | None, cluster: str | None
) -> None:
    names += HARDEST if hardest else ()
    for record in RECORDS:
        if names and not any(name in record.name for name in names):
            continue
        request, runs = Request.of(record.models, record.steps, record.messages), []
        for seed in range(1 if cluster else seeds):
            with tempfile.TemporaryDirectory() as data:
                local = ["--data", data, "--seed", seed, *(["--workers", workers] if workers else [])]
                runs.append(
                    ask(
                        request,
                        ["--time", limit, *(["--cluster", cluster] if cluster else local)],
                    )
                )
        waits, lines = zip(*sorted(runs), strict=True)
        each = " ".join(f"{wait:.1f}" for wait in waits)
        click.echo(
            f"{request}: median {statistics.median(waits):.1f} s ({each}); "
            f"{max(lines)} lines or fewer, against {len(record.source.splitlines()) - len(record.models)}"
        )


if __name__ == "__main__":
    main()
