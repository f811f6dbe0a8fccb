"""Requests on networks through a local cluster with an empty ledger, with default options.

    python -m benchmarks.scheduler.networks lone [NAME...]          each example network by itself
    python -m benchmarks.scheduler.networks fleet --groups 400      a fleet, all at once
    python -m benchmarks.scheduler.networks fleet --groups 500 --others --strike

A third of a fleet's groups have one of five common designs, and each of the others has its own.
"""

import itertools
import json
import math
import random
import statistics
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import click
import psutil

from benchmarks.mixes import Bench, Cluster
from rbfoundry import api
from rbfoundry.client import Client
from rbfoundry.core.problem import Problem
from testbed.networks.known import FOLDER, NETWORKS, problem_of
from testbed.networks.realistic import drawn_network

COMMON_DESIGNS, OTHER_ENGINEERS, VISIT_SECONDS = 5, 10, 4.0
OLDEST_SHOWN = 6

Answered = tuple[float, api.Request]
"""With the seconds that it took."""


def _bench(workers: int | None, keep: Path | None) -> Bench:
    return Bench(1, 0, 0.0, workers, unseen=False, again=False, keep=keep, remote=None)


def _question(problem: Problem, **limits: int) -> api.Question:
    return api.Question(faults=problem.faults, network=problem.network_text, **limits)


def _ask(client: Client, question: api.Question) -> Answered:
    began, request = time.perf_counter(), client.search(question)
    return time.perf_counter() - began, request


def _price(request: api.Request) -> float:
    return math.inf if request.unserved else statistics.fmean(plan.price for plan in request.plans)


def _spread(values: Sequence[float]) -> str:
    ordered = sorted(values)
    figures = (f"p{p} {ordered[math.ceil(len(ordered) * p / 100) - 1]:.3g}" for p in (50, 90, 99, 100))
    return f"{', '.join(figures)} of {len(ordered)}" if ordered else "none"


def _largest_worker(cluster: Cluster) -> int:
    """In MiB, with the processes that it has forked."""
    sizes = [0]
    for path in cluster.pids.glob("worker-*.pid"):
        with suppress(psutil.Error):
            worker = psutil.Process(int(path.read_text()))
            own = (child.memory_full_info().uss for child in worker.children(recursive=True))
            sizes.append(worker.memory_info().rss + sum(own))
    return max(sizes) >> 20


def _still_open(client: Client, closed: Sequence[api.Request]) -> Iterator[str]:
    """Requests are served oldest first, so one that has stalled has been passed by many."""
    status, requests = client.status(), list[api.Request]()
    while page := client.requests(open_only=True, before=requests[-1].id if requests else None):
        requests += page
    yield f"{len(requests)} requests are open, with {status.searches} searches and {status.jobs} jobs"
    yield f"workers: {dict(Counter(worker.doing.split()[0] for worker in status.workers))}"
    yield from status.warnings
    for request in (client.request(one.id) for one in requests[::-1][:OLDEST_SHOWN]):
        yield (
            f"passed by {sum(one.submitted > request.submitted for one in closed)}: {request.state}, "
            f"n={request.question.n}, {request.workers} workers, {request.effort.cpu_seconds:.0f} CPU s, "
            f"{len(request.unserved)} origins without a plan. {request.delay or ''}"
        )


