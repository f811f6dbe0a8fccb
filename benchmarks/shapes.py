"""Times the search on networks against that of release 0.7.0, on a generator that training never sees.

python -m benchmarks.shapes --release OLD/.venv/bin/python [ARM...]

A request's goal is the release's median price after --seconds of CPU time. Each arm is given that price as
its budget, and is timed until the checker has passed a plan within it. A search of either side that misses
the goal counts as --seconds, and an arm's is cut off at --cut-off. No search is given a start.

An arm is `shipped`, `empty`, a folder that `rbfoundry train` wrote, or the shipped library without one idea.
"""

import json
import math
import os
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from statistics import fmean, median_high

import click
from msgspec.structs import replace

from benchmarks.search.network_requests import drawn_request
from benchmarks.search.ratios import by_family, speed_up
from rbfoundry.core.problem import Problem
from rbfoundry.search.goal import Limits
from rbfoundry.search.plans.shapes.library import Library, Shelf, shipped
from rbfoundry.search.plans.solving import Budget, solve
from rbfoundry.search.plans.tactics import PlanTactics

HELD_OUT = {"new networks": 26, "new sizes": 13, "new faults": 10}
WITHOUT = {
    "no-traces": PlanTactics(moves_traces=False),
    "no-likeness": PlanTactics(likeness=-1),
    "no-kindred-shelves": PlanTactics(enough_shapes=1),
}
RELEASE = """
import json, sys, time
from rbfoundry.core.problem import Problem
from rbfoundry.search.goal import Limits
from rbfoundry.search.plans.searcher import PlanSearcher
from rbfoundry.search.policy.weights import shipped
text, faults, ranks, limits, seed, seconds = json.load(sys.stdin)
policy, began, finds = shipped(), time.process_time(), []
searcher = PlanSearcher(Problem.on_network(text, faults, ranks), seed, policy=policy)
searcher.aim([Limits(*limits)])
while time.process_time() - began < seconds and not searcher.settled:
    finds += [(time.process_time() - began, one.charges.price) for one in searcher.run(0).found]
print(json.dumps(finds))
"""


def library_of(arm: str) -> Library:
    if arm == "guessed-weights":
        shelves = {name: replace(shipped().shelf(name), weights=Shelf().weights) for name in shipped().names}
        return Library().with_shelves(shelves)
    if arm not in ("shipped", "empty", *WITHOUT) and not Path(arm).is_dir():
        raise click.BadParameter(f"there is no arm or folder {arm}")
    return shipped() if arm in ("shipped", *WITHOUT) else Library(None if arm == "empty" else Path(arm))


def seconds_to(goal: int, request: list, arm: str, seed: int, cut_off: float) -> float:
    """In a new process, so that nothing is cached."""
    (text, faults, ranks, limits), library, began = request, library_of(arm), time.process_time()
    problem, budget = Problem.on_network(text, faults, ranks), Budget(cut_off, math.inf, cut_off)
    options = {"library": library, "tactics": WITHOUT.get(arm, PlanTactics())}
    for harvest in solve(problem, Limits(goal, *limits[1:]), seed, budget, **options):
        if any(found.charges.price <= goal for found in harvest.found):
            return time.process_time() - began
    return math.inf


def release_finds(python: Path, seconds: float, request: list, seed: int) -> list[tuple[float, int]]:
    asked = json.dumps([*request, seed, seconds])
    return json.loads(subprocess.check_output([python, "-P", "-c", RELEASE], input=asked, text=True))


def drawn(kind: str, number: int) -> list:
    problem, limits = drawn_request(kind, number)
    return [problem.network_text, problem.faults, problem.ranks, limits]


@click.command(help=__doc__)
@click.argument("arms", nargs=-1)
@click.option("--release", type=click.Path(path_type=Path), required=True, help="The Python of 0.7.0.")
@click.option("--saved", type=click.Path(path_type=Path), help="Keeps the release's runs, for later arms.")
@click.option("--seconds", default=20.0)
@click.option("--cut-off", default=20.0)
@click.option("--seeds", default=3)
@click.option("--cores", default=os.cpu_count())
def main(arms, release, saved, seconds, cut_off, seeds, cores) -> None:
    cases = [(kind, number) for kind, count in HELD_OUT.items() for number in range(count)]
    with ProcessPoolExecutor(cores, max_tasks_per_child=1) as pool:
        requests = list(pool.map(drawn, *zip(*cases, strict=True)))
        if saved and saved.exists():
            runs = json.loads(saved.read_text())
        else:
            started = [
                pool.map(partial(release_finds, release, seconds, one), range(seeds)) for one in requests
            ]
            runs = list(map(list, started))
            if saved:
                saved.write_text(json.dumps(runs))
        goals = [
            median_high(min((price for _, price in run), default=math.inf) for run in own) for own in runs
        ]
        timed = [
            (goal, one, own) for goal, one, own in zip(goals, requests, runs, strict=True) if goal < math.inf
        ]
        old = [
            fmean(min([seconds, *(at for at, price in run if price <= goal)]) for run in own)
            for goal, _, own in timed
        ]
        started = {
            (at, arm): pool.map(partial(seconds_to, goal, one, arm, cut_off=cut_off), range(seeds))
            for at, (goal, one, _) in enumerate(timed)
            for arm in arms or ["shipped"]
        }
        times = {key: list(each) for key, each in started.items()}
    means = {key: fmean(min(one, seconds) for one in each) for key, each in times.items()}
    first, *others = arms or ["shipped"]
    for arm in (first, *others):
        pairs = [(before, means[at, arm]) for at, before in enumerate(old)]
        missed = sum(times[at, arm].count(math.inf) for at in range(len(old)))
        gain = speed_up([(means[at, arm], means[at, first]) for at in range(len(old))])
        print(
            f"{arm}: {speed_up(pairs)} times as fast as 0.7.0, missing {missed} of {seeds * len(old)} missed."
        )
        if arm != first:
            print(f"  {first} is {gain} times as fast.")
    print(by_family((" or ".join(one[1]), old[at], means[at, first]) for at, (_, one, _) in enumerate(timed)))
    slow = [(before, means[at, first]) for at, before in enumerate(old) if before >= 1]
    print(f"On the {len(slow)} requests that took the release a second or more: {speed_up(slow)}")


if __name__ == "__main__":
    main()
