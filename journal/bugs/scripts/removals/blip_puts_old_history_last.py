"""A member on an empty folder loses its links for 3 s while it fetches the history from before an upgrade.

It then gets the origin's later setting before the earlier one. In the control the links stay.
"""

import asyncio
import shutil

from removals_rig import rig, upgraded


async def scenario(g):
    await upgraded(g, "abc", "crash:1", ["relay=1"] * 8000 + ["breaker7=closed"])
    await g.send("a", ["breaker7=open"])
    await g.stop("c")
    shutil.rmtree(g.data("c"))
    g.delays = {frozenset(("c", other)): 0.05 for other in "ab*"}
    await g.start("c")
    events = await g.follow("c", None)
    await rig.require("the first old broadcasts", lambda: len(events) > 2500)
    if not rig.CONTROL:
        g.say("the links break after", len(events))
        g.cut("c", "ab*")
        await asyncio.sleep(3)
        g.mend()
    await rig.require("c's catching up", lambda: sum("text" in e for e in events) == 8002)
    got = [
        (e["position"], e["event"], e.get("text", e.get("count")))
        for e in events
        if e.get("text") != "relay=1"
    ]
    print("c got:", got)
    return [each[2] for each in got] != ["breaker7=closed", "breaker7=open"]


rig.main(scenario)
