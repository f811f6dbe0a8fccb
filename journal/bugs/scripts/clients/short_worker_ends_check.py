"""One worker that is short of memory for some seconds makes a check `inconclusive` for good.

Its address space is limited to 20 MiB more than it has. The other worker could do the check alone.
The control sets no limit.
"""

import asyncio
import re
import resource
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[4]))
from testbed.recorders.cluster.rig import BRACHA, Cluster, run

LARGE = {"source": BRACHA, "n": 12, "fault": "byzantine:2", "reduce": "order"}


async def main():
    async with Cluster(2, proxied=False, learner=False) as c:
        await c.up()
        await c.call("PUT", "checks/small", {"source": BRACHA, "n": 4, "fault": "byzantine:1", "shards": 2})
        await c.follow("checks/small")
        command = c.processes["worker-1"].pid
        children = Path(f"/proc/{command}/task/{command}/children").read_text().split()
        short = [] if "--control" in sys.argv else [*map(int, children)]
        for pid in short:
            size = int(re.search(r"VmSize:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) << 10
            resource.prlimit(pid, resource.RLIMIT_AS, (size + (20 << 20), resource.RLIM_INFINITY))
        paths = []
        for number in range(5):  # Two at a time, so that the short worker gets one.
            paths += (pair := [f"checks/a{number}", f"checks/b{number}"])
            for path in pair:
                await c.call("PUT", path, LARGE)
            jobs = await asyncio.gather(*(c.follow(path, 20) for path in pair))
            if any((job["verdict"] or {}).get("verdict") != "verified" for job in jobs):
                break
        for pid in short:
            resource.prlimit(pid, resource.RLIMIT_AS, (resource.RLIM_INFINITY,) * 2)
        verdicts = [(await c.follow(path, 120))["verdict"] for path in paths]
        said = [f"{one['verdict']} {one['detail']}".strip() for one in verdicts]
        return set(said) != {"verified"}, "; ".join(said)


run(main)
