"""Trains a real cluster, and compares its CPU time with an untrained cluster's on held-out requests.

No cluster keeps a library. A request's budget is what an untrained cluster reached in a trial of its own.
Each side is then timed until its first proven answer within that budget. Every timing has a new, empty ledger
and no learner, so nothing but the trained tables carries over. One search in eight on the trained side runs
untrained, as it does in service. A request that misses its budget counts for the time that it was given.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path
from statistics import fmean
from tempfile import TemporaryDirectory
from typing import NamedTuple

import click
import psutil
from msgspec.structs import replace

from benchmarks import network_requests, threshold_requests
from benchmarks.ratios import by_family
from rbfoundry import api
from rbfoundry.client import Client
from rbfoundry.explain.learning import advantage_in_words
from rbfoundry.search.policy.families import network_family, threshold_family

TRAINING_SECONDS = (1, 2, 1, 3)
WORKERS_A_REQUEST = 2
"""In training, so that the guard has contests to judge."""
PATIENCE = 4
"""A timed search may take so many times as long as the trial that set its budget."""


class Case(NamedTuple):
    kind: str
    family: str
    question: api.Question


def on_network(kind: str, number: int) -> Case:
    problem, limits = network_requests.drawn_request(kind, number)
    question = api.Question(
        problem.n, problem.faults, network=problem.network_text, origins=problem.ranks[:1]
    )
    limited = replace(question, max_delay=limits.max_delay, max_sends=limits.max_sends)
    return Case(f"network, {kind}", network_family(problem.adversary), limited)


def of_size(kind: str, number: int) -> Case:
    goal = threshold_requests.drawn_request(kind, number)
    question = api.Question(goal.n, tuple(one.fault for one in goal.models), api.MAX_BUDGET, goal.max_steps)
    return Case(f"threshold, {kind}", threshold_family(goal.models), question)


Draw = Callable[[str, int], Case]
SEARCHES: dict[str, tuple[Draw, tuple[str, ...]]] = {
    "networks": (on_network, ("new networks", "new sizes", "new faults")),
    "thresholds": (of_size, ("new sizes", "new faults")),
}


@contextlib.contextmanager
def cluster(workers: int, policy: object) -> Iterator[tuple[Client, Path]]:
    with TemporaryDirectory() as home:
        data, environment = Path(home, "data"), os.environ | {"XDG_CONFIG_HOME": home}

        def run(*words: str) -> bytes:
            line = [sys.executable, "-m", "rbfoundry", *words, f"--data={data}"]
            return subprocess.check_output(line, env=environment)

        options = f"--workers={workers}", f"--policy={policy}", "--no-library", "--no-restart"
        up = json.loads(run("up", "--json", "--port=0", *options))
        try:
            with Client(up["addresses"], up["token"]) as client:
                yield client, data
        finally:
            run("down")


def process_of(data: Path, name: str) -> psutil.Process:
    return psutil.Process(int((data / "run" / f"{name}.pid").read_text()))


def train(draws: list[Draw], workers: int, minutes: float, start: str, out: Path) -> None:
    numbers, stop, searched = count(), threading.Event(), []
    with cluster(workers, start) as (client, data), ThreadPoolExecutor(workers) as pool:

        def ask() -> None:
            while not stop.is_set():
                number, turn = divmod(next(numbers), len(draws))
                seconds = TRAINING_SECONDS[number % len(TRAINING_SECONDS)]
                question = replace(draws[turn]("training", number).question, seconds=seconds)
                searched.append(client.search(question).effort.cpu_seconds)

        began, askers = time.monotonic(), [pool.submit(ask) for _ in range(-(-workers // WORKERS_A_REQUEST))]
        try:
            while (left := began + 60 * minutes - time.monotonic()) > 0:
                time.sleep(min(left, 60))
                learning, seconds = client.status().learner.learning, time.monotonic() - began
                share = sum(process_of(data, "learner").cpu_times()[:2]) / seconds
                click.echo(
                    f"{seconds:5.0f} s: {sum(searched):.0f} CPU-seconds of search; "
                    f"{learning.rounds} rounds from {learning.notes} notes "
                    f"({learning.stale} stale, {learning.unused} unused); "
                    f"the learner took {share:.1%} of a core"
                )
            shutil.copy(data / "learner" / "policy", out)
        finally:
            stop.set()
        for asker in askers:
            asker.result()
    click.echo(f"{next(numbers)} requests; rounds: { {head.name: head.rounds for head in learning.heads} }")
    for point in learning.curve:
        click.echo(f"advantage by round {point.rounds}: {advantage_in_words(point.advantage)}")
    click.echo(f"switched off: {[family.name for family in learning.families if not family.on]}")


def ask_each(cases: list[Case], workers: int, policy: object) -> dict[Case, api.Request]:
    """Each has one worker. Those that are left over search for a stand-in, so that none joins in."""
    answers = {}
    for batch in apart(cases):
        with cluster(size := min(workers, len(batch)), policy) as (client, data):
            process_of(data, "learner").send_signal(signal.SIGKILL)
            stand_ins = [replace(on_network("tuning", at).question, seconds=3600) for at in range(size - 1)]
            with ThreadPoolExecutor(size) as pool:
                asked = pool.map(client.search, [case.question for case in batch])
                list(pool.map(client.submit, stand_ins))
                answers.update(zip(batch, asked, strict=True))
    return answers


def apart(cases: list[Case]) -> list[list[Case]]:
    """Requests that could be answered by resizing each other's finds need different ledgers."""
    batches, seen = defaultdict(list), Counter()
    for case in cases:
        seen[kin := (case.question.network, case.question.faults)] += 1
        batches[seen[kin]].append(case)
    return list(batches.values())


