"""An engineer gets no turn while another asks for one short search after another, on one worker.

In the control the other keeps four open, which leaves no gaps between them.
"""

import asyncio
import contextlib
import itertools
import random
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[4]))
from testbed.recorders.cluster.rig import Cluster, ended, run

NODES = [f"n{i}" for i in range(12)]
SECONDS = 90


def network(seed):
    rng = random.Random(seed)
    links = [
        f'{{ between = ["{a}", "{b}"], price = {rng.randint(1, 99)}, delay = 1 }}'
        for a, b in itertools.combinations(NODES, 2)
    ]
    return f"lan = {{ price = 1, delay = 1 }}\nlinks = [{', '.join(links)}]\n[sites]\nall = {NODES}\n"


async def main():
    async with Cluster(1, proxied=False, learner=False) as c:
        await c.enrol("ann"), await c.enrol("bob"), await c.up()
        spent = {"ann": 0.0, "bob": 0.0}

        async def keep_asking(n):
            for number in itertools.count():
                body = {"n": n, "faults": ["byzantine:2"], "budget": 999, "seconds": 0.5}
                await c.call("PUT", path := f"requests/bob-{n}-{number}", body, "bob")
                job = await c.follow(path)
                spent["bob"] += job["effort"]["cpu_seconds"]

        asking = asyncio.gather(*map(keep_asking, range(9, 13 if "--control" in sys.argv else 10)))
        await asyncio.sleep(10)
        paths, spent["bob"] = [f"requests/ann-{number}" for number in range(3)], 0.0
        for path in paths:
            body = {"network": network(path), "faults": ["byzantine:1"], "origins": NODES}
            await c.call("PUT", path, body, "ann")
        jobs = await asyncio.gather(*(c.follow(path, SECONDS) for path in paths))
        asking.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await asking
        spent["ann"] = sum(job["effort"]["cpu_seconds"] for job in jobs)
        shares = " and ".join(f"{name} {seconds:.1f}" for name, seconds in spent.items())
        is_starved = not any(map(ended, jobs)) and spent["ann"] < spent["bob"] / 10
        return is_starved, f"CPU-seconds: {shares}; ann's requests are {[job['state'] for job in jobs]}"


run(main)
