"""The only worker gets about 2% of a core. A seeded request must still get the plan that a calm one finds.

With --default the request has no --time, and is asked again once the worker is fast. That takes 20 minutes,
and otherwise it takes eight. With --control the worker is not slowed.
"""

import asyncio
import sys

from cluster_rig import CONTROL, Cluster, ask, ended, network, run, throttle

QUESTION = {"network": network("ring-15"), "faults": ["byzantine:1,outage:1@site"], "origins": ["a1"]}
QUESTION |= {"budget": 1200, "first": True, "seed": 1, "seconds": None if "--default" in sys.argv else 10}


def told(reply):
    prices = [plan["price"] for plan in reply["fronts"][0]["plans"]]
    return f"{reply['answer']['outcome']} after {reply['effort']['cpu_seconds']:.1f} CPU-seconds, at {prices}"


async def main():
    async with Cluster(1, proxied=False) as c:
        await c.up()
        slowing = asyncio.create_task(throttle(c, () if CONTROL else c.workers, 0.015, 0.3))
        if not ended(reply := await ask(c, "slow", QUESTION, 900)):
            raise RuntimeError("the request is still open")
        slowing.cancel()
        line = told(reply)
        if "--default" in sys.argv:
            line += f"; on the fast worker, {told(await ask(c, 'again', QUESTION))}"
        return reply["answer"]["outcome"] != "found", line


run(main)
