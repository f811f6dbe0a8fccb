"""Many live runs.

    python -m benchmarks.live_campaign discovered --runs 1000   protocols from the search must be confirmed
    python -m benchmarks.live_campaign traces                   failed protocols must be caught by traces
    python -m benchmarks.live_campaign unseen --runs 300        plain runs must catch new failed near misses
    python -m benchmarks.live_campaign unseen --blind           how often the attacks alone catch one
    python -m benchmarks.live_campaign wrong --blind --each 50  the attacks must catch the wrong example files

With --host the nodes run on those `rbfoundry live-host`s, and the machines given as --faulty may lose power.
"""

import argparse
import asyncio
import json
import os
import random
import shutil
import statistics
import sys
import tempfile
import time
from collections import Counter
from functools import cache
from itertools import count, islice
from pathlib import Path

from rbfoundry.check import check
from rbfoundry.core.model import Model
from rbfoundry.language.parse import parse
from rbfoundry.live import run_live_async
from rbfoundry.live.remote import RemoteHost, read_host_key
from rbfoundry.proof.prove import prove
from rbfoundry.search.goal import Goal
from rbfoundry.search.searcher import Searcher
from testbed.near_misses import Start, walk

DATA = Path(__file__).parent.parent / "testbed/data"
ANSWERS = DATA / "known-answers.jsonl"
WRONG = (
    ("wrong-echo-quorum", 5, "byzantine:1"),
    ("wrong-echo-quorum", 16, "byzantine:2"),
    ("wrong-init-from-anyone", 4, "byzantine:1"),
    ("wrong-init-from-anyone", 7, "byzantine:2"),
    ("wrong-one-witness", 6, "byzantine:1"),
    ("wrong-one-witness", 11, "byzantine:2"),
    ("wrong-single-value", 4, "byzantine:1"),
    ("wrong-single-value", 7, "byzantine:2"),
    ("eager", 4, "crash:1,uniform"),
    ("majority-ack", 4, "crash:2"),
    ("bracha", 4, "byzantine:1,crash:1"),
)
FAULTS = (
    "byzantine:1",
    "byzantine:2",
    "crash:1",
    "crash:3",
    "crash:3,uniform",
    "byzantine:1,crash:1",
    "byzantine:1,crash:1,uniform",
    "byzantine:2,uniform",
)
SEARCH_SECONDS = 300


@cache
def discover(model, budget, max_steps, seed):
    """The first protocol that a fresh search finds and both checkers verify."""
    searcher, deadline = (
        Searcher(Goal(model.n, (model,), budget, max_steps), seed),
        time.monotonic() + SEARCH_SECONDS,
    )
    while time.monotonic() < deadline:
        for found in searcher.run(0.05).found:
            if prove(found.source, model).outcome == "verified":
                return found.source
            searcher.reject(found.source)
    sys.exit(f"the search found nothing for n={model.n} with {model.fault} within {budget} messages")


def discovered(options):
    """Each group size and fault model in turn, with a newly found protocol after every --each runs of it."""
    models = [Model.parse(n, fault) for n in options.n for fault in options.fault]
    for number in range(options.runs):
        seed = options.seed + number
        model = models[seed % len(models)]
        budget = (model.f + 1) * (model.n + 4) * (2 if model.liars or model.uniform else 1)
        yield discover(model, budget, None, seed // (len(models) * options.each)), model, {"seed": seed}


def traces(options):
    cases = [
        case for case in map(json.loads, ANSWERS.read_text().splitlines()) if case["verdict"] == "failed"
    ]
    for case in random.Random(options.seed).sample(cases, min(len(cases), options.runs)):
        model = Model.parse(case["n"], case["fault"])
        verdict = check(parse(case["source"], model), model)
        yield case["source"], model, {"trace": verdict.trace, "violation": verdict.violation}


def unseen(options):
    """One near miss from each walk. The re-checker picks them, so they owe nothing to the checker."""
    start = Start.RECORD if options.records else Start.ROLES
    walks = (walk(f"live-{options.seed}-{number}", 30, start) for number in count())
    firsts = (next((case for case in cases if case[2].outcome == "failed"), None) for cases in walks)
    for number, (source, model, _) in enumerate(islice(filter(None, firsts), options.runs)):
        yield source, model, {"seed": options.seed + number}


def wrong(options):
    for seed in range(options.seed, options.seed + options.each):
        for name, n, fault in WRONG:
            yield (DATA / f"protocols/{name}.rbp").read_text(), Model.parse(n, fault), {"seed": seed}


CAMPAIGNS = {"discovered": discovered, "traces": traces, "unseen": unseen, "wrong": wrong}


def _expected(options):
    return "confirmed" if options.campaign == "discovered" else "violated"


async def campaign(options, runs, root):
    hosts = [RemoteHost(address, read_host_key(options.host_key)) for address in options.host]
    results, waiting = [], iter(enumerate(runs))

    async def work():
        for number, (source, model, arguments) in waiting:
            if time.monotonic() > deadline:
                return
            if options.faulty:
                arguments["faulty"] = random.Random(number).sample(options.faulty, len(options.faulty))
            folder = root / str(number)
            arguments |= {"folder": folder, "hosts": hosts, "blind": options.blind}
            result = await run_live_async(source, model, **arguments)
            results.append((source, result))
            if result.outcome == _expected(options) and arguments.get("violation") in (
                None,
                result.violation,
            ):
                shutil.rmtree(folder)
            else:
                name, headline = parse(source, model).name, result.summary().splitlines()[0]
                print(f"{folder}: {name}: {headline}: {result.reason}", flush=True)

    deadline = time.monotonic() + options.seconds
    await asyncio.gather(*(work() for _ in range(options.jobs)))
    return results


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("campaign", choices=CAMPAIGNS)
    parser.add_argument("--runs", type=int, default=1000)
    parser.add_argument("--seconds", type=float, default=float("inf"), help="start no run after this long")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("--n", type=int, nargs="+", default=range(7, 17))
    parser.add_argument("--fault", nargs="+", default=FAULTS)
    parser.add_argument("--each", type=int, default=4)
    parser.add_argument("--blind", action="store_true", help="do not ask the checker for a trace")
    parser.add_argument("--records", action="store_true", help="near misses of the per-node records")
    parser.add_argument("--host", nargs="+", default=[])
    parser.add_argument("--host-key", type=Path)
    parser.add_argument("--faulty", type=int, nargs="+", help="the same faulty nodes in every run")
    options = parser.parse_args()
    runs = list(CAMPAIGNS[options.campaign](options))
    cpu = sum(os.times()[:4])
    results = asyncio.run(campaign(options, runs, Path(tempfile.mkdtemp(prefix="live-campaign-"))))
    outcomes = Counter(result.outcome for _, result in results)
    summary = {
        "runs": len(results),
        "protocols": len({source for source, _ in results}),
        "outcomes": outcomes,
        "violations": Counter(result.violation for _, result in results if result.violation),
        "deliveries": sum(result.deliveries for _, result in results),
        "runs_that_lost_a_machine": sum("lost machine" in result.faults for _, result in results),
        "median_seconds": round(statistics.median(result.seconds for _, result in results), 2),
        "cpu_seconds_a_run": round((sum(os.times()[:4]) - cpu) / len(results), 2),
        "longest_seconds": max(result.seconds for _, result in results),
    }
    print(json.dumps(summary))
    may_miss = options.campaign == "unseen" and options.blind
    sys.exit(not may_miss and outcomes[_expected(options)] != len(results))


if __name__ == "__main__":
    main()
