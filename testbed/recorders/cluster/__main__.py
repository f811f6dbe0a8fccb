"""Runs a cluster under load and faults, records every call, and judges the record.

--control runs the load with no faults. --sabotage rolls all five disks back, which the judge must catch.
Exits with 1 if a promise broke, 0 if all held, and 2 if it could not run. See README.md.
"""

import argparse
import asyncio
import hashlib
import json
import shutil
import signal

import rocksdict

from . import judge
from .faults import Faults
from .load import ENGINEERS, SHARDED
from .rig import COORDINATORS, REPLICAS, Cluster, run
from .variety import Load


async def learner_at_rest(c):
    for _ in range(60):
        status = (await c.call("GET", "status", recorded=False))[1]
        learner, counts = status["learner"], status["counts"]
        if (
            learner
            and counts
            and learner["silent_seconds"] < 1.2
            and learner["position"] == counts["verdicts"]
        ):
            return {name: learner[name] for name in ("position", "learned", "digest")}
        await asyncio.sleep(0.4)


async def states_at_rest(c):
    """Stops the cluster, and gives a digest of each replica's whole database."""
    c.kill(*COORDINATORS, "learner")
    await c.recovered(), await asyncio.sleep(3)
    c.signal(REPLICAS, signal.SIGTERM)
    digests = []
    for name in REPLICAS:
        await asyncio.to_thread(c.processes.pop(name).wait)
        [folder], digest = c.disk(name).glob("state-*"), hashlib.sha256()
        table = rocksdict.Rdict(
            str(folder), rocksdict.Options(raw_mode=True), None, rocksdict.AccessType.read_only()
        )
        for pair in table.items():
            digest.update(repr(pair).encode())
        table.close()
        digests.append(digest.hexdigest()[:16])
    return digests


async def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    for name, default in {
        "seed": 1,
        "seconds": 120,
        "workers": 4,
        "pace": 2.0,
        "open": 16,
        "drain": 240,
        "only": "",
        "skip": "",
        "folder": "",
        "networks": 0.5,
        "designs": 12,
    }.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    for name in "control", "sabotage", "odd":
        parser.add_argument(f"--{name}", action="store_true")
    args = parser.parse_args()
    kinds = [
        kind
        for kind in (args.only.split(",") if args.only else Faults.KINDS)
        if kind not in args.skip.split(",")
    ]
    async with Cluster(args.workers, args.folder or None) as c:
        c.record = (c.folder / "record.jsonl").open("w", buffering=1)
        c.load_shim()
        await asyncio.gather(*map(c.enrol, [*ENGINEERS, "stranger", "canary"]))
        await c.up()
        faults = Faults(c, load := Load(c, args), args.seed)
        await load.submit("checks/right-calm", SHARDED["right"])
        await load.ballast()
        clients = asyncio.gather(
            load.requests(),
            load.checks(),
            load.sharded(),
            load.audits(),
            load.probes(0),
            load.probes(1),
            load.reads(),
        )
        await (asyncio.sleep(args.seconds) if args.control else faults.strike(kinds, args.seconds))
        if args.sabotage:
            await faults.sabotage()
        load.running, c.phase = False, "drain"
        await c.recovered()
        await asyncio.wait([everyone := asyncio.gather(clients, *load.tasks)], timeout=args.drain)
        if everyone.done():
            everyone.result()
        for _ in range(40):  # The live runs that follow their answers.
            if (await c.call("GET", "status"))[1]["jobs"]:
                await asyncio.sleep(1)
        c.kill(*c.workers)
        await asyncio.sleep(1.5)
        survivor = await learner_at_rest(c)
        c.kill("learner"), faults.wipe("learner")
        await asyncio.sleep(1.5)
        c.start("learner")
        c.note("learner", survivor=survivor, fresh=await learner_at_rest(c))
        c.note("states", digests=await states_at_rest(c))
        c.start(*REPLICAS, *COORDINATORS)
        leader = await c.recovered() or REPLICAS[0]
        c.kill(*(lost := (leader, faults.rng.choice([name for name in REPLICAS if name != leader]))))
        faults.wipe(*lost)
        c.phase = "final"
        await load.read_back()
        everyone.cancel()
        c.kill(*c.roles)
        lines = [(name, line) for name in c.roles for line in c.log(name).splitlines()]
        c.note(
            "end",
            snapshots=sum("installed a snapshot" in line for _, line in lines),
            errors=[
                (name, line[:3000])
                for name, line in lines
                if '"info"' not in line and '"warning"' not in line
            ],
        )
        events = [json.loads(line) for line in (c.folder / "record.jsonl").read_text().splitlines()]
        for name in ("data", "copies"):
            shutil.rmtree(c.folder / name, ignore_errors=True)
        return await asyncio.to_thread(judge.judge, events)


if __name__ == "__main__":
    run(main)