def _visits(bench: Bench, first: int) -> Iterator[api.Question | None]:
    """Questions that nobody has asked before. Every fourth is on a network. The sizes run out."""
    draw = random.Random(first)
    shapes, _ = bench.shapes(draw)
    for number in itertools.count(first):
        shape = shapes.pop() if shapes and number % 4 else None
        if shape:
            yield shape.question(shape.loose(draw))
        else:
            yield None if number % 4 else _question(drawn_network(number // 4))


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command()
@click.argument("names", nargs=-1)
@click.option("--workers", type=int, help="[default: one a core]")
@click.option(
    "--keep", type=click.Path(path_type=Path, exists=True), help="Leave the clusters' folders here."
)
def lone(names: tuple[str, ...], workers: int | None, keep: Path | None) -> None:
    click.echo("| Network | Seconds | CPU-seconds | Price | Best known | Run live |")
    for name in names or NETWORKS:
        known = json.loads(path.read_text()) if (path := FOLDER / f"{name}.json").exists() else {}
        limits = {"max_delay": known["delay"]} if known else {}
        with _bench(workers, keep).cluster() as cluster:
            seconds, request = _ask(cluster.clients(1)[0], _question(problem_of(name), **limits))
        runs = {plan.proof.live.outcome if plan.proof.live else "no" for plan in request.plans}
        click.echo(
            f"| `{name}` | {seconds:.1f} | {request.effort.cpu_seconds:.0f} | {_price(request):.0f} "
            f"| {known.get('mean_price', math.nan):.0f} | {', '.join(runs)} |"
        )


@main.command()
@click.option("--groups", default=400)
@click.option("--workers", type=int, help="[default: one a core]")
@click.option(
    "--keep", type=click.Path(path_type=Path, exists=True), help="Leave the clusters' folders here."
)
@click.option("--first", default=5000, help="The number of the first drawn network.")
@click.option("--others", is_flag=True, help="Other engineers ask new questions meanwhile, and repeat them.")
@click.option("--strike", is_flag=True, help="Freeze the leader, the coordinator and a fifth of the workers.")
@click.option("--alone", default=0, help="Then compare this many groups' prices with what each gets alone.")
@click.option("--seconds", "limit", default=math.inf, help="Cancel the groups that are still open by then.")
def fleet(
    groups: int,
    workers: int | None,
    keep: Path | None,
    first: int,
    others: bool,
    strike: bool,
    alone: int,
    limit: float,
) -> None:
    bench, draw = _bench(workers, keep), random.Random(first)
    designs = [number if number % 3 else draw.randrange(COMMON_DESIGNS) for number in range(groups)]
    asked = [_question(drawn_network(first + design)) for design in designs]
    with bench.cluster() as cluster, ThreadPoolExecutor(groups + 64) as pool:
        own, *engineers = cluster.clients(1 + OTHER_ENGINEERS * others)

        def visit(client: Client, question: api.Question) -> tuple[bool, float, float, float]:
            new, again = (_ask(client, question)[0] for _ in range(2))
            return question.is_on_network, new, again, time.monotonic() - began

        until = (began := time.monotonic()) + limit
        calls = [pool.submit(_ask, own, question) for question in asked]
        visits, questions, busy, memory = [], _visits(bench, 40 * first), [], 0
        for second in itertools.takewhile(
            lambda _: time.monotonic() < until and not all(call.done() for call in calls), itertools.count(1)
        ):
            time.sleep(1)
            status, memory = own.status(), max(memory, _largest_worker(cluster))
            if status.workers and status.searches + status.jobs - status.background > len(status.workers):
                busy.append(statistics.fmean(worker.doing != "idle" for worker in status.workers))
            if others and second % VISIT_SECONDS == 0 and (question := next(questions)):
                visits.append(pool.submit(visit, draw.choice(engineers), question))
            if strike and second == 30:
                cluster.strike(own, draw)
        if len(closed := [call.result()[1] for call in calls if call.done()]) < groups:
            click.echo("\n".join(_still_open(own, closed)))
        visited = [one.result() for one in visits]
        while left := own.requests(open_only=True):
            for request in left:
                own.cancel(request.id)
        answers = [call.result() for call in calls]
    done = [(seconds, request) for seconds, request in answers if request.state == "done"]
    click.echo(f"seconds to an answer: {_spread([seconds for seconds, _ in done])}")
    click.echo(f"groups with an unserved origin: {sum(bool(request.unserved) for _, request in done)}")
    click.echo(f"CPU-seconds of search: {_spread([request.effort.cpu_seconds for _, request in done])}")
    click.echo(f"workers with work while some was queued: {statistics.fmean(busy or [math.nan]):.1%}")
    click.echo(f"largest worker: {memory} MiB")
    for kind, on_network in (("sizes", False), ("networks", True)) if others else ():
        new, again = ([one[index] for one in visited if one[0] == on_network] for index in (1, 2))
        click.echo(f"other engineers' seconds, {kind}: first {_spread(new)}; repeated {_spread(again)}")
    for _, _, again, ended in sorted(visited, key=lambda one: -one[2])[:3]:
        click.echo(f"a repeat took {again:.3f} s, {ended:.0f} s into the run")
    ratios = []
    for number in draw.sample(range(groups), alone):
        with bench.cluster() as cluster:
            ratios.append(_price(answers[number][1]) / _price(_ask(cluster.clients(1)[0], asked[number])[1]))
    if alone:
        click.echo(f"price in the fleet over price alone: {_spread(ratios)}")


if __name__ == "__main__":
    main()
