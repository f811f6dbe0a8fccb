"""Weighs what the search learns, in CPU seconds of one worker to a first answer. Each answer is proved again.

python -m benchmarks.learning policies | ablations | memory | together [--hard | --deep]
python -m benchmarks.learning rate
"""

import math
import os
import statistics
import time
from collections.abc import Callable, Iterable
from functools import partial
from typing import NamedTuple

import click

from benchmarks.alternatives import search_policies as others
from benchmarks.search import DEEP, FAULTS, HELD_OUT, SLICE, first_answer, goal_for, in_parallel, label, tight
from rbfoundry.catalog.traces import trace_in
from rbfoundry.search.goal import Checked, Goal, Harvest
from rbfoundry.search.learner import Learner
from rbfoundry.search.screens import trials_for
from rbfoundry.search.searcher import Searcher
from rbfoundry.search.settings import Settings
from rbfoundry.worker.proving import record_of

Maker = Callable[[Goal, int], Searcher]

# Nothing was tuned on these either: harder fault models, and budgets close to the cheapest protocol known.
HARD = [
    goal_for(13, "byzantine:2", 86),
    goal_for(13, "byzantine:3", 158),
    goal_for(15, "byzantine:1,crash:1", 71),
    goal_for(13, "byzantine:2,crash:1,uniform", 140),
    goal_for(13, "crash:2,uniform", 44),
    goal_for(11, "crash:3,uniform", 57),
    goal_for(13, "crash:3 byzantine:2", 126),
    goal_for(13, "crash:2 byzantine:1", 57),
]
# What a ledger has served: tight requests at two other sizes, and the hard models in a smaller group.
EARLIER = [tight(n, fault) for fault in FAULTS for n in (7, 12)] + [
    goal_for(10, " ".join(model.fault for model in goal.models), budget)
    for goal, budget in zip(HARD, (62, 138, 50, 119, 35, 53, 114, 44), strict=True)
]
LEDGERS = 4  # the seeds are shared among so many, so that one lucky ledger decides nothing
SERVING_WORKERS, SERVING_SECONDS = 4, 0.5


def varied(**changes: object) -> Maker:
    return lambda goal, seed: Searcher(goal, seed, settings=Settings(**changes))


POLICIES: dict[str, Maker] = {
    "default": Searcher,
    "cross-entropy": others.CrossEntropy,
    "annealing": others.Annealing,
    "sampling": others.Sampling,
}
ABLATIONS: dict[str, Maker] = {
    "default": Searcher,
    "no learning": varied(learn_edits=False),
    "no traces": varied(traces=False),
    "neither": varied(learn_edits=False, traces=False),
    "no keys": varied(keys=False),
    "no growth": varied(growth=False),
    "no probes": lambda goal, seed: others.with_checker_for_screens(goal, seed, trials_for(goal.models)),
    "no screens": lambda goal, seed: others.with_checker_for_screens(goal, seed, []),
}


class Team:
    """Workers that take turns on one core, while a learner reads their verdicts and gives them weights."""

    WORKERS, SLICES = 4, 25  # between weights

    def __init__(self, goal: Goal, seed: int, *, learner: bool = True, **changes: object) -> None:
        seeds = range(seed * self.WORKERS, (seed + 1) * self.WORKERS)
        self._workers = [varied(**changes)(goal, own) for own in seeds]
        self._learner, self._slices = Learner() if learner else None, 0
        self._saved: set[str] = set()

    def run(self, seconds: float) -> Harvest:
        self._slices += 1
        harvest = self._workers[self._slices % self.WORKERS].run(seconds)
        if self._learner:
            for one in harvest.checked:
                if one.key not in self._saved:
                    self._saved.add(one.key)
                    self._learner.learn(one.note, one.verdict.trace is None, one.verdict.trace)
            if not self._slices % self.SLICES:
                weights = self._learner.weights()
                for worker in self._workers:
                    worker.set_weights(weights)
        return harvest


TEAMS: dict[str, Maker] = {
    "no learning": partial(Team, learner=False, learn_edits=False),
    "each learns alone": partial(Team, learner=False),
    "with a learner": Team,
}


class Served(NamedTuple):
    """What one request left in a ledger."""

    goal: Goal
    verdicts: list[Checked]
    texts: list[str]


def serve(goal: Goal, ledger: int) -> Served:
    verdicts, texts = {}, []
    for worker in range(SERVING_WORKERS):
        searcher = Searcher(goal, ledger * SERVING_WORKERS + worker)
        until = time.process_time() + SERVING_SECONDS
        while time.process_time() < until:
            harvest = searcher.run(SLICE)
            texts += [found.source for found in harvest.found]
            for one in harvest.checked:
                verdicts.setdefault(one.key, one)
    return Served(goal, list(verdicts.values()), texts)


def weights_from(served: Iterable[Served], *, traces: bool = True) -> bytes:
    learner = Learner()
    for one in (verdict for request in served for verdict in request.verdicts):
        learner.learn(one.note, one.verdict.trace is None, one.verdict.trace if traces else None)
    return learner.weights()


def faults_of(goal: Goal) -> set[str]:
    return {model.fault for model in goal.models}


