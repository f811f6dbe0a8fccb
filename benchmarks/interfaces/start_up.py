"""Where the wait goes when `rbfoundry search --first` starts its own cluster, read from the roles' logs.

It also times the same command when a running cluster's ledger holds the answer. It runs the current
folder's `scripts/rbfoundry`, so it can time any commit. `waits.py` proves each answer again.
"""

import json
import math
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from datetime import datetime
from pathlib import Path

import click

# The first log line of a role whose event holds these words.
MILESTONES = {
    "supervisor started": ("supervisor", "started"),
    "replica started": ("replica", "started"),
    "coordinator started": ("coordinator", "started"),
    "worker started": ("worker", "started"),
    "ledger has a leader": ("replica", "is leader"),
    "request saved": ("coordinator", "saved a request"),
    "first lease": ("worker", "took a lease"),
    "first proof": ("worker", "a job is done"),
    "stopping": ("supervisor", "stopping"),
    "stopped": ("supervisor", "stopped"),
}


def run(*words: object) -> tuple[float, str]:
    started = time.time()
    line = ["scripts/rbfoundry", *map(str, words)]
    output = subprocess.run(line, capture_output=True, text=True, check=True).stdout
    return time.time() - started, output


def search(n: int, *options: object) -> float:
    request = "--n", n, "--fault", "byzantine:2", "--budget", 6 * (n + 4)
    return run("search", *request, "--first", "--json", *options)[0]


def time_line(n: int) -> dict[str, float]:
    with tempfile.TemporaryDirectory() as data:
        started = time.time()
        reached = {"exit": search(n, "--data", data)}
        for name, (role, words) in MILESTONES.items():
            logs = Path(data, "logs").glob(f"{role}*.log")
            lines = [json.loads(line) for log in logs for line in log.read_text().splitlines()]
            if stamps := [line["time"] for line in lines if words in line["event"]]:
                reached[name] = datetime.fromisoformat(min(stamps)).timestamp() - started
    return reached


def report(name: str, seconds: list[float]) -> None:
    ordered = sorted(1000 * taken for taken in seconds)
    median, p99 = statistics.median(ordered), ordered[math.ceil(0.99 * len(ordered)) - 1]
    click.echo(f"{name:24} median {median:4.0f}  p99 {p99:4.0f}  worst {ordered[-1]:4.0f} ms")


@click.command(help=__doc__)
@click.option("--samples", default=20, show_default=True)
@click.option("--hits", default=100, show_default=True)
def main(samples: int, hits: int) -> None:
    reached = defaultdict(list)
    for sample in range(samples):
        for name, seconds in time_line(7 + sample % 10).items():
            reached[name].append(seconds)
    for name in sorted(reached, key=lambda name: statistics.median(reached[name])):
        report(name, reached[name])

    with tempfile.TemporaryDirectory() as data:
        try:
            address = json.loads(run("up", "--data", data, "--port", 0, "--json")[1])["address"]
            search(9, "--cluster", address)
            for option, value in (("--cluster", address), ("--data", data)):
                report(f"ledger hit by {option}", [search(9, option, value) for _ in range(hits)])
        finally:
            run("down", "--data", data)


if __name__ == "__main__":
    main()
