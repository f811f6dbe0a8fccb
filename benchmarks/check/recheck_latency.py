"""How long a re-check takes: on the records, on fresh protocols, and on the largest groups.

    python -m benchmarks.check.recheck_latency [--against solver|lazy|unrolled]

Every answer is checked. With --against, an earlier design decides the same protocols, and must agree.
"""

import json
import lzma
import statistics
import time
from dataclasses import replace
from pathlib import Path

import click

from benchmarks.alternatives.recheck_lazy.decide import recheck_lazy
from benchmarks.check.per_node import irregular_vote
from rbfoundry.core.model import Model
from rbfoundry.language.resize import resized
from rbfoundry.proof.prove import prove
from rbfoundry.recheck import recheck
from rbfoundry.recheck.reader import Faults, read
from rbfoundry.recheck.solver import OutOfTimeError
from rbfoundry.recheck.violations import Questions
from rbfoundry.recheck.wiring import Wiring
from testbed import per_node
from testbed.known import ANSWERS, DATA, source
from testbed.near_misses import ACKED_RING, COMMITTEE
from testbed.recheck_unrolled import recheck_unrolled
from testbed.records import read_records

Case = tuple[str, Model, str]
"""A protocol, its model and the expected outcome."""

WALK_LENGTH = 60
OWN_RECORDS = Path(__file__).parents[2] / "examples" / "records"
# What 12 s searches found for three or four faults and for two models. Only the first half was tuned on.
FINDS = Path(__file__).parents[1] / "data" / "finds.jsonl.xz"


def _shipped(text: str, n: int, faults: Faults, seconds: float) -> str:
    return recheck(text, n, *faults, seconds=seconds).outcome


def _solver_alone(text: str, n: int, faults: Faults, seconds: float) -> str:
    """Without the branch and bound, and without counting steps."""
    questions = Questions(Wiring(n, read(text, n, faults)), faults)
    try:
        return "failed" if questions.violation(time.monotonic() + seconds) else "verified"
    except OutOfTimeError:
        return "inconclusive"


DESIGNS = {"shipped": _shipped, "solver": _solver_alone, "lazy": recheck_lazy, "unrolled": recheck_unrolled}


def _grown() -> list[Case]:
    """The cheapest way to resize each small record for two models to each larger group."""
    cases = []
    for record in read_records(OWN_RECORDS):
        if len(record.models) > 1 and (n := record.models[0].n) <= 10:
            for size in range(n + 1, 17):
                models = [replace(model, n=size) for model in record.models]
                text = resized(record.source, n, models)[0].source
                cases += [(text, model, prove(text, model).outcome.value) for model in models]
    return cases


def _suites(seed: int, walks: int) -> dict[str, list[Case]]:
    kinds = [(COMMITTEE, fault) for fault in ("byzantine:1", "byzantine:2", "byzantine:1,crash:1")]
    kinds += [(source("ring"), "crash:1"), (source("ring"), "crash:3"), (ACKED_RING, "crash:3,uniform")]
    large = [("bracha", "byzantine:10"), ("bracha", "byzantine:5,crash:5,uniform"), ("arx-4f", "byzantine:8")]
    large += [("optimistic", "byzantine:10"), ("imbs-raynal", "byzantine:6"), ("ring", "crash:15")]
    votes = map(json.loads, (DATA / "votes-with-next.jsonl").read_text().splitlines())
    known, uneven = (
        [(case["source"], Model.parse(case["n"], case["fault"]), case["verdict"]) for case in cases]
        for cases in (ANSWERS, votes)
    )
    finds: dict[str, list[Case]] = {}
    for case in map(json.loads, lzma.decompress(FINDS.read_bytes()).splitlines()):
        finds.setdefault(case["set"], []).append(
            (case["source"], Model.parse(case["n"], case["fault"]), "verified")
        )
    ragged = [irregular_vote(f"{seed}/{number}") for number in range(20)]
    fresh = [
        (text, model, answer.outcome)
        for number in range(walks)
        for text, model, answer in per_node.walk(f"{seed}/{number}", WALK_LENGTH)
    ]
    return {
        "records": [(text, model, "verified") for _, text, model in per_node.records()],
        "the search's records": [
            (text, model, "verified") for _, text, model in per_node.records(OWN_RECORDS)
        ],
        "grown records": _grown(),
        **finds,
        "ragged votes": [(text, model, prove(text, model).outcome.value) for _, text, model in ragged],
        "votes with next": uneven,
        "fresh per-node passes": [case for case in fresh if case[2] == "verified"],
        "other fresh per-node": [case for case in fresh if case[2] != "verified"],
        "committees and rings": [
            (t, Model.parse(n, f), "verified") for t, f in kinds for n in (7, 9, 12, 16)
        ],
        "known passes, n >= 7": [case for case in known if case[1].n >= 7 and case[2] == "verified"],
        "textbook, n = 32": [(source(name), Model.parse(32, fault), "verified") for name, fault in large],
    }


def _milliseconds(design: str, case: Case, seconds: float) -> tuple[float, bool]:
    text, model, expected = case
    started = time.process_time()
    outcome = DESIGNS[design](text, model.n, per_node.faults_of(model), seconds)
    if outcome not in (expected, "inconclusive"):
        raise click.ClickException(f"the {design} design says {outcome} under {model}:\n{text}")
    return 1000 * (time.process_time() - started), outcome != "inconclusive"


@click.command(context_settings={"show_default": True})
@click.option("--against", type=click.Choice([*DESIGNS][1:]), help="An earlier design to run too.")
@click.option("--seed", default=0, help="Seeds the fresh protocols.")
@click.option("--walks", default=20, help=f"Random walks of {WALK_LENGTH} fresh protocols each.")
@click.option("--seconds", default=5.0, help="The limit for one protocol.")
def main(against: str | None, seed: int, walks: int, seconds: float) -> None:
    """Time the re-checker, in CPU time."""
    for name, cases in _suites(seed, walks).items():
        for design in ("shipped", against) if against else ("shipped",):
            results = sorted(_milliseconds(design, case, seconds) for case in cases)
            times, decided = zip(*results, strict=True)
            click.echo(
                f"{name:22} {design:9} {len(cases):4} protocols, median {statistics.median(times):7.1f} ms, "
                f"p99 {times[len(times) * 99 // 100]:7.1f} ms, slowest {times[-1]:7.1f} ms, "
                f"{decided.count(False)} undecided"
            )


if __name__ == "__main__":
    main()
