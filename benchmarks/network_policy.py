"""Times the learned policy against the tuned constants, on network requests that training never met.

Three untrained searches of each request set its two goals: the median price after a quarter of --seconds, and
that after all of it. Each arm then searches with other seeds until it reaches both, in CPU time. A search
that takes over twice --seconds counts as taking just that long, which understates a gain. Only plans that the
checker has verified count, and no search is given a seed or a library.

An arm is `trained`, `untrained`, `exploring` (trained, and taking notes), `without:HEAD,HEAD`, or a folder of
tables from benchmarks/training.py.
"""

import math
import os
import time
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from statistics import fmean, median
from typing import NamedTuple

import click
from msgspec.structs import replace

from benchmarks.network_requests import SETS, Request, drawn_request
from benchmarks.ratios import by_family, speed_up
from rbfoundry.search.nodes.layout import Layout
from rbfoundry.search.plans.links import DENSE_WRITERS, fewest_writers
from rbfoundry.search.plans.searcher import PlanSearcher
from rbfoundry.search.plans.tactics import PlanTactics
from rbfoundry.search.policy import plan_heads
from rbfoundry.search.policy.families import network_family
from rbfoundry.search.policy.notes import Note
from rbfoundry.search.policy.weights import UNTRAINED, Policy, shipped

HELD_OUT = ("new networks", "new sizes", "new faults")
SEARCHES, SEARCHES_A_REQUEST, NOTE_PERIOD = 7800, 6, 0.08
TRAINING_SECONDS = (0.55, 1.05, 0.55, 2.05, 1.05, 0.55, 4.05)
PRACTICE_SECONDS = 0.5
PRACTICE = PlanTactics(
    anneals_first=True, annealed_share=1, idle_share=1, first_slices=12, lengthening=1, fresh_share=1
)
"""Nothing but short runs from new starts, which teach motifs and votes much faster than a search does."""


def training_notes(number: int, policy: Policy) -> list[bytes]:
    problem, limits = drawn_request("training", request := number // SEARCHES_A_REQUEST)
    lies, writers = any(problem.adversary.liar_sets), fewest_writers(Layout(problem))
    is_practice = request % 2 and not (lies and writers >= DENSE_WRITERS)
    skipped = plan_heads.SEARCHES.name if is_practice else ""
    searcher = PlanSearcher(
        problem, number, policy=without(policy, skipped), tactics=PRACTICE if is_practice else None
    )
    searcher.aim([limits])
    searcher.take_notes(NOTE_PERIOD)
    seconds = PRACTICE_SECONDS if is_practice else TRAINING_SECONDS[request % len(TRAINING_SECONDS)]
    end, notes = time.process_time() + seconds / (1 if lies and writers > 3 else 2), []
    while not searcher.settled:
        notes += map(Note.from_bytes, latest := searcher.run(0).notes)
        if latest and time.process_time() > end:
            break
    return [
        replace(note, lessons=[one for one in note.lessons if one.head != skipped]).to_bytes()
        for note in notes
    ]


def without(policy: Policy, heads: str) -> Policy:
    return Policy({head: table for head, table in policy.tables.items() if head not in heads.split(",")})


class Timed(NamedTuple):
    kind: str
    family: str
    seconds: dict[str, list[float]]  # for each arm, the mean to a first plan, the early goal and the late one


def policy_of(arm: str) -> Policy:
    name, _, heads = arm.partition(":")
    if name in ("trained", "exploring", "without"):
        return without(shipped(), heads)
    if name != "untrained" and not Path(arm).is_dir():
        raise click.BadParameter(f"there is no arm or folder {arm}")
    return UNTRAINED if name == "untrained" else Policy.load(Path(arm))


def finds(request: Request, arm: str, seed: int, seconds: float, goal: float = 0) -> dict[int, float]:
    """When it reached each price."""
    policy, began, reached = policy_of(arm), time.process_time(), dict[int, float]()
    searcher = PlanSearcher(request.problem, seed, policy=policy)
    searcher.aim([request.limits])
    searcher.take_notes(0.5 if arm == "exploring" else None)
    while (
        time.process_time() - began < seconds
        and min(reached, default=math.inf) > goal
        and not searcher.settled
    ):
        for found in searcher.run(0).found:
            reached.setdefault(found.charges.price, time.process_time() - began)
    return reached


def compare(arms: Sequence[str], seconds: float, seeds: int, kind: str, number: int) -> Timed | None:
    """None if the untrained search finds no plan."""
    request, first = drawn_request(kind, number), 1000 * number
    references = [finds(request, "untrained", first + seed, seconds) for seed in range(3)]
    early, late = (
        median(min((price for price, at in one.items() if at <= age), default=math.inf) for one in references)
        for age in (seconds / 4, seconds)
    )
    if late == math.inf:
        return None
    runs = {arm: [] for arm in arms}
    for seed in range(first + 3, first + 3 + seeds):
        for arm in arms:
            runs[arm].append(finds(request, arm, seed, 2 * seconds, late))

    def seconds_to(goal: float, reached: dict[int, float]) -> float:
        return min([2 * seconds, *(at for price, at in reached.items() if price <= goal)])

    means = {
        arm: [fmean(seconds_to(goal, one) for one in runs[arm]) for goal in (math.inf, early, late)]
        for arm in arms
    }
    return Timed(kind, network_family(request.problem.adversary).removeprefix("network, "), means)


@click.command(help=__doc__)
@click.argument("arms", nargs=-1)
@click.option("--set", "kinds", multiple=True, type=click.Choice(list(SETS)), default=HELD_OUT)
@click.option("--requests", default=40, help="Of each set.")
@click.option("--first", default=0, help="The number of the first.")
@click.option("--seconds", default=4.0)
@click.option("--seeds", default=3)
@click.option("--cores", default=os.cpu_count())
def main(arms, kinds, requests, first, seconds, seeds, cores) -> None:
    arm, *others = arms or ["trained"]
    cases = [(kind, number) for number in range(first, first + requests) for kind in kinds]
    with ProcessPoolExecutor(cores) as pool:
        comparison = partial(compare, ["untrained", arm, *others], seconds, seeds)
        timed = list(filter(None, pool.map(comparison, *zip(*cases, strict=True))))

    def both_goals(control: str, some: Sequence[str] = kinds) -> str:
        chosen = [one.seconds for one in timed if one.kind in some]
        return "; ".join(
            speed_up([(one[control][goal], one[arm][goal]) for one in chosen]) for goal in range(3)
        )

    print(f"{len(timed)} of {len(cases)} requests have a goal. Times as fast, to a first plan and each goal:")
    print(f"all: {both_goals('untrained')}")
    for kind in kinds:
        print(f"{kind}: {both_goals('untrained', [kind])}")
    for other in others:
        print(f"against {other}: {both_goals(other)}")
    print(by_family((one.family, one.seconds["untrained"][-1], one.seconds[arm][-1]) for one in timed))


if __name__ == "__main__":
    main()
