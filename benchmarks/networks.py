"""Weighs the search on networks on its own, in CPU time, with no cluster.

python -m benchmarks.networks known [NAME...]     the example networks, against their best known plans
python -m benchmarks.networks drawn FIRST LAST    drawn networks, against their lower bounds

A team of searchers shares its finds, as the workers of a cluster do. They take turns on a few cores, and each
has the same CPU time, so the seconds shown are those of a machine with one core for each searcher. Every plan
that counts is proved again by both checkers. With RBFOUNDRY_POLICY=none they run on the tuned constants.
"""

import json
import multiprocessing
import os
import statistics
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

import click

from rbfoundry.core.problem import Problem
from rbfoundry.language.plan_bounds import lowest_price
from rbfoundry.proof.prove import prove_plan
from rbfoundry.search.goal import Found, Limits
from rbfoundry.search.plans.searcher import PlanSearcher
from rbfoundry.search.policy.weights import UNTRAINED
from testbed.networks.known import FIGURES, FOLDER, NETWORKS, problem_of
from testbed.networks.realistic import SHAPES, drawn_network

PROOF_SECONDS = 10
TURN = 0.25
"""Seconds between exchanges of finds."""

Finds = list[tuple[int, Found]]
"""Each with the number of its origin among the distinct ones."""

_SEARCHERS: list[tuple[int, PlanSearcher, list[float]]] = []  # in each process, with the seconds used


class Result(NamedTuple):
    """`history` has the seconds and the mean price, for each turn after every origin has a plan."""

    history: list[tuple[float, float]]
    plans: list[Found | None]  # for each distinct origin
    proofs: list[float]  # the CPU seconds that both checkers took for each

    def seconds_to(self, price: float) -> float | None:
        return next((seconds for seconds, reached in self.history if reached <= price), None)


def _enlist(members: Sequence[tuple[int, Problem, int]], limits: Limits) -> None:
    policy = UNTRAINED if os.environ.get("RBFOUNDRY_POLICY") == "none" else None
    _SEARCHERS[:] = [
        (origin, PlanSearcher(problem, seed, policy=policy), [0.0]) for origin, problem, seed in members
    ]
    for _, searcher, _ in _SEARCHERS:
        searcher.aim([limits])


def _turn(until: float, news: Finds, is_last: bool) -> Finds:
    finds: Finds = []
    for origin, searcher, used in _SEARCHERS:
        began = time.process_time() - used[0]
        for source, found in news:
            if source == origin:
                searcher.raise_bar(found.charges)
            searcher.add_seed(found.source, found.ranks)
        harvests = []
        while time.process_time() - began < until and not searcher.settled:
            harvests.append(searcher.run(0))
        harvests += [searcher.flush()] if is_last else []
        finds += [(origin, found) for harvest in harvests for found in harvest.found + harvest.oversized]
        used[0] = max(time.process_time() - began, until)
    return finds


def solve(problem: Problem, limits: Limits, workers: int, seconds: float, seed: int, cores: int) -> Result:
    alike: dict[str, list[Problem]] = {}
    for origin in problem.origins():
        alike.setdefault(origin.digest, []).append(origin)
    origins = [same[0] for same in alike.values()]
    members = [(i % len(origins), origins[i % len(origins)], 1000 * seed + i) for i in range(workers)]
    result, news = Result([], [None] * len(origins), []), []
    with ExitStack() as stack:
        context = multiprocessing.get_context("fork")
        hosts = [
            stack.enter_context(ProcessPoolExecutor(1, context, _enlist, (members[core::cores], limits)))
            for core in range(min(cores, workers))
        ]
        for turn in range(1, (turns := round(seconds / TURN)) + 1):
            running = [host.submit(_turn, turn * TURN, news, turn == turns) for host in hosts]
            improved = {}
            for origin, found in (find for one in running for find in one.result()):
                if (best := result.plans[origin]) is None or found.charges < best.charges:
                    result.plans[origin] = improved[origin] = found
            news = list(improved.items())
            if all(result.plans):
                prices = [plan.charges.price for plan in result.plans]
                mean = statistics.fmean(prices, [len(same) for same in alike.values()])
                result.history.append((turn * TURN, mean))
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
