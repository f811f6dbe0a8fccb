"""Weighs the search on its own, in CPU time, with no cluster.

python -m benchmarks.search.sizes optima                 crashes and one liar, to the lower bound
python -m benchmarks.search.sizes reach                  held-out requests, to budgets near the best known
python -m benchmarks.search.sizes early                  the cost after 1 and 3 s, against each record
python -m benchmarks.search.sizes records [NAME...]      teams that share their finds, to each record
python -m benchmarks.search.sizes hunt N FAULTS FOLDER   a team improves a front, and writes it to a folder
python -m benchmarks.search.sizes polish SOURCE FOLDER   makes the files of such a folder shorter

Every answer that counts is proved again. benchmarks/search/records.py times the whole product.
"""

import math
import multiprocessing
import os
import random
import statistics
import time
from collections.abc import Iterable, MutableSequence, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import click

from rbfoundry.core.model import Model
from rbfoundry.language.cost import cost
from rbfoundry.language.parse import parse
from rbfoundry.language.roles import written
from rbfoundry.language.theorems import lower_bound
from rbfoundry.proof.prove import prove
from rbfoundry.search.goal import Found, Goal
from rbfoundry.search.searcher import Searcher
from rbfoundry.search.tidy import polish
from testbed.records import RECORDS, Record, read_records

cores_option = click.option("--cores", default=os.cpu_count())


class Request(NamedTuple):
    n: int
    faults: str
    max_steps: int | None = None
    budget: int = 0

    @classmethod
    def of(cls, models: Sequence[Model], max_steps: int | None, budget: int) -> "Request":
        return cls(models[0].n, " ".join(model.fault for model in models), max_steps, budget)

    @property
    def goal(self) -> Goal:
        return Goal(self.n, tuple(Model.parse(self.n, fault) for fault in self.faults.split()))

    def best(self, finds: Iterable[Found]) -> int:
        """The fewest messages within the limit on steps. None counts as two rounds of all to all."""
        timely = (found.messages for found in finds if found.steps <= (self.max_steps or found.steps))
        return min(timely, default=2 * self.n**2)

    def __str__(self) -> str:
        bounds = f" {self.budget or ''}" + (f"@{self.max_steps}" if self.max_steps else "")
        return f"n={self.n} {self.faults}{bounds}".strip()


# Nothing was tuned on these. Each budget is 4% above what a team of 12 found in 7 s, rounded.
HELD_OUT = [
    Request(10, "byzantine:2", None, 51),
    Request(13, "byzantine:2", None, 68),
    Request(8, "byzantine:2", 4, 46),
    Request(6, "byzantine:1,crash:1", None, 26),
    Request(12, "byzantine:1,crash:1", None, 50),
    Request(8, "byzantine:1,crash:2", None, 52),
    Request(11, "byzantine:2 crash:3", None, 87),
    Request(7, "byzantine:1 crash:2,uniform", None, 31),
    Request(8, "byzantine:1 crash:3", None, 49),
    Request(7, "byzantine:1,crash:1,uniform", None, 34),
    Request(10, "crash:3,uniform", 3, 52),
    Request(9, "crash:4,uniform", None, 67),
]


def finds_in(searcher: Searcher, seconds: float, request: Request) -> list[Found]:
    """What is handed over in this much CPU time, or until the request is met."""
    searcher.aim([(request.budget, request.max_steps)])
    deadline, finds = time.process_time() + seconds, []
    while time.process_time() < deadline and request.best(finds) > request.budget:
        harvest = searcher.run(0)
        finds += harvest.found + harvest.oversized
    harvest = searcher.flush()
    return finds + harvest.found + harvest.oversized


def costs_at(searcher: Searcher, request: Request, moments: Sequence[float]) -> list[int]:
    """The fewest messages handed over by each of these CPU times."""
    started, finds, costs = time.process_time(), [], []
    for moment in moments:
        finds += finds_in(searcher, started + moment - time.process_time(), request)
        costs.append(request.best(finds))
    return costs


