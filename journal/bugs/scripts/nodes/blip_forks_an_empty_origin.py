"""One reset of its links makes an origin on an empty folder sign an ordinary broadcast too early.

Its confirmed broadcasts then come out of order. The control has no reset.
"""

import asyncio
import shutil

import nodes_rig as rig


async def scenario(g):
    async def lose_folder(name):
        await g.stop(name)
        shutil.rmtree(g.data(name))
        g.delays = {frozenset((name, peer)): 0.1 for peer in "abcd"}
        await g.start(name)
        return await g.follow(name, None)

    async def is_reversed(name, events):
        await rig.require(f"{name}'s catching up", lambda: len(events) == 6)
        await rig.require("all being up", g.all_up)
        print(name, "got:", [e["text"].strip() for e in events], (await g.health(name))["alarms"])
        return events[-1]["text"] != "breaker7=open"

    await g.begin("abcd", "byzantine:1")
    await g.send("a", ["file".ljust(900_000)] * 4 + ["breaker7=closed"])
    await g.begin(None, None)
    events = await lose_folder("a")
    await asyncio.sleep(2)
    if not rig.CONTROL:
        g.cut("a", "bcd")
        g.mend()
    await g.send("a", ["breaker7=open"])
    return await is_reversed("a", events) | await is_reversed("b", await lose_folder("b"))


rig.main(scenario)
