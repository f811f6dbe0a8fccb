"""A live run follows its answer, and is listed as a task. A default request then begins to wait for it.

A cancel of that task must get a 409. With --control no request waits, and the cancel must end the run.
"""

import asyncio

from cluster_rig import CONTROL, Cluster, ask, ok, run, until

QUESTION = {"n": 16, "faults": ["crash:3"], "budget": 60}


async def main():
    async with Cluster(2, proxied=False) as c:
        await c.up()
        await ask(c, "small", QUESTION | {"n": 6})
        await ask(c, "quick", QUESTION | {"seconds": 0})
        [task] = await until(c, "status", lambda got: [t for t in got["tasks"] if t["kind"] == "live-run"])
        if not CONTROL:
            await ok(c, "PUT", "requests/patient", QUESTION)
            await until(c, "requests/patient", lambda got: got["state"] == "confirming", 10)
        status, reply = await c.call("POST", f"tasks/{task['id']}/cancel")
        await asyncio.sleep(30)
        live = (await ok(c, "GET", "requests/quick"))["answer"]["protocols"][0]["proofs"][0]["live"]
        return status == 200 and live, f"the cancel got {status} {reply}; the run: {live and live['outcome']}"


run(main)
