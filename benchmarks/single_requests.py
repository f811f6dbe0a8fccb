"""Asks for drawn topologies one at a time, with default options, and shows where each one's time went.

python -m benchmarks.single_requests NUMBER...

Every request starts its own cluster on an empty ledger, and its time includes that. Every plan is proved
again. The columns add up to the wait. `search`, `prove` and `save` follow the chain of jobs that ended last,
and `idle` is the part of that time in which no job of the chain ran. `busy` is the workers' mean load.
A live run counts as `exit` if the cluster stops before its end is logged.
"""

import json
import sys
from collections import Counter
from datetime import datetime
from pathlib import Path

import click

from benchmarks.network_targets import ask
from rbfoundry.language.plan_bounds import lowest_price
from testbed.networks.topologies import drawn_request

COLUMNS = "start", "search", "prove", "save", "idle", "live", "exit"
_STAGES = {"price": "search", "wait": "save"}


def where_time_went(logs: Path) -> Counter[str]:
    """In seconds, from the cluster's start to its last job's end."""
    events = [json.loads(line) for file in logs.glob("*") for line in file.read_text().splitlines()]
    for event in events:
        event["at"] = datetime.fromisoformat(event["time"]).timestamp()
    stages = {event["job"]: event["stages"] for event in events if "stages" in event}
    jobs = [event for event in events if event["event"] == "a job is done"]
    began = min(event["at"] for event in events)
    asked = min((event["at"] for event in events if event["event"] == "saved a request"), default=began)
    now = ended = max((job["at"] for job in jobs), default=asked)
    spent = Counter({"start": asked - began})
    while job := max((job for job in jobs if job["at"] <= now), key=lambda job: job["at"], default=None):
        whole = {"live" if job["job"].startswith("live/") else "prove": job["seconds"]}
        for stage, seconds in stages.get(job["job"], whole).items():
            spent[_STAGES.get(stage, stage)] += seconds
        spent["idle"] += now - job["at"]
        now = job["at"] - max(job["seconds"], 0.001)
    spent["idle"] += now - asked
    workers = len({event["process"] for event in events if event["event"] == "took a lease"})
    spent["busy"] = sum(job["seconds"] for job in jobs) / max(workers * (ended - asked), 0.001)
    return spent


@click.command(help=__doc__)
@click.argument("numbers", nargs=-1, type=int)
@click.option("--python", default=sys.executable, help="The interpreter of another release.")
def main(numbers: tuple[int, ...], python: str) -> None:
    click.echo(f"number price wait {' '.join(COLUMNS)} busy")
    for number in numbers:
        _, problem, limits = drawn_request(number)
        if all(lowest_price(origin, limits.max_delay) is not None for origin in problem.origins()):
            spent = Counter[str]()
            price, wait = ask(
                problem, limits.max_delay, (), python, lambda logs, to=spent: to.update(where_time_went(logs))
            )
            spent["exit"] = wait - sum(spent[column] for column in COLUMNS)
            parts = " ".join(f"{spent[column]:.1f}" for column in COLUMNS)
            click.echo(f"{number} {price:.0f} {wait:.1f} {parts} {spent['busy']:.0%}")


if __name__ == "__main__":
    main()
