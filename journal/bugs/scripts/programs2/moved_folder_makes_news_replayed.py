"""A member's folder moves to another disk, and its program goes on from its saved position.

Meanwhile an origin has restarted, sent an alarm, and restarted again (with `--dead` it stays down).
The alarm comes as `replayed`, although the program cannot have had it. The control moves nothing.
"""

import asyncio
import shutil
import signal
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "nodes"))
import nodes_rig as rig


async def scenario(g):
    await g.begin("abcde", "crash:2")
    await g.stop("a", signal.SIGTERM)
    await g.start("a")
    await rig.require("all being up", g.all_up)
    events = await g.follow("a", after=None)
    await g.send("b", ["first"])
    await rig.require("the first event", lambda: events)
    await g.stop("a", signal.SIGTERM)
    if not rig.CONTROL:
        shutil.copytree(g.data("a").rename(g.folder / "left"), g.data("a"))
    await g.stop("b", signal.SIGTERM)
    await g.start("b")
    await g.send("b", ["ALARM"], urgent=True, expires_in=600)
    await g.stop("b")
    if "--dead" not in sys.argv:
        await g.start("b")
    await g.start("a")
    later = await g.follow("a", after=events[-1]["position"])
    await rig.require("the alarm", lambda: later)
    await asyncio.sleep(1)
    g.say([(each["event"], each.get("text")) for each in events + later])
    return later[0]["event"] != "delivery"


rig.main(scenario)
