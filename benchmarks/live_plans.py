"""Blind live runs of drawn plans, beside the checker's verdicts: false alarms, and missed violations.

python -m benchmarks.live_plans [WALKS]
"""

import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from rbfoundry.check import check
from rbfoundry.core.errors import InputError
from rbfoundry.language.printer import render
from rbfoundry.live import OriginPlan, run_plans
from testbed.networks.plans import edited, start, without_idle_links


def compare(seed):
    counts = Counter()
    case = first = start(rng := Random(seed))
    for number in range(4):
        with suppress(InputError):
            case = edited(rng, first) if number else first
        problem, protocol = without_idle_links(case) if (seed + number) % 2 else case
        verdict, plans = (
            check(protocol, problem.adversary).outcome,
            [OriginPlan(problem.ranks, render(protocol))],
        )
        with TemporaryDirectory() as folder:
            in_order = problem.ranked(sorted(problem.ranks))
            result = run_plans(
                plans, in_order, folder=Path(folder), seed=seed, proven=True, slowest=2, seconds=20
            )
        counts[verdict.value, result.outcome] += 1
        if result.outcome == "unfinished" or (verdict, result.outcome) == ("verified", "violated"):
            print(f"walk {seed}, case {number}: {result.summary()}")
    return counts


if __name__ == "__main__":
    with ProcessPoolExecutor(3) as pool:
        total = sum(pool.map(compare, range(int(sys.argv[1]) if sys.argv[1:] else 100)), Counter())
    for (verdict, outcome), count in sorted(total.items()):
        print(f"{verdict} by the checker, {outcome} live: {count}")
