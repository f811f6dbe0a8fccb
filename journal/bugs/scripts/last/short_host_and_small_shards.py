"""A check that needs several shards' memory, beside a worker that may allocate only 20 MiB more. Name a way.

One that is too large for the others may wait, if it says why. With --control no worker is short.
"""

import asyncio
import re
import resource
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[4]))
from testbed.recorders.cluster.rig import BRACHA, Cluster, ended, run

CHECK = {"source": BRACHA, "n": 12, "fault": "byzantine:2", "reduce": "order"}
WAYS = {  # the workers, the short ones, the shards asked for, each one's MiB, n, and the right verdict
    "two_of_the_others_suffice": (3, [1], 2, 80, 13, "verified"),
    "all_the_others_suffice": (3, [1], 3, 80, 13, "verified"),
    "two_short_of_four": (4, [1, 2], 2, 80, 13, "verified"),
    "three_short_of_five": (5, [1, 2, 3], 5, 80, 13, "verified"),
    "too_large_for_all": (3, [1], 3, 32, 14, "inconclusive"),
    "then_the_other_dies": (2, [1], 2, 2048, 13, "verified"),
}
SECONDS = 150


def limit(c, name, mebibytes):
    command = c.processes[name].pid
    for pid in map(int, Path(f"/proc/{command}/task/{command}/children").read_text().split()):
        size = int(re.search(r"VmSize:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) << 10
        most = size + (mebibytes << 20) if mebibytes else resource.RLIM_INFINITY
        resource.prlimit(pid, resource.RLIMIT_AS, (most, resource.RLIM_INFINITY))


async def main():
    workers, short, shards, mebibytes, n, right = WAYS[sys.argv[1]]
    async with Cluster(workers, proxied=False, learner=False) as c:
        c.options["worker"] = ["--shard-memory", mebibytes]
        await c.up()
        await c.call("PUT", "checks/small", CHECK | {"n": 4, "fault": "byzantine:1", "shards": workers})
        await c.follow("checks/small")
        for number in [] if "--control" in sys.argv else short:
            limit(c, f"worker-{number}", 20)
        began = c.now()
        await c.call("PUT", "checks/large", CHECK | {"n": n, "shards": shards})
        if sys.argv[1] == "then_the_other_dies":
            await asyncio.sleep(7)
            limit(c, "worker-1", None), c.kill("worker-2")
        job = await c.follow("checks/large", SECONDS)
        tries = [c.log(name).count("could not be finished here") for name in c.workers]
        said = job["verdict"] and [job["verdict"][key] for key in ("verdict", "states", "detail")]
        is_explained = right == "inconclusive" and "memory" in str(job.get("progress"))
        is_right = said[0] == right if ended(job) else is_explained
        said = said or {key: value for key, value in job.items() if key != "question"}
        return not is_right, f"after {c.now() - began:.0f} s: {said}; tries handed back: {tries}"


run(main)
