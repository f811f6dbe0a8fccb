"""Records sharded checks while workers die every few seconds, and come back with old or damaged checkpoints.

Each check must give the verdict and the accounts of a calm run.
--control leaves the faults out. See README.md.
"""

import argparse
import asyncio
import contextlib
import itertools
import re

from .faults import Faults
from .judge_shapes import Judge
from .judge_sizes import totals
from .load import SHARDED
from .reference import Protocol
from .rig import BRACHA, Cluster, ended, run

CHECKS = {
    "thick": {"source": BRACHA, "n": 8, "fault": "byzantine:1", "reduce": "placements"},
    "thin": SHARDED["right"] | {"n": 13},
    "wrong": SHARDED["wrong"],
}
"""With thick borders, most states have successors on other shards."""
PATIENCE_SECONDS = 300
CALM_SECONDS = 120
"""A check that is overdue has failed. It then has this long without faults, to show whether it is stuck."""


async def check(c, kind, number):
    await c.call("PUT", path := f"checks/{kind}-{number}", CHECKS[kind] | {"shards": len(c.workers)})
    return await c.follow(path, PATIENCE_SECONDS)


async def strike(c, faults, judge):
    rng = faults.rng
    while True:
        names = rng.sample(c.workers, rng.choice([1, 1, 1, 2, len(c.workers)]))
        kind = rng.choice(["kill", "pause", "empty", "old", "old", "damaged", "damaged"])
        for name in names * (kind == "old"):
            c.disk(name).mkdir(exist_ok=True)
            await faults.copy(name)
        await asyncio.sleep(rng.uniform(1, 4))
        heads = [file for name in names for file in c.disk(name).glob("shards/*/*/*.head")]
        c.note("fault", what=kind, names=names, checkpoints=len(heads))
        judge.tests["faults"] += 1
        judge.tests["faults that met checkpoints"] += bool(heads)
        if kind == "pause":
            c.pause(*names), await asyncio.sleep(rng.choice([1, 7])), c.resume(*names)
            continue
        c.kill(*names)
        {"empty": faults.wipe, "old": faults.roll_back}.get(kind, lambda *_: None)(*names)
        for name in names * 5 * (kind == "damaged"):
            with contextlib.suppress(ValueError):  # It has too few files.
                faults.damage(name, ["flip", "cut", "delete"])
        c.start(*names)


def examine(judge, kind, job, calm):
    verdict = (job or {}).get("verdict") or {}
    judge.test("J1 every check ends", ended(job), kind, job and job["progress"])
    is_decided = verdict.get("verdict") == ("failed" if kind == "wrong" else "verified")
    judge.test("S5 J10 the verdict of a calm run", is_decided, kind, verdict.get("detail"))
    if is_decided and kind == "wrong":
        shown = Protocol(CHECKS[kind]["source"], CHECKS[kind]["n"], 2).violations(verdict["trace"], False)
        judge.test("S8 B3 the trace replays", verdict["violation"] in shown, job["id"])
    elif is_decided:
        holds = totals(verdict)[0] and totals(verdict) == totals(calm[kind]["verdict"])
        judge.test("S1 S2 S10 the accounts of a calm run", holds, job["id"])


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"seed": 1, "seconds": 150, "workers": 3, "folder": ""}.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--control", action="store_true")
    args = parser.parse_args()
    async with Cluster(args.workers, args.folder or None) as c:
        c.record = (c.folder / "record.jsonl").open("w", buffering=1)
        await c.up()
        judge, calm = Judge(), {kind: await check(c, kind, "calm") for kind in ("thick", "thin")}
        faults, until = Faults(c, None, args.seed), c.now() + args.seconds
        striking = asyncio.ensure_future(asyncio.Future() if args.control else strike(c, faults, judge))
        for number, kind in enumerate(itertools.cycle(["wrong", "thin", "thick"])):
            if c.now() > until or judge.broken:
                break
            examine(judge, kind, job := await check(c, kind, number), calm)
            if not ended(job) and not striking.done():
                striking.cancel(), c.resume(*c.workers), c.note("calm")
                striking = asyncio.Future()
                job = await c.follow(f"checks/{kind}-{number}", CALM_SECONDS)
                judge.test("J1 an overdue check ends once the faults stop", ended(job), kind)
                examine(judge, kind, job, calm)
        if not striking.cancel():
            striking.result()
        judge.test("a fault met a checkpoint", args.control or judge.tests["faults that met checkpoints"])
        lines = [(name, line[:3000]) for name in c.roles for line in c.log(name).splitlines()]
        errors = [one for one in lines if not re.search('"(info|warning)"', one[1])]
        judge.test("J22 logs", not errors, errors[:3])
        print(dict(judge.tests), *judge.broken.items(), sep="\n")
        counted = f"{number} checks, {judge.tests['faults']} faults"
        return bool(judge.broken), f"{len(judge.broken)} kinds of test failed, over {counted}"


if __name__ == "__main__":
    run(main)
