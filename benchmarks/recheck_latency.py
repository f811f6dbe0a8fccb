"""How long a re-check takes: on the records, on fresh protocols, and on the largest groups.

    python -m benchmarks.recheck_latency [--against lazy|unrolled]

Every answer is checked. With --against, an earlier design decides the same protocols, and must agree.
"""

import json
import statistics
import time
from pathlib import Path

import click

from benchmarks.alternatives.recheck_lazy.decide import recheck_lazy
from rbfoundry.core.model import Model
from rbfoundry.recheck import recheck
from rbfoundry.recheck.reader import Faults
from testbed import per_node
from testbed.known import ANSWERS, DATA, source
from testbed.near_misses import ACKED_RING, COMMITTEE
from testbed.recheck_unrolled import recheck_unrolled

Case = tuple[str, Model, str]
"""A protocol, its model and the expected outcome."""

WALK_LENGTH = 60
OWN_RECORDS = Path(__file__).parent.parent / "examples" / "records"


def _shipped(text: str, n: int, faults: Faults, seconds: float) -> str:
    return recheck(text, n, *faults, seconds=seconds).outcome


DESIGNS = {"shipped": _shipped, "lazy": recheck_lazy, "unrolled": recheck_unrolled}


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
@click.option("--against", type=click.Choice(["lazy", "unrolled"]), help="An earlier design to run too.")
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
