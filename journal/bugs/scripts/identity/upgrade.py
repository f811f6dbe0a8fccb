"""Uses a ledger under 0.7.0, upgrades it and its backup, and compares every reply."""

import argparse
import asyncio
import json
import os
import random
import re
import secrets
import shutil
import sys

from testbed.recorders.cluster import rig
from testbed.recorders.cluster.load import ENGINEERS, SHARDED
from testbed.recorders.cluster.rig import COORDINATORS, REPLICAS, Cluster, run
from testbed.recorders.cluster.variety import Load

NEW, OLD = rig.RBF, os.environ["RBF_EARLIER"]
seed, seconds, withdraw = int(sys.argv[1]), int(sys.argv[2]), "withdraw" in sys.argv


async def snap(c, load, name, paths=None):
    def get(p):
        return c.call("GET", p, recorded=False, timeout=30)

    if paths is None:
        for p in list(dict.fromkeys(load.paths)):
            load.notice((await get(p))[1] or {})
        for cell in (await get("atlas"))[1]["cells"]:
            for point in cell["front"]:
                for k in point["keys"]:
                    load.keys.setdefault(k, False)
        paths = [
            *dict.fromkeys(load.paths),
            *(f"keys/{k}" for k in load.keys),
            "requests?limit=1000",
            "requests?limit=1000&open=true",
            "requests?limit=1000&outcome=found",
            "requests?limit=1000&n=7",
            "checks?limit=1000",
            "checks?limit=1000&engineer=eng0",
            "atlas",
            "alarms",
            "status",
        ]
    got = {p: await get(p) for p in paths}
    (c.folder / f"{name}.json").write_text(json.dumps(got))
    print(name, len(got), c.now(), flush=True)
    return paths


async def main():
    rig.RBF = OLD
    rng = random.Random(seed)
    args = argparse.Namespace(seed=seed, pace=1.5, open=12, odd=False, networks=0.5, designs=5)
    async with Cluster(3, f"upgrade-{seed}", proxied=False) as c:
        c.record = (c.folder / "record.jsonl").open("w", buffering=1)
        await asyncio.gather(*map(c.enrol, [*ENGINEERS, "stranger", "canary"]))
        await c.up()
        load = Load(c, args)
        await load.submit("checks/right-calm", SHARDED["right"])
        clients = asyncio.gather(load.requests(), load.checks(), load.audits(), load.reads())
        await asyncio.sleep(seconds)
        if withdraw:
            key = next(k for k, seen in load.keys.items() if seen)
            report = (await c.call("GET", f"keys/{key}"))[1]
            build = re.search(r'"build": "([^"]+)"', json.dumps(report))[1]
            print("withdraw", build, str(await c.call("PUT", f"withdrawals/{build}"))[:200])
        load.running = False
        c.kill(*c.workers, "learner")
        await asyncio.sleep(15)
        paths = await snap(c, load, "before")
        await c.cli("ledger", "backup", c.folder / "backup")
        c.kill(*c.roles)
        shutil.copytree(c.folder / "data", c.folder / "data-old")
        rig.RBF = NEW
        for _ in range(3):
            c.start(*REPLICAS)
            size = sum(len(c.log(r).split("in view")) for r in REPLICAS)
            goal = size + rng.randint(5, 12)
            for _ in range(3000):
                if sum(len(c.log(r).split("in view")) for r in REPLICAS) >= goal:
                    break
                await asyncio.sleep(0.01)
            c.kill(*rng.sample(REPLICAS, rng.randint(2, 5)))
        c.start(*REPLICAS)
        print("upgraded", await c.recovered(), flush=True)
        (c.folder / "credentials/metrics.token").write_text(secrets.token_hex(16))
        c.start(*COORDINATORS)
        await snap(c, load, "after", paths)
        c.start(*c.roles)
        c.phase = "drain"
        await asyncio.wait(
            [everyone := asyncio.gather(clients, *load.tasks)], timeout=20 if withdraw else 200
        )
        await snap(c, load, "drained", paths)
        everyone.cancel()
        c.phase = "final"
        await load.read_back()
        c.kill(*c.roles)
        c.note(
            "end",
            snapshots=0,
            errors=[
                (n, line[:3000])
                for n in c.roles
                for line in c.log(n).splitlines()
                if '"info"' not in line and '"warning"' not in line
            ],
        )
        c.record = None
        for name, rig.RBF in ("restored-old", OLD), ("restored-new", NEW):
            (c.folder / "data").rename(c.folder / f"data-before-{name}")
            await c.cli("ledger", "restore", c.folder / "backup", "--data", c.folder / "data")
            if rig.RBF == NEW:
                shutil.copy(c.folder / "data/ledger.name", c.folder / "credentials")
            c.start(*REPLICAS, *COORDINATORS)
            await c.recovered()
            await c.enrol("operator", "--operator")
            await snap(c, load, name, paths)
            c.kill(*c.roles)
        return False, "done"


run(main)
