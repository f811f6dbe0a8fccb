"""What the ledger's lessons give on held-out requests, in CPU seconds for each answer.

python -m benchmarks.search.learning train FOLDER          teams search tuning.py's requests, like a cluster
python -m benchmarks.search.learning run FOLDER OUT        searches with each arm, on any number of machines
python -m benchmarks.search.learning report OUT...

No constant was fitted on REQUESTS. Half of them have a fault model that training never met.
"""

import json
import math
import random
import statistics
import time
from collections import defaultdict
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from pathlib import Path
from typing import TextIO

import click

from benchmarks.search.sizes import Request, confirm, cores_option, finds_in, per_answer, save, team
from benchmarks.search.tuning import TRAINING
from rbfoundry.catalog.commands import Page
from rbfoundry.check import check
from rbfoundry.coordinator.sizes.advice import MOST_SEEDS
from rbfoundry.language.parse import parse
from rbfoundry.learner.student import Student
from rbfoundry.search.learning.library import Library, family_of
from rbfoundry.search.searcher import Searcher
from rbfoundry.worker.proving import record_of
from testbed.records import Record, read_records

# Each budget is the least that a quarter of untrained searches reach in 4 s.
REQUESTS = [
    Request(12, "byzantine:2", None, 60),
    Request(11, "byzantine:2", 3, 55),
    Request(10, "byzantine:1,crash:1", 3, 48),
    Request(11, "byzantine:1,crash:2", 4, 75),
    Request(13, "byzantine:3", None, 125),
    Request(10, "byzantine:2 crash:3", 3, 104),
    Request(15, "byzantine:2 crash:3", None, 105),
    Request(11, "crash:4,uniform", 3, 76),
    Request(10, "byzantine:2,crash:1", None, 88),
    Request(9, "byzantine:2 crash:3,uniform", None, 84),
    Request(9, "byzantine:1 crash:3,uniform", None, 54),
    Request(9, "byzantine:1,crash:2,uniform", None, 71),
    Request(8, "byzantine:1 crash:2", 3, 31),
    Request(10, "byzantine:1 crash:4", None, 75),
    Request(11, "crash:5,uniform", None, 99),
    Request(9, "byzantine:1,crash:1 crash:3", None, 58),
]
ARMS = {
    "off": "nothing",
    "on": "the learner's weights",
    "others": "the weights without the protocols for the request's own faults",
    "seeds": "no weights, but the protocols for its own faults as the coordinator's plain seeds",
    "both": "the weights and those seeds, as in a cluster",
}


@cache
def ledger(folder: Path) -> list[Record]:
    return read_records(folder)


@cache
def library(folder: Path) -> Library:
    texts = ((record.source, model) for record in ledger(folder) for model in record.models)
    verdicts = [record_of(source, check(parse(source, model), model), b"") for source, model in texts]
    (student := Student()).read(Page(list(enumerate(verdicts)), 0, len(verdicts), len(verdicts), ""))
    return Library.from_bytes(student.snapshot()[1].policy.weights)


def attempt(folder: Path, request: Request, arm: str, cap: float) -> tuple[float, bool]:
    family = family_of(request.goal.models)
    examples = [one for one in library(folder).examples if arm != "others" or one.family != family]
    weights = Library(examples).to_bytes() if arm not in ("off", "seeds") else None
    seeds = [one for one in ledger(folder) if arm in ("seeds", "both") and family_of(one.models) == family]
    seeds.sort(key=lambda one: (one.models[0].n > request.n, abs(one.models[0].n - request.n)))
    started = time.process_time()
    searcher = Searcher(request.goal, random.SystemRandom().getrandbits(60), weights)
    for seed in seeds[:MOST_SEEDS]:
        searcher.add_seed(seed.source, seed.models[0].n)
    finds = finds_in(searcher, cap, request)
    seconds = time.process_time() - started
    answers = [one for one in finds if request.best([one]) <= request.budget]
    if answers:
        confirm(request, answers[-1])
    return seconds, bool(answers)


def attempts_until(folder: Path, cap: float, deadline: float) -> list[dict[str, object]]:
    rows, draw = [], random.SystemRandom()
    while time.time() < deadline:
        request, arm = draw.choice(REQUESTS), draw.choice(list(ARMS))
        if arm in ("off", "on") or is_met(request):
            seconds, met = attempt(folder, request, arm, cap)
            rows.append({"request": str(request), "arm": arm, "seconds": seconds, "met": met})
    return rows


def is_met(request: Request) -> bool:
    """Whether training met its faults. If not, "seeds" is the same as "off", and the rest as "on"."""
    return any(one.faults == request.faults for one in TRAINING)


@click.group(help=__doc__)
def main() -> None: ...


@main.command()
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--seconds", default=8.0, help="For each request.")
@click.option("--part", default=(0, 1), type=(int, int), help="Take every Nth request from the Kth: K N.")
@click.option("--cores", default=8)
def train(folder: Path, seconds: float, part: tuple[int, int], cores: int) -> None:
    for request in TRAINING[part[0] :: part[1]]:
        for found in team(request._replace(budget=1), seconds, cores):
            save(folder, request, found)


@main.command(help="\n\n".join(f"{arm}: {meaning}" for arm, meaning in ARMS.items()))
@click.argument("folder", type=click.Path(exists=True, path_type=Path))
@click.argument("out", type=click.File("a"))
@click.option("--minutes", default=10.0)
@click.option("--cap", default=6.0, help="CPU seconds for each search.")
@cores_option
def run(folder: Path, out: TextIO, minutes: float, cap: float, cores: int) -> None:
    library(folder)
    with ProcessPoolExecutor(cores) as pool:
        for rows in pool.map(partial(attempts_until, folder, cap), [time.time() + 60 * minutes] * cores):
            out.writelines(f"{json.dumps(row)}\n" for row in rows)


@main.command()
@click.argument("files", type=click.File(), nargs=-1)
def report(files: Sequence[TextIO]) -> None:
    attempts, gains = defaultdict(list), defaultdict(list)
    for row in (json.loads(line) for file in files for line in file):
        attempts[row["request"], row["arm"]].append((row["seconds"], row["met"]))
    for request in REQUESTS:
        off, told = per_answer(attempts[str(request), "off"]), []
        for arm in ARMS:
            runs = attempts[str(request), arm] or attempts[str(request), "off" if arm == "seeds" else "on"]
            told.append(f"{arm} {per_answer(runs):.2f} s ({sum(met for _, met in runs)} of {len(runs)})")
            for group in ("all", "faults met in training" if is_met(request) else "new faults"):
                gains[arm, group].append(off / per_answer(runs))
        click.echo(f"{request}: {', '.join(told)}")
    for (arm, group), ratios in sorted(gains.items()):
        if arm != "off":
            mean = math.exp(statistics.mean(map(math.log, ratios)))
            click.echo(
                f"{arm}, {group}: {mean:.2f} times as fast, from {min(ratios):.2f} to {max(ratios):.1f}"
            )


if __name__ == "__main__":
    main()
