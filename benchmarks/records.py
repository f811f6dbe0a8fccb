"""Wall seconds of `rbfoundry search --first` on an empty folder, for each record budget.

python -m benchmarks.records [--limit 600]

Start-up and shutdown are included, and every answer is proved again.
"""

import math

import click

from benchmarks.search import RECORDS, label
from benchmarks.waits import Bench, check_answers
from rbfoundry import api


@click.command(help=__doc__)
@click.option("--limit", default=600.0, help="Seconds after which a record counts as missed.")
@click.option("--workers", type=int, help="The local cluster's size.  [default: one a core]")
def main(limit: float, workers: int | None) -> None:
    bench, missed = Bench(0, 0, workers, limit), 0
    for record in RECORDS:
        question = api.Question(record.n, (record.models[0].fault,), record.budget)
        wait, found = bench.timed_command(
            question, "--max-steps", record.max_steps, "--first", "--time", limit
        )
        if not all(record.admits(one.messages, one.steps) for one in found):
            raise click.ClickException(f"an answer to {label(record)} is out of bounds")
        missed += wait == math.inf
        click.echo(f"{label(record)}: {wait:.1f} s, {' '.join(f'{f.messages}@{f.steps}' for f in found)}")
    click.echo(f"{missed} of {len(RECORDS)} missed; {check_answers(bench.answers)} answers proved again")


if __name__ == "__main__":
    main()