def remembering(goals: list[Goal]) -> dict[str, Maker]:
    """Searches that start from a ledger. Filling and reading it is off their clocks."""
    ledgers = [in_parallel(serve, [(goal, ledger) for goal in EARLIER]) for ledger in range(LEDGERS)]
    everything = [weights_from(served) for served in ledgers]
    traceless = [weights_from(served, traces=False) for served in ledgers]
    strangers = {
        goal: [
            weights_from(r for r in served if not faults_of(r.goal) & faults_of(goal)) for served in ledgers
        ]
        for goal in goals
    }

    def trained(weights: list[bytes], **changes: object) -> Maker:
        return lambda goal, seed: Searcher(goal, seed, weights[seed % LEDGERS], Settings(**changes))

    def seeded(goal: Goal, seed: int) -> Searcher:
        searcher = Searcher(goal, seed, everything[seed % LEDGERS])
        for request in ledgers[seed % LEDGERS]:
            for text in request.texts if faults_of(request.goal) == faults_of(goal) else ():
                searcher.add_seed(text, request.goal.n)
        return searcher

    return {
        "no learning": ABLATIONS["no learning"],
        "empty ledger": Searcher,
        "weights": trained(everything),
        "of other faults": lambda goal, seed: trained(strangers[goal])(goal, seed),
        "edits only": trained(everything, learn_rules=False),
        "rules only": trained(everything, learn_edits=False),
        "no saved traces": trained(traceless),
        "weights and texts": seeded,
    }


def rate() -> None:
    """What the learner's process does with each saved verdict, once it has the page that holds it."""
    served = in_parallel(serve, [(goal, 0) for goal in EARLIER])
    feed = [record_of(one.source, one.verdict, one.note) for request in served for one in request.verdicts]
    failed, noted = sum(one.outcome == "failed" for one in feed), sum(len(one.note or b"") for one in feed)
    click.echo(
        f"{len(feed)} verdicts, {failed} of them failures, with notes of {noted / len(feed):.0f} bytes"
    )
    learner, started = Learner(), time.process_time()
    for one in feed * 20:
        trace = trace_in(one.body) if one.outcome == "failed" else None
        learner.learn(one.note or b"", trace is None, trace)
    click.echo(f"the learner reads {learner.verdicts / (time.process_time() - started):,.0f} a CPU second")
    weights, searcher, started = learner.weights(), Searcher(HARD[0], 0), time.process_time()
    searcher.set_weights(weights)
    click.echo(f"a worker takes up {len(weights)} bytes in {1000 * (time.process_time() - started):.1f} ms")


_compared: dict[str, Maker] = {}  # forked processes inherit it, since closures cannot be sent to them


def run(name: str, goal: Goal, seed: int, cap: float) -> float:
    return first_answer(_compared[name], goal, seed, cap)


def compare(makers: dict[str, Maker], goals: list[Goal], seeds: range, cap: float) -> None:
    """The makers take turns, seed by seed, so that a busy spell of the machine slows them alike."""
    _compared.update(makers)
    jobs = [(name, goal, seed, cap) for seed in seeds for goal in goals for name in makers]
    results = list(zip(jobs, in_parallel(run, jobs), strict=True))

    def row(title: str, some: list[Goal], figure: Callable[[list[float]], str]) -> None:
        times = [sorted(t for job, t in results if job[0] == name and job[1] in some) for name in makers]
        click.echo(f"| {title} | {' | '.join(map(figure, times))} |")

    def mean(times: list[float]) -> str:
        stopped = f" ({times.count(math.inf)})" if math.inf in times else ""
        return f"{statistics.mean(min(one, cap) for one in times):.3f}{stopped}"

    def quantile(share: float) -> Callable[[list[float]], str]:
        return lambda times: f"{times[math.ceil(share * len(times)) - 1]:.3f}".replace("inf", f">{cap:g}")

    click.echo(f"CPU seconds over {len(seeds)} seeds. Runs stopped at {cap:g} s (in brackets) count as that.")
    click.echo(f"| request | {' | '.join(makers)} |")
    for goal in goals:
        row(label(goal), [goal], mean)
    row("mean", goals, mean)
    for title, share in (("median", 0.5), ("p90", 0.9), ("p99", 0.99)):
        row(title, goals, quantile(share))


@click.command(help=__doc__)
@click.argument("table", type=click.Choice(["policies", "ablations", "memory", "together", "rate"]))
@click.option("--hard", is_flag=True, help="Use hard fault models and close budgets, not the tight requests.")
@click.option("--deep", is_flag=True, help="Use budgets as low as a record's.")
@click.option("--seeds", default=20)
@click.option("--first-seed", default=1000)
@click.option("--cap", default=8.0, help="CPU seconds for one run.")
@click.option("--skip", multiple=True, help="A column to leave out.")
@click.option("--jobs", default=os.cpu_count(), help="Processes.")
def main(
    table: str, hard: bool, deep: bool, seeds: int, first_seed: int, cap: float, skip: tuple[str], jobs: int
) -> None:
    click.get_current_context().obj = jobs
    if table == "rate":
        rate()
        return
    goals = DEEP if deep else HARD if hard else HELD_OUT
    tables = {"policies": POLICIES, "ablations": ABLATIONS, "together": TEAMS}
    makers = tables.get(table) or remembering(goals)
    kept = {name: maker for name, maker in makers.items() if name not in skip}
    compare(kept, goals, range(first_seed, first_seed + seeds), cap)


if __name__ == "__main__":
    main()
