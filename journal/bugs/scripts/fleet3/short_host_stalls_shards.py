"""One worker of three that stays short of memory keeps a large check from ending, though two suffice.

Its address space is limited to 20 MiB more than it has. The check moves to shards by itself.
The control stops that worker instead.
"""

import re
import resource
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[4]))
from testbed.recorders.cluster.rig import BRACHA, Cluster, ended, run

LARGE = {"source": BRACHA, "n": 13, "fault": "byzantine:2", "reduce": "order"}
SECONDS = 180


async def main():
    async with Cluster(3, proxied=False, learner=False) as c:
        await c.up()
        await c.call("PUT", "checks/small", {"source": BRACHA, "n": 4, "fault": "byzantine:1", "shards": 3})
        await c.follow("checks/small")
        command = c.processes["worker-1"].pid
        for pid in map(int, Path(f"/proc/{command}/task/{command}/children").read_text().split()):
            size = int(re.search(r"VmSize:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) << 10
            resource.prlimit(pid, resource.RLIMIT_AS, (size + (20 << 20), resource.RLIM_INFINITY))
        if "--control" in sys.argv:
            c.kill("worker-1")
        began = c.now()
        await c.call("PUT", "checks/large", LARGE)
        job = await c.follow("checks/large", SECONDS)
        tries = [c.log(name).count("could not be finished here") for name in c.workers]
        said = job["verdict"] and [job["verdict"][key] for key in ("verdict", "states", "detail")]
        said = said or {key: value for key, value in job.items() if key != "question"}
        return not ended(job), f"after {c.now() - began:.0f} s: {said}; tries handed back: {tries}"


run(main)
