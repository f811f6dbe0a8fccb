"""Wall time and CPU time of a live run: on kept processes as in a cluster, on new ones, and as a command.

    python -m benchmarks.live_cost --runs 10             one run at a time
    python -m benchmarks.live_cost --runs 10 --jobs 32   so many series at once, without the command

It uses only what the manual documents, so it also runs under an older release's Python.
"""

import argparse
import asyncio
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import uvloop

from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.live import LocalHost, OriginPlan, run_live_async, run_plans_async

DATA = Path(__file__).parent.parent / "testbed/data"
CASES = (  # a protocol and its group's size, or plans and their network
    ("protocols/ring.rbp", 16, "crash:3"),
    ("records/n16/byzantine2-n16-80-at-3.rbp", 16, "byzantine:2"),
    ("records/n16/crash3-uniform-n16-72-at-4.rbp", 16, "crash:3,uniform"),
    ("records/n7/byzantine2-n7-40-at-7.rbp", 7, "byzantine:2"),
    ("networks/pair-8.json", "networks/pair-8.toml", "byzantine:1"),
    ("networks/mesh-12-outage.json", "networks/mesh-12-outage.toml", "byzantine:1,outage:1@site"),
    ("networks/ring-15.json", "networks/ring-15.toml", "byzantine:1,outage:1@site"),
)


async def on_kept_processes(host, file, group, fault, seed, folder):
    text, options = (
        (DATA / file).read_text(),
        {"seed": seed, "folder": folder, "hosts": [host] if host else []},
    )
    if isinstance(group, int):
        result = await run_live_async(text, Model.parse(group, fault), proven=True, **options)
    else:
        plans = [OriginPlan(tuple(plan["ranks"]), plan["source"]) for plan in json.loads(text)["plans"]]
        problem = Problem.on_network((DATA / group).read_text(), [fault])
        result = await run_plans_async(plans, problem, proven=True, slowest=5, **options)
    if result.outcome != "confirmed":
        raise RuntimeError(result.summary())


async def on_new_processes(_, *run):
    await on_kept_processes(None, *run)


async def as_command(_, file, group, fault, seed, folder):
    size = f"--n={group}" if isinstance(group, int) else f"--network={DATA / group}"
    options = [size, f"--fault={fault}", f"--seed={seed}", f"--out={folder}"]
    command = [sys.executable, "-m", "rbfoundry", "live", DATA / file, *options]
    await asyncio.to_thread(subprocess.run, command, check=True, stdout=subprocess.DEVNULL)


def measure(run, case, runs, job):
    """Each run's wall time, and the mean CPU time. The first run on kept processes has to start them."""

    async def series(folder):
        host, walls = LocalHost(folder / "nodes"), []
        for seed in range(job * runs, (job + 1) * runs):
            began = time.monotonic()
            await run(host, *case, seed, folder / str(seed))
            walls.append(time.monotonic() - began)
        await host.close()
        return walls

    with tempfile.TemporaryDirectory() as folder:
        cpu = sum(os.times()[:4])
        return uvloop.run(series(Path(folder))), (sum(os.times()[:4]) - cpu) / runs


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--runs", type=int, default=10, help="of each case, in each series")
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    for run in (on_kept_processes, on_new_processes, *[as_command] * (options.jobs == 1)):
        for case in CASES:
            with ProcessPoolExecutor(options.jobs) as pool:
                results = list(pool.map(partial(measure, run, case, options.runs), range(options.jobs)))
            walls = [wall for series, _ in results for wall in series]
            print(
                f"{run.__name__} {case[1]} {case[2]}: median {statistics.median(walls):.2f} s, "
                f"slowest {max(walls):.2f} s, {statistics.mean(cpu for _, cpu in results):.2f} CPU s",
                flush=True,
            )


if __name__ == "__main__":
    main()
