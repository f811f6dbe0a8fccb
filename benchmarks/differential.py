"""The differential run: the checker against the re-checker and the literal search, on near-miss protocols.

    python -m benchmarks.differential --cases build/near-misses.jsonl

Exits with 1 on any disagreement, or if the cases fall short of the mix that the run promises. A case on which
either side reaches a limit is counted as undecided, never as agreeing.
"""

import json
import os
import sys
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from functools import partial
from itertools import count, islice
from multiprocessing import Pool
from pathlib import Path
from typing import NamedTuple

import click

from rbfoundry.check import check
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Outcome, Reason
from rbfoundry.language.canonical import canonical
from rbfoundry.language.parse import parse
from rbfoundry.recheck import Recheck, build_id
from testbed.near_misses import second_opinion, walk

WALK_LENGTH = 40
TINY_WALK_EVERY = 25
STAGES = [stage for stage in Reduction if stage not in (Reduction.NONE, Reduction.FULL)]
LIMITS = (Reason.STATE_LIMIT, Reason.MEMORY_LIMIT, Reason.TIME_LIMIT, Reason.TOO_LARGE)
LARGEST_LITERAL_GROUP = 5
LARGEST_STAGED_GROUP = 8


class Case(NamedTuple):
    key: str
    source: str
    n: int
    fault: str
    answer: Recheck


class Limits(NamedTuple):
    """The most states for the checker as shipped, for an earlier stage of it, and for the literal search."""

    full: int = 300_000
    stage: int = 5_000
    literal: int = 5_000
    exhaustive: int = 3_000_000


def _walk(seed: int, number: int) -> list[Case]:
    return [
        Case(canonical(parse(text, model)).key(model), text, model.n, model.fault, answer)
        for text, model, answer in walk(f"{seed}/{number}", WALK_LENGTH, number % TINY_WALK_EVERY == 1)
    ]


def distinct(walks: Iterable[list[Case]]) -> Iterator[Case]:
    """One case for each key. The key covers the group's size and fault model."""
    seen = set()
    for cases in walks:
        for case in cases:
            if case.key not in seen:
                seen.add(case.key)
                yield case


def make_cases(seed: int, total: int, jobs: int = 1) -> list[Case]:
    """The same cases for the same seed, however many jobs make them."""
    if jobs == 1:
        return list(islice(distinct(_walk(seed, number) for number in count()), total))
    with Pool(jobs) as pool:
        return list(islice(distinct(pool.imap(partial(_walk, seed), range(total))), total))


def _literal_limit(case: Case, limits: Limits) -> int:
    """The literal search finds violations early, but a pass at n=4 takes it a million states at the least."""
    if case.n < 4:
        return 40 * limits.literal
    smallest = case.n == 4 and "byzantine" not in case.fault and (case.answer.messages or 0) <= 9
    return limits.exhaustive if smallest and case.key.endswith("0") else limits.literal


def compare(case: Case, limits: Limits) -> tuple[Counter[str], list[str]]:
    """What was compared on one case, and each disagreement."""
    model = Model.parse(case.n, case.fault)
    protocol = parse(case.source, model)
    answer = case.answer
    tally = Counter([f"re-checker {answer.outcome}", f"n {case.n:2}", f"fault {case.fault}"])
    tally.update(f"uses {word}" for word in ("relay", "and", "next") if f" {word} " in case.source)
    if answer.outcome == "inconclusive":
        return tally, [] if "time limit" in answer.reason else [answer.reason]

    searches = [("checker", Reduction.FULL, limits.full)]
    if case.n <= LARGEST_STAGED_GROUP:
        searches.append(("earlier stage", STAGES[int(case.key, 16) % len(STAGES)], limits.stage))
    if case.n <= LARGEST_LITERAL_GROUP:
        searches.append(("literal search", Reduction.NONE, _literal_limit(case, limits)))
    expected = answer.outcome, answer.messages, answer.steps
    problems = []
    group = " (n under 4)" if case.n < 4 else ""
    for name, stage, most_states in searches:
        started = time.process_time()
        verdict = check(protocol, model, reduce=stage, max_states=most_states)
        tally[f"{name} CPU microseconds"] += round((time.process_time() - started) * 1e6)
        undecided = verdict.reason in LIMITS
        got = answer.outcome if undecided else verdict.outcome.value, verdict.messages, verdict.steps
        if got != expected:
            problems.append(
                f"--reduce {stage.value} gives {got} ({verdict.reason}), the re-checker {expected}"
            )
        elif verdict.outcome is not Outcome.INCONCLUSIVE and (flaw := verdict.flaw(protocol)):
            problems.append(f"--reduce {stage.value}: {flaw}")
        else:
            tally[
                f"{name} undecided{group}" if undecided else f"{name} agrees on {answer.outcome}{group}"
            ] += 1
    return tally, problems


def shrink(case: Case, limits: Limits) -> tuple[Case, list[str]]:
    """Drop rules for as long as a disagreement remains."""
    lines = case.source.splitlines(keepends=True)
    for index, line in enumerate(lines):
        if line.startswith(("at ", "on ")) and sum(":" in other for other in lines) > 1:
            source = "".join(lines[:index] + lines[index + 1 :])
            smaller = _answer_again(case._replace(source=source))
            if compare(smaller, limits)[1]:
                return shrink(smaller, limits)
    return case, compare(case, limits)[1]


def shortfalls(tally: Counter[str], wanted: int) -> list[str]:
    verified = tally["checker agrees on verified"]
    decided = verified + tally["checker agrees on failed"]
    needed = [f"n {n:2}" for n in range(4, 17)] + ["uses relay", "uses and", "uses next"]
    needed += ["fault crash:1", "fault crash:1,uniform", "fault byzantine:1", "fault byzantine:1,crash:1"]
    needed += ["fault byzantine:1,crash:1,uniform", "literal search agrees on verified (n under 4)"]
    missing = [f"no case has: {name}" for name in needed if not tally[name]]
    if decided < wanted:
        missing.append(f"only {decided} of the {wanted} wanted cases were decided by both")
    if 4 * verified < decided:
        missing.append("under a quarter are verified")
    return missing


def _answer_again(case: Case) -> Case:
    return case._replace(answer=second_opinion(case.source, Model.parse(case.n, case.fault)))


def _load_or_make(path: Path | None, seed: int, total: int, jobs: int) -> list[Case]:
    if path and path.exists():
        with path.open() as lines:
            cases = [Case(*row[:-1], Recheck(*row[-1])) for row in map(json.loads, lines)]
        stale = [index for index, case in enumerate(cases[:total]) if case.answer.build != build_id()]
        if not stale:
            return cases[:total]
        with Pool(jobs) as pool:
            for index, case in zip(
                stale, pool.map(_answer_again, [cases[i] for i in stale], 20), strict=True
            ):
                cases[index] = case
    else:
        cases = make_cases(seed, total, jobs)
    if path:
        path.parent.mkdir(parents=True, exist_ok=True)
        draft = path.with_suffix(f".{os.getpid()}")
        draft.write_text("".join(json.dumps(case) + "\n" for case in cases))
        draft.replace(path)
    return cases[:total]


@click.command(context_settings={"show_default": True})
@click.option("--count", "wanted", default=200_000, help="Cases that both must decide. 10% more are made.")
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
    cases = _load_or_make(path, seed, wanted * 110 // 100, jobs)
    tally = Counter({"cases": len(cases), "cases with a disagreement": 0})
    disputed = []
    with Pool(jobs) as pool:
        results = pool.imap(partial(compare, limits=limits), cases, chunksize=20)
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
