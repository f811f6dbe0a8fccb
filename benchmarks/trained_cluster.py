"""Trains a real cluster, and compares its CPU time with an untrained cluster's on held-out requests."""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import count
from pathlib import Path
from statistics import fmean
from tempfile import TemporaryDirectory
from typing import NamedTuple

import click
import msgspec
import psutil
from msgspec.structs import replace

from benchmarks.search import network_requests, threshold_requests
from benchmarks.search.ratios import by_family
from rbfoundry import api
from rbfoundry.client import Client
from rbfoundry.explain.learning import advantage_in_words, speed_up_in_words
from rbfoundry.search.plans.solving import solve
from rbfoundry.search.policy.families import threshold_family
from rbfoundry.worker.turns import SLICE_SECONDS

TRAINING_SECONDS = (1, 2, 1, 3)
WORKERS_A_REQUEST = 2
"""In training, so that the guard has contests to judge."""
PATIENCE = 4
"""A timed search may take so many times as long as the trial that set its budget."""
LOT = 6
"""The requests that one cluster is timed on, one after another."""
SHAPED_FAULTS = "byzantine:1,crash:1", "byzantine:1,outage:1@site", "byzantine:2"
SLACK = 1.03


class Case(NamedTuple):
    kind: str
    family: str
    question: api.Question


class Timing(NamedTuple):
    """In CPU seconds. The `whole` is the worker's, with its proofs."""

    search: float
    whole: float
    missed: bool


Timings = dict[Case, dict[str, list[Timing]]]
"""By request and policy."""


def of_size(kind: str, number: int) -> Case:
    goal = threshold_requests.drawn_request(kind, number)
    question = api.Question(goal.n, tuple(one.fault for one in goal.models), api.MAX_BUDGET, goal.max_steps)
    return Case(f"threshold, {kind}", threshold_family(goal.models), question)


@contextlib.contextmanager
def cluster(
    workers: int, policy: str, folder: Path | None = None, library: str = "--no-library"
) -> Iterator[tuple[Client, Path]]:
    with TemporaryDirectory() as home:
        data, environment = folder or Path(home, "data"), os.environ | {"XDG_CONFIG_HOME": home}

        def run(*words: str) -> bytes:
            line = [sys.executable, "-m", "rbfoundry", *words, f"--data={data}"]
            return subprocess.check_output(line, env=environment)

        options = f"--workers={workers}", f"--policy={policy}", library, "--no-restart"
        up = json.loads(run("up", "--json", "--port=0", *options))
        try:
            with Client(up["addresses"], up["token"]) as client:
                yield client, data
        finally:
            run("down")


def process_of(data: Path, name: str) -> psutil.Process:
    return psutil.Process(int((data / "run" / f"{name}.pid").read_text()))


