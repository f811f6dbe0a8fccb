"""The checker on protocols with one role a node: records, the search's own finds, and irregular votes.

    python -m benchmarks.check.per_node

Times are CPU seconds on one core, and include parsing, costs and the key. Every verdict is compared with the
re-checker's. Exits with 1 if one differs or is inconclusive.
"""

import random
import time
from collections.abc import Iterator
from dataclasses import replace
from multiprocessing import Pool

import click

from rbfoundry.check import check
from rbfoundry.core.model import Model
from rbfoundry.language.parse import parse
from rbfoundry.language.resize import resized
from rbfoundry.search.goal import Goal
from rbfoundry.search.searcher import Searcher
from testbed import per_node
from testbed.check.sharp import hard_case
from testbed.near_misses import second_opinion
from testbed.records import RECORDS

Case = tuple[str, str, Model]
SECONDS = 30
SEARCHED = [
    *((n, "byzantine:3") for n in (13, 16, 32)),
    *((n, "byzantine:2,crash:1") for n in (12, 16)),
    *((16, faults) for faults in ("byzantine:2", "crash:4,uniform", "byzantine:2 crash:3")),
]


def records() -> Iterator[Case]:
    return ((record.name, record.source, model) for record in RECORDS for model in record.models)


def grown_records() -> Iterator[Case]:
    for record in RECORDS:
        for n in (n for n in (12, 16, 28) if n > record.models[0].n):
            models = [replace(model, n=n) for model in record.models]
            for grown in resized(record.source, record.models[0].n, models)[:1]:
                yield from ((f"{record.name} at n={n}", grown.source, model) for model in models)


def edited_records(seed: str) -> list[Case]:
    return [(seed, text, model) for text, model, _ in per_node.walk(seed, 12, most_nodes=16)]


def finds(n: int, faults: str, seed: int, seconds: float) -> list[Case]:
    """All that one search hands over."""
    models = tuple(Model.parse(n, fault) for fault in faults.split())
    searcher, end = Searcher(Goal(n, models), seed), time.process_time() + seconds
    found = []
    while time.process_time() < end:
        harvest = searcher.run(0.2)
        found += harvest.found + harvest.oversized
    return [
        (f"{faults}, n={n}, {one.messages}@{one.steps}", one.source, model)
        for one in found
        for model in models
    ]


def irregular_vote(seed: str) -> Case:
    """Bracha at n=16, where each node ignores a few senders of its own choice, and leaves a few out."""
    rng = random.Random(seed)
    names = ["origin", *(f"r{rank}" for rank in range(1, 16))]
    most = rng.randint(1, 3)

    def nearly_all() -> str:
        return "+".join(rng.sample(names, 16 - rng.randint(0, most)))

    lines = ["protocol vote", *(f"role {name} = 1" for name in names[1:]), "on broadcast: send A to all"]
    for name in names:
        lines += [
            f"at {name} on A from origin: send B to {nearly_all() if rng.random() < 0.2 else 'all'}",
            f"at {name} on B from 10 of {nearly_all()}: send C to all",
            f"at {name} on C from {rng.randint(3, 4)} of {nearly_all()}: send C to all",
            f"at {name} on C from {rng.randint(7, 9)} of {nearly_all()}: deliver",
        ]
    return seed, "\n".join(lines), Model(16, 2)


def measure(case: Case) -> tuple[float, float, int, str, str]:
    name, text, model = case
    started = time.process_time()
    verdict = check(parse(text, model), model, seconds=SECONDS)
    checked = time.process_time()
    second = second_opinion(text, model).outcome
    outcome = second if verdict.outcome == second else "WRONG OR UNDECIDED"
    return checked - started, time.process_time() - started, verdict.states, name, outcome


@click.command(context_settings={"show_default": True})
@click.option("--seed", default=0, help="Seeds the fresh protocols.")
@click.option("--walks", default=60, help="Of 12 edits each.")
@click.option("--search", default=15.0, help="CPU seconds for each of the searches whose finds are checked.")
@click.option("--votes", default=20, help="Irregular votes at n=16.")
@click.option("--jobs", default=4, help="Processes.")
def main(seed: int, walks: int, search: float, votes: int, jobs: int) -> None:
    """Time the checker on protocols with one role a node."""
    outcomes = set()
    with Pool(jobs) as pool:
        edits = pool.map(edited_records, [f"{seed}/{number}" for number in range(walks)], 1)
        found = pool.starmap(finds, [(*request, seed, search) for request in SEARCHED], 1)
        groups = {
            "records": list(records()),
            "records with listeners": list(grown_records()),
            "finds of the search": [case for cases in found for case in cases],
            "edited records": [case for cases in edits for case in cases],
            "irregular-n16.rbp": [("", hard_case("irregular-n16"), Model(16, 2))],
            "irregular votes": [irregular_vote(f"{seed}/{number}") for number in range(votes)],
        }
        for title, cases in groups.items():
            results = sorted(pool.map(measure, cases, 1))
            for outcome in sorted({result[-1] for result in results}, reverse=True):
                outcomes.add(outcome)
                some = [result for result in results if result[-1] == outcome]
                median, p99 = (some[len(some) * percent // 100][0] for percent in (50, 99))
                seconds, _, states, name, _ = some[-1]
                click.echo(
                    f"{title}, {len(some)} {outcome}: median {median:.3f}, p99 {p99:.3f}, "
                    f"slowest {seconds:.3f} ({states:,} states, {name}); "
                    f"with the re-check, slowest {max(result[1] for result in some):.3f}"
                )
    raise SystemExit(0 if outcomes <= {"verified", "failed"} else 1)


if __name__ == "__main__":
    main()
