"""Fits the per-node search's tactics by evolution strategies, on the TRAINING requests alone.

python -m benchmarks.search.tuning sample --minutes 2 --out runs.jsonl     on any number of machines
python -m benchmarks.search.tuning fit runs.jsonl ... > changes.json       one step from all their runs
python -m benchmarks.search.tuning compare '{}' '{"heat": 0.2}'            the same seeds under each

Changes are JSON objects, by the name of a field of Tactics, Values or Odds. A run's loss is its best cost,
averaged over several moments of its CPU time. Each of the three sets of tactics is fitted by itself, so give
`sample` a pattern that selects its requests.
"""

import json
import math
import os
import random
import re
import statistics
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import chain, product
from typing import TextIO

import click
import numpy as np
from msgspec.structs import asdict

from benchmarks.search.sizes import Request, costs_at
from rbfoundry.search.nodes.tactics import Odds, Tactics, Values, tactics_for
from rbfoundry.search.searcher import Searcher

TRAINING = [
    Request(7, "byzantine:2"),
    Request(8, "byzantine:2"),
    Request(9, "byzantine:2"),
    Request(16, "byzantine:2"),
    Request(7, "byzantine:2", 4),
    Request(9, "byzantine:2", 3),
    Request(16, "byzantine:2", 3),
    Request(9, "byzantine:1,crash:1"),
    Request(7, "byzantine:1,crash:1", 4),
    Request(9, "byzantine:1,crash:2"),
    Request(11, "byzantine:3"),
    Request(9, "byzantine:2 crash:3"),
    Request(9, "byzantine:2 crash:3", 4),
    Request(10, "byzantine:2 crash:3"),
    Request(13, "byzantine:2 crash:3"),
    Request(16, "byzantine:2 crash:3"),
    Request(9, "byzantine:2", 4),
    Request(7, "crash:3,uniform", 3),
    Request(7, "crash:3,uniform", 4),
    Request(9, "crash:3,uniform", 3),
    Request(14, "crash:3,uniform", 3),
    Request(10, "crash:4,uniform"),
]
MOMENTS = (0.5, 1.0, 1.0)  # as shares of a run
VALUE_SPREAD, SCALE_SPREAD = 0.1, 0.5  # values are moved by adding, and all else by a factor
SHARES = ("again", "twins", "fresh_share")  # which must stay under 1
FIXED = ("values", "odds", "seeded", "brief_states")

Changes = dict[str, float]


def fields_of(tactics: Tactics) -> Changes:
    rest = {name: value for name, value in asdict(tactics).items() if name not in FIXED}
    return asdict(tactics.values) | asdict(tactics.odds) | rest


NAMES = list(fields_of(Tactics()))


def shipped(request: Request) -> Changes:
    return fields_of(tactics_for(request.goal.models))


def tactics_with(changes: Changes) -> Tactics:
    rest = dict(changes)
    parts = [
        kind(**{name: rest.pop(name) for name in kind.__struct_fields__ if name in rest})
        for kind in (Values, Odds)
    ]
    return Tactics(*parts, **rest)


def moved(request: Request, changes: Changes, steps: list[float]) -> Changes:
    """Each step is in units of its spread."""
    result = shipped(request) | changes
    for name, step in zip(NAMES, steps, strict=True):
        if name in Values.__struct_fields__:
            result[name] += step * VALUE_SPREAD
        else:
            result[name] = min(
                result[name] * math.exp(step * SCALE_SPREAD), 0.95 if name in SHARES else math.inf
            )
    return result


def loss(seconds: float, changes: Changes, request: Request, seed: int) -> float:
    searcher = Searcher(request.goal, seed, tactics=tactics_with(shipped(request) | changes))
    return statistics.fmean(costs_at(searcher, request, [seconds * share for share in MOMENTS]))


