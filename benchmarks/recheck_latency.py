"""How long a re-check takes: on the kinds of protocol that a search hands over, and on the largest groups.

    python -m benchmarks.recheck_latency [--unrolled]

Every answer is checked. With --unrolled, the design that was not chosen takes turns with the shipped one.
"""

import statistics
import subprocess
import sys
import time

import click

from benchmarks.alternatives.recheck_unrolled import recheck_unrolled
from rbfoundry.core.model import Model
from rbfoundry.recheck import recheck
from rbfoundry.recheck.reader import Faults
from testbed.near_misses import ACKED_RING, COMMITTEE, DATA, found_protocols

IMPORT = "import time; t = time.perf_counter(); import rbfoundry.recheck; print(time.perf_counter() - t)"


def _suites() -> dict[str, list[tuple[str, Model]]]:
    def source(name: str) -> str:
        return (DATA / "protocols" / f"{name}.rbp").read_text()

    kinds = [(COMMITTEE, fault) for fault in ("byzantine:1", "byzantine:2", "byzantine:1,crash:1")]
    kinds += [(source("ring"), "crash:1"), (source("ring"), "crash:3"), (ACKED_RING, "crash:3,uniform")]
    large = [("bracha", "byzantine:10"), ("bracha", "byzantine:5,crash:5,uniform"), ("arx-4f", "byzantine:8")]
    large += [("optimistic", "byzantine:10"), ("imbs-raynal", "byzantine:6"), ("ring", "crash:15")]
    return {
        "committees and rings": [(text, Model.parse(n, f)) for text, f in kinds for n in (7, 9, 12, 16)],
        "known passes, n >= 7": [(text, model) for text, model in found_protocols() if model.n >= 7],
        "textbook, n = 32": [(source(name), Model.parse(32, fault)) for name, fault in large],
    }


def _milliseconds(design: str, text: str, model: Model, seconds: float) -> tuple[float, bool]:
    faults = Faults(model.liars, model.crashes, model.uniform)
    started = time.perf_counter()
    if design == "shipped":
        outcome: str = recheck(text, model.n, *faults, seconds=seconds).outcome
    else:
        outcome = recheck_unrolled(text, model.n, faults, seconds)
    if outcome == "failed":
        raise click.ClickException(f"the {design} design fails a correct protocol under {model}:\n{text}")
    return 1000 * (time.perf_counter() - started), outcome == "verified"


@click.command(context_settings={"show_default": True})
@click.option("--unrolled", is_flag=True, help="Time the unrolled design too, on every tenth known pass.")
@click.option("--repeats", default=3)
@click.option("--seconds", default=5.0, help="The limit for one protocol.")
def main(unrolled: bool, repeats: int, seconds: float) -> None:
    """Time the re-checker."""
    for _ in range(repeats):
        click.echo(f"import: {1000 * float(subprocess.check_output([sys.executable, '-c', IMPORT])):.1f} ms")
        for name, suite in _suites().items():
            cases = suite[::10] if unrolled and len(suite) > 100 else suite
            for design in ("shipped", "unrolled") if unrolled else ("shipped",):
                times, decided = zip(*(_milliseconds(design, *case, seconds) for case in cases), strict=True)
                click.echo(
                    f"{name:22} {design:9} {len(cases):4} protocols, "
                    f"median {statistics.median(times):7.1f} ms, slowest {max(times):7.1f} ms, "
                    f"{decided.count(False)} undecided"
                )


if __name__ == "__main__":
    main()
