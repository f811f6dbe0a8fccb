"""The differential run: the checker against the re-checker and the literal search, on near-miss protocols.

    python -m benchmarks.differential --cases build/near-misses.jsonl

Exits with 1 on any disagreement, or if the cases fall short of the mix that the run promises. A case on which
either side reaches a limit is counted as undecided, never as agreeing.
"""

import json
import os
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import Pool
from pathlib import Path

import click

from rbfoundry.recheck import Recheck, build_id
from testbed.differential import (
    Case,
    Limits,
    answer_again,
    compare,
    make_cases,
    shortfalls,
    shrink,
    with_neighbours,
)

WALKED_PERCENT = 36  # of the cases; the others are neighbours of these


def _load_or_make(path: Path | None, seed: int, total: int, jobs: int) -> list[Case]:
    if path and path.exists():
        with path.open() as lines:
            cases = [Case(*row[:-1], Recheck(*row[-1])) for row in map(json.loads, lines)]
    else:
        cases = make_cases(seed, total * WALKED_PERCENT // 100, jobs)
    if len(cases) < total:
        cases = with_neighbours(cases, total, jobs)
    stale = [index for index, case in enumerate(cases[:total]) if case.answer.build != build_id()]
    with Pool(jobs) as pool:
        for index, case in zip(stale, pool.map(answer_again, [cases[i] for i in stale], 20), strict=True):
            cases[index] = case
    if path:
        path.parent.mkdir(parents=True, exist_ok=True)
        draft = path.with_suffix(f".{os.getpid()}")
        draft.write_text("".join(json.dumps(case) + "\n" for case in cases))
        draft.replace(path)
    return cases[:total]


@click.command(context_settings={"show_default": True})
@click.option("--count", "wanted", default=200_000, help="Cases that both must decide. 5% more are made.")
@click.option("--seed", default=0, help="Seeds new cases.")
@click.option("--jobs", default=os.cpu_count() or 1, help="Processes.")
@click.option(
    "--cases",
    "path",
    type=click.Path(dir_okay=False, path_type=Path),
    help="Keep the cases here, or reuse them, with their answers if the re-checker's build is the same.",
)
@click.option("--max-states", default=Limits().full, help="For the checker with every reduction.")
@click.option("--stage-states", default=Limits().stage, help="For one earlier stage a case, up to n=8.")
@click.option("--literal-states", default=Limits().literal, help="For the literal search, up to n=5.")
def main(
    wanted: int,
    seed: int,
    jobs: int,
    path: Path | None,
    max_states: int,
    stage_states: int,
    literal_states: int,
) -> None:
    """Compare the checker with the re-checker and the literal search."""
    limits = Limits(max_states, stage_states, literal_states)
    cases = _load_or_make(path, seed, wanted * 105 // 100, jobs)
    tally = Counter({"cases": len(cases), "cases with a disagreement": 0})
    disputed = []
    with ProcessPoolExecutor(jobs) as pool:  # A Pool would wait for ever if a checker ended its process.
        results = pool.map(partial(compare, limits=limits), cases, chunksize=20)
        for done, (case, (counts, problems)) in enumerate(zip(cases, results, strict=True), 1):
            tally.update(counts)
            if problems:
                disputed.append(case)
                click.echo(f"case {done}, n={case.n} {case.fault}: {problems[0]}", err=True)
            if done % 10_000 == 0:
                click.echo(f"{done} compared, {len(disputed)} with a disagreement", err=True)
    tally["cases with a disagreement"] = len(disputed)
    for case in sorted(disputed, key=lambda case: (case.n, len(case.source)))[:3]:
        small, problems = shrink(case, limits)
        click.echo(f"DISAGREEMENT at --n {small.n} --fault {small.fault}: {problems}\n{small.source}")
    for name, number in sorted(tally.items()):
        click.echo(f"{name:45} {number:>15,}")
    click.echo(f"{build_id()}, {sum(os.times()[:4]):.0f} CPU seconds in all")
    missing = shortfalls(tally, wanted)
    for shortfall in missing:
        click.echo(f"SHORT: {shortfall}")
    sys.exit(1 if disputed or missing else 0)


if __name__ == "__main__":
    main()