def sample_until(
    deadline: float, seconds: float, changes: Changes, only: list[int], _: int
) -> list[dict[str, object]]:
    runs: list[dict[str, object]] = []
    while time.time() + seconds < deadline:
        steps, index = random.choices((-1, 0, 1), (2, 1, 2), k=len(NAMES)), random.choice(only)
        result = loss(
            seconds, moved(TRAINING[index], changes, [*steps]), TRAINING[index], random.getrandbits(60)
        )
        runs.append({"request": index, "steps": steps, "loss": result})
    return runs


@click.group(help=__doc__)
def main() -> None: ...


@main.command()
@click.option("--minutes", default=2.0)
@click.option("--seconds", default=2.0, help="Of CPU time, for each run.")
@click.option("--cores", default=os.cpu_count())
@click.option("--changes", default="{}")
@click.option("--only", default="", help="A pattern that the requests must match.")
@click.option("--out", type=click.File("a"), required=True)
def sample(minutes: float, seconds: float, cores: int, changes: str, only: str, out: TextIO) -> None:
    chosen = [index for index, request in enumerate(TRAINING) if re.search(only, str(request))]
    work = partial(sample_until, time.time() + 60 * minutes, seconds, json.loads(changes), chosen)
    with ProcessPoolExecutor(cores) as pool:
        out.writelines(json.dumps(run) + "\n" for run in chain(*pool.map(work, range(cores))))


@main.command()
@click.argument("files", type=click.File(), nargs=-1)
@click.option("--changes", default="{}", help="Those that the runs were sampled around.")
@click.option("--stride", default=1.5, help="The step, in spreads, of a field whose effect is clear.")
def fit(files: list[TextIO], changes: str, stride: float) -> None:
    by_request = defaultdict(list)
    for run in map(json.loads, chain(*files)):
        by_request[run["request"]].append(run)
    if len({tactics_for(TRAINING[index].goal.models) for index in by_request}) != 1:
        raise click.ClickException("the runs must all be of requests that share one set of tactics")
    steps, ranks = [], []
    for index, runs in sorted(by_request.items()):
        losses = np.array([run["loss"] for run in runs])
        click.echo(
            f"{TRAINING[index]}: mean {losses.mean():.2f}, a tenth under {np.quantile(losses, 0.1):.2f}",
            err=True,
        )
        # Only the better half is told apart, since a cluster's answer is that of its luckiest worker.
        clipped = np.minimum(losses, np.quantile(losses, 0.7))
        ranks += [*(clipped - clipped.mean()) / (clipped.std() + 0.1)]
        steps += [run["steps"] for run in runs]
    slopes = np.linalg.lstsq(np.array(steps), np.array(ranks))[0]
    scores = -slopes * math.sqrt(len(ranks) * 0.8) / np.std(ranks)
    click.echo(" ".join(f"{name} {score:+.1f}" for name, score in zip(NAMES, scores, strict=True)), err=True)
    result = moved(TRAINING[min(by_request)], json.loads(changes), [*stride * np.tanh(scores / 5)])
    click.echo(json.dumps({name: float(f"{value:.3g}") for name, value in result.items()}, separators=",:"))


@main.command()
@click.argument("variants", nargs=-1)
@click.option("--seconds", default=2.0)
@click.option("--seeds", default=6)
@click.option("--cores", default=os.cpu_count())
def compare(variants: list[str], seconds: float, seeds: int, cores: int) -> None:
    with ProcessPoolExecutor(cores) as pool:
        for variant in variants:
            requests, numbers = zip(*product(TRAINING, range(seeds)), strict=True)
            losses = np.array([*pool.map(partial(loss, seconds, json.loads(variant)), requests, numbers)])
            means = losses.reshape(-1, seeds).mean(axis=1)
            click.echo(
                f"{np.exp(np.log(means).mean()):.2f}: {' '.join(f'{m:.1f}' for m in means)} {variant[:80]}"
            )


if __name__ == "__main__":
    main()
