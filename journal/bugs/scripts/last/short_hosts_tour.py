"""Checks beside workers that may allocate only a little more. Name a way. With --control they are stopped."""

import asyncio
import re
import resource
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[4]))
from testbed.recorders.cluster.rig import BRACHA, Cluster, ended, run

CHECK = {"source": BRACHA, "n": 12, "fault": "byzantine:2", "reduce": "order"}
WAYS = {  # the workers, which of them are short, and the shards that are asked for
    "first_of_three_and_one_shard": (3, [1], 1),
    "last_of_three_and_one_shard": (3, [3], 1),
    "first_two_of_four_and_two_shards": (4, [1, 2], 2),
    "last_two_of_four_and_two_shards": (4, [3, 4], 2),
    "two_of_three": (3, [1, 2], None),
}
SECONDS = 120


def limit(c, name, mebibytes):
    command = c.processes[name].pid
    for pid in map(int, Path(f"/proc/{command}/task/{command}/children").read_text().split()):
        size = int(re.search(r"VmSize:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) << 10
        resource.prlimit(pid, resource.RLIMIT_AS, (size + (mebibytes << 20), resource.RLIM_INFINITY))


async def main():
    workers, short, shards = WAYS[sys.argv[1]]
    async with Cluster(workers, proxied=False, learner=False) as c:
        await c.up()
        await c.call("PUT", "checks/small", CHECK | {"n": 4, "fault": "byzantine:1", "shards": workers})
        await c.follow("checks/small")
        for name in (f"worker-{n}" for n in short):
            c.kill(name) if "--control" in sys.argv else limit(c, name, 20)
        await asyncio.sleep(2)
        began = c.now()
        await c.call("PUT", "checks/large", CHECK | {"shards": shards})
        job = await c.follow("checks/large", SECONDS)
        tries = [c.log(name).count("could not be finished here") for name in c.workers]
        said = job["verdict"] and [job["verdict"][key] for key in ("verdict", "states", "detail")]
        is_right = ended(job) and said[0] == "verified"
        said = said or {key: value for key, value in job.items() if key != "question"}
        return not is_right, f"after {c.now() - began:.0f} s: {said}; tries handed back: {tries}"


run(main)
