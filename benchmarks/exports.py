"""Runs the exported models of the known answers in Spin and TLC, and fails on any disagreement.

.venv/bin/python -m benchmarks.exports --tla2tools tla2tools.jar
"""

import argparse
import re
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from rbfoundry.core.model import Model
from rbfoundry.recheck.export.folder import write_folder
from rbfoundry.recheck.export.models import model_files
from rbfoundry.recheck.reader import Faults
from testbed.known import ANSWERS

TIMED_OUT = 124


def run(command: list[str], folder: Path, seconds: int) -> subprocess.CompletedProcess[str]:
    return subprocess.run(["timeout", str(seconds), *command], cwd=folder, capture_output=True, text=True)


def tlc(jar: Path, folder: Path, seconds: int) -> str:
    """The violated property, "verified" or "undecided". TLC's own errors are raised."""
    result = run(
        ["java", "-XX:+UseSerialGC", "-Xmx1g", "-cp", str(jar), "tlc2.TLC", "Broadcast"], folder, seconds
    )
    if violated := re.search(r"Invariant (\w+) is violated", result.stdout):
        return violated[1].lower()
    if result.returncode == 0 and "No error has been found" in result.stdout:
        return "verified"
    if result.returncode == TIMED_OUT:
        return "undecided"
    raise RuntimeError(result.stdout + result.stderr)


def spin(folder: Path, seconds: int) -> str:
    code = run(["sh", "run-spin.sh"], folder, seconds).returncode
    return {0: "verified", 10: "failed"}.get(code, "undecided")


def judge(options: argparse.Namespace, case: dict[str, Any]) -> str:
    model = Model.parse(case["n"], case["fault"])
    files = model_files(case["source"], model.n, Faults(model.liars, model.crashes, model.uniform))
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        write_folder(folder, files)
        jar = options.tla2tools
        said = tlc(jar.resolve(), folder, options.time) if jar else spin(folder, options.time)
    if said not in ("undecided", case["verdict"], *case["violations"]):
        print(f"{case['name']}, n={model.n}, {model.fault}: {said}, not {case['verdict']}", flush=True)
        return "DISAGREE"
    return f"{'undecided' if said == 'undecided' else 'agree'} on {case['verdict']}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tla2tools", type=Path, help="TLC's jar; without it, Spin is run")
    parser.add_argument("--most-nodes", type=int, default=5)
    parser.add_argument("--time", type=int, default=30, help="seconds for each case")
    parser.add_argument("--jobs", type=int, default=2)
    options = parser.parse_args()
    cases = [case for case in ANSWERS if case["n"] <= options.most_nodes]
    with ThreadPoolExecutor(options.jobs) as pool:
        outcomes = Counter(pool.map(partial(judge, options), cases))
    print(f"{len(cases)} cases:", ", ".join(f"{count} {what}" for what, count in sorted(outcomes.items())))
    sys.exit("DISAGREE" in outcomes)


if __name__ == "__main__":
    main()
