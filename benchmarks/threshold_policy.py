"""CPU seconds that the threshold searches need with the policy and without, on held-out requests.

python -m benchmarks.threshold_policy budgets > benchmarks/data/policy_budgets.txt
python -m benchmarks.threshold_policy compare [ARM...]

The budgets come from untrained searches alone: what half of them reach in 3 s. Each search is alone, with no
library and no seed. A find counts once the checker has verified it, and that time counts too.
An ARM is `all`, `no-traces`, or heads joined by `+`, such as `excursions+searches`.
`python -m benchmarks.training` trains the shipped tables on `training_notes`.
"""

import math
import os
import statistics
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from itertools import product
from pathlib import Path
from random import Random

import click
from msgspec.structs import replace

from benchmarks.search.ratios import by_family
from benchmarks.search.sizes import Request, cores_option, finds_in, per_answer
from benchmarks.search.threshold_requests import KINDS, drawn_request
from rbfoundry.check import check
from rbfoundry.core.verdict import Outcome
from rbfoundry.language.parse import parse
from rbfoundry.search.goal import Found
from rbfoundry.search.policy.families import threshold_family
from rbfoundry.search.policy.threshold_heads import EXCURSION_DIALS, EXCURSIONS
from rbfoundry.search.policy.weights import TABLES, UNTRAINED, Policy
from rbfoundry.search.searcher import Searcher

SEARCHES, TRAINING_SECONDS, BUDGET_SECONDS = 7500, 2.82, 3.0
BUDGETS = Path(__file__).with_name("data") / "policy_budgets.txt"
FROM_TRACES = ("promotion", "suspects", "probes", "patience", "flaw")
"""The dials that say what is done with the attacks on earlier circuits."""


def training_notes(number: int, policy: Policy) -> list[bytes]:
    asked = drawn_request("training", number)
    searcher = Searcher(replace(asked, max_steps=None), number, policy=policy)
    searcher.aim([(0, asked.max_steps)])
    searcher.sample_failures(False)
    searcher.take_notes(0.01)
    deadline, notes = time.process_time() + TRAINING_SECONDS, []
    while time.process_time() < deadline:
        notes += searcher.run(0).notes
    while not (last := searcher.run(0).notes):
        pass
    return notes + last


@cache
def policy_of(arm: str, folder: Path) -> Policy:
    tables = {
        name: table for name, table in Policy.load(folder).tables.items() if name.startswith("threshold")
    }
    if arm == "no-traces":
        table, names = tables[EXCURSIONS.name], list(EXCURSION_DIALS) * EXCURSIONS.contexts
        kept = (weight * (name not in FROM_TRACES) for name, weight in zip(names, table.weights, strict=True))
        tables[EXCURSIONS.name] = replace(table, weights=tuple(kept))
    elif arm != "all":
        tables = {name: table for name, table in tables.items() if name.partition("-")[2] in arm.split("+")}
    return Policy(tables)


def is_right(found: Found, request: Request, deadline: float) -> bool:
    return all(
        check(parse(found.source, model), model, seconds=max(deadline - time.process_time(), 0.01)).outcome
        is Outcome.VERIFIED
        for model in request.goal.models
    )


def attempt(folder: Path, cap: float, job: tuple[int, Request, str]) -> tuple[float, bool]:
    """The CPU seconds of one search, and whether it met the request."""
    seed, request, arm = job
    policy, began = policy_of(arm, folder), time.process_time()
    searcher, met = Searcher(request.goal, seed, policy=policy), False
    searcher.aim([(request.budget, request.max_steps)])
    while not met and time.process_time() < began + cap:
        harvest = searcher.run(0)
        fitting = (one for one in harvest.oversized if request.best([one]) <= request.budget)
        met = request.best(harvest.found) <= request.budget or any(
            is_right(one, request, began + cap) for one in fitting
        )
    return time.process_time() - began, met


def untrained_cost(job: tuple[Request, int]) -> int:
    request, seed = job
    return request.best(finds_in(Searcher(request.goal, seed, policy=UNTRAINED), BUDGET_SECONDS, request))


@click.group(help=__doc__)
def main() -> None: ...


@main.command()
@click.option("--each", default=22, help="Requests of each kind.")
@click.option("--runs", default=5)
@cores_option
def budgets(each: int, runs: int, cores: int) -> None:
    goals = {drawn_request(kind, number): kind for kind in KINDS[1:] for number in range(each)}
    requests = [Request.of(goal.models, goal.max_steps, 0) for goal in goals]
    with ProcessPoolExecutor(cores) as pool:
        costs = pool.map(untrained_cost, product(requests, range(runs)))
        for request, kind in zip(requests, goals.values(), strict=True):
            budget = statistics.median_low(next(costs) for _ in range(runs))
            click.echo(f"{kind}; {request.n}; {request.faults}; {request.max_steps or 0}; {budget}")


@main.command()
@click.argument("arms", nargs=-1)
@click.option("--tables", type=click.Path(exists=True, path_type=Path), default=TABLES)
@click.option("--runs", default=12, help="Of each request in each arm. Seeds are drawn afresh.")
@click.option("--seconds", default=8.0, help="Of CPU time, after which a search is given up.")
@cores_option
def compare(arms: tuple[str, ...], tables: Path, runs: int, seconds: float, cores: int) -> None:
    rows = (line.split("; ") for line in BUDGETS.read_text().splitlines())
    kinds = {
        Request(int(n), faults, int(steps) or None, int(budget)): kind
        for kind, n, faults, steps, budget in rows
    }
    random, arms, attempts = Random(os.urandom(8)), arms or ("all",), defaultdict(list)
    jobs = [(random.getrandbits(60), *job) for _ in range(runs) for job in product(kinds, ("none", *arms))]
    with ProcessPoolExecutor(cores) as pool:
        for job, result in zip(jobs, pool.map(partial(attempt, tables, seconds), jobs), strict=True):
            attempts[job[1:]].append(result)
    for arm in arms:
        times = {one: (per_answer(attempts[one, "none"]), per_answer(attempts[one, arm])) for one in kinds}
        usual = math.exp(statistics.fmean(math.log(pair[0]) for pair in times.values()))
        click.echo(f"{arm}, against {usual:.1f} s an answer untrained")
        click.echo(by_family((kinds[one], *pair) for one, pair in times.items()))
        click.echo(by_family((threshold_family(one.goal.models), *pair) for one, pair in times.items()))


if __name__ == "__main__":
    main()
