"""A second request with --time 12 for one size, and a takeover in its third second."""

import asyncio
import sys

from lab import reboot

from testbed.recorders.cluster.rig import REPLICAS, Cluster, run


async def main():
    async with Cluster(2, proxied=False, learner=False) as c:
        active = await c.up()
        body = {"n": 11, "faults": ["byzantine:2", "crash:3"], "budget": 300, "seconds": 12}
        await c.call("PUT", "requests/first", body)
        await c.follow("requests/first", 90)
        await c.call("PUT", "requests/second", body)
        await asyncio.sleep(2)
        if "--control" not in sys.argv:
            c.kill(f"coordinator-{active + 1}")
        reply = await c.follow("requests/second", 90)
        reboot(c, *REPLICAS)
        return reply["effort"][
            "seconds"
        ] < 11.5, f"{reply['state']} after {reply['effort']['seconds']:.1f} s of 12"


run(main)
