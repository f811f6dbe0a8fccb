"""Holds the whole product to its targets for the search, with default options and an empty ledger each time.

    python -m benchmarks.search_targets [records] [loose] [none] [families] [--baseline PYTHON]

records    each of the cheapest costs known is met in 9 runs of 10, within 10 s
loose      a loose budget's answer is near the cheapest known, and no later than the baseline's
none       `none-found` is no later than the baseline's
families   no family of held-out requests is slower than the baseline's, and easy ones take under 0.5 s

Every run starts its own cluster, and its time includes that. The baseline is another checkout, whose runs
alternate with this one's. Every answer is proved again. The exit status is 1 if a target is missed.
"""

import math
import random
import statistics
import sys
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import click

from benchmarks.grid import drawn_requests
from benchmarks.search.records import Answer, ask
from benchmarks.search.sizes import Request, save
from rbfoundry.language.theorems import lower_bound
from rbfoundry.search.goal import Goal

TWO_MODELS = "byzantine:2 crash:3"
RECORDS = [
    Request(7, "byzantine:2", None, 38),
    Request(7, "byzantine:2", 4, 40),
    Request(9, "byzantine:2", None, 44),
    Request(16, "byzantine:2", None, 78),
    Request(9, TWO_MODELS, None, 73),
    Request(13, TWO_MODELS, None, 89),
]
# Each budget here is the cheapest cost that was known when the targets were set.
BEST_KNOWN = [
    *(one for one in RECORDS[:5] if not one.max_steps),
    Request(13, TWO_MODELS, None, 88),
    Request(12, "byzantine:1,crash:1", None, 48),
    Request(12, "crash:3,uniform", None, 56),
    Request(10, "byzantine:1,crash:2", None, 67),
    Request(15, "byzantine:2,crash:1", None, 115),
    Request(13, "byzantine:3", None, 115),
    Request(16, "byzantine:3", None, 137),
    Request(18, "byzantine:3", None, 139),
    Request(12, "byzantine:3", 2, 212),
    Request(16, "byzantine:4", None, 205),
    Request(20, "byzantine:4", None, 256),
    Request(16, "byzantine:4", 2, 451),
    Request(24, "byzantine:5", None, 398),
]
UNMET = [Request(7, "byzantine:2"), Request(16, "byzantine:2"), Request(13, "byzantine:3")]
EASY = [
    Request(7, "byzantine:2", None, 66),
    Request(16, "crash:3", None, 60),
    Request(12, "byzantine:1", None, 33),
]
RECORD_SECONDS, EASY_SECONDS = 10, 0.5
NOISE = 1.1
"""A wait counts as longer than the baseline's if it is over this many times as long."""

Result = tuple[bool, str]
"""Whether a target was met, and the figures."""


@dataclass
class Bench:
    runs: int
    workers: int | None
    baseline: str | None
    keep: Path | None
    only: str

    def alternately(self, request: Request, runs: int, *options: object) -> tuple[list[Answer], list[Answer]]:
        """This checkout's answers, and the baseline's."""
        own, other = [], []
        for _ in range(runs):
            own.append(self.ask(request, *options))
            if self.baseline:
                other.append(self.ask(request, *options, python=self.baseline))
        return own, other

    def ask(self, request: Request, *options: object, python: str = sys.executable) -> Answer:
        answer = ask(request, [*options, *(["--workers", self.workers] if self.workers else [])], python)
        if self.keep and (found := answer.found) and python == sys.executable:
            save(self.keep, request, found)
        return answer

    def chosen(self, requests: list[Request]) -> list[Request]:
        return [request for request in requests if self.only in str(request)]


def waits(answers: list[Answer]) -> str:
    return " ".join(f"{seconds:.2f}" for seconds in sorted(one.seconds for one in answers)) or "not run"


def costs(answers: list[Answer]) -> list[float]:
    return sorted(one.found.messages if one.found else math.inf for one in answers)


def is_no_later(own: list[Answer], other: list[Answer]) -> bool:
    def median(answers: list[Answer]) -> float:
        return statistics.median(one.seconds for one in answers)

    return not other or median(own) <= NOISE * median(other)


