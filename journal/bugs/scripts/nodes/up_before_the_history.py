"""A member on an empty folder is `up` before it has the history, so the next disk takes confirmed broadcasts.

A pair with default settings gets new disks, the second only when both show both as `up` with no warning. The
link is reset once as the first catches up, except in the control. The history is of the epoch before. With
`--cut` there is only one epoch, and the link is down for five seconds.
"""

import asyncio
import shutil
import sys

import nodes_rig as rig

CUT, FILES = "--cut" in sys.argv, 60


async def scenario(g):
    async def is_healthy():
        return await g.all_up() and not any([(await g.health(name))["warnings"] for name in "ab"])

    async def replace_disk(name):
        await g.stop(name)
        shutil.rmtree(g.data(name))
        await g.start(name)
        return await g.follow(name)

    await g.begin("ab", "crash:1")
    for number in range(FILES):
        await g.send("a", [f"file{number}".ljust(1_000_000)])
    if not CUT:
        await g.begin(None, None)
    g.delays = {frozenset("ab"): 0.02}  # 3 MiB a second
    at_b = await replace_disk("b")
    await asyncio.sleep(1.5)
    if not rig.CONTROL:
        g.cut("b", "a")
        await asyncio.sleep(5 * CUT)
        g.mend()
    await rig.require("all being up", is_healthy, 300)
    print(await g.run("health", "a.socket"), await g.run("health", "b.socket"), sep="")
    g.delays = {}
    logs = await replace_disk("a"), at_b
    await rig.require("the last file", lambda: all("file59" in str(log[-1:]) for log in logs), 120)
    print("missed:", [[e["count"] for e in log if "count" in e] for log in logs])
    kept = {e["text"] for log in logs for e in log if "text" in e}
    print(f"{FILES - len(kept)} of {FILES} confirmed broadcasts are at no member")
    return len(kept) < FILES


rig.main(scenario)
