"""The wall time of `rbfoundry search` on an empty folder, start-up and shutdown included.

    python benchmarks/interfaces/waits.py main cold untuned

Every answer is proved again afterwards. A request that gets no protocol counts as an infinite wait.
benchmarks/mixes.py times running clusters.
"""

import json
import math
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import click
import msgspec

from rbfoundry import api
from rbfoundry.language.cost import floodable
from rbfoundry.language.parse import parse
from rbfoundry.proof.prove import prove

MAIN_JOBS = ((7, "byzantine:2", 90), (16, "byzantine:2", 240), (16, "crash:3", 100))
TIGHT_BUDGETS: dict[str, Callable[[int], int]] = {
    "byzantine:2": lambda n: 6 * (n + 4),
    "crash:3": lambda n: 4 * (n - 1),
    "byzantine:1": lambda n: 3 * (n - 1),
    "crash:2": lambda n: 3 * (n - 1),
    "crash:1": lambda n: 2 * (n - 1),
}
SIZES = range(7, 17)
LARGER_SIZES = (20, 24)
# Budgets by group size, 10% above the cheapest protocol that one 10 s search on three workers found.
UNTUNED_BUDGETS: dict[tuple[str, ...], dict[int, int]] = {
    ("crash:4",): {7: 33, 9: 44, 12: 60, 16: 82},
    ("byzantine:3",): {12: 161, 16: 189},
    ("crash:2,uniform",): {7: 26, 9: 33, 12: 42, 16: 56},
    ("byzantine:1,crash:1",): {7: 36, 9: 47, 12: 59, 16: 78},
    ("crash:3", "byzantine:2"): {9: 106, 12: 116, 16: 155},
}


@dataclass
class Bench:
    """`limit` is how long a request may search before it counts as unanswered."""

    seed: int
    samples: int
    workers: int | None
    limit: float
    answers: list[tuple[api.Question, api.Found]] = field(default_factory=list)
    results: dict[str, Any] = field(default_factory=dict)

    def command(self, *words: object) -> subprocess.CompletedProcess[str]:
        sized = ["--workers", self.workers] if self.workers is not None and words[0] != "down" else []
        line = [sys.executable, "-m", "rbfoundry", *map(str, [*words, *sized])]
        return subprocess.run(line, capture_output=True, text=True, check=False)

    def tight(self, count: int, salt: str) -> list[api.Question]:
        """The fault models in turn, each at group sizes drawn without repeats."""
        draw = random.Random(f"{self.seed}/{salt}")
        sizes = {fault: draw.sample(SIZES, len(SIZES)) for fault in TIGHT_BUDGETS}
        shapes = [
            (fault, sizes[fault][turn % len(SIZES)]) for turn in range(count) for fault in TIGHT_BUDGETS
        ]
        return [
            api.Question(n, (fault,), TIGHT_BUDGETS[fault](n), first=True, seconds=self.limit)
            for fault, n in shapes[:count]
        ]

    def timed_command(self, question: api.Question, *options: object) -> tuple[float, list[api.Found]]:
        """The wall time of `rbfoundry search` on an empty folder, start-up and shutdown included."""
        faults = [f"--fault={fault}" for fault in question.faults]
        shape = "--n", question.n, *faults, "--budget", question.budget
        with tempfile.TemporaryDirectory() as data:
            started = time.perf_counter()
            run = self.command("search", *shape, "--data", data, "--json", *options)
            wait = time.perf_counter() - started
        if run.returncode not in (0, 20):
            raise click.ClickException(f"search failed with {run.returncode}: {run.stderr}")
        protocols = msgspec.convert(json.loads(run.stdout)["protocols"], list[api.Found])
        self.answers += [(question, protocol) for protocol in protocols]
        return wait if protocols else math.inf, protocols

    def report(
        self, name: str, waits: Sequence[float], questions: Sequence[api.Question], **more: float
    ) -> None:
        ordered, worst = sorted(waits), questions[waits.index(max(waits))]
        figures = {f"p{p}": ordered[math.ceil(len(ordered) * p / 100) - 1] for p in (50, 90, 99)} | more
        self.results[name] = figures | {"waits": list(waits)}
        shown = " ".join(f"{figure}={value:.4g}" for figure, value in figures.items())
        click.echo(f"{name}: {shown} (s; {len(waits)} requests; worst n={worst.n} {worst.faults[0]})")


