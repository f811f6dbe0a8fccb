"""Sound variants of the checker that lost, each built in a copy and run on the same near misses.

    python -m benchmarks.alternatives.checker_variants

It counts states, so a busy machine changes nothing. Every answer is compared with the re-checker's.
"""

import json
import os
import sys
import tempfile
from pathlib import Path

import click

from benchmarks.differential import make_cases
from benchmarks.planted_bugs import copy_project, rebuild, run_in
from rbfoundry.check import check
from rbfoundry.core.model import Model
from rbfoundry.language.parse import parse
from testbed.check.plants import DECIDE, SPACE, Plant

MAX_STATES = 100_000
VARIANTS = [
    Plant(
        "downstream sends first",
        DECIDE,
        "d = false;\n    for (const Rule *rule = space->rule; rule < space->rule + space->rules; rule++)",
        "d = false;\n    for (const Rule *rule = space->rule + space->rules; rule-- > space->rule;)",
    ),
    Plant(
        "swap whole nodes only", DECIDE, "writes = start->writes, reads = 0", "writes = ~0u >> 15, reads = 0"
    ),
    Plant("no implied triggers", SPACE, "index < rules && stage == FULL", "false"),
    Plant("no pruning by bounds", DECIDE, "bounds = space->stage >= BOUNDS", "bounds = false"),
    Plant("no relevance", "check/space.py", "if reduce is Reduction.FULL else", "if False else"),
]


def count_states() -> None:
    """Runs in the copy, on the cases in the file that the command line names."""
    states: dict[str, list[int]] = {"verified": [], "failed": []}
    for key, text, n, fault, outcome in json.loads(Path(sys.argv[1]).read_text()):
        model = Model.parse(n, fault)
        verdict = check(parse(text, model), model, max_states=MAX_STATES, key=key)
        if verdict.outcome != outcome and verdict.reason != "state-limit":
            raise RuntimeError(f"{verdict.outcome} at --n {n} --fault {fault}:\n{text}")
        states[outcome].append(verdict.states)
    for outcome, counts in states.items():
        counts.sort()
        median, p90, p99 = (counts[len(counts) * percent // 100] for percent in (50, 90, 99))
        capped = f"{counts.count(MAX_STATES)} of {len(counts)} reach {MAX_STATES:,}"
        print(f"  {outcome:9} states: median {median:,}, p90 {p90:,}, p99 {p99:,}; {capped}")


@click.command(context_settings={"show_default": True})
@click.option("--count", default=8000, help="Near misses.")
@click.option("--seed", default=1, help="Seeds them.")
@click.option("--jobs", default=os.cpu_count() or 1, help="Processes that make them.")
def main(count: int, seed: int, jobs: int) -> None:
    """Compare the checker with its variants."""
    cases = [(*case[:4], case.answer.outcome) for case in make_cases(seed, count, jobs)]
    for variant in (None, *VARIANTS):
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            package = copy_project(folder)
            if variant:
                (package / variant.file).write_text(variant.applied_to(package))
            rebuild(folder)
            (folder / "cases.json").write_text(json.dumps([c for c in cases if c[4] != "inconclusive"]))
            script = "from benchmarks.alternatives.checker_variants import count_states; count_states()"
            result = run_in(folder, "-c", script, "cases.json")
        if result.returncode:
            raise click.ClickException(result.stderr)
        click.echo(f"{variant.name if variant else 'as shipped'}\n{result.stdout}", nl=False)


if __name__ == "__main__":
    main()
