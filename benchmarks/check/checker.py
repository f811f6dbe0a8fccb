"""The checker on one core: the wait for small checks, and states a second beside Spin in the same run.

    python -m benchmarks.check.checker

Every verdict is compared with the known answer. Exits with 1 if one is wrong.
"""

import re
import resource
import shutil
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path
from typing import NamedTuple

import click

from rbfoundry.check import check
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.model import Model
from rbfoundry.core.protocol import Protocol
from rbfoundry.core.verdict import Outcome, Verdict
from rbfoundry.language.parse import parse
from testbed.known import ANSWERS, load, source

SPIN_MODEL = Path(__file__).resolve().parents[1] / "data" / "bracha.pml"
BRACHA_TARGETS_MS = {7: 0.5, 16: 20.0}
# With every reduction Bracha has under 100 states, so the rate is measured with some switched off.
LARGE_SPACES = ((Reduction.ORDER, 12), (Reduction.PLACEMENTS, 8))


class Sample(NamedTuple):
    states: int
    seconds: float
    bytes_used: float

    @property
    def rate(self) -> float:
        return self.states / self.seconds


def bracha(n: int, liars: int = 2) -> tuple[Protocol, Model]:
    model = Model(n, liars)
    return parse(source("bracha"), model), model


def require_verified(verdict: Verdict) -> Verdict:
    if verdict.outcome is not Outcome.VERIFIED:
        raise click.ClickException(f"Bracha came out {verdict.outcome}: {verdict.detail}")
    return verdict


def spread(milliseconds: list[float]) -> str:
    ordered = sorted(milliseconds)
    median, p99 = statistics.median(ordered), ordered[len(ordered) * 99 // 100]
    return f"median {median:.3f} ms, p99 {p99:.3f} ms, worst {ordered[-1]:.3f} ms"


def small_checks() -> None:
    click.echo("A whole check() in process, with its key, costs and accounts, or its replayed trace")
    for n, target in BRACHA_TARGETS_MS.items():
        protocol, model = bracha(n)
        times = []
        for _ in range(1000):
            started = time.perf_counter()
            verdict = check(protocol, model)
            times.append((time.perf_counter() - started) * 1e3)
            require_verified(verdict)
        click.echo(
            f"  Bracha n={n} byzantine:2, {verdict.states} states: {spread(times)} (target {target} ms)"
        )

    by_outcome: dict[str, list[float]] = {"verified": [], "failed": []}
    for case in ANSWERS:
        protocol, model = load(case)
        started = time.perf_counter()
        verdict = check(protocol, model)
        by_outcome[case["verdict"]].append((time.perf_counter() - started) * 1e3)
        right = all(verdict.to_json()[field] == case[field] for field in ("verdict", "messages", "steps"))
        if not right or verdict.violation not in (case["violations"] or [None]):
            raise click.ClickException(f"wrong at --n {model.n} --fault {model.fault}:\n{case['source']}")
    for outcome, times in by_outcome.items():
        click.echo(f"  {len(times)} known answers, {outcome}, all right: {spread(times)}")


def stages() -> None:
    click.echo("States at each stage of reduction, for Bracha at n=4 byzantine:1 and n=7 byzantine:2")
    for stage in Reduction:
        verdicts = [check(*bracha(*size), reduce=stage, max_states=2_000_000) for size in ((4, 1), (7, 2))]
        counts = [f"{'over ' * (v.outcome is not Outcome.VERIFIED)}{v.states:,}" for v in verdicts]
        click.echo(f"  {stage.value:12}{counts[0]:>16}{counts[1]:>16}")


def large_check(stage: Reduction, n: int) -> Sample:
    """Runs in a fresh process, so that the growth of its peak memory is this search's."""
    protocol, model = bracha(n)
    check(protocol, model)
    resident = int(Path("/proc/self/statm").read_text().split()[1]) * resource.getpagesize()
    started = time.perf_counter()
    verdict = require_verified(check(protocol, model, reduce=stage))
    seconds = time.perf_counter() - started
    peak = re.findall(r"VmHWM:\s*(\d+) kB", Path("/proc/self/status").read_text())[0]
    return Sample(verdict.states, seconds, int(peak) * 1024 - resident)


def build_spin(folder: str) -> None:
    """As the model's own comment says."""
    for command in (
        ["spin", "-DN=16", "-DF=2", "-DTE=10", "-DTA=3", "-DTD=5", "-a", str(SPIN_MODEL)],
        ["gcc", "-O2", "-DSAFETY", "-DNOFAIR", "-DNOREDUCE", "-o", "pan", "pan.c"],
    ):
        subprocess.run(command, cwd=folder, check=True, capture_output=True)


def run_spin(folder: str) -> Sample:
    started = time.perf_counter()
    output = subprocess.run(["./pan", "-n", "-w22"], cwd=folder, check=True, capture_output=True, text=True)
    seconds = time.perf_counter() - started
    if "errors: 0" not in output.stdout or re.search("too small|not completed", output.stdout):
        raise click.ClickException(f"Spin did not finish cleanly:\n{output.stdout}")
    states = re.findall(r"(\d+) states, stored", output.stdout)[0]
    megabytes = re.findall(r"([\d.]+)\s+total actual memory usage", output.stdout)[0]
    return Sample(int(states), seconds, float(megabytes) * 2**20)


def rates(repeats: int) -> None:
    click.echo(f"States a second, each search run {repeats} times in turn")
    samples: dict[str, list[Sample]] = {}
    spin = "Spin, Bracha n=16"
    with tempfile.TemporaryDirectory() as folder:
        if has_spin := shutil.which("spin") is not None:
            build_spin(folder)
        else:
            click.echo("  spin is not installed, so there is nothing to compare with")
        for _ in range(repeats):
            if has_spin:
                samples.setdefault(spin, []).append(run_spin(folder))
            for stage, n in LARGE_SPACES:
                with ProcessPoolExecutor(1, get_context("spawn")) as fresh:
                    sample = fresh.submit(large_check, stage, n).result()
                samples.setdefault(f"Bracha n={n}, --reduce {stage.value}", []).append(sample)
    medians = {name: statistics.median(run.rate for run in runs) for name, runs in samples.items()}
    for name, runs in samples.items():
        each = ", ".join(f"{run.rate:,.0f}" for run in runs)
        memory = max(run.bytes_used / run.states for run in runs)
        ratio = f"; {medians[name] / medians[spin]:.2f} times Spin" if has_spin and name != spin else ""
        click.echo(f"  {name}: {runs[0].states:,} states; {each} a second; {memory:.1f} bytes a state{ratio}")


@click.command()
@click.option("--repeats", default=3, type=click.IntRange(1), help="Runs of each large search.")
def main(repeats: int) -> None:
    """Time the checker."""
    small_checks()
    rates(repeats)
    stages()


if __name__ == "__main__":
    main()
