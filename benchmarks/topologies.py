"""Asks for drawn rings, chains, dual hubs, partial meshes and LANs, and counts those that get no answer.

python -m benchmarks.topologies FIRST LAST

Each distinct origin has one searcher, for the least CPU time that a default request allows it. A plan counts
once both checkers have proved it, and no theorem may rule it out. The search was tuned on numbers below
10,000. It exits with 1 if under 95% are answered. To see whether a miss has a plan, give it more --seconds.
"""

import math
import sys
import time
from collections import Counter
from dataclasses import replace
from functools import partial
from multiprocessing import Pool
from typing import NamedTuple

import click

from rbfoundry.coordinator.policy import PATIENCE_CPU
from rbfoundry.core.problem import Problem
from rbfoundry.language.plan_bounds import lowest_price
from rbfoundry.language.refusal import impossible_plans
from rbfoundry.proof.prove import prove_plan
from rbfoundry.search.goal import Limits
from rbfoundry.search.plans.solving import Budget, solve
from testbed.networks.topologies import drawn_request

PROOF_STATES, TARGET = 20_000_000, 0.95


class Result(NamedTuple):
    outcome: str
    search: float = 0  # the most CPU seconds for one origin
    proof: float = 0


def first_plan(problem: Problem, limits: Limits, seconds: float, seed: int) -> Result:
    start = time.process_time()
    for harvest in solve(problem, limits, seed, Budget(seconds, math.inf, seconds)):
        spent = time.process_time() - start
        for plan in harvest.found + harvest.oversized:
            began, ranked = time.process_time(), problem.ranked(plan.ranks)
            verdict, charges = prove_plan(plan.source, ranked, seconds=None, max_states=PROOF_STATES)
            if verdict.outcome == "failed" or (verdict.outcome == "verified" and charges != plan.charges):
                raise click.ClickException(f"a plan was {verdict.outcome}, with {charges}:\n{plan.source}")
            if verdict.outcome == "verified":
                result = Result("found", spent, time.process_time() - began)
                if refusal := impossible_plans([problem], *charges):
                    raise click.ClickException(f"{refusal.reason}, and yet:\n{plan.source}")
                return result
    return Result("none-found", spent)


def answer(number: int, *, seconds: float, seed: int, signed: bool) -> Result:
    _, problem, limits = drawn_request(number)
    problem = replace(problem, signed=signed and any(problem.adversary.liar_sets))
    origins, worst = {one.digest: one for one in problem.origins()}.values(), Result("found")
    if any(lowest_price(one, limits.max_delay) is None for one in origins):
        return Result("impossible")
    for origin in origins:
        result = first_plan(origin, limits, seconds, seed)
        worst = Result(result.outcome, max(worst.search, result.search), max(worst.proof, result.proof))
        if result.outcome != "found":
            break
    return worst


@click.command(help=__doc__)
@click.argument("first", type=int)
@click.argument("last", type=int)
@click.option("--seconds", default=PATIENCE_CPU, help="Of CPU time, for each origin.")
@click.option("--seed", default=1)
@click.option("--signed", is_flag=True)
@click.option("--cores", type=int)
def main(first: int, last: int, cores: int | None, **options) -> None:
    numbers, outcomes = range(first, last + 1), Counter[str]()
    with Pool(cores, maxtasksperchild=8) as pool:
        for number, result in zip(numbers, pool.imap(partial(answer, **options), numbers), strict=True):
            shape, problem, limits = drawn_request(number)
            sizes = "+".join(str(site.bit_count()) for site in problem.network.sites.values())
            asked = " or ".join(problem.faults) + f", {limits.max_delay} ms" * bool(limits.max_delay)
            times = f"search {result.search:.1f} s, proof {result.proof:.1f} s"
            click.echo(f"{result.outcome:10} {number}, {shape} {sizes}, {asked}: {times}")
            outcomes[result.outcome] += 1
    click.echo(", ".join(f"{count} {outcome}" for outcome, count in sorted(outcomes.items())))
    sys.exit(outcomes["none-found"] > (1 - TARGET) * len(numbers))


if __name__ == "__main__":
    main()
