"""The search's CPU seconds to a first answer, over a wide grid of group sizes and fault models.

python -m benchmarks.grid [--sizes 10,13,15,22,28 | --drawn held-out]

It uses the Searcher alone, so the same file can time any commit. Every answer is proved again.
"""

import math
import multiprocessing
import os
import time
from collections.abc import Iterator
from pathlib import Path

import click

from rbfoundry.core.model import Model
from rbfoundry.language.cost import floodable
from rbfoundry.language.parse import parse
from rbfoundry.language.theorems import impossible_together
from rbfoundry.proof.prove import prove
from rbfoundry.search.goal import Goal
from rbfoundry.search.searcher import Searcher

# For each set of fault models, the close budgets at n=10, 13 and 15: 8% above the cheapest protocol that
# either this search or the first release's found in 5 s. None where that is no less than the tight budget.
CLOSE_SIZES = (10, 13, 15)
CLOSE: dict[str, tuple[int | None, ...]] = {
    "crash:1": (None, None, None),
    "crash:2": (None, None, None),
    "crash:3": (None, None, None),
    "crash:4": (None, None, None),
    "crash:1,uniform": (None, None, None),
    "crash:2,uniform": (None, None, None),
    "crash:3,uniform": (None, None, None),
    "crash:4,uniform": (None, None, None),
    "byzantine:1": (None, None, None),
    "byzantine:2": (62, 86, 97),
    "byzantine:3": (138, 158, 175),
    "byzantine:1,crash:1": (50, 62, 71),
    "byzantine:1,crash:2": (88, 106, 116),
    "byzantine:2,crash:1": (114, 133, 144),
    "byzantine:1,crash:1,uniform": (53, 67, 76),
    "byzantine:1,crash:2,uniform": (96, 114, 120),
    "byzantine:2,crash:1,uniform": (119, 140, 158),
    "crash:3 byzantine:2": (114, 126, 145),
    "crash:2 byzantine:1": (44, 57, 65),
    "crash:3 byzantine:1": (62, 78, 89),
    "crash:3,uniform byzantine:2": (125, 151, 155),
    "crash:2,uniform byzantine:1": (46, 60, 70),
    "crash:4,uniform byzantine:1": (94, 124, 123),
    "byzantine:1,crash:1 crash:3": (74, 100, 99),
    "byzantine:2,crash:2": (None, 188, 200),
}


def tight(models: tuple[Model, ...]) -> tuple[int, int]:
    """The messages and steps that a person reaches with a ring, or with the smallest committee."""
    n, liars, faults = models[0].n, max(m.liars for m in models), max(m.f for m in models)
    uniform, committee = any(model.uniform for model in models), liars + 2 * faults
    if not liars and not uniform:
        return min(faults + 1, n - 1) * (n - 1), 1
    if not liars:
        return committee * (committee + 1) + (faults + 1) * (n - committee - 1), 3
    if faults == 1:
        return 3 * (n - 1 + uniform), 2
    return committee * (n + committee - 2 + uniform), 3


def requests(sizes: list[int]) -> Iterator[tuple[str, Goal]]:
    for faults, budgets in CLOSE.items():
        for n in sizes:
            models = tuple(Model.parse(n, fault) for fault in faults.split())
            if impossible_together(models):
                continue
            budget, steps = tight(models)
            yield "tight", Goal(n, models, budget)
            yield "tight, with a step limit", Goal(n, models, budget, steps)
            if close := dict(zip(CLOSE_SIZES, budgets, strict=True)).get(n):
                yield "close", Goal(n, models, close)


def drawn_requests(half: str) -> Iterator[tuple[str, Goal]]:
    for line in Path(__file__).with_name("data").joinpath("drawn.txt").read_text().splitlines():
        if line.startswith(half):
            _, n, faults, *budgets = line.split()
            models = tuple(Model.parse(int(n), fault) for fault in faults.split("+"))
            limited, *close = (Goal(int(n), models, *map(int, budget.split("@"))) for budget in budgets)
            yield "tight", Goal(int(n), models, limited.budget)
            yield "tight, with a step limit", limited
            yield from (("close", goal) for goal in close)


def first_answer(goal: Goal, seed: int, cap: float) -> float:
    """One too large to check in a slice counts too, since a worker would prove it apart."""
    started = time.process_time()
    searcher = Searcher(goal, seed)
    while time.process_time() - started < cap:
        harvest = searcher.run(0.02)
        seconds = time.process_time() - started
        for found in harvest.found + harvest.oversized:
            verdicts = [prove(found.source, model) for model in goal.models]
            right = all(v.outcome == "verified" and goal.admits(v.messages, v.steps) for v in verdicts)
            if right and not any(floodable(parse(found.source, model), model) for model in goal.models):
                return seconds
            if found in harvest.found:
                raise click.ClickException(f"a wrong answer to {goal}:\n{found.source}")
            searcher.reject(found.source)
    return math.inf


def summary(seconds: list[float]) -> str:
    ordered = sorted(seconds)
    shown = (f"p{p} {ordered[math.ceil(len(ordered) * p / 100) - 1]:.2f}" for p in (50, 90, 99))
    return f"{' '.join(shown)}, {ordered.count(math.inf)} of {len(ordered)} unanswered"


@click.command(help=__doc__)
@click.option("--sizes", default="10,13,15,22,28")
@click.option(
    "--drawn", type=click.Choice(["tuning", "held-out"]), help="Use this half of drawn.txt instead."
)
@click.option(
    "--seeds", default=4, help="Workers search apart, so the least of these is the wait with as many."
)
@click.option("--cap", default=5.0, help="CPU seconds for one run.")
@click.option("--jobs", default=os.cpu_count(), help="Processes.")
def main(sizes: str, drawn: str | None, seeds: int, cap: float, jobs: int) -> None:
    grid = list(drawn_requests(drawn) if drawn else requests([int(size) for size in sizes.split(",")]))
    runs = [(goal, time.time_ns() + seed, cap) for _, goal in grid for seed in range(seeds)]
    with multiprocessing.get_context("fork").Pool(jobs) as pool:
        seconds = pool.starmap(first_answer, runs, chunksize=1)
    by_request = {request: seconds[i * seeds : (i + 1) * seeds] for i, request in enumerate(grid)}
    for (_, goal), some in sorted(by_request.items(), key=lambda item: sum(min(s, cap) for s in item[1]))[
        -5:
    ]:
        faults, shown = " ".join(m.fault for m in goal.models), " ".join(f"{s:.2f}" for s in sorted(some))
        click.echo(f"slow: n={goal.n} {faults} {goal.budget}@{goal.max_steps or 'any'}: {shown}")
    for kind in dict(grid):
        own = [some for request, some in by_request.items() if request[0] == kind]
        click.echo(f"{kind}, 1 worker: {summary([one for some in own for one in some])}")
        click.echo(f"{kind}, {seeds} workers: {summary([min(some) for some in own])}")


if __name__ == "__main__":
    main()
