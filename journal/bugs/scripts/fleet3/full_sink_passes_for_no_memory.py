"""A check that passes `--shard-memory 16` is handed back for ever, on a machine that lacks no memory.

The control gives the shard 64 MiB, which the check fills too.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[4]))
from testbed.recorders.cluster.rig import Cluster, ended, run

SENDS = "send M0 to next 7 of all, send M1 to next 7 of all, deliver"
RING = f"""protocol ring
on broadcast: send M0 to next 7 of all, deliver
on M0 from all: {SENDS}
on M1 from all: {SENDS}
"""
CHECK = {"source": RING, "n": 28, "fault": "crash:6", "reduce": "placements", "shards": 1}


async def main():
    async with Cluster(2, proxied=False, learner=False) as c:
        c.options["worker"] = ["--shard-memory", 64 if "--control" in sys.argv else 16]
        await c.up()
        began = c.now()
        await c.call("PUT", "checks/ring", CHECK)
        job = await c.follow("checks/ring", 90)
        tries = sum(c.log(name).count("could not be finished here") for name in c.workers)
        said = job["verdict"]["detail"] if job["verdict"] else job["progress"]
        return not ended(job), f"{job['state']} after {c.now() - began:.0f} s and {tries} hand-backs: {said}"


run(main)
