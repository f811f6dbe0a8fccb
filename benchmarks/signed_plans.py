"""Compares signed plans on the example networks with the unsigned plans of another checkout.

    python -m benchmarks.signed_plans OLD/.venv/bin/python

The two take turns at `rbfoundry search --network`, each with an empty ledger and no limit on delay. Every
plan is proved again. It exits with 1 unless each network's median signed price is at least 20% lower.
"""

import sys
from statistics import median

import click

from benchmarks.network_targets import ask
from testbed.networks.known import NETWORKS, problem_of

MOST_SHARE = 0.8


def in_words(answers: tuple[tuple[float, float], ...]) -> str:
    prices = ", ".join(f"{price:.0f}" for price, _ in answers)
    return f"{prices} in {median(seconds for _, seconds in answers):.1f} s"


@click.command(help=__doc__)
@click.argument("other", type=click.Path(exists=True))
@click.argument("names", nargs=-1)
@click.option("--runs", default=3, help="Of each network under each checkout.")
@click.option("--workers", type=int, help="The local clusters' size.  [default: one a core]")
def main(other: str, names: tuple[str, ...], runs: int, workers: int | None) -> None:
    options, missed = [f"--workers={workers}"] * bool(workers), False
    for name in names or NETWORKS:
        problem = problem_of(name)
        turns = [
            (ask(problem.with_signature(), None, options), ask(problem, None, options, other))
            for _ in range(runs)
        ]
        signed, unsigned = zip(*turns, strict=True)
        price, before = (median(price for price, _ in answers) for answers in (signed, unsigned))
        is_met = 0 < price / before <= MOST_SHARE
        click.echo(
            f"{'met   ' if is_met else 'MISSED'} {name}: {price / before - 1:+.1%}. "
            f"Signed {in_words(signed)}; unsigned {in_words(unsigned)}"
        )
        missed |= not is_met
    sys.exit(missed)


if __name__ == "__main__":
    main()
