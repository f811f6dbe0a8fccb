"""Weighs the search on its own, in CPU time on one core, with no cluster. Every answer is proved again.

python -m benchmarks.search waits | verdicts | records | deep
"""

import math
import multiprocessing
import os
import statistics
import time
from collections.abc import Callable
from pathlib import Path

import click

from rbfoundry.core.model import Model
from rbfoundry.language.cost import floodable
from rbfoundry.language.parse import parse
from rbfoundry.proof.prove import prove
from rbfoundry.search.goal import Found, Goal
from rbfoundry.search.searcher import Searcher
from rbfoundry.search.settings import Settings

SLICE = 0.02


def goal_for(n: int, faults: str, budget: int, max_steps: int | None = None) -> Goal:
    return Goal(n, tuple(Model.parse(n, fault) for fault in faults.split()), budget, max_steps)


def tight(n: int, fault: str) -> Goal:
    """What a person reaches with a committee or a ring."""
    model = Model.parse(n, fault)
    return Goal(n, (model,), {0: (model.crashes + 1) * (n - 1), 1: 3 * (n - 1), 2: 6 * (n + 4)}[model.liars])


def label(goal: Goal) -> str:
    steps = f"@{goal.max_steps}" if goal.max_steps else ""
    return f"n={goal.n} {' '.join(model.fault for model in goal.models)} {goal.budget}{steps}"


FAULTS = ("byzantine:1", "byzantine:2", "crash:1", "crash:2", "crash:3")
# No constant of any policy was tuned on these.
HELD_OUT = [
    tight(n, fault)
    for fault, sizes in zip(FAULTS, ((9, 14), (11, 13, 15), (13,), (11, 13), (10, 14)), strict=True)
    for n in sizes
]
RECORDS = [
    *(goal_for(7, "byzantine:2", *cost) for cost in ((56, 3), (55, 4))),
    *(goal_for(9, "byzantine:2", *cost) for cost in ((64, 2), (61, 3))),
    *(goal_for(16, "byzantine:2", *cost) for cost in ((120, 2), (99, 3), (96, 4))),
    *(goal_for(n, "crash:3", budget, 1) for n, budget in ((7, 24), (9, 32), (16, 60))),
    *(goal_for(n, "crash:3,uniform", budget, 4) for n, budget in ((7, 38), (9, 46), (16, 72))),
]
# Nothing was tuned on these. Each budget is the least that 0.1.0 or 0.2.0 found in three runs of 40 s.
DEEP = [
    goal_for(12, "byzantine:2", 83, 2),
    goal_for(12, "byzantine:2", 75, 3),
    goal_for(11, "byzantine:2", 60),
    goal_for(11, "byzantine:3", 145, 3),
    goal_for(12, "byzantine:3", 141),
    goal_for(9, "crash:3 byzantine:2", 97),
    goal_for(14, "crash:3 byzantine:2", 118, 3),
    goal_for(16, "crash:3 byzantine:2", 126),
    goal_for(12, "crash:3,uniform", 59, 3),
    goal_for(14, "crash:3,uniform", 65),
    goal_for(14, "crash:2,uniform", 45, 3),
    goal_for(11, "crash:4,uniform", 74),
    goal_for(12, "byzantine:1,crash:1", 60, 3),
    goal_for(14, "byzantine:1,crash:1,uniform", 64),
    goal_for(12, "byzantine:2,crash:1", 115),
    goal_for(11, "byzantine:1,crash:2", 88, 3),
]


def confirm(goal: Goal, found: Found) -> None:
    for model in goal.models:
        verdict = prove(found.source, model)
        right = verdict.outcome == "verified" and goal.admits(verdict.messages, verdict.steps)
        if not right or floodable(parse(found.source, model), model):
            raise click.ClickException(f"a wrong answer under {model.fault}:\n{found.source}")


def first_answer(make: Callable[[Goal, int], Searcher], goal: Goal, seed: int, cap: float) -> float:
    """CPU seconds, or infinity if there was no answer within `cap`."""
    started = time.process_time()
    searcher = make(goal, seed)
    while time.process_time() - started < cap:
        if found := searcher.run(SLICE).found:
            seconds = time.process_time() - started
            confirm(goal, found[0])
            return seconds if seconds < cap else math.inf
    return math.inf


def in_parallel(job: Callable, arguments: list[tuple]) -> list:
    with multiprocessing.get_context("fork").Pool(click.get_current_context().obj) as pool:
        return pool.starmap(job, arguments, chunksize=1)


@click.group(help=__doc__)
@click.option("--jobs", default=os.cpu_count(), help="Processes.")
@click.pass_context
def main(context: click.Context, jobs: int) -> None:
    context.obj = jobs


