"""CPU seconds of `rbfoundry check` on each record: starting Python, the checker and the re-check.

    python benchmarks/check/commands.py

It uses only the command line, so any release's Python can run this file. Every verdict and cost is checked.
"""

import json
import os
import re
import statistics
import subprocess
import sys
from multiprocessing import Pool
from pathlib import Path

import click

RECORDS = Path(__file__).parents[2] / "testbed/data/records"


def measure(file: Path, fault: str) -> tuple[float, str]:
    n, messages, steps = map(int, re.findall(r"-n(\d+)-(\d+)-at-(\d+)$", file.stem)[0])
    line = [sys.executable, "-m", "rbfoundry", "check", file, f"--n={n}", f"--fault={fault}", "--json"]
    started = sum(os.times()[2:4])
    verdict = json.loads(subprocess.run(line, stdout=subprocess.PIPE, check=True).stdout)
    if verdict["messages"] > messages or verdict["steps"] > steps:
        raise RuntimeError(f"{file.name} costs more under {fault} than its name says")
    return sum(os.times()[2:4]) - started, f"{file.stem} under {fault}"


@click.command(help=__doc__)
@click.option("--jobs", default=4, help="Checks at once.")
def main(jobs: int) -> None:
    files = sorted(RECORDS.rglob("*.rbp"))
    cases = [(file, fault) for file in files for fault in re.findall(r"--fault (\S+)", file.read_text())]
    with Pool(jobs) as pool:
        results = sorted(pool.starmap(measure, cases, 1))
    for seconds, name in results[-3:]:
        click.echo(f"{name}: {seconds:.2f}")
    times = [seconds for seconds, _ in results]
    click.echo(
        f"{len(times)} verified: fastest {times[0]:.2f}, median {statistics.median(times):.2f}, "
        f"in all {sum(times):.1f}"
    )


if __name__ == "__main__":
    main()
