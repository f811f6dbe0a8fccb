"""Searches the models within their quick or long bounds, or brings `failures.json` up to date."""

import argparse
import json
import sys
from multiprocessing import Pool
from pathlib import Path

from testbed.streams.model.cases import LIMITS, LONG, QUICK, WITHOUT, model_of
from testbed.streams.model.explore import explore, hunt, replay

FAILURES = Path(__file__).with_name("failures.json")


def search(name: str) -> bool:
    result = explore(model_of((QUICK | LONG)[name]))
    print(
        f"{name}: {result.states:,} states, {result.broken or 'holds'}", *result.trace, sep="\n  ", flush=True
    )
    return not result.broken


def failure(name: str) -> dict:
    """The recorded run if it still fails. Otherwise the shortest, or a short one if the search is large."""
    model = model_of((WITHOUT | LIMITS)[name])
    trace = json.loads(FAILURES.read_text()).get(name, {}).get("run", ())
    try:
        trace = trace if replay(model, trace) else explore(model, 100_000).trace
    except OverflowError:
        trace = hunt(model, 20_000) or ()
    return {"breaks": replay(model, trace), "run": trace}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["quick", "long", "failures"])
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    with Pool(options.jobs, maxtasksperchild=1) as pool:
        if options.what != "failures":
            sys.exit(not all(pool.map(search, QUICK if options.what == "quick" else LONG, 1)))
        found = dict(zip(WITHOUT | LIMITS, pool.map(failure, WITHOUT | LIMITS, 1), strict=True))
    FAILURES.write_text(json.dumps(found, indent=1) + "\n")
    if survivors := [name for name, one in found.items() if not one["breaks"]]:
        sys.exit("no failing run was found for: " + "; ".join(survivors))


if __name__ == "__main__":
    main()
