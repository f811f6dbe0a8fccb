"""The main job at full size: many engineers each send one batch to a running cluster, all at once.

`write` draws the questions, `ask` sends them and records the timeline, and `check` proves every plan again.
Each design is asked for once, and the other requests follow Zipf's law. Every request has its own names.
"""

import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from random import Random
from statistics import fmean, geometric_mean

import click
import msgspec

from benchmarks.mixes import LARGEST, OPEN, SETTLED, Cluster, Shape
from benchmarks.network_fleet import flaw, group_of
from benchmarks.timeline.table import Asked, Batch
from rbfoundry import api
from rbfoundry.client import Client
from rbfoundry.core.problem import Problem
from testbed.networks.realistic import drawn_network

FOLDER = click.argument("folder", type=click.Path(path_type=Path))

CLUSTER = click.option("--cluster", "addresses", required=True, help="The coordinators' addresses.")
CREDENTIALS = click.option("--credentials", required=True, type=click.Path(path_type=Path, exists=True))


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command()
@FOLDER
@click.option("--requests", "count", default=4000, show_default=True)
@click.option("--designs", default=1100, show_default=True, help="With 0, the questions have no network.")
@click.option("--seed", default=0, show_default=True)
def write(folder: Path, count: int, designs: int, seed: int) -> None:
    questions = on_networks(count, designs, seed) if designs else without_networks(count, Random(seed))
    folder.mkdir(parents=True)
    (folder / "questions.json").write_bytes(msgspec.json.encode(questions))


def on_networks(count: int, designs: int, seed: int) -> list[api.Question]:
    rng, first = Random(seed), 100_000 * (seed + 1)
    with ProcessPoolExecutor() as pool:
        drawn = list(pool.map(drawn_network, range(first, first + designs), chunksize=8))
        popular = rng.choices(drawn, [1 / rank for rank in range(1, designs + 1)], k=count - designs)
        rng.shuffle(asked := drawn + popular)
        names = [
            {node: f"c{number:04}{at:02}" for at, node in enumerate(rng.sample(design.ranks, design.n))}
            for number, design in enumerate(asked)
        ]
        named = partial(group_of, seed=seed, few_liars=False)
        groups = pool.map(named, range(count), asked, names, chunksize=32)
        return [
            api.Question(faults=one.faults, network=one.network, max_delay=one.max_delay) for one in groups
        ]


def without_networks(count: int, rng: Random) -> list[api.Question]:
    shapes = [Shape(kind, n) for kind in SETTLED + OPEN for n in range(kind.smallest, LARGEST + 1)]
    return [shape.question(shape.loose(rng)) for shape in rng.choices(shapes, k=count)]


@main.command()
@FOLDER
@CLUSTER
@CREDENTIALS
@click.option("--engineers", default=50, show_default=True)
def ask(folder: Path, addresses: str, credentials: Path, engineers: int) -> None:
    questions = msgspec.json.decode((folder / "questions.json").read_bytes(), type=list[api.Question])
    clients = Cluster(addresses.split(","), credentials).clients(engineers, "planner")
    answers: list[api.Request | None] = [None] * len(questions)
    saved, received, began = [], [], time.time()

    def plan(number: int, client: Client) -> None:
        batch = client.submit_batch(questions[number::engineers])
        saved.append(time.time() - began)
        for answer in client.answers(batch.id):
            answers[number + answer.index * engineers] = answer.request
            received.append(time.time())

    with ThreadPoolExecutor(engineers) as pool:
        list(pool.map(plan, range(engineers), clients))
    batch = Batch(began, time.time(), [Asked.of(one) for one in answers if one], received)
    (folder / "batch.json").write_bytes(msgspec.json.encode(batch))
    (folder / "answers.json").write_bytes(msgspec.json.encode(answers))
    outcomes = Counter(one.answer.outcome if one else "refused" for one in answers)
    click.echo(f"Saved in {max(saved):.1f} s, and answered in {batch.ended - began:.1f} s: {dict(outcomes)}")


@main.command()
@FOLDER
@CLUSTER
@CREDENTIALS
def reread(folder: Path, addresses: str, credentials: Path) -> None:
    """Reads every answer again, as after a power cut, and fails unless all are unchanged."""

    def facts(request: api.Request) -> object:
        return request.state, request.answer.outcome, request.plans

    answers = msgspec.json.decode((folder / "answers.json").read_bytes(), type=list[api.Request])
    (client,) = Cluster(addresses.split(","), credentials).clients(1, "planner")
    with ThreadPoolExecutor(16) as pool:
        again = pool.map(client.request, (one.id for one in answers))
        changed = [old.id for old, new in zip(answers, again, strict=True) if facts(old) != facts(new)]
    if changed:
        raise click.ClickException(f"{len(changed)} answers have changed, the first being {changed[0]}")
    click.echo(f"All {len(answers)} answers are unchanged.")


@main.command()
@FOLDER
def check(folder: Path) -> None:
    """Also writes each request's mean price to `prices.json`."""
    questions = msgspec.json.decode((folder / "questions.json").read_bytes(), type=list[api.Question])
    answers = msgspec.json.decode((folder / "answers.json").read_bytes(), type=list[api.Request])
    with ProcessPoolExecutor() as pool:
        wrong = [one for found in pool.map(flaws, questions, answers, chunksize=8) for one in found]
    prices = [fmean(plan.price for plan in one.plans) if one.plans else None for one in answers]
    (folder / "prices.json").write_bytes(msgspec.json.encode(prices))
    if wrong:
        raise click.ClickException("; ".join(wrong))
    click.echo(f"All {sum(len(one.plans) for one in answers)} plans were proved again.")
    mean = geometric_mean(filter(None, prices))
    click.echo(f"{prices.count(None)} requests have none. The others' geometric mean price is {mean:.2f}.")


def flaws(question: api.Question, request: api.Request) -> list[str]:
    problem, plans = Problem.on_network(question.network, question.faults), request.plans
    found = [flaw(msgspec.structs.asdict(plan), problem, question.max_delay) for plan in plans]
    if plans and tuple(plan.origin for plan in plans) != problem.ranks:
        found.append("an origin has no plan")
    if plans and not (plans[0].proof.live and plans[0].proof.live.outcome == "confirmed"):
        found.append("its live run is not confirmed")
    return [f"{request.id}: {one}" for one in found if one]


if __name__ == "__main__":
    main()