def attempt(request: Request, cap: float, seed: int, weights: bytes | None = None) -> tuple[float, bool]:
    """The CPU seconds of one search, and whether it met the request."""
    started = time.process_time()
    finds = finds_in(Searcher(request.goal, seed, weights), cap, request)
    seconds, met = time.process_time() - started, request.best(finds) <= request.budget
    if met:
        confirm(request, next(found for found in reversed(finds) if request.best([found]) <= request.budget))
    return seconds, met


def per_answer(attempts: Sequence[tuple[float, bool]]) -> float:
    """CPU seconds for each answer. No answer counts as half of one."""
    return sum(seconds for seconds, _ in attempts) / max(sum(met for _, met in attempts), 0.5)


def summary(attempts: Sequence[tuple[float, bool]]) -> str:
    return f"{per_answer(attempts):.2f} s an answer ({sum(met for _, met in attempts)} of {len(attempts)})"


def confirm(request: Request, found: Found) -> None:
    for model in request.goal.models:
        verdict = prove(found.source, model)
        if verdict.outcome != "verified" or verdict.messages != found.messages or verdict.steps > found.steps:
            raise click.ClickException(f"an answer to {request} is {verdict.outcome}:\n{found.source}")


def team_member(
    request: Request, deadline: float, board: MutableSequence[tuple[int, Found]], seed: int
) -> None:
    """Shares finds as a cluster's workers do: each is a seed for all, and bars what it beats."""
    searcher, read, finds = Searcher(request.goal, seed), 0, []
    searcher.aim([(request.budget, request.max_steps)] if request.budget or request.max_steps else [])
    while time.time() < deadline and request.best(finds) > request.budget and not searcher.settled:
        for n, found in board[read:]:
            read += 1
            searcher.add_seed(found.source, n)
            if n == request.n:
                searcher.raise_bar((found.messages, found.steps))
                finds.append(found)
        board.extend([(request.n, found) for found in searcher.run(0.03).found])


def team(
    request: Request, seconds: float, cores: int, seeds: Sequence[tuple[int, Found]] = ()
) -> list[Found]:
    """The front that a team has when it meets the request or its time is up."""
    with multiprocessing.Manager() as manager, ProcessPoolExecutor(cores) as pool:
        board = manager.list(seeds)
        list(
            pool.map(
                partial(team_member, request, time.time() + seconds, board),
                random.sample(range(1 << 40), cores),
            )
        )
        finds = sorted(
            (found for n, found in board if n == request.n), key=lambda one: (one.messages, one.steps)
        )
    return [one for index, one in enumerate(finds) if all(other.steps > one.steps for other in finds[:index])]


def save(folder: Path, request: Request, found: Found) -> None:
    confirm(request, found)
    folder.mkdir(parents=True, exist_ok=True)
    stem = request.faults.replace(" ", "-or-").replace(",", "-").replace(":", "")
    head = "".join(
        f"# rbfoundry check FILE --n {request.n} --fault {fault}\n" for fault in request.faults.split()
    )
    (folder / f"{stem}-n{request.n}-{found.messages}-at-{found.steps}.rbp").write_text(head + found.source)


def save_polished(folder: Path, seconds: float, record: Record) -> None:
    protocol = parse(record.source, record.models[0])
    protocol = polish(protocol, record.models, seconds)
    messages, steps = reckoned = cost(protocol, max(record.models, key=lambda model: model.f))
    save(folder, Request.of(record.models, None, 0), Found(written(protocol, reckoned), messages, steps, ()))


@click.group(help=__doc__)
def main() -> None: ...


@main.command()
@click.option("--seeds", default=10)
@cores_option
def optima(seeds: int, cores: int) -> None:
    with ProcessPoolExecutor(cores) as pool:
        for fault in ("crash:1", "crash:2", "crash:3", "byzantine:1"):
            cells = [Request(n, fault) for n in range(7, 17) for _ in range(seeds)]
            requests = [cell._replace(budget=lower_bound(cell.goal.models)) for cell in cells]
            attempts = list(pool.map(attempt, requests, [5] * len(cells), range(len(cells))))
            times = sorted(1000 * seconds if met else math.inf for seconds, met in attempts)
            click.echo(
                f"{fault}, n=7 to 16: median {statistics.median(times):.0f} ms, worst {times[-1]:.0f} ms"
            )


