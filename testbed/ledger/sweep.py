"""Runs many seeds of one simulation of the ledger: python -m testbed.ledger.sweep operations 1000 500"""

import argparse
import multiprocessing
import sys
from collections import Counter
from functools import partial

from testbed.ledger.cold_starts import simulate_cold_starts, simulate_cold_twins
from testbed.ledger.copies import simulate_copies
from testbed.ledger.decay import simulate_decay
from testbed.ledger.faults import simulate, simulate_slow_machines, simulate_slow_syncs
from testbed.ledger.operations import simulate_operations

SIMULATIONS = {
    "operations": simulate_operations,
    "copies": simulate_copies,
    "copies-in-place": partial(simulate_copies, goes_on=True),
    "decay": simulate_decay,
    "storms": partial(simulate, second_chances=True, cramped=True, follower_reads=True),
    "slow-leaders": partial(simulate, slow_leaders=True, slow_appliers=True, upgraded=True),
    "slow-machines": simulate_slow_machines,
    "slow-syncs": simulate_slow_syncs,
    "cold-starts": simulate_cold_starts,
    "twins": simulate_cold_twins,
}


def run(name: str, seed: int) -> Counter[str]:
    try:
        return SIMULATIONS[name](seed) + Counter(passed=1)
    except Exception as error:
        print(f"seed {seed}: {error!r}", flush=True)
        return Counter(failed=1)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("simulation", choices=SIMULATIONS)
    parser.add_argument("first", type=int)
    parser.add_argument("count", type=int)
    parser.add_argument("--jobs", type=int, default=8)
    given, total = parser.parse_args(), Counter[str]()
    with multiprocessing.Pool(given.jobs) as pool:
        seeds = range(given.first, given.first + given.count)
        for counts in pool.imap_unordered(partial(run, given.simulation), seeds, 20):
            total += counts
    print(dict(sorted(total.items())))
    sys.exit(bool(total["failed"]))
