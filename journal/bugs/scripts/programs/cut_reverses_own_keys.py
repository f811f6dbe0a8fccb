"""In a pair, a confirms files and a setting, gets a new key, confirms another value, and loses its folder.

The link is cut for eight seconds while a fetches the files. In the control it is not cut.
"""

import asyncio
import shutil

from programs_rig import rig


async def scenario(g):
    await g.begin("ab", "crash:1")
    await g.send("a", [*["file".ljust(900_000)] * 3, "breaker=open"])
    await g.certify(None, None, "--new-key", "a")
    await g.give_files("b")
    await rig.require("the old key's stop", lambda: not g.runs("a"))
    await g.give_files("a")
    await g.start("a")
    await rig.require("all being up", g.all_up)
    await g.send("a", ["breaker=closed"])
    await g.stop("a")
    shutil.rmtree(g.data("a"))
    g.delays = {frozenset(pair): 0.2 for pair in ("ab", "a*", "b*")}
    await g.start("a")
    events = await g.follow("a", None)
    await asyncio.sleep(6)
    if not rig.CONTROL:
        g.cut("a", "b*")
        await asyncio.sleep(8)
        g.mend()
    await rig.require("a's catching up", lambda: len(events) == 5)
    print([event["text"].strip() for event in events])
    return events[-1]["text"] != "breaker=closed"


rig.main(scenario)
