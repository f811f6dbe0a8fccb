"""CPU seconds for each find of a budget at or near the best known, in groups with few spare nodes.

python -m benchmarks.search.tight_groups [--held-out] [--team 32] [NAME...]

A NAME is any part of a request as it is printed. A team's searchers take turns in one process, and share
their finds as a cluster's workers do. So a team of 32 that has 10 s each stands for 10 s on 32 cores.
"""

import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import cycle

import click

from benchmarks.search.sizes import Request, confirm, cores_option, summary
from rbfoundry.search.goal import Found
from rbfoundry.search.searcher import Searcher

TUNED_ON = [
    Request(7, "byzantine:2", None, 38),
    Request(7, "byzantine:2", 4, 40),
    Request(8, "byzantine:2", 4, 44),
    Request(9, "byzantine:2", None, 44),
    Request(9, "byzantine:2 crash:3", None, 73),
]
HELD_OUT = [
    Request(8, "byzantine:2", None, 40),
    Request(10, "byzantine:2", None, 49),
    Request(9, "byzantine:2 crash:3", 5, 81),
    Request(8, "byzantine:1,crash:2", None, 50),
    Request(7, "byzantine:1,crash:1", 4, 28),
    Request(7, "byzantine:1,crash:1,uniform", None, 33),
    Request(7, "crash:3,uniform", 4, 36),
]


def attempt(request: Request, size: int, seconds: float, seed: int) -> tuple[float, bool]:
    """The CPU seconds of one team, and whether it met the request."""
    started, finds = time.process_time(), list[Found]()
    read = {Searcher(request.goal, seed * size + member): 0 for member in range(size)}
    for searcher in cycle(read):
        if time.process_time() - started > size * seconds or request.best(finds) <= request.budget:
            break
        searcher.aim([(request.budget, request.max_steps)])
        for found in finds[read[searcher] :]:
            searcher.add_seed(found.source, request.n)
            searcher.raise_bar((found.messages, found.steps))
        finds += searcher.run(0.1).found
        read[searcher] = len(finds)
    spent = time.process_time() - started
    answers = [found for found in finds if request.best([found]) <= request.budget]
    if answers:
        confirm(request, answers[0])
    return spent, bool(answers)


@click.command(help=__doc__)
@click.argument("names", nargs=-1)
@click.option("--held-out", is_flag=True, help="The requests on which nothing was tuned.")
@click.option("--team", default=1, help="Searchers in each run.")
@click.option("--seconds", default=10.0, help="CPU seconds for each searcher.")
@click.option("--runs", default=12)
@click.option("--first-seed", default=0)
@cores_option
def main(
    names: tuple[str, ...], held_out: bool, team: int, seconds: float, runs: int, first_seed: int, cores: int
) -> None:
    listed = HELD_OUT if held_out else TUNED_ON
    requests = [one for one in listed if not names or any(name in str(one) for name in names)]
    seeds = range(first_seed, first_seed + runs)
    with ProcessPoolExecutor(cores) as pool:
        pending = [pool.map(partial(attempt, request, team, seconds), seeds) for request in requests]
        for request, results in zip(requests, pending, strict=True):
            attempts = sorted(results)
            times = " ".join(f"{spent:.0f}" for spent, met in attempts if met)
            click.echo(f"{request}: {summary(attempts)} {times}")


if __name__ == "__main__":
    main()
