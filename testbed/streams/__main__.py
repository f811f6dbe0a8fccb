"""Sweeps seeds, or tells the story of one.

python -m testbed.streams --seeds 1000 --jobs 4 [--upheaval | --squeeze]
python -m testbed.streams --first 17 --show [--frames]
"""

import argparse
import sys
import time
import traceback
from collections import Counter
from functools import partial
from multiprocessing import Pool

from testbed.streams.designs import WEIGHTS
from testbed.streams.fate import Fate
from testbed.streams.judge.excuses import Excuse
from testbed.streams.judge.record import Violation
from testbed.streams.squeeze import Squeeze
from testbed.streams.upheaval import Upheaval

PROGRESS_SEEDS = 1000


def attempt(seed, group=None, kind=Fate, **options):
    """Returns the seed, its group, the counts, and the kind and text of its failure if it has one."""
    began, fate = time.process_time(), kind(seed, group, **options)
    try:
        counts, failure = fate.run(), None
    except Violation as violation:
        counts, failure = Counter(), (violation.promise, violation.text)
    except Exception as error:
        place = traceback.extract_tb(error.__traceback__)[-1]
        counts, failure = Counter(), ("crash", f"{error!r} in {place.name}, {place.filename}:{place.lineno}")
    counts["CPU milliseconds"] = round(1000 * (time.process_time() - began))
    return seed, fate.group, counts, failure


def sweep(seeds, run, jobs):
    totals, failures = Counter(), Counter()
    with Pool(jobs) as pool:
        for seed, name, counts, failure in pool.imap_unordered(run, seeds, 4):
            totals += counts + Counter(seeds=1)
            if not totals["seeds"] % PROGRESS_SEEDS:
                print(f"{totals['seeds']:,} seeds have run", file=sys.stderr)
            if failure:
                failures[failure[0]] += 1
                print(f"seed {seed}, {name}: {': '.join(failure)}", flush=True)
    print(f"{failures.total()} of seeds {seeds[0]} to {seeds[-1]} failed", dict(failures) or "")
    excused = {excuse: totals.pop(f"excused by {excuse.name}", 0) for excuse in Excuse}
    print(", ".join(f"{count:,} {what}" for what, count in sorted(totals.items())))
    print("Seeds that needed each excuse:")
    for excuse, count in excused.items():
        print(f"{count:8,} {excuse.name}")
    return bool(failures)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", type=int, default=100)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--group", choices=WEIGHTS, help="in place of the one that each seed draws")
    parser.add_argument("--show", action="store_true", help="print the timeline of the first seed")
    parser.add_argument("--frames", action="store_true", help="with every message")
    parser.add_argument("--upheaval", action="store_true", help="crowd restores and changes together")
    parser.add_argument("--squeeze", action="store_true", help="slow links, small disks, liars that withhold")
    parser.add_argument("--commands", type=float, help="the share of broadcasts that have an expiry")
    options = parser.parse_args()
    kind = Upheaval if options.upheaval else Squeeze if options.squeeze else Fate
    run = partial(attempt, group=options.group, kind=kind, commands=options.commands)
    if options.show:
        failure = run(options.first, transcript=print, shows_frames=options.frames)[-1]
        print(": ".join(failure or ["passed"]))
        return bool(failure)
    return sweep(range(options.first, options.first + options.seeds), run, options.jobs)


if __name__ == "__main__":
    sys.exit(main())