@main.command()
@click.option("--seeds", default=64)
@click.option("--cap", default=10.0, help="CPU seconds for one run.")
def waits(seeds: int, cap: float) -> None:
    """Every tight request. Workers search apart, so the wait with several is the least of as many runs."""
    goals = [tight(n, fault) for fault in FAULTS for n in range(7, 17)]
    seconds = in_parallel(
        first_answer, [(Searcher, goal, 2000 + seed, cap) for goal in goals for seed in range(seeds)]
    )
    for workers in (1, 2, 32):
        least = sorted(min(seconds[start : start + workers]) for start in range(0, len(seconds), workers))
        click.echo(
            f"{workers} workers, {len(least)} requests: median {statistics.median(least):.3f} s, "
            f"p99 {least[math.ceil(0.99 * len(least)) - 1]:.3f} s, worst {least[-1]:.3f} s"
        )


@main.command()
@click.option("--seeds", default=8)
@click.option("--cap", default=10.0, help="CPU seconds for one run.")
def deep(seeds: int, cap: float) -> None:
    """Budgets as low as a record's, on other shapes. Stopped runs count toward the time, not the answers."""
    first = time.time_ns()
    jobs = [(Searcher, goal, first + seed, cap) for seed in range(seeds) for goal in DEEP]
    seconds = in_parallel(first_answer, jobs)
    rows = [(label(goal), seconds[index :: len(DEEP)]) for index, goal in enumerate(DEEP)]
    for title, some in [*rows, ("all", seconds)]:
        answers, spent = len(some) - some.count(math.inf), sum(min(one, cap) for one in some)
        click.echo(f"{title}: {answers} of {len(some)} answered in {spent:.1f} s")


def keys_checked(goal: Goal, seed: int, seconds: float, use_keys: bool) -> list[str]:
    searcher, until = Searcher(goal, seed, settings=Settings(keys=use_keys)), time.process_time() + seconds
    keys: list[str] = []
    while time.process_time() < until:
        keys += [one.key for one in searcher.run(SLICE).checked]
    return keys


@main.command()
@click.option("--workers", default=10, help="For each request. They tell each other nothing.")
@click.option("--seconds", default=5.0)
def verdicts(workers: int, seconds: float) -> None:
    """Distinct verdicts for each CPU second, while tight requests search for their fronts."""
    for use_keys in (True, False):
        jobs = [(goal, seed, seconds, use_keys) for goal in HELD_OUT for seed in range(workers)]
        keys = [key for some in in_parallel(keys_checked, jobs) for key in some]
        click.echo(
            f"keys {use_keys}: {len(set(keys)) / len(jobs) / seconds:.0f} distinct a second, "
            f"{1 - len(set(keys)) / len(keys):.1%} repeated"
        )


def front_of(goal: Goal, seed: int, seconds: float) -> list[tuple[float, Found]]:
    searcher, started, finds = Searcher(goal, seed), time.process_time(), []
    while (spent := time.process_time() - started) < seconds:
        finds += [(spent, found) for found in searcher.run(SLICE).found]
    return finds


@main.command()
@click.option("--workers", default=3, help="For each group size and fault model.")
@click.option("--seconds", default=120.0)
@click.option("--seed", default=0)
@click.option("--save", type=click.Path(file_okay=False, path_type=Path), help="A folder for the protocols.")
def records(workers: int, seconds: float, seed: int, save: Path | None) -> None:
    """Search for the fronts that hold the records, and say which records they match or beat."""
    budgets = {
        record.models: max(r.budget for r in RECORDS if r.models == record.models) for record in RECORDS
    }
    goals = [Goal(models[0].n, models, budget) for models, budget in budgets.items()]
    jobs = [(goal, seed + worker, seconds) for goal in goals for worker in range(workers)]
    results = in_parallel(front_of, jobs)
    for goal in goals:
        finds = sorted(
            (find for job, some in zip(jobs, results, strict=True) if job[0] == goal for find in some),
            key=lambda find: (find[1].steps, find[1].messages, len(find[1].source)),
        )
        front: list[Found] = []
        for _, found in finds:
            if not front or found.messages < front[-1].messages:
                confirm(goal, found)
                front.append(found)
        click.echo(
            f"n={goal.n} {goal.models[0].fault}: {', '.join(f'{f.messages}@{f.steps}' for f in front)}"
        )
        for record in (record for record in RECORDS if record.models == goal.models):
            times = [spent for spent, found in finds if record.admits(found.messages, found.steps)]
            met = f"met after {min(times):.1f} s" if times else "MISSED"
            click.echo(f"  record {record.budget}@{record.max_steps} {met}")
        for found in front if save else ():
            fault = goal.models[0].fault.replace(":", "").replace(",", "-")
            save.mkdir(parents=True, exist_ok=True)
            header = f"# rbfoundry check FILE --n {goal.n} --fault {goal.models[0].fault}\n"
            (save / f"{fault}-n{goal.n}-{found.messages}-at-{found.steps}.rbp").write_text(
                header + found.source
            )


if __name__ == "__main__":
    main()
