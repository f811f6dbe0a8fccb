"""Weighs the search on networks on its own, in CPU time, with no cluster.

python -m benchmarks.search.networks known [NAME...]     the example networks, against their best known plans
python -m benchmarks.search.networks drawn FIRST LAST    drawn networks, against their lower bounds

Each distinct origin gets its part of the workers, which search it from different seeds, and the best plan
counts. It is proved again by both checkers.
"""

import json
import math
import os
import statistics
import time
from collections.abc import Iterator, Sequence
from multiprocessing import Pool
from pathlib import Path
from typing import NamedTuple

import click

from rbfoundry.core.problem import Problem
from rbfoundry.language.plan_bounds import lowest_price
from rbfoundry.proof.prove import prove_plan
from rbfoundry.search.goal import Found, Limits
from rbfoundry.search.plans import solving
from rbfoundry.search.plans.solving import Budget
from testbed.networks.known import FIGURES, FOLDER, NETWORKS, problem_of
from testbed.networks.realistic import SHAPES, drawn_network

PROOF_SECONDS = 10


class Result(NamedTuple):
    """`history` has the seconds and the mean price, for each find after every origin has a plan."""

    history: list[tuple[float, float]]
    plans: list[Found | None]  # for each distinct origin
    proofs: list[float]  # the CPU seconds that both checkers took for each

    def seconds_to(self, price: float) -> float | None:
        return next((seconds for seconds, reached in self.history if reached <= price), None)


def _finds(problem: Problem, limits: Limits, seconds: float, seed: int) -> list[tuple[float, Found]]:
    began, harvests = (
        time.process_time(),
        solving.solve(problem, limits, seed, Budget(seconds, math.inf, seconds)),
    )
    return [(time.process_time() - began, one) for each in harvests for one in each.found + each.oversized]


def solve(problem: Problem, limits: Limits, workers: int, seconds: float, seed: int, cores: int) -> Result:
    alike: dict[str, list[Problem]] = {}
    for origin in problem.origins():
        alike.setdefault(origin.digest, []).append(origin)
    origins, weights = [same[0] for same in alike.values()], list(map(len, alike.values()))
    result, turns = Result([], [None] * len(origins), []), [at % len(origins) for at in range(workers)]
    with Pool(cores) as pool:
        runs = pool.starmap(
            _finds, [(origins[one], limits, seconds, 1000 * seed + at) for at, one in enumerate(turns)]
        )
    finds = [(age, origin, found) for origin, run in zip(turns, runs, strict=True) for age, found in run]
    for age, origin, found in sorted(finds, key=lambda find: find[0]):
        result.plans[origin] = min(filter(None, [result.plans[origin], found]), key=lambda one: one.charges)
        if all(result.plans):
            result.history.append(
                (age, statistics.fmean([plan.charges.price for plan in result.plans], weights))
            )
    for plan in filter(None, result.plans):
        began = time.process_time()
        verdict, charges = prove_plan(plan.source, problem.ranked(plan.ranks), seconds=PROOF_SECONDS)
        result.proofs.append(time.process_time() - began)
        if verdict.outcome != "verified" or charges != plan.charges or not limits.admit(charges):
            raise click.ClickException(f"a plan was {verdict.outcome}, with {charges}:\n{plan.source}")
    return result


def _cases(names: Sequence[str]) -> Iterator[tuple[str, Problem, Limits, float | None]]:
    for name in names or sorted({path.stem for path in FOLDER.glob("*.json")} - {"figures"} | {*NETWORKS}):
        answer = json.loads(path.read_text()) if (path := FOLDER / f"{name}.json").exists() else {}
        limits = Limits(max_delay=answer.get("delay"))
        yield name, problem_of(name.removesuffix(".fast")), limits, answer.get("mean_price")


def _row(results: Sequence[Result], goal: float | None) -> str:
    def listed(numbers: Iterator[float | None]) -> str:
        return ", ".join("none" if number is None else f"{number:.4g}" for number in numbers)

    prices = listed(one.history[-1][1] if one.history else None for one in results)
    first = listed(one.history[0][0] if one.history else None for one in results)
    proof = max((seconds for one in results for seconds in one.proofs), default=0)
    lines = max((plan.source.count("\n") for one in results for plan in one.plans if plan), default=0)
    return f"{prices} | {first} | {proof:.2f} | {lines}" + (
        f" | {listed(one.seconds_to(1.05 * goal) for one in results)}" if goal else ""
    )


def _save(folder: Path, name: str, problem: Problem, results: Sequence[Result]) -> None:
    for plan in (plan for result in results for plan in result.plans if plan):
        options = "".join(f" --fault {fault}" for fault in problem.faults)
        network = f"testbed/data/networks/{name}.toml"
        command = f"# rbfoundry check FILE --network {network}{options} --ranks {','.join(plan.ranks)}\n"
        folder.mkdir(parents=True, exist_ok=True)
        path = folder / f"{name}-{plan.ranks[0]}-{plan.charges.price}-at-{plan.charges.delay}.rbp"
        path.write_text(command + plan.source)


def team_options(command):
    for option in (
        click.option("--workers", default=30),
        click.option("--seconds", default=8.0, help="Of CPU time, for each worker."),
        click.option("--seeds", default=3),
        click.option("--cores", default=os.cpu_count()),
    ):
        command = option(command)
    return command


@click.group()
def main() -> None:
    pass


@main.command()
@click.argument("names", nargs=-1)
@click.option("--save", type=click.Path(path_type=Path), help="A folder for the plans.")
@click.option("--unlimited", is_flag=True, help="Leave out the limit, which is the best known plans' delay.")
@team_options
def known(names, save, unlimited, workers, seconds, seeds, cores) -> None:
    print(
        "| Network | Limit, ms | Bracha | Threshold | Best known | Prices | First plans, s |",
        "Longest proof, s | Most lines | Within 5%, s |",
    )
    for name, problem, limits, goal in _cases(names):
        limits = Limits() if unlimited else limits
        results = [solve(problem, limits, workers, seconds, seed, cores) for seed in range(seeds)]
        figures = FIGURES.get(name.removesuffix(".fast"), {})
        prices = [*(figures.get(kind, {}).get("price") for kind in ("bracha", "rotating")), goal]
        others = " | ".join(f"{price:.0f}" if price else "" for price in prices)
        print(f"| `{name}` | {limits.max_delay or ''} | {others} | {_row(results, goal)} |", flush=True)
        if save:
            _save(save, name.removesuffix(".fast"), problem, results)


@main.command()
@click.argument("first", type=int)
@click.argument("last", type=int)
@team_options
def drawn(first, last, workers, seconds, seeds, cores) -> None:
    print("| Network | Sites | Faults | Bound | Prices | First plans, s | Longest proof, s | Most lines |")
    for number in range(first, last + 1):
        problem = drawn_network(number)
        sizes = "+".join(str(site.bit_count()) for site in problem.network.sites.values())
        bound = statistics.fmean(map(lowest_price, problem.origins()))
        results = [solve(problem, Limits(), workers, seconds, seed, cores) for seed in range(seeds)]
        shape, faults = SHAPES[number % len(SHAPES)], problem.faults[0]
        print(
            f"| {number}, {shape} | {sizes} | `{faults}` | {bound:.0f} | {_row(results, None)} |", flush=True
        )


if __name__ == "__main__":
    main()