@main.command()
@click.option("--seeds", default=16)
@click.option("--cap", default=5.0, help="CPU seconds for each search.")
@cores_option
def reach(seeds: int, cap: float, cores: int) -> None:
    with ProcessPoolExecutor(cores) as pool:
        for request in HELD_OUT:
            attempts = list(pool.map(partial(attempt, request, cap), range(seeds)))
            click.echo(f"{request}: {summary(attempts)}")


def early_costs(request: Request, seed: int) -> list[int]:
    return costs_at(Searcher(request.goal, seed), request, (1, 3))


@main.command()
@click.option("--seeds", default=16)
@cores_option
def early(seeds: int, cores: int) -> None:
    cheapest = {record.models: record.messages for record in sorted(RECORDS, key=lambda one: -one.messages)}
    with ProcessPoolExecutor(cores) as pool:
        for models, messages in sorted(cheapest.items()):
            request = Request.of(models, None, 0)
            told = [
                f"median {statistics.median(costs):g}, worst {max(costs)}, "
                f"{sum(one <= 1.08 * messages for one in costs)} of {seeds} within 8%"
                for costs in zip(*pool.map(partial(early_costs, request), range(seeds)), strict=True)
            ]
            click.echo(f"{request}, record {messages}. 1 s: {told[0]}. 3 s: {told[1]}")


@main.command()
@click.argument("names", nargs=-1)
@click.option(
    "--seconds", default=60.0, help="Of wall time for each record, in which as many teams run as can."
)
@cores_option
def records(names: Sequence[str], seconds: float, cores: int) -> None:
    for record in RECORDS:
        if names and not any(name in record.name for name in names):
            continue
        request, attempts = Request.of(record.models, record.steps, record.messages), []
        while (left := seconds - sum(taken for taken, _ in attempts)) > 0 and len(attempts) < 20:
            started = time.time()
            front = team(request, left, cores)
            attempts.append((time.time() - started, met := request.best(front) <= request.budget))
            if met:
                confirm(request, next(found for found in front if request.best([found]) <= request.budget))
        met = sum(met for _, met in attempts)
        outcome = (
            f"{cores * per_answer(attempts):.0f} CPU s an answer ({met})"
            if met
            else f"missed at {request.best(front)}"
        )
        click.echo(f"{request}: {outcome}")


@main.command()
@click.argument("n", type=int)
@click.argument("faults")
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--seconds", default=60.0)
@click.option(
    "--max-steps", type=int, help="Aim at this limit alone; 0 for none.  [default: the whole front]"
)
@click.option("--seeds", type=click.Path(path_type=Path), help="Start from the protocols in this folder.")
@cores_option
def hunt(
    n: int, faults: str, folder: Path, seconds: float, max_steps: int | None, seeds: Path | None, cores: int
) -> None:
    request = Request(n, faults, max_steps or None, int(max_steps is not None))
    earlier = [
        (record.models[0].n, Found(record.source, record.messages, record.steps, ()))
        for record in (read_records(seeds) if seeds else [])
        if Request.of(record.models, None, 0).faults == faults
    ]
    front = team(request, seconds, cores, sorted(earlier, key=lambda seed: -abs(seed[0] - n)))
    for found in (found for found in front if (n, found) not in earlier):
        save(folder, request, found)
    click.echo(f"{request}: {' '.join(f'{found.messages}@{found.steps}' for found in front)}")


@main.command("polish")
@click.argument("source", type=click.Path(exists=True, path_type=Path))
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--seconds", default=10.0, help="For each file.")
@cores_option
def polish_folder(source: Path, folder: Path, seconds: float, cores: int) -> None:
    with ProcessPoolExecutor(cores) as pool:
        list(pool.map(partial(save_polished, folder, seconds), read_records(source)))


if __name__ == "__main__":
    main()