def train(workers: int, minutes: float, out: Path, start: str) -> str:
    """Returns the trained policy's file."""
    numbers, stop, searched = count(), threading.Event(), []
    folder = out / Path(start).name
    with cluster(workers, start, folder) as (client, data), ThreadPoolExecutor(workers) as pool:

        def ask() -> None:
            while not stop.is_set():
                number = next(numbers)
                seconds = TRAINING_SECONDS[number % len(TRAINING_SECONDS)]
                question = replace(of_size("training", number).question, seconds=seconds)
                searched.append(client.search(question).effort.cpu_seconds)

        began, askers = time.monotonic(), [pool.submit(ask) for _ in range(-(-workers // WORKERS_A_REQUEST))]
        try:
            while (left := began + 60 * minutes - time.monotonic()) > 0:
                time.sleep(min(left, 60))
                learning, seconds = client.status().learner.learning, time.monotonic() - began
                share = sum(process_of(data, "learner").cpu_times()[:2]) / seconds
                click.echo(
                    f"{start}, {seconds:4.0f} s: {sum(searched):.0f} CPU-seconds of search; "
                    f"{learning.rounds} rounds from {learning.notes} notes "
                    f"({learning.stale} stale, {learning.unused} unused); "
                    f"the learner took {share:.1%} of a core"
                )
            shutil.copy(data / "learner" / "policy", policy := f"{folder}.policy")
        finally:
            stop.set()
        for asker in askers:
            asker.result()
    lines = [f"{start}: {next(numbers)} requests; { {head.name: head.rounds for head in learning.heads} }"]
    lines += [f"by round {one.rounds}: {advantage_in_words(one.advantage)}" for one in learning.curve]
    lines += [
        f"{one.name}: {one.switches} switches, {one.advantage.wins} wins, {advantage_in_words(one.advantage)}"
        for one in learning.families
    ]
    click.echo("\n".join(lines))
    return policy


@contextlib.contextmanager
def lone_worker(policy: str) -> Iterator[tuple[Client, psutil.Process]]:
    with cluster(1, policy) as (client, data):
        process_of(data, "learner").kill()
        yield client, process_of(data, "worker-1")


def in_lots(cases: list[Case]) -> list[list[Case]]:
    """Requests that could be answered by resizing each other's finds need different ledgers."""
    apart, seen = defaultdict(list), Counter()
    for case in cases:
        seen[kin := (case.question.network, case.question.faults)] += 1
        apart[case.question.is_on_network, seen[kin]].append(case)
    return [some[at : at + LOT] for some in apart.values() for at in range(0, len(some), LOT)]


def with_budget(client: Client, case: Case, seconds: float) -> Case | None:
    """None if the trial found nothing, or met the lower bound at once."""
    trial = client.search(replace(case.question, seconds=seconds))
    costs = [plan.price for plan in trial.plans] + [found.messages for found in trial.front]
    if not costs or trial.effort.seconds <= seconds / 4:
        return None
    return case._replace(question=replace(case.question, budget=min(costs), first=True, seconds=3600))


def timed(client: Client, worker: psutil.Process, case: Case, limit: float) -> Timing:
    began = sum(worker.cpu_times()[:4])
    for request in client.follow(client.submit(case.question).id, every=0.25):
        if not request.answer and request.effort.cpu_seconds >= limit:
            client.cancel(request.id)
            break
    search, whole = request.effort.cpu_seconds, sum(worker.cpu_times()[:4]) - began
    if search < limit and request.answer.outcome == "found":
        return Timing(search, whole, missed=False)
    return Timing(limit, limit + max(whole - search, 0), missed=True)


def compare(policies: list[str], repeats: int, seconds: float, lot: list[Case]) -> Timings:
    with lone_worker("none") as (client, _):
        cases = [with_budget(client, case, seconds) for case in lot]
    timings = {case: defaultdict(list) for case in cases if case}
    for repeat in range(repeats):
        for policy in policies[:: (-1) ** repeat]:
            with lone_worker(policy) as (client, worker):
                for case, sides in timings.items():
                    sides[policy].append(timed(client, worker, case, PATIENCE * seconds))
    return timings


def report(timings: Timings, policy: str) -> None:
    def means(part: str) -> dict[Case, tuple[float, ...]]:
        return {
            case: tuple(fmean(getattr(one, part) for one in sides[side]) for side in ("none", policy))
            for case, sides in timings.items()
        }

    untrained, trained = map(fmean, zip(*means("missed").values(), strict=True))
    click.echo(
        f"\n{policy}: {trained:.1%} of its searches were cut off, and {untrained:.1%} of the untrained"
    )
    for title, part, group in (
        ("The search's CPU time", "search", lambda case: case.kind),
        ("By family", "search", lambda case: case.family),
        ("All the worker's CPU time", "whole", lambda case: case.kind),
    ):
        click.echo(f"\n{title}\n" + by_family((group(case), *pair) for case, pair in means(part).items()))


def on_network(kind: str, number: int) -> tuple[api.Question, network_requests.Request]:
    """One origin of a network that no other request has. The fault models take turns."""
    turn, at = divmod(number, len(SHAPED_FAULTS))
    models = network_requests.FAULTS
    problem, limits = request = network_requests.drawn_request(
        kind, turn * len(models) + models.index(SHAPED_FAULTS[at])
    )
    question = api.Question(faults=problem.faults, network=problem.network_text, live=False)
    origins = problem.ranks[:1]
    return replace(question, origins=origins, max_delay=limits.max_delay, max_sends=limits.max_sends), request


def priced(number: int, seconds: float) -> api.Question | None:
    """A held-out request, whose budget is a little above what a search with the shipped library reaches."""
    question, (problem, limits) = on_network("new networks", number)
    finds = [found for harvest in solve(problem, limits, number) for found in harvest.found]
    budget = round(SLACK * finds[-1].charges.price) if finds else 0
    return replace(question, budget=budget, first=True, seconds=seconds) if budget else None


def cpu_seconds(client: Client, question: api.Question) -> float:
    """An answer that needed no search counts as one slice of it."""
    request = client.search(question)
    spent = request.effort.cpu_seconds if request.answer.outcome == "found" else question.seconds
    return min(max(spent, SLICE_SECONDS), question.seconds)


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command()
@click.option("--stages", default="0,50,200,600", help="The requests served by the time of each comparison.")
@click.option("--requests", default=30, help="In each comparison.")
@click.option("--workers", default=2, help="Of each cluster.")
@click.option("--seconds", default=4.0, help="Of CPU time, for which a search that takes longer counts.")
def networks(stages, requests, workers, seconds) -> None:
    """Two clusters start with no shapes, and only one learns. No network is asked for twice.

    The one that learns serves requests with default options. At each stage, both are timed on the same new
    networks until their first plan within a budget. It learns from those requests too.
    """
    numbers, served = count(), 0
    with (
        cluster(workers, "tuned", library="--library") as (learning, _),
        cluster(workers, "tuned") as (control, _),
        ThreadPoolExecutor(2 * workers) as pool,
    ):
        for stage in map(int, stages.split(",")):
            questions = (on_network("training", number)[0] for number in range(served, stage))
            spent, served = [one.effort.cpu_seconds for one in pool.map(learning.search, questions)], stage
            rows = [
                (" ".join(one.faults), *pool.map(partial(cpu_seconds, question=one), (control, learning)))
                for one in filter(None, (priced(next(numbers), seconds) for _ in range(requests)))
            ]
            cut_off = [sum(row[side] >= seconds for row in rows) for side in (1, 2)]
            click.echo(
                f"\nAfter {stage} requests; the latest took {fmean(spent or [0]):.2f} CPU-seconds each"
            )
            click.echo(f"{by_family(rows)}\nCut off: {cut_off[0]} without learning, and {cut_off[1]} with it")
            click.echo(learning.status().learner.learning.shapes)


@main.command()
@click.option("--requests", default=300)
@click.option("--workers", default=2)
@click.option("--library/--no-library", default=True, help="Without one, the curve should stay at 1.")
def curve(requests, workers, library) -> None:
    """A cluster starts with no shapes and serves new networks. Prints its own curve, as `status` has it."""
    with (
        cluster(workers, "tuned", library="--library" if library else "--no-library") as (client, _),
        ThreadPoolExecutor(workers) as pool,
    ):
        list(pool.map(client.search, (on_network("training", number)[0] for number in range(requests))))
        for point in client.status().learner.learning.shapes.curve:
            click.echo(f"by plan {point.plans}, in {point.races} races: {speed_up_in_words(point)}")


@main.command()
@click.option("--minutes", default=30.0, help="Of training. With 0, a policy is timed as it starts.")
@click.option(
    "--start",
    "starts",
    multiple=True,
    default=["shipped"],
    help="The --policy that training starts from. Several train side by side, and share the workers.",
)
@click.option(
    "--out",
    type=click.Path(path_type=Path),
    default="trained",
    help="A folder for each trained cluster's data, and for every timing.",
)
@click.option("--workers", default=os.cpu_count())
@click.option("--requests", default=30, help="Of each held-out kind.")
@click.option("--first", default=1000, help="The number of the first. Lower ones were seen during design.")
@click.option("--repeats", default=3, help="Timings of each request on each side.")
@click.option("--seconds", default=4.0, help="Of the trial that sets a budget.")
def thresholds(minutes, starts, out, workers, requests, first, repeats, seconds) -> None:
    """The policy's tables. No cluster keeps a library.

    A request's budget is what an untrained cluster reached in a trial of its own. Each side is then timed
    until its first proven answer within that budget. The timings are on new clusters of one worker with no
    learner, so nothing but the trained policy carries over. The sides take turns on a few requests at a time,
    so that a busy machine slows both alike. A search is cut off at the same CPU time on each side and then
    counts for that time, which brings a ratio nearer to 1.
    """
    numbers = range(first, first + requests)
    cases = list(dict.fromkeys(of_size(kind, at) for at in numbers for kind in ("new sizes", "new faults")))
    out.mkdir(exist_ok=not minutes)
    with ThreadPoolExecutor(workers) as pool:
        training = partial(train, workers // len(starts), minutes, out)
        policies, timings = list(pool.map(training, starts) if minutes else starts), {}
        for some in pool.map(partial(compare, ["none", *policies], repeats, seconds), in_lots(cases)):
            timings |= some
            (out / "timings.json").write_bytes(msgspec.json.encode(list(timings.items())))
    click.echo(f"timed {len(timings)} of {len(cases)} held-out requests")
    for policy in policies:
        report(timings, policy)


if __name__ == "__main__":
    main()