def main_jobs(bench: Bench) -> None:
    """The default command from an empty folder: find, prove, save and live-confirm."""
    for n, fault, budget in MAIN_JOBS:
        wait, protocols = bench.timed_command(api.Question(n, (fault,), budget))
        live = protocols[0].proofs[0].live if protocols else None
        outcome = live.outcome if live else "not run"
        front = " ".join(f"{protocol.messages}@{protocol.steps}" for protocol in protocols)
        bench.results[f"main n={n} {fault}"] = {"wait": wait, "front": front, "live": outcome}
        click.echo(f"main n={n} {fault} budget {budget}: {wait:.1f} s, front {front}, live {outcome}")


def cold(bench: Bench) -> None:
    questions = bench.tight(bench.samples, "cold")
    waits = [bench.timed_command(question, "--first", "--time", bench.limit)[0] for question in questions]
    bench.report("cold", waits, questions)


def untuned(bench: Bench) -> None:
    """As `cold`, on sizes and fault models that the search was not tuned for, the slowest first."""
    questions = [
        api.Question(n, (fault,), budget(n)) for n in LARGER_SIZES for fault, budget in TIGHT_BUDGETS.items()
    ] + [
        api.Question(n, faults, budget)
        for faults, budgets in UNTUNED_BUDGETS.items()
        for n, budget in budgets.items()
    ]
    waits = {
        f"n={q.n} {'+'.join(q.faults)} {q.budget}": bench.timed_command(q, "--first", "--time", bench.limit)[
            0
        ]
        for q in questions
    }
    bench.results["untuned"] = waits
    for shape in sorted(waits, key=waits.__getitem__, reverse=True):
        click.echo(f"{shape}: {waits[shape]:.2f} s")


def check_answers(answers: Sequence[tuple[api.Question, api.Found]]) -> int:
    """Prove each distinct answer again, outside the cluster. Returns how many there were."""
    for question, found in answers:
        if found.messages > question.budget:
            raise click.ClickException(
                f"{found.key} costs {found.messages}, over the budget of {question.budget}"
            )
    distinct = {
        (q.models(), f.source, tuple(proof.key for proof in f.proofs), f.key, f.messages, f.steps)
        for q, f in answers
    }
    for models, source, keys, key, messages, steps in distinct:
        verdicts = [prove(source, model) for model in models]
        right = (
            all(verdict.outcome == "verified" for verdict in verdicts)
            and tuple(verdict.key for verdict in verdicts) == keys
            and key == keys[0]
            and messages == max(verdict.messages for verdict in verdicts)
            and steps == max(verdict.steps for verdict in verdicts)
        )
        if not right or any(floodable(parse(source, model), model) for model in models):
            raise click.ClickException(f"a wrong answer under {models[0].fault}:\n{source}")
    return len(distinct)


SCENARIOS: dict[str, Callable[[Bench], None]] = {
    "main": main_jobs,
    "cold": cold,
    "untuned": untuned,
}


@click.command(help=__doc__)
@click.argument("scenarios", nargs=-1, type=click.Choice(list(SCENARIOS)))
@click.option("--seed", default=1, help="Draws the requests. The searches themselves are never seeded.")
@click.option("--samples", default=20, help="Requests for cold.")
@click.option("--workers", type=int, help="The local clusters' size.  [default: one a core]")
@click.option("--limit", default=120.0, help="Seconds after which a request counts as unanswered.")
@click.option("--out", type=click.Path(path_type=Path), help="Write every wait here, as JSON.")
def main(scenarios: tuple[str, ...], out: Path | None, **settings: Any) -> None:
    bench = Bench(**settings)
    for name in scenarios or SCENARIOS:
        SCENARIOS[name](bench)
    click.echo(f"checked: {len(bench.answers)} answers, {check_answers(bench.answers)} distinct, all right")
    if out:
        out.write_text(json.dumps(bench.results))


if __name__ == "__main__":
    main()
