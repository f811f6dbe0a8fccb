"""Runs the exported models of the known answers in Spin and TLC, and fails on any disagreement.

.venv/bin/python -m benchmarks.check.exports --tla2tools tla2tools.jar
"""

import argparse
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
from testbed.model_checkers import spin, tlc


def judge(options: argparse.Namespace, case: dict[str, Any]) -> str:
    model = Model.parse(case["n"], case["fault"])
    files = model_files(case["source"], model.n, Faults(model.liars, model.crashes, model.uniform))
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        write_folder(folder, files)
        jar = options.tla2tools
        said = tlc(jar.resolve(), folder, options.time) if jar else spin(folder, options.time)
    if said not in ("undecided", case["verdict"], *case["violations"]):
        print(f"n={model.n}, {model.fault}: {said}, not {case['verdict']}\n{case['source']}", flush=True)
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
