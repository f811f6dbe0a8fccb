"""Times the main job beside other checkouts: `rbfoundry search` with default options, from an empty folder.

    python -m benchmarks.releases OLD/.venv/bin/python OLDER/.venv/bin/python --seed 5

The checkouts take turns on each request, this one first. A wait runs from the command's start to the proven,
saved and live-confirmed answer. Every answer is proved again.
"""

import random
import sys
from collections.abc import Iterator

import click

from benchmarks.search.records import Answer, ask
from benchmarks.search.sizes import Request


def drawn(rng: random.Random) -> Iterator[Request]:
    """Five loose budgets, and one of five messages a node against two liars, which is near the record."""
    for faults, smallest in [
        ("crash:3", 7),
        ("byzantine:1,crash:1", 7),
        ("byzantine:2", 7),
        ("byzantine:2 crash:3", 9),
        ("byzantine:3", 10),
    ]:
        n = rng.randint(smallest, 16)
        yield Request(n, faults, None, 4 * n**2)
    n = rng.randint(10, 16)
    yield Request(n, "byzantine:2", None, 5 * n)


def in_words(answers: list[Answer]) -> str:
    costs = ", ".join(str(one.found.messages) if one.found else "none" for one in answers)
    return f"{costs} in {', '.join(f'{one.seconds:.1f}' for one in answers)} s"


@click.command(help=__doc__)
@click.argument("others", nargs=-1, type=click.Path(exists=True))
@click.option("--seed", default=1, help="Draws the sizes. The searches themselves are never seeded.")
@click.option("--runs", default=3, help="Of each request under each checkout.")
@click.option("--workers", type=int, help="The local clusters' size.  [default: one a core]")
def main(others: tuple[str, ...], seed: int, runs: int, workers: int | None) -> None:
    options: list[object] = ["--workers", workers] if workers else []
    for request in drawn(random.Random(seed)):
        turns = [[ask(request, options, python) for python in (sys.executable, *others)] for _ in range(runs)]
        click.echo(" | ".join([str(request), *(in_words(list(own)) for own in zip(*turns, strict=True))]))


if __name__ == "__main__":
    main()
