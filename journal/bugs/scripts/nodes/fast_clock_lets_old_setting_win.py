"""One peer's fast clock lets an earlier setting win at an origin whose own clock is always right.

With `--own`, the origin's clock is fast and is then put right. In the control, all clocks are right.
"""

import shutil
import signal
import sys

import nodes_rig as rig


async def scenario(g):
    fast = "a" if "--own" in sys.argv else "b"
    g.set_clock(fast, 0)
    await g.begin("abc", "crash:1")
    await g.stop("c", signal.SIGTERM)
    await g.stop("a", signal.SIGTERM)
    g.set_clock(fast, 0 if rig.CONTROL else 3600)
    await rig.within(2, bool)
    await g.start("a")
    at_b = await g.follow("b")
    await g.send("a", ["limit=old"], "accepted")
    await rig.require("b's delivery", lambda: at_b)
    await g.stop("a")
    shutil.rmtree(g.data("a"))
    g.set_clock("a", 0)
    g.cut("b", "ac*")
    await g.start("c")
    await g.start("a")
    answers = await g.send("a", ["limit=new"], "accepted", urgent=True)
    g.mend()
    await rig.require("b's second delivery", lambda: len(at_b) == 2)
    await rig.within(20, lambda: len(answers) > 1)
    newest = max(at_b, key=lambda event: event["version"])["text"]
    print("b keeps", newest, [each["event"] for each in answers])
    return newest != "limit=new"


rig.main(scenario)
