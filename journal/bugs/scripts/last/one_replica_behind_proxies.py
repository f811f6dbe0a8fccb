"""Each replica reaches replica 5 through its own proxy, so the lists differ there alone. None ever changes.

Replica 5 is down while another is refilled. Then the leader is restarted, and then all five, twice.
With --control all five lists are the same.
"""

import asyncio
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[4]))
from testbed.recorders.cluster.rig import REPLICAS, Cluster, run


async def main():
    async with Cluster(0, proxied="--control" not in sys.argv, learner=False) as c:

        async def start(*names):
            c.start(*names)
            if not (leader := await c.recovered()):
                raise RuntimeError("five replicas did not recover")
            await asyncio.sleep(2)
            return leader

        away = REPLICAS[-1]
        c.links = {link: port for link, port in c.links.items() if link.endswith(away)}
        leader = await start(*REPLICAS)
        refilled = [name for name in REPLICAS if name not in (leader, away)][-1]
        c.kill(away, refilled), shutil.rmtree(c.disk(refilled)), c.start(refilled)
        await asyncio.sleep(5)
        await start(away)
        c.kill(leader), await asyncio.sleep(3), await start(leader)
        for _ in range(2):
            c.kill(*REPLICAS), c.start(*REPLICAS)
            is_started = await c.recovered(12)
        return not is_started, (await c.health())["summary"]


run(main)