def records(bench: Bench) -> Iterator[Result]:
    for request in bench.chosen(RECORDS):
        answers = [bench.ask(request) for _ in range(bench.runs)]
        met = sum(one.found is not None and one.seconds <= RECORD_SECONDS for one in answers)
        unmet = costs(answers).count(math.inf)
        yield (
            met >= 0.9 * bench.runs,
            f"{request}: {met} of {bench.runs} in time ({waits(answers)} s), {unmet} unmet",
        )


def loose(bench: Bench) -> Iterator[Result]:
    for request in bench.chosen(BEST_KNOWN):
        own, other = bench.alternately(request._replace(budget=4 * request.n**2), min(bench.runs, 3))
        margin = 1.03 if max(model.liars for model in request.goal.models) <= 2 else 1.05
        is_near = statistics.median(costs(own)) <= margin * request.budget
        figures = f"{costs(own)} in {waits(own)} s; baseline {costs(other)} in {waits(other)}"
        yield is_near and is_no_later(own, other), f"{request}: {figures}"


def none(bench: Bench) -> Iterator[Result]:
    for request in bench.chosen([one._replace(budget=lower_bound(one.goal.models)) for one in UNMET]):
        own, other = bench.alternately(request, min(bench.runs, 3))
        yield is_no_later(own, other), f"{request}: {waits(own)} s; baseline {waits(other)}"


def families_of(kind: str, goal: Goal) -> Iterator[str]:
    liars, crashes = (any(getattr(model, fault) for model in goal.models) for fault in ("liars", "crashes"))
    is_uniform = any(model.uniform for model in goal.models)
    yield "mixed" if liars and crashes else "liars" if liars else "uniform" if is_uniform else "crash"
    yield "small" if goal.n <= 10 else "medium" if goal.n <= 16 else "large"
    yield "close budgets" if kind == "close" else "tight budgets"
    if goal.max_steps:
        yield "limits on steps"


def families(bench: Bench) -> Iterator[Result]:
    for request in EASY:
        own, other = bench.alternately(request, bench.runs, "--first")
        is_quick = (
            all(one.found for one in own) and statistics.median(one.seconds for one in own) < EASY_SECONDS
        )
        yield is_quick, f"{request}: {waits(own)} s; baseline {waits(other)}"
    by_family: dict[str, tuple[list[Answer], list[Answer]]] = defaultdict(lambda: ([], []))
    for kind, goal in random.sample(
        drawn := list(drawn_requests("held-out")), min(10 * bench.runs, len(drawn))
    ):
        answers = bench.alternately(Request.of(goal.models, goal.max_steps, goal.budget), 1, "--first")
        for family in families_of(kind, goal):
            for kept, new in zip(by_family[family], answers, strict=True):
                kept += new
    for family, both in sorted(by_family.items()):
        means = [statistics.geometric_mean(one.seconds for one in some) for some in both if some]
        figures = [
            f"{mean:.2f} s, worst {max(one.seconds for one in some):.2f}, {costs(some).count(math.inf)} unmet"
            for mean, some in zip(means, both, strict=False)
        ]
        yield means[0] <= NOISE * means[-1], f"{family} ({len(both[0])}): {'; baseline '.join(figures)}"


PARTS = {part.__name__: part for part in (records, loose, none, families)}


@click.command(help=__doc__)
@click.argument("parts", nargs=-1, type=click.Choice(list(PARTS)))
@click.option("--runs", default=10, help="Of each record. The other parts run a request up to three times.")
@click.option("--workers", type=int, help="The cluster's size.  [default: by cores]")
@click.option("--baseline", type=click.Path(exists=True), help="The Python of another checkout.")
@click.option("--keep", type=click.Path(path_type=Path), help="Write the answers to this folder.")
@click.option("--only", default="", help="Only requests whose description holds this, such as 'n=16'.")
def main(
    parts: tuple[str, ...], runs: int, workers: int | None, baseline: str | None, keep: Path | None, only: str
) -> None:
    bench, missed = Bench(runs, workers, baseline, keep, only), False
    for part in parts or PARTS:
        for is_met, figures in PARTS[part](bench):
            click.echo(f"{'met   ' if is_met else 'MISSED'} {part}: {figures}")
            missed |= not is_met
    sys.exit(missed)


if __name__ == "__main__":
    main()
