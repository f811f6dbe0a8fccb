"""Asks for drawn networks under dense fault models, with default options and an empty ledger.

Every run starts its own cluster, and its time includes that. Every plan is proved again.
"""

from itertools import count
from statistics import fmean

import click

from benchmarks.network_targets import ask
from rbfoundry.core.problem import Problem
from rbfoundry.language.plan_bounds import lowest_price
from testbed.networks.realistic import drawn_network

FAULTS = ("byzantine:2 crash:3", "byzantine:3", "byzantine:2,crash:1", "byzantine:2,outage:1@site")


def dense_request(number: int) -> Problem:
    """The fault models take turns. Its network is the first from this number on that no theorem rules out."""
    faults = FAULTS[number % len(FAULTS)].split()
    problems = (Problem.on_network(drawn_network(seed).network_text, faults) for seed in count(1001 * number))
    return next(problem for problem in problems if all(map(lowest_price, problem.origins())))


@click.command(help=__doc__)
@click.argument("numbers", nargs=-1, type=int)
def main(numbers: tuple[int, ...]) -> None:
    for number in numbers:
        problem = dense_request(number)
        sizes = "+".join(str(site.bit_count()) for site in problem.network.sites.values())
        (price, seconds), bound = ask(problem, None), fmean(map(lowest_price, problem.origins()))
        click.echo(
            f"{number}, {sizes}, {' '.join(problem.faults)}: {price:.0f}/{bound:.0f} in {seconds:.1f} s"
        )


if __name__ == "__main__":
    main()