def with_budgets(cases: list[Case], workers: int, seconds: float) -> list[Case]:
    """Leaves out those for which the trial found nothing, or met the lower bound at once."""
    trials = [case._replace(question=replace(case.question, seconds=seconds)) for case in cases]
    timed = []
    for case, request in ask_each(trials, workers, "none").items():
        costs = [plan.price for plan in request.plans] + [found.messages for found in request.front]
        if costs and request.effort.seconds > seconds / 4:
            question = replace(case.question, budget=min(costs), first=True, seconds=PATIENCE * seconds)
            timed.append(case._replace(question=question))
    return timed


@click.command(help=__doc__)
@click.argument("searches", nargs=-1, type=click.Choice(list(SEARCHES)))
@click.option("--minutes", default=30.0, help="Of training. With 0, the policy is timed as it starts.")
@click.option("--start", default="tuned", help="The --policy that training starts from.")
@click.option(
    "--out", type=click.Path(path_type=Path), default="trained.policy", help="For the trained policy."
)
@click.option("--workers", default=os.cpu_count())
@click.option("--requests", default=30, help="Of each held-out kind.")
@click.option("--repeats", default=3, help="Timings of each request on each side.")
@click.option("--seconds", default=4.0, help="Of the trial that sets a budget.")
def main(searches, minutes, start, out, workers, requests, repeats, seconds) -> None:
    chosen = [SEARCHES[name] for name in searches or SEARCHES]
    if minutes:
        train([draw for draw, _ in chosen], workers, minutes, start, out)
    sides = "none", out if minutes else start
    spent, missed = defaultdict(lambda: ([], [])), [0, 0]
    for draw, kinds in chosen:
        drawn = list(dict.fromkeys(draw(kind, number) for kind in kinds for number in range(requests)))
        cases = with_budgets(drawn, workers, seconds)
        click.echo(f"timing {len(cases)} of {len(drawn)} held-out requests")
        for side in [0, 1] * repeats:
            for case, request in ask_each(cases, workers, sides[side]).items():
                spent[case][side].append(request.effort.cpu_seconds)
                missed[side] += request.answer.outcome != "found"
    click.echo(
        f"of {repeats * len(spent)} timings a side, {missed[0]} untrained and {missed[1]} trained missed"
    )
    means = {case: tuple(map(fmean, both)) for case, both in spent.items()}
    click.echo(by_family((case.kind, *pair) for case, pair in means.items()) + "\n")
    click.echo(by_family((case.family, *pair) for case, pair in means.items()))


if __name__ == "__main__":
    main()
