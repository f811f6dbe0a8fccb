"""Designs for the live run that were measured and not chosen, each against the chosen one, in turns.

It patches the controller of release 0.5.0, so run it in a checkout of commit b61f0fd:

    python -m benchmarks.alternatives.live_runs 10

new-interpreter  the process that forks the nodes imports everything again
all-disks        every node keeps a SQLite folder, though only those that start again read it
late-epoch       every node connects in the first epoch, and then moves to the second
all-timers       the clocks run until no node has anything left to report
"""

import statistics
import sys
from collections import defaultdict
from contextlib import nullcontext
from types import SimpleNamespace
from unittest.mock import patch

from benchmarks.live_cost import CASES, as_call, measure
from rbfoundry.controller.controller import Controller
from rbfoundry.live import actor, forker, stage

run_timers = stage.Stage.run_timers
DESIGNS = {
    "chosen": nullcontext,
    "new-interpreter": lambda: patch.object(forker, "threading", SimpleNamespace(active_count=lambda: 2)),
    "all-disks": lambda: patch.object(actor.Actor, "open_store", Controller.open_store),
    "late-epoch": lambda: patch.object(stage, "_LAST_TO_MOVE", 32),
    "all-timers": lambda: patch.object(
        stage.Stage, "run_timers", lambda self, to_the_end: run_timers(self, to_the_end=True)
    ),
}

if __name__ == "__main__":
    for case in CASES[:2]:
        results = defaultdict(list)
        for seed in range(int(sys.argv[1])):
            for name, design in DESIGNS.items():
                with design():
                    results[name].append(measure(as_call, case, seed))
        for name, pairs in results.items():
            wall, cpu = map(statistics.median, zip(*pairs, strict=True))
            print(f"{case[2]:12} {name:16} {wall:.2f} s {cpu:.2f} CPU s")
