"""Wall time and CPU time of a live run, as a library call and as a command.

    python benchmarks/live_cost.py --runs 10             one run at a time
    python benchmarks/live_cost.py --runs 96 --jobs 32   a burst

It uses only what the manual documents, so it also runs under an older release's Python.
"""

import argparse
import multiprocessing
import os
import statistics
import subprocess
import sys
import tempfile
import time
from functools import partial
from pathlib import Path

from rbfoundry.core.model import Model
from rbfoundry.live import run_live

DATA = Path(__file__).parent.parent / "testbed/data"
CASES = (
    ("protocols/ring.rbp", 16, "crash:3"),
    ("records/n16/byzantine2-n16-80-at-3.rbp", 16, "byzantine:2"),
    ("records/n16/crash3-uniform-n16-72-at-4.rbp", 16, "crash:3,uniform"),
    ("records/n7/byzantine2-n7-40-at-7.rbp", 7, "byzantine:2"),
)


def as_call(file, n, fault, seed, folder):
    result = run_live((DATA / file).read_text(), Model.parse(n, fault), seed=seed, folder=folder, proven=True)
    if result.outcome != "confirmed":
        raise RuntimeError(result.summary())


def as_command(file, n, fault, seed, folder):
    options = [f"--n={n}", f"--fault={fault}", f"--seed={seed}", f"--out={folder}"]
    command = [sys.executable, "-m", "rbfoundry", "live", DATA / file, *options]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def measure(run, case, seed):
    with tempfile.TemporaryDirectory() as folder:
        wall, cpu = time.monotonic(), sum(os.times()[:4])
        run(*case, seed, Path(folder))
        return time.monotonic() - wall, sum(os.times()[:4]) - cpu


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--runs", type=int, default=10, help="of each case")
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    with multiprocessing.Pool(options.jobs) as pool:
        for run in (as_call, as_command) if options.jobs == 1 else (as_call,):
            for case in CASES:
                began = time.monotonic()
                walls, cpus = zip(*pool.map(partial(measure, run, case), range(options.runs), 1), strict=True)
                print(
                    f"{run.__name__} n={case[1]} {case[2]}: median {statistics.median(walls):.2f} s, "
                    f"slowest {max(walls):.2f} s, {statistics.mean(cpus):.2f} CPU s, "
                    f"{options.runs / (time.monotonic() - began):.1f} runs/s"
                )


if __name__ == "__main__":
    main()
